"""Tells a webhook of each step of an alert, each correction and each heartbeat.

A district's replicas send in order of rank: each waits its time, asks the others what they have delivered,
and sends the rest. One that does not answer has no turn. So a message is normally sent once, and whatever
fails, at least once.

Where no node has receipts, as after all were restored, nobody knows what the webhook was told last.
It then gets the present first, and what had already ended after that. It may also hold alerts that the
restored nodes have never heard of, so it is told which are open in each district, and ends the others.
"""

import asyncio
import math
import re
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator
from datetime import UTC, datetime
from itertools import takewhile
from typing import Any, Literal, NamedTuple
from urllib.parse import quote

import aiohttp
import msgspec
from msgspec.structs import replace

from vicinal.aio import in_pieces, monotonic_s
from vicinal.alerts.notify.context import SenderContext
from vicinal.alerts.notify.progress import SILENCE
from vicinal.alerts.notify.receiver import Receiver, is_too_large, recall, remember
from vicinal.alerts.notify.snapshot import RECENT_S, Snapshot, as_withdrawn, is_behind
from vicinal.alerts.state import ENDINGS, Alert, Correction, Event, Key, Link, Step, public_rule
from vicinal.alerts.views import AlertView, CorrectionView
from vicinal.core.settings.rules import CORRECTION, WATCHDOG
from vicinal.site import paths

BACKLOG_S = 3600
"""A node that has never used a webhook tells it of alerts that ended up to this long ago."""
CONNECTIONS_MAX = 256
"""Each track has one of its own, so a webhook that is slow to answer delays no other district's alert."""
OLD_CONNECTIONS_MAX = 16
"""Likely repeats wait while so many are in use, so that they cannot crowd out the news."""
ROUND_S, ROUND_S_A_MESSAGE = 1.0, 5e-4
"""A round sends for this long, and slower answers come during later ones.

Each round goes through all messages, so it lasts longer if there are many.
"""
ITEMS_A_PIECE = 500
"""The node's other work runs after each so many."""
FINISH_S = 3.0
PROBES = 3
"""While a webhook refuses everything, a round tries only this many tracks again."""
NAMED_MAX = 10
RESTORED = "restored"
_HEARTBEAT: Key = (WATCHDOG, "")
_ENDING_KEY = re.compile(rf"(.+)\.(?:{'|'.join(ENDINGS)})\.(\d+)")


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
    restated: bool = False
    """The alert is open, whatever was told of it before the nodes lost their receipts."""
    district: str | None = None
    open: list[str] | None = None
    """With `RESTORED`, the district's open ids. Any other that began by `time` is no longer followed."""
    outage: dict[str, Any] | None = None


async def post_message(receiver: Receiver, session: aiohttp.ClientSession, message: Message) -> str | None:
    """Returns what went wrong. One that is too large goes again without advice, or with short lists."""
    if not is_too_large(error := await receiver.post(session, message, message.key)):
        return error
    short = replace(message)
    if (alert := message.alert) and alert.advice:
        short.alert, short.text = replace(alert, advice=msgspec.UNSET), f"{alert.text} {alert.link}"
    if message.outage:
        lists = {name: each[:NAMED_MAX] for name, each in message.outage.items() if isinstance(each, list)}
        short.outage = message.outage | lists
        short.outage |= {} if short.outage == message.outage else {"complete": False}
    return error if short == message else await receiver.post(session, short, short.key)


def named(ids: list[str]) -> str:
    """The first few, for a text beside the whole list."""
    more = f" and {len(ids) - NAMED_MAX:,} more" if len(ids) > NAMED_MAX else ""
    return ", ".join(ids[:NAMED_MAX]) + more


class Receipts(msgspec.Struct):
    """What one webhook is known to have accepted."""

    since_s: float
    keys: dict[str, float] = {}
    """When each was accepted, or last found to be still wanted."""
    format: Literal[1] = 1

    @property
    def began_s(self) -> float:
        """What was accepted before this is not known."""
        return self.since_s + BACKLOG_S

    def renew(self, wanted: set[str], now_s: float) -> None:
        """Forgets those that have not been wanted for a day. A leap of the clock ages none."""
        leap_s = now_s - max(self.keys.values(), default=now_s)
        leap_s *= abs(leap_s) > BACKLOG_S
        renewed = {key: now_s if key in wanted else at_s + leap_s for key, at_s in self.keys.items()}
        self.keys = {key: at_s for key, at_s in renewed.items() if at_s > now_s - RECENT_S}


