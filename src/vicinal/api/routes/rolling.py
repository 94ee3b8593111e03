"""Values over the latest hours: rolling averages, and the NowCast."""

import itertools
import math
from functools import partial

import msgspec
from aiohttp import web

from vicinal.api.history.pages import converted, period_rows, published_until, subject_of
from vicinal.api.http.params import LIKELY, SELECTION, VIEWS, confidence_of, flag_of, format_of, selection_of
from vicinal.api.http.routing import ARROW, CSV, JSON, Param, Route, choice, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Tallied
from vicinal.api.rollups import periods
from vicinal.api.rollups.periods import Subject
from vicinal.api.routes.excerpts import assemble, format_param
from vicinal.api.rows import Results
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, time_text
from vicinal.results.block import View
from vicinal.results.periods import Period, hours_from
from vicinal.results.rollup import Rolled, Tally
from vicinal.results.rollup_aqi import NOWCAST_HOURS, PM25, aqi, nowcast
from vicinal.results.selection import Selection
from vicinal.results.table import ALL_SCOPES
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import one_of, time_s

ROLLING = {"hour": HOUR_S, "day": DAY_S}
NOWCAST_VIEWS = tuple(sorted(VIEWS, key=lambda view: view != View.SCREENED))
FORMATS = "json", "arrow", "csv"
NOWCAST_ONLY = tuple(
    Param(name, "It has no other", choice(only))
    for name, only in (("kind", PM25.name), ("stat", "avg"), ("format", "json"))
)
AT = Param("at", "Ends the period by this time, in place of the newest window's close")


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
    likely_lo: float | msgspec.UnsetType | None = msgspec.UNSET
    likely_hi: float | msgspec.UnsetType | None = msgspec.UNSET


async def rolling(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    subject = await subject_of(
        node, scope, [request.match_info["id"]], selection_of(request, node.catalog.kinds)
    )
    form = format_of(request, FORMATS)
    length_s = ROLLING[period := one_of("period", request.query.get("period"), list(ROLLING))]
    periods.check_length(node.site.settings.timing, period, length_s)
    end_s = await _end_of(node, request, subject, node.site.settings.timing.window_s)
    rows = await period_rows(node, subject, [(max(end_s - length_s, 0), end_s)])
    if form != "json":
        likely = subject.selection.likely
        fragment = await node.workers.run(converted, rows, form, likely)
        return await send(request, *assemble(form, [fragment], likely))
    return web.Response(body=b'{"results":[%b]}' % rows, content_type=JSON)


async def district_nowcast(node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, view = request.match_info["id"], View(one_of("view", request.query.get("view"), NOWCAST_VIEWS))
    for param in NOWCAST_ONLY:
        one_of(param.name, request.query.get(param.name), param.schema["enum"])
    selection = Selection(confidence_of(request), (PM25.name,), ("avg",), view, flag_of(request, "likely"))
    subject = await subject_of(node, "district", [name], selection)
    periods.check_length(node.site.settings.timing, "hour", HOUR_S)
    end_s = await _end_of(node, request, subject, HOUR_S)
    hours = list(itertools.islice(hours_from(end_s - NOWCAST_HOURS * HOUR_S), NOWCAST_HOURS))
    tallies = await periods.collect(node, subject, [hours])
    return json_response(await node.workers.run(_nowcast, name, selection, hours, tallies))


def _nowcast(
    catalog: Catalog, name: str, selection: Selection, hours: list[Period], tallies: list[list[Tallied]]
) -> Nowcast:
    nothing = Tallied([PM25.code], Tally.empty(1).to_bytes())

    def weighed(likely: bool) -> Rolled:
        hourly = [
            periods.rolled_of(catalog, [hour], [[nothing, *parts]], likely)[2]
            for hour, parts in zip(hours, tallies, strict=True)
        ]
        return nowcast(hourly[::-1])

    rolled, confidence = weighed(likely=False), selection.confidence
    start, end = time_text(hours[0][0]), time_text(hours[-1][1])
    if not rolled.version[0]:
        raise NotPublished(f"district {name!r} has no PM2.5 results from {start} to {end}")
    mean, lo, hi = (each.item() for each in (rolled.mean, *rolled.bound(confidence)))
    index, low, high = (aqi(each) if math.isfinite(each) else (None, None) for each in (mean, lo, hi))
    answer = Nowcast(
        *(start, end, name, PM25.unit, rolled.status[0], mean, lo, hi, confidence),
        *(rolled.observed.item(), rolled.version.item(), rolled.suspect.item()),
        aqi=index[0],
        aqi_lo=low[0],
        aqi_hi=high[0],
        category=index[1],
    )
    if selection.likely:
        least, most = weighed(likely=True).bound(confidence)
        answer.likely_lo, answer.likely_hi = max(least.item(), lo), min(most.item(), hi)
    return answer


async def _end_of(node: ReadNode, request: web.Request, subject: Subject, step_s: int) -> int:
    at_s = time_s(request.query["at"], "at") if "at" in request.query else None
    published_s = await published_until(node, subject)
    ended = node.site.span(next(iter(subject.homes)))[1]
    if at_s is not None and at_s > published_s and ended != FOREVER:  # A recut may have dropped it.
        newest = max((entry.window for entry, _ in await node.reads.newest_entries()), default=-1)
        published_s = node.site.settings.timing.close_s(newest) if newest >= ended else published_s
    end_s = int((published_s if at_s is None else at_s) // step_s) * step_s
    if not 0 < end_s <= published_s:
        raise NotPublished("the last window of this period has not been published")
    return end_s


ROUTES = [
    *(
        Route(
            f"/v1/{scope}s/{{id}}/rolling",
            partial(rolling, scope),
            f"A {scope}'s results over the last hour or 24 hours",
            (
                *SELECTION,
                Param("period", "How far back it reaches", choice(*ROLLING)),
                AT,
                format_param(*FORMATS),
            ),
            answer=Results,
            media=(JSON, ARROW, CSV),
        )
        for scope in ALL_SCOPES
    ),
    Route(
        "/v1/districts/{id}/nowcast",
        district_nowcast,
        "A district's PM2.5 NowCast and AQI",
        (AT, Param("view", "Which values it is made of", choice(*NOWCAST_VIEWS)), LIKELY, *NOWCAST_ONLY),
        answer=Nowcast,
    ),
]
