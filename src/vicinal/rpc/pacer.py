"""Sends large frames in pieces, with no more of them on the way than the link can carry without a long queue.

TCP alone fills the narrowest link's queue, in which other connections' packets then wait or are dropped. So
the receiver acknowledges each piece, and the window follows the delay, as in LEDBAT (RFC 6817) and FAST TCP.
What has not been sent stays here, where it can still be withdrawn.
"""

from collections import OrderedDict, deque
from collections.abc import Callable

from vicinal.aio import monotonic_s

QUEUE_S = 0.05
"""The delay that it may add to a link's, or half the round trip if that is more."""
PIECES_A_WINDOW, PIECE_BYTES_MIN, PIECE_BYTES_MAX = 4, 800, 1 << 18
WINDOW_BYTES_MIN, WINDOW_BYTES_FIRST, WINDOW_BYTES_MAX = 2 * PIECE_BYTES_MIN, 1 << 12, 1 << 23
UNMEASURED_BYTES_PER_S, NARROW_BYTES_PER_S = 2e6, 1e6
MEASURE_S = 1.0
"""A queue must last this long to show that the link is no faster."""
APART_MIN, BUNCHES_MIN, BUNCH_BYTES = 5, 4, 10_000
"""So many pieces that queue and come apart show a narrow link. So many bunches, or one so large, do not."""
BASE_S = 6.0
"""How long the shortest round trip stands, so that other connections' queue is not taken for distance."""
RESTART_S = 20.0
"""After so long a rest, the link may have changed."""

Key = tuple[int, bool]
"""A call's number, and whether this is its reply."""


