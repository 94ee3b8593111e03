"""The past of sensors and districts: by window, hour, day, month or year."""

import math
from collections.abc import AsyncIterator
from dataclasses import replace
from functools import partial
from urllib.parse import urlencode

import msgspec
from aiohttp import web

from vicinal.api.history.gaps import gaps_in, in_time, missed_in
from vicinal.api.history.pages import (
    ARROW_IDS,
    Query,
    check_confirmable,
    confirmable_part,
    converted,
    floors_of,
    missed_rows,
    page,
    periods_from,
    published_until,
    subject_of,
    windows_read,
)
from vicinal.api.http.params import PARTIAL, SELECTION, STAT, flag_of, format_of, omissions_of, selection_of
from vicinal.api.http.routing import ARROW, CSV, JSON, Param, Route, choice, json_response
from vicinal.api.http.streaming import send, stream
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.partial import Omissions
from vicinal.api.rollups.periods import check_length
from vicinal.api.routes.excerpts import assemble, format_param, in_part
from vicinal.api.rows import CityResults
from vicinal.core import levels
from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S
from vicinal.replication.trust import Windows
from vicinal.results.periods import STEP_S, windows_of
from vicinal.results.selection import HISTORY_STATS, Selection
from vicinal.results.table import schema_of
from vicinal.schema.arrow import naming_gaps
from vicinal.schema.csv import csv_head
from vicinal.schema.gaps import Gap, Gaps, unfilled
from vicinal.schema.limits import EXTREME_HOURS_MAX, IDS_MAX, MINIMAL, REST
from vicinal.schema.text import one_of, time_s

STEPS = {"window": HOUR_S, "hour": DAY_S, "day": 30 * DAY_S, "month": 365 * DAY_S, "year": 5 * 365 * DAY_S}
"""With how far back `from` lies by default."""
GAP_CHOICES = ("refuse", "skip")
SCOPES = ("district", "sensor", "place")


class Page(CityResults):
    next: str | None
    """The path of the rest, if the range was too long for one answer."""
    gaps: list[Gap] = msgspec.field(default_factory=list)
    """The periods that it lacks for now."""


async def history(scope: str | None, node: ReadNode, request: web.Request) -> web.StreamResponse:
    """Serves a page of history. Without a `scope`, the parameters name it and the ids."""
    form = format_of(request, ("json", "arrow", "csv"))
    query, unavailable = await _query_of(node, request, scope, form, omissions_of(node, request, form))
    query = replace(query, gaps=await _gaps_to_skip(node, request, query, form))
    await check_confirmable(node, query)
    skipped = in_time(node.site.timing, query.gaps, await missed_rows(node, query))
    if skipped and (form == "csv" or request.query.get("gaps") == "refuse"):
        raise Unavailable(unfilled(skipped))
    rows, rest_s = await page(node, query)
    if form == "csv" and rest_s is not None:
        return await stream(request, CSV, _csv_pages(node, query, rows, rest_s))
    bounds: dict[str, int | str] = {"from": rest_s or 0, "to": math.ceil(query.end_s)}
    bounds |= {"gaps": "skip"} if query.gaps.ranges else {}
    rest = None if rest_s is None else request.rel_url.update_query(bounds).raw_path_qs
    if form == "json":
        more = msgspec.json.encode(
            {"next": rest}
            | ({"gaps": skipped} if skipped else {})
            | ({} if unavailable is None else {"unavailable": unavailable})
        )
        return await send(request, JSON, [b'{"results":[', rows, b"]," + more[1:]])
    headers = {}
    if rest and MINIMAL in request.headers.get("Prefer", ""):  # A link repeats every id, and may be too long.
        headers[REST] = urlencode(bounds)
    elif rest:
        headers["Link"] = f'<{rest}>; rel="next"'
    fragment = await _in_form(node, query, rows, form)
    answer = assemble(form, [fragment], query.subject.selection.likely)
    media, (head, *parts) = in_part(answer, unavailable)
    return await send(request, media, [naming_gaps(head, skipped) if skipped else head, *parts], headers)


