"""A rule's local hours and days."""

import re
from datetime import date, datetime, time, timedelta
from functools import cached_property

import msgspec

from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError

DAYS_MAX = 7
DAY_MINUTES = 24 * 60
_TIME = r"([01]?[0-9]|2[0-3]|24(?=:00)):([0-5][0-9])"
DAILY = ("lowest", "highest", "mean")


class Calendar(msgspec.Struct, frozen=True, array_like=True, dict=True):
    """The fields are those of `Rule`. They are stored by position."""

    time_zone: str
    hours: str = ""
    daily: str = ""
    days: int = 1

    @cached_property
    def minutes(self) -> tuple[int, int]:
        """When its hours begin and end, after midnight. The same time twice is a whole day."""
        if not (found := re.fullmatch(rf"{_TIME} *[-\N{{EN DASH}}] *{_TIME}", self.hours or "0:00-0:00")):
            raise InputError(f'hours must be like "22:00-06:00", not {self.hours!r}')
        first, end = ((60 * int(found[at]) + int(found[at + 1])) % DAY_MINUTES for at in (1, 3))
        return first, end

    @property
    def length_minutes(self) -> int:
        """The length of the rule's hours, on a day when the clocks do not change."""
        return (self.minutes[1] - self.minutes[0]) % DAY_MINUTES or DAY_MINUTES

    def day_of(self, time_s: float) -> date | None:
        """The local date on which the hours that hold this time began. None if it lies outside them."""
        local = datetime.fromtimestamp(time_s, zone_of(self.time_zone)) - timedelta(minutes=self.minutes[0])
        return local.date() if 60 * local.hour + local.minute < self.length_minutes else None

    def is_off(self, time_s: float) -> bool:
        """Whether the rule does not apply then. A daily rule's verdict stands round the clock."""
        return not self.daily and self.day_of(time_s) is None

    def began_s(self, time_s: float) -> float | None:
        """When the hours that hold this time began. None if it lies outside them."""
        if (day := self.day_of(time_s)) is None:
            return None
        start = datetime.combine(day, time(*divmod(self.minutes[0], 60)), zone_of(self.time_zone))
        return min(start.timestamp(), time_s)

    def check(self) -> None:
        if self.daily and self.daily not in DAILY:
            raise InputError(f'daily must be "lowest", "highest" or "mean", not {self.daily!r}')
        if not 1 <= self.days <= DAYS_MAX:
            raise InputError(f"days must be from 1 to {DAYS_MAX}, not {self.days}")
        if self.days > 1 and not self.daily:
            raise InputError(
                'days needs to know what a day goes by; add daily = "lowest", "highest" or "mean"'
            )
        if self.daily and any(each % 60 for each in self.minutes):
            raise InputError(f"a daily rule goes by whole hours, unlike {self.hours!r}")
        if not self.daily and self.length_minutes == DAY_MINUTES:
            raise InputError(f"the hours {self.hours!r} are the whole day, so leave them out")
        if self.time_zone:
            zone_of(self.time_zone, "time_zone")
