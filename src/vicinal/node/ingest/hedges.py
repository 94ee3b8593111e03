"""The hedge that a node tells gateways, by how long its receipts take. Every time is an argument."""

import math
from bisect import bisect_left
from itertools import accumulate

from vicinal.core.reports.hedging import TOLD_S_MAX, datagram_hedge_s

STEP_S = 1 / 16
STEPS = math.ceil(TOLD_S_MAX / STEP_S)
ANSWERED_SHARE = 0.98
"""Of the receipts. The rest may have waited for something other than the queue."""
UNUSED_WINDOWS = 12


class Hedges:
    def __init__(self, window_s: float) -> None:
        self._window_s = window_s
        self._waits, self._earlier_waits = [0] * STEPS, [0] * STEPS
        """How many receipts took each number of steps, in this span of a window's length and in the last."""
        self._span_ends_s = -math.inf
        self._told_s: dict[float, float] = {}
        """When each hedge was last told."""

    def note_receipt(self, waited_s: float, now_s: float) -> None:
        if now_s >= self._span_ends_s:
            self._earlier_waits, self._waits = self._waits, [0] * STEPS
            self._span_ends_s = now_s + self._window_s
        self._waits[min(int(waited_s / STEP_S), STEPS - 1)] += 1

    def tell_s(self, patience_s: float, now_s: float) -> float:
        """For `Receipt.hedge_s`. Zero if no gateway sends datagrams."""
        self._told_s[hedge_s := self._needed_s(patience_s, now_s)] = now_s
        return hedge_s

    def longest_s(self, patience_s: float, now_s: float) -> float:
        """That any gateway may be going by. Each has it from the receipt for its last report."""
        since_s = now_s - self._window_s - TOLD_S_MAX
        self._told_s = {hedge_s: at_s for hedge_s, at_s in self._told_s.items() if at_s > since_s}
        return max([self._needed_s(patience_s, now_s), *self._told_s])

    def _needed_s(self, patience_s: float, now_s: float) -> float:
        if now_s > self._span_ends_s + UNUSED_WINDOWS * self._window_s:
            return 0.0
        totals = (list(accumulate(waits)) for waits in (self._waits, self._earlier_waits))
        steps = max(bisect_left(each, ANSWERED_SHARE * each[-1]) for each in totals)
        return datagram_hedge_s(patience_s, (steps + 1) * STEP_S)
