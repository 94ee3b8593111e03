"""Checks that every node tells one story of the alerts."""

import heapq
from collections.abc import Iterable, Iterator
from datetime import datetime

import msgspec

from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.readers.log import Read


class Alert(msgspec.Struct, frozen=True):
    type: str
    id: str
    rule: str
    district: str
    opened: datetime | None = None
    closed: datetime | None = None
    provisional: bool = False
    version: int | None = None
    """None from a release that had none."""
    replaced_by: str | None = None
    state: str = ""
    issued: datetime | None = None

    @property
    def paged_at(self) -> datetime | None:
        """Its end. Only one that others went on without may be recorded later, and then pages go by that."""
        if self.closed and self.issued and self.state in ("replaced", "withdrawn"):
            return max(self.closed, self.issued)
        return self.closed

    @property
    def value(self) -> tuple[object, ...]:
        return self.type, self.rule, self.district, self.opened, self.closed, self.replaced_by

    def agrees_with(self, other: "Alert") -> bool:
        """Of two records of one ended alert, of which one may be from a release that had no versions."""
        return (self.id, self.value) == (other.id, other.value)


class _Answer(msgspec.Struct, frozen=True):
    as_of: datetime | None
    unavailable: list[str]
    open: list[Alert]
    past: list[Alert]
    next: str | float | None
    warnings: list[Alert] = []
    incomplete: list[str] = []

    @property
    def versioned(self) -> list[Alert]:
        """The alerts and warnings that it vouches for."""
        listed = (each for each in self.open + self.warnings + self.past if each.version is not None)
        return [each for each in listed if each.district not in self.unavailable]


class _Known:
    """What the reads that have ended have shown."""

    def __init__(self) -> None:
        self.as_of: datetime | None = None
        self.open: dict[str, Alert] = {}
        self.closed: dict[str, Alert] = {}
        self.versions: dict[str, int] = {}
        self.awaited: set[str] = set()
        """Open alerts that an answer lacked while their district was `incomplete`. Each must come back."""

    def learn(self, answer: _Answer) -> None:
        for alert in answer.versioned:
            self.versions[alert.id] = max(self.versions.get(alert.id, 0), alert.version or 0)
        if not answer.unavailable:
            self.as_of = max(filter(None, (self.as_of, answer.as_of)), default=None)
        self.closed |= {alert.id: alert for alert in answer.past if alert.type == "alert"}
        self.open = {a.id: a for a in (*self.open.values(), *answer.open) if a.id not in self.closed}

    def objections(self, answer: _Answer) -> list[str]:
        """How an answer goes back on earlier ones. Unavailable districts are left out, as in `as_of`."""
        vouched = [alert for alert in answer.open if alert.district not in answer.unavailable]
        found = [f"{alert.id} is open again" for alert in vouched if alert.id in self.closed]
        if self.as_of and answer.as_of and answer.as_of < self.as_of:
            found.append(f"as_of went back from {self.as_of} to {answer.as_of}")
        listed = {alert.id for alert in answer.open + answer.past}
        self.awaited -= listed
        if answer.next is None and not answer.unavailable:
            owed = {name for name, alert in self.open.items() if alert.district not in answer.incomplete}
            found += (f"{name} has vanished" for name in (owed | self.closed.keys()) - listed)
            self.awaited |= self.open.keys() - owed - listed
        return found


def alerts_tell_one_story(answers: Iterable[tuple[Read, bytes]], findings: Findings) -> None:
    """The answers come in the order in which they were asked for."""
    known, running = _Known(), list[tuple[float, int, _Answer]]()
    firsts: dict[tuple[object, ...], Alert] = {}
    for number, (read, body) in enumerate(answers):
        try:
            answer = msgspec.json.decode(body, type=_Answer)
        except msgspec.DecodeError as error:
            findings.broke(Promise.WELL_FORMED, f"{read}: {error}")
            continue
        while running and running[0][0] < read.asked_s:
            known.learn(heapq.heappop(running)[2])
        heapq.heappush(running, (read.done_s, number, answer))
        for objection in known.objections(answer):
            findings.broke(Promise.ALERTS, f"{read}: {objection}")
        for contradiction in _contradictions(answer, firsts):
            findings.broke(Promise.ALERTS, f"{read}: {contradiction}")
        for alert in answer.versioned:
            if (alert.version or 0) < (highest := known.versions.get(alert.id, 0)):
                findings.broke(Promise.PROVISIONAL, f"{read}: {alert} comes after version {highest}")
            if (first := firsts.setdefault(("version", alert.id, alert.version), alert)).value != alert.value:
                findings.broke(Promise.PROVISIONAL, f"{read}: {alert} contradicts {first}")
    for name in sorted(known.awaited):
        findings.broke(
            Promise.ALERTS, f"{name} vanished while its district was incomplete, and never came back"
        )
    findings.evidence["alerts"] = len({alert.id for alert in firsts.values() if alert.type == "alert"})


def _contradictions(answer: _Answer, firsts: dict[tuple[object, ...], Alert]) -> Iterator[str]:
    """An id stands for one rule, district and end. Only a twin that names its heir shares an opening.

    A version may revise an opening. Without versions, that is so only while the alert is provisional.
    """
    yield from (f"{a} has ended, yet is provisional" for a in answer.past if a.provisional)
    openings: dict[object, Alert] = {}
    for alert in (alert for alert in answer.open + answer.past if alert.type == "alert"):
        first = firsts.setdefault(("id", alert.id), alert)
        if (first.rule, first.district) != (alert.rule, alert.district):
            yield f"{alert} contradicts {first}"
        if alert.closed and not (first := firsts.setdefault(("closed", alert.id), alert)).agrees_with(alert):
            yield f"{alert} contradicts {first}"
        opening = (alert.rule, alert.district, alert.opened)
        first = alert if alert.replaced_by else openings.setdefault(opening, alert)
        vouched = alert.closed or alert.district not in answer.unavailable
        if first is not alert or (vouched and (first := _first_ended(alert, firsts)).id != alert.id):
            yield f"{alert} shares its opening with {first}"
        for key in (alert.id, opening) if alert.version is None and not alert.provisional else ():
            first = firsts.setdefault(("settled", key), alert)
            if (first.id, first.opened) != (alert.id, alert.opened):
                yield f"{alert} contradicts {first}"
    heirs = [alert for alert in answer.open if not alert.replaced_by]
    if len({(alert.rule, alert.district) for alert in heirs}) < len(heirs):
        yield "one rule has two open alerts in a district"
    standing = {
        (each.id, each.rule, each.district) for each in (*heirs, *answer.warnings) if not each.replaced_by
    }
    for alert in (alert for alert in answer.open + answer.warnings if alert.replaced_by):
        if (alert.replaced_by, alert.rule, alert.district) not in standing:
            yield f"{alert} is merging into one that is not open for its rule and district"
    places = {each.id: (each.rule, each.district) for each in answer.open + answer.warnings + answer.past}
    for alert in (alert for alert in answer.past if alert.replaced_by):
        ours = alert.rule, alert.district
        if alert.replaced_by == alert.id or places.get(alert.replaced_by or "", ours) != ours:
            yield f"{alert} was replaced by one that is not its twin"


def _first_ended(alert: Alert, firsts: dict[tuple[object, ...], Alert]) -> Alert:
    """An ended alert's opening is final, so no other may have it, on any page."""
    key = "ended", alert.rule, alert.district, alert.opened
    if alert.replaced_by:
        return alert
    return firsts.setdefault(key, alert) if alert.closed else firsts.get(key, alert)
