"""Who is served next while more readers ask than the node can answer.

They wait, and are not refused at once. A reader that is refused may ask again, and a crowd's refusals would
then take all the node's time. A connection has one request at a time, so the queue has a limit.
"""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Hashable
from typing import Generic, TypeVar

from vicinal.schema.errors import Overloaded

Item = TypeVar("Item")

WAIT_S_MAX, CROWD = 1.5, 100
"""A read is refused after this wait, if so many are behind it. With fewer, the node has only had a stall."""
PAUSE_S = 0.1
"""A connection that asks again sooner than this after an answer is *eager*."""
TURN_S, STARTS_MAX = 0.01, 16
"""Fewer requests start in a turn of the event loop, until one takes no longer than this."""


def overloaded() -> Overloaded:
    return Overloaded("this node is getting more reads than it can answer in time")


class FairQueue(Generic[Item]):
    """Eager connections and the others take turns, and so do the readers among each."""

    def __init__(self) -> None:
        self.size = 0
        self.waited_s = 0.0
        """The longest wait among those that were taken last."""
        self._sides: list[OrderedDict[Hashable, deque[tuple[float, Item]]]] = [OrderedDict(), OrderedDict()]
        self._side = 0

    def put(self, item: Item, reader: Hashable, eager: bool, now_s: float) -> None:
        side = self._sides[eager]
        if (waiting := side.get(reader)) is None:
            waiting = side[reader] = deque()
        waiting.append((now_s, item))
        self.size += 1

    def take(self, count: int, now_s: float) -> tuple[list[Item], list[Item]]:
        """The next `count`, and those met on the way that have waited too long."""
        taken, late, oldest_s = list[Item](), list[Item](), now_s
        while self.size and len(taken) < count:
            if self._sides[1 - self._side]:
                self._side = 1 - self._side
            side = self._sides[self._side]
            reader, waiting = next(iter(side.items()))
            since_s, item = waiting.popleft()
            self.size -= 1
            if waiting:
                side.move_to_end(reader)
            else:
                del side[reader]
            (late if now_s - since_s > WAIT_S_MAX and self.size >= CROWD else taken).append(item)
            oldest_s = min(oldest_s, since_s)
        self.waited_s = now_s - oldest_s
        return taken, late


class Turns:
    """Starts a few requests in each turn of the event loop, so that turns stay short."""

    def __init__(self) -> None:
        self.queue: FairQueue[asyncio.Future[bool]] = FairQueue()
        self._starts = self._room = STARTS_MAX
        self._turning = False

    async def take(self, reader: str, eager: bool) -> None:
        """Raises `Overloaded` after too long a wait."""
        loop, now_s = asyncio.get_running_loop(), time.monotonic()
        if not self._turning:
            self._turning = True
            loop.call_soon(self._turn, now_s)
        if self._room and not self.queue.size:
            self._room -= 1
            return
        self.queue.put(granted := loop.create_future(), reader, eager, now_s)
        if not await granted:
            raise overloaded()

    def _turn(self, last_s: float) -> None:
        now_s = time.monotonic()
        slow = now_s - last_s > TURN_S
        self._starts = max(self._starts * 3 // 4, 2) if slow else min(self._starts + 1, STARTS_MAX)
        taken, late = self.queue.take(self._starts, now_s)
        for waiting, granted in (taken, True), (late, False):
            for each in waiting:
                if not each.done():
                    each.set_result(granted)
        self._room, self._turning = self._starts - len(taken), bool(taken)
        if taken:
            asyncio.get_running_loop().call_soon(self._turn, now_s)
