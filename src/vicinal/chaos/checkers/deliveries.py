"""Checks what the webhook got against the rules, run here on the districts' results as first published.

Each rule of a run averages one window, so a verdict can be read from one row. A row that is too near the
threshold to call, or whose first version no reader saw, makes nothing due.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple

import msgspec

from vicinal.chaos.checkers.times import Times
from vicinal.chaos.checkers.verdict import Findings, Promise
from vicinal.chaos.history import Received, Rule
from vicinal.core.timing import Timing

MARGIN = 0.01
"""In the kind's unit. A bound must clear the threshold by this and by half its own width."""
STALE_S = 25.0
"""An all-clear is out of date if its district has been over for this long. A paused sender may take less."""
WARNED, OPENED = "warned", "opened"
ENDINGS = ("cleared", "warning_ended", "withdrawn")


class Bound(NamedTuple):
    lo: float
    mean: float
    hi: float

    def side(self, threshold: float) -> int:
        """1 if it is surely over, -1 if surely under, and else 0."""
        margin = MARGIN + (self.hi - self.lo) / 2
        return (self.lo >= threshold + margin) - (self.hi < threshold - margin)

    def likely_over(self, threshold: float) -> bool:
        return self.mean >= threshold + MARGIN + (self.hi - self.lo) / 4


Levels = Mapping[str, Mapping[int, Bound]]
"""By district and window: the first version of its noise level."""


class _Alert(msgspec.Struct):
    id: str
    rule: str
    district: str
    provisional: bool = False


class _Message(msgspec.Struct):
    key: str
    event: str
    time: datetime
    alert: _Alert | None = None


@dataclass
class _Step:
    time_s: float
    """The close of the window that it is about."""
    got_s: float
    provisional: bool


@dataclass
class _Episode:
    """What the webhook was told under one id."""

    name: str
    steps: dict[str, _Step]
    end_s: float = math.inf

    def told_s(self, events: Sequence[str], close_s: float, has_gap: bool) -> float:
        """When the webhook first knew that one of these held in the window.

        One that was decided over a gap may name a later window.
        """
        steps = (step for event, step in self.steps.items() if event in events and close_s < self.end_s)
        return min(
            (s.got_s for s in steps if s.time_s <= close_s or s.provisional or has_gap), default=math.inf
        )


def alerts_reach_the_receiver(
    rules: Sequence[Rule],
    levels: Levels,
    received: Iterable[Received],
    times: Times,
    timing: Timing,
    findings: Findings,
) -> None:
    episodes = _episodes(received, findings)
    by_name = {rule.name: rule for rule in rules}
    for name, district in sorted({*itertools.product(by_name, levels), *episodes}):
        rule = by_name.get(name, Rule(name, math.nan, 0))  # of a built-in rule, only the times are checked
        series = _Series(rule, district, levels.get(district, {}), episodes[name, district], timing, findings)
        series.check_due(times)
        series.check_told(times)


def _messages(received: Iterable[Received], findings: Findings) -> Iterator[tuple[float, _Message]]:
    """Each with the time that it came. Repeats of a key are dropped, as receivers are told to."""
    keys = set[str]()
    for each in received:
        try:
            message = msgspec.json.decode(each.body, type=_Message)
        except msgspec.DecodeError as error:
            findings.broke(Promise.WELL_FORMED, f"the message that came at {each.time_s:.3f}: {error}")
            continue
        findings.evidence["messages"] += 1
        if message.key not in keys:
            keys.add(message.key)
            yield each.time_s, message


