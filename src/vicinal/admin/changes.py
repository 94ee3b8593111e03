"""Works out the configuration that an operator asks for: what differs, and whether an edit will do."""

import math
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from vicinal.core.city import City
from vicinal.core.configuration import Correction, District, Mute, SharedSettings
from vicinal.core.errors import InputError
from vicinal.core.kinds import Kinds
from vicinal.core.rules import check_districts
from vicinal.site import paths, port_allocation
from vicinal.site.cells import CELL_SENSORS, REPLICAS, NeedsRecut, cut_cells, edited_cells
from vicinal.site.plan import Cell, Contents, Header
from vicinal.site.settings import Node, is_loopback
from vicinal.site.site import Site, check_city, check_contents, is_local

NAMED_MAX = 5


@dataclass(frozen=True)
class Request:
    """What the operator asks for. Whatever it leaves out stays as it is."""

    sensors: Callable[[Kinds], Contents] | None = None
    """Reads the whole new list, with its corrections, against the new table of kinds."""
    districts: dict[str, District] | None = None
    add_nodes: tuple[str, ...] = ()
    """HOST:PORT"""
    retire_nodes: tuple[str, ...] = ()
    hand_over: str | None = None
    """A retired node."""
    sensors_max: int | None = None
    recut: bool = False
    retire_most: bool = False
    mute: Callable[[Site, tuple[Mute, ...]], tuple[Mute, ...]] | None = None
    """Changes the mutes. The settings in the site's files are then left for `apply`."""
    lead_s: int | None = None
    dry_run: bool = False

    def is_bare(self) -> bool:
        """Whether it asks only for the settings in the site's files."""
        return self == Request(lead_s=self.lead_s, dry_run=self.dry_run)


@dataclass(frozen=True)
class Change:
    cells: list[Cell]
    nodes: list[Node]
    sensors_max: int
    settings: SharedSettings
    contents: Contents
    recut_because: str
    """Empty for an edit."""
    handed_over: dict[str, tuple[str, ...]]
    differences: list[str]
    """A line for each kind. None if there is nothing to apply."""

    def header(self, site: Site, first_window: int) -> Header:
        return Header(
            site.id,
            site.settings.timing,
            site.newest.number + 1,
            first_window,
            self.cells,
            tuple(self.nodes),
            self.sensors_max,
            edit=not self.recut_because,
            settings=self.settings,
            handed_over=self.handed_over,
        )


def work_out(site: Site, request: Request, in_force: SharedSettings, settings: SharedSettings) -> Change:
    """The change from the site's newest configuration. Raises `InputError` if it cannot be made."""
    old = site.newest
    sensors_max = request.sensors_max or old.sensors_max or CELL_SENSORS
    given = request.sensors(settings.kinds) if request.sensors else Contents(old.city, None, old.corrections)
    city = given.city or old.city
    corrections = _with_earlier(old.corrections, given.corrections or ())
    districts = old.districts if request.districts is None else request.districts
    if request.sensors:
        check_city(city, sensors_max)
    check_contents(Contents(city, None, corrections, request.districts), settings.kinds)
    check_districts(set(settings.rules) - set(in_force.rules), city.district_ids)
    _check_kinds(in_force.kinds, settings.kinds, old.city)
    if (settings.retention_days or math.inf) < (
        in_force.retention_days or math.inf
    ) and not request.is_bare():
        raise InputError(
            f"{site.path / paths.SETTINGS} shortens the retention, which deletes history; "
            "if that is meant, first run `vicinal apply` with no other change"
        )
    nodes = _chosen_nodes(site, request.add_nodes, request.retire_nodes)

    listed = _sensor_differences(old.city, city) if city is not old.city else {}
    if 2 * len(listed.get("Sensors retired", ())) > len(old.city) and not (
        request.retire_most or request.dry_run
    ):
        raise InputError("that would retire most sensors: give the whole list, or add --retire-most")
    relisted = any(listed.values())
    found = listed | _added_and_retired(
        "Nodes", *({n.name for n in each} for each in (site.placed_on(), nodes))
    )
    found |= _mapping_differences("Gains and offsets", _by_sensor(old.corrections), _by_sensor(corrections))
    found |= _mapping_differences("District names and boundaries", old.districts, districts)
    lines = _lines(found) + describe_settings(in_force, settings)

    def cut() -> list[Cell]:
        return cut_cells(city, [node.name for node in nodes], old.number + 1, sensors_max)

    cells, because = old.cells, ""
    if nodes != site.placed_on():
        because = "the nodes change"
    elif request.sensors_max and _groups(cut()) != _groups(old.cells):
        because = "the size of the cells changes"
    elif request.recut and (lines or old.edit):
        because = "it was asked for"
    elif relisted:
        try:
            cells = edited_cells(site.plans[-1].cells, old, city, sensors_max)
        except NeedsRecut as reason:
            because = str(reason)
    if because:
        cells = cut()
        lines.append(f"Cells: {len(cells):,}, on {', '.join(sorted({n for c in cells for n in c.replicas}))}")
    retired = {} if because else _retired(old.city, old.retired, city) if relisted else old.retired
    contents = Contents(
        city if because or relisted else None,
        retired if retired != old.retired else None,
        corrections if corrections != old.corrections else None,
        districts if districts != old.districts else None,
    )
    handed_over = _heirs(site, request.hand_over) if request.hand_over else {}
    if handed_over and because:
        raise InputError("a recut and a handover are two changes; make the recut first")
    lines += _lines({f"Cells that {request.hand_over} hands over": handed_over})
    return Change(cells, nodes, sensors_max, settings, contents, because, handed_over, lines)


