"""The site's sensors and gateways, with their labels, a page at a time.

A cursor is the last key that was looked at, so any node can go on from it, also after an edit or a recut.
"""

import asyncio
import base64
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache
from typing import TypeVar

import msgspec
import numpy as np
from aiohttp import web

from vicinal.api.http.params import KIND
from vicinal.api.http.routing import JSON, Param, Route
from vicinal.api.http.streaming import send
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors import groups
from vicinal.core.sensors.labels import Labels, has_all
from vicinal.core.sensors.traits import SensorRole, Traits
from vicinal.outages.adjacency import middle_of
from vicinal.recording.tables.table import column_name
from vicinal.schema.directory import GatewayPage, ListedGateway, ListedSensor, SensorPage
from vicinal.schema.errors import NotFound
from vicinal.schema.limits import LISTED_MAX
from vicinal.schema.text import number, one_of, some_of
from vicinal.site.plan import Cell, Configuration

LIMIT_DEFAULT = 1000
LOOKED_AT_MAX = 100_000
"""Sensors, for one page. A gateway counts for `GATEWAY_COST` of them."""
GATEWAY_COST = 10
ROLES = [each.name.lower() for each in SensorRole]

T = TypeVar("T")
Key = tuple[str, ...]


def wanted_labels(pairs: Iterable[str], labels: Labels, parameter: str) -> dict[str, list[str]]:
    """Reads each NAME=VALUE."""
    wanted = defaultdict[str, list[str]](list)
    for pair in pairs:
        name, _, value = pair.partition("=")
        if not value.strip():
            raise InputError(f"{parameter} must be NAME=VALUE, such as feeder=F12, not {pair!r}")
        if column_name(name) not in labels.names:
            known = (
                f"there are {', '.join(labels.names)}"
                if labels.names
                else "add it with `vicinal apply --labels`"
            )
            raise InputError(f"this site has no label {name!r}; {known}")
        wanted[column_name(name)].append(value.strip())
    return wanted


async def in_force(node: ReadNode) -> Configuration:
    if not await node.reads.is_current():
        raise Unavailable(f"node {node.name} has no majority, so its list of sensors may be out of date")
    return node.due()


async def sensors(node: ReadNode, request: web.Request) -> web.StreamResponse:
    shown, query, (after, limit) = await in_force(node), request.query, _paging(request)
    wanted, ids = wanted_labels(query.getall("label", ()), shown.labels, "label"), query.getall("id", ())
    kinds = some_of("kind", query["kind"], list(node.catalog.kinds.by_name)) if "kind" in query else None
    roles = [one_of("role", query["role"], ROLES)] if "role" in query else ROLES
    district, gateway = query.get("district"), query.get("gateway")
    cells = _cells(shown, district, gateway)
    if ids:
        homes = {cell for name in ids for cell in node.catalog.homes("sensor", name)}
        cells = [cell for cell in cells if cell.id in homes]

    def listed() -> Iterator[tuple[Key, ListedSensor]]:
        for name, cell in sorted((own, each.id) for each in cells for own in each.districts):
            if district in (None, name) and (name,) >= after[:1]:
                yield from (
                    each for each in _in_district(node, shown, cell, name, ids, gateway) if each[0] > after
                )

    def chosen(sensor: ListedSensor) -> bool:
        return (
            sensor.role in roles
            and (kinds is None or sensor.kind in kinds)
            and has_all(sensor.labels, wanted)
        )

    def make() -> bytes:
        page, following = _page(request, listed(), chosen, limit, LOOKED_AT_MAX)
        return msgspec.json.encode(SensorPage(shown.labels.names, following, page))

    return await _answer(node, request, make)


def _in_district(
    node: ReadNode, shown: Configuration, cell: str, district: str, ids: Sequence[str], gateway: str | None
) -> list[tuple[Key, ListedSensor]]:
    index = node.catalog.index(cell, shown.name)
    city, owned = index.layout.city, index.layout.owned
    places = np.flatnonzero(city.district[:owned] == city.district_index.get(district, -1))
    if ids:
        places = np.intersect1d(
            places, np.array([row for name in ids for row in index.rows_of("sensor", name)], int)
        )
    if gateway is not None:
        places = places[city.gateway[places] == city.gateway_index[gateway]]
    labels, found = shown.labels.of_sensors(district) if len(places) else {}, []
    columns = (each[places].tolist() for each in (city.kind, city.gateway, city.lat, city.lon, city.traits))
    for name, code, served_by, lat, lon, traits in zip(city.names(places), *columns, strict=True):
        kind, own = index.layout.kinds[code].name, labels.get((name, code), {})
        stated = Traits.unpacked(traits).cells()
        pole = groups.shown(city.gateway_ids[served_by])
        found.append(ListedSensor(name, kind, pole, district, lat, lon, own, *stated))
    return sorted(((district, each.id, each.kind), each) for each in found)


