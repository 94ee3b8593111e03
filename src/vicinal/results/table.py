"""Turns a block's rows into what readers see: status, mean, bound, share observed and version."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.channels import is_leq, kind_of
from vicinal.core.configuration import CellConfiguration
from vicinal.core.estimates import Reason
from vicinal.core.kinds import CODES
from vicinal.core.layout import Layout
from vicinal.core.spread import offsets_at
from vicinal.results.block import Block, DistrictRows, Rows, SensorRows, Summary


class Status(IntEnum):
    EXACT = 0
    PARTIAL = 1
    UNKNOWN = 2


STATUSES = tuple(status.name.lower() for status in Status)
SCOPES = ("sensor", "district")
STATS = ("avg", "sum", "leq")
REASONS = tuple(reason.name.lower() for reason in Reason)
PLAIN = STATS[:2]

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


@dataclass(frozen=True)
class Values:
    """Chosen rows of one scope, as averages (or Leq). `mean`, `lo` and `hi` are NaN where unknown."""

    scope: str
    confidence: float
    owner: Ints
    """Indexes the layout's sensor ids or district ids."""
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


def sensor_values(
    layout: Layout, sensors: SensorRows, confidence: float, rows: Ints | None = None, taken: bool = False
) -> Values:
    """`rows` are the layout's sensor rows, by default all. With `taken`, `sensors` holds just those."""
    pick = slice(None) if rows is None else rows
    held = slice(None) if taken else pick
    widths = offsets_at(sensors.curves, confidence).take(sensors.shape[held], axis=0)
    owner = layout.row_sensor[pick]
    readings = np.full(len(owner), layout.timing.readings)
    about = ("sensor", confidence, owner, layout.row_channel[pick], readings)
    return _values(about, sensors, held, widths * sensors.sd[held, None])


def district_values(
    layout: Layout, districts: DistrictRows, confidence: float, rows: Ints | None = None, taken: bool = False
) -> Values:
    """`rows` are the layout's district rows, by default all. With `taken`, `districts` holds just those."""
    pick = slice(None) if rows is None else rows
    held = slice(None) if taken else pick
    readings = layout.total_size[pick] * layout.timing.readings
    about = ("district", confidence, layout.total_district[pick], layout.total_channel[pick], readings)
    return _values(about, districts, held, offsets_at(districts.offsets[held], confidence))


def _values(
    about: tuple[str, float, Ints, Ints, Ints], rows: Rows, pick: slice | Ints, offsets: Floats
) -> Values:
    readings, count, reason = about[-1], rows.count[pick], rows.reason[pick]
    unknown = reason != Reason.KNOWN
    status = (count < readings).astype(np.int8) + unknown
    mean = np.where(unknown, np.nan, rows.mean[pick].astype(np.float64))
    low, high = mean - offsets[:, 0], mean + offsets[:, 1]
    if rows.limits is not None:
        channel = about[3]
        low = np.maximum(low, np.minimum(mean, rows.limits[:, 0].take(channel)))
        high = np.minimum(high, np.maximum(mean, rows.limits[:, 1].take(channel)))
    version, suspect = rows.version[pick], rows.suspect[pick]
    return Values(*about, status, mean, low, high, count / readings, version, suspect, reason)


def raw_values(values: Values, configuration: CellConfiguration, windows: list[int]) -> Values:
    """Undoes sensors' gains and offsets. `values` has the same rows for each of the windows in turn."""
    owners = values.owner[: len(values.owner) // len(windows)]
    gain, offset = np.ones((len(windows), len(owners))), np.zeros((len(windows), len(owners)))
    for at, window in enumerate(windows):
        if correction := configuration.correction(window):
            gain[at], offset[at] = (each[owners] for each in correction)
    mean, lo, hi = ((each - offset.ravel()) / gain.ravel() for each in (values.mean, values.lo, values.hi))
    return replace(values, mean=mean, lo=lo, hi=hi)


class ResultTable:
    """Makes Arrow tables of `SCHEMA` for one layout. Keep one, since it holds the ids as Arrow."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self._ids = {
            "sensor": pa.array(layout.city.sensor_ids[: layout.owned], pa.string()),
            "district": pa.array(layout.city.district_ids, pa.string()),
        }
        specs = layout.kinds.specs
        self._place = np.zeros(CODES, np.int8)
        self._place[[spec.code for spec in specs]] = np.arange(len(specs))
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
        chosen = [np.flatnonzero(is_leq(values.channel) == (stat == "leq")) for stat in stats]
        pick = np.concatenate(chosen)
        stat = np.repeat([STATS.index(stat) for stat in stats], [len(each) for each in chosen])
        scale = np.where(stat == STATS.index("sum"), values.readings[pick], 1)
        status = values.status[pick]
        unknown = status == Status.UNKNOWN
        start_ms = np.broadcast_to(window, values.mean.shape)[pick].astype(np.int64)
        start_ms *= self.layout.timing.window_s * 1000
        owner = values.owner[pick].astype(np.int32)
        kind = self._place[kind_of(values.channel[pick])]
        columns = [
            start_ms,
            start_ms + self.layout.timing.window_s * 1000,
            _labels(np.full(len(pick), SCOPES.index(values.scope), np.int8), _SCOPES),
            pa.DictionaryArray.from_arrays(owner, self._ids[values.scope], safe=False),
            _labels(kind, self._kinds),
            _labels(stat, _STATS),
            _labels(self._unit[kind], self._units),
            _labels(status, _STATUSES),
            *(pa.array(each[pick] * scale, mask=unknown) for each in (values.mean, values.lo, values.hi)),
            np.full(len(pick), values.confidence),
            values.observed[pick],
            values.version[pick].astype(np.int64),
            values.suspect[pick],
            _labels(values.reason[pick], _REASONS, ~unknown),
        ]
        return pa.Table.from_arrays(columns, schema=SCHEMA)


_SCOPES, _STATS, _STATUSES, _REASONS = map(pa.array, (SCOPES, STATS, STATUSES, REASONS))


def _labels(codes: Ints, names: pa.Array, null: Bools | None = None) -> pa.Array:
    return pa.DictionaryArray.from_arrays(pa.array(codes.astype(np.int8), mask=null), names, safe=False)
