"""The newest results of districts and sensors. Most reads come here."""

import itertools
from collections.abc import Awaitable
from functools import partial
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api import rows
from vicinal.api.history import retired
from vicinal.api.http.params import KIND, PARTIAL, SELECTION, flag_of, format_of, omissions_of, selection_of
from vicinal.api.http.routing import CSV, JSON, Param, Route, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query import first
from vicinal.api.query.entry import Entry
from vicinal.api.query.partial import Omissions
from vicinal.api.routes.excerpts import FORMS, Excerpt, assemble, excerpt_fragment, format_param, in_part
from vicinal.core.arrays import Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.sensors.groups import pole_gateways
from vicinal.core.sensors.groups import shown as shown_gateway
from vicinal.core.timing import time_text
from vicinal.results.block import Cause, View
from vicinal.results.selection import Selection
from vicinal.results.table import Values
from vicinal.schema.errors import NotPublished
from vicinal.schema.text import time_s

OWNERS_KEPT = 8192
ROWS_AN_ASK = 500
"""Working out this many rows together costs as much as one alone."""
AT = Param("at", "Answers for the window that holds this time, in place of the newest")
EXPLAIN = Param(
    "explain",
    "Adds the neighbours that an estimate used, and why the sensor is suspect",
    {"type": "boolean", "default": False},
)
FORMAT = format_param("json", "csv")


class Neighbours(msgspec.Struct, omit_defaults=True):
    """The sensors that an estimate was conditioned on, and the gateways whose means it used."""

    sensors: list[str]
    gateways: list[str]
    device_means: int = 0
    """How many means of neighbouring devices on hubs it used besides."""


class Suspect(msgspec.Struct):
    """A sensor that is left out of the screened view."""

    id: str
    kind: str
    gateway: str | None
    district: str
    cause: str
    since: str
    read: float | None
    """Its average as read. Null if it is silent."""
    estimate: float | None
    """What stands for it in the screened view."""


class Suspects(msgspec.Struct, omit_defaults=True):
    suspects: list[Suspect]
    unavailable: list[str] | None = None
    """Only with `partial`: the districts that are left out."""


class SensorResults(rows.Results):
    evidence: Neighbours | None = None
    suspects: list[Suspect] | None = None


async def districts(node: ReadNode, request: web.Request) -> web.StreamResponse:
    excerpt = Excerpt(selection_of(request, node.catalog.kinds), format_of(request, list(FORMS)))
    fragments = []
    entries, unavailable = await _newest_entries(node, omissions_of(node, request, excerpt.form))
    for entry, names in entries:
        whole = len(names) == len(node.site.cell(entry.cell).districts)
        part = excerpt if whole else excerpt._replace(ids=tuple(sorted(names)))
        fragments.append(await excerpt_fragment(node, entry, "district", part))
    answer = assemble(excerpt.form, fragments, excerpt.selection.likely)
    return await send(request, *in_part(answer, unavailable))


async def suspects(node: ReadNode, request: web.Request) -> web.StreamResponse:
    format_of(request, ("json",))
    kinds = selection_of(request, node.catalog.kinds).kinds
    entries, unavailable = await _newest_entries(node, omissions_of(node, request))
    found = (s for each, names in entries for s in suspects_in(each) if s.district in names)
    return json_response(Suspects([each for each in found if not kinds or each.kind in kinds], unavailable))


async def owner(scope: str, node: ReadNode, request: web.Request) -> web.StreamResponse:
    name, selection = request.match_info["id"], selection_of(request, node.catalog.kinds)
    form = format_of(request, ("json", "csv"))
    at = request.query.get("at")
    entries = await (
        _last_entries(node, scope, name, selection) if at is None else entries_of(node, scope, name, at)
    )
    if form == "csv":
        excerpt = Excerpt(selection, form, ids=(name,))
        fragments = [await excerpt_fragment(node, entry, scope, excerpt) for entry in entries]
        return await send(request, *assemble(form, fragments, selection.likely))
    body = b'{"results":[%b]' % rows.joined(owner_fragment(node, e, scope, name, selection) for e in entries)
    if flag_of(request, "explain"):
        listed = (s for each in entries for s in suspects_in(each, selection.view, scope != "district"))
        why = _neighbours(entries, name, selection.view), [each for each in listed if each.id == name]
        body += b',"evidence":%b,"suspects":%b' % tuple(map(msgspec.json.encode, why))
    return web.Response(body=body + b"}", content_type=JSON)


