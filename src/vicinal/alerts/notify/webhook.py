"""Tells a webhook of each step of an alert, each correction and each heartbeat.

A district's replicas send in order of rank: each waits its time, asks the others what they have delivered,
and sends the rest. So a message is normally sent once, and whatever fails, at least once.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

import msgspec
from msgspec.structs import replace

from vicinal.alerts.notify.bulletin import RECENT_S, Bulletin, is_news
from vicinal.alerts.notify.outbox import Outbox
from vicinal.alerts.notify.receiver import Receiver, recall, remember
from vicinal.alerts.state import Alert, Correction, Event, Key, Link, public_rule
from vicinal.alerts.views import AlertView, CorrectionView
from vicinal.core.rules import CORRECTION, WATCHDOG

BACKLOG_S = 3600
"""A node that has never used a webhook tells it of alerts that ended up to this long ago."""
CONNECTIONS = 5
ROUND_S = 1.0
"""After this long a round begins no more messages, so that a new alert can go ahead of a backlog."""
FAILURES_PER_ROUND_MAX = 3
_HEARTBEAT: Key = (WATCHDOG, "")


class Message(msgspec.Struct, omit_defaults=True):
    key: str
    """The same on every node and every try."""
    event: str
    sender: str
    simulated: bool
    time: datetime
    text: str
    link: str
    alert: AlertView | None = None
    correction: CorrectionView | None = None


class Receipts(msgspec.Struct):
    """What one webhook is known to have accepted."""

    since_s: float
    keys: dict[str, float] = {}
    """When each was accepted, or last found to be still wanted."""
    format: Literal[1] = 1


@dataclass(frozen=True)
class _Item:
    """A message that is owed. It is worded only when it is sent."""

    track: Key
    key: str
    event: str
    time_s: float
    record: Alert | Link | None = None
    step: int = 0

    def may_be_sent(self, bulletin: Bulletin) -> bool:
        """An ending is held for as long as it would mislead, and does not hold up the messages behind it."""
        if self.event == Event.CLEARED:
            return bulletin.is_clear(self.track)
        if self.event == Event.WARNING_ENDED:
            return bulletin.is_quiet(self.track)
        return self.record is None or bulletin.is_current(self.track[1])


class WebhookSender:
    def __init__(self, receiver: Receiver, outbox: Outbox) -> None:
        self.receiver, self._outbox = receiver, outbox
        self._path = outbox.data_dir / f"webhook-{receiver.id}.json"
        self._receipts = recall(self._path, Receipts) or Receipts(math.inf)
        self._ours_s: dict[str, float] = {}
        """When each owed message falls to this node, by the monotonic clock."""
        self._failures: Counter[str] = Counter()

    def delivered(self, keys: list[str]) -> list[str]:
        return [key for key in keys if key in self._receipts.keys]

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        bulletin, outbox = await self._outbox.bulletin(), self._outbox
        owed, now_s = self._owed(bulletin), time.monotonic()
        self._ours_s = {item.key: self._ours_s.get(item.key) or now_s + self._delay_s(item) for item in owed}
        self._failures = Counter({key: count for key, count in self._failures.items() if key in self._ours_s})
        failed = False
        if due := [item for item in owed if self._ours_s[item.key] <= now_s]:
            known = len(self._receipts.keys)
            failed = await self._send_all(await self._left_to_us(due))
            if len(self._receipts.keys) > known:
                await asyncio.to_thread(remember, self._path, msgspec.json.encode(self._receipts))
        waiting = [at_s for key, at_s in self._ours_s.items() if key not in self._receipts.keys]
        self.receiver.pending = len(waiting)
        if not any(key not in self._receipts.keys for key in self._failures):
            self.receiver.error = None
        return None if failed else min(waiting, default=now_s + outbox.pace.resend_s) - time.monotonic()

    def _owed(self, bulletin: Bulletin) -> list[_Item]:
        """Oldest first."""
        receipts, now_s = self._receipts, bulletin.now_s
        receipts.since_s = min(receipts.since_s, now_s - BACKLOG_S)
        items = list(_items(bulletin, receipts.since_s, self._outbox.settings.webhook_watchdog_s))
        wanted = {item.key for item in items}
        receipts.keys = {
            key: now_s if key in wanted else at_s
            for key, at_s in receipts.keys.items()
            if key in wanted or at_s > now_s - RECENT_S
        }
        owed = (item for item in items if item.key not in receipts.keys and item.may_be_sent(bulletin))
        return sorted(owed, key=lambda item: item.time_s)

    def _replicas(self, item: _Item) -> list[str]:
        return list(self._outbox.replicas(item.track[1] if item.record else None))

    def _rank(self, item: _Item) -> int:
        return [*self._replicas(item), self._outbox.node].index(self._outbox.node)

    def _delay_s(self, item: _Item) -> float:
        """A heartbeat must fall to the last replica before the next one replaces it."""
        rank_s = self._outbox.pace.rank_s
        most_s = rank_s if item.record else self._outbox.settings.webhook_watchdog_s / 4
        return self._rank(item) * min(rank_s, most_s)

    async def _left_to_us(self, due: list[_Item]) -> list[_Item]:
        """A replica that is ahead of us and is getting through its share has another turn."""
        outbox, keys = self._outbox, [item.key for item in due]
        peers = {name for item in due for name in self._replicas(item)} - {outbox.node}
        answers = await asyncio.gather(*(outbox.ask(peer, self.receiver.id, keys) for peer in peers))
        theirs = {key for answer in answers for key in answer}
        self._receipts.keys |= dict.fromkeys(theirs, time.time())
        busy = {self._replicas(item)[0] for item in due if item.key in theirs and self._rank(item)}
        left = []
        for item in (item for item in due if item.key not in theirs):
            if self._rank(item) and self._replicas(item)[0] in busy:
                self._ours_s[item.key] = time.monotonic() + self._delay_s(item)
            else:
                left.append(item)
        return left

    async def _send_all(self, items: list[_Item]) -> bool:
        """Each track's messages in order. Hazards go first, and a track that was refused goes last."""
        tracks: dict[Key, list[_Item]] = {}
        for item in items:
            tracks.setdefault(item.track, []).append(item)

        def urgency(items: list[_Item]) -> tuple[int, bool]:
            return self._failures[items[0].key], all(
                i.event not in (Event.OPENED, Event.WARNED) for i in items
            )

        queue, failures = iter(sorted(tracks.values(), key=urgency)), 0
        end_s = time.monotonic() + ROUND_S

        async def drain() -> None:
            nonlocal failures
            while (
                failures < FAILURES_PER_ROUND_MAX
                and time.monotonic() < end_s
                and (items := next(queue, None))
            ):
                for item in items:
                    if not await self._send(item):
                        failures += 1
                        break

        await asyncio.gather(*(drain() for _ in range(CONNECTIONS)))
        return failures > 0

    async def _send(self, item: _Item) -> bool:
        outbox = self._outbox
        if not item.may_be_sent(bulletin := await outbox.bulletin()):
            return True
        message = _message(item, bulletin, outbox)
        error = await self.receiver.post(outbox.session, message, item.key)
        if item.record and not (error and self._failures[item.key]):
            about = (item.key, item.event, public_rule(item.track[0]), item.track[1])
            outbox.log.add((await outbox.bulletin()).now_s, self.receiver, about, message.text, error)
        if error:
            self._failures[item.key] += 1
            self.receiver.fail(error)
        else:
            self._receipts.keys[item.key] = bulletin.now_s
        return error is None


