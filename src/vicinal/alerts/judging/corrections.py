"""Finds what late data has changed, by running the rules again on the stored results.

A *review* judges a run of windows afresh, and compares each verdict with what has been told: the first
verdict, or a later correction. So the outcome does not depend on the order in which late data came, and
reviewing twice does no harm. Each window is judged by the rules that it was published under. Every replica
reviews, and the next live block announces what its builder found.

A hazard in missed windows does not wait for that. The block that closes their gap has it in `State.early`.
The live block then lists it under the same id, or takes back what has ceased to be true.
"""

import heapq
import math
import time
from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby, pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vicinal.alerts.history import History, Records, StoredRecords, linked
from vicinal.alerts.judging.recent import ABSENT, Recent
from vicinal.alerts.judging.verdicts import Judge, judge_of, windows_in
from vicinal.alerts.lifecycle import identity
from vicinal.alerts.state import (
    JUDGED,
    LEVELS,
    Alert,
    Correction,
    Event,
    Gap,
    Key,
    Known,
    Level,
    State,
    Terms,
    Track,
    Verdict,
    decode,
)
from vicinal.core.arrays import Bools, Ints
from vicinal.core.errors import Unavailable
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import FOREVER
from vicinal.results.block import Summary

SETTLE_S = 30
"""Windows are reviewed once no revision has come for them, or just before them, for this long,"""
WAIT_S_MAX = 600
"""or this long after the first."""
RUN_WINDOWS_MAX = 8640
STEP_WINDOWS = 180
"""How many are reviewed between two live windows."""
EARLY_MAX = 32
"""How many early corrections are remembered for each track."""
_ALERT = LEVELS.index(Level.ALERT)
_LEVEL_AFTER = {Event.WARNED: LEVELS.index(Level.WARNING), Event.OPENED: _ALERT}


@dataclass
class _Run:
    first: int
    last: int
    since: int
    latest: int
    """The newest window when its first and its latest revision were noticed."""
    urgent: bool = False
    """A window of it came out of turn with a hazard, which nobody may have been told of."""
    end: int = FOREVER
    """Windows from this one on are still being revised, so a spell that reaches it must wait."""
    tried: int = -1
    """The newest window when its review last lacked a record."""


@dataclass(frozen=True)
class Finding:
    correction: Correction
    after: frozenset[int]
    """The track's `news` when it was found."""
    urgent: bool
    """As its run was. If it is dropped untold, its windows are reviewed again at once."""


@dataclass(frozen=True)
class _Table:
    """A run of windows, judged afresh. The arrays are (windows, series)."""

    judge: Judge
    first: int
    final: NDArray[np.void]
    verdicts: Ints
    """As first published. `ABSENT` if there is none to correct."""
    filled: Bools
    simulated: Bools
    revised: Bools
    """(windows,): whether its average may have changed."""
    others: set[tuple[Terms, str]] = field(default_factory=set)
    """The rules and districts of its revised windows that the judge lacks."""


@dataclass(frozen=True)
class _Told:
    """What receivers have been told of one series, for each window of a table."""

    verdict: Ints
    level: Ints
    corrected: Bools
    sent: Bools
    """Whether such a correction was also sent."""

    def awaits_listing(self, spell: slice) -> bool:
        """Whether some of these windows have no correction, and the others' call them over."""
        corrected = self.corrected[spell]
        return not corrected.all() and bool((self.verdict[spell][corrected] == Verdict.OVER.value).all())


