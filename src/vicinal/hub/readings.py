"""Readings as columns, and as the blocks in which they are stored and mirrored."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

import msgspec
import numpy as np
import zstandard

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import Damaged

KIND_BITS = 8
"""A sensor's key is a hash of its id, and then its kind's code in so many bits."""
KEY_MAX = (1 << 63) - 1
BLOCK_READINGS = 4096
EQUALS_MAX = 200
"""A sensor's equal readings in one tick count up to so many times."""
_READING_BYTES = 16


class Heard(NamedTuple):
    """The readings of some messages, in any windows."""

    message: Ints
    """The place of each one's message."""
    key: Ints
    ms: Ints
    """Unix time if it is `dated`. Otherwise it counts from its message's time, which is still to be found."""
    value: Floats
    dated: Bools

    @classmethod
    def of(cls, rows: Sequence[tuple[int, int, int, float, bool]]) -> Self:
        message, key, ms, value, dated = zip(*rows, strict=True) if rows else [()] * 5
        integers = (np.array(each, np.int64) for each in (message, key, ms))
        return cls._make([*integers, np.array(value, np.float64), np.array(dated, bool)])

    @classmethod
    def joined(cls, parts: Sequence[Self]) -> Self:
        return cls._make(map(np.concatenate, zip(*parts, strict=True))) if parts else cls.of([])

    def at(self, chosen: Ints | Bools) -> "Heard":
        return Heard._make(column[chosen] for column in self)

    def timed(self, messages_ms: Ints | int) -> Self:
        """With every reading in Unix time. `messages_ms` has each message's time, or one for all."""
        base_ms = messages_ms if isinstance(messages_ms, int) else messages_ms[self.message]
        return self._replace(ms=np.where(self.dated, self.ms, self.ms + base_ms))

    def set_apart(self) -> Self:
        """Puts a millisecond between equal readings that one tick dates, so that none passes for a repeat.

        Hubs that have the same readings give them the same stamps.
        """
        if not _repeats(np.sort(self.key)).any():
            return self
        order = np.lexsort((values := self.value.clip(-3e38, 3e38).astype("<f4"), self.ms, self.key))
        begins = ~(_repeats(self.key[order]) & _repeats(self.ms[order]) & _repeats(values[order]))
        places = np.arange(len(order))
        (ms := self.ms.copy())[order] += np.minimum(
            places - np.maximum.accumulate(np.where(begins, places, 0)), EQUALS_MAX - 1
        )
        return self._replace(ms=ms)


class Readings(NamedTuple):
    """Some of one window's."""

    key: Ints
    stamp: Ints
    """Twice the milliseconds from the window's start, plus one if it is dated by its arrival."""
    value: Floats

    @property
    def ms(self) -> Ints:
        return (self.stamp >> 1).astype(np.int64)

    def heard(self, start_ms: int) -> Heard:
        """Takes their window's start."""
        count = len(self.key)
        return Heard(
            np.zeros(count, np.int64), self.key, start_ms + self.ms, self.value, np.ones(count, bool)
        )

    def conflicts(self) -> Bools:
        """For readings in order: each that has the stamp of the one before. Arrivals may well share one."""
        return np.asarray(_repeats(self.key) & _repeats(self.stamp) & (self.stamp & 1 == 0))

    @classmethod
    def joined(cls, parts: Sequence[Self]) -> Self:
        if not parts:
            return cls(np.empty(0, "<i8"), np.empty(0, "<u4"), np.empty(0, "<f4"))
        return cls._make(map(np.concatenate, zip(*parts, strict=True)))

    def at(self, chosen: Ints | Bools | slice) -> "Readings":
        return Readings(self.key[chosen], self.stamp[chosen], self.value[chosen])

    def in_parts(self, size: int) -> Iterator["Readings"]:
        """Cuts readings that are in order between sensors, after about so many."""
        keys, start = self.key, 0
        while start < len(keys):
            end = int(keys.searchsorted(keys[min(start + size, len(keys)) - 1], "right"))
            yield self.at(slice(start, end))
            start = end

    def distinct(self, marks: Ints | None = None) -> tuple["Readings", Ints]:
        """Each once, in order of key, stamp and value, with the bits that any of its `marks` has."""
        order = self.key.argsort()
        for minor in (self.stamp, self.value.view("<u4")):
            same = _repeats(self.key[order])
            if minor is not self.stamp:
                same &= _repeats(self.stamp[order])
            if (same > _repeats(column := minor[order])).any():
                order = order[(np.cumsum(~same) << 32 | column).argsort(kind="stable")]
        ordered = self.at(order)
        firsts = np.flatnonzero(~(same & _repeats(ordered.value.view("<u4"))))
        if marks is None or not len(firsts):
            return ordered.at(firsts), np.zeros(len(firsts), np.uint8)
        return ordered.at(firsts), np.bitwise_or.reduceat(marks[order], firsts)


def _repeats(column: Ints) -> Bools:
    same = np.zeros(len(column), bool)
    same[1:] = column[1:] == column[:-1]
    return same


def runs_of(keys: Ints) -> tuple[Ints, Ints]:
    """For keys in order: where each run of equal ones starts, and each key's run."""
    begins = ~_repeats(keys)
    return np.flatnonzero(begins), np.cumsum(begins) - 1


class Block(msgspec.Struct, frozen=True, array_like=True, gc=False):
    window: int
    data: bytes
    """A Zstandard frame with a checksum. It has the steps between keys, the stamps and the values."""
    low: int = 0
    high: int = KEY_MAX
    """Bounds on its keys. They are tight once it has been packed."""
    stored_s: float = 0.0
    """When the nodes acknowledged reports with all its readings, by their clock. Zero until then."""
    term: int | None = None
    """The `Lists.means_term` that its readings were placed by. None once the nodes have taken them."""

    @classmethod
    def of(cls, window: int, readings: Readings, term: int | None = None) -> "Block":
        steps = readings.key.astype("<i8")
        steps[1:] -= readings.key[:-1]
        data = b"".join([steps.tobytes(), readings.stamp.tobytes(), readings.value.tobytes()])
        return cls(window, compressed(data), term=term)

    def readings(self) -> Readings:
        """Raises `Damaged`."""
        count = len(data := decompressed(self.data)) // _READING_BYTES
        return Readings(
            np.frombuffer(data, "<i8", count).cumsum(),
            np.frombuffer(data, "<u4", count, 8 * count),
            np.frombuffer(data, "<f4", count, 12 * count),
        )


def packed(window: int, readings: Readings, stored_s: float = 0.0, term: int | None = None) -> list[Block]:
    """For readings in order."""
    return [
        Block(window, Block.of(window, each).data, each.key.item(0), each.key.item(-1), stored_s, term)
        for each in readings.in_parts(BLOCK_READINGS)
    ]


def is_whole(block: Block) -> bool:
    try:
        decompressed(block.data)
    except Damaged:
        return False
    return True


def compressed(data: bytes) -> bytes:
    return zstandard.ZstdCompressor(level=1, write_checksum=True).compress(data)


def decompressed(data: bytes) -> bytes:
    try:
        return zstandard.decompress(data)
    except (zstandard.ZstdError, MemoryError) as error:
        raise Damaged(f"a block of the log fails its check ({error})") from None
