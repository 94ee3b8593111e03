"""Estimates for any spot, made in the read process from a confirmed block. No worker is asked."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import Any, TypeVar

import msgspec
import numpy as np
from cachetools import LRUCache

from vicinal.api.http.admission import Gate
from vicinal.api.query import first
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.entry import Entry
from vicinal.api.query.requests import CELLS_PREPARED_MAX, Spot
from vicinal.api.rows import results_of
from vicinal.core.arrays import Floats
from vicinal.core.bounds.estimates import Reason
from vicinal.core.sensors.places import geocentric_m
from vicinal.core.settings.configuration import Name
from vicinal.places.compiled_rows import CompiledField
from vicinal.places.interpolator import Interpolator
from vicinal.places.locator import Locator
from vicinal.results.block import SensorRows, View
from vicinal.results.selection import Selection
from vicinal.results.table import place_values
from vicinal.site.plan import Configuration

WINDOWS_KEPT, LOCATORS_KEPT = 2 * CELLS_PREPARED_MAX, 4
GATHER_S = 0.015
"""Single spots are worked out together, since ten cost little more than one."""

Question = tuple[Spot, Selection]
T = TypeVar("T")
Prepared = LRUCache[Hashable, asyncio.Future[Any]]


class Points:
    def __init__(self, catalog: Catalog, gate: Gate) -> None:
        """`gate` limits the preparations that wait."""
        self._catalog, self._gate = catalog, gate
        self._thread = ThreadPoolExecutor(1, "points")
        self._interpolators = lru_cache(CELLS_PREPARED_MAX)(Interpolator)
        self._windows: Prepared = LRUCache(WINDOWS_KEPT)
        self._locators: Prepared = LRUCache(LOCATORS_KEPT)

    async def cell_of(self, listed: Configuration, spot: Spot) -> str:
        """The cell that has the nearest sensor of that configuration's list."""
        if len(cells := [cell.id for cell in listed.cells]) == 1:
            return cells[0]
        making = partial(Locator, cells, partial(self._sensors, listed.name))
        locator: Locator = await self._once(self._locators, listed.name, making)
        while (found := locator.cells_of(_positions([spot]))[0]) is None:
            await asyncio.get_running_loop().run_in_executor(self._thread, locator.load_wanted)
        return found

    def cells_of(self, listed: Configuration, spots: list[Spot]) -> list[str | None]:
        """`cell_of` each spot, or None where that would have to wait."""
        if len(listed.cells) == 1:
            return [listed.cells[0].id] * len(spots)
        making = self._locators.get(listed.name)
        if not (making and making.done()):
            return [None] * len(spots)
        locator: Locator = making.result()
        return locator.cells_of(_positions(spots))

    async def answer(self, entry: Entry, spot: Spot, selection: Selection) -> bytes:
        """`PointResults` as JSON."""
        return await (await self._window(entry, selection)).singles.join((spot, selection))

    async def answers(self, entry: Entry, spots: list[Spot], selection: Selection) -> list[bytes]:
        return (await self._window(entry, selection)).bodies(spots, selection)

    def close(self) -> None:
        self._thread.shutdown(wait=False, cancel_futures=True)

    def _window(self, entry: Entry, selection: Selection) -> Awaitable["_Window"]:
        view = View.FIRST if selection.view == View.FIRST else View.SCREENED
        return self._once(
            self._windows,
            (entry.key, view),
            lambda: _Window(self._interpolators(entry.index.layout), entry, view),
        )

    def _once(self, kept: Prepared, key: Hashable, prepare: Callable[[], T]) -> Awaitable[T]:
        """Runs `prepare` in the thread, however many readers wait for it."""

        async def run() -> T:
            try:
                with self._gate:
                    return await asyncio.get_running_loop().run_in_executor(self._thread, prepare)
            except Exception:
                kept.pop(key, None)
                raise

        if (future := kept.get(key)) is None:
            future = kept[key] = asyncio.create_task(run())
        return asyncio.shield(future)

    def _sensors(self, name: Name, cell: str) -> Floats:
        listed = self._catalog.site.named(cell, name)
        own = next(each for each in listed.cells if each.id == cell)
        return geocentric_m(*listed.sensors.positions(own.gateways, own.districts).T)


class _Window:
    """What one block tells of spots, in one view."""

    def __init__(self, interpolator: Interpolator, entry: Entry, view: View) -> None:
        screened = first.screened(entry) if view == View.FIRST else entry.sensors(view)
        fields = interpolator.fields(screened, first.summary_in(entry, view, detail=True).suspects)
        self._interpolator, self._fields = interpolator, list(map(CompiledField, fields))
        self._layout, timing = entry.index.layout, entry.index.layout.timing
        self._period = timing.start_s(entry.window), timing.close_s(entry.window)
        self.singles: Coalescer[Question, bytes] = Coalescer(self._answer, GATHER_S)

    def bodies(self, spots: list[Spot], selection: Selection) -> list[bytes]:
        layout, xyz_m, wanted = self._layout, _positions(spots), selection.channels(self._layout.kinds)
        channels = [at for at, channel in enumerate(layout.place_channels.tolist()) if channel in wanted]
        derives, unused = (
            max(channels, default=0) >= len(self._fields),
            SensorRows.unknown(len(spots), Reason.FAILED),
        )
        rows = self._interpolator.joined(
            [
                field.rows(xyz_m) if derives or at in channels else unused
                for at, field in enumerate(self._fields)
            ]
        )
        chosen = (np.arange(len(spots))[:, None] + len(spots) * np.array(channels, np.intp)).ravel()
        values = place_values(layout, rows, selection.confidence, chosen, likely=selection.likely)
        ids, periods = [f"{lat},{lon}" for lat, lon in spots], [self._period] * len(chosen)
        results = results_of(ids, layout.kinds, periods, values, selection.stats, of_points=True)
        each = len(results) // len(spots)
        return [
            b'{"results":%b}' % msgspec.json.encode(results[at * each : (at + 1) * each])
            for at in range(len(spots))
        ]

    async def _answer(self, asked: list[Question]) -> list[bytes]:
        spots = defaultdict(list)
        for spot, selection in asked:
            spots[selection].append(spot)
        bodies = {selection: iter(self.bodies(alike, selection)) for selection, alike in spots.items()}
        return [next(bodies[selection]) for _, selection in asked]


def _positions(spots: list[Spot]) -> Floats:
    return geocentric_m(*np.array(spots).T)
