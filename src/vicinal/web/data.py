"""What the map reads. These routes change with the page, so other readers should not rely on them."""

import asyncio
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
from vicinal.api.query import first
from vicinal.api.query.entry import Entry
from vicinal.api.routes import immutable, latest
from vicinal.api.routes.cells import CONFIGURATION, cell_of, configuration_of
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.sensors.groups import pole_gateways
from vicinal.results.block import Summary, View
from vicinal.results.capture import due_shares
from vicinal.results.selection import Selection
from vicinal.results.table import ResultStatus
from vicinal.schema.errors import NotFound, NotPublished
from vicinal.schema.text import one_of, time_s
from vicinal.site import map_file
from vicinal.site.plan import Configuration
from vicinal.site.site import Site
from vicinal.web import search, then
from vicinal.web import truth as map_truth
from vicinal.web.categories import bands_of, floor_of

CONFIDENCE = 0.95
SUSPECT, MISSED = 4, 8
"""Bits of a sensor's `flags`, above the two that hold its status. MISSED: the truth is outside its bound."""
TRUTH_WINDOWS_MAX = 400
AT = Param("at", "A past time, in place of now")


async def overview(node: ReadNode, request: web.Request) -> web.StreamResponse:
    if (window := _past_window(node, request)) is not None or len(node.site.plans) == 1:
        plan = node.site.plan_at(window or 0)
    else:
        plan = await _shown_configuration(node)
    site, now_s = node.site, node.access.now_s()
    own, _ = map_file.load_leniently(site.path)
    return json_response(
        {
            "now_s": now_s,
            "window_s": site.settings.timing.window_s,
            "nodes": site.reader_urls(),
            "node": node.name,
            "simulated": site.shared_settings(site.due(site.timing.window_at(now_s))).simulated,
            "truth": map_truth.has_truth(site),
            "cells": [cell.id for cell in plan.cells],
            "outages": site.level >= 2,
            "streets": {"tiles": own.tiles, "attribution": own.attribution},
            "desk_url": own.desk_url,
        }
    )


def _past_window(node: ReadNode, request: web.Request) -> int | None:
    """The last that had closed at the time `at`, if that is given."""
    text = request.query.get("at")
    return None if text is None else node.site.settings.timing.window_at(time_s(text, "at")) - 1


async def _shown_configuration(node: ReadNode) -> Configuration:
    """The newest confirmed window's configuration or, while some cell has no majority, the one due."""
    site = node.site
    try:
        found = await node.reads.newest_entries() if len(site.configurations) > 1 else []
    except Unavailable:
        return site.due(site.settings.timing.window_at(node.access.now_s()))
    named = (site.named(entry.cell, entry.summary.configuration) for entry, _ in found)
    return max(named, key=lambda each: each.number, default=site.configurations[0])


