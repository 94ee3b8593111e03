"""The newest results of districts and sensors. Most reads come here."""

from functools import partial
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.http.params import SELECTION, Selection, flag_of, selection_of
from vicinal.api.http.routing import JSON, Param, Route
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Index
from vicinal.api.query.coordinator import Entry
from vicinal.api.rows import Results, fragment, fragment_of, joined, values_of
from vicinal.core.arrays import Ints
from vicinal.results.table import Values
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import time_s

ASKS_BEFORE_ALL = 30
COUNT_ROWS = 100
"""What a count of asks weighs in the cache, in rows."""
AT = Param("at", "Answers for the window that holds this time, in place of the newest")
EXPLAIN = Param("explain", "Adds the neighbours that an estimate used", {"type": "boolean", "default": False})


class Neighbours(msgspec.Struct):
    """The sensors that an estimate was conditioned on, and the gateways whose means it used."""

    sensors: list[str]
    gateways: list[str]


class SensorResults(Results):
    evidence: Neighbours | None = None


async def districts(node: ReadNode, request: web.Request) -> web.StreamResponse:
    selection = selection_of(request)
    found = await node.reads.newest_entries()
    if not found:
        raise NotPublished("no window has been published yet")
    fragments = (_districts(node, entry, names, selection) for entry, names in found)
    return await send(request, JSON, [b'{"results":[', joined(fragments), b"]}"])


def _districts(node: ReadNode, entry: Entry, names: set[str], selection: Selection) -> bytes:
    if len(names) < len(node.site.cell(entry.cell).districts):
        return joined(owner_fragment(node, entry, "district", name, selection) for name in sorted(names))
    key = (entry.key, selection)
    if (rows := node.rendered.get(key)) is None:
        index = node.catalog.index(entry.cell)
        chosen = index.rows_in("district", selection)
        rows = node.remember(key, fragment(index, entry.summary, "district", chosen, selection, "json"))
    return rows


async def owner(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    asked = selection_of(request), request.query.get("at"), flag_of(request, "explain")
    return web.Response(
        body=await newest_body(node, scope, request.match_info["id"], *asked), content_type=JSON
    )


async def newest_body(
    node: ReadNode, scope: str, name: str, selection: Selection, at: str | None = None, explain: bool = False
) -> bytes:
    entry, more = await entry_of(node, scope, name, at), b""
    if explain:
        more = b',"evidence":' + msgspec.json.encode(_neighbours(node.catalog.index(entry.cell), entry, name))
    return b'{"results":[%b]%b}' % (owner_fragment(node, entry, scope, name, selection), more)


async def entry_of(node: ReadNode, scope: str, name: str, at: str | None = None) -> Entry:
    """The newest entry that has this sensor or district, or the one that holds the time `at`."""
    window = None if at is None else node.site.settings.timing.window_at(time_s(at, "at"))
    for cell in node.catalog.homes(scope, name):
        if window is None:
            entry = await node.reads.newest(cell, scope == "sensor")
        elif window in range(*node.site.span(cell)):
            entry = await node.reads.window(cell, window, scope == "sensor")
        else:
            continue
        if entry:
            return entry
    raise NotPublished(f"{scope} {name!r} has no published result {'yet' if at is None else 'at ' + at}")


def owner_fragment(node: ReadNode, entry: Entry, scope: str, name: str, selection: Selection) -> bytes:
    key = (entry.key, selection, scope, name)
    if (rows := node.rendered.get(key)) is None:
        index = node.catalog.index(entry.cell)
        chosen = index.rows_of(scope, name, selection)
        values = _values(node, index, entry, scope, selection.confidence, np.array(chosen, np.intp))
        rows = node.remember(key, fragment_of(index, entry.window, values, selection, "json"))
    return rows


def _values(node: ReadNode, index: Index, entry: Entry, scope: str, confidence: float, rows: Ints) -> Values:
    """Once a block has been asked often at one confidence, all its rows are worked out at once."""
    key = (entry.key, scope, confidence)
    known = node.values.get(key) or 0
    if isinstance(known, int):
        if known < ASKS_BEFORE_ALL:
            node.values.put(key, known + 1, COUNT_ROWS)
            return values_of(index, entry.part(scope), scope, confidence, rows)
        every = np.arange(len(index.owner[scope]))
        known = values_of(index, entry.part(scope), scope, confidence, every)
        node.values.put(key, known, len(every))
    columns: list[Any] = [
        each[rows] if isinstance(each, np.ndarray) else each for each in vars(known).values()
    ]
    return Values(*columns)


def _neighbours(index: Index, entry: Entry, name: str) -> Neighbours | None:
    city = index.layout.city
    place = city.sensor_index[name]
    groups = [group for group in entry.block.evidence if place in group.targets]
    if not groups or entry.block.sensors.count[place]:
        return None
    return Neighbours(
        sorted({city.sensor_ids[sensor] for group in groups for sensor in group.sensors.tolist()}),
        sorted({city.gateway_ids[gateway] for group in groups for gateway in group.gateways.tolist()}),
    )


ROUTES = [
    Route("/v1/districts", districts, "The newest results of every district", SELECTION, answer=Results),
    Route(
        "/v1/districts/{id}",
        partial(owner, "district"),
        "A district's newest results",
        (*SELECTION, AT),
        answer=Results,
    ),
    Route(
        "/v1/sensors/{id}",
        partial(owner, "sensor"),
        "A sensor's newest results",
        (*SELECTION, AT, EXPLAIN),
        answer=SensorResults,
    ),
]
