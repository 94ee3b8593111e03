"""When this replica proposes a live window. Any replica may safely propose at any time.

A report that has not been seen may be from a silent gateway, or may wait in this node's sockets or on a
peer. So before a gateway is given up on, this node reads all that has reached it, and has its peers do the
same and send what they have.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from vicinal.aio import Background, monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import AskMissing, Found, Share
from vicinal.replication.peers import Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.scheduling.watermark import LIVE_S, Arrivals
from vicinal.replication.store import StoredReport
from vicinal.replication.timeline import STEP_S

log = logging.getLogger(__name__)
FAILOVER_DELAY_S = 0.9
"""How long each prompt peer ahead of us gets, unless it says that it is seeing to the window."""
TAKE_OVER_S = 12.0
"""After a close. Past this, nobody waits for a peer's turn."""
BEHIND_S = 6.0
"""After a close. Past this, a replica that is behind builds from what it has."""
RECONNECT_S = 3.5
"""A gateway that could not deliver, or has had no answer, tries again or elsewhere within this."""
RECONNECT_UNTIL_S = 13.0
"""After a close. The rest of the time is for a build without estimates."""
SLOW_PEER_S = 1.5
"""After a close. Reports may be on their way through a slow peer until then."""
SETTLING_WINDOWS = 2.5
"""After a replica has recovered, its gateways move back to it, and some must try twice."""
CUT_OFF_S = 1.5
"""Added while a neighbouring cell is cut off, for the gateways on its border to come to this one."""
HELD_UP_S = 1.0
"""A process that notices a close this late has been paused."""
LACKING_SHARE, LACKING_MIN = 0.3, 50
"""With more expected gateways than both missing, estimating them would put the node further behind."""
PRESSED_S_A_CELL, BEHIND_PAUSE_S_MAX, CROWDED_PAUSE_S_MAX = 2.0, 10.0, 30.0
POLL_S = 0.05
RETRY_S = 0.2
RUSH_BEFORE_S = 0.2
RUSH_AFTER_S = 3.0


