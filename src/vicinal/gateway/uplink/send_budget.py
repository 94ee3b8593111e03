"""Limits a gateway's datagrams, so that a large site's silent nodes get hardly more than their usual load.

A packet costs a node even if it is shed, so gateways that answered silence with copies, hedges and probes
would keep it silent. Each datagram spends a token, and a useful answer earns it back with a little more.
"""

import time
from collections.abc import Callable
from enum import Enum

from vicinal.core.reports.hedging import HEDGE_S_MIN

TOKENS_MAX, DEBT_MAX = 5.0, 1.0
TRICKLE_PER_PATIENCE, TRICKLE_TOKENS_MAX = 0.6, 1.2
"""With no answers, it gains so many in each `Receipt.patience_s`, up to the second."""
PROMPT_S, PROMPT_BONUS, LATE_BONUS = 2.0, 0.75, 0.1


class Need(float, Enum):
    """The tokens that there must be for a datagram, which keeps the last for those that matter most."""

    NEW_REPORT = -DEBT_MAX
    HEDGE = 0.0
    RETRY = 1.0
    COPY = 1.5
    PROBE = 2.5


class SendBudget:
    def __init__(self, patience_s: Callable[[], float]) -> None:
        self._patience_s = patience_s
        self._tokens, self._at_s = 1.0, time.monotonic()

    def wait_s(self, need: Need) -> float:
        """Until the trickle has given enough. A small site needs no budget."""
        if (patience_s := self._patience_s()) <= HEDGE_S_MIN:
            return 0.0
        now_s, per_s = time.monotonic(), TRICKLE_PER_PATIENCE / patience_s
        trickled = min(self._tokens + per_s * (now_s - self._at_s), TRICKLE_TOKENS_MAX)
        self._tokens, self._at_s = max(self._tokens, trickled), now_s
        return max(need - self._tokens, 0.0) / per_s

    def spend(self, need: Need) -> bool:
        if allowed := not self.wait_s(need):
            self._tokens = max(self._tokens - 1, -DEBT_MAX)
        return allowed

    def earn(self, round_trip_s: float) -> None:
        self._tokens = min(
            self._tokens + 1 + (PROMPT_BONUS if round_trip_s < PROMPT_S else LATE_BONUS), TOKENS_MAX
        )
