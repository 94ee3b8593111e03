"""Turns a block's rows into what readers see: status, mean, bound, share observed and version."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.spread import offsets_at
from vicinal.core.quantities.channels import is_leq, kind_of
from vicinal.core.quantities.kinds import CHANNELS, CODES, Kinds
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.core.settings.layout import Layout
from vicinal.results import limits
from vicinal.results.block import Block, DistrictRows, Rows, SensorRows, Summary
from vicinal.results.fullness import fullness


class ResultStatus(IntEnum):
    EXACT = 0
    PARTIAL = 1
    UNKNOWN = 2


STATUSES = tuple(status.name.lower() for status in ResultStatus)
SCOPES = ("sensor", "district")
"""The scopes that have readings."""
ALL_SCOPES = (*SCOPES, "place")
STATS = ("avg", "sum", "leq")
REASONS = tuple(reason.name.lower() for reason in Reason)
PLAIN = STATS[:2]
SLICE_ROWS = 1000
_About = tuple[str, float, Ints, Ints, Ints]
"""The first five fields of `Values`."""

LABEL = pa.dictionary(pa.int8(), pa.string())
SCHEMA = pa.schema(
    {
        "window_start": pa.timestamp("ms", "UTC"),
        "window_end": pa.timestamp("ms", "UTC"),
        "scope": LABEL,
        "id": pa.dictionary(pa.int32(), pa.string()),
        "kind": LABEL,
        "stat": LABEL,
        "unit": LABEL,
        "status": LABEL,
        "mean": pa.float64(),
        "lo": pa.float64(),
        "hi": pa.float64(),
        "confidence": pa.float64(),
        "observed": pa.float64(),
        "version": pa.int64(),
        "suspect": pa.bool_(),
        "reason": LABEL,
    }
)
LIKELY = ("likely_lo", "likely_hi")
LIKELY_SCHEMA = pa.schema([*SCHEMA, *(pa.field(name, pa.float64()) for name in LIKELY)])


def schema_of(likely: bool) -> pa.Schema:
    return LIKELY_SCHEMA if likely else SCHEMA


@dataclass(frozen=True)
class Values:
    """Chosen rows of one scope, as averages (or Leq). `mean`, `lo` and `hi` are NaN where unknown."""

    scope: str
    confidence: float
    owner: Ints
    """Indexes the layout's sensor ids or district ids, or the cell's places."""
    channel: Ints
    readings: Ints
    """How many the row covers. A sum is the average times this."""
    status: Ints
    mean: Floats
    lo: Floats
    hi: Floats
    observed: Floats
    version: Ints
    suspect: Bools
    reason: Ints
    likely_lo: Floats | None = None
    likely_hi: Floats | None = None
    """None unless the likely range was asked for."""

    @property
    def likely(self) -> tuple[Floats, ...]:
        """Both ends of the likely range, or nothing."""
        return () if self.likely_lo is None or self.likely_hi is None else (self.likely_lo, self.likely_hi)

    def with_likely(self, lo: Floats, hi: Floats) -> "Values":
        """Adds a likely range, which is kept within the bound."""
        return replace(self, likely_lo=np.maximum(lo, self.lo), likely_hi=np.minimum(hi, self.hi))


def sensor_values(
    layout: Layout,
    sensors: SensorRows,
    confidence: float,
    rows: Ints | None = None,
    taken: bool = False,
    likely: bool = False,
) -> Values:
    """`rows` are the layout's sensor rows, by default all. With `taken`, `sensors` holds just those."""
    pick = _sliced(rows)
    held = slice(None) if taken else pick
    owner = layout.row_sensor[pick]
    readings = np.full(len(owner), layout.timing.readings)
    about = ("sensor", confidence, owner, layout.row_channel[pick], readings)
    return _curved_values(about, sensors, held, likely, rows)


