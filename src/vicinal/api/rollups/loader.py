"""Tallies some sensors or districts over pieces of history. Runs in a worker."""

import itertools
import threading
import time
from bisect import bisect_left, bisect_right
from collections.abc import Hashable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache as remembered
from functools import partial
from operator import itemgetter

import numpy as np
from cachetools import LRUCache

from vicinal.api.history.scan import Run, scan
from vicinal.api.query.catalog import Catalog, locating
from vicinal.api.query.requests import Piece, Tallied, Tallies
from vicinal.api.rollups.cache import Cache, Key, require_windows
from vicinal.api.rollups.days import Day, DayFiles, tables_of
from vicinal.archive.tables import tallies
from vicinal.core.arrays import Ints
from vicinal.core.errors import Unavailable
from vicinal.core.quantities.kinds import CHANNELS
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.block import View
from vicinal.results.index import Index
from vicinal.results.means import plus_means
from vicinal.results.period_tallies import merged_alike
from vicinal.results.rollup import Tally

JOB_S = 0.25
UNCACHED_MAX = 3
"""So many finished hours may be missing from the cache before another replica is worth trying."""
FEW_PIECES = 2
"""So many are read as quickly from their spans as from a compacted day, which has no more for a sensor."""
BLOCK = 30
"""Windows whose tally is remembered together, so that tallying a piece again costs only what has changed."""
ARCHIVE_READS = 16
"""At once."""

_threads = ThreadPoolExecutor(ARCHIVE_READS)
Found = list[tuple[Index, Tally, Sequence[int]]]
"""Each tally is of the published ones among its windows."""
_recent: LRUCache[Hashable, Found] = LRUCache(
    40_000, lambda found: 8 + sum(len(t.extremes) for _, t, _ in found)
)


