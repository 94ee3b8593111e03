"""Keeps an Alertmanager's list of firing alerts equal to ours.

Labels are an alert's identity there, so they name neither the node nor a value: every replica sends the same
alerts, and Alertmanager keeps one of each. It resolves an alert by itself at `endsAt`. So that a dead
pipeline is not an all-clear, open alerts are given a day, and are resolved by an explicit message. Only the
watchdog is left to expire.
"""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

import aiohttp
import msgspec
from cachetools import LRUCache

from vicinal.alerts.notify.batches import post_in_batches
from vicinal.alerts.notify.context import SenderContext
from vicinal.alerts.notify.receiver import About, Receiver, is_too_large, recall, remember
from vicinal.alerts.notify.snapshot import RECENT_S, Snapshot, is_behind
from vicinal.alerts.state import Alert, Correction, Level, Link
from vicinal.alerts.status import Head
from vicinal.alerts.views import AlertView, NoticeView, WarningView
from vicinal.core.settings.rules import CORRECTION, WATCHDOG

RESOLVED_RESEND_S = 300
CORRECTION_SHOWN_S = 3600
FORGET_S = 30 * RECENT_S
"""What was posted for a district that has moved to other nodes is dropped after this long."""
LOGGED_MAX = 200_000
_REPLACED = "This has been replaced by another. It is not an all-clear."

Due = dict[str | None, Head | None]
"""The districts to post now. None stands for the watchdog, and for the head of a retired district."""


class Post(msgspec.Struct, rename="camel"):
    labels: dict[str, str]
    annotations: dict[str, str]
    starts_at: datetime
    """Never after `ends_at`, or Alertmanager refuses the request."""
    ends_at: datetime
    generator_url: str = msgspec.field(name="generatorURL", default="")

    @property
    def identity(self) -> str:
        return msgspec.json.encode(self.labels, order="sorted").decode()


class _Firing(msgspec.Struct):
    """A set of labels that this node has posted, and must resolve even if the settings change."""

    rule: str
    district: str
    is_alert: bool
    post: Post


def post_of(labels: dict[str, str], notes: dict[str, Any], starts_s: float, ends_s: float, link: str) -> Post:
    annotations = {name: str(value) for name, value in notes.items() if value is not None}
    starts, ends = (datetime.fromtimestamp(time_s, UTC) for time_s in (starts_s, ends_s))
    return Post(labels, annotations, min(starts, ends), ends, link)


def alert_post(view: AlertView, ends_s: float, sender: str) -> Post:
    labels = _labels(
        sender, view.simulated, alertname=view.rule, district=view.district, severity=view.severity
    )
    labels |= {"severity": "warning"} if isinstance(view, WarningView | NoticeView) else {}
    notes: dict[str, Any] = {"id": view.id, "summary": view.text, "state": view.state, "link": view.link}
    notes["advice"] = view.advice or None
    notes["lacking_data"] = "true" if view.lacking_data else "false"
    known = view.latest or view.steps[-1]
    notes |= {name: getattr(known, name) for name in ("mean", "lo", "hi", "probability", "observed")}
    if view.terms:
        labels["kind"] = view.terms.kind
        notes |= {name: getattr(view.terms, name) for name in ("unit", "threshold", "confidence")}
    return post_of(labels, notes, view.opened.timestamp(), ends_s, view.link)


def under_former_senders(posts: Iterable[Post], former: Mapping[str, float]) -> Iterator[Post]:
    """Resolves each alert under the names that the site has given up since it began."""
    for post in posts:
        for sender, until_s in former.items():
            if post.starts_at < (until := datetime.fromtimestamp(int(until_s), UTC)):
                yield as_replaced(
                    msgspec.structs.replace(post, labels=post.labels | {"sender": sender}), until
                )


def as_replaced(post: Post, until: datetime) -> Post:
    notes = post.annotations | {"summary": _REPLACED, "state": "replaced"}
    return Post(post.labels, notes, post.starts_at, min(until, post.ends_at), post.generator_url)


