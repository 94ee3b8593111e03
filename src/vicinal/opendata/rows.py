"""Turns a day's tables of hours into the open data's rows."""

import itertools
from collections.abc import Container, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.past_lists import LISTED, PastLists
from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.opendata.hours import SCHEMA
from vicinal.quality.calibration import REASONS
from vicinal.quality.correction import DayAir
from vicinal.quality.days import HOURS
from vicinal.results.capture import CAPTURE_MIN
from vicinal.results.hour_table import HourTable
from vicinal.schema.cells import Cells

STATUSES = pa.array(["exact", "partial", "unknown"])
TOO_FEW = "too_few_sensors"
AIR = "air_mean", "air_lo", "air_hi"


class _Grid(NamedTuple):
    """One scope and kind. Arrays end in (HOURS, ids)."""

    ids: pa.Array
    figures: Floats
    """The mean, the reach down and up, what was measured, and whether it is suspect. All NaN with no row."""


class RowMaker:
    def __init__(self, site: Cells, lists: PastLists, corrected: Container[int]) -> None:
        """`corrected` has the codes of the kinds that reference stations correct."""
        self._site, self._lists, self._corrected = site, lists, corrected

    def rows(self, day_s: int, tables: Sequence[HourTable], air: DayAir | None) -> pa.Table:
        parts: dict[tuple[str, str], pa.Table] = {}
        for scope, kind in itertools.product(("sensor", "district"), self._site.kinds):
            if own := [table for table in tables if (table.scope, table.kind) == (scope, kind.name)]:
                grid = _grid(day_s, own)
                hour: Ints
                owner: Ints
                hour, owner = np.argwhere(~np.isnan(grid.figures[-1])).T
                where: dict[str, pa.Array] = {"district_id": grid.ids.take(owner)}
                if scope == "sensor":
                    hour, owner, where = self._located(day_s, kind, grid.ids, hour, owner)
                columns = _results(scope, kind, grid, day_s, hour, owner) | where
                if air and kind.code in self._corrected:
                    if scope == "sensor":
                        columns |= _sensors_air(air, hour, air.network.rows_of(kind.code, grid.ids)[owner])
                    else:
                        sensors = parts.get(("sensor", kind.name), SCHEMA.empty_table())
                        columns |= _districts_air(sensors, day_s, grid.ids, hour, owner)
                whole = [columns.get(field.name, pa.nulls(len(hour), field.type)) for field in SCHEMA]
                parts[scope, kind.name] = pa.table(whole, SCHEMA)
        districts_first = sorted(parts, key=lambda key: key[0] == "sensor")
        return pa.concat_tables([SCHEMA.empty_table(), *(parts[key] for key in districts_first)])

    def _located(
        self, day_s: int, kind: KindSpec, ids: pa.Array, hour: Ints, owner: Ints
    ) -> tuple[Ints, Ints, dict[str, pa.Array]]:
        """Keeps the rows of sensors that were listed in their hour, each as its first list then had it."""
        entry, lists = np.full((HOURS, len(ids)), -1), [LISTED.empty_table()]
        for listing in sorted(self._lists.during(day_s, day_s + DAY_S), key=lambda each: each.first_window):
            first, last = (
                (window * self._site.window_s - day_s) // HOUR_S
                for window in (listing.first_window, listing.end_window - 1)
            )
            listed, own = listing.sensors.filter(pc.field("kind") == kind.name), entry[first : last + 1]
            found = pc.index_in(ids, listed["id"]).fill_null(-1).to_numpy()
            own[:] = np.where((own < 0) & (found >= 0), found + sum(map(len, lists)), own)
            lists.append(listed)
        kept = entry[hour, owner] >= 0
        rows = (
            pa.concat_tables(lists).select(["district", "role", "lat", "lon"]).take(entry[hour, owner][kept])
        )
        return (
            hour[kept],
            owner[kept],
            dict(zip(("district_id", "role", "lat", "lon"), rows.columns, strict=True)),
        )


def hours_of(rows: pa.Table, day_s: int) -> Ints:
    """Which of the day's hours each row is for."""
    return np.asarray((rows["window_start"].cast(pa.int64()).to_numpy() // 1000 - day_s) // HOUR_S)


def _sensors_air(air: DayAir, hour: Ints, row: Ints) -> dict[str, pa.Array]:
    columns = dict(zip(AIR, map(figures, air.values[:, hour, row]), strict=True))
    return columns | {"air_reason": pa.array(REASONS).take(air.reason[hour, row])}


def _districts_air(
    sensors: pa.Table, day_s: int, ids: pa.Array, hour: Ints, owner: Ints
) -> dict[str, pa.Array]:
    """The means of the values and bounds of each hour's own members, if enough of them have one."""
    members = sensors.select(["window_start", "district_id", *AIR]).filter(
        pc.equal(sensors["role"], "member")
    )
    district = pc.index_in(members["district_id"], ids).fill_null(len(ids)).to_numpy()
    group, values = district * HOURS + hours_of(members, day_s), [members[name].to_numpy() for name in AIR]

    def sums(each: Floats | None) -> Floats:
        return np.asarray(np.bincount(group, each, (len(ids) + 1) * HOURS)[owner * HOURS + hour])

    known = sums(~np.isnan(values[0]))
    enough = known >= np.maximum(CAPTURE_MIN * sums(None), 1)
    means = (figures(sums(np.nan_to_num(each)) / np.where(enough, known, np.nan)) for each in values)
    reason = pa.array([TOO_FEW, None]).take(enough.astype(int))
    return dict(zip(AIR, means, strict=True)) | {"air_reason": reason}


def _grid(day_s: int, tables: Sequence[HourTable]) -> _Grid:
    """A later table has the last word, as one for the hour of a recut must."""
    names = {
        ids: pa.array(msgspec.msgpack.decode(ids), pa.string()) for ids in {table.ids for table in tables}
    }
    ids = pa.concat_arrays(list(names.values())).unique().sort()
    places = {key: pc.index_in(each, ids).to_numpy() for key, each in names.items()}
    values = np.full((5, HOURS, len(ids)), np.nan, np.float32)
    for table in tables:
        hours = (np.array(table.starts_s)[:, None] - day_s) // HOUR_S
        values[:, hours, places[table.ids]] = table.mean, table.down, table.up, table.measured, table.suspect
    return _Grid(ids, values)


def _results(
    scope: str, kind: KindSpec, grid: _Grid, day_s: int, hour: Ints, owner: Ints
) -> dict[str, pa.Array]:
    mean, down, up, measured, suspect = grid.figures[:, hour, owner]
    status = np.select([np.isnan(mean), (down > 0) | (up > 0) | (measured != mean)], [2, 1], 0)
    constants = {
        "scope": scope,
        "kind": kind.name,
        "unit": kind.unit,
        "stat": "leq" if kind.has_leq else "avg",
    }
    lo, hi = (
        np.maximum(mean - down, np.minimum(mean, kind.low)),
        np.minimum(mean + up, np.maximum(mean, kind.high)),
    )
    return {name: pa.repeat(text, len(hour)) for name, text in constants.items()} | {
        "window_start": pa.array(1000 * (day_s + HOUR_S * hour), SCHEMA.field("window_start").type),
        "id": grid.ids.take(owner),
        "status": STATUSES.take(status),
        "mean": figures(mean),
        "lo": figures(lo),
        "hi": figures(hi),
        "measured": figures(measured),
        "suspect": pa.array(suspect > 0),
    }


def figures(values: Floats) -> pa.Array:
    return pa.array(values.astype(np.float32), from_pandas=True)
