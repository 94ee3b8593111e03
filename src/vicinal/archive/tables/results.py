"""Results at 95% as a plain table: districts' windows, all hours, and the rows of the SQL views.

A row is an `avg` or an `leq`. To save room, what follows from other columns is null: `lo` and `hi` where they
equal `mean`, and each figure of the `sum` where it is the average's times `readings`. A derived kind has no
sum, and its `readings` are zero.
"""

from collections.abc import Iterable, Iterator, Sequence
from weakref import WeakKeyDictionary

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive.tables import parquet
from vicinal.archive.tables.parquet import TEXT, TIME
from vicinal.archive.tables.runs import Run
from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.quantities.channels import is_leq
from vicinal.results.block import DistrictRows
from vicinal.results.index import Index
from vicinal.results.periods import PERIOD_REASONS, period_values
from vicinal.results.rollup import Tally
from vicinal.results.table import STATUSES, ResultStatus, Values, district_values, place_values, sensor_values

GROUP_ROWS = 100_000
AVERAGE, SUM = ("mean", "lo", "hi"), ("sum", "sum_lo", "sum_hi")
SCHEMA = pa.schema(
    {
        **dict.fromkeys(("window_start", "window_end"), TIME),
        **dict.fromkeys(("scope", "id", "kind", "stat", "unit", "status"), TEXT),
        **dict.fromkeys((*AVERAGE, "observed"), pa.float64()),
        "version": pa.int64(),
        "suspect": pa.bool_(),
        "reason": TEXT,
        "readings": pa.int64(),
        **dict.fromkeys(SUM, pa.float64()),
    }
)
TEXTS = [field.name for field in SCHEMA if field.type == TEXT]
_orders: WeakKeyDictionary[Index, dict[str, dict[int, Ints]]] = WeakKeyDictionary()


def write(tables: Iterable[pa.Table]) -> parquet.Encoded:
    return parquet.write(tables, SCHEMA, dict.fromkeys((*AVERAGE, *SUM), parquet.SPLIT))


def rows_by_channel(index: Index, scope: str) -> dict[int, Ints]:
    """Each channel's rows, in the order of their ids. Every file has its rows so."""
    known = _orders.setdefault(index, {})
    if scope not in known:
        order = pc.sort_indices(index.id_arrays[scope].take(index.owner[scope])).to_numpy().astype(np.intp)
        channel = index.channel[scope][order]
        known[scope] = {each: order[channel == each] for each in np.unique(channel).tolist()}
    return known[scope]


def labels_of(index: Index, scope: str, channel: int) -> dict[str, str]:
    """The columns that are the same in all of a channel's rows."""
    spec = index.layout.kinds[channel]
    return {"scope": scope, "kind": spec.name, "stat": "leq" if is_leq(channel) else "avg", "unit": spec.unit}


def repeated(text: str, size: int) -> pa.Array:
    return _coded(np.zeros(size, np.int32), [text])


def times(seconds: Ints) -> pa.Array:
    return pa.array(seconds.astype(np.int64) * 1_000_000, TIME)


def ids_of(ids: pa.Array, owner: Ints) -> pa.Array:
    """Its dictionary has only these ids, since Parquet stores the whole of one in each row group."""
    starts = np.diff(owner, prepend=-1) != 0
    distinct = ids.take(owner[starts]).dictionary_encode()
    return distinct.take(np.cumsum(starts) - 1)


def table_of(
    index: Index, ids: pa.Array, first: Ints, end: Ints, values: Values, sums: Sequence[Floats] = ()
) -> pa.Table:
    """`values` are of one channel, each over the windows [first, end)."""
    size, window_s = len(values.mean), index.layout.timing.window_s
    unknown, average = values.status == ResultStatus.UNKNOWN, (values.mean, values.lo, values.hi)
    labels = labels_of(index, values.scope, int(values.channel[0]))
    columns = {
        "window_start": times(first * window_s),
        "window_end": times(end * window_s),
        **{name: repeated(text, size) for name, text in labels.items()},
        "id": ids_of(ids, values.owner),
        "status": _coded(values.status, STATUSES),
        "mean": pa.array(values.mean, mask=unknown),
        "lo": pa.array(values.lo, mask=unknown | (values.lo == values.mean)),
        "hi": pa.array(values.hi, mask=unknown | (values.hi == values.mean)),
        "observed": values.observed,
        "version": values.version.astype(np.int64),
        "suspect": values.suspect,
        "reason": _coded(np.ma.masked_array(values.reason, ~unknown), PERIOD_REASONS),
        "readings": np.zeros(size, np.int64)
        if index.layout.kinds[values.channel[0]].derived
        else values.readings.astype(np.int64),
        **dict.fromkeys(SUM, pa.nulls(size, pa.float64())),
    }
    for name, total, figure in zip(SUM, sums, average, strict=False):
        columns[name] = pa.array(total, mask=unknown | (total == figure * values.readings))
    return pa.table(columns, SCHEMA)


def plain_windows(run: Run) -> Iterator[pa.Table]:
    """The tables of districts' and places' windows."""
    index, step = run.index, max(GROUP_ROWS // len(run.serials), 1)
    for scope in ("district", "place"):
        channels = rows_by_channel(index, scope).values()
        for rows in (own[at : at + step] for own in channels for at in range(0, len(own), step)):
            values, windows = values_of(run, scope, rows, CONFIDENCE_DEFAULT), run.windows.repeat(len(rows))
            by_id = np.arange(len(windows)).reshape(-1, len(rows)).T
            yield table_of(index, index.id_arrays[scope], windows, windows + 1, values).take(by_id.ravel())


def values_of(run: Run, scope: str, rows: Ints, confidence: float) -> Values:
    """These rows of the first window, then those of the second, and so on."""
    layout, taken, each = run.index.layout, run.take(scope, rows), np.tile(rows, len(run.serials))
    if isinstance(taken, DistrictRows):
        return district_values(layout, taken, confidence, each, taken=True)
    if scope == "place":
        return place_values(layout, taken, confidence, each, len(run.index.places))
    return sensor_values(layout, taken, confidence, each, taken=True)


def periods_table(
    index: Index, ids: pa.Array, scope: str, channel: int, owner: Ints, extents: Ints, tally: Tally
) -> pa.Table:
    """A row for each of the tally's, whose first window and end are in `extents`."""
    first, end = extents.T
    channels, readings = np.full(len(owner), channel), index.layout.timing.readings
    rolled = tally.roll(end - first, channels, readings)
    values = period_values(scope, CONFIDENCE_DEFAULT, owner, channels, rolled)
    return table_of(
        index, ids, first, end, values, tally.sums(rolled, channels, readings, CONFIDENCE_DEFAULT)
    )


def _coded(codes: Ints, names: Sequence[str]) -> pa.Array:
    return pa.DictionaryArray.from_arrays(pa.array(codes.astype(np.int32)), pa.array(names), safe=False)
