"""Every row's hours of one cell, from the spans' tallies or from their blocks. Runs in a worker."""

import itertools
from collections.abc import Iterator
from contextlib import suppress
from functools import reduce
from operator import xor
from typing import NamedTuple

from vicinal.api.query.catalog import Catalog, locating
from vicinal.api.query.requests import Piece
from vicinal.api.rollups.cache import Cache, Key, require_windows
from vicinal.archive import hour_tables
from vicinal.archive.hours import Source
from vicinal.archive.manifest import SCOPES
from vicinal.archive.tables import tallies
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.hour_table import HourTable
from vicinal.results.periods import Period, windows_of


class HourRun(NamedTuple):
    hours: list[Period]
    digest: int
    """Of the serials that the tables are made of."""
    tables: list[HourTable]


class HourSource:
    def __init__(self, catalog: Catalog, cell: str) -> None:
        self._catalog, self._cell, self._timing = catalog, cell, catalog.site.settings.timing
        self._blocks, self._cache = catalog.blocks(cell), Cache(catalog, cell)
        self._spans, self._evicted = self._blocks.spans(), self._blocks.evicted()

    def tables(self, hours: list[Period], confidence: float) -> Iterator[HourRun]:
        """The tables of the hours that begin in one span, and then of those in the next."""
        for _, group in itertools.groupby(hours, lambda hour: windows_of(self._timing, hour)[0] // SPAN):
            own = list(group)
            extents = [windows_of(self._timing, hour) for hour in own]
            first, end = extents[0][0], extents[-1][1]
            if end - first == len(own) and not self._blocks.expired(first, end):
                yield self._from_windows(own, first, confidence)
            else:
                yield self._from_tallies(own, extents, confidence)

    def source(self, scope: str, span: int, extents: list[Piece]) -> Source:
        """The span's tallies of at least these windows, cut so that each extent can be summed."""
        file = None
        for stored in self._stored(scope, span):
            with suppress(tallies.TooCoarse):
                for part, extent in itertools.product(stored.parts, extents):
                    part.within(*extent)
                file = stored
                break
        if file is None:
            require_windows(self._evicted.get(span), self._spans[span][1])
            first, end = max(extents[0][0], span * SPAN), min(extents[-1][1], (span + 1) * SPAN)
            runs, cuts = self._cache.runs([scope], first, end), [first for first, _ in extents]
            file = tallies.for_one_read(scope, runs, cuts)
        return Source(file, [self._catalog.index(self._cell, part.configuration) for part in file.parts])

    def spans_over(self, first: int, end: int) -> list[int]:
        return [span for span in range(first // SPAN, -(-end // SPAN)) if span in self._spans]

    def _stored(self, scope: str, span: int) -> Iterator[tallies.Reader]:
        """The cache's, and then the archive's, which may be cut for another time zone."""
        key, evicted = Key(scope, span, self._spans[span][1]), self._evicted.get(span)
        if file := self._cache.all_tallies(key):
            yield file
        if evicted and evicted.pointer.digest == key.digest:
            with locating(span * SPAN):
                yield self._blocks.open(evicted).all_tallies(scope)

    def _from_tallies(self, hours: list[Period], extents: list[Piece], confidence: float) -> HourRun:
        spans, sources = self.spans_over(extents[0][0], extents[-1][1]), dict[str, list[Source]]()
        for scope in SCOPES:
            if scope != "place" or any(
                len(index.places) for each in sources["sensor"] for index in each.indexes
            ):
                sources[scope] = [
                    each for span in spans if (each := self.source(scope, span, extents)).indexes
                ]
        digest, *others = {_digest_of(own, extents[0][0], extents[-1][1]) for own in sources.values()}
        if (
            others or not digest
        ):  # If a block was revised meanwhile, this claim is false, and it is read again.
            return HourRun(hours, 0, [])
        # An hour that has no window here may be another cell's.
        own = [
            hour
            for hour, extent in zip(hours, extents, strict=True)
            if _digest_of(sources["sensor"], *extent)
        ]
        life = self._catalog.site.span(self._cell)
        return HourRun(hours, digest, list(hour_tables.from_tallies(sources, own, confidence, life)))

    def _from_windows(self, hours: list[Period], first: int, confidence: float) -> HourRun:
        runs = self._cache.runs(SCOPES, first, first + len(hours))
        tables = (
            hour_tables.from_windows(run, [hours[window - first][0] for window in run.serials], confidence)
            for run in runs
        )
        digest = digest_of(pair for run in runs for pair in run.serials.items())
        return HourRun(hours, digest, list(itertools.chain(*tables)))


def _digest_of(sources: list[Source], first: int, end: int) -> int:
    parts = (part for source in sources for part in source.file.parts)
    return reduce(xor, (part.digest(own) for part in parts if (own := part.within(first, end))), 0)
