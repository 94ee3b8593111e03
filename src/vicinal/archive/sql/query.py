"""Runs a query in DuckDB over the archive's views."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial

import duckdb
import pyarrow as pa

from vicinal.archive.sql.contents import Contents
from vicinal.archive.sql.lists import places_source, sensors_source
from vicinal.archive.sql.scans import scan_hours, scan_windows
from vicinal.archive.sql.source import Source
from vicinal.archive.tables import results
from vicinal.archive.tables.parquet import TIME
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT
from vicinal.core.errors import InputError
from vicinal.site.site import Site

_RESULTS = """
CREATE VIEW {view} AS
SELECT window_start, window_end, scope, id, kind, stat, unit, status,
    mean, coalesce(lo, mean) AS lo, coalesce(hi, mean) AS hi,
    {confidence}::DOUBLE AS confidence, observed, version, suspect, reason
FROM stored_{view}
UNION ALL
SELECT window_start, window_end, scope, id, kind, 'sum', unit, status,
    coalesce(sum, mean * readings),
    coalesce(sum_lo, coalesce(lo, mean) * readings),
    coalesce(sum_hi, coalesce(hi, mean) * readings),
    {confidence}::DOUBLE, observed, version, suspect, reason
FROM stored_{view} WHERE stat = 'avg' AND readings > 0
"""


@contextmanager
def connected(
    contents: Contents | None, site: Site, more: Mapping[str, Source] | None = None
) -> Iterator[duckdb.DuckDBPyConnection]:
    """A database with the views, and `more`. A failed query raises its source's error, or `InputError`."""
    scans = {"windows": scan_windows, "hours": scan_hours}
    sources = {
        view: Source(results.SCHEMA, partial(scan, contents)) for view, scan in scans.items() if contents
    }
    lists = {"sensors": sensors_source(site), "places": places_source(site), **(more or {})}
    until_s = contents.complete_until_s() if contents else None
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as database:
        database.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        database.execute("SET python_enable_replacements = false")
        for view, source in lists.items():
            database.register(view, source)
        database.register(
            "archive", pa.table({"complete_until": pa.array([until_s and until_s * 10**6], TIME)})
        )
        for view, source in sources.items():
            database.register(f"stored_{view}", source)
            database.execute(_RESULTS.format(view=view, confidence=CONFIDENCE_DEFAULT))
        try:
            yield database
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            failures = (each.failure for each in (sources | lists).values())
            raise next(filter(None, failures), InputError(str(error))) from None
