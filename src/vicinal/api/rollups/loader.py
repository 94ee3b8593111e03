"""Tallies some sensors or districts over pieces of history. Runs in a worker."""

import itertools
import time
from collections.abc import Hashable
from functools import cache as remembered

import numpy as np
from cachetools import LRUCache

from vicinal.api.history.scan import scan
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Piece, Tallied, Tallies
from vicinal.api.rollups import cache
from vicinal.core.arrays import Ints
from vicinal.core.errors import Unavailable
from vicinal.core.kinds import CHANNELS
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.block import View
from vicinal.results.index import Index
from vicinal.results.rollup import SUSPECT, VERSION, WINDOWS, Tally

JOB_S = 0.25
UNCACHED_MAX = 3
"""So many finished hours may be missing from the cache before another replica is worth trying."""
BLOCK = 30
"""Windows whose tally is remembered together, so that tallying a piece again costs only what has changed."""

Found = list[tuple[Index, Tally]]
_recent: LRUCache[Hashable, Found] = LRUCache(
    40_000, lambda found: 8 + sum(len(t.extremes) for _, t in found)
)


def pieces_of(first: int, end: int) -> list[Piece]:
    """Cuts a range at the ends of spans."""
    cuts = range((first // SPAN + 1) * SPAN, end, SPAN)
    return list(itertools.pairwise([first, *cuts, end])) if first < end else []


def load(
    catalog: Catalog, cell: str, request: Tallies, pieces: list[Piece]
) -> dict[Piece, tuple[int, Tallied | None]]:
    """The digest and tally of as many of the pieces as `JOB_S` allows."""
    loader, loaded, until_s = _Loader(catalog, cell, request), {}, time.monotonic() + JOB_S
    if request.cached and loader.uncached(pieces) > UNCACHED_MAX:
        raise Unavailable("this node has yet to build its hourly sums")
    for piece in pieces:
        loaded[piece] = loader.load(*piece)
        if time.monotonic() > until_s:
            break
    return loaded


class _Loader:
    def __init__(self, catalog: Catalog, cell: str, request: Tallies) -> None:
        self._catalog, self._cell, self._request = catalog, cell, request
        self._scope, self._view = request.scope, request.selection.view
        self._cached_view = self._view if (self._scope, self._view) in cache.TABLES else View.READ
        self._spans = catalog.archive(cell).spans()
        self._chosen = remembered(self._choose)

    def uncached(self, pieces: list[Piece]) -> int:
        folder, spans = cache.folder_of(self._catalog, self._cell), {first // SPAN for first, _ in pieces}
        return sum(not (folder / self._key(span).file_name).exists() for span in spans & self._spans.keys())

    def load(self, first: int, end: int) -> tuple[int, Tallied | None]:
        if first // SPAN not in self._spans:
            return 0, None
        digest, found = self._from_cache(first, end) or self._from_blocks(first, end)
        if not found:
            return digest, None
        keys = np.concatenate([self._chosen(index)[1] for index, _ in found])
        tally = Tally.concatenate([tally for _, tally in found])
        if len(found) > 1:
            keys, tally = tally.merged_by(keys)
        return digest, Tallied(keys.tolist(), tally.to_bytes())

    def _choose(self, index: Index) -> tuple[Ints, Ints]:
        """The rows, rising, and their keys."""
        scope, request = self._scope, self._request
        pairs = sorted(
            (row, number * CHANNELS + index.channel[scope].item(row))
            for number, name in request.ids.items()
            for row in index.rows_of(scope, name, request.selection)
        )
        rows, keys = np.array(pairs, np.intp).reshape(-1, 2).T
        return rows, keys

    def _rows(self, index: Index) -> Ints:
        return self._chosen(index)[0]

    def _key(self, span: int) -> cache.Key:
        return cache.Key(self._scope, self._cached_view, span, self._spans[span][1])

    def _from_cache(self, first: int, end: int) -> tuple[int, Found] | None:
        """A view that is not kept is the same as what was read, while no row is suspect or revised."""
        span = first // SPAN
        if (part := (first - span * SPAN, end - span * SPAN)) not in cache.PARTS:
            return None
        held = cache.get(self._catalog, self._cell, self._key(span), cache.PARTS.index(part), self._rows)
        if held and self._view != self._cached_view:
            for sums in (tally.limbs.sum(0) for _, tally in held[1]):
                differ = (
                    sums[:, SUSPECT] if self._view == View.SCREENED else sums[:, VERSION] - sums[:, WINDOWS]
                )
                if differ.any():
                    return None
        return held

    def _from_blocks(self, first: int, end: int) -> tuple[int, Found]:
        serials, request = self._catalog.archive(self._cell).serials(first, end), self._request
        whose = (self._cell, self._scope, tuple(request.ids.values()), request.selection)
        digest, found, step = (
            0,
            Found(),
            SPAN if len(serials) == SPAN and self._scope == "district" else BLOCK,
        )
        for _, group in itertools.groupby(sorted(serials.items()), lambda pair: pair[0] // step):
            pairs = tuple(group)
            if (known := _recent.get((whose, pairs))) is None:
                windows = [window for window, _ in pairs]
                runs = list(scan(self._catalog, self._cell, self._scope, self._view, windows, self._rows))
                pairs = tuple(pair for run in runs for pair in run.serials.items())
                known = _recent[whose, pairs] = [
                    (run.index, cache.tally_of(run, self._scope)) for run in runs
                ]
            digest ^= digest_of(pairs)
            found += known
        return digest, found