class LiveScheduler:
    """Publishes each window as it closes, unless a peer gets there first."""

    def __init__(
        self,
        seat: ReplicaConfig,
        clock: AgreedClock,
        ledger: DurableState,
        peers: Peers,
        proposer: Proposer,
        background: Background,
        able: Callable[[], bool],
        drained: Callable[[], Awaitable[None]],
    ) -> None:
        self._seat = seat
        self._clock = clock
        self._ledger = ledger
        self._peers = peers
        self._proposer = proposer
        self._background = background
        self._able = able
        self._drained = drained
        self._cut_short = -1
        """The newest window whose reports could not be waited for."""
        self._reports: defaultdict[int, dict[str, StoredReport]] = defaultdict(dict)
        """Of recent windows, by gateway. They need not be on disk yet."""
        self._via: defaultdict[tuple[int, str], set[str]] = defaultdict(set)
        """By window and replica: the gateways whose reports it took."""
        self._resumed_s = monotonic_s()
        self._troubled_s = float("-inf")
        """When a replica of the cell, this one included, was last out of action."""
        self.arrivals = Arrivals(seat.timing)
        self.live: dict[int, bool] = {}
        """Windows that have closed and have no value yet, and whether this replica can see to each."""

    def hear(self, share: Share, fetched: bool = False) -> bool:
        """Takes note of reports as they arrive. Returns whether any is recent."""
        if (now_s := self._clock.now_s(monotonic_s())) is None:
            return False
        first = self._seat.timing.window_at(now_s - LIVE_S)
        recent: defaultdict[int, dict[str, StoredReport]] = defaultdict(dict)
        for report, gateway in zip(share.reports, share.gateways, strict=True):
            if report.window >= first:
                recent[report.window][gateway] = report
        if not recent:
            self.arrivals.stir(set(share.gateways))
        for window, reports in recent.items():
            self._reports[window] |= reports
            self._via[window, share.via].update(reports)
            self.arrivals.note(window, reports, now_s, fetched)
        return bool(recent)

    async def find(self, asked: AskMissing) -> Found:
        await self._drained()
        reports = self._reports.get(asked.window, {})
        return Found(Share.of([(reports[name], name) for name in asked.gateways if name in reports]))

    def lacks(self, window: int, reports: int) -> bool:
        """Whether a first block from so many reports would mostly estimate gateways that are alive."""
        if window in self.arrivals.concluded:
            return False
        expected = len(self.arrivals.expected & self._seat.intake.gateways(window)[0])
        return expected - reports > max(LACKING_SHARE * expected, LACKING_MIN)

    def taking_s(self) -> float:
        """For how long gateways have been able to deliver here without a break."""
        return monotonic_s() - max(self._resumed_s, self._peers.reachable_since_s())

    def rush(self) -> bool:
        """Whether a window is about to close or is being published, so that other work should wait."""
        now_s, timing = self._clock.now_s(monotonic_s()), self._seat.timing
        if now_s is None:
            return False
        current = timing.window_at(now_s)
        into_s = now_s - timing.start_s(current)
        if into_s > timing.window_s - min(RUSH_BEFORE_S, timing.window_s / 10):
            return True
        return current - 1 in self.live and into_s < min(RUSH_AFTER_S, timing.window_s / 2)

    def pressed_pause_s(self) -> float:
        """How long late work should pause while live windows are short of time. Otherwise it is zero."""
        intake = self._seat.intake
        if intake.crowded():
            return min(PRESSED_S_A_CELL * intake.cells, CROWDED_PAUSE_S_MAX)
        behind = self.age_s(self._cut_short) < BEHIND_S + LIVE_S
        return min(PRESSED_S_A_CELL * intake.cells, BEHIND_PAUSE_S_MAX) * behind

    def age_s(self, window: int) -> float:
        """How long ago the window closed."""
        return (self._clock.now_s(monotonic_s()) or 0.0) - self._seat.timing.close_s(window)

    def begun(self) -> bool:
        """Whether the cell's first window may have begun."""
        now_s = self._clock.now_s(monotonic_s())
        return now_s is None or self._seat.timing.window_at(now_s) >= self._seat.first_window

    def calm_s(self) -> float:
        """How long until the next rush."""
        now_s, timing = self._clock.now_s(monotonic_s()), self._seat.timing
        if now_s is None:
            return timing.window_s
        if self.rush():
            return 0.0
        return timing.close_s(timing.window_at(now_s)) - RUSH_BEFORE_S - now_s

    async def give_way(self) -> None:
        while self.rush():
            await asyncio.sleep(POLL_S)

    async def run(self) -> None:
        seat, timing = self._seat, self._seat.timing
        begun = None
        while True:
            now_s = self._clock.now_s(monotonic_s())
            if now_s is None:
                await asyncio.sleep(POLL_S)
                continue
            if not self._able() or self._peers.able_count() < len(seat.peers):
                self._troubled_s = monotonic_s()
            closed = timing.window_at(now_s) - 1
            if closed != begun:
                if begun is not None and abs(closed - begun) * timing.window_s > timing.window_s + STEP_S:
                    self._resumed_s = monotonic_s()  # The gateways' clocks leapt too, and need confirming.
                first = closed if begun is None else min(begun + 1, closed)
                for window in range(max(first, timing.window_at(now_s - LIVE_S)), closed + 1):
                    if window not in self.live and seat.first_window <= window < seat.end_window:
                        self._begin(window)
                begun = closed
            wake_s = monotonic_s() + min(timing.close_s(closed + 1) - now_s + 0.001, until_tick_s(1.0))
            await asyncio.sleep(wake_s - monotonic_s())
            if monotonic_s() - wake_s > HELD_UP_S:
                self._resumed_s = monotonic_s()

    def _begin(self, window: int) -> None:
        # A new cell has been passed the reports of the window before its first.
        if window == self._seat.first_window:
            self.arrivals.concluded.add(window - 1)
        elif self.taking_s() < self.age_s(window - 1):  # It was away when that window's reports came.
            self.arrivals.concluded.discard(window - 1)
        elif self._saw_all_of(window - 1):
            self.arrivals.concluded.add(window - 1)
        self.arrivals.begin(window, self._seat.intake.gateways(window)[1])
        for old in [each for each in self._reports if each < window and each not in self.live]:
            del self._reports[old]
        for key in [key for key in self._via if key[0] + 1 not in self.live and key[0] < window - 1]:
            del self._via[key]
        self.live[window] = True
        self._background.spawn(self._see_to(window)).add_done_callback(lambda _: self.live.pop(window))

    def _saw_all_of(self, window: int) -> bool:
        """Whether it has heard as many reports as a peer's block took."""
        ledger = self._ledger
        if window != ledger.newest_window or window == self._cut_short or self._seat.intake.crowded():
            return False
        return 0 < ledger.newest_reports <= len(self._reports.get(window, ()))

    async def _see_to(self, window: int) -> None:
        awaited_s, early = monotonic_s(), True
        deadline_s = awaited_s + max(LIVE_S - self.age_s(window), FAILOVER_DELAY_S)
        while not await self._ledger.serial(window):
            # It may have been begun by a time that was then found wrong.
            if monotonic_s() > deadline_s or self.age_s(window) > LIVE_S + STEP_S:
                return
            ahead = self._peers.ahead(self._able())
            if self._left_to_a_peer(window):
                awaited_s = monotonic_s()
            if monotonic_s() < awaited_s + FAILOVER_DELAY_S * len(ahead):
                await self._ledger.changed.wait(POLL_S)
                continue
            try:
                self._proposer.check(window)
                self._peers.check_reachable()
                if early and await self._worth_drafting(window):
                    early = False
                    await self._propose(window, partial(self._draft_stands, window))
                    continue
                await self._gather(window)
                overtaken = len(self._peers.ahead(self._able())) > len(ahead) or self._left_to_a_peer(window)
                if not (overtaken or await self._ledger.serial(window)):
                    self._peers.check_reachable()
                    await self._propose(window)
            except Unavailable as error:
                log.debug("window %d of cell %s waits: %s", window, self._seat.cell, error)
                self.live[window] = False
                await asyncio.sleep(RETRY_S)

    def _left_to_a_peer(self, window: int) -> bool:
        ahead = self._peers.ahead(self._able()).values()
        return any(window in peer.attending for peer in ahead) and self.age_s(window) < TAKE_OVER_S

    async def _propose(self, window: int, stands: Callable[[int], Awaitable[bool]] | None = None) -> None:
        reports = list(self._reports[window].values())
        missing = len(self.arrivals.missing(window))
        await self._proposer.advance(window, reports, stands and partial(stands, missing))

    async def _worth_drafting(self, window: int) -> bool:
        """Waits for a lull. If gateways are missing then, the block is built while the grace runs out."""
        arrivals = self.arrivals
        while arrivals.missing(window) and (left_s := arrivals.lull_s(window) - self.age_s(window)) > 0:
            await arrivals.complete.wait(left_s + 0.001)
        if self._seat.intake.cells > 1 and arrivals.missing(window) and not self._peer_quiet():
            # Other cells wait for the worker, so no build is spent on reports that are only queued.
            missing = len(arrivals.missing(window))
            with suppress(TimeoutError):
                async with asyncio.timeout(max(self._due_s(window) - self.age_s(window), 0.001)):
                    await self._search(window)
            if len(arrivals.missing(window)) < missing:
                return False
        if (
            not arrivals.missing(window)
            or self._peer_quiet()
            or self.lacks(window, len(self._reports[window]))
        ):
            return False
        return self._due_s(window) - self.age_s(window) > POLL_S and not self._seat.intake.crowded()

    async def _draft_stands(self, window: int, missing: int) -> bool:
        await self._gather(window)
        return len(self.arrivals.missing(window)) == missing and not await self._ledger.serial(window)

    async def _gather(self, window: int) -> None:
        """Waits until the window's reports are in, or their gateways are silent, or time has run out."""
        arrivals = self.arrivals
        while missing := len(arrivals.missing(window)):
            if await self._ledger.serial(window):
                return
            age_s, due_s = self.age_s(window), self._due_s(window)
            left_s = min(max(BEHIND_S, due_s + 0.5), RECONNECT_UNTIL_S) - age_s
            if left_s <= 0:
                self._cut_short = window
                return
            if age_s < due_s:
                await arrivals.complete.wait(min(due_s - age_s + 0.001, RETRY_S))
                continue
            with suppress(TimeoutError):
                async with asyncio.timeout(left_s + 0.001):
                    await self._search(window)
                if len(arrivals.missing(window)) == missing and self._due_s(window) <= self.age_s(window):
                    break
            await asyncio.sleep(0.001)
        arrivals.concluded.add(window)

    def _due_s(self, window: int) -> float:
        due_s = self.arrivals.due_s(window, self._peer_quiet())
        healthy, missing = self._healthy_peers(), self.arrivals.missing(window)
        heard, closed_s = len(self._peers.heard()), monotonic_s() - self.age_s(window)
        settling = closed_s - self._troubled_s < SETTLING_WINDOWS * self._seat.timing.window_s
        if len(healthy) < heard or (settling and heard == len(self._seat.peers) > 0):
            due_s = max(due_s, SLOW_PEER_S)
        for peer in set(self._seat.peers) - healthy:
            if not missing.isdisjoint(self._via.get((window - 1, peer), ())):
                due_s = max(due_s, RECONNECT_S)
        due_s += CUT_OFF_S * self._seat.intake.neighbour_cut_off()
        return max(due_s, self.age_s(window) - self.taking_s() + RECONNECT_S)

    def _peer_quiet(self) -> bool:
        return len(self._healthy_peers()) < len(self._seat.peers)

    def _healthy_peers(self) -> set[str]:
        return {peer for peer, standing in self._peers.prompt().items() if not standing.slow}

    async def _search(self, window: int) -> None:
        """One peer's answer shows every report that was acknowledged. Another is awaited if it is prompt."""
        asked = AskMissing(window, list(self.arrivals.missing(window)))

        async def ask(peer: str) -> None:
            self.hear((await self._peers.ask(peer, asked, Found)).share, fetched=True)

        async with Background() as background:
            asks = {peer: background.spawn(ask(peer)) for peer in self._peers.heard()}
            await self._drained()
            while self.arrivals.missing(window) and (open_ := {p for p in asks if not asks[p].done()}):
                prompt = self._peers.prompt()
                if len(open_) < len(asks) and all(p not in prompt or prompt[p].slow for p in open_):
                    return
                await asyncio.wait([asks[p] for p in open_], timeout=POLL_S, return_when="FIRST_COMPLETED")
