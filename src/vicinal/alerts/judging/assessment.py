"""One window's verdicts, set beside those before it: what they mean for each track."""

from collections.abc import Callable, Iterator, Mapping
from functools import cached_property, partial

import numpy as np

from vicinal.alerts import lifecycle
from vicinal.alerts.judging.recent import ABSENT, Recent
from vicinal.alerts.judging.suspects import Doubted
from vicinal.alerts.judging.verdicts import Judge, windows_in
from vicinal.alerts.lifecycle import Evidence
from vicinal.alerts.state import Event, Key, Known, Level, Link, Mark, Phase, Track, Verdict, notice_rule
from vicinal.core.arrays import Bools, Ints
from vicinal.core.rules import DARK
from vicinal.results.block import Summary

RECEDE_S = 60
"""How long a warning or a notice must be unfounded before it ends, and data be back before that is said."""
CATCH_UP_S = 60
"""A window that is decided out of turn still raises what it calls for, if it is no older than this."""
RELAPSE_S = 1800
"""A warning that comes this soon after the last one ended must be unfounded for the rule's `clear_s`."""

Outcome = tuple[Track, Link | None]


class Assessment:
    def __init__(self, judge: Judge, recent: Recent, tracks: Mapping[Key, Track], summary: Summary) -> None:
        self._judge, self._recent, self._tracks, self._window = judge, recent, tracks, summary.window
        self._sample = sample = judge.sampler.sample(summary, judge.layout)
        self._doubted = Doubted(summary, judge.layout)
        self._sight = recent.sight(summary.window, sample)
        self._recede = windows_in(judge.layout, RECEDE_S)
        self._lately = recent.judged(summary.window, windows_in(judge.layout, CATCH_UP_S))
        self.judgement = judge.judge(summary.window, sample)
        self.marks = self._marks()

    def advance(self, series: Callable[[str], str], missed: int) -> Iterator[Outcome]:
        """The tracks that are stirring, one window on. `series` is for the ids of a district's new alerts.

        `missed` is how many recent windows the builder lacks. While it lacks any, nothing ends.
        """
        judge, judged = self._judge, self.judgement.judged
        lately = np.vstack([judged, self._lately])
        raised = ((lately["verdict"] == Verdict.OVER.value) | (lately["probability"] >= judge.chance)).any(0)
        keys = {key for key, track in self._tracks.items() if track.alert or track.phase != Phase.QUIET}
        keys |= {(judge.keys[line][0].name, judge.keys[line][1]) for line in np.flatnonzero(raised).tolist()}
        keys |= {
            (DARK, judge.sampler.districts[place]) for place in np.flatnonzero(self._sight.dark).tolist()
        }
        keys |= {self._notice_key(line) for line in np.flatnonzero(self.marks & Mark.SUSPECT.value).tolist()}
        for key in sorted(keys):
            track = self._tracks.get(key) or Track(*key)
            if (line := judge.line_of.get(key)) is not None:
                yield from self._hazard(track, line, series(key[1]), missed)
            elif key[0] == DARK and key[1] in judge.sampler.districts:
                yield self._darkness(track, series(key[1]), missed)
            elif key in self._notice_lines:
                yield self._notice(track, self._notice_lines[key], series(key[1]), missed)
            elif not missed:
                yield lifecycle.close(track, Event.WITHDRAWN, Known(self._window))

    def _marks(self) -> Ints:
        judge, judgement = self._judge, self.judgement
        verdict, mean = judgement.judged["verdict"], judgement.judged["mean"]
        lacking = self._sight.lacking[judge.line_row] | np.isnan(mean)
        clear = (verdict == Verdict.UNDER.value) & (judge.excess(judgement.worst) < 0) & ~lacking
        suspect = (judge.excess(judgement.as_read) >= 0) & ~(judge.excess(mean) >= 0)
        for line in np.flatnonzero(suspect).tolist():
            value = judgement.as_read[line] if np.isnan(mean[line]) else mean[line]
            suspect[line] = self._over_if_believed(line, value, -1)
        for key, track in self._tracks.items() if self._doubted else ():
            if (
                track.alert
                and track.alert.opening
                and (at := judge.line_of.get(key)) is not None
                and clear[at]
            ):
                clear[at] = not self._over_if_believed(
                    at, judgement.worst[at], track.alert.opening.known.window
                )
        unlikely = ~(judgement.judged["probability"] >= judge.chance) & ~np.isnan(mean)
        flags = (
            (Mark.CLEAR, clear),
            (Mark.UNLIKELY, unlikely),
            (Mark.SUSPECT, suspect),
            (Mark.LACKING, lacking),
        )
        return np.asarray(sum(mark.value * each for mark, each in flags), np.uint8)

    def _over_if_believed(self, line: int, value: float, after: int) -> bool:
        believed = self._doubted.believing(self._row(line), value, after)
        return believed is not None and bool(self._judge.excess(np.array(believed), line) >= 0)

    @cached_property
    def _past(self) -> tuple[Ints, Ints]:
        """Verdicts and marks, (windows, lines), from this window back."""
        verdicts, marks = self._recent.before(self._window)
        return np.vstack([self.judgement.judged["verdict"], verdicts]), np.vstack([self.marks, marks])

    @cached_property
    def _runs(self) -> dict[str, list[int]]:
        """For each line, how many windows count toward each change."""
        verdicts, marks = self._past
        since_under = np.logical_and.accumulate(verdicts != Verdict.UNDER.value)

        def run(mark: Mark, wanted: bool) -> list[int]:
            found: Bools = ((marks & mark.value > 0) == wanted) & (verdicts != ABSENT)
            return list(np.logical_and.accumulate(found).sum(0).tolist())

        return {
            "over": (since_under & (verdicts == Verdict.OVER.value)).sum(0).tolist(),
            "clear": run(Mark.CLEAR, True),
            "unlikely": run(Mark.UNLIKELY, True),
            "heard": run(Mark.LACKING, False),
            "trusted": run(Mark.SUSPECT, False),
        }

    def _hazard(self, track: Track, line: int, series: str, missed: int) -> Iterator[Outcome]:
        judge, sight, runs = self._judge, self._sight, self._runs
        terms, row, judged = judge.keys[line][0], judge.line_row[line], self.judgement.judged[line]
        known = partial(self._known, line)
        if track.alert and track.alert.simulated and sight.real[row]:
            # A real hazard must not hide behind an exercise.
            track, record = lifecycle.close(track, Event.WITHDRAWN, known())
            yield track, record
        if track.level != Level.ALERT:
            before = track.alert
            track = self._caught_up(track, line, series, missed)
            if track.alert != before:
                missed = max(missed, 1)  # Nothing ends in the window in which it begins.
        to_clear = windows_in(judge.layout, terms.clear_s or 0)
        # Only windows with readings finish the count.
        clear = not missed and runs["clear"][line] >= to_clear + sight.unread[row]
        began = track.alert.steps[0].known.window if track.alert else self._window
        relapsed = track.closed_at is not None and began - track.closed_at <= windows_in(
            judge.layout, RELAPSE_S
        )
        evidence = Evidence(
            terms,
            known,
            bool(sight.simulated[row]),
            likely=bool(judged["probability"] >= judge.chance[line]),
            pending=runs["over"][line] > 0,
            sure=judged["verdict"] == Verdict.OVER.value
            and runs["over"][line] >= windows_in(judge.layout, terms.duration_s),
            receded=not missed
            and runs["unlikely"][line] >= (to_clear if relapsed else min(self._recede, to_clear)),
            clearing=runs["clear"][line] > 0,
            clear=bool(clear),
            lacking=runs["heard"][line] == 0,
            blind=missed > 1,
            restored=runs["heard"][line] >= self._recede,
        )
        yield lifecycle.advance(track, evidence, series)

    def _caught_up(self, track: Track, line: int, series: str, missed: int) -> Track:
        """With any warning or opening that was due lately, in a window whose own block could not raise it."""
        judge, verdicts = self._judge, self._past[0][:, line]
        terms, simulated = judge.keys[line][0], bool(self._sight.simulated[judge.line_row[line]])
        for back in range(min(len(self._lately), self._window - 1 - (track.closed_at or 0)), 0, -1):
            judged, counted = self._lately[back - 1, line], verdicts[back:]
            counted = counted[np.logical_and.accumulate(counted != Verdict.UNDER.value)]
            over = judged["verdict"] == Verdict.OVER.value
            sure = over and (counted == Verdict.OVER.value).sum() >= windows_in(
                judge.layout, terms.duration_s
            )
            if sure or (track.alert is None and judged["probability"] >= judge.chance[line]):
                then = Evidence(
                    terms, partial(Known.of, self._window - back, judged), simulated, blind=missed > 1
                )
                track = lifecycle.catch_up(
                    track, Event.OPENED if sure else Event.WARNED, then, series, self._window
                )
            if sure:
                break
        return track

    def _darkness(self, track: Track, series: str, missed: int) -> Outcome:
        place, sight = self._judge.sampler.districts.index(track.district), self._sight
        known = Known(self._window, observed=round(float(self._sample.observed[place]), 4))
        clear = not missed and sight.bright[place]
        evidence = Evidence(
            None,
            lambda: known,
            bool(sight.fed[place]),
            sure=bool(sight.dark[place]),
            clear=bool(clear),
            blind=missed > 1,
        )
        return lifecycle.advance(track, evidence, series)

    def _notice(self, track: Track, lines: list[int], series: str, missed: int) -> Outcome:
        """A notice names one rule, and ends with it. If another is over by suspects, the next names that."""
        named = [line for line in lines if track.alert and self._judge.keys[line][0] == track.alert.terms]
        line = min(named or lines, key=lambda line: self._runs["trusted"][line])
        if track.alert is None:
            simulated = bool(self._sight.simulated[self._judge.line_row[line]])
            evidence = Evidence(
                self._judge.keys[line][0], partial(self._known, line), simulated, blind=missed > 1
            )
            return lifecycle.begin(track, Event.NOTICE, evidence, series), None
        if not missed and self._runs["trusted"][line] >= self._recede:
            return lifecycle.close(track, Event.NOTICE_ENDED, self._known(line))
        return track, None

    @cached_property
    def _notice_lines(self) -> dict[Key, list[int]]:
        found: dict[Key, list[int]] = {}
        for line in range(len(self._judge.keys)):
            found.setdefault(self._notice_key(line), []).append(line)
        return found

    def _notice_key(self, line: int) -> Key:
        terms, district = self._judge.keys[line]
        return notice_rule(terms), district

    def _row(self, line: int) -> int:
        return int(self._judge.rows[self._judge.line_row[line]])

    def _known(self, line: int) -> Known:
        suspects = self._doubted.names(self._row(line))
        return Known.of(self._window, self.judgement.judged[line], self.judgement.as_read[line], suspects)
