"""Reads one of a publisher's files, by the columns and units that it uses."""

import re
import unicodedata
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow.compute as pc

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.hints.headings import (
    UnitColumn,
    is_value_name,
    may_name_quantities,
    stands_for,
    unit_column,
    unit_in_name,
    words_of,
)
from vicinal.core.hints.signs import SYSTEMS, coded_system, has_factor
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kind
from vicinal.core.quantities.units import SAME, conversion_of, fits, is_by_volume
from vicinal.recording.clues import Clues
from vicinal.recording.file_times import FileTimes, TimeOptions
from vicinal.recording.quantities import Quantities
from vicinal.recording.rows import Readings
from vicinal.recording.sensors import SensorRow, parse_sensor
from vicinal.recording.tables.batches import NO_TIME, TableBatch, header_of, notes_of, read_batches
from vicinal.recording.tables.table import column_name
from vicinal.recording.unit_rows import UnitRows

DEFAULT_DISTRICT = "city"
MOVE_DEGREES_MAX = 0.002
CELSIUS_USUAL_MAX = 50.0


@dataclass(frozen=True)
class Dialect:
    """Where a publisher keeps each fact. Plain strings name columns."""

    values: dict[int, str]
    times: TimeOptions = field(default_factory=TimeOptions)
    ids: Sequence[str] = ("sensor_id",)  # their cells are joined with hyphens
    lat: str = "lat"
    lon: str = "lon"
    gateway: str | None = None
    district: str | None = None
    id_in_name: re.Pattern[str] | None = None
    hubs: bool = False  # whether a device that names no gateway has none
    position: tuple[str, str] | None = None  # of the only device
    positions: dict[str, tuple[str, str]] = field(default_factory=dict)  # by device
    units: dict[int, str] = field(default_factory=dict)  # by kind
    decimal_comma: bool = False
    shift_s: float = 0.0
    where: dict[str, set[str]] = field(default_factory=dict)  # a row must have one of each column's cells