def describe_settings(old: SharedSettings, new: SharedSettings) -> list[str]:
    """A line for each kind of difference."""
    found = _mapping_differences("Kinds", old.kinds.by_name, new.kinds.by_name)
    found |= _mapping_differences("Rules", *({rule.name: rule for rule in each.rules} for each in (old, new)))
    found |= _mapping_differences(
        "Mutes", *({f"{m.target} {m.id}": m for m in each.mutes} for each in (old, new))
    )
    lines = _lines(found)
    for name in ("lateness_days", "retention_days", "simulated"):
        before, after = (msgspec.json.encode(getattr(each, name)).decode() for each in (old, new))
        if before != after:
            lines.append(f"{name}: {after}, in place of {before}".replace("null", "unset"))
    return lines


def some(names: Collection[str]) -> str:
    shown = [name if name.isprintable() else repr(name) for name in sorted(names)[:NAMED_MAX]]
    return ", ".join(shown) + (", ..." if len(names) > NAMED_MAX else "")


def _chosen_nodes(site: Site, add: Sequence[str], retire: Sequence[str]) -> list[Node]:
    """An address that the site already has means that node."""
    known = {(node.host, node.port): node for node in site.settings.nodes}
    places = {address: port_allocation.parse_address(address) for address in add}
    unknown = [address for address, place in places.items() if place not in known]
    if is_local(site.settings.nodes) and not all(is_loopback(places[address][0]) for address in unknown):
        raise InputError("this site is on loopback, where a node on another machine could not reach it")
    added = [known[place] for place in places.values() if place in known]
    added += port_allocation.name_nodes(unknown, site.settings.nodes)
    retired = [site.node(name) for name in retire]
    nodes = [node for node in dict.fromkeys([*site.placed_on(), *added]) if node not in retired]
    if retired and len(nodes) < REPLICAS:
        raise InputError(f"that would leave {len(nodes)} nodes, and a cell needs {REPLICAS}; add others too")
    return nodes


def _heirs(site: Site, retired: str) -> dict[str, tuple[str, ...]]:
    """The new replicas of each of a retired node's cells. Its seats go to the nodes that have fewest."""
    if site.node(retired) in site.placed_on():
        raise InputError(f"{retired} still gets cells; first run `vicinal apply --retire-node {retired}`")
    seats = Counter({node.name: len(site.cells_of(node.name)) for node in site.placed_on()})
    heirs = {}
    for cell in site.cells_of(retired):
        if len(cell.replicas) == 1:
            raise InputError(
                f"cell {cell.id} is on {retired} alone, so an heir has no peers to fetch it from; "
                f"replace {retired} by a machine with its backup, or run it until the retention has passed"
            )
        heir = min((name for name in seats if name not in cell.replicas), key=seats.__getitem__)
        seats[heir] += 1
        heirs[cell.id] = tuple(heir if name == retired else name for name in cell.replicas)
    return heirs


