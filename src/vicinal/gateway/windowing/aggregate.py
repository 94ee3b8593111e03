"""Turns one window of readings into a report."""

from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import has_leq, limits_of
from vicinal.core.quantities.kinds import Kinds, KindSpec
from vicinal.core.reports.report import (
    FORMAT,
    PLAIN_FORMAT,
    REPORT_BYTES_MAX,
    SAMPLES_FORMAT,
    Report,
    decode_report,
    has_part,
    lower_triangle,
    part_type,
)
from vicinal.core.sensors.city import project_m
from vicinal.core.sensors.roster import MEANS_FORMAT, Roster
from vicinal.core.timing import Timing
from vicinal.gateway.imputation.energy import NEPERS_PER_DB
from vicinal.gateway.imputation.history import History
from vicinal.gateway.imputation.imputer import CONTEXT, Imputer
from vicinal.gateway.imputation.outliers import inspect, least_leap
from vicinal.gateway.imputation.refit import Trainer
from vicinal.gateway.imputation.spreads import Spreads
from vicinal.gateway.windowing.sheet import Sheet

_encode = msgspec.msgpack.Encoder().encode


class Tallied(NamedTuple):
    """All the readings of a sensor that has one in every period, and how many more it is thought to have."""

    values: list[float]
    lacking: int


