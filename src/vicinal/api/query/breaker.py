"""Keeps the readers of a cell that does not answer from crowding out those of the others."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable

SLOW_S = 1.0
"""A quicker refusal holds up nobody, so it does not open the circuit."""
PROBE_WAIT_S, LATE_WAIT_S = 0.25, 0.03
"""A reader waits until the probe is this old, but at least the shorter time, in case it is about to end."""


class Breaker:
    """One cell's circuit breaker, and its share of the node's places for requests.

    The circuit opens when a read has failed slowly, and no other has succeeded meanwhile. Readers then share
    one probe at a time, and are refused unless that succeeds at once.
    """

    def __init__(self, cell: str, probe: Callable[[], Coroutine[Any, Any, object]]) -> None:
        """`probe` makes a cheap read."""
        self._cell = cell
        self._probe = probe
        self._waiting = 0
        self._refusal: str | None = None
        """Why the circuit is open."""
        self._answered_s = self._probed_s = -math.inf
        self._probing: asyncio.Task[None] | None = None

    @property
    def is_open(self) -> bool:
        return self._refusal is not None

    @contextmanager
    def share(self, free: float, readers: int = 1) -> Iterator[None]:
        """Holds places for readers. A cell gets as many as the node has `free`, so some always stay so."""
        if self._waiting > free:
            raise Unavailable(f"{self._waiting} readers are already waiting for cell {self._cell}")
        self._waiting += readers
        try:
            yield
        finally:
            self._waiting -= readers

    async def check(self) -> None:
        """Raises `Unavailable` while the circuit is open."""
        if not self.is_open:
            return
        if self._probing is None or self._probing.done():
            self._probing, self._probed_s = asyncio.create_task(self._try()), monotonic_s()
        wait_s = max(self._probed_s + PROBE_WAIT_S - monotonic_s(), LATE_WAIT_S)
        await asyncio.wait([self._probing], timeout=wait_s)
        if self.is_open:
            raise Unavailable(self._refusal)

    def succeeded(self) -> None:
        self._answered_s, self._refusal = monotonic_s(), None

    def failed(self, asked_s: float, refusal: Unavailable) -> None:
        if self._answered_s < asked_s <= monotonic_s() - SLOW_S:
            self._refusal = str(refusal)

    def close(self) -> None:
        if self._probing:
            self._probing.cancel()

    async def _try(self) -> None:
        with suppress(Unavailable):
            await self._probe()
            self.succeeded()
