"""Decides when to take back windows that were published by a wrong time, and when that was itself wrong.

| Finds | Acts |
|---|---|
| The clock's `correction` | At once: what the leap dated, or lay in the future when it ended, is retracted |
| Windows in the future that the timeline knows nothing of | Once the time has stood for ten minutes |
| A jump ahead by the step that led to the last retraction | Restores what that set aside |

Each needs a majority of nodes and the gateways to confirm the time afresh.
"""

import logging
import math
from collections.abc import Callable, Iterable
from contextlib import suppress

from msgspec.structs import replace

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.timing import FOREVER, Timing
from vicinal.replication.clock import INSIST_S, AgreedClock, Correction
from vicinal.replication.durable_state import DurableState
from vicinal.replication.timeline import MATCH_S, STEP_S, Retraction

log = logging.getLogger(__name__)
TURN_S = 1.5
OUTWEIGHED_MAX = 1 << 30
"""Serials have 32 bits, and each retraction of windows that were retracted before multiplies them."""


class Retractor:
    def __init__(
        self,
        clock: AgreedClock,
        timing: Timing,
        states: Callable[[], Iterable[DurableState]],
        turn: int = 0,
        spared: Callable[[], tuple[str, ...]] = tuple,
        on_misdated: Callable[[float, float, float], None] = lambda *_: None,
    ) -> None:
        """Nodes take turns, so that they seldom each make a retraction and each restart for the others'.

        `on_misdated` is told from when to when, and by how much, if a leap has lasted too long to retract.
        """
        self._clock, self._timing, self._states, self._turn = clock, timing, states, turn
        self._spared, self._on_misdated = spared, on_misdated
        self._due_s: float | None = None
        """Since when there has been something to do."""

    def newest(self) -> int:
        """The newest window with a value or a vote."""
        return max((max([each.newest_window, *each.votes]) for each in self._states()), default=-1)

    async def look(self) -> None:
        """Adds to the clock's timeline what is due. Call it about once a second."""
        clock, at_s = self._clock, monotonic_s()
        now_s = clock.witnessed_s(at_s)
        if now_s is None or clock.restart_due:
            return
        correction = clock.correction or self._unrecorded_future(now_s, at_s)
        if not (correction or self._clocks_returned(now_s, at_s)):
            self._due_s = None
            return
        self._due_s = at_s if self._due_s is None else self._due_s
        if at_s < self._due_s + self._turn * TURN_S or not clock.confirmed_since(self._due_s, at_s):
            return
        undone = self._mistaken_restorations() if correction else clock.timeline.latest
        from_s = now_s - (correction.waited_s if correction else 0.0)
        first = self._first_misdated(from_s)
        held = await self._outweighing_serial(min([first, *(each.first for each in undone)]))
        if clock.restart_due or clock.stood_s(monotonic_s()) < monotonic_s() - at_s:
            return
        serial = clock.timeline.next_serial()
        if correction:
            leap = clock.correction and clock.timeline.leap(correction.step_s, correction.seen)
            if leap and leap[0] < (until_s := self._timing.start_s(first)):
                self._on_misdated(leap[0], until_s, correction.step_s)
            made = [
                self._future(correction, first, now_s, serial),
                *self._undoing(undone, from_s, now_s, serial),
            ]
        else:
            log.error("the clocks are back where they were, so the windows that were retracted are restored")
            made = self._undoing(undone, clock.timeline.stretches[-1].start_s, now_s, serial)
        lift = clock.timeline.next_lift(held)
        clock.timeline = clock.timeline.retracting(from_s, *(replace(each, lift=lift) for each in made))

    def _first_misdated(self, from_s: float) -> int:
        """A gateway may have leapt a little before it was heard to."""
        correction = self._clock.correction
        leap_s = self._clock.timeline.leap_start_s(correction.step_s, correction.seen) if correction else None
        return self._timing.window_at(from_s if leap_s is None else min(from_s, leap_s - MATCH_S))

    def _future(self, correction: Correction, first: int, now_s: float, serial: int) -> Retraction:
        timing, timeline = self._timing, self._clock.timeline
        last_s = max(timing.close_s(self.newest()), timeline.end_s or 0, now_s)
        log.error("windows up to %d s ahead were published by wrong clocks", last_s - now_s)
        end = timing.window_at(last_s + MATCH_S) + 1  # Other nodes' cells may have got a little further.
        step_s, seen, _ = correction
        return Retraction(first, end, serial, int(now_s), int(step_s), seen, spared=self._spared())

    def _mistaken_restorations(self) -> list[Retraction]:
        """The last ones, if they were made on the strength of the very jump that is being corrected."""
        timeline = self._clock.timeline
        since_s = timeline.stretches[-1].start_s if self._clock.correction else math.inf
        mistaken = all(each.restores and each.at_s >= since_s for each in timeline.latest)
        return timeline.latest if mistaken else []

    def _undoing(
        self, retractions: list[Retraction], until_s: float, now_s: float, serial: int
    ) -> list[Retraction]:
        ends = [(each, min(each.end, self._timing.window_at(until_s))) for each in retractions]
        return [
            Retraction(each.first, end, serial, int(now_s), restores=each.serial, spared=each.spared)
            for each, end in ends
            if each.first < end
        ]

    def _unrecorded_future(self, now_s: float, at_s: float) -> Correction | None:
        """Release 0.1 kept no timeline, and a cell that was cut off may have run on past a retraction."""
        timeline, ahead_s = self._clock.timeline, self._timing.close_s(self.newest()) - now_s
        if ahead_s <= STEP_S or (timeline.end_s or 0) > now_s + STEP_S:
            return None
        if timeline.void_serials(self._timing.window_at(now_s)) or self._clock.stood_s(at_s) >= INSIST_S:
            return Correction(ahead_s, seen=False)
        return None

    def _clocks_returned(self, now_s: float, at_s: float) -> bool:
        """Whether the first gap since the last retraction is a jump that takes back its step.

        If the leap before that step was seen, this is more likely that leap again, so it must stand.
        A step that was made while the site was down is longer than it seemed.
        """
        timeline = self._clock.timeline
        last = next((each for each in timeline.latest if each.step_s), None)
        if last is None or len(timeline.stretches) < 2:
            return False
        before, present = timeline.stretches[-2:]
        if not (present.leapt and before.start_s - STEP_S <= last.at_s < present.start_s <= now_s):
            return False
        beyond_s = present.start_s - before.end_s - last.step_s
        if abs(beyond_s) <= MATCH_S and not last.seen:
            return True
        fits = beyond_s >= -MATCH_S and (beyond_s <= STEP_S + last.step_s / 10 or not last.seen)
        return fits and self._clock.stood_s(at_s) >= INSIST_S

    async def _outweighing_serial(self, first: int) -> int:
        """One window of this serial makes up for all from `first` on, in the version of an hour or a day.

        It is twice their sum, since other nodes' cells may have been revised more often.
        """
        serial = 0
        for state in self._states():
            with suppress(Unavailable):
                held = (await state.read(state.store.serials(first, FOREVER))).values()
                serial = max([serial, *held, min(2 * sum(held), OUTWEIGHED_MAX)])
        return serial
