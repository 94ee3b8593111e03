"""Ended alerts and corrections, found by walking each track's linked list of records."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection, Sized
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
from cachetools import LRUCache

from vicinal.alerts.state import Alert, Key, Link, State, Step, Track, decode
from vicinal.alerts.status import AlertStatus, Reads
from vicinal.core.errors import VicinalError
from vicinal.site.site import Site

RECORDS_CACHED_MAX = 20_000
"""Each window counts as one too. A record takes about 1 kB."""
PLANS_CACHED_MAX = 16
READ_AHEAD = 32
DECIDED_AFTER_S = 86_400
"""A window that is missing after this long was deleted. Retention is always longer."""

Walk = tuple[Key, bool]
"""A track's ended alerts if true, else its corrections."""


class WindowRecords(msgspec.Struct, array_like=True, frozen=True):
    """The fields of a `Summary` that outlive its window. Most states with no records are left out."""

    alerts: bytes
    outages: bytes


ExpiredRecords = Callable[[str, int], Awaitable[WindowRecords | None]]
"""Takes a cell and a window."""


@dataclass
class Page:
    links: list[Link] = field(default_factory=list)
    """Newest first."""
    following: int | None = None
    """The `end` of the next page."""
    unread: set[str] = field(default_factory=set)
    """Districts that have more, in a window that cannot be read now."""


