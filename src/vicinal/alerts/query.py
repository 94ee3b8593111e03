"""The whole city's alerts, open and past, read from confirmed summaries."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass, field

from vicinal.alerts import lifecycle
from vicinal.alerts.chain import PATIENCE_WINDOWS, Chain
from vicinal.alerts.ledger import Key
from vicinal.alerts.lines import Line
from vicinal.alerts.reader import Follower, Reads
from vicinal.alerts.state import Alert, Event, Known, Link, State, Track, decode
from vicinal.core.errors import Unavailable
from vicinal.site.site import Site

STALE_AFTER_S = 60
RECORDS_CACHED_MAX = 20_000
READ_AHEAD = 32
DECIDED_AFTER_S = 86_400
"""A window that is missing after this long was deleted. Retention is always longer."""

Walk = tuple[Key, bool]
"""A track's closed alerts if true, else its corrections."""


@dataclass
class Standing:
    """The city at one moment."""

    states: dict[str, State] = field(default_factory=dict)
    """The newest of each current cell that could be confirmed."""
    as_of: int | None = None
    """The newest window that every confirmed district has been judged in."""
    unavailable: list[str] = field(default_factory=list)
    """Districts whose newest alerts could not be confirmed. Their tracks are the last that this node saw."""
    stale: list[str] = field(default_factory=list)
    """Districts that have had no verdicts lately, or ever."""
    fresh_until_s: float = math.inf
    tracks: dict[Key, Track] = field(default_factory=dict)
    ended: list[Track] = field(default_factory=list)
    """Those of retired districts."""
    orphans: list[Link] = field(default_factory=list)
    """Their open alerts, withdrawn."""
    unread: list[Line] = field(default_factory=list)
    """Long retired districts whose last alerts could not be confirmed."""

    @property
    def open(self) -> list[Alert]:
        return [track.alert for _, track in sorted(self.tracks.items()) if track.alert]