def pieces_of(first: int, end: int) -> list[Piece]:
    """Cuts a range at the ends of spans."""
    cuts = range((first // SPAN + 1) * SPAN, end, SPAN)
    return list(itertools.pairwise([first, *cuts, end])) if first < end else []


def load(
    catalog: Catalog, cell: str, request: Tallies, pieces: list[Piece]
) -> dict[Piece, tuple[int, Tallied | None]]:
    """The digest and tally of as many of the pieces as `JOB_S` allows."""
    loader, until_s = _Loader(catalog, cell, request), time.monotonic() + JOB_S
    loaded = dict[Piece, tuple[int, Tallied | None]]()
    for some_days in loader.from_days(pieces):
        loaded |= some_days
        if loaded and time.monotonic() > until_s:
            return loaded
    pieces = [piece for piece in pieces if piece not in loaded]
    if request.cached and loader.uncached(pieces) > UNCACHED_MAX:
        raise Unavailable("this node has yet to build its hourly sums")
    for evicted, alike in itertools.groupby(pieces, loader.needs_archive):
        if evicted and loaded:
            break
        for some in _batches(list(alike), ARCHIVE_READS if evicted else 1):
            loaded |= loader.load(some)
            if time.monotonic() > until_s:
                return loaded
    return loaded


def _batches(pieces: list[Piece], spans: int) -> Iterator[dict[int, list[Piece]]]:
    """By span, so many spans at a time."""
    grouped = ((span, list(own)) for span, own in itertools.groupby(pieces, lambda piece: piece[0] // SPAN))
    return iter(lambda: dict(itertools.islice(grouped, spans)), {})


class _Loader:
    def __init__(self, catalog: Catalog, cell: str, request: Tallies) -> None:
        self._catalog, self._cell, self._request = catalog, cell, request
        self._scope, self._view = request.scope, request.selection.view
        self._blocks, self._cache = catalog.blocks(cell), Cache(catalog, cell)
        self._spans, self._evicted = self._blocks.spans(), self._blocks.evicted()
        self._chosen = remembered(self._choose)
        self._indexing = threading.Lock()
        self._group_starts = [group[0] for group in request.groups]

    def uncached(self, pieces: list[Piece]) -> int:
        spans = {first // SPAN for first, _ in pieces}
        return sum(
            span in self._spans and span not in self._evicted and not self._cache.has(self._key(span))
            for span in spans
        )

    def needs_archive(self, piece: Piece) -> bool:
        span = piece[0] // SPAN
        return span in self._evicted and span in self._spans and not self._cache.has(self._key(span))

    def from_days(self, pieces: list[Piece]) -> Iterator[dict[Piece, tuple[int, Tallied | None]]]:
        """The pieces that compacted days have sums for, a few days at a time.

        It stops at the first few that have none, so that a long read does not look for them again and again.
        """
        if len(pieces) <= FEW_PIECES or self._scope not in tables_of(self._catalog.site):
            return
        files = DayFiles(self._catalog, self._cell)
        asked = (
            (day, self._sums_in(day, pieces)) for day in files.over(pieces[0][0], pieces[-1][1]) if day.digest
        )
        useful = (each for each in asked if each[1])

        def read(day: Day, sums: dict[Piece, list[Piece]]) -> dict[Piece, tuple[int, Found]]:
            return files.with_tallies(day, self._scope, partial(self._summed, list(sums))) or {}

        for some in iter(lambda: dict(itertools.islice(useful, ARCHIVE_READS)), {}):
            loaded = dict[Piece, tuple[int, Tallied | None]]()
            is_remote = any(day.is_evicted for day in some)
            for sums, known in zip(
                some.values(),
                list((_threads.map if is_remote else map)(read, some, some.values())),
                strict=True,
            ):
                for whole, summed in known.items():
                    loaded |= dict.fromkeys(sums[whole], (0, None)) | {
                        sums[whole][0]: self._answer(whole, *summed)
                    }
            if not loaded:
                return
            yield loaded

    def _sums_in(self, day: Day, pieces: list[Piece]) -> dict[Piece, list[Piece]]:
        """What to ask of a day's file, and the pieces of each. Nothing if the spans' own files are better."""
        own = pieces[bisect_left(pieces, (day.first,)) : bisect_right(pieces, day.end, key=itemgetter(1))]
        if day.is_evicted and not any(map(self.needs_archive, own)):
            return {}
        group_of = partial(bisect_right, self._group_starts) if self._request.merged else None
        runs = [list(run) for _, run in itertools.groupby(own, group_of)]
        fits = self._scope == "district" or len(runs) <= FEW_PIECES < len(own)
        return {(run[0][0], run[-1][1]): run for run in runs} if fits else {}

    def load(self, pieces: dict[int, list[Piece]]) -> dict[Piece, tuple[int, Tallied | None]]:
        """Several spans are read at once, to overlap the waits for a store."""
        summed = (_threads.map if len(pieces) > 1 else map)(self._from_tallies, pieces, pieces.values())
        return {
            piece: self._answer(piece, *known.get(piece) or self._from_blocks(*piece))
            for own, known in zip(pieces.values(), list(summed), strict=True)
            for piece in own
        }

    def _answer(self, piece: Piece, digest: int, found: Found) -> tuple[int, Tallied | None]:
        if not found:
            return digest, None
        if (floor_of := partial(self._catalog.site.serial_floor, self._cell))(piece[0]):
            serials = self._blocks.serials(*piece)
            if digest_of(serials.items()) != digest:
                return 0, None  # It has just been revised. This claim is false, so it is loaded again.
            floors = {w: floor for w, serial in serials.items() if serial <= (floor := floor_of(w))}
            found = [(i, t.raised(sum(floors.get(w, 0) for w in own)), own) for i, t, own in found]
        found = [(i, t.with_room(i.gap_room(self._scope, self._rows(i))), own) for i, t, own in found]
        keys, tally = self._chosen(found[0][0])[1], found[0][1]
        if len(found) > 1:
            # Each list's share is made one first, so that it does not matter how it was cut.
            lists = {index: at for at, (index, _, _) in enumerate(found)}
            keys = np.concatenate([self._chosen(i)[1] * np.int64(len(found)) + lists[i] for i, _, _ in found])
            keys, tally = Tally.concatenate([each for _, each, _ in found]).merged_by(keys)
            keys, tally = merged_alike(tally, keys // len(found))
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

    def _key(self, span: int) -> Key:
        return Key(self._scope, span, self._spans[span][1])

    def _from_tallies(self, span: int, pieces: list[Piece]) -> dict[Piece, tuple[int, Found]]:
        """The pieces of a span that the cache or the archive has sums for."""
        if span not in self._spans:
            return dict.fromkeys(pieces, (0, Found()))
        use, key, evicted = partial(self._summed, pieces), self._key(span), self._evicted.get(span)
        known = self._cache.with_tallies(key, use) or {}
        if len(known) < len(pieces) and evicted and evicted.pointer.digest == key.digest:
            with locating(pieces[0][0]):
                return known | self._blocks.open(evicted).with_tallies(self._scope, use)
        return known

    def _summed(self, pieces: list[Piece], file: tallies.Reader) -> dict[Piece, tuple[int, Found]]:
        within = {}
        for piece in pieces:
            with suppress(tallies.TooCoarse):
                within[piece] = [part.within(*piece) for part in file.parts]
        known = {piece: (0, Found()) for piece in within}
        for number, part in enumerate(file.parts):
            if groups := {piece: own for piece, each in within.items() if (own := each[number])}:
                with self._indexing:
                    rows = self._rows(index := self._catalog.index(self._cell, part.configuration))
                tally = file.tally(part, self._view, rows, list(groups.values()))
                for at, (piece, own) in enumerate(groups.items()):
                    digest, found = known[piece]
                    share = (
                        tally.take(np.arange(at, len(tally.extremes), len(groups)))
                        if len(groups) > 1
                        else tally
                    )
                    windows = range(part.pieces[own.start].first, part.pieces[own.stop - 1].last + 1)
                    known[piece] = digest ^ part.digest(own), [*found, (index, share, windows)]
        return known

    def _from_blocks(self, first: int, end: int) -> tuple[int, Found]:
        serials, request = self._blocks.serials(first, end), self._request
        if evicted := self._evicted.get(first // SPAN):
            require_windows(evicted, self._key(first // SPAN).digest)
        whose = (self._cell, self._scope, tuple(request.ids.values()), request.selection)
        digest, found, step = (
            0,
            Found(),
            SPAN if len(serials) == SPAN and (evicted or self._scope == "district") else BLOCK,
        )
        for _, group in itertools.groupby(sorted(serials.items()), lambda pair: pair[0] // step):
            pairs = tuple(group)
            if (known := _recent.get((whose, pairs))) is None:
                windows = [window for window, _ in pairs]
                runs = list(
                    scan(
                        self._catalog,
                        self._cell,
                        self._scope,
                        self._view,
                        windows,
                        self._rows,
                        with_means=True,
                    )
                )
                pairs = tuple(sorted(pair for run in runs for pair in run.serials.items()))
                known = _recent[whose, pairs] = [
                    (run.index, _tally_of(run, self._scope, self._view), list(run.serials)) for run in runs
                ]
            digest ^= digest_of(pairs)
            found += known
        return digest, found


def _tally_of(run: Run, scope: str, view: View) -> Tally:
    """Sums a run of windows, with a row for each of its rows."""
    tally = tallies.summed(run.index, scope, run.part, slice(None), run.rows, len(run.serials))
    return plus_means(tally, run.index.layout, run.rows, view, ((0, means) for means in run.means))
