"""Carries this node's alerts to each receiver. One that is slow or down delays only itself."""

import asyncio
import logging
import math
import sys
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import aiohttp

from vicinal.alerts.notify.alertmanager import AlertmanagerSender
from vicinal.alerts.notify.context import Intervals, OutageList, SenderContext, no_outages
from vicinal.alerts.notify.early import EarlyCorrections
from vicinal.alerts.notify.outages import OutageAlertmanagerSender, OutageWebhookSender
from vicinal.alerts.notify.progress import Progress
from vicinal.alerts.notify.receiver import DeliveryLog, Receiver, receivers_of
from vicinal.alerts.notify.snapshot import RECENT_MAX, RECENT_S, Snapshot
from vicinal.alerts.notify.webhook import BACKLOG_S, WebhookSender
from vicinal.alerts.records import RecordReader
from vicinal.alerts.state import Alert, Link, Track
from vicinal.alerts.status import STALE_AFTER_S, AlertStatus, Reads, StatusReader
from vicinal.alerts.views import Views, map_url
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.site import Site

log = logging.getLogger(__name__)
GATHER_S_A_CELL, GATHER_S_MAX = 0.1, 1.0


@dataclass(frozen=True)
class Host:
    """What the dispatcher needs of its node."""

    site: Site
    name: str
    data_dir: Path
    reads: Reads
    """The blocks on this node's disk. Of a cell that it does not hold, only `window` gives any."""
    now_s: Callable[[], float]
    ask: Callable[[str, str, list[str]], Awaitable[Progress]]
    """As `SenderContext.ask`."""
    newest: Callable[[], Mapping[str, int]]
    """The newest window of each cell, as far as this node has heard."""
    lost_s: tuple[float, float] = (0.0, 0.0)
    """As `SenderContext.lost_s`."""
    outages: Callable[[list[str]], Awaitable[OutageList]] = no_outages
    """As `SenderContext.outages`."""
    started_s: float = -math.inf
    """As `SenderContext.started_s`."""
    trusted_from: Callable[[], dict[str, int] | None] = lambda: None
    """As `SenderContext.trusted_from`."""
    departed: Callable[[], list[Link]] = list
    """The corrections of districts that no cell has any more, oldest first."""


