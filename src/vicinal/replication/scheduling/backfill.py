"""Work that is not urgent: late reports, missed windows, and proposals that were abandoned."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from contextlib import suppress

from vicinal.aio import Background, monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import AskLate, Numbers
from vicinal.replication.peers import Peers
from vicinal.replication.proposer import Proposer
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.scheduling.live import LiveScheduler
from vicinal.replication.store import SPAN

log = logging.getLogger(__name__)
IDLE_S, POLL_S = 1.0, 0.25
GATHER_S = 0.3
"""Late reports wait this long for company, so that one revision absorbs many."""
FAILOVER_DELAY_S = 2.0
STARVED_S = 60.0
"""Past this, a window waits for a busy peer only if that says it is getting to it."""
SHIFT_S = 0.6
REST_S = 0.1
"""A pause after each shift, in which readers can confirm an hour that is being revised."""
BUSY_S = FAILOVER_DELAY_S + 2 * SHIFT_S
LANES = 4
"""Revisions in progress at once, so that one is built while others are voted on."""
REDELIVERY_S = 6.0
"""After a break, a missed window waits this long for the gateways to send their backlog."""
GAP_SCAN_S = 3.0
GAPS_MAX = 500


class Backfill:
    def __init__(
        self,
        seat: ReplicaConfig,
        clock: AgreedClock,
        ledger: DurableState,
        peers: Peers,
        trust: VotingFloor,
        proposer: Proposer,
        turns: LiveScheduler,
        able: Callable[[], bool],
    ) -> None:
        self._seat = seat
        self._clock = clock
        self._ledger = ledger
        self._peers = peers
        self._trust = trust
        self._proposer = proposer
        self._turns = turns
        self._able = able
        self._gaps: dict[int, float] = {}
        """Windows with no value or with an abandoned vote, and when each was first found."""
        self._slots: set[tuple[int, int]] = set()
        self._failed: dict[int, float] = {}
        self._scanned_s = float("-inf")
        self._progress_s = self._filled_s = float("-inf")

    @property
    def busy(self) -> bool:
        return monotonic_s() - self._progress_s < BUSY_S

    @property
    def gaps(self) -> list[int]:
        return list(self._gaps)

    def agenda(self) -> dict[int, int]:
        """The windows that it is getting to, with their reports' counts. Gaps count while it fills some."""
        waiting = {window: len(each.ids) for window, each in self._ledger.waiting.items()}
        gaps = self._gaps if monotonic_s() - self._filled_s < BUSY_S else {}
        first = max(self._trust.first, self._peers.trusted_from())
        listed = (dict.fromkeys(gaps, 0) | waiting).items()
        return {window: count for window, count in listed if window >= first and window not in self._failed}

    async def run(self) -> None:
        while True:
            worked = False
            with suppress(Unavailable):
                worked = await self._shift()
            idle = not self._gaps and self._ledger.waiting.keys() <= self._turns.live.keys()
            await asyncio.sleep(REST_S if worked else until_tick_s(IDLE_S) if idle else POLL_S)

    async def _shift(self) -> bool:
        now_s = self._clock.now_s(monotonic_s())
        if now_s is None or monotonic_s() - self._progress_s < self._turns.pressed_pause_s():
            return False
        first = max(self._trust.first, self._peers.trusted_from(), self._trust.floor(monotonic_s()))
        end = min(self._seat.timing.window_at(now_s), self._seat.end_window)
        if monotonic_s() - self._scanned_s > GAP_SCAN_S:
            await self._find_gaps(max(first, end - self._seat.lateness_windows), end)
        windows = await self._left_to_us(self._due(first, end))
        end_s = monotonic_s() + SHIFT_S
        missed = [window for window in windows if window in self._gaps]
        late = iter([window for window in windows if window not in self._gaps])
        lanes = [iter(missed), *[late] * LANES] if windows else []
        async with Background() as background:
            await asyncio.gather(*[background.spawn(self._work(lane, end_s)) for lane in lanes])
        return bool(windows)

    async def _work(self, windows: Iterator[int], end_s: float) -> None:
        """Missed windows have a lane of their own, so that no backlog can hold them up."""
        for window in windows:
            await self._turns.give_way()
            await self._advance(window)
            if monotonic_s() > end_s:
                return

    def _due(self, first: int, end: int) -> list[int]:
        """The last two windows, then those with reports, the longest waiting first."""
        ahead = self._peers.ahead(self._able())
        behind_busy = any(peer.busy for peer in ahead.values())
        gather_s = GATHER_S * math.sqrt(self._seat.intake.cells)
        patience_s = (STARVED_S if behind_busy else gather_s) + FAILOVER_DELAY_S * len(ahead)
        now_s = monotonic_s()
        self._failed = {
            window: at_s for window, at_s in self._failed.items() if now_s - at_s < FAILOVER_DELAY_S
        }
        redelivered = self._turns.taking_s() > REDELIVERY_S
        since = self._gaps | {window: waiting.since_s for window, waiting in self._ledger.waiting.items()}
        due = [
            window
            for window, since_s in since.items()
            if first <= window < end
            and now_s - since_s >= patience_s
            and window not in self._turns.live
            and window not in self._failed
            and (redelivered or window not in self._gaps)
        ]
        return sorted(due, key=lambda w: (w < end - 2, w not in self._ledger.waiting, since[w], w))

    async def _left_to_us(self, windows: list[int]) -> list[int]:
        """Less those that a busy peer ahead of us will build, from as many reports as we have."""
        for peer, standing in self._peers.ahead(self._able()).items():
            if windows and standing.busy:
                theirs = (await self._peers.ask(peer, AskLate(), Numbers)).by_window
                ours = self._ledger.waiting
                windows = [w for w in windows if theirs.get(w, -1) < (len(ours[w].ids) if w in ours else 0)]
        return windows

    async def _advance(self, window: int) -> None:
        gap = window in self._gaps
        try:
            if not gap and not await self._ledger.serial(window):
                self._gaps[window] = monotonic_s() - STARVED_S
                return
            await self._proposer.advance(window)
        except Unavailable as error:
            log.debug("late window %d of cell %s waits: %s", window, self._seat.cell, error)
            self._failed[window] = monotonic_s()
            return
        self._progress_s = monotonic_s()
        self._filled_s = self._progress_s if gap else self._filled_s
        self._gaps.pop(window, None)
        if waiting := self._ledger.waiting.get(window):
            waiting.since_s = monotonic_s()

    async def _find_gaps(self, first: int, end: int) -> None:
        """The first plan's history begins when the site first ran, and a later plan's where it applies."""
        ledger = self._ledger
        self._scanned_s = monotonic_s()
        extent = await ledger.read(ledger.store.extent())
        started = self._seat.timing.window_at(self._clock.timeline.start_s or 0)
        first = max(first, self._seat.first_window or max(started, extent[0] if extent else end))
        spans = await ledger.read(ledger.store.spans())
        gaps: list[int] = []
        for span in range((end - 1) // SPAN, first // SPAN - 1, -1):
            windows = range(max(first, span * SPAN), min(end, (span + 1) * SPAN))
            if windows and spans.get(span, (0, 0))[0] < SPAN and len(gaps) < GAPS_MAX:
                held = await ledger.read(ledger.store.serials(windows.start, windows.stop))
                gaps += [window for window in windows if window not in held]
        slots = {(window, serial) for window, votes in ledger.votes.items() for serial in votes}
        gaps += sorted(window for window, _ in slots & self._slots)
        self._slots = slots
        gaps += [
            window for window in self._gaps if window in ledger.waiting and not await ledger.serial(window)
        ]
        self._gaps = {window: self._gaps.get(window, self._scanned_s) for window in gaps}
