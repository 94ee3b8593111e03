"""The read service of a central node."""

import asyncio
import gc
import importlib
import logging
import sys
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from types import ModuleType

import msgspec
from aiohttp import web

from vicinal.api.http import openapi
from vicinal.api.http.fastpath import IDLE_S, Finished, Lane
from vicinal.api.http.middleware import add_headers, guarded, refusal
from vicinal.api.http.routing import JSON, Route
from vicinal.api.http.streaming import LIMITS
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError
from vicinal.core.report import BATCH_BYTES_MAX
from vicinal.schema.upstream import Upstream
from vicinal.site.auth.tls import reader_server_context
from vicinal.site.site import Site

MODULES = (
    *(
        f"api.routes.{name}"
        for name in ("latest", "windows", "history", "cells", "status", "metrics", "alerts")
    ),
    "api.feed.sse",
    "api.rollups.builder",
    "web.page",
)
"""Those that have routes or background work. See `routing`."""
LINE_BYTES_MAX = 32 << 10
RESTART_S = 1.0
STOP_S = 2.0
"""For cancelled handlers to end. If one ends just as this runs out, aiohttp logs an `InvalidStateError`."""
GC_S = 20.0
SWITCH_S = 0.0005
"""How long the event loop may wait for a thread to give up the interpreter lock."""
GC_OBJECTS = 30_000
"""Above what the reads that wait for one confirm hold, or the collector would walk them at every round."""
WORKER_DELAY_S = 10.0
"""A node that has just started needs its processor for catching up."""

log = logging.getLogger(__name__)


async def serve(site: Site, node_name: str, data_dir: Path, upstream: Upstream) -> None:
    """Runs until it is cancelled."""
    address = site.node(node_name)
    context = reader_server_context(site, node_name) if site.settings.reader_tls else None
    node = ReadNode(site, node_name, data_dir, upstream)
    runner = web.AppRunner(
        application(node),
        access_log_class=Finished,
        handler_cancellation=True,
        shutdown_timeout=STOP_S,
        keepalive_timeout=IDLE_S,
        max_line_size=LINE_BYTES_MAX,
        max_field_size=LINE_BYTES_MAX,
    )
    await runner.setup()
    assert runner.server is not None
    connections: OrderedDict[Lane, None] = OrderedDict()
    lane, listener = partial(Lane, node, runner.server, connections), None
    try:
        try:
            loop, host = asyncio.get_running_loop(), address.listen_host
            listener = await loop.create_server(lane, host, address.port, ssl=context, backlog=2048)
        except OSError as error:
            raise InputError(
                f"node {node_name} cannot listen for readers on port {address.port}: {error}"
            ) from None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(node.limits.watch_lag())
            tasks.create_task(_warm_up(node))
            for job in (_pass_on_commits, *(m.background for m in _modules() if hasattr(m, "background"))):
                tasks.create_task(_keep_running(job, node))
    finally:
        if listener:
            listener.close()
        for connection in list(connections):
            connection.hang_up()
        await runner.cleanup()
        await node.close()


def routes() -> list[Route]:
    async def description(node: ReadNode, request: web.Request) -> web.StreamResponse:
        body = node.rendered.get(openapi.PATH) or node.remember(
            openapi.PATH, msgspec.json.encode(openapi.describe(every))
        )
        return web.Response(body=body, content_type=JSON)

    every = [route for module in _modules() for route in getattr(module, "ROUTES", ())]
    every.append(Route(openapi.PATH, description, "This description", public=True))
    return every


def application(node: ReadNode) -> web.Application:
    app = web.Application(client_max_size=BATCH_BYTES_MAX)
    app[LIMITS] = node.limits
    app.on_response_prepare.append(add_headers)
    for route in routes():
        # The router's own pattern would refuse an id with a brace in it.
        resource, handler = app.router.add_resource(route.path.replace("}", ":[^/]+}")), guarded(node, route)
        resource.add_route(route.method, handler)
        if route.method == "GET":
            resource.add_route("OPTIONS", handler)
            resource.add_route("HEAD", handler)
        resource.add_route("*", partial(_wrong_method, sorted(each.method for each in resource)))
    app.router.add_route("*", "/{rest:(?s:.*)}", _no_route)
    return app


async def _wrong_method(allowed: list[str], request: web.Request) -> web.StreamResponse:
    methods = ", ".join(allowed)
    response = refusal(405, "wrong_method", f"{request.path} takes {methods}, not {request.method}")
    response.headers["Allow"] = methods
    return response


async def _no_route(request: web.Request) -> web.StreamResponse:
    return refusal(404, "not_found", f"there is no {request.method} {request.path}; see {openapi.PATH}")


def _modules() -> list[ModuleType]:
    return [importlib.import_module(f"vicinal.{name}") for name in MODULES]


async def _keep_running(job: Callable[[ReadNode], Awaitable[None]], node: ReadNode) -> None:
    """A failure in the background must not stop reads."""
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
        if node.catalog.knows(cell):
            node.replica(cell).note_commit(window, serial)
            node.reads.note_change(cell)


async def _warm_up(node: ReadNode) -> None:
    """So that no reader waits for a list of sensors to load, and the collector never walks one."""

    def load() -> None:
        plan = node.site.plans[-1]
        node.catalog.find("sensor", "")
        for cell in sorted(plan.cells, key=lambda cell: node.name not in cell.replicas):
            _ = node.catalog.index(cell.id).table

    await asyncio.to_thread(load)
    sys.setswitchinterval(SWITCH_S)
    gc.freeze()
    gc.set_threshold(GC_OBJECTS)
    await asyncio.sleep(WORKER_DELAY_S)
    node.workers.ready_one()
    while True:
        # So high a threshold is seldom reached, and a dead cycle may hold a large buffer.
        await asyncio.sleep(GC_S)
        gc.collect()
