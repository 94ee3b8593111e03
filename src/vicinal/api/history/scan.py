"""Reads a few rows from each of many stored blocks. Runs in a worker."""

import itertools
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from cachetools import LRUCache

from vicinal.api.query.catalog import Catalog
from vicinal.core.arrays import Ints
from vicinal.core.configuration import Name
from vicinal.results.block import SENSOR_COLUMNS, DistrictRows, SensorRows, View
from vicinal.results.codec import PackedSensors, decode_configuration, decode_districts
from vicinal.results.index import Index

RECENT_BYTES_MAX = 128 << 20
"""Room for an hour of a full cell's sensors."""
DISTRICT_COLUMNS = ["mean", "count", "reason", "suspect", "version", "offsets", "fleeting_sd"]

Part = SensorRows | DistrictRows


class _Opened(NamedTuple):
    window: int
    serial: int
    configuration: Name | None
    format: int
    """Only newer blocks have limits."""
    rows: PackedSensors | DistrictRows
    size: int


_recent: LRUCache[Hashable, _Opened] = LRUCache(RECENT_BYTES_MAX, lambda block: block.size)


@dataclass(frozen=True)
class Run:
    """Consecutive blocks that were built under one configuration."""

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
    for (name, _), run in itertools.groupby(blocks, lambda block: (block.configuration, block.format)):
        index = catalog.index(cell, name)
        chosen, serials, parts = choose(index) if choose else None, {}, list[Part]()
        for block in run:
            serials[block.window], held = block.serial, block.rows
            parts.append(held.decode(chosen, view) if isinstance(held, PackedSensors) else held)
        rows = np.arange(len(index.owner[scope])) if chosen is None else chosen
        yield Run(name, index, rows, serials, _joined(parts, rows))


def _blocks(
    catalog: Catalog, cell: str, scope: str, view: View, windows: list[int], keep: bool
) -> Iterator[_Opened]:
    archive, kind = catalog.archive(cell), view if scope == "district" else None
    serials = archive.serials(windows[0], windows[-1] + 1) if windows else {}
    known = {
        window: _recent.get((cell, kind, window, serials[window])) for window in windows if window in serials
    }
    missing = [window for window, block in known.items() if block is None]
    summaries = (
        {row[0]: row for row in archive.summaries(missing[0], missing[-1] + 1)} if missing and kind else {}
    )
    for window, block in known.items():
        if block is None:
            if window in summaries:
                block = _opened(*summaries[window], decode_districts(summaries[window][2], view))
            elif kind is None and (value := archive.value(window)):
                block = _opened(window, value.serial, value.summary, PackedSensors(value.detail))
            else:
                continue
            if keep:
                _recent[cell, kind, window, block.serial] = block
        yield block


def _opened(window: int, serial: int, summary: bytes, rows: PackedSensors | DistrictRows) -> _Opened:
    size = rows.size if isinstance(rows, PackedSensors) else 2 * rows.offsets.nbytes
    return _Opened(window, serial, decode_configuration(summary), summary[0], rows, size + 4096)


def _joined(parts: list[Part], rows: Ints) -> Part:
    first = parts[0]
    names = [*SENSOR_COLUMNS, "curves"] if isinstance(first, SensorRows) else DISTRICT_COLUMNS
    columns = {name: np.concatenate([getattr(part, name) for part in parts]) for name in names}
    if isinstance(first, SensorRows):
        curves = np.cumsum([0, *(len(part.curves) for part in parts if isinstance(part, SensorRows))])
        return replace(first, **columns | {"shape": columns["shape"] + np.repeat(curves[:-1], len(rows))})
    chosen = (np.arange(len(parts))[:, None] * len(first.mean) + rows).ravel()
    return replace(first, **{name: column[chosen] for name, column in columns.items()})