async def newest_body(node: ReadNode, scope: str, name: str, selection: Selection) -> bytes:
    entries = await _last_entries(node, scope, name, selection)
    return b'{"results":[%b]}' % rows.joined(owner_fragment(node, e, scope, name, selection) for e in entries)


def newest_cell(node: ReadNode, scope: str, name: str) -> str | None:
    """The one cell of the last plan that has had this id. None if there are several, or it is unknown."""
    homes = node.catalog.homes(scope, name)
    several = len(homes) > 1 and node.site.span(homes[0]) == node.site.span(homes[1])
    return homes[0] if homes and not (several or node.catalog.has_ended(homes[0])) else None


def newest_bodies(
    node: ReadNode, cell: str, scope: str, names: list[str], selection: Selection
) -> Awaitable[list[bytes]]:
    """The `newest_body` of each id, or none where the cell has no rows. Call it as a round begins."""
    newest = node.reads.newest_in_round(cell, scope == "sensor", len(names))

    async def bodies() -> list[bytes]:
        if not (entry := await newest):
            return [b""] * len(names)
        fragments = owner_fragments(node, entry, scope, names, selection)
        return [each and b'{"results":[%b]}' % each for each in fragments]

    return bodies()


async def _last_entries(node: ReadNode, scope: str, name: str, selection: Selection) -> list[Entry]:
    """The id's newest entries or, if the kinds asked for are all retired, the last that has one of them."""
    entries, reads, detail = await entries_of(node, scope, name), node.reads, scope != "district"
    rows = Selection(kinds=selection.kinds)
    if not rows.kinds or scope == "place" or any(each.index.rows_of(scope, name, rows) for each in entries):
        return entries
    for cell in await reads.homes(scope, name):
        if (entry := await reads.newest(cell, detail)) and not entry.index.rows_of(scope, name, rows):
            last = await retired.last_window(node.catalog, reads, entry, scope, name, rows)
            entry = None if last is None else await reads.window(cell, last, detail)
        if entry:
            return [entry]
    return entries


async def entries_of(node: ReadNode, scope: str, name: str, at: str | None = None) -> list[Entry]:
    """The newest entries that have this sensor or district, or those that hold the time `at`.

    There are several if the id has sensors of different kinds in different cells.
    """
    reads, detail = node.reads, scope != "district"
    window = None if at is None else node.site.settings.timing.window_at(time_s(at, "at"))

    async def entry_in(cell: str) -> Entry | None:
        if window is None:
            entry = await reads.newest(cell, detail)
            if entry and not entry.index.has(scope, name):
                last = await retired.last_window(node.catalog, reads, entry, scope, name)
                return None if last is None else await reads.window(cell, last, detail)
            return entry
        return await reads.window(cell, window, detail)

    for span, cells in itertools.groupby(await reads.homes(scope, name), node.site.span):
        if window is None or window in range(*span):
            found = [await entry_in(cell) for cell in cells]
            if len(entries := [each for each in found if each and each.index.has(scope, name)]) == len(found):
                return entries
    raise NotPublished(f"{scope} {name!r} has no published result {'yet' if at is None else 'at ' + at}")


def owner_fragment(node: ReadNode, entry: Entry, scope: str, name: str, selection: Selection) -> bytes:
    return owner_fragments(node, entry, scope, [name], selection)[0]


def owner_fragments(
    node: ReadNode, entry: Entry, scope: str, names: list[str], selection: Selection
) -> list[bytes]:
    made, way = node.owner_rows, (entry.key, selection, scope)
    if len(made) >= OWNERS_KEPT:
        made.clear()
    if new := {name: list[rows.Result]() for name in names if (way, name) not in made}:
        values = _values(node, entry, scope, selection, entry.index.rows_named(scope, new, selection))
        for result in rows.results_in(entry, values, selection.stats):
            new[result.id].append(result)
        made.update({(way, name): rows.items(results) for name, results in new.items()})
    return [made[way, name] for name in names]


