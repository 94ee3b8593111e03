"""Which blocks may move alerts on, where replicas take turns to publish.

Windows are decided one by one and in any order, so two can be built from the same older state. If both
could open an alert, it would have two openings. So a block is *chained*, and may move alerts, only if its
builder has seen every window since the last chained one. Any other block repeats what its builder knew.

A gap may stay open for as long as a replica is away, and a missed alert is worse than one told twice. After
`PATIENCE_WINDOWS` in a row the chain therefore starts again, in a new *era*. Its first block moves nothing,
which gives a block from before the gap one more window to turn up.
"""

from collections.abc import Iterable
from enum import Enum, auto

PATIENCE_WINDOWS = 30
FIRST_PATIENCE_WINDOWS = 2
"""Before the chain of a new site begins."""
REMEMBERED_MAX = 1000


class Place(Enum):
    NEXT = auto()
    RESTART = auto()
    APART = auto()


class Chain:
    def __init__(self) -> None:
        self._seen: set[int] = set()

    def note(self, window: int, head: int) -> None:
        """`head` is the newest chained window so far, or -1."""
        self._seen.add(window)
        oldest = max(head, max(self._seen) - REMEMBERED_MAX)
        self._seen = {seen for seen in self._seen if seen > oldest}

    def holds(self, window: int) -> bool:
        return window in self._seen

    def place(self, window: int, head: int, begun: bool) -> Place:
        """`begun` says that some replica has seen a chained block."""
        unseen = window - 1
        while unseen > head and unseen in self._seen:
            unseen -= 1
        if unseen == head:
            return Place.NEXT
        patience = PATIENCE_WINDOWS if begun else FIRST_PATIENCE_WINDOWS
        return Place.RESTART if window - unseen > patience else Place.APART


class Lineage:
    """Each district's chain through the earlier cells that held it, until its present cell has a chain.

    A cell may be cut from several, and having seen a window of one says nothing about the others.
    """

    def __init__(self) -> None:
        self._chains: dict[str, Chain] = {}
        self._heads: dict[str, int] = {}
        self._own: set[int] = set()
        self._over = False

    def inherit(self, districts: Iterable[str], window: int, chained: bool) -> None:
        for district in () if self._over else districts:
            head = self._heads[district] = max(self._heads.get(district, -1), window if chained else -1)
            chain = self._chains.setdefault(district, Chain())
            for seen in (*self._own, window):
                chain.note(seen, head)

    def note(self, window: int, chained: bool) -> None:
        """For a window of the present cell."""
        self._over |= chained
        if self._over:
            self._chains, self._own = {}, set()
            return
        self._own.add(window)
        for district, chain in self._chains.items():
            chain.note(window, self._heads[district])

    def places(self, window: int, begun: bool) -> set[Place]:
        return {chain.place(window, self._heads[name], begun) for name, chain in self._chains.items()}
