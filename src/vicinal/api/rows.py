"""Results as JSON, GeoJSON and Arrow.

A *fragment* is a part of an answer that can be cached and joined to others: JSON items without their
brackets, or the messages of an Arrow stream without its schema and end.
"""

from collections.abc import Iterable, Sequence
from typing import Any, Literal

import msgspec
import numpy as np
import pyarrow as pa

from vicinal.api.http.params import Selection
from vicinal.api.query.catalog import Index
from vicinal.core.arrays import Ints
from vicinal.core.kinds import LEQ, Kind
from vicinal.results import table
from vicinal.results.block import Block, Summary
from vicinal.results.table import KINDS, STATUSES, Status, Values
from vicinal.schema.arrow import arrow_fragment
from vicinal.schema.text import time_text

UNITS = tuple(kind.unit for kind in Kind)
REASONS = (*table.REASONS, "gaps")
GAPS = REASONS.index("gaps")
"""Why an hour or a day is unknown: too many of its windows are unknown or missing."""


class Result(msgspec.Struct, gc=False):
    """One statistic of one sensor or district over [window_start, window_end)."""

    window_start: str
    window_end: str
    scope: Literal["sensor", "district"]
    id: str
    kind: Literal["temperature", "pm25", "noise"]
    stat: Literal["avg", "sum", "leq"]
    unit: str
    status: Literal["exact", "partial", "unknown"]
    mean: float | None
    lo: float | None
    hi: float | None
    confidence: float
    observed: float
    version: int
    suspect: bool
    reason: str | None


class Results(msgspec.Struct):
    results: list[Result]


def values_of(index: Index, part: Block | Summary, scope: str, confidence: float, rows: Ints) -> Values:
    if scope == "district":
        summary = part.summary if isinstance(part, Block) else part
        return table.district_values(index.layout, summary.districts, confidence, rows)
    assert isinstance(part, Block)
    return table.sensor_values(index.layout, part.sensors, confidence, rows)


def results_of(
    ids: Sequence[str], periods: Iterable[tuple[int, int]], values: Values, stats: Sequence[str]
) -> list[Result]:
    """`periods` has each value's start and end. Unknown numbers stay NaN, which is encoded as null."""
    scope, confidence = values.scope, values.confidence
    plain, leq = [stat for stat in stats if stat != "leq"], [stat for stat in stats if stat == "leq"]
    columns = (
        *(values.owner, values.channel, values.readings, values.status, values.mean, values.lo, values.hi),
        *(values.observed, values.version, values.suspect, values.reason),
    )
    results = []
    for period, owner, channel, readings, status, mean, lo, hi, observed, version, suspect, reason in zip(
        periods, *(column.tolist() for column in columns), strict=True
    ):
        start, end = map(time_text, period)
        kind = min(channel, Kind.NOISE)
        why = REASONS[reason] if status == Status.UNKNOWN else None
        for stat in leq if channel == LEQ else plain:
            scale = readings if stat == "sum" else 1
            fields: tuple[Any, ...] = (
                *(start, end, scope, ids[owner], KINDS[kind], stat, UNITS[kind], STATUSES[status]),
                *(mean * scale, lo * scale, hi * scale, confidence, observed, version, suspect, why),
            )
            results.append(Result(*fields))
    return results


def fragment(
    index: Index, part: Block | Summary, scope: str, rows: Ints | list[int], selection: Selection, form: str
) -> bytes:
    """`form` is json, geojson or arrow."""
    window = (part.summary if isinstance(part, Block) else part).window
    values = values_of(index, part, scope, selection.confidence, np.asarray(rows, np.intp))
    return fragment_of(index, window, values, selection, form)


def fragment_of(index: Index, window: int, values: Values, selection: Selection, form: str) -> bytes:
    timing, scope = index.layout.timing, values.scope
    if form == "arrow":
        return arrow_fragment(arrow_table(index, window, values, selection.stats))
    periods = [(timing.start_s(window), timing.close_s(window))] * len(values.owner)
    results = results_of(index.ids[scope], periods, values, selection.stats)
    if form == "json":
        return items(results)
    names = (index.ids[scope][owner] for owner in values.owner.tolist())
    places = dict(zip(names, index.positions[scope][values.owner].tolist(), strict=True))
    return items(
        [
            {"type": "Feature", "geometry": {"type": "Point", "coordinates": places[r.id]}, "properties": r}
            for r in results
        ]
    )


def items(values: Sequence[object]) -> bytes:
    return msgspec.json.encode(values)[1:-1]


def joined(fragments: Iterable[bytes]) -> bytes:
    return b",".join(filter(None, fragments))


def arrow_table(index: Index, window: int, values: Values, stats: Sequence[str]) -> pa.Table:
    rows = index.table.arrow(window, values, stats)
    if rows.num_rows < len(index.ids[values.scope]) // 4:
        ids = rows["id"].cast(pa.string()).dictionary_encode()
        rows = rows.set_column(rows.schema.get_field_index("id"), "id", ids)
    return rows
