"""Reads a few rows from each of many stored blocks. Runs in a worker."""

import itertools
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache

from vicinal.api.history import tiles
from vicinal.api.query.catalog import Catalog, locating
from vicinal.api.rollups.cache import SERIES, Cache, Key
from vicinal.archive import manifest
from vicinal.archive.span import ArchivedSpan
from vicinal.core.arrays import Ints
from vicinal.core.settings.configuration import Name
from vicinal.results.block import DistrictRows, PeriodMeans, SensorRows, View
from vicinal.results.codec import PackedDistricts, PackedSensors, decode_configuration
from vicinal.results.index import Index
from vicinal.storage.stubs import Held

RECENT_BYTES_MAX = 128 << 20
"""Room for an hour of a full cell's sensors."""
FEW_WINDOWS = 4
"""These are quicker to read from their blocks."""

Part = SensorRows | DistrictRows


class _Opened(NamedTuple):
    window: int
    serial: int
    configuration: Name | None
    rows: Any
    """`PackedSensors` or `PackedDistricts`."""


_recent: LRUCache[Hashable, _Opened] = LRUCache(RECENT_BYTES_MAX, lambda block: block.rows.size + 4096)


@dataclass(frozen=True)
class Run:
    """Consecutive blocks that were built under one configuration, and have the same limits."""

    configuration: Name | None
    index: Index
    rows: Ints
    """The layout's rows that were chosen."""
    serials: dict[int, int]
    """By window, rising."""
    part: Part
    """Those rows of the first window, then those of the second, and so on."""
    means: Sequence[PeriodMeans] = ()
    """Of all rows. They are complete only if the scan was `with_means`."""


def scan(
    catalog: Catalog,
    cell: str,
    scope: str,
    view: View,
    windows: list[int],
    choose: Callable[[Index], Ints],
    with_means: bool = False,
) -> Iterator[Run]:
    """`windows` must be in order, but the runs need not be. Windows that have no block are left out."""
    if scope == "sensor" and windows:
        wanted = set(windows)
        for held in catalog.blocks(cell).held(windows[0], windows[-1] + 1):
            left = {window: serial for window, serial in held.span.serials().items() if window in wanted}
            wanted -= left.keys()
            if held.evicted and not held.evicted.pointer.expired and not all(map(held.is_on_disk, left)):
                with locating(min(left)):
                    archived = catalog.blocks(cell).open(held.evicted)
                    runs = _from_archive(catalog, cell, view, archived, left, choose, with_means)
            else:
                runs = from_tiles(catalog, cell, view, held, left, choose, with_means)
            wanted |= left.keys()
            yield from runs
        windows = sorted(wanted)
    yield from from_blocks(catalog, cell, scope, view, windows, choose)


def from_blocks(
    catalog: Catalog, cell: str, scope: str, view: View, windows: list[int], choose: Callable[[Index], Ints]
) -> Iterator[Run]:
    blocks = _blocks(catalog, cell, scope, view, windows)
    for (name, _), alike in itertools.groupby(blocks, lambda block: (block.configuration, block.rows.limits)):
        index, serials = catalog.index(cell, name), dict[int, int]()
        means = list[PeriodMeans]()
        rows, packed = choose(index), _noted(alike, serials, means)
        part = (
            PackedSensors.decode_many(packed, rows, view)
            if scope != "district"
            else PackedDistricts.decode_many(list(packed), rows)
        )
        yield Run(name, index, rows, serials, part, means)


def is_by_sensor(catalog: Catalog, cell: str, window: int) -> bool:
    """Whether the window's span is stored by sensor too, so that all its windows cost no more than one."""
    return any(
        held.evicted or Cache(catalog, cell).has(Key(SERIES, held.span.number, held.span.digest))
        for held in catalog.blocks(cell).held(window, window + 1)
    )


def from_tiles(
    catalog: Catalog,
    cell: str,
    view: View,
    held: Held,
    left: dict[int, int],
    choose: Callable[[Index], Ints],
    with_means: bool = False,
) -> list[Run]:
    """What the cache has of these windows of a span, at these serials. It takes them out of `left`."""
    cache, found = Cache(catalog, cell), list[Run]()

    def take(file: tiles.Tiles) -> None:
        for part in file.parts:
            at, serials = _matching(part, left, with_means)
            if not serials:
                continue
            rows = choose(index := catalog.index(cell, part.configuration))
            if picked := file.rows(part, rows, at, view):
                found.append(Run(part.configuration, index, rows, serials, picked))
                _take_out(left, serials)

    for key in cache.tiles_of(held.span.number, held.span.digest):
        if len(left) > FEW_WINDOWS:
            cache.with_tiles(key, take)
        if len(left) <= FEW_WINDOWS:
            break
    return found


def _from_archive(
    catalog: Catalog,
    cell: str,
    view: View,
    archived: ArchivedSpan,
    left: dict[int, int],
    choose: Callable[[Index], Ints],
    with_means: bool,
) -> list[Run]:
    """As `from_tiles`."""
    found, series = [], archived.series
    for number, part in enumerate(series.parts):
        at, serials = _matching(part, left, with_means)
        if serials:
            rows = choose(index := catalog.index(cell, part.configuration))
            columns = series.pick(number, rows)
            if view in part.views:
                archived.overlay(number, rows, view, columns)
            picked = series.rows_of(number, columns, np.arange(len(part.windows))[at])
            found.append(Run(part.configuration, index, rows, serials, picked))
            _take_out(left, serials)
    return found


def _matching(
    part: tiles.Part | manifest.Part, left: dict[int, int], with_means: bool
) -> tuple[Ints | slice, dict[int, int]]:
    """The places among the part's windows of those that are `left`, and their serials."""
    serials = dict(zip(part.windows, part.serials, strict=True))
    lacking = set(part.with_means if with_means else ())
    if not lacking and serials == left:
        return slice(None), serials
    serials = {w: serial for w, serial in serials.items() if left.get(w) == serial and w not in lacking}
    return np.searchsorted(part.windows, list(serials)), serials


def _take_out(left: dict[int, int], taken: dict[int, int]) -> None:
    if len(taken) == len(left):
        return left.clear()
    for window in taken:
        del left[window]
    return None


def _noted(blocks: Iterable[_Opened], serials: dict[int, int], means: list[PeriodMeans]) -> Iterator[Any]:
    """One at a time, so that each is picked from while it is in the processor's cache."""
    for block in blocks:
        serials[block.window] = block.serial
        if isinstance(block.rows, PackedSensors) and block.rows.means:
            means.append(block.rows.means)
        yield block.rows


def _blocks(catalog: Catalog, cell: str, scope: str, view: View, windows: list[int]) -> Iterator[_Opened]:
    reader, kind = catalog.blocks(cell), view if scope == "district" else None
    serials = reader.serials(windows[0], windows[-1] + 1) if windows else {}
    known = {
        window: _recent.get((cell, scope, kind, window, serials[window]))
        for window in windows
        if window in serials
    }
    missing = [window for window, block in known.items() if block is None]
    summaries = (
        {row[0]: row for row in reader.summaries(missing[0], missing[-1] + 1)} if missing and kind else {}
    )
    for window, block in known.items():
        if block is None:
            if window in summaries:
                _, serial, summary = summaries[window]
                districts = PackedDistricts(summary, view)
                block = _Opened(window, serial, districts.configuration, districts)
            elif kind is None and (value := reader.value(window, serials[window])):
                name = decode_configuration(value.summary)
                block = _Opened(window, value.serial, name, PackedSensors(value.detail, scope))
            else:
                continue
            _recent[cell, scope, kind, window, block.serial] = block
        yield block
