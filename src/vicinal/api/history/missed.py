"""Finds the windows that a cell has missed, and is going to fill in."""

import time

from cachetools import LRUCache

from vicinal.api.query.coordinator import Coordinator
from vicinal.core.timing import DAY_S, DEADLINE_S, SPAN
from vicinal.replication.trust import Windows
from vicinal.site.site import Site

SETTLED_S = 5
"""How long it remembers that windows were not missed. Only a retraction or a loss could change that."""


class MissedWindows:
    """The readers' side of `replication.recovery.gaps.missing_windows`."""

    def __init__(self, site: Site, reads: Coordinator) -> None:
        self._site, self._reads = site, reads
        self._settled: LRUCache[tuple[str, float], Windows] = LRUCache(1024)

    async def among(self, cell: str, windows: Windows, published: int) -> Windows:
        """`windows` must be confirmable. A window is missed once a later one is published, or it is overdue.

        `published` is one past the newest window of any cell, and stands in for a time that is not agreed.
        """
        key = cell, time.monotonic() // SETTLED_S
        settled, timing = self._settled.get(key, Windows()), self._site.timing
        if not (windows := windows.between(*self._site.span(cell)) - settled).ranges:
            return Windows()
        if (status := await self._reads.replica_status()).began_s is None:
            return Windows()
        now_s = status.now_s if status.clock_agreed else timing.start_s(published)
        oldest = max(
            self._site.span(cell)[0] or timing.window_at(status.began_s),
            timing.window_at(now_s - self._site.lateness_days(now_s) * DAY_S),
            status.deleted_before,
        )
        due = timing.window_at(max(status.now_s, timing.start_s(published)) - DEADLINE_S)
        looked_at = windows.between(oldest, max(due, published))
        held = Windows.of([each for part in looked_at.ranges for each in await self._held(cell, *part)])
        self._settled[key] = Windows.of([*settled.ranges, *held.ranges, (0, oldest)])
        if not (missed := looked_at - held).ranges:
            return missed
        if missed.ranges[-1][1] > due and (newest := await self._reads.newest(cell)):
            due = max(due, newest.window)
        first, end = missed.ranges[0]
        return missed.between(first if first - 1 in held or await self._had_begun(cell, first) else end, due)

    async def _held(self, cell: str, first: int, end: int) -> list[tuple[int, int]]:
        if end - first <= SPAN:
            return [(window, window + 1) for window in await self._reads.serials(cell, first, end)]
        held = []
        for span, count in (await self._reads.counts(cell, first, end)).items():
            low, high = max(first, span * SPAN), min(end, (span + 1) * SPAN)
            held += [(low, high)] if count == high - low else await self._held(cell, low, high)
        return held

    async def _had_begun(self, cell: str, window: int) -> bool:
        """A cell of the first plan owes nothing from before its first window."""
        return bool(
            self._site.span(cell)[0]
            or await self._reads.floor(cell)
            or await self._reads.counts(cell, 0, window)
        )
