"""The least that a bound can be, given how its sensors have parted from those around on earlier days.

A park cools every night, and a market is loud every Saturday. The kernel is that of the whole cell, and the
history's old blocks are too long to show such a *habit*. So sensors' hourly means are kept for eight days.
A bound reaches as far as the sensor has stood from those that are now live around it, and gets there as fast
as it has ever moved, or at once at the time of day when it has moved before. A habit errs one way for a whole
outage, so that goes for every confidence.
"""

from typing import NamedTuple

import numpy as np
from cachetools import LRUCache

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.timing import HOUR_S
from vicinal.estimator.columnwise import median, nanmean, sums_over, zeroed
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.recalibration import Conversion

HOURS, OPEN_HOURS = 8 * 24, 3
AROUND, SAMPLE = 12, 200
SILENT_MIN_S = 60
SLACK, DAYS_MIN = 1.6, 2
"""Over the days seen: the share by which the next day may outdo them all."""
BY_KNOT = np.array([1, 1, 1, 1.05, 1.4, 1.6])[:, None]
"""On the whole reach, since the weather and the sensor's noise come on top of a habit."""
DUE_HOURS = 4
"""From two hours before this one to the next, which spans any step in this hour or the last."""
HASTE = 2.5
"""On how fast, since hourly means spread a step over two hours."""
SIDES = np.array([-1.0, 1.0])[:, None]
STORED_MAX = float(np.finfo(np.float16).max)


class _Sums(NamedTuple):
    total: Floats
    windows: Floats
    wanted: Bools
    """The sensors that the hour lacked when it was opened, as for late data."""


