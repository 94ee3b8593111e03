"""Reads a few rows from each of many stored blocks. Runs in a worker."""

import itertools
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

import numpy as np

from vicinal.api.query.catalog import Catalog
from vicinal.core.arrays import Ints
from vicinal.core.configuration import Name
from vicinal.results.block import SENSOR_COLUMNS, DistrictRows, SensorRows, View
from vicinal.results.codec import decode_configuration, decode_districts, decode_sensors
from vicinal.results.index import Index

DISTRICT_COLUMNS = ["mean", "count", "reason", "suspect", "version", "offsets", "fleeting_sd"]

Part = SensorRows | DistrictRows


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
    archive, wanted = catalog.archive(cell), set(windows)
    blocks: Iterator[tuple[int, int, bytes, bytes]]
    if scope == "sensor":
        values = filter(None, map(archive.value, windows))
        blocks = ((value.window, value.serial, value.summary, value.detail) for value in values)
    else:
        summaries = archive.summaries(windows[0], windows[-1] + 1) if windows else []
        blocks = ((*each, b"") for each in summaries if each[0] in wanted)
    # The first byte is the format, as only newer blocks have limits.
    for (name, _), run in itertools.groupby(blocks, lambda b: (decode_configuration(b[2]), b[2][0])):
        index = catalog.index(cell, name)
        chosen, serials, parts = choose(index) if choose else None, {}, list[Part]()
        for window, serial, summary, detail in run:
            serials[window] = serial
            parts.append(decode_sensors(detail, chosen, view) if detail else decode_districts(summary, view))
        rows = np.arange(len(index.owner[scope])) if chosen is None else chosen
        yield Run(name, index, rows, serials, _joined(parts, rows))


def _joined(parts: list[Part], rows: Ints) -> Part:
    first = parts[0]
    names = [*SENSOR_COLUMNS, "curves"] if isinstance(first, SensorRows) else DISTRICT_COLUMNS
    columns = {name: np.concatenate([getattr(part, name) for part in parts]) for name in names}
    if isinstance(first, SensorRows):
        curves = np.cumsum([0, *(len(part.curves) for part in parts if isinstance(part, SensorRows))])
        return replace(first, **columns | {"shape": columns["shape"] + np.repeat(curves[:-1], len(rows))})
    chosen = (np.arange(len(parts))[:, None] * len(first.mean) + rows).ravel()
    return replace(first, **{name: column[chosen] for name, column in columns.items()})
