"""Finds readings that give one sensor several values at one time, and takes them out of a file."""

from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Ints
from vicinal.core.sensors.city import City
from vicinal.recording.rows import Readings, read_readings
from vicinal.recording.tables.times import format_time
from vicinal.recording.writer import RowWriter

PASS_ROWS = 20_000_000
_KEY = np.dtype([("sensor", "<i8"), ("time_us", "<i8")])


class Conflicts(NamedTuple):
    keys: NDArray[Any]
    """The sensors and times, as sorted records."""
    readings: int
    example: str


def find_conflicts(path: Path, city: City, readings: int) -> Conflicts:
    """Finds the conflicts in a file. It makes one pass for each share of the sensors that fits in memory."""
    passes, keys, count, example = readings // PASS_ROWS + 1, [], 0, ""
    for share in range(passes):
        parts = [
            _only(rows, rows.sensor % passes == share) for rows in read_readings(path, city, valued=True)
        ]
        rows = Readings(*map(np.concatenate, zip(*parts, strict=True)))
        rows = _only(rows, np.lexsort((rows.time_us, rows.sensor)))
        repeats = (np.diff(rows.sensor) == 0) & (np.diff(rows.time_us) == 0)
        at = np.flatnonzero(repeats & (np.diff(rows.value) != 0))
        if len(at):
            moment = np.cumsum(np.append(True, ~repeats))
            count += int(np.isin(moment, moment[at]).sum())
            first = at[0]
            example = (
                f"sensor {city.sensor_ids[rows.sensor[first]]!r} has {rows.value[first]:g} and "
                f"{rows.value[first + 1]:g} at {format_time(rows.time_us[first] / 1e6)}"
            )
        keys.append(_keys(_only(rows, at)))
    return Conflicts(np.unique(np.concatenate(keys)), count, example)


def drop_conflicts(path: Path, city: City, conflicts: Conflicts) -> None:
    whole = path.rename(path.with_name("conflicting.parquet"))
    with closing(RowWriter(path, city, valued=True)) as writer:
        for rows in read_readings(whole, city, valued=True):
            keep = ~np.isin(rows.time_us, conflicts.keys["time_us"])
            keep[~keep] = ~np.isin(_keys(_only(rows, ~keep)), conflicts.keys)
            writer.add(_only(rows, keep))
    whole.unlink()


def _only(rows: Readings, chosen: Ints | Bools) -> Readings:
    return Readings(rows.time_us[chosen], rows.sensor[chosen], rows.value[chosen])


def _keys(rows: Readings) -> NDArray[Any]:
    return np.asarray(np.rec.fromarrays([rows.sensor, rows.time_us], _KEY))