class Pacer:
    """Calls go in order, the urgent ones first. Replies take turns behind those, piece by piece."""

    def __init__(
        self,
        send_piece: Callable[[Key, memoryview], None],
        judge: Callable[[bool], None],
        has_overflowed: Callable[[], bool],
    ) -> None:
        """`judge` is told, as transfers show it, whether an unpaced block would hold up other messages.

        `has_overflowed` says whether the link's queue has dropped packets since it was last asked.
        """
        self._send_piece, self._judge, self._has_overflowed = send_piece, judge, has_overflowed
        self._queue: OrderedDict[Key, memoryview] = OrderedDict()
        self._urgent: dict[Key, None] = {}
        self._begun: set[Key] = set()
        self._flying: deque[tuple[int, float, bool]] = deque()
        """Each unacknowledged piece's size, when it was sent, and whether it had the link to itself."""
        self._flying_bytes = self.queued_bytes = 0
        self._window_bytes = float(WINDOW_BYTES_FIRST)
        self._idle_trips: deque[tuple[float, float]] = deque()
        """When pieces that had the link to themselves came, and after how long. Both rise."""
        self._acknowledged_s = float("-inf")
        self._measured_s, self._measured_bytes = 0.0, 0
        self._apart = self._bunches = 0
        self._is_narrow = False
        self.bytes_per_s: float | None = None
        """What the link carried when it was last kept busy, or more if it has since."""
        self.full_s = float("-inf")
        """When that was."""

    def add(self, key: Key, frame: bytes, urgent: bool = False) -> None:
        if not (self._queue or self._flying):
            self._measured_s, self._measured_bytes, self._apart = monotonic_s(), 0, 0
            if self._measured_s - self._acknowledged_s > RESTART_S:
                self.restart()
        if urgent:
            self._urgent[key] = None
        self._queue[key] = memoryview(frame)
        self.queued_bytes += len(frame)
        self._fill()

    def restart(self) -> None:
        """Forgets a window that it found while the link was not narrow."""
        if not self._is_narrow:
            self._window_bytes = min(self._window_bytes, WINDOW_BYTES_FIRST)

    def expected_bytes_per_s(self) -> float:
        """A link that was never full is taken to be at least as fast as the window has needed."""
        return self.bytes_per_s or max(self._window_bytes / (2 * QUEUE_S), UNMEASURED_BYTES_PER_S)

    def holds_urgent(self) -> bool:
        return self._is_narrow and bool(self._urgent)

    def is_sending(self, key: Key) -> bool:
        return key in self._queue

    def withdraw(self, key: Key) -> bool:
        """Drops the rest of a frame. Returns whether the receiver has a part of it."""
        self.queued_bytes -= len(self._queue.pop(key, b""))
        self._urgent.pop(key, None)
        begun = key in self._begun
        self._begun.discard(key)
        return begun

    def acknowledge(self, pieces: int) -> None:
        """The oldest pieces have arrived."""
        if not (arrived := [self._flying.popleft() for _ in range(min(pieces, len(self._flying)))]):
            return
        now_s, size = monotonic_s(), sum(size for size, _, _ in arrived)
        _, sent_s, alone = arrived[0]
        overflowed = self._has_overflowed()
        if alone and not (overflowed and self._idle_trips):
            self._note_idle_trip(now_s, now_s - sent_s)
        self._flying_bytes, self._acknowledged_s = self._flying_bytes - size, now_s
        if overflowed:
            self._window_bytes = max(self._window_bytes / 2, WINDOW_BYTES_MIN)
            self._apart, self._bunches = APART_MIN, 0
        else:
            self._adapt(size, now_s - arrived[-1][1])
        self._measure(size, now_s)
        self._fill()

    def _note_idle_trip(self, now_s: float, trip_s: float) -> None:
        trips = self._idle_trips
        while trips and trips[-1][1] >= trip_s:
            trips.pop()
        trips.append((now_s, trip_s))
        while trips[0][0] < now_s - BASE_S:
            trips.popleft()

    def _adapt(self, size: int, trip_s: float) -> None:
        """A *bunch*, most of a window that arrives at once, has waited for a busy process and not the link.

        On a narrow link it has more likely waited for a lost packet.
        """
        base_s = self._idle_trips[0][1]
        queue_s = max(QUEUE_S, base_s / 2)
        is_bunch, is_prompt = size > 0.7 * self._window_bytes, trip_s < base_s + queue_s
        self._bunches = self._bunches + 1 if is_bunch else 0
        if self._bunches == BUNCHES_MIN or (is_prompt and size >= BUNCH_BYTES):
            self._find(is_narrow=False)
        if is_bunch and (is_prompt or not self._is_narrow):
            gain = 3.0
        elif trip_s < base_s + queue_s / 4:
            gain = 1.0
        else:
            gain = ((base_s + queue_s) / trip_s - 1) / 2
            self._apart += (
                bool(self._queue and self._flying) and trip_s > self._idle_trips[-1][1] + queue_s / 4
            )
        if gain < 0 or self._queue:
            self._window_bytes = min(
                max(self._window_bytes + gain * size, WINDOW_BYTES_MIN), WINDOW_BYTES_MAX
            )

    def _measure(self, size: int, now_s: float) -> None:
        self._measured_bytes += size
        rate = self._measured_bytes / max(took_s := now_s - self._measured_s, 1e-6)
        if self._apart >= APART_MIN and rate < NARROW_BYTES_PER_S:
            self._find(is_narrow=True)
        if took_s >= MEASURE_S and self._queue:
            self.bytes_per_s = rate if self.bytes_per_s is None else (self.bytes_per_s + rate) / 2
            self._measured_s, self._measured_bytes, self.full_s = now_s, 0, now_s
        elif not (self._queue or self._flying):
            if self.bytes_per_s or self._is_narrow:
                self.bytes_per_s = max(self.bytes_per_s or 0.0, rate)
            if rate >= NARROW_BYTES_PER_S and self._measured_bytes >= BUNCH_BYTES:
                self._find(is_narrow=False)

    def _find(self, is_narrow: bool) -> None:
        self._is_narrow, self._apart = is_narrow, 0
        self._judge(is_narrow)

    def _fill(self) -> None:
        """At the least window it lets a piece go alone now and then, as the route may have grown longer."""
        is_least = self._window_bytes == WINDOW_BYTES_MIN
        if is_least and self._flying and monotonic_s() > self._idle_trips[-1][0] + BASE_S / 4:
            return
        while self._queue and self._flying_bytes < self._window_bytes:
            rest = self._queue[key := next(iter(self._urgent or self._queue))]
            size = int(self._window_bytes) // PIECES_A_WINDOW if self._flying else 0
            size = min(len(rest), max(size, PIECE_BYTES_MIN), PIECE_BYTES_MAX)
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