def _episodes(received: Iterable[Received], findings: Findings) -> dict[tuple[str, str], list[_Episode]]:
    """Only an opening that says it is provisional may use an id that has ended."""
    by_id, by_series = dict[str, _Episode](), defaultdict[tuple[str, str], list[_Episode]](list)
    for got_s, message in _messages(received, findings):
        if not (alert := message.alert):
            continue
        episode, time_s = by_id.get(alert.id), message.time.timestamp()
        if episode and message.event in (WARNED, OPENED) and time_s > episode.end_s:
            if not alert.provisional:
                what = f"{alert.id} ended at {episode.end_s:.0f}, and was {message.event} at {time_s:.0f}"
                findings.broke(Promise.ALERTS, what)
            episode = None
        if episode is None:
            episode = by_id[alert.id] = _Episode(alert.id, {})
            by_series[alert.rule, alert.district].append(episode)
        episode.steps.setdefault(message.event, _Step(time_s, got_s, alert.provisional))
        if message.event in ENDINGS:
            episode.end_s = time_s
    return by_series


@dataclass
class _Series:
    """One rule in one district."""

    rule: Rule
    district: str
    bounds: Mapping[int, Bound]
    episodes: list[_Episode]
    timing: Timing
    findings: Findings

    @property
    def _hold(self) -> int:
        return max(1, math.ceil(self.rule.duration_s / self.timing.window_s))

    def check_due(self, times: Times) -> None:
        """While a rule holds, the webhook must know of a warning or alert that covers the window."""
        hold, before = self._hold, ""
        for window in times.measured:
            bound, level = self.bounds.get(window), ""
            if bound and (due_s := times.alert_due_s(window)):
                spell = range(window - hold + 1, window + 1)
                held = all(self._side(earlier) > 0 for earlier in spell)
                level = "alert" if held else "warning" if bound.likely_over(self.rule.threshold) else ""
                if level:
                    # A hold may count a window that was filled in later, and then be completed later.
                    has_gap = held and not all(map(times.alert_due_s, spell))
                    if has_gap:
                        self._check_level("warning", window, due_s, has_gap, new=False)
                        due_s = times.alert_due_s(window, hold) or due_s
                    self._check_level(level, window, due_s, has_gap, new=level != before)
            before = level

    def _check_level(self, level: str, window: int, due_s: float, has_gap: bool, new: bool) -> None:
        close_s, events = self.timing.close_s(window), [OPENED] if level == "alert" else [WARNED, OPENED]
        told_s = min(
            (episode.told_s(events, close_s, has_gap) for episode in self.episodes), default=math.inf
        )
        self.findings.evidence[f"due {level}s"] += new
        if told_s > due_s:
            came = "never came" if math.isinf(told_s) else f"came after {told_s - close_s:.1f} s"
            what = f"{self.rule.name} in {self.district}: the {level} for the close at {close_s} {came}"
            self.findings.broke(Promise.TOLD, f"{what}; {self.bounds[window]}, {self.rule.threshold}")

    def check_told(self, times: Times) -> None:
        """Whatever was told must be on time, and agree with the results."""
        for episode in self.episodes:
            for event, step in episode.steps.items():
                window = self.timing.window_at(step.time_s) - 1
                what = f"{episode.name} {event} at {step.time_s:.0f}, received at {step.got_s:.3f}"
                hold = self._hold if event == OPENED else 1
                if event in (WARNED, OPENED) and (due_s := times.alert_due_s(window, hold)):
                    self.findings.alert_delays_s.append(step.got_s - step.time_s)
                    if step.got_s > due_s:
                        self.findings.broke(Promise.TOLD, what)
                if self._side(window) == {WARNED: -1, OPENED: -1, "cleared": 1}.get(event):
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, against {self.bounds[window]}")
                elif event == "cleared" and self._over_since(step.got_s - STALE_S, step.got_s, times):
                    self.findings.broke(Promise.TOLD_TRULY, f"{what}, when the district was over again")

    def _over_since(self, from_s: float, to_s: float, times: Times) -> bool:
        windows = range(self.timing.window_at(from_s) - 1, self.timing.window_at(to_s))
        return all(self._side(window) > 0 and times.alert_due_s(window) for window in windows)

    def _side(self, window: int) -> int:
        return self.bounds[window].side(self.rule.threshold) if window in self.bounds else 0
