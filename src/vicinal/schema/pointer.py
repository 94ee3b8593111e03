"""The answer of `/v1/latest`."""

from operator import attrgetter

import msgspec


class Newest(msgspec.Struct, frozen=True):
    cell: str
    window_start: str
    serial: int
    url: str
    """A path, whose answer never changes."""


class Pointer(msgspec.Struct, frozen=True, omit_defaults=True):
    plan: int
    """It rises when the city is cut into new cells."""
    cells: list[Newest]
    unavailable: list[str] | None = None
    """Only with `partial`: the districts of the cells that are left out."""

    def ahead_of(self, other: "Pointer") -> list[Newest]:
        """Its cells that have a later window than the other's. A cache is behind, or they were retracted."""
        if self.plan != other.plan:
            return self.cells if self.plan > other.plan else []
        theirs = {each.cell: each for each in other.cells}
        return [ours for ours in self.cells if ours.window_start > theirs.get(ours.cell, ours).window_start]

    def or_later(self, other: "Pointer") -> "Pointer":
        """The later of the two for each cell that either has. Times in one format sort as text."""
        if self.plan != other.plan:
            return max(self, other, key=lambda pointer: pointer.plan)
        cells = {each.cell: each for each in self.cells}
        for each in other.cells:
            cells[each.cell] = max(cells.get(each.cell, each), each, key=attrgetter("window_start", "serial"))
        lacking = sorted(set(self.unavailable or ()) & set(other.unavailable or ()))
        return Pointer(self.plan, list(cells.values()), lacking or None)

    def at_least(self, other: "Pointer") -> "Pointer":
        """As `or_later`, but an old block does not stand in for a cell that this one leaves out."""
        later = self.or_later(other)
        return (
            Pointer(self.plan, later.cells[: len(self.cells)], self.unavailable)
            if later.plan == self.plan
            else later
        )
