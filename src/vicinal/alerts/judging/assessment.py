"""One window's verdicts, set beside those before it: what they mean for each track."""

from collections.abc import Iterator, Mapping
from functools import cached_property, partial

import numpy as np

from vicinal.alerts.judging.ledger import Carried, Ledger
from vicinal.alerts.judging.recent import ABSENT, MISSING, Recent
from vicinal.alerts.judging.samples import SIMULATED
from vicinal.alerts.judging.suspects import SuspectSensors
from vicinal.alerts.judging.verdicts import Judge, windows_in
from vicinal.alerts.judging.watches import Watch
from vicinal.alerts.lifecycle import Evidence
from vicinal.alerts.state import Event, Key, Known, Level, Mark, Phase, Track, Verdict, notice_rule
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.settings.rules import DARK
from vicinal.results.block import Summary

RECEDE_S = 60
"""How long a warning or a notice must be unfounded, and data be back, to say so."""
HEARD_MIN = 0.5
"""A share of a district's readings in one window."""
JUDGED_AGAIN_MAX = 200
"""Windows, for each that is decided."""
RELAPSE_S = 1800
"""A warning that comes this soon after the last one ended must be unfounded for the rule's `clear_s`."""


class Assessment:
    def __init__(
        self,
        judge: Judge,
        recent: Recent,
        tracks: Mapping[Key, Track],
        proposed: Mapping[int, Ints],
        summary: Summary,
        trial: bool,
        ledger: Ledger | None,
    ) -> None:
        """`proposed` are the `firm_verdicts` of undecided windows that this replica has built."""
        self._proposed, self._trial = proposed, trial
        self._judge, self._recent, self._tracks, self._window = judge, recent, tracks, summary.window
        self._sample = sample = judge.sampler.sample(summary, judge.layout)
        self._simulated = sample.terms[judge.sources, SIMULATED].max(0) > 0
        self._suspects = SuspectSensors(summary, judge.layout)
        self._visible = recent.visibility(summary.window, sample)
        self._recede, self._relapse = windows_in(judge.layout, RECEDE_S), windows_in(judge.layout, RELAPSE_S)
        self._off, days = judge.off(summary.window), None
        self.carried = Carried()
        if ledger:
            hours = ledger.hours_for(summary.window, sample)
            days = ledger.spans(summary.window, hours, self._simulated[judge.daily], sample.muted)
            self.carried = ledger.to_carry(summary.window, hours)
        self.judgement = judge.judge(summary.window, sample, days)
        self.marks = self._marks(judge.unshown(summary, self.judgement))

    def evidence(self) -> Iterator[tuple[Track, Evidence | None]]:
        """For each track that is raised, or nearly so. None if its rule or district is not watched now."""
        judge, judged = self._judge, self.judgement.judged
        raised = (judged["verdict"] == Verdict.OVER.value) | (judged["probability"] >= judge.chance)
        keys = {key for key, track in self._tracks.items() if track.alert or track.phase != Phase.QUIET}
        keys |= {
            (judge.keys[series][0].name, judge.keys[series][1]) for series in np.flatnonzero(raised).tolist()
        }
        keys |= {
            (DARK, judge.sampler.districts[place]) for place in np.flatnonzero(self._visible.dark).tolist()
        }
        keys |= {
            self._notice_key(series) for series in np.flatnonzero(self.marks & Mark.SUSPECT.value).tolist()
        }
        for key in sorted(keys):
            track = self._tracks.get(key) or Track(*key)
            if (series := judge.series_of.get(key)) is not None:
                yield track, None if self._off[series] else self._fit_for(track, self._hazard(track, series))
            elif key[0] == DARK and key[1] in judge.sampler.districts:
                yield track, self._fit_for(track, self._darkness(track))
            elif key in self._notice_series:
                notice = self._notice(track, self._notice_series[key])
                yield track, notice and self._fit_for(track, notice)
            else:
                yield track, None

    def _fit_for(self, track: Track, now: Evidence) -> Evidence:
        """To a real alert, made-up readings are no readings."""
        if now.simulated and track.alert and not track.alert.simulated and not self._trial:
            return Evidence(now.terms, partial(Known, self._window), False, lacking=now.terms is not None)
        return now

    def firm_verdicts(self) -> Ints:
        """`MISSING` where a replica that has heard more of the window may well judge it otherwise."""
        verdict = self.judgement.judged["verdict"]
        heard = self._sample.observed[self._recent.series_district] >= HEARD_MIN
        return np.where(heard & ~self._simulated & (verdict != Verdict.UNDECIDED.value), verdict, MISSING)

    def _marks(self, unshown: Floats) -> Ints:
        """This alone decides that a hazard is gone. A rule that is off raises nothing, but is no clearer."""
        judge, judgement = self._judge, self.judgement
        mean = judgement.judged["mean"]
        lacking = self._visible.lacking | np.isnan(mean)
        unvouched = (unshown > 0) & ~(judgement.leeway > 0)
        clear = (judgement.leeway + unshown > 0) & ~lacking
        worst = judgement.worst - judge.side * np.where(unvouched, unshown, 0)
        suspect = judgement.disputed.copy()
        for series in np.flatnonzero((judge.excess(judgement.as_read) >= 0) & np.isnan(mean)).tolist():
            suspect[series] = self._over_if_believed(series, judgement.as_read[series], -1)
        for series in np.flatnonzero(np.isnan(mean) & ~suspect).tolist() if self._suspects else ():
            # With no value to refute them, a notice lasts while its suspects lean toward the hazard.
            told = self._tracks.get(self._notice_key(series))
            if told and told.alert and told.alert.terms == judge.keys[series][0]:
                suspect[series] = self._over_if_believed(series, judge.threshold[series], -1)
        for key, track in self._tracks.items() if self._suspects else ():
            if (
                track.alert
                and track.alert.opening
                and (at := judge.series_of.get(key)) is not None
                and clear[at]
            ):
                clear[at] = not self._over_if_believed(at, worst[at], track.alert.opening.known.window)
                suspect[at] |= not clear[at]
        unlikely = ~(judgement.judged["probability"] >= judge.chance) & ~np.isnan(mean)
        flags = (
            (Mark.CLEAR, clear & ~unvouched),
            (Mark.CALM, clear & unvouched),
            (Mark.UNLIKELY, np.where(self._off, judge.excess(mean) < 0, unlikely)),
            (Mark.SUSPECT, suspect & ~self._off),
            (Mark.LACKING, lacking),
            (Mark.SIMULATED, self._simulated),
            (Mark.GAPPED, judgement.gapped),
            (Mark.OFF, self._off),
        )
        return np.asarray(sum(mark.value * each for mark, each in flags), np.uint8)

    def _over_if_believed(self, series: int, value: float, after: int) -> bool:
        believed = self._suspects.believing(self._watch(series), value, after)
        return believed is not None and bool(self._judge.excess(np.array(believed), series) >= 0)

    @cached_property
    def _past(self) -> tuple[Ints, Ints]:
        """Verdicts and marks, (windows, series), from this window back. Real and made-up ones do not mix."""
        verdicts, marks = self._recent.before(self._window, self._proposed)
        other = ((marks & Mark.SIMULATED.value > 0) != self._simulated) & (verdicts <= Verdict.OVER.value)
        verdicts[other], marks[other] = Verdict.UNDECIDED.value, Mark.LACKING.value
        self._judge_gaps_again(verdicts, marks)
        return np.vstack([self.judgement.judged["verdict"], verdicts]), np.vstack([self.marks, marks])

    def unopened(self, chosen: Bools) -> Bools:
        """Those of the `chosen` series that have no alert open."""
        chosen = chosen.copy()
        for key in (key for key, track in self._tracks.items() if track.level == Level.ALERT):
            chosen[self._judge.series_of.get(key, slice(0))] = False
        return chosen

    def _judge_gaps_again(self, verdicts: Ints, marks: Ints) -> None:
        """In a hold, a missed window goes by what is now known of it, if that decides it.

        So does a verdict that was undecided while its average lacked windows, once it has them all.
        """
        judge, missing = self._judge, verdicts == MISSING
        doubted = missing | (verdicts == Verdict.UNDECIDED.value) & (marks & Mark.GAPPED.value > 0)
        doubted &= np.logical_and.accumulate(verdicts != Verdict.UNDER.value)
        holding = self.unopened(self.judgement.judged["verdict"] == Verdict.OVER.value)
        for back in np.flatnonzero((doubted & holding).any(1))[:JUDGED_AGAIN_MAX].tolist():
            if not (wanted := doubted[back] & holding).any():
                continue
            if not judge.remembers(window := self._window - 1 - back):
                break
            again = judge.judge(window)
            sure = again.judged["verdict"] != Verdict.UNDECIDED.value
            wanted &= np.where(missing[back], sure, ~again.gapped) & (again.simulated == self._simulated)
            verdicts[back, wanted] = again.judged["verdict"][wanted]
            holding &= ~_breaks_hold(verdicts[back])

    @cached_property
    def _runs(self) -> dict[str, list[int]]:
        """For each series, how many windows count toward each change."""
        verdicts, marks = self._past
        since_under, missing = np.logical_and.accumulate(~_breaks_hold(verdicts)), verdicts == MISSING

        def run(mark: Mark, wanted: bool) -> list[int]:
            found: Bools = ((marks & mark.value > 0) == wanted) & (verdicts != ABSENT) & ~missing
            return list((np.logical_and.accumulate(found | missing) & found).sum(0).tolist())

        return {
            "over": (since_under & (verdicts == Verdict.OVER.value)).sum(0).tolist(),
            "clear": run(Mark.CLEAR | Mark.CALM, True),
            "vouched": run(Mark.CLEAR, True),
            "unlikely": run(Mark.UNLIKELY, True),
            "heard": run(Mark.LACKING, False),
            "trusted": run(Mark.SUSPECT, False),
        }

    def _hazard(self, track: Track, series: int) -> Evidence:
        judge, sight, runs = self._judge, self._visible, self._runs
        terms, judged = judge.keys[series][0], self.judgement.judged[series]
        held = runs["over"][series] >= windows_in(judge.layout, terms.duration_s)
        sure, likely = (
            held and judged["verdict"] == Verdict.OVER.value,
            judged["probability"] >= judge.chance[series],
        )
        to_clear, unread = windows_in(judge.layout, terms.clear_s or 0), int(sight.unread[series])
        began = track.alert.steps[0].known.window if track.alert else self._window
        relapsed = track.closed_at is not None and began - track.closed_at <= self._relapse
        to_recede = to_clear if relapsed else min(self._recede, to_clear)
        if not sight.lacking[series]:  # Between slow readings, the one that warned may merely have aged.
            to_recede = max(to_recede, unread + 1)
        unvouched = bool(self.marks[series] & Mark.CALM.value)
        return Evidence(
            terms,
            partial(self._known, series),
            bool(self._simulated[series]),
            Event.OPENED if sure else Event.WARNED if likely else None,
            pending=runs["over"][series] > 0,
            receded=runs["unlikely"][series] >= to_recede,
            clearing=runs["clear"][series] > 0,
            # Only windows with readings finish the count.
            clear=runs["clear" if unvouched else "vouched"][series] >= to_clear + unread,
            unvouched=unvouched,
            lacking=bool(sight.lacking[series]),
            restored=runs["heard"][series] >= self._recede,
        )

    def _darkness(self, track: Track) -> Evidence:
        place, sight = self._judge.sampler.districts.index(track.district), self._visible
        known = Known(self._window, observed=round(float(self._sample.observed[place]), 4))
        calls_for = Event.OPENED if sight.dark[place] else None
        return Evidence(
            None,
            lambda: known,
            bool(self._sample.all_simulated[place]),
            calls_for,
            clear=bool(sight.bright[place]),
        )

    def _notice(self, track: Track, watched: list[int]) -> Evidence | None:
        """A notice names one rule, and ends with it. If another is over by suspects, the next names that."""
        judge, trusted = self._judge, self._runs["trusted"]
        named = [series for series in watched if track.alert and judge.keys[series][0] == track.alert.terms]
        series = min(named or watched, key=lambda series: trusted[series])
        if self._off[series]:
            return None
        return Evidence(
            judge.keys[series][0],
            partial(self._known, series),
            bool(self._simulated[series]),
            None if trusted[series] else Event.NOTICE,
            receded=trusted[series] >= self._recede,
        )

    @cached_property
    def _notice_series(self) -> dict[Key, list[int]]:
        found: dict[Key, list[int]] = {}
        for series in range(len(self._judge.keys)):
            found.setdefault(self._notice_key(series), []).append(series)
        return found

    def _notice_key(self, series: int) -> Key:
        terms, district = self._judge.keys[series]
        return notice_rule(terms), district

    def _watch(self, series: int) -> Watch:
        return self._judge.rows[int(self._judge.series_row[series])]

    def _known(self, series: int) -> Known:
        suspects = self._suspects.names(self._watch(series))
        return Known.of(self._window, self.judgement.judged[series], self.judgement.as_read[series], suspects)


def _breaks_hold(verdicts: Ints) -> Bools:
    """A missed window that is not known to be over may have been under."""
    return np.asarray((verdicts == Verdict.UNDER.value) | (verdicts == MISSING))
