"""How every district's alerts stand now, from the newest block of its cell."""

import asyncio
import itertools
import math
from collections.abc import Awaitable, Callable, Hashable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import Protocol

from vicinal.alerts import lifecycle
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, merge_into
from vicinal.alerts.state import Alert, Event, Key, Known, Link, State, Track, decode
from vicinal.alerts.tenure import Stay, stays_by_cell
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.timing import DAY_S, SPAN
from vicinal.results.block import Summary
from vicinal.site.site import Site

STALE_AFTER_S = 60
READ_S_MAX = 5.0
GAP_SPANS_MAX = 3
"""How many stored spans are searched for the blocks before a long gap."""


class Entry(Protocol):
    @property
    def window(self) -> int: ...

    @property
    def summary(self) -> Summary: ...


class Reads(Protocol):
    """Committed blocks. Those for readers are also confirmed by a majority."""

    def newest(self, cell_id: str, /) -> Awaitable[Entry | None]: ...

    def window(self, cell_id: str, window: int, /) -> Awaitable[Entry | None]: ...

    def windows(self, cell_id: str, first: int, end: int, /) -> Awaitable[Sequence[Entry]]: ...

    def spans(self, cell_id: str, first_span: int, /) -> Awaitable[Iterable[int]]: ...


@dataclass(eq=False)
class Tip:
    """A cell's newest block, with the tracks of any before it that its builder missed."""

    cell: str
    summary: Summary
    state: State | None
    tracks: dict[Key, Track]
    whole: bool
    """Whether it rests on a block whose builder had missed nothing."""
    doubtful: bool = False
    """Whether such a block was looked for, and the search failed."""
    anchor: int | None = None
    """The newest such block, even if windows after it are missing."""
    number: int = field(default_factory=itertools.count().__next__)

    def is_provisional(self, alert: Alert) -> bool:
        """Whether a window that is still missing may turn out to have opened it earlier."""
        settled = max(self.anchor or 0, self.summary.window - LOOK_BACK_WINDOWS)
        return not self.whole and (alert.opening or alert.steps[0]).window > settled

    @cached_property
    def by_district(self) -> dict[str, list[Track]]:
        found: dict[str, list[Track]] = {}
        for track in self.tracks.values():
            found.setdefault(track.district, []).append(track)
        return found


@dataclass
class Standing:
    """The city at one moment."""

    tips: dict[str, Tip] = field(default_factory=dict)
    """For each district that is not retired and has been judged."""
    newest: int = -1
    """Of any cell. Plans begin and end by this, not by the clock, which may be wrong."""
    as_of: int | None = None
    """The newest window that every confirmed district has been judged in."""
    unavailable: set[str] = field(default_factory=set)
    """Districts whose newest block could not be read. Their tracks are the last that this node saw."""
    doubtful: set[str] = field(default_factory=set)
    """Districts whose newest block missed earlier ones that cannot be read."""
    stale: set[str] = field(default_factory=set)
    """Districts that have had no verdicts lately, or ever."""
    tracks: dict[Key, Track] = field(default_factory=dict)
    ended: list[Track] = field(default_factory=list)
    """Those of retired districts."""
    orphans: list[Link] = field(default_factory=list)
    """Their open alerts, withdrawn."""
    unread: list[Stay] = field(default_factory=list)
    """Long retired districts whose last alerts could not be read."""

    @property
    def edition(self) -> Hashable:
        """Two standings with the same edition say the same."""
        doubts = map(frozenset, (self.stale, self.unavailable, self.doubtful))
        return frozenset(tip.number for tip in self.tips.values()), *doubts, self.as_of, len(self.ended)

    @property
    def open(self) -> list[tuple[Track, Alert]]:
        return [(track, track.alert) for _, track in sorted(self.tracks.items()) if track.alert]


@dataclass
class _Found:
    """What the cells of one stay have shown, from the newest back."""

    tracks: dict[Key, Track] = field(default_factory=dict)
    tip: Tip | None = None
    error: VicinalError | None = None
    doubtful: bool = False
    settled: bool = False

    def add(self, district: str, tip: Tip | None, error: VicinalError | None, begins: int) -> None:
        self.doubtful |= bool(tip and tip.doubtful) or bool(error and self.tip)
        self.error = self.error or (None if self.tip else error)
        if tip:
            merge_into(self.tracks, tip.by_district.get(district, ()), newer=self.tip is None)
            self.tip = self.tip or tip
            self.settled = tip.whole or tip.summary.window - LOOK_BACK_WINDOWS >= begins
        self.settled |= error is not None


