"""Checks reports against their gateways' rosters, so that later stages can trust every byte of them.

Every gateway's report arrives in the same instant, so the arrays of many reports are checked together.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import compress

import numpy as np
from scipy.linalg.lapack import dpptrf

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.channels import has_leq, limits_of
from vicinal.core.quantities.kinds import CODES, Kinds
from vicinal.core.reports.report import Report, has_part, part_type
from vicinal.core.reports.report_columns import Columns, floats
from vicinal.core.sensors.roster import MEANS_FORMAT, Roster
from vicinal.core.timing import HOUR_S, TIME_S_MAX, Timing

_MISFIT = "the report's covariance does not fit its part-filled sensors"
_IMPOSSIBLE = "the report holds an impossible value, or a value for a silent sensor"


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


def find_faults(
    reports: Sequence[Report], rosters: Sequence[RosterFacts], timing: Timing, kind_table: Kinds
) -> dict[int, str]:
    """Says, by its place in the list, why each report is not whole, finite and made for its roster.

    Whether a window is too old or has not begun is for the caller, who has the clock. Ranges are left to
    `out_of_range`, since the gateway may have gone by others than this node knows.
    """
    faults, plain_kinds = {}, _without_leq(kind_table)
    for place, (report, facts) in enumerate(zip(reports, rosters, strict=True)):
        try:
            check_origin(report, facts)
            _check_form(report, facts.kinds, plain_kinds, timing)
        except InputError as error:
            faults[place] = str(error)
    if places := [place for place in range(len(reports)) if place not in faults]:
        columns = Columns([reports[at] for at in places], timing.readings)
        arrays = _Arrays(columns, [rosters[at].kinds for at in places], kind_table)
        arrays.check(timing.readings)
        faults |= {places[at]: fault for at, fault in arrays.faults.items()}
    return faults


def out_of_range(columns: Columns, kinds: list[bytes], timing: Timing, kind_table: Kinds) -> dict[int, Ints]:
    """By its place in the list, each sound report's sensors whose figures their kind's range rules out."""
    return _Arrays(columns, kinds, kind_table).out_of_range(timing.readings) if kinds else {}


def check_origin(report: Report, facts: RosterFacts) -> None:
    if report.gateway != facts.gateway:
        raise InputError(f"gateway {facts.gateway!r} cannot report for {report.gateway[:80]!r}")
    if report.site != facts.site and report.site and facts.site:
        raise InputError(f"the report was made for site {report.site[:80]!r}, and this is {facts.site!r}")
    if report.roster != facts.digest:
        raise InputError("the report was made for another list of sensors: update the gateway's file")


@lru_cache(maxsize=16)
def _without_leq(kind_table: Kinds) -> bytes:
    return bytes(np.flatnonzero(~has_leq(kind_table)).tolist())


def _check_form(report: Report, kinds: bytes, plain_kinds: bytes, timing: Timing) -> None:
    if not 0 <= report.window * timing.window_s < TIME_S_MAX:
        raise InputError(f"there is no window {report.window}")
    size, leqs = len(kinds), len(kinds.translate(None, plain_kinds))
    if len(report.counts) != 2 * size or len(report.means) != 4 * size or len(report.leqs) != 4 * leqs:
        raise InputError(f"the report's arrays do not fit the gateway's {size} sensors")
    if report.rejected and len(report.rejected) != 2 * size:
        raise InputError("the report's counts of rejected readings do not fit its sensors")
    if report.extra and len(report.extra) != 4 * size:
        raise InputError("the report's counts of extra readings do not fit its sensors")
    if report.parts and report.format <= MEANS_FORMAT:
        raise InputError("the report holds more than its format's fields")
    if report.suspects and not _are_heard(report.suspects, report):
        raise InputError("the report's suspects must be rising places of sensors that were heard")
    if report.short and not _are_heard(report.short, report):
        raise InputError("the report's short sensors must be rising places of sensors that were heard")
    if report.periods_s and not _periods_fit(report, timing):
        raise InputError(
            "the report's means must be of several windows, and of a part of an hour that ends with it"
        )


def _periods_fit(report: Report, timing: Timing) -> bool:
    return len(report.periods_s) == len(report.means) and all(
        each > timing.window_s
        and not (each % timing.window_s or HOUR_S % each or timing.close_s(report.window) % each)
        for each in set(np.frombuffer(report.periods_s, "<u4").tolist()) - {0}
    )


def _are_heard(listed: bytes, report: Report) -> bool:
    counts, places = np.frombuffer(report.counts, "<u2"), np.frombuffer(listed, "<u2", len(listed) // 2)
    rising = len(listed) % 2 == 0 and (places[1:] > places[:-1]).all()
    return bool(rising and places[-1] < len(counts) and counts[places].all())


class _Arrays:
    """The sensors of reports whose form is right, end to end."""

    def __init__(self, columns: Columns, kinds: list[bytes], kind_table: Kinds) -> None:
        self.faults: dict[int, str] = {}
        self._columns, self._reports = columns, columns.reports
        self._kinds = np.frombuffer(b"".join(kinds), np.uint8).astype(np.intp)
        self._owners = np.arange(len(kinds)).repeat(list(map(len, kinds)))
        """For each sensor, the place of its report."""
        self._has_leq = has_leq(kind_table)[self._kinds]
        self._low, self._high = limits_of(kind_table).T

    def check(self, readings: int) -> None:
        columns, owners, counts = self._columns, self._owners, self._columns.counts
        self._blame(
            owners[counts > readings], f"the report counts more than {readings} readings of one sensor"
        )
        heard, means = counts > 0, columns.means
        self._blame(owners[_impossible(means, heard)], _IMPOSSIBLE)
        at, leqs = self._has_leq.nonzero()[0], columns.leqs
        self._blame(owners[at[_impossible(leqs, heard[at])]], _IMPOSSIBLE)
        part = columns.part_filled.nonzero()[0]
        self._check_covariances(part)
        self._check_leq_sds(part[self._has_leq[part]])
        if columns.has_parts.any():
            self._check_parts((has_part(counts, readings) & columns.has_parts[owners]).nonzero()[0], readings)

    def _check_parts(self, sensors: Ints, readings: int) -> None:
        kind, fields = part_type(readings), [report.parts for report in self._reports]
        fits = kind.itemsize * np.bincount(self._owners[sensors], minlength=len(fields)) == list(
            map(len, fields)
        )
        self._blame((~fits).nonzero()[0], "the report's parts do not fit its counts")
        sensors, parts = (
            sensors[fits[self._owners[sensors]]],
            np.frombuffer(b"".join(compress(fields, fits)), kind),
        )
        wrong = ~np.isfinite(parts["mean"]) | _impossible(parts["leq"], self._has_leq[sensors])
        self._blame(self._owners[sensors[wrong | ~parts["periods"].any(axis=1)]], _IMPOSSIBLE)

    def out_of_range(self, readings: int) -> dict[int, Ints]:
        columns, owners = self._columns, self._owners
        low, high = self._low[self._kinds], self._high[self._kinds]
        sd_max = 2 * (high.astype(float) - low)
        means, leqs = columns.means, columns.leqs
        outside, at = (means < low) | (means > high), self._has_leq.nonzero()[0]
        outside[at] |= (leqs < low[at]) | (leqs > high[at])
        if columns.has_parts.any():
            at = (has_part(columns.counts, readings) & columns.has_parts[owners]).nonzero()[0]
            parts = columns.parts
            outside[at] |= np.fmin(parts["mean"], parts["leq"]) < low[at]
            outside[at] |= np.fmax(parts["mean"], parts["leq"]) > high[at]
        part = columns.part_filled.nonzero()[0]
        at = part[self._has_leq[part]]
        outside[at] |= columns.leq_sds > sd_max[at]
        triangles = owners[part] * CODES + self._kinds[part]
        at, triangles = part[triangles.argsort(kind="stable")], np.sort(triangles)
        row_lengths = 1 + np.arange(len(at)) - triangles.searchsorted(triangles)
        variances = columns.covariance[row_lengths.cumsum() - 1]
        outside[at] |= variances > sd_max[at] ** 2
        return {place: outside[owners == place].nonzero()[0] for place in set(owners[outside].tolist())}

    def _check_covariances(self, sensors: Ints) -> None:
        """Checks that each is positive definite, so that no sum of sensors gets a negative variance."""
        triangles, sizes = np.unique(self._owners[sensors] * CODES + self._kinds[sensors], return_counts=True)
        owners = triangles // CODES
        lengths = sizes * (sizes + 1) // 2
        numbers, fit = self._numbers([report.covariance for report in self._reports], owners, lengths)
        owners, sizes, lengths = owners[fit], sizes[fit], lengths[fit]
        possible = np.isfinite(numbers)
        self._blame(owners.repeat(lengths)[~possible], "the report holds an impossible covariance")
        ends = lengths.cumsum()
        singular = numbers[ends - lengths] <= 0
        several = ((sizes > 1) & ~_surely_definite(numbers, sizes, ends)).nonzero()[0]
        # A lower triangle by rows is LAPACK's packed upper triangle.
        singular[several] = [
            dpptrf(size, numbers[end - size * (size + 1) // 2 : end])[1]
            for size, end in zip(sizes[several].tolist(), ends[several].tolist(), strict=True)
        ]
        self._blame(owners[singular], "the report's covariance is not positive definite")

    def _check_leq_sds(self, sensors: Ints) -> None:
        sds, fit = self._numbers([report.leq_sds for report in self._reports], self._owners[sensors], None)
        sensors = sensors[fit]
        possible = (sds > 0) & np.isfinite(sds)
        self._blame(self._owners[sensors[~possible]], "the report holds an impossible spread of Leq")

    def _numbers(self, fields: list[bytes], owners: Ints, lengths: Ints | None) -> tuple[Floats, Bools]:
        """The fields that are as long as their owners' items need, and which items those cover."""
        fits = 4 * np.bincount(owners, lengths, len(fields)) == list(map(len, fields))
        if not fits.all():
            self._blame((~fits).nonzero()[0], _MISFIT)
            fields = [field for field, fit in zip(fields, fits, strict=True) if fit]
        with np.errstate(invalid="ignore"):  # A signalling NaN.
            return floats(fields).astype(float), fits[owners]

    def _blame(self, places: Ints, fault: str) -> None:
        for place in places.tolist():
            self.faults.setdefault(place, fault)


def _surely_definite(numbers: Floats, sizes: Ints, ends: Ints) -> Bools:
    """Which triangles are of two sensors, as most are, and are positive definite beyond any rounding."""
    sure, two = np.zeros(len(sizes), bool), (sizes == 2).nonzero()[0]
    first, both, second = (numbers[ends[two] - back] for back in (3, 2, 1))
    with np.errstate(invalid="ignore"):
        sure[two] = (first > 0) & (first * second > 1.000001 * both * both)
    return sure


def _impossible(values: Floats, heard: Bools) -> Bools:
    impossible: Bools = np.where(heard, ~np.isfinite(values), values == values)
    return impossible
