"""A sensor's or district's past: by window, hour or day, rolling, and as a NowCast."""

import itertools
import math
from functools import partial

import msgspec
from aiohttp import web

from vicinal.api.http.params import SELECTION, Selection, confidence_of, format_of, selection_of
from vicinal.api.http.routing import ARROW, JSON, Param, Route, choice, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Series
from vicinal.api.rollups import periods
from vicinal.api.rollups.periods import DAY_S, HOUR_S, Period
from vicinal.api.rows import Results, joined
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kind
from vicinal.replication.store import SPAN
from vicinal.results.rollup_aqi import NOWCAST_HOURS, aqi, nowcast
from vicinal.schema.arrow import ARROW_HEAD, ARROW_TAIL, arrow_fragment, table_of
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import one_of, time_s, time_text, zone_of

STEPS = {"window": HOUR_S, "hour": DAY_S, "day": 30 * DAY_S}
"""With how far back `from` lies by default."""
PAGE = {"window": 360, "hour": 744, "day": 31}
ROLLING = {"hour": HOUR_S, "day": DAY_S}
AT = Param("at", "Ends the period by this time, in place of the newest window's close")


class Page(Results):
    next: str | None
    """The path of the rest, if the range was too long for one answer."""


class Nowcast(msgspec.Struct):
    """PM2.5 over the last 12 whole hours, the latest weighing most, with its US Air Quality Index."""

    window_start: str
    window_end: str
    id: str
    unit: str
    status: str
    mean: float | None
    lo: float | None
    hi: float | None
    confidence: float
    observed: float
    version: int
    suspect: bool
    aqi: int | None
    aqi_lo: int | None
    aqi_hi: int | None
    category: str | None


