"""Says how two configurations differ, with a line for each kind of difference."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import msgspec

from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import pole_gateways, shown
from vicinal.core.sensors.labels import Labels
from vicinal.core.sensors.places import Places
from vicinal.core.sensors.traits import COLUMNS as TRAITS
from vicinal.core.sensors.traits import reading_types
from vicinal.core.settings.configuration import SensorCalibration, SharedSettings
from vicinal.site.list_edit import ListEdit
from vicinal.site.sensors import Sensors

NAMED_MAX = 5
Found = dict[str, Collection[str]]
"""The names that each kind of difference concerns."""


def lines_of(found: Found) -> list[str]:
    return [f"{what}: {len(names):,} ({some(names)})" for what, names in found.items() if names]


def some(names: Collection[str]) -> str:
    shown = [name if name.isprintable() else repr(name) for name in sorted(names)[:NAMED_MAX]]
    return ", ".join(shown) + (", ..." if len(names) > NAMED_MAX else "")


def of_members(what: str, old: Collection[str], new: Collection[str]) -> Found:
    return {f"{what} added": set(new) - set(old), f"{what} retired": set(old) - set(new)}


def of_mappings(what: str, old: Mapping[str, Any], new: Mapping[str, Any]) -> Found:
    return {
        f"{what} added": new.keys() - old.keys(),
        f"{what} changed": [name for name in new if old.get(name, new[name]) != new[name]],
        f"{what} removed": old.keys() - new.keys(),
    }


def of_lists(edit: ListEdit, old_districts: Collection[str]) -> Found:
    old_city, new_city = edit.before, edit.after
    differing = {row[0] for row in set(rows_of(old_city)).symmetric_difference(rows_of(new_city))}
    old, new = _sensors(old_city, differing), _sensors(new_city, differing)
    found = of_members("Sensors", old, new)
    found |= of_members("Gateways", pole_gateways(old_city.gateway_ids), pole_gateways(new_city.gateway_ids))
    found |= of_members("Districts", old_districts, edit.city.district_ids)
    altered = [name for name in new if name in old]
    for at, what in enumerate(["of another kind", "on another gateway", "in another district", "moved"]):
        found[f"Sensors {what}"] = [
            name for name in altered if {row[at] for row in old[name]} != {row[at] for row in new[name]}
        ]
    for at, column in enumerate(TRAITS, 4):
        found[f"Sensors with another {column}"] = [
            name
            for name in altered
            if any(was[0] == row[0] and was[at] != row[at] for was in old[name] for row in new[name])
        ]
    found["Sensors changed"] = set(altered).difference(*found.values())
    return found


def of_places(old: Places, new: Places) -> Found:
    rows = (zip(each.ids, each.lat, each.lon, each.population, strict=True) for each in (old, new))
    return of_mappings("Places", *({name: rest for name, *rest in each} for each in rows))


def of_labels(old: Labels, new: Labels) -> Found:
    return of_members("Labels", old.names, new.names) | {"Sensors with other labels": new.differing(old)}


def of_calibrations(old: Sequence[SensorCalibration], new: Sequence[SensorCalibration]) -> Found:
    differing = {each.sensor for each in set(old).symmetric_difference(new)}
    old, new = ([each for each in some if each.sensor in differing] for some in (old, new))
    calibrations = (
        _by_sensor([plain for each in some if (plain := _calibration(each))]) for some in (old, new)
    )
    swaps = ({each.sensor: each.swapped_s for each in some if each.swapped_s} for some in (old, new))
    return of_mappings("Gains and offsets", *calibrations) | of_mappings("Swaps of devices", *swaps)


def _calibration(calibration: SensorCalibration) -> SensorCalibration | None:
    """The calibration without its swap, unless that is all that it says."""
    plain = msgspec.structs.replace(calibration, swapped_s=0.0)
    return (
        None if calibration.swapped_s and plain == SensorCalibration(plain.sensor, plain.kind, 0) else plain
    )


def districts_concerned(
    old: Sensors,
    edit: ListEdit | None,
    old_calibrations: Sequence[SensorCalibration],
    new_calibrations: Sequence[SensorCalibration],
) -> set[str]:
    """The districts that gain or lose a sensor, or in which a sensor's calibration changes."""
    recalibrated = {each.sensor for each in set(old_calibrations).symmetric_difference(new_calibrations)}
    found = {district for sensor in recalibrated for district in old.districts_of(sensor).values()}
    if edit:
        before, after = (
            {(row[0], row[1], row[3], *row[6:]) for row in rows_of(city)}
            for city in (edit.before, edit.after)
        )
        found |= {row[2] for row in before ^ after}
    return found


def describe_settings(old: SharedSettings, new: SharedSettings) -> list[str]:
    rules = [{rule.name: rule for rule in each.rules} for each in (old, new)]
    mutes = [{f"{mute.target} {mute.id}": mute for mute in each.mutes} for each in (old, new)]
    found = of_mappings("Kinds", old.kinds.by_name, new.kinds.by_name)
    found |= of_mappings("Rules", *rules) | of_mappings("Mutes", *mutes)
    if rules[0] == rules[1] and old.rules != new.rules:
        found["Rules in another order"] = rules[1]
    lines = lines_of(found)
    for name in ("lateness_days", "retention_days", "simulated"):
        before, after = (msgspec.json.encode(getattr(each, name)).decode() for each in (old, new))
        if before != after:
            lines.append(f"{name}: {after}, in place of {before}".replace("null", "unset"))
    if (old.archive or None) != (new.archive or None):
        lines.append(f"archive: {msgspec.json.encode(new.archive).decode() if new.archive else 'none'}")
    if old.archive and new.archive and set(old.archive.stores) - set(new.archive.stores):
        lines.append("Keep the former store until this applies and `vicinal status` is healthy.")
    return lines


def rows_of(city: City) -> Iterator[tuple[Any, ...]]:
    """Each sensor's id, kind, gateway, district, position and traits."""
    gateways = map(list(map(shown, city.gateway_ids)).__getitem__, city.gateway.tolist())
    districts = map(city.district_ids.__getitem__, city.district.tolist())
    places = zip(city.lat.tolist(), city.lon.tolist(), strict=True)
    traits = (each.tolist() for each in (city.period_s, reading_types(city.traits), city.is_evidence))
    return zip(city.sensor_ids, city.kind.tolist(), gateways, districts, places, *traits, strict=True)


def _sensors(city: City, ids: set[str]) -> dict[str, set[tuple[Any, ...]]]:
    """The rest of the rows of each of these ids that the city has."""
    rows: dict[str, set[tuple[Any, ...]]] = {}
    for row in rows_of(city):
        if row[0] in ids:
            rows.setdefault(row[0], set()).add(row[1:])
    return rows


def _by_sensor(calibrations: Sequence[SensorCalibration]) -> dict[str, list[SensorCalibration]]:
    found: dict[str, list[SensorCalibration]] = {}
    for each in calibrations:
        found.setdefault(each.sensor, []).append(each)
    return found