def _check_kinds(old: Kinds, new: Kinds, city: City) -> None:
    """History and stored reports are read by a kind's unit and averaging."""
    for code in set(city.kind.tolist()):
        if (old[code].unit, old[code].averaging) != (new[code].unit, new[code].averaging):
            raise InputError(
                f"the unit and averaging of {old[code].name} cannot change while sensors have it; "
                "define a new kind instead"
            )


def _with_earlier(old: Sequence[Correction], new: Sequence[Correction]) -> tuple[Correction, ...]:
    """A sensor keeps those that come before its new ones, since a new one may be dated ahead."""
    begins: dict[tuple[str, int], float] = {}
    for each in sorted(new):
        begins.setdefault((each.sensor, each.kind), each.from_s)
    kept = [each for each in old if each.from_s < begins.get((each.sensor, each.kind), 0)]
    return tuple(sorted([*kept, *new]))


def _retired(old: City, retired: Mapping[str, str], new: City) -> dict[str, str]:
    districts = map(old.district_ids.__getitem__, old.district.tolist())
    listed = set(new.sensor_ids)
    ever = {**retired, **dict(zip(old.sensor_ids, districts, strict=True))}
    return {sensor: district for sensor, district in ever.items() if sensor not in listed}


def _sensor_differences(old_city: City, new_city: City) -> dict[str, Collection[str]]:
    old, new = _sensors(old_city), _sensors(new_city)
    found = _added_and_retired("Sensors", old, new)
    found |= _added_and_retired("Gateways", old_city.gateway_ids, new_city.gateway_ids)
    found |= _added_and_retired("Districts", old_city.district_ids, new_city.district_ids)
    altered = [name for name, rows in new.items() if old.get(name, rows) != rows]
    for at, what in enumerate(["of another kind", "on another gateway", "in another district", "moved"]):
        found[f"Sensors {what}"] = [
            name for name in altered if _column(old[name], at) != _column(new[name], at)
        ]
    found["Sensors changed"] = set(altered).difference(*found.values())
    return found


def _column(rows: list[tuple[Any, ...]], at: int) -> set[Any]:
    return {row[at] for row in rows}


def _sensors(city: City) -> dict[str, list[tuple[Any, ...]]]:
    """By id: the kind, gateway, district and position of each of its sensors."""
    gateways = map(city.gateway_ids.__getitem__, city.gateway.tolist())
    districts = map(city.district_ids.__getitem__, city.district.tolist())
    places = zip(city.lat.tolist(), city.lon.tolist(), strict=True)
    rows: dict[str, list[tuple[Any, ...]]] = {}
    for name, *row in zip(city.sensor_ids, city.kind.tolist(), gateways, districts, places, strict=True):
        rows[name] = sorted([*rows[name], tuple(row)]) if name in rows else [tuple(row)]
    return rows


def _by_sensor(corrections: Sequence[Correction]) -> dict[str, list[Correction]]:
    found: dict[str, list[Correction]] = {}
    for each in corrections:
        found.setdefault(each.sensor, []).append(each)
    return found


def _added_and_retired(what: str, old: Collection[str], new: Collection[str]) -> dict[str, Collection[str]]:
    return {f"{what} added": set(new) - set(old), f"{what} retired": set(old) - set(new)}


def _mapping_differences(
    what: str, old: Mapping[str, Any], new: Mapping[str, Any]
) -> dict[str, Collection[str]]:
    return {
        f"{what} added": new.keys() - old.keys(),
        f"{what} changed": [name for name in new if old.get(name, new[name]) != new[name]],
        f"{what} removed": old.keys() - new.keys(),
    }


def _lines(found: Mapping[str, Collection[str]]) -> list[str]:
    return [f"{what}: {len(names):,} ({some(names)})" for what, names in found.items() if names]


def _groups(cells: Sequence[Cell]) -> list[tuple[str, ...]]:
    return [cell.districts for cell in cells]