class Habits:
    def __init__(self, members: Members, geometry: Geometry) -> None:
        self._members, self._geometry = members, geometry
        self.hours: dict[int, Floats] = {}
        """Each sensor's mean above the cell's median, on the model's scale. NaN where it was silent."""
        self._open: LRUCache[int, _Sums] = LRUCache(OPEN_HOURS)

    def observe(self, window: int, read: Floats, suspect: Bools) -> None:
        """`read` is in real units. A strong habit makes a sensor `suspect`, and counts up to the margin."""
        members, heard, hour = self._members, ~np.isnan(read), self._hour_of(window)
        if not heard.any():
            return
        means, sample = self.of_hour(hour), read[heard]
        middle = median(sample[:: len(sample) // SAMPLE + 1])
        if suspect.any():
            read = np.where(suspect, read.clip(middle - members.margin, middle + members.margin), read)
        if hour not in self._open:
            self._open[hour] = _Sums(np.zeros(len(read)), np.zeros(len(read)), np.isnan(means))
        total, windows, wanted = self._open[hour]
        total += zeroed(members.scale.forward(read) - members.scale.forward(middle))
        windows += heard
        np.copyto(means, (total / windows.clip(1)).clip(-STORED_MAX, STORED_MAX), where=wanted & heard)

    def of_hour(self, hour: int) -> Floats:
        """Its entry in `hours`. If that is full, the oldest makes room."""
        if hour not in self.hours:
            if len(self.hours) >= HOURS:
                del self.hours[min(self.hours)]
            self.hours[hour] = np.full(self._geometry.sensors, np.nan, np.float16)
        return self.hours[hour]

    def forget(self, sensors: Ints) -> None:
        for means in self.hours.values():
            means[sensors] = np.nan
        for sums in self._open.values():
            sums.total[sensors] = sums.windows[sensors] = 0

    def convert(self, conversion: Conversion) -> None:
        sensors, slope, _, move = conversion
        for means in self.hours.values():
            means[sensors] = (slope * means[sensors] + move).clip(-STORED_MAX, STORED_MAX)
        for sums in self._open.values():
            sums.total[sensors] = slope * sums.total[sensors] + move * sums.windows[sensors]

    def reach(self, window: int, values: Floats, field: PosteriorField, silent_s: Floats) -> Floats:
        """(scopes, 2, targets), on the model's scale: a target's reach, and what its district has for it."""
        geometry, found = self._geometry, np.zeros((2, 2, len(silent_s)))
        hours = sorted(hour for hour in self.hours if hour != self._hour_of(window))
        some, live = np.flatnonzero(silent_s >= SILENT_MIN_S), np.flatnonzero(~np.isnan(values))
        if len(hours) < 2 or not len(some) or not len(live):
            return found
        some = some[np.argsort(self._members.district[field.targets[some]], kind="stable")]
        targets, silent_h = field.targets[some], silent_s[some] / max(HOUR_S, self._members.window_s)
        clusters, home = np.unique(geometry.cluster[targets], return_inverse=True)
        around = nearest(geometry.tree, live, geometry.clusters.xy[clusters], AROUND)[1]
        rim, around = np.unique(around, return_inverse=True)
        columns = np.r_[rim, targets]
        past = np.array([self.hours[hour].take(columns) for hour in hours], np.float32)
        # The last rows are this hour so far, and the present, with the estimates in it.
        so_far = self.hours.get(self._hour_of(window), self.hours[hours[-1]]).take(columns)
        present = np.r_[values[rim], field.mean[some]]
        series = np.vstack([past, so_far, present], dtype=np.float32) - nanmean(past)
        series[-2:, np.isnan(past).all(axis=0)] = np.nan
        total, count = sums_over(series, around)
        apart = series[:, len(rim) :] - (total / np.where(count > 0, count, np.nan))[:, home]
        lag_h = self._hour_of(window) - np.array(hours)
        found[0][:, some] = own = _reach(apart, lag_h, silent_h)

        _, first, district = np.unique(
            self._members.district[targets], return_index=True, return_inverse=True
        )
        heard, sums = (np.add.reduceat(each, first, axis=1) for each in (~np.isnan(apart), zeroed(apart)))
        joint = _reach(np.where(heard, sums, np.nan), lag_h, np.maximum.reduceat(silent_h, first))
        share = joint / np.add.reduceat(own, first, axis=1).clip(1e-12)
        found[1][:, some] = own * share.clip(0, 1)[:, district]
        return found

    def highest(self, sensors: Ints, windows: Floats) -> Floats:
        """The furthest above the cell's median that each has stood, in the hours before its own window."""
        means = np.array([each.take(sensors) for each in self.hours.values()]).reshape(-1, len(sensors))
        earlier = np.array(list(self.hours))[:, None] < windows * self._members.window_s // HOUR_S
        return np.asarray(np.fmax.reduce(means * earlier, initial=0), np.float64)

    def _hour_of(self, window: int) -> int:
        return window * self._members.window_s // HOUR_S


def _reach(apart: Floats, lag_h: Ints, silent_h: Floats) -> Floats:
    """(2, columns): from the last row down to the lowest of the others, and up to the highest."""
    past, present = apart[:-1], apart[-1]
    slack = 1 + SLACK / max(len(past) / 24, DAYS_MIN)
    ends = slack * np.array([-np.fmin.reduce(past), np.fmax.reduce(past)]) - SIDES * present
    fastest = np.fmax.reduce(np.abs(np.diff(past[:-1], axis=0)))
    # An estimate soon returns to the usual, but the sensor sets out from where it last stood.
    last = past[-1 - np.isnan(past[::-1]).argmin(axis=0), np.arange(past.shape[1])]
    moved = np.maximum(HASTE * fastest * silent_h, slack * _due(past[:-1], lag_h))
    gone = (SIDES * (last - present)).clip(0) + moved
    return np.asarray(np.fmax(np.minimum(ends, gone), 0))


def _due(past: Floats, lag_h: Ints) -> Floats:
    """(2, columns): the greatest fall and rise around this hour on an earlier day. It may be a step."""
    found, (day, hour) = np.zeros((2, past.shape[1])), np.divmod(lag_h + 1, 24)
    for each in np.unique(day[(day > 0) & (hour < DUE_HOURS)]):
        course = SIDES[:, None] * past[(day == each) & (hour < DUE_HOURS)]
        found = np.fmax(found, np.fmax.reduce(course - np.fmin.accumulate(course, axis=1), axis=1))
    return found
