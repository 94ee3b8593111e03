"""The readings that are means over a period: where they are filed, and what they make of their window.

A mean is filed as one reading, in the last of the site's periods that it covers. So repeats, conflicts and
late arrivals are dealt with as any reading's are.
"""

from collections.abc import Container, Iterator
from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.reports.report import TOLERANCE_S
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.traits import STAMP_SLACK, covering_slots, mean_periods_s, period_ends_s
from vicinal.core.timing import Timing
from vicinal.gateway.datagram import Datagram


class MeanSensors:
    """The sensors of one roster that give means. It is false if there is none."""

    def __init__(self, roster: Roster, timing: Timing) -> None:
        self._timing, self._traits = timing, np.array(roster.traits or [0] * len(roster.sensors))
        self.period_s = mean_periods_s(self._traits)
        """For each sensor of the roster. Zero if it gives samples."""
        self._rows = np.flatnonzero(self.period_s)
        self._slots = covering_slots(self._traits[self._rows], timing)

    def __bool__(self) -> bool:
        return len(self._rows) > 0

    def filed_at_s(self, row: int, stamp_s: float) -> float:
        """The time under which a mean with this stamp is filed. NaN if that is at no period's edge."""
        return float(period_ends_s(self._traits[row], np.array(stamp_s))) - self._timing.period_s

    def possible_shift_s(self, row: int, wanted_s: float) -> float | None:
        """A mean can only move by whole periods. None if this is not about that."""
        if not (period_s := self.period_s.item(row)):
            return wanted_s
        whole_s: float = round(wanted_s / period_s) * period_s
        return whole_s if abs(whole_s - wanted_s) <= max(period_s * STAMP_SLACK, TOLERANCE_S) else None

    def spread(self, window: int, readings: Floats) -> tuple[Floats, Ints | None]:
        """The readings with each mean in every period that it covers, and `Report.periods_s` if it has any.

        A row with a reading where no mean is filed stays as it is. An earlier list took that for a sample.
        """
        if not self:
            return readings, None
        own, period_s = readings[self._rows], self.period_s[self._rows]
        filed = (~np.isfinite(own) | (self._slots == np.arange(own.shape[1]))).all(axis=1)
        filed &= self._timing.close_s(window) % period_s == 0
        spread, periods_s = readings.copy(), np.zeros(len(readings), np.uint32)
        spread[self._rows[filed]] = np.take_along_axis(own, self._slots, axis=1)[filed]
        periods_s[self._rows] = period_s * (
            filed & (period_s > self._timing.window_s) & np.isfinite(own[:, -1])
        )
        return spread, periods_s if periods_s.any() else None


def singled_out(piece: Datagram, names: Container[str]) -> Iterator[Datagram]:
    """The readings of the other sensors, and then each one of these by itself."""
    if others := [at for at, name in enumerate(piece.sensors) if name not in names]:
        yield replace(piece, sensors=tuple(piece.sensors[at] for at in others), values=piece.values[others])
    for at, name in enumerate(piece.sensors):
        for step in np.flatnonzero(~np.isnan(piece.values[at])).tolist() if name in names else ():
            stamp_s, value = piece.time_s + step * piece.step_s, piece.values[at : at + 1, step : step + 1]
            yield replace(piece, sensors=(name,), time_s=stamp_s, values=value, span_s=None)
