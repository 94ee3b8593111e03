"""The whole city's alerts, open and past, read from confirmed summaries."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from vicinal.alerts import lifecycle
from vicinal.alerts.chain import PATIENCE_WINDOWS
from vicinal.alerts.ledger import Key, Ledger, merged
from vicinal.alerts.state import Alert, Event, Known, Link, State, Track, decode
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.results.block import Summary
from vicinal.site.folder import Site

LOOK_BACK_WINDOWS = PATIENCE_WINDOWS
"""Read beside the newest window, in case its publisher had missed them.

So for as long as publishers wait for a gap that no majority can confirm, readers are refused.
"""
READ_S_MAX = 5.0
STALE_AFTER_S = 60
RECORDS_CACHED_MAX = 20_000
READ_AHEAD = 32

Chain = tuple[Key, bool]
"""A track's closed alerts if true, else its corrections."""


class Entry(Protocol):
    @property
    def summary(self) -> Summary: ...


class Reads(Protocol):
    """Gives only what a majority has confirmed."""

    def newest(self, cell_id: str, /) -> Awaitable[Entry | None]: ...

    def window(self, cell_id: str, window: int, /) -> Awaitable[Entry | None]: ...

    def windows(self, cell_id: str, first: int, end: int, /) -> Awaitable[Sequence[Entry]]: ...


@dataclass
class Standing:
    """The city at one moment."""

    states: dict[str, State] = field(default_factory=dict)
    """The newest of each current cell that could be confirmed."""
    unavailable: list[str] = field(default_factory=list)
    """Districts whose cell could not be confirmed. Their tracks are the last that this node saw."""
    stale: list[str] = field(default_factory=list)
    """Districts that have had no verdicts lately, or ever."""
    fresh_until_s: float = math.inf
    tracks: dict[Key, Track] = field(default_factory=dict)
    ended: list[Track] = field(default_factory=list)
    """Those that no later cell took over, as when a district is retired."""
    orphans: list[Link] = field(default_factory=list)
    """Their open alerts, withdrawn."""

    @property
    def open(self) -> list[Alert]:
        return [track.alert for _, track in sorted(self.tracks.items()) if track.alert]


@dataclass
class _Followed:
    ledger: Ledger = field(default_factory=Ledger)
    state: State | None = None
    begun: bool = False
    skip_until: float = 0
    """A window. A cell that has ended is read one last time, and asked only now and then until it answers."""


