"""Sensors' windows as Parquet, by channel, id and time, and the tables that make them whole blocks again."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa
from cachetools import LRUCache
from numpy.typing import NDArray

from vicinal.archive.tables import floats, parquet, results
from vicinal.archive.tables.blocks import CURVE_COLUMNS
from vicinal.archive.tables.parquet import TEXT, TIME
from vicinal.archive.tables.runs import SLICE_VALUES, Run
from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES, KNOTS
from vicinal.results.block import SENSOR_COLUMNS
from vicinal.results.index import Index

GROUP_VALUES = 100_000
"""In a row group. One sensor's history costs a group and the footer, which grows with their number."""
STATE = {
    "count": np.uint16,
    "reason": np.uint8,
    "suspect": np.bool_,
    "version": np.uint32,
    "sd": np.float32,
    "shape": np.uint16,
}
NUMBERS = {"q": pa.int32(), "scale": pa.float64(), "rest": pa.float32()}
NUMBERS |= {name: pa.from_numpy_dtype(kind) for name, kind in STATE.items()}
NO_CURVE = np.zeros((1, 2, KNOTS), np.float32)
PLACES_KEPT = 4
_KNOTS = {
    column: [
        f"{column.removesuffix('curves')}{side}_{round(1000 * confidence)}"
        for side in ("down", "up")
        for confidence in CONFIDENCES
    ]
    for column in CURVE_COLUMNS
}

Columns = dict[str, NDArray[Any]]
_places: WeakKeyDictionary[Index, LRUCache[int, Ints]] = WeakKeyDictionary()


def _required(types: Mapping[str, pa.DataType]) -> list[pa.Field]:
    return [pa.field(name, kind, nullable=False) for name, kind in types.items()]


def groups_of(index: Index, windows: int) -> list[Ints]:
    """The layout's sensor rows in each row group, for a run of so many windows."""
    size = max(GROUP_VALUES // windows, 1)
    channels = results.rows_by_channel(index, "sensor").values()
    return [rows[at : at + size] for rows in channels for at in range(0, len(rows), size)]


def places_of(index: Index, windows: int, rows: Ints) -> tuple[Ints, Ints]:
    """Which of `groups_of` has each of these rows, and where in it."""
    known = _places.setdefault(index, LRUCache(PLACES_KEPT))
    if (places := known.get(windows)) is None:
        places = known[windows] = np.empty((2, len(index.owner["sensor"])), np.int32)
        for group, own in enumerate(groups_of(index, windows)):
            places[0, own], places[1, own] = group, np.arange(len(own))
    return places[0, rows], places[1, rows]


def empty_columns(shape: tuple[int, int]) -> Columns:
    return {name: np.empty(shape, kind) for name, kind in {"mean": np.float32, **STATE}.items()}


def write_sensors(runs: Sequence[Run]) -> parquet.Encoded:
    schema = pa.schema(_required({"id": TEXT, "kind": TEXT, "stat": TEXT, "window_start": TIME, **NUMBERS}))
    tables = itertools.chain.from_iterable(map(_sensor_groups, runs))
    return parquet.write(tables, schema, dict.fromkeys(("window_start", "q"), parquet.DELTA))


def _sensor_groups(run: Run) -> Iterator[pa.Table]:
    index, groups, step = run.index, groups_of(run.index, len(run.serials)), SLICE_VALUES // GROUP_VALUES
    starts_s, ids = run.windows * index.layout.timing.window_s, index.id_arrays["sensor"]
    for some in (groups[at : at + step] for at in range(0, len(groups), step)):
        parquet.release_memory()
        wide, first = _stacked(run, np.concatenate(some)), 0
        for rows in some:
            columns = {name: column[first : first + len(rows)].ravel() for name, column in wide.items()}
            first += len(rows)
            mean = columns.pop("mean")
            q, rest = floats.split(mean, scale := floats.scale_of(mean))
            labels = results.labels_of(index, "sensor", int(index.channel["sensor"][rows[0]]))
            yield pa.table(
                {
                    "id": results.ids_of(ids, index.owner["sensor"][rows].repeat(len(starts_s))),
                    **{name: results.repeated(labels[name], len(q)) for name in ("kind", "stat")},
                    "window_start": results.times(np.tile(starts_s, len(rows))),
                    **{"q": q, "scale": np.full(len(q), scale), "rest": rest},
                    **columns,
                }
            )


def _stacked(run: Run, rows: Ints) -> Columns:
    each = [block.decode(rows) for block in run.sensors]
    return {name: np.stack([getattr(one, name) for one in each]).T for name in SENSOR_COLUMNS}


def read_group(file: parquet.Reader, group: int, windows: int, pick: Any) -> Columns:
    """The `SENSOR_COLUMNS` of a row group as (rows, windows), indexed by `pick`."""
    table = file.group(group, list(NUMBERS))
    found = {name: table[name].to_numpy().reshape(-1, windows)[pick] for name in NUMBERS}
    return {"mean": floats.join(found.pop("q"), found.pop("scale"), found.pop("rest"))} | found


def write_curves(runs: Sequence[Run]) -> parquet.Encoded:
    knots = list(itertools.chain(*_KNOTS.values()))
    keys = _required({"window_start": TIME, "shape": pa.int32()})
    schema = pa.schema([*keys, *((name, pa.float32()) for name in knots)])
    return parquet.write(map(_curves, runs), schema, dict.fromkeys(knots, parquet.SPLIT))


def _curves(run: Run) -> pa.Table:
    blocks = [vars(block.decode(np.zeros(0, np.intp))) for block in run.sensors]
    counts = [len(block["curves"]) for block in blocks]
    columns = {
        "window_start": results.times(run.windows.repeat(counts) * run.index.layout.timing.window_s),
        "shape": np.concatenate([np.arange(count, dtype=np.int32) for count in counts]),
    }
    for column, names in _KNOTS.items():
        lacking = [block.get(column) is None for block in blocks]
        parts = [block["curves" if lacks else column] for block, lacks in zip(blocks, lacking, strict=True)]
        knots, mask = np.concatenate(parts).reshape(-1, len(names)).T.copy(), np.repeat(lacking, counts)
        columns |= {name: pa.array(knot, mask=mask) for name, knot in zip(names, knots, strict=True)}
    return pa.table(columns)


def read_curves(file: parquet.Reader, part: int) -> tuple[dict[str, Floats], Ints]:
    """All windows' curves end to end, and where each window's begin.

    Where only some blocks have likely curves, the others' are their bounds'.
    """
    table, curves = file.group(part), dict[str, Floats]()
    for column, names in _KNOTS.items():
        if table[names[0]].null_count < len(table):
            curves[column] = np.stack([table[name].to_numpy() for name in names]).T.reshape(-1, 2, KNOTS)
            lacking = table[names[0]].is_null().to_numpy()
            curves[column][lacking] = curves["curves"][lacking]
    return curves, np.flatnonzero(table["shape"].to_numpy() == 0)


def write_bytes(rows: Iterable[Sequence[bytes]], names: Sequence[str], group_rows: int) -> parquet.Encoded:
    """A table of opaque bytes, with a row for each window."""
    remaining = iter(rows)
    batches = iter(lambda: list(itertools.islice(remaining, group_rows)), [])
    tables = (pa.table(dict(zip(names, map(list, zip(*each, strict=True)), strict=True))) for each in batches)
    schema = pa.schema(_required(dict.fromkeys(names, pa.binary())))
    return parquet.write(tables, schema, dict.fromkeys(names, parquet.PLAIN))
