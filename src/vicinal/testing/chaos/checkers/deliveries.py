"""Checks what the receivers got against the rules, which are run here on the districts' results.

Results as first published say what was due, and the final ones what the record must say in the end. A
result that is too near the threshold to call, or that no reader saw, makes nothing due.
"""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from vicinal.core.timing import Timing
from vicinal.testing.chaos import liars
from vicinal.testing.chaos.checkers import messages
from vicinal.testing.chaos.checkers.messages import CLEARED, OPENED, WARNED, Told
from vicinal.testing.chaos.checkers.times import DEADLINE_S, Times
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Received, Rule

MARGIN = 0.01
"""In the kind's unit. A bound must clear the threshold by this and by half its own width."""
STALE_S = 25.0
"""An all-clear is out of date if its district has been over for this long. A paused sender may take less."""
FOLLOW_S = 5.0
"""Messages that are known together come this close, even if the last replica has to send the second."""
SETTLE_S = 30.0
"""A correction is made once late data has stopped for this long."""


class Bound(NamedTuple):
    lo: float
    mean: float
    hi: float
    room: float = 0.0
    """How much of it one microphone may be making up, which can warn but opens no alert."""

    def side(self, threshold: float) -> int:
        """1 if it is surely over, -1 if surely under, and else 0."""
        margin = MARGIN + (self.hi - self.lo) / 2
        return (self.lo >= threshold + margin) - (self.hi < threshold - margin)

    def holds(self, threshold: float) -> bool:
        """Whether it is surely over without that microphone too."""
        return self.side(threshold + self.room) > 0

    def likely_over(self, threshold: float) -> bool:
        return self.mean >= threshold + MARGIN + (self.hi - self.lo) / 4


Levels = Mapping[str, Mapping[int, Bound]]
"""By district and window: its noise level."""


def corrections_take_s(timing: Timing) -> float:
    """The time from the last late report until every correction must have come."""
    return SETTLE_S + timing.window_s + DEADLINE_S


def alerts_reach_the_receivers(
    rules: Sequence[Rule],
    first: Levels,
    final: Levels,
    received: Sequence[Received],
    times: Times,
    findings: Findings,
    clearing: Levels | None = None,
    corrected: bool = True,
) -> messages.Knowledge:
    """Returns what the webhook knows. `corrected` says whether it waited for the last corrections.

    `clearing` has the first results at the 99% confidence that an all-clear needs, if they differ.
    """
    webhook = messages.webhook_knowledge(received, findings, times.restores_s)
    alertmanager = messages.alertmanager_knowledge(received, findings)
    by_name, has_alertmanager = {rule.name: rule for rule in rules}, bool(alertmanager)
    if by_name.pop(liars.RULE, None):
        _check_liars(webhook, times.timing.start_s(times.measured.start), findings)
    for key in sorted({*itertools.product(by_name, first), *webhook}):
        name, district = key
        rule = by_name.get(name, Rule(name, math.nan, 0))  # of a built-in rule, only the times are checked
        span, last = _windows_in(rule.average_s, times.timing), final.get(district, {})
        bounds = _averages(first.get(district, {}), last, span, times.was_live)
        series = Series(rule, district, bounds, times, findings)
        series.check_due("the webhook", webhook[key], times.measured)
        series.check_told(webhook[key])
        bounds = _averages((clearing or first).get(district, {}), last, span, times.was_live)
        calm = Series(rule, district, bounds, times, findings)
        calm.check_ends("the webhook", webhook[key])
        if has_alertmanager:
            series.check_due("Alertmanager", alertmanager[key], list(filter(times.was_live, times.measured)))
            calm.check_ends("Alertmanager", alertmanager[key])
        bounds = _averages(last, last, span, lambda _: True)
        if corrected:
            Series(rule, district, bounds, times, findings).check_record(webhook[key])
    return webhook


def _check_liars(webhook: messages.Knowledge, broke_s: float, findings: Findings) -> None:
    """Checks that the operator heard of the broken sensors, and that nobody heard of a hazard.

    Before they broke, the air itself may have passed the rule's threshold.
    """
    for told in (told for (rule, _), told in webhook.items() if rule == liars.RULE):
        corrections = [each for each in told.corrections if each.now == "over"]
        for hazard in itertools.chain[messages.Episode | messages.ReceivedCorrection](
            told.episodes, corrections
        ):
            if hazard.end_s > broke_s:
                findings.broke(Promise.SCREENED, str(hazard))
    if not any(rule == "suspect" for rule, _ in webhook):
        findings.broke(Promise.SCREENED, "the operator got no notice")


