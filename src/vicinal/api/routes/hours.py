"""Every hour of a cell's sensors, districts and places in bulk, which is what `vicinal report` reads."""

import itertools

import msgspec
from aiohttp import web

from vicinal.api.http.params import confidence_of
from vicinal.api.http.routing import MSGPACK, Param, Route
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.requests import HourTables
from vicinal.api.rollups.periods import check_length, oldest_served_s
from vicinal.api.routes.cells import cell_of
from vicinal.core import levels
from vicinal.core.dates.zones import zone_of
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.results.periods import hours_from, starting_before
from vicinal.schema.cells import HourPage
from vicinal.schema.text import time_s

PAGE_HOURS = 744


async def hours(node: ReadNode, request: web.Request) -> web.StreamResponse:
    levels.require(node.site.level, 2, "a report")
    check_length(node.site.settings.timing, "hour", HOUR_S)
    cell, zone = cell_of(node, request), zone_of(request.query.get("tz", "UTC"))
    start_s, end_s = (time_s(request.query.get(side, ""), side, zone) for side in ("from", "to"))
    coming = hours_from(max(start_s, await oldest_served_s(node) + HOUR_S - 1), zone)
    wanted, page = starting_before(end_s, itertools.islice(coming, PAGE_HOURS + 1)), HourPage([], None)
    if wanted:
        tables, done = await _ask(node, cell, HourTables(wanted[:PAGE_HOURS], confidence_of(request)))
        page = HourPage(tables, wanted[done][0] if done < len(wanted) else None)
    return await send(request, MSGPACK, [msgspec.msgpack.encode(page)])


async def _ask(node: ReadNode, cell: str, request: HourTables) -> tuple[list[bytes], int]:
    """Asks a replica that has compacted the first day. If none has, they take turns by day."""
    cached = [
        (msgspec.structs.replace(request, cached=True), at)
        for at, _ in enumerate(node.site.cell(cell).replicas)
    ]
    for each, turn in [*cached, (request, request.hours[0][0] // DAY_S)]:
        tables, done = await node.reads.ask(cell, each, turn)
        if done:
            break
    return tables, done


ROUTES = [
    Route(
        "/v1/cells/{cell}/hours",
        hours,
        "All the cell's hours, with what was measured of each, in the form that `vicinal report` reads",
        (
            Param("from", "A time, or a date in `tz`", required=True),
            Param("to", "A time, or a date in `tz`", required=True),
            Param(
                "tz", "The IANA time zone whose clock bounds the hours", {"type": "string", "default": "UTC"}
            ),
        ),
        media=(MSGPACK,),
    )
]
