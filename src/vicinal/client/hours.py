"""Fetches whole cells' hours from the nodes, across recuts."""

import itertools
from collections.abc import Iterator
from functools import partial
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client, path_with
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.threads import ahead
from vicinal.core.timing import FOREVER, Timing
from vicinal.results import capture, hour_table
from vicinal.results.hour_table import HourTable
from vicinal.results.periods import Period, windows_of
from vicinal.schema.cells import CellInfo, Cells, HourPage
from vicinal.schema.limits import IDS_MAX

REQUESTS_AT_ONCE = 6


class HourFetcher:
    def __init__(self, client: Client, site: Cells, zone: ZoneInfo, confidence: float) -> None:
        self._client, self._site, self._zone, self._confidence = client, site, zone, confidence
        self._timing = Timing(site.window_s, site.period_s)

    def read(self, stretches: list[list[Period]]) -> Iterator[list[HourTable]]:
        """Each stretch's tables. One for an hour that a recut divides comes after its cells' parts."""
        jobs = (partial(self._fetch, cell, hours) for hours in stretches for cell in self._cells_in(hours))
        answers = ahead(jobs, REQUESTS_AT_ONCE)
        for hours in stretches:
            tables = list(itertools.chain(*itertools.islice(answers, len(self._cells_in(hours)))))
            yield [*tables, *(each for hour in hours for each in self._across_recut(hour, tables))]

    def _cells_in(self, hours: list[Period]) -> list[CellInfo]:
        first, end = windows_of(self._timing, (hours[0][0], hours[-1][1]))
        cells = self._site.cells
        return [
            each for each in cells if max(first, each.first_window) < min(end, each.end_window or FOREVER)
        ]

    def _fetch(self, cell: CellInfo, hours: list[Period]) -> list[HourTable]:
        query = {"to": hours[-1][1], "tz": self._zone.key, "confidence": self._confidence}
        tables, page = list[HourTable](), HourPage([], hours[0][0])
        while page.next is not None:
            path = path_with(f"/v1/cells/{cell.id}/hours", **query | {"from": page.next})
            page = msgspec.msgpack.decode(self._client.transport.get(path).body, type=HourPage)
            tables += itertools.chain(*map(hour_table.decode, page.tables))
        return tables

    def _across_recut(self, hour: Period, tables: list[HourTable]) -> Iterator[HourTable]:
        """No cell has all of an hour in which the city was cut again, so that one is read as history."""
        if len({cell.first_window for cell in self._cells_in([hour])}) < 2:
            return
        own = [table for table in tables if hour[0] in table.starts_s]
        for scope in {table.scope for table in own}:
            lists = (msgspec.msgpack.decode(table.ids) for table in own if table.scope == scope)
            ids = sorted(set[str]().union(*lists))
            query = {"from": hour[0], "to": hour[1], "step": "hour", "stat": "avg,leq"}
            query |= {"tz": self._zone.key, "confidence": self._confidence}
            batches = (ids[at : at + IDS_MAX] for at in range(0, len(ids), IDS_MAX))
            rows = pa.concat_tables(
                page
                for batch in batches
                for page in self._client.history_pages(scope, batch, whole=False, **query)
            )
            for kind in self._site.kinds:
                stat = "leq" if kind.has_leq else "avg"
                if some := rows.filter((pc.field("kind") == kind.name) & (pc.field("stat") == stat)):
                    parts = [table for table in own if (table.scope, table.kind) == (scope, kind.name)]
                    yield _table_of(some, scope, kind, hour[0], parts)


def _table_of(rows: pa.Table, scope: str, kind: KindSpec, start_s: int, parts: list[HourTable]) -> HourTable:
    """History has what was published, and the cells' `parts` what was measured."""
    mean, low, high, suspect = (rows[name].to_numpy()[None] for name in ("mean", "lo", "hi", "suspect"))
    places = {name: at for at, name in enumerate(rows["id"].to_pylist())}
    sums = np.zeros((capture.TERMS, len(rows) + 1))
    if all(start_s in part.shared for part in parts):  # A node of level 2 sends none.
        for part in parts:
            sums[:, [places.get(name, -1) for name in msgspec.msgpack.decode(part.ids)]] += part.shared[
                start_s
            ]
    exact = pc.equal(rows["status"], "exact").to_numpy()
    measured = np.where(exact, mean, capture.measured(sums[:, :-1], kind.has_leq))
    ids = msgspec.msgpack.encode(rows["id"].to_pylist())
    return HourTable(scope, kind.name, ids, [start_s], measured, mean, mean - low, high - mean, suspect)
