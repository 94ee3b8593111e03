"""How much one node takes on. `docs/api.md` states each limit."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

from vicinal.core.report import BATCH_BYTES_MAX
from vicinal.schema.errors import Overloaded, RateLimited

READS_PER_S = 8000
"""For one token, or on a public site for one address."""
READERS_TRACKED = 10_000
REQUESTS_MAX = 2000
LAG_S_MAX = 0.25
BUSY_SHARE_MAX = 0.9
BUSY_REQUESTS_MAX = 200
"""While the event loop has no time to spare, more in progress would only make each one slower."""
WATCHED_REQUESTS = 16
"""With fewer in progress, the event loop is not worth waking to measure its lag."""
CONNECTIONS_MAX = 5000
IDLE_S_MAX = 75.0
STALLED_MAX = 600
HEAD_BYTES_MAX = 256 << 10
"""Room for a subscription to the most ids of the greatest length, with its cursor."""
BODY_BYTES_MAX = BATCH_BYTES_MAX
BUFFERED_BYTES_MAX = 32 << 20
PIECES_A_TURN = 4
RENDERS_MAX = 24
LOADS_MAX = 48
SENDING_BYTES_MAX = 128 << 20
GATHERED_BYTES_MAX = 64 << 20
"""For an answer that must be whole before any of it is sent."""
WAITERS_MAX = 1000
SUBSCRIBERS_MAX = 500
MONITORS_MAX, MONITOR_READS_PER_S = 16, 10
"""The reserve for `status` and metrics, which a crowd cannot use up. The rate is for one reader."""
STALL_S_MAX = 10.0
JSON_ROWS_MAX = 200_000


class Gate:
    """Refuses at once, in place of queueing."""

    def __init__(self, what: str, size: int) -> None:
        self.inside = 0
        self._what = what
        self._size = size

    @property
    def free(self) -> int:
        return self._size - self.inside

    def __enter__(self) -> None:
        if self.inside >= self._size:
            raise Overloaded(f"this node already has {self._size} {self._what}")
        self.inside += 1

    def __exit__(self, *_: object) -> None:
        self.inside -= 1

    @contextmanager
    def stepped_out(self) -> Iterator[None]:
        """Frees a request's place while it waits at another gate."""
        self.inside -= 1
        try:
            yield
        finally:
            self.inside += 1


class Rates:
    """Limits each reader's requests a second. A second's worth may come at once."""

    def __init__(self) -> None:
        self._busy_until_s: dict[str, float] = {}

    def admit(self, reader: str, per_s: int) -> None:
        if len(self._busy_until_s) >= READERS_TRACKED:
            self._busy_until_s.clear()
        now_s = time.monotonic()
        busy_until_s = max(self._busy_until_s.get(reader, 0.0), now_s) + 1 / per_s
        if busy_until_s > now_s + 1:
            raise RateLimited(f"one reader may make {per_s} requests a second to each node")
        self._busy_until_s[reader] = busy_until_s


class Limits:
    def __init__(self) -> None:
        self.requests = Gate("requests in progress", REQUESTS_MAX)
        self.renders = Gate("large answers in the making", RENDERS_MAX)
        self.loads = Gate("reads of sensors' past windows in progress", LOADS_MAX)
        self.waiters = Gate("readers waiting for a window", WAITERS_MAX)
        self.subscribers = Gate("subscribers", SUBSCRIBERS_MAX)
        self.pieces = asyncio.Semaphore(PIECES_A_TURN)
        """Limits the pieces of large answers in one turn of the event loop. A quick read needs several."""
        self.shed = 0
        """Connections that were reset before their handshake."""
        self.lag_s = 0.0
        """How long a request waits for the event loop. One stall does not count: only a lasting queue."""
        self.busy_share = 0.0
        """Of the last quarter of a second, how much the event loop spent working."""
        self._rates, self._monitors_rates = Rates(), Rates()
        self._monitors = Gate("requests for its status in progress", MONITORS_MAX)
        self._crowded = asyncio.Event()
        self._sending: Counter[tuple[int, int]] = Counter()
        """For the identity and size of each part that is being sent: to how many readers."""

    def count_shed(self) -> None:
        self.shed += 1

    def admit(self, reader: str) -> None:
        if self.requests.inside - self.waiters.inside >= WATCHED_REQUESTS:
            self._crowded.set()
        if self.lag_s > LAG_S_MAX or (
            self.busy_share > BUSY_SHARE_MAX
            and self.requests.inside - self.waiters.inside >= BUSY_REQUESTS_MAX
        ):
            raise Overloaded("this node is getting more reads than it can answer in time")
        self._rates.admit(reader, READS_PER_S)

    def admit_monitor(self, reader: str) -> Gate:
        """Admits a request for the node's own state, from the reserve if need be. Returns its gate."""
        with suppress(Overloaded, RateLimited):
            self.admit(reader)
            if self.requests.free > 0:
                return self.requests
        self._monitors_rates.admit(reader, MONITOR_READS_PER_S)
        return self._monitors

    @contextmanager
    def sending(self, parts: Sequence[bytes]) -> Iterator[None]:
        """Bounds the memory that readers hold on to. A part that many are sent counts once."""
        mine = Counter({(id(part), len(part)) for part in parts})
        if self._sending and sum(size for _, size in self._sending | mine) > SENDING_BYTES_MAX:
            raise Overloaded(f"this node is already sending {SENDING_BYTES_MAX >> 20} MiB to readers")
        self._sending += mine
        try:
            yield
        finally:
            self._sending -= mine

    async def watch_lag(self) -> None:
        while True:
            await self._crowded.wait()
            last_s, clocks = 0.0, deque([(time.monotonic(), time.thread_time())], 6)
            while self._crowded.is_set() or self.lag_s > LAG_S_MAX:
                self._crowded.clear()
                due_s = time.monotonic() + 0.05
                await asyncio.sleep(0.05)
                lag_s = time.monotonic() - due_s
                self.lag_s, last_s = min(lag_s, last_s), lag_s
                clocks.append((time.monotonic(), time.thread_time()))
                self.busy_share = (clocks[-1][1] - clocks[0][1]) / (clocks[-1][0] - clocks[0][0])
            self.lag_s = self.busy_share = 0.0
