"""What to post to an Alertmanager's `/api/v2/alerts`.

Labels are an alert's identity there, so they name neither the node nor a value: every node sends the same
alerts, and Alertmanager keeps one of each. It resolves an alert by itself at `endsAt`. So that a dead
pipeline is not an all-clear, open alerts are given a day, and are resolved by an explicit message. Only the
watchdog is left to expire.
"""

from collections.abc import Container
from datetime import UTC, datetime
from typing import Any

from vicinal.alerts.notify.snapshot import RECENT_S, Bulletin
from vicinal.alerts.rules import CORRECTION, WATCHDOG
from vicinal.alerts.views import AlertView, CorrectionView, Views

PATH = "/api/v2/alerts"
RESOLVED_RESEND_S = 300
CORRECTION_SHOWN_S = 3600


def postable(
    bulletin: Bulletin, views: Views, site_labels: dict[str, str], resolved: Container[str]
) -> list[dict[str, Any]]:
    """`resolved` holds the ids of the closed alerts that this Alertmanager has already accepted."""
    now_s = bulletin.now_s
    # A clock that is far behind must not resolve them.
    ends_s = max(now_s, bulletin.standing.fresh_until_s) + RECENT_S
    posts = [_alert(alert, ends_s) for alert in bulletin.open]
    taken = {tuple(post["labels"].values()) for post in posts}
    for view in map(views.record, bulletin.recent):
        if isinstance(view, CorrectionView):
            posts += [_correction(view)] if now_s < view.issued.timestamp() + CORRECTION_SHOWN_S else []
        elif view.closed:
            post = _alert(view, view.closed.timestamp())
            labels = tuple(post["labels"].values())
            due = view.id not in resolved or now_s < view.closed.timestamp() + RESOLVED_RESEND_S
            posts += [post] if due and labels not in taken else []
            taken.add(labels)
    if bulletin.publishing:
        summary = "Vicinal is publishing. If this alert stops, silence is not an all-clear."
        labels_ = {"alertname": WATCHDOG, "severity": "none"}
        posts.append(_post(labels_, {"summary": summary}, now_s - 60, bulletin.standing.fresh_until_s))
    return [post | {"labels": post["labels"] | site_labels} for post in posts]


def _alert(alert: AlertView, ends_s: float) -> dict[str, Any]:
    labels = {"alertname": alert.rule, "district": alert.district, "severity": alert.severity}
    notes: dict[str, Any] = {"id": alert.id, "summary": alert.summary, "state": alert.state}
    notes["lacking_data"] = "true" if alert.lacking_data else "false"
    if alert.terms:
        labels["kind"] = alert.terms.kind
        known = alert.latest or alert.steps[-1]
        notes |= {name: getattr(known, name) for name in ("mean", "lo", "hi", "probability", "observed")}
        notes |= {name: getattr(alert.terms, name) for name in ("unit", "threshold", "confidence")}
    return _post(labels, notes, alert.opened.timestamp(), ends_s)


def _correction(view: CorrectionView) -> dict[str, Any]:
    labels = {"alertname": CORRECTION, "rule": view.rule, "district": view.district, "id": view.id}
    labels |= {"severity": "info", "was": view.was, "now": view.now}
    issued_s = view.issued.timestamp()
    return _post(labels, {"summary": view.summary}, issued_s, issued_s + CORRECTION_SHOWN_S)


def _post(labels: dict[str, str], notes: dict[str, Any], starts_s: float, ends_s: float) -> dict[str, Any]:
    return {
        "labels": labels,
        "annotations": {name: str(value) for name, value in notes.items() if value is not None},
        "startsAt": datetime.fromtimestamp(starts_s, UTC),
        "endsAt": datetime.fromtimestamp(ends_s, UTC),
    }
