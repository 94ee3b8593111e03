"""Estimates for any spot, made in the read process from a confirmed block. No worker is asked."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import lru_cache, partial
from operator import attrgetter
from typing import Any, TypeVar

import msgspec
import numpy as np
from cachetools import LRUCache
from scipy.spatial import KDTree

from vicinal.api.http.admission import Gate
from vicinal.api.query import first
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.entry import Entry
from vicinal.api.rows import PointResult, PointResults, Result, results_of
from vicinal.core.arrays import Floats
from vicinal.core.configuration import Name
from vicinal.core.places import geocentric_m
from vicinal.places.compiled_rows import CompiledField
from vicinal.places.interpolator import Interpolator
from vicinal.results.block import SensorRows, View
from vicinal.results.selection import Selection
from vicinal.results.table import place_values

CELLS_KEPT, PREPARED_KEPT = 32, 96
CELLS_TRIED = 12
GATHER_S = 0.015
"""Spots are worked out together, since ten cost little more than one."""

Spot = tuple[float, float]
"""Latitude and longitude."""
Question = tuple[Spot, Selection]
T = TypeVar("T")
_point_fields = attrgetter(*PointResult.__struct_fields__)


class Points:
    def __init__(self, catalog: Catalog, gate: Gate) -> None:
        """`gate` limits the preparations that wait."""
        self._catalog, self._gate = catalog, gate
        self._thread = ThreadPoolExecutor(1, "points")
        self._interpolators = lru_cache(CELLS_KEPT)(Interpolator)
        self._prepared: LRUCache[Hashable, asyncio.Future[Any]] = LRUCache(PREPARED_KEPT)

    async def cell_of(self, cells: list[str], spot: Spot) -> str:
        """The cell, among those of one plan, that has the nearest sensor."""
        if len(cells) == 1:
            return cells[0]
        position, name = _positions([spot])[0], self._catalog.last_name(cells[0])
        low, high = await self._once(name, partial(self._boxes, cells, name))
        least_m, (best_m, best) = (
            np.linalg.norm(position - position.clip(low, high), axis=1),
            (np.inf, cells[0]),
        )
        for at in np.argsort(least_m)[:CELLS_TRIED].tolist():
            if least_m[at] < best_m:
                tree = await self._once((cells[at], name), partial(self._tree, cells[at], name))
                best_m, best = min((best_m, best), (tree.query(position)[0], cells[at]))
        return best

    async def answer(self, entry: Entry, spot: Spot, selection: Selection) -> bytes:
        """`PointResults` as JSON."""
        view = View.FIRST if selection.view == View.FIRST else View.SCREENED
        batches = await self._once((entry.key, view), partial(self._batches_for, entry, view))
        results = await batches.join((spot, selection))
        return msgspec.json.encode(PointResults([PointResult(*_point_fields(row)) for row in results]))

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _once(self, key: Hashable, prepare: Callable[[], T]) -> Awaitable[T]:
        """Runs `prepare` in the thread, however many readers wait for it."""

        async def run() -> T:
            try:
                with self._gate:
                    return await asyncio.get_running_loop().run_in_executor(self._thread, prepare)
            except Exception:
                self._prepared.pop(key, None)
                raise

        if (future := self._prepared.get(key)) is None:
            future = self._prepared[key] = asyncio.create_task(run())
        return asyncio.shield(future)

    def _sensors(self, cell: str, name: Name) -> Floats:
        listed = self._catalog.site.named(cell, name)
        own = next(each for each in listed.cells if each.id == cell)
        return geocentric_m(*listed.sensors.positions(own.gateways, own.districts).T)

    def _boxes(self, cells: list[str], name: Name) -> Floats:
        """(2, cells, 3): the corners of a box around each cell's sensors."""
        every = (self._sensors(cell, name) for cell in cells)
        return np.stack([(each.min(axis=0), each.max(axis=0)) for each in every], axis=1)

    def _tree(self, cell: str, name: Name) -> KDTree:
        return KDTree(self._sensors(cell, name), balanced_tree=False)

    def _batches_for(self, entry: Entry, view: View) -> Coalescer[Question, list[Result]]:
        interpolator = self._interpolators(entry.index.layout)
        screened = first.screened(entry) if view == View.FIRST else entry.sensors(view)
        fields = interpolator.fields(screened, first.summary_in(entry, view, detail=True).suspects)
        compiled = list(map(CompiledField, fields))

        async def estimate(asked: list[Question]) -> list[list[Result]]:
            xyz_m = _positions([spot for spot, _ in asked])
            return _results(entry, interpolator.joined([field.rows(xyz_m) for field in compiled]), asked)

        return Coalescer(estimate, GATHER_S)


def _positions(spots: list[Spot]) -> Floats:
    return geocentric_m(*np.array(spots).T)


def _results(entry: Entry, rows: SensorRows, asked: list[Question]) -> list[list[Result]]:
    """Each question's results. Those with one selection are worked out together."""
    layout, ids = entry.index.layout, [f"{lat},{lon}" for (lat, lon), _ in asked]
    period = layout.timing.start_s(entry.window), layout.timing.close_s(entry.window)
    numbers, found = np.arange(len(rows.mean)).reshape(-1, len(asked)), defaultdict(list)
    for selection in {selection for _, selection in asked}:
        channels = np.isin(layout.place_channels, selection.channels(layout.kinds))
        chosen = numbers[channels][:, [each == selection for _, each in asked]].ravel()
        values = place_values(layout, rows, selection.confidence, chosen, likely=selection.likely)
        for row in results_of(
            ids, layout.kinds, [period] * len(chosen), replace(values, scope="point"), selection.stats
        ):
            found[row.id, selection].append(row)
    return [found[name, selection] for name, (_, selection) in zip(ids, asked, strict=True)]
