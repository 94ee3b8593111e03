"""When, after a break, a missed window has waited long enough for the gateways' backlog."""

import math
from collections import defaultdict
from collections.abc import Collection, Set

from vicinal.aio import monotonic_s

REDELIVERY_S = 6.0
"""After a break, a missed window that lacks a gateway's report waits at least this long."""
REDELIVERY_S_MAX = 12.0
"""It waits on while backlogs keep coming. The rest of the promised 30 s is for filling windows in."""
LULL_S = 4.0
"""A gateway whose backlog was put off at a close offers it again within this."""


class Redelivery:
    def __init__(self) -> None:
        self._senders: defaultdict[int, set[str]] = defaultdict(set)
        self._backlog_s = self._since_s = -math.inf
        self.back: set[str] = set()
        """The gateways that have sent any report since the break."""

    def note(self, window: int, gateways: Collection[str], live: bool) -> None:
        if monotonic_s() - self._since_s > REDELIVERY_S_MAX:
            self._senders, self.back, self._since_s = defaultdict(set), set(), monotonic_s()
        self._senders[window].update(gateways)
        self.back.update(gateways)
        if not live:
            self._backlog_s = monotonic_s()

    def is_over(self, window: int, stored: int, awaited: Set[str], taking_s: float) -> bool:
        """`stored` is how many of the window's reports have reached the disk, `taking_s` after the break."""
        senders = self._senders.get(window, set())
        if awaited and awaited <= senders and stored >= len(senders):
            return True
        return taking_s > REDELIVERY_S and monotonic_s() - self._backlog_s > LULL_S
