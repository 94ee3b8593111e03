"""Any spot's results, and the people at listed places."""

from operator import attrgetter
from typing import Any, Literal

import msgspec
from aiohttp import web

from vicinal.api.http.params import KIND, LIKELY, STAT, confidence_of, format_of, selection_of
from vicinal.api.http.routing import Param, Route, json_response
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.routes.excerpts import format_param
from vicinal.api.routes.latest import AT
from vicinal.api.rows import Result
from vicinal.core.errors import InputError
from vicinal.places.exposure import Exposure, exposures
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import number, time_s
from vicinal.site.plan import Plan

DEGREES = {"lat": 90, "lon": 180}
PointResult: Any = msgspec.defstruct(
    "PointResult",
    [
        (each.name, Literal["point"] if each.name == "scope" else each.type, each.default)
        for each in msgspec.structs.fields(Result)
        if each.name != "version"
    ],
)
PointResults = msgspec.defstruct("PointResults", [("results", list[PointResult])])
_point_fields = attrgetter(*PointResult.__struct_fields__)


class Exposures(msgspec.Struct):
    exposure: list[Exposure]


async def point(node: ReadNode, request: web.Request) -> web.StreamResponse:
    format_of(request, ("json",))
    spot, selection = (
        (_degrees(request, "lat"), _degrees(request, "lon")),
        selection_of(request, node.catalog.kinds),
    )
    window, plans = _when(node, request)
    for plan in plans:
        if entry := await _entry(
            node, await node.points.cell_of([cell.id for cell in plan.cells], spot), window
        ):
            break
    else:
        raise _not_published(request)
    results = await node.points.results(entry, spot, selection)
    return json_response(PointResults([PointResult(*_point_fields(row)) for row in results]))


async def exposure(node: ReadNode, request: web.Request) -> web.StreamResponse:
    format_of(request, ("json",))
    kinds, district = selection_of(request, node.catalog.kinds).kinds, request.match_info.get("id")
    confidence = confidence_of(request) if "confidence" in request.query else None
    homes = None if district is None else await node.reads.homes("district", district)
    window, plans = _when(node, request)
    for plan in plans:
        cells = [cell.id for cell in plan.cells if homes is None or cell.id in homes]
        if cells and all(entries := await gather(_entry(node, cell, window) for cell in cells)):
            break
    else:
        raise _not_published(request)
    found: list[Exposure] = []
    for entry in filter(None, entries):
        settings = node.site.of_cell(entry.cell, entry.summary.configuration).settings
        rules = [rule for rule in settings.rules if rule.kind in kinds or not kinds]
        found += exposures(entry.index, entry.window, entry.places, rules, confidence)
    return json_response(Exposures([each for each in found if district in (None, each.district)]))


def _degrees(request: web.Request, name: str) -> float:
    if name not in request.query:
        raise InputError(f"{name} is missing; ask like /v1/point?lat=53.35&lon=-6.26")
    if abs(degrees := number(name, request.query[name])) > (most := DEGREES[name]):
        raise InputError(f"{name} must be from -{most} to {most} degrees, in WGS 84, not {degrees:g}")
    return degrees


def _when(node: ReadNode, request: web.Request) -> tuple[int | None, list[Plan]]:
    """The window, or None for the newest, and the plans that may have it, the likeliest first."""
    if "at" not in request.query:
        return None, node.site.plans[::-1]
    window = node.site.settings.timing.window_at(time_s(request.query["at"], "at"))
    return window, [node.site.plan_at(window)]


async def _entry(node: ReadNode, cell: str, window: int | None) -> Entry | None:
    return await (node.reads.newest(cell, True) if window is None else node.reads.window(cell, window, True))


def _not_published(request: web.Request) -> NotPublished:
    at = request.query.get("at")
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