class Follower:
    def __init__(self, site: Callable[[], Site], reads: Reads) -> None:
        self._site, self._reads = site, reads
        self._stays: tuple[int, dict[str, list[Stay]]] = (0, {})
        self._tips: dict[str, Tip] = {}
        self._final: set[str] = set()
        """Ended cells whose last window has been read."""

    async def standing(self, now_s: float) -> Standing:
        """Raises `Unavailable` only if no current district can be read. `now_s` only marks what is stale.

        The current plan is the last with a block. A later plan's cell that does not answer may have begun,
        so its districts are unavailable.
        """
        site, standing = self._site(), Standing()
        found = await self._search(site, standing)
        going: set[str] = set()
        windows: dict[str, int] = {}
        for stay, each in sorted(found.items(), key=lambda item: item[0].first):
            district, window = stay.district, each.tip.summary.window if each.tip else stay.first - 1
            judged = each.tip.anchor or 0 if each.tip and each.tip.state is None else window
            long_over = standing.newest > stay.end + LOOK_BACK_WINDOWS
            if each.error and long_over:
                standing.unread.append(stay)
            elif not each.error and (long_over or window == stay.end - 1):
                _retire(standing, list(each.tracks.values()), stay.end - 1)
            elif district in going:
                # A district that returns waits until its earlier stay has been settled.
                standing.unavailable |= {district} if each.tip or each.error else set()
            else:
                going.add(district)
                windows[district] = judged
                standing.tracks |= each.tracks
                standing.tips |= {district: each.tip} if each.tip else {}
                standing.unavailable |= {district} if each.error else set()
                standing.doubtful |= {district} if each.doubtful else set()
        current = (site.cell(cell.id) for cell in site.plan_at(standing.newest).cells)
        if all(standing.unavailable.issuperset(cell.districts) for cell in current):
            errors = [each.error for each in found.values() if each.error]
            raise errors[0] if errors else Unavailable("the districts' alerts are being handed over")
        close_s = site.settings.timing.close_s
        standing.stale = {name for name, at in windows.items() if close_s(at + 1) + STALE_AFTER_S < now_s}
        as_of = min((at for name, at in windows.items() if name not in standing.unavailable), default=-1)
        standing.as_of = as_of if as_of >= 0 else None
        return standing

    async def _search(self, site: Site, standing: Standing) -> dict[Stay, _Found]:
        """The newest plan first. No cell is read whose districts a later one has settled."""
        if self._stays[0] != len(site.configurations):
            self._stays = len(site.configurations), stays_by_cell(site)
        stays, days = self._stays[1], site.shared.retention_days
        found: dict[Stay, _Found] = {}
        for plan in reversed(site.plans):
            first, end = site.span(plan.cells[0].id)
            if (standing.newest - end) * site.settings.timing.window_s > (days or math.inf) * DAY_S:
                break
            waiting = {
                cell.id: unsettled
                for cell in plan.cells
                if (unsettled := [s for s in stays[cell.id] if not found.setdefault(s, _Found()).settled])
            }
            outcomes = await asyncio.gather(*(self._try(cell, first, end) for cell in waiting))
            for unsettled, (tip, error) in zip(waiting.values(), outcomes, strict=True):
                standing.newest = max(standing.newest, tip.summary.window if tip else -1)
                for stay in unsettled:
                    found[stay].add(stay.district, tip, error, first)
        return found

    async def _try(self, cell: str, first: int, end: int) -> tuple[Tip | None, VicinalError | None]:
        """With an error, the tip is the last that was seen."""
        if cell in self._final:
            return self._tips[cell], None
        try:
            async with asyncio.timeout(READ_S_MAX):
                return await self._read(cell, first, end), None
        except TimeoutError:
            return self._tips.get(cell), Unavailable(f"cell {cell} did not answer in {READ_S_MAX:g} s")
        except VicinalError as error:
            return self._tips.get(cell), error

    async def _read(self, cell: str, first: int, end: int) -> Tip | None:
        if (newest := await self._reads.newest(cell)) is None:
            return None
        last = self._tips.get(cell)
        if last and last.whole and last.summary.window == newest.window:
            return last
        state = decode(newest.summary.alerts)
        tracks = {track.key: track for track in state.tracks} if state else {}
        tip = Tip(cell, newest.summary, state, tracks, _is_whole(state))
        if tip.whole:
            tip.anchor = newest.window
        else:
            if last and last.summary.window <= newest.window:
                merge_into(tracks, last.tracks.values(), newer=False)
                tip.anchor = last.anchor
            tip.doubtful = True
            with suppress(VicinalError, TimeoutError):
                async with asyncio.timeout(READ_S_MAX / 2):
                    await self._look_back(tip, first)
                tip.doubtful = False
        if cell not in self._final:
            self._tips[cell] = tip
            self._final |= {cell} if tip.whole and newest.window == end - 1 else set()
        return tip

    async def _look_back(self, tip: Tip, begins: int) -> None:
        """Every time, since a window that was missing may be decided late. Past a long gap, only once."""
        window = tip.summary.window
        end = max(begins, window - LOOK_BACK_WINDOWS)
        if count := await self._merge(tip, end, window):
            tip.whole = tip.anchor == window - count
        if tip.anchor is None and begins < end:
            spans = (span for span in await self._reads.spans(tip.cell, begins // SPAN) if span * SPAN < end)
            for span in sorted(spans, reverse=True)[:GAP_SPANS_MAX]:
                if await self._merge(tip, max(begins, span * SPAN), min(end, (span + 1) * SPAN)):
                    break
            tip.anchor = tip.anchor or 0

    async def _merge(self, tip: Tip, first: int, end: int) -> int:
        """Back to a whole block. Returns how many blocks that took, or zero if there is none."""
        entries = await self._reads.windows(tip.cell, first, end) if first < end else ()
        for count, entry in enumerate(reversed(entries), 1):
            state = decode(entry.summary.alerts)
            merge_into(tip.tracks, state.tracks if state else (), newer=False)
            if _is_whole(state):
                tip.anchor = entry.window
                return count
        return 0


def _is_whole(state: State | None) -> bool:
    return state is not None and state.live and not state.missed


def _retire(standing: Standing, tracks: list[Track], last: int) -> None:
    standing.ended += tracks
    closed = (lifecycle.close(track, Event.WITHDRAWN, Known(last))[1] for track in tracks)
    standing.orphans += filter(None, closed)
