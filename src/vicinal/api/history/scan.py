"""Reads a few rows from each of many stored blocks. Runs in a worker."""

import itertools
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache

from vicinal.api.query.catalog import Catalog, locating
from vicinal.api.rollups.cache import SERIES, Cache, Key
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables.series import SensorSeries
from vicinal.core.arrays import Ints
from vicinal.core.configuration import Name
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
    left = dict.fromkeys(windows)
    if scope == "sensor" and windows:
        for held in catalog.blocks(cell).held(windows[0], windows[-1] + 1):
            for run in _by_sensor(catalog, cell, view, held, left, choose, with_means):
                left = {window: None for window in left if window not in run.serials}
                yield run
    blocks = _blocks(catalog, cell, scope, view, list(left))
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


def _by_sensor(
    catalog: Catalog,
    cell: str,
    view: View,
    held: Held,
    windows: Collection[int],
    choose: Callable[[Index], Ints],
    with_means: bool,
) -> list[Run]:
    """What the cache or the archive has of these windows of a span, at the serials that the replica has."""
    wanted = {window: serial for window, serial in held.span.serials().items() if window in windows}

    def runs(series: SensorSeries, archived: ArchivedSpan | None = None) -> list[Run]:
        found = []
        for number, part in enumerate(series.parts):
            lacking = set(part.with_means if with_means else ())
            at = [
                place
                for place, window in enumerate(part.windows)
                if wanted.get(window) == part.serials[place] and window not in lacking
            ]
            if at and (archived or view not in part.views):
                rows = choose(index := catalog.index(cell, part.configuration))
                columns = series.pick(number, rows)
                if archived and view in part.views:
                    archived.overlay(number, rows, view, columns)
                serials = {part.windows[place]: part.serials[place] for place in at}
                found.append(
                    Run(
                        part.configuration,
                        index,
                        rows,
                        serials,
                        series.rows_of(number, columns, np.array(at)),
                    )
                )
        return found

    if held.evicted and not held.evicted.pointer.expired and not all(map(held.is_on_disk, wanted)):
        with locating(min(wanted)):
            archived = catalog.blocks(cell).open(held.evicted)
            return runs(archived.series, archived)
    key = Key(SERIES, held.span.number, held.span.digest)
    return (len(wanted) > FEW_WINDOWS and Cache(catalog, cell).with_series(key, runs)) or []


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
