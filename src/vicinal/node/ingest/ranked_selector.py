"""A selector that gives its ready sockets a rank at a time, the lowest first."""

import selectors
from time import monotonic
from typing import Generic, TypeVar

T = TypeVar("T")
ROUND_S = 1.0
"""A rank that has waited this long goes before the lower ones."""


class RankedSelector(Generic[T]):
    """Selects ready sockets by rank. Each rank has its own selector, so those that wait are listed once."""

    def __init__(self) -> None:
        self._top = selectors.DefaultSelector()
        self._ranks: dict[int, selectors.DefaultSelector] = {}
        self._waiting: dict[int, tuple[float, float]] = {}
        """For each ready rank that has not been listed: the look that found it, and the one before."""
        self._looked_s = self.served_until_s = float("-inf")
        """The caller has served all that was ready before this time."""

    def fileno(self) -> int:
        return self._top.fileno()

    def close(self) -> None:
        for selector in (self._top, *self._ranks.values()):
            selector.close()

    def register(self, rank: int, file: int, events: int, item: T) -> None:
        if rank not in self._ranks:
            self._ranks[rank] = selectors.DefaultSelector()
            self._top.register(self._ranks[rank].fileno(), selectors.EVENT_READ, rank)
        self._ranks[rank].register(file, events, item)

    def unregister(self, rank: int, file: int) -> None:
        self._ranks[rank].unregister(file)

    def any_ready(self) -> bool:
        return bool(self._top.select(0))

    def keeps_up(self) -> bool:
        """Whether no rank has been kept waiting for a round."""
        return all(monotonic() < found_s + ROUND_S for found_s, _ in self._waiting.values())

    def next_rank(self) -> list[T]:
        """The ready items of one rank. Serve them all before calling it again."""
        now_s = monotonic()
        looks, self._looked_s = (now_s, self._looked_s), now_s
        self._waiting = waiting = {
            key.data: self._waiting.get(key.data, looks) for key, _ in self._top.select(0)
        }
        self.served_until_s = min((before_s for _, before_s in waiting.values()), default=now_s)
        if not waiting:
            return []
        rank = min(waiting, key=lambda rank: (min(waiting[rank][0] + ROUND_S - now_s, 0), rank))
        del waiting[rank]
        return [key.data for key, _ in self._ranks[rank].select(0)]