class _Item(NamedTuple):
    """A message that is owed. It is worded only when it is sent."""

    track: Key
    key: str
    event: str
    time_s: float
    turn_s: float
    """Orders a track's messages. It is after `time_s` if a step was dated before the one before it."""
    record: Alert | Link | None = None
    step: int = 0
    is_old: bool = False
    """Whether its record had ended before the receipts began. It is then likely a repeat."""
    reopens: bool = False
    """Whether the webhook has accepted an end of this alert, which goes on."""
    restates: bool = False
    """Whether nodes that are lost may have told its end."""
    end_key: str = ""
    """That of its alert's ending, if it is the warning or the opening of one that has ended."""

    @property
    def lane(self) -> tuple[Key, bool]:
        """The messages of one lane are sent in order."""
        return self.track, self.is_old

    @property
    def raises(self) -> bool:
        """Whether it is the step that gave an open alert its level."""
        alert = self.record
        return (
            isinstance(alert, Alert)
            and alert.is_open
            and alert.steps[self.step] == (alert.opening or alert.steps[0])
        )

    @property
    def replaced(self) -> str | None:
        """Its alert's id, if that was replaced. Then only its end is sent, and only if it was told."""
        return self.record.id if isinstance(self.record, Alert) and self.record.replaced else None

    @property
    def ends_again(self) -> str | None:
        """Its alert's id, if it is an ending from a retracted block. A step back gives that another key."""
        alert = self.record
        return (
            alert.id
            if isinstance(alert, Alert) and alert.steps[self.step].issued and not alert.replaced
            else None
        )

    def is_told(self, accepted: Container[str]) -> bool:
        """A warning from a block that was decided late must not follow its opening, nor either the end."""
        if self.key in accepted or self.end_key in accepted:
            return True
        is_warning = isinstance(self.record, Alert) and self.event == Event.WARNED
        return is_warning and self.key.removesuffix(self.event) + Event.OPENED in accepted

    def may_be_sent(self, snapshot: Snapshot) -> bool:
        """Whether it may go now. An ending waits while it would mislead, and holds up no other message."""
        if isinstance(self.record, Alert) and self.event in (Event.CLEARED, Event.WARNING_ENDED):
            return snapshot.is_true(self.record) or snapshot.has_lapsed(self.record)
        if self.event == RESTORED:
            return snapshot.is_fresh(self.track[1])
        return self.record is None or snapshot.is_current(self.track[1])