class Reviewer:
    def __init__(
        self,
        recent: Recent,
        history: History,
        tracks: Mapping[Key, Track],
        averages_s: range,
        unlinked: Iterable[Correction] = (),
    ) -> None:
        """Reviews the rules with these averages. The evaluator keeps `recent` and `tracks` up to date.

        The `unlinked` were told, in this order, after all that blocks hold.
        """
        self._unlinked: dict[Key, list[Correction]] = {}
        for each in unlinked:
            self._unlinked.setdefault((each.rule, each.district), []).append(each)
        self._history, self._averages_s = history, averages_s
        self._early: dict[Key, list[Correction]] = {}
        self._unpublished: list[tuple[Summary, Layout]] = []
        self._retracted: dict[Key, list[tuple[Gap, Verdict]]] = {}
        for key, windows, verdict in (run for each in history.retracted() for run in each.verdicts):
            self._retracted.setdefault(key, []).append((windows, verdict))
        self.follow(recent, tracks)
        self._settle, self._wait_max = (windows_in(recent.judge.layout, s) for s in (SETTLE_S, WAIT_S_MAX))
        self._runs: list[_Run] = []
        self._under_way: tuple[_Run, Iterator[None]] | None = None
        self._disturbed = FOREVER
        """The first window that has been revised since the review that is under way began."""
        self._touched: dict[int, int] = {}
        """For each window that was revised lately, the newest window at that time."""
        self._urgent: set[tuple[int, int]] = set()
        """The first and last window of each recent urgent run, before it was joined to others."""
        self.findings: list[Finding] = []

    def follow(self, recent: Recent, tracks: Mapping[Key, Track]) -> None:
        """Goes by this evaluator's. A review that is under way keeps the judge with which it began."""
        self._recent, self._tracks = recent, tracks
        self._judge = judge_of(
            recent.judge.layout, (key for key in recent.judge.keys if self._reviews(key[0]))
        )

    @property
    def unreviewed(self) -> tuple[tuple[int, int], ...]:
        """The runs that await review or telling. The next block carries them, so they outlast a restart."""
        runs = [*self._runs, self._under_way[0]] if self._under_way else self._runs
        spans = {(run.first, run.last) for run in runs}
        return tuple(sorted(spans | {(f.correction.first, f.correction.last) for f in self.findings}))

    def touch(self, first: int, last: int, now: int, urgent: bool = False) -> None:
        """Has these windows reviewed, once they have settled or else at once."""
        self._touched[first], self._disturbed = now, min(self._disturbed, first)
        self._add(_Run(first, last, now, now, urgent), now)

    def _add(self, run: _Run, now: int) -> None:
        """Joins it to the runs near it, but for those that are set for a later time."""
        first, last, near = run.first, run.last, self._judge.span + 1
        if run.urgent:
            self._urgent = {span for span in (*self._urgent, (first, last)) if self._is_at_hand(span[0], now)}
        begun = [each for each in self._runs if each.since <= now and each.end == FOREVER]
        for other in [each for each in begun if each.first - near <= last and first <= each.last + near]:
            self._runs.remove(other)
            run.first, run.last = min(run.first, other.first), max(run.last, other.last)
            run.since, run.latest = min(run.since, other.since), max(run.latest, other.latest)
            run.urgent |= other.urgent
        self._runs.append(run)

    def split_settled(self, newest: int) -> None:
        """Late data that keeps trickling in for the newest windows must not hold up the older ones."""
        self._touched = {window: at for window, at in self._touched.items() if newest - at < self._settle}
        waiting = (run for run in self._runs if run.since <= newest and not run.urgent)
        for run in [run for run in waiting if not self._is_due(run, newest)]:
            end = min((window for window in self._touched if run.first <= window <= run.last), default=-1)
            if end > run.first:
                self._runs.append(_Run(run.first, end - 1, run.since, newest - self._settle, end=end))
                run.first, run.since = end, newest - self._settle

    def _is_due(self, run: _Run, newest: int) -> bool:
        at_once = run.urgent and run.tried < newest
        return at_once or newest - run.latest >= self._settle or newest - run.since >= self._wait_max

    def review_urgent(self, newest: int, read_from: int, until_s: float) -> bool:
        """Reviews the urgent runs that need nothing from the disk, for a block that is about to be built.

        Of a run that is longer or is under way, it reviews only the urgent part, and the rest takes its time.
        The windows before `read_from` have yet to be read. Returns False if the monotonic clock passed
        `until_s` first. The runs are then left to `work`.
        """

        def finishes(run: _Run) -> bool:
            return all(time.monotonic() <= until_s for _ in self._review(run, newest))

        def is_at_hand(first: int) -> bool:
            return (
                self._is_at_hand(first, newest) and first - self._judge.hold - self._judge.reach >= read_from
            )

        slow = [run for run in self._runs if not is_at_hand(run.first)]
        slow += [self._under_way[0]] if self._under_way else []
        spans, self._urgent = [span for span in self._urgent if is_at_hand(span[0])], set()
        ends = [at for span in spans for at in span if any(run.first <= at <= run.last for run in slow)]
        if ends and not finishes(_Run(min(ends), max(ends), newest, newest, urgent=True)):
            return False
        for run in [run for run in self._runs if run.urgent]:
            if run in self._runs and is_at_hand(run.first):
                self._runs.remove(run)
                if not finishes(run):
                    self._runs.append(run)
                    return False
        return True

    def note(self, state: State) -> None:
        """Drops the findings that have been announced, and reviews again those that others may overlap."""
        self._note_early(state)
        announced = {link.record.id for link in state.records}
        for finding in [each for each in self.findings if self._news(each.correction) != each.after]:
            self.findings.remove(finding)
            if finding.correction.id not in announced:
                self.touch(finding.correction.first, finding.correction.last, state.window, finding.urgent)

    def _note_early(self, state: State) -> None:
        for each in state.early:
            if each not in (known := self._early.get(key := (each.rule, each.district), [])):
                self._early[key] = [*known, each][-EARLY_MAX:]

    def preview(
        self, summary: Summary, first: int, last: int, newest: int, until_s: float
    ) -> list[Correction]:
        """The hazards in these windows that nobody has been told of, if `summary` joins those on the disk.

        It is for a reviewer that has no other use. There are none if the monotonic clock passes `until_s`.
        """
        self._unpublished = [(summary, self._judge.layout)]
        if any(time.monotonic() > until_s for _ in self._review(_Run(first, last, newest, newest), newest)):
            return []
        found = (each.correction for each in self.findings if each.correction.now == Verdict.OVER)
        hazards = (each for each in found if each.first <= last and first <= each.last)
        records = StoredRecords(self._history)
        return [each for each in hazards if self._is_fresh(each, records)]

    def _is_fresh(self, hazard: Correction, records: Records) -> bool:
        """Whether no correction has said otherwise. A review could not tell which of the two came last."""
        track = self._tracks.get(key := (hazard.rule, hazard.district)) or Track(*key)
        earlier = linked(key, track.correction_heads, Correction, hazard.first, records)
        with suppress(Unavailable):
            return all(each.now == Verdict.OVER or not each.overlaps(hazard) for each in earlier)
        return False

    def work(self, newest: int, until_s: float = math.inf) -> None:
        """Does a bounded share, and less if the monotonic clock passes `until_s`."""
        budget = STEP_WINDOWS
        while budget > 0 and (self._under_way or self._begin(newest)):
            assert self._under_way is not None
            for _ in self._under_way[1]:
                if not (budget := budget - 1) or time.monotonic() > until_s:
                    return
            self._under_way, budget = None, budget - 1

    def review_past(self, windows: Iterable[int], end: int) -> list[Correction]:
        """Reviews these windows at once, in a cell that has no block from `end` on and will have none."""
        for window in sorted(windows):
            self.touch(window, window, end)
        while self._runs or self._under_way:
            for run in self._runs:
                run.since = run.latest = end - self._wait_max
            self.work(end)
        return [each.correction for each in self.findings]

    def _begin(self, newest: int) -> bool:
        due = [run for run in self._runs if self._is_due(run, newest)]
        if not due:
            return False
        run = max(due, key=lambda run: run.last)
        self._runs.remove(run)
        if run.last - run.first >= RUN_WINDOWS_MAX:
            self._runs.append(_Run(run.first, run.last - RUN_WINDOWS_MAX, run.since, run.latest))
            run.first = run.last - RUN_WINDOWS_MAX + 1
        self._under_way, self._disturbed = (run, self._review(run, newest, resumable=True)), FOREVER
        return True

    def _review(self, run: _Run, newest: int, resumable: bool = False) -> Iterator[None]:
        """Yields after each window. A spell may reach a hold time past those that changed."""
        if run.urgent:
            self._widen(run, newest)
        table, end = yield from self._table(self._judge, run, newest)
        if table.others:
            keys = [*self._judge.keys, *sorted(table.others, key=repr)]
            table, end = yield from self._table(judge_of(self._judge.layout, keys), run, newest)
        tables, first, left = [table], table.first, set(table.others)
        for layout in self._layouts(run) if left else ():  # An edit has removed a district or its kind.
            if (judge := judge_of(layout, sorted(left, key=repr))).keys:
                table, its_end = yield from self._table(judge, run, newest)
                tables, first, end = [*tables, table], min(first, table.first), max(end, its_end)
                left = {key for key in left if (key[0].name, key[1]) not in judge.series_of}
        if resumable and self._disturbed < end:  # What it judged from there on is out of date.
            run.end = end = max(self._disturbed, first)
            if run.last >= end:
                self._add(_Run(max(run.first, end), run.last, newest, newest, run.urgent), newest)
        for finding in [f for f in self.findings if f.correction.first < end and first <= f.correction.last]:
            self.findings.remove(finding)
            whole = first <= finding.correction.first <= finding.correction.last < end
            if not whole or (finding.urgent and not run.urgent):
                urgent = run.urgent or finding.urgent
                self.touch(finding.correction.first, finding.correction.last, newest, urgent)
        for each in tables:
            self._find(each, self._candidates(each), run, newest)
        self._follow_up(run, newest)

    def _layouts(self, run: _Run) -> list[Layout]:
        return list(dict.fromkeys(layout for _, layout in self._history.summaries(run.first, run.last + 1)))

    def _widen(self, run: _Run, newest: int) -> None:
        """Takes in the recent findings that its review would cut, so that one block tells a whole spell."""
        hold, reach = self._judge.hold, self._judge.reach
        found = [f.correction for f in self.findings if self._is_at_hand(f.correction.first, newest)]
        while cut := [
            each
            for each in found
            if each.first < run.last + reach + hold and run.first - hold <= each.last
            if each.first < run.first or run.last < each.last
        ]:
            run.first = min(run.first, *(each.first for each in cut))
            run.last = max(run.last, *(each.last for each in cut))

    def _table(self, judge: Judge, run: _Run, newest: int) -> Generator[None, None, tuple[_Table, int]]:
        """The windows that the run bears on, and their end."""
        end = max(run.first + 1, min(run.last + judge.reach + judge.hold, newest + 1, run.end))
        # Most late data changes nothing, and then the windows before it need not be judged.
        if judge is self._judge and self._remembers(run.first, newest):
            table = yield from self._judged_afresh(judge, run.first, end, newest)
            if table.others or not self._candidates(table):
                return table, end
        return (yield from self._judged_afresh(judge, run.first - judge.hold, end, newest)), end

    def _find(self, table: _Table, chosen: list[int], run: _Run, newest: int) -> None:
        judge, first = table.judge, table.first
        records = StoredRecords(self._history, patient=newest - run.since < self._wait_max)
        for series in chosen:
            terms, district = judge.keys[series]
            track = self._tracks.get((terms.name, district)) or Track(terms.name, district)
            early = [each for each in self._early.get(track.key, ()) if each.terms.question == terms.question]
            try:
                known = self._retracted.get(track.key, ()), self._unlinked.get(track.key, ())
                told = _told(table, series, terms, track, records, *known, early)
            except Unavailable:
                self._add(_Run(run.first, run.last, run.since, newest, run.urgent, tried=newest), newest)
                continue
            for spell in _spells(table, series, told, windows_in(judge.layout, terms.duration_s)):
                if first + spell.stop < run.end:
                    correction = self._correction(table, series, spell, told, track)
                    if correction.now == Verdict.OVER and told.awaits_listing(spell):
                        same = (e for e in early if (e.first, e.last) == (correction.first, correction.last))
                        correction = next(same, correction)
                    self.findings.append(Finding(correction, track.news, run.urgent))
                elif first + spell.start < run.end:
                    rest = _Run(
                        first + spell.start, run.end - 1, run.since, newest - self._settle, run.urgent
                    )
                    self._add(rest, newest)

    def _follow_up(self, run: _Run, newest: int) -> None:
        """A spell that reaches the present may go on until its alert opens, so it is looked at again then."""
        later = [(run.first, run.last)] if run.last > newest else []
        for each in (finding.correction for finding in self.findings):
            if each.now == Verdict.OVER and each.last == newest:
                later.append((each.first, newest + windows_in(self._judge.layout, each.terms.duration_s)))
        for last in {last for _, last in later}:
            first = min(first for first, its in later if its == last)
            self._runs.append(_Run(first, last, last, last - self._settle))

    def _is_at_hand(self, first: int, newest: int) -> bool:
        """Whether a run from this window on can be reviewed from memory."""
        return self._remembers(first - self._judge.hold, newest)

    def _remembers(self, window: int, newest: int) -> bool:
        return self._recent.judge.remembers(window) and window > newest + 1 - self._recent.length

    def _judged_afresh(self, like: Judge, first: int, end: int, newest: int) -> Generator[None, None, _Table]:
        """Judges windows again: from memory if they are recent, and otherwise from the disk."""
        recent = self._recent
        windows: Iterable[int] = range(max(first - like.reach, newest - recent.length), end)
        if not (remembered := like is self._judge and self._remembers(first, newest)):
            recent = Recent(Judge(like.layout, like.rules, like.index), 1, self._history)
            windows = self._read_into(recent, first - like.reach, end)
        shape, changed = (end - first, len(recent.judge.keys)), -1
        flags = np.zeros(shape, bool), np.zeros(shape, bool), np.zeros(shape[0], bool)
        table = _Table(recent.judge, first, np.zeros(shape, JUDGED), np.full(shape, ABSENT, np.uint8), *flags)
        for window in windows:
            if told := recent.told(window):
                changed = window if told.changed else changed
                if (at := window - first) >= 0:
                    table.final[at] = recent.judge.judge(window).judged
                    table.revised[at] = window < changed + like.reach
                    table.verdicts[at], table.filled[at], table.simulated[at] = told[:3]
                    others = told.others if table.revised[at] else ()
                    table.others.update(key for key in others if self._is_ours(*key))
            if window >= first or not remembered:
                yield
        return table

    def _read_into(self, recent: Recent, first: int, end: int) -> Iterator[int]:
        """Yields each window once all its summaries have been noted."""
        unpublished = (each for each in self._unpublished if first <= _window_of(each) < end)
        stored = heapq.merge(self._history.summaries(first, end), unpublished, key=_window_of)
        for window, found in groupby(stored, _window_of):
            for summary, layout in found:
                recent.note(summary, layout, state := decode(summary.alerts))
                if state:
                    self._note_early(state)
            yield window

    def _is_ours(self, terms: Terms, district: str) -> bool:
        return self._reviews(terms) and district in self._history.since

    def _reviews(self, terms: Terms) -> bool:
        """Late data changes a daily rule's present verdict instead."""
        return terms.average_s in self._averages_s and not terms.is_daily

    def _candidates(self, table: _Table) -> list[int]:
        """The series that may have something to announce."""
        final, judged = table.final["verdict"], table.verdicts != ABSENT
        expected = np.where(table.filled, Verdict.UNDER.value, table.verdicts)
        chosen, over = (judged & (final != expected)).any(0), (judged & (final == Verdict.OVER.value)).any(0)
        for series, (terms, district) in enumerate(table.judge.keys):
            if not self._reviews(terms):
                chosen[series] = over[series] = False
            elif (terms.name, district) in self._unlinked or self._has_early((terms.name, district), table):
                chosen[series] = True
            elif track := self._tracks.get((terms.name, district)):
                raised = table.filled.any() and (track.alert or track.last_ending >= table.first)
                chosen[series] |= bool(raised) or (track.last_correction or -1) >= table.first
                over[series] &= not (
                    track.alert and track.alert.opening and track.alert.raised_at <= table.first
                )
        return list(np.flatnonzero(chosen | over).tolist())

    def _has_early(self, key: Key, table: _Table) -> bool:
        end = table.first + len(table.final)
        return any(each.first < end and table.first <= each.last for each in self._early.get(key, ()))

    def _correction(self, table: _Table, series: int, spell: slice, told: _Told, track: Track) -> Correction:
        terms, final = table.judge.keys[series][0], table.final[spell, series]
        now, level = Verdict(final["verdict"][0]), LEVELS[told.level[spell].max()]
        was = Verdict(told.verdict[spell].min() if now == Verdict.OVER else told.verdict[spell].max())
        first, last = table.first + spell.start, table.first + spell.stop - 1
        furthest = int(np.nan_to_num(np.abs(final["mean"] - terms.threshold)).argmax())
        earlier = (e.id for e in self._unlinked.get(track.key, ()) if e.first <= last and first <= e.last)
        name = identity("correction", *track.key, now, first, last, track.last_correction, *earlier)
        known, simulated = Known.of(first + furthest, final[furthest]), table.simulated[spell, series].any()
        was = Verdict.OVER if level == Level.ALERT else Verdict.UNDECIDED if was == now else was
        correction = Correction(name, *track.key, terms, was, now, first, last, known, level, bool(simulated))
        return replace(correction, supersedes=bool(told.sent[spell].any()))

    def _news(self, correction: Correction) -> frozenset[int]:
        track = self._tracks.get((correction.rule, correction.district))
        return track.news if track else frozenset()


