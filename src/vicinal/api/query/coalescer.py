"""Lets one slow call answer everyone who was waiting when it began."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from typing import Generic, TypeVar

from vicinal.core.errors import VicinalError

Key = TypeVar("Key", bound=Hashable)
Result = TypeVar("Result")

GAP_S = 0.001
RUNNING_MAX = 4
RETURN_S = 0.003
"""Readers that are all back this soon after their answers are reading in a loop."""
ALONE_S = 1.0
"""With no two reads at once for this long, there is nobody to gather."""


class Coalescer(Generic[Key, Result]):
    """Runs `call` on batches of distinct keys. A result always comes from a call that began after `join`.

    Calls begin `gather_s` apart. They begin sooner for a lone reader, or for readers that are taking turns
    with the calls, as waiting would then gather nobody.
    """

    def __init__(
        self, call: Callable[[list[Key]], Awaitable[Sequence[Result]]], gather_s: float = GAP_S
    ) -> None:
        self._call = call
        self._gather_s = gather_s
        self._waiting: dict[Key, list[asyncio.Future[Result]]] = {}
        self._running: set[asyncio.Task[None]] = set()
        self._planned: asyncio.Handle | None = None
        self._planned_s = math.inf
        self._began_s = self._ended_s = self._overlap_s = -math.inf
        self._joined = self._served = 0

    def join(self, key: Key) -> "asyncio.Future[Result]":
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Result] = loop.create_future()
        if self._joined or self._running:
            self._overlap_s = loop.time()
        self._waiting.setdefault(key, []).append(future)
        self._joined += 1
        if self._joined in (1, self._served):
            self._plan(returned=self._joined == self._served)
        return future

    def close(self) -> None:
        self._waiting.clear()
        for task in self._running:
            task.cancel()

    def _plan(self, returned: bool = False) -> None:
        if not self._waiting or len(self._running) >= RUNNING_MAX:
            return
        loop, gap_s = asyncio.get_running_loop(), self._gather_s
        now_s = loop.time()
        looping = returned and not self._running and now_s - self._ended_s < RETURN_S
        if looping or now_s - self._overlap_s > ALONE_S:
            gap_s = GAP_S
        if (due_s := max(self._began_s + gap_s, now_s)) < self._planned_s:
            if self._planned:
                self._planned.cancel()
            self._planned, self._planned_s = loop.call_later(due_s - now_s, self._begin), due_s

    def _begin(self) -> None:
        waiting, self._waiting, self._planned, self._planned_s = self._waiting, {}, None, math.inf
        self._served, self._joined = self._joined, 0
        wanted = {key: futures for key, futures in waiting.items() if not all(f.done() for f in futures)}
        if wanted:
            self._began_s = asyncio.get_running_loop().time()
            self._running.add(asyncio.create_task(self._run(wanted)))

    async def _run(self, waiting: "dict[Key, list[asyncio.Future[Result]]]") -> None:
        try:
            results = await self._call(list(waiting))
        except Exception as error:
            for futures in waiting.values():
                for future in futures:
                    if not future.done():
                        # A copy each, as a shared exception's traceback would grow with every waiter.
                        future.set_exception(_copy(error))
                        future.exception()
        else:
            for futures, result in zip(waiting.values(), results, strict=True):
                for future in futures:
                    if not future.done():
                        future.set_result(result)
        finally:
            self._running.discard(asyncio.current_task())
            self._ended_s = asyncio.get_running_loop().time()
            self._plan()


def _copy(error: Exception) -> Exception:
    return type(error)(*error.args) if isinstance(error, VicinalError) else error
