"""The alerts and outages that overlap a period."""

import itertools
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import msgspec

from vicinal.client.client import Client
from vicinal.core.timing import DAY_S
from vicinal.schema.outages import Outage

PAGE = 1000
OUTAGES_AT_ONCE_S = 30 * DAY_S
"""A node reads only so many records for one answer."""


class Alert(msgspec.Struct):
    """An alert, a warning or a notice."""

    id: str
    type: str
    rule: str
    district: str
    severity: str
    state: str
    opened: datetime
    closed: datetime | None
    simulated: bool
    summary: str


@dataclass
class Events:
    alerts: list[Alert] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    unavailable: set[str] = field(default_factory=set)
    """Districts that may have had more."""


def read_events(client: Client, start_s: int, end_s: int, now_s: float) -> Events:
    """Nodes list them by when they ended, which may be at any time since the period began."""

    def overlaps(began: datetime, ended: datetime | None) -> bool:
        return began.timestamp() < end_s and (ended is None or ended.timestamp() > start_s)

    alert_pages = [client.alerts(**{"from": start_s}, limit=PAGE)]
    while following := alert_pages[-1]["next"]:
        alert_pages.append(client.alerts(**{"from": start_s}, to=following, state="past", limit=PAGE))
    cuts = range(start_s, int(now_s) + 1, OUTAGES_AT_ONCE_S)
    outage_pages = [client.outages(*each, state="past", limit=PAGE) for each in itertools.pairwise(cuts)]
    outage_pages.append(client.outages(cuts[-1], limit=PAGE))
    listed = _distinct(alert_pages, "open", "warnings", "notices", "past")
    alerts = msgspec.convert([each for each in listed if each["type"] != "correction"], list[Alert])
    outages = msgspec.convert(_distinct(outage_pages, "open", "past"), list[Outage])
    return Events(
        sorted((each for each in alerts if overlaps(each.opened, each.closed)), key=lambda each: each.opened),
        sorted(
            (each for each in outages if overlaps(each.start, each.end) and not each.merged_into),
            key=lambda each: each.start,
        ),
        {district for page in alert_pages + outage_pages for district in page["unavailable"]},
    )


def _distinct(pages: list[dict[str, Any]], *lists: str) -> list[dict[str, Any]]:
    return list({each["id"]: each for page in pages for name in lists for each in page[name]}.values())
