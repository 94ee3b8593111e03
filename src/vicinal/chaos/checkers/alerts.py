"""Checks that every node tells one story of the alerts."""

import heapq
from collections.abc import Iterable, Iterator
from datetime import datetime

import msgspec

from vicinal.chaos.checkers.verdict import Findings, Promise
from vicinal.live.readers.log import Read


class Alert(msgspec.Struct, frozen=True):
    type: str
    id: str
    rule: str
    district: str
    opened: datetime | None = None
    closed: datetime | None = None
    provisional: bool = False


class _Answer(msgspec.Struct, frozen=True):
    as_of: datetime | None
    unavailable: list[str]
    open: list[Alert]
    past: list[Alert]
    next: str | float | None


class _Known:
    """What the reads that have ended have shown."""

    def __init__(self) -> None:
        self.as_of: datetime | None = None
        self.open: dict[str, Alert] = {}
        self.closed: dict[str, Alert] = {}

    def learn(self, answer: _Answer) -> None:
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
        if answer.next is None and not answer.unavailable:
            listed = {alert.id for alert in answer.open + answer.past}
            found += (f"{name} has vanished" for name in (self.open.keys() | self.closed.keys()) - listed)
        return found


def alerts_tell_one_story(answers: Iterable[tuple[Read, bytes]], findings: Findings) -> None:
    """The answers come in the order in which they were asked for."""
    known, running = _Known(), list[tuple[float, int, _Answer]]()
    firsts: dict[tuple[Promise, object], Alert] = {}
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
        for promise, contradiction in _contradictions(answer, firsts):
            findings.broke(promise, f"{read}: {contradiction}")
    findings.evidence["alerts"] = len({alert.id for alert in firsts.values()})


def _contradictions(
    answer: _Answer, firsts: dict[tuple[Promise, object], Alert]
) -> Iterator[tuple[Promise, str]]:
    """An id stands for one opening, and an opening has one id and one end.

    Settled alerts are also compared among themselves, so that having once been provisional excuses nothing.
    """
    yield from ((Promise.ALERTS, f"{a} has ended, yet is provisional") for a in answer.past if a.provisional)
    for alert in (alert for alert in answer.open + answer.past if alert.type == "alert"):
        opening = (alert.rule, alert.district, alert.opened)
        for key in (alert.id, opening, *([(alert.id, "closed")] if alert.closed else [])):
            first = firsts.setdefault((Promise.PROVISIONAL, key), alert)
            settled = alert if alert.provisional else firsts.setdefault((Promise.ALERTS, key), alert)
            if _differ(settled, alert):
                yield Promise.ALERTS, f"{alert} contradicts {settled}"
            elif _differ(first, alert):
                moved = (first.rule, first.district) == (alert.rule, alert.district)
                yield Promise.PROVISIONAL if moved else Promise.ALERTS, f"{alert} contradicts {first}"
    if len({(alert.rule, alert.district) for alert in answer.open}) < len(answer.open):
        yield Promise.ALERTS, "one rule has two open alerts in a district"


def _differ(one: Alert, other: Alert) -> bool:
    ends_differ = bool(one.closed and other.closed and one.closed != other.closed)
    return ends_differ or any(
        getattr(one, name) != getattr(other, name) for name in ("id", "rule", "district", "opened")
    )