def _told(
    table: _Table,
    series: int,
    terms: Terms,
    track: Track,
    records: Records,
    retracted: Iterable[tuple[Gap, Verdict]],
    unlinked: Iterable[Correction],
    early: Iterable[Correction],
) -> _Told:
    """Works out what has been told, from the first verdicts and the track's alerts and corrections.

    What an `early` one told counts only where it must be taken back, since the rest has yet to be listed.
    """
    first, verdict = table.first, table.verdicts[:, series].copy()
    level, (corrected, sent) = np.zeros(len(verdict), int), np.zeros((2, len(verdict)), bool)
    ended = linked(track.key, track.ending_heads, Alert, first, records)
    for alert in (*ended, *filter(None, [track.alert])):
        end = None if alert.is_open else max(alert.steps[-1].known.window - first, 0)
        for step in (step for step in alert.steps if step.event in _LEVEL_AFTER):
            stood = slice(max(step.window - first, 0), end)
            level[stood] = np.maximum(level[stood], _LEVEL_AFTER[step.event])
    # Nobody was told a filled-in window's verdict. That it was under is news only after a warning.
    filled, calm = (
        table.filled[:, series],
        (table.final["verdict"][:, series] == Verdict.UNDER.value) & (level == 0),
    )
    verdict[filled] = np.where(calm, Verdict.UNDER.value, Verdict.UNDECIDED.value)[filled]
    for (start, stop), told in retracted:  # Unless it takes the place of a live block.
        windows = slice(max(start - first, 0), max(stop - first, 0))
        verdict[windows][filled[windows]] = told
    carried = list(linked(track.key, track.correction_heads, Correction, first, records))
    for earlier in (*reversed(carried), *unlinked):
        if earlier.terms.question == terms.question:
            windows = slice(max(earlier.first - first, 0), max(earlier.last + 1 - first, 0))
            verdict[windows] = np.where(verdict[windows] == ABSENT, ABSENT, earlier.now)
            corrected[windows], sent[windows] = True, earlier.is_news
    at = first + np.arange(len(verdict))
    untrue = ~corrected & (verdict != ABSENT) & (table.final["verdict"][:, series] != Verdict.OVER.value)
    for hazard in early:
        within = untrue & (hazard.first <= at) & (at <= hazard.last)
        verdict[within], corrected[within], sent[within] = Verdict.OVER, True, True
    return _Told(verdict, level, corrected, sent)


