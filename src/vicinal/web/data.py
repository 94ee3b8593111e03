"""What the map reads. These routes change with the page, so other readers should not rely on them."""

import asyncio
import dataclasses
import math
from collections.abc import Callable, Hashable
from functools import partial
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.http.params import flag_of
from vicinal.api.http.routing import JSON, Param, Route, cacheable, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.entry import Entry
from vicinal.api.routes import history, immutable, latest
from vicinal.api.routes.cells import CONFIGURATION, cell_of, configuration_of
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.kinds import KindSpec
from vicinal.results.index import Index
from vicinal.results.selection import Selection
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.text import one_of, time_s
from vicinal.site.plan import Configuration
from vicinal.site.site import Site
from vicinal.web import search
from vicinal.web import truth as map_truth

CONFIDENCE = 0.95
SUSPECT, MISSED = 4, 8
"""Bits of a sensor's `flags`, above the two that hold its status. MISSED: the truth is outside its bound."""
TRUTH_WINDOWS_MAX = 400
ID = Param("id", "A browser cannot put every id in a path: it drops `.` and `..`", required=True)


async def overview(node: ReadNode, request: web.Request) -> web.StreamResponse:
    plan = node.site.plans[0] if len(node.site.plans) == 1 else await _shown_configuration(node)
    site, now_s = node.site, node.access.now_s()
    return json_response(
        {
            "now_s": now_s,
            "window_s": site.settings.timing.window_s,
            "nodes": site.reader_urls(),
            "node": node.name,
            "simulated": site.shared.simulated,
            "truth": map_truth.has_truth(site),
            "cells": [cell.id for cell in plan.cells],
        }
    )


async def _shown_configuration(node: ReadNode) -> Configuration:
    """That of the newest confirmed window. While some cell has no majority, the one that is due."""
    site = node.site
    try:
        found = await node.reads.newest_entries() if len(site.configurations) > 1 else []
    except Unavailable:
        return site.due(site.settings.timing.window_at(node.access.now_s()))
    named = (site.named(entry.cell, entry.summary.configuration) for entry, _ in found)
    return max(named, key=lambda each: each.number, default=site.configurations[0])