class WebhookSender:
    def __init__(self, receiver: Receiver, context: SenderContext) -> None:
        self.receiver, self._context = receiver, context
        self._path = context.data_dir / paths.RECEIPTS.format(receiver.id)
        self._receipts = recall(self._path, Receipts) or Receipts(math.inf)
        earlier = recall(context.data_dir / paths.EARLIER_RECEIPTS / self._path.name, Receipts)
        self._backed_up = frozenset(earlier.keys if earlier else ())
        """Accepted before the backup from which this disk was restored. Only open alerts are told again."""
        self._ours_s: dict[str, float] = {}
        """When each owed message falls to this node, by the monotonic clock."""
        self._owed_since_s: dict[str, float] = {}
        self._silent: set[str] = set()
        """The earlier replicas that did not answer when a message last fell due."""
        self._failures: Counter[str] = Counter()
        self._sending: dict[tuple[Key, bool], asyncio.Task[bool]] = {}
        self._accepts, self._surveyed = True, False
        self._changes = self._saved_changes = 0
        self._finishing = False
        self.caught_up_s = 0.0
        """When it last owed nothing."""

    def close(self) -> None:
        for task in self._sending.values():
            task.cancel()
        if self._changes != self._saved_changes:
            remember(self._path, msgspec.json.encode(self._receipts))

    @property
    def since_s(self) -> float | None:
        return None if math.isinf(self._receipts.since_s) else self._receipts.since_s

    async def survey(self, wake: Callable[[], None]) -> None:
        """Takes over what other nodes owe the webhook, however far back, since they may be about to go."""
        context, heard = self._context, set[str]()
        while True:
            peers = sorted(context.senders() - heard - {context.node})
            answers = await context.ask_all(peers, self.receiver.id, [])
            known = {peer: each.since_s for peer, each in zip(peers, answers, strict=True) if each.since_s}
            heard.update(known)
            if self._go_back_to(min(known.values(), default=math.inf)) or not self._surveyed:
                self._surveyed = True
                wake()
            await asyncio.sleep(context.intervals.resend_s / 3)

    def _go_back_to(self, since_s: float) -> bool:
        if earlier := since_s < self._receipts.since_s:
            self._receipts.since_s, self._changes = since_s, self._changes + 1
        return earlier

    def delivered(self, keys: list[str]) -> list[str]:
        return [key for key in keys if key in self._receipts.keys]

    def take_receipts(self, keys: list[str]) -> None:
        self._receipts.keys = dict.fromkeys(keys, self._context.now_s()) | self._receipts.keys
        self._changes += 1

    async def finish(self) -> list[str]:
        """Sends no more. Returns the keys that the webhook has accepted, after a wait for its answers."""
        self._finishing = True
        if self._sending:
            await asyncio.wait(self._sending.values(), timeout=FINISH_S)
        return list(self._receipts.keys)

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        snapshot, context = await self._context.snapshot(), self._context
        owed, now_s = await self._owed(snapshot), monotonic_s()
        if new := [item for item in owed if item.key not in self._ours_s]:
            self._silent = await self._silent_before_us(new)
        self._ours_s = {item.key: self._ours_s.get(item.key) or now_s + self._delay_s(item) for item in owed}
        self._owed_since_s = {key: self._owed_since_s.get(key, now_s) for key in self._ours_s}
        self._keep_order(owed)
        self._failures = Counter({key: count for key, count in self._failures.items() if key in self._ours_s})
        due = [item for item in owed if self._ours_s[item.key] <= now_s and item.lane not in self._sending]
        ours = self._without_early_lists(await self._left_to_us(due, snapshot), owed) if due else []
        failed = await self._send_lanes(self._by_urgency(ours), max(ROUND_S, ROUND_S_A_MESSAGE * len(ours)))
        if progressed := (changes := self._changes) != self._saved_changes:
            await asyncio.to_thread(remember, self._path, msgspec.json.encode(self._receipts))
            self._saved_changes = changes
        waiting = [at_s for key, at_s in self._ours_s.items() if key not in self._receipts.keys]
        self.receiver.pending = len(waiting)
        if self._surveyed and not waiting:
            self.caught_up_s = snapshot.now_s
        if not any(key not in self._receipts.keys for key in self._failures):
            self.receiver.error = None
        if progressed:  # A receipt can release messages that were held back for it.
            waiting.append(now_s)
        return None if failed else min(waiting, default=now_s + context.intervals.resend_s) - monotonic_s()

    async def _owed(self, snapshot: Snapshot) -> list[_Item]:
        """The messages that the receiver lacks, oldest first."""
        receipts, now_s = self._receipts, snapshot.now_s
        self._go_back_to(now_s - BACKLOG_S)
        watchdog_s = self._context.settings.webhook_watchdog_s
        items = await in_pieces(_items(snapshot, receipts, watchdog_s), ITEMS_A_PIECE)
        items += _reopenings(snapshot, items, receipts.keys)
        items += _after_rebuilds(snapshot, items, receipts.keys)
        items += self._restorations(snapshot)
        wanted = {item.key for item in items}
        receipts.renew(wanted, now_s)
        receipts.keys |= {
            each.key: now_s for each in items if each.key in self._backed_up and not each.raises
        }
        ends = _accepted_ends(receipts.keys)
        receipts.keys |= {each.key: now_s for each in items if each.ends_again in ends}
        known = {item.replaced for item in items if item.replaced and item.key in receipts.keys}
        owed = [
            item
            for item in items
            if not item.is_told(receipts.keys) and item.may_be_sent(snapshot)
            if not (item.time_s < receipts.began_s and _may_have_other_key(item, snapshot))
            if not item.replaced or (item.event in ENDINGS and item.replaced in known)
        ]
        present = {item.track for item in owed if not item.is_old}
        unsure = {item.track for item in owed if self._is_unsure(item, snapshot)}
        owed = [i for i in owed if i.track not in unsure and not (i.is_old and i.track in present)]
        return sorted(owed, key=lambda item: item.turn_s)

    def _restorations(self, snapshot: Snapshot) -> Iterator[_Item]:
        """One for each district, if this disk was restored and no node has receipts as old as its backup."""
        began_s, (backup_s, restore_s) = self._receipts.began_s, self._context.lost_s
        if (
            self._surveyed
            and backup_s < began_s < restore_s + RECENT_S
            and snapshot.now_s < began_s + RECENT_S
        ):
            yield from (_restoration(name, began_s) for name in snapshot.status.heads)

    def _is_inherited(self, item: _Item) -> bool:
        """Whether it raises an open alert whose end may have been told before the receipts began."""
        return item.raises and item.time_s < self._receipts.began_s

    def _is_restated(self, item: _Item, snapshot: Snapshot) -> bool:
        """Whether its end may have been told from blocks that are lost. Its own key would then be dropped."""
        return self._is_inherited(item) and _resumed(item, snapshot) > 0

    def _is_unsure(self, item: _Item, snapshot: Snapshot) -> bool:
        """Whether its key or its turn depends on the peers' receipts, or on a gap that may be under way."""
        if self._is_inherited(item) and not snapshot.has_every_ending(item.track[1]):
            return True
        return not self._surveyed and (item.is_old or self._is_restated(item, snapshot))

    def _replicas(self, item: _Item) -> list[str]:
        return list(self._context.replicas(item.track[1] or None))

    def _before_us(self, item: _Item) -> set[str]:
        return set(takewhile(self._context.node.__ne__, self._replicas(item)))

    async def _silent_before_us(self, items: list[_Item]) -> set[str]:
        peers = sorted({name for item in items for name in self._before_us(item)})
        answers = await self._context.ask_all(peers, self.receiver.id, [])
        return {peer for peer, answer in zip(peers, answers, strict=True) if answer == SILENCE}

    def _rank(self, item: _Item) -> int:
        return len(self._before_us(item) - self._silent)

    def _delay_s(self, item: _Item) -> float:
        """How long to leave it to earlier replicas. A heartbeat must reach the last before it is replaced."""
        rank_s = self._context.intervals.rank_s
        most_s = rank_s if item.track[1] else self._context.settings.webhook_watchdog_s / 4
        turns = 4 if item.event == RESTORED else 1  # It follows a warning and an opening, in a later round.
        return (self._rank(item) * turns + self._context.newcomer_turns()) * min(rank_s, most_s)

    async def _left_to_us(self, due: list[_Item], snapshot: Snapshot) -> list[_Item]:
        """A replica that is ahead of us and is getting through its share has another turn.

        A checkpoint that this node has skipped may have ended what it would tell, so it first fetches that.
        """
        context, keys = self._context, [item.key for item in due]
        peers = {name for item in due for name in self._replicas(item)}
        for item in (item for item in due if item.record):
            peers.update(context.replicas_at(item.track[1], item.time_s))
        answers = await context.ask_all(peers, self.receiver.id, keys)
        theirs = {key for answer in answers for key in answer.keys}
        self._receipts.keys |= dict.fromkeys(theirs, snapshot.now_s)
        self._changes += len(theirs)
        outdated = self._go_back_to(min((each.since_s or math.inf for each in answers), default=math.inf))
        busy = {self._replicas(item)[0] for item in due if item.key in theirs and self._rank(item)}
        cut_off, left = bool(answers) and all(answer == SILENCE for answer in answers), []
        due = [item for item in due if item.key not in theirs]
        hanging = {item.key for item in due if _hangs_on_receipts(item, snapshot, self._receipts.keys)}
        if cut_off:  # They wait for a peer without limit, and so must hold up no later alert.
            due = [item for item in due if item.key not in hanging]
            self._ours_s |= dict.fromkeys(hanging, monotonic_s() + context.intervals.retry_s)
        for item in due:
            head = snapshot.status.heads.get(item.track[1])
            ends = item.event in (*ENDINGS, RESTORED)
            unconfirmed = ends and not context.is_confirmed(item.track[1], snapshot, answers)
            unconfirmed |= outdated and (item.event == RESTORED or item.key in hanging)
            unconfirmed |= cut_off and self._awaits_receipts(item, snapshot)
            if unconfirmed or (head and not head.is_checkpoint and is_behind(head, answers)):
                self._ours_s[item.key] = monotonic_s() + context.intervals.retry_s
            elif self._rank(item) and self._replicas(item)[0] in busy:
                self._ours_s[item.key] = monotonic_s() + self._delay_s(item)
            else:
                left.append(item)
        self._keep_order(due)
        return [item for item in left if self._ours_s[item.key] <= monotonic_s()]

    def _awaits_receipts(self, item: _Item, snapshot: Snapshot) -> bool:
        """A restated opening pages again, so silent peers get time to say that it has been told.

        That must outlast two windows, for which a node that is cut off still takes its block for the newest.
        """
        wait_s = self._context.intervals.silence_s * max(1, snapshot.views.timing.window_s / 10)
        patient = monotonic_s() < self._owed_since_s[item.key] + wait_s
        return patient and not item.reopens and self._is_restated(item, snapshot)

    def _without_early_lists(self, items: list[_Item], owed: list[_Item]) -> list[_Item]:
        """A district's `RESTORED` waits for its openings, so that none follows a list that leaves it out."""
        raising = {item.track[1] for item in owed if item.raises and item.key not in self._receipts.keys}
        raising |= {district for (rule, district), is_old in self._sending if rule and not is_old}
        early = {item.key: item for item in items if item.event == RESTORED and item.track[1] in raising}
        for key, item in early.items():
            self._ours_s[key] = monotonic_s() + self._context.intervals.retry_s + self._delay_s(item)
        return [item for item in items if item.key not in early]

    def _keep_order(self, items: list[_Item]) -> None:
        """No message falls to this node before an earlier one of its track does."""
        latest_s: dict[tuple[Key, bool], float] = {}
        for item in items:
            at_s = max(self._ours_s[item.key], latest_s.get(item.lane, -math.inf))
            self._ours_s[item.key] = latest_s[item.lane] = at_s

    def _by_urgency(self, items: list[_Item]) -> deque[list[_Item]]:
        """Each lane's messages: first the heartbeat, then hazards, and last what was refused."""
        tracks: dict[tuple[Key, bool], list[_Item]] = {}
        for item in items:
            tracks.setdefault(item.lane, []).append(item)

        def urgency(items: list[_Item]) -> tuple[bool, int, bool, bool]:
            calm = all(item.event not in (Event.OPENED, Event.WARNED) for item in items)
            return items[0].is_old, self._failures[items[0].key], items[0].track != _HEARTBEAT, calm

        untried = sum(not self._failures[items[0].key] for items in tracks.values())
        return deque(sorted(tracks.values(), key=urgency)[: None if self._accepts else untried + PROBES])

    async def _send_lanes(self, lanes: deque[list[_Item]], for_s: float) -> bool:
        """A connection whose messages are accepted takes the next lane. Returns whether any was refused."""
        until_s, sending, answers, refusals = monotonic_s() + for_s, self._sending, 0, 0
        while True:
            while lanes and len(sending) + refusals < (
                OLD_CONNECTIONS_MAX if lanes[0][0].is_old else CONNECTIONS_MAX
            ):
                items = lanes.popleft()
                sending[items[0].lane] = asyncio.create_task(self._send_in_order(items))
            if sending:
                when = asyncio.FIRST_COMPLETED if lanes else asyncio.ALL_COMPLETED
                await asyncio.wait(sending.values(), timeout=ROUND_S, return_when=when)
            done = [sending.pop(lane) for lane, task in list(sending.items()) if task.done()]
            answers, refusals = answers + len(done), refusals + sum(not each.result() for each in done)
            if not (lanes and done and monotonic_s() < until_s):
                break
        if answers:
            self._accepts = answers > refusals
        return refusals > 0

    async def _send_in_order(self, items: list[_Item]) -> bool:
        for item in items:
            if not await self._send(item):
                return False
        return True

    def _awaiting_ends(self, district: str, snapshot: Snapshot) -> set[str]:
        """The ids that the webhook has been told of, and whose own endings are still to come."""
        accepted, items = self._receipts.keys, _items(snapshot, self._receipts, watchdog_s=0)
        told = (item.record for item in items if item.track[1] == district and item.key in accepted)
        return {each.id for each in told if isinstance(each, Alert)} - _accepted_ends(accepted).keys()

    async def _send(self, item: _Item) -> bool:
        context = self._context
        if not item.may_be_sent(snapshot := await context.snapshot()) or item.is_told(self._receipts.keys):
            return True
        if self._finishing:
            return False
        unended = self._awaiting_ends(item.track[1], snapshot) if item.event == RESTORED else ()
        message = _message(item, snapshot, context, unended)
        if self._is_restated(item, snapshot):
            message.key, message.restated = f"{item.key}.restored.{_resumed(item, snapshot)}", True
        error = await post_message(self.receiver, context.session, message)
        if item.track[1] and not (error and self._failures[item.key]):
            about = (message.key, item.event, public_rule(item.track[0]), item.track[1])
            context.log.add(self.receiver, about, message.text, error)
        if error:
            self._failures[item.key] += 1
            self.receiver.fail(error)
        else:
            self._receipts.keys |= dict.fromkeys((item.key, message.key), snapshot.now_s)
            self._changes += 1
        return error is None


