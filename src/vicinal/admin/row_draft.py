"""The newest sensor list with some of its rows changed, and what is wrong with single rows."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cached_property

import msgspec
import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.reports.report import ALWAYS_FITTING, check_gateway_size
from vicinal.core.sensors import traits
from vicinal.core.sensors.city import City, hashes_of, joined
from vicinal.core.sensors.grouping import on_hubs
from vicinal.core.sensors.groups import shown
from vicinal.core.sensors.labels import Labelled, Labels, check_label
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.recording.list_columns import ALL_COLUMNS, CALIBRATION, COLUMNS, TERMS
from vicinal.recording.locating import locate_one
from vicinal.recording.positions import parse_position
from vicinal.recording.row_changes import CLEAR, RowChange
from vicinal.recording.sensors import check_id, kind_names, parse_calibration, parse_kind, parse_sensor
from vicinal.recording.stated import parse_traits
from vicinal.recording.tables.times import parse_lone_time_s
from vicinal.site.plan import Contents
from vicinal.site.provisioning.hubs import has_hubs
from vicinal.site.sensors import Sensors
from vicinal.site.site import Site

Key = tuple[str, int]
"""A sensor's id, and the code of its kind."""
LISTS_SEARCHED = 16
"""The newest lists, in which a retired kind is looked for. Each mistyped row costs a look in all of them."""
ADD, CHANGE, RETIRE = "add", "change", "retire"
_ACTIONS = {
    "": "",
    ADD: ADD,
    **dict.fromkeys((CHANGE, "update", "move", "calibrate", "recalibrate"), CHANGE),
    **dict.fromkeys((RETIRE, "remove", "delete"), RETIRE),
}
_WORDS = "gateway", "district", "position", "position", "role or period", "calibration", "labels"
_FIELDS = dict(zip(("gain", "offset", "humidity_gain", "swapped_s"), (*TERMS, "swapped_at"), strict=True))


def retires(row: RowChange) -> bool:
    return _ACTIONS.get(row.action.lower()) == RETIRE