async def shapes(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell = cell_of(node, request)
    try:
        configuration = await configuration_of(node, request, cell)
    except Unavailable:
        if "configuration" in request.query:
            raise
        configuration = node.site.last_of(node.site.named(cell, None))  # A lost cell is still on the map.

    def make() -> dict[str, Any]:
        # A node whose map nobody opens need not load scipy's geometry.
        from vicinal.web.shapes import shapes_of

        index = node.catalog.index(cell, configuration.name)
        layout, places = index.layout, index.places
        kinds = [layout.kinds[code] for code in layout.place_channels.tolist() if not is_leq(code)]
        rules = node.site.shared_settings(configuration).rules
        return {
            "sensors": layout.owned,
            "own_gateways": pole_gateways(
                layout.city.gateway_ids[each] for each in np.unique(layout.city.gateway[: layout.owned])
            ),
            "watched": {
                name: (places.lat[at], places.lon[at])
                for rule in rules
                for name in rule.places
                if (at := places.index.get(name)) is not None
            },
            "kinds": [
                {
                    "name": kind.name,
                    "unit": kind.unit,
                    "derived": bool(kind.derived),
                    "digits": _digits(kind),
                    "floor": floor_of(kind.unit),
                    "bands": bands_of(kind, rules),
                }
                for kind in kinds
            ],
            **msgspec.structs.asdict(shapes_of(layout, configuration.districts)),
        }

    return await _send_shared(node, request, (cell, configuration.name, "map shapes"), make)


def _digits(kind: KindSpec) -> int:
    """The decimals to show: enough for 1,500 steps over the kind's range, and at least one."""
    return max(1, math.ceil(math.log10(1500 / (kind.high - kind.low)) - 0.001))


async def pointer(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Names a cell's newest frame, or that of a past time.

    Each cell has its own, so one with no majority does not stop the others.
    """
    cell, window = cell_of(node, request), _past_window(node, request)
    if (
        entry := await (node.reads.newest(cell) if window is None else node.reads.window(cell, window))
    ) is None:
        raise NotPublished("no such window has been published")
    start_s = node.site.settings.timing.start_s(entry.window)
    body = msgspec.json.encode({"start_s": start_s, "serial": entry.shown_serial, "name": entry.content_name})
    return await send(request, JSON, [body], cacheable(node, immutable.POINTER_LIFETIME))


async def frame(node: ReadNode, request: web.Request) -> web.StreamResponse:
    site, detail = node.site, flag_of(request, "sensors")
    entry = await immutable.named_entry(node, cell_of(node, request), request.match_info["name"], detail)
    view = View.FIRST if flag_of(request, "first") else View.READ
    key, make = (entry.key, "map frame", detail, view), partial(_frame, site, entry, detail, view)
    return await _send_shared(node, request, key, make, cacheable(node, immutable.FOR_EVER))


async def find(node: ReadNode, request: web.Request) -> web.StreamResponse:
    text, scope = request.query.get("id", ""), request.query.get("scope")
    scope = scope and one_of("scope", scope, search.SCOPES)
    window, kind = _past_window(node, request), request.query.get("kind", "")
    shown = await _shown_configuration(node) if window is None else node.site.due(window)

    def look() -> dict[str, object]:
        kinds = node.site.shared_settings(shown).kinds
        names = {key: each.name for key, each in shown.districts.items()}
        found = search.find(shown.sensors, kinds, names, text, scope, kind)
        if found or scope:
            return {"found": found, "matches": [], "more": False}
        wanted = kinds.by_name[kind].code if kind in kinds.by_name else None
        matches = search.matches_then(node.due(), shown, text, wanted)
        listed = [search.described(shown, kinds, each) for each in matches[: search.MATCHES_MAX]]
        return {"found": None, "matches": listed, "more": len(matches) > len(listed)}

    with node.limits.renders:
        return json_response(await asyncio.to_thread(look))


def _districts(entry: Entry, summary: Summary) -> list[dict[str, Any]]:
    """Where some sensors are slower than the period, `on_time` is the share that is not overdue."""
    columns = ["id", "kind", "status", "mean", "lo", "hi", "observed", "reason", "suspect"]
    rows: list[dict[str, Any]] = (
        entry.index.table.districts(summary, CONFIDENCE, ("avg",)).select(columns).to_pylist()
    )
    due = due_shares(entry.index.layout, summary)
    return [row | {"on_time": due.get((row["id"], row["kind"]))} for row in rows]


def _frame(site: Site, entry: Entry, detail: bool, view: View) -> dict[str, Any]:
    if view == View.FIRST and first.is_filled_in(entry):
        return {
            "configuration": site.named(entry.cell, entry.summary.configuration).number,
            "filled_in": True,
        }
    summary, gateways = first.summary_in(entry, view), entry.index.layout.city.gateway_ids
    return {
        "start_s": site.settings.timing.start_s(entry.window),
        "configuration": site.named(entry.cell, summary.configuration).number,
        "suspects": latest.suspects_in(entry, view, detail),
        "lacks_suspects": view == View.FIRST and first.lacks_suspects(summary, entry.index),
        "districts": _districts(entry, summary),
        "silent_gateways": sorted(pole_gateways(gateways[each] for each in summary.silent_gateways.tolist())),
        "sensors": _sensors(site, entry, view) if detail else None,
        "places": _places(entry) if detail and entry.index.places else [],
    }


def _places(entry: Entry) -> list[dict[str, Any]]:
    places, kinds = entry.index.places, entry.index.layout.kinds
    values = entry.values("place", Selection(CONFIDENCE))
    columns = values.owner, values.channel, values.mean, values.lo, values.hi
    return [
        {
            "id": places.ids[at],
            "at": (places.lat[at], places.lon[at]),
            "kind": kinds[channel].name,
            **dict(zip(("mean", "lo", "hi"), figures, strict=True)),
        }
        for at, channel, *figures in zip(*(each.tolist() for each in columns), strict=True)
        if not is_leq(channel)
    ]


def _sensors(site: Site, entry: Entry, view: View) -> dict[str, bytes]:
    """Arrays in the cell's order, which msgspec writes as base64. Only the estimated have `bounds`."""
    index, owned = entry.index, entry.index.layout.owned
    values = entry.values("sensor", Selection(CONFIDENCE, view=view), np.arange(owned))
    flags = values.status + SUSPECT * values.suspect
    bounds = np.column_stack([values.lo, values.hi])[values.status == ResultStatus.PARTIAL]
    arrays = {"mean": values.mean.astype("<f4"), "bounds": bounds.astype("<f4")}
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


ROUTES = [
    Route("/map/site", overview, "For the map only: this node's clock, the nodes and today's cells", (AT,)),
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
            then.ID,
            Param("scope", "Which of those it is. Without this, case and stray spaces are forgiven"),
            Param("kind", "Which sensor of an id or a label to go to"),
            AT,
        ),
    ),
    Route("/map/cells/{cell}/newest", pointer, "For the map only: the name of a cell's newest frame", (AT,)),
    Route(
        "/map/cells/{cell}/frames/{name}",
        frame,
        "For the map only: one version of a cell's window. Caches may keep it for ever",
        (
            Param("sensors", "Adds every sensor's average and status", {"type": "boolean", "default": False}),
            then.FIRST,
        ),
    ),
    Route(
        "/map/truth",
        truth,
        "For the map only, in the demo: true averages by window",
        tuple(Param(name, "As in a history") for name in ("scope", "id", "kind", "from", "to")),
    ),
    *then.ROUTES,
]
