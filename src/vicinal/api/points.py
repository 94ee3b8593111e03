"""Estimates for any spot, made in the read process from a confirmed block. No worker is asked."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import Any, TypeVar

import numpy as np
from cachetools import LRUCache
from scipy.spatial import KDTree

from vicinal.api.http.admission import Gate
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.entry import Entry
from vicinal.core.arrays import Floats, Ints
from vicinal.core.places import geocentric_m
from vicinal.places.interpolator import Interpolator
from vicinal.results.block import SensorRows, View

CELLS_KEPT, PREPARED_KEPT = 32, 64
GATHER_S = 0.01
"""Spots are worked out together, since ten cost little more than one."""

Spot = tuple[float, float]
"""Latitude and longitude."""
T = TypeVar("T")


class Points:
    def __init__(self, catalog: Catalog, gate: Gate) -> None:
        """`gate` limits the preparations that wait."""
        self._catalog, self._gate = catalog, gate
        self._thread = ThreadPoolExecutor(1, "points")
        self._interpolators = lru_cache(CELLS_KEPT)(Interpolator)
        self._prepared: LRUCache[Hashable, asyncio.Future[Any]] = LRUCache(PREPARED_KEPT)

    async def cell_of(self, cells: list[str], spot: Spot) -> str:
        """Of one plan's cells, that which has the nearest sensor."""
        if len(cells) == 1:
            return cells[0]
        tree, home = await self._once(self._catalog.last_name(cells[0]), partial(self._sensors_of, cells))
        return cells[home.item(tree.query(_positions([spot]))[1][0])]

    async def rows(self, entry: Entry, spot: Spot) -> SensorRows:
        """A row for each channel of the entry's cell."""
        batches = await self._once(entry.key, partial(self._batches_for, entry))
        return await batches.join(spot)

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

    def _sensors_of(self, cells: list[str]) -> tuple[KDTree, Ints]:
        layouts = [self._catalog.index(cell, self._catalog.last_name(cell)).layout for cell in cells]
        positions = [geocentric_m(each.city.lat, each.city.lon)[: each.owned] for each in layouts]
        home = np.arange(len(cells), dtype=np.uint16).repeat([each.owned for each in layouts])
        return KDTree(np.concatenate(positions), balanced_tree=False), home

    def _batches_for(self, entry: Entry) -> Coalescer[Spot, SensorRows]:
        interpolator = self._interpolators(entry.index.layout)
        fields = interpolator.fields(entry.sensors(View.SCREENED))

        async def estimate(spots: list[Spot]) -> list[SensorRows]:
            rows = interpolator.rows(fields, interpolator.spots(_positions(spots)))
            return [rows.take(each) for each in np.arange(len(rows.mean)).reshape(-1, len(spots)).T]

        return Coalescer(estimate, GATHER_S)


def _positions(spots: list[Spot]) -> Floats:
    return geocentric_m(*np.array(spots).T)
