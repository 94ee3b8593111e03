"""Reads one of a publisher's files, by the columns and units that it uses."""

import re
import unicodedata
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import UTC, timezone, tzinfo
from functools import partial
from pathlib import Path

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.headings import may_name_quantities, stands_for, unit_column, unit_in_name
from vicinal.core.kinds import DEFAULT_KINDS, Kind
from vicinal.core.stated_zone import hint_of_zone, zone_in
from vicinal.core.units import SAME, conversion_of, fits, is_by_volume
from vicinal.recording.quantities import Quantities
from vicinal.recording.rows import Readings
from vicinal.recording.sensors import SensorRow, parse_sensor
from vicinal.recording.tables.batches import NO_TIME, TableBatch, header_of, read_batches
from vicinal.recording.tables.table import column_name
from vicinal.recording.unit_rows import UnitRows

DEFAULT_DISTRICT = "city"
MOVE_DEGREES_MAX = 0.002
CELSIUS_USUAL_MAX = 50.0


@dataclass(frozen=True)
class Dialect:
    """Where a publisher keeps each fact. Plain strings name columns."""

    values: dict[int, str]
    time: str = "time"
    id: str = "sensor_id"
    lat: str = "lat"
    lon: str = "lon"
    gateway: str | None = None
    district: str | None = None
    id_in_name: re.Pattern[str] | None = None
    position: tuple[str, str] | None = None  # of the only device
    positions: dict[str, tuple[str, str]] = field(default_factory=dict)  # by device
    fahrenheit: bool | None = None
    zone: tzinfo | None = None
    time_pattern: str | None = None
    shift_s: float = 0.0
    where: dict[str, set[str]] = field(default_factory=dict)  # a row must have one of each column's cells


