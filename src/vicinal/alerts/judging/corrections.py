"""Finds what late data has changed, by running the rules again on the stored results.

A *review* judges a run of windows afresh, and compares each verdict with what has been told: the first
verdict, or a later correction. So the outcome does not depend on the order in which late data came, and
reviewing twice does no harm. Every replica reviews, and the next live block announces what its builder found.
"""

from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from itertools import groupby, pairwise

import numpy as np
from numpy.typing import NDArray

from vicinal.alerts.history import History
from vicinal.alerts.judging.recent import ABSENT
from vicinal.alerts.judging.verdicts import Judge, windows_in
from vicinal.alerts.lifecycle import identity
from vicinal.alerts.state import (
    JUDGED,
    LEVELS,
    Correction,
    Key,
    Known,
    Level,
    Link,
    State,
    Track,
    Verdict,
    decode,
)
from vicinal.core.arrays import Bools, Ints
from vicinal.core.layout import Layout
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary

SETTLE_S = 30
"""A run is reviewed once no revision has come for this long,"""
WAIT_S_MAX = 600
"""or this long after the first."""
RUN_WINDOWS_MAX = 8640
STEP_WINDOWS = 180
"""How many are reviewed between two live windows."""
_ALERT = LEVELS.index(Level.ALERT)


def may_differ(summary: Summary, state: State) -> bool:
    """Whether verdicts that rest on this window may have been made without all of it, or never told."""
    changed = not state.live or state.missed or bool((summary.districts.version > 1).any())
    return changed and state.lines is not None


@dataclass
class _Run:
    first: int
    last: int
    since: int
    latest: int
    """The newest window when its first and its latest revision were noticed."""


@dataclass(frozen=True)
class Finding:
    correction: Correction
    after: int | None
    """The track's `corrected_at` when it was found."""


@dataclass(frozen=True)
class _Table:
    """A run of windows, judged afresh. The arrays are (windows, lines)."""

    first: int
    final: NDArray[np.void]
    told: Ints
    """The first verdict. `ABSENT` if there is none to correct."""
    level: Ints
    simulated: Bools
    revised: Bools
    """(windows,): whether its average may have changed."""


