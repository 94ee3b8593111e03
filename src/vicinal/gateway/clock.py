"""Names each stretch of the wall clock between changes, and bounds its error.

Three clocks are read. The wall clock can be set. The monotonic one cannot, but a time service slews both.
The raw one counts the crystal alone, and is right to `CRYSTAL`. A node's answer measures the wall clock's
error, and from then on the raw clock bounds it, until that bound passes `TOLERANCE_S`.
"""

import hashlib
import math
import time
from typing import NamedTuple

from vicinal.core.process import boot_id as _boot_id
from vicinal.core.process import suspended_s as _suspended_s
from vicinal.core.reports.report import SKEW_S_MAX
from vicinal.core.reports.report import TOLERANCE_S as TOLERANCE_S

JUMP_S = 1.5
SLEW_S = 1.0
"""A clock ends once it has been slewed by this much more than a crystal's error explains."""
CRYSTAL = 200e-6
DOUBT_S = TOLERANCE_S - SKEW_S_MAX
"""How far past the allowed skew a clock may be, if the journey to a node hides it."""
ROOM_S = 0.05
"""A proof at the very edge of the tolerance still lasts until the next exchange."""
UNOPPOSED_S = 5.0
PROMPT_S = (-0.25, 1.25)
"""The lags of a reading that was stamped by the same clock that timed its arrival."""
EARLY_S = JUMP_S - PROMPT_S[0]
"""No stamp is this far outside the times that its clock showed, even after a step too small to notice."""
DELAY_S = 60.0
"""The longest delay that is common enough to be confused with a clock's error."""
_ORIGINS = 1 << 36
_RAW = getattr(time, "CLOCK_MONOTONIC_RAW", time.CLOCK_MONOTONIC)