class Aggregator:
    """Give it a gateway's windows in order. An old one may be given again, with more readings."""

    def __init__(self, roster: Roster, timing: Timing, kind_table: Kinds, site: str = "") -> None:
        self._roster, self._digest = roster, roster.digest()
        self._timing, self._site = timing, site
        kinds, size = np.array(roster.kinds), timing.readings
        self._members = {
            kind_table[code]: np.flatnonzero(kinds == code) for code in sorted(set(roster.kinds))
        }
        self._with_leq = np.flatnonzero(has_leq(kind_table)[kinds])
        self._low, self._high = limits_of(kind_table)[kinds].T.copy()[:, :, None]
        self._reach = np.array([[least_leap(kind_table[code]) / 2] for code in roster.kinds], np.float32)
        # Readings between these two are possible, and too ordinary to be suspect.
        self._plain_low = self._plain_high = np.full((len(kinds), size), np.nan, np.float32)
        self._full = np.full(len(kinds), size, "<u2").tobytes()
        self._suspect = np.zeros(len(kinds), bool)
        self._level = np.full((len(kinds), 1), np.nan, np.float32)
        self._ones = np.ones(size)
        self._history = History(len(kinds), size)
        self._spreads = Spreads([kind_table[code] for code in roster.kinds], timing.window_s)
        self._trainers: dict[KindSpec, Trainer] = {}

    def close(
        self, window: int, readings: Floats, simulated: bool = False, periods_s: Ints | None = None
    ) -> bytes | None:
        """`readings` is (sensors, readings), NaN where missing. Returns None if nothing was heard."""
        if periods_s is not None:
            return self._close_with_means(window, readings, simulated, periods_s)
        plain = (readings >= self._plain_low) & (readings <= self._plain_high)
        if np.count_nonzero(plain) < plain.size:
            return self._close_with_care(window, readings, plain, simulated)
        self._history.put(window, readings)
        means, leqs = self._averages(readings)
        return self._report(
            window,
            self._full,
            means.astype("<f4").tobytes(),
            leqs.astype("<f4").tobytes(),
            simulated=simulated,
        )

    def _close_with_means(self, window: int, readings: Floats, simulated: bool, periods_s: Ints) -> bytes:
        """The means of longer periods say nothing of this window, so the imputer does not see them."""
        longer, given = periods_s > 0, readings[:, -1]
        samples = self.close(window, np.where(longer[:, None], np.float32("nan"), readings), simulated)
        report = decode_report(samples or self.silence(window, simulated))

        def merged(data: bytes, kind: str, chosen: Bools, values: Floats | int) -> bytes:
            return np.where(chosen, values, np.frombuffer(data, kind)).astype(kind).tobytes()

        return _encode(
            msgspec.structs.replace(
                report,
                format=MEANS_FORMAT,
                counts=merged(report.counts, "<u2", longer, self._timing.readings),
                means=merged(report.means, "<f4", longer, given),
                leqs=merged(report.leqs, "<f4", longer[self._with_leq], given[self._with_leq]),
                periods_s=periods_s.astype("<u4").tobytes(),
            )
        )

    def silence(self, window: int, simulated: bool = False) -> bytes:
        """The report of a window in which nothing was heard."""
        nothing, size = np.array([np.nan], "<f4").tobytes(), len(self._roster.sensors)
        return self._report(
            window, bytes(2 * size), nothing * size, nothing * len(self._with_leq), simulated=simulated
        )

    def amended(self, body: bytes, tallied: dict[int, Tallied], suspect: Bools, received: Ints) -> bytes:
        """The report with more suspects, and with the `tallied` sensors averaged over all their readings.

        `received` is what `received_counts` is to say of it.
        """
        report, sds = decode_report(body), np.zeros(len(suspect))
        counts = np.frombuffer(report.counts, "<u2")
        means, leqs = (np.frombuffer(data, "<f4").copy() for data in (report.means, report.leqs))
        for row, (given, lacking) in tallied.items():
            if counts[row] < self._timing.readings:
                continue
            values = np.clip(given, self._low[row], self._high[row])
            means[row] = values.mean()
            if row in self._with_leq:
                leqs[self._with_leq == row] = np.log(np.exp(values * NEPERS_PER_DB).mean()) / NEPERS_PER_DB
            self._spreads.note(row, values)
            if lacking:
                sds[row] = self._spreads.error_sd(row, values, lacking)
        suspect = suspect & (counts > 0)
        suspect[np.frombuffer(report.suspects, "<u2")] = True
        places = suspect.nonzero()[0].astype("<u2").tobytes()
        report = msgspec.structs.replace(report, means=means.tobytes(), leqs=leqs.tobytes(), suspects=places)
        report = self._with_errors(report, sds) if sds.any() else report
        counts = np.frombuffer(report.counts, "<u2")
        if (extra := (received - counts) * (counts > 0)).any():
            report = msgspec.structs.replace(
                report, format=max(report.format, SAMPLES_FORMAT), extra=extra.astype("<u4").tobytes()
            )
        return _encode(report)

    def with_parts(self, body: bytes, sheet: Sheet) -> bytes:
        """The report with what the nodes need to add its readings to those that another spool holds."""
        report, size = decode_report(body), self._timing.readings
        rows = np.flatnonzero(has_part(np.frombuffer(report.counts, "<u2"), size))
        parts = np.zeros(len(rows), part_type(size))
        if not len(rows) or len(body) + parts.nbytes > REPORT_BYTES_MAX:
            return body
        low, high, values = self._low[rows, 0], self._high[rows, 0], sheet.values[rows]
        heard, in_db = np.isfinite(values), np.isin(rows, self._with_leq)
        values = np.where(heard, values, 0).astype(np.float64)
        terms = np.array([heard, values, heard * np.exp(values * NEPERS_PER_DB * in_db[:, None])]).sum(axis=2)
        for at in np.flatnonzero(np.isin(rows, list(sheet.extra))).tolist():
            more = np.array([*sheet.extra[rows[at]].values()])
            terms[:, at] += len(more), more.sum(), np.exp(more * NEPERS_PER_DB * in_db[at]).sum()
        parts["mean"], parts["periods"] = (terms[1] / terms[0]).clip(low, high), np.packbits(heard, axis=1)
        parts["leq"] = np.where(in_db, (np.log(terms[2] / terms[0]) / NEPERS_PER_DB).clip(low, high), np.nan)
        return _encode(msgspec.structs.replace(report, format=FORMAT, parts=parts.tobytes()))

    def _with_errors(self, report: Report, sds: Floats) -> Report:
        """Makes part-filled the complete sensors that have an sd. They may well lack the same moments."""
        size, counts, short = self._timing.readings, np.frombuffer(report.counts, "<u2"), sds > 0
        imputed, covariance = (counts > 0) & (counts < size), b""
        triangles = np.frombuffer(report.covariance, "<f4")
        for kind, members in self._members.items():
            if len(rows := members[(imputed | short)[members]]):
                matrix, old = (np.outer(sds[rows], sds[rows]) + np.diag(sds[rows] ** 2)) / 2, imputed[rows]
                first, second = (np.flatnonzero(old)[each] for each in lower_triangle(np.count_nonzero(old)))
                matrix[first, second], triangles = triangles[: len(first)], triangles[len(first) :]
                covariance += _packed(matrix, kind.high - kind.low)
        leq_sds = np.minimum(sds, (self._high - self._low)[:, 0])[self._with_leq].astype("<f4")
        leq_sds[imputed[self._with_leq]] = np.frombuffer(report.leq_sds, "<f4")
        leq_sds = leq_sds[(imputed | short)[self._with_leq]]
        report = msgspec.structs.replace(report, covariance=covariance, leq_sds=leq_sds.tobytes())
        if size > 1:
            return msgspec.structs.replace(report, counts=(counts - short).astype("<u2").tobytes())
        return msgspec.structs.replace(
            report,
            format=max(report.format, SAMPLES_FORMAT),
            short=short.nonzero()[0].astype("<u2").tobytes(),
        )

    def _report(self, window: int, *arrays: bytes, simulated: bool = False) -> bytes:
        arrays += (b"",) * (7 - len(arrays))
        return _encode(
            (PLAIN_FORMAT, self._roster.gateway, window, self._digest, *arrays, self._site, simulated)
        )

    def _averages(self, readings: Floats) -> tuple[Floats, Floats]:
        """NaN for a sensor that misses any reading."""
        values, size = readings.astype(np.float64), len(self._ones)
        energy = np.exp(values.take(self._with_leq, axis=0) * NEPERS_PER_DB).dot(self._ones)
        return values.dot(self._ones) / size, np.log(energy / size) / NEPERS_PER_DB

    def _close_with_care(self, window: int, readings: Floats, plain: Bools, simulated: bool) -> bytes | None:
        heard = (readings >= self._low) & (readings <= self._high)
        counts = heard.sum(axis=1)
        refused = (readings == readings) ^ heard
        rejected = refused.sum(axis=1, dtype="<u2") if np.count_nonzero(refused) else None
        if rejected is None and not counts.any():
            return None
        readings = np.where(heard, readings, np.nan)
        series = np.concatenate([self._history.before(window, CONTEXT), readings], axis=1, dtype=np.float64)
        ordinary = np.count_nonzero(plain) == np.count_nonzero(heard)
        suspect = np.zeros(len(counts), bool) if ordinary else self._find_suspects(window, series)
        self._history.put(window, readings, () if ordinary else tuple(suspect.nonzero()[0].tolist()))
        means, leqs = self._averages(readings)
        part_filled = (counts > 0) & (counts < self._timing.readings)
        covariance, leq_sds = b"", np.empty(len(leqs), "<f4")
        for kind, rows in self._members.items():
            if part_filled[rows].any():
                imputed = self._imputer(kind, series[rows], suspect[rows]).impute(
                    series[rows], suspect[rows], None if rejected is None else rejected[rows]
                )
                low, high = kind.low, kind.high
                means[rows[imputed.rows]] = np.minimum(np.maximum(imputed.means, low), high)
                covariance += _packed(imputed.covariance, high - low)
                if kind.has_leq:
                    places = self._with_leq.searchsorted(rows[imputed.rows])
                    leqs[places] = np.minimum(np.maximum(imputed.leqs, low), high)
                    leq_sds[places] = np.minimum(imputed.leq_sds, high - low)
        arrays = (
            counts.astype("<u2"),
            means.astype("<f4"),
            leqs.astype("<f4"),
            suspect.nonzero()[0].astype("<u2"),
        )
        return self._report(
            window,
            *(array.tobytes() for array in arrays),
            covariance,
            leq_sds[part_filled[self._with_leq]].tobytes(),
            b"" if rejected is None else rejected.tobytes(),
            simulated=simulated,
        )

    def _find_suspects(self, window: int, series: Floats) -> Bools:
        suspect, level = np.zeros(len(series), bool), np.empty((len(series), 1), np.float32)
        for kind, rows in self._members.items():
            suspect[rows], level[rows, 0] = inspect(
                series[rows], CONTEXT, self._suspect[rows], kind, self._timing.period_s
            )
        if window >= self._history.newest:
            size, silent = self._timing.readings, np.isnan(series[:, CONTEXT:]).all(axis=1)
            self._suspect = suspect | (self._suspect & silent)
            # A silent sensor keeps its level, so that its return needs no look.
            level = self._level = np.where(np.expand_dims(silent, 1), self._level, level)
            self._plain_low = np.maximum(level - self._reach, self._low).repeat(size, axis=1)
            self._plain_high = np.minimum(level + self._reach, self._high).repeat(size, axis=1)
        return suspect

    def _imputer(self, kind: KindSpec, series: Floats, suspect: Bools) -> Imputer:
        """The kind's, ready for this window."""
        if kind not in self._trainers:
            rows = self._members[kind]
            xy_m = project_m(np.array(self._roster.lat), np.array(self._roster.lon))[rows]
            distance_m = np.linalg.norm(xy_m[:, None] - xy_m, axis=2)
            imputer = Imputer(kind, distance_m, self._timing.readings, self._timing.period_s)
            self._trainers[kind] = Trainer(imputer, self._history, rows, self._digest)
        trainer = self._trainers[kind]
        trainer.prepare(series, suspect)
        return trainer.imputer


def _packed(covariance: Floats, sd_max: float) -> bytes:
    """The lower triangle, with a diagonal that keeps it positive definite through rounding to float32."""
    size, largest = len(covariance), covariance.diagonal().max()
    if largest > sd_max**2:
        shrink = np.minimum(sd_max / np.sqrt(covariance.diagonal()), 1)
        covariance = covariance * shrink * shrink[:, None]
    covariance.flat[:: size + 1] = covariance.diagonal() * 1.001 + 1e-12
    return covariance[lower_triangle(size)].astype("<f4").tobytes()
