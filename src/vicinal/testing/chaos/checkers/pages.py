"""Checks that no alert vanishes, when each answer is only a page of the list.

A page has every alert that ended from its `next` until the `to` that it was asked for. The first page has the
open ones too. The whole record says when an alert ended, and so which pages owed it.
"""

import heapq
import math
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from urllib.parse import parse_qs, urlsplit

import msgspec

from vicinal.testing.chaos.checkers.alerts import Alert
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.readers.log import Ask, Read


class Page(msgspec.Struct, frozen=True):
    unavailable: list[str]
    open: list[Alert]
    past: list[Alert]
    next: datetime | None
    incomplete: list[str] = []

    @property
    def alerts(self) -> list[Alert]:
        return [alert for alert in self.open + self.past if alert.type == "alert"]


def no_alert_vanishes(
    answers: Iterable[tuple[Read, bytes]], nodes: Sequence[str], final_s: float, findings: Findings
) -> None:
    """The answers come in the order in which they were asked for. The last reads begin at `final_s`."""
    pages = list(_decoded(answers, findings))
    ends_s = {a.id: a.paged_at.timestamp() for _, page in pages for a in page.alerts if a.paged_at}
    known, running = dict[str, Alert](), list[tuple[float, int]]()
    for number, (read, page) in enumerate(pages):
        while running and running[0][0] < read.asked_s:
            shown = pages[heapq.heappop(running)[1]][1].alerts
            known |= {alert.id: alert for alert in shown if alert.closed or alert.id not in known}
        heapq.heappush(running, (read.done_s, number))
        owed, listed = _owed(read, page, known.values(), ends_s), {alert.id: alert for alert in page.alerts}
        findings.evidence["reads that owed an alert"] += bool(owed)
        findings.evidence["alerts owed"] += len(owed)
        for alert in owed:
            if alert.id not in listed:
                findings.broke(Promise.ALERTS, f"{read}: {alert.id} has vanished from its page")
            elif alert.closed and not listed[alert.id].agrees_with(alert):
                findings.broke(Promise.ALERTS, f"{read}: {listed[alert.id]} contradicts {alert}")
        for alert in (alert for alert in page.alerts if alert.provisional):
            findings.evidence["provisional alerts read"] += 1
            if read.asked_s >= final_s:
                findings.broke(Promise.ALERTS, f"{read}: {alert.id} is still provisional in the end")
        for alert in (alert for alert in page.open if alert.replaced_by and read.asked_s >= final_s):
            findings.broke(Promise.ALERTS, f"{read}: the twin {alert.id} is still open in the end")
    findings.evidence["reads of alerts"] = len(pages)
    last = (each for each in pages if each[0].asked_s >= final_s and each[0].ask is not Ask.ALERTS_AGAIN)
    whole = {read.node for read, page in last if not (page.next or page.unavailable or page.incomplete)}
    if lacking := sorted(set(nodes) - whole):
        findings.broke(Promise.FILLED, f"in the end, {', '.join(lacking)} did not list every alert")


def _decoded(answers: Iterable[tuple[Read, bytes]], findings: Findings) -> Iterator[tuple[Read, Page]]:
    for read, body in answers:
        try:
            yield read, msgspec.json.decode(body, type=Page)
        except msgspec.DecodeError as error:
            findings.broke(Promise.WELL_FORMED, f"{read}: {error}")


def _owed(read: Read, page: Page, known: Iterable[Alert], ends_s: dict[str, float]) -> list[Alert]:
    """An alert that no read ever saw end is still open."""
    from_s = page.next.timestamp() if page.next else -math.inf
    owed = [a for a in known if a.district not in page.unavailable and ends_s.get(a.id, math.inf) >= from_s]
    if to := parse_qs(urlsplit(read.path).query).get("to"):
        return [alert for alert in owed if alert.paged_at and alert.paged_at.timestamp() < float(to[0])]
    return owed
