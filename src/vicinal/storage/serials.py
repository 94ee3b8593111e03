"""The serial of every committed window, in memory, at about 220 bytes for each span of history."""

import struct
import zlib
from bisect import bisect_left, insort
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import accumulate
from operator import xor

import msgspec

from vicinal.replication.store import SPAN, digest_of

_SERIALS = struct.Struct(f"<{SPAN}I")


class Span(msgspec.Struct, frozen=True, gc=False):
    """The committed windows whose `window // SPAN` is `number`."""

    number: int
    count: int
    digest: int
    packed: bytes
    """A serial for each window, or zero, compressed."""

    @classmethod
    def empty(cls, number: int) -> "Span":
        return cls(number, 0, 0, zlib.compress(bytes(_SERIALS.size)))

    def raised(self, serials: Mapping[int, int]) -> "Span":
        """A copy with these windows at these serials."""
        slots, digest = list(_unpack(self.packed)), self.digest
        for window, serial in serials.items():
            old, slots[window % SPAN] = slots[window % SPAN], serial
            digest ^= digest_of((window, each) for each in (old, serial) if each)
        return Span(self.number, SPAN - slots.count(0), digest, zlib.compress(_SERIALS.pack(*slots)))

    def serial(self, window: int) -> int:
        """A window's serial, or zero if it is not committed."""
        return _unpack(self.packed)[window % SPAN]

    def serials(self, first: int | None = None, end: int | None = None) -> dict[int, int]:
        low, high = self._slots(first, end)
        windows = enumerate(_unpack(self.packed)[low:high], self.number * SPAN + low)
        return {window: serial for window, serial in windows if serial}

    def digest_over(self, first: int, end: int) -> int:
        low, high = self._slots(first, end)
        if high - low == SPAN:
            return self.digest
        running = _running_digests(self.number, self.packed)
        return running[low] ^ running[high]

    def _slots(self, first: int | None, end: int | None) -> tuple[int, int]:
        start = self.number * SPAN
        low = 0 if first is None else min(max(first - start, 0), SPAN)
        return low, SPAN if end is None else min(max(end - start, low), SPAN)


@lru_cache(maxsize=128)
def _unpack(packed: bytes) -> tuple[int, ...]:
    return _SERIALS.unpack(zlib.decompress(packed))


@lru_cache(maxsize=32)
def _running_digests(number: int, packed: bytes) -> list[int]:
    windows = enumerate(_unpack(packed), number * SPAN)
    return list(accumulate((digest_of([pair]) if pair[1] else 0 for pair in windows), xor, initial=0))


def serials_of(spans: Iterable[Span], first: int, end: int) -> dict[int, int]:
    return {window: serial for span in spans for window, serial in span.serials(first, end).items()}


def extent_of(oldest: Span, newest: Span) -> tuple[int, int]:
    return min(oldest.serials()), max(newest.serials())


class Serials:
    """The spans that have blocks, in order."""

    def __init__(self) -> None:
        self._spans: dict[int, Span] = {}
        self._numbers: list[int] = []
        self._totals: dict[int, tuple[int, int]] | None = None

    def put(self, span: Span) -> None:
        if self._totals and span.count and span.number in self._totals:
            self._totals[span.number] = span.count, span.digest
        else:
            self._totals = None
        if span.count:
            if span.number not in self._spans:
                insort(self._numbers, span.number)
            self._spans[span.number] = span
        elif self._spans.pop(span.number, None):
            del self._numbers[bisect_left(self._numbers, span.number)]

    def get(self, number: int) -> Span | None:
        return self._spans.get(number)

    def serial(self, window: int) -> int:
        span = self._spans.get(window // SPAN)
        return span.serial(window) if span else 0

    def over(self, first: int, end: int) -> list[Span]:
        low, high = bisect_left(self._numbers, first // SPAN), bisect_left(self._numbers, -(-end // SPAN))
        return [self._spans[number] for number in self._numbers[low:high]]

    def digest(self, first: int, end: int) -> int:
        spans, digest = self.over(first, end), 0
        for span in spans[1:-1]:
            digest ^= span.digest
        for span in spans[:1] + spans[1:][-1:]:
            digest ^= span.digest_over(first, end)
        return digest

    def totals(self) -> dict[int, tuple[int, int]]:
        if self._totals is None:
            self._totals = {n: (self._spans[n].count, self._spans[n].digest) for n in self._numbers}
        return self._totals.copy()

    def extent(self) -> tuple[int, int] | None:
        return (
            extent_of(self._spans[self._numbers[0]], self._spans[self._numbers[-1]]) if self._spans else None
        )
