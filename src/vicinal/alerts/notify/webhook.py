"""What to post to a webhook: one message for each step of an alert, each correction and each heartbeat."""

from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from vicinal.alerts.ledger import Key
from vicinal.alerts.notify.snapshot import Bulletin
from vicinal.alerts.rules import CORRECTION, WATCHDOG, AlertSettings
from vicinal.alerts.state import Alert, Event
from vicinal.alerts.views import AlertView, CorrectionView, Views


class Message(msgspec.Struct, omit_defaults=True):
    key: str
    """The same on every node and every try."""
    event: str
    sender: str
    simulated: bool
    time: datetime
    text: str
    alert: AlertView | None = None
    correction: CorrectionView | None = None


@dataclass(frozen=True)
class Letter:
    thread: Key
    """The messages of one thread are delivered in order."""
    message: Message


def letters(
    bulletin: Bulletin, views: Views, settings: AlertSettings, simulated: bool, since_s: float
) -> list[Letter]:
    """Oldest first. What ended before `since_s` is left out."""

    def letter(thread: Key, key: str, event: str, time: datetime, text: str) -> Letter:
        return Letter(thread, Message(key, event, settings.sender, simulated, time, text))

    def steps(alert: Alert) -> Iterator[Letter]:
        for place, step in enumerate(alert.steps):
            view = views.alert(_as_of(alert, place))
            repeats = step.event in (Event.DATA_LOST, Event.DATA_BACK)
            key = f"{alert.id}.{step.event}" + (f".{step.number}" if repeats else "")
            told = letter((alert.rule, alert.district), key, step.event, view.steps[-1].time, view.summary)
            told.message.alert = view
            yield told

    confirmed = (
        alert for alert in bulletin.standing.open if alert.district not in bulletin.standing.unavailable
    )
    found = [told for alert in confirmed for told in steps(alert)]
    for link in bulletin.recent:
        if views.timing.close_s(link.window) < since_s:
            break
        if isinstance(link.record, Alert):
            found += steps(link.record)
        else:
            view = views.correction(link.record, link.window)
            found.append(letter((view.rule, view.district), view.id, CORRECTION, view.issued, view.summary))
            found[-1].message.correction = view
    if bulletin.publishing and (every_s := settings.webhook_watchdog_s):
        beat_s = int(bulletin.now_s // every_s * every_s)
        text = f"Vicinal is publishing. If this does not come every {every_s} s, silence is not an all-clear."
        found.append(letter((WATCHDOG, ""), f"{WATCHDOG}.{beat_s}", WATCHDOG, _time(beat_s), text))
    return sorted(found, key=lambda told: told.message.time)


def _as_of(alert: Alert, place: int) -> Alert:
    """Only the opening and that step, so that a key has one body however late it is sent."""
    first, step = alert.steps[0], alert.steps[place]
    steps = (first, step) if place else (first,)
    return replace(alert, steps=steps)


def _time(time_s: float) -> datetime:
    return datetime.fromtimestamp(time_s, UTC)
