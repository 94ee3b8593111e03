"""Judges by a sensor's own rhythm whether a window that has a reading in every period still lacks one.

That happens to a sensor which is faster than the period, and to one which ticks on the periods' boundaries,
where a tick that comes a moment early lands in the place of the one before. Stamps are in milliseconds from
the window's start.
"""

import math
from collections.abc import Callable, Sequence
from itertools import dropwhile, pairwise
from operator import not_
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools
from vicinal.core.sensors.traits import Traits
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
GAPS_KEPT, GAPS_MIN = 64, 10
"""A cadence is judged from up to the first. It is changed or given up on no fewer than the second."""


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

    window: int
    earlier: Sheet | None
    before: Sheet | None
    sheet: Sheet
    after: Sheet | None
    recall: Callable[[int], Sheet]
    """Reads any other from the spool."""


class Cadences:
    """Remembers which sensors are fast, since a window with only its first readings does not show that."""

    def __init__(self, sensors: int, timing: Timing, traits: Sequence[int] = ()) -> None:
        self.fast: dict[int, Cadence] = {}
        self._listed = {
            row: Cadence(1000 * each.period_s, 1000 * each.period_s, HOLE_GAPS * 1000 * each.period_s)
            for row, each in enumerate(map(Traits.unpacked, traits))
            if 0 < each.period_s < timing.period_s and not each.reading_type
        }
        """Those that the list states. They hold before any has been learned, and beside that."""
        self._newest = np.zeros(sensors, np.int64)
        """The newest window in which each sensor had a reading in every period."""
        self._gaps: dict[int, dict[int, list[int]]] = {}
        """The latest of each fast sensor, by the window that they end in."""
        self._size, self._period_ms = timing.readings, 1000 * timing.period_s
        self._window_ms = 1000 * timing.window_s

    def lacking(self, around: Around, covered: Bools, recent: bool) -> dict[int, int]:
        """How many readings each of the `covered` rows seems to lack, where it lacks any.

        If the window is `recent`, the next one's readings may be still to come.
        """
        lacking = {}
        np.maximum(self._newest, around.window, out=self._newest, where=covered)
        for row in self._irregular(around):
            stamps = self._stamps(around.sheet, row, 0)
            if not stamps:
                continue
            earlier, before = self._stamps(around.earlier, row, -2), self._stamps(around.before, row, -1)
            self._learn(row, around.window, [earlier, before, stamps])
            if cadences := [each[row] for each in (self.fast, self._listed) if row in each]:
                after, known = self._stamps(around.after, row, 1), around.sheet.beyond.get(row, (None, None))
                beyond = before[-1] if before else known[0], after[0] if after else known[1]
                around.sheet.beyond[row] = beyond
                for cadence in cadences:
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
            for row, cadence in (self._listed | self.fast).items()
        )

    def _irregular(self, around: Around) -> set[int]:
        """The rows that need a look. Others have readings in one part of the period, and one in each."""
        early = late = np.zeros(len(around.sheet.values), bool)
        for sheet in filter(None, (around.before, around.sheet)):
            heard, second_half = np.isfinite(sheet.values), 2 * sheet.stamps // self._period_ms % 2 == 1
            early, late = early | (heard & second_half).any(axis=1), late | (heard > second_half).any(axis=1)
        crowded = (
            row
            for sheet in filter(None, (around.earlier, around.before, around.sheet))
            for row in sheet.extra
        )
        return {*np.flatnonzero(early & late).tolist(), *self.fast, *self._listed, *crowded}

    def _stamps(self, sheet: Sheet | None, row: int, windows: int) -> list[int]:
        stamps = [stamp for stamp, _ in sheet.readings(row)] if sheet else []
        return [] if UNDATED in stamps[:1] else [stamp + windows * self._window_ms for stamp in stamps]

    def _learn(self, row: int, window: int, windows: list[list[int]]) -> None:
        """`windows` are the stamps of the last three. Extra readings of the past make no sensor fast now."""
        plainly_fast = self._shows_fast(windows)
        if row not in self.fast:
            if plainly_fast and window >= self._newest[row]:
                self._gaps[row] = {window - 1: _gaps(windows[0] + windows[1])}
                self.fast[row] = Cadence.of(sorted(_gaps([stamp for each in windows for stamp in each])))
            else:
                return
        kept = self._gaps.setdefault(row, {})
        if len(own := _gaps(windows[1][-1:] + windows[2])) >= len(kept.get(window, ())):
            kept[window] = own
        while len(kept) > GAPS_KEPT or sum(map(len, kept.values())) - len(kept[min(kept)]) >= GAPS_KEPT:
            del kept[min(kept)]
        gaps = [gap for _, each in sorted(kept.items()) for gap in each]
        if len(gaps) >= GAPS_MIN:
            if not plainly_fast and sum(gaps[-GAPS_MIN:]) >= (GAPS_MIN - 0.5) * self._period_ms:
                del self.fast[row], self._gaps[row]
            else:
                self.fast[row] = Cadence.of(sorted(gaps))

    def _shows_fast(self, windows: list[list[int]]) -> bool:
        """Jitter gives any run of windows at most one reading too many."""
        gaps = sorted(_gaps([stamp for stamps in windows for stamp in stamps]))
        surplus = [len(stamps) - self._size for stamps in dropwhile(not_, windows)]
        short = sum(gap < FAST_SHARE * self._period_ms for gap in gaps)
        return sum(surplus) > 1 or (max(surplus) > 0 and short >= FAST_GAPS and 2 * short >= len(gaps))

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
        return not (begun and ended) or any(gap > most_ms for gap in _gaps(stamps))

    def _ticks_lack(self, around: Around, row: int, before: list[int], stamps: list[int]) -> bool:
        period_ms = self._period_ms
        offsets = _offsets(before + stamps, period_ms)
        if (2 * max(map(abs, offsets)) / period_ms) ** len(offsets) >= CHANCE_MAX:
            # One stamp that is far off makes a long gap too, but then the gap beside it is short.
            gaps = [period_ms, *_gaps(stamps), period_ms]
            pairs = (gap + min(a, b) for a, gap, b in zip(gaps, gaps[1:], gaps[2:], strict=False))
            return row in around.sheet.extra and max(pairs) > (HOLE_GAPS + 1 + JITTER_SHARE / 2) * period_ms
        ticks = {(stamp + period_ms // 2) // period_ms for stamp in stamps}
        if max(ticks) - min(ticks) >= len(stamps):
            return True
        return min(ticks) > 0 and max(offsets) >= 0 and not self._began_before(around, row)

    def _began_before(self, around: Around, row: int) -> bool:
        """Whether the tick at the window's start may have been stamped in the window before."""
        return (around.before or around.recall(around.window - 1)).may_end(row, self._period_ms)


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


def _gaps(stamps: list[int]) -> list[int]:
    return [b - a for a, b in pairwise(stamps)]


def _offsets(stamps: list[int], period_ms: int) -> list[int]:
    """From the nearest boundary."""
    return [(stamp + period_ms // 2) % period_ms - period_ms // 2 for stamp in stamps]


def _median(ordered: Sequence[int]) -> int:
    return ordered[(len(ordered) - 1) // 2]
