"""The answer of `/v1/latest`."""

import msgspec


class Newest(msgspec.Struct, frozen=True):
    cell: str
    window_start: str
    serial: int
    url: str
    """A path, whose answer never changes."""


class Pointer(msgspec.Struct, frozen=True):
    plan: int
    """It rises when the city is cut into new cells."""
    cells: list[Newest]

    def ahead_of(self, other: "Pointer") -> list[Newest]:
        """Its cells that have a later window than the other's. A cache is behind, or they were retracted."""
        if self.plan != other.plan:
            return self.cells if self.plan > other.plan else []
        pairs = zip(self.cells, other.cells, strict=True)
        return [ours for ours, theirs in pairs if ours.window_start > theirs.window_start]

    def or_later(self, other: "Pointer") -> "Pointer":
        """The later of the two for each cell. Times in one format sort as text."""
        if self.plan != other.plan:
            return max(self, other, key=lambda pointer: pointer.plan)
        pairs = zip(self.cells, other.cells, strict=True)
        return Pointer(
            self.plan, [max(pair, key=lambda new: (new.window_start, new.serial)) for pair in pairs]
        )
