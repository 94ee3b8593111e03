"""Names each stretch of the wall clock between jumps, and judges it against the central tier's."""

import hashlib
import math
import time
from typing import NamedTuple

from vicinal.core.process import boot_id as _boot_id
from vicinal.core.process import suspended_s as _suspended_s
from vicinal.core.report import SKEW_S_MAX

JUMP_S = 1.5
DOUBT_S = 0.5
"""How far past the allowed skew a clock may be, if the journey to a node hides it."""
TOLERANCE_S = SKEW_S_MAX + DOUBT_S
UNOPPOSED_S = 5.0
SLEW_MAX = 0.1
"""No time service corrects a clock faster than this share without a jump."""
LEAP_S_MIN = 15.0
"""Two smaller jumps that cancel out may both be right corrections of a drift."""
RETRACTED_S_MIN = 60.0
"""The nodes wait out a shorter step back."""
TRIAL_S = 6 * 3600
PROMPT_S = (-0.25, 1.25)
"""The lags of a reading that was stamped by the same clock that timed its arrival."""
EARLY_S = JUMP_S - PROMPT_S[0]
"""No stamp is this far outside the times that its clock showed, even after a step too small to notice."""
DELAY_S = 60.0
"""The longest delay that is common enough to be confused with a clock's error."""
_ORIGINS = 1 << 36


