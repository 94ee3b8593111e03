"""Bounds the memory that large answers take while they are sent. Slow readers give way to the others."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager

from vicinal.schema.errors import Overloaded

SENDING_BYTES_MAX = 128 << 20
JUDGED_AFTER_S, SLOW_S = 0.25, 10.0
"""A transfer is slow if at its rate so far the whole takes longer than this."""
TRIAL_GAP_S = 2.0


class Transfer:
    def __init__(self, parts: Sequence[bytes], break_off: Callable[[], None] | None) -> None:
        self.parts = {(id(part), len(part)) for part in parts}
        self.break_off = break_off
        self.sent = 0
        self._size, self._began_s = sum(map(len, parts)), time.monotonic()

    def is_slow(self) -> bool:
        took_s = time.monotonic() - self._began_s
        return took_s > JUDGED_AFTER_S and self.sent * SLOW_S < self._size * took_s


class Transfers:
    def __init__(self) -> None:
        self.broken_off = 0
        self._open: dict[Transfer, None] = {}
        """Oldest first."""
        self._readers: Counter[tuple[int, int]] = Counter()
        """Of each part, by its identity and size. So one that many are sent counts once."""
        self._trials = asyncio.Lock()

    @contextmanager
    def sending(
        self, parts: Sequence[bytes], break_off: Callable[[], None] | None = None
    ) -> Iterator[Transfer]:
        """Raises `Overloaded` if there is no room, even without the slow transfers."""
        transfer = Transfer(parts, break_off)
        self._make_room(transfer)
        self._open[transfer] = None
        self._readers.update(transfer.parts)
        try:
            yield transfer
        finally:
            self._end(transfer)

    async def await_trial(self) -> None:
        """Paces readers that may well be slow while room is short, since each answer costs much to make."""
        async with self._trials:
            if 2 * _size_of(self._readers) > SENDING_BYTES_MAX:
                await asyncio.sleep(TRIAL_GAP_S)

    def _make_room(self, new: Transfer) -> None:
        """The youngest go first, so that some slow readers do get to the end."""
        if _fits(self._readers, new):
            return
        slow = [each for each in reversed(self._open) if each.break_off and each.is_slow()]
        left, going = self._readers.copy(), []
        for transfer in slow:
            left -= Counter(transfer.parts)
            going.append(transfer)
            if _fits(left, new):
                break
        else:
            raise Overloaded(f"this node is already sending {SENDING_BYTES_MAX >> 20} MiB to readers")
        for transfer in going:
            # One whose bulk others are still sent would free next to nothing.
            if transfer.break_off and not _fits(left + Counter(transfer.parts), new):
                self._end(transfer)
                self.broken_off += 1
                transfer.break_off()
            else:
                left.update(transfer.parts)

    def _end(self, transfer: Transfer) -> None:
        if transfer in self._open:
            del self._open[transfer]
            self._readers -= Counter(transfer.parts)


def _fits(held: Counter[tuple[int, int]], new: Transfer) -> bool:
    """An answer of any size may go alone."""
    return held.keys() <= new.parts or _size_of(held.keys() | new.parts) <= SENDING_BYTES_MAX


def _size_of(parts: Iterable[tuple[int, int]]) -> int:
    return sum(size for _, size in parts)