class Listed(msgspec.Struct, frozen=True):
    """All that a list says of one sensor."""

    gateway: str
    """Empty for a device on hubs."""
    district: str
    lat: float
    lon: float
    traits: int = 0
    calibrations: tuple[SensorCalibration, ...] = ()
    labels: Labelled = {}

    def row(self) -> tuple[object, ...]:
        """What a `City` holds of it."""
        return self.gateway, self.district, self.lat, self.lon, self.traits

    def differences(self, other: "Listed") -> list[str]:
        fields = zip(_WORDS, msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return [word for word, own, theirs in fields if own != theirs]


Device = dict[int, Listed]
"""The sensors of one id, by the codes of their kinds."""


class ListInForce:
    """The site's newest list, as far as some ids are concerned."""

    def __init__(self, site: Site, ids: Iterable[str], now_s: float) -> None:
        self._now_s = now_s
        self.site, self.old, wanted = site, site.newest, set(ids)
        city = self.city = self.old.city
        places = np.flatnonzero(np.isin(city.id_hashes, hashes_of(list(wanted))))
        keys = zip(city.names(places), city.kind[places].tolist(), strict=True)
        self.places = {key: at for key, at in zip(keys, places.tolist(), strict=True) if key[0] in wanted}
        self._labelled: dict[str, dict[Key, Labelled]] = {}
        dated = defaultdict[Key, list[SensorCalibration]](list)
        for each in self.old.calibrations:
            if each.sensor in wanted:
                dated[each.sensor, each.kind].append(each)
        self.devices = defaultdict[str, Device](dict)
        for key, at in self.places.items():
            district = city.district_ids[city.district[at]]
            self.devices[key[0]][key[1]] = Listed(
                shown(city.gateway_ids[city.gateway[at]]) or "",
                district,
                city.lat.item(at),
                city.lon.item(at),
                city.traits.item(at),
                tuple(dated[key]),
                self.labels_of(key, district),
            )

    def labels_of(self, key: Key, district: str) -> Labelled:
        if district not in self._labelled:
            self._labelled[district] = self.old.labels.of_sensors(district)
        return self._labelled[district].get(key, {})

    @cached_property
    def _has_hubs(self) -> bool:
        return has_hubs(self.site.path, self.site.settings)

    @cached_property
    def locate(self) -> Callable[[float, float], str] | None:
        """Finds the district whose boundary holds a position, if the site has boundaries."""
        boundaries = {name: each for name, each in self.old.districts.items() if each.polygons}
        return locate_one(boundaries) if boundaries else None

    def calibrated_by(self, rows: Iterable[RowChange]) -> set[tuple[int, float]]:
        """The kinds and dates of the calibrations that an id's rows give."""
        found = set()
        for row in (each for each in rows if any(map(each.cells.get, TERMS))):
            with suppress(InputError):
                date = row.cells.get("calibrated_from")
                found |= {(code, parse_lone_time_s(date) if date else 0.0) for code in self._codes(row)}
        return found

    def _codes(self, row: RowChange) -> list[int]:
        if named := row.cells.get("kind"):
            return [parse_kind(each, self.site.shared.kinds).code for each in kind_names(named)]
        return list(self.devices[row.cells.get("sensor_id", "")])

    @cached_property
    def _recent_lists(self) -> list[Sensors]:
        by_list = {each.listed_in: each for each in self.site.configurations}
        return [each.sensors for each in list(by_list.values())[-LISTS_SEARCHED:]]

    def _was_retired(self, name: str, device: Device, codes: Iterable[int]) -> bool:
        """Whether the id and these kinds were once listed, so that the row may be a repeat."""
        if not device and name in self.old.retired:
            return True
        once = {code for sensors in self._recent_lists for code in sensors.districts_of(name)}
        return bool(once) and once.union(device).issuperset(codes)

    def changed_by(self, row: RowChange, device: Device, restated: set[tuple[int, float]]) -> Device:
        """The device after the row, given what all its rows are `calibrated_by`. Raises `InputError`."""
        name, action = row.cells.get("sensor_id", ""), _ACTIONS.get(row.action.lower())
        check_id("sensor_id", name)
        if action is None:
            raise InputError(f"action must be {ADD}, {CHANGE} or {RETIRE}, not {row.action!r}")
        if unknown := [*row.cells.keys() - ALL_COLUMNS, *row.labels.keys() - self.old.labels.names]:
            raise InputError(f"the site's list has no column or label {min(unknown)!r}")
        kinds, codes = self.site.shared.kinds, self._codes(row) if row.cells.get("kind") else list(device)
        lacking = [kinds[code].name for code in codes if code not in device]
        unlisted = f"it is not listed{f' as {lacking[0]}' if lacking and device else ''}"
        if action == RETIRE:
            if (lacking or not codes) and not self._was_retired(name, device, codes):
                raise InputError(unlisted)
            return {code: each for code, each in device.items() if code not in codes}
        if not codes or (lacking and action == CHANGE):
            raise InputError(unlisted if action == CHANGE else f"{unlisted}, and a new sensor needs a kind")
        if len(codes) > 1 and any(row.cells.get(term) for term in TERMS):
            raise InputError("a calibration is for one kind; give each kind its own row")
        after = device | {code: self._sensor(row, (name, code), device, restated) for code in codes}
        if action == ADD and any(
            device.get(code, after[code]) != after[code] for code in self.devices[name] if code in after
        ):
            raise InputError(f"it is already listed with other values; use the action {CHANGE}")
        return after

    def _sensor(self, row: RowChange, key: Key, device: Device, restated: set[tuple[int, float]]) -> Listed:
        """A device's new kind stands where its others do."""
        kinds, given = self.site.shared.kinds, {name: cell for name, cell in row.cells.items() if cell}
        old = device.get(key[1])
        like = old or next(iter(device.values()), None)
        if not (like or {"lat", "lon"} <= given.keys()):
            raise InputError("it is not listed, and a new sensor needs lat and lon")
        kept = dict(zip(COLUMNS[1:3] + COLUMNS[4:], map(str, like.row()), strict=False)) if like else {}
        if old:
            stated = traits.Traits.unpacked(old.traits).cells()
            kept |= {name: str(cell or "") for name, cell in zip(traits.COLUMNS, stated, strict=True)}
        cells = defaultdict(str, kept | {name: "" if c == CLEAR else c for name, c in given.items()})
        cells["sensor_id"], cells["kind"] = key[0], kinds[key[1]].name
        position = parse_position(cells["lat"], cells["lon"])
        has_moved = not like or position != (like.lat, like.lon)
        if self.locate and (not cells["district_id"] or (has_moved and "district_id" not in given)):
            cells["district_id"] = self.locate(*position)
        _, gateway, district, *_ = parse_sensor([cells[name] for name in COLUMNS], kinds, self._has_hubs)
        labels = (old.labels if old else {}) | {name: cell for name, cell in row.labels.items() if cell}
        for name, value in labels.items():
            check_label(name, value)
        is_cleared = {name for name, cell in row.labels.items() if cell == CLEAR}
        return Listed(
            gateway,
            district,
            *position,
            parse_traits(*(cells[name] for name in traits.COLUMNS)).packed(),
            self._calibrations(key, old.calibrations if old else (), given, restated),
            {name: labels[name] for name in self.old.labels.names if name in labels.keys() - is_cleared},
        )

    def _calibrations(
        self,
        key: Key,
        old: tuple[SensorCalibration, ...],
        given: Mapping[str, str],
        restated: set[tuple[int, float]],
    ) -> tuple[SensorCalibration, ...]:
        """A calibration replaces those that have begun since its date, unless they are `restated`."""
        cells = ["" if (cell := given.get(name, "")) == CLEAR else cell for name in CALIBRATION]
        new = parse_calibration(*key, cells, self.site.shared.kinds)
        plain = SensorCalibration(*key, 0)
        if given.keys().isdisjoint(TERMS):
            if "calibrated_from" in given:
                raise InputError("calibrated_from needs a gain or an offset")
            swapped = (msgspec.structs.replace(each, swapped_s=new.swapped_s) for each in old or [plain])
            calibrations = list(swapped) if "swapped_at" in given else list(old)
        else:
            ended = [
                each
                for each in old
                if each.from_s == new.from_s
                or (new.from_s < each.from_s <= self._now_s and (key[1], each.from_s) not in restated)
            ]
            for last in (ended or [each for each in old if each.from_s < new.from_s])[-1:]:
                kept = {field: getattr(last, field) for field, name in _FIELDS.items() if name not in given}
                new = msgspec.structs.replace(new, **kept)
            calibrations = [new, *(each for each in old if each not in ended)]
        return () if calibrations == [plain] else tuple(sorted(calibrations))


class Draft:
    """The whole list, in which these devices are as given. New sensors follow the others."""

    def __init__(self, in_force: ListInForce, devices: Mapping[str, Device]) -> None:
        self._in_force = in_force
        self.changes: dict[Key, tuple[Listed | None, Listed | None]] = {
            (name, code): (before.get(code), after.get(code))
            for name, after in devices.items()
            for before in [in_force.devices[name]]
            for code in before | after
            if before.get(code) != after.get(code)
        }
        """Each sensor before and after."""

    def contents(self) -> Contents:
        return Contents(self.city, calibrations=self._calibrations(), labels=self._labels())

    @cached_property
    def city(self) -> City:
        old, places = self._in_force.city, self._in_force.places
        given = {
            key: new
            for key, (was, new) in self.changes.items()
            if new and (not was or was.row() != new.row())
        }
        gone = [places[key] for key, (_, new) in self.changes.items() if not new]
        if not (given or gone):
            return old
        order = np.arange(len(old) + len(given))
        for at, key in enumerate(given, len(old)):
            if key in places:
                order[places[key]] = at
                gone.append(at)
        return joined([old, _city_of(given)]).take(np.delete(order, gone))

    def overflowing(self) -> Iterator[tuple[Key, str]]:
        """The last sensors to come to each gateway that has too many for one report, and that problem."""
        arrivals = defaultdict[str, list[Key]](list)
        for key, (was, new) in self.changes.items():
            if new and new.gateway not in ("", was and was.gateway):
                arrivals[new.gateway].append(key)
        sizes = np.bincount(self.city.gateway)
        for name, keys in arrivals.items():
            is_large = sizes[self.city.gateway_index[name]] > ALWAYS_FITTING
            kinds = self.city.kind[self.city.of_gateways([name])].tolist() if is_large else []
            for key in reversed(keys) if is_large else ():
                try:
                    check_gateway_size(name, kinds)
                    break
                except InputError as error:
                    yield key, str(error)
                    kinds.remove(key[1])

    def _calibrations(self) -> tuple[SensorCalibration, ...]:
        old = self._in_force.old.calibrations
        given = {
            key: new.calibrations if new else ()
            for key, (was, new) in self.changes.items()
            if (was.calibrations if was else ()) != (new.calibrations if new else ())
        }
        if not given:
            return old
        kept = [each for each in old if (each.sensor, each.kind) not in given]
        return tuple(sorted([*kept, *(each for own in given.values() for each in own)]))

    def _labels(self) -> Labels:
        """A gateway's labels follow from all its sensors', so these are worked out by whole gateways."""
        labels, old, new = self._in_force.old.labels, self._in_force.city, self.city
        if not (labels.names and self.changes):
            return labels
        poles = {each.gateway for pair in self.changes.values() for each in pair if each} - {""}
        ids = hashes_of([name for name, _ in self.changes])
        before, after = (
            city.take(
                np.union1d(
                    city.of_gateways(poles), np.flatnonzero(np.isin(city.id_hashes, ids) & on_hubs(city))
                )
            )
            for city in (old, new)
        )

        def cells() -> Iterator[Sequence[str]]:
            for key, district in zip(after.key_index, after.district.tolist(), strict=True):
                listed = self.changes.get(key, (None, None))[1]
                own = listed.labels if listed else self._in_force.labels_of(key, after.district_ids[district])
                yield [own.get(name, "") for name in labels.names]

        return labels.replacing(before, poles, Labels.of(after, labels.names, cells()) if after else Labels())


def _city_of(sensors: Mapping[Key, Listed]) -> City:
    own = list(sensors.values())
    city = City.from_columns(
        [name for name, _ in sensors],
        [each.gateway for each in own],
        [each.district for each in own],
        np.array([code for _, code in sensors]),
        np.array([each.lat for each in own]),
        np.array([each.lon for each in own]),
    )
    return replace(city, traits=np.array([each.traits for each in own], np.uint32))
