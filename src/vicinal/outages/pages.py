"""Collects the pages of every cell, back to where the outages that are asked for began."""

import asyncio
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field

from cachetools import LRUCache

from vicinal.alerts.records import ExpiredRecords
from vicinal.alerts.status import Reads
from vicinal.core.errors import VicinalError
from vicinal.core.timing import FOREVER
from vicinal.outages.incidents import Incident, Page, incidents, together_windows
from vicinal.outages.record import Record, decode, hold_windows
from vicinal.site.site import Site

PAGES_MAX = 1000
"""Of one cell, for one answer. That is years, unless gateways fail all the time."""
PAGES_CACHED_MAX = 4000


@dataclass
class Findings:
    incidents: list[Incident] = field(default_factory=list)
    pages: list[Page] = field(default_factory=list)
    newest: dict[str, int] = field(default_factory=dict)
    """The window that each cell of the plan in force was read at."""
    unread: dict[str, int] = field(default_factory=dict)
    """For some districts, the window before which their records could not be read."""
    listed: Mapping[str, Collection[str]] = field(default_factory=dict)
    listed_today: Mapping[str, Collection[str]] = field(default_factory=dict)
    """The districts of the incidents' gateways: by the list of the time asked for, and by today's."""

    def districts(self, incident: Incident) -> set[str]:
        """An open outage is where its gateways are listed by now. Any other stays where it began."""
        return incident.districts if incident.end < FOREVER else self.listed_in(incident)

    def listed_in(self, incident: Incident) -> set[str]:
        gateways = (each.gateway for each in incident.silences)
        return {name for each in gateways for name in self.listed.get(each.id, each.districts)}

    def is_complete(self, incident: Incident, together: int) -> bool:
        lacking = {name for name, end in self.unread.items() if end > incident.first - together}
        return not (lacking and (incident.may_reach(lacking) or lacking & self.districts(incident)))


@dataclass
class _Walk:
    """One cell's records, newest first."""

    cell: str
    end: int
    """What lies before this window has yet to be read."""
    records: list[Record] = field(default_factory=list)
    failed: bool = False
    is_cut_short: bool = False
    """Whether its newest blocks were retracted, and none has yet carried over what they recorded."""
    unpublished: int = 0
    """How many of the windows that were tried have no block yet."""


def retracted_in(site: Site) -> list[tuple[int, int]]:
    return [each.time.retracted for each in site.configurations if each.time and each.time.retracted]


