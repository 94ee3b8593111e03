"""Tells a receiver of the districts that a stopped cell has left dark.

The other senders speak for a district by its cell's blocks, which a stopped cell does not make. A district
that the receiver already holds to be dark is not told again.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress

import aiohttp
import msgspec
from msgspec.structs import replace

from vicinal.aio import monotonic_s
from vicinal.alerts.notify.alertmanager import (
    RESOLVED_RESEND_S,
    Post,
    alert_post,
    as_replaced,
    post_to,
    under_former_senders,
)
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.receiver import DeliveryLog, Receiver
from vicinal.alerts.notify.snapshot import RECENT_S
from vicinal.alerts.notify.webhook import CONNECTIONS_MAX, Message, post_message
from vicinal.alerts.stoppages import OwnDark, Stoppage
from vicinal.alerts.views import AlertView, Views
from vicinal.core.settings.rules import DARK

LIST_S = 2.0
TURN_S = 8.0
"""How long a node leaves a step to the one before it. It must have time to hear that it was sent."""
REFRESHERS = 3
"""So many nodes keep an Alertmanager's list up to date."""


class StoppageSender:
    def __init__(
        self,
        receiver: Receiver,
        sender: str,
        former: Mapping[str, float],
        site_id: str,
        views: Views,
        log: DeliveryLog,
        note_told: Callable[[list[Stoppage]], None],
        own_dark: Callable[[Stoppage, str], Awaitable[OwnDark]],
    ) -> None:
        self.receiver, self._own_dark = receiver, own_dark
        self._sender, self._site_id, self._views, self._log = sender, site_id, views, log
        self._note_told, self._former = note_told, former
        self._owed_since_s: dict[tuple[tuple[str, int], str], float] = {}
        self._outcomes: dict[str, str | None] = {}
        """For the key of each message that this node has tried, what went wrong."""
        self._spared: set[tuple[tuple[str, int], str]] = set()
        """The marks of `_spare` that this node has made, by stoppage. A round's own copy lacks them."""
        self._refreshed: tuple[list[Stoppage], float] = [], -math.inf

    async def send(self, stoppages: Sequence[Stoppage], rank: int, now_s: float) -> None:
        """One round, by the node that has this place among those that are running."""
        owed = [
            step for each in stoppages if self._age_s(each, now_s) < RECENT_S for step in self._untold(each)
        ]
        marks = [(step.key, self._mark(step)) for step in owed]
        self._owed_since_s = {mark: self._owed_since_s.get(mark, monotonic_s()) for mark in marks}
        if not owed:
            self.receiver.error, self._outcomes, self._spared = None, {}, set()
        for step, mark in zip(owed, marks, strict=True):
            if monotonic_s() < self._owed_since_s[mark] + rank * TURN_S or not await self._tell(step, now_s):
                break
            self._note_told([replace(step, told=(self._mark(step),))])
        if self.receiver.kind == "alertmanager" and rank < REFRESHERS:
            await self._refresh(
                [each for each in stoppages if self._age_s(each, now_s) < RESOLVED_RESEND_S], now_s
            )

    def _age_s(self, stoppage: Stoppage, now_s: float) -> float:
        return now_s - self._views.timing.close_s(stoppage.ended) if stoppage.ended else 0.0

    def _untold(self, stoppage: Stoppage) -> list[Stoppage]:
        """The stoppage as it stood at each step that the receiver lacks."""
        opening = replace(stoppage, ended=0, withdrawn=False)
        steps = dict.fromkeys([opening, stoppage] if self.receiver.kind == "webhook" else [stoppage])
        return [step for step in steps if self._mark(step) not in stoppage.told]

    def _mark(self, step: Stoppage) -> str:
        return f"{self.receiver.id}.{'ended' if step.ended else 'opened'}"

    async def _tell(self, step: Stoppage, now_s: float) -> bool:
        # Two nodes may differ on whether an alert has a twin. It still ends under one key.
        views = {f"{view.id}.{step.last_event}": view for view in await self._owed(step)}
        views = {key: view for key, view in views.items() if self._outcomes.get(key, "") is not None}
        async with _session() as session:
            if self.receiver.kind == "webhook":
                posts = (post_message(self.receiver, session, self._message(*each)) for each in views.items())
                errors = await asyncio.gather(*posts)
            else:
                errors = [await self._post(session, [step], now_s)] * len(views)
        for (key, view), error in zip(views.items(), errors, strict=True):
            if not (error and key in self._outcomes):
                about = key, view.steps[-1].event, view.rule, view.district
                self._log.add(self.receiver, about, view.text, error)
            self._outcomes[key] = error
        if failure := next(filter(None, errors), None):
            self.receiver.fail(failure)
        return not failure

    async def _owed(self, step: Stoppage) -> list[AlertView]:
        if self.receiver.kind != "webhook":
            return self._views_of(step)
        own = await self._own_dark(step, self.receiver.id)
        twins = step.twins(own.alerts)
        if not step.ended:
            # One that this node has tried may have arrived, and then it must be ended.
            tried = {view.district for view in self._views_of(step) if f"{view.id}.opened" in self._outcomes}
            marks = tuple(map(self._spare, sorted(own.accepted.intersection(twins) - tried)))
            self._spared |= {(step.key, mark) for mark in marks}
            self._note_told([replace(step, told=marks)])
        spared = {*step.told, *(mark for key, mark in self._spared if key == step.key)}
        return [view for view in self._views_of(step, twins) if self._spare(view.district) not in spared]

    def _spare(self, district: str) -> str:
        """The mark which says that the webhook had the cell's own `dark` for it, and so gets neither step."""
        return f"{self.receiver.id}.spared.{district}"

    async def _refresh(self, stoppages: list[Stoppage], now_s: float) -> None:
        """An Alertmanager that has restarted has forgotten its alerts."""
        newest = list({each.cell: replace(each, told=()) for each in stoppages}.values())
        if newest and (
            newest != self._refreshed[0] or monotonic_s() > self._refreshed[1] + Intervals.resend_s
        ):
            self._refreshed = newest, monotonic_s()
            async with _session() as session:
                await self._post(session, newest, now_s)

    async def _post(
        self, session: aiohttp.ClientSession, stoppages: list[Stoppage], now_s: float
    ) -> str | None:
        """The label `cell` keeps these apart from a `dark` that the cell had raised itself."""
        posts, twins = [], await self._firing_dark(session)
        for each in stoppages:
            ends_s = min(self._views.timing.close_s(each.ended), now_s) if each.ended else now_s + RECENT_S
            for view in self._views_of(each):
                posts.append(alert_post(view, ends_s, self._sender))
                posts[-1].labels["cell"] = each.cell
                if view.district in twins:
                    posts[-1] = as_replaced(posts[-1], view.opened)
        return await post_to(self.receiver, session, [*posts, *under_former_senders(posts, self._former)])

    async def _firing_dark(self, session: aiohttp.ClientSession) -> set[str]:
        """The districts whose cell's own `dark` is firing, as far as the Alertmanager says so at once."""
        listed: list[Post] = []
        with suppress(TimeoutError, msgspec.DecodeError):
            async with asyncio.timeout(LIST_S):
                listed = msgspec.json.decode(await self.receiver.get(session) or b"", type=list[Post])
        ours = {"alertname": DARK, "sender": self._sender}.items()
        found = (each.labels for each in listed if ours <= each.labels.items())
        return {labels.get("district", "") for labels in found if "cell" not in labels}

    def _views_of(self, stoppage: Stoppage, twins: Mapping[str, str] | None = None) -> list[AlertView]:
        return [self._views.alert(alert) for alert in stoppage.alerts(self._site_id, twins)]

    def _message(self, key: str, view: AlertView) -> Message:
        step, text = view.steps[-1], f"{view.text} {view.link}"
        return Message(key, step.event, self._sender, view.simulated, step.time, text, view.link, alert=view)


def _session() -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=CONNECTIONS_MAX)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(Intervals.post_s_max))
