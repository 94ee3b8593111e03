"""A node's workers share its cores. Work that can wait does so while work that matters as much is going on.

A lower rank matters more. A live window's build has rank 0, and a worker's start its replica's place.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from vicinal.aio import monotonic_s

POLL_S = 0.05


class Crew:
    def __init__(self) -> None:
        self._ranks: list[float] = []

    @contextmanager
    def busy(self, rank: float = 0) -> Iterator[None]:
        self._ranks.append(rank)
        try:
            yield
        finally:
            self._ranks.remove(rank)

    async def give_way(
        self, limit_s: float, rank: int = 0, can_wait: Callable[[], bool] = lambda: True
    ) -> None:
        """Callers that go straight on to be `busy` do so in turn, and wait for no higher rank."""
        deadline_s = monotonic_s() + limit_s
        with self.busy(rank + 0.5):  # Waiting holds up the higher ranks, but not its own.
            while min(self._ranks) <= rank and can_wait() and monotonic_s() < deadline_s:
                await asyncio.sleep(POLL_S)
