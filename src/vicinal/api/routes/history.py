"""The past of sensors and districts: by window, hour or day, rolling, and as a NowCast."""

import itertools
import math
from collections.abc import Awaitable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import TypeVar
from zoneinfo import ZoneInfo

import msgspec
from aiohttp import web

from vicinal.api.http.params import SELECTION, VIEWS, confidence_of, flag_of, format_of, selection_of
from vicinal.api.http.routing import ARROW, CSV, JSON, Param, Route, choice, json_response
from vicinal.api.http.streaming import content_type, send, write
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Series, Spans, Tallied
from vicinal.api.rollups import periods
from vicinal.api.rollups.periods import DAY_S, HOUR_S, Period, Subject
from vicinal.api.routes.excerpts import FORMS, assemble, format_param
from vicinal.api.rows import Results, joined
from vicinal.core.errors import InputError, Unavailable
from vicinal.replication.store import SPAN
from vicinal.results.block import View
from vicinal.results.rollup import Tally
from vicinal.results.rollup_aqi import NOWCAST_HOURS, PM25, aqi, nowcast
from vicinal.results.selection import Selection
from vicinal.schema.arrow import arrow_fragment, table_of_json
from vicinal.schema.csv import csv_rows
from vicinal.schema.errors import NotPublished, Overloaded
from vicinal.schema.limits import FINAL_BEFORE, IDS_MAX
from vicinal.schema.text import one_of, time_s, time_text, zone_of

T = TypeVar("T")
STEPS = {"window": HOUR_S, "hour": DAY_S, "day": 30 * DAY_S}
"""With how far back `from` lies by default."""
PAGE = {"window": 360, "hour": 744, "day": 31}
PAGE_PIECES = 15_000
"""Ids times windows, or times hours, that a page covers. A page has at least one period."""
ROLLING = {"hour": HOUR_S, "day": DAY_S}
SCOPES = ("district", "sensor")
NOWCAST_VIEWS = tuple(sorted(VIEWS, key=lambda view: view != View.SCREENED))
AT = Param("at", "Ends the period by this time, in place of the newest window's close")


class Page(Results):
    next: str | None
    """The path of the rest, if the range was too long for one answer."""
    final_before: str | None = None
    """Set while too few replicas have caught up. Of periods that begin before it, only exact rows come."""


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


@dataclass(frozen=True)
class _Query:
    subject: Subject
    step: str
    zone: ZoneInfo
    start_s: float
    end_s: float
    """As it was asked for."""
    published_s: int
    floor_s: int
    """Periods that begin before it cannot be confirmed."""
    raw: bool


