"""A report's period, as local days and their hours."""

from bisect import bisect_left
from datetime import datetime
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError
from vicinal.core.timing import HOUR_S
from vicinal.results.periods import STEP_S, days_from, hours_from, starting_before

YEARS_MAX = 20
RUNNING_HOURS = 8


class DayParts(NamedTuple):
    """The local hours at which the three parts of Lden begin."""

    day: int = 7
    evening: int = 19
    night: int = 23

    @classmethod
    def parse(cls, text: str, name: str) -> "DayParts":
        hours = [int(each) if each.strip().isdecimal() else -1 for each in text.split(",")]
        if len(hours) != 3 or not 0 <= hours[0] < hours[1] < hours[2] <= min(hours[0] + 23, 24):
            raise InputError(f"{name} must be three rising hours, such as 7,19,23, not {text!r}")
        return cls(*hours)

    @property
    def lengths(self) -> Ints:
        return np.diff([*self, self.day + 24])

    def of(self, hours: list[int]) -> Ints:
        """Which part each hour of the clock is in."""
        return np.asarray((np.searchsorted(self, hours, "right") - 1) % len(self))


class Day(NamedTuple):
    hours: range
    """The places of its hours among the period's."""
    length: float
    """In hours, with any that lie outside the period."""
    parts: Ints


class Calendar:
    def __init__(self, start_s: float, end_s: float, zone: ZoneInfo, parts: DayParts) -> None:
        """Takes the hours that lie wholly between the two times."""
        if end_s - start_s > YEARS_MAX * STEP_S["year"]:
            raise InputError(f"a report covers at most {YEARS_MAX} years")
        self.zone, self.parts = zone, parts
        touched = starting_before(end_s, hours_from(start_s, zone))
        self.hours = [hour for hour in touched if start_s <= hour[0] and hour[1] <= end_s]
        if not self.hours:
            raise InputError("the period must hold at least one whole hour that is over")
        self.starts_s = [first_s for first_s, _ in self.hours]
        self.start_s, self.end_s = self.hours[0][0], self.hours[-1][1]
        earlier = starting_before(self.start_s, hours_from(self.start_s - 2 * RUNNING_HOURS * HOUR_S, zone))
        self.lead = earlier[1 - RUNNING_HOURS :]
        """The hours before the period that its first running means reach back to."""
        self.days = [self._day(*day) for day in starting_before(self.end_s, days_from(self.start_s, zone))]

    def place(self, at_s: int) -> int:
        """The index of the first hour that starts then or later."""
        return bisect_left(self.starts_s, at_s)

    def local(self, at_s: float) -> datetime:
        return datetime.fromtimestamp(at_s, self.zone)

    def _day(self, start_s: int, end_s: int) -> Day:
        hours = range(self.place(start_s), self.place(end_s))
        clock = [self.local(self.starts_s[at]).hour for at in hours]
        return Day(hours, (end_s - start_s) / HOUR_S, self.parts.of(clock))
