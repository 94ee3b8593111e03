"""Sums over a rolling span of windows, in bounded memory. Real and made-up windows never share a sum."""

from dataclasses import dataclass

import numpy as np

from vicinal.alerts.judging.samples import MUTED, SIMULATED, TERMS, Sample, with_remote, without_muted
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.results.rollup import COUNT, VERSION, WINDOWS

CHUNK_WINDOWS = 32


@dataclass
class _Chunk:
    terms: Floats
    """(CHUNK_WINDOWS, rows, TERMS)"""
    extremes: Floats
    whole: tuple[bytes, tuple[Floats, Floats]] | None = None
    """The last answer for all its windows, after its `simulated`."""

    def reduce(self, first: int, end: int, simulated: Bools) -> tuple[Floats, Floats]:
        """Takes, for each row, only the made-up windows or only the real ones."""
        is_whole = end - first == CHUNK_WINDOWS
        if is_whole and self.whole and self.whole[0] == simulated.tobytes():
            return self.whole[1]
        terms, extremes = self.terms[first:end], self.extremes[first:end]
        if (other := (terms[:, :, SIMULATED] != simulated)[:, :, None]).any():
            terms, extremes = np.where(other, 0, terms), np.where(other, -np.inf, extremes)
        reduced = terms.sum(0), extremes.max(0)
        if is_whole:
            self.whole = simulated.tobytes(), reduced
        return reduced


class Average:
    def __init__(self, rows: Ints, sampled: int, windows: int, lag: int, hold: int) -> None:
        """`rows` are those that it sums, of the `sampled`.

        Where readings keep coming late, by up to `lag` windows, the span ends with the last that has any.
        The last `hold` windows, at least, can be judged again.
        """
        self.rows, self.windows, self._lag, self._hold = rows, windows, lag, hold
        self.reach = windows + lag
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
            self._oldest = oldest = (
                max([index, *self._chunks]) - (self.reach + self._hold) // CHUNK_WINDOWS - 2
            )
            if index < oldest:
                return
            self._chunks = {other: chunk for other, chunk in self._chunks.items() if other >= oldest}
            shape = (CHUNK_WINDOWS, len(self.rows))
            self._chunks[index] = _Chunk(np.zeros((*shape, TERMS)), np.full((*shape, 2), -np.inf))
        chunk, (ours, theirs) = self._chunks[index], self._places(sample)
        fresh = sample.terms[theirs, VERSION] >= chunk.terms[slot, ours, VERSION]
        chunk.terms[slot, ours[fresh]] = sample.terms_over(self.windows)[theirs[fresh]]
        chunk.extremes[slot, ours[fresh]] = sample.extremes[theirs[fresh]]
        chunk.whole = None

    def remembers(self, window: int) -> bool:
        return window - self.reach >= self._oldest * CHUNK_WINDOWS

    def ending_with(self, window: int, sample: Sample | None = None) -> list[tuple[Floats, Floats]]:
        """The summed terms and the extremes. `sample` stands for the last window, and is not kept.

        If some rows' readings keep coming late, a second pair follows, in which their spans end earlier.
        """
        last = self._terms_of(window) if sample is None else self._spread(sample)[0]
        # A window with no result was missed, which is no sign that its readings are late.
        simulated, unread = last[:, SIMULATED] > 0, (last[:, COUNT] == 0) & (last[:, WINDOWS] > 0)
        spans = [self._span(window, sample, simulated)]
        for earlier in range(window - 1, window - 1 - self._lag, -1):
            if not unread.any():
                break
            terms = self._terms_of(earlier)
            if (late := unread & (terms[:, COUNT] > 0) & (terms[:, VERSION] > 1)).any():
                sums, extremes = (each.copy() for each in spans[-1])
                sums[late], extremes[late] = (each[late] for each in self._span(earlier, None, simulated))
                spans[1:] = [(sums, extremes)]
            unread &= terms[:, COUNT] == 0
        for sums, _ in spans:
            with_remote(sums, last)
            if last[:, MUTED].any():
                without_muted(sums, last)
        return spans

    def _span(self, window: int, sample: Sample | None, simulated: Bools) -> tuple[Floats, Floats]:
        sums, extremes = self._spread(sample)
        first, end = window - self.windows + 1, window + (sample is None)
        for index in range(first // CHUNK_WINDOWS, window // CHUNK_WINDOWS + 1):
            start = index * CHUNK_WINDOWS
            low, high = max(first - start, 0), min(end - start, CHUNK_WINDOWS)
            if low < high and (chunk := self._chunks.get(index)):
                more, reach = chunk.reduce(low, high, simulated)
                sums += more
                np.maximum(extremes, reach, out=extremes)
        return sums, extremes

    def _terms_of(self, window: int) -> Floats:
        index, slot = divmod(window, CHUNK_WINDOWS)
        return self._chunks[index].terms[slot] if index in self._chunks else self._spread(None)[0]

    def _spread(self, sample: Sample | None) -> tuple[Floats, Floats]:
        """The sample's terms and extremes in the order of `rows`."""
        terms, extremes = np.zeros((len(self.rows), TERMS)), np.full((len(self.rows), 2), -np.inf)
        if sample is not None:
            ours, theirs = self._places(sample)
            terms[ours], extremes[ours] = sample.terms_over(self.windows)[theirs], sample.extremes[theirs]
        return terms, extremes

    def _places(self, sample: Sample) -> tuple[Ints, Ints]:
        places = self._place[sample.rows]
        theirs = np.flatnonzero(places >= 0)
        return places[theirs], theirs
