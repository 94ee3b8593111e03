"""Every version of every average and sum of a replay, as tables."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import fields, replace

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Ints
from vicinal.core.channels import is_leq
from vicinal.core.layout import Layout
from vicinal.replay.run import Publication
from vicinal.results.block import Rows
from vicinal.results.table import ResultTable, Values, district_values, sensor_values

GROUP_VALUES = 250_000
GROUP_PIECES = 2_000


def changed_values(
    layout: Layout, publication: Publication, confidence: float, likely: bool = False
) -> Iterator[Values]:
    """The plain averages that have a new version in this block: sensors, then districts."""
    block, previous = publication.block, publication.previous

    def changed(channel: Ints, now: Rows, before: Rows | None) -> Ints:
        return np.flatnonzero(~is_leq(channel) & (now.version > (before.version if before else 0)))

    sensors, districts = block.sensors, block.summary.districts
    rows = changed(layout.row_channel, sensors, previous.sensors if previous else None)
    yield sensor_values(layout, sensors, confidence, rows, likely=likely)
    rows = changed(layout.total_channel, districts, previous.summary.districts if previous else None)
    yield district_values(layout, districts, confidence, rows, likely=likely)


def result_tables(
    layouts: list[Layout], publications: Iterable[Publication], confidence: float, likely: bool = False
) -> Iterator[pa.Table]:
    """Tables of many windows each. The versions of one result come in rising order."""
    tables = [ResultTable(layout) for layout in layouts]
    held: dict[tuple[int, str], list[tuple[int, Values]]] = defaultdict(list)
    size = 0

    def flush() -> pa.Table:
        parts = [tables[cell].arrow(*_joined(pieces)) for (cell, _), pieces in held.items()]
        held.clear()
        return pa.concat_tables(parts)

    for number, publication in enumerate(publications, 1):
        for values in changed_values(layouts[publication.cell], publication, confidence, likely):
            held[publication.cell, values.scope].append((publication.window, values))
            size += len(values.mean)
        if size >= GROUP_VALUES or number % GROUP_PIECES == 0:
            size = 0
            yield flush()
    if held:
        yield flush()


def _joined(pieces: list[tuple[int, Values]]) -> tuple[Ints, Values]:
    first = pieces[0][1]
    arrays = [field.name for field in fields(first) if isinstance(getattr(first, field.name), np.ndarray)]
    columns = {name: np.concatenate([getattr(values, name) for _, values in pieces]) for name in arrays}
    windows = np.repeat([window for window, _ in pieces], [len(values.mean) for _, values in pieces])
    return windows, replace(first, **columns)  # type: ignore[arg-type]
