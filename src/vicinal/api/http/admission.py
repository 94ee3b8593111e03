"""How much one node takes on. `docs/api.md` states each limit."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from vicinal.api.http.transfers import Transfers
from vicinal.api.http.turns import FairQueue, Turns
from vicinal.core.reports.report import BATCH_BYTES_MAX
from vicinal.schema.errors import Overloaded, RateLimited

READS_PER_S = 8000
"""For one token, or on a public site for one address."""
READERS_TRACKED = 10_000
REQUESTS_MAX = 2000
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
        self.transfers = Transfers()
        self.turns = Turns()
        self.queues: list[FairQueue[Any]] = [self.turns.queue]
        self.rates, self._monitors_rates = Rates(), Rates()
        self._monitors = Gate("requests for its status in progress", MONITORS_MAX)

    def count_shed(self) -> None:
        self.shed += 1

    @property
    def lag_s(self) -> float:
        """How long reads now wait for their turn."""
        return max((queue.waited_s for queue in self.queues if queue.size), default=0.0)

    def admit_monitor(self, reader: str) -> Gate:
        """Admits a request for the node's state out of turn, from the reserve if need be."""
        with suppress(RateLimited):
            self.rates.admit(reader, READS_PER_S)
            if self.requests.free > 0:
                return self.requests
        self._monitors_rates.admit(reader, MONITOR_READS_PER_S)
        return self._monitors
