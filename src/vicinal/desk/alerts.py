"""Finds alerts by their ids, which a fault can change."""

from typing import Any

from vicinal.client import Client
from vicinal.schema.errors import NotFound

PAST_MAX = 1000


def listed(client: Client, **parameters: Any) -> list[dict[str, Any]]:
    answer = client.alerts(limit=PAST_MAX, **parameters)
    found = (each for sort in ("open", "warnings", "notices", "past") for each in answer[sort])
    return [each for each in found if each["type"] != "correction"]


def find(client: Client, alert_id: str) -> dict[str, Any]:
    for state in ("open", "past"):
        for alert in listed(client, state=state):
            if alert["id"] == alert_id:
                return alert
    raise NotFound(f"no open alert has the id {alert_id!r}, nor has any of the last {PAST_MAX:,} to end")


def with_replaced(client: Client, alert: dict[str, Any]) -> set[str]:
    """Its id, and those of the twins that have ended as `replaced` by it or by each other."""
    others = listed(client, state="past", district=alert["district"])
    ids = {alert["id"]}
    while more := {each["id"] for each in others if each.get("replaced_by") in ids} - ids:
        ids |= more
    return ids
