"""Which HTTPS connections a gateway keeps while its reports go as datagrams. Every time is an argument.

A report whose datagram gets no answer goes to the second replica over HTTPS, which serves both when the first
is down and when UDP is blocked. That connection must be open beforehand, as nodes cannot shake hands with all
their gateways within one window. No report waits for it, though, so a lost one is opened again at leisure.
"""

import math
from collections.abc import Callable

from vicinal.gateway.uplink.replica_selection import HEDGE_S_MIN, STANDBY_S

SPREAD_PATIENCES = 48
LARGE_MEMORY_S = 900.0


def is_small(patience_s: float) -> bool:
    """Whether the nodes have so few gateways that all may shake hands at once."""
    return patience_s <= HEDGE_S_MIN


class Standby:
    def __init__(self, chance: Callable[[], float]) -> None:
        self._chance = chance
        self._dial_s: float | None = None
        self.large_s = -math.inf
        """When a batch or its receipt was last too long for a datagram."""

    def wanted(self, order: list[int], now_s: float, patience_s: float) -> list[int]:
        both = is_small(patience_s) or now_s - self.large_s < LARGE_MEMORY_S
        return order[:2] if both else order[:2][-1:]

    def may_dial(self, now_s: float, patience_s: float) -> bool:
        """Call it while a connection is lacking. Each dial has a time of its own drawn."""
        if self._dial_s is None:
            self._dial_s = now_s + min(SPREAD_PATIENCES * patience_s, STANDBY_S) * self._chance()
        if allowed := is_small(patience_s) or now_s >= self._dial_s:
            self._dial_s = None
        return allowed
