"""Decides one cell's alerts, a window at a time.

Everything here follows from committed summaries, so any replica can publish the next window. It never waits
for a window that it lacks: `merge` joins what the blocks tell.
"""

import dataclasses
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vicinal.alerts import lifecycle, merge, settling
from vicinal.alerts.gaps import GAPS_MAX, Gaps
from vicinal.alerts.history import History
from vicinal.alerts.judging.assessment import RECEDE_S, Assessment
from vicinal.alerts.judging.corrections import Finding
from vicinal.alerts.judging.drafts import Draft, Drafts
from vicinal.alerts.judging.ledger import Ledger
from vicinal.alerts.judging.recent import Recent, may_differ
from vicinal.alerts.judging.reviews import Reviews
from vicinal.alerts.judging.verdicts import Judge, index_of, terms_of, windows_in
from vicinal.alerts.lifecycle import Evidence
from vicinal.alerts.loader import Loader
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, SETTLE_S
from vicinal.alerts.retracted import Carrier
from vicinal.alerts.state import (
    EARLY_LEVEL,
    LOADED,
    Alert,
    Correction,
    Edition,
    Event,
    Gap,
    Key,
    Known,
    Link,
    Phase,
    State,
    Track,
    Trigger,
    Verdict,
    decode,
    encode,
)
from vicinal.alerts.stoppages import SILENCE_S
from vicinal.core import levels
from vicinal.core.arrays import Ints
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import DARK, DEFAULT_RULES, Rule
from vicinal.core.timing import DAY_S, FOREVER, SPAN
from vicinal.results.block import Summary

MEMORY_S = 1800
"""Holds are counted over at least this long."""
GROWTH_S = 10
"""How long a missed spell may wait for the windows beside it, so that it is told in one piece."""


class _Proposal(NamedTuple):
    """What a block that this replica has built says. A rival's, which may win, likely says the same."""

    verdicts: Ints
    openings: dict[Key, Trigger]
    epoch: int
    gaps: tuple[Gap, ...]


