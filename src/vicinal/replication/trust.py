"""The windows that a replica is trusted with. `recovery.voting_floor` decides which those are."""

from collections.abc import Iterable

import msgspec

from vicinal.core.intervals import joined
from vicinal.replication.store import FOREVER


class Windows(msgspec.Struct, array_like=True, frozen=True):
    ranges: tuple[tuple[int, int], ...] = ()
    """Each is [first, end). They are in order, and no two touch."""

    @classmethod
    def of(cls, ranges: Iterable[tuple[int, int]]) -> "Windows":
        return cls(tuple(joined(ranges)))

    def and_from(self, first: int) -> "Windows":
        return Windows.of([*self.ranges, (first, FOREVER)])

    def between(self, first: int, end: int) -> "Windows":
        return self & Windows(((first, end),))

    def covers(self, first: int, end: int) -> bool:
        return any(low <= first and end <= high for low, high in self.ranges)

    def reach(self, first: int) -> int:
        """The first window that it lacks, from this one on."""
        return next((high for low, high in self.ranges if low <= first < high), first)

    @property
    def unbroken_from(self) -> int:
        """The window from which it has every one, or `FOREVER`."""
        return next((first for first, end in self.ranges if end == FOREVER), FOREVER)

    def __contains__(self, window: int) -> bool:
        return self.covers(window, window + 1)

    def __sub__(self, other: "Windows") -> "Windows":
        edges = [0, *(edge for each in other.ranges for edge in each), FOREVER]
        return self & Windows.of(zip(edges[::2], edges[1::2], strict=True))

    def __and__(self, other: "Windows") -> "Windows":
        return Windows.of((max(a, c), min(b, d)) for a, b in self.ranges for c, d in other.ranges)