def _window_of(stored: tuple[Summary, Layout]) -> int:
    return stored[0].window


def _spells(table: _Table, series: int, told: _Told, hold: int) -> Iterator[slice]:
    """The runs to announce, each of one final verdict.

    A spell that was over is told whole, but for the windows in which an alert was open. A window is called
    undecided only to take back a correction.
    """
    final, verdict, level = (
        table.final["verdict"][:, series].astype(int),
        told.verdict.astype(int),
        told.level,
    )
    judged, was_over = verdict != ABSENT, final == Verdict.OVER.value
    over = was_over & ((level != _ALERT) | told.corrected) & judged
    news = (final != verdict) & judged & table.revised
    news &= over | (final == Verdict.UNDER.value) | ((final == Verdict.UNDECIDED.value) & told.corrected)
    # A block that was decided too late to count had the right verdict, and yet its alert was never told.
    news |= over & ~told.corrected & (np.convolve(was_over & judged, np.ones(hold))[: len(over)] == hold)
    kind = np.where(over, 1, np.where(news, 2 + (final * 3 + verdict) * 3 + level, 0))
    kind = 2 * kind + table.simulated[:, series]
    edges = [0, *(np.flatnonzero(np.diff(kind)) + 1).tolist(), len(kind)]
    yield from (slice(start, stop) for start, stop in pairwise(edges) if news[start:stop].any())


def corrected_verdicts(judge: Judge, state: State) -> dict[Key, tuple[Verdict, Known]]:
    """The verdicts that now differ from the state's. `judge` has its rules, and the stored windows."""
    now = judge.judge(state.window)
    return {
        key: (
            Verdict(now.judged["verdict"][series]),
            Known.of(state.window, now.judged[series], now.as_read[series]),
        )
        for key, series in judge.series_of.items()
        if now.judged["verdict"][series] != state.judged["verdict"][series] and series not in judge.daily
    }