async def gaps(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cells = [cell for cell, _, _ in node.catalog.cells_over(0, FOREVER)]
    await node.reads.require_any_cell()
    unconfirmed, missed = await gather([gaps_in(node, cells), missed_in(node, cells)])
    return json_response(Gaps(in_time(node.site.timing, unconfirmed, missed)))


async def _gaps_to_skip(node: ReadNode, request: web.Request, query: Query, form: str) -> Windows:
    """A range that the reader has chosen is whole or refused, unless the reader says otherwise."""
    default = "refuse" if "from" in request.query or form == "csv" else "skip"
    if one_of("gaps", request.query.get("gaps", default), GAP_CHOICES) == "refuse":
        return Windows()
    if form == "csv":
        raise InputError("CSV cannot name the gaps that it skips; ask for json or arrow")
    return (await gaps_in(node, query.subject.homes)).between(*windows_read(node, query))


async def _query_of(
    node: ReadNode, request: web.Request, scope: str | None, form: str, omissions: Omissions
) -> tuple[Query, list[str] | None]:
    """With the districts that it leaves out."""
    query, timing = request.query, node.site.settings.timing
    step, zone = one_of("step", query.get("step"), list(STEPS)), zone_of(query.get("tz", "UTC"))
    if step != "window":
        check_length(timing, step, STEP_S[step])
    start_s, end_s = (time_s(query[side], side, zone) if side in query else None for side in ("from", "to"))
    if start_s is not None and end_s is not None and start_s > end_s:
        raise InputError("from must not be later than to")
    names = [request.match_info["id"]] if scope else query.getall("id", [])
    scope = scope or one_of("scope", query.get("scope"), SCOPES)
    if len(names) > IDS_MAX or (scope != "district" and not names):
        raise InputError(
            f"name 1 to {IDS_MAX} {scope}s with id, not {len(names)}; `vicinal export` takes all"
        )
    last = (node.site.last_of(plan) for plan in node.site.plans)
    names = names or sorted({district for each in last for cell in each.cells for district in cell.districts})
    subject = await subject_of(node, scope, names, _selection_of(node, request, step, len(names)))
    if subject.selection.likely:  # Another node may make these rows, and one at level 1 would leave it out.
        levels.require(node.site.level, 2, "the likely range in history")
    floors = (
        await floors_of(node, subject, omissions) if omissions.allowed else dict.fromkeys(subject.homes, 0)
    )
    published_s = await published_until(
        node, replace(subject, homes={cell: subject.homes[cell] for cell in floors})
    )
    end_s = published_s if end_s is None else end_s
    start_s = max(end_s - STEPS[step], 0) if start_s is None else start_s
    start_s = next(periods_from(node, step, zone, start_s))[0] if start_s < end_s else end_s
    if (raw := flag_of(request, "raw")) and (scope, step) != ("sensor", "window"):
        raise InputError("raw is for sensors, with step=window")
    arrow = form != "json" and step == "window" and (scope == "sensor" or len(subject.ids) >= ARROW_IDS)
    lost = set[str]()
    if omissions.allowed:
        first, end = windows_of(
            timing, (int(start_s), next(periods_from(node, step, zone, max(end_s - 0.001, 0)))[1])
        )
        subject, lost = await confirmable_part(
            node, subject, floors, first, end if "to" in query else FOREVER
        )
    return Query(subject, step, zone, max(start_s, 0), end_s, published_s, raw, arrow), await omissions.named(
        lost
    )


def _selection_of(node: ReadNode, request: web.Request, step: str, ids: int) -> Selection:
    selection = selection_of(request, node.catalog.kinds, HISTORY_STATS)
    selection.check_step(step)
    if selection.extremes and ids > (most := EXTREME_HOURS_MAX * HOUR_S // STEP_S[step]):
        raise InputError(f"for {selection.extremes[0]} by the {step}, name at most {most} ids, not {ids}")
    return selection


async def _csv_pages(node: ReadNode, query: Query, rows: bytes, rest_s: int | None) -> AsyncIterator[bytes]:
    """A spreadsheet follows no link, so every page goes into one answer."""
    yield csv_head(schema_of(query.subject.selection.likely)) + await _in_form(node, query, rows, "csv")
    while rest_s is not None:
        rows, rest_s = await page(node, replace(query, start_s=rest_s))
        yield await _in_form(node, query, rows, "csv")


async def _in_form(node: ReadNode, query: Query, rows: bytes, form: str) -> bytes:
    return (
        rows
        if query.arrow and form == "arrow"
        else await node.workers.run(converted, rows, form, query.subject.selection.likely, query.arrow)
    )


HISTORY = (
    *(each for each in SELECTION if each is not STAT),
    Param(
        "stat",
        f"{STAT.description}. Days, months and years also have their lowest and highest hour: min and max of "
        "avg, and leq_min and leq_max of leq",
    ),
    Param("from", "A time, or a date in `tz`. By default an hour to five years before `to`, by step"),
    Param("to", "RFC 3339, or Unix seconds or milliseconds. By default the close of the newest window"),
    Param("step", "The length of each result's period", choice(*STEPS)),
    Param("tz", "The IANA time zone whose clock bounds the periods", {"type": "string", "default": "UTC"}),
    Param("raw", "For sensors by window: undo their gain and offset", {"type": "boolean"}),
    Param("gaps", "What to do at a gap of /v1/gaps. Without `from`, it is skipped", choice(*GAP_CHOICES)),
    format_param("json", "arrow", "csv"),
)
ROUTES = [
    Route(
        "/v1/gaps",
        gaps,
        "The periods that are yet to be filled in, or that wait for a dead node",
        answer=Gaps,
    ),
    Route(
        "/v1/history",
        partial(history, None),
        "The results of many districts or sensors by window, hour, day, month or year",
        (
            *HISTORY,
            PARTIAL,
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
            f"A {scope}'s results by window, hour, day, month or year",
            HISTORY,
            answer=Page,
            media=(JSON, ARROW, CSV),
        )
        for scope in SCOPES
    ),
]
