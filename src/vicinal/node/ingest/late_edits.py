"""Finds readings that can never be published, since their window came out before the edit that added them.

A window keeps the sensor list of its first block. That is not the list that is due only if the edit was
decided late, or reached the cell late.
"""

import asyncio
from functools import lru_cache

import numpy as np
from cachetools import LRUCache

from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.reports.report import Report
from vicinal.core.sensors.roster import Roster
from vicinal.node.ingest.forwarder import Forwarder
from vicinal.results import codec
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

WINDOWS_KEPT = 16_384
Key = tuple[str, int]
"""A sensor's id and kind."""


class LateEdits:
    def __init__(self, site: Site, forwarder: Forwarder) -> None:
        self._site, self._forwarder = site, forwarder
        self._built_under: LRUCache[tuple[str, int], Configuration] = LRUCache(WINDOWS_KEPT)

    def may_concern(self, cell: str, window: int, live: bool) -> bool:
        """Whether `unlisted` is worth asking. Other nodes are not asked about `live` windows."""
        if self._site.due(window).listed_in <= self._site.plan_at(window).number:
            return False
        newest = self._forwarder.newest_window(cell)
        return not live if newest is None else window <= newest

    async def unlisted(self, cell: str, window: int) -> frozenset[Key]:
        """The cell's sensors that are due in the window, but that its published block has no row for."""
        site = self._site
        if (used := self._built_under.get((cell, window))) is None:
            if (summary := await self._forwarder.summary(cell, window)) is None:
                return frozenset()
            used = self._built_under[cell, window] = site.named(cell, codec.decode_configuration(summary))
        if used.listed_in >= (due := site.due(window)).listed_in:
            return frozenset()
        old, new = (site.configurations[each.listed_in - 1] for each in (used, due))
        try:
            return await asyncio.to_thread(_added, old, new, cell)
        except (Damaged, OSError) as error:
            raise Unavailable(f"a sensor list cannot be read: {error}") from None


def heard_among(keys: frozenset[Key], report: Report, roster: Roster) -> list[str]:
    """The ids of those of these sensors that the report has readings of."""
    counts = np.frombuffer(report.counts, "<u2").tolist()
    rows = zip(roster.sensors, roster.kinds, counts, strict=True)
    return [sensor for sensor, kind, count in rows if count and (sensor, kind) in keys]


@lru_cache(16)
def _added(old: Configuration, new: Configuration, cell_id: str) -> frozenset[Key]:
    was, cell = (next(cell for cell in each.cells if cell.id == cell_id) for each in (old, new))
    before, city = old.sensors.of_gateways(was.gateways).key_index, new.sensors.of_gateways(cell.gateways)
    return frozenset(
        key
        for key, place in city.key_index.items()
        if key not in before and city.district_ids[city.district[place]] in cell.districts
    )
