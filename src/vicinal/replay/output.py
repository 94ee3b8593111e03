"""Every version of every average and sum of a replay, as tables."""

from collections import defaultdict
from collections.abc import Generator, Iterable, Iterator, Sequence
from dataclasses import fields, replace
from pathlib import Path

import numpy as np
import pyarrow as pa

from vicinal.core.arrays import Ints
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.replay.run import Publication, Replay
from vicinal.results.block import Rows
from vicinal.results.parquet import results_writer
from vicinal.results.table import (
    PLAIN,
    ResultTable,
    Values,
    district_values,
    place_values,
    schema_of,
    sensor_values,
)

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
    rows = changed(layout.published.channel, districts, previous.summary.districts if previous else None)
    yield district_values(layout, districts, confidence, rows, likely=likely)


class Grouper:
    """Gathers values into tables of many windows each, in the order in which they come."""

    def __init__(self, tables: list[ResultTable], stats: Sequence[str]) -> None:
        self._tables, self._stats, self._size, self._pieces = tables, stats, 0, 0
        self._held: dict[tuple[int, str], list[tuple[int, Values]]] = defaultdict(list)

    def add(self, publication: Publication, values: Iterable[Values]) -> list[pa.Table]:
        """Returns a table once enough is held."""
        for each in values:
            self._held[publication.cell, each.scope].append((publication.window, each))
            self._size += len(each.mean)
        self._pieces += 1
        return self.flush() if self._size >= GROUP_VALUES or self._pieces >= GROUP_PIECES else []

    def flush(self) -> list[pa.Table]:
        parts = [
            self._tables[cell].arrow(*_joined(pieces), self._stats)
            for (cell, _), pieces in self._held.items()
        ]
        self._held.clear()
        self._size = self._pieces = 0
        return [pa.concat_tables(parts)] if parts else []


def result_tables(
    layouts: list[Layout], publications: Iterable[Publication], confidence: float, likely: bool = False
) -> Iterator[pa.Table]:
    """Tables of many windows each. The versions of one result come in rising order."""
    grouper = Grouper([ResultTable(layout) for layout in layouts], PLAIN)
    for each in publications:
        yield from grouper.add(each, changed_values(layouts[each.cell], each, confidence, likely))
    yield from grouper.flush()


def writing_places(
    replay: Replay, path: Path, confidence: float, likely: bool
) -> Generator[Publication, None, None]:
    """Runs the replay, and meanwhile writes each place's plain averages to a Parquet file."""
    grouper = Grouper(
        [ResultTable(each.layout, each.configuration.places) for each in replay.publishers], ["avg"]
    )
    with results_writer(schema_of(likely), replay.timing, path) as write:
        for publication in replay:
            layout, places = replay.layouts[publication.cell], publication.block.places
            if places and publication.previous is None:
                plain = ~is_leq(layout.place_channels).repeat(len(places.mean) // len(layout.place_channels))
                values = place_values(layout, places, confidence, np.flatnonzero(plain), likely=likely)
                for table in grouper.add(publication, [values]):
                    write(table)
            yield publication
        for table in grouper.flush():
            write(table)


def _joined(pieces: list[tuple[int, Values]]) -> tuple[Ints, Values]:
    first = pieces[0][1]
    arrays = [field.name for field in fields(first) if isinstance(getattr(first, field.name), np.ndarray)]
    columns = {name: np.concatenate([getattr(values, name) for _, values in pieces]) for name in arrays}
    windows = np.repeat([window for window, _ in pieces], [len(values.mean) for _, values in pieces])
    return windows, replace(first, **columns)  # type: ignore[arg-type]
