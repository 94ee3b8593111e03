"""One child process for the archive's jobs, and the queue in which all of a node's cells wait for it."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any, NamedTuple

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.rpc.jobs import JobProcess

log = logging.getLogger(__name__)
IDLE_S = 30.0
"""After this long without a job, the child ends, to give its memory back."""
YIELD_S = 60.0
"""A job that can wait lets those go first that are asked for up to this long after it."""
KEEP_S = 0.25
"""A cell asks for its jobs one by one. So after one that could not wait, the child is kept for the next."""


class _Ticket(NamedTuple):
    asked_s: float
    can_wait: Callable[[], bool]
    granted: asyncio.Event

    def due_s(self) -> float:
        return self.asked_s + (YIELD_S if self.can_wait() else 0.0)


class Lane:
    def __init__(self, child: JobProcess) -> None:
        self._child = child
        self._waiting: list[_Ticket] = []
        self._running: _Ticket | None = None
        self._used_s, self._kept_until_s = math.inf, -math.inf

    async def run(self, is_needed: Callable[[], bool]) -> None:
        """Ends the child whenever it has worked and is now idle, or is not needed."""
        try:
            while True:
                await asyncio.sleep(IDLE_S)
                async with self._turn():
                    if monotonic_s() - self._used_s > IDLE_S or not is_needed():
                        self._used_s = math.inf
                        await self._child.stop()
        finally:
            await self._child.stop()

    async def call(self, *job: object, can_wait: Callable[[], bool] = bool, is_work: bool = True) -> Any:
        """`can_wait` is asked anew while the job waits. One that is no work leaves the child idle."""
        async with self._turn(can_wait):
            try:
                return await self._child.call(*job)
            except RuntimeError as bug:  # It must not stop the publishing.
                log.error("the archiver failed: %s", bug)
                raise Unavailable("the archiver failed; see the node's log") from bug
            finally:
                if is_work:
                    self._used_s = monotonic_s()

    @asynccontextmanager
    async def _turn(self, can_wait: Callable[[], bool] = bool) -> AsyncIterator[None]:
        self._waiting.append(ticket := _Ticket(monotonic_s(), can_wait, asyncio.Event()))
        try:
            self._grant()
            await ticket.granted.wait()
            yield
        finally:
            if self._running is ticket:
                self._running = None
                if not can_wait():
                    self._kept_until_s = monotonic_s() + KEEP_S
                self._grant()
            else:
                self._waiting.remove(ticket)

    def _grant(self) -> None:
        if self._running or not self._waiting:
            return
        first, now_s = min(self._waiting, key=_Ticket.due_s), monotonic_s()
        if now_s < min(first.due_s(), self._kept_until_s):
            asyncio.get_running_loop().call_later(KEEP_S, self._grant)
            return
        self._waiting.remove(first)
        self._running = first
        first.granted.set()
