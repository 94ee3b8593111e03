"""Tries a configuration out in memory before it can enter the chain, which nothing ever leaves.

A signature says only who made one. If nodes cannot use it, they stop publishing, and no later change can be
worked out from it. Only what would break its use is refused, since old chains must pass on a new node too.
"""

import math
from collections.abc import Collection

import msgspec
import numpy as np

from vicinal.core.errors import InputError, TooNew
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.delta import Delta
from vicinal.core.sensors.traits import Traits
from vicinal.core.settings.configuration import SharedSettings
from vicinal.core.settings.rules import check_timing
from vicinal.core.timing import Timing
from vicinal.site.cells import layout_of
from vicinal.site.chain import Chain
from vicinal.site.edited_list import EditedList, changed_rows, city_of_rows
from vicinal.site.parts import EditedPart, StoredPart, changes_in
from vicinal.site.plan import Cell, Configuration
from vicinal.site.sensors import Sensors
from vicinal.site.settings import check_periods


def check_usable(packed: bytes, chain: Chain, follows: int) -> None:
    """Raises `InputError` unless nodes can use this configuration after number `follows` of the chain."""
    earlier = chain.configurations[:follows]
    try:
        old, new = earlier[-1], Configuration.unpack(packed, earlier[-1])
        _check_cells(old, new)
        _check_nodes(new, chain)
        Chain([*earlier, new], lambda: chain.founding)
        _check_parts(old, new)
        if new.signed_settings:
            _check_settings(new.signed_settings, new.timing)
        _check_sensors(old, new)
    except TooNew:
        raise
    except Exception as error:  # Whatever it is, each node would meet it later.
        raise InputError(f"change {follows + 1} is refused, as nodes cannot use it: {error}") from error


def _require(holds: object, problem: str) -> None:
    if not holds:
        raise InputError(problem)


def _check_cells(old: Configuration, new: Configuration) -> None:
    ids, were = ([cell.id for cell in each.cells] for each in (new, old))
    _require(new.timing == old.timing, "its windows are not the site's")
    _require(ids == were if new.edit else set(ids).isdisjoint(were), "only a recut makes cells, and all anew")
    _require(len(set(ids)) == len(ids), "two cells have one id")
    districts = [district for cell in new.cells for district in cell.districts]
    _require(len(set(districts)) == len(districts), "a district is in two cells")
    replicas = [*(cell.replicas for cell in new.signed_cells), *new.reassigned.values()]
    _require(all(each and len(set(each)) == len(each) for each in replicas), "a cell lacks a replica")


def _check_nodes(new: Configuration, chain: Chain) -> None:
    """One that lists no nodes leaves that to `site.toml`."""
    named = set(new.registrars).union(*(cell.replicas for cell in new.signed_cells), *new.reassigned.values())
    known = chain.epochs.nodes.union(node.name for node in new.nodes)
    _require(not new.nodes or named <= known, "it gives work to a node with no address")


def _check_parts(old: Configuration, new: Configuration) -> None:
    """Decodes those that it replaces, but for the sensor list."""
    parts = {name: part for name, part in new.parts.items() if name != "city" and new.replaces(name, old)}
    own = {name: part.value for name, part in parts.items() if isinstance(part, StoredPart)}
    edits = {
        name: changes_in(name, part.delta) for name, part in parts.items() if isinstance(part, EditedPart)
    }
    codes = {each.code for each in new.signed_settings.kinds} if new.signed_settings else None
    for each in own.get("corrections") or [
        each for each, is_added in edits.get("corrections", ()) if is_added
    ]:
        _require(codes is None or each.kind in codes, f"{each.sensor!r} is calibrated for no known kind")
        terms = each.from_s, each.swapped_s, each.humidity_gain
        _require(all(map(math.isfinite, terms)), f"the calibration of {each.sensor!r} is no number")
    if places := own.get("places"):
        _require(len(set(map(len, msgspec.structs.astuple(places)))) == 1, "its places lack values")
        _require(np.isfinite([places.lat, places.lon]).all(), "a place has no position")
        districts = {district for cell in new.cells for district in cell.districts}
        _require(districts.issuperset(places.districts), "a place is in no cell")
    if labels := own.get("labels"):
        for district in {*labels.sensors, *labels.gateways}:
            labels.of_sensors(district)
            labels.of_gateways([district])
    if labels := edits.get("labels"):
        _require(labels.sensors.keys() == labels.gateways.keys(), "its labels lack a district")


