"""Names each stretch of the wall clock between jumps, and judges it against the central tier's."""

import math
import secrets
import time
from functools import cache
from pathlib import Path
from typing import NamedTuple

from vicinal.core.report import SKEW_S_MAX

JUMP_S = 1.5
DOUBT_S = 0.5
"""How far past the allowed skew a clock may be, if the journey to a node hides it."""
PROMPT_S = (-0.25, 1.25)
"""The lags of a reading that was stamped by the same clock that timed its arrival."""
EARLY_S = JUMP_S - PROMPT_S[0]
"""No stamp is this far outside the times that its clock showed, even after a step too small to notice."""
DELAY_S = 60.0
"""The longest delay that is common enough to be confused with a clock's error."""


class Basis(NamedTuple):
    """Clocks with the same `boot` share a monotonic clock, so their origins differ by their errors."""

    boot: str
    origin_s: float
    since_s: float = -math.inf
    """The earliest time that this clock can have shown."""


class Clock:
    """`origin` is the wall time at which the monotonic clock read zero.

    It survives a restart of the process, and changes when the machine boots or its clock is set. So one
    agreement with the central tier verifies everything that was filed under the same origin. The
    gateway never adopts the central clock: it stays an independent witness of the time.
    """

    def __init__(self, basis: Basis | None = None) -> None:
        self.basis = basis or Basis(f"{_boot_id()} {_suspended_s():.0f}", _origin_s())
        self.origin = round(self.basis.origin_s)
        self.error_s = 0.0
        """How far ahead it seems to be, by a central node or by the verified clock before it."""
        self._bounds_s = -math.inf, math.inf
        self._seen_s = time.monotonic()

    def jump_s(self) -> float:
        """How far the wall clock has been moved under this origin, or zero if it has not."""
        looked_s, moved_s = time.monotonic(), _origin_s() - self.basis.origin_s
        if abs(moved_s) > JUMP_S:
            return moved_s
        self._seen_s = looked_s
        return 0.0

    def unseen_s(self) -> float:
        """How long ago it was last seen not to have jumped."""
        return time.monotonic() - self._seen_s

    def judge(self, sent_s: float, round_trip_s: float, central_s: float) -> float | None:
        """How far ahead it is: zero if it agrees, and None while the exchanges are too slow to tell.

        The journey out bounds the error from one side and the journey back from the other, so the
        quickest of each may come from different exchanges.
        """
        least_s, most_s = sent_s - central_s, sent_s + round_trip_s - central_s
        if least_s > SKEW_S_MAX:
            return least_s
        if most_s < -SKEW_S_MAX:
            return most_s
        both_s = max(least_s, self._bounds_s[0]), min(most_s, self._bounds_s[1])
        least_s, most_s = self._bounds_s = both_s if both_s[0] <= both_s[1] else (least_s, most_s)
        return 0.0 if max(-least_s, most_s) <= SKEW_S_MAX + DOUBT_S else None


def _origin_s() -> float:
    while True:
        before_s, wall_s = time.monotonic(), time.time()
        if time.monotonic() - before_s < 0.05:  # or else the process was suspended between the readings
            return wall_s - before_s


@cache
def _boot_id() -> str:
    try:
        return Path("/proc/sys/kernel/random/boot_id").read_text(encoding="ascii").strip()[:13]
    except OSError:
        return secrets.token_hex(6)


def _suspended_s() -> float:
    """The monotonic clock stands still while the machine is suspended, which makes a new basis."""
    since_boot = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)
    return abs(time.clock_gettime(since_boot) - time.clock_gettime(time.CLOCK_MONOTONIC))


def is_prompt(lag_s: float) -> bool:
    return PROMPT_S[0] <= lag_s <= PROMPT_S[1]
