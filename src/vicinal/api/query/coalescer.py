"""Lets one slow call answer everyone who was waiting when it began."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial
from itertools import filterfalse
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

    Calls begin at most `gather_s` apart. They begin sooner for a lone reader, or for readers that are taking
    turns with the calls, as waiting would then gather nobody.
    """

    def __init__(
        self, call: Callable[[list[Key]], Awaitable[Sequence[Result]]], gather_s: float = GAP_S
    ) -> None:
        self.on_gathered: Callable[[], None] = lambda: None
        """Called when several readers have waited out the gathering."""
        self.on_beginning: Callable[[], None] = lambda: None
        """Called just before each call, to `include` the keys of the readers that it was told to `expect`."""
        self._call = call
        self.gather_s = gather_s
        self._waiting: dict[Key, list[asyncio.Future[Result]]] = {}
        self._running: set[asyncio.Future[Sequence[Result]]] = set()
        self._planned: asyncio.Handle | None = None
        self._planned_s = math.inf
        self._began_s = self._ended_s = self._overlap_s = -math.inf
        self._joined = self._served = 0

    def join(self, key: Key) -> "asyncio.Future[Result]":
        self.expect()
        return self.include(key)

    def expect(self, hurried: bool = False) -> None:
        """Plans a call for one more reader."""
        loop = asyncio.get_running_loop()
        now_s = loop.time()
        if self._joined or self._running:
            self._overlap_s = now_s
        self._joined += 1
        if hurried or self._joined in (1, self._served):
            back = self._joined == self._served and not self._running and now_s - self._ended_s < RETURN_S
            self._plan(loop, now_s, hurried or back)

    def include(self, key: Key) -> "asyncio.Future[Result]":
        """Adds a key to the next call, but plans none."""
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._waiting.setdefault(key, []).append(future)
        return future

    def flush(self) -> None:
        """Begins at once the call that is planned."""
        if self._planned:
            self._planned.cancel()
            self._begin(asyncio.get_running_loop(), gathered=False)

    def close(self) -> None:
        self._waiting.clear()
        self._joined = 0
        for call in self._running:
            call.cancel()

    def _plan(self, loop: asyncio.AbstractEventLoop, now_s: float, hurried: bool = False) -> None:
        gap_s = GAP_S if hurried or now_s - self._overlap_s > ALONE_S else self.gather_s
        due_s = max(self._began_s + gap_s, now_s)
        if due_s < self._planned_s and len(self._running) < RUNNING_MAX:
            if self._planned:
                self._planned.cancel()
            self._planned = loop.call_later(due_s - now_s, self._begin, loop, gap_s > GAP_S)
            self._planned_s = due_s

    def _begin(self, loop: asyncio.AbstractEventLoop, gathered: bool) -> None:
        self._planned, self._planned_s, self._began_s = None, math.inf, loop.time()
        self._served, self._joined = self._joined, 0
        self.on_beginning()
        waiting, self._waiting = self._waiting, {}
        if gathered and self._served > 1:
            self.on_gathered()
        if wanted := {key: futures for key, futures in waiting.items() if not all(map(_is_done, futures))}:
            self._running.add(call := asyncio.ensure_future(self._call(list(wanted))))
            call.add_done_callback(partial(self._end, wanted))

    def _end(
        self, waiting: "dict[Key, list[asyncio.Future[Result]]]", call: "asyncio.Future[Sequence[Result]]"
    ) -> None:
        self._running.discard(call)
        if call.cancelled():
            return
        error = call.exception()
        for place, futures in enumerate(waiting.values()):
            for future in filterfalse(_is_done, futures):
                if error:
                    # A copy each, as a shared exception's traceback would grow with every waiter.
                    future.set_exception(_copy(error))
                    future.exception()
                else:
                    future.set_result(call.result()[place])
        self._ended_s = call.get_loop().time()
        if self._joined:
            self._plan(call.get_loop(), self._ended_s)


_is_done = asyncio.Future.done


def _copy(error: BaseException) -> BaseException:
    return type(error)(*error.args) if isinstance(error, VicinalError) else error
