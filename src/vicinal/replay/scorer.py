"""Judges published results against a source's truth: every promise that results alone can show."""

from collections.abc import Iterable
from contextlib import suppress

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DERIVED, Kinds
from vicinal.core.timing import Timing
from vicinal.recording.delivery import Delivery
from vicinal.recording.source import Frame, Source, kinds_of, window_range
from vicinal.recording.tables.times import format_time
from vicinal.replay.scoreboard import Scoreboard
from vicinal.replay.scoring.records import RecordMaker, Records
from vicinal.replay.scoring.spill import Spill
from vicinal.replay.scoring.truth import ResultNumbering, Truth
from vicinal.replay.scoring.verdict import EXAMPLES_MAX, Broken, ScoreReport, coverage_broken
from vicinal.results.revisions import first_estimate, only_flag_changed
from vicinal.results.table import ResultStatus

ROUNDING = 1e-6
"""The error allowed in an exact result, as a share of the readings' size: 16 times that of float32."""


class Scorer:
    """Checks and scores results. `collect` them in any order, `check` each window once, then `report`.

    A result is expected for the average of every sensor and district, and for its sum if any sum was
    collected. With `partial`, nothing is expected, and a result's last version need not be among them.
    """

    def __init__(
        self, source: Source, timing: Timing, *, windows: range | None = None, partial: bool = False
    ) -> None:
        """Results outside `windows`, if it is given, are ignored."""
        self._source, self._timing, self._partial = source, timing, partial
        self._bounded = windows is not None
        self.windows = window_range(source, timing) if windows is None else windows
        self.collected = 0
        """How many results lie in `windows`."""
        self._numbering = numbering = ResultNumbering(source.city, timing, _with_derived(kinds_of(source)))
        self._delivery = Delivery(source.city, source.outages, timing)
        self._maker, self._spill = RecordMaker(numbering), Spill(2 * len(numbering))
        self._board = Scoreboard(numbering, source.phases)
        self._expected = np.column_stack(
            [~numbering.is_leq & ~numbering.is_derived, np.zeros(len(numbering), bool)]
        )
        self._broken: dict[str, Broken] = {}
        self._checked = self._results = self._without_first = 0

    def collect(self, table: pa.Table | pa.RecordBatch, shift_s: float = 0) -> None:
        """Stores results for `check`. `shift_s` is how much later their times are than the source's."""
        if not len(table):
            return
        records = self._maker.records(table, shift_s)
        inside = (self.windows.start <= records["window"]) & (records["window"] < self.windows.stop)
        stray = np.flatnonzero((inside & (records["slot"] < 0)) | (~inside & (not self._bounded)))
        if len(stray):
            names = table.select(["window_start", "scope", "id", "kind", "stat"]).take(stray[:EXAMPLES_MAX])
            self._note(
                "in_recording", len(stray), (" ".join(map(str, row.values())) for row in names.to_pylist())
            )
        self.collected += int(inside.sum())
        kept = inside & (records["slot"] >= 0)
        records = records if kept.all() else records[kept]
        if (records["slot"] & 1).any():
            self._expected[:, 1] = self._expected[:, 0] & ~self._numbering.is_derived
        self._spill.add(records)

    def check_all(self, frames: Iterable[Frame] | None = None) -> ScoreReport:
        for frame in self._source.windows(self._timing) if frames is None else frames:
            if frame.window >= self.windows.stop:
                break
            if frame.window >= self.windows.start:
                self.check(frame)
        return self.report()

    def check(self, frame: Frame) -> None:
        """Checks and scores one window, once all its versions have been collected."""
        records = self._spill.window(frame.window)
        self._checked += 1
        self._results += len(records)
        malformed = _malformed(records)
        self._flag("well_formed", records, malformed)
        self._flag("none_failed", records, records["failed"])
        published = np.zeros(2 * len(self._numbering), bool)
        published[records["slot"]] = True
        if not self._partial and len(missing := np.flatnonzero(self._expected.ravel() & ~published)):
            self._note("complete", len(missing), (self._name(frame.window, int(slot)) for slot in missing))
        order = np.lexsort([records[name] for name in ("observed", "confidence", "version", "slot")])
        records = records.take(order[~malformed[order]])
        if len(records):
            records = self._check_versions(records)
            truth = self._numbering.truth(frame)
            self._check_exact(records, truth)
            self._check_counts(records, frame)
            self._score(records, truth)

    def report(self) -> ScoreReport:
        self._spill.close()
        scores = self._board.scores()
        return ScoreReport(
            self._checked,
            self._results,
            scores,
            [*self._broken.values(), *coverage_broken(scores)],
            self._without_first,
        )

    def _check_versions(self, records: Records) -> Records:
        """Compares each record with the one before it. Returns them without repeats."""
        at = np.flatnonzero(records["slot"][1:] == records["slot"][:-1])
        before, after = records.take(at), records.take(at + 1)

        def differ(*names: str) -> Bools:
            return ~np.asarray(np.all([_same(before[name], after[name]) for name in names], axis=0))

        newer = after["version"] > before["version"]
        repeat = ~newer & (after["confidence"] == before["confidence"])
        self._flag(
            "one_value",
            after,
            (~newer & differ("status", "mean", "observed", "suspect")) | (repeat & differ("lo", "hi")),
        )
        of_sensor = after["slot"] >> 1 < self._numbering.sensor_rows
        gained = after["observed"] > before["observed"]
        flagged = only_flag_changed(before, after, of_sensor, np.asarray(gained.any()))
        flagged &= gained.any() or self._partial  # Only late readings overturn a flag.
        self._flag("revised_for_cause", after, newer & ~(gained | flagged | first_estimate(before, after)))
        self._flag("observed_rises", after, newer & (after["observed"] < before["observed"]))
        return np.delete(records, at[repeat] + 1) if repeat.any() else records

    def _check_exact(self, records: Records, truth: Truth) -> None:
        row = records["slot"] >> 1
        scale = np.where(records["slot"] & 1, self._numbering.readings[row], 1)
        true = np.abs(records["mean"] / scale - truth.value[row]) <= ROUNDING * truth.magnitude[row] + 1e-30
        self._flag(
            "exact_is_true",
            records,
            (records["status"] == ResultStatus.EXACT) & ~true,
            truth.value[row] * scale,
        )

    def _check_counts(self, records: Records, frame: Frame) -> None:
        numbering, row = self._numbering, records["slot"] >> 1
        reach_s = numbering.covered(self._delivery.reach_s(frame))
        arrives = np.isfinite(reach_s) & numbering.possible(frame)
        due = numbering.totals(arrives.sum(axis=1))[row]
        count = records["observed"] * numbering.readings[row]
        slack = np.maximum(0.5, ROUNDING * due)
        self._flag("counted_once", records, count > due + slack)
        short = np.append(records["slot"][1:] != records["slot"][:-1], True) & (count < due - slack)
        if short.any() and not self._partial:
            close_s, city = self._timing.close_s(frame.window), numbering.city
            held = np.array(
                [self._delivery.arrival_s(g, close_s) > close_s for g in range(len(city.gateway_ids))]
            )
            late = (
                numbering.totals((arrives & ((reach_s > close_s) | held[city.gateway, None])).any(axis=1))[
                    row
                ]
                > 0
            )
            self._flag("late_replaces", records, short & late)
            self._flag("nothing_lost", records, short & ~late)

    def _score(self, records: Records, truth: Truth) -> None:
        slot = records["slot"]
        starts = np.append(True, slot[1:] != slot[:-1])
        first = np.flatnonzero(starts)
        self._without_first += int(np.count_nonzero(records["version"][first] > 1))
        observed = np.ones(len(self._numbering))
        observed[slot[first] >> 1] = records["observed"][first]
        inexact = np.flatnonzero(records["status"] != ResultStatus.EXACT)
        if not len(inexact):
            return
        revised = records["version"][inexact] > records["version"][first[np.cumsum(starts)[inexact] - 1]]
        records, sheet = records.take(inexact), self._board.sheet(truth, observed)
        for confidence in np.unique(records["confidence"]):
            chosen = records["confidence"] == confidence
            slot, mean, lo, hi = (records[name][chosen] for name in ("slot", "mean", "lo", "hi"))
            level = round(float(confidence), 6)
            self._board.add(sheet, level, slot >> 1, mean, lo, hi, slot & 1 == 1, revised[chosen])

    def _flag(self, promise: str, records: Records, wrong: Bools, truth: Floats | None = None) -> None:
        def describe(at: int) -> str:
            record = records[at]
            return (
                f"{self._name(int(record['window']), int(record['slot']))}, version {record['version']:g}: "
                f"mean {record['mean']:.9g}, observed {record['observed']:g}"
                + ("" if truth is None else f", truth {truth[at]:.9g}")
            )

        if wrong.any():
            self._note(
                promise, int(wrong.sum()), map(describe, np.flatnonzero(wrong)[:EXAMPLES_MAX].tolist())
            )

    def _note(self, promise: str, count: int, examples: Iterable[str]) -> None:
        broken = self._broken.setdefault(promise, Broken(promise))
        broken.count += count
        broken.examples += [
            text for _, text in zip(range(EXAMPLES_MAX - len(broken.examples)), examples, strict=False)
        ]

    def _name(self, window: int, slot: int) -> str:
        stat = "leq" if self._numbering.is_leq[slot >> 1] else ("avg", "sum")[slot & 1]
        return f"{self._numbering.name(slot >> 1)} {stat} at {format_time(self._timing.start_s(window))}"


