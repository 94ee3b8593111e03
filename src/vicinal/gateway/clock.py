"""Names each stretch of the wall clock between jumps, and judges it against the central tier's."""

import secrets
import time
from functools import cache
from pathlib import Path
from typing import Literal, NamedTuple

from vicinal.core.report import SKEW_S_MAX

JUMP_S = 1.5
DOUBT_S = 0.5
"""How far past the allowed skew a clock may be, if the journey to a node hides it."""
PROMPT_S = (-0.25, 1.25)
"""The lags of a reading that was stamped by the same clock that timed its arrival."""
PLAUSIBLE_S = (-SKEW_S_MAX, 60.0)

Stamper = Literal["own", "shared"]


class Basis(NamedTuple):
    """Clocks with the same `boot` share a monotonic clock, so their origins differ by their errors."""

    boot: str
    origin_s: float


class Clock:
    """`origin` is the wall time at which the monotonic clock read zero.

    It survives a restart of the process, and changes when the machine boots or its clock is set. So one
    agreement with the central tier verifies everything that was filed under the same origin. The
    gateway never adopts the central clock: it stays an independent witness of the time.
    """

    def __init__(self) -> None:
        self.basis = Basis(f"{_boot_id()} {_suspended_s():.0f}", _origin_s())
        self.origin = round(self.basis.origin_s)
        self.error_s = 0.0
        """How far ahead it seems to be, by a central node or by the verified clock before it."""

    def jump_s(self) -> float:
        """How far the wall clock has been moved under this origin, or zero if it has not."""
        moved_s = _origin_s() - self.basis.origin_s
        return moved_s if abs(moved_s) > JUMP_S else 0.0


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


def error_s(sent_s: float, round_trip_s: float, central_s: float) -> float | None:
    """How far ahead our clock is: zero if it agrees, and None if the exchange was too slow to tell."""
    least_s, most_s = sent_s - central_s, sent_s + round_trip_s - central_s
    if least_s > SKEW_S_MAX:
        return least_s
    if most_s < -SKEW_S_MAX:
        return most_s
    return 0.0 if max(-least_s, most_s) <= SKEW_S_MAX + DOUBT_S else None


def stamper_of(least_s: float, most_s: float, ahead_s: float) -> Stamper | None:
    """Which clock stamped readings that came with these lags, by a gateway clock that was `ahead_s` wrong.

    A sensor either has a right clock of its own, or shares the gateway's. Moving a stamp takes proof, so
    only readings that were all prompt by the wrong clock are ascribed to it. None means that it is unclear.
    """

    def fits(lags_s: tuple[float, float], error_s: float) -> bool:
        return lags_s[0] <= least_s - error_s and most_s - error_s <= lags_s[1]

    if fits(PROMPT_S, 0):
        return "shared"
    could_be_shared = least_s <= PLAUSIBLE_S[1] and most_s >= PLAUSIBLE_S[0]
    return "own" if fits(PROMPT_S, ahead_s) or (fits(PLAUSIBLE_S, ahead_s) and not could_be_shared) else None
