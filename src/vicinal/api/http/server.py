"""The read service of a central node."""

import asyncio
import gc
import logging
import sys
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web

from vicinal.api.feed import sse
from vicinal.api.http import admission, openapi
from vicinal.api.http.connection import AnswerHook, Connection, Connections
from vicinal.api.http.middleware import add_headers, guarded, refusal
from vicinal.api.http.routing import JSON, Route
from vicinal.api.http.streaming import LIMITS
from vicinal.api.node import ReadNode
from vicinal.api.outages.views import news
from vicinal.api.rollups import builder
from vicinal.api.routes import (
    alerts,
    cells,
    directory,
    history,
    hours,
    immutable,
    latest,
    metrics,
    outages,
    places,
    rolling,
    status,
    whatif,
    windows,
)
from vicinal.api.workers import Workers
from vicinal.core.errors import InputError, VicinalError
from vicinal.rpc.acceptor import Acceptor
from vicinal.schema.upstream import OUTAGE_NEWS, Upstream
from vicinal.site.auth.tls import reader_server_context
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site

MODULES = (
    latest,
    immutable,
    windows,
    history,
    rolling,
    places,
    cells,
    hours,
    status,
    metrics,
    alerts,
    outages,
    whatif,
    directory,
    sse,
)
NEVER_S = 1e9
"""For aiohttp's idle timer, as it does not see every request. `Connections` closes those that are idle."""
RESTART_S = 1.0
STOP_S = 2.0
"""For cancelled handlers to end. If one ends just as this runs out, aiohttp logs an `InvalidStateError`."""
GC_S, GC_SKIPS_MAX, GC_BUSY_SHARE = 20.0, 14, 0.2
"""A full collection stops a busy process for 40 ms, so it is put off while the event loop is that busy."""
SWITCH_S = 0.0005
"""How long the event loop may wait for a thread to give up the interpreter lock."""
GC_OBJECTS = 5000
"""Above what the reads that wait for one confirm hold, or the collector would walk them at every round."""
OTHER_CELLS_DELAY_S = 10.0
"""A node that has just started needs its processor for catching up."""

log = logging.getLogger(__name__)
Drain = Callable[[], Awaitable[None]]
"""Closes the port, and returns once the reads in progress are answered."""


async def serve(
    site: Site,
    node_name: str,
    data_dir: Path,
    upstream: Upstream,
    pages: Sequence[Route] = (),
    access: Access | None = None,
    on_listening: Callable[[Drain], None] = lambda _: None,
    bind: str | None = None,
    workers: Workers | None = None,
) -> None:
    """Runs until it is cancelled. It serves `pages` beside the API's own routes."""
    address = site.node(node_name)
    context = reader_server_context(site, node_name) if site.settings.reader_tls else None
    node = ReadNode(site, node_name, data_dir, upstream, access, workers)
    if context:
        node.certificate.offer_on(context)
    runner = web.AppRunner(
        application(node, pages),
        access_log_class=AnswerHook,
        handler_cancellation=True,
        auto_decompress=False,  # It would inflate even the body of a request that has been refused.
        shutdown_timeout=STOP_S,
        keepalive_timeout=NEVER_S,
        max_line_size=admission.HEAD_BYTES_MAX,
        max_field_size=admission.HEAD_BYTES_MAX,
    )
    await runner.setup()
    assert runner.server is not None
    connections, acceptor = Connections(node, runner.server), None
    try:
        await asyncio.to_thread(_load_sensors, node)
        try:
            connection, host = partial(Connection, connections), bind or address.listen_host
            acceptor = Acceptor(
                connection, host, address.port, context, node.limits.count_shed, admission.STALL_S_MAX
            )
        except OSError as error:
            raise InputError(
                f"node {node_name} cannot listen for readers on port {address.port}: {error}"
            ) from None
        upstream.answer_with(partial(_answer, node))
        on_listening(partial(_drain, acceptor, connections))
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(connections.sweep())
            for job in (_look_after, _pass_on_commits, builder.keep_built):
                tasks.create_task(_keep_running(job, node))
    finally:
        if acceptor:
            acceptor.close()
        connections.close()
        await runner.cleanup()
        await node.close()


async def _drain(acceptor: Acceptor, connections: Connections) -> None:
    acceptor.close()
    await connections.drain()