class Dispatcher:
    def __init__(self, host: Host, settings: AlertSettings, intervals: Intervals | None = None) -> None:
        self.receivers, self.log = receivers_of(settings), DeliveryLog(host.data_dir, host.now_s)
        self._host, self._settings, self._intervals = host, settings, intervals or Intervals()
        self._statuses = StatusReader(lambda: host.site, host.reads)
        self._past = RecordReader(lambda: host.site, host.reads)
        self._early = EarlyCorrections(self._past)
        self._webhooks: dict[str, WebhookSender | OutageWebhookSender] = {}
        self._wakers = [asyncio.Event() for _ in self.receivers]
        self._reading = asyncio.Lock()
        self._snapshot: Snapshot | None = None
        self._changes = self._read_at = 0
        self._recent: tuple[object, list[Link]] = (None, [])

    def wake(self) -> None:
        """Wakes the senders, since a block has been committed."""
        self._changes += 1
        for waker in self._wakers:
            waker.set()

    def progress(self, receiver: str, keys: list[str]) -> Progress:
        """Answers a peer."""
        webhook, snapshot = self._webhooks.get(receiver), self._snapshot
        delivered, since_s = (webhook.delivered(keys), webhook.since_s) if webhook else ([], None)
        return Progress(delivered, snapshot.checkpoints if snapshot else {}, since_s, {})

    def take_receipts(self, keys: Mapping[str, list[str]]) -> None:
        for receiver in keys.keys() & self._webhooks.keys():
            self._webhooks[receiver].take_receipts(keys[receiver])

    async def finish(self) -> dict[str, list[str]]:
        """Sends the webhooks no more, and returns what each has accepted."""
        accepted = await asyncio.gather(*(webhook.finish() for webhook in self._webhooks.values()))
        return dict(zip(self._webhooks, accepted, strict=True))

    async def run(self) -> None:
        """Sends to every receiver until it is cancelled."""
        host, timeout = self._host, aiohttp.ClientTimeout(self._intervals.post_s_max)
        connector = aiohttp.TCPConnector(limit=0)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
            AsyncExitStack() as senders,
            asyncio.TaskGroup() as tasks,
        ):
            context = SenderContext(
                host.name,
                self._settings,
                host.data_dir,
                self.log,
                session,
                self._intervals,
                host.now_s,
                self._read,
                self._replicas,
                self._replicas_at,
                self._senders,
                host.ask,
                host.lost_s,
                host.outages,
                host.started_s,
                host.trusted_from,
                lambda: max((each.until_s for each in host.site.newest.pool.rebuilds), default=0.0),
            )
            for receiver, waker in zip(self.receivers, self._wakers, strict=True):
                sender: WebhookSender | AlertmanagerSender | OutageWebhookSender | OutageAlertmanagerSender
                if receiver.for_outages and receiver.kind == "webhook":
                    sender = self._webhooks[receiver.id] = OutageWebhookSender(receiver, context)
                elif receiver.for_outages:
                    sender = OutageAlertmanagerSender(receiver, context)
                elif receiver.kind == "webhook":
                    sender = self._webhooks[receiver.id] = WebhookSender(receiver, context)
                    tasks.create_task(sender.survey(waker.set))
                else:
                    sender = AlertmanagerSender(receiver, context)
                    tasks.create_task(sender.adopt(max(host.lost_s[1], context.rebuilt_s())))
                senders.callback(sender.close)
                tasks.create_task(self._repeat(sender.send, receiver, waker))

    async def _repeat(
        self, send: Callable[[], Awaitable[float | None]], to: Receiver, waker: asyncio.Event
    ) -> None:
        retry_s = self._intervals.retry_s
        while True:
            waker.clear()
            try:
                wait_s = await send()
            except Exception as error:
                if to.error != (reason := f"this node cannot work out what to send: {error!r}"):
                    log.exception("delivery to the %s at %s failed", to.kind, to.host)
                to.error, wait_s = reason, None
            if wait_s is None:
                await asyncio.sleep(retry_s)
                retry_s = min(2 * retry_s, self._intervals.retry_s_max)
                continue
            retry_s = self._intervals.retry_s
            with suppress(TimeoutError):
                async with asyncio.timeout(max(wait_s, 0.01)):  # `wait_for` can swallow a cancellation.
                    await waker.wait()
            if wait_s > 0:  # A window's blocks come one cell at a time, and a round looks at all of them.
                await asyncio.sleep(min(GATHER_S_A_CELL * (len(self._host.newest()) - 1), GATHER_S_MAX))

    async def _read(self) -> Snapshot:
        site, now_s = self._host.site, self._host.now_s()
        async with self._reading:
            if self._snapshot is None or self._changes != self._read_at:
                changes, status = self._changes, await self._statuses.status(now_s)
                url = map_url(site, self._settings, self._host.name)
                views = Views(site.timing, url, site, site.timing.window_at(now_s))
                recent = self._with_departed(await self._read_recent(status, now_s), status, now_s)
                recent = await self._early.added_to(recent, status)
                alerts = [*(link.record for link in recent), *(alert for _, alert in status.open)]
                first = site.settings.timing.window_at(now_s - RECENT_S)
                dropped = {
                    alert.id: await self._past.dropped_steps(alert, first)
                    for alert in alerts
                    if self._webhooks and isinstance(alert, Alert) and alert.dropped
                }
                rebuilt = {
                    cell: site.timing.window_at(each.until_s)
                    for each in site.newest.pool.rebuilds
                    if not each.restored
                    for cell in each.cells
                }
                self._snapshot = Snapshot(now_s, status, recent, views, 0.0, dropped, rebuilt)
                self._read_at = changes
            return replace(self._snapshot, now_s=now_s, publishing_until_s=self._publishing_until_s())

    def _with_departed(self, recent: list[Link], status: AlertStatus, now_s: float) -> list[Link]:
        """Adds the corrections that no block holds. Senders speak for a retired district by its tracks."""
        first = self._host.site.timing.window_at(now_s - RECENT_S)
        links = [link for link in reversed(self._host.departed()) if link.window >= first]
        keys = {(link.record.rule, link.record.district) for link in links}
        status.ended += (Track(*key) for key in sorted(keys) if key[1] not in status.heads)
        return sorted([*links, *recent], key=lambda link: -link.window) if links else recent

    async def _read_recent(self, status: AlertStatus, now_s: float) -> list[Link]:
        """The newest records, and all that a receiver may still lack.

        One that cannot be read is left out, and looked for again with the next block.
        """
        webhooks = (each for each in self._webhooks.values() if isinstance(each, WebhookSender))
        caught_up_s = min((each.caught_up_s for each in webhooks), default=now_s)
        first, owed = (
            self._host.site.settings.timing.window_at(time_s // 3600 * 3600)
            for time_s in (now_s - RECENT_S, caught_up_s - BACKLOG_S)
        )
        tracks = (*status.tracks.values(), *status.ended)
        starts = (
            first,
            {(track.key, track.ending_heads, track.correction_heads) for track in tracks},
            {link.record.id for link in status.orphans},
            status.open_ids,
        )
        if starts != self._recent[0]:
            page = await self._past.page(status, lambda rule, district: True, first, None, RECENT_MAX)
            if page.following is not None and page.following > owed:
                page = await self._past.page(status, lambda *_: True, max(first, owed), None, sys.maxsize)
            self._recent = (None if page.unread else starts), page.links
        return self._recent[1]

    def _publishing_until_s(self) -> float:
        site, newest = self._host.site, self._host.newest()
        if self._host.name not in self._replicas(None):
            return 0.0
        plan = site.plan_at(max(newest.values(), default=0))
        oldest = min(max(newest.get(cell.id, -1), plan.first_window - 1) for cell in plan.cells)
        return site.settings.timing.close_s(oldest + 1) + STALE_AFTER_S if oldest >= 0 else -math.inf

    def _senders(self) -> set[str]:
        site = self._host.site
        first = site.settings.timing.window_at(self._host.now_s() - RECENT_S)
        cells = (cell for plan in site.plans for cell in plan.cells if site.span(cell.id)[1] > first)
        return {name for cell in cells for name in cell.replicas}

    def _replicas_at(self, district: str | None, close_s: float) -> Sequence[str]:
        site = self._host.site
        window = site.settings.timing.window_at(close_s) - 1
        cell = site.plan_at(window).cells[0].id if district is None else self._past.cell_of(district, window)
        return site.cell(cell).replicas if cell else ()

    def _replicas(self, district: str | None) -> Sequence[str]:
        site = self._host.site
        if district is None:
            return site.plan_at(max(self._host.newest().values(), default=0)).cells[0].replicas
        head = self._snapshot.status.heads.get(district) if self._snapshot else None
        return site.cell(head.cell if head else site.lists.homes("district", district)[0]).replicas