class SourceFile:
    """One file, and which of the dialect's columns it has."""

    def __init__(self, path: Path, dialect: Dialect, quantities: Quantities) -> None:
        self.path, self.dialect = path, dialect
        times, ids = dialect.times.columns, [*map(column_name, dialect.ids)]
        names = (header := header_of(path, [*times, *ids, *dialect.values.values()])).names
        self.values = {kind: name for kind, name in dialect.values.items() if column_name(name) in names}
        self.device = self._device_in_name(dialect.id_in_name) if dialect.id_in_name else None
        has_places = {column_name(dialect.lat), column_name(dialect.lon)} <= set(names)
        self.placed = not dialect.position and (has_places or not dialect.positions)
        self.left_out = 0
        """The rows that --where did not take, in the last pass."""
        self._quantities, values = quantities, [*map(column_name, self.values.values())]
        says_kind = len(set(values)) == len(values) and all(
            stands_for(DEFAULT_KINDS[kind].name, name) for kind, name in self.values.items()
        )
        self._quantity_columns = [
            name
            for name in names
            if may_name_quantities(name) and not says_kind and name not in (*values, *ids)
        ]
        self._id_columns = [
            name
            for name in dict.fromkeys(names)
            if (name in ids or words_of(name)[-1:] == ["id"]) and names.count(name) == 1
            if all(map(is_value_name, values)) and name not in self._quantity_columns
        ]
        """As in Home Assistant's history, an id may be all that says what a row measures."""
        named = [*ids, *map(column_name, filter(None, [dialect.gateway, dialect.district]))]
        self._names = names
        self._unit_columns = {
            kind: found
            for kind, name in self.values.items()
            if (found := _unit_column(names, column_name(name), named, kind))
        }
        self.assumed: set[int] = set()
        """The kinds that have a reading whose unit neither the file nor an option gives."""
        self.converted: set[tuple[str, str, str]] = set()
        """Each kind whose readings were converted, with the file's unit and the kind's."""
        place = "name it with --lat and --lon, or give --position or --positions"
        needed = [
            *((name, "name it with --time") for name in times),
            *((name, "name it with --id, or use --id-in-name") for name in dialect.ids if not self.device),
            (None if self.values else next(iter(dialect.values.values())), "name one that it has"),
            *((name, place) for name in (dialect.lat, dialect.lon) if self.placed),
            (dialect.gateway, "correct --gateway"),
            (dialect.district, "correct --district"),
            *((name, "correct --where") for name in dialect.where),
        ]
        for name, remedy in needed:
            if name is not None and column_name(name) not in names:
                raise InputError(
                    f"{path} has no column {name!r}: {remedy}. Its columns are {', '.join(names)}"
                )
        self.columns = [name for name, _ in needed if name is not None] + [
            *self.values.values(),
            *self._quantity_columns,
            *self._id_columns,
        ]
        self._unit_rows = rows = UnitRows(path, header)
        self._usual = {
            code: unit_in_name(DEFAULT_KINDS[code], column_name(name))
            or rows.in_row(DEFAULT_KINDS[code], column_name(name))
            for code, name in self.values.items()
        }
        """By kind, the unit that the file states for the whole column."""
        for code in [code for code, unit in self._usual.items() if not (unit or code in self._unit_columns)]:
            kind = DEFAULT_KINDS[code]
            unit = rows.in_title(kind, column_name(self.values[code]))
            if not (fits(kind, unit) and conversion_of(kind, unit) == SAME):  # Or it is just as assumed.
                self._usual[code] = unit
        titles = [row for n, row in rows.around.items() if n < header.lines or n in rows.numbers]
        self._clues = Clues(
            path,
            header,
            titles if header.separator else notes_of(path),
            [DEFAULT_KINDS[code] for code in self.values],
            [*map(column_name, times)],
            {column_name(name): code for code, name in self.values.items()},
            [*named, column_name(dialect.lat), column_name(dialect.lon)],
        )
        self.times = FileTimes(path, header, rows.cells, dialect.times, self._clues)

    def _batches(self, whole: bool = False) -> Iterator[TableBatch]:
        units = {f"unit of {kind}": each.position for kind, each in self._unit_columns.items()}
        units |= {f"rival {at}": at for each in self._unit_columns.values() for at in each.rivals}
        self.left_out = 0
        is_first = True
        for batch in read_batches(self.path, self.columns, placed=units, whole=whole):
            if batch.leading and self._unit_rows.numbers:
                batch = batch.only(~np.isin(batch.rows, self._unit_rows.numbers))
            rows = len(batch.rows)
            for name, wanted in self.dialect.where.items():
                texts, which = batch.distinct(name)
                batch = batch.only(np.array([text in wanted for text in texts.to_pylist()], bool)[which])
            self.left_out += rows - len(batch.rows)
            if len(batch.rows):
                yield replace(batch, leading=is_first)
                is_first = False

    def _converted(self, batch: TableBatch, code: int) -> Floats:
        """A kind's readings in its own unit, from that in the row, the column's name or the options."""
        kind, name, column = DEFAULT_KINDS[code], self.values[code], self._unit_columns.get(code)
        value = np.where(self._own_rows(batch, code), batch.numbers(name), np.nan)
        units = [usual := self._usual[code]]
        which: Ints = np.zeros(len(value), np.intp)
        if column:
            texts, which = batch.distinct(f"unit of {code}")
            heading = self._names[column.position]
            units = [SYSTEMS.get(coded_system(heading, text) or "", text) for text in texts.to_pylist()]
            units = [unit if self._is_meant_for(code, unit) else usual for unit in units]
            for rival in column.rivals:
                others, theirs = batch.distinct(f"rival {rival}")
                differs = np.array(texts.to_pylist())[which] != np.array(others.to_pylist())[theirs]
                if (differs := differs & np.isfinite(value)).any():
                    problem = f"{name!r} has two columns of units; call its own {f'{name}_unit'!r}"
                    raise batch.mistake(int(differs.argmax()), problem)
        stated = self.dialect.units.get(code)
        table = np.tile(by_option := conversion_of(kind, stated or ""), (len(units), 1))
        for at in np.flatnonzero(np.bincount(which, np.isfinite(value))).tolist():
            if has_factor(name) and not stated:
                self.assumed.add(code)
            if not (unit := units[at] or stated):
                self.assumed.add(code)
                continue
            row = int(np.argmax(which == at))
            try:
                found = conversion_of(kind, unit)
            except InputError as error:
                source = self._names[column.position] if column and unit != usual else name
                remedy = f"choose rows with --where, or rename the column {source!r} if it is wrong"
                raise batch.mistake(row, f"{error}; {remedy}") from None
            if usual and not (fits(kind, usual) and found == conversion_of(kind, usual)):
                raise batch.mistake(row, f"its unit is {unit!r}, but the heading {name!r} says {usual!r}")
            if stated is not None and found != by_option:
                raise batch.mistake(row, f"the file gives the unit {unit!r}; drop {_unit_options(code)}")
            if found != SAME:
                self.converted.add((kind.name, unit, kind.unit))
            table[at] = found
        return np.asarray(value * table[which, 0] + table[which, 1])

    def _is_meant_for(self, code: int, unit: str) -> bool:
        """A column of units that several kinds share speaks of those that it fits, if it fits any."""
        column = self._unit_columns[code]
        sharing = [kind for kind, each in self._unit_columns.items() if each == column]
        fitting = [kind for kind in sharing if fits(DEFAULT_KINDS[kind], unit)]
        return code in fitting or (bool(unit) and not fitting and (column.sure or is_by_volume(unit)))

    def _own_rows(self, batch: TableBatch, code: int) -> Bools:
        """All, unless the file has a row for each quantity."""
        name, units = self.values[code], f"unit of {code}" if code in self._unit_columns else ""
        rivals = [
            DEFAULT_KINDS[k] for k, each in self.values.items() if column_name(each) == column_name(name)
        ]
        columns = self._quantity_columns
        return self._quantities.rows_of(batch, DEFAULT_KINDS[code], rivals, columns, units, self._id_columns)

    def find_sensors(self, found: dict[tuple[str, int], SensorRow]) -> None:
        """Adds each device and kind that has a number in this file."""
        temperatures = too_hot = 0
        for batch in self._batches(whole=True):
            self._clues.note(batch)
            devices, which = self._devices(batch)
            axes = (self.dialect.lat, self.dialect.lon) if self.placed else ()
            place = [batch.numbers(name, degrees=True) for name in axes]
            located = np.isfinite(sum(place, np.zeros(len(which))))
            for kind in self.values:
                value = self._converted(batch, kind)
                if kind == Kind.TEMPERATURE:
                    temperatures += int(np.isfinite(value).sum())
                    too_hot += int((value > CELSIUS_USUAL_MAX).sum())
                rows = np.flatnonzero(np.isfinite(value))
                rows = rows[np.argsort(~located[rows], kind="stable")]
                known = np.full((len(devices), 2), np.nan)
                for row in rows[np.unique(which[rows], return_index=True)[1]].tolist():
                    key = devices[which[row]], kind
                    if key not in found:
                        found[key] = self._sensor(batch, row, *key)
                    if key[0] not in self.dialect.positions:
                        known[which[row]] = found[key][4:]
                if self.dialect.district:
                    homes = {i: found[devices[i], kind][2] for i in np.unique(which[rows]).tolist()}
                    self._refuse_other_districts(batch, self.dialect.district, rows, which, homes)
                if place:
                    self._refuse_moves(
                        batch, np.abs((np.column_stack(place) - known[which] + 180) % 360 - 180)
                    )
        self._refuse_doubts()
        if Kind.TEMPERATURE not in self.dialect.units and too_hot > temperatures / 2:
            raise InputError(
                f"most temperatures in {self.path} are over {CELSIUS_USUAL_MAX:g}; "
                "say which they are with --fahrenheit or --celsius, or --unit temperature=K"
            )

    def _refuse_doubts(self) -> None:
        if (packed := self._clues.packed()) and not self.dialect.decimal_comma:
            raise InputError(
                f"{self.path} {packed}; give each its own column, or if the comma is a decimal mark, "
                "give --decimal-comma"
            )
        if half := self._clues.half_day():
            columns = " ".join(f"--time {name!r}" for name in (*self.dialect.times.columns, half))
            raise InputError(
                f"{self.path}: {half!r} says AM or PM beside hours up to 12; give {columns}, "
                "and a --time-format such as '%Y-%m-%d %I:%M %p'"
            )
        for code in sorted(self.assumed & self._clues.units.keys()):
            kind = DEFAULT_KINDS[code]
            raise InputError(
                f"{self.path}: by {self._clues.units[code]}, {self.values[code]!r} may or may not be in "
                f"{kind.unit}; give its unit with {_unit_options(code)}"
            )

    def readings(self, index: dict[tuple[str, int], int]) -> Iterator[tuple[Readings, int]]:
        """Possible readings, and how many cells they came from."""
        for batch in self._batches():
            devices, which = self._devices(batch)
            time_us = self.times.read_us(batch)
            timed = time_us != NO_TIME
            time_us = time_us + round(self.dialect.shift_s * 1e6)
            for kind in self.values:
                value = self._converted(batch, kind)
                low, high = DEFAULT_KINDS.of(kind)
                keep = (low <= value) & (value <= high) & timed
                sensor = np.array([index.get((device, kind), -1) for device in devices])[which]
                cells = int((timed & self._own_rows(batch, kind)).sum())
                yield Readings(time_us[keep], sensor[keep], value[keep].astype(np.float32)), cells

    def _device_in_name(self, pattern: re.Pattern[str]) -> str:
        match = pattern.search(self.path.name)
        if not match or not (device := match[1] if pattern.groups else match[0]):
            raise InputError(f"--id-in-name {pattern.pattern} finds nothing in {self.path.name!r}")
        return device

    def _devices(self, batch: TableBatch) -> tuple[list[str], Ints]:
        if self.device:
            return [self.device], np.zeros(len(batch.rows), np.intp)
        first, *others = self.dialect.ids
        if others:
            joined = pc.binary_join_element_wise(*map(batch.filled_texts, self.dialect.ids), "-")
            batch = replace(batch, columns={first: joined})
        names, which = batch.distinct(first)
        return names.to_pylist(), which

    def _sensor(self, batch: TableBatch, row: int, device: str, kind: int) -> SensorRow:
        dialect, cell = self.dialect, partial(_cell, batch, row)
        position = (cell(dialect.lat), cell(dialect.lon)) if self.placed else dialect.position
        try:
            if (position := dialect.positions.get(device, position)) is None:
                raise InputError("it is not in the --positions file")
            gateway = cell(dialect.gateway) if dialect.gateway else "" if dialect.hubs else device
            district = cell(dialect.district) if dialect.district else DEFAULT_DISTRICT
            return parse_sensor(
                [device, gateway, district, DEFAULT_KINDS[kind].name, *position], hubs=dialect.hubs
            )
        except InputError as error:
            raise batch.mistake(row, f"sensor {device!r}: {error}") from None

    @staticmethod
    def _refuse_other_districts(
        batch: TableBatch, column: str, rows: Ints, which: Ints, homes: dict[int, str]
    ) -> None:
        """`homes` has each device's district, by its number in `which`. An empty cell says nothing."""
        names, named = batch.distinct(column)
        pairs = which * np.int64(len(names)) + named
        for row in rows[np.unique(pairs[rows], return_index=True)[1]].tolist():
            here, home = _cell(batch, row, column).strip(), homes[which[row]].strip()
            if here and unicodedata.normalize("NFC", here) != home:
                remedy = "give it one district, or an id for each"
                raise batch.mistake(row, f"this sensor is in {here!r} here, and also in {home!r}; {remedy}")

    @staticmethod
    def _refuse_moves(batch: TableBatch, offset_degrees: Floats) -> None:
        moved = (offset_degrees > MOVE_DEGREES_MAX).any(axis=1)
        if moved.any():
            remedy = "give each place its own id, or fix one with --positions"
            raise batch.mistake(int(moved.argmax()), f"this sensor was somewhere else before; {remedy}")


def _unit_column(names: Sequence[str], values: str, taken: Sequence[str], code: int) -> UnitColumn | None:
    """A system of units, such as WeeWX's, gives only that of temperature."""
    systems = [at for at, name in enumerate(names) if coded_system(name, 1)]
    found = unit_column(names, values, [*taken, *(names[at] for at in systems)], DEFAULT_KINDS[code].name)
    return found or (UnitColumn(systems[0], sure=True) if systems and code == Kind.TEMPERATURE else None)


def _unit_options(code: int) -> str:
    return (
        "--fahrenheit or --celsius" if code == Kind.TEMPERATURE else f"--unit {DEFAULT_KINDS[code].name}=UNIT"
    )


def _cell(batch: TableBatch, row: int, name: str) -> str:
    value = batch.columns[name][row].as_py()
    return "" if value is None else str(value)
