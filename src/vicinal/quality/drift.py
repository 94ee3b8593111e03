"""Finds the sensors that have moved away from their neighbours.

A new source beside a sensor looks just the same, so drift is only flagged, and never adjusted.
"""

import math
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.kinds import KindSpec
from vicinal.quality.neighbours import DAY_HOURS_MIN, NEIGHBOURS_MIN, Neighbours, median

WEEK, WEEK_DAYS_MIN = 7, 3
OWN_DAYS, OWN_DAYS_MIN = 28, 14
"""A sensor's own level is that of its first days, up to the last week."""
LOOKED_AT_DAYS = 70
STEP = math.log(1.3)
STEP_OF_MARGIN = 1 / 6
"""The change to be found: in gain, or for a kind that is compared by difference, as a share of its margin."""
MOVED, ERRORS = 0.75, 3.0
"""A level has moved if it changed by that share of the step, and by that many standard errors."""
FAR = 2.0
"""In steps: a level that is this far from the neighbours' is flagged even if it has always been there."""
_SD_OF_MAD = 1.4826
_ERROR_OF_MEDIAN = 1.253


class Drift(NamedTuple):
    level: Floats
    """The last week's usual `Neighbours.apart`."""
    change: Floats
    """Since the sensor's first weeks."""
    reason: np.ndarray[tuple[int], np.dtype[np.str_]]
    """`moved` or `far` for drift, `steady` for none, and else why that is not known."""


class DriftCheck:
    """Of sensors of one kind, which are given a day at a time."""

    def __init__(self, kind: KindSpec, xyz_m: Floats) -> None:
        self.neighbours = Neighbours(kind, xyz_m)
        self._step = STEP if self.neighbours.by_ratio else STEP_OF_MARGIN * kind.margin
        self._days = [np.full(len(xyz_m), np.nan)] * (WEEK + 1)

    def add(self, sound: Floats, read: Floats) -> None:
        """Each sensor is judged by all that it `read`, against only its neighbours' `sound` hours."""
        apart = self.neighbours.apart(read, self.neighbours.around(sound))
        self._days = [*self._days, median(apart, 0, DAY_HOURS_MIN)][-LOOKED_AT_DAYS:]

    def result(self) -> Drift:
        days = np.array(self._days)
        week, earlier = days[-WEEK:], days[:-WEEK]
        own = np.where(np.cumsum(~np.isnan(earlier), axis=0) <= OWN_DAYS, earlier, np.nan)
        level, own_level = median(week, 0, WEEK_DAYS_MIN), median(own, 0, OWN_DAYS_MIN)
        week_days, own_days = (np.count_nonzero(~np.isnan(each), axis=0).clip(1) for each in (week, own))
        spread = _SD_OF_MAD * median(np.abs(own - own_level), 0)
        least = np.maximum(
            MOVED * self._step, ERRORS * _ERROR_OF_MEDIAN * spread * np.sqrt(1 / week_days + 1 / own_days)
        )
        cases = {
            "sparse": self.neighbours.counts < NEIGHBOURS_MIN,
            "too_few_hours": np.isnan(level),
            "moved": np.abs(level - own_level) > least,
            "far": (np.abs(level) > FAR * self._step) & (self._step > 0),
            "learning": np.isnan(own_level),
            "unlike_neighbours": (least > self._step) & (self._step > 0),
        }
        return Drift(level, level - own_level, np.select(list(cases.values()), list(cases), "steady"))
