"""Cuts a city into cells, and places them on nodes."""

import math
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import cache

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints, group_means
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City, east_m, north_m
from vicinal.core.sensors.packed_ids import PackedIds
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.site.list_edit import ListEdit
from vicinal.site.placement import Zones, place
from vicinal.site.plan import Cell, Configuration

CELL_SENSORS = 65_000
GROWTH_MAX = 1.2
"""How far edits may take a cell past its size before it is cut again."""
HALO_NEIGHBOURS = 36
"""A gateway's nearest gateways that count as evidence: three rings, where they are evenly spread."""


def cut_cells(
    city: City,
    node_names: Sequence[str],
    number: int,
    sensors_max: int = CELL_SENSORS,
    zones: Zones | None = None,
) -> list[Cell]:
    """The cells of plan `number`. Districts stay whole, so a cell can pass `sensors_max` by part of one."""
    if sensors_max < 1:
        raise InputError("a cell must be allowed at least one sensor")
    sizes = np.bincount(city.district)
    count = min(_cell_count(len(city), sensors_max, max(len(node_names), 1)), len(sizes))
    replicas = place(count, node_names, zones or {})
    districts_m, gateways_m = _centres_m(city)
    groups = _bisect(np.arange(len(sizes)), districts_m, sizes, count)
    cells = [
        Cell(f"p{number}-c{at + 1}", _names(city.district_ids, np.sort(districts)), replicas[at], (), ())
        for at, districts in enumerate(groups)
    ]
    return _with_gateways(city, cells, gateways_m)


def with_departed(cut: Sequence[Cell], old: Sequence[Cell], is_owed: Callable[[str], bool]) -> list[Cell]:
    """Adds the `old` cells' districts that have no sensors now, but may yet be owed a correction.

    Only a cell that has a district can tell of it. Each goes to the cell that has most of its old cell's
    other districts, or else of its gateways. If none has any, they are left out, since the cell that took
    them would end no alert before it had heard from a stranger.
    """
    cells, present = list(cut), {name for cell in cut for name in cell.districts}
    for former in old:
        districts, gateways = set(former.districts), set(former.gateways)
        owed = list(filter(is_owed, districts - present))
        shared = [
            (len(districts.intersection(cell.districts)), len(gateways.intersection(cell.gateways)))
            for cell in (cut if owed else ())
        ]
        if any(map(any, shared)):
            at = shared.index(max(shared))
            cells[at] = msgspec.structs.replace(
                cells[at], districts=tuple(sorted((*cells[at].districts, *owed)))
            )
    return cells


class NeedsRecut(Exception):
    """Says why a new sensor list cannot keep the cells."""

    def __init__(self, because: str, excess: Sequence[tuple[Cell, int]] = ()) -> None:
        super().__init__(because)
        self.excess = excess
        """If that is their size: each cell that is too large, and by how many sensors."""


def edited_cells(as_cut: Sequence[Cell], old: Configuration, edit: ListEdit, sensors_max: int) -> list[Cell]:
    """The cells of `old`, for a new list. Every sensor and district that they have had keeps its cell.

    A new district joins the cell of its sensors, or else of the nearest district. Raises `NeedsRecut`.
    """
    city = edit.city
    home = {district: at for at, cell in enumerate(old.cells) for district in cell.districts}
    if len(old.cells) > 1:
        was_in = _districts_ever(old, edit)
        for sensor, district in _placed(edit.before):
            if home[district] != home[was_in[sensor]]:  # An edit remembers only one of them.
                raise NeedsRecut(f"the id {sensor!r} has sensors in two cells")
        for sensor, district in _placed(edit.after):
            if sensor in was_in and home.setdefault(district, home[was_in[sensor]]) != home[was_in[sensor]]:
                raise NeedsRecut(f"sensor {sensor!r} goes to a district of another cell")
    centres, gateways_m = _centres_m(city)
    settled = _places(city.district_index, list(home))
    for at, district in enumerate(city.district_ids):
        if district not in home:
            distances = np.hypot(*(centres[settled] - centres[at]).T)
            home[district] = home[city.district_ids[settled[distances.argmin()]]] if len(settled) else 0
    cells = [
        msgspec.structs.replace(cell, districts=tuple(sorted(name for name in home if home[name] == at)))
        for at, cell in enumerate(old.cells)
    ]
    cells = _with_gateways(city, cells, gateways_m)
    limits = [int(GROWTH_MAX * max(sensors_max, first.sensors)) for first in as_cut]
    beyond = [(cell, cell.sensors - limit) for cell, limit in zip(cells, limits, strict=True)]
    for cell, count in beyond:
        if count > 0 or not cell.sensors:
            excess = [each for each in beyond if each[1] > 0]
            raise NeedsRecut(f"cell {cell.id} would have {cell.sensors:,} sensors", excess)
    return cells


def retired_after(old: Configuration, edit: ListEdit) -> dict[str, str]:
    """The last district of each sensor that has been listed since the recut, and is not after this edit."""
    listed = set(edit.after.sensor_ids)
    return {name: district for name, district in _districts_ever(old, edit).items() if name not in listed}


def _districts_ever(old: Configuration, edit: ListEdit) -> dict[str, str]:
    return old.retired | dict(_placed(edit.before))


def _placed(city: City) -> Iterator[tuple[str, str]]:
    return zip(city.sensor_ids, _names(city.district_ids, city.district), strict=True)


def _centres_m(city: City) -> tuple[Floats, Floats]:
    """The districts' and the gateways' centres. One axis at a time needs half the memory of `City.xy_m`."""

    def means(axis_m: Floats) -> list[Floats]:
        return [group_means(axis_m[:, None], group) for group in (city.district, city.gateway)]

    east, north = means(east_m(city.lat, city.lon)), means(north_m(city.lat))
    return np.hstack([east[0], north[0]]), np.hstack([east[1], north[1]])


