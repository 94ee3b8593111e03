"""Decides one cell's alerts, a window at a time.

Everything here follows from committed summaries, so any replica can publish the next window. It never waits
for a window that it lacks: an alert told twice is better than one missed, and `merge` joins the tellings.
"""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace

from vicinal.alerts.history import History
from vicinal.alerts.judging.assessment import Assessment
from vicinal.alerts.judging.corrections import Reviewer, may_differ
from vicinal.alerts.judging.recent import Recent
from vicinal.alerts.judging.verdicts import Judge, lines_of, terms_of, windows_in
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, is_lasting, merge_into
from vicinal.alerts.state import (
    Alert,
    Key,
    Link,
    Phase,
    State,
    Track,
    decode,
    encode,
)
from vicinal.core.layout import Layout
from vicinal.core.rules import DEFAULT_RULES, Rule
from vicinal.core.timing import FOREVER, SPAN
from vicinal.results.block import Summary

MEMORY_S = 1800
"""Holds are counted over at least this long."""


class Evaluator:
    def __init__(
        self, layout: Layout, rules: Sequence[Rule] = DEFAULT_RULES, history: History | None = None
    ) -> None:
        """With a `history` it reads what it needs from there, and issues corrections."""
        self._layout, self._history = layout, history
        terms = tuple(terms_of(rule, layout) for rule in rules)
        self._judge = judge = Judge(
            layout, terms, lines_of(layout, terms, [rule.districts for rule in rules])
        )
        holds = (max(2 * rule.duration_s, 2 * rule.clear_s) for rule in rules)
        self._recent = Recent(judge, max(windows_in(layout, max([MEMORY_S, *holds])), LOOK_BACK_WINDOWS) + 2)
        self.reach = max(self._recent.length, judge.reach)
        """How many windows back it looks."""
        self._tracks: dict[Key, Track] = {}
        self._newest = -1
        """Of the live windows that were noted."""
        self._root: int | None = None
        """The oldest that needs none before it: its builder had missed nothing, or began the site."""
        self._serials: Mapping[int, int] = {}
        self._noted: dict[int, set[int]] = {}
        self._reviewer = Reviewer(judge, history, self._tracks) if history else None
        self._reviewed = -1
        self._is_warm = False

    def note(self, summary: Summary, layout: Layout | None = None) -> None:
        """Takes committed summaries in any order. Pass the `layout` of one that has another."""
        window, layout = summary.window, layout or self._layout
        edition = hash((summary.districts.version.tobytes(), summary.alerts))
        if edition in self._noted.setdefault(window, set()):
            return
        self._noted[window].add(edition)
        if len(self._noted) > 2 * self.reach:
            del self._noted[min(self._noted)]
        sample = self._judge.sampler.sample(summary, layout)
        self._judge.note(window, sample)
        self._recent.note_sample(window, sample, whole=not self._is_inherited(window))
        if (state := decode(summary.alerts)) is None:
            return
        ours, theirs = self._judge.match(state, layout)
        if self._history and self._is_inherited(window):
            since, lines = self._history.since, np.arange(len(self._judge.keys))[ours]
            stayed = np.array([since.get(self._judge.keys[line][1], 0) <= window for line in lines], bool)
            ours, theirs = lines[stayed], np.arange(len(state.judged))[theirs][stayed]
        marks = np.frombuffer(state.marks, np.uint8) if state.marks else np.zeros(len(state.judged), np.uint8)
        self._recent.note_verdicts(window, ours, state.judged[theirs], marks[theirs])
        if state.live:
            self._note_tracks(state)
        if self._reviewer:
            self._reviewer.note(state)
            if may_differ(summary, state):
                self._reviewer.touch(window, window, max(window, self._newest))

    def review(self) -> None:
        """Call it between windows. The first call reads the history, and later ones look for corrections."""
        if not self._is_warm:
            self._pull(self._newest + 1)
        elif self._reviewer and self._newest > self._reviewed:
            self._reviewed = self._newest
            self._pull(self._newest + 1)
            self._reviewer.work(self._newest, self._followed_from(self._newest + 1))

    def decide(self, summary: Summary) -> bytes:
        """The state for a block's first version, which may yet lose the vote."""
        window, judge = summary.window, self._judge
        if window > self._newest:
            self._pull(window + 1)
        now = Assessment(judge, self._recent, self._tracks, summary)
        as_read = now.judgement.as_read
        state = State(
            window,
            window > self._newest,
            judge.rules,
            now.judgement.judged.tobytes(),
            lines=judge.lines,
            marks=now.marks.tobytes(),
            as_read=b"" if np.isnan(as_read).all() else as_read.astype("<f4").tobytes(),
        )
        if not state.live:
            return encode(state)
        missed = self._missed(window)
        state = replace(state, founding=not (self._noted or (self._history and self._history.first_window)))
        tracks, records = dict(self._tracks), list[Link]()
        for track, record in now.advance(partial(self._series, window), missed):
            tracks[track.key] = track
            records += [record] if record else []
        self._recent.propose(window, now.judgement.judged["verdict"])
        if self._reviewer:
            records += () if missed else self._corrections(self._reviewer, window, tracks)
            announced = {(r.first, r.last) for link in records if not isinstance(r := link.record, Alert)}
            state = replace(
                state, unreviewed=tuple(s for s in self._reviewer.unreviewed if s not in announced)
            )
        kept = (
            track for _, track in sorted(tracks.items()) if track.phase != Phase.QUIET or is_lasting(track)
        )
        return encode(replace(state, tracks=tuple(kept), records=tuple(records), missed=missed > 0))

    def revised(self, previous: bytes) -> bytes:
        """The state for a revision. It changes only from format 1, whose corrected verdicts are now stale."""
        if (state := decode(previous)) is None or state.lines is not None:
            return previous
        return encode(replace(state, lines=lines_of(self._layout, state.rules), changes=()))

    def _is_inherited(self, window: int) -> bool:
        return self._history is not None and window < self._history.first_window

    def _missed(self, window: int) -> int:
        """How many of the windows that come just before it have not been noted."""
        history = self._history
        first = max(0 if self._root is None else self._root, window - LOOK_BACK_WINDOWS)
        return self._recent.lacks(first, window, history.since if history else {})

    def _series(self, window: int, district: str) -> str:
        """With the day in it, an id is not used again soon even if a track's past is lost."""
        history, day = self._history, self._layout.timing.start_s(window) // 86_400
        return f"{history.site_id} {history.since.get(district)} {day}" if history else str(day)

    def _note_tracks(self, state: State) -> None:
        window, history = state.window, self._history
        tracks: Sequence[Track] = state.tracks
        if history and self._is_inherited(window):
            tracks = [track for track in tracks if history.since.get(track.district, FOREVER) <= window]
        merge_into(self._tracks, tracks, newer=window > self._newest)
        self._newest = max(self._newest, window)
        if state.founding or not state.missed:
            self._root = window if self._root is None else min(self._root, window)

    def _followed_from(self, end: int) -> int:
        return max(0, end - self.reach) // SPAN * SPAN

    def _warm(self, history: History) -> None:
        if (newest := _newest_before(history, FOREVER)) is None:
            return
        self._serials = history.serials(self._followed_from(newest + 1), newest + 1)
        for summary, layout in history.summaries(newest + 1 - self.reach, newest + 1):
            self.note(summary, layout)
            if summary.window == newest and self._reviewer and (state := decode(summary.alerts)):
                for first, last in state.unreviewed:
                    self._reviewer.touch(first, last, newest)

    def _pull(self, end: int) -> None:
        """Notes what has reached the disk since the last look, and after a long gap what came before it."""
        if (history := self._history) is None:
            return
        if not self._is_warm:
            self._is_warm = True
            self._warm(history)
            end = max(end, self._newest + 1)
        known, first = self._serials, self._followed_from(end)
        self._serials = history.serials(first, end)
        wanted = [window for window, serial in self._serials.items() if known.get(window) != serial]
        if self._missed(end - 1):
            last = _newest_before(history, first)
            wanted += [last] if last is not None and last not in self._noted else []
        wanted.sort()
        for run in np.split(wanted, np.flatnonzero(np.diff(wanted) > 1) + 1) if wanted else ():
            for summary, layout in history.summaries(int(run[0]), int(run[-1]) + 1):
                self.note(summary, layout)

    def _corrections(self, reviewer: Reviewer, window: int, tracks: dict[Key, Track]) -> list[Link]:
        links = [Link(window, finding.after, finding.correction) for finding in reviewer.findings]
        for key in {(link.record.rule, link.record.district) for link in links}:
            tracks[key] = replace(tracks.get(key) or Track(*key), corrected_at=window)
        return links


def _newest_before(history: History, end: int) -> int | None:
    """`end` begins a span."""
    for span in sorted((span for span in history.digests() if span < end / SPAN), reverse=True):
        if serials := history.serials(span * SPAN, (span + 1) * SPAN):
            return max(serials)
    return None
