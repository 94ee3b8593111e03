"""The list of a city's sensors, as a spreadsheet or a GIS tool exports it."""

import operator
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, HUMIDITY, Kinds, KindSpec
from vicinal.core.sensors import traits
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.groups import pole_gateways, shown
from vicinal.core.sensors.labels import Labels, check_label
from vicinal.core.sensors.roster import SENSORS_MAX
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.recording.list_columns import (
    ALL_COLUMNS,
    CALIBRATION,
    COLUMNS,
    TERMS,
    Columns,
    ListFormat,
    choose_columns,
)
from vicinal.recording.locating import Row, locator, with_districts
from vicinal.recording.plain_list import read_plain_list
from vicinal.recording.positions import misplaced, parse_position
from vicinal.recording.stated import Cells, TraitsParser, without_members
from vicinal.recording.tables.decimal_marks import DecimalMarks
from vicinal.recording.tables.points import is_geojson, read_points
from vicinal.recording.tables.table import (
    Mistakes,
    column_name,
    parse_number,
    read_header,
    read_rows,
    write_rows,
)
from vicinal.recording.tables.times import parse_lone_time_s

ID_BYTES_MAX = 200

_KIND_SPELLINGS = {"pm2.5": "pm25", "pm2,5": "pm25", "pm2_5": "pm25", "o3": "ozone"}
_KIND = COLUMNS.index("kind")
_TRAITS = slice(len(COLUMNS) + len(CALIBRATION), None)
_OPTIONAL = slice(len(COLUMNS), len(ALL_COLUMNS))
_KIND_SEPARATOR = re.compile(r"[;|+/\n]|,(?!\d)")
_ROUNDED = re.compile(r"\d([.,]\d+)?E\+\d\d")
_FORMULA_ERROR = re.compile(r"#(N/A|NV|REF!|VALUE!|NAME\?|DIV/0!|NULL!|NUM!|SPILL!)")
_NO_VALUE = {"NA", "N/A", "n/a", "NULL", "null", "<Null>", "None", "NaN", "nan"}
EMPTY = {"NA", "NULL", "<Null>"}
"""An empty cell, as R, SQL and ArcGIS write it."""

SensorRow = tuple[str, str, str, int, float, float]


class SensorList(NamedTuple):
    city: City
    calibrations: tuple[SensorCalibration, ...]
    columns: Columns
    labels: Labels


def read_sensors(path: Path | str, kinds: Kinds = DEFAULT_KINDS) -> City:
    """Reads a recording's list, in the file's order. Raises `InputError`, naming every wrong row."""
    city = _read(Path(path), kinds, ListFormat(hubs=True), of_site=False).city
    return replace(city, sensor_ids=list(city.sensor_ids))


def read_sensor_list(path: Path, kinds: Kinds = DEFAULT_KINDS, form: ListFormat | None = None) -> SensorList:
    """Reads a site's list, and also checks that each sensor stands near its gateway's others."""
    return _read(path, kinds, form or ListFormat(), of_site=True)


def write_sensors(city: City, path: Path | str, kinds: Kinds = DEFAULT_KINDS) -> None:
    write_rows(Path(path), listed_columns(city), listed_rows(city, kinds))


def listed_columns(city: City) -> list[str]:
    """`COLUMNS` and the traits', less those that no sensor has."""
    own = [name for name in COLUMNS if name != "gateway_id" or pole_gateways(city.gateway_ids)]
    return [*own, *traits.COLUMNS] if city.traits.any() else own


def listed_rows(city: City, kinds: Kinds) -> Iterator[tuple[object, ...]]:
    """Each sensor's cells in `listed_columns`."""
    names = [shown(name) or "" for name in city.gateway_ids]
    rows = zip(
        city.sensor_ids,
        *([map(names.__getitem__, city.gateway.tolist())] if any(names) else []),
        map(city.district_ids.__getitem__, city.district.tolist()),
        (kinds[code].name for code in city.kind.tolist()),
        city.lat.tolist(),
        city.lon.tolist(),
        strict=True,
    )
    if not city.traits.any():
        return rows
    return map(operator.add, rows, (traits.Traits.unpacked(each).cells() for each in city.traits.tolist()))


def not_listed(target: str, name: str, listed: Sequence[str]) -> str:
    """Says that a sensor or gateway is unknown, and why if a spreadsheet took its id for a number."""
    alike = [other for other in listed if other.lstrip("0") == name.lstrip("0")] if name.isdigit() else []
    hint = f", but {alike[0]!r} is; store ids as text, to keep their leading zeros" if alike else ""
    return f"{target} {name!r} is not in sensors.csv{hint}"


