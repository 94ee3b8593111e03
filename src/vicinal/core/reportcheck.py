"""Checks a report against its gateway's roster, so that later stages can trust every byte of it.

Every gateway's report arrives in the same instant, and a call to NumPy costs a microsecond however small
its arrays. So sets of sensors are kept as integers with one byte a sensor, where `&` intersects them.
"""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from scipy.linalg.lapack import dpptrf

from vicinal.core.arrays import Floats
from vicinal.core.channels import limits_of
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kinds
from vicinal.core.report import Report, decode_report
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing

TIME_S_MAX = 10**11
_FLOAT = np.dtype("<f4")
_IS_SET = bytes([0] + [1] * 255)


@dataclass(frozen=True, slots=True)
class RosterFacts:
    """What the check needs of a roster. Make it once for each gateway and plan."""

    gateway: str
    digest: int
    kinds: bytes
    site: str = ""

    @classmethod
    def of(cls, roster: Roster, site: str = "") -> "RosterFacts":
        return cls(roster.gateway, roster.digest(), bytes(roster.kinds), site)


@dataclass(frozen=True, slots=True)
class _Shape:
    """What follows from a roster's kinds."""

    low: Floats
    high: Floats
    """The limits of each mean, and then of each Leq."""
    full: bytes
    """The counts of a complete window."""
    sections: tuple[tuple[int, float, bool], ...]
    """For each kind, in order of code: its sensors, the largest possible sd, and whether it has an Leq."""
    plain: int
    """0xFF for each sensor that has no Leq."""
    periods: bytes
    """For `bytes.translate`: 0 for a count of none, 1 for some, 2 for all, and 3 for too many."""


@lru_cache(maxsize=32_768)
def _shape(kinds: bytes, readings: int, kind_table: Kinds) -> _Shape:
    specs = [kind_table[code] for code in sorted(set(kinds))]
    low, high = limits_of(kind_table)[[*kinds, *(code for code in kinds if kind_table[code].has_leq)]].T
    return _Shape(
        low.copy(),
        high.copy(),
        readings.to_bytes(2, "little") * len(kinds),
        tuple(
            (
                int.from_bytes(bytes(code == spec.code for code in kinds)),
                2 * (spec.high - spec.low),
                spec.has_leq,
            )
            for spec in specs
        ),
        int.from_bytes(bytes(0 if kind_table[code].has_leq else 255 for code in kinds)),
        _periods(readings),
    )


@lru_cache(maxsize=8)
def _periods(readings: int) -> bytes:
    return bytes((count > 0) + (count >= readings) + (count > readings) for count in range(256))


def check_report(report: Report | bytes, facts: RosterFacts, timing: Timing, kind_table: Kinds) -> Report:
    """Raises `InputError` unless the report is whole, possible, and made for this roster.

    Whether its window is too old or has not begun is for the caller, who has the clock.
    """
    if isinstance(report, bytes):
        report = decode_report(report)
    check_origin(report, facts)
    if not 0 <= report.window * timing.window_s < TIME_S_MAX:
        raise InputError(f"there is no window {report.window}")
    readings, size = timing.readings, len(facts.kinds)
    shape, data = _shape(facts.kinds, readings, kind_table), report.means + report.leqs
    if len(report.counts) != 2 * size or len(report.means) != 4 * size or len(data) != shape.low.nbytes:
        raise InputError(f"the report's arrays do not fit the gateway's {size} sensors")
    values = np.frombuffer(data, _FLOAT)
    fills = b"" if report.counts == shape.full else _fills(report.counts, readings, shape)
    if 0 in fills:
        heard = fills.translate(_IS_SET)
        heard += (int.from_bytes(heard) | shape.plain).to_bytes(size).replace(b"\xff", b"")
        outside = (values < shape.low).tobytes() + (values > shape.high).tobytes()
        if 1 in outside or (values == values).tobytes() != heard:
            raise InputError("the report holds an impossible value, or a value for a silent sensor")
    elif 0 in (values >= shape.low).tobytes() or 0 in (values <= shape.high).tobytes():
        raise InputError("the report holds an impossible value")
    if fills or report.covariance or report.leq_sds:
        _check_spread(report, int.from_bytes(fills), shape)
    if report.suspects or report.rejected:
        _check_flags(report)
    return report


def check_origin(report: Report, facts: RosterFacts) -> None:
    if report.gateway != facts.gateway:
        raise InputError(f"gateway {facts.gateway!r} cannot report for {report.gateway[:80]!r}")
    if report.site != facts.site and report.site and facts.site:
        raise InputError(f"the report was made for site {report.site[:80]!r}, and this is {facts.site!r}")
    if report.roster != facts.digest:
        raise InputError("the report was made for another list of sensors: update the gateway's file")


def _fills(counts: bytes, readings: int, shape: _Shape) -> bytes:
    """A byte for each sensor: 0 if it is silent, 1 if it is part-filled, and 2 if it is complete."""
    if counts[1::2].strip(b"\0"):
        wide = np.frombuffer(counts, "<u2")
        fills = ((wide > 0).view(np.uint8) + (wide >= readings) + (wide > readings)).tobytes()
    else:
        fills = counts[::2].translate(shape.periods)
    if 3 in fills:
        raise InputError(f"the report counts more than {readings} readings of one sensor")
    return bytes(fills)


def _check_spread(report: Report, fills: int, shape: _Shape) -> None:
    """Each covariance must be positive definite, so that no sum of sensors gets a negative variance."""
    data, start, leqs, leq_sd_max = report.covariance, 0, 0, 0.0
    numbers = memoryview(data + report.leq_sds).cast("f").tolist() if _whole(data, report.leq_sds) else []
    if not math.isfinite(sum(numbers)):
        raise InputError("the report holds an impossible covariance")
    for members, sd_max, has_leq in shape.sections:
        if size := (fills & members).bit_count():
            end = start + size * (size + 1) // 2
            if end > len(numbers):
                raise InputError("the report's covariance does not fit its part-filled sensors")
            triangle, start = numbers[start:end], end
            if max(triangle) > sd_max * sd_max:
                raise InputError("the report holds an impossible covariance")
            # A lower triangle by rows is LAPACK's packed upper triangle.
            if triangle[0] <= 0 or (size > 1 and dpptrf(size, triangle)[1]):
                raise InputError("the report's covariance is not positive definite")
            if has_leq:
                leqs, leq_sd_max = leqs + size, max(leq_sd_max, sd_max)
    if len(data) != 4 * start or len(report.leq_sds) != 4 * leqs:
        raise InputError("the report's covariance does not fit its part-filled sensors")
    if leqs and not 0 < min(numbers[start:]) <= max(numbers[start:]) <= leq_sd_max:
        raise InputError("the report holds an impossible spread of Leq")


def _whole(first: bytes, second: bytes) -> bool:
    return not (len(first) | len(second)) % 4


def _check_flags(report: Report) -> None:
    if report.rejected and len(report.rejected) != len(report.counts):
        raise InputError("the report's counts of rejected readings do not fit its sensors")
    if report.suspects:
        counts = np.frombuffer(report.counts, "<u2")
        places = np.frombuffer(report.suspects, "<u2", len(report.suspects) // 2)
        rising = len(report.suspects) % 2 == 0 and (places[1:] > places[:-1]).all()
        if not (rising and places[-1] < len(counts) and counts[places].all()):
            raise InputError("the report's suspects must be rising places of sensors that were heard")
