"""Turns each window's checks into suspicion that lasts."""

import math
from functools import cached_property

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.layout import Layout
from vicinal.results.block import Cause, Standing
from vicinal.screening.buddy import GROSS, RELEASE, BuddyCheck
from vicinal.screening.memory import Memory
from vicinal.screening.persistence import improbable, saturated

PATIENCE_S, STRIKES_MIN = 60, 3
"""A sensor is suspect once it has been odd for this long and in this many windows, or at once if grossly."""
HINDSIGHT = 2.0
"""The score that makes a suspect in late data, of a sensor that has been sound since."""
CADENCE_MAX_S = 3600


class Screen:
    """`judge` leaves no trace, since its block may lose the vote. `memory` observes each committed one."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self.strikes_max = max(STRIKES_MIN, math.ceil(PATIENCE_S / layout.timing.window_s))
        self.memory = Memory.blank(layout)

    @cached_property
    def _checks(self) -> list[tuple[Ints, BuddyCheck]]:
        city = self._layout.city
        kinds = {code: np.flatnonzero(city.kind == code) for code in np.unique(city.kind).tolist()}
        return [
            (sensors, BuddyCheck(city.xy_m[sensors], city.gateway[sensors], self._layout.kinds[code]))
            for code, sensors in kinds.items()
            if len(sensors) >= 3
        ]

    def judge(
        self,
        window: int,
        values: Floats,
        flagged: Bools,
        muted: Bools,
        fresh: Bools,
        before: Standing | None = None,
    ) -> Standing:
        """Arrays have an entry for each sensor. `values` is NaN where silent. Gateways give `flagged`.

        Only the `fresh` sensors are judged. For a revision, `before` is the block's standing.
        """
        memory, size = self.memory, len(values)
        judged = fresh & ~muted
        score, found = self._check(window, np.where(muted, np.nan, values), judged)
        if before is None:
            known = (memory.since <= window) & (memory.cause != Cause.MUTED)
            strikes, cause, since = memory.strikes * known, memory.cause * known, memory.since.copy()
        else:
            strikes, cause, since = before.spread(size)
        at = np.flatnonzero(judged & ((score > RELEASE) | flagged | (memory.strikes > 0) | (strikes > 0)))
        was = cause[at] > 0
        strikes[at], cause[at] = self._step(window, at, score[at], found[at], flagged[at], was)
        at = np.concatenate([at[~was], np.flatnonzero(muted & (cause != Cause.MUTED))])
        cause[muted], strikes[muted] = Cause.MUTED, 0
        since[at] = np.where(memory.cause[at] > 0, np.minimum(memory.since[at], window), window)
        listed = np.flatnonzero(strikes | cause)
        return Standing(listed.astype(np.int32), strikes[listed], cause[listed], since[listed])

    def _check(self, window: int, values: Floats, judged: Bools) -> tuple[Floats, Ints]:
        """Each sensor's score and its cause. A stuck sensor's is gross."""
        memory = self.memory
        score, cause = np.full(len(values), np.nan, np.float32), np.zeros(len(values), np.uint8)
        same = judged & (values == memory.value)
        # A sensor that is slower than the window is a witness until its next reading is due.
        silent = np.flatnonzero(values != values)
        age, cadence = window - memory.window[silent], memory.cadence[silent]
        current = (age > 0) & (age < cadence) & (cadence <= CADENCE_MAX_S // self._layout.timing.window_s)
        current = silent[current & (memory.cause[silent] != Cause.MUTED)]
        values[current] = memory.value[current]
        for sensors, check in self._checks:
            if not (wanted := judged[sensors]).any():
                continue
            own, repeating = values[sensors], np.flatnonzero(same[sensors])
            found = check.scores(own, wanted)
            at = sensors[repeating]
            peers = np.count_nonzero(memory.repeats[sensors] > 0) / np.count_nonzero(own == own)
            stuck = improbable(memory.repeats[at] + 1, memory.habit[at], peers) | (
                memory.cause[at] == Cause.STUCK
            )
            stuck = repeating[stuck & ~found.raised[repeating] & ~(found.score[repeating] > GROSS)]
            stuck = stuck[~saturated(own, stuck, check.neighbours)]
            found.score[stuck], found.cause[stuck] = np.inf, Cause.STUCK
            score[sensors], cause[sensors] = found.score, found.cause
        return score, cause

    def _step(
        self, window: int, at: Ints, score: Floats, found: Ints, flagged: Bools, listed: Bools
    ) -> tuple[Ints, Ints]:
        """The strikes and cause of these sensors. `listed` says that the block has them as suspect."""
        memory, full = self.memory, self.strikes_max
        strikes, cause = memory.strikes[at].astype(np.int64), memory.cause[at]
        cause = cause * (cause != Cause.MUTED)
        late = memory.window[at] > window
        odd = score > np.where((cause > 0) | listed, RELEASE, 1)
        at_once = score > np.where(late, np.where(strikes > 0, 0, HINDSIGHT), GROSS)
        strikes = np.where(odd & at_once | flagged, full, np.minimum(strikes + 1, full) * odd)
        now = np.where(flagged & ~odd, Cause.ERRATIC, np.where(strikes == full, found, Cause.NONE))
        # An erratic sensor serves out its strikes, and a suspect that has no witnesses stays one.
        serving = ~late & (now == 0) & (cause == Cause.ERRATIC) & (memory.strikes[at] > 1)
        unjudged = ~late & (now == 0) & (cause > 0) & (cause != Cause.ERRATIC) & np.isnan(score)
        strikes = np.where(serving, memory.strikes[at] - 1, np.where(unjudged, full, strikes))
        return strikes, np.where(serving | unjudged, cause, now)