async def gateways(node: ReadNode, request: web.Request) -> web.StreamResponse:
    shown, query, (after, limit) = await in_force(node), request.query, _paging(request)
    wanted, ids = wanted_labels(query.getall("label", ()), shown.labels, "label"), set(query.getall("id", ()))
    silent = one_of("silent", query["silent"], ("false", "true")) == "true" if "silent" in query else None
    cells = _cells(shown, district := query.get("district"), None)
    silent_in = dict(
        zip(cells, await asyncio.gather(*(_silent(node, cell.id) for cell in cells)), strict=True)
    )
    labels_in = cache(lambda name: shown.labels.of_gateways([name]))

    def listed() -> Iterator[tuple[Key, ListedGateway]]:
        home = {
            name: cell for cell in silent_in.items() for name in cell[0].gateways if not ids or name in ids
        }
        names = groups.pole_gateways(sorted(home))
        for name in names[bisect_right(names, after[0]) if after else 0 :]:
            cell, dark = home[name]
            city = node.catalog.index(cell.id, shown.name).layout.city
            members = city.members[city.gateway_index[name]]
            districts = [city.district_ids[each] for each in np.unique(city.district[members]).tolist()]
            own, is_silent = labels_in(districts[0]).get(name, {}), None if dark is None else name in dark
            yield (
                (name,),
                ListedGateway(name, len(members), districts, *middle_of(city, members), own, is_silent),
            )

    def chosen(gateway: ListedGateway) -> bool:
        if silent is not None and gateway.silent is None:
            raise Unavailable(f"no window can be confirmed that says whether gateway {gateway.id} is silent")
        return (
            district in (None, *gateway.districts)
            and silent in (None, gateway.silent)
            and has_all(gateway.labels, wanted)
        )

    def make() -> bytes:
        page, following = _page(request, listed(), chosen, limit, LOOKED_AT_MAX // GATEWAY_COST)
        return msgspec.json.encode(GatewayPage(shown.labels.names, following, page))

    return await _answer(node, request, make)


async def _silent(node: ReadNode, cell: str) -> set[str] | None:
    with suppress(Unavailable):
        if entry := await node.reads.newest(cell):
            return {
                entry.index.layout.city.gateway_ids[each] for each in entry.summary.silent_gateways.tolist()
            }
    return None


def _cells(shown: Configuration, district: str | None, gateway: str | None) -> list[Cell]:
    """The cells that may have any of what is asked for."""
    if district is not None and not any(district in cell.districts for cell in shown.cells):
        raise NotFound(f"there is no district {district!r}")
    if gateway is not None and not any(groups.shown(gateway) in cell.gateways for cell in shown.cells):
        raise NotFound(f"there is no gateway {gateway!r}")
    return [
        cell
        for cell in shown.cells
        if district in (None, *cell.districts) and gateway in (None, *cell.gateways)
    ]


def _paging(request: web.Request) -> tuple[Key, int]:
    limit = int(number("limit", request.query.get("limit", str(LIMIT_DEFAULT))))
    if not 1 <= limit <= LISTED_MAX:
        raise InputError(f"limit must be from 1 to {LISTED_MAX}, not {limit}")
    if (cursor := request.query.get("cursor")) is None:
        return (), limit
    try:
        return msgspec.json.decode(base64.urlsafe_b64decode(cursor), type=Key), limit
    except (ValueError, msgspec.DecodeError):
        raise InputError("that is no cursor; follow the `next` of the page before") from None


def _page(
    request: web.Request, listed: Iterable[tuple[Key, T]], chosen: Callable[[T], bool], limit: int, most: int
) -> tuple[list[T], str | None]:
    """The first `limit` that are chosen, of at `most` so many, and the path of the next page."""
    page, last = list[T](), Key()
    for count, (key, item) in enumerate(listed):
        if count == most or (len(page) == limit and chosen(item)):
            cursor = base64.urlsafe_b64encode(msgspec.json.encode(last)).decode()
            return page, str(request.rel_url.update_query(cursor=cursor))
        if chosen(item):
            page.append(item)
        last = key
    return page, None


async def _answer(node: ReadNode, request: web.Request, make: Callable[[], bytes]) -> web.StreamResponse:
    with node.limits.renders:
        body = await asyncio.to_thread(make)
    return await send(request, JSON, [body])


_MANY = {"type": "array", "items": {"type": "string"}}
_COMMON = (
    Param("id", "Only these", _MANY),
    Param("district", "Only those in this district"),
    Param("label", "NAME=VALUE. Repeat it for other labels, or for other values of the same", _MANY),
    Param(
        "limit",
        "The length of a page",
        {"type": "integer", "minimum": 1, "maximum": LISTED_MAX, "default": LIMIT_DEFAULT},
    ),
    Param("cursor", "As in the `next` of the page before"),
)
ROUTES = [
    Route(
        "/v1/sensors",
        sensors,
        "The sensors and their labels, by district, id and kind",
        (
            *_COMMON,
            Param("gateway", "Only this gateway's"),
            KIND,
            Param("role", "Only those with this role", {"type": "string", "enum": ROLES}),
        ),
        answer=SensorPage,
    ),
    Route(
        "/v1/gateways",
        gateways,
        "The gateways and their labels, by id",
        (*_COMMON, Param("silent", "Only those that are silent, or are not", {"type": "boolean"})),
        answer=GatewayPage,
    ),
]
