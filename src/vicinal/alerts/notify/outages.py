"""Tells the receivers that ask for them of each outage's start and end.

An outage may span cells, so the replicas of the first cell speak for the whole site. Each works the outages
out from confirmed blocks, and so under the same ids. They then take turns exactly as they do for an alert.

Nodes can forget an outage that was told, by a restore, a rebuild or retention. It is then withdrawn by id,
if a node or Alertmanager still has that. After a restore or rebuild, webhooks also get a list of open ones.
"""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

import msgspec
from cachetools import LRUCache

from vicinal.aio import monotonic_s
from vicinal.alerts.notify.alertmanager import (
    LOGGED_MAX,
    RESOLVED_RESEND_S,
    Post,
    post_of,
    post_to,
    under_former_senders,
)
from vicinal.alerts.notify.context import OutageList, OutageNews, SenderContext
from vicinal.alerts.notify.receiver import About, Receiver, recall, remember
from vicinal.alerts.notify.snapshot import RECENT_S
from vicinal.alerts.notify.webhook import (
    BACKLOG_S,
    FINISH_S,
    OLD_CONNECTIONS_MAX,
    Message,
    Receipts,
    named,
    post_message,
)
from vicinal.site import paths
from vicinal.site.alerts_file import former_senders

OUTAGE = "outage"
STARTED, ENDED = "outage_started", "outage_ended"
RESTORED = "outages_restored"
TOLD_BY_S = 120
"""How long after its time an event has usually been told."""
ASK_S = 1.0
"""How often a node asks for receipts until its turn, by when the one that sent the message may be gone."""


def _about(news: OutageNews, event: str) -> About:
    return f"{news.id}.{event}", event, OUTAGE, ""


def _speakers(context: SenderContext) -> Sequence[str]:
    """By the clock, since a node that a recut has left without cells never sees the next plan's blocks."""
    return context.replicas_at(None, context.now_s())


class _Source:
    """The site's outages, and an end for each that was told and that the nodes have forgotten."""

    def __init__(self, context: SenderContext) -> None:
        self._context = context
        self._missed_s: dict[str, float] = {}
        """Since when each has been missing, by the monotonic clock. A retraction can briefly hide one."""

    async def read(self, ranked: list[str], unended: Mapping[str, Post | None]) -> OutageList:
        """`unended` has the ids that the receiver takes to be open, with what is known of each."""
        context = self._context
        found = await context.outages(ranked) if context.node in _speakers(context) else OutageList()
        missing = unended.keys() - {each.id for each in found.news} if found.is_whole else ()
        self._missed_s = {name: self._missed_s.get(name, monotonic_s()) for name in missing}
        sure_s = monotonic_s() - 2 * context.intervals.resend_s
        gone = [
            self._withdrawn(name, unended[name], found.simulated)
            for name, at_s in self._missed_s.items()
            if at_s <= sure_s
        ]
        return msgspec.structs.replace(found, news=[*found.news, *gone])

    def _withdrawn(self, name: str, post: Post | None, simulated: bool) -> OutageNews:
        now = datetime.fromtimestamp(self._context.now_s(), UTC)
        start, simulated = (post.starts_at, "simulated" in post.labels) if post else (now, simulated)
        text = "The nodes no longer have this outage. If a gateway is still silent, it is in another."
        outage = {"id": name, "state": "withdrawn", "districts": [], "gateways": []}
        return OutageNews(name, start, now, simulated, text, "", outage)