def _check_settings(settings: SharedSettings, timing: Timing) -> None:
    check_periods(settings.lateness_days, settings.retention_days, None)
    _require(all(math.isfinite(each.start_s + each.end_s) for each in settings.mutes), "a mute has no end")
    check_timing(settings.rules, timing)
    for rule in settings.rules:
        settings.kinds.deriving([rule.kind]).named(rule.kind)


def _check_sensors(old: Configuration, new: Configuration) -> None:
    """One cell at a time, and only those that it changes, so that a large list is never decoded whole."""
    kinds, were = (each.signed_settings.kinds if each.signed_settings else None for each in (new, old))
    loses_kinds = kinds and were and not {each.code for each in were} <= {each.code for each in kinds}
    relisted = new.replaces("city", old)
    if not (relisted or loses_kinds or new.signed_cells != old.signed_cells):
        return
    sensors = new.sensors
    if relisted and isinstance(new.sensor_file, EditedList):
        _check_delta(old.sensors, sensors, delta := new.sensor_file.delta, kinds)
        if not loses_kinds and _cells_follow(old, new, delta.gateways):
            return
    in_cells = {gateway for cell in new.cells for gateway in cell.gateways}
    _require(in_cells == set(sensors.gateway_ids), "its cells have other gateways than its list")
    districts = {district for cell in new.cells for district in cell.districts}
    _require(districts.issuperset(sensors.district_ids), "a district is in no cell")
    changed: Collection[str] | None = new.sensor_file.changed_since(old.sensor_file)
    if changed is None and new.sensor_file.stored.base:
        changed = sensors.replaced
    for cell in new.signed_cells:
        if (
            loses_kinds
            or changed is None
            or cell not in old.signed_cells
            or set(changed).intersection(cell.gateways)
        ):
            _check_layout(new, cell, kinds)


def _check_delta(old: Sensors, new: Sensors, delta: Delta, kinds: Kinds | None) -> None:
    """Rosters go by the gateways that it names, and layouts by its rows."""
    ranks, first_new = {row.rank for name in delta.gateways for row in old.rows_of(name)}, old.next_rank
    for rank, row in changed_rows(delta).items():
        _require(rank in ranks or rank >= first_new, "it changes a sensor of a gateway that it does not name")
        if row:
            _require(row.rank == rank and row.gateway in delta.gateways, f"{row.id!r} is out of place")
            codes = [code for code, *_ in new.look_up(row.id)]
            _require(codes.count(row.kind) == 1, f"{row.id!r} is listed twice")
    _check_values(city_of_rows(list(filter(None, changed_rows(delta).values()))), kinds)


def _cells_follow(old: Configuration, new: Configuration, changed: Collection[str]) -> bool:
    """Whether the cells plainly fit the list, given that the old ones did, and only those gateways differ."""
    sensors, changed = new.sensors, set(changed)
    districts = {name: set(sensors.district_sizes([name])) for name in changed}
    gone, placed = {name for name in changed if not districts[name]}, set[str]()
    for was, cell in zip(old.signed_cells, new.signed_cells, strict=True):
        own = {name for name in changed if not districts[name].isdisjoint(cell.districts)}
        if not (
            set(was.districts).issubset(cell.districts)
            and set(cell.gateways) == set(was.gateways).difference(changed) | own
            and gone.isdisjoint(cell.halo)
            and all(map(sensors.roster, set(cell.halo).difference(was.halo)))
            and not sensors.district_sizes(cell.gateways[:1]).keys().isdisjoint(cell.districts)
        ):
            return False
        placed.update(cell.districts)
    return all(map(placed.issuperset, districts.values()))


def _check_layout(new: Configuration, cell: Cell, kinds: Kinds | None) -> None:
    _check_values(city := new.sensors.of_gateways(cell.gateways + cell.halo), kinds)
    _require(layout_of(city, cell, new.timing, kinds or Kinds()).owned, f"cell {cell.id} has no sensors")


def _check_values(city: City, kinds: Kinds | None) -> None:
    _require(np.isfinite([city.lat, city.lon]).all(), "a sensor has no position")
    if kinds:
        codes = {each.code for each in kinds}
        _require(codes.issuperset(np.unique(city.kind).tolist()), "a sensor is of no known kind")
    for packed in np.unique(city.traits).tolist():
        Traits.unpacked(packed)
