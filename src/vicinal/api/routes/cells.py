"""The city's cells: what they hold, their blocks in bulk, and the questions that nodes ask about them."""

import asyncio
import time
from typing import Any

import msgspec
from aiohttp import web

from vicinal.api.http import admission
from vicinal.api.http.params import flag_of
from vicinal.api.http.routing import JSON, MSGPACK, Param, Route, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Index
from vicinal.api.query.remote import ASK_PATH, PLAN_HEADER
from vicinal.api.query.requests import AnyRequest, Blocks
from vicinal.core.errors import InputError, Unavailable
from vicinal.replication.store import FOREVER
from vicinal.results.table import KINDS
from vicinal.schema.errors import NotFound, Unauthorized
from vicinal.schema.text import time_s

PLAN_PATIENCE_S = 2.0
"""Nodes take up a new plan moments apart, so a question may come just ahead of its cell."""
_questions: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(AnyRequest)


class CellInfo(msgspec.Struct):
    """It holds the windows [first_window, end_window). Window w starts at w * window_s in Unix seconds."""

    id: str
    first_window: int
    end_window: int | None
    districts: list[str]
    replicas: list[str]
    sensors: int


class Cells(msgspec.Struct):
    window_s: int
    period_s: int
    nodes: list[str]
    cells: list[CellInfo]


class Sensors(msgspec.Struct):
    id: list[str]
    gateway: list[str]
    district: list[str]
    kind: list[str]
    lat: list[float]
    lon: list[float]


class CellSensors(msgspec.Struct):
    id: str
    sensors: Sensors


async def cells(node: ReadNode, request: web.Request) -> web.StreamResponse:
    site, infos = node.site, []
    for name, first, end in node.catalog.cells_over(0, FOREVER):
        cell = site.cell(name)
        ends = None if end == FOREVER else end
        infos.append(CellInfo(name, first, ends, list(cell.districts), list(cell.replicas), cell.sensors))
    return json_response(
        Cells(site.settings.timing.window_s, site.settings.timing.period_s, site.reader_urls(), infos)
    )


async def cell_sensors(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell = _cell_of(node, request)
    body = await node.render((cell,), lambda: asyncio.to_thread(_sensors, cell, node.catalog.index(cell)))
    return await send(request, JSON, [body])


def _sensors(cell: str, index: Index) -> bytes:
    city, owned = index.layout.city, index.layout.owned
    sensors = Sensors(
        city.sensor_ids[:owned],
        [city.gateway_ids[gateway] for gateway in city.gateway[:owned].tolist()],
        [city.district_ids[district] for district in city.district[:owned].tolist()],
        [KINDS[kind] for kind in city.kind[:owned].tolist()],
        city.lat[:owned].tolist(),
        city.lon[:owned].tolist(),
    )
    return msgspec.json.encode(CellSensors(cell, sensors))


async def blocks(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell, timing, detail = _cell_of(node, request), node.site.settings.timing, flag_of(request, "detail")
    start_s, end_s = (time_s(request.query.get(side, ""), side) for side in ("from", "to"))
    first, end = timing.window_at(start_s), -timing.window_at(-end_s)
    most = admission.BLOCKS_MAX if detail else admission.SUMMARIES_MAX
    if not 0 < end - first <= most:
        raise InputError(f"from and to must span 1 to {most} windows, not {end - first}")
    with node.limits.renders:
        stored = await node.reads.ask(cell, Blocks(first, end, detail))
    return await send(request, MSGPACK, [msgspec.msgpack.encode(stored)])


async def spans(node: ReadNode, request: web.Request) -> web.StreamResponse:
    held = await node.reads.spans(_cell_of(node, request))
    return json_response({span: count for span, (count, _) in sorted(held.items())})


async def ask(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Answers from this node's replica alone, so that a question cannot go round in circles."""
    if not node.access.node(request.headers.get("Authorization")):
        raise Unauthorized("only the site's own nodes may ask this")
    try:
        question = _questions.decode(await request.read())
    except msgspec.DecodeError as error:
        raise InputError(f"not a question: {error}") from None
    plan = int(request.headers.get(PLAN_HEADER, len(node.site.plans)))
    until_s = time.monotonic() + PLAN_PATIENCE_S
    while not node.catalog.knows(request.match_info["cell"]) and time.monotonic() < until_s:
        await asyncio.sleep(0.02)
    answer = await node.replica(request.match_info["cell"]).answer(question)
    if plan < len(node.site.plans) and node.site.outdates(plan, (await node.upstream.status()).now_s):
        raise Unavailable("the asking node has yet to learn the newest plan")
    return await send(request, MSGPACK, [msgspec.msgpack.encode(answer)])


def _cell_of(node: ReadNode, request: web.Request) -> str:
    if not node.catalog.knows(cell := request.match_info["cell"]):
        raise NotFound(f"there is no cell {cell!r}")
    return cell


ROUTES = [
    Route("/v1/cells", cells, "The cells of every plan, and the nodes", answer=Cells),
    Route("/v1/cells/{cell}", cell_sensors, "A cell's sensors, in the order of its rows", answer=CellSensors),
    Route(
        "/v1/cells/{cell}/spans",
        spans,
        "How many windows are published in each span of 360, by window number // 360",
        answer=dict[int, int],
    ),
    Route(
        "/v1/cells/{cell}/blocks",
        blocks,
        "Published blocks as they are stored, for bulk export: a list of [window, serial, summary, detail]",
        (
            Param("from", "RFC 3339 or Unix seconds"),
            Param("to", "RFC 3339 or Unix seconds"),
            Param("detail", "Adds the sensors' rows", {"type": "boolean", "default": False}),
        ),
        media=(MSGPACK,),
    ),
    Route(ASK_PATH, ask, "For the site's own nodes only", public=True, method="POST", media=(MSGPACK,)),
]