class Reviewer:
    def __init__(self, judge: Judge, history: History, tracks: Mapping[Key, Track]) -> None:
        """`tracks` are the evaluator's own, which it keeps up to date."""
        self._judge, self._history, self._tracks = judge, history, tracks
        self._settle, self._wait_max = (windows_in(judge.layout, s) for s in (SETTLE_S, WAIT_S_MAX))
        self._runs: list[_Run] = []
        self._under_way: tuple[_Run, Iterator[None]] | None = None
        self._digests: Mapping[int, int] | None = None
        self._polled = -1
        self.findings: list[Finding] = []

    @property
    def unreviewed(self) -> tuple[tuple[int, int], ...]:
        """For the next block to carry, so that they outlast a restart."""
        runs = [*self._runs, self._under_way[0]] if self._under_way else self._runs
        spans = {(run.first, run.last) for run in runs}
        return tuple(sorted(spans | {(f.correction.first, f.correction.last) for f in self.findings}))

    def touch(self, first: int, last: int, now: int) -> None:
        """Has these windows reviewed, once they have settled."""
        run, near = _Run(first, last, now, now), self._judge.span + 1
        for other in [each for each in self._runs if each.first - near <= last and first <= each.last + near]:
            self._runs.remove(other)
            run = _Run(
                min(run.first, other.first), max(run.last, other.last), min(run.since, other.since), now
            )
        self._runs.append(run)

    def note(self, state: State) -> None:
        """Drops the findings that have been announced, and reviews again those that others may overlap."""
        announced = {link.record.id for link in state.records}
        for finding in [each for each in self.findings if self._corrected_at(each.correction) != each.after]:
            self.findings.remove(finding)
            if finding.correction.id not in announced:
                self.touch(finding.correction.first, finding.correction.last, state.window)

    def work(self, newest: int, followed_from: int) -> None:
        """Does a bounded share. It finds the revisions before `followed_from`, which begins a span."""
        if newest - self._polled >= self._settle:
            self._polled, known, self._digests = newest, self._digests, self._history.digests()
            revisable = range((newest - self._history.lateness_windows) // SPAN, followed_from // SPAN)
            for span, digest in self._digests.items():
                if known is not None and span in revisable and known.get(span) != digest:
                    self.touch(span * SPAN, (span + 1) * SPAN - 1, newest)
        budget = STEP_WINDOWS
        while budget > 0 and (self._under_way or self._begin(newest)):
            assert self._under_way is not None
            for _ in self._under_way[1]:
                if not (budget := budget - 1):
                    return
            self._under_way, budget = None, budget - 1

    def _begin(self, newest: int) -> bool:
        due = [
            r for r in self._runs if newest - r.latest >= self._settle or newest - r.since >= self._wait_max
        ]
        if not due:
            return False
        run = max(due, key=lambda run: run.last)
        self._runs.remove(run)
        if run.last - run.first >= RUN_WINDOWS_MAX:
            self._runs.append(_Run(run.first, run.last - RUN_WINDOWS_MAX, run.since, run.latest))
            run.first = run.last - RUN_WINDOWS_MAX + 1
        self._under_way = run, self._review(run, newest)
        return True

    def _review(self, run: _Run, newest: int) -> Iterator[None]:
        """Yields after each window. A spell may reach a hold time past the windows that changed."""
        judge = self._judge
        hold = max((windows_in(judge.layout, terms.duration_s) for terms in judge.rules), default=0)
        first, end = run.first - hold, min(run.last + judge.reach + hold, newest + 1)
        table = yield from _judged_afresh(judge, self._history, first, max(first, end))
        for finding in [f for f in self.findings if f.correction.first < end and first <= f.correction.last]:
            self.findings.remove(finding)
            if not first <= finding.correction.first <= finding.correction.last < end:
                self.touch(finding.correction.first, finding.correction.last, newest)
        records = cache(self._records_in)
        for line, (terms, district) in enumerate(judge.keys):
            track = self._tracks.get((terms.name, district)) or Track(terms.name, district)
            told, corrected = table.told[:, line].copy(), np.zeros(len(table.told), bool)
            for earlier in reversed(list(_announced(track, first, records))):
                if earlier.terms.question == terms.question:
                    windows = slice(max(earlier.first - first, 0), max(earlier.last + 1 - first, 0))
                    told[windows] = np.where(told[windows] == ABSENT, ABSENT, earlier.now)
                    corrected[windows] = True
            for start, stop in _spells(table, line, told, corrected):
                self.findings.append(self._finding(table, line, slice(start, stop), told, track))

    def _records_in(self, window: int) -> list[Link]:
        states = (decode(summary.alerts) for summary, _ in self._history.summaries(window, window + 1))
        return [link for state in states if state for link in state.records]

    def _finding(self, table: _Table, line: int, spell: slice, told: Ints, track: Track) -> Finding:
        terms, final = self._judge.keys[line][0], table.final[spell, line]
        now, level = Verdict(final["verdict"][0]), LEVELS[table.level[spell, line].max()]
        was = Verdict(told[spell].min() if now == Verdict.OVER else told[spell].max())
        first, last = table.first + spell.start, table.first + spell.stop - 1
        furthest = int(np.nan_to_num(np.abs(final["mean"] - terms.threshold)).argmax())
        name = identity("correction", *track.key, now, first, last, track.corrected_at)
        known, simulated = Known.of(first + furthest, final[furthest]), table.simulated[spell, line].any()
        was = Verdict.OVER if level == Level.ALERT else was
        correction = Correction(name, *track.key, terms, was, now, first, last, known, level, bool(simulated))
        return Finding(correction, track.corrected_at)

    def _corrected_at(self, correction: Correction) -> int | None:
        track = self._tracks.get((correction.rule, correction.district))
        return track.corrected_at if track else None


def _announced(track: Track, first: int, records: Callable[[int], list[Link]]) -> Iterator[Correction]:
    """The track's corrections that were issued from that window on, newest first."""
    window = track.corrected_at
    while window is not None and window >= first:
        links, window = records(window), None
        for link in links:
            if isinstance(record := link.record, Correction) and (record.rule, record.district) == track.key:
                window = link.previous
                yield record


def _judged_afresh(like: Judge, history: History, first: int, end: int) -> Generator[None, None, _Table]:
    judge, shape = Judge(like.layout, like.rules, like.lines), (end - first, len(like.keys))
    final, told = np.zeros(shape, JUDGED), np.full(shape, ABSENT, np.uint8)
    table = _Table(
        first, final, told, np.zeros(shape, np.uint8), np.zeros(shape, bool), np.zeros(shape[0], bool)
    )
    level, simulated, changed = np.zeros(shape[1], np.uint8), np.zeros(len(judge.rows), bool), -1
    for window, found in groupby(history.summaries(first - judge.reach, end), lambda each: each[0].window):
        verdicts, filled = np.full(shape[1], ABSENT, np.uint8), np.zeros(shape[1], bool)
        for summary, layout in found:
            judge.note(window, sample := judge.sampler.sample(summary, layout))
            simulated[sample.rows] = sample.simulated
            if (state := decode(summary.alerts)) is None:
                continue
            ours, theirs = judge.match(state, layout)
            verdicts[ours], filled[ours] = state.judged["verdict"][theirs], not state.live
            changed = window if may_differ(summary, state) else changed
            if state.live:
                level[ours] = 0
                for track in (track for track in state.tracks if track.alert and track.key in judge.line_of):
                    level[judge.line_of[track.key]] = LEVELS.index(track.level)
        if (at := window - first) >= 0:
            final[at] = judge.judge(window).judged
            # Nobody was told a filled-in window's verdict. That it was under is news only after a warning.
            calm = (final[at]["verdict"] == Verdict.UNDER.value) & (level == 0)
            told[at] = np.where(
                filled, np.where(calm, Verdict.UNDER.value, Verdict.UNDECIDED.value), verdicts
            )
            table.level[at], table.simulated[at] = level, simulated[judge.line_row]
            table.revised[at] = window < changed + judge.reach
        yield
    return table


def _spells(table: _Table, line: int, told: Ints, corrected: Bools) -> Iterator[tuple[int, int]]:
    """The runs to announce, each of one final verdict.

    A spell that was over is told whole, but for the windows in which an alert was open. A window is called
    undecided only to take back a correction.
    """
    final, level = table.final["verdict"][:, line].astype(int), table.level[:, line].astype(int)
    over = (final == Verdict.OVER.value) & ((level != _ALERT) | corrected) & (told != ABSENT)
    news = (final != told) & (told != ABSENT) & table.revised
    news &= over | (final == Verdict.UNDER.value) | ((final == Verdict.UNDECIDED.value) & corrected)
    if not news.any():
        return
    kind = np.where(over, 1, np.where(news, 2 + (final * 3 + told) * 3 + level, 0))
    edges = [0, *(np.flatnonzero(np.diff(kind)) + 1).tolist(), len(kind)]
    yield from ((start, stop) for start, stop in pairwise(edges) if news[start:stop].any())


def corrected_verdicts(
    judge: Judge, state: State, stored: Iterable[tuple[Summary, Layout]]
) -> dict[Key, tuple[Verdict, Known]]:
    """The verdicts that now differ from the state's.

    `judge` is a new one, with the state's rules and lines. `stored` are the windows within its `reach`.
    """
    for summary, layout in stored:
        judge.note(summary.window, judge.sampler.sample(summary, layout))
    now = judge.judge(state.window)
    return {
        key: (
            Verdict(now.judged["verdict"][line]),
            Known.of(state.window, now.judged[line], now.as_read[line]),
        )
        for key, line in judge.line_of.items()
        if now.judged["verdict"][line] != state.judged["verdict"][line]
    }
