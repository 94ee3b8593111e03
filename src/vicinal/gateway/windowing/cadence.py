"""Judges by a sensor's own rhythm whether a window that has a reading in every period still lacks one.

That happens to a sensor which is faster than the period, and to one which ticks on the periods' boundaries,
where a tick that comes a moment early lands in the place of the one before. Stamps are in milliseconds from
the window's start.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.sheet import UNDATED, Sheet

JITTER_SHARE = 0.3
"""How far from its time a tick may be stamped, as a share of the time between ticks."""
FAST_SHARE = 0.8
"""Gaps under this share of the period, if there are `FAST_GAPS` of them, are no jitter."""
FAST_GAPS = 3
CHANCE_MAX = 0.01
"""Stamps are taken to be ticks on the boundaries if random ones would lie as close less often than this."""
HOLE_GAPS = 1.5
PHASE_SLACK_SHARE = 0.1
"""Of the period: the jitter that is allowed to a sensor which has shown none."""
STEADY_TICKS = 4


class Cadence(NamedTuple):
    """The gaps between the readings of a sensor that is faster than the period."""

    least_ms: float
    usual_ms: float
    most_ms: float
    """A longer gap hides a reading. Infinite if the sensor keeps no rhythm."""

    @classmethod
    def of(cls, gaps: Sequence[int]) -> "Cadence":
        """`gaps` are sorted. A lost reading only lengthens one, so jitter is judged from the short ones."""
        usual, short, long = max(_median(gaps), 1), gaps[-(-len(gaps) // 10)], gaps[3 * len(gaps) // 4]
        most = max(HOLE_GAPS * usual, usual + 2 * (usual - short))
        if abs(long / usual - round(long / usual)) > JITTER_SHARE / 3:
            most = max(most, (1 + JITTER_SHARE / 2) * long)  # A common gap that no lost reading explains.
        if short < (1 - 1.5 * JITTER_SHARE) * usual or sum(gaps) >= 2 * usual * len(gaps):
            most = math.inf
        return cls(max(gaps[0] - (usual - gaps[0]) / 2, 0), usual, most)


class Around(NamedTuple):
    """A window's sheet, and those of its neighbours that are in memory."""

    earlier: Sheet | None
    before: Sheet | None
    sheet: Sheet
    after: Sheet | None


