"""Bounds the calls in flight to one peer, and keeps their connections when the callers leave."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from vicinal.core.errors import Unavailable

HOLD_S = 5.0
"""A call that takes longer is broken off, as its connection may be dead."""

Result = TypeVar("Result")


class Lines:
    """A caller that leaves while it waits for a line costs the peer nothing. A call that began is heard out.

    To break a call off is to close its connection, and a new one costs both ends more than any quick answer.
    A peer that is slow would then be made slower still, until no handshake ends in time.
    """

    def __init__(self, peer: str, count: int) -> None:
        self._peer = peer
        self._free = asyncio.Semaphore(count)
        self._calls: set[asyncio.Task[object]] = set()

    async def call(self, exchange: Callable[[], Awaitable[Result]]) -> Result:
        await self._free.acquire()
        call = asyncio.create_task(self._hear_out(exchange))
        self._calls.add(call)
        call.add_done_callback(self._release)
        await asyncio.wait([call])  # From Python 3.14, `shield` logs the error of each abandoned call.
        return call.result()

    def close(self) -> None:
        for call in self._calls:
            call.cancel()

    async def _hear_out(self, exchange: Callable[[], Awaitable[Result]]) -> Result:
        try:
            async with asyncio.timeout(HOLD_S):
                return await exchange()
        except TimeoutError:
            raise Unavailable(f"node {self._peer} did not answer in {HOLD_S:g} s") from None

    def _release(self, call: "asyncio.Task[object]") -> None:
        self._calls.discard(call)
        self._free.release()
        if not call.cancelled():
            call.exception()
