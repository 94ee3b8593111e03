"""Which cells each district has been in."""

from dataclasses import dataclass, field

from vicinal.site.site import Site


@dataclass(unsafe_hash=True)
class Stay:
    """The windows [first, end) in which a district is in the site. One that returns starts afresh."""

    district: str
    first: int
    end: int = field(compare=False)
    """Not part of its identity, as a later plan can set it."""


def stays_by_cell(site: Site) -> dict[str, list[Stay]]:
    """The cells of one stay share it."""
    found: dict[str, list[Stay]] = {}
    last: dict[str, Stay] = {}
    for cell in (site.cell(cell.id) for plan in site.plans for cell in plan.cells):
        first, end = site.span(cell.id)
        for district in cell.districts:
            if district not in last or last[district].end != first:
                last[district] = Stay(district, first, end)
            last[district].end = end
        found[cell.id] = [last[district] for district in cell.districts]
    return found
