"""When this replica proposes a live window. Any replica may safely propose at any time."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress

from vicinal.aio import Background, monotonic_s, surviving, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Builder, Intake, ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.peers import BREAK_S, IDLE_S, Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.scheduling.deadlines import ESTIMATES_BY_S, PROPOSE_BY_S, TURN_S_MIN, Turns
from vicinal.replication.scheduling.gathering import BEHIND_S, Gatherer, Missed
from vicinal.replication.scheduling.watermark import LIVE_S
from vicinal.replication.timeline import STEP_S

log = logging.getLogger(__name__)
ARRIVING_S = 6.0
"""After a close. Until then it awaits a block that a narrow link holds up, as a rival would need the same."""
IN_ORDER_S = 2.0
"""A window waits this long for those before it, so that replicas do not both open one alert."""
TURN_S = 2.0
"""It waits on while they are decided this close together, as after a stall, until `ESTIMATES_BY_S`."""
HURRY_S = 1.0
"""While a block is this far behind, the node takes no reports, which would starve its worker."""
READ_S = 2.0
"""Nor does it for this long afterwards, so that the block can be read."""
POLL_S = 0.05
RETRY_S = 0.2
RUSH_BEFORE_S = 0.2
RUSH_AFTER_S = 3.0
RUSH_AFTER_S_MAX, RUSH_PATIENCES = 6.0, 1.2
"""A large site's windows take longer, and other work waits as long. It has the rest of a 10 s window."""


