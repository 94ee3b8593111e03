"""The city's cells: what they hold, and their blocks in bulk."""

import asyncio
from functools import lru_cache

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.http.params import flag_of
from vicinal.api.http.routing import JSON, MSGPACK, Param, Route, json_response
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Blocks, Stored
from vicinal.api.rollups import days
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import shown
from vicinal.core.sensors.places import NO_PLACES
from vicinal.core.sensors.traits import Traits
from vicinal.replication.store import FOREVER
from vicinal.results.codec import for_export
from vicinal.results.versions import raised
from vicinal.schema.cells import CellInfo, Cells, CellSensors, Sensors
from vicinal.schema.errors import NotFound
from vicinal.schema.limits import BLOCKS_MAX, SUMMARIES_MAX
from vicinal.schema.text import number, time_s
from vicinal.site.cell_history import CellHistory
from vicinal.site.plan import Configuration
from vicinal.site.site import Site

EVER_LEVEL = 4
"""From it on, every node takes the parameter `ever`."""
CELLS_KEPT = 1024


async def cells(node: ReadNode, request: web.Request) -> web.StreamResponse:
    confirmed, site, infos = await node.reads.is_current(), node.site, []
    for name, first, end in node.catalog.cells_over(0, FOREVER):
        cell = site.cell(name)
        ends = None if end == FOREVER else end
        last = site.last_of(site.named(name, None))
        lists = [site.configurations[each - 1] for each in _lists_of(site, name, last)]
        numbers = last.number, [each.number for each in lists], [each.first_window for each in lists]
        infos.append(
            CellInfo(name, first, ends, list(cell.districts), list(cell.replicas), cell.sensors, *numbers)
        )
    timing, kinds = site.settings.timing, list(node.catalog.kinds)
    return json_response(
        Cells(
            timing.window_s,
            timing.period_s,
            site.reader_urls(),
            infos,
            kinds,
            confirmed,
            node.due().labels.names,
            await asyncio.to_thread(_has_traits, node.due()),
            {key: each.name for key, each in node.due().districts.items() if each.name},
            days.zone_of(site).key,
            site.level >= EVER_LEVEL,
        )
    )


@lru_cache(CELLS_KEPT)
def _lists_of(site: Site, cell: str, last: Configuration) -> list[int]:
    return [each.number for each in CellHistory(site, cell, last).lists()]


@lru_cache(maxsize=2)
def _has_traits(configuration: Configuration) -> bool:
    return configuration.sensors.has_traits()


