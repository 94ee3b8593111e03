"""Which cells each district has been in."""

from dataclasses import dataclass, field

from vicinal.site.site import Site


@dataclass(unsafe_hash=True)
class Line:
    """A district's stay in the windows [first, end). One that is retired and returns starts afresh."""

    district: str
    first: int
    end: int = field(compare=False)
    """Not part of its identity, as a later plan can set it."""


def lines_by_cell(site: Site) -> dict[str, list[Line]]:
    """The cells of one stay share its line."""
    found: dict[str, list[Line]] = {}
    last: dict[str, Line] = {}
    for cell in (cell for plan in site.plans for cell in plan.cells):
        first, end = site.span(cell.id)
        for district in cell.districts:
            if district not in last or last[district].end != first:
                last[district] = Line(district, first, end)
            last[district].end = end
        found[cell.id] = [last[district] for district in cell.districts]
    return found


def inherited_since(site: Site, cell: str) -> dict[str, int] | None:
    """The first window of each of the cell's lines. None in the first plan, which inherits nothing."""
    if cell in (each.id for each in site.plans[0].cells):
        return None
    return {line.district: line.first for line in lines_by_cell(site)[cell]}
