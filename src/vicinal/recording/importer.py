"""Turns a publisher's files of readings into a recording."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.quantities.units import is_by_volume
from vicinal.core.sensors.city import City
from vicinal.core.sensors.roster import SENSORS_MAX
from vicinal.recording.conflicts import Conflicts, drop_conflicts, find_conflicts
from vicinal.recording.dialect import (
    Dialect,
    SourceFile,
)
from vicinal.recording.folder import ORIGIN
from vicinal.recording.quantities import Quantities
from vicinal.recording.rows import Readings
from vicinal.recording.sensors import SensorRow, city_of, misspelled, write_sensors
from vicinal.recording.tables.table import Mistakes, read_rows
from vicinal.recording.writer import RowWriter, new_recording

CONFLICTING_SHARE_MAX = 0.01
PERIODS_S = (
    1,
    2,
    5,
    10,
    15,
    20,
    30,
    60,
    120,
    150,
    180,
    300,
    600,
    900,
    1200,
    1800,
    3600,
    7200,
    10_800,
    14_400,
    21_600,
    28_800,
    43_200,
    86_400,
)


class Imported(NamedTuple):
    city: City
    readings: int
    missing: int  # cells that were empty, not numbers, or impossible
    period_s: int | None  # the shortest round period that is no shorter than the usual gap
    notices: list[str]  # what was assumed, converted or left out


def read_positions(path: Path) -> dict[str, tuple[str, str]]:
    mistakes = Mistakes(path)
    positions: dict[str, tuple[str, str]] = {}
    for row, (device, lat, lon) in read_rows(path, ("sensor_id", "lat", "lon"), mistakes):
        if positions.setdefault(device, (lat, lon)) != (lat, lon):
            mistakes.add(row, f"sensor_id {device!r} already has another position")
    mistakes.raise_any()
    return positions


def import_files(
    files: Sequence[Path], dialect: Dialect, path: Path, on_pass: Callable[[], None] = lambda: None
) -> Imported:
    """Reads each file twice, for its sensors and then for its readings, and calls `on_pass` after each."""
    quantities = Quantities(dialect.where)
    tables = [SourceFile(file, dialect, quantities) for file in files]
    for kind, column in dialect.values.items():
        if not any(kind in table.values for table in tables):
            raise InputError(f"no file has the column {column!r} of {DEFAULT_KINDS[kind].name}")
    with new_recording(path) as folder:
        found: dict[tuple[str, int], SensorRow] = {}
        for table in tables:
            table.find_sensors(found)
            on_pass()
        if problem := quantities.misnamed():
            raise InputError(problem)
        city = _city(found, dialect)
        index = {key: number for number, key in enumerate(found)}
        missing, gaps_s = 0, []
        with closing(RowWriter(folder / "readings.parquet", city, valued=True)) as writer:
            for table in tables:
                for rows, cells in table.readings(index):
                    writer.add(rows)
                    missing += cells - len(rows.value)
                    gaps_s += _usual_gap_s(rows)
                on_pass()
        if not writer.count:
            raise InputError("none of the readings is physically possible; check the columns and their units")
        conflicts = find_conflicts(folder / "readings.parquet", city)
        if (
            conflicts.readings > max(CONFLICTING_SHARE_MAX * writer.count, 2)
            or conflicts.readings == writer.count
        ):
            raise InputError(
                f"{conflicts.readings:,} readings conflict: {conflicts.example}. If the file has a row for "
                "each quantity, choose one with --where COLUMN=VALUE; if for each instrument, change --id. "
                "If another column has the rest of the time, repeat --time"
            )
        if conflicts.readings:
            drop_conflicts(folder / "readings.parquet", city, conflicts)
        if dialect.shift_s:
            (folder / ORIGIN).write_text(f"shift_s = {dialect.shift_s}\n", encoding="utf-8")
        write_sensors(city, folder / "sensors.csv")
    gap_s = float(np.median(gaps_s)) if gaps_s else np.inf
    period_s = next((s for s in PERIODS_S if s >= 0.98 * gap_s), None)
    return Imported(city, writer.count - conflicts.readings, missing, period_s, _notices(tables, conflicts))


def _notices(tables: list[SourceFile], conflicts: Conflicts) -> list[str]:
    notices = [
        f"Readings of {kind} were converted from {unit} to {own}"
        + (", at 20 °C" if is_by_volume(unit) else "")
        for kind, unit, own in sorted({each for table in tables for each in table.converted})
    ]
    notices += (
        f"No unit is given for {DEFAULT_KINDS[code].name}, so it is taken as {DEFAULT_KINDS[code].unit}"
        for code in sorted({code for table in tables for code in table.assumed})
    )
    if any(table.times.assumes_utc for table in tables):
        notices.append("No zone is given for the times, so they are taken as UTC")
    if left_out := sum(table.left_out for table in tables):
        notices.append(f"--where left out {left_out:,} rows")
    if unclear := sorted({time for table in tables for time in table.times.unclear}):
        notices.append(
            f"Rows at {len(unclear):,} local times from {unclear[0]} count as missing, "
            "since a change of the clocks repeats or skips them"
        )
    if conflicts.readings:
        notices.append(f"{conflicts.readings:,} readings conflict, and count as missing: {conflicts.example}")
    return notices


def _city(found: dict[tuple[str, int], SensorRow], dialect: Dialect) -> City:
    kinds = Counter(device for device, _ in found)
    if not kinds:
        raise InputError(
            "the named columns hold no numbers" + (" in the rows that --where takes" if dialect.where else "")
        )
    if dialect.position and len(kinds) > 1:
        raise InputError(f"--position places one device, and there are {len(kinds)}; use --positions")
    sensors = list(found.values())
    [(gateway, served)] = Counter(sensor[1] for sensor in sensors).most_common(1)
    if gateway and served > SENSORS_MAX:
        raise InputError(f"gateway {gateway!r} would have {served} sensors, and the limit is {SENSORS_MAX}")
    city = city_of(sensors)
    for _, problem in misspelled(city):
        own = problem.startswith("gateway_id") and not dialect.gateway
        raise InputError(
            problem + (". Each device is its own gateway, unless --gateway names a column" if own else "")
        )
    return city


def _usual_gap_s(rows: Readings) -> list[float]:
    """The median time between one sensor's readings, or nothing if none has two."""
    order = np.lexsort((rows.time_us, rows.sensor))
    gaps_us = np.diff(rows.time_us[order])[np.diff(rows.sensor[order]) == 0]
    gaps_us = gaps_us[gaps_us > 0]
    return [float(np.median(gaps_us)) / 1e6] if len(gaps_us) else []
