"""Writes a recording."""

import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from vicinal.core.arrays import Bools
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import write_outages, write_phases
from vicinal.recording.rows import Readings
from vicinal.recording.sensors import write_sensors
from vicinal.recording.source import Frame, Source

GROUP_ROWS = 2_000_000


@contextmanager
def new_recording(path: Path) -> Iterator[Path]:
    """A folder to fill. Its files move to `path` only when all are written, and never replace others."""
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise InputError(f"{path} already holds something; choose a new or empty folder")
    created = not path.exists()
    path.mkdir(parents=True, exist_ok=True)
    try:
        with tempfile.TemporaryDirectory(prefix="unfinished-", dir=path) as draft:
            yield Path(draft)
            # A folder does not open without its sensors, so they go last.
            for file in sorted(Path(draft).iterdir(), key=lambda file: file.name == "sensors.csv"):
                file.rename(path / file.name)
    finally:
        if created and not any(path.iterdir()):
            path.rmdir()


class RowWriter:
    """Appends to a Parquet file of readings, or of drops if not `valued`, which is made on first use."""

    def __init__(self, path: Path, city: City, valued: bool, kinds: Kinds = DEFAULT_KINDS) -> None:
        self._path, self._valued = path, valued
        self._ids = pa.array(city.sensor_ids)
        shared_ids = len(set(city.sensor_ids)) < len(city)
        self._kinds = pa.array([kinds[code].name for code in city.kind.tolist()]) if shared_ids else None
        self._waiting: list[Readings] = []
        self._file: pq.ParquetWriter | None = None
        self.count = 0
        self._count_written = 0

    def add(self, rows: Readings) -> None:
        self._waiting.append(rows)
        self.count += len(rows.sensor)
        if self.count - self._count_written >= GROUP_ROWS:
            self._flush()

    def close(self) -> None:
        self._flush()
        if self._file:
            self._file.close()

    def _flush(self) -> None:
        waiting, self._waiting = self._waiting, []
        if self.count == self._count_written:
            return
        self._count_written = self.count
        time_us, sensor, value = map(np.concatenate, zip(*waiting, strict=True))
        columns = {
            "time": pa.array(time_us, pa.timestamp("us", "UTC")),
            "sensor_id": pa.DictionaryArray.from_arrays(sensor.astype(np.int32), self._ids),
        }
        if self._kinds is not None:
            columns |= {"sensor_id": self._ids.take(sensor), "kind": self._kinds.take(sensor)}
        table = pa.table(columns | ({"value": value} if self._valued else {}))
        if self._file is None:
            # Without Arrow's own schema, every reader sees the ids as plain text.
            self._file = pq.ParquetWriter(
                self._path, table.schema, compression="zstd", store_schema=False, write_statistics=["time"]
            )
        self._file.write_table(table, GROUP_ROWS * 2)


def write_recording(source: Source, frames: Iterable[Frame], timing: Timing, path: Path) -> int:
    """Writes `frames`, which are the source's windows, and returns the number of readings."""
    batches = (
        (_rows(frame, ~np.isnan(frame.truth), timing), _rows(frame, frame.dropped, timing))
        for frame in frames
    )
    return write_batches(source, batches, path)


def write_batches(source: Source, batches: Iterable[tuple[Readings, Readings]], path: Path) -> int:
    """Writes the source with these readings and drops, and returns the number of readings."""
    with new_recording(path) as folder:
        readings = RowWriter(folder / "readings.parquet", source.city, valued=True)
        drops = RowWriter(folder / "drops.parquet", source.city, valued=False)
        try:
            for taken, dropped in batches:
                readings.add(taken)
                drops.add(dropped)
        finally:
            readings.close()
            drops.close()
        write_outages(source.outages, folder / "outages.csv")
        write_phases(source.phases, folder / "phases.csv")
        write_sensors(source.city, folder / "sensors.csv")
    return readings.count


def _rows(frame: Frame, chosen: Bools, timing: Timing) -> Readings:
    slot, sensor = np.nonzero(chosen.T)
    time_us = (timing.start_s(frame.window) + slot * timing.period_s) * 1_000_000
    return Readings(time_us, sensor, frame.truth.T[chosen.T])