async def post_to(receiver: Receiver, session: aiohttp.ClientSession, posts: list[Post]) -> str | None:
    """Returns what went wrong, if anything did with any of them."""
    return next(filter(None, await post_each(receiver, session, posts)), None)


async def post_each(
    receiver: Receiver, session: aiohttp.ClientSession, posts: list[Post]
) -> list[str | None]:
    """Returns what went wrong with each."""
    errors = await post_in_batches(receiver, session, posts)
    amended = {at: new for at, post in enumerate(posts) if (new := _amended(post, errors[at], receiver))}
    again = await post_in_batches(receiver, session, list(amended.values()))
    for at, error in zip(amended, again, strict=True):
        errors[at] = error
    return errors


def _amended(post: Post, error: str | None, receiver: Receiver) -> Post | None:
    """The post as it must go again, if it must.

    One that is too large by itself leaves out its advice. Alertmanager ignores an end that is ahead of its
    own clock, so that is dated back.
    """
    notes = post.annotations
    if is_too_large(error) and "advice" in notes:
        return msgspec.structs.replace(post, annotations={k: v for k, v in notes.items() if k != "advice"})
    if error or notes.get("state", "open") == "open" or post.ends_at.timestamp() <= receiver.clock_s:
        return None
    then = datetime.fromtimestamp(receiver.clock_s, UTC)
    return msgspec.structs.replace(post, starts_at=min(post.starts_at, then), ends_at=then)


def _labels(sender: str, simulated: bool, **labels: str) -> dict[str, str]:
    return labels | {"sender": sender} | ({"simulated": "true"} if simulated else {})


