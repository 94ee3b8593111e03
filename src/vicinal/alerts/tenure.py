"""Which cells each district has been in."""

from collections import defaultdict
from dataclasses import dataclass

from vicinal.site.site import Site


@dataclass(frozen=True, eq=False)
class Tenure:
    """Districts that are in the site for the windows [first, end), and always in the same cell as each other.

    A district that a recut has left out starts afresh if it returns, even by an edit of that plan.
    """

    districts: frozenset[str]
    first: int
    end: int


def tenures_by_cell(site: Site) -> dict[str, list[Tenure]]:
    """The cells of one tenure share it."""
    paths: dict[str, list[list[str]]] = defaultdict(list)
    cells = [site.cell(cell.id) for plan in site.plans for cell in plan.cells]
    as_cut = {cell.id: frozenset(cell.districts) for plan in site.plans for cell in plan.cells}
    for cell in cells:
        begins = site.span(cell.id)[0]
        for district in cell.districts:
            goes_on = paths[district] and site.span(paths[district][-1][-1])[1] == begins
            if not goes_on or district not in as_cut[cell.id]:
                paths[district].append([])
            paths[district][-1].append(cell.id)
    shared: dict[tuple[str, ...], set[str]] = defaultdict(set)
    for district, its in paths.items():
        for path in its:
            shared[tuple(path)].add(district)
    found: dict[str, list[Tenure]] = {cell.id: [] for cell in cells}
    for names, districts in shared.items():
        tenure = Tenure(frozenset(districts), site.span(names[0])[0], site.span(names[-1])[1])
        for name in names:
            found[name].append(tenure)
    return found


def since_by_district(tenures: list[Tenure]) -> dict[str, int]:
    return {district: tenure.first for tenure in tenures for district in tenure.districts}