def routes(pages: Sequence[Route] = ()) -> list[Route]:
    async def description(node: ReadNode, request: web.Request) -> web.StreamResponse:
        body = node.rendered.get(openapi.PATH) or node.remember(
            openapi.PATH, msgspec.json.encode(openapi.describe(every))
        )
        return web.Response(body=body, content_type=JSON)

    every = [*(route for module in MODULES for route in module.ROUTES), *pages]
    every.append(Route(openapi.PATH, description, "This description", public=True))
    return every


def application(node: ReadNode, pages: Sequence[Route] = ()) -> web.Application:
    app = web.Application(client_max_size=admission.BODY_BYTES_MAX)
    app[LIMITS] = node.limits
    app.on_response_prepare.append(partial(add_headers, node.site.settings.is_private_trial()))
    for route in routes(pages):
        # The router's own pattern would refuse an id with a brace in it.
        resource, handler = app.router.add_resource(route.path.replace("}", ":[^/]+}")), guarded(node, route)
        resource.add_route(route.method, handler)
        if route.method == "GET":
            resource.add_route("OPTIONS", handler)
            resource.add_route("HEAD", handler)
        resource.add_route("*", partial(_wrong_method, sorted(each.method for each in resource)))
    app.router.add_route("*", "/{rest:(?s:.*)}", _no_route)
    return app


async def _answer(node: ReadNode, cell: str, request: bytes) -> bytes:
    if cell == OUTAGE_NEWS:
        return msgspec.msgpack.encode(await news(node, msgspec.msgpack.decode(request, type=list[str])))
    return await node.answer_peer(cell, request)


async def _wrong_method(allowed: list[str], request: web.Request) -> web.StreamResponse:
    methods = ", ".join(allowed)
    response = refusal(405, "wrong_method", f"{request.path} takes {methods}, not {request.method}")
    response.headers["Allow"] = methods
    return response


async def _no_route(request: web.Request) -> web.StreamResponse:
    return refusal(404, "not_found", f"there is no {request.method} {request.path}; see {openapi.PATH}")


async def _keep_running(job: Callable[[ReadNode], Awaitable[None]], node: ReadNode) -> None:
    """Runs a background job again after each failure, which must not stop reads."""
    pause_s = RESTART_S
    while True:
        try:
            return await job(node)
        except Exception:
            log.exception("%s.%s failed, and starts again in %g s", job.__module__, job.__name__, pause_s)
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 30.0)


async def _pass_on_commits(node: ReadNode) -> None:
    async for cell, window, serial in node.upstream.commits():
        if node.catalog.knows(cell) and node.name in node.site.cell(cell).replicas:
            node.replica(cell).note_commit(window, serial)
            node.reads.note_commit(cell, window, serial)


def _load_sensors(node: ReadNode) -> None:
    """Readers who are refused meanwhile go to another node, where those who were let in would wait."""
    newest = node.site.newest
    try:
        newest.districts_of("")
        for cell in newest.cells:
            if node.name in cell.replicas:
                node.catalog.index(cell.id, newest.name).rows_of("sensor", "")
    except (VicinalError, OSError) as error:
        log.warning("the sensors will be loaded when they are first read: %s", error)


async def _load_other_cells(node: ReadNode) -> None:
    """Or the first read of a large site's districts would hold up all other reads for seconds."""
    newest = node.site.newest
    with suppress(VicinalError, OSError):  # A read that needs them will meet that again, and report it.
        for cell in newest.cells:
            await asyncio.to_thread(lambda name: node.site.layout(name, newest.name).published, cell.id)


async def _look_after(node: ReadNode) -> None:
    """Tunes the interpreter, so that the collector never walks the sensors, and loads the rest of them."""
    sys.setswitchinterval(SWITCH_S)
    gc.freeze()
    gc.set_threshold(GC_OBJECTS, 2, 100)
    await asyncio.sleep(OTHER_CELLS_DELAY_S)
    await _load_other_cells(node)
    while True:
        for _ in range(GC_SKIPS_MAX + 1):
            before_s = time.thread_time()
            await asyncio.sleep(GC_S)
            if time.thread_time() - before_s < GC_BUSY_SHARE * GC_S:
                break
        gc.collect()  # A dead cycle may hold a large buffer.