def place_values(
    layout: Layout,
    places: SensorRows,
    confidence: float,
    rows: Ints | None = None,
    listed: int = 0,
    likely: bool = False,
) -> Values:
    """`rows` are by default all. Given how many places are `listed`, `places` holds just those rows."""
    rows = np.arange(len(places.mean)) if rows is None else rows
    channel, owner = np.divmod(rows, listed or len(places.mean) // len(layout.place_channels) or 1)
    about = (
        "place",
        confidence,
        owner,
        layout.place_channels[channel],
        np.full(len(rows), layout.timing.readings),
    )
    return _curved_values(about, places, slice(None) if listed else rows, likely)


def _curved_values(
    about: _About, rows: SensorRows, pick: slice | Ints, likely: bool, numbers: Ints | None = None
) -> Values:
    shape, sd = rows.shape[pick].astype(np.intp), rows.sd[pick]

    def sides(curves: Floats) -> list[Floats]:
        return [side.take(shape) * sd for side in offsets_at(curves, about[1]).T]

    inner = sides(rows.likely().curves) if likely else []
    return _values(about, rows, pick, sd, sides(rows.curves), inner, numbers)


def district_values(
    layout: Layout,
    districts: DistrictRows,
    confidence: float,
    rows: Ints | None = None,
    taken: bool = False,
    likely: bool = False,
) -> Values:
    """`rows` are the layout's district rows, by default all. With `taken`, `districts` holds just those."""
    pick = slice(None) if rows is None else rows
    held = slice(None) if taken else pick
    readings = layout.published.size[pick] * layout.timing.readings
    about = (
        "district",
        confidence,
        layout.published.district[pick],
        layout.published.channel[pick],
        readings,
    )
    bound = list(offsets_at(districts.offsets[held], confidence).T)
    inner = list(offsets_at(districts.likely().offsets[held], confidence).T) if likely else []
    return _values(about, districts, held, districts.fleeting_sd[held], bound, inner, rows)


def _values(
    about: _About,
    rows: Rows,
    pick: slice | Ints,
    sd: Floats,
    bound: list[Floats],
    likely: list[Floats],
    numbers: Ints | None,
) -> Values:
    """`bound` has the offsets down and up, as has `likely`, if any. `numbers` are the layout's rows."""
    readings, reason = about[-1], rows.reason[pick]
    count = fullness(rows.count[pick], sd, readings)
    unknown = reason != Reason.KNOWN
    status = (count < readings).astype(np.int8) + unknown
    mean = np.where(unknown, np.nan, rows.mean[pick].astype(np.float64))
    low, high = mean - bound[0], mean + bound[1]
    if rows.limits is not None:
        least, most = limits.of_rows(rows.limits, about[3], numbers).T
        low = np.maximum(low, np.minimum(mean, least))
        high = np.minimum(high, np.maximum(mean, most))
    version, suspect = rows.version[pick], rows.suspect[pick]
    values = Values(*about, status, mean, low, high, count / readings, version, suspect, reason)
    return values.with_likely(mean - likely[0], mean + likely[1]) if likely else values


def places_of(values: Values, stats: Sequence[str], kinds: Kinds) -> list[Ints]:
    """For each statistic, the values that have it."""
    leq = is_leq(values.channel)
    derived = np.isin(values.channel, [spec.code for spec in kinds.derived])
    return [np.flatnonzero({"avg": ~leq, "sum": ~leq & ~derived, "leq": leq}[stat]) for stat in stats]


class ResultTable:
    """Makes Arrow tables of `SCHEMA` for one layout. Keep one, since it holds the ids as Arrow."""

    def __init__(self, layout: Layout, places: Places = NO_PLACES) -> None:
        self.layout = layout
        self._ids = {
            "sensor": pa.array(layout.city.sensor_ids[: layout.owned], pa.string()),
            "district": pa.array(layout.city.district_ids, pa.string()),
            "place": pa.array(places.ids, pa.string()),
        }
        specs = layout.kinds.specs
        place = np.zeros(CODES, np.int8)
        place[[spec.code for spec in specs]] = np.arange(len(specs))
        self._place = place[kind_of(np.arange(CHANNELS))]
        """Of each channel's kind."""
        self._kinds = pa.array([spec.name for spec in specs])
        units = pa.array([spec.unit for spec in specs]).dictionary_encode()
        self._unit, self._units = units.indices.to_numpy(), units.dictionary

    def sensors(
        self, block: Block, confidence: float, stats: Sequence[str] = PLAIN, rows: Ints | None = None
    ) -> pa.Table:
        values = sensor_values(self.layout, block.sensors, confidence, rows)
        return self.arrow(block.summary.window, values, stats)

    def districts(
        self, summary: Summary, confidence: float, stats: Sequence[str] = PLAIN, rows: Ints | None = None
    ) -> pa.Table:
        values = district_values(self.layout, summary.districts, confidence, rows)
        return self.arrow(summary.window, values, stats)

    def arrow(self, window: int | Ints, values: Values, stats: Sequence[str] = PLAIN) -> pa.Table:
        """A row for each value and each of `stats` that it has. `window` may have an entry for each value."""
        chosen = places_of(values, stats, self.layout.kinds)
        parts, sizes = list(map(_sliced, chosen)), list(map(len, chosen))
        size, window_ms = sum(sizes), self.layout.timing.window_s * 1000

        def pick(column: NDArray[Any], summed: bool = False) -> NDArray[Any]:
            pieces = [
                column[part] * values.readings[part] if summed and stat == "sum" else column[part]
                for stat, part in zip(stats, parts, strict=True)
            ]
            return pieces[0] if len(pieces) == 1 else np.concatenate(pieces)

        status, kind = pick(values.status), self._place.take(pick(values.channel))
        unknown = status == ResultStatus.UNKNOWN
        start_ms = pick(np.broadcast_to(np.asarray(window, np.int64) * window_ms, values.mean.shape))
        columns = [
            np.ascontiguousarray(start_ms),
            start_ms + window_ms,
            _labels(np.full(size, ALL_SCOPES.index(values.scope), np.int8), _SCOPES),
            pa.DictionaryArray.from_arrays(
                pick(values.owner).astype(np.int32), self._ids[values.scope], safe=False
            ),
            _labels(kind, self._kinds),
            _labels(np.array(list(map(STATS.index, stats)), np.int8).repeat(sizes), _STATS),
            _labels(self._unit.take(kind), self._units),
            _labels(status, _STATUSES),
            *(_array(pick(each, summed=True), ~unknown) for each in (values.mean, values.lo, values.hi)),
            np.full(size, values.confidence),
            pick(values.observed),
            pick(values.version).astype(np.int64),
            pick(values.suspect),
            _labels(pick(values.reason), _REASONS, unknown),
            *(_array(pick(each, summed=True), ~unknown) for each in values.likely),
        ]
        return pa.Table.from_arrays(columns, schema=schema_of(bool(values.likely)))


_SCOPES, _STATS, _STATUSES, _REASONS = map(pa.array, (ALL_SCOPES, STATS, STATUSES, REASONS))


def _labels(codes: Ints, names: pa.Array, valid: Bools | None = None) -> pa.Array:
    return pa.DictionaryArray.from_arrays(_array(codes.astype(np.int8), valid), names, safe=False)


def _array(column: NDArray[Any], valid: Bools | None) -> pa.Array:
    """Wraps a column without a copy, where `pa.array` with a mask would go through each entry."""
    bitmap = None if valid is None or valid.all() else pa.py_buffer(np.packbits(valid, bitorder="little"))
    data = pa.py_buffer(np.ascontiguousarray(column))
    return pa.Array.from_buffers(pa.from_numpy_dtype(column.dtype), len(column), [bitmap, data])


def _sliced(rows: Ints | None) -> slice | Ints:
    """Many rows that follow one another are quicker to take as a slice."""
    if rows is None:
        return slice(None)
    unbroken = len(rows) > SLICE_ROWS and rows[-1] - rows[0] == len(rows) - 1 and (np.diff(rows) == 1).all()
    return slice(rows[0], rows[-1] + 1) if unbroken else rows
