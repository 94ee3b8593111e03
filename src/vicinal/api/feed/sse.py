"""`/v1/changes`: new and revised windows, as server-sent events."""

import asyncio
import itertools
from collections.abc import Collection, Coroutine
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from operator import itemgetter
from typing import Any, TypeVar

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.feed import cursor
from vicinal.api.feed.subscription import Subscription
from vicinal.api.http.catching_up import CATCHING_UP
from vicinal.api.http.params import PARTIAL, SELECTION, flag_of, omissions_of, scopes_of, selection_of
from vicinal.api.http.routing import Param, Route, choice
from vicinal.api.http.streaming import write
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.query.partial import Omissions
from vicinal.api.routes.excerpts import Excerpt, excerpt_fragment
from vicinal.api.routes.latest import owner_fragment
from vicinal.api.rows import joined
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.groups import pole_gateways
from vicinal.core.timing import time_text
from vicinal.replication.store import FOREVER, SPAN
from vicinal.results.selection import Selection
from vicinal.results.table import LIKELY
from vicinal.schema.errors import NotFound, Overloaded, refusal_of
from vicinal.schema.limits import IDS_MAX
from vicinal.schema.text import one_of, time_s
from vicinal.site.site import Site

EVENTS = "text/event-stream"
HEADERS = {"Content-Type": EVENTS, "Cache-Control": "no-store", "X-Accel-Buffering": "no"}
FORMS = ("rows", "compact", "notice")
HEARTBEAT_S = 0.5
ASIDE_S = 5.0
"""How often a stream looks whether an ended cell that it has set aside can be confirmed again."""
RETURN_S = 1.0
"""Likewise for a present cell, which only a partial stream goes without."""
PUT_OFF_S = 2.0
"""Likewise for revisions that could not be read."""
RESUME_S = 0.1
BEHIND_WINDOWS = 3

Item = TypeVar("Item")
Scope = tuple[int, int, set[str]]


@dataclass(frozen=True)
class Interest:
    selection: Selection
    form: str
    scopes: tuple[str, ...]
    names: tuple[str, ...]
    """The ids that were asked for. None of them asks for all."""

    def owners(self, catalog: Catalog) -> dict[str, list[tuple[str, str]]]:
        """For each cell that has had any of them, the scope and id of those."""
        owners: dict[str, list[tuple[str, str]]] = {}
        for name, scope in itertools.product(self.names, self.scopes):
            for cell in catalog.homes(scope, name):
                owners.setdefault(cell, []).append((scope, name))
        return owners

    @property
    def detail(self) -> bool:
        return self.form == "compact" or (self.form == "rows" and self.scopes != ("district",))


async def changes(node: ReadNode, request: web.Request) -> web.StreamResponse:
    request[CATCHING_UP].settle()  # A stream ends if the site changes, and its reader resumes.
    feed = _Feed(node, request, await _interest_of(node, request))
    with node.limits.subscribers, node.limits.requests.stepped_out():
        try:
            await feed.follow()
        except Unavailable as error:
            if not feed.response.prepared:
                raise
            reason = msgspec.json.encode({"error": refusal_of(error)[1], "detail": str(error)})
            await write(request, feed.response, [b"event: unavailable\ndata: %b\n\n" % reason])
    return feed.response


