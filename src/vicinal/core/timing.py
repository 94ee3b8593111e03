"""Windows of time. Window `w` is [w * window_s, (w + 1) * window_s) in Unix seconds."""

import time
from functools import lru_cache

import msgspec

from vicinal.core.errors import InputError

NOTICE_S = 3.0
"""Whoever answers reads must know of a plan this long before its first window closes."""
DEADLINE_S = 15.0
"""A window is readable this long after its close."""
HOUR_S, DAY_S = 3600, 86_400
READINGS_MAX = 3600
TIME_S_MAX = 10**11
"""No reading or window is later than this Unix time."""
FOREVER = 1 << 48
"""A window later than any other, to end an open range."""
SPAN = 360
"""Replicas compare their histories by digests of this many windows, aligned to the epoch."""


class Timing(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The length of a window, and the time between one sensor's readings."""

    window_s: int = 10
    period_s: int = 1

    def __post_init__(self) -> None:
        if not 0 < self.period_s <= self.window_s or self.window_s % self.period_s:
            raise InputError(
                f"a window of {self.window_s} s must hold a whole number of periods of {self.period_s} s"
            )
        if self.readings > READINGS_MAX:
            raise InputError(f"a window holds at most {READINGS_MAX} periods, not {self.readings}")

    @property
    def readings(self) -> int:
        """How many readings of one sensor make a window exact."""
        return self.window_s // self.period_s

    def window_at(self, time_s: float) -> int:
        return int(time_s // self.window_s)

    def start_s(self, window: int) -> int:
        return window * self.window_s

    def close_s(self, window: int) -> int:
        return (window + 1) * self.window_s


@lru_cache(maxsize=10_000)
def time_text(time_s: float) -> str:
    """A Unix time in RFC 3339, to the second."""
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time_s))