class AlertmanagerSender:
    def __init__(self, receiver: Receiver, context: SenderContext) -> None:
        self.receiver, self._context = receiver, context
        self._sender = context.settings.sender
        self._path = context.data_dir / f"alertmanager-{receiver.id}.json"
        self._firing = recall(self._path, dict[str, _Firing]) or {}
        self._kept = set(self._firing)
        """The firing alerts that are on disk."""
        self._found: list[Post] = []
        """What Alertmanager has listed, until the next round takes it over."""
        self._posted: dict[str | None, tuple[int, float]] = {}
        """For each district, the number of the head that was last accepted, and when."""
        self._logged: LRUCache[str, str | None] = LRUCache(LOGGED_MAX)
        """The outcome of each recent message."""
        self._accepted_s: LRUCache[tuple[str, str], float] = LRUCache(LOGGED_MAX)
        """By key and labels, when each was last accepted. News goes first, and then the stalest."""
        self._whole_s = -math.inf
        """When a round last succeeded."""

    async def adopt(self, lost_s: float) -> None:
        """After a restore or rebuild at that time, takes over what is firing, as no node may know of it."""
        context = self._context
        while context.now_s() < lost_s + RECENT_S:
            if (body := await self.receiver.get(context.session)) is not None:
                with suppress(msgspec.DecodeError):
                    self._found = msgspec.json.decode(body, type=list[Post])
                return
            await asyncio.sleep(context.intervals.resend_s)

    def _take_over(self) -> None:
        for post in (each for each in self._found if "id" in each.annotations):
            rule, district = post.labels.get("alertname", CORRECTION), post.labels.get("district")
            if post.labels.get("sender") == self._sender and district and rule != CORRECTION:
                is_alert = post.labels.get("severity") != "warning"
                self._firing.setdefault(post.identity, _Firing(rule, district, is_alert, post))
        self._found = []

    def close(self) -> None:
        if self._firing.keys() != self._kept:
            remember(self._path, msgspec.json.encode(self._firing))

    async def send(self) -> float | None:
        """One round. Returns how soon it wants the next, if it has not failed."""
        snapshot, intervals = await self._context.snapshot(), self._context.intervals
        self._take_over()
        wanted = self._due(snapshot)
        due, firing = await self._confirmed(wanted, snapshot), dict(self._firing)
        posts: dict[str, tuple[Post, About]] = {}
        for post, about in self._posts(snapshot, due, firing):
            posts.setdefault(post.identity, (post, about))
        keyed = (((about[0], identity), post, about) for identity, (post, about) in posts.items())
        queue = [each for each in keyed if not self._has_just_passed(each[0], snapshot.now_s)]
        queue.sort(key=lambda each: self._accepted_s.get(each[0], 0.0))
        body = [post for _, post, _ in queue]
        if None in due:
            summary = "Vicinal is publishing. If this alert stops, silence is not an all-clear."
            labels = _labels(self._sender, snapshot.views.simulated, alertname=WATCHDOG, severity="none")
            until_s, link = snapshot.publishing_until_s, snapshot.views.link()
            body.insert(0, post_of(labels, {"summary": summary}, snapshot.now_s - 60, until_s, link))
        self._firing |= firing  # The post may arrive, even if it fails or the node stops.
        errors = await post_each(self.receiver, self._context.session, body)
        for (key, post, about), error in zip(queue, errors[len(body) - len(queue) :], strict=True):
            if not error:
                self._accepted_s[key] = snapshot.now_s
            if about[0] not in self._logged or (self._logged[about[0]] and not error):
                self._context.log.add(self.receiver, about, post.annotations["summary"], error)
                self._logged[about[0]] = error
        self.receiver.pending = len(errors) - errors.count(None)
        if error := next(filter(None, errors), None):
            self.receiver.fail(error)
            await self._keep()
            return None
        self.receiver.error, self._whole_s = None if body else self.receiver.error, snapshot.now_s
        self._posted |= {district: (_number(head), snapshot.now_s) for district, head in due.items()}
        self._firing = firing
        await self._keep()
        return intervals.retry_s if len(due) < len(wanted) else intervals.resend_s / 3

    def _has_just_passed(self, key: tuple[str, str], now_s: float) -> bool:
        """Whether a round that failed got it through. The next leaves it out, or none might ever finish."""
        at_s = self._accepted_s.get(key, -math.inf)
        return self._whole_s < at_s <= now_s < at_s + self._context.intervals.resend_s

    def _due(self, snapshot: Snapshot) -> Due:
        """A block that may not be the newest is posted only once, as it could undo a peer's all-clear."""
        status, by_head = snapshot.status, defaultdict[Head | None, list[str]](list)
        for name, head in (dict.fromkeys(track.district for track in status.ended) | status.heads).items():
            by_head[head].append(name)

        def is_due(name: str | None, head: Head | None) -> bool:
            if head and snapshot.now_s >= snapshot.views.timing.close_s(head.end):
                return False  # The next plan's cell speaks for it now.
            number, at_s = self._posted.get(name, (None, 0.0))
            again = not 0 <= snapshot.now_s - at_s < self._context.intervals.resend_s * 2 / 3
            if name is None or snapshot.is_newest(name):
                return again or number != _number(head)
            return number != _number(head) and snapshot.is_current(name)

        due: Due = {None: None} if snapshot.now_s < snapshot.publishing_until_s and is_due(None, None) else {}
        return due | {
            name: head for head, names in by_head.items() if is_due(names[0], head) for name in names
        }

    async def _confirmed(self, due: Due, snapshot: Snapshot) -> Due:
        """A node that has been away must not undo what its peers have posted since."""
        context, firing = self._context, {alert.district for _, alert in snapshot.status.open}
        heads = {name: head for name, head in due.items() if name and head}
        doubted = {
            name: head
            for name, head in heads.items()
            if not snapshot.is_newest(name)
            or (name in firing and not (name in self._posted and head.is_checkpoint))
        }
        peers = (peer for name in doubted for peer in context.replicas(name))
        answers = await context.ask_all(peers, self.receiver.id, [])
        behind = {head for head in doubted.values() if is_behind(head, answers)}
        any_of = {head: name for name, head in heads.items()}
        held = behind | {
            head for head, name in any_of.items() if not context.is_confirmed(name, snapshot, answers)
        }
        return {name: head for name, head in due.items() if head not in held}

    def _posts(
        self, snapshot: Snapshot, due: Due, firing: dict[str, _Firing]
    ) -> Iterator[tuple[Post, About]]:
        """Yields what to post, and updates `firing`. Of two with the same labels, the first stands."""
        now_s, wanted = snapshot.now_s, set()
        for _, alert in snapshot.status.open:
            if head := due.get(alert.district):
                # A clock that is far behind must not resolve them.
                newest_s = snapshot.views.timing.close_s(head.summary.window)
                post = alert_post(view := snapshot.view(alert), max(now_s, newest_s) + RECENT_S, self._sender)
                wanted.add(post.identity)
                firing[post.identity] = _Firing(alert.rule, alert.district, alert.level == Level.ALERT, post)
                yield post, _about(alert, view)
                if view.warned and alert.opening and now_s < view.opened.timestamp() + RESOLVED_RESEND_S:
                    # Whichever node posted the warning may since have died.
                    warning = msgspec.structs.replace(post, labels=post.labels | {"severity": "warning"})
                    yield _resolved(warning, view.warned, view.opened, going_on=True)
        for link in snapshot.recent:
            if link.record.district in due and (found := self._past(link, snapshot)):
                if found[0].identity not in wanted:
                    firing.pop(found[0].identity, None)
                yield found
        for identity, each in [item for item in firing.items() if item[0] not in wanted]:
            key, post = (each.rule, each.district), each.post
            if each.district not in due:
                if post.ends_at.timestamp() < now_s - FORGET_S:
                    del firing[identity]
                continue
            replaced = snapshot.is_fresh(each.district) and snapshot.track(key).level == Level.ALERT
            simulated = "simulated" in post.labels
            over = snapshot.is_over(key, simulated) if each.is_alert else snapshot.is_fresh(each.district)
            if replaced or over:
                del firing[identity]
                ends = max(post.starts_at, datetime.fromtimestamp(now_s - 1, UTC))
                yield _resolved(post, post.starts_at, ends, going_on=snapshot.track(key).alert is not None)

    def _past(self, link: Link, snapshot: Snapshot) -> tuple[Post, About] | None:
        record, issued_s = link.record, snapshot.views.timing.close_s(link.window)
        key = (record.rule, record.district)
        if isinstance(record, Correction):
            if snapshot.now_s > issued_s + CORRECTION_SHOWN_S or not record.is_news:
                return None
            if self._logged.get(record.id, "") is None and snapshot.now_s > issued_s + RESOLVED_RESEND_S:
                return None
            told = snapshot.views.correction(record, link.window)
            labels = _labels(
                self._sender, told.simulated, alertname=CORRECTION, rule=told.rule, district=told.district
            )
            labels |= {"id": told.id, "severity": "info", "was": told.was, "now": told.now}
            post = post_of(labels, {"summary": told.text}, issued_s, issued_s + CORRECTION_SHOWN_S, told.link)
            return post, (record.id, CORRECTION, *key)
        accepted = self._logged.get(f"{record.id}.{record.steps[-1].event}", "") is None
        if not snapshot.is_true(record) or (accepted and snapshot.now_s > issued_s + RESOLVED_RESEND_S):
            return None
        return alert_post(view := snapshot.view(record), issued_s, self._sender), _about(record, view)

    async def _keep(self) -> None:
        if (identities := set(self._firing)) != self._kept:
            await asyncio.to_thread(remember, self._path, msgspec.json.encode(self._firing))
            self._kept = identities


def _number(head: Head | None) -> int:
    return head.number if head else -1


def _resolved(post: Post, starts: datetime, ends: datetime, going_on: bool) -> tuple[Post, About]:
    state = "replaced" if going_on else "ended"
    summary = _REPLACED if going_on else "This has ended."
    notes, labels = post.annotations | {"summary": summary, "state": state}, post.labels
    about = (f"{notes['id']}.{state}", state, labels["alertname"], labels["district"])
    return Post(labels, notes, min(starts, ends), ends, post.generator_url), about


def _about(alert: Alert, view: AlertView) -> About:
    event = (alert.opening or alert.steps[0] if alert.is_open else alert.steps[-1]).event
    return f"{alert.id}.{event}", event, view.rule, view.district
