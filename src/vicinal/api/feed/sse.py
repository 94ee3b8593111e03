"""`/v1/changes`: new and revised windows, as server-sent events."""

import asyncio
import itertools
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.feed import cursor
from vicinal.api.feed.subscription import Subscription
from vicinal.api.http.params import SELECTION, scopes_of, selection_of
from vicinal.api.http.routing import Param, Route, choice
from vicinal.api.http.streaming import write
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.routes.excerpts import Excerpt, excerpt_fragment
from vicinal.api.routes.latest import owner_fragment
from vicinal.api.rows import joined
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import time_text
from vicinal.replication.store import FOREVER, SPAN
from vicinal.results.selection import Selection
from vicinal.results.table import LIKELY
from vicinal.schema.errors import NotFound, refusal_of
from vicinal.schema.limits import IDS_MAX
from vicinal.schema.text import one_of, time_s
from vicinal.site.site import Site

EVENTS = "text/event-stream"
HEADERS = {"Content-Type": EVENTS, "Cache-Control": "no-store", "X-Accel-Buffering": "no"}
FORMS = ("rows", "compact", "notice")
HEARTBEAT = b"event: heartbeat\ndata: {}"
HEARTBEAT_S = 0.5
ASIDE_S = 5.0
"""How often a stream looks whether an ended cell that it has set aside can be confirmed again."""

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
    interest, site = await _interest_of(node, request), node.site
    timing, scope, owners = site.settings.timing, _scope(node, interest), interest.owners(node.catalog)
    resumed = request.headers.get("Last-Event-ID") or request.query.get("cursor")
    place = cursor.decode(site.id, resumed) if resumed else cursor.Place()
    had = place.positions
    first = timing.window_at(time_s(request.query["from"], "from")) if "from" in request.query else None
    spans = [span for span in node.catalog.cells_over(0, FOREVER) if not owners or span[0] in owners]
    reached, reach_spans = await _time_reached(node, spans), node.watchers.reach_spans
    recent = reached - reach_spans * SPAN
    if had:
        # For the cells that have come since, by a plan or as a new home of an id.
        first = max(min((each.had.edge for each in had.values() if each.had.edge), default=0), recent)
    oldest = recent if had or first is None else min(recent, first)
    ends = {cell: end for cell, _, end in spans if end > oldest or cell in had}
    subscription = Subscription(node.reads, place)
    with node.limits.subscribers, node.limits.requests.stepped_out(), ExitStack() as stack:
        aside = await _unconfirmed(node, [cell for cell, end in ends.items() if end <= reached])
        cells = [cell for cell in ends if cell not in aside]
        floors = zip(cells, await gather(map(node.reads.floor, cells)), strict=True)
        watchers = [stack.enter_context(node.watchers.listen(*each, subscription)) for each in floors]
        await gather(subscription.begin(watcher, first) for watcher in watchers)
        edges = {cell: ends[cell] if first is None else min(first, ends[cell]) for cell in aside}
        await gather(subscription.set_aside(cell, edges[cell], ends[cell], reach_spans) for cell in aside)
        if aside:
            stack.callback(asyncio.create_task(_await_any(node, aside, subscription)).cancel)
        subscription.advance()
        response = web.StreamResponse(headers=HEADERS)
        await response.prepare(request)
        if request.method == "HEAD":
            return response
        try:
            await _stream(node, request, response, subscription, interest, scope)
        except Unavailable as error:
            reason = msgspec.json.encode({"error": refusal_of(error)[1], "detail": str(error)})
            await write(request, response, [b"event: unavailable\ndata: %b\n\n" % reason])
        return response


async def _unconfirmed(node: ReadNode, ended: list[str]) -> list[str]:
    """Those of these cells that cannot be followed now. They must not hold up the present ones."""

    async def fails(cell: str) -> bool:
        try:
            if await node.reads.floor(cell) >= node.site.span(cell)[1]:
                return True
            await node.reads.newest(cell)
        except Unavailable:
            return True
        return False

    return list(itertools.compress(ended, await gather(map(fails, ended))))


async def _await_any(node: ReadNode, aside: list[str], subscription: Subscription) -> None:
    while True:
        await asyncio.sleep(ASIDE_S)
        if await _unconfirmed(node, aside) != aside:
            break
    subscription.note_failure(Unavailable("other windows can now be confirmed; resume with your cursor"))


def _scope(node: ReadNode, interest: Interest) -> Scope:
    """What decides which windows a stream watches: the plans, the reach of late data, and its ids' cells."""
    return len(node.site.plans), node.watchers.reach_spans, set(interest.owners(node.catalog))


async def _time_reached(node: ReadNode, spans: list[tuple[str, int, int]]) -> int:
    """A confirmed window of the latest of these cells that has one. This node's clock may be wrong."""
    for cell, first, _ in reversed(spans):
        if first and (entry := await node.reads.newest(cell)):
            return entry.window
    return 0


async def _stream(
    node: ReadNode,
    request: web.Request,
    response: web.StreamResponse,
    subscription: Subscription,
    interest: Interest,
    scope: Scope,
) -> None:
    """`scope` is as it was when the cells were chosen."""

    known = 0

    def unchanged() -> bool:
        nonlocal known
        if known == (known := len(node.site.configurations)):
            return scope[:2] == (len(node.site.plans), node.watchers.reach_spans)
        return _scope(node, interest) == scope

    async def emit(parts: list[bytes]) -> None:
        mark = cursor.encode(node.site.id, subscription.place)
        await write(request, response, [b"id: %b\n" % mark, *parts, b"\n\n"])

    async def next_event() -> tuple[int, list[bytes]]:
        while True:
            owed = await subscription.next()
            if entry := owed and await node.reads.window(*owed, interest.detail):
                return entry.serial, await _event(node, entry, interest)
            subscription.advance()

    await emit([b"retry: 500\n", HEARTBEAT])
    coming = asyncio.create_task(next_event())
    try:
        while unchanged() and node.admits(request.headers.get("Authorization")):
            if (await asyncio.wait([coming], timeout=HEARTBEAT_S))[0]:
                serial, parts = coming.result()
                subscription.advance(serial)
                await emit(parts)
                coming = asyncio.create_task(next_event())
            else:
                await emit([HEARTBEAT])
    finally:
        if not coming.cancel():
            coming.exception()
    raise Unavailable("the site has changed, or the token has been revoked; resume with your cursor")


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


async def _event(node: ReadNode, entry: Entry, interest: Interest) -> list[bytes]:
    start = time_text(node.site.settings.timing.start_s(entry.window))
    head = msgspec.json.encode({"cell": entry.cell, "window_start": start, "serial": entry.serial})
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
    silent = [index.layout.city.gateway_ids[gateway] for gateway in entry.summary.silent_gateways.tolist()]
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
        ),
        media=(EVENTS,),
    )
]