def _windows_in(time_s: float, timing: Timing) -> int:
    return max(1, math.ceil(time_s / timing.window_s))


def _averages(
    bounds: Mapping[int, Bound], revised: Mapping[int, Bound], span: int, known: Callable[[int], bool]
) -> Mapping[int, Bound]:
    """The energy average of the `span` windows up to each, if the nodes knew them all when they judged it.

    The earlier ones may have been `revised` by then, so either version must give the same verdict.
    """
    if span == 1:
        return bounds
    averages = {}
    for window in bounds:
        earlier = range(window - span + 1, window)
        if known(window) and all(each in bounds and known(each) for each in earlier):
            pairs = ((bounds[each], revised.get(each, bounds[each])) for each in earlier)
            room = max(bounds[each].room for each in (window, *earlier))
            either = [(min(a.lo, b.lo), min(a.mean, b.mean), max(a.hi, b.hi)) for a, b in pairs]
            energies = 10 ** (np.array([bounds[window][:3], *either]) / 10)
            averages[window] = Bound(*(10 * np.log10(energies.mean(axis=0))).tolist())._replace(room=room)
    return averages


@dataclass
class Series:
    """One rule in one district."""

    rule: Rule
    district: str
    bounds: Mapping[int, Bound]
    times: Times
    findings: Findings

    @property
    def _hold(self) -> int:
        return _windows_in(self.rule.duration_s, self.times.timing)

    def check_due(self, receiver: str, told: Told, windows: Sequence[int]) -> None:
        """While a rule holds, the receiver must know of a warning or alert that covers the window.

        For a window that was missed, only an alert is due, and a correction may tell of it.
        """
        times, before = self.times, ""
        for window in windows:
            bound, live = self.bounds.get(window), times.was_live(window)
            warns = live and bound and bound.likely_over(self.rule.threshold)
            level = "alert" if self._is_held(window) else "warning" if warns else ""
            if level:
                self.findings.evidence[f"{level}s due at {receiver}"] += level != before
            if warns:
                self._check_level(receiver, told, "warning", window)
            if level == "alert":
                self._check_level(receiver, told, "alert", window)
            before = level

    def _check_level(self, receiver: str, told: Told, level: str, window: int) -> None:
        """An opening may name a later window only if one of its hold was missed. It may not come later."""
        times, events = self.times, [OPENED] if level == "alert" else [WARNED, OPENED]
        close_s = times.close_s(window)
        has_gap = level == "alert" and not all(
            map(times.was_live, range(window - self._hold + 1, window + 1))
        )
        arrivals_s = [
            step.got_s
            for episode in told.episodes
            for event, step in episode.steps.items()
            if event in events and close_s < episode.end_s
            if step.time_s <= close_s or has_gap
        ]
        if not times.was_live(window):
            arrivals_s += (
                c.got_s for c in told.corrections if c.now == "over" and c.start_s < close_s <= c.end_s
            )
        told_s, due_s = min(arrivals_s, default=math.inf), self._due_s(told, events, window)
        if told_s > due_s:
            came = "never came" if math.isinf(told_s) else f"came after {told_s - close_s:.1f} s"
            sort = "live" if times.was_live(window) else "missed"
            what = f"{self.rule.name} in {self.district}: the {level} for the {sort} close at {close_s}"
            facts = f"{self.bounds[window]}, {self.rule.threshold}"
            self.findings.broke(
                Promise.TOLD if times.was_live(window) else Promise.TOLD_AFTER,
                f"{what}, due at {receiver} in {due_s - close_s:.1f} s, {came}; {facts}",
            )

    def _due_s(self, told: Told, events: Sequence[str], window: int) -> float:
        """When one of these events must have come for the window.

        The nodes cannot know of an ending in a window that they missed, and go on with that warning or alert.
        If the receiver holds it at the deadline, its successor is due only with that missed window, or
        together with the ending if that comes sooner.
        """
        times = self.times
        close_s, due_s = times.close_s(window), times.alert_due_s(window)
        endings = (
            (times.timing.window_at(each.end_s) - 1, each.ended_s + FOLLOW_S)
            for each in told.episodes
            if each.end_s < close_s and due_s < each.ended_s
            if any(event in events and step.got_s <= due_s for event, step in each.steps.items())
        )
        later_s = (min(times.alert_due_s(each), by_s) for each, by_s in endings if not times.was_live(each))
        return max([due_s, *later_s])

    def check_ends(self, receiver: str, told: Told) -> None:
        """An alert must end once its district has been under for long enough to make up for any gap."""
        times, calm = self.times, 0
        leeway, wait = (_windows_in(time_s, times.timing) for time_s in (DEADLINE_S, SETTLE_S))
        for window in times.measured:
            calm = calm + 1 if self._side(window) < 0 and times.was_live(window) else 0
            if calm <= wait + leeway:
                continue
            self.findings.evidence[f"calm windows at {receiver}"] += 1
            close_s, due_s = times.close_s(window - leeway), times.alert_due_s(window - leeway)
            for each in told.episodes:
                if each.opened_s < close_s and each.ended_s > due_s:
                    what = f"{each.name} in {self.district} stood at {receiver} until {each.ended_s:.1f}"
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, though it was clear by {close_s}")

    def check_told(self, told: Told) -> None:
        """Whatever was told must be on time, and agree with the results."""
        times = self.times
        for episode in told.episodes:
            for event, step in episode.steps.items():
                window = times.timing.window_at(step.time_s) - 1
                what = f"{episode.name} {event} at {step.time_s:.0f}, received at {step.got_s:.3f}"
                if event in (WARNED, OPENED) and times.was_live(window):
                    self.findings.alert_delays_s.append(step.got_s - step.time_s)
                    if step.got_s > self._due_s(told, (event, OPENED), window):
                        self.findings.broke(Promise.TOLD, what)
                if self._side(window) == {WARNED: -1, OPENED: -1, CLEARED: 1}.get(event):
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, against {self.bounds[window]}")
                elif event == OPENED and self._is_broken(window):
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, before its hold was complete")
                elif event == CLEARED and self._over_since(step.got_s - STALE_S, step.got_s):
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, when the district was over again")

    def check_record(self, told: Told) -> None:
        """The last correction of a window must be true. One without any must lie in an alert, if it held."""
        corrections = sorted(told.corrections, key=lambda each: each.issued_s)
        if self.bounds:
            self.findings.evidence["corrections"] += len(corrections)
        for window, bound in self.bounds.items():
            close_s, side = self.times.close_s(window), self._side(window)
            said = [each.now for each in corrections if each.start_s < close_s <= each.end_s][-1:]
            self.findings.evidence["final verdicts"] += abs(side)
            if said:
                truths = ["under"] if side < 0 else ["over"] if self._holds(window) else ["over", "undecided"]
                wrong = side != 0 and said[0] not in truths
            else:
                wrong = self._is_held(window) and not any(
                    e.covered_from_s <= close_s < e.end_s for e in told.episodes
                )
            if wrong:
                what = f"{self.rule.name} in {self.district}: the close at {close_s} was left as"
                moved = not said and any(e.earliest_s <= close_s < e.end_s for e in told.episodes)
                self.findings.broke(
                    Promise.PROVISIONAL if moved else Promise.CORRECTED,
                    f"{what} {said or 'no alert'}; {bound}, {self.rule.threshold}",
                )

    def _is_held(self, window: int) -> bool:
        return all(self._holds(window - back) for back in range(self._hold))

    def _holds(self, window: int) -> bool:
        return window in self.bounds and self.bounds[window].holds(self.rule.threshold)

    def _is_broken(self, window: int) -> bool:
        """Whether an earlier window of this hold was under, even one that was missed and filled in."""
        return any(self._side(each) < 0 for each in range(window - self._hold + 1, window))

    def _over_since(self, from_s: float, to_s: float) -> bool:
        windows = range(self.times.timing.window_at(from_s) - 1, self.times.timing.window_at(to_s))
        return all(self._side(window) > 0 and self.times.was_live(window) for window in windows)

    def _side(self, window: int) -> int:
        return self.bounds[window].side(self.rule.threshold) if window in self.bounds else 0