def city_of(sensors: list[SensorRow]) -> City:
    ids, gateways, districts, kinds, lat, lon = zip(*sensors, strict=True)
    return grouped(City.from_columns(ids, gateways, districts, np.array(kinds), np.array(lat), np.array(lon)))


def any_kind(label: str, kinds: Kinds) -> KindSpec:
    return kinds.named(_KIND_SPELLINGS.get(label.lower(), label.lower()))


def parse_kind(label: str, kinds: Kinds) -> KindSpec:
    if (spec := any_kind(label, kinds)).derived:
        raise InputError(f"{spec.name} is derived from temperature and humidity, so list sensors of those")
    return spec


def parse_sensor(cells: list[str], kinds: Kinds = DEFAULT_KINDS, hubs: bool = False) -> SensorRow:
    """Checks one sensor, given as text in the order of `COLUMNS`. With `hubs` it needs no gateway."""
    sensor, gateway, district, label, lat_text, lon_text = cells
    check_id("sensor_id", sensor)
    gateway, district, kind = _shared_cells(gateway, district, label, kinds, hubs)
    return sensor, gateway, district, kind, *parse_position(lat_text, lon_text)


@lru_cache(maxsize=1 << 16)
def _shared_cells(gateway: str, district: str, label: str, kinds: Kinds, hubs: bool) -> tuple[str, str, int]:
    """Checks the cells that many rows repeat. The cache checks and stores each combination once."""
    return (
        _parse_id("gateway_id", gateway, hubs),
        _parse_id("district_id", district),
        parse_kind(label, kinds).code,
    )


def _parse_id(column: str, name: str, hubs: bool = False) -> str:
    if hubs and column == "gateway_id" and (not name or name in EMPTY):
        return ""
    check_id(column, name)
    return unicodedata.normalize("NFC", name) if column == "district_id" else name


def check_id(column: str, name: str) -> None:
    if not name:
        raise InputError(f"{column} is empty")
    if len(name.encode()) > ID_BYTES_MAX:
        raise InputError(f"{column} is longer than {ID_BYTES_MAX} bytes")
    if "E+" in name and _ROUNDED.fullmatch(name):
        raise InputError(f"{column} {name!r} is an id that a spreadsheet has rounded; store ids as text")
    if not name.isprintable() and min(name) < " ":
        raise InputError(f"{column} {name!r} holds a line break or another control character")
    if (name[0] == "#" and _FORMULA_ERROR.fullmatch(name)) or (name in _NO_VALUE and column != "sensor_id"):
        raise InputError(f"{column} {name!r} stands for a missing value; fill in the real one")


def _read(path: Path, kinds: Kinds, form: ListFormat, of_site: bool) -> SensorList:
    return _by_columns(path, kinds, form, of_site) or _by_rows(path, kinds, form, of_site)


def _by_columns(path: Path, kinds: Kinds, form: ListFormat, of_site: bool) -> SensorList | None:
    if is_geojson(path) or form.labels:
        return None
    header = read_header(path, form.known_names(), form.encoding, enough=len(COLUMNS) - form.hubs)
    columns = choose_columns(path, header.written, form, of_site)

    def parse_kinds(cell: str) -> list[int]:
        return [parse_kind(name, kinds).code for name in kind_names(cell)]

    parse_id = partial(_parse_id, hubs=form.hubs)
    found = read_plain_list(path, header, columns, parse_id, parse_kinds, locator(form.boundaries))
    if found is None or not len(found[0]) or any(_problems(city := grouped(found[0]), of_site)):
        return None
    return SensorList(city, (), found[1], Labels())


def _problems(city: City, of_site: bool) -> Iterator[tuple[int, str]]:
    """The mistakes that only the whole list shows, each with its sensor's index."""
    yield from list_problems(city)
    yield from misplaced(city) if of_site else ()


def list_problems(city: City) -> Iterator[tuple[int, str]]:
    """Those of `_problems` that do not go by positions."""
    yield from _crowded(city)
    yield from misspelled(city)
    yield from without_members(city)


