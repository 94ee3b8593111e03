"""Any spot's results, and the people at listed places."""

from collections.abc import Awaitable
from typing import cast

import msgspec
import zstandard
from aiohttp import web

from vicinal.api.http.params import KIND, LIKELY, STAT, confidence_of, format_of, selection_of
from vicinal.api.http.routing import JSON, Param, Route, choice, json_response
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.query.requests import CELLS_PREPARED_MAX, NewestPoints, Point, Spot
from vicinal.api.routes.excerpts import format_param
from vicinal.api.routes.latest import AT
from vicinal.api.rows import PointResults
from vicinal.core.errors import InputError
from vicinal.places.exposure import Exposure, exposures
from vicinal.results.selection import Selection
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import number, time_s
from vicinal.site.plan import Configuration, Plan

DEGREES = {"lat": 90, "lon": 180}
CELLS_ALONE_MAX = 8
"""On a site with more cells, a point is worked out where its cell is held, so no node prepares all."""
CROWD = 4
"""With so many points in one round, any replica of a cell works them out."""


class Exposures(msgspec.Struct):
    exposure: list[Exposure]


async def point(node: ReadNode, request: web.Request) -> web.StreamResponse:
    format_of(request, ("json",))
    spot, selection = spot_of(request), selection_of(request, node.catalog.kinds)
    body = await point_body(node, spot, selection, request.query.get("at"))
    return web.Response(body=body, content_type=JSON)


async def point_body(node: ReadNode, spot: Spot, selection: Selection, at: str | None = None) -> bytes:
    window, plans = _when(node, at)
    for plan in plans:
        cell = await _cell_of(node, plan, window, spot)
        ask = node.reads.ask if _is_shared(node, plan) else node.point
        if body := await ask(cell, Point(window, spot, selection)):
            return cast(bytes, body)
    raise _not_published(at)


def newest_cells(node: ReadNode, spots: list[Spot]) -> list[str | None]:
    """Each spot's cell in the last plan, or None where it is not known at once."""
    listed = _listed(node, node.site.plans[-1], None)
    cells = node.points.cells_of(listed, spots)
    return [cell if cell and _has_reached(node, cell, listed) else None for cell in cells]


async def _cell_of(node: ReadNode, plan: Plan, window: int | None, spot: Spot) -> str:
    """The cell that has the nearest sensor, by the list of that window or of the newest that is published."""
    cell = await node.points.cell_of(listed := _listed(node, plan, window), spot)
    if window is None and not _has_reached(node, cell, listed) and (newest := await node.reads.newest(cell)):
        return await node.points.cell_of(_listed(node, plan, newest.window), spot)
    return cell


def _listed(node: ReadNode, plan: Plan, window: int | None) -> Configuration:
    """The plan's configuration that is due in that window or else now, or the nearest to being so."""
    due = node.due() if window is None else node.site.due(window)
    return node.site.configurations[min(max(due.number, plan.number), node.site.last_of(plan).number) - 1]


def _has_reached(node: ReadNode, cell: str, listed: Configuration) -> bool:
    """Whether the cell's newest window is known to be of no earlier list."""
    return (
        len(listed.cells) == 1 or not listed.edit or node.reads.newest_heard_of(cell) >= listed.first_window
    )


def newest_bodies(
    node: ReadNode, cell: str, spots: list[Spot], selection: Selection, among: int
) -> Awaitable[list[bytes]]:
    """The `point_body` of each spot of a cell, or none. Call it as a round begins.

    They are `among` so many that arrived together. A crowd is cheaper to serve here than to pass on.
    """
    plan, nothing = node.site.plans[-1], [b""] * len(spots)

    async def work_out(newest: Awaitable[Entry | None]) -> list[bytes]:
        entry = await newest
        return await node.points.answers(entry, spots, selection) if entry else nothing

    async def pass_on() -> list[bytes]:
        if node.site.level < 4:
            return nothing
        with node.reads.share(cell, len(spots) - 1):
            lines = await node.reads.ask(cell, NewestPoints(spots, selection))
        return zstandard.decompress(lines).split(b"\n") if lines else nothing

    if _is_shared(node, plan):
        held = [each.id for each in plan.cells if node.name in node.site.cell(each.id).replicas]
        if among < CROWD or cell not in held or len(held) > CELLS_PREPARED_MAX:
            return pass_on()
    return work_out(node.reads.newest_in_round(cell, True, len(spots)))


def _is_shared(node: ReadNode, plan: Plan) -> bool:
    return len(plan.cells) > CELLS_ALONE_MAX and node.site.level >= 2


async def exposure(node: ReadNode, request: web.Request) -> web.StreamResponse:
    format_of(request, ("json",))
    kinds, district = selection_of(request, node.catalog.kinds).kinds, request.match_info.get("id")
    confidence = confidence_of(request) if "confidence" in request.query else None
    homes = None if district is None else await node.reads.homes("district", district)
    window, plans = _when(node, at := request.query.get("at"))
    for plan in plans:
        cells = [cell.id for cell in plan.cells if homes is None or cell.id in homes]
        if cells and all(entries := await gather(node.reads.block(cell, window) for cell in cells)):
            break
    else:
        raise _not_published(at)
    found: list[Exposure] = []
    for entry in filter(None, entries):
        settings = node.site.of_cell(entry.cell, entry.summary.configuration).settings
        rules = [rule for rule in settings.rules if rule.kind in kinds or not kinds]
        found += exposures(entry.index, entry.window, entry.places, rules, confidence)
    return json_response(Exposures([each for each in found if district in (None, each.district)]))


def spot_of(request: web.Request) -> Spot:
    return _degrees(request, "lat"), _degrees(request, "lon")


def _degrees(request: web.Request, name: str) -> float:
    if name not in request.query:
        raise InputError(f"{name} is missing; ask like /v1/point?lat=53.35&lon=-6.26")
    if abs(degrees := number(name, request.query[name])) > (most := DEGREES[name]):
        raise InputError(f"{name} must be from -{most} to {most} degrees, in WGS 84, not {degrees:g}")
    return degrees


def _when(node: ReadNode, at: str | None) -> tuple[int | None, list[Plan]]:
    """The window, or None for the newest, and the plans that may have it, the likeliest first."""
    if at is None:
        return None, node.site.plans[::-1]
    window = node.site.settings.timing.window_at(time_s(at, "at"))
    return window, [node.site.plan_at(window)]


def _not_published(at: str | None) -> NotPublished:
    return NotPublished(
        "no window has been published yet" if at is None else f"no window is published at {at}"
    )


ROUTES = [
    Route(
        "/v1/point",
        point,
        "What a sensor would read at any spot. The rows have no version",
        (
            *(
                Param(
                    name, "In degrees", {"type": "number", "minimum": -most, "maximum": most}, required=True
                )
                for name, most in DEGREES.items()
            ),
            Param("view", "With `first`, as it was before any late data", choice("read", "first")),
            *(KIND, STAT, LIKELY, AT, format_param("json")),
        ),
        answer=PointResults,
    ),
    *(
        Route(
            path,
            exposure,
            f"How many people at {whose} places are surely past each rule's threshold, and how many may be",
            (KIND, AT, format_param("json")),
            answer=Exposures,
        )
        for path, whose in (
            ("/v1/exposure", "each district's"),
            ("/v1/districts/{id}/exposure", "a district's"),
        )
    ),
]
