"""Work that is not urgent: late reports, missed windows, and proposals that were abandoned."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from contextlib import AsyncExitStack, aclosing, suppress
from itertools import chain, islice

from vicinal.aio import Background, Signal, monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.core.reports.hedging import HEDGE_S_MAX
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Intake, ReplicaConfig
from vicinal.replication.messages import AskLate, Numbers
from vicinal.replication.peers import IDLE_S, Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery.gaps import missing_windows
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.scheduling.gathering import Gatherer
from vicinal.replication.scheduling.live import LiveScheduler
from vicinal.replication.store import FOREVER, NotOnDisk
from vicinal.replication.trust import Windows

log = logging.getLogger(__name__)
POLL_S = 0.25
GATHER_S = 0.3
"""Late reports wait this long for company, so that one revision absorbs many."""
FAILOVER_DELAY_S = 2.0
PRESSED_S_A_CELL, PRESSED_PAUSE_S_MAX = 2.0, 10.0
"""Under overload, late reports gather for this much longer, and shifts are this far apart."""
FRESH_S = 60
"""Readings that are only this late still count in the alerts' verdicts, so they go before any backlog."""
STREAMING_S, LULL_S = 120.0, 6.0
"""While a backlog fills a link with no such lull, older windows gather so long. Each revision crosses it."""
OVERDUE_S = STREAMING_S + 30
RECENT_WINDOWS = 6
"""Missed windows among so many are filled in without that pause, and before any other late work."""
WAITING_REPORTS_MAX = 600_000
"""Room for a day of 60 gateways, so that each window is revised once and not for each few of them."""
PRESSED_REPORTS_MIN = 256
MISSED_REPORTS_MAX = 10_000
"""Just after a break, a node takes so many late reports even while it publishes: about a second's work."""
RUSH_PAUSE_S = 2.0
"""Short, so that a gateway does not come back at another close."""
SHIFT_S = 0.6
REST_S = 0.1
"""A pause after each shift, in which readers can confirm an hour that is being revised."""
BUSY_S = FAILOVER_DELAY_S + 2 * SHIFT_S
LANES = 4
"""Revisions in progress at once, so that one is built while others are voted on."""
IN_TURN_WINDOWS = 30
"""Missed windows among so many are filled in one by one, each built on what the one before has taught."""
GAP_LANES_MAX = 128
"""Of older ones, so many may be in progress. One is built at a time, as a live window may wait for that."""
SHIFT_ROUND_TRIPS, SHIFT_S_MAX = 10, 2.0
"""Between distant nodes a shift is longer, since it ends with two round trips in which nothing is built."""
OVERRUN_S = 1.5
"""If votes go on so long after a shift's last build, a link or disk is full, and the next has fewer lanes."""
GAP_SCAN_S = 3.0
GAPS_MAX = 500
CONSIDERED_MAX = 1000
"""Of the windows that have waited longest. No shift gets through more, and a month's are slow to sort."""


