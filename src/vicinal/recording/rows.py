"""Streams a recording's large tables, readings and drops, as arrays."""

from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.hints.headings import unit_column
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.quantities.units import conversion_of
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import mean_periods_s, period_ends_s
from vicinal.recording.sensors import not_listed, parse_kind
from vicinal.recording.tables.batches import TableBatch, header_of, read_batches

READING_COLUMNS = ("time", "sensor_id", "value")
_SEVERAL = -2
_NO_TIME = -(1 << 62)


class Readings(NamedTuple):
    """Rows of a recording, as columns."""

    time_us: Ints
    sensor: Ints
    value: Floats  # float32


def read_span_s(path: Path) -> tuple[int, int] | None:
    """The whole seconds [start, end) that hold all of a file's readings, if it has any."""
    header = header_of(path, READING_COLUMNS)
    for name in READING_COLUMNS:
        header.position(path, name)
    return span_of(batch.times_us("time") for batch in read_batches(path, ["time"]))


def span_of(batches: Iterable[Ints]) -> tuple[int, int] | None:
    ends_us = [int(end) for time_us in batches if len(time_us) for end in (time_us.min(), time_us.max())]
    return (min(ends_us) // 1_000_000, max(ends_us) // 1_000_000 + 1) if ends_us else None


def read_readings(path: Path, city: City, valued: bool, kinds: Kinds = DEFAULT_KINDS) -> Iterator[Readings]:
    """Streams readings if `valued`, or else drops, whose values are 0. A drop with no kind is of all."""
    ids = pa.array(city.sensor_ids).dictionary_encode()
    codes, is_mean = np.unique(city.kind), mean_periods_s(city.traits) > 0
    places = np.full((len(ids.dictionary), len(codes)), -1, np.int32)
    """By id and kind."""
    places[ids.indices.to_numpy(), np.searchsorted(codes, city.kind)] = np.arange(len(city))
    columns = list(READING_COLUMNS[: 3 if valued else 2])
    headings = header_of(path, columns).names
    by_kind = ["kind"] if "kind" in headings else []
    units = unit_column(headings, "value") if valued and "value" in headings else None
    placed = {"unit": units.position} if units and units.sure else {}
    for batch in read_batches(path, columns + by_kind, ["sensor_id", *by_kind], placed):
        time_us = batch.times_us("time")
        names, which = batch.distinct("sensor_id")
        device = pc.index_in(names, ids.dictionary).fill_null(-1).to_numpy()
        if len(unlisted := np.flatnonzero((device < 0)[which])):
            name = names[which[unlisted[0]]].as_py()
            raise batch.mistake(unlisted[0], not_listed("sensor", name, city.sensor_ids))
        own = places[device]
        sensor = np.where((own >= 0).sum(axis=1) == 1, own.max(axis=1), _SEVERAL)[which]
        if by_kind:
            sensor = _of_kind(batch, sensor, own, which, codes, kinds)
        if valued:
            if (sensor == _SEVERAL).any():
                raise batch.mistake(int(sensor.argmin()), "this id has several kinds; add a column `kind`")
            value = _converted(batch, city.kind[sensor], kinds) if placed else batch.numbers("value")
            with np.errstate(over="ignore"):
                rows = Readings(_filed_us(time_us, sensor, city, is_mean), sensor, value.astype(np.float32))
            if is_mean.any() and len(wrong := np.flatnonzero(rows.time_us == _NO_TIME)):
                problem = "this is a mean, so its time must be at a whole reading_period_s of UTC"
                raise batch.mistake(wrong[0], problem)
            yield rows
            continue
        several = np.flatnonzero(sensor == _SEVERAL)
        row, kind = np.nonzero(own[which[several]] >= 0)
        time_us = np.concatenate([time_us[sensor >= 0], time_us[several[row]]])
        sensor = np.concatenate([sensor[sensor >= 0], own[which[several[row]], kind]])
        yield Readings(_filed_us(time_us, sensor, city, is_mean), sensor, np.zeros(len(sensor), np.float32))


def _filed_us(time_us: Ints, sensor: Ints, city: City, is_mean: Bools) -> Ints:
    """A mean is taken in the last second of its period, whichever end its stamp is at."""
    if not is_mean.any():
        return time_us
    means, filed_us = np.flatnonzero(is_mean[sensor]), time_us.copy()
    end_s = period_ends_s(city.traits[sensor[means]], time_us[means] / 1e6)
    filed_us[means] = np.nan_to_num((end_s - 1) * 1e6, nan=_NO_TIME)
    return filed_us


def _converted(batch: TableBatch, codes: Ints, kinds: Kinds) -> Floats:
    """The values in the units of their rows' kinds, from those in the column `unit`."""
    value, (texts, which) = batch.numbers("value").copy(), batch.distinct("unit")
    for code, at in np.unique(np.column_stack([codes, which])[np.isfinite(value)], axis=0).tolist():
        kind, unit, rows = kinds[code], texts[at].as_py(), (codes == code) & (which == at)
        try:
            found = conversion_of(kind, unit)
        except InputError as error:
            raise batch.mistake(int(rows.argmax()), f"{error}; give it in {kind.unit}") from None
        value[rows] = value[rows] * found.scale + found.offset
    return value


def _of_kind(batch: TableBatch, sensor: Ints, own: Ints, which: Ints, codes: Ints, kinds: Kinds) -> Ints:
    """`sensor`, with each row that names a kind given its id's sensor of that kind."""
    labels, labelled = batch.distinct("kind")
    for number, label in enumerate(labels.to_pylist()):
        if label and len(rows := np.flatnonzero(labelled == number)):
            try:
                place = np.flatnonzero(codes == parse_kind(label, kinds).code)
            except InputError as error:
                raise batch.mistake(rows[0], error) from None
            sensor[rows] = own[which[rows], place[0]] if len(place) else -1
            if len(wrong := rows[sensor[rows] < 0]):
                raise batch.mistake(wrong[0], f"sensors.csv does not give this id the kind {label!r}")
    return sensor
