"""Sums over a rolling span of windows, in bounded memory. Real and made-up windows never share a sum."""

from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field

import numpy as np

from vicinal.alerts.judging.samples import SIMULATED, SUSPECTS, TERMS, Sample, Suspect, with_remote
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
    suspects: dict[str, dict[int, Floats]] = field(default_factory=dict)
    """By sensor and row: its part of each window's `SUSPECTS`, so that a mute can take that out again."""
    muted: dict[int, frozenset[str]] = field(default_factory=dict)
    """By slot."""

    def note_suspects(self, slot: int, rows: Container[int], suspects: dict[Suspect, Floats]) -> None:
        """Replaces those of these rows."""
        for by_row in self.suspects.values():
            for row, held in by_row.items():
                if row in rows:
                    held[slot] = 0
        for (row, name), terms in suspects.items():
            if row in rows:
                if row not in (by_row := self.suspects.setdefault(name, {})):
                    by_row[row] = np.zeros((CHUNK_WINDOWS, len(terms)), np.float32)
                by_row[row][slot] = terms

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
        if chunk.suspects or sample.suspects:
            suspects = {(int(self._place[row]), name): each for (row, name), each in sample.suspects.items()}
            chunk.note_suspects(slot, set(ours[fresh].tolist()), suspects)
        if sample.muted:
            muted = sample.muted.union(chunk.muted.get(slot, ()))
            chunk.muted[slot] = next((each for each in chunk.muted.values() if each == muted), muted)

    def remembers(self, window: int) -> bool:
        return window - self.reach >= self._oldest * CHUNK_WINDOWS

    def ending_with(
        self, window: int, sample: Sample | None = None, since: int = 0
    ) -> list[tuple[Floats, Floats]]:
        """The summed terms and the extremes. `sample` stands for the last window, and is not kept.

        Windows before `since` are left out. If some rows' readings keep coming late, a second pair follows,
        in which their spans end earlier.
        """
        last = self._terms_of(window) if sample is None else self._spread(sample)[0]
        # A window with no result was missed, which is no sign that its readings are late.
        simulated, unread = last[:, SIMULATED] > 0, (last[:, COUNT] == 0) & (last[:, WINDOWS] > 0)
        muted = self._muted_in(window) if sample is None else sample.muted
        spans = [self._span(window, sample, simulated, since, muted)]
        for earlier in range(window - 1, window - 1 - self._lag, -1):
            if not unread.any():
                break
            terms = self._terms_of(earlier)
            if (late := unread & (terms[:, COUNT] > 0) & (terms[:, VERSION] > 1)).any():
                sums, extremes = (each.copy() for each in spans[-1])
                arrived = self._span(earlier, None, simulated, since, muted)
                sums[late], extremes[late] = (each[late] for each in arrived)
                spans[1:] = [(sums, extremes)]
            unread &= terms[:, COUNT] == 0
        for sums, _ in spans:
            with_remote(sums, last)
        return spans

    def suspects(self, window: int, sample: Sample | None = None) -> dict[Suspect, Floats]:
        """Each suspect's part of the span's `SUSPECTS`, with places among `rows`."""
        last = self._terms_of(window) if sample is None else self._spread(sample)[0]
        muted = self._muted_in(window) if sample is None else sample.muted
        return self._suspects(window, sample, last[:, SIMULATED] > 0, 0, muted, range(len(self.rows)))

    def _span(
        self, window: int, sample: Sample | None, simulated: Bools, since: int, muted: frozenset[str]
    ) -> tuple[Floats, Floats]:
        """A mute acts at once, so what the `muted` read as suspects is left out."""
        (sums, extremes), stale = self._spread(sample), set[int]()
        for chunk, part in self._parts(window, sample, since):
            more, reach = chunk.reduce(part.start, part.stop, simulated)
            sums += more
            np.maximum(extremes, reach, out=extremes)
            if muted:
                stale.update(*(chunk.suspects[name] for name in muted.intersection(chunk.suspects)))
        if stale:
            sums[list(stale), SUSPECTS] = 0
            for (row, _), terms in self._suspects(window, sample, simulated, since, muted, stale).items():
                sums[row, SUSPECTS] += terms
        return sums, extremes

    def _suspects(
        self,
        window: int,
        sample: Sample | None,
        simulated: Bools,
        since: int,
        muted: frozenset[str],
        rows: Container[int],
    ) -> dict[Suspect, Floats]:
        found: dict[Suspect, Floats] = defaultdict(lambda: np.zeros(SUSPECTS.stop - SUSPECTS.start))
        for chunk, part in self._parts(window, sample, since):
            alike = chunk.terms[part, :, SIMULATED] == simulated
            for name, by_row in chunk.suspects.items():
                for row in (row for row in by_row if row in rows):
                    found[row, name] += alike[:, row] @ by_row[row][part]
        for (theirs, name), terms in sample.suspects.items() if sample else ():
            if (row := int(self._place[theirs])) in rows:
                found[row, name] += terms
        return {key: found[key] for key in sorted(found) if key[1] not in muted}

    def _parts(self, window: int, sample: Sample | None, since: int) -> Iterator[tuple[_Chunk, slice]]:
        """The noted windows of a span."""
        first, end = max(window - self.windows + 1, since), window + (sample is None)
        for index in range(first // CHUNK_WINDOWS, window // CHUNK_WINDOWS + 1):
            start = index * CHUNK_WINDOWS
            low, high = max(first - start, 0), min(end - start, CHUNK_WINDOWS)
            if low < high and (chunk := self._chunks.get(index)):
                yield chunk, slice(low, high)

    def _muted_in(self, window: int) -> frozenset[str]:
        index, slot = divmod(window, CHUNK_WINDOWS)
        return self._chunks[index].muted.get(slot, frozenset()) if index in self._chunks else frozenset()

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
