"""When this replica proposes. Only speed depends on it: any replica may safely propose at any time."""

import asyncio
import logging
from collections.abc import Callable

from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import Ledger
from vicinal.replication.interfaces import Seat
from vicinal.replication.peers import Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.scheduling.watermark import Arrivals

log = logging.getLogger(__name__)
TURN_S = 0.9
"""How long each prompt peer ahead of us gets to commit."""
BUILD_S_MAX = 3.0
"""How much longer it gets while it says that it is building. A second build would only slow both."""
POLL_S = 0.05
RETRY_S = 0.2
LIVE_S = 15.0
"""After this a window is left to the late work."""
RUSH_BEFORE_S = 0.2
RUSH_AFTER_S = 3.0


class Turns:
    """Publishes each window as it closes, unless a peer gets there first."""

    def __init__(
        self,
        seat: Seat,
        clock: AgreedClock,
        ledger: Ledger,
        peers: Peers,
        proposer: Proposer,
        background: Background,
        able: Callable[[], bool],
    ) -> None:
        self._seat = seat
        self._clock = clock
        self._ledger = ledger
        self._peers = peers
        self._proposer = proposer
        self._background = background
        self._able = able
        self.arrivals = Arrivals(seat.timing)
        self.live: set[int] = set()
        """Windows that have closed and are being seen to."""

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
        begun = -1
        while True:
            now_s = self._clock.now_s(monotonic_s())
            if now_s is None:
                await asyncio.sleep(POLL_S)
                continue
            closed = timing.window_at(now_s) - 1
            if closed != begun and closed not in self.live and seat.first_window <= closed < seat.end_window:
                begun = closed
                self.arrivals.begin(closed)
                self.live.add(closed)
                self._background.spawn(self._see_to(closed))
            await asyncio.sleep(min(timing.close_s(closed + 1) - now_s + 0.001, 1.0))

    async def _see_to(self, window: int) -> None:
        deadline_s = monotonic_s() + LIVE_S
        try:
            await self._await_reports(window)
            due_s = since_s = monotonic_s()
            while monotonic_s() < deadline_s and not await self._ledger.serial(window):
                ahead = self._peers.ahead(self._able())
                if any(peer.building == window for peer in ahead.values()):
                    since_s = min(monotonic_s(), due_s + BUILD_S_MAX)
                if monotonic_s() < since_s + TURN_S * len(ahead):
                    await self._ledger.changed.wait(POLL_S)
                    continue
                try:
                    self._peers.check_reachable()
                    await self._proposer.advance(window)
                except Unavailable as error:
                    log.debug("window %d of cell %s waits: %s", window, self._seat.cell, error)
                    await asyncio.sleep(RETRY_S)
        finally:
            self.live.discard(window)

    async def _await_reports(self, window: int) -> None:
        while self._ledger.newest_window < window:
            peer_quiet = len(self._peers.prompt()) < len(self._seat.peers)
            wait_s = self.arrivals.wait_s(window, self._clock.now_s(monotonic_s()) or 0.0, peer_quiet)
            if wait_s <= 0:
                return
            await self.arrivals.complete.wait(min(wait_s + 0.001, RETRY_S))