class _Feed:
    """One reader's stream."""

    def __init__(self, node: ReadNode, request: web.Request, interest: Interest) -> None:
        self.response = web.StreamResponse(headers=HEADERS)
        self._node, self._request, self._interest = node, request, interest
        self._scope = _scope(node, interest)
        """As it was when the stream began."""
        self._configurations = 0
        self._quick = False
        """Whether the reader has taken its last large event quickly."""
        self._partial = flag_of(request, "partial")
        self._unavailable: list[str] | None = None
        self._put_off: Collection[tuple[str, int]] = ()
        self._retrying: asyncio.Task[None] | None = None
        resumed, start = (
            request.headers.get("Last-Event-ID") or request.query.get("cursor"),
            request.query.get("from"),
        )
        self._place = cursor.decode(node.site.id, resumed) if resumed else cursor.Place()
        self._first = None if start is None else node.site.settings.timing.window_at(time_s(start, "from"))

    async def follow(self) -> None:
        """A partial stream resumes from its own cursor whenever a cell goes or comes back."""
        while True:
            with ExitStack() as stack:
                subscription = await self._with_heartbeats(self._subscribe(stack))
                await self.response.prepare(self._request)
                if self._request.method == "HEAD":
                    return
                try:
                    await self._stream(subscription)
                except Unavailable as error:
                    if not self._partial or isinstance(error, Overloaded):
                        raise
                finally:
                    if self._retrying:
                        self._retrying.cancel()
                        self._retrying = None
            self._check_unchanged()
            await asyncio.sleep(RESUME_S)

    async def _subscribe(self, stack: ExitStack) -> Subscription:
        node, had, first = self._node, self._place.positions, self._first
        owners, omissions = self._interest.owners(node.catalog), omissions_of(node, self._request)
        spans = [span for span in node.catalog.cells_over(0, FOREVER) if not owners or span[0] in owners]
        reached, reach_spans = await _time_reached(omissions, spans), node.watchers.reach_spans
        recent = reached - reach_spans * SPAN
        if had:
            # For the cells that have come since, by a plan or as a new home of an id.
            first = max(min((each.had.edge for each in had.values() if each.had.edge), default=0), recent)
        oldest = recent if had or first is None else min(recent, first)
        ends = {cell: end for cell, _, end in spans if end > oldest or cell in had}
        aside = await _unconfirmed(
            node, [cell for cell, end in ends.items() if end <= reached or self._partial]
        )
        omissions.refusals |= aside
        unavailable = await omissions.named(
            omissions.districts_of(cell for cell in aside if ends[cell] > reached)
        )

        subscription, cells = (
            Subscription(node.reads, self._place),
            [cell for cell in ends if cell not in aside],
        )
        floors = zip(cells, await gather(map(node.reads.floor, cells)), strict=True)
        watchers = [stack.enter_context(node.watchers.listen(*each, subscription)) for each in floors]
        await gather(subscription.begin(watcher, first) for watcher in watchers)
        if first is None:
            now = node.site.settings.timing.window_at(node.access.now_s())
            first = max(reached, max((watcher.edge for watcher in watchers), default=now) - 1)
        await gather(
            subscription.set_aside(cell, min(first, ends[cell]), ends[cell], reach_spans) for cell in aside
        )
        if aside:
            gap_s = RETURN_S if unavailable else ASIDE_S
            stack.callback(asyncio.create_task(_await_any(node, list(aside), gap_s, subscription)).cancel)
        subscription.advance()
        self._place, self._unavailable = subscription.place, unavailable
        self._put_off = subscription.put_off
        return subscription

    async def _stream(self, subscription: Subscription) -> None:
        node, interest = self._node, self._interest

        async def next_event() -> tuple[int, list[bytes]]:
            while True:
                owed = await subscription.next()
                if owed and self._may_be_slow(*owed):
                    await node.limits.transfers.await_trial()
                if entry := owed and await self._read(subscription, *owed):
                    return entry.serial, await _event(node, entry, interest, self._members())
                subscription.advance()
                self._place = subscription.place

        await self._heartbeat(b"retry: 500\n")
        while True:
            serial, parts = await self._with_heartbeats(next_event())
            subscription.advance(serial)
            self._place = subscription.place
            await self._emit(parts)

    async def _read(self, subscription: Subscription, cell: str, window: int) -> Entry | None:
        """Puts off a revision that cannot be read while its cell can, so that it holds up no other."""
        reads = self._node.reads
        try:
            return await reads.window(cell, window, self._interest.detail)
        except Unavailable as error:
            if isinstance(error, Overloaded) or not subscription.is_sending_revision():
                raise
        await reads.newest(cell, self._interest.detail)
        subscription.postpone(cell, window)
        self._retrying = self._retrying or asyncio.create_task(self._retry(subscription))
        return None

    async def _retry(self, subscription: Subscription) -> None:
        """Runs beside the stream, which a store that hangs must not hold up."""
        while True:
            await asyncio.sleep(PUT_OFF_S)
            for (cell, span), windows in list(subscription.put_off.items()):
                try:
                    await self._node.reads.window(cell, min(windows), self._interest.detail)
                except Unavailable:
                    continue
                except Exception as error:
                    return subscription.note_failure(error)
                subscription.take_up(cell, span)

    def _may_be_slow(self, cell: str, window: int) -> bool:
        """A slow reader of whole windows falls behind, to ones that no other reader shares."""
        whole = self._interest.detail and not self._interest.names
        return whole and not self._quick and window < self._node.reads.newest_heard_of(cell) - BEHIND_WINDOWS

    async def _with_heartbeats(self, work: Coroutine[Any, Any, Item]) -> Item:
        if not self.response.prepared:
            return await work
        task = asyncio.create_task(work)
        try:
            while True:
                done, _ = await asyncio.wait([task], timeout=HEARTBEAT_S)
                self._check_unchanged()
                if done:
                    return task.result()
                await self._heartbeat()
        finally:
            if not task.cancel():
                task.exception()

    def _check_unchanged(self) -> None:
        node, known = self._node, self._configurations
        self._configurations = len(node.site.configurations)
        same = self._scope[:2] == (len(node.site.plans), node.watchers.reach_spans)
        same = same and (known == self._configurations or _scope(node, self._interest) == self._scope)
        if not (same and node.admits(self._request.headers.get("Authorization"))):
            self._configurations = known
            raise Unavailable("the site has changed, or the token has been revoked; resume with your cursor")

    def _members(self) -> dict[str, list[str]]:
        """What every event of a partial stream has."""
        if self._unavailable is None:
            return {}
        cells = {cell for cell, _ in self._put_off}
        behind = (district for cell in cells for district in self._node.site.cell(cell).districts)
        return {"unavailable": sorted({*self._unavailable, *behind})}

    async def _heartbeat(self, fields: bytes = b"") -> None:
        await self._emit([fields, b"event: heartbeat\ndata: ", msgspec.json.encode(self._members())])

    async def _emit(self, parts: list[bytes]) -> None:
        mark = cursor.encode(self._node.site.id, self._place)
        quick = await write(self._request, self.response, [b"id: %b\n" % mark, *parts, b"\n\n"])
        self._quick = self._quick if quick is None else quick