class TimeBase(NamedTuple):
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
    """The `offset_s` of the last proved clock before it on this line."""

    @property
    def name(self) -> int:
        """Origins are rounded, so the names of one clock can differ by one."""
        digest = hashlib.blake2b(f"{self.boot} {self.epoch}".encode(), digest_size=3).digest()
        return round(self.origin_s) + (int.from_bytes(digest) * _ORIGINS if self.epoch else 0)

    @property
    def offset_s(self) -> float:
        """What it shows, less the time that has really passed since the boot."""
        return self.origin_s + self.drift_s

    @property
    def aside(self) -> "TimeBase":
        """The same clock under a name that its proof does not cover."""
        return self._replace(epoch=-1 - abs(self.epoch))

    @property
    def beside(self) -> "TimeBase":
        """The same clock under a second name, whose windows are kept apart from its own."""
        return self._replace(epoch=self.epoch + _ORIGINS)

    def ahead_of(self, other: "TimeBase") -> float | None:
        """By how much, if the monotonic clock can say."""
        return self.offset_s - other.offset_s if (self.boot, self.line) == (other.boot, other.line) else None

    def keeps_time_with(self, name: int) -> bool:
        """Whether the clock of that name has the same origin, and so showed the same time."""
        return abs(self.origin_s - ((name + _ORIGINS // 2) % _ORIGINS - _ORIGINS // 2)) <= TOLERANCE_S


class Proof(NamedTuple):
    """The last exchange in which a node agreed with a clock."""

    wall_s: float
    raw_s: float
    least_s: float
    most_s: float
    """The bounds on how far ahead the clock was."""

    def holds(self, wall_s: float, raw_s: float) -> bool:
        passed_s = raw_s - self.raw_s
        gained_s, allowed_s = wall_s - self.wall_s - passed_s, CRYSTAL * abs(passed_s)
        ahead_room_s = max(TOLERANCE_S - self.most_s, ROOM_S)
        behind_room_s = max(TOLERANCE_S + self.least_s, ROOM_S)
        return gained_s + allowed_s <= ahead_room_s and allowed_s - gained_s <= behind_room_s

    def jumped_s(self) -> int:
        """How far the wall clock has been moved since, if no crystal's error can have called for that."""
        wall_s, _, raw_s = _read_clocks()
        gained_s = wall_s - self.wall_s - (passed_s := raw_s - self.raw_s)
        return round(gained_s) if abs(gained_s) > TOLERANCE_S + CRYSTAL * abs(passed_s) else 0

    def holds_now(self) -> bool:
        wall_s, _, raw_s = _read_clocks()
        return self.holds(wall_s, raw_s)


class Watch(NamedTuple):
    """What a restarted process needs to tell what has become of a clock."""

    raw_s: float
    lead_s: float
    """The monotonic clock's lead on the raw one, followed no faster than a crystal can err."""
    proof: Proof | None


class Slip(NamedTuple):
    """A change in how far a clock is from the nodes', which none of this machine's clocks shows."""

    by_s: float | None
    """None if it is so large that the error in between is not known."""
    sudden: bool
    """Too quick for any crystal: the nodes' time has changed, or this machine was paused."""


class Clock:
    """`origin` is its name, under which the spool files and trusts reports.

    It survives a restart of the process. It ends when the machine boots, when its clock is set or slewed,
    and when its proof ends. So one agreement with the nodes verifies all that was filed under one origin.
    The gateway never adopts the central clock: it stays an independent witness of the time.
    """

    def __init__(self, basis: TimeBase | None = None, watch: Watch | None = None) -> None:
        wall_s, monotonic_s, raw_s = _read_clocks()
        self.basis = basis or TimeBase(f"{_boot_id()} {_suspended_s():.0f}", wall_s - monotonic_s, epoch=1)
        self.origin = self.basis.name
        self._raw_s, self._lead_s, self.proof = watch or Watch(raw_s, monotonic_s - raw_s, None)
        self.jump_s = self.slew_s = self._moved_s = 0.0
        """How far it had been set, and slewed, at the last `look`."""
        self.lapsed = False
        """Whether its error may by then have passed the tolerance."""
        self.error_s = 0.0
        """How far ahead it seems to be, by a central node or by the verified clock before it."""
        self.began_s = math.inf
        """When this process took it up."""
        self.overtaken: list[TimeBase] = []
        """The proved clocks of this boot that were ahead of it. Their windows are not continued."""
        self.slip: Slip | None = None
        """What the last exchange showed, against the first."""
        self._bounds_s = self._first_s = self._last_s = -math.inf, math.inf
        self._seen_s = self._judged_s = self._first_at_s = monotonic_s
        self._objections: dict[int, float] = {}

    @property
    def watch(self) -> Watch:
        return Watch(self._raw_s, self._lead_s, self.proof)

    def look(self) -> bool:
        """Reads the clocks, and says whether this one has ended."""
        wall_s, monotonic_s, raw_s = _read_clocks()
        slew_s, allowed_s = monotonic_s - raw_s - self._lead_s, CRYSTAL * abs(raw_s - self._raw_s)
        explained_s = min(max(slew_s, -allowed_s), allowed_s)
        self._raw_s, self._lead_s = raw_s, self._lead_s + explained_s
        self.jump_s, self.slew_s = wall_s - monotonic_s - self.basis.origin_s, slew_s - explained_s
        self.lapsed = self.proof is not None and not self.proof.holds(wall_s, raw_s)
        if self.has_moved or self.lapsed:
            return True
        self._seen_s = monotonic_s
        return False

    @property
    def has_moved(self) -> bool:
        return abs(self.jump_s) > JUMP_S or abs(self.slew_s) > SLEW_S

    def renew_proof(self) -> None:
        """Bounds its error by the last exchanges. If they do not show it right, it is taken to be."""
        wall_s, _, raw_s = _read_clocks()
        self.proof = Proof(wall_s, raw_s, *(self._bounds_s if self.is_within_tolerance else (0.0, 0.0)))

    def unseen_s(self) -> float:
        """How long ago it was last seen not to have ended."""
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
        moved_s, aged_s = self.jump_s + self.slew_s, CRYSTAL * self.unjudged_s()
        since_s, self._moved_s = moved_s - self._moved_s, moved_s
        self._follow_error(least_s - moved_s, most_s - moved_s)
        low_s, high_s = self._bounds_s[0] + since_s - aged_s, self._bounds_s[1] + since_s + aged_s
        both_s = max(least_s, low_s), min(most_s, high_s)
        self._bounds_s = both_s if both_s[0] <= both_s[1] else (least_s, most_s)
        if least_s > SKEW_S_MAX:
            return least_s
        if most_s < -SKEW_S_MAX:
            return most_s
        return 0.0 if self.is_within_tolerance else None

    @property
    def is_within_tolerance(self) -> bool:
        """By the last exchanges."""
        return max(-self._bounds_s[0], self._bounds_s[1]) <= TOLERANCE_S

    def _follow_error(self, least_s: float, most_s: float) -> None:
        (low_s, high_s), now_s = self._first_s, time.monotonic()
        gap_s, self.slip = max(least_s - high_s, low_s - most_s), None
        if gap_s > JUMP_S:
            by_s = (least_s + most_s - low_s - high_s) / 2
            sudden = gap_s > 2 * CRYSTAL * (now_s - self._first_at_s)
            self.slip = Slip(by_s if abs(by_s) <= 2 * JUMP_S and not sudden else None, sudden)
        elif gap_s <= 0 and high_s - low_s > DOUBT_S:
            self._first_s = max(low_s, least_s), min(high_s, most_s)
        self._judged_s, self._last_s = now_s, (least_s, most_s)

    def follow(self, ended: "Clock") -> None:
        """Measures its slip from the exchange that ended that clock, so that errors do not add up."""
        moved_s = ended.jump_s + ended.slew_s
        self._first_s = ended._last_s[0] + moved_s, ended._last_s[1] + moved_s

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


def _raw_s() -> float:
    return time.clock_gettime(_RAW)


def _read_clocks() -> tuple[float, float, float]:
    """The wall, monotonic and raw clocks. Tries again if the process was held up between them."""
    allowed_s = 1e-4
    while True:
        before_s, wall_s, raw_s = time.monotonic(), time.time(), _raw_s()
        if time.monotonic() - before_s < allowed_s:
            return wall_s, before_s, raw_s
        allowed_s *= 1.5


def is_prompt(lag_s: float) -> bool:
    return PROMPT_S[0] <= lag_s <= PROMPT_S[1]