class PageReader:
    def __init__(self, site: Callable[[], Site], reads: Reads, expired: ExpiredRecords) -> None:
        self._site, self._reads, self._expired = site, reads, expired
        self._newest: dict[str, Record] = {}
        self._before: LRUCache[tuple[str, int], Record | None] = LRUCache(PAGES_CACHED_MAX)
        self._grouped: LRUCache[tuple[object, ...], list[Incident]] = LRUCache(8)

    async def find(self, first: int, at: int | None = None) -> Findings:
        """The incidents that were open in any window from `first`, as known now or at the window `at`."""
        site, walks, end = self._site(), dict[str, _Walk](), FOREVER if at is None else at + 1
        together, reached = together_windows(site.settings.timing), first
        while True:
            for cell in (cell.id for plan in site.plans for cell in plan.cells):
                if site.span(cell)[0] < end and reached - together < site.span(cell)[1]:
                    walks.setdefault(cell, _Walk(cell, end))
            await asyncio.gather(*(self._extend(walk, reached - together) for walk in walks.values()))
            found = self._findings(walks)
            found.incidents = [each for each in found.incidents if each.end >= first]
            if (began := min((each.first for each in found.incidents), default=reached)) >= reached:
                return found
            reached = began

    def _findings(self, walks: Mapping[str, _Walk]) -> Findings:
        site, found, key = self._site(), Findings(), list[object]()
        timing = site.settings.timing
        in_force = max((site.span(cell)[0] for cell, walk in walks.items() if walk.records), default=FOREVER)
        for cell, walk in walks.items():
            first = site.span(cell)[0]
            following = self._resumed(cell, walks) if first < in_force else None
            for record in walk.records:
                found.pages.append(Page(record, following))
                key.append((cell, record.window, following))
                following = record.first
            if first <= in_force and (walk.failed or (first == in_force and not walk.records)):
                found.unread |= dict.fromkeys(site.cell(cell).districts, walk.end if walk.failed else FOREVER)
            if walk.is_cut_short and in_force in (first, FOREVER):
                found.unread |= dict.fromkeys(site.cell(cell).districts, FOREVER)
            if first == in_force and walk.records and walk.end <= walk.records[0].window:
                found.newest[cell] = walk.records[0].window
        if tuple(key) not in self._grouped:
            self._grouped[tuple(key)] = incidents(found.pages, timing)
        found.incidents = self._grouped[tuple(key)]
        return found

    def _resumed(self, cell: str, walks: Mapping[str, _Walk]) -> int:
        """The window from which an ended cell's heirs have records. Its spells last until then."""
        site = self._site()
        end, districts = site.span(cell)[1], set(site.cell(cell).districts)
        firsts = (
            walk.records[-1].first if walk.records else FOREVER
            for heir, walk in walks.items()
            if site.span(heir)[0] == end and not districts.isdisjoint(site.cell(heir).districts)
        )
        return min(max(firsts, default=end), end + hold_windows(site.settings.timing))

    async def _extend(self, walk: _Walk, first: int) -> None:
        """A cell that cannot be confirmed keeps the outages that it last had."""
        try:
            while not walk.failed and walk.end > max(first, self._site().span(walk.cell)[0]):
                if record := await self._next(walk):
                    walk.records.append(record)
                end = record.first if record else 0
                walk.end, walk.failed = end, end >= walk.end or len(walk.records) >= PAGES_MAX
        except VicinalError:
            walk.failed = True
            if walk.end == FOREVER and walk.cell in self._newest:
                walk.records.append(self._newest[walk.cell])

    async def _next(self, walk: _Walk) -> Record | None:
        cell, end = walk.cell, min(walk.end, self._site().span(walk.cell)[1])
        if walk.end == FOREVER:
            entry = await self._reads.newest(cell)
            if entry and (record := decode(entry.summary.outages)):
                self._newest[cell] = record
                walk.is_cut_short = any(record.window < first for first, _ in retracted_in(self._site()))
                return record
            if end == FOREVER:
                walk.is_cut_short = any(
                    entry.window < until if entry else self._site().span(cell)[0] <= first
                    for first, until in retracted_in(self._site())
                )
                return None
        if not walk.records:
            return await self._last_before(walk, end, -1)
        if (cell, end) in self._before:
            return self._before[cell, end]
        unpublished, record = walk.unpublished, await self._last_before(walk, end, walk.records[-1].after)
        if walk.unpublished == unpublished:  # A block that is decided late may have a record.
            self._before[cell, end] = record
        return record

    async def _last_before(self, walk: _Walk, end: int, known: int) -> Record | None:
        """Windows that were filled in have no record, so it gallops back over them, and then bisects.

        `known` is a window that has one, or -1.
        """
        floor, found, low, step = max(known, self._site().span(walk.cell)[0]), None, end, 1
        while found is None and low > floor:
            end, low, step = low, max(low - step, floor), 2 * step
            found = await self._record(walk, low)
        while found and end - low > 1:
            if record := await self._record(walk, middle := (low + end) // 2):
                found, low = record, middle
            else:
                end = middle
        return found

    async def _record(self, walk: _Walk, window: int) -> Record | None:
        entry = await self._reads.window(walk.cell, window)
        kept = entry.summary if entry else await self._expired(walk.cell, window)
        walk.unpublished += kept is None
        return decode(kept.outages) if kept else None