class OutageWebhookSender:
    def __init__(self, receiver: Receiver, context: SenderContext) -> None:
        self.receiver, self._context = receiver, context
        self._path = context.data_dir / paths.RECEIPTS.format(receiver.id)
        self._receipts = recall(self._path, Receipts) or Receipts(context.now_s() - BACKLOG_S)
        self._saved: set[str] | None = None
        self._ours_s: dict[str, float] = {}
        """When each owed message falls to this node, by the monotonic clock."""
        self._may_have_sent: dict[str, set[str]] = {}
        """For each, the nodes that spoke for the site when it fell due. A recut may have changed them."""
        self._failed: set[str] = set()
        self._posting, self._source = asyncio.Lock(), _Source(context)
        self._marks: dict[str, str] = {}
        """By id, what is added to the keys of an outage that is told anew."""
        self._began_s = self._receipts.began_s
        """What was accepted before this is known to no node that has answered."""

    @property
    def since_s(self) -> float:
        return self._receipts.since_s

    def delivered(self, keys: list[str]) -> list[str]:
        return [key for key in keys if key in self._receipts.keys]

    def take_receipts(self, keys: list[str]) -> None:
        self._receipts.keys |= dict.fromkeys(keys, self._context.now_s())

    async def finish(self) -> list[str]:
        """Sends no more. Returns the keys that the webhook has accepted, after a wait for its answers."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._posting.acquire(), FINISH_S)
        return list(self._receipts.keys)

    def close(self) -> None:
        self._save()

    def _save(self) -> None:
        if self._receipts.keys.keys() != self._saved:
            remember(self._path, msgspec.json.encode(self._receipts))
            self._saved = set(self._receipts.keys)

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        context, found = self._context, await self._read([])
        self._mark(found.news, max((lost_s := await self._lost_s()).values(), default=0.0))
        owed = self._owed(found.news, lost_s if found.is_whole else {})
        self._ours_s = {key: self._ours_s.get(key) or self._turn_s() for key in owed}
        await self._take_peers_receipts([key for key in owed if self._ours_s[key] > monotonic_s()])
        if due := await self._left_to_us([key for key in owed if self._ours_s[key] <= monotonic_s()]):
            due.sort(key=self._failed.__contains__)
            ids = list(dict.fromkeys(owed[key] for key in due))[:OLD_CONNECTIONS_MAX]
            found = await self._read(ids)
            async with self._posting:
                for key in lost_s.keys() & due if found.is_whole else ():
                    await self._tell_open(key, lost_s[key], found)
                await asyncio.gather(*(self._tell(each, due) for each in found.news if each.id in ids))
        self._save()
        waiting = {key: at_s for key, at_s in self._ours_s.items() if key not in self._receipts.keys}
        self.receiver.pending, self._failed = len(waiting), self._failed & waiting.keys()
        if self._failed:
            return None
        self.receiver.error = None
        return min(min(waiting.values()) - monotonic_s(), ASK_S) if waiting else context.intervals.resend_s

    async def _read(self, ranked: list[str]) -> OutageList:
        keys = self._receipts.keys
        unended = (name for name, mark in self._told().items() if f"{name}.{ENDED}{mark}" not in keys)
        return await self._source.read(ranked, dict.fromkeys(unended))

    def _told(self) -> dict[str, str]:
        """The outages whose start the webhook has, each with its latest mark."""
        parts = (key.partition(f".{STARTED}") for key in sorted(self._receipts.keys))
        return {name: mark for name, event, mark in parts if event}

    def _mark(self, outages: list[OutageNews], lost_s: float) -> None:
        """One from before the nodes' loss may have been ended at the webhook, which drops its old keys."""
        self._marks = self._told() | {
            each.id: f".restored.{lost_s:.0f}"
            for each in outages
            if each.start.timestamp() <= lost_s
            and (each.end is None or each.end.timestamp() >= lost_s - BACKLOG_S)
        }

    def _key(self, news: OutageNews, event: str) -> str:
        return f"{news.id}.{event}{self._marks.get(news.id, '')}"

    async def _lost_s(self) -> dict[str, float]:
        """By message, the time of a recent rebuild, and of a restore that no node's receipts outlasted."""
        context, (backup_s, restore_s) = self._context, self._context.lost_s
        if backup_s < self._began_s < restore_s + RECENT_S and context.now_s() < self._began_s + RECENT_S:
            answers = await context.ask_all(_speakers(context), self.receiver.id, [])
            self._began_s = min(
                [self._began_s, *(each.since_s + BACKLOG_S for each in answers if each.since_s)]
            )
        times_s = (
            context.rebuilt_s(),
            self._began_s if backup_s < self._began_s < restore_s + RECENT_S else 0.0,
        )
        return {f"{RESTORED}.{each:.0f}": each for each in times_s if context.now_s() < each + RECENT_S}

    def _owed(self, outages: list[OutageNews], lost_s: dict[str, float]) -> dict[str, str]:
        """The outage of each message that the webhook lacks."""
        wanted = {
            self._key(each, event): (each.id, time.timestamp())
            for each in outages
            if each.end is None or each.end.timestamp() >= self.since_s
            for event, time in _events(each).items()
        } | {key: ("", at_s) for key, at_s in lost_s.items()}
        self._receipts.renew(set(wanted), self._context.now_s())
        owed = {key: each for key, each in wanted.items() if key not in self._receipts.keys}
        self._may_have_sent = {
            key: {
                name for after_s in (0, TOLD_BY_S) for name in self._context.replicas_at(None, at_s + after_s)
            }
            for key, (_, at_s) in owed.items()
        }
        return {key: name for key, (name, _) in owed.items()}

    def _turn_s(self) -> float:
        """Each node needs a moment for the order of repair, so a turn is longer than for an alert."""
        context = self._context
        rank = [*_speakers(context), context.node].index(context.node)
        return monotonic_s() + 3 * (rank + context.newcomer_turns()) * context.intervals.rank_s

    async def _left_to_us(self, keys: list[str]) -> list[str]:
        """A peer that is getting through its share has another turn."""
        if theirs := await self._take_peers_receipts(keys):
            self._ours_s |= dict.fromkeys(keys, self._turn_s())
        return [] if theirs else keys

    async def _take_peers_receipts(self, keys: list[str]) -> list[str]:
        context = self._context
        peers = {name for key in keys for name in self._may_have_sent[key]}.union(_speakers(context))
        answers = await context.ask_all(peers, self.receiver.id, keys) if keys else []
        self.take_receipts(theirs := [key for answer in answers for key in answer.keys])
        return theirs

    async def _tell(self, news: OutageNews, due: list[str]) -> None:
        """Its start always comes before its end."""
        context = self._context
        for event, time in _events(news).items():
            if (key := self._key(news, event)) in self._receipts.keys:
                continue
            if key not in due or not await self._left_to_us([key]):
                return
            text = news.summary
            if event == STARTED and news.end:
                text = f"Delayed, and since ended: {text}"
            head = key, event, context.settings.sender, news.simulated, time
            message = Message(*head, f"{text} {news.link}", news.link, outage=news.outage)
            if not await self._post(message):
                return

    async def _tell_open(self, key: str, lost_s: float, found: OutageList) -> None:
        """An outage stays among them until the webhook has its end."""
        ids = sorted(each.id for each in found.news if self._key(each, ENDED) not in self._receipts.keys)
        text = (
            f"The nodes were restored or rebuilt. Open outages: {named(ids) or 'none'}. "
            "Any other from before is withdrawn. If a gateway is still silent, it will be in a new one."
        )
        head = key, RESTORED, self._context.settings.sender, found.simulated
        await self._post(Message(*head, datetime.fromtimestamp(lost_s, UTC), text, "", open=ids))

    async def _post(self, message: Message) -> bool:
        context, key = self._context, message.key
        error = await post_message(self.receiver, context.session, message)
        if not (error and key in self._failed):
            context.log.add(self.receiver, (key, message.event, OUTAGE, ""), message.text, error)
        if error:
            self._failed.add(key)
            self.receiver.fail(error)
        else:
            self._receipts.keys[key] = context.now_s()
        return not error