class Basis(NamedTuple):
    """Clocks with the same `boot` share a monotonic clock."""

    boot: str
    origin_s: float
    """The wall time at which the monotonic clock read zero."""
    since_s: float = -math.inf
    """The earliest time that this clock can have shown."""
    epoch: int = 0
    """Tells clocks of one boot and origin apart. It is zero for those of releases up to 0.2."""
    line: int = 0
    """The epoch from which `drift_s` counts."""
    drift_s: float = 0.0
    """How much the monotonic clock has been seen to gain."""
    left_s: float | None = None
    """The origin of the last clock before it that had been proved, and was not on trial."""

    @property
    def name(self) -> int:
        """Origins are rounded, so the names of one clock can differ by one."""
        digest = hashlib.blake2b(f"{self.boot} {self.epoch}".encode(), digest_size=3).digest()
        return round(self.origin_s) + (int.from_bytes(digest) * _ORIGINS if self.epoch else 0)

    @property
    def aside(self) -> "Basis":
        """The same clock under a name that its proof does not cover."""
        return self._replace(epoch=-1 - abs(self.epoch))

    def ahead_of(self, other: "Basis") -> float | None:
        """By how much, if the monotonic clock can say."""
        if (self.boot, self.line) != (other.boot, other.line):
            return None
        return self.origin_s + self.drift_s - other.origin_s - other.drift_s

    def is_back_at(self, origin_s: float | None) -> bool:
        return origin_s is not None and abs(self.origin_s - origin_s) <= 2 * TOLERANCE_S

    def keeps_time_with(self, name: int) -> bool:
        """Whether the clock of that name has the same origin, and so showed the same time."""
        return self.is_back_at((name + _ORIGINS // 2) % _ORIGINS - _ORIGINS // 2)

    def on_trial(self, time_s: float) -> bool:
        """Whether it has lately jumped from a proved clock. If the nodes jumped too, both are proved.

        Its readings are then kept, in case it jumps back.
        """
        leapt = self.left_s is not None and abs(self.origin_s - self.left_s) >= LEAP_S_MIN
        return leapt and time_s < self.since_s + TRIAL_S


class Slip(NamedTuple):
    """A change in how far a clock is from the nodes', with no jump of its own."""

    by_s: float | None
    """None if it is so large that the error in between is not known."""
    sudden: bool
    """Too quick for any drift: the nodes' time has changed, or this machine was paused."""
    from_near: bool
    """Whether the clock was all but right before it."""


class Clock:
    """`origin` is its name, under which the spool files and trusts reports.

    It survives a restart of the process, and changes when the machine boots, or its clock is set or has
    drifted. So one agreement with the central tier verifies everything that was filed under the same origin.
    The gateway never adopts the central clock: it stays an independent witness of the time.
    """

    def __init__(self, basis: Basis | None = None) -> None:
        self.basis = basis or Basis(f"{_boot_id()} {_suspended_s():.0f}", _origin_s(), epoch=1)
        self.origin = self.basis.name
        self.error_s = 0.0
        """How far ahead it seems to be, by a central node or by the verified clock before it."""
        self.began_s = math.inf
        """When this process took it up."""
        self.rebooted = False
        """Whether the gateway has run in an earlier boot."""
        self.overtaken: list[Basis] = []
        """The proved clocks of this boot that were so far ahead of it that the nodes retract their dates."""
        self.slip: Slip | None = None
        """What the last exchange showed, against the first."""
        self._bounds_s = self._first_s = self._last_s = -math.inf, math.inf
        self._seen_s = self._judged_s = time.monotonic()
        self._objections: dict[int, float] = {}

    def may_have_leapt(self, time_s: float) -> bool:
        """Whether to keep its readings even once it is proved, since it has lately jumped or booted."""
        return self.basis.on_trial(time_s) or (self.rebooted and time.monotonic() < TRIAL_S)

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

    def unjudged_s(self) -> float:
        """How long ago a node last answered."""
        return time.monotonic() - self._judged_s

    def judge(self, sent_s: float, round_trip_s: float, central_s: float) -> float | None:
        """How far ahead it is: zero if it agrees, and None while the exchanges are too slow to tell.

        The journey out bounds the error from one side and the journey back from the other, so the
        quickest of each may come from different exchanges.
        """
        least_s, most_s = sent_s - central_s, sent_s + round_trip_s - central_s
        self._follow_error(least_s, most_s)
        if least_s > SKEW_S_MAX:
            return least_s
        if most_s < -SKEW_S_MAX:
            return most_s
        both_s = max(least_s, self._bounds_s[0]), min(most_s, self._bounds_s[1])
        least_s, most_s = self._bounds_s = both_s if both_s[0] <= both_s[1] else (least_s, most_s)
        return 0.0 if max(-least_s, most_s) <= TOLERANCE_S else None

    def _follow_error(self, least_s: float, most_s: float) -> None:
        (low_s, high_s), now_s = self._first_s, time.monotonic()
        gap_s, self.slip = max(least_s - high_s, low_s - most_s), None
        if gap_s > JUMP_S:
            by_s = (least_s + most_s - low_s - high_s) / 2
            known = abs(by_s) <= 2 * JUMP_S
            sudden = gap_s > TOLERANCE_S + SLEW_MAX * (now_s - self._judged_s + most_s - least_s)
            self.slip = Slip(by_s if known else None, sudden, max(low_s, -high_s) <= TOLERANCE_S + JUMP_S)
        elif gap_s <= 0 and high_s - low_s > DOUBT_S:
            self._first_s = max(low_s, least_s), min(high_s, most_s)
        self._judged_s, self._last_s = now_s, (least_s, most_s)

    def follow(self, drifted: "Clock") -> None:
        """Measures its drift from the exchange that ended that clock, so that errors do not add up."""
        self._first_s = drifted._last_s

    @property
    def doubted(self) -> bool:
        return bool(self._objections)

    def is_refuted(self, node: int, nodes: int, ahead_s: float) -> bool:
        """Takes a node's verdict on a proved clock. One node of several ends the proof only if unopposed."""
        if not ahead_s:
            self._objections.clear()
        elif abs(ahead_s) > TOLERANCE_S:
            since_s = self._objections.setdefault(node, time.monotonic())
            return len(self._objections) >= min(nodes, 2) or time.monotonic() - since_s >= UNOPPOSED_S
        return False


def _origin_s() -> float:
    """Tries again if the process was held up between the readings, since readings are moved by this."""
    allowed_s = 1e-4
    while True:
        before_s, wall_s = time.monotonic(), time.time()
        if time.monotonic() - before_s < allowed_s:
            return wall_s - before_s
        allowed_s *= 1.5


def is_prompt(lag_s: float) -> bool:
    return PROMPT_S[0] <= lag_s <= PROMPT_S[1]
