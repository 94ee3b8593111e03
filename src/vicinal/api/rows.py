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
from vicinal.core.geometry.rings import as_geojson
from vicinal.core.quantities.channels import is_leq
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.configuration import District
from vicinal.core.timing import time_text
from vicinal.results.index import Index
from vicinal.results.periods import PERIOD_REASONS
from vicinal.results.table import STATUSES, Values
from vicinal.schema.arrow import arrow_fragment
from vicinal.schema.csv import csv_rows

_STATUSES: tuple[Any, ...] = STATUSES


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
    of_points: bool = False,
) -> list[Result]:
    """`periods` has each value's start and end. Unknown numbers stay NaN, which is encoded as null.

    `sums` has the mean, bound and likely range of `sum`, unless they are the average's times the readings.
    Results `of_points` are encoded as `PointResult`s.
    """
    scope: Any = "point" if of_points else values.scope
    versions = [msgspec.UNSET] * len(values.owner) if of_points else values.version.tolist()
    columns = values.owner, values.channel, values.readings, values.status, values.observed, values.suspect
    figures = values.mean, values.lo, values.hi, *values.likely, *sums
    rows = zip(
        periods,
        versions,
        *(column.tolist() for column in (*columns, values.reason)),
        zip(*(column.tolist() for column in figures), strict=True),
        strict=True,
    )
    results, count, confidence = [], 3 + len(values.likely), values.confidence
    labels = {channel: _labels_of(kinds, channel, stats) for channel in set(values.channel.tolist())}
    last, start, end = None, "", ""
    for period, version, owner, channel, readings, status, observed, suspect, reason, numbers in rows:
        if period != last:
            last, start, end = period, time_text(period[0]), time_text(period[1])
        (kind, unit, its_stats), name, state = labels[channel], ids[owner], _STATUSES[status]
        why = PERIOD_REASONS[reason] if state == "unknown" else None
        for stat in its_stats:
            shown, times = numbers, 1
            if stat == "sum":
                shown, times = (numbers[count:], 1) if sums else (numbers, readings)
            mean, lo, hi = shown[0] * times, shown[1] * times, shown[2] * times
            result = Result(
                start, end, scope, name, kind, stat, unit, state, mean, lo, hi,
                confidence, observed, version, suspect, why,
            )  # fmt: skip
            if count > 3:
                result.likely_lo, result.likely_hi = shown[3] * times, shown[4] * times
            results.append(result)
    return results


def _labels_of(kinds: Kinds, channel: int, stats: Sequence[str]) -> tuple[str, str, list[Any]]:
    """The channel's kind and unit, and those of `stats` that it has."""
    kind, leq = kinds[channel], is_leq(channel)
    its = [stat for stat in stats if (stat == "leq") == leq and not (stat == "sum" and kind.derived)]
    return kind.name, kind.unit, its


def results_in(entry: Entry, values: Values, stats: Sequence[str]) -> list[Result]:
    layout = entry.index.layout
    periods = [(layout.timing.start_s(entry.window), layout.timing.close_s(entry.window))] * len(values.owner)
    return results_of(entry.index.ids[values.scope], layout.kinds, periods, values, stats)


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
    results = results_in(entry, values, stats)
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
