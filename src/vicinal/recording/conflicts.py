"""Finds readings of one sensor at one time: repeats, and conflicts, which have several values."""

import itertools
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Ints
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.recording.rows import Readings, read_readings
from vicinal.recording.tables.times import format_time
from vicinal.recording.writer import RowWriter

HELD_ROWS_MAX, SHARES = 20_000_000, 127
_ROW = np.dtype([("time_us", "<i8"), ("sensor", "<i4"), ("value", "<f4")])
_KEY = np.dtype([("sensor", "<i8"), ("time_us", "<i8")])


class Conflicts(NamedTuple):
    keys: NDArray[Any]
    """The sensors and times, as sorted records."""
    readings: int
    example: str


def find_conflicts(path: Path, city: City) -> Conflicts:
    keys, count, example = [np.empty(0, _KEY)], 0, ""
    for rows in _sorted_shares(read_readings(path, city, valued=True)):
        repeats = _repeats(rows)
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


def distinct_readings(path: Path, city: City, kinds: Kinds) -> Iterator[Readings]:
    """A file's readings, with one of each that is repeated, and none of those that conflict."""
    for rows in _sorted_shares(read_readings(path, city, True, kinds)):
        is_first = np.append(True, ~_repeats(rows))
        least, most = (each.reduceat(rows.value, np.flatnonzero(is_first)) for each in (np.fmin, np.fmax))
        yield _only(_only(rows, is_first)._replace(value=least), least == most)


def drop_conflicts(path: Path, city: City, conflicts: Conflicts) -> None:
    whole = path.rename(path.with_name("conflicting.parquet"))
    with closing(RowWriter(path, city, valued=True)) as writer:
        for rows in read_readings(whole, city, valued=True):
            keep = ~np.isin(rows.time_us, conflicts.keys["time_us"])
            keep[~keep] = ~np.isin(_keys(_only(rows, ~keep)), conflicts.keys)
            writer.add(_only(rows, keep))
    whole.unlink()


def _sorted_shares(batches: Iterator[Readings]) -> Iterator[Readings]:
    """All of some sensors' readings at a time, by sensor and time. Too many for memory go through files."""
    held, count = list[Readings](), 0
    while count <= HELD_ROWS_MAX and (rows := next(batches, None)) is not None:
        held.append(rows)
        count += len(rows.sensor)
    if count <= HELD_ROWS_MAX:
        if count:
            yield _sorted(Readings(*map(np.concatenate, zip(*held, strict=True))))
        return
    with TemporaryDirectory() as folder:
        for rows in itertools.chain(held, batches):
            records, share = np.rec.fromarrays(list(rows), _ROW), rows.sensor % SHARES
            order = np.argsort(share, kind="stable")
            numbers, firsts = np.unique(share[order], return_index=True)
            for number, part in zip(numbers, np.split(records[order], firsts[1:]), strict=False):
                with Path(folder, str(number)).open("ab") as file:
                    part.tofile(file)
        held.clear()
        for path in sorted(Path(folder).iterdir()):
            stored = np.fromfile(path, _ROW)
            yield _sorted(Readings(*(stored[name] for name in Readings._fields)))


def _sorted(rows: Readings) -> Readings:
    return _only(rows, np.lexsort((rows.time_us, rows.sensor)))


def _repeats(rows: Readings) -> Bools:
    """Whether each sorted row but the first has the sensor and time of the one before."""
    return np.asarray((np.diff(rows.sensor) == 0) & (np.diff(rows.time_us) == 0))


def _only(rows: Readings, chosen: Ints | Bools) -> Readings:
    return Readings(rows.time_us[chosen], rows.sensor[chosen], rows.value[chosen])


def _keys(rows: Readings) -> NDArray[Any]:
    return np.asarray(np.rec.fromarrays([rows.sensor, rows.time_us], _KEY))
