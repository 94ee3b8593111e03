"""The rows of some sensors or districts, window by window. Runs in a worker."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import cache

import numpy as np
import pyarrow as pa

from vicinal.api.history.scan import Run, is_by_sensor, scan
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Series
from vicinal.api.rows import Result, items, results_of, table_of_values
from vicinal.core.arrays import Ints
from vicinal.results.block import SensorRows
from vicinal.results.index import Index
from vicinal.results.raw import hygrometer_rows, raw_values
from vicinal.results.table import Values, district_values, place_values, places_of, sensor_values
from vicinal.results.versions import above
from vicinal.schema.arrow import arrow_fragment

JOB_BLOCKS = 120


def load(catalog: Catalog, cell: str, request: Series, windows: list[int]) -> dict[int, tuple[int, bytes]]:
    """The serial and the fragment of the windows, which must be in order, or of as many as one job takes."""
    scope, loaded = request.scope, dict[int, tuple[int, bytes]]()
    if scope == "place" or (scope == "sensor" and not is_by_sensor(catalog, cell, windows[0])):
        windows = windows[:JOB_BLOCKS]
    for scanned in scan(catalog, cell, scope, request.selection.view, windows, chooser(request)):
        run, values = values_of(catalog, cell, request, scanned)
        fragments = (_as_arrow if request.arrow else _as_json)(run, values, request)
        loaded.update(zip(run.serials, zip(run.serials.values(), fragments, strict=True), strict=True))
    return loaded


def chooser(request: Series) -> Callable[[Index], Ints]:
    """Which rows of a layout to scan. For raw values, each is followed by its hygrometer's."""

    @cache
    def choose(index: Index) -> Ints:
        rows = index.rows_named(request.scope, request.ids, request.selection)
        return (
            np.column_stack([rows, hygrometer_rows(index.layout, rows)]).ravel() if _is_raw(request) else rows
        )

    return choose


def values_of(catalog: Catalog, cell: str, request: Series, scanned: Run) -> tuple[Run, Values]:
    """With the run of the rows that those are for."""
    run, hygrometers = _unpaired(scanned) if _is_raw(request) else (scanned, None)
    layout, rows, selection = run.index.layout, np.tile(run.rows, len(run.serials)), request.selection
    if isinstance(run.part, SensorRows) and request.scope == "place":
        listed = len(run.index.places)
        values = place_values(layout, run.part, selection.confidence, rows, listed, selection.likely)
    elif isinstance(run.part, SensorRows):
        values = sensor_values(
            layout, run.part, selection.confidence, rows, taken=True, likely=selection.likely
        )
        if hygrometers:
            configuration = catalog.site.of_cell(cell, run.configuration)
            values = raw_values(values, configuration, list(run.serials), hygrometers)
    else:
        values = district_values(
            layout, run.part, selection.confidence, rows, taken=True, likely=selection.likely
        )
    if catalog.site.serial_floor(cell, next(iter(run.serials))):  # No later window's is higher.
        floors = [catalog.site.serial_floor(cell, window) for window in run.serials]
        values = above(values, np.repeat(floors, len(run.rows)))
    return run, values


def results_in(run: Run, values: Values, request: Series) -> list[Result]:
    timing, kinds = run.index.layout.timing, run.index.layout.kinds
    periods = [(timing.start_s(window), timing.close_s(window)) for window in run.serials for _ in run.rows]
    return results_of(run.index.ids[request.scope], kinds, periods, values, request.selection.stats)


def table_of(run: Run, values: Values, request: Series) -> pa.Table:
    """In the order of the JSON, where a value's statistics follow one another."""
    stats, windows = request.selection.stats, np.fromiter(run.serials, np.int64).repeat(len(run.rows))
    places = np.concatenate(places_of(values, stats, run.index.layout.kinds))
    table = table_of_values(run.index, windows, values, stats)
    return table if len(stats) == 1 else table.take(np.argsort(places, kind="stable"))


def _is_raw(request: Series) -> bool:
    return request.raw and request.scope == "sensor"


def _unpaired(run: Run) -> tuple[Run, SensorRows]:
    """Splits a run in which each row is followed by its hygrometer's."""
    assert isinstance(run.part, SensorRows)
    own = np.arange(0, len(run.part.mean), 2)
    return replace(run, rows=run.rows[::2], part=run.part.take(own)), run.part.take(own + 1)


def _as_json(run: Run, values: Values, request: Series) -> Iterator[bytes]:
    results = results_in(run, values, request)
    each, remaining = len(results) // len(run.serials), iter(results)
    for _ in run.serials:
        yield items(list(itertools.islice(remaining, each)))


def _as_arrow(run: Run, values: Values, request: Series) -> Iterator[bytes]:
    table = table_of(run, values, request)
    each = len(table) // len(run.serials)
    for at in range(len(run.serials)):
        yield arrow_fragment(table.slice(at * each, each)) if each else b""
