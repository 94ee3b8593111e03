"""Turns a day's tables of hours into the open data's rows."""

import itertools
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.timing import FOREVER, HOUR_S, Timing
from vicinal.opendata.hours import SCHEMA
from vicinal.quality.air import DayAir
from vicinal.quality.calibration import REASONS
from vicinal.quality.days import HOURS, Network
from vicinal.results.capture import CAPTURE_MIN
from vicinal.results.hour_table import HourTable
from vicinal.results.periods import windows_of
from vicinal.schema.cells import Cells, CellSensors

STATUSES = pa.array(["exact", "partial", "unknown"])
RETIRED, TOO_FEW = "retired", "too_few_sensors"
_LISTED = pa.schema(
    dict.fromkeys(("id", "kind", "district", "role"), pa.string())
    | dict.fromkeys(("lat", "lon"), pa.float64())
)


class _Grid(NamedTuple):
    """One scope and kind. Arrays end in (HOURS, ids)."""

    ids: pa.Array
    figures: Floats
    """The mean, the reach down and up, what was measured, and whether it is suspect. All NaN with no row."""


class RowMaker:
    def __init__(self, client: Client, site: Cells, network: Network) -> None:
        self._client, self._site, self._network = client, site, network
        self._timing = Timing(site.window_s, site.period_s)
        self._list = lru_cache((HOURS + 1) * len(site.cells))(self._fetch_list)

    def rows(self, day_s: int, tables: Sequence[HourTable], air: DayAir | None) -> pa.Table:
        parts = [SCHEMA.empty_table()]
        for scope, kind in itertools.product(("district", "sensor"), self._site.kinds):
            if own := [table for table in tables if (table.scope, table.kind) == (scope, kind.name)]:
                grid = _grid(day_s, own)
                hour: Ints
                owner: Ints
                hour, owner = np.argwhere(~np.isnan(grid.figures[-1])).T
                where: dict[str, pa.Array] = {"district_id": grid.ids.take(owner)}
                if scope == "sensor":
                    hour, owner, where = self._located(day_s, kind, grid.ids, hour, owner)
                columns = _results(scope, kind, grid, day_s, hour, owner) | where
                if air and kind.code in air.kinds:
                    columns |= self._air(scope, kind, grid.ids, air, hour, owner)
                whole = [columns.get(field.name, pa.nulls(len(hour), field.type)) for field in SCHEMA]
                parts.append(pa.table(whole, SCHEMA))
        return pa.concat_tables(parts)

    def _located(
        self, day_s: int, kind: KindSpec, ids: pa.Array, hour: Ints, owner: Ints
    ) -> tuple[Ints, Ints, dict[str, pa.Array]]:
        """Keeps the rows of sensors that were listed in their hour, each as its first list then had it."""
        entry, lists = np.full((HOURS, len(ids)), -1), [_LISTED.empty_table()]
        for cell, number, hours in self._lists_of(day_s):
            listed = self._list(cell, number).filter(pc.field("kind") == kind.name)
            found = pc.index_in(ids, listed["id"]).fill_null(-1).to_numpy()
            entry[hours] = np.where(
                (entry[hours] < 0) & (found >= 0), found + sum(map(len, lists)), entry[hours]
            )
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

    def _lists_of(self, day_s: int) -> Iterator[tuple[str, int, Ints]]:
        """Each cell's lists that were in force during the day, oldest first, with their hours."""
        starts_s = range(day_s, day_s + HOURS * HOUR_S, HOUR_S)
        first, end = np.array([windows_of(self._timing, (at_s, at_s + HOUR_S)) for at_s in starts_s]).T
        for cell in self._site.cells:
            edges = [cell.first_window, *cell.sensor_lists_from[1:], cell.end_window or FOREVER]
            for number, (since, until) in zip(cell.sensor_lists, itertools.pairwise(edges), strict=False):
                if len(hours := np.flatnonzero(np.maximum(first, since) < np.minimum(end, until))):
                    yield cell.id, number, hours

    def _fetch_list(self, cell: str, number: int) -> pa.Table:
        body = self._client.transport.get(f"/v1/cells/{cell}?configuration={number}").body
        sensors = msgspec.json.decode(body, type=CellSensors).sensors
        sensors.role = sensors.role or ["member"] * len(sensors.id)
        return pa.table([getattr(sensors, name) for name in _LISTED.names], _LISTED)

    def _air(
        self, scope: str, kind: KindSpec, ids: pa.Array, air: DayAir, hour: Ints, owner: Ints
    ) -> dict[str, pa.Array]:
        if scope == "sensor":
            row = self._network.rows_of(kind.code, ids)[owner]
            values = np.where(row >= 0, air.values[:, hour, row], np.nan)
            reason = pa.array([*REASONS, RETIRED]).take(
                np.where(row >= 0, air.reason[hour, row], len(REASONS))
            )
        else:
            values = self._district_air(kind, ids, air)[:, hour, owner]
            reason = pa.array([None, TOO_FEW]).take(np.isnan(values[0]).astype(int))
        return dict(zip(("air_mean", "air_lo", "air_hi"), map(figures, values), strict=True)) | {
            "air_reason": reason
        }

    def _district_air(self, kind: KindSpec, ids: pa.Array, air: DayAir) -> Floats:
        """(3, HOURS, ids): the means of the members' values and of their bounds' ends, if enough have one."""
        network = self._network
        members = np.flatnonzero((network.kind == kind.code) & ~network.is_evidence)
        district = pc.index_in(network.district.take(members), ids).fill_null(len(ids)).to_numpy()

        def sums(values: Floats) -> Floats:
            return np.array([np.bincount(district, each, len(ids) + 1)[:-1] for each in values])

        known = sums(~np.isnan(air.values[0][:, members]))
        enough = known >= np.maximum(CAPTURE_MIN * np.bincount(district, None, len(ids) + 1)[:-1], 1)
        totals = np.array([sums(np.nan_to_num(each[:, members])) for each in air.values])
        return np.asarray(totals / np.where(enough, known, np.nan))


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
