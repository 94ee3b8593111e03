"""Cells publish by themselves, so "newest" and "readable" are judged for each part of the city.

A part is a group of districts that share a cell in every plan. A city that always had one cell has one.
"""

import math
from collections.abc import Mapping, Sequence

from vicinal.site.site import Site
from vicinal.testing.readers.log import Read

Held = Mapping[int, Mapping[int, set[int]]]
"""By its place among the reads, the windows that an answer had of each part."""


def parts_of(site: Site) -> dict[str, int]:
    """Each district's part, numbered from 0."""
    numbers: dict[tuple[str, ...], int] = {}
    parts = {}
    for district in site.plans[0].city.district_ids:
        cells = tuple(cell.id for plan in site.plans for cell in plan.cells if district in cell.districts)
        parts[district] = numbers.setdefault(cells, len(numbers))
    return parts


def first_seen_s(reads: Sequence[Read], held: Held, parts: int, node: str = "") -> list[dict[int, float]]:
    """For each part, when each window was first read: from this node, or else from any."""
    seen_s: list[dict[int, float]] = [{} for _ in range(parts)]
    for place, by_part in held.items():
        if node in ("", reads[place].node):
            for part, windows in by_part.items():
                for window in windows:
                    seen_s[part][window] = min(seen_s[part].get(window, math.inf), reads[place].done_s)
    return seen_s


def wholly_seen_s(seen_s: Sequence[Mapping[int, float]]) -> dict[int, float]:
    """When each window had been read in every part."""
    everywhere = set(seen_s[0]).intersection(*seen_s[1:])
    return {window: max(each[window] for each in seen_s) for window in everywhere}
