"""Routes of the API as the map needs them for a past time.

Under "Known then" a window that was filled in later has nothing to show, since nobody could have read it.
"""

import asyncio
import dataclasses
from functools import partial

from aiohttp import web

from vicinal.api.http.params import flag_of, selection_of
from vicinal.api.http.routing import Param, Route, json_response
from vicinal.api.node import ReadNode
from vicinal.api.query import first
from vicinal.api.query.alerts import Hindsight
from vicinal.api.query.entry import Entry
from vicinal.api.routes import alerts, history, latest, places
from vicinal.core.errors import InputError
from vicinal.core.timing import SPAN
from vicinal.results.block import View
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import one_of, time_s

ID = Param("id", "A browser cannot put every id in a path: it drops `.` and `..`", required=True)
FIRST = Param("first", "As first published", {"type": "boolean", "default": False})
_API = {route.path: route for route in (*latest.ROUTES, *history.ROUTES, *places.ROUTES)}


def _is_then(node: ReadNode, request: web.Request) -> bool:
    return "at" in request.query and selection_of(request, node.catalog.kinds).view == View.FIRST


def _check_published(*entries: Entry | None) -> None:
    if any(entry and first.is_filled_in(entry) for entry in entries):
        raise NotPublished("that window was published only later")


async def _by_id(route: Route, scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    name = request.match_info["id"] = request.query.get("id", "")
    if _is_then(node, request):
        _check_published(*await latest.entries_of(node, scope, name, request.query["at"]))
    return await route.handler(node, request)


async def point(node: ReadNode, request: web.Request) -> web.StreamResponse:
    if _is_then(node, request):
        window = node.site.timing.window_at(time_s(request.query["at"], "at"))
        cell = await node.points.cell_of(node.site.due(window), places.spot_of(request))
        _check_published(await node.reads.window(cell, window))
    return await places.point(node, request)


async def filled_in(node: ReadNode, request: web.Request) -> web.StreamResponse:
    """The starts of the windows that a chart of what was known then leaves out."""
    query, timing = request.query, node.site.timing
    begin, end = (timing.window_at(time_s(query.get(side, ""), side)) for side in ("from", "to"))
    if end - begin > SPAN:
        raise InputError(f"from and to may span {SPAN} windows, not {end - begin}")
    homes = await node.reads.homes(one_of("scope", query.get("scope"), history.SCOPES), query.get("id", ""))
    entries = list[Entry]()
    for cell, start, stop in node.catalog.cells_over(begin, end):
        if cell in homes:
            entries += await node.reads.windows(cell, start, stop)
    with node.limits.renders:
        windows = await asyncio.to_thread(
            lambda: {each.window for each in entries if first.is_filled_in(each)}
        )
    return json_response([timing.start_s(window) for window in sorted(windows)])


async def verdicts(node: ReadNode, request: web.Request) -> web.StreamResponse:
    hindsight = Hindsight.NONE if flag_of(request, "first") else Hindsight.FIGURES
    return await alerts.verdicts_at(node, request, request.query.get("at", ""), hindsight)


def _with_id_in_query(scope: str, rest: str) -> Route:
    route = _API[f"/v1/{scope}s/{{id}}{rest}"]
    return dataclasses.replace(
        route,
        path=f"/map/{scope}s{rest}",
        handler=partial(_by_id, route, scope),
        summary=f"For the map only: {route.path}, with the id in the query",
        params=(ID, *route.params),
    )


ROUTES = [
    *(
        _with_id_in_query(scope, rest)
        for scope in ("sensor", "district", "place")
        for rest in ("", "/history")
    ),
    dataclasses.replace(
        _API["/v1/point"], path="/map/point", handler=point, summary="For the map only: /v1/point"
    ),
    Route(
        "/map/filled-in",
        filled_in,
        "For the map only: the windows of a history that were published only after later ones",
        tuple(Param(name, "As in a history", required=True) for name in ("scope", "id", "from", "to")),
    ),
    Route(
        "/map/verdicts",
        verdicts,
        "For the map only: a past time's verdicts, with all that late data has changed or none of it",
        (Param("at", "The time", required=True), FIRST),
        answer=alerts.VerdictList,
    ),
]