def _with_derived(kinds: Kinds) -> Kinds:
    """The results may be those of a site that derives more kinds than the recording names."""
    with suppress(InputError):
        return kinds.deriving(DERIVED)
    return kinds


def _same(one: Floats | Ints, other: Floats | Ints) -> Bools:
    return np.asarray((one == other) | (np.isnan(one) & np.isnan(other)))


def _malformed(records: Records) -> Bools:
    status, mean, lo, hi, observed, version, confidence = (
        records[name].copy() for name in ("status", "mean", "lo", "hi", "observed", "version", "confidence")
    )
    inexact = (observed >= 0) & (observed < 1)
    sound = (status == ResultStatus.EXACT) & (observed == 1) & (lo == mean) & (mean == hi) & np.isfinite(mean)
    sound |= (
        (status == ResultStatus.PARTIAL)
        & inexact
        & (lo <= mean)
        & (mean <= hi)
        & np.isfinite(lo)
        & np.isfinite(hi)
    )
    sound |= (status == ResultStatus.UNKNOWN) & inexact & np.isnan(mean) & np.isnan(lo) & np.isnan(hi)
    sound &= (version >= 1) & (version == np.floor(version))
    return np.asarray(~(sound & (confidence >= CONFIDENCES[0]) & (confidence <= CONFIDENCES[-1])))