async def history(scope: str | None, node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Without a `scope`, the parameters name it and the ids."""
    form, query = format_of(request, ("json", "arrow", "csv")), await _query_of(node, request, scope)
    final_before = time_text(query.floor_s) if query.start_s < query.floor_s else None
    if final_before and (form == "csv" or query.subject.selection.view == View.SCREENED):
        raise Unavailable(
            f"until more replicas have caught up, this can begin no earlier than {final_before}"
        )
    rows, rest_s = await _page(node, query)
    if form == "csv":
        return await _stream_csv(node, request, query, rows, rest_s)
    headers = {FINAL_BEFORE: final_before} if final_before else {}
    bounds = {"from": rest_s or 0, "to": math.ceil(query.end_s)}
    rest = None if rest_s is None else request.rel_url.update_query(bounds).raw_path_qs
    if form == "json":
        more = msgspec.json.encode({"next": rest} | ({"final_before": final_before} if final_before else {}))
        return await send(request, JSON, [b'{"results":[', rows, b"]," + more[1:]], headers)
    headers |= {"Link": f'<{rest}>; rel="next"'} if rest else {}
    return await send(request, *assemble(form, [await node.workers.run(_converted, rows, form)]), headers)


async def rolling(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    subject = await _subject(
        node, scope, [request.match_info["id"]], selection_of(request, node.catalog.kinds)
    )
    length_s = ROLLING[one_of("period", request.query.get("period"), list(ROLLING))]
    end_s = await _end_of(node, request, subject, node.site.settings.timing.window_s)
    rows = await _periods(node, subject, [(max(end_s - length_s, 0), end_s)], False)
    return web.Response(body=b'{"results":[%b]}' % rows, content_type=JSON)


async def district_nowcast(node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, view = request.match_info["id"], View(one_of("view", request.query.get("view"), NOWCAST_VIEWS))
    subject = await _subject(
        node, "district", [name], Selection(confidence_of(request), (PM25.name,), ("avg",), view)
    )
    end_s = await _end_of(node, request, subject, HOUR_S)
    hours = list(itertools.islice(periods.hours_from(end_s - NOWCAST_HOURS * HOUR_S), NOWCAST_HOURS))
    tallies = await periods.collect(node, subject, hours, joint=True)
    return json_response(await node.workers.run(_nowcast, name, subject.selection.confidence, hours, tallies))


def _nowcast(
    catalog: Catalog, name: str, confidence: float, hours: list[Period], tallies: list[list[Tallied]]
) -> Nowcast:
    timing, nothing = catalog.site.settings.timing, Tallied([PM25.code], Tally.empty(1).to_bytes())
    hourly = [
        periods.rolled_of(timing, [hour], [[nothing, *parts]])[2]
        for hour, parts in zip(hours, tallies, strict=True)
    ]
    rolled = nowcast(hourly[::-1])
    start, end = time_text(hours[0][0]), time_text(hours[-1][1])
    if not rolled.version[0]:
        raise NotPublished(f"district {name!r} has no PM2.5 results from {start} to {end}")
    mean, lo, hi = (each.item() for each in (rolled.mean, *rolled.bound(confidence)))
    index, low, high = (aqi(each) if math.isfinite(each) else (None, None) for each in (mean, lo, hi))
    return Nowcast(
        *(start, end, name, PM25.unit, rolled.status[0], mean, lo, hi, confidence),
        *(rolled.observed.item(), rolled.version.item(), rolled.suspect.item()),
        aqi=index[0],
        aqi_lo=low[0],
        aqi_hi=high[0],
        category=index[1],
    )


async def _subject(node: ReadNode, scope: str, names: Iterable[str], selection: Selection) -> Subject:
    ids, homes = tuple(dict.fromkeys(names)), dict[str, dict[int, str]]()
    for place, name in enumerate(ids):
        for cell in await node.reads.homes(scope, name):
            homes.setdefault(cell, {})[place] = name
    newest_first = sorted(homes.items(), key=lambda home: -node.site.span(home[0])[0])
    return Subject(scope, ids, selection, dict(newest_first))


async def _query_of(node: ReadNode, request: web.Request, scope: str | None) -> _Query:
    query, timing = request.query, node.site.settings.timing
    step, zone = one_of("step", query.get("step"), list(STEPS)), zone_of(query.get("tz", "UTC"))
    start_s, end_s = (time_s(query[side], side, zone) if side in query else None for side in ("from", "to"))
    if start_s is not None and end_s is not None and start_s > end_s:
        raise InputError("from must not be later than to")
    names = [request.match_info["id"]] if scope else query.getall("id", [])
    scope = scope or one_of("scope", query.get("scope"), SCOPES)
    if len(names) > IDS_MAX or (scope == "sensor" and not names):
        raise InputError(
            f"name 1 to {IDS_MAX} {scope}s with id, not {len(names)}; `vicinal export` takes all"
        )
    last = (node.site.last_of(plan) for plan in node.site.plans)
    names = names or sorted({district for each in last for cell in each.cells for district in cell.districts})
    subject = await _subject(node, scope, names, selection_of(request, node.catalog.kinds))
    published_s = await _published_until(node, subject)
    end_s = published_s if end_s is None else end_s
    start_s = max(end_s - STEPS[step], 0) if start_s is None else start_s
    start_s = next(_periods_from(node, step, zone, start_s))[0] if start_s < end_s else end_s
    cells = [cell for cell in subject.homes if node.site.span(cell)[1] > timing.window_at(start_s)]
    floor_s = timing.start_s(max([await node.reads.floor(cell) for cell in cells], default=0))
    if (raw := flag_of(request, "raw")) and (scope, step) != ("sensor", "window"):
        raise InputError("raw is for sensors, with step=window")
    return _Query(subject, step, zone, max(start_s, 0), end_s, published_s, floor_s, raw)


def _periods_from(node: ReadNode, step: str, zone: ZoneInfo, start_s: float) -> Iterator[Period]:
    if step != "window":
        return periods.hours_from(start_s) if step == "hour" else periods.days_from(start_s, zone)
    timing = node.site.settings.timing
    return itertools.pairwise(map(timing.start_s, itertools.count(timing.window_at(start_s))))


async def _page(node: ReadNode, query: _Query) -> tuple[bytes, int | None]:
    """The first rows of the range as a JSON fragment, and where the rest begins."""
    subject, step, start_s = query.subject, query.step, query.start_s
    if start_s >= query.end_s:
        return b"", None
    step_s = {"window": node.site.settings.timing.window_s, "hour": HOUR_S, "day": DAY_S}[step]
    length = min(PAGE[step], max(PAGE_PIECES // (len(subject.ids) * (24 if step == "day" else 1)), 1))
    if query.end_s - start_s > length * step_s:
        final = start_s < query.floor_s
        start_s = await _unless_refused(_skip_empty(node, subject, start_s, final), query.floor_s, final)
    until_s, coming = min(query.end_s, query.published_s), _periods_from(node, step, query.zone, start_s)
    chosen = list(
        itertools.islice(itertools.takewhile(lambda period: period[0] < until_s, coming), length + 1)
    )
    rest_s = chosen.pop()[0] if len(chosen) > length else None
    read = partial(_windows, query.raw) if step == "window" else _periods
    parts = itertools.groupby(chosen, lambda period: 0 < query.floor_s > period[0])
    rows = [
        await _unless_refused(read(node, subject, list(part), final), b"", final) for final, part in parts
    ]
    return joined(rows), rest_s


async def _unless_refused(reading: Awaitable[T], nothing: T, final: bool) -> T:
    """If no replica has caught up, no old row is final. That must not keep the new ones from a reader."""
    try:
        return await reading
    except Unavailable as error:
        if not final or isinstance(error, Overloaded):
            raise
        return nothing


async def _stream_csv(
    node: ReadNode, request: web.Request, query: _Query, rows: bytes, rest_s: int | None
) -> web.StreamResponse:
    """A spreadsheet follows no link, so every page goes into one answer. A failure breaks it off."""
    response = web.StreamResponse(headers={"Content-Type": content_type(CSV)})
    lines = [FORMS["csv"].head, await node.workers.run(_converted, rows, "csv")]
    while request.method != "HEAD":
        await write(request, response, lines)
        if rest_s is None:
            break
        rows, rest_s = await _page(node, replace(query, start_s=rest_s))
        lines = [await node.workers.run(_converted, rows, "csv")]
    return response


async def _published_until(node: ReadNode, subject: Subject) -> int:
    """The close of the newest window, or 0. It stands in for the clock, which may be wrong."""
    for _, cells in itertools.groupby(subject.homes, node.site.span):
        if windows := [entry.window for entry in await gather(map(node.reads.newest, cells)) if entry]:
            return node.site.settings.timing.close_s(max(windows))
    return 0


async def _end_of(node: ReadNode, request: web.Request, subject: Subject, step_s: int) -> int:
    at_s = time_s(request.query["at"], "at") if "at" in request.query else None
    published_s = await _published_until(node, subject)
    end_s = int((published_s if at_s is None else at_s) // step_s) * step_s
    if not 0 < end_s <= published_s:
        raise NotPublished("the last window of this period has not been published")
    return end_s


async def _skip_empty(node: ReadNode, subject: Subject, start_s: float, final: bool) -> float:
    """Moves the start up to the first span that has anything, so that pages are not empty."""
    timing = node.site.settings.timing
    request = Spans(timing.window_at(start_s) // SPAN, final)
    for (_, end), cells in itertools.groupby(reversed(subject.homes), node.site.span):
        if end > timing.window_at(start_s):
            held = await gather(node.reads.ask(cell, request) for cell in cells)
            if firsts := [min(spans) for spans in held if spans]:
                return max(start_s, timing.start_s(min(firsts) * SPAN))
    return start_s


async def _windows(raw: bool, node: ReadNode, subject: Subject, chosen: list[Period], final: bool) -> bytes:
    fragments, whole = [], periods.windows_of(node.site.settings.timing, (chosen[0][0], chosen[-1][1]))
    for cell, first, end in node.catalog.cells_over(*whole):
        if ids := tuple(subject.homes.get(cell, {}).values()):
            fragments += await node.reads.ask(
                cell, Series(first, end, subject.scope, ids, subject.selection, final, raw)
            )
    return joined(fragments)


async def _periods(node: ReadNode, subject: Subject, chosen: list[Period], final: bool) -> bytes:
    tallies = await periods.collect(node, subject, chosen, final=final)
    return await node.workers.run(periods.render, subject, chosen, tallies, final)


def _converted(_: Catalog, rows: bytes, form: str) -> bytes:
    return (arrow_fragment if form == "arrow" else csv_rows)(table_of_json(rows))


HISTORY = (
    *SELECTION,
    Param("from", "A time, or a date in `tz`. By default an hour, a day or 30 days before `to`, by step"),
    Param("to", "RFC 3339, or Unix seconds or milliseconds. By default the close of the newest window"),
    Param("step", "The length of each result's period", choice(*STEPS)),
    Param("tz", "The IANA time zone whose midnights bound days", {"type": "string", "default": "UTC"}),
    Param("raw", "For sensors by window: undo their gain and offset", {"type": "boolean"}),
    format_param("json", "arrow", "csv"),
)
ROUTES = [
    Route(
        "/v1/history",
        partial(history, None),
        "The results of many districts or sensors by window, hour or day",
        (
            *HISTORY,
            Param("scope", "Whose ids these are", choice(*SCOPES)),
            Param(
                "id",
                "Repeat it for each. By default all districts",
                {"type": "array", "items": {"type": "string"}},
            ),
        ),
        answer=Page,
        media=(JSON, ARROW, CSV),
    ),
    *(
        Route(
            f"/v1/{scope}s/{{id}}/history",
            partial(history, scope),
            f"A {scope}'s results by window, hour or day",
            HISTORY,
            answer=Page,
            media=(JSON, ARROW, CSV),
        )
        for scope in SCOPES
    ),
    *(
        Route(
            f"/v1/{scope}s/{{id}}/rolling",
            partial(rolling, scope),
            f"A {scope}'s results over the last hour or 24 hours",
            (*SELECTION, Param("period", "How far back it reaches", choice(*ROLLING)), AT),
            answer=Results,
        )
        for scope in SCOPES
    ),
    Route(
        "/v1/districts/{id}/nowcast",
        district_nowcast,
        "A district's PM2.5 NowCast and AQI",
        (AT, Param("view", "Which values it is made of", choice(*NOWCAST_VIEWS))),
        answer=Nowcast,
    ),
]
