"""What a daily rule makes of its hours: a figure for each day, and the mildest of those in a row.

The hours are those of the local clock, so a day has 23 or 25 when the clocks change.
"""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple

import numpy as np

from vicinal.alerts.state import Terms
from vicinal.core.arrays import Bools, Floats
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.dates.calendar import Calendar
from vicinal.core.dates.zones import zone_of
from vicinal.core.timing import DAY_S, Timing
from vicinal.results import rollup
from vicinal.results.extremes import extreme_hour
from vicinal.results.periods import QUARTER_S, hours_from, starting_before, windows_of

FAR = 1e12
"""Beyond any threshold. It stands for the side of a bound of which nothing is known."""


class Days(NamedTuple):
    """The hours that a verdict rests on. Each is named by its last window."""

    ended: tuple[tuple[int, ...], ...]
    """The hours of the rule's last `days`, oldest first."""
    today: tuple[int, ...]
    """The hours that have closed, of a day that has not."""

    @property
    def hours(self) -> list[int]:
        return [hour for day in (*self.ended, self.today) for hour in day]


def days_at(calendar: Calendar, timing: Timing, window: int) -> Days:
    """At the close of that window."""
    return _days_at(calendar, timing, timing.close_s(window) // QUARTER_S * QUARTER_S)


@lru_cache(256)
def _days_at(calendar: Calendar, timing: Timing, now_s: int) -> Days:
    hours = hours_from(now_s - (calendar.days + 3) * DAY_S, zone_of(calendar.time_zone))
    ended, today = [], tuple[int, ...]()
    for day, own in groupby(starting_before(now_s + DAY_S, hours), lambda hour: calendar.day_of(hour[0])):
        periods = list(own)
        closed = tuple(windows_of(timing, hour)[1] - 1 for hour in periods if hour[1] <= now_s)
        if day and len(closed) == len(periods):
            ended.append(closed)
        elif day and closed:
            today = closed
    return Days(tuple(ended[-calendar.days :]), today)


class Figure(NamedTuple):
    """A value for each of a rule's districts. Up is toward the hazard."""

    mean: Floats
    """NaN where it is unknown."""
    ends: Floats
    """(districts, 2, KNOTS): of its bound, which are `FAR` off on a side that is unknown."""

    @classmethod
    def of(cls, mean: Floats, offsets: Floats, side: float) -> "Figure":
        ends = side * mean[..., None, None] + rollup.SIDES[:, None] * offsets[..., :: int(side), :]
        return cls(side * mean, ends).unless(np.isnan(mean))

    def unless(self, unknown: Bools) -> "Figure":
        ends = np.where(unknown[..., None, None], FAR * rollup.SIDES[:, None], self.ends)
        return Figure(np.where(unknown, np.nan, self.mean), ends)


class Streak:
    """One daily rule. Each of its `hours` has a mean and offsets, for each of its districts."""

    def __init__(self, terms: Terms, channel: int, room: Floats) -> None:
        """`channel` and `room` say how far an hour that nobody saw may lie from the others."""
        assert terms.calendar is not None
        self._room = room
        self._daily, self._channel, self._side = terms.calendar.daily, channel, -1.0 if terms.below else 1.0
        self._threshold = self._side * terms.threshold - 2e-7 * abs(terms.threshold)
        self.one_hour_is_enough = self._daily == ("lowest" if terms.below else "highest")
        """To make its day over, which then need not have ended."""

    def value(self, days: Days, hours: Mapping[int, tuple[Floats, Floats]]) -> tuple[Floats, Floats]:
        """The mean and offsets of the mildest day."""
        figures = [self._day([hours[hour] for hour in day]) for day in days.ended]
        streak = self._extreme(figures, np.fmin)
        if days.today and self.one_hour_is_enough:
            figures.append(self._day([hours[hour] for hour in days.today]))
            streak = self._extreme([streak, self._extreme(figures[1:], np.fmin)], np.fmax)
        return self._side * streak.mean, np.abs(streak.ends - streak.mean[:, None, None])[
            :, :: int(self._side)
        ]

    def _day(self, hours: Sequence[tuple[Floats, Floats]]) -> Figure:
        """A day that lacks too many hours has no figure, but one of the others may still decide it."""
        mean, offsets = (np.array(each, np.float64) for each in zip(*hours, strict=True))
        channel, none = np.full(mean.shape[1], self._channel), np.zeros(mean.shape, np.int64)
        if self._daily == "mean":
            known = np.isfinite(mean)
            each = rollup.Samples(
                mean, none + known, none > 0, none, known, offsets[known], 0 * mean[known], offsets[known]
            )
            sums = each.terms(channel, np.ones_like(channel), 1).sum(0)
            sums[:, rollup.COUNT] = sums[:, rollup.EXACT] = known.sum(
                0
            )  # Each hour has its own room for bursts.
            rolled = rollup.roll(sums, each.extremes().max(0), self._room, len(mean), channel, 1)
            return Figure.of(rolled.mean, rolled.offsets, self._side)
        flat = none.ravel()
        given = rollup.Rolled(
            mean.ravel(), offsets.reshape(-1, 2, KNOTS), flat > 0, flat + 0.0, flat + 0.0, flat > 0, flat
        )
        rolled = extreme_hour(replace(given, room=self._room), channel, self._daily == "highest")
        seen = [Figure.of(*hour, self._side) for hour in zip(mean, offsets, strict=True)]
        day = self._extreme(seen, np.fmax if self.one_hour_is_enough else np.fmin)
        whole, enough = Figure.of(rolled.mean, rolled.offsets, self._side), np.isfinite(rolled.mean)
        day.mean[enough], day.ends[enough] = whole.mean[enough], whole.ends[enough]
        return day

    def _extreme(self, figures: Sequence[Figure], choose: np.ufunc) -> Figure:
        """If some are unknown, it is too, unless the others put it on one side of the threshold anyway."""
        found = Figure(*(choose.reduce(each) for each in zip(*figures, strict=True)))
        toward = np.where(found.mean >= self._threshold, found.ends[:, 0, 0], found.ends[:, 1, 0])
        return found.unless(np.abs(toward) >= FAR)
