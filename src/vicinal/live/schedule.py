"""Things to do at given wall-clock times."""

import asyncio
import heapq
import itertools
import time
from collections.abc import Callable
from functools import partial
from typing import Any


def sleep_until(time_s: float) -> None:
    while (left_s := time_s - time.time()) > 0:
        time.sleep(min(left_s, 1.0))


async def wait_until(time_s: float) -> None:
    """Does not yield to the event loop if the time has come."""
    while (left_s := time_s - time.time()) > 0:
        await asyncio.sleep(max(left_s, 0.001))


class Agenda:
    """Actions run in the order of their times, and then of their adding."""

    def __init__(self) -> None:
        self._waiting: list[tuple[float, int, Callable[[], object]]] = []
        self._order = itertools.count()

    def add(self, time_s: float, action: Callable[..., object], *arguments: Any) -> None:
        call: Callable[[], object] = partial(action, *arguments)
        heapq.heappush(self._waiting, (time_s, next(self._order), call))

    def run(self, until_s: float = float("inf")) -> None:
        """Does what is due up to that time, and returns as soon as it has."""
        while self._waiting and self._waiting[0][0] <= until_s:
            time_s, _, action = heapq.heappop(self._waiting)
            sleep_until(time_s)
            action()
