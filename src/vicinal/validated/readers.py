"""The validated files in the forms that a report and SQL take."""

from collections.abc import Callable, Iterator
from functools import cache
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from vicinal.archive.sql.source import Source, Wanted, during
from vicinal.archive.tables.parquet import TIME
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.opendata.hours import SCHEMA
from vicinal.results.hour_table import HourTable
from vicinal.results.periods import Period
from vicinal.validated.files import ValidatedFiles, check_whole_hours, with_ends

SQL_SCHEMA = pa.schema([("window_start", TIME), ("window_end", TIME), *SCHEMA.remove(0)])


class ReportHours:
    """It stands in for a `HourFetcher`."""

    def __init__(self, files: ValidatedFiles, zone: ZoneInfo) -> None:
        self._files, self._zone = files, zone

    def read(self, stretches: list[list[Period]]) -> Iterator[list[HourTable]]:
        for hours in stretches:
            check_whole_hours(hours, self._zone)
            rows = self._files.hours(hours[0][0], hours[-1][1])
            parts = rows.group_by(["scope", "kind"], use_threads=False).aggregate([]).to_pylist()
            yield [_table(rows, **each) for each in parts]


def _table(rows: pa.Table, scope: str, kind: str) -> HourTable:
    rows = rows.filter((pc.field("scope") == scope) & (pc.field("kind") == kind))
    ids = rows["id"].unique().sort()
    starts_s, hour = np.unique(rows["window_start"].cast(pa.int64()).to_numpy() // 1000, return_inverse=True)
    values = np.full((5, len(starts_s), len(ids)), np.nan, np.float32)
    names = "measured", "mean", "lo", "hi", "suspect"
    values[:, hour, pc.index_in(rows["id"], ids).to_numpy()] = [rows[name].to_numpy() for name in names]
    measured, mean, lo, hi, suspect = values
    listed = msgspec.msgpack.encode(ids.to_pylist())
    return HourTable(
        scope, kind, listed, starts_s.tolist(), measured, mean, mean - lo, hi - mean, suspect > 0
    )


def sql_source(opening: Callable[[], ValidatedFiles]) -> Source:
    """The files are opened only if a query needs them."""
    opened = cache(opening)

    def scan(wanted: Wanted) -> Iterator[pa.Table]:
        days = wanted.among(list(opened().stamps), lambda day_s: during(day_s, day_s + DAY_S))
        return (with_ends(rows, HOUR_S).cast(SQL_SCHEMA) for rows in opened().read(days))

    return Source(SQL_SCHEMA, scan)
