"""The rows of some sensors or districts, window by window. Runs in a worker."""

import itertools

import numpy as np

from vicinal.api.history.scan import scan
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Series
from vicinal.api.rows import items, results_of
from vicinal.core.arrays import Ints
from vicinal.results.block import SensorRows
from vicinal.results.index import Index
from vicinal.results.table import district_values, raw_values, sensor_values


def load(catalog: Catalog, cell: str, request: Series, windows: list[int]) -> dict[int, tuple[int, bytes]]:
    """The serial and the JSON fragment of each of the windows, which must be in order."""
    scope, selection, loaded = request.scope, request.selection, {}

    def choose(index: Index) -> Ints:
        return index.rows_named(scope, request.ids, selection)

    for run in scan(catalog, cell, scope, selection.view, windows, choose):
        layout, rows = run.index.layout, np.tile(run.rows, len(run.serials))
        if isinstance(run.part, SensorRows):
            values = sensor_values(layout, run.part, selection.confidence, rows, taken=True)
            if request.raw:
                values = raw_values(values, catalog.site.of_cell(cell, run.configuration), list(run.serials))
        else:
            values = district_values(layout, run.part, selection.confidence, rows, taken=True)
        periods = [
            (layout.timing.start_s(w), layout.timing.close_s(w)) for w in run.serials for _ in run.rows
        ]
        results = results_of(run.index.ids[scope], layout.kinds, periods, values, selection.stats)
        each, remaining = len(results) // len(run.serials), iter(results)
        for window, serial in run.serials.items():
            own = itertools.islice(remaining, each)
            loaded[window] = serial, items([row for row in own if row.status == "exact" or not request.final])
    return loaded