def _resumed(item: _Item, snapshot: Snapshot) -> int:
    """The end of the last gap in its district's windows, if that came after it. Otherwise zero."""
    head = snapshot.status.heads.get(item.track[1])
    resumed = max((state.resumed for state in head.chain), default=0) if head else 0
    return resumed if snapshot.views.timing.close_s(resumed) > item.time_s else 0


def _may_have_other_key(item: _Item, snapshot: Snapshot) -> bool:
    """Whether it raised an alert that has ended, and a node may have told it only as restated.

    Its own key would then be new to the webhook, which would hold the alert open for ever. So it is sent only
    if the receipts go back to its time. Otherwise the ending, which has the whole record, goes alone.
    """
    return bool(item.end_key) and _resumed(item, snapshot) > 0


def _hangs_on_receipts(item: _Item, snapshot: Snapshot, accepted: Container[str]) -> bool:
    """Whether its alert began before a gap and has ended, and its opening is not known to have been told."""
    if not isinstance(alert := item.record, Alert) or alert.is_open:
        return False
    first = item._replace(time_s=snapshot.views.timing.close_s(alert.steps[0].known.window))
    return _resumed(first, snapshot) > 0 and _key_of(alert, alert.opening or alert.steps[0]) not in accepted


def _items(snapshot: Snapshot, receipts: Receipts, watchdog_s: int) -> Iterator[_Item]:
    """What ended before the receipts' `since_s` is left out."""
    close_s, since_s = snapshot.views.timing.close_s, receipts.since_s
    links = [link for link in snapshot.recent if close_s(link.window) >= since_s]
    ended = (link.record for link in reversed(links) if isinstance(link.record, Alert))
    for alert in (*ended, *(alert for _, alert in snapshot.status.open), *snapshot.status.successors):
        dropped = (step for step in snapshot.dropped.get(alert.id, ()) if close_s(step.window) >= since_s)
        steps = sorted({step.number: step for step in (*dropped, *alert.steps)}.items())
        whole, turn_s = replace(alert, steps=tuple(step for _, step in steps)), -math.inf
        is_old = not alert.is_open and close_s(alert.steps[-1].window) < receipts.began_s
        for place, step in enumerate(whole.steps):
            turn_s, key = max(turn_s, time_s := close_s(step.known.window)), _key_of(alert, step)
            item = _Item((alert.rule, alert.district), key, step.event, time_s, turn_s, whole, place, is_old)
            if step.event in (Event.WARNED, Event.OPENED) and not alert.is_open:
                item = item._replace(end_key=_key_of(alert, alert.steps[-1]))
            yield item
    for link in links:
        if isinstance(record := link.record, Correction) and record.is_news:
            track, time_s = (record.rule, record.district), close_s(link.window)
            yield _Item(track, record.id, CORRECTION, time_s, time_s, link, is_old=time_s < receipts.began_s)
    if watchdog_s and snapshot.now_s < snapshot.publishing_until_s:
        beat_s = int(snapshot.now_s // watchdog_s * watchdog_s)
        yield _Item(_HEARTBEAT, f"{WATCHDOG}.{beat_s}", WATCHDOG, beat_s, beat_s)


def _key_of(alert: Alert, step: Step) -> str:
    repeats = step.event in (Event.DATA_LOST, Event.DATA_BACK)
    # Two nodes may differ on whether an alert that was left out has a twin. It still ends once.
    event = Event.WITHDRAWN if step.event == Event.REPLACED else step.event
    key = f"{alert.id}.{event}" + (f".{step.number}" if repeats else "")
    return key + (f".{step.known.window}" if step.dated else "")


def _accepted_ends(accepted: Iterable[str]) -> dict[str, int]:
    """The window of each, by its alert's id."""
    return {found[1]: int(found[2]) for key in accepted if (found := _ENDING_KEY.fullmatch(key))}


def _reopenings(snapshot: Snapshot, items: list[_Item], accepted: Iterable[str]) -> list[_Item]:
    """An alert is told again if it goes on after a block that was passed over had its end told."""
    ends = _accepted_ends(accepted)
    return [
        item._replace(key=f"{item.key}.{end}", reopens=True)
        for item in items
        if item.raises and isinstance(alert := item.record, Alert) and (end := ends.get(alert.id))
        if snapshot.status.heads[alert.district].checkpoint > end
    ]


def _restoration(district: str, time_s: float) -> _Item:
    return _Item(
        ("", district), f"{RESTORED}.{quote(district, safe='')}.{time_s:.0f}", RESTORED, time_s, time_s
    )


def _after_rebuilds(snapshot: Snapshot, items: list[_Item], accepted: Container[str]) -> list[_Item]:
    """As after a restore, nobody knows what was told last. An alert that is receding pages nobody again."""
    start_s = snapshot.views.timing.start_s
    rebuilt = {name: at for name in snapshot.status.heads if (at := snapshot.rebuilt_before(name))}
    restated = [
        item._replace(key=f"{item.key}.{RESTORED}.{at}", restates=True)
        for item in items
        if item.time_s <= start_s(at := rebuilt.get(item.track[1], 0)) and _resumed(item, snapshot)
        if item.raises and item.key in accepted and not item.reopens
        if isinstance(item.record, Alert) and not snapshot.has_receded(item.record)
    ]
    recent = ((name, start_s(at)) for name, at in rebuilt.items() if snapshot.now_s < start_s(at) + RECENT_S)
    return restated + [_restoration(*each) for each in recent]


def _message(item: _Item, snapshot: Snapshot, context: SenderContext, unended: Iterable[str]) -> Message:
    views, record = snapshot.views, item.record
    head = (item.key, item.event, context.settings.sender)
    at = datetime.fromtimestamp(item.time_s, UTC)
    if item.event == RESTORED:
        name, status = item.track[1], snapshot.status
        alerts = (*(alert for _, alert in status.listed), *status.successors)
        ids = sorted({alert.id for alert in alerts if alert.district == name}.union(unended))
        place = views.name(name, views.timing.window_at(item.time_s))
        text = (
            f"The nodes were restored or rebuilt. Open in {place}: {named(ids) or 'nothing'}. "
            "Any other warning or alert from before is withdrawn. This is not an all-clear."
        )
        return Message(*head, views.simulated, at, text, views.link(), district=name, open=ids)
    if record is None:
        every_s = context.settings.webhook_watchdog_s
        text = f"Vicinal is publishing. If this does not come every {every_s} s, silence is not an all-clear."
        return Message(*head, views.simulated, at, text, views.link())
    if isinstance(record, Link):
        assert isinstance(record.record, Correction)
        told = views.correction(record.record, record.window)
        return Message(*head, told.simulated, at, f"{told.text} {told.link}", told.link, correction=told)
    then = replace(record, steps=record.steps[: item.step + 1])
    view = snapshot.view(then)
    if snapshot.has_lapsed(then):
        head, view.summary = (item.key, Event.WITHDRAWN, head[2]), views.alert(as_withdrawn(then)).summary
    if then.is_open and not record.is_open:
        view.summary = f"Delayed, and since ended: {views.alert(then).text}"
    text = " ".join(filter(None, (view.text, view.advice or "", view.link)))
    return Message(*head, view.simulated, at, text, view.link, alert=view, restated=item.restates)