class SourceFile:
    """One file, and which of the dialect's columns it has."""

    def __init__(self, path: Path, dialect: Dialect, quantities: Quantities) -> None:
        self.path, self.dialect = path, dialect
        names = (header := header_of(path, [dialect.time, dialect.id, *dialect.values.values()])).names
        self.values = {kind: name for kind, name in dialect.values.items() if column_name(name) in names}
        self.device = self._device_in_name(dialect.id_in_name) if dialect.id_in_name else None
        has_places = {column_name(dialect.lat), column_name(dialect.lon)} <= set(names)
        self.placed = not dialect.position and (has_places or not dialect.positions)
        self.unclear: set[str] = set()
        self.left_out = 0
        """The rows that --where did not take, in the last pass."""
        self._quantities, values = quantities, [*map(column_name, self.values.values())]
        says_kind = len(set(values)) == len(values) and all(
            stands_for(DEFAULT_KINDS[kind].name, name) for kind, name in self.values.items()
        )
        self._quantity_columns = [
            name
            for name in names
            if may_name_quantities(name) and not says_kind and name not in (*values, column_name(dialect.id))
        ]
        named = [*map(column_name, filter(None, [dialect.id, dialect.gateway, dialect.district]))]
        self._names = names
        self._unit_columns = {
            kind: found
            for kind, name in self.values.items()
            if (found := unit_column(names, column_name(name), named, DEFAULT_KINDS[kind].name))
        }
        self.converted: set[tuple[str, str, str]] = set()
        """Each kind whose readings were converted, with the file's unit and the kind's."""
        place = "name it with --lat and --lon, or give --position or --positions"
        needed = [
            (dialect.time, "name it with --time"),
            (None if self.device else dialect.id, "name it with --id, or use --id-in-name"),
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
        ]
        self._unit_rows = rows = UnitRows(path, header)
        self._usual = {
            code: unit_in_name(DEFAULT_KINDS[code], column_name(name))
            or rows.in_row(DEFAULT_KINDS[code], column_name(name))
            or ("" if code in self._unit_columns else rows.in_title(DEFAULT_KINDS[code], column_name(name)))
            for code, name in self.values.items()
        }
        """By kind, the unit that the file states for the whole column."""
        time = header.written[header.position(path, dialect.time)] if header.written else dialect.time
        self._time_heading = f"{time} {rows.cells.get(column_name(dialect.time), '')}".strip()
        self._zone = zone_in(time) or zone_in(self._time_heading)

    def _batches(self) -> Iterator[TableBatch]:
        units = {f"unit of {kind}": each.position for kind, each in self._unit_columns.items()}
        units |= {f"rival {at}": at for each in self._unit_columns.values() for at in each.rivals}
        self.left_out = 0
        for batch in read_batches(self.path, self.columns, placed=units):
            if batch.leading and self._unit_rows.numbers:
                batch = batch.only(~np.isin(batch.rows, self._unit_rows.numbers))
            rows = len(batch.rows)
            for name, wanted in self.dialect.where.items():
                texts, which = batch.distinct(name)
                batch = batch.only(np.array([text in wanted for text in texts.to_pylist()], bool)[which])
            self.left_out += rows - len(batch.rows)
            if len(batch.rows):
                yield batch

    def _converted(self, batch: TableBatch, code: int) -> Floats:
        """A kind's readings in its own unit, from that in the row, the column's name or the options."""
        kind, name, column = DEFAULT_KINDS[code], self.values[code], self._unit_columns.get(code)
        value, units = self._own_numbers(batch, code), [usual := self._usual[code]]
        which: Ints = np.zeros(len(value), np.intp)
        if column:
            texts, which = batch.distinct(f"unit of {code}")
            units = [text if self._is_meant_for(code, text) else usual for text in texts.to_pylist()]
            for rival in column.rivals:
                others, theirs = batch.distinct(f"rival {rival}")
                differs = np.array(texts.to_pylist())[which] != np.array(others.to_pylist())[theirs]
                if (differs := differs & np.isfinite(value)).any():
                    problem = f"{name!r} has two columns of units; call its own {f'{name}_unit'!r}"
                    raise batch.mistake(int(differs.argmax()), problem)
        stated = self.dialect.fahrenheit if code == Kind.TEMPERATURE else None
        table = np.tile(by_option := conversion_of(kind, "°F" if stated else ""), (len(units), 1))
        for at in np.flatnonzero(np.bincount(which, np.isfinite(value))).tolist():
            if not (unit := units[at]):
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
                raise batch.mistake(row, f"the file gives the unit {unit!r}; drop --fahrenheit or --celsius")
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

    def _own_numbers(self, batch: TableBatch, code: int) -> Floats:
        """NaN in the rows of other kinds, where a file has a row for each quantity."""
        name, units = self.values[code], f"unit of {code}" * (code in self._unit_columns)
        rivals = [
            DEFAULT_KINDS[k] for k, each in self.values.items() if column_name(each) == column_name(name)
        ]
        own = self._quantities.rows_of(batch, DEFAULT_KINDS[code], rivals, self._quantity_columns, units)
        return np.where(own, batch.numbers(name), np.nan)

    def find_sensors(self, found: dict[tuple[str, int], SensorRow]) -> None:
        """Adds each device and kind that has a number in this file."""
        temperatures = too_hot = 0
        for batch in self._batches():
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
        if self.dialect.fahrenheit is None and too_hot > temperatures / 2:
            raise InputError(
                f"most temperatures in {self.path} are over {CELSIUS_USUAL_MAX:g}; "
                "say which they are with --fahrenheit or --celsius"
            )

    def readings(self, index: dict[tuple[str, int], int]) -> Iterator[tuple[Readings, int]]:
        """Possible readings, and how many cells they came from."""
        dialect = self.dialect
        for batch in self._batches():
            devices, which = self._devices(batch)
            time_us = self._times_us(batch)
            timed = time_us != NO_TIME
            time_us = time_us + round(dialect.shift_s * 1e6)
            for kind in self.values:
                value = self._converted(batch, kind)
                low, high = DEFAULT_KINDS.of(kind)
                keep = (low <= value) & (value <= high) & timed
                sensor = np.array([index.get((device, kind), -1) for device in devices])[which]
                yield Readings(time_us[keep], sensor[keep], value[keep].astype(np.float32)), int(timed.sum())

    def _times_us(self, batch: TableBatch) -> Ints:
        """Those with no offset go by their heading or the option, which must not disagree."""
        dialect = self.dialect

        def read(zone: tzinfo) -> Ints:
            try:
                return batch.times_us(dialect.time, zone, dialect.time_pattern, self.unclear)
            except InputError as error:
                remedy = "--time-format and --timezone describe a file's times; the format %s is Unix time"
                raise InputError(f"{error}. {remedy}") from None

        def refuse_unless_same(zone: tzinfo, problem: str) -> None:
            if (differs := read(zone) != time_us).any():
                raise batch.mistake(int(differs.argmax()), f"its time has no offset, and {problem}")

        time_us = read(self._zone or dialect.zone or UTC)
        if self._zone and dialect.zone:
            refuse_unless_same(dialect.zone, f"its heading says {self._zone}; drop --timezone, or rename it")
        elif not (self._zone or dialect.zone) and (
            hint := hint_of_zone(self._names, column_name(self._time_heading))
        ):
            refuse_unless_same(timezone.max, f"by the column {hint!r} it may be local; give --timezone")
        return time_us

    def _device_in_name(self, pattern: re.Pattern[str]) -> str:
        match = pattern.search(self.path.name)
        if not match or not (device := match[1] if pattern.groups else match[0]):
            raise InputError(f"--id-in-name {pattern.pattern} finds nothing in {self.path.name!r}")
        return device

    def _devices(self, batch: TableBatch) -> tuple[list[str], Ints]:
        if self.device:
            return [self.device], np.zeros(len(batch.rows), np.intp)
        names, which = batch.distinct(self.dialect.id)
        return names.to_pylist(), which

    def _sensor(self, batch: TableBatch, row: int, device: str, kind: int) -> SensorRow:
        dialect, cell = self.dialect, partial(_cell, batch, row)
        position = (cell(dialect.lat), cell(dialect.lon)) if self.placed else dialect.position
        try:
            if (position := dialect.positions.get(device, position)) is None:
                raise InputError("it is not in the --positions file")
            gateway = cell(dialect.gateway) if dialect.gateway else device
            district = cell(dialect.district) if dialect.district else DEFAULT_DISTRICT
            return parse_sensor([device, gateway, district, DEFAULT_KINDS[kind].name, *position])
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


def _cell(batch: TableBatch, row: int, name: str) -> str:
    value = batch.columns[name][row].as_py()
    return "" if value is None else str(value)