async def _unconfirmed(node: ReadNode, cells: list[str]) -> dict[str, Unavailable]:
    """The cells among these that cannot be followed now, and why."""

    async def check(cell: str) -> None:
        if await node.reads.floor(cell) >= node.site.span(cell)[1]:
            raise Unavailable(f"no window of cell {cell} can be confirmed")
        await node.reads.newest(cell)

    omissions = Omissions(node.site, node.reads, allowed=True)
    await omissions.each(cells, check)
    return omissions.refusals


async def _await_any(node: ReadNode, aside: list[str], gap_s: float, subscription: Subscription) -> None:
    while True:
        await asyncio.sleep(gap_s)
        if len(await _unconfirmed(node, aside)) < len(aside):
            break
    subscription.note_failure(Unavailable("other windows can now be confirmed; resume with your cursor"))


def _scope(node: ReadNode, interest: Interest) -> Scope:
    """What decides which windows a stream watches: the plans, the reach of late data, and its ids' cells."""
    return len(node.site.plans), node.watchers.reach_spans, set(interest.owners(node.catalog))


async def _time_reached(omissions: Omissions, spans: list[tuple[str, int, int]]) -> int:
    """A confirmed window of the latest of these cells that has one. This node's clock may be wrong."""
    for first, cells in itertools.groupby(reversed(spans), itemgetter(1)):
        newest = await omissions.newest_of([cell for cell, _, _ in cells]) if first else {}
        if windows := [entry.window for entry in newest.values() if entry]:
            return max(windows)
    return 0