class RecordReader:
    def __init__(self, site: Callable[[], Site], reads: Reads, expired: ExpiredRecords | None = None) -> None:
        self._site, self._reads, self._expired = site, reads, expired
        self._records: LRUCache[tuple[str, int], tuple[Link, ...]] = LRUCache(RECORDS_CACHED_MAX, _size_of)
        self._steps: LRUCache[tuple[str, int], dict[str, Step]] = LRUCache(RECORDS_CACHED_MAX, _size_of)
        self._cells: LRUCache[int, dict[str, str]] = LRUCache(PLANS_CACHED_MAX)

    async def page(
        self,
        status: AlertStatus,
        chosen: Callable[[str | None, str], bool],
        first: int,
        end: int | None,
        limit: int,
    ) -> Page:
        """The records issued in windows [first, end). It stops after the window in which it passes `limit`.

        `chosen` takes a rule, or None for any, and a district.
        """

        def wanted(rule: str, district: str) -> bool:
            return chosen(rule, district) and district not in status.unavailable

        page = Page(
            unread={
                name for s in status.unread if s.end > first for name in s.districts if chosen(None, name)
            }
        )
        found = [link for link in status.orphans if wanted(link.record.rule, link.record.district)]
        walks = await self._starts([*status.tracks.values(), *status.ended], end, status.unavailable)
        walks = {
            window: kept
            for window, starts in walks.items()
            if window >= first and (kept := {walk for walk in starts if wanted(*walk[0])})
        }
        # Without its checkpoint, a track may lead to an ending that the checkpoint has replaced.
        unsure = {
            walk
            for starts in walks.values()
            for walk in starts
            if walk[1] and walk[0][1] in status.unanchored
        }
        page.unread |= {district for (_, district), _ in unsure}
        walks = {window: starts - unsure for window, starts in walks.items() if starts - unsure}
        count, failed, stopped = 0, set[tuple[str, int]](), set[Walk]()
        while walks and count < limit:
            window = max(walks)
            links = await self._links_at(walks, window, status.newest, failed)
            starts = walks.pop(window)
            stopped |= {walk for walk in starts if (self.cell_of(walk[0][1], window), window) in failed}
            starts -= stopped  # A fork may lead to an ending that the unread window has replaced.
            for link in (link for link in links if _walk_of(link) in starts):
                if link.previous is not None and first <= link.previous < window:
                    walks.setdefault(link.previous, set()).add(_walk_of(link))
                if link.record.id not in status.open_ids:
                    found.append(link)
                    count += end is None or window < end
            page.following = window if walks else None
        page.unread |= {district for (_, district), _ in stopped}
        low, high = page.following or first, math.inf if end is None else end
        # A block that turned up behind a checkpoint may end an alert again. The later has the higher version.
        newest = {link.record.id: link for link in sorted(found, key=lambda link: link.window)}
        links = [link for link in newest.values() if low <= link.window < high]
        page.links = sorted(links, key=lambda link: (-link.window, link.record.id))
        return page

    async def dropped_steps(self, alert: Alert, first: int) -> list[Step]:
        """The alert's dropped steps from window `first` on, as far as their blocks can be read now."""
        found = []
        for window in (window for window in alert.dropped if window >= first):
            if (cell := self.cell_of(alert.district, window)) and (cell, window) not in self._steps:
                with suppress(VicinalError):
                    if state := await self.state_at(cell, window):
                        last = ((each.id, each.steps[-1]) for track in state.tracks if (each := track.alert))
                        self._steps[cell, window] = {
                            name: step for name, step in last if step.window == window
                        }
            if cell and (step := self._steps.get((cell, window), {}).get(alert.id)):
                found.append(step)
        return found

    async def states_at(self, window: int, but: Collection[str] = ()) -> dict[str, State]:
        """By cell, leaving out the cells of these districts."""
        left_out = {self.cell_of(district, window) for district in but}
        cells = [cell.id for cell in self._site().plan_at(window).cells if cell.id not in left_out]
        states = await asyncio.gather(*(self.state_at(cell, window) for cell in cells))
        return {cell: state for cell, state in zip(cells, states, strict=True) if state}

    def cell_of(self, district: str, window: int) -> str | None:
        site = self._site()
        last = site.last_of(site.plan_at(window))
        if last.number not in self._cells:
            self._cells[last.number] = {name: cell.id for cell in last.cells for name in cell.districts}
        return self._cells[last.number].get(district)

    async def state_at(self, cell: str, window: int) -> State | None:
        entry = await self._reads.window(cell, window)
        kept = entry.summary if entry else self._expired and await self._expired(cell, window)
        return decode(kept.alerts) if kept else None

    async def _starts(
        self, tracks: list[Track], end: int | None, unavailable: set[str]
    ) -> dict[int, set[Walk]]:
        """Where to start walking. A state names the newest records of its time, which saves walking to it."""
        then = {} if end is None else await self.states_at(end - 1, unavailable)
        whole = [cell for cell, state in then.items() if state.live and not state.missed]
        known = {name for cell in whole for name in self._site().cell(cell).districts}
        starts: dict[int, set[Walk]] = {}
        for track in [*tracks, *(track for state in then.values() for track in state.tracks)]:
            endings = ((True, window) for window in track.ending_heads)
            for closed, window in (*endings, *((False, at) for at in track.correction_heads)):
                if not (end is not None and window >= end and track.district in known):
                    starts.setdefault(window, set()).add((track.key, closed))
        return starts

    def _places(self, walks: dict[int, set[Walk]], window: int) -> set[tuple[str, int]]:
        return {(cell, window) for key, _ in walks[window] if (cell := self.cell_of(key[1], window))}

    async def _links_at(
        self, walks: dict[int, set[Walk]], window: int, newest: int, failed: set[tuple[str, int]]
    ) -> list[Link]:
        """Any read goes on to where the walks lead next, which may push this window out of the cache."""
        places = self._places(walks, window) - failed
        held = {place: self._records[place] for place in places if place in self._records}
        if len(held) < len(places):
            ahead = {
                place for at in sorted(walks)[-READ_AHEAD:] for place in self._places(walks, at)
            } - failed
            loaded = await asyncio.gather(*(self._load(place, newest, failed) for place in ahead))
            held = dict(zip(ahead, loaded, strict=True))
        return [link for place in places for link in held[place]]

    async def _load(
        self, place: tuple[str, int], newest: int, failed: set[tuple[str, int]]
    ) -> tuple[Link, ...]:
        """Records are the same in every version of a block, so they can be kept."""
        if place in self._records:
            return self._records[place]
        with suppress(VicinalError):
            state = await self.state_at(*place)
            if state or (newest - place[1]) * self._site().settings.timing.window_s >= DECIDED_AFTER_S:
                self._records[place] = records = state.records if state else ()
                return records
        failed.add(place)
        return ()


def _size_of(records: Sized) -> int:
    return min(1 + len(records), RECORDS_CACHED_MAX)


def _walk_of(link: Link) -> Walk:
    return (link.record.rule, link.record.district), isinstance(link.record, Alert)
