"""Every hour of a cell's sensors, districts and places in bulk, and which of its days have changed."""

import itertools

import msgspec
from aiohttp import web

from vicinal.api.http.params import confidence_of
from vicinal.api.http.routing import MSGPACK, Param, Route, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.requests import HourTables, Spans
from vicinal.api.rollups.periods import check_length, oldest_served_s
from vicinal.api.routes.cells import cell_of
from vicinal.core import levels
from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, HOUR_S, SPAN
from vicinal.replication.store import digest_of
from vicinal.results.periods import hours_from, starting_before, windows_of
from vicinal.schema.cells import HourPage
from vicinal.schema.limits import DIGEST_DAYS_MAX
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


async def days(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell, timing = cell_of(node, request), node.site.settings.timing
    start_s, end_s = (int(time_s(request.query.get(side, ""), side)) for side in ("from", "to"))
    if not 0 < end_s - start_s <= DIGEST_DAYS_MAX * DAY_S:
        raise InputError(f"to must come after from, by at most {DIGEST_DAYS_MAX} days")
    start_s, found = int(max(start_s, await oldest_served_s(node))), dict[int, str]()
    first, end = windows_of(timing, (start_s, end_s))
    whole = Spans(-(-first // SPAN), end_span=end // SPAN)
    spans = await node.reads.ask(cell, whole) if whole.first_span < whole.end_span else {}
    for day_s in range(start_s // DAY_S * DAY_S, end_s, DAY_S):
        low, high = windows_of(timing, (max(day_s, start_s), min(day_s + DAY_S, end_s)))
        digest = 0
        for span in range(low // SPAN, -(-high // SPAN)):
            part = max(low, span * SPAN), min(high, (span + 1) * SPAN)
            if part[1] - part[0] == SPAN:
                digest ^= spans.get(span, (0, 0))[1]
            elif part[0] < part[1]:
                digest ^= digest_of((await node.reads.serials(cell, *part)).items())
        if digest:
            # After a restore a serial may hold other results than before, under a higher floor.
            found[day_s] = f"{digest:x}-{node.site.serial_floor(cell, low):x}"
    return json_response(found)


ROUTES = [
    Route(
        "/v1/cells/{cell}/days",
        days,
        "For each day of UTC with results, by its start in Unix seconds: a digest that changes with them",
        (
            Param("from", "Only windows from this time count", required=True),
            Param("to", f"And before this, which is up to {DIGEST_DAYS_MAX} days later", required=True),
        ),
        answer=dict[int, str],
    ),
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
    ),
]
