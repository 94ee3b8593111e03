"""Running sums, extremes and counts of many series of hourly values, taken a day at a time."""

from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.report.calendar import RUNNING_HOURS, Day, DayParts
from vicinal.report.limits import COUNTED
from vicinal.results.capture import CAPTURE_MIN

PARTS = len(DayParts._fields)


class Sums:
    """The last axis of each array has an entry for each series. An hour that is NaN is missing.

    The first series must never have a value. One that is added later begins as a copy of it.
    """

    def __init__(self, thresholds: Sequence[tuple[str, float]] = (), stand_in: float = np.nan) -> None:
        """The sums also count how often each statistic is over its entry in `thresholds`.

        Extremes and counts take a missing hour as `stand_in`, if there is one.
        """
        self._thresholds, self._stand_in = thresholds, stand_in
        self.hours, self.total = np.zeros((PARTS, 1), np.int32), np.zeros((PARTS, 1))
        """Of the hours that are not missing, in each part of the day."""
        self.seen = np.full((2, 1), np.nan, np.float32)
        """The lowest and the highest of those."""
        self.lowest = np.full(1, np.nan, np.float32)
        self.highest = np.full((len(COUNTED), 1), np.nan, np.float32)
        """Of each statistic in `COUNTED`."""
        self.over = np.zeros((len(thresholds), 1), np.int32)
        self.days = np.zeros(1, np.int32)
        """The number of days that have a mean."""
        self._before = np.full((RUNNING_HOURS - 1, 1), stand_in, np.float32)

    def widen(self, series: int) -> None:
        if (added := series - len(self.days)) > 0:
            for name, array in list(vars(self).items()):
                if isinstance(array, np.ndarray):
                    setattr(self, name, np.concatenate([array, array[..., :1].repeat(added, -1)], -1))

    def lead_with(self, hours: Floats) -> None:
        """Takes the hours before the first day, which count only in running means."""
        self._before = _filled(hours, np.isnan(hours), self._stand_in)

    def add_to_totals(self, day: Day, hours: Floats) -> None:
        """`hours` is (hours, series), as float32."""
        values, present = _without_gaps(hours)
        for part in np.unique(day.parts):
            self.total[part] += values[day.parts == part].sum(0)
            self.hours[part] += _count(present[day.parts == part])

    def add(self, day: Day, hours: Floats) -> None:
        self.add_to_totals(day, hours)
        lowest, highest = np.fmin.reduce(hours), np.fmax.reduce(hours)
        self.seen[:] = np.fmin(self.seen[0], lowest), np.fmax(self.seen[1], highest)
        if not np.isnan(self._stand_in):
            hours = _filled(hours, np.isnan(hours), self._stand_in)
            lowest, highest = hours.min(0), hours.max(0)
        daily, (running, means) = daily_mean(day, hours), self._highest_running(hours)
        self.days += ~np.isnan(daily)
        if not np.isnan(self._stand_in) and (outside := int(day.length) - len(hours)) > 0:
            daily = (hours.sum(0) + self._stand_in * outside) / (len(hours) + outside)
            running = np.fmax(running, self._stand_in)
        else:
            running = np.where(means >= CAPTURE_MIN * day.length, running, np.nan)
        found = {"hour": hours, "day": daily[None], "8h": running[None]}
        self.lowest = np.fmin(self.lowest, lowest)
        self.highest[:2] = np.fmax(self.highest[:2], [highest, daily])
        for at, (statistic, threshold) in enumerate(self._thresholds):
            self.over[at] += _count(found[statistic] > threshold)

    def _highest_running(self, hours: Floats) -> tuple[Floats, Ints]:
        """The highest of the 8-hour means that end in these hours, and their number."""
        hours = np.concatenate([self._before, hours])
        self._before = hours[-len(self._before) :]
        values, present = _without_gaps(hours)
        total, count = values, present.view(np.uint8)
        for step in (1, 2, 4):  # Each doubles the hours that are summed.
            total, count = total[step:] + total[:-step], count[step:] + count[:-step]
        enough = count >= int(CAPTURE_MIN * RUNNING_HOURS)
        with np.errstate(invalid="ignore"):
            highest = np.fmax.reduce(_filled(total / count, ~enough, np.nan))
        self.highest[2] = np.fmax(self.highest[2], highest)
        return highest, _count(enough)


def daily_mean(day: Day, hours: Floats) -> Floats:
    """NaN where too many hours are missing."""
    values, present = _without_gaps(hours)
    count = _count(present)
    return np.asarray(values.sum(0) / np.where(count >= CAPTURE_MIN * day.length, count, np.nan))


def _without_gaps(hours: Floats) -> tuple[Floats, Bools]:
    """With zero for what is missing, and which are present."""
    missing = np.isnan(hours)
    return _filled(hours, missing, 0.0), ~missing


def _filled(values: Floats, where: Bools, fill: float) -> Floats:
    if where.any():
        np.copyto(values := values.copy(), fill, where=where)
    return values


def _count(flags: Bools) -> Ints:
    """Along the hours of one day."""
    return np.asarray(flags.view(np.uint8).sum(0, np.uint8))
