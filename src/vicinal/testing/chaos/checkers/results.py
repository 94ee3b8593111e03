"""Checks on rows: against each other, and against what was really measured and acknowledged."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.results.revisions import first_estimate, only_flag_changed
from vicinal.testing.chaos.checkers.floors import Floors
from vicinal.testing.chaos.checkers.observations import AVG, EXACT, LEQ, SUM, UNKNOWN, Rows, Things
from vicinal.testing.chaos.checkers.truth import Expected
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.readers.log import Ask, Read

RELATIVE_ERROR = 2e-6
"""Of an exact mean, which is a float32. Near zero the error is relative to `TYPICAL` instead."""
TYPICAL = 10.0
READING_ERROR = 0.01
PUBLISHED_S = 45.0
"""This long after its end, a period awaits no more windows."""


class Backfill(NamedTuple):
    """Late means made windows from before the history, in a run that retired its spares."""

    before_s: float
    retired_s: float
    window_s: int


class RowChecks:
    """Checks rows against the promises. Each method takes every sighting of its periods."""

    def __init__(
        self,
        things: Things,
        reads: Sequence[Read],
        findings: Findings,
        additions_s: Sequence[float],
        backfill: Backfill | None,
        floors: Floors | None = None,
    ) -> None:
        """`additions_s` are the times from which edits added sensors."""
        self._things, self._reads, self._findings = things, reads, findings
        self._additions_s = np.array(additions_s)
        self._backfill, self._floors = backfill, floors
        self._first = np.array([read.ask is Ask.FIRST for read in reads], bool)
        self._asked_s = np.where(self._first, -np.inf, [read.asked_s for read in reads])
        self._done_s = np.array([read.done_s for read in reads])
        self._final = np.array([read.ask in (Ask.FINAL, Ask.FINAL_SPAN) for read in reads], bool)
        self._fed = np.array([read.ask is Ask.FEED for read in reads], bool)

    def among_themselves(self, rows: Rows, corrected: Sequence[int] = ()) -> None:
        """The `corrected` things gained readings of humidity, which their own shares do not show."""
        if not len(rows):
            return
        self._findings.evidence["rows"] += len(rows)
        rows = rows[np.lexsort([rows[name] for name in _ORDER[::-1]])]
        same = np.logical_and.reduce([rows[name][1:] == rows[name][:-1] for name in _ORDER[:4]])
        result = np.concatenate([[0], np.cumsum(~same)])
        self._well_formed(rows)
        self._one_value(rows, same, corrected)
        self._report(Promise.FIRST, rows, self._first[rows["read"]] & (rows["version"] != 1))
        self._never_back(rows, result, self._done_s, self._asked_s, Promise.VERSION)
        if self._floors and rows["raised"].any():
            shown = rows.copy()
            shown["version"] += shown["raised"]
            shown = shown[np.lexsort((shown["version"], result))]
            if self._never_back(shown, result, self._done_s, self._asked_s, Promise.VERSION):
                unearned = self._floors.unearned(rows, result)
                self._report(Promise.REVISED_FOR_CAUSE, rows, unearned, raised=rows["raised"])
            self._findings.evidence["raised rows"] += int((rows["raised"] > 0).sum())
        fed = self._fed[rows["read"]]
        in_turn = np.arange(len(self._reads), dtype=np.float64)
        self._never_back(rows[fed], result[fed], in_turn, in_turn, Promise.FEED)

    def _well_formed(self, rows: Rows) -> None:
        mean, lo, hi, exact = rows["mean"], rows["lo"], rows["hi"], rows["status"] == EXACT
        blank = np.isnan(mean) & np.isnan(lo) & np.isnan(hi)
        good = np.where(rows["status"] == UNKNOWN, blank, (lo <= mean) & (mean <= hi))
        good &= (exact == (rows["observed"] == 1)) & (~exact | (lo == hi))
        good &= (rows["version"] >= 1) & (rows["observed"] >= 0)
        self._report(Promise.WELL_FORMED, rows, ~good)

    def _one_value(self, rows: Rows, same: Bools, corrected: Sequence[int]) -> None:
        before, after = rows[:-1], rows[1:]
        repeat = same & (before["version"] == after["version"])
        differs = np.logical_or.reduce([_differ(before[name], after[name]) for name in _VALUE])
        bound = _differ(before["lo"], after["lo"]) | _differ(before["hi"], after["hi"])
        differs |= bound & (before["confidence"] == after["confidence"])
        self._report(Promise.ONE_VALUE, after, repeat & differs, before)
        revised = same & ~repeat
        # A longer period also gains a version from a window in which nothing was heard.
        window = after["end_s"] - after["start_s"] < 3600
        gain = after["observed"] - before["observed"]
        # A period in which sensors were added awaits more readings, by at most their share.
        added_s, until_s = self._additions_s[:, None], np.minimum(after["end_s"], self._done_s[after["read"]])
        grew = ((after["start_s"] < added_s) & (added_s < until_s)).any(axis=0)
        grew &= self._asked_s[before["read"]] < after["end_s"] + PUBLISHED_S
        if self._backfill:  # So does one that gains windows from before they were retired, by their part.
            older = (after["start_s"] < self._backfill.before_s) & (self._backfill.retired_s < until_s)
            held = (self._backfill.retired_s - self._backfill.before_s) / self._backfill.window_s
            grew = np.maximum(grew, older * np.minimum((after["version"] - before["version"]) / held, 1))
        falls = gain < -1e-12 - grew * self._things.spare_share[after["thing"]] * before["observed"]
        late = np.isin(after["start_s"], after["start_s"][revised & window & (gain > 0)])
        flagged = only_flag_changed(before, after, after["thing"] < len(self._things.city), late)
        # Only late readings overturn a flag. They show if the window's first and last versions were read.
        both = np.intersect1d(*(rows["start_s"][asks[rows["read"]]] for asks in (self._first, self._final)))
        idle = (gain <= 0) & ~(flagged & (late | ~np.isin(after["start_s"], both)))
        estimated = revised & first_estimate(before, after)
        idle &= ~estimated & ~self._follows_a_source(before, after, after[estimated & window])
        idle &= (gain < 0) | ~np.isin(after["thing"], corrected)
        self._report(Promise.REVISED_FOR_CAUSE, after, revised & np.where(window, idle, falls), before)
        self._findings.evidence["revisions"] += int(revised.sum())
        self._findings.evidence["estimates read twice"] += int((repeat & (after["lo"] < after["hi"])).sum())

    def _follows_a_source(self, before: Rows, after: Rows, estimated: Rows) -> Bools:
        """Whether a derived result stays unknown, and gains one version as a source of it is `estimated`."""
        things, follows = self._things, np.zeros(len(after), bool)
        for start_s in np.unique(estimated["start_s"]).tolist():
            has_one = np.isin(things.sources, estimated["thing"][estimated["start_s"] == start_s]).any(axis=0)
            derived = [each[has_one] for each in things.derived.values()]
            follows |= (after["start_s"] == start_s) & np.isin(after["thing"], derived)
        follows &= (before["status"] == UNKNOWN) & (after["status"] == UNKNOWN)
        follows &= (after["observed"] == before["observed"]) & (after["version"] == before["version"] + 1)
        return follows

    def _never_back(
        self, rows: Rows, result: Ints, done_s: Floats, asked_s: Floats, promise: Promise
    ) -> bool:
        """Checks that no version went back, and says so. The rows are sorted by result and version."""
        if not len(rows):
            return True
        versions, starts = rows["version"], np.flatnonzero(np.diff(result, prepend=-1))
        varied = np.maximum.reduceat(versions, starts) > versions[starts]
        keep = np.repeat(varied, np.diff([*starts, len(rows)]))
        rows, result, places = rows[keep], result[keep], np.arange(keep.sum())
        # Each row is asked for, and later known. At a tie the asking comes first.
        times_s = np.concatenate([asked_s[rows["read"]], done_s[rows["read"]]])
        order = np.lexsort((times_s, np.tile(result, 2)))
        highest = np.empty(2 * len(rows), np.int64)
        highest[order] = np.maximum.accumulate(np.concatenate([np.full(len(rows), -1), places])[order])
        known = highest[: len(rows)]
        back = (known >= 0) & (result[known] == result) & (rows["version"][known] > rows["version"])
        self._report(promise, rows, back, rows[known])
        return not back.any()

    def against(self, rows: Rows, expected: Expected) -> None:
        """`expected` has an entry for each row."""
        counted = rows["observed"] * expected.readings
        self._report(Promise.ONCE, rows, counted > expected.sent + READING_ERROR, sent=expected.sent)
        final = self._final[rows["read"]]
        lost = final & (counted < expected.acknowledged - READING_ERROR)
        self._report(Promise.KEPT, rows, lost, acknowledged=expected.acknowledged, published=counted)
        stat, exact = rows["stat"], rows["status"] == EXACT
        with np.errstate(divide="ignore", invalid="ignore"):
            leq = 10 * np.log10(expected.energy / expected.readings)
            truth = np.select(
                [stat == AVG, stat == SUM, stat == LEQ],
                [expected.total / expected.readings, expected.total, leq],
            )
        scale = np.maximum(np.abs(truth), TYPICAL * np.where(stat == SUM, expected.readings, 1))
        right = np.abs(rows["mean"] - truth) <= RELATIVE_ERROR * scale
        self._report(Promise.TRUE, rows, exact & ~right, truth=truth)
        self._findings.evidence["exact rows"] += int(exact.sum())

    def count_bounds(self, rows: Rows, expected: Expected) -> None:
        """Counts one window's bounds that held, once for each version. `expected` is by thing."""
        rows = rows[(rows["stat"] == AVG) & (rows["status"] != EXACT) & (rows["confidence"].round(3) == 0.95)]
        rows = rows[expected.readings[rows["thing"]] > 0]
        rows = rows[np.unique(rows["version"] * self._things.count + rows["thing"], return_index=True)[1]]
        truth = expected.total[rows["thing"]] / expected.readings[rows["thing"]]
        unknown = int((rows["status"] == UNKNOWN).sum())
        self._findings.evidence["unknown results"] += unknown
        self._findings.evidence["bounds"] += len(rows) - unknown
        self._findings.evidence["bounds that held"] += int(
            ((rows["lo"] <= truth) & (truth <= rows["hi"])).sum()
        )

    def feed_is_complete(self, rows: Rows) -> None:
        """Checks that the feed gave each district the version that one window ended with."""
        rows = rows[(rows["thing"] >= len(self._things.city)) & (rows["stat"] == AVG)]
        fed, highest = rows[self._fed[rows["read"]]], np.zeros(self._things.count, np.int64)
        np.maximum.at(highest, fed["thing"], fed["version"])
        delivered = highest[rows["thing"]]
        self._report(
            Promise.FEED, rows, self._final[rows["read"]] & (delivered < rows["version"]), fed=delivered
        )

    def _report(
        self, promise: Promise, rows: Rows, bad: Bools, others: Rows | None = None, **figures: Floats | Ints
    ) -> None:
        if bad.any():
            at = int(bad.argmax())
            text = self._describe(rows[at]) + "".join(f", {k} {v[at]:.9g}" for k, v in figures.items())
            if others is not None:
                text += f"; but {self._describe(others[at])}"
            self._findings.broke(promise, text, int(bad.sum()))

    def _describe(self, row: Rows) -> str:
        return f"{self._things.describe(row)} from {self._reads[int(row['read'])]}"


_ORDER = ("start_s", "end_s", "thing", "stat", "version", "confidence")
_VALUE = ("status", "suspect", "observed", "mean")


def _differ(these: Floats, those: Floats) -> Bools:
    """NaN equals NaN."""
    return np.asarray((these != those) & ((these == these) | (those == those)))
