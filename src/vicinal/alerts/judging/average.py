"""Sums over a rolling span of windows, in bounded memory."""

from dataclasses import dataclass

import numpy as np

from vicinal.alerts.judging.samples import IDLE, SEEN, TERMS, Sample
from vicinal.core.arrays import Floats, Ints
from vicinal.results.rollup import COUNT, VERSION, WINDOWS

CHUNK_WINDOWS = 32


@dataclass
class _Chunk:
    terms: Floats
    """(CHUNK_WINDOWS, rows, TERMS)"""
    extremes: Floats
    whole: tuple[Floats, Floats] | None = None

    def reduce(self, first: int, end: int) -> tuple[Floats, Floats]:
        if end - first < CHUNK_WINDOWS:
            return self.terms[first:end].sum(0), self.extremes[first:end].max(0)
        if self.whole is None:
            self.whole = self.terms.sum(0), self.extremes.max(0)
        return self.whole


class Average:
    def __init__(self, rows: Ints, sampled: int, windows: int, lag: int, patience: int) -> None:
        """`rows` are those that it sums, of the `sampled`.

        Where readings keep coming late, by up to `lag` windows, the span ends with the last that has any.
        A span that is wholly idle takes the last window that was seen, if that is at most `patience` back.
        """
        self.rows, self.windows, self._lag = rows, windows, lag
        self.reach = max(windows + lag, patience)
        """How many windows a result can depend on."""
        self._place = np.full(sampled, -1)
        self._place[rows] = np.arange(len(rows))
        self._chunks: dict[int, _Chunk] = {}
        self._oldest = 0
        """Chunks before this one are dropped."""

    def note(self, window: int, sample: Sample) -> None:
        """Takes windows and their revisions in any order."""
        index, slot = divmod(window, CHUNK_WINDOWS)
        if index not in self._chunks:
            self._oldest = oldest = max([index, *self._chunks]) - self.reach // CHUNK_WINDOWS - 2
            if index < oldest:
                return
            self._chunks = {other: chunk for other, chunk in self._chunks.items() if other >= oldest}
            shape = (CHUNK_WINDOWS, len(self.rows))
            self._chunks[index] = _Chunk(np.zeros((*shape, TERMS)), np.full((*shape, 2), -np.inf))
        chunk, (ours, theirs) = self._chunks[index], self._places(sample)
        fresh = sample.terms[theirs, VERSION] >= chunk.terms[slot, ours, VERSION]
        chunk.terms[slot, ours[fresh]] = sample.terms[theirs[fresh]]
        chunk.extremes[slot, ours[fresh]] = sample.extremes[theirs[fresh]]
        chunk.whole = None

    @property
    def depth(self) -> int:
        """How many windows a result depends on, going by those noted. Idle spans need all of `reach`."""
        idle = any(chunk.terms[:, :, IDLE].any() for chunk in self._chunks.values())
        return self.reach if idle else self.windows + self._lag

    def remembers(self, window: int) -> bool:
        return window - self.depth >= self._oldest * CHUNK_WINDOWS

    def ending_with(self, window: int, sample: Sample | None = None) -> list[tuple[Floats, Floats]]:
        """The summed terms and the extremes. `sample` stands for the last window, and is not kept.

        If some rows' readings keep coming late, a second pair follows, in which their spans end earlier.
        """
        last = self._terms_of(window) if sample is None else self._spread(sample)[0]
        spans, unread = [self._span(window, sample)], last[:, COUNT] == 0
        for earlier in range(window - 1, window - 1 - self._lag, -1):
            if not unread.any():
                break
            terms = self._terms_of(earlier)
            if (late := unread & (terms[:, COUNT] > 0) & (terms[:, VERSION] > 1)).any():
                sums, extremes = (each.copy() for each in spans[-1])
                sums[late], extremes[late] = (each[late] for each in self._span(earlier, None))
                spans[1:] = [(sums, extremes)]
            unread &= terms[:, COUNT] == 0
        return spans

    def _span(self, window: int, sample: Sample | None) -> tuple[Floats, Floats]:
        sums, extremes = self._spread(sample)
        first, end = window - self.windows + 1, window + (sample is None)
        for index in range(first // CHUNK_WINDOWS, window // CHUNK_WINDOWS + 1):
            start = index * CHUNK_WINDOWS
            low, high = max(first - start, 0), min(end - start, CHUNK_WINDOWS)
            if low < high and (chunk := self._chunks.get(index)):
                more, reach = chunk.reduce(low, high)
                sums += more
                np.maximum(extremes, reach, out=extremes)
        idle = (sums[:, IDLE] > 0) & (sums[:, IDLE] == sums[:, WINDOWS])
        for earlier in range(first - 1, window - self.reach, -1):
            if not idle.any():
                break
            index, slot = divmod(earlier, CHUNK_WINDOWS)
            if chunk := self._chunks.get(index):
                found = idle & (chunk.terms[slot, :, SEEN] > 0)
                sums[found] += chunk.terms[slot, found]
                extremes[found] = chunk.extremes[slot, found]
                idle &= ~found
        return sums, extremes

    def _terms_of(self, window: int) -> Floats:
        index, slot = divmod(window, CHUNK_WINDOWS)
        return self._chunks[index].terms[slot] if index in self._chunks else self._spread(None)[0]

    def _spread(self, sample: Sample | None) -> tuple[Floats, Floats]:
        """The sample's terms and extremes in the order of `rows`."""
        terms, extremes = np.zeros((len(self.rows), TERMS)), np.full((len(self.rows), 2), -np.inf)
        if sample is not None:
            ours, theirs = self._places(sample)
            terms[ours], extremes[ours] = sample.terms[theirs], sample.extremes[theirs]
        return terms, extremes

    def _places(self, sample: Sample) -> tuple[Ints, Ints]:
        places = self._place[sample.rows]
        theirs = np.flatnonzero(places >= 0)
        return places[theirs], theirs