def _items(bulletin: Bulletin, since_s: float, watchdog_s: int) -> Iterator[_Item]:
    """What ended before `since_s` is left out."""
    close_s = bulletin.views.timing.close_s
    links = [link for link in bulletin.recent if close_s(link.window) >= since_s]
    ended = (link.record for link in reversed(links) if isinstance(link.record, Alert))
    for alert in (*ended, *(alert for _, alert in bulletin.standing.open)):
        for place, step in enumerate(alert.steps):
            repeats = step.event in (Event.DATA_LOST, Event.DATA_BACK)
            key = f"{alert.id}.{step.event}" + (f".{step.number}" if repeats else "")
            key += f".{step.known.window}" if step.blind else ""
            yield _Item(
                (alert.rule, alert.district), key, step.event, close_s(step.known.window), alert, place
            )
    for link in links:
        if isinstance(record := link.record, Correction) and is_news(record):
            yield _Item((record.rule, record.district), record.id, CORRECTION, close_s(link.window), link)
    if watchdog_s and bulletin.now_s < bulletin.publishing_until_s:
        beat_s = int(bulletin.now_s // watchdog_s * watchdog_s)
        yield _Item(_HEARTBEAT, f"{WATCHDOG}.{beat_s}", WATCHDOG, beat_s)


def _message(item: _Item, bulletin: Bulletin, outbox: Outbox) -> Message:
    views, record = bulletin.views, item.record
    head = (item.key, item.event, outbox.settings.sender)
    at = datetime.fromtimestamp(item.time_s, UTC)
    if record is None:
        every_s = outbox.settings.webhook_watchdog_s
        text = f"Vicinal is publishing. If this does not come every {every_s} s, silence is not an all-clear."
        return Message(*head, views.simulated, at, text, views.link())
    if isinstance(record, Link):
        assert isinstance(record.record, Correction)
        told = views.correction(record.record, record.window)
        return Message(*head, told.simulated, at, f"{told.text} {told.link}", told.link, correction=told)
    then = replace(record, steps=record.steps[: item.step + 1])
    view = bulletin.view(then)
    if then.is_open and not record.is_open:
        view.summary = f"Delayed, and since ended: {views.alert(then).text}"
    return Message(*head, view.simulated, at, f"{view.text} {view.link}", view.link, alert=view)
