"""Reads a few rows from each of many stored blocks. Runs in a worker."""

import itertools
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache

from vicinal.api.query.catalog import Catalog
from vicinal.core.arrays import Ints
from vicinal.core.configuration import Name
from vicinal.results.block import DistrictRows, SensorRows, View
from vicinal.results.codec import PackedDistricts, PackedSensors, decode_configuration
from vicinal.results.index import Index

RECENT_BYTES_MAX = 128 << 20
"""Room for an hour of a full cell's sensors."""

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


def scan(
    catalog: Catalog,
    cell: str,
    scope: str,
    view: View,
    windows: list[int],
    choose: Callable[[Index], Ints] | None,
) -> Iterator[Run]:
    """`windows` must be in order. Those that are not on this disk are left out. No `choose` takes all."""
    blocks = _blocks(catalog, cell, scope, view, windows, keep=choose is not None)
    for (name, _), run in itertools.groupby(blocks, lambda block: (block.configuration, block.rows.limits)):
        index, serials = catalog.index(cell, name), dict[int, int]()
        rows, packed = choose(index) if choose else np.arange(len(index.owner[scope])), _noted(run, serials)
        part = (
            PackedSensors.decode_many(packed, rows if choose else None, view)
            if scope != "district"
            else PackedDistricts.decode_many(list(packed), rows)
        )
        yield Run(name, index, rows, serials, part)


def _noted(blocks: Iterable[_Opened], serials: dict[int, int]) -> Iterator[Any]:
    """One at a time, so that each is picked from while it is in the processor's cache."""
    for block in blocks:
        serials[block.window] = block.serial
        yield block.rows


def _blocks(
    catalog: Catalog, cell: str, scope: str, view: View, windows: list[int], keep: bool
) -> Iterator[_Opened]:
    archive, kind = catalog.archive(cell), view if scope == "district" else None
    serials = archive.serials(windows[0], windows[-1] + 1) if windows else {}
    known = {
        window: _recent.get((cell, scope, kind, window, serials[window]))
        for window in windows
        if window in serials
    }
    missing = [window for window, block in known.items() if block is None]
    summaries = (
        {row[0]: row for row in archive.summaries(missing[0], missing[-1] + 1)} if missing and kind else {}
    )
    for window, block in known.items():
        if block is None:
            if window in summaries:
                _, serial, summary = summaries[window]
                districts = PackedDistricts(summary, view)
                block = _Opened(window, serial, districts.configuration, districts)
            elif kind is None and (value := archive.value(window, serials[window])):
                name = decode_configuration(value.summary)
                block = _Opened(window, value.serial, name, PackedSensors(value.detail, scope))
            else:
                continue
            if keep:
                _recent[cell, scope, kind, window, block.serial] = block
        yield block
