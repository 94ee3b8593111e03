"""Notices a broker that gives two hubs its messages in different orders, as a cluster may. Decisions only.

Hubs then date a message by different ticks, and it could count twice. So each tells its twins a checksum of
every stretch. Once two differ, a hub leaves the dating to its *seniors*, whose names sort before its own.
"""

import math
from collections.abc import Iterable

SUMS_KEPT, SUMS_TOLD = 256, 8
DISTRUST_S = 86_400.0
Sum = tuple[int, int, int]
"""A sound stretch's first tick, its end, and the sum of its messages' CRCs."""


class Order:
    def __init__(self) -> None:
        self._sums: dict[tuple[int, int], int] = {}
        self._differed_s = -math.inf

    def note(self, start: int, end: int, checksum: int) -> None:
        self._sums[start, end] = checksum
        if len(self._sums) > SUMS_KEPT:
            del self._sums[next(iter(self._sums))]

    def latest(self) -> list[Sum]:
        return [(*ticks, checksum) for ticks, checksum in list(self._sums.items())[-SUMS_TOLD:]]

    def compare(self, others: Iterable[Sum], awake_s: float) -> None:
        if any(self._sums.get((start, end), checksum) != checksum for start, end, checksum in others):
            self._differed_s = awake_s

    def may_differ(self, awake_s: float) -> bool:
        return awake_s < self._differed_s + DISTRUST_S
