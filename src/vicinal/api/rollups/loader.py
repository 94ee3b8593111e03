"""Tallies one sensor or district over pieces of history. Runs in a worker."""

import itertools
import time
from contextlib import closing

import numpy as np

from vicinal.api.cache import Cache
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Piece, Tallies
from vicinal.api.rollups.cache import PARTS, HourlyCache, samples, tally_of
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.rollup import Samples, Tally

JOB_S = 0.25
_recent: Cache[Samples] = Cache(20_000)
"""So that tallying a piece again costs only the windows that have changed."""


def pieces_of(first: int, end: int) -> list[Piece]:
    """Cuts a range at the ends of spans."""
    cuts = range((first // SPAN + 1) * SPAN, end, SPAN)
    return list(itertools.pairwise([first, *cuts, end])) if first < end else []


def load(
    catalog: Catalog, cell: str, question: Tallies, pieces: list[Piece]
) -> dict[Piece, tuple[int, bytes]]:
    """The digest and tally of as many of the pieces as `JOB_S` allows. A tally has a row a chosen channel."""
    index, scope, channels = catalog.index(cell), question.scope, question.selection.channels()
    rows = index.rows_of(scope, question.id, question.selection)
    places = [channels.index(channel) for channel in index.channel[scope][rows].tolist()]
    spans, loaded, until_s = catalog.archive(cell).spans(), {}, time.monotonic() + JOB_S
    with closing(HourlyCache(catalog, cell)) as hourly:
        for first, end in pieces:
            span, tally = first // SPAN, None
            count, digest = spans.get(span, (0, 0))
            if count and rows and (part := (first - span * SPAN, end - span * SPAN)) in PARTS:
                if end - first < SPAN:
                    digest = digest_of(catalog.archive(cell).serials(first, end).items())
                tally = hourly.get(scope, span, PARTS.index(part), digest, rows)
            if count and tally is None:
                digest, tally = _tally(catalog, cell, scope, rows, first, end)
            full = Tally.empty(len(channels))
            if tally is not None:
                full.limbs[:, places], full.extremes[places] = tally.limbs, tally.extremes
            loaded[first, end] = (digest, full.to_bytes())
            if time.monotonic() > until_s:
                break
    return loaded


def _tally(
    catalog: Catalog, cell: str, scope: str, rows: list[int], first: int, end: int
) -> tuple[int, Tally | None]:
    serials = catalog.archive(cell).serials(first, end)
    if not rows or not serials:
        return digest_of(serials.items()), None
    whose, chosen, windows = (cell, scope, *rows), np.array(rows), {}
    for window, serial in serials.items():
        if (known := _recent.get((whose, window, serial))) is not None:
            windows[window, serial] = known
    missing = sorted(window for window, serial in serials.items() if (window, serial) not in windows)
    for window, serial, each in samples(catalog, cell, scope, chosen, missing):
        windows[window, serial] = _recent.put((whose, window, serial), each)
    return digest_of(windows), tally_of(
        catalog, cell, scope, chosen, list(windows.values())
    ) if windows else None
