"""Tables of results, from any writer, as fixed-size records."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.channels import leq_channel
from vicinal.recording.tables.times import parse_time_s
from vicinal.replay.scoring.truth import ResultNumbering
from vicinal.results.table import SCOPES, STATS, STATUSES, ResultStatus

LABELS = ("scope", "id", "kind", "stat", "status")
NUMBERS = ("mean", "lo", "hi", "confidence", "observed", "version")
COLUMNS = ("window_start", *LABELS, *NUMBERS)

Records = NDArray[Any]
RECORD = np.dtype(
    [
        ("window", "<i8"),
        ("slot", "<i4"),  # twice the numbering's row, plus one for a sum; -1 if there is no such result
        ("status", "i1"),
        ("suspect", "?"),
        ("overloaded", "?"),
        ("failed", "?"),
        ("confidence", "<f4"),
        *((name, "<f8") for name in ("mean", "lo", "hi", "observed", "version")),
    ]
)


class RecordMaker:
    def __init__(self, numbering: ResultNumbering) -> None:
        self._numbering = numbering
        self._ids = pa.array(numbering.city.sensor_ids), pa.array(numbering.city.district_ids)

    def records(self, table: pa.Table | pa.RecordBatch, shift_s: float = 0) -> Records:
        """Converts a table. Nulls become NaN, an unknown status -1, and `shift_s` is taken off every time."""
        if missing := [name for name in COLUMNS if name not in table.schema.names]:
            raise InputError(f"the results have no column {', '.join(missing)}")
        records = np.empty(len(table), RECORD)
        records["window"] = self._windows(_column(table, "window_start"), shift_s)
        for name in NUMBERS:
            records[name] = _numbers(table, name)
        records["status"] = _codes(_column(table, "status"), STATUSES)
        flags = _column(table, "suspect").cast(pa.string()) if "suspect" in table.schema.names else None
        records["suspect"] = flags is not None and _codes(pc.utf8_lower(flags), ["true", "1"]) >= 0
        unknown = records["status"] == ResultStatus.UNKNOWN
        records["overloaded"], records["failed"] = unknown, False
        if "reason" in table.schema.names:
            reason = _codes(_column(table, "reason").cast(pa.string()), ["overloaded", "failed"])
            records["overloaded"], records["failed"] = unknown & (reason == 0), unknown & (reason == 1)
        kinds = self._numbering.layout.kinds
        scope, kind, stat = (
            _codes(_column(table, name), labels)
            for name, labels in (("scope", SCOPES), ("kind", list(kinds.by_name)), ("stat", STATS))
        )
        ids = _column(table, "id")
        owner = np.where(scope == 0, _codes(ids, self._ids[0]), _codes(ids, self._ids[1]))
        code = np.array([spec.code for spec in kinds])[kind]
        row = self._numbering.row_of(
            scope, owner, np.where(stat == STATS.index("leq"), leq_channel(code), code)
        )
        real = (scope >= 0) & (owner >= 0) & (kind >= 0) & (stat >= 0) & (row >= 0)
        records["slot"] = np.where(real, 2 * row + (stat == STATS.index("sum")), -1)
        return records

    def _windows(self, column: pa.Array, shift_s: float) -> Ints:
        if column.null_count:
            raise InputError("a result has no window_start")
        times = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
        distinct = times.dictionary
        if pa.types.is_timestamp(distinct.type):
            start_s = distinct.cast(pa.timestamp("us"), safe=False).cast(pa.int64()).to_numpy() / 1e6
        else:
            start_s = np.array([parse_time_s(str(time)) for time in distinct.to_pylist()])
        window_s = self._numbering.timing.window_s
        if ((start_s - shift_s) % window_s).any():
            raise InputError(
                f"some results do not start on a window of {window_s} s; check --window and --shift"
            )
        return np.asarray(((start_s - shift_s) // window_s).astype(np.int64)[times.indices.to_numpy()])


def _column(table: pa.Table | pa.RecordBatch, name: str) -> pa.Array:
    column = table[name]
    return column.combine_chunks() if isinstance(column, pa.ChunkedArray) else column


def _numbers(table: pa.Table | pa.RecordBatch, name: str) -> Floats:
    try:
        return np.asarray(_column(table, name).cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
    except pa.ArrowException as error:
        raise InputError(f"the results' column {name} must hold numbers: {error}") from error


def _codes(column: pa.Array, labels: Sequence[str] | pa.Array) -> Ints:
    """The place of each entry among the labels, or -1."""
    encoded = column if pa.types.is_dictionary(column.type) else column.dictionary_encode()
    places = pc.index_in(encoded.dictionary.cast(pa.string()), pa.array(labels, pa.string()))
    return np.asarray(places.take(encoded.indices).fill_null(-1).to_numpy())