async def cell_sensors(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell = cell_of(node, request)
    configuration = await configuration_of(node, request, cell)
    names, ever = tuple(request.query.getall("id", ())), flag_of(request, "ever")

    def make() -> bytes:
        index = node.catalog.index(cell, configuration.name)
        layout, city, owned = index.layout, index.layout.city, index.layout.owned
        if names:
            rows = {row for name in names for row in index.rows_of("sensor", name) if row < owned}
            city, owned = city.take(np.array(sorted(rows), np.intp)), len(rows)
        sensors = _columns(city, owned, layout.kinds)
        own = set(sensors.id)
        calibrations = [each for each in configuration.calibrations if each.sensor in own]
        places = NO_PLACES if names else index.places
        return msgspec.json.encode(
            CellSensors(cell, sensors, configuration.number, list(layout.kinds), calibrations, places)
        )

    def make_ever() -> bytes:
        history = CellHistory(node.site, cell, configuration)
        city, kinds, places = history.sensors(), history.kinds(), NO_PLACES if names else history.places()
        if names:
            city = city.take(np.flatnonzero(list(map(set(names).__contains__, city.sensor_ids))))
        sensors = _columns(city, len(city), kinds)
        return msgspec.json.encode(CellSensors(cell, sensors, configuration.number, list(kinds), [], places))

    key = cell, configuration.number, names, ever
    body = await node.render(key, lambda: asyncio.to_thread(make_ever if ever else make))
    return await send(request, JSON, [body])


def _columns(city: City, owned: int, kinds: Kinds) -> Sensors:
    """Of its first sensors."""
    sensors = Sensors(
        list(city.sensor_ids[:owned]),
        list(map(list(map(shown, city.gateway_ids)).__getitem__, city.gateway[:owned].tolist())),
        [city.district_ids[district] for district in city.district[:owned].tolist()],
        [kinds[kind].name for kind in city.kind[:owned].tolist()],
        city.lat[:owned].tolist(),
        city.lon[:owned].tolist(),
    )
    if any(traits := city.traits[:owned].tolist()):
        cells = {each: Traits.unpacked(each).cells() for each in set(traits)}
        columns = map(list, zip(*map(cells.__getitem__, traits), strict=True))
        sensors.reading_period_s, sensors.reading_type, sensors.role = columns
    return sensors


async def configuration_of(node: ReadNode, request: web.Request, cell: str) -> Configuration:
    """The one that the parameter `configuration` numbers, or else that of the cell's newest block."""
    if (text := request.query.get("configuration")) is None:
        entry = await node.reads.newest(cell) if len(_configurations(node, cell)) > 1 else None
        return node.site.named(cell, entry.summary.configuration if entry else None)
    if (wanted := number("configuration", text)) > node.site.newest.number:
        node.site.take_up_edits()
    if found := [each for each in _configurations(node, cell) if each.number == wanted]:
        return found[0]
    error = Unavailable if wanted > node.site.newest.number else NotFound
    raise error(f"this node knows no configuration {text} of cell {cell}")


def _configurations(node: ReadNode, cell: str) -> list[Configuration]:
    plan = node.site.named(cell, None)
    return node.site.configurations[plan.number - 1 : node.site.last_of(plan).number]


async def blocks(node: ReadNode, request: web.Request) -> web.StreamResponse:
    cell, timing, detail = cell_of(node, request), node.site.settings.timing, flag_of(request, "detail")
    start_s, end_s = (time_s(request.query.get(side, ""), side) for side in ("from", "to"))
    first, end = timing.window_at(start_s), -timing.window_at(-end_s)
    most = BLOCKS_MAX if detail else SUMMARIES_MAX
    if not 0 < end - first <= most:
        raise InputError(f"from and to must span 1 to {most} windows, not {end - first}")
    with node.limits.renders:
        stored = await node.reads.ask(cell, Blocks(first, end, detail))
        if node.site.serial_floor(cell, first):
            stored = await node.workers.run(_above_floors, cell, stored)
        stored = await asyncio.to_thread(_for_export, stored)
    return await send(request, MSGPACK, [msgspec.msgpack.encode(stored)])


def _for_export(blocks: list[Stored]) -> list[Stored]:
    return [Stored(each.window, each.serial, *for_export(each.summary, each.detail)) for each in blocks]


def _above_floors(catalog: Catalog, cell: str, blocks: list[Stored]) -> list[Stored]:
    floors = (catalog.site.serial_floor(cell, each.window) for each in blocks)
    return [
        each if each.serial > floor else Stored(each.window, floor, *raised(each.summary, each.detail, floor))
        for each, floor in zip(blocks, floors, strict=True)
    ]


async def spans(node: ReadNode, request: web.Request) -> web.StreamResponse:
    timing, query = node.site.settings.timing, request.query
    first = timing.window_at(time_s(query["from"], "from")) if "from" in query else 0
    end = -timing.window_at(-time_s(query["to"], "to")) if "to" in query else FOREVER
    return json_response(await node.reads.counts(cell_of(node, request), max(first, 0), end))


def cell_of(node: ReadNode, request: web.Request) -> str:
    if not node.catalog.knows(cell := request.match_info["cell"]):
        raise NotFound(f"there is no cell {cell!r}")
    return cell


CONFIGURATION = Param("configuration", "By default that of the cell's newest block", {"type": "integer"})
ROUTES = [
    Route("/v1/cells", cells, "The cells of every plan, and the nodes", answer=Cells),
    Route(
        "/v1/cells/{cell}",
        cell_sensors,
        "A cell's sensors, in the order of its rows",
        (
            CONFIGURATION,
            Param("id", "Only these sensors", {"type": "array", "items": {"type": "string"}}),
            Param(
                "ever",
                "All that it has had up to that configuration, in no order and with no calibrations",
                {"type": "boolean", "default": False},
            ),
        ),
        answer=CellSensors,
    ),
    Route(
        "/v1/cells/{cell}/spans",
        spans,
        "How many windows are published in each span of 360, by window number // 360",
        (Param("from", "Counts only windows from this time"), Param("to", "And before this")),
        answer=dict[int, int],
    ),
    Route(
        "/v1/cells/{cell}/blocks",
        blocks,
        "Published blocks, for bulk export: a list of [window, serial, summary, detail]",
        (
            Param("from", "RFC 3339 or Unix seconds", required=True),
            Param("to", "RFC 3339 or Unix seconds", required=True),
            Param("detail", "Adds the sensors' rows", {"type": "boolean", "default": False}),
        ),
        media=(MSGPACK,),
    ),
]