async def shapes(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell = cell_of(node, request)
    configuration = await configuration_of(node, request, cell)

    def make() -> dict[str, Any]:
        # A node whose map nobody opens need not load scipy's geometry.
        from vicinal.web.shapes import shapes_of

        layout = node.catalog.index(cell, configuration.name).layout
        kinds = [layout.kinds[code] for code in np.unique(layout.city.kind[: layout.owned]).tolist()]
        return {
            "sensors": layout.owned,
            "kinds": [{"name": kind.name, "unit": kind.unit, "digits": _digits(kind)} for kind in kinds],
            **msgspec.structs.asdict(shapes_of(layout, configuration.districts)),
        }

    return await _send_shared(node, request, (cell, configuration.name, "map shapes"), make)


def _digits(kind: KindSpec) -> int:
    """The decimals to show: enough for 1,500 steps over the kind's range, and at least one."""
    return max(1, math.ceil(math.log10(1500 / (kind.high - kind.low)) - 0.001))


async def pointer(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Names a cell's newest frame.

    Each cell has its own, so one with no majority does not stop the others.
    """
    if (entry := await node.reads.newest(cell_of(node, request))) is None:
        raise NotPublished("no window has been published yet")
    start_s = node.site.settings.timing.start_s(entry.window)
    body = msgspec.json.encode({"start_s": start_s, "serial": entry.serial, "name": entry.content_name})
    return await send(request, JSON, [body], cacheable(node, immutable.POINTER_LIFETIME))


async def frame(node: ReadNode, request: web.Request) -> web.StreamResponse:
    site, detail = node.site, flag_of(request, "sensors")
    entry = await immutable.named_entry(node, cell_of(node, request), request.match_info["name"], detail)
    key, make = (entry.key, "map frame", detail), partial(_frame, site, entry.index, entry, detail)
    return await _send_shared(node, request, key, make, cacheable(node, immutable.FOR_EVER))


async def find(node: ReadNode, request: web.Request) -> web.StreamResponse:
    text, scope = request.query.get("id", ""), request.query.get("scope")
    scope = scope and one_of("scope", scope, search.SCOPES)
    shown = await _shown_configuration(node)

    def look() -> search.Found | None:
        layouts = [node.catalog.index(cell.id, shown.name).layout for cell in shown.cells]
        names = {key: each.name for key, each in shown.districts.items()}
        return search.find(layouts, names, text, scope, request.query.get("kind"))

    with node.limits.renders:
        return json_response({"found": await asyncio.to_thread(look)})


def _frame(site: Site, index: Index, entry: Entry, detail: bool) -> dict[str, Any]:
    gateway_ids = index.layout.city.gateway_ids
    return {
        "start_s": site.settings.timing.start_s(entry.window),
        "configuration": site.named(entry.cell, entry.summary.configuration).number,
        "suspects": latest.suspects_in(entry),
        "districts": index.table.districts(entry.summary, CONFIDENCE, ("avg",))
        .select(["id", "kind", "status", "mean", "lo", "hi", "observed", "reason", "suspect"])
        .to_pylist(),
        "silent_gateways": [gateway_ids[gateway] for gateway in entry.summary.silent_gateways.tolist()],
        "sensors": _sensors(site, index, entry) if detail else None,
    }


def _sensors(site: Site, index: Index, entry: Entry) -> dict[str, bytes]:
    """Arrays in the cell's order, which msgspec writes as base64."""
    owned = index.layout.owned
    values = entry.values("sensor", Selection(CONFIDENCE), np.arange(owned))
    flags = values.status + SUSPECT * values.suspect
    arrays = {"mean": values.mean.astype("<f4")}
    truth = map_truth.of_sensors(site, index.layout.city, owned, entry.window)
    if truth is not None:
        flags = flags + MISSED * ((values.lo < values.hi) & ((truth < values.lo) | (truth > values.hi)))
        arrays["truth"] = truth.astype("<f4")
    return {name: array.tobytes() for name, array in (arrays | {"flags": flags.astype("u1")}).items()}


async def truth(node: ReadNode, request: web.Request) -> web.StreamResponse:
    site, query = node.site, request.query
    if not map_truth.has_truth(site):
        raise NotFound("only the demo knows the truth")
    scope = one_of("scope", query.get("scope"), ("district", "sensor"))
    kind = one_of("kind", query.get("kind"), list(node.catalog.kinds.by_name))
    windows = range(*(site.settings.timing.window_at(time_s(query.get(x, ""), x)) for x in ("from", "to")))
    if len(windows) > TRUTH_WINDOWS_MAX:
        raise InputError(f"from and to may span {TRUTH_WINDOWS_MAX} windows, not {len(windows)}")
    with node.limits.renders:
        found = await asyncio.to_thread(map_truth.series, site, scope, query.get("id", ""), kind, windows)
    return json_response(found)


async def _send_shared(
    node: ReadNode,
    request: web.Request,
    key: Hashable,
    make: Callable[[], Any],
    headers: dict[str, str] | None = None,
) -> web.StreamResponse:
    """Answers with JSON that is made once, however many pages ask."""
    body = await node.render(key, lambda: asyncio.to_thread(lambda: msgspec.json.encode(make())))
    return await send(request, JSON, [body], headers)


def _with_id_in_query(path: str) -> Route:
    [route] = [route for route in (*latest.ROUTES, *history.ROUTES) if route.path == path]

    async def handler(node: ReadNode, request: web.Request) -> web.StreamResponse:
        request.match_info["id"] = request.query.get("id", "")
        return await route.handler(node, request)

    return dataclasses.replace(
        route,
        path=path.replace("/v1", "/map").replace("/{id}", ""),
        handler=handler,
        summary=f"For the map only: {path}, with the id in the query",
        params=(ID, *route.params),
    )


ROUTES = [
    Route("/map/site", overview, "For the map only: this node's clock, the nodes and today's cells"),
    Route(
        "/map/cells/{cell}/shapes",
        shapes,
        "For the map only: districts' outlines, gateways' places",
        (CONFIGURATION,),
    ),
    Route(
        "/map/find",
        find,
        "For the map only: where a district, gateway or sensor is",
        (
            ID,
            Param("scope", "Which of those it is. Without this, case and stray spaces are forgiven"),
            Param("kind", "Which sensor of the id to go to"),
        ),
    ),
    Route("/map/cells/{cell}/newest", pointer, "For the map only: the name of a cell's newest frame"),
    Route(
        "/map/cells/{cell}/frames/{name}",
        frame,
        "For the map only: one version of a cell's window. Caches may keep it for ever",
        (Param("sensors", "Adds every sensor's average and status", {"type": "boolean", "default": False}),),
    ),
    Route(
        "/map/truth",
        truth,
        "For the map only, in the demo: true averages by window",
        tuple(Param(name, "As in a history") for name in ("scope", "id", "kind", "from", "to")),
    ),
    *(
        _with_id_in_query(f"/v1/{scope}/{{id}}{rest}")
        for scope in ("sensors", "districts")
        for rest in ("", "/history")
    ),
]
