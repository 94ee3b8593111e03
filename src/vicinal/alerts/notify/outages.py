"""Tells the receivers that ask for them of each outage's start and end.

An outage may span cells, so the replicas of the first cell speak for the whole site. Each works the outages
out from confirmed blocks, and so under the same ids. They then take turns exactly as they do for an alert.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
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
from vicinal.alerts.notify.context import OutageNews, SenderContext
from vicinal.alerts.notify.receiver import About, Receiver, recall, remember
from vicinal.alerts.notify.snapshot import RECENT_S
from vicinal.alerts.notify.webhook import BACKLOG_S, FINISH_S, OLD_CONNECTIONS_MAX, Message, Receipts
from vicinal.site import paths
from vicinal.site.alerts_file import former_senders

OUTAGE = "outage"
STARTED, ENDED = "outage_started", "outage_ended"
TOLD_BY_S = 120
"""How long after its time an event has usually been told."""
ASK_S = 1.0
"""How often a node asks for receipts until its turn, by when the one that sent the message may be gone."""


def _about(news: OutageNews, event: str) -> About:
    return f"{news.id}.{event}", event, OUTAGE, ""


def _speakers(context: SenderContext) -> Sequence[str]:
    """By the clock, since a node that a recut has left without cells never sees the next plan's blocks."""
    return context.replicas_at(None, context.now_s())


async def _news(context: SenderContext, ranked: list[str]) -> list[OutageNews]:
    return await context.outages(ranked) if context.node in _speakers(context) else []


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
        self._posting = asyncio.Lock()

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
        context, owed = self._context, self._owed(await _news(self._context, []))
        self._ours_s = {key: self._ours_s.get(key) or self._turn_s() for key in owed}
        await self._take_peers_receipts([key for key in owed if self._ours_s[key] > monotonic_s()])
        if due := await self._left_to_us([key for key in owed if self._ours_s[key] <= monotonic_s()]):
            due.sort(key=self._failed.__contains__)
            ids = list(dict.fromkeys(owed[key] for key in due))[:OLD_CONNECTIONS_MAX]
            ranked = [each for each in await _news(context, ids) if each.id in ids]
            async with self._posting:
                await asyncio.gather(*(self._tell(each, due) for each in ranked))
        self._save()
        waiting = {key: at_s for key, at_s in self._ours_s.items() if key not in self._receipts.keys}
        self.receiver.pending, self._failed = len(waiting), self._failed & waiting.keys()
        if self._failed:
            return None
        self.receiver.error = None
        return min(min(waiting.values()) - monotonic_s(), ASK_S) if waiting else context.intervals.resend_s

    def _owed(self, outages: list[OutageNews]) -> dict[str, str]:
        """The outage of each message that the webhook lacks."""
        wanted = {
            _about(each, event)[0]: (each.id, time.timestamp())
            for each in outages
            if each.end is None or each.end.timestamp() >= self.since_s
            for event, time in _events(each).items()
        }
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
            if (key := _about(news, event)[0]) in self._receipts.keys:
                continue
            if key not in due or not await self._left_to_us([key]):
                return
            text = "Delayed, and since ended: " * (event == STARTED and bool(news.end)) + news.summary
            head = key, event, context.settings.sender, news.simulated, time
            message = Message(*head, f"{text} {news.link}", news.link, outage=news.outage)
            error = await self.receiver.post(context.session, message, key)
            if not (error and key in self._failed):
                context.log.add(self.receiver, _about(news, event), message.text, error)
            if error:
                self._failed.add(key)
                self.receiver.fail(error)
                return
            self._receipts.keys[key] = context.now_s()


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

    def close(self) -> None:
        """Does nothing, since an ended outage is on record."""

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        context = self._context
        keys = [(each.id, each.summary) for each in await _news(context, []) if self._is_due(each)]
        if changed := [name for name, summary in keys if (name, summary) not in self._ranked]:
            fresh = {each.id: each for each in await _news(context, changed)}
            self._ranked |= {key: fresh[key[0]] for key in keys if key[0] in changed and key[0] in fresh}
        self._ranked = {key: self._ranked[key] for key in keys if key in self._ranked}
        outages = list(self._ranked.values())
        posts = list(map(self._post, outages))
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
        return context.intervals.resend_s

    def _is_due(self, news: OutageNews) -> bool:
        if news.end is None or self._logged.get(_about(news, ENDED)[0], "") is not None:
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