class LiveScheduler:
    """Publishes each window as it closes, unless a peer gets there first."""

    def __init__(
        self,
        config: ReplicaConfig,
        intake: Intake,
        clock: AgreedClock,
        state: DurableState,
        peers: Peers,
        proposer: Proposer,
        background: Background,
        able: Callable[[], bool],
        gatherer: Gatherer,
        builder: Builder,
    ) -> None:
        self._config = config
        self._intake = intake
        self._clock = clock
        self._state = state
        self._peers = peers
        self._proposer = proposer
        self._background = background
        self._able = able
        self._gatherer = gatherer
        self._builder = builder
        self.live: dict[int, bool] = {}
        """Windows that have closed and have no value yet, and whether this replica can see to each."""

    def rush(self) -> bool:
        """Whether a window is about to close or is being published, so that other work should wait."""
        now_s, timing = self._clock.now_s(monotonic_s()), self._config.timing
        if now_s is None:
            return False
        current = timing.window_at(now_s)
        into_s = now_s - timing.start_s(current)
        if into_s > timing.window_s - min(RUSH_BEFORE_S, timing.window_s / 10):
            return True
        large_s = min(RUSH_PATIENCES * self._intake.patience_s(), RUSH_AFTER_S_MAX, 0.6 * timing.window_s)
        return current - 1 in self.live and into_s < max(min(RUSH_AFTER_S, timing.window_s / 2), large_s)

    def begun(self) -> bool:
        """Whether the cell's first window may have begun."""
        now_s = self._clock.now_s(monotonic_s())
        return now_s is None or self._config.timing.window_at(now_s) >= self._config.first_window

    def calm_s(self) -> float:
        """How long until the next rush."""
        now_s, timing = self._clock.now_s(monotonic_s()), self._config.timing
        if now_s is None:
            return timing.window_s
        if self.rush():
            return 0.0
        return timing.close_s(timing.window_at(now_s)) - RUSH_BEFORE_S - now_s

    async def give_way(self) -> None:
        while self.rush():
            await asyncio.sleep(POLL_S)

    async def run(self) -> None:
        config, timing = self._config, self._config.timing
        begun = None
        while True:
            now_s = self._clock.now_s(monotonic_s())
            if now_s is None:
                await asyncio.sleep(POLL_S)
                continue
            self._gatherer.note_trouble(self._able())
            closed = timing.window_at(now_s) - 1
            if closed != begun:
                if begun is not None and abs(closed - begun) * timing.window_s > timing.window_s + STEP_S:
                    self._gatherer.resumed_s = (
                        monotonic_s()
                    )  # The gateways' clocks leapt too, and need confirming.
                first = closed if begun is None else min(begun + 1, closed)
                for window in range(max(first, timing.window_at(now_s - LIVE_S)), closed + 1):
                    if window not in self.live and config.first_window <= window < config.end_window:
                        self._begin(window)
                begun = closed
            left_s = timing.close_s(closed + 1) - now_s
            if left_s > RUSH_BEFORE_S:
                left_s -= RUSH_BEFORE_S
            elif self._able() and not self._peers.ahead(True):
                with suppress(Unavailable):
                    self._proposer.prepare(closed + 1)
            asleep_s = monotonic_s()
            await asyncio.sleep(min(left_s + 0.001, until_tick_s(IDLE_S)))
            if monotonic_s() - asleep_s > IDLE_S + BREAK_S / 2:  # The process was paused.
                self._gatherer.resumed_s = monotonic_s()

    def _begin(self, window: int) -> None:
        async def see_to() -> None:
            with surviving(f"publish window {window} of cell {self._config.cell}"):
                await self._see_to(window)

        self._gatherer.begin(window, self.live)
        self.live[window] = True
        self._background.attempt(see_to()).add_done_callback(lambda _: self._end(window))

    def _end(self, window: int) -> None:
        """The turns at revising it begin only now, or all replicas would find theirs had come."""
        del self.live[window]
        self._gatherer.end(window)
        self._state.requeue(window)

    async def _see_to(self, window: int) -> None:
        begun_s, began_s = self._gatherer.age_s(window), monotonic_s()

        def age_s() -> float:
            """By the monotonic clock, so that no step of the agreed time shortens or stretches a turn."""
            return begun_s + (monotonic_s() - began_s)

        ready_s, in_order_s, draft, hedging = begun_s, math.inf, True, False
        poll_s = POLL_S * math.sqrt(self._intake.cells)
        while not await self._state.serial(window):
            # It may have been begun by a time that was then found wrong.
            if age_s() > max(LIVE_S, begun_s + TURN_S_MIN) or self._gatherer.age_s(window) > LIVE_S + STEP_S:
                return
            ahead = self._ahead(window)
            if self._is_left_to(ahead, window, hedging):
                ready_s = age_s()
            left_s = self._turns().comes_s(len(ahead), begun_s, ready_s) - age_s()
            hedging = bool(ahead) and left_s <= poll_s  # Its other cells' hedges no longer put it off.
            if left_s > 0:
                await self._state.changed.wait(poll_s)
                continue
            try:
                self._peers.check_reachable()
                self._proposer.check(window)
                in_order_s = min(in_order_s, monotonic_s() + min(IN_ORDER_S, PROPOSE_BY_S - age_s()))
                await self._follow_earlier(window, in_order_s)
                if not ahead:
                    self._proposer.prepare(window)
                await self._learn_before(window)
                await self._gatherer.gather(window, draft)
                await self._follow_earlier(window, monotonic_s() + RETRY_S)  # They may have gathered as long.
                rank, ahead = len(ahead), self._ahead(window)
                if len(ahead) > rank or self._is_left_to(ahead, window, hedging=True):
                    ready_s = age_s()
                elif not await self._state.serial(window):
                    self._peers.check_reachable()
                    draft = False
                    await self._propose(window)
            except Missed:
                return
            except Unavailable as error:
                log.debug("window %d of cell %s waits: %s", window, self._config.cell, error)
                self.live[window] = False
                await asyncio.sleep(0 if await self._state.serial(window) else RETRY_S)

    async def _learn_before(self, window: int) -> None:
        """If that takes long, as after an absence, the peers are told not to wait for this replica."""
        timer = asyncio.get_running_loop().call_later(TURN_S_MIN, self.live.update, {window: False})
        try:
            await self._proposer.learn_before(window)
        finally:
            timer.cancel()

    def _turns(self) -> Turns:
        return Turns.of(self._intake.patience_s())

    def _ahead(self, window: int) -> dict[str, Heartbeat]:
        """Once a window is late, a slow heartbeat is more likely to be from overload than from a death.

        So it is on a full or narrow link.
        """
        is_slowed = any(map(self._peers.traffic.is_slowed, self._config.peers))
        return self._peers.ahead(self._able(), patient=is_slowed or self._gatherer.age_s(window) > BEHIND_S)

    async def _follow_earlier(self, window: int, until_s: float) -> None:
        """Waits for the live windows before this one to be decided."""
        for earlier in sorted(each for each in self.live if each < window):
            turn_s = (
                min(TURN_S, ESTIMATES_BY_S - self._gatherer.age_s(window))
                if self._is_decidable(earlier)
                else 0.0
            )
            end_s = max(until_s, monotonic_s() + turn_s)
            while earlier in self.live and not await self._state.serial(earlier):
                if monotonic_s() >= end_s:
                    return
                await self._state.changed.wait(POLL_S)

    def _is_decidable(self, window: int) -> bool:
        with suppress(Unavailable):
            self._proposer.check(window)
            return window in self._peers.trusted()
        return False

    def _is_left_to(self, ahead: dict[str, Heartbeat], window: int, hedging: bool) -> bool:
        """Whether a peer is seeing to the window, and this replica could do no better.

        It could, if the reports are in and it has nothing else to build. Under a load that all replicas
        share, that is seldom so, and builds are not repeated.
        """
        gathered = [peer.attending[window] for peer in ahead.values() if window in peer.attending]
        if not gathered or self._gatherer.age_s(window) >= self._turns().last_from_s:
            return False
        traffic = self._peers.traffic
        is_slowed = any(traffic.is_arriving(peer) or traffic.is_slowed(peer) for peer in ahead)
        if is_slowed and self._gatherer.age_s(window) < ARRIVING_S:
            return True
        ready = any(gathered) or self._gatherer.has_all(window)
        idle = (hedging or not self._builder.busy) and not self._gatherer.pressed()
        return not (ready and idle and self._able())

    async def _propose(self, window: int) -> None:
        """Builds the block while the window is being concluded, and withdraws it if that brings reports."""
        gatherer = self._gatherer
        drafted, ages_s = gatherer.progress(window), {"gathered": gatherer.age_s(window)}

        async def conclude() -> bool:
            await gatherer.conclude(window)
            return gatherer.progress(window) == drafted

        async def stands() -> bool:
            ages_s["built"] = gatherer.age_s(window)
            if (final or await unchanged) and not await self._state.serial(window):
                ages_s["concluded"] = gatherer.age_s(window)
            return "concluded" in ages_s

        async with Background() as background:
            final, unchanged = gatherer.is_over(window), background.attempt(conclude())
            background.spawn(self._hurry(window))
            await self._proposer.advance(window, gatherer.reports(window), stands)
        if "concluded" in ages_s:
            ages_s["chosen"] = gatherer.age_s(window)
        phases = ", ".join(f"{phase} at {age_s:.3f} s" for phase, age_s in ages_s.items())
        log.debug(
            "window %d of cell %s: %s; %d heard, %d missing", window, self._config.cell, phases, *drafted
        )

    async def _hurry(self, window: int) -> None:
        """Runs beside a proposal."""
        gatherer = self._gatherer
        await asyncio.sleep(gatherer.behind_s(window) + HURRY_S - gatherer.age_s(window))
        while gatherer.age_s(window) < gatherer.estimates_by_s(window) + READ_S:
            if gatherer.is_over(window):
                self._intake.pause(READ_S)
            await asyncio.sleep(RETRY_S)