class Book:
    def __init__(self, site: Callable[[], Site], reads: Reads) -> None:
        self._site = site
        self._reads = reads
        self._follower = Follower(reads)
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
        site, follower, standing = self.site, self._follower, Standing()
        errors = await follower.follow(site)
        going: dict[str, Chain] = {}
        unavailable: set[str] = set()
        for line, chain in follower.chains.items():
            long_over = follower.newest > line.end + PATIENCE_WINDOWS
            if line in errors and long_over:
                standing.unread.append(line)
            elif line not in errors and (long_over or chain.run_before(line.end) is None):
                _retire(standing, list(chain.tracks.values()), line.end - 1)
            else:
                # A district that returns waits until its earlier stay has been settled.
                earlier = going.setdefault(line.district, chain) is not chain
                if line in errors or (earlier and chain.window >= line.first):
                    unavailable.add(line.district)
        current = site.plan_at(follower.newest).cells
        if errors and all(unavailable.issuperset(cell.districts) for cell in current):
            raise next(iter(errors.values()))

        for district, chain in going.items():
            standing.tracks |= chain.tracks
            fresh_until_s = site.settings.timing.close_s(chain.head + 1) + STALE_AFTER_S
            standing.fresh_until_s = min(standing.fresh_until_s, fresh_until_s)
            standing.stale += [district] if fresh_until_s < now_s else []
            standing.unavailable += [district] if district in unavailable else []
        as_of = min((chain.window for name, chain in going.items() if name not in unavailable), default=-1)
        standing.as_of = as_of if as_of >= 0 else None
        for cell in current:
            if cell.id in follower.states and not unavailable.issuperset(cell.districts):
                standing.states[cell.id] = follower.states[cell.id]
        return standing

    async def states_at(self, window: int) -> dict[str, State]:
        cells = [cell.id for cell in self.site.plan_at(window).cells]
        states = await asyncio.gather(*(self.state(cell, window) for cell in cells))
        return {cell: state for cell, state in zip(cells, states, strict=True) if state}

    async def state(self, cell_id: str, window: int) -> State | None:
        entry = await self._reads.window(cell_id, window)
        return decode(entry.summary.alerts) if entry else None

    async def past(
        self,
        standing: Standing,
        chosen: Callable[[str | None, str], bool],
        first: int,
        end: int | None,
        limit: int,
    ) -> tuple[list[Link], int | None]:
        """Closed alerts and corrections issued in windows [first, end), newest first.

        `chosen` takes a rule, or None for any, and a district. Stops after the window in which it passes
        `limit`, and then also returns the `end` of the next page.
        """

        def wanted(rule: str, district: str) -> bool:
            return chosen(rule, district) and district not in standing.unavailable

        for line in standing.unread:
            if line.end > first and chosen(None, line.district):
                raise Unavailable(
                    f"the last alerts of the retired district {line.district} cannot be confirmed"
                )
        found = [link for link in standing.orphans if wanted(link.record.rule, link.record.district)]
        walks = await self._heads([*standing.tracks.values(), *standing.ended], end)
        walks = {
            window: kept
            for window, heads in walks.items()
            if window >= first and (kept := {walk for walk in heads if wanted(*walk[0])})
        }
        count, following = 0, None
        while walks and count < limit:
            window = max(walks)
            for link in await self._pop_links(walks, window):
                if link.previous is not None and first <= link.previous < window:
                    walks.setdefault(link.previous, set()).add(_walk_of(link))
                found.append(link)
                count += end is None or window < end
            following = window if walks else None
        page = {link.record.id: link for link in found}.values()
        low, high = following or first, math.inf if end is None else end
        links = [link for link in page if low <= link.window < high]
        return sorted(links, key=lambda link: (-link.window, link.record.id)), following

    def cell_of(self, district: str, window: int) -> str | None:
        plan = self.site.plan_at(window)
        if plan.number not in self._cell_of:
            self._cell_of[plan.number] = {name: cell.id for cell in plan.cells for name in cell.districts}
        return self._cell_of[plan.number].get(district)

    async def _heads(self, tracks: list[Track], end: int | None) -> dict[int, set[Walk]]:
        """Where to start walking. A state names the newest records of its time, which saves walking to it."""
        then = {} if end is None else await self.states_at(end - 1)
        known = {
            name for cell, state in then.items() if state.chained for name in self.site.cell(cell).districts
        }
        heads: dict[int, set[Walk]] = {}
        for track in [*tracks, *(track for state in then.values() for track in state.tracks)]:
            for closed, window in ((True, track.closed_at), (False, track.corrected_at)):
                if window is not None and not (end is not None and window >= end and track.district in known):
                    heads.setdefault(window, set()).add(((track.rule, track.district), closed))
        return heads

    async def _pop_links(self, walks: dict[int, set[Walk]], window: int) -> list[Link]:
        def places(at: int) -> set[tuple[str, int]]:
            return {(cell, at) for key, _ in walks[at] if (cell := self.cell_of(key[1], at))}

        if places(window) - self._records.keys():
            if len(self._records) > RECORDS_CACHED_MAX:
                self._records.clear()
            ahead = {place for at in sorted(walks)[-READ_AHEAD:] for place in places(at)}
            await asyncio.gather(*map(self._records_in, ahead))
        links = [link for place in places(window) for link in await self._records_in(place)]
        wanted = walks.pop(window)
        return [link for link in links if _walk_of(link) in wanted]

    async def _records_in(self, place: tuple[str, int]) -> tuple[Link, ...]:
        """Records are the same in every version of a block, so they can be kept."""
        if (records := self._records.get(place)) is None:
            cell, window = place
            state = await self.state(cell, window)
            age_s = (self._follower.newest - window) * self.site.settings.timing.window_s
            if state is None and age_s < DECIDED_AFTER_S:
                raise Unavailable(f"a window of cell {cell} that ended an alert has yet to be confirmed")
            records = self._records[place] = state.records if state else ()
        return records


def _retire(standing: Standing, tracks: list[Track], last: int) -> None:
    standing.ended += tracks
    closed = (lifecycle.close(track, Event.WITHDRAWN, Known(last))[1] for track in tracks)
    standing.orphans += filter(None, closed)


def _walk_of(link: Link) -> Walk:
    return (link.record.rule, link.record.district), isinstance(link.record, Alert)