class Cadences:
    """Remembers which sensors are fast, since a window with only its first readings does not show that."""

    def __init__(self, timing: Timing) -> None:
        self.fast: dict[int, Cadence] = {}
        self._size, self._period_ms = timing.readings, 1000 * timing.period_s
        self._window_ms = 1000 * timing.window_s

    def lacking(self, around: Around, covered: Bools, recent: bool) -> dict[int, int]:
        """How many readings each of the `covered` rows seems to lack, where it lacks any.

        If the window is `recent`, the next one's readings may be still to come.
        """
        lacking = {}
        for row in self._irregular(around):
            stamps = self._stamps(around.sheet, row, 0)
            if not stamps:
                continue
            earlier, before = self._stamps(around.earlier, row, -2), self._stamps(around.before, row, -1)
            if before or row not in self.fast:
                self._learn(row, [earlier, before, stamps])
            if cadence := self.fast.get(row):
                after, known = self._stamps(around.after, row, 1), around.sheet.beyond.get(row, (None, None))
                beyond = before[-1] if before else known[0], after[0] if after else known[1]
                around.sheet.beyond[row] = beyond
                if covered[row] and self._fast_lacks(cadence, stamps, *beyond, recent):
                    due = self._window_ms / cadence.usual_ms if cadence.most_ms < math.inf else 0
                    lacking[row] = max(round(due) - len(stamps), 1)
            elif covered[row] and self._ticks_lack(around, row, before, stamps):
                lacking[row] = 1
        return lacking

    def awaits(self, sheet: Sheet) -> bool:
        """Whether a fast sensor's last reading of the window is still to come."""
        return any(
            (stamps := self._stamps(sheet, row, 0)) and stamps[-1] + cadence.usual_ms < self._window_ms
            for row, cadence in self.fast.items()
        )

    def _irregular(self, around: Around) -> set[int]:
        """The rows that need a look. Others have readings in one part of the period, and one in each."""
        early = late = np.zeros(len(around.sheet.values), bool)
        for sheet in filter(None, (around.before, around.sheet)):
            heard, second_half = np.isfinite(sheet.values), 2 * sheet.stamps // self._period_ms % 2 == 1
            early, late = early | (heard & second_half).any(axis=1), late | (heard > second_half).any(axis=1)
        crowded = (row for sheet in filter(None, around[:3]) for row in sheet.extra)
        return {*np.flatnonzero(early & late).tolist(), *self.fast, *crowded}

    def _stamps(self, sheet: Sheet | None, row: int, windows: int) -> list[int]:
        stamps = [stamp for stamp, _ in sheet.readings(row)] if sheet else []
        return [] if UNDATED in stamps[:1] else [stamp + windows * self._window_ms for stamp in stamps]

    def _learn(self, row: int, windows: list[list[int]]) -> None:
        """Jitter gives any run of windows at most one reading too many."""
        gaps = sorted(b - a for a, b in pairwise(stamp for stamps in windows for stamp in stamps))
        if len(gaps) < 2:
            return
        surplus = [len(stamps) - self._size for stamps in windows if stamps]
        quick = _median(gaps) < FAST_SHARE * self._period_ms
        if sum(surplus) > 1 or (
            quick
            and sum(gap < FAST_SHARE * self._period_ms for gap in gaps) >= FAST_GAPS
            and (max(surplus) > 0 or row in self.fast)
        ):
            self.fast[row] = Cadence.of(gaps)
        elif not quick:
            self.fast.pop(row, None)

    def _fast_lacks(
        self, cadence: Cadence, stamps: list[int], before: int | None, after: int | None, recent: bool
    ) -> bool:
        """At each end, the next reading must be known, or else be due outside the window."""
        least_ms, usual_ms, most_ms = cadence
        # Where the neighbour's reading is not to be had, the usual gap is the best guess.
        guess_ms = usual_ms if most_ms < math.inf else most_ms
        first, left_ms = stamps[0], self._window_ms - stamps[-1]
        begun = first < guess_ms if before is None else first < least_ms or first - before <= most_ms
        if after is None:
            ended = left_ms <= (least_ms if recent else guess_ms)
        else:
            ended = left_ms <= least_ms or after - stamps[-1] <= most_ms
        return not (begun and ended) or any(b - a > most_ms for a, b in pairwise(stamps))

    def _ticks_lack(self, around: Around, row: int, before: list[int], stamps: list[int]) -> bool:
        period_ms = self._period_ms
        offsets = _offsets(before + stamps, period_ms)
        if (2 * max(map(abs, offsets)) / period_ms) ** len(offsets) >= CHANCE_MAX:
            # One stamp that is far off makes a long gap too, but then the gap beside it is short.
            gaps = [period_ms, *(b - a for a, b in pairwise(stamps)), period_ms]
            pairs = (gap + min(a, b) for a, gap, b in zip(gaps, gaps[1:], gaps[2:], strict=False))
            return row in around.sheet.extra and max(pairs) > (HOLE_GAPS + 1 + JITTER_SHARE / 2) * period_ms
        ticks = {(stamp + period_ms // 2) // period_ms for stamp in stamps}
        if max(ticks) - min(ticks) >= len(stamps):
            return True
        # The tick at its start may have been stamped in either window.
        first_known = min(ticks) <= 0 or (around.before and around.before.endings(period_ms)[row])
        return not first_known and max(offsets) >= 0


def is_next_tick(known: list[int], stamp: int, period_ms: int) -> bool:
    """Whether a stamp just before a boundary fits a sensor whose `known` stamps are ticks on the boundaries.

    Not if it is out of step with them, nor if they all come so steadily early that none could be late.
    """
    *offsets, own = _offsets([*known, stamp], period_ms)
    least, most = min(offsets), max(offsets)
    slack = max(most - least, PHASE_SLACK_SHARE * period_ms)
    if len(known) >= STEADY_TICKS - 1 and max(most, own) + 3 * (max(most, own) - min(least, own)) < 0:
        return False
    return least - slack <= own <= most + slack


def _offsets(stamps: list[int], period_ms: int) -> list[int]:
    """From the nearest boundary."""
    return [(stamp + period_ms // 2) % period_ms - period_ms // 2 for stamp in stamps]


def _median(ordered: Sequence[int]) -> int:
    return ordered[(len(ordered) - 1) // 2]
