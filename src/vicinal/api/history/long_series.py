"""A long stretch of a few sensors' windows as one fragment. Runs in a worker.

It takes only what is quick to read, and one claim confirms it all. The rest is left to `series`.
"""

import itertools
from collections import defaultdict
from collections.abc import Hashable, Iterator
from dataclasses import replace
from typing import cast

import numpy as np

from vicinal.api.history import series
from vicinal.api.history.scan import Run, from_blocks, from_tiles
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import LongSeries
from vicinal.api.rows import items, joined
from vicinal.core.timing import SPAN
from vicinal.results.block import SensorRows
from vicinal.schema.arrow import arrow_fragment

BLOCKS_MAX = SPAN
"""Of windows that have no tiles. Once it has a span's worth, it takes no span that would pass this."""
VALUES_MAX = 30_000
"""Rows times windows, likewise."""


def load(catalog: Catalog, cell: str, request: LongSeries) -> tuple[bytes, int, int] | None:
    """The fragment, the end of its windows, and their digest. None if it has no rows."""
    first, view, choose = request.first, request.selection.view, series.chooser(request)
    runs, end, digest, blocks, values = list[Run](), first, 0, 0, 0
    for held in catalog.blocks(cell).held(first, request.end):
        if held.evicted or (values > VALUES_MAX and end - first >= SPAN):
            break
        left = held.span.serials(first, request.end)
        found = from_tiles(catalog, cell, view, held, left, choose)
        if (blocks := blocks + len(left)) > BLOCKS_MAX and end - first >= SPAN:
            break
        from_disk = list(from_blocks(catalog, cell, "sensor", view, list(left), choose))
        if left != {window: serial for run in from_disk for window, serial in run.serials.items()}:
            break  # It has just been revised.
        runs += found + from_disk
        values += sum(len(run.part.mean) for run in found + from_disk)
        end, digest = (
            min((held.span.number + 1) * SPAN, request.end),
            digest ^ held.span.digest_over(first, request.end),
        )
    else:
        end = request.end
    valued = (series.values_of(catalog, cell, request, run) for run in _in_order(runs) if len(run.rows))
    if request.arrow:
        fragment = b"".join(arrow_fragment(series.table_of(*each, request)) for each in valued)
    else:
        fragment = joined(items(series.results_in(*each, request)) for each in valued)
    return (fragment, end, digest) if fragment else None


def _in_order(runs: list[Run]) -> Iterator[Run]:
    """The same windows, rising, in as few runs as can be."""
    alike: dict[Hashable, list[Run]] = defaultdict(list)
    for run in runs:
        alike[run.configuration, run.part.limits is not None and run.part.limits.tobytes()].append(run)
    merged = list(map(_merged, alike.values()))
    sizes = [len(run.serials) for run in merged]
    windows = np.fromiter(itertools.chain(*(run.serials for run in merged)), np.int64)
    order = windows.argsort(kind="stable")
    if (np.diff(order) == 1).all():
        yield from merged
        return
    number = np.repeat(np.arange(len(merged)), sizes)
    for places in np.split(order, np.flatnonzero(np.diff(number[order])) + 1):
        run, at = merged[number[places[0]]], places - sum(sizes[: number[places[0]]])
        rows = (at[:, None] * len(run.rows) + np.arange(len(run.rows))).ravel()
        serials = {window: run.serials[window] for window in windows[places].tolist()}
        yield replace(run, serials=serials, part=cast(SensorRows, run.part).take(rows))


def _merged(runs: list[Run]) -> Run:
    serials: dict[int, int] = {}
    for run in runs:
        serials |= run.serials
    return replace(runs[0], serials=serials, part=SensorRows.joined([cast(SensorRows, r.part) for r in runs]))
