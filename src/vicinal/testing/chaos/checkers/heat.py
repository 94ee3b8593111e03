"""Checks a heat plan's rules, which go by local hours and days, against the clock and the true readings."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from statistics import fmean
from zoneinfo import ZoneInfo

import msgspec

from vicinal.core.timing import HOUR_S
from vicinal.testing.chaos.checkers.deliveries import SETTLE_S, Levels, Series
from vicinal.testing.chaos.checkers.messages import CLEARED, OPENED, WARNED, Knowledge, Told
from vicinal.testing.chaos.checkers.times import DEADLINE_S, Times
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Rule

SLACK = 0.05
"""In °C. The screen may have left a reading out of an hour."""
DAILY_VERDICTS = "daily verdicts"

Truths = Mapping[str, Mapping[int, float]]
"""By district and window: its true heat index."""


class _Latest(msgspec.Struct):
    time: datetime
    verdict: str
    mean: float | None
    lo: float | None


class _Alert(msgspec.Struct):
    id: str
    rule: str
    district: str
    latest: _Latest | None = None
    advice: str = ""


class _Answer(msgspec.Struct):
    open: list[_Alert]


class HeatPlan:
    def __init__(self, rules: Sequence[Rule], truths: Truths, times: Times, findings: Findings) -> None:
        self._rules, self._times, self._findings = {rule.name: rule for rule in rules}, times, findings
        self._hours = {
            (rule.name, district): self._by_hour(rule, values)
            for rule in rules
            for district, values in truths.items()
        }

    def _by_hour(self, rule: Rule, values: Mapping[int, float]) -> dict[float, dict[int, float]]:
        """By the end of each local hour."""
        hours = defaultdict[float, dict[int, float]](dict)
        for window, value in values.items():
            hours[self._local(rule, window).replace(minute=0, second=0).timestamp() + HOUR_S][window] = value
        return hours

    def _local(self, rule: Rule, window: int) -> datetime:
        return datetime.fromtimestamp(self._times.timing.start_s(window), ZoneInfo(rule.time_zone))

    def _applies(self, rule: Rule, window: int) -> bool:
        (first, end), now = rule.hours.split("-"), f"{self._local(rule, window):%H:%M}"
        return first <= now < end if first < end else not end <= now < first

    def check_answers(self, bodies: Iterable[bytes]) -> None:
        """An open alert has its advice. A daily one's verdict stays that of a real hour, whoever built it."""
        for body in bodies if self._rules else ():
            for alert in msgspec.json.decode(body, type=_Answer).open:
                rule, latest = self._rules.get(alert.rule), alert.latest
                if alert.advice != (rule.advice if rule else ""):
                    self._findings.broke(Promise.HEAT_PLAN, f"{alert.id} has the advice {alert.advice!r}")
                if rule and rule.daily and latest:
                    self._findings.evidence[DAILY_VERDICTS] += 1
                    if not self._is_of_an_hour(latest, self._hours[rule.name, alert.district]):
                        self._findings.broke(
                            Promise.HEAT_PLAN, f"{alert.id} in {alert.district} has {latest}"
                        )

    @staticmethod
    def _is_of_an_hour(latest: _Latest, hours: Mapping[float, Mapping[int, float]]) -> bool:
        if latest.verdict != "over" or latest.mean is None or latest.lo is None:
            return False
        means = [fmean(own.values()) for end_s, own in hours.items() if end_s <= latest.time.timestamp()]
        return any(abs(latest.mean - mean) <= latest.mean - latest.lo + SLACK for mean in means)

    def check_messages(self, webhook: Knowledge, first: Levels, warm: range) -> None:
        """`first` has the humidex as first published. The `warm` windows were on disk from the start."""
        for (name, district), hours in self._hours.items():
            rule, told = self._rules[name], webhook[name, district]
            for episode in (each for each in told.episodes if CLEARED in each.steps):
                self._findings.broke(Promise.HEAT_PLAN, f"{episode.name} in {district} had a false all-clear")
            if rule.daily:
                self._check_days(rule, district, told, hours, warm)
            else:
                within = {
                    at: bound for at, bound in first.get(district, {}).items() if self._applies(rule, at)
                }
                series = Series(rule, district, within, self._times, self._findings)
                series.check_due("the webhook", told, self._times.measured)
                self._check_hours(rule, told)

    def _check_days(
        self, rule: Rule, district: str, told: Told, hours: Mapping[float, Mapping[int, float]], warm: range
    ) -> None:
        """A run is too short for days in a row, so only a rule of one day may open."""
        times, enough = self._times, 0.75 * HOUR_S / self._times.timing.window_s
        over = {end_s: own for end_s, own in hours.items() if fmean(own.values()) >= rule.threshold}
        over = over if rule.days == 1 and rule.kind == "heat_index" else {}
        may_s = min((end_s for end_s, own in over.items() if len(own) >= enough), default=math.inf)
        for episode in (each for each in told.episodes if min(s.time_s for s in each.steps.values()) < may_s):
            self._findings.broke(Promise.HEAT_PLAN, f"{episode.name} came before any hour called for it")
        sure_s = [end_s for end_s, own in over.items() if len(own.keys() & warm) > enough]
        if not sure_s or (window := times.timing.window_at(min(sure_s)) - 1) >= times.measured.stop:
            return
        self._findings.evidence["daily alerts due"] += 1
        due_s = times.alert_due_s(max(window, times.measured.start))
        opened = [each for each in told.episodes if OPENED in each.steps]
        if not any(each.steps[OPENED].got_s <= due_s for each in opened):
            self._findings.broke(
                Promise.HEAT_PLAN, f"{rule.name} in {district} had not opened by {due_s:.1f}"
            )
        elif (standing := sum(math.isinf(each.end_s) for each in opened)) != 1:
            self._findings.broke(
                Promise.HEAT_PLAN, f"{rule.name} in {district} was left with {standing} alerts"
            )

    def _check_hours(self, rule: Rule, told: Told) -> None:
        """Nothing is raised outside them, and nothing stands for long after them."""
        times, timing, off = self._times, self._times.timing, 0
        for episode in told.episodes:
            for step in (episode.steps[event] for event in episode.steps.keys() & {WARNED, OPENED}):
                if not self._applies(rule, timing.window_at(step.time_s) - 1):
                    self._findings.broke(Promise.HEAT_PLAN, f"{episode.name} was raised outside its hours")
        leeway, wait = (math.ceil(time_s / timing.window_s) for time_s in (DEADLINE_S, SETTLE_S))
        for window in times.measured:
            off = off + 1 if times.was_live(window) and not self._applies(rule, window) else 0
            for episode in told.episodes if off == wait + leeway + 1 else ():
                self._findings.evidence["ends of a rule's hours"] += episode.opened_s < times.close_s(window)
                if episode.opened_s < times.close_s(window) and episode.ended_s > times.alert_due_s(
                    window - leeway
                ):
                    self._findings.broke(Promise.HEAT_PLAN, f"{episode.name} outlasted its hours")