async def _interest_of(node: ReadNode, request: web.Request) -> Interest:
    form, names = one_of("form", request.query.get("form"), FORMS), request.query.getall("id", [])
    scopes = scopes_of(request, "district")
    if len(names) > IDS_MAX:
        raise InputError(f"a subscriber may name {IDS_MAX} ids, not {len(names)}")
    if names and form == "compact":
        raise InputError("the compact form holds every sensor, so it takes no id")
    for name in dict.fromkeys(names):
        if not any(node.site.lists.homes(scope, name) for scope in scopes):
            await node.reads.take_up_edits()
        if not any(node.site.lists.homes(scope, name) for scope in scopes):
            raise NotFound(f"there is no {' or '.join(scopes)} {name!r}; is scope right?")
    return Interest(selection_of(request, node.catalog.kinds), form, scopes, tuple(dict.fromkeys(names)))


async def _event(node: ReadNode, entry: Entry, interest: Interest, more: dict[str, list[str]]) -> list[bytes]:
    start = time_text(node.site.settings.timing.start_s(entry.window))
    head = msgspec.json.encode(
        {"cell": entry.cell, "window_start": start, "serial": entry.shown_serial, **more}
    )
    parts = [b"event: results\ndata: ", head[:-1]]
    if interest.form == "notice":
        return [*parts, b"}"]
    if interest.form == "compact":
        selection = interest.selection
        key = (entry.key, "compact", selection.confidence, selection.view, selection.likely)
        compact = partial(_compact, node.site, entry, interest.selection)
        parts += [b",", await node.render(key, lambda: asyncio.to_thread(compact))]
    if interest.names:
        node.site.named(entry.cell, entry.summary.configuration)  # An edit may have given an id this cell.
        named = interest.owners(node.catalog).get(entry.cell, [])
        rows = [joined(owner_fragment(node, entry, scope, name, interest.selection) for scope, name in named)]
    else:
        scopes = ("district",) if interest.form == "compact" else interest.scopes
        fragments = [
            await excerpt_fragment(node, entry, scope, Excerpt(interest.selection)) for scope in scopes
        ]
        rows = [piece for fragment in fragments if fragment for piece in (b",", fragment)][1:]
    return [*parts, b',"results":[', *rows, b"]}"]


def _compact(site: Site, entry: Entry, selection: Selection) -> bytes:
    """The members that the compact form adds. msgspec writes bytes as base64."""
    index, number = entry.index, site.named(entry.cell, entry.summary.configuration).number
    values = entry.values("sensor", selection, np.arange(index.layout.owned))
    types = {"status": "u1", "suspect": "u1", "mean": "<f4", "lo": "<f4", "hi": "<f4"}
    types |= dict.fromkeys(LIKELY if selection.likely else (), "<f4")
    sensors = {name: getattr(values, name).astype(kind).tobytes() for name, kind in types.items()}
    silent = pole_gateways(index.layout.city.gateway_ids[at] for at in entry.summary.silent_gateways.tolist())
    return msgspec.json.encode({"configuration": number, "sensors": sensors, "silent_gateways": silent})[1:-1]


ROUTES = [
    Route(
        "/v1/changes",
        changes,
        "New and revised windows, at least once each",
        (
            *SELECTION,
            Param("scope", "Any of sensor, district and place, separated by commas. By default district"),
            Param("id", "Only these ids", {"type": "array", "items": {"type": "string"}}),
            Param("form", "What an event holds", choice(*FORMS)),
            Param("cursor", "The id of the last event handled. The Last-Event-ID header overrides it"),
            Param("from", "Without a cursor: start with every window from this time"),
            PARTIAL,
        ),
        media=(EVENTS,),
    )
]