def _by_rows(path: Path, kinds: Kinds, form: ListFormat, of_site: bool) -> SensorList:
    mistakes = Mistakes(path, "feature" if is_geojson(path) else "row")
    columns, cells_by_row = (_features if is_geojson(path) else _rows)(path, form, mistakes, of_site)
    if form.boundaries:
        cells_by_row = with_districts(cells_by_row, form.boundaries, mistakes)
    sensors: dict[tuple[str, int], tuple[int, SensorRow]] = {}
    dated: dict[tuple[str, int, float], tuple[int, SensorCalibration]] = {}
    calibrated: list[Row] = []
    labelled: dict[int, list[str]] = {}
    stated: dict[tuple[str, int], list[tuple[int, Cells]]] = {}
    for row, cells in _for_each_kind(map(_with_blanks, cells_by_row), mistakes):
        try:
            if columns.labels:
                labelled[row] = _take_labels(cells, list(columns.labels))
            sensor = parse_sensor(cells[: len(COLUMNS)], kinds, form.hubs)
            key = sensor[0], sensor[3]
            if any(cells[_TRAITS]):
                stated.setdefault(key, []).append((row, tuple(cells[_TRAITS])))
            del cells[_TRAITS]
            first_row, first = sensors.setdefault(key, (row, sensor))
            if first_row != row or any(cells[len(COLUMNS) :]):
                calibrated.append((row, cells))
                calibration = parse_calibration(*key, cells[len(COLUMNS) :], kinds)
                taken = dated.setdefault((*key, calibration.from_s), (row, calibration))[0]
                if taken != row or sensor != first or (first_row != row and not any(cells[len(COLUMNS) :])):
                    raise InputError(f"sensor_id {key[0]!r} is already on {mistakes.unit} {first_row}")
        except InputError as error:
            mistakes.add(row, error)
    if of_site and calibrated and (unclear := decimal_marks(calibrated).unclear()):
        mistakes.add(*unclear)
    if not sensors:
        mistakes.raise_any()
        raise InputError(f"{path} lists no sensors")
    rows, listed = map(list, zip(*sensors.values(), strict=True))
    parser = TraitsParser({cells for own in stated.values() for _, cells in own})
    city = replace(city_of(listed), traits=_traits_of(sensors, stated, parser, mistakes))
    for place, problem in _problems(city, of_site):
        mistakes.add(rows[place], problem)
    mistakes.raise_any()
    labels = Labels.of(city, list(columns.labels), map(labelled.__getitem__, rows))
    return SensorList(
        city, _in_force([each for _, each in dated.values()]), columns.with_traits(parser.is_used), labels
    )


def _traits_of(
    keys: Collection[tuple[str, int]],
    stated: dict[tuple[str, int], list[tuple[int, Cells]]],
    parser: TraitsParser,
    mistakes: Mistakes,
) -> Ints:
    """`stated` has the rows that state any. A sensor has several if it has several calibrations."""
    packed = np.zeros(len(keys), np.uint32)
    for place, key in enumerate(keys if stated else ()):
        for number, (row, cells) in enumerate(stated.get(key, ())):
            try:
                if number and packed[place] != parser.packed(cells):
                    raise InputError(
                        f"the rows of {key[0]!r} differ in role, reading_period_s or reading_type"
                    )
                packed[place] = parser.packed(cells)
            except InputError as error:
                mistakes.add(row, error)
    return packed


def _take_labels(cells: list[str], names: Sequence[str]) -> list[str]:
    """Takes the labels' values off the end of a row."""
    values = cells[-len(names) :]
    del cells[-len(names) :]
    for name, value in zip(names, values, strict=True):
        check_label(name, value)
    return values


def _with_blanks(row: Row) -> Row:
    """Empties the calibrations and traits that only say that there is none."""
    if not EMPTY.isdisjoint(cells := row[1]):
        cells[_OPTIONAL] = ["" if cell in EMPTY else cell for cell in cells[_OPTIONAL]]
    return row


def _for_each_kind(rows: Iterator[Row], mistakes: Mistakes) -> Iterator[Row]:
    """Repeats a row that names several kinds, such as `PM2.5; temperature`, for each of them."""
    for row, cells in rows:
        if (names := kind_names(cells[_KIND])) == [cells[_KIND]]:
            yield row, cells
        elif len(names) > 1 and any(cells[len(COLUMNS) + CALIBRATION.index(n)] for n in TERMS):
            mistakes.add(row, "a calibration is for one kind; give each kind its own row")
        else:
            yield from ((row, [*cells[:_KIND], name, *cells[_KIND + 1 :]]) for name in names)


@lru_cache
def kind_names(cell: str) -> list[str]:
    return [name for each in _KIND_SEPARATOR.split(cell) if (name := each.strip())] or [cell]