def _events(news: OutageNews) -> dict[str, datetime]:
    return {STARTED: news.start} | ({ENDED: news.end} if news.end else {})


class OutageAlertmanagerSender:
    """Each outage is one alert there, which is resolved at its end."""

    def __init__(self, receiver: Receiver, context: SenderContext) -> None:
        self.receiver, self._context = receiver, context
        self._former = former_senders(context.data_dir)
        self._ranked: dict[tuple[str, str], OutageNews] = {}
        """By id and unranked summary. So the order of repair is made again only when gateways come or go."""
        self._logged: LRUCache[str, str | None] = LRUCache(LOGGED_MAX)
        self._source, self._path = _Source(context), context.data_dir / f"alertmanager-{receiver.id}.json"
        self._firing = recall(self._path, dict[str, Post]) or {}
        """By id, those that it may not have had resolved."""
        self._kept, self._adopted_s = set(self._firing), 0.0

    def close(self) -> None:
        self._keep()

    def _keep(self) -> None:
        if self._firing.keys() != self._kept:
            remember(self._path, msgspec.json.encode(self._firing))
            self._kept = set(self._firing)

    async def _adopt(self) -> None:
        """After a restore or rebuild, takes over what is firing, as no node may know of it."""
        context, senders = self._context, (self._context.settings.sender, *self._former)
        lost_s = max(context.lost_s[1], context.rebuilt_s())
        if lost_s == self._adopted_s or context.now_s() > lost_s + RECENT_S:
            return
        if (body := await self.receiver.get(context.session)) is not None:
            self._adopted_s = lost_s
            with suppress(msgspec.DecodeError, KeyError):
                for post in msgspec.json.decode(body, type=list[Post]):
                    if post.labels.get("alertname") == OUTAGE and post.labels.get("sender") in senders:
                        self._firing.setdefault(post.labels["id"], post)

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        context = self._context
        await self._adopt()
        found = await self._source.read([], self._firing)
        keys = [(each.id, each.summary) for each in found.news if self._is_due(each)]
        if changed := [name for name, summary in keys if (name, summary) not in self._ranked]:
            fresh = {each.id: each for each in (await self._source.read(changed, self._firing)).news}
            self._ranked |= {key: fresh[key[0]] for key in keys if key[0] in changed and key[0] in fresh}
        self._ranked = {key: self._ranked[key] for key in keys if key in self._ranked}
        outages = list(self._ranked.values())
        posts = list(map(self._post, outages))
        self._firing |= {each.id: post for each, post in zip(outages, posts, strict=True) if not each.end}
        self._keep()
        posts += list(under_former_senders(posts, self._former))
        error = await post_to(self.receiver, context.session, posts) if posts else None
        for each in outages:
            about = _about(each, ENDED if each.end else STARTED)
            if about[0] not in self._logged or (self._logged[about[0]] and not error):
                context.log.add(self.receiver, about, each.summary, error)
                self._logged[about[0]] = error
        self.receiver.pending = len(outages) if error else 0
        if error:
            self.receiver.fail(error)
            return None
        self.receiver.error = None
        for each in (each for each in outages if each.end):
            self._firing.pop(each.id, None)
        return context.intervals.resend_s

    def _is_due(self, news: OutageNews) -> bool:
        if (
            news.end is None
            or news.id in self._firing
            or self._logged.get(_about(news, ENDED)[0], "") is not None
        ):
            return True
        return self._context.now_s() < news.end.timestamp() + RESOLVED_RESEND_S

    def _post(self, news: OutageNews) -> Post:
        labels = {"alertname": OUTAGE, "id": news.id, "severity": "warning"}
        labels |= {"sender": self._context.settings.sender} | (
            {"simulated": "true"} if news.simulated else {}
        )
        notes: dict[str, Any] = {"summary": news.summary, "state": news.outage["state"], "link": news.link}
        ends_s = news.end.timestamp() if news.end else self._context.now_s() + RECENT_S
        return post_of(labels, notes, news.start.timestamp(), ends_s, news.link)