class Book:
    def __init__(self, site: Callable[[], Site], reads: Reads) -> None:
        self._site = site
        self._reads = reads
        self._cells: dict[str, _Followed] = {}
        self._records: dict[tuple[str, int], tuple[Link, ...]] = {}
        self._cell_of: dict[int, dict[str, str]] = {}

    @property
    def site(self) -> Site:
        """With any plan that was added while running."""
        return self._site()

    async def standing(self, now_s: float) -> Standing:
        """Raises `Unavailable` only if no current district can be confirmed.

        The current plan is the last with a confirmed window. `now_s` may be wrong, so it only marks what is
        stale. A later plan's cell that does not answer may have begun, so its districts are unavailable.
        """
        timing, plans = self.site.settings.timing, self.site.plans
        every = [cell for plan in plans for cell in plan.cells]
        outcomes = await asyncio.gather(*(self._follow(cell.id) for cell in every))
        errors = {cell.id: error for cell, error in zip(every, outcomes, strict=True) if error}
        begun = [plan for plan in plans if any(self._cells[cell.id].begun for cell in plan.cells)]
        current = begun[-1] if begun else plans[0]
        cells = [cell for plan in plans if plan.number <= current.number for cell in plan.cells]
        failed = [cell for cell in (*current.cells, *every[len(cells) :]) if cell.id in errors]
        unconfirmed = {district for cell in failed for district in cell.districts}
        if failed and all(unconfirmed.issuperset(cell.districts) for cell in current.cells):
            raise errors[failed[0].id]

        standing = Standing()
        for cell in current.cells:
            followed = self._cells[cell.id]
            first = self.site.span(cell.id)[0]
            fresh_until_s = timing.close_s(max(followed.ledger.head, first - 1) + 1) + STALE_AFTER_S
            standing.fresh_until_s = min(standing.fresh_until_s, fresh_until_s)
            standing.stale += cell.districts if fresh_until_s < now_s else ()
            if unconfirmed.intersection(cell.districts):
                standing.unavailable += cell.districts
            elif followed.state:
                standing.states[cell.id] = followed.state
        for cell in cells:
            self._take_tracks(standing, cell.id)
        return standing

    async def states_at(self, window: int) -> dict[str, State]:
        cells = [cell.id for cell in self.site.plan_at(window).cells]
        states = await asyncio.gather(*(self.state(cell, window) for cell in cells))
        return {cell: state for cell, state in zip(cells, states, strict=True) if state}

    async def state(self, cell_id: str, window: int) -> State | None:
        entry = await self._reads.window(cell_id, window)
        return decode(entry.summary.alerts) if entry else None

    async def past(
        self, standing: Standing, chosen: Callable[[str, str], bool], first: int, end: int | None, limit: int
    ) -> tuple[list[Link], int | None]:
        """Closed alerts and corrections issued in windows [first, end), newest first.

        `chosen` takes a rule and a district. Stops after the window in which it passes `limit`, and then
        also returns the `end` of the next page.
        """

        def wanted(rule: str, district: str) -> bool:
            return chosen(rule, district) and district not in standing.unavailable

        found = [link for link in standing.orphans if wanted(link.record.rule, link.record.district)]
        chains = await self._heads([*standing.tracks.values(), *standing.ended], end)
        chains = {
            window: kept
            for window, heads in chains.items()
            if window >= first and (kept := {chain for chain in heads if wanted(*chain[0])})
        }
        count, following = 0, None
        while chains and count < limit:
            window = max(chains)
            for link in await self._pop_links(chains, window):
                if link.previous is not None and first <= link.previous < window:
                    chains.setdefault(link.previous, set()).add(_chain_of(link))
                found.append(link)
                count += end is None or window < end
            following = window if chains else None
        page = {link.record.id: link for link in found}.values()
        low, high = following or first, math.inf if end is None else end
        links = [link for link in page if low <= link.window < high]
        return sorted(links, key=lambda link: (-link.window, link.record.id)), following

    def cell_of(self, district: str, window: int) -> str | None:
        plan = self.site.plan_at(window)
        if plan.number not in self._cell_of:
            self._cell_of[plan.number] = {name: cell.id for cell in plan.cells for name in cell.districts}
        return self._cell_of[plan.number].get(district)

    async def _follow(self, cell_id: str) -> VicinalError | None:
        followed = self._cells.setdefault(cell_id, _Followed())
        newest = self._published_through()
        ended = newest > self.site.span(cell_id)[1] + LOOK_BACK_WINDOWS
        if ended:
            if newest < followed.skip_until:
                return None
            followed.skip_until = newest + LOOK_BACK_WINDOWS
        try:
            async with asyncio.timeout(READ_S_MAX):
                if entry := await self._reads.newest(cell_id):
                    followed.begun = True
                    await self._read_up_to(cell_id, followed, entry)
        except TimeoutError:
            return Unavailable(f"cell {cell_id} did not answer in {READ_S_MAX:g} s")
        except VicinalError as error:
            return error
        if ended:
            followed.skip_until = math.inf
        return None

    def _published_through(self) -> int:
        """Cells end by this, not by the clock, which may be wrong."""
        return max(followed.ledger.window for followed in self._cells.values())

    async def _read_up_to(self, cell_id: str, followed: _Followed, newest: Entry) -> None:
        """Windows after the last chained one are read again, since one among them may be decided late."""
        window = newest.summary.window
        if window <= followed.ledger.head:
            return
        first = max(followed.ledger.head + 1, window - LOOK_BACK_WINDOWS, self.site.span(cell_id)[0])
        between = await self._reads.windows(cell_id, first, window) if first < window else []
        for entry in (*between, newest):
            if (state := decode(entry.summary.alerts)) and state.live:
                followed.ledger.add(state)
                followed.state = state if state.window == followed.ledger.window else followed.state

    def _take_tracks(self, standing: Standing, cell_id: str) -> None:
        """Call with the cells in the order of their plans."""
        end = self.site.span(cell_id)[1]
        running = self._published_through() < end
        for key, track in self._cells[cell_id].ledger.tracks.items():
            track = merged(track, standing.tracks.pop(key, track))
            if running or self._is_handed_on(key, track, end):
                standing.tracks[key] = track
                continue
            standing.ended.append(track)
            if link := lifecycle.close(track, Event.WITHDRAWN, Known(end - 1))[1]:
                standing.orphans.append(link)

    def _is_handed_on(self, key: Key, track: Track, end: int) -> bool:
        """Whether the district's next cell has taken the track over, or still may."""
        if (heir := self.cell_of(key[1], end)) is None:
            return False
        ledger = self._cells.get(heir, _Followed()).ledger
        return ledger.head < end or (key in ledger.tracks and ledger.tracks[key].series == track.series)

    async def _heads(self, tracks: list[Track], end: int | None) -> dict[int, set[Chain]]:
        """Where to start walking. A state names the newest records of its time, which saves walking to it."""
        then = {} if end is None else await self.states_at(end - 1)
        known = {
            name for cell, state in then.items() if state.chained for name in self.site.cell(cell).districts
        }
        heads: dict[int, set[Chain]] = {}
        for track in [*tracks, *(track for state in then.values() for track in state.tracks)]:
            for closed, window in ((True, track.closed_at), (False, track.corrected_at)):
                if window is not None and not (end is not None and window >= end and track.district in known):
                    heads.setdefault(window, set()).add(((track.rule, track.district), closed))
        return heads

    async def _pop_links(self, chains: dict[int, set[Chain]], window: int) -> list[Link]:
        def places(at: int) -> set[tuple[str, int]]:
            return {(cell, at) for key, _ in chains[at] if (cell := self.cell_of(key[1], at))}

        if places(window) - self._records.keys():
            if len(self._records) > RECORDS_CACHED_MAX:
                self._records.clear()
            ahead = {place for at in sorted(chains)[-READ_AHEAD:] for place in places(at)}
            await asyncio.gather(*map(self._records_in, ahead))
        links = [link for place in places(window) for link in await self._records_in(place)]
        wanted = chains.pop(window)
        return [link for link in links if _chain_of(link) in wanted]

    async def _records_in(self, place: tuple[str, int]) -> tuple[Link, ...]:
        """Records are the same in every version of a block, so they can be kept."""
        if (records := self._records.get(place)) is None:
            state = await self.state(*place)
            records = self._records[place] = state.records if state else ()
        return records


def _chain_of(link: Link) -> Chain:
    return (link.record.rule, link.record.district), isinstance(link.record, Alert)
