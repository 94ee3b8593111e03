"""Sends large frames in pieces, with no more of them on the way than the link can carry without a long queue.

TCP alone fills the narrowest link's queue, in which other connections' packets then wait or are dropped. So
the receiver acknowledges each piece, and the window follows the delay, as in LEDBAT (RFC 6817) and FAST TCP.
What has not been sent stays here, where it can still be withdrawn.
"""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from vicinal.aio import monotonic_s

QUEUE_S = 0.05
"""The delay that it may add to a link's, or half the round trip if that is more."""
WINDOW_BYTES_MIN, WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX = 1 << 12, 1 << 14, 1 << 23
PIECES_A_WINDOW, PIECE_BYTES_MAX = 4, 1 << 18
UNMEASURED_BYTES_PER_S = 2e6
MEASURE_S = 1.0
"""A queue must last this long to show that the link is no faster."""

Key = tuple[int, bool]
"""A call's number, and whether this is its reply."""


class Pacer:
    """Calls go in order, since a commit must follow its vote. Replies take turns, piece by piece."""

    def __init__(self, send_piece: Callable[[Key, memoryview], None]) -> None:
        self._send_piece = send_piece
        self._queue: OrderedDict[Key, memoryview] = OrderedDict()
        self._begun: set[Key] = set()
        self._flying: deque[tuple[int, float, bool]] = deque()
        """Each unacknowledged piece's size, when it was sent, and whether it had the link to itself."""
        self._flying_bytes = self.queued_bytes = 0
        self._ahead = 0
        """How many messages of other connections it is giving way to."""
        self._window_bytes = float(WINDOW_BYTES_FIRST)
        self._idle_trips_s: deque[float] = deque(maxlen=16)
        self._measured_s, self._measured_bytes = 0.0, 0
        self.bytes_per_s: float | None = None
        """What the link carried when it was last kept busy, or more if it has since."""
        self.full_s = float("-inf")
        """When that was."""

    def add(self, key: Key, frame: bytes) -> None:
        if not (self._queue or self._flying):
            self._measured_s, self._measured_bytes = monotonic_s(), 0
        self._queue[key] = memoryview(frame)
        self.queued_bytes += len(frame)
        self._fill()

    def expected_bytes_per_s(self) -> float:
        """A link that was never full is taken to be at least as fast as the window has needed."""
        return self.bytes_per_s or max(self._window_bytes / (2 * QUEUE_S), UNMEASURED_BYTES_PER_S)

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Leaves a narrow link to another connection. A short queue alone would get that only its share."""
        is_narrow = self.expected_bytes_per_s() < UNMEASURED_BYTES_PER_S
        self._ahead += is_narrow
        try:
            yield
        finally:
            self._ahead -= is_narrow
            if is_narrow and not self._ahead:
                self._measured_s, self._measured_bytes = monotonic_s(), 0
                self._fill()

    def is_sending(self, key: Key) -> bool:
        return key in self._queue

    def withdraw(self, key: Key) -> bool:
        """Drops the rest of a frame. Returns whether the receiver has a part of it."""
        self.queued_bytes -= len(self._queue.pop(key, b""))
        begun = key in self._begun
        self._begun.discard(key)
        return begun

    def acknowledge(self, pieces: int) -> None:
        """The oldest pieces have arrived."""
        if not (arrived := [self._flying.popleft() for _ in range(min(pieces, len(self._flying)))]):
            return
        now_s, size = monotonic_s(), sum(size for size, _, _ in arrived)
        self._idle_trips_s += (now_s - sent_s for _, sent_s, alone in arrived if alone and not self._ahead)
        self._flying_bytes -= size
        if not self._ahead:
            self._adapt(size, now_s - arrived[-1][1])
            self._measure(size, now_s)
        self._fill()

    def _adapt(self, size: int, trip_s: float) -> None:
        """Most of a window that arrives at once has waited for a busy process, and not for the link."""
        base_s = min(self._idle_trips_s, default=trip_s)
        queue_s = max(QUEUE_S, base_s / 2)
        if size > 0.7 * self._window_bytes:
            gain = 3.0
        elif trip_s < base_s + queue_s / 4:
            gain = 1.0
        else:
            gain = ((base_s + queue_s) / trip_s - 1) / 2
        if gain < 0 or self._queue:
            self._window_bytes = min(
                max(self._window_bytes + gain * size, WINDOW_BYTES_MIN), WINDOW_BYTES_MAX
            )

    def _measure(self, size: int, now_s: float) -> None:
        self._measured_bytes += size
        rate = self._measured_bytes / max(took_s := now_s - self._measured_s, 1e-6)
        if took_s >= MEASURE_S and self._queue:
            self.bytes_per_s = rate if self.bytes_per_s is None else (self.bytes_per_s + rate) / 2
            self._measured_s, self._measured_bytes, self.full_s = now_s, 0, now_s
        elif self.bytes_per_s and not (self._queue or self._flying):
            self.bytes_per_s = max(self.bytes_per_s, rate)

    def _fill(self) -> None:
        window_bytes = WINDOW_BYTES_MIN // PIECES_A_WINDOW if self._ahead else self._window_bytes
        while self._queue and self._flying_bytes < window_bytes:
            key, rest = next(iter(self._queue.items()))
            size = min(len(rest), int(self._window_bytes) // PIECES_A_WINDOW, PIECE_BYTES_MAX)
            size = size if self._flying else min(size, WINDOW_BYTES_MIN // PIECES_A_WINDOW)
            if size == len(rest):
                self.withdraw(key)
            else:
                self._queue[key] = rest[size:]
                self._begun.add(key)
                self.queued_bytes -= size
                if key[1]:
                    self._queue.move_to_end(key)
            self._flying.append((size, monotonic_s(), not self._flying))
            self._flying_bytes += size
            self._send_piece(key, rest[:size])
