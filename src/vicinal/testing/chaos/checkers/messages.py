"""Works out what each receiver knew, and from when, from the messages that it got."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import NamedTuple, TypeVar

import msgspec

from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.chaos.history import Received

WARNED, OPENED, CLEARED = "warned", "opened", "cleared"
ENDINGS = (CLEARED, "warning_ended", "withdrawn", "replaced")
_T = TypeVar("_T")


class Step(NamedTuple):
    time_s: float
    """The close of the window that it is about."""
    got_s: float


@dataclass
class Episode:
    """One warning or alert, from its beginning to its end."""

    name: str
    steps: dict[str, Step]
    end_s: float = math.inf
    ended_s: float = math.inf
    """When the receiver took it to have ended."""
    earliest_s: float = math.inf
    """The earliest opening that any message about it gave."""
    openings_s: dict[int, float] = field(default_factory=dict)
    """By the version that gave it."""

    @property
    def opened_s(self) -> float:
        return self.steps[OPENED].time_s if OPENED in self.steps else math.inf

    @property
    def covered_from_s(self) -> float:
        """Its opening, or the earlier one to which its highest version has revised that."""
        if OPENED not in self.steps:
            return math.inf
        return min(self.opened_s, self.openings_s[max(self.openings_s)] if self.openings_s else math.inf)


class ReceivedCorrection(NamedTuple):
    start_s: float
    end_s: float
    now: str
    issued_s: float
    got_s: float


@dataclass
class Told:
    """What one receiver was told of one rule in one district."""

    episodes: list[Episode] = field(default_factory=list)
    corrections: list[ReceivedCorrection] = field(default_factory=list)


Knowledge = defaultdict[tuple[str, str], Told]
"""By rule and district."""


class _Alert(msgspec.Struct):
    id: str
    rule: str
    district: str
    opened: datetime | None = None
    type: str = "alert"
    version: int | None = None


class _Correction(msgspec.Struct):
    rule: str
    district: str
    start: datetime
    end: datetime
    now: str


class _Message(msgspec.Struct):
    key: str
    event: str
    time: datetime
    alert: _Alert | None = None
    correction: _Correction | None = None
    restated: bool = False
    district: str | None = None
    open: list[str] | None = None


class _Post(msgspec.Struct, rename="camel"):
    labels: dict[str, str]
    starts_at: datetime
    ends_at: datetime


def webhook_knowledge(
    received: Iterable[Received], findings: Findings, restores_s: Sequence[float] = ()
) -> Knowledge:
    """Repeats of a key are dropped, as receivers are told to.

    An id is warned of, opened and ended at most once each, and is not used again. After each of
    `restores_s`, when all nodes lost their receipts, a step that was told before may be restated once, if its
    alert is open. A `restored` message ends those that it leaves out.
    """
    knowledge, by_id, keys = Knowledge(Told), dict[str, Episode](), set[str]()
    told_s: dict[tuple[str, str], float] = {}
    for got_s, message in _decoded((each for each in received if not each.alertmanager), _Message, findings):
        if message.key in keys:
            continue
        keys.add(message.key)
        time_s = message.time.timestamp()
        if news := message.correction:
            correction = ReceivedCorrection(
                news.start.timestamp(), news.end.timestamp(), news.now, time_s, got_s
            )
            knowledge[news.rule, news.district].corrections.append(correction)
        _end_others(knowledge, message, got_s, restores_s, findings)
        if not (alert := message.alert):
            continue
        episode, before_s = by_id.get(alert.id), told_s.get((alert.id, message.event), math.inf)
        told_s[alert.id, message.event] = got_s
        if episode and message.restated and any(before_s < at_s < got_s for at_s in restores_s):
            if episode.ended_s <= got_s:
                findings.broke(Promise.ALERTS, f"{alert.id} had ended, and was restated as {message.key}")
            _note_opening(episode, alert, findings)
            continue
        if episode and message.event in (WARNED, OPENED) and time_s > episode.end_s:
            what = f"{alert.id} ended at {episode.end_s:.0f}, and was {message.event} at {time_s:.0f}"
            findings.broke(Promise.ALERTS, what)
            episode = None
        if episode is None:
            episode = by_id[alert.id] = Episode(alert.id, {})
            knowledge[alert.rule, alert.district].episodes.append(episode)
        for event in ENDINGS if message.event in ENDINGS else {message.event} & {WARNED, OPENED}:
            if before := episode.steps.get(event):
                what = f"{alert.id} was {event} at {before.time_s:.0f}"
                findings.broke(
                    Promise.ALERTS, f"{what}, and then {message.event} under the key {message.key}"
                )
        episode.steps.setdefault(message.event, Step(time_s, got_s))
        _note_opening(episode, alert, findings)
        if message.event in ENDINGS:
            episode.end_s, episode.ended_s = min(episode.end_s, time_s), min(episode.ended_s, got_s)
    return knowledge


def _end_others(
    knowledge: Knowledge, message: _Message, got_s: float, restores_s: Sequence[float], findings: Findings
) -> None:
    if message.open is None:
        return
    ours = (told for (_, district), told in knowledge.items() if district == message.district)
    for episode in (each for told in ours for each in told.episodes if math.isinf(each.ended_s)):
        began_s = min(step.time_s for step in episode.steps.values())
        if began_s <= message.time.timestamp() and episode.name not in message.open:
            episode.end_s = episode.ended_s = got_s
            heard_s = min(step.got_s for step in episode.steps.values())
            if not any(heard_s < at_s < got_s for at_s in restores_s):
                findings.broke(
                    Promise.ALERTS, f"{message.key} ended {episode.name}, with no restore since it was told"
                )


def _note_opening(episode: Episode, alert: _Alert, findings: Findings) -> None:
    if alert.opened and alert.type == "alert":
        episode.earliest_s = min(episode.earliest_s, opened_s := alert.opened.timestamp())
        if alert.version is not None and episode.openings_s.setdefault(alert.version, opened_s) != opened_s:
            findings.broke(Promise.PROVISIONAL, f"version {alert.version} of {alert.id} gave two openings")


def alertmanager_knowledge(received: Iterable[Received], findings: Findings) -> Knowledge:
    """A set of labels fires until the end that was last posted for it, whichever node posted that."""
    knowledge, firing = Knowledge(Told), dict[tuple[str, str, str], Episode]()
    for got_s, posts in _decoded((each for each in received if each.alertmanager), list[_Post], findings):
        for post in posts:
            event = WARNED if post.labels.get("severity") == "warning" else OPENED
            rule, district = post.labels.get("alertname", ""), post.labels.get("district", "")
            start_s, end_s = post.starts_at.timestamp(), post.ends_at.timestamp()
            episode = firing.get((rule, district, event))
            if episode is None or episode.end_s <= got_s:
                episode = firing[rule, district, event] = Episode(rule, {event: Step(start_s, got_s)})
                knowledge[rule, district].episodes.append(episode)
                episode.end_s = end_s
                episode.ended_s = end_s if end_s > got_s else -math.inf  # then it never fired
            else:  # it has fired until now, even if this end is dated back
                episode.end_s = episode.ended_s = max(end_s, got_s)
    return knowledge


def _decoded(received: Iterable[Received], shape: type[_T], findings: Findings) -> Iterator[tuple[float, _T]]:
    for each in received:
        findings.evidence["messages"] += 1
        try:
            yield each.time_s, msgspec.json.decode(each.body, type=shape)
        except msgspec.DecodeError as error:
            findings.broke(Promise.WELL_FORMED, f"the message that came at {each.time_s:.3f}: {error}")
