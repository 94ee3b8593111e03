"""The windows that a cell has yet to fill in.

Readers are normally told that such a window is not published. After a rebuild that could be a step back,
since the lost replicas may have published it. So reads that touch it are refused until it is filled in.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import suppress

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.peers import IDLE_S
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.store import SPAN
from vicinal.replication.trust import Windows

SCAN_S = 0.25


async def missing_windows(
    config: ReplicaConfig, clock: AgreedClock, state: DurableState, among: Windows, present: int
) -> AsyncGenerator[list[int], None]:
    """The windows that are to be filled in, span by span from the newest.

    The first plan's history begins when the site first ran, and a later plan's where it applies. A span
    whose windows have expired is left as it is, since its hours could not be summed again. Loaded
    history from before the site ran is filled in only where it was retracted.
    """
    extent = await state.read(state.store.extent())
    started = config.timing.window_at(clock.timeline.start_s or 0)
    oldest = config.first_window or max(started, extent[0] if extent else present)
    spans = await state.read(state.store.spans())
    retracted = Windows.of((each.first, each.end) for each in clock.timeline.retractions if each.entry)
    owed = retracted.between(extent[0] if extent else oldest, oldest).and_from(oldest)
    for first, end in reversed((among & owed).between(present - config.lateness_windows, present).ranges):
        for span in range((end - 1) // SPAN, first // SPAN - 1, -1):
            pointer = state.store.pointers.get(span)
            if spans.get(span, (0, 0))[0] < SPAN and not (pointer and pointer.expired):
                windows = range(max(first, span * SPAN), min(end, (span + 1) * SPAN))
                held = await state.read(state.store.serials(windows.start, windows.stop))
                yield [window for window in windows if window not in held]


class RebuildGaps:
    def __init__(
        self,
        config: ReplicaConfig,
        clock: AgreedClock,
        state: DurableState,
        voting: VotingFloor,
        rebuilt_before: Callable[[], int],
    ) -> None:
        self._config, self._clock, self._state, self._voting = config, clock, state, voting
        self._rebuilt_before = rebuilt_before
        self._scanned = 0, Windows().and_from(0)
        """`rebuilt_before` at the last scan, and the windows that were readable then."""

    @property
    def readable(self) -> Windows:
        end = self._rebuilt_before()
        return self._scanned[1] if end == self._scanned[0] else Windows().and_from(end)

    def allow(self, first: int, end: int) -> bool:
        return first >= self._rebuilt_before() or self.readable.covers(first, end)

    async def run(self) -> None:
        while True:
            if unfilled := self.readable.unbroken_from > 0:
                with suppress(Unavailable):
                    await self._scan()
            await asyncio.sleep(SCAN_S if unfilled else until_tick_s(IDLE_S))

    async def _scan(self) -> None:
        """Only a replica that is trusted with a window can tell that the cell lacks it."""
        if (now_s := self._clock.now_s(monotonic_s())) is None:
            return
        config, rebuilt_before = self._config, self._rebuilt_before()
        present = min(config.timing.window_at(now_s), config.end_window)
        end = min(rebuilt_before, present)
        known = self._voting.trusted.and_from(end)
        found = missing_windows(
            config, self._clock, self._state, known.between(self._voting.floor(), end), present
        )
        gaps = [(windows[0], windows[-1] + 1) async for windows in found if windows]
        self._scanned = rebuilt_before, known - Windows.of(gaps)