async def history(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, selection, query = request.match_info["id"], selection_of(request), request.query
    step, form = one_of("step", query.get("step"), list(STEPS)), format_of(request, ("json", "arrow"))
    zone, timing = zone_of(query.get("tz", "UTC")), node.site.settings.timing
    start_s, end_s = (time_s(query[side], side, zone) if side in query else None for side in ("from", "to"))
    if start_s is not None and end_s is not None and start_s > end_s:
        raise InputError("from must not be later than to")
    published_s = await _published_until(node, scope, name)
    end_s = published_s if end_s is None else end_s
    start_s = max(end_s - STEPS[step], 0) if start_s is None else start_s
    chosen: list[Period] = []
    if start_s < end_s:
        step_s = {"window": timing.window_s, "hour": HOUR_S, "day": DAY_S}[step]
        if end_s - start_s > PAGE[step] * step_s:
            start_s = await _skip_empty(node, scope, name, start_s)
        windows = itertools.pairwise(map(timing.start_s, itertools.count(timing.window_at(start_s))))
        steps = {
            "window": windows,
            "hour": periods.hours_from(start_s),
            "day": periods.days_from(start_s, zone),
        }
        within = itertools.takewhile(lambda period: period[0] < min(end_s, published_s), steps[step])
        chosen = list(itertools.islice(within, PAGE[step] + 1))
    rest = None
    if len(chosen) > PAGE[step]:
        bounds = {"from": chosen.pop()[0], "to": math.ceil(end_s)}
        rest = request.rel_url.update_query(bounds).raw_path_qs
    rows = await (_windows if step == "window" else _periods)(node, scope, name, selection, chosen)
    if form == "json":
        return await send(request, JSON, [b'{"results":[', rows, b'],"next":%b}' % msgspec.json.encode(rest)])
    stream = await node.workers.run(_as_arrow, rows)
    return await send(request, ARROW, [stream], {"Link": f'<{rest}>; rel="next"'} if rest else None)


async def rolling(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, selection = request.match_info["id"], selection_of(request)
    length_s = ROLLING[one_of("period", request.query.get("period"), list(ROLLING))]
    end_s = await _end_of(node, request, scope, node.site.settings.timing.window_s)
    rows = await _periods(node, scope, name, selection, [(max(end_s - length_s, 0), end_s)])
    return web.Response(body=b'{"results":[%b]}' % rows, content_type=JSON)


async def district_nowcast(node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, selection = (
        request.match_info["id"],
        Selection(confidence_of(request), (Kind.PM25.label,), ("avg",)),
    )
    end_s = await _end_of(node, request, "district", HOUR_S)
    hours = list(itertools.islice(periods.hours_from(end_s - NOWCAST_HOURS * HOUR_S), NOWCAST_HOURS))
    tallies = await periods.collect(node, "district", name, selection, hours, joint=True)
    return json_response(await node.workers.run(_nowcast, name, selection.confidence, hours, tallies))


def _nowcast(
    catalog: Catalog, name: str, confidence: float, hours: list[Period], tallies: list[list[bytes]]
) -> Nowcast:
    timing = catalog.site.settings.timing
    hourly = [
        periods.rolled_of(timing, [Kind.PM25], [hour], [parts])
        for hour, parts in zip(hours, tallies, strict=True)
    ]
    rolled = nowcast(hourly[::-1])
    start, end = time_text(hours[0][0]), time_text(hours[-1][1])
    if not rolled.version[0]:
        raise NotPublished(f"district {name!r} has no PM2.5 results from {start} to {end}")
    mean, lo, hi = (each.item() for each in (rolled.mean, *rolled.bound(confidence)))
    index, low, high = (aqi(each) if math.isfinite(each) else (None, None) for each in (mean, lo, hi))
    return Nowcast(
        *(start, end, name, Kind.PM25.unit, rolled.status[0], mean, lo, hi, confidence),
        *(rolled.observed.item(), rolled.version.item(), rolled.suspect.item()),
        aqi=index[0],
        aqi_lo=low[0],
        aqi_hi=high[0],
        category=index[1],
    )


async def _published_until(node: ReadNode, scope: str, name: str) -> int:
    """The close of the newest window, or 0. It stands in for the clock, which may be wrong."""
    for cell in node.catalog.homes(scope, name):
        if entry := await node.reads.newest(cell):
            return node.site.settings.timing.close_s(entry.window)
    return 0


async def _end_of(node: ReadNode, request: web.Request, scope: str, step_s: int) -> int:
    at_s = time_s(request.query["at"], "at") if "at" in request.query else None
    published_s = await _published_until(node, scope, request.match_info["id"])
    end_s = int((published_s if at_s is None else at_s) // step_s) * step_s
    if not 0 < end_s <= published_s:
        raise NotPublished("the last window of this period has not been published")
    return end_s


async def _skip_empty(node: ReadNode, scope: str, name: str, start_s: float) -> float:
    """Moves the start up to the first span that has anything, so that pages are not empty."""
    timing = node.site.settings.timing
    for cell in reversed(node.catalog.homes(scope, name)):
        if spans := await node.reads.spans(cell, timing.window_at(start_s) // SPAN):
            return max(start_s, timing.start_s(min(spans) * SPAN))
    return start_s


async def _windows(
    node: ReadNode, scope: str, name: str, selection: Selection, chosen: list[Period]
) -> bytes:
    if not chosen:
        return b""
    homes, fragments = node.catalog.homes(scope, name), []
    whole = periods.windows_of(node.site.settings.timing, (chosen[0][0], chosen[-1][1]))
    for cell, first, end in node.catalog.cells_over(*whole):
        if cell in homes:
            fragments += await node.reads.ask(cell, Series(first, end, scope, name, selection))
    return joined(fragments)


async def _periods(
    node: ReadNode, scope: str, name: str, selection: Selection, chosen: list[Period]
) -> bytes:
    tallies = await periods.collect(node, scope, name, selection, chosen)
    return await node.workers.run(periods.render, scope, name, selection, chosen, tallies)


def _as_arrow(_: Catalog, rows: bytes) -> bytes:
    return ARROW_HEAD + arrow_fragment(table_of(msgspec.json.decode(b"[%b]" % rows))) + ARROW_TAIL


HISTORY = (
    *SELECTION,
    Param("from", "A time, or a date in `tz`. By default an hour, a day or 30 days before `to`, by step"),
    Param("to", "RFC 3339 or Unix seconds. By default the close of the newest window"),
    Param("step", "The length of each result's period", choice(*STEPS)),
    Param("tz", "The IANA time zone whose midnights bound days", {"type": "string", "default": "UTC"}),
    Param("format", "The Accept header works too", choice("json", "arrow")),
)
ROUTES = [
    *(
        Route(
            f"/v1/{scope}s/{{id}}/history",
            partial(history, scope),
            f"A {scope}'s results by window, hour or day",
            HISTORY,
            answer=Page,
            media=(JSON, ARROW),
        )
        for scope in ("district", "sensor")
    ),
    *(
        Route(
            f"/v1/{scope}s/{{id}}/rolling",
            partial(rolling, scope),
            f"A {scope}'s results over the last hour or 24 hours",
            (*SELECTION, Param("period", "How far back it reaches", choice(*ROLLING)), AT),
            answer=Results,
        )
        for scope in ("district", "sensor")
    ),
    Route(
        "/v1/districts/{id}/nowcast",
        district_nowcast,
        "A district's PM2.5 NowCast and AQI",
        (AT,),
        answer=Nowcast,
    ),
]
