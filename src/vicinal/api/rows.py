"""Results as JSON, GeoJSON, Arrow and CSV.

A *fragment* is a part of an answer that can be cached and joined to others: JSON items without their
brackets, the messages of an Arrow stream without its schema and end, or lines of CSV without their header.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache
from typing import Any, Literal

import msgspec
import numpy as np
import pyarrow as pa

from vicinal.api.query.entry import Entry
from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import is_leq
from vicinal.core.configuration import District
from vicinal.core.kinds import Kinds
from vicinal.core.rings import as_geojson
from vicinal.core.timing import time_text
from vicinal.results.index import Index
from vicinal.results.periods import PERIOD_REASONS
from vicinal.results.table import STATUSES, ResultStatus, Values
from vicinal.schema.arrow import arrow_fragment
from vicinal.schema.csv import csv_rows


class Result(msgspec.Struct, gc=False):
    """One statistic of one sensor, district or place over [window_start, window_end)."""

    window_start: str
    window_end: str
    scope: Literal["sensor", "district", "place"]
    id: str
    kind: str
    stat: Literal["avg", "sum", "leq", "min", "max", "leq_min", "leq_max"]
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
    likely_lo: float | msgspec.UnsetType | None = msgspec.UNSET
    likely_hi: float | msgspec.UnsetType | None = msgspec.UNSET


class Results(msgspec.Struct):
    results: list[Result]


PointResult: Any = msgspec.defstruct(
    "PointResult",
    [
        (each.name, Literal["point"] if each.name == "scope" else each.type, each.default)
        for each in msgspec.structs.fields(Result)
        if each.name != "version"
    ],
)
PointResults = msgspec.defstruct("PointResults", [("results", list[PointResult])])


class CityResults(Results, kw_only=True):
    unavailable: list[str] = []
    """Only with `partial`: the districts that are left out. Their lack of rows is no all-clear."""


def results_of(
    ids: Sequence[str],
    kinds: Kinds,
    periods: Iterable[tuple[int, int]],
    values: Values,
    stats: Sequence[str],
    sums: Sequence[Floats] = (),
) -> list[Result]:
    """`periods` has each value's start and end. Unknown numbers stay NaN, which is encoded as null.

    `sums` has the mean, bound and likely range of `sum`, unless they are the average's times the readings.
    """
    scope, confidence = values.scope, values.confidence
    plain, leq = [stat for stat in stats if stat != "leq"], [stat for stat in stats if stat == "leq"]
    columns = (
        *(values.owner, values.channel, values.readings, values.status, values.observed, values.version),
        *(values.suspect, values.reason, values.mean, values.lo, values.hi, *values.likely, *sums),
    )
    results, count = [], 3 + len(values.likely)
    for period, row in zip(periods, zip(*(column.tolist() for column in columns), strict=True), strict=True):
        owner, channel, readings, status, observed, version, suspect, reason, *figures = row
        start, end = map(time_text, period)
        kind = kinds[channel]
        why = PERIOD_REASONS[reason] if status == ResultStatus.UNKNOWN else None
        for stat in leq if is_leq(channel) else plain:
            numbers = figures[:count]
            if stat == "sum" and kind.derived:
                continue
            if stat == "sum":
                numbers = figures[count:] or [each * readings for each in numbers]
            fields: tuple[Any, ...] = (
                *(start, end, scope, ids[owner], kind.name, stat, kind.unit, STATUSES[status]),
                *(*numbers[:3], confidence, observed, version, suspect, why, *numbers[3:]),
            )
            results.append(Result(*fields))
    return results


def fragment(
    entry: Entry,
    values: Values,
    stats: Sequence[str],
    form: str = "json",
    districts: Mapping[str, District] | None = None,
) -> bytes:
    """`form` is json, geojson, arrow or csv. GeoJSON takes names and boundaries from `districts`."""
    index, scope = entry.index, values.scope
    if form in ("arrow", "csv"):
        return (arrow_fragment if form == "arrow" else csv_rows)(
            table_of_values(index, entry.window, values, stats)
        )
    timing = index.layout.timing
    periods = [(timing.start_s(entry.window), timing.close_s(entry.window))] * len(values.owner)
    results = results_of(index.ids[scope], index.layout.kinds, periods, values, stats)
    if form == "json":
        return items(results)
    owners = zip(values.owner.tolist(), values.channel.tolist(), strict=True)
    names = ((index.ids[scope][owner], index.layout.kinds[channel].name) for owner, channel in owners)
    places = dict(zip(names, index.positions[scope][values.owner].tolist(), strict=True))
    known = districts or {} if scope == "district" else {}

    boundary_of = cache(
        lambda district: msgspec.Raw(msgspec.json.encode(as_geojson(known[district].polygons)))
    )

    def feature(row: Result) -> dict[str, Any]:
        district = known.get(row.id)
        geometry: dict[str, Any] = {"type": "Point", "coordinates": places[row.id, row.kind]}
        if district and district.polygons:
            geometry = {"type": "MultiPolygon", "coordinates": boundary_of(row.id)}
        properties = msgspec.to_builtins(row) | {"name": district.name} if district else row
        return {"type": "Feature", "geometry": geometry, "properties": properties}

    return items([feature(row) for row in results])


def items(values: Sequence[object]) -> bytes:
    return msgspec.json.encode(values)[1:-1]


def joined(fragments: Iterable[bytes]) -> bytes:
    return b",".join(filter(None, fragments))


def table_of_values(index: Index, window: int | Ints, values: Values, stats: Sequence[str]) -> pa.Table:
    """A few rows, or those of many windows, bring only their own ids."""
    rows = index.table.arrow(window, values, stats)
    if np.ndim(window) or rows.num_rows < len(index.ids[values.scope]) // 4:
        ids = rows["id"].cast(pa.string()).dictionary_encode()
        rows = rows.set_column(rows.schema.get_field_index("id"), "id", ids)
    return rows