class Evaluator:
    def __init__(
        self, layout: Layout, rules: Sequence[Rule] = DEFAULT_RULES, history: History | None = None
    ) -> None:
        """Starts cold. With a `history` it reads what it needs from there, and issues corrections."""
        self._layout, self._history = layout, history
        terms = tuple(terms_of(rule, layout) for rule in rules)
        # With no disk to read hours from again, late data can reach only those that are still in memory.
        days = 0 if history else max((rule.days + 2 for rule in rules if rule.daily), default=0)
        index = index_of(layout, terms, [rule.districts for rule in rules])
        self._judge = judge = Judge(layout, terms, index, days * DAY_S // layout.timing.window_s)
        self._ledger = Ledger(judge, history) if len(judge.daily) else None
        holds = (max(2 * rule.duration_s, 2 * rule.clear_s) for rule in rules)
        self._settle = windows_in(layout, SETTLE_S)
        self._holds_endings = layout.timing.window_s <= settling.HOLD_S_MAX
        length = max(windows_in(layout, max([MEMORY_S, *holds])), LOOK_BACK_WINDOWS + self._settle) + 2
        self._recent = Recent(judge, length, history)
        self.reach = max(length, judge.reach)
        """How many windows back it looks."""
        self._life = 1 + windows_in(layout, min([RECEDE_S, *(rule.clear_s for rule in rules)]))
        """The fewest windows in which an alert can come and go."""
        self._gaps = Gaps(history) if history else None
        self._carrier = Carrier(history) if history else None
        self._merger = merge.Merger(self._settle, windows_in(layout, merge.LIVE_S))
        self._tracks = self._merger.tracks
        self._proposed: dict[int, _Proposal] = {}
        """What this replica has built, for live windows that it has not seen decided."""
        self._loader = Loader(history, self.reach) if history else None
        self._noted: dict[int, set[tuple[int, int]]] = {}
        """For each window, hashes of the versions and the state of each summary."""
        self._filled: dict[int, int] = {}
        """For each window that has lately been filled in, the newest live one at that time."""
        self._reviews = Reviews(self._recent, history, self._tracks) if history else None
        self._drafts = Drafts(judge, history) if history else None
        self._reviewed = -1
        self._predecessor: Evaluator | None = None
        self._is_warm = False
        self.age_s = 0.0
        """How long ago the window that is being decided closed."""
        self.review_until_s = math.inf
        """By the monotonic clock: when its block stops waiting for corrections."""

    @property
    def _newest(self) -> int:
        """The newest live window that was noted."""
        return self._merger.newest

    @property
    def _is_reading(self) -> bool:
        """Whether the longest averages still lack some of the history."""
        return bool(self._loader and self._loader.unread)

    @property
    def unreviewed(self) -> tuple[tuple[int, int], ...]:
        """As `State.unreviewed`, and the hours that daily rules have yet to read again."""
        hours = self._ledger.unread if self._ledger else ()
        return (*self._reviews.unreviewed, *hours) if self._reviews else ()

    @property
    def awaited(self) -> tuple[int, ...]:
        """As `Gaps.awaited`."""
        return tuple(self._gaps.awaited) if self._gaps else ()

    def still_to_review(self, editions: Iterable[Edition], done: Iterable[Edition]) -> list[Edition]:
        """Which of these, of earlier cells on other nodes, may owe a correction. The `done` owe none."""
        if not (self._reviews and self._history):
            return []
        reviewed, oldest = self._reviews.reviewed, (self._newest - self._history.lateness_windows) // SPAN
        for each in done:
            reviewed.add(*each)
        return [each for each in editions if each[0][1] >= oldest and not reviewed.has(*each)]

    def succeed(self, earlier: "Evaluator") -> None:
        """After an edit, takes over the reviews at its start, so that edits in a row cannot put them off."""
        self._predecessor = earlier if earlier._is_warm else earlier._predecessor
        earlier._predecessor = None

    def note(self, summary: Summary, layout: Layout | None = None) -> None:
        """Takes committed summaries in any order. Pass the `layout` of one that has another."""
        if summary.alerts != LOADED:
            self._note(summary, layout or self._layout, summary.window < self._newest)
        elif self._ledger:
            self._ledger.read_again(summary.window)

    def _note(self, summary: Summary, layout: Layout, behind: bool) -> None:
        window = summary.window
        edition = hash(summary.districts.version.tobytes()), hash(summary.alerts)
        if edition in self._noted.setdefault(window, set()):
            return
        is_new = not any(alerts == edition[1] for _, alerts in self._noted[window])
        self._noted[window].add(edition)
        if len(self._noted) > 2 * self.reach:
            del self._noted[min(self._noted)]
        if self._loader and (summary.districts.version == 1).all():
            self._loader.skip(window)
        self._recent.note(summary, layout, state := decode(summary.alerts))
        if self._ledger:
            self._ledger.note(window, state)
        if state is None:
            return
        if state.live and is_new:
            self._merger.add(state, self._inherited(state, layout))
        if self._reviews:
            self._call_for_reviews(self._reviews, summary, state, is_new, behind)

    def _call_for_reviews(
        self, reviews: Reviews, summary: Summary, state: State, is_new: bool, behind: bool
    ) -> None:
        window = state.window
        reviews.note(state)
        if state.behind:
            self._filled[window] = window + state.behind
        if is_new and self._history and 0 < self._history.first_window - window <= self._settle:
            for first, last in state.unreviewed:  # The cell that has ended can announce no more.
                reviews.touch(first, last, max(window, self._newest))
        for first, end in state.gaps if not self._is_warm else ():
            if end == window:  # The disk does not show which blocks came after later ones.
                reviews.touch(first, min(first + self._settle, end) - 1, window, urgent=True)
        out_of_turn = is_new and (behind or not state.is_checkpoint)
        untold = out_of_turn and (state.judged["verdict"] == Verdict.OVER.value).any()
        if untold or may_differ(summary, state):
            reviews.touch(window, window, max(window, self._newest), urgent=bool(untold))
        for each in state.early if is_new else ():
            reviews.touch(each.first, each.last, max(window, self._newest), urgent=True)

    def review(self, for_s: float = math.inf) -> None:
        """Works between windows. The first calls read the history, and later ones look for corrections."""
        if not self._is_warm:
            self._pull(self._newest + 1)
            self._search_gaps()
        elif self._is_reading:
            self.read_on()
        elif self._reviews and self._loader and self._newest > self._reviewed:
            self._reviewed = self._newest
            self._pull(self._newest + 1)
            self._search_gaps()
            # A span that is about to be left behind may be revised before the next look.
            followed_from = self._loader.followed_from(self._newest + 1 + self._settle)
            hours_are_read = not (self._ledger and self._ledger.is_behind)
            self._reviews.work(self._newest, followed_from, for_s, hours_are_read)
            if self._ledger:
                self._ledger.read_on(for_s)

    def decide(
        self,
        summary: Summary,
        trial: bool = False,
        draft: Draft | None = None,
        overloaded: bool = False,
        level: int = levels.NEWEST,
    ) -> bytes:
        """The state for a block's first version, which may yet lose the vote.

        In a `trial` the whole site is simulated, so no real alert goes on.
        """
        window, judge = summary.window, self._judge
        if window > self._newest + 1 - self._settle:
            self._pull(window + 1)
        since = max(self._merger.checkpoint, window - LOOK_BACK_WINDOWS)
        self._proposed = {
            at: its for at, its in self._proposed.items() if at > since and at not in self._noted
        }
        if window > self._newest:
            self._filled = {at: then for at, then in self._filled.items() if then >= since}
        proposed = {at: each.verdicts for at, each in self._proposed.items()}
        before, carried = self._with_retracted(window)
        now = Assessment(judge, self._recent, before, proposed, summary, trial, self._ledger)
        near = now.unopened(judge.excess(now.judgement.judged["mean"]) >= 0).any()
        lacking = self._recent.missed(window, judge.hold + judge.reach) if near else []
        if lacking and draft and self._drafts and self._drafts.fill(lacking, draft, overloaded):
            now = Assessment(judge, self._recent, before, proposed, summary, trial, self._ledger)
        as_read = now.judgement.as_read
        # A window that is built just after its successor may still be due, and so may raise an alert.
        live = window > max(self._merger.checkpoint, self._newest + 1 - self._settle)
        live &= not (self._carrier and self._carrier.was_told(window))
        state = State(
            window,
            live,
            judge.rules,
            now.judgement.judged.tobytes(),
            index=judge.index,
            marks=now.marks.tobytes(),
            as_read=b"" if np.isnan(as_read).all() else as_read.astype("<f4").tobytes(),
            behind=max(self._newest - window, 0),
        )
        if not state.live:
            return encode(self._with_early(summary, state, self._tracks, level), level)
        missed = window <= self._newest or self._missed(window)
        epoch, gaps = self._epoch(window)
        resumed = max([self._merger.resumed, epoch, *(end for _, end in gaps)])
        tracks, records = self._advanced(before, now, window, missed, epoch)
        records += carried
        for alert in () if missed else self._merger.left_out():
            key = alert.rule, alert.district
            track, twin = tracks.get(key) or Track(*key), self._tracks.get(key, Track(*key)).alert
            if track.alert and track.alert.id == alert.id:
                continue  # This window has raised it again, so it goes on.
            tracks[key], record = lifecycle.set_aside(track, alert, twin, window)
            records.append(record)
        if self._gaps and not missed:
            gaps = tuple(gap for gap in gaps if not self._gaps.join(gap, window, tracks, records))
        if self._reviews:
            if not missed:
                records += _announced(self._findings(self._reviews), window, tracks, apart=False)
            elif level >= 3:
                records += _announced(self._missed_hazards(self._reviews, window), window, tracks, apart=True)
            announced = {(r.first, r.last) for link in records if not isinstance(r := link.record, Alert)}
            unreviewed = tuple(run for run in self._reviews.unreviewed if run not in announced)
            state = replace(state, unreviewed=unreviewed, reviewed=self._reviews.reviewed.to_carry(window))
        kept = [
            each for _, each in sorted(tracks.items()) if each.phase != Phase.QUIET or merge.is_lasting(each)
        ]
        state = replace(state, tracks=tuple(kept), records=tuple(records), missed=missed)
        state = replace(state, hours=now.carried.hours, hour_suspects=now.carried.suspects)
        state = replace(state, epoch=epoch, gaps=gaps, resumed=resumed, holds_endings=self._holds_endings)
        triggers = ((each.key, each.trigger) for each in kept if each.trigger)
        openings = {key: trigger for key, trigger in triggers if trigger.step.event == Event.OPENED}
        self._proposed[window] = _Proposal(now.firm_verdicts(), openings, epoch, gaps)
        if missed:  # An ending that is not held may have been told, so its block is never void.
            void = self._merger.void(window, self._proposed) if self._holds_endings else None
            return encode(self._with_early(summary, replace(state, void=void), tracks, level), level)
        settled = (replace(each, trigger=None, version=0) for each in kept)
        return encode(replace(state, tracks=tuple(settled)), level)

    def revised(self, previous: bytes) -> bytes:
        """The state for a revision. It changes only from format 1, whose corrected verdicts are now stale."""
        if (state := decode(previous)) is None or state.index is not None:
            return previous
        return encode(replace(state, index=index_of(self._layout, state.rules), changes=()), levels.FIRST)

    def _with_retracted(self, window: int) -> tuple[Mapping[Key, Track], list[Link]]:
        if self._carrier is None or window <= self._newest:
            return self._tracks, []
        return self._carrier.carry(window, self._tracks, self._merger.checkpoint == window - 1)

    def _epoch(self, window: int) -> tuple[int, tuple[Gap, ...]]:
        """`State.epoch` and `State.gaps`, for a live block of that window."""
        epoch = max([self._merger.epoch, *(each.epoch for each in self._proposed.values())])
        gaps = {*self._merger.gaps, *(gap for each in self._proposed.values() for gap in each.gaps)}
        if (first := max([self._newest, *self._proposed]) + 1) < window:
            gaps.add((first, window))
        longest = sorted(gaps, key=lambda gap: (gap[1] - gap[0], gap))[-GAPS_MAX:] if self._gaps else ()
        if not first:  # A site's first builders should agree, and nothing ends before its first checkpoint.
            epoch = window - window % max(self._life, self._settle)
        elif window - first >= self._life or (
            not self._proposed and self._recent.lacks_all(window, self._life)
        ):
            epoch = window  # After a recut, the gap may be in the districts of only one earlier cell.
        return epoch, tuple(longest)

    def _advanced(
        self, earlier: Mapping[Key, Track], now: Assessment, window: int, missed: bool, epoch: int
    ) -> tuple[dict[Key, Track], list[Link]]:
        """The tracks one window on, and the alerts that end in it."""
        tracks = {key: _without_trigger(track) for key, track in earlier.items()}
        records: list[Link | None] = []
        for before, evidence in now.evidence():
            track = _without_trigger(before)
            if evidence and evidence.calls_for and self._is_dark_by_stoppage(track, window):
                evidence = dataclasses.replace(evidence, calls_for=None, pending=True)
            if not missed and lifecycle.is_withdrawn(track, evidence):
                track, record = lifecycle.close(track, Event.WITHDRAWN, Known(window))
                records.append(record)
            if evidence and self._needs_trigger(track, evidence, window, missed):
                trigger = evidence.trigger(self._salt(track.district), epoch)
                track = lifecycle.raised(track, self._agreed(track, trigger))
            elif evidence and not missed:
                track, record = lifecycle.reviewed(self._borne_out(track, window), evidence)
                records.append(record)
            tracks[track.key] = lifecycle.phased(track, evidence) if evidence else track
        return tracks, list(filter(None, records))

    def _is_dark_by_stoppage(self, track: Track, window: int) -> bool:
        """Whether its `dark` waits for one more window, as this is the first since the cell had stopped.

        The gateways had nobody to report to, and other nodes may have raised `dark` for that time.
        """
        stopped_s = self.age_s + (window - 1 - self._newest) * self._layout.timing.window_s
        return track.rule == DARK and track.phase == Phase.QUIET and stopped_s >= SILENCE_S

    def _needs_trigger(self, track: Track, evidence: Evidence, window: int, missed: bool) -> bool:
        """Whether the window needs a trigger. An open alert does too, if a missed block may have ended it."""
        if missed and window > self._newest:
            return evidence.calls_for is not None
        return lifecycle.is_raised_by(track, evidence.calls_for)

    def _agreed(self, track: Track, trigger: Trigger) -> Trigger:
        """The opening that this replica has already proposed, if any, so that either block may win first."""
        for window, proposal in self._proposed.items() if trigger.step.event == Event.OPENED else ():
            theirs = proposal.openings.get(track.key)
            if theirs and window != trigger.step.window and theirs.step.window > (track.closed_at or -1):
                return theirs
        return trigger

    def _borne_out(self, track: Track, window: int) -> Track:
        """An opening from a proposal that lost its vote moves to the next window that was over."""
        alert, series = track.alert, self._judge.series_of.get(track.key)
        if not (alert and alert.opening) or series is None or alert.raised_at < window - LOOK_BACK_WINDOWS:
            return track

        def verdict(at: int) -> int | None:
            told = self._recent.told(at)
            return int(told.verdicts[series]) if told else None

        if verdict(alert.raised_at) not in (Verdict.UNDER, Verdict.UNDECIDED):
            return track
        first = next((at for at in range(alert.raised_at, window) if verdict(at) == Verdict.OVER), None)
        if first is None or first > alert.steps[-1].window > alert.raised_at:
            return track
        opening = replace(alert.opening, known=Known.of(first, self._judge.judge(first).judged[series]))
        steps = tuple(opening if step.event == Event.OPENED else step for step in alert.steps)
        return replace(track, alert=replace(alert, steps=steps))

    def _missed(self, window: int) -> bool:
        """Whether a block for it would be no checkpoint.

        A new cell's first waits longer if it has inherited nothing of some district, or not all since the
        earlier cell's last checkpoint. A lack of only that cell's last windows is a gap like any other, since
        it may have died, unless an alert is open that those may have ended.

        Where endings are shown at once, one that this builder lacks may have been told. So it goes on without
        a window only after two more, which leaves that one at least a whole window in which to arrive.
        """
        begins = self._history.first_window if self._history else 0
        inheriting = 0 < begins <= window < begins + LOOK_BACK_WINDOWS
        lacks = self._recent.lacks
        founding = not begins and self._merger.checkpoint < 0
        needed = self._settle if self._holds_endings or founding else 2
        if inheriting and (
            self._recent.lacks_all(begins, LOOK_BACK_WINDOWS)
            or self._recent.lacks_among(window, LOOK_BACK_WINDOWS, self._merger.inherited_windows)
            or self._recent.lacks_among(
                window, LOOK_BACK_WINDOWS, self._merger.may_have_ended(begins, self._life)
            )
        ):
            return True
        return lacks(window, needed)

    def _salt(self, district: str) -> str:
        return f"{history.site_id} {history.since.get(district)}" if (history := self._history) else ""

    def _inherited(self, state: State, layout: Layout) -> list[str] | None:
        """The districts that the cell has from that state. None if the state is the cell's own."""
        if (history := self._history) is None or state.window >= history.first_window:
            return None
        names = {
            *(state.index or index_of(layout, state.rules)).districts,
            *(t.district for t in state.tracks),
        }
        return [name for name in sorted(names) if history.since.get(name, FOREVER) <= state.window]

    def _pull(self, end: int) -> None:
        """Notes what has reached the disk since the last look, and after a long gap what came before it."""
        if (loader := self._loader) is None:
            return
        newest = loader.newest()
        end = max(end, (newest or 0) + 1)  # A builder that has been away must see that it has been overtaken.
        if not self._is_warm and newest is not None:
            for summary, layout in loader.first_read(newest + 1):
                self.note(summary, layout)
                if summary.window == newest and self._reviews and (state := decode(summary.alerts)):
                    for first, last in state.unreviewed:
                        self._reviews.touch(first, last, newest)
            if self._reviews and (revised := loader.passed_over(newest + 1)):
                self._reviews.touch(min(revised), max(revised), newest)
            while loader.unread and self._merger.checkpoint < 0:
                self.read_on()
        self._is_warm = True
        for summary, layout in loader.changed(end):
            self.note(summary, layout)
        if self._predecessor:
            self._take_over(self._predecessor)
        if self._merger.checkpoint < end - self.reach or self._recent.lacks(end - 1, LOOK_BACK_WINDOWS):
            for state, layout in loader.older(end):
                self._merger.add(state, self._inherited(state, layout))
                self._recent.oldest = min(self._recent.oldest, state.window)

    def _take_over(self, earlier: "Evaluator") -> None:
        self._predecessor = None
        earlier._pull(self._newest + 1)
        if self._reviews and earlier._reviews and not earlier._is_reading and earlier.reach == self.reach:
            self._reviews.take_over(earlier._reviews)
            earlier._reviews = None

    def _search_gaps(self) -> None:
        for state in self._gaps.search(self._merger.gaps, self._newest) if self._gaps else ():
            self._merger.add(state, self._inherited(state, self._layout))

    def read_on(self, briefly: bool = False) -> bool:
        """Reads a step of the history that the longest averages lack. Returns whether more is left."""
        for summary, layout in self._loader.read_on(briefly) if self._loader else ():
            self._note(summary, layout, behind=False)
        return self._is_reading

    def _findings(self, reviews: Reviews) -> list[Finding]:
        unread = self._loader.unread if self._loader else range(0)
        return reviews.review_urgent(self._newest, unread.stop if unread else -FOREVER, self.review_until_s)

    def _with_early(self, summary: Summary, state: State, tracks: Mapping[Key, Track], level: int) -> State:
        """A filled-in block's state, with the hazards of its gap if it is the last of that to come."""
        if level < EARLY_LEVEL or not self._reviews or not 0 < state.behind <= LOOK_BACK_WINDOWS:
            return state
        self._pull(self._newest + 1)
        gap = self._gap_closed_by(state.window)
        told = (self._recent.told(window) for window in gap)
        verdicts = [state.judged["verdict"], *(each.verdicts for each in told if each)]
        if not gap or not any((each == Verdict.OVER.value).any() for each in verdicts):
            return state
        whole = dataclasses.replace(summary, alerts=encode(state))
        early = self._reviews.preview(whole, tracks, gap, self._newest, self.review_until_s)
        return replace(state, early=tuple(early))

    def _gap_closed_by(self, window: int) -> range:
        """The recent filled-in windows around this one, or none while one of them or a later one lacks."""

        def is_published_in_turn(at: int) -> bool:
            told = self._recent.told(at)
            return told is not None and at not in self._filled and not told.filled.any()

        newest, oldest = self._newest, self._newest - LOOK_BACK_WINDOWS
        first = max(filter(is_published_in_turn, range(oldest, window)), default=oldest) + 1
        end = min(filter(is_published_in_turn, range(window + 1, newest)), default=newest)
        lacks = self._recent.lacks(window, max(window - first, 0)) or self._recent.lacks(
            newest + 1, newest - window
        )
        return range(0) if lacks or self._recent.told(window) else range(min(first, window), end)

    def _missed_hazards(self, reviews: Reviews, window: int) -> list[Finding]:
        """The corrections that cannot wait for a checkpoint, which needs the rest of their gap filled in.

        The builder must have every block that may have told them, so that none is told twice. Those are
        the blocks since the last of a spell's windows came, wherever it began.
        """

        def has_all_after(earlier: int) -> bool:
            return not self._recent.lacks(window, min(window - 1 - earlier, LOOK_BACK_WINDOWS))

        def is_due(spell: Correction) -> bool:
            came = {at: self._filled.get(at, at) for at in range(spell.first, spell.last + 1)}
            gap = min(came.keys() & self._filled.keys(), default=spell.first)
            waits_since = min(then for at, then in came.items() if at >= gap)
            around = spell.last + 2 - spell.first + windows_in(self._layout, spell.terms.average_s)
            may_grow = self._recent.lacks(spell.last + 2, min(around, self._recent.length))
            can_wait = (window + 1 - waits_since) * self._layout.timing.window_s <= GROWTH_S
            return has_all_after(max(came.values())) and not (may_grow and can_wait)

        if window <= self._newest or not self._filled or not has_all_after(max(self._filled.values())):
            return []
        hazards = (each for each in self._findings(reviews) if each.correction.now == Verdict.OVER)
        return [each for each in hazards if is_due(each.correction)]


def _announced(findings: list[Finding], window: int, tracks: dict[Key, Track], apart: bool) -> list[Link]:
    """Links them to the tracks. Those that are `apart` stay listed whatever other blocks have linked."""
    before, links = dict(tracks), []
    for finding in findings:
        key = finding.correction.rule, finding.correction.district
        if (track := before.get(key) or Track(*key)).news == finding.after:
            forked = replace(track, correction_forks=(*track.correction_forks, window))
            tracks[key] = forked if apart else replace(track, corrected_at=window)
            links.append(Link(window, track.corrected_at, finding.correction))
    return links


def _without_trigger(track: Track) -> Track:
    return replace(track, trigger=None) if track.trigger else track