def _with_gateways(city: City, cells: Sequence[Cell], gateways_m: Floats) -> list[Cell]:
    """Fills in what follows from each cell's districts."""
    near = _nearest_gateways(gateways_m) if len(cells) > 1 else np.arange(len(city.gateway_ids))[:, None]
    filled, (gateway, owner, sizes) = [], _shares(city, cells)
    for index, cell in enumerate(cells):
        gateways, sensors = gateway[owner == index], int(sizes[owner == index].sum())
        own, halo = (
            _names(city.gateway_ids, each) for each in (gateways, np.setdiff1d(near[gateways], gateways))
        )
        filled.append(msgspec.structs.replace(cell, gateways=own, halo=halo, sensors=sensors))
    return filled


def _owned(city: City, cell: Cell) -> Bools:
    return np.isin(city.district, _places(city.district_index, cell.districts), kind="table")


def layout_of(city: City, cell: Cell, timing: Timing, kinds: Kinds) -> Layout:
    """A cell's layout: its own sensors, and then its halo's, each in the city's order."""
    owned = _owned(city, cell)
    if owned.all():
        return Layout(city, len(city), timing, kinds)
    heard = np.isin(
        city.gateway, [city.gateway_index[name] for name in cell.gateways + cell.halo], kind="table"
    )
    order = np.concatenate([np.flatnonzero(owned), np.flatnonzero(heard & ~owned)])
    city = city.take(order)
    return Layout(replace(city, sensor_ids=PackedIds.of(city.sensor_ids)), int(owned.sum()), timing, kinds)


def gateway_replicas(city: City, cells: Sequence[Cell]) -> list[tuple[str, ...]]:
    """`replicas_for` each gateway."""
    shares: list[list[tuple[Cell, int]]] = [[] for _ in city.gateway_ids]
    for gateway, cell, sensors in zip(*(each.tolist() for each in _shares(city, cells)), strict=True):
        shares[gateway].append((cells[cell], sensors))
    return list(map(replicas_for, city.gateway_ids, shares))


def replicas_for(gateway: str, shares: Sequence[tuple[Cell, int]]) -> tuple[str, ...]:
    """The nodes to report to, given each of the gateway's cells with how many of its sensors that has.

    Those of the cell with most come first, in an order that spreads its gateways evenly. Those of the other
    cells follow, for when they are cut off from the first.
    """
    home = max(reversed(shares), key=lambda share: share[1])[0]
    orders = _orders(home.replicas)
    first = orders[bisect_left(home.gateways, gateway) % len(orders)]
    return tuple(dict.fromkeys([*first, *(node for cell, _ in shares for node in cell.replicas)]))


def by_gateway(groups: Iterable[tuple[Sequence[str], tuple[str, ...]]]) -> dict[str, tuple[str, ...]]:
    """For each gateway, the names that go with the groups that it is in. Few are in more than one."""
    found: dict[str, tuple[str, ...]] = {}
    for gateways, names in groups:
        shared = {each: tuple(dict.fromkeys(found[each] + names)) for each in found.keys() & gateways}
        found |= dict.fromkeys(gateways, names) | shared
    return found


def _shares(city: City, cells: Sequence[Cell]) -> tuple[Ints, Ints, Ints]:
    """Each gateway and cell that have sensors in common, and how many. They are sorted by gateway."""
    owner = np.empty(len(city.district_ids), np.int32)
    for index, cell in enumerate(cells):
        owner[_places(city.district_index, cell.districts)] = index
    narrowest = np.promote_types(np.min_scalar_type(-len(city.gateway_ids) * len(cells)), np.int32)
    pairs, sizes = np.unique(
        city.gateway.astype(narrowest) * len(cells) + owner[city.district], return_counts=True
    )
    return pairs // len(cells), pairs % len(cells), sizes


@cache
def _orders(nodes: tuple[str, ...]) -> list[tuple[str, ...]]:
    """Every rotation, both ways round."""
    return [way[at:] + way[:at] for way in (nodes, nodes[:1] + nodes[:0:-1]) for at in range(len(nodes))]


def _cell_count(sensors: int, sensors_max: int, nodes: int) -> int:
    """How many cells to cut. Once most nodes would lead one, it is a multiple of the nodes."""
    needed = math.ceil(sensors / sensors_max)
    return math.ceil(needed / nodes) * nodes if 2 * needed > nodes else needed


def _bisect(districts: Ints, centres: Floats, sizes: Ints, count: int) -> list[Ints]:
    """Splits districts into `count` compact groups of equal size, by cutting across the longer side."""
    if count == 1:
        return [districts]
    along = centres[districts, np.ptp(centres[districts], axis=0).argmax()]
    ordered = districts[np.argsort(along, kind="stable")]
    left, right = count // 2, count - count // 2
    running = np.cumsum(sizes[ordered])
    cut = int(np.clip(np.abs(running - running[-1] * left / count).argmin() + 1, left, len(ordered) - right))
    return _bisect(ordered[:cut], centres, sizes, left) + _bisect(ordered[cut:], centres, sizes, right)


def _nearest_gateways(centres: Floats) -> Ints:
    """(gateways, neighbours): each gateway's nearest ones, with itself first."""
    from scipy.spatial import cKDTree

    ranks = range(1, min(HALO_NEIGHBOURS + 1, len(centres)) + 1)
    return np.asarray(cKDTree(centres).query(centres, k=list(ranks))[1])


def _places(index: dict[str, int], names: Sequence[str]) -> Ints:
    return np.array([index[name] for name in names if name in index], np.int64)


def _names(ids: list[str], chosen: Ints) -> tuple[str, ...]:
    return tuple(ids[index] for index in chosen.tolist())