class Backfill:
    def __init__(
        self,
        config: ReplicaConfig,
        intake: Intake,
        clock: AgreedClock,
        state: DurableState,
        peers: Peers,
        voting: VotingFloor,
        proposer: Proposer,
        scheduler: LiveScheduler,
        gatherer: Gatherer,
        able: Callable[[], bool],
    ) -> None:
        self._config = config
        self._intake = intake
        self._clock = clock
        self._state = state
        self._peers = peers
        self._voting = voting
        self._proposer = proposer
        self._scheduler = scheduler
        self._gatherer = gatherer
        self._able = able
        self._gaps: dict[int, float] = {}
        """Windows with no value or with an abandoned vote, and when each was first found."""
        self._working = False
        self._wanted = Signal()
        self._slots: set[tuple[int, int]] = set()
        self._failed: dict[int, float] = {}
        self._scanned_s = self._asked_s = self._shifted_s = float("-inf")
        self._unclaimed: dict[int, int] = {}
        """The windows that a busy peer ahead lacked reports of when last asked, and how many we had."""
        self._progress_s = self._built_s = float("-inf")
        self._gap_lanes = 1

    @property
    def busy(self) -> bool:
        """Whether it is getting on with late windows, as fast as their share allows."""
        return self._working or monotonic_s() - self._progress_s < BUSY_S + self._pause_s()

    @property
    def gaps(self) -> list[int]:
        return list(self._gaps)

    @property
    def idle(self) -> bool:
        return not self._gaps and self._state.waiting.keys() <= self._scheduler.live.keys()

    def stored(self) -> None:
        """Wakes it, since reports have been stored."""
        if not self.idle:
            self._wanted.fire()

    def agenda(self, windows: list[int]) -> dict[int, int]:
        """The windows among these that backfill is going to build, with their reports' counts."""
        waiting, open_ = self._state.waiting, self._voting.trusted & self._peers.trusted()
        open_ = open_.between(self._proposer.held_before(), FOREVER)
        return {
            window: len(waiting[window].ids) if window in waiting else 0
            for window in windows
            if (window in waiting or window in self._gaps) and window in open_ and window not in self._failed
        }

    def refusal_s(self) -> float:
        """How long gateways should keep reports for old windows before they offer them again, or zero.

        While live windows are short of time, the cell takes as many of them as it does live reports.
        """
        gatherer, intake = self._gatherer, self._intake
        share = max(len(gatherer.arrivals.expected), PRESSED_REPORTS_MIN)
        if gatherer.backlog_taken >= share and (pause_s := self._pause_s()):
            return pause_s
        full = self._state.waiting_reports >= WAITING_REPORTS_MAX // intake.cells
        if full:
            return float(intake.cells)
        needed = gatherer.awaits_missed() and gatherer.backlog_taken < MISSED_REPORTS_MAX // intake.cells
        return min(intake.cells, RUSH_PAUSE_S) if self._scheduler.rush() and not needed else 0.0

    def _pause_s(self) -> float:
        if not self._gatherer.pressed():
            return 0.0
        return min(PRESSED_S_A_CELL * self._intake.cells, PRESSED_PAUSE_S_MAX)

    async def run(self) -> None:
        while True:
            worked = False
            with suppress(Unavailable):
                worked = await self._shift()
            if not self.idle:
                await asyncio.sleep(REST_S if worked else until_tick_s(POLL_S))
            else:
                await self._wanted.wait(until_tick_s(IDLE_S))

    async def _shift(self) -> bool:
        now_s = self._clock.now_s(monotonic_s())
        if now_s is None:
            return False
        end = min(self._config.timing.window_at(now_s), self._config.end_window)
        open_ = (self._voting.trusted & self._peers.trusted()).between(self._voting.floor(), end)
        if monotonic_s() - self._scanned_s > GAP_SCAN_S:
            await self._find_gaps(open_, end)
        first = max(self._held_before(end), self._proposer.held_before())
        windows = [] if self.idle else self._due(open_.between(first, end), end)
        recent = [window for window in windows if window in self._gaps and window >= end - RECENT_WINDOWS]
        if paused := bool(recent) or monotonic_s() - self._shifted_s < self._pause_s():
            windows = recent
        if not (windows := await self._left_to_us(windows)):
            return False
        self._working = True
        try:
            await self._work_on(windows, end - IN_TURN_WINDOWS)
        finally:
            self._working = False
        self._shifted_s = self._shifted_s if paused else monotonic_s()
        return True

    async def _work_on(self, windows: list[int], first_in_turn: int) -> None:
        """Missed windows have lanes of their own, so that no backlog can hold them up."""
        trip_s = min(map(self._peers.round_trip_s, self._peers.heard()), default=0.0)
        end_s = monotonic_s() + min(max(SHIFT_S, SHIFT_ROUND_TRIPS * trip_s), SHIFT_S_MAX)
        late = iter([window for window in windows if window not in self._gaps])
        missed = [window for window in windows if window in self._gaps]
        edges = self._edges()
        in_turn = [window for window in missed if window >= first_in_turn or window in edges]
        older = [] if in_turn else missed
        old, builds = iter(older), asyncio.Lock()
        async with Background() as background:
            lanes = [
                self._work(iter(in_turn), end_s),
                *(self._work(late, end_s) for _ in range(self._lanes())),
            ]
            lanes += (self._fill(old, builds, end_s) for _ in range(min(self._gap_lanes, len(older))))
            await asyncio.gather(*map(background.attempt, lanes))
        if older:
            overran = monotonic_s() > self._built_s + OVERRUN_S
            self._gap_lanes = (
                max(self._gap_lanes // 2, 1) if overran else min(2 * self._gap_lanes, GAP_LANES_MAX)
            )

    def _lanes(self) -> int:
        """Each lane makes a revision in every shift, and a large site's cost as much as a live block."""
        return 1 if self._gatherer.pressed() and self._intake.patience_s() > HEDGE_S_MAX else LANES

    def _held_before(self, end: int) -> int:
        """History from before the site began waits for a window of the present, or it would pass for that."""
        began = min(self._config.timing.window_at(self._clock.timeline.start_s or 0), end) - 1
        return began if self._state.newest_window < began else 0

    async def _work(self, windows: Iterator[int], end_s: float) -> None:
        for window in windows:
            await self._scheduler.give_way()
            await self._advance(window)
            if monotonic_s() > end_s:
                return

    async def _fill(self, windows: Iterator[int], builds: asyncio.Lock, end_s: float) -> None:
        """A lane that holds the lock on `builds` only until its block is built."""
        while True:
            async with AsyncExitStack() as building:
                await building.enter_async_context(builds)
                if monotonic_s() > end_s or (window := next(windows, None)) is None:
                    return
                await self._scheduler.give_way()
                await self._advance(window, building.aclose)

    def _due(self, open_: Windows, end: int) -> list[int]:
        """The last two, the fresh ones, `_edges`, then those with reports, the longest waiting first."""
        ahead = self._peers.ahead(self._able())
        cells, turn_s, pause_s = self._intake.cells, FAILOVER_DELAY_S * len(ahead), self._pause_s()

        def patience_s(window: int) -> float:
            """A backlog trickles in, and the more cells a node has, the dearer each revision of them all."""
            backlog = window < end - 2 and window not in self._gaps
            if streaming and window < fresh:
                return STREAMING_S
            gather_s = GATHER_S * (cells if backlog else math.sqrt(cells))
            return gather_s + turn_s + (pause_s if window not in self._gaps else 0.0)

        now_s = monotonic_s()
        self._failed = {
            window: at_s for window, at_s in self._failed.items() if now_s - at_s < FAILOVER_DELAY_S
        }
        is_full = any(map(self._peers.traffic.is_full, self._peers.heard()))
        streaming = is_full and now_s - self._gatherer.backlog_s < LULL_S
        redelivered = self._gatherer.redelivered(self._gaps, end - 1)
        fresh, waiting = end - FRESH_S // self._config.timing.window_s, self._state.waiting
        longest = islice((window for window in waiting if window in open_), CONSIDERED_MAX)
        considered = chain(longest, range(min(fresh, end - 2), end), self._gaps)
        since = self._gaps | {window: waiting[window].since_s for window in considered if window in waiting}
        due = [
            window
            for window, since_s in since.items()
            if window in open_
            and now_s - since_s >= patience_s(window)
            and window not in self._scheduler.live
            and window not in self._failed
            and (window in redelivered or window not in self._gaps)
        ]
        edges = self._edges()
        return sorted(
            due, key=lambda w: (w < end - 2, w < fresh, w not in edges, w not in waiting, since[w], w)
        )

    def _edges(self) -> list[int]:
        """The windows at the ends of retractions. Their hours and days cannot be read without them."""
        return self._clock.timeline.edges(self._config.cell, self._state.newest_window)

    async def _left_to_us(self, windows: list[int]) -> list[int]:
        """Behind a busy peer, only those that it has twice been found not to be getting to."""
        if is_full := self._is_behind_a_full_link():
            windows = list(filter(self._is_overdue, windows))
        ahead = self._peers.ahead(self._able(), patient=is_full) if windows else {}
        if not (busy := [peer for peer, heartbeat in ahead.items() if heartbeat.busy]):
            self._unclaimed = {}
            return windows
        if monotonic_s() - self._asked_s < FAILOVER_DELAY_S:
            return []
        self._asked_s, waiting = monotonic_s(), self._state.waiting
        agendas = [(await self._peers.ask(peer, AskLate(windows), Numbers)).by_window for peer in busy]
        theirs = {window: max(agenda.get(window, -1) for agenda in agendas) for window in windows}
        ours = {window: len(waiting[window].ids) if window in waiting else 0 for window in windows}
        before, self._unclaimed = self._unclaimed, {w: ours[w] for w in windows if theirs[w] < ours[w]}
        return [window for window in self._unclaimed if theirs[window] < before.get(window, -1)]

    def _is_behind_a_full_link(self) -> bool:
        """Whether our reports, or the blocks of a peer that is ahead, are still on their way."""
        return any(map(self._peers.traffic.is_full, self._peers.ahead(self._able(), patient=True)))

    def _is_overdue(self, window: int) -> bool:
        """A narrow link may always be full, and the peer may lack these reports."""
        waiting = self._state.waiting.get(window)
        return waiting is not None and monotonic_s() - waiting.since_s > OVERDUE_S

    async def _advance(self, window: int, on_built: Callable[[], Awaitable[None]] | None = None) -> None:
        async def stands() -> bool:
            self._built_s = monotonic_s()
            if on_built:
                await on_built()
            return not self._is_behind_a_full_link() or self._is_overdue(window)

        gap = window in self._gaps
        try:
            if not gap and not await self._state.serial(window):
                self._gaps[window] = float("-inf")
                return
            await self._proposer.advance(window, stands=stands)
        except Unavailable as error:
            log.debug("late window %d of cell %s waits: %s", window, self._config.cell, error)
            self._failed[window] = monotonic_s()
            if isinstance(error, NotOnDisk):  # While the archive is down, these must not hide the others.
                self._state.requeue(window)
            return
        self._progress_s = monotonic_s()
        self._gaps.pop(window, None)
        self._state.requeue(window)

    async def _find_gaps(self, open_: Windows, end: int) -> None:
        state = self._state
        self._scanned_s = monotonic_s()
        held_before, gaps = self._held_before(end), list[int]()
        if (
            end - 1 in open_
            and end - 1 not in self._scheduler.live
            and any(w < held_before for w in state.waiting)
        ):
            gaps.append(end - 1)  # The next close may be an hour away.
        edges = open_ & Windows.of((window, window + 1) for window in self._edges())
        for among in (edges, open_) if edges.ranges else (open_,):
            async with aclosing(missing_windows(self._config, self._clock, state, among, end)) as missing:
                async for windows in missing:
                    gaps += [window for window in windows if window not in self._scheduler.live]
                    if len(gaps) >= GAPS_MAX:
                        break
        slots = {(window, serial) for window, votes in state.votes.items() for serial in votes}
        gaps += sorted(window for window, _ in slots & self._slots)
        self._slots = slots
        gaps += [
            window for window in self._gaps if window in state.waiting and not await state.serial(window)
        ]
        self._gaps = {window: self._gaps.get(window, self._scanned_s) for window in gaps}