def decimal_marks(listed: list[Row]) -> DecimalMarks:
    """Tells whether the mark in a gain or an offset such as 1.250 may separate thousands."""
    marks, rows = DecimalMarks(), np.array([row for row, _ in listed])
    for name in ("lat", "lon", *TERMS):
        at = (*COLUMNS, *CALIBRATION).index(name)
        marks.note(
            name, pa.array([cells[at] for _, cells in listed], pa.string()), rows, degrees=name in COLUMNS
        )
    return marks


def parse_calibration(sensor: str, kind: int, cells: list[str], kinds: Kinds) -> SensorCalibration:
    gain_text, offset_text, humidity_text, since, swapped = cells
    gain, offset = parse_number("gain", gain_text or "1"), parse_number("offset", offset_text or "0")
    if gain != 1 and kinds[kind].has_leq:
        raise InputError(f"{kinds[kind].name} is in decibels, so it takes an offset but no gain")
    humidity_gain = parse_number("calibration_humidity", humidity_text or "0")
    if humidity_gain and (kinds[kind].has_leq or kind == HUMIDITY):
        raise InputError(
            f"{kinds[kind].name} cannot be corrected for humidity; leave calibration_humidity empty"
        )
    from_s, swapped_s = (parse_lone_time_s(text) if text else 0.0 for text in (since, swapped))
    return SensorCalibration(sensor, kind, from_s, gain, offset, swapped_s, humidity_gain)


def _in_force(calibrations: list[SensorCalibration]) -> tuple[SensorCalibration, ...]:
    """The calibrations, without those of sensors that are said never to have had one.

    A gain of 1 and an offset of 0 with a date may end a calibration that an earlier list gave.
    """
    corrected = {
        (each.sensor, each.kind)
        for each in calibrations
        if each != SensorCalibration(each.sensor, each.kind, 0)
    }
    return tuple(sorted(each for each in calibrations if (each.sensor, each.kind) in corrected))


def _rows(path: Path, form: ListFormat, mistakes: Mistakes, of_site: bool) -> tuple[Columns, Iterator[Row]]:
    """The columns, and each row's cells in `ALL_COLUMNS` and the labels."""
    header = read_header(path, form.known_names(), form.encoding, enough=len(form.required()))
    columns = choose_columns(path, header.written, form, of_site)
    return columns, read_rows(path, [*columns.chosen, *columns.labels.values()], mistakes, header)


def _features(
    path: Path, form: ListFormat, mistakes: Mistakes, of_site: bool
) -> tuple[Columns, Iterator[Row]]:
    features = read_points(path, form.encoding, mistakes)
    if not features:
        return Columns([], []), iter(())
    names = list(dict.fromkeys(name for _, cells in features for name in cells))
    columns = choose_columns(path, names, form, of_site)
    by_name = ((number, {column_name(k): v for k, v in cells.items()}) for number, cells in features)
    wanted = [*columns.chosen, *columns.labels.values()]
    return columns, ((number, [cells.get(n or "", "") for n in wanted]) for number, cells in by_name)


def _crowded(city: City) -> Iterator[tuple[int, str]]:
    for gateway in np.flatnonzero(np.bincount(city.gateway) > SENSORS_MAX).tolist():
        name, place = city.gateway_ids[gateway], np.flatnonzero(city.gateway == gateway)[SENSORS_MAX]
        if name:  # Devices that have yet to be grouped have none.
            yield int(place), f"gateway {name!r} has more than {SENSORS_MAX} sensors, which is the limit"


def misspelled(city: City) -> Iterator[tuple[int, str]]:
    """Gateways and districts that differ from a commoner one only in case, spacing, form or a full stop."""
    for column, ids, of_sensor in (
        ("gateway_id", city.gateway_ids, city.gateway),
        ("district_id", city.district_ids, city.district),
    ):
        alike: defaultdict[str, Counter[int]] = defaultdict(Counter)
        for number, (name, uses) in enumerate(zip(ids, np.bincount(of_sensor).tolist(), strict=True)):
            alike[" ".join(unicodedata.normalize("NFKC", name).casefold().rstrip(".").split())][number] = uses
        for (usual, _), *others in (spellings.most_common() for spellings in alike.values()):
            for other, _ in others:
                look_alike = len({unicodedata.normalize("NFC", ids[at]) for at in (other, usual)}) == 1
                ours, theirs = map(ascii if look_alike else repr, (ids[other], ids[usual]))
                problem = f"{column} {ours} is written {theirs} elsewhere; use one spelling"
                yield from ((place, problem) for place in np.flatnonzero(of_sensor == other).tolist())