async def _newest_entries(
    node: ReadNode, omissions: Omissions
) -> tuple[list[tuple[Entry, set[str]]], list[str] | None]:
    """With the districts that are unavailable."""
    found = await node.reads.newest_entries(omissions.newest_of)
    lost = omissions.districts_of(omissions.refusals).difference(*(names for _, names in found))
    if (unavailable := await omissions.named(lost)) or found:
        return found, unavailable
    raise NotPublished("no window has been published yet")


def _values(node: ReadNode, entry: Entry, scope: str, selection: Selection, chosen: Ints) -> Values:
    """A few rows' values.

    Once a block has been asked often in one way, all its rows are worked out at once.
    """
    key = entry.key, scope, selection.confidence, selection.view, selection.likely
    known = node.values.get(key) or 0
    if isinstance(known, int):
        if known < len(entry.index.owner[scope]) // ROWS_AN_ASK:
            node.values[key] = known + 1
            return entry.values(scope, selection, chosen)
        node.values[key] = known = entry.values(scope, selection)
    columns: list[Any] = [
        each[chosen] if isinstance(each, np.ndarray) else each for each in vars(known).values()
    ]
    return Values(*columns)


def _neighbours(entries: list[Entry], name: str, view: View) -> Neighbours | None:
    sensors, gateways, estimated = set[str](), set[str](), False
    for entry in entries:
        layout, block = entry.index.layout, entry.block
        city, own = layout.city, entry.index.rows_of("sensor", name)
        shown = block.view(view) if view == View.FIRST else block.sensors
        silent = [row for row in own if row < layout.owned and not shown.count[row]]
        silent = [row for row in silent if view != View.FIRST or shown.reason[row] != Reason.OVERLOADED]
        for group in (group for group in block.evidence if np.isin(silent, group.targets).any()):
            sensors.update(city.sensor_ids[sensor] for sensor in group.sensors.tolist())
            gateways.update(city.gateway_ids[gateway] for gateway in group.gateways.tolist())
            estimated = True
    poles = pole_gateways(sorted(gateways))
    return Neighbours(sorted(sensors), poles, len(gateways) - len(poles)) if estimated else None


def suspects_in(entry: Entry, view: View = View.READ, detail: bool = False) -> list[Suspect]:
    layout, listed = entry.index.layout, first.summary_in(entry, view, detail).suspects
    city, columns = layout.city, (listed.row, listed.cause, listed.since, listed.read, listed.estimate)
    return [
        Suspect(
            city.sensor_ids[row],
            layout.kinds[city.kind[row]].name,
            shown_gateway(city.gateway_ids[city.gateway[row]]),
            city.district_ids[city.district[row]],
            Cause(cause).name.lower(),
            time_text(layout.timing.start_s(since)),
            read,
            estimate,
        )
        for row, cause, since, read, estimate in zip(*(each.tolist() for each in columns), strict=True)
        if row < layout.owned
    ]


ROUTES = [
    Route(
        "/v1/districts",
        districts,
        "The newest results of every district",
        (*SELECTION, format_param(*FORMS), PARTIAL),
        answer=rows.CityResults,
        media=tuple(form.media for form in FORMS.values()),
    ),
    Route(
        "/v1/districts/{id}",
        partial(owner, "district"),
        "A district's newest results",
        (*SELECTION, AT, FORMAT),
        answer=rows.Results,
        media=(JSON, CSV),
    ),
    Route(
        "/v1/sensors/{id}",
        partial(owner, "sensor"),
        "A sensor's newest results",
        (*SELECTION, AT, EXPLAIN, FORMAT),
        answer=SensorResults,
        media=(JSON, CSV),
    ),
    Route(
        "/v1/places/{id}",
        partial(owner, "place"),
        "A listed place's newest results",
        (*SELECTION, AT, FORMAT),
        answer=rows.Results,
        media=(JSON, CSV),
    ),
    Route(
        "/v1/suspects",
        suspects,
        "The sensors that are suspect or muted now, and why",
        (KIND, format_param("json"), PARTIAL),
        answer=Suspects,
    ),
]
