"""Checks a report against its gateway's roster, so that later stages can trust every byte of it."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import limits_of
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kind, Kinds
from vicinal.core.report import FORMAT, Report
from vicinal.core.roster import Roster
from vicinal.core.timing import Timing

TIME_S_MAX = 10**11

_decode = msgspec.msgpack.Decoder(Report).decode


@dataclass(frozen=True, slots=True)
class RosterFacts:
    """What the check needs of a roster. Make it once for each gateway and plan."""

    gateway: str
    digest: int
    kinds: bytes

    @classmethod
    def of(cls, roster: Roster) -> "RosterFacts":
        return cls(roster.gateway, roster.digest(), bytes(roster.kinds))


def limits(kinds: Sequence[int], kind_table: Kinds) -> tuple[Floats, Floats]:
    """The lowest and highest possible reading of each of `kinds`, as float32."""
    table = limits_of(kind_table)[list(kinds)]
    return table[:, 0].copy(), table[:, 1].copy()


@lru_cache(maxsize=32_768)
def _shape(kinds: bytes, readings: int, kind_table: Kinds) -> tuple[Ints, Floats, Floats, bytes]:
    """The sensor behind each mean and Leq, the limits of each, and the counts of a full window."""
    noise = [i for i, kind in enumerate(kinds) if kind == Kind.NOISE]
    low, high = limits([*kinds, *[Kind.NOISE] * len(noise)], kind_table)
    sensor = np.array([*range(len(kinds)), *noise], dtype=np.int16)
    return sensor, low, high, readings.to_bytes(2, "little") * len(kinds)


def decode_report(body: bytes) -> Report:
    """Only the outer form is checked: enough to learn the window, and so which roster applies."""
    try:
        report = _decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"not a report: {error}") from None
    if report.format != FORMAT:
        raise InputError(f"the report has format {report.format}, and this release reads {FORMAT}")
    return report


def check_report(body: bytes, facts: RosterFacts, timing: Timing, kind_table: Kinds) -> Report:
    """Raises `InputError` unless the report is whole, possible, and made for this roster.

    Whether its window is too old or has not begun is for the caller, who has the clock.
    """
    report = decode_report(body)
    if report.gateway != facts.gateway:
        raise InputError(f"gateway {facts.gateway!r} cannot report for {report.gateway[:80]!r}")
    if report.roster != facts.digest:
        raise InputError("the report was made for another list of sensors: update the gateway's file")
    if not 0 <= report.window * timing.window_s < TIME_S_MAX:
        raise InputError(f"there is no window {report.window}")
    sensor, low, high, full = _shape(facts.kinds, timing.readings, kind_table)
    size = len(facts.kinds)
    if (len(report.counts), len(report.means), len(report.leqs)) != (
        2 * size,
        4 * size,
        4 * (len(low) - size),
    ):
        raise InputError(f"the report's arrays do not fit the gateway's {size} sensors")
    values = np.frombuffer(report.means + report.leqs, "<f4")
    possible = (values >= low) & (values <= high)
    if report.counts == full and not (report.suspects or report.covariance or report.leq_sds):
        if np.count_nonzero(possible) != len(possible):
            raise InputError("the report holds an impossible value")
        return report
    counts = np.frombuffer(report.counts, "<u2")
    if counts.max() > timing.readings:
        raise InputError(f"the report counts more than {timing.readings} readings of one sensor")
    if not np.where(counts[sensor] > 0, possible, np.isnan(values)).all():
        raise InputError("the report holds an impossible value, or a value for a silent sensor")
    _check_suspects(report.suspects, counts)
    part_filled = np.frombuffer(facts.kinds, np.uint8)[(counts > 0) & (counts < timing.readings)]
    _check_spread(report, np.bincount(part_filled, minlength=len(Kind)).tolist(), kind_table)
    return report


def _check_suspects(data: bytes, counts: Ints) -> None:
    if not data:
        return
    places = np.frombuffer(data, "<u2", len(data) // 2)
    rising = len(data) % 2 == 0 and (places[1:] > places[:-1]).all()
    if not (rising and places[-1] < len(counts) and counts[places].all()):
        raise InputError("the report's suspects must be rising places of sensors that were heard")


@lru_cache(maxsize=64)
def lower_triangle(size: int) -> tuple[Ints, Ints]:
    """The row and column of each entry that `Report.covariance` holds for `size` sensors of a kind."""
    rows, columns = np.tril_indices(size)
    return rows, columns


def _check_spread(report: Report, part_filled: list[int], kind_table: Kinds) -> None:
    entries = [size * (size + 1) // 2 for size in part_filled]
    if len(report.covariance) != 4 * sum(entries) or len(report.leq_sds) != 4 * part_filled[Kind.NOISE]:
        raise InputError("the report's covariance does not fit its part-filled sensors")
    packed = np.frombuffer(report.covariance, "<f4")
    for kind, size in enumerate(part_filled):
        if size:
            low, high = kind_table.of(kind)
            _check_covariance(packed[: entries[kind]], size, high - low)
            packed = packed[entries[kind] :]
    sds = np.frombuffer(report.leq_sds, "<f4")
    if not ((sds > 0) & (sds <= 2 * (kind_table[Kind.NOISE].high - kind_table[Kind.NOISE].low))).all():
        raise InputError("the report holds an impossible spread of Leq")


def _check_covariance(triangle: Floats, size: int, span: float) -> None:
    """Positive definite, so that no sum of these sensors can be given a negative variance."""
    if not (np.abs(triangle) <= 4 * span * span).all():
        raise InputError("the report holds an impossible covariance")
    matrix = np.zeros((size, size))
    matrix[lower_triangle(size)] = triangle
    try:
        np.linalg.cholesky(matrix)
    except np.linalg.LinAlgError:
        raise InputError("the report's covariance is not positive definite") from None
