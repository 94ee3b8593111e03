"""Withholds what a proved clock filed once it had drifted too far, while no node was in reach to say so.

The readings of complete windows are gone, and the drift need not have been even, so they cannot be moved.
"""

from vicinal.core.timing import Timing
from vicinal.gateway.clock import SLEW_MAX, TOLERANCE_S, Basis, Clock
from vicinal.gateway.spool.spool import Spool


class Drifts:
    def __init__(self, spool: Spool, timing: Timing) -> None:
        self._spool, self._timing = spool, timing
        self._left: tuple[Clock, float] | None = None
        """The last proved clock that stamped readings, and its last time, until its error is known."""
        self._aside: int | None = None
        """The origin of the reports that were withheld on the nodes' word, until the next proof."""

    def follow_end(self, clock: Clock, until_s: float, stamped: bool) -> None:
        """If it `stamped` none of the readings, their times are the sensors' own."""
        if self._spool.trusts(clock.origin):
            self._left = (clock, until_s) if stamped else None

    def follow_proof(self, basis: Basis) -> None:
        if self._left and (ahead_s := self._left[0].basis.ahead_of(basis)) is not None:
            self.follow_error(ahead_s)
        self._left = self._aside = None

    def follow_error(self, ahead_s: float) -> None:
        """Takes the error of the clock that has ended. One that no drift explains is a leap of the nodes'."""
        left, self._left = self._left, None
        if left is None or abs(ahead_s) <= TOLERANCE_S:
            return
        clock, until_s = left
        if (oldest := self._spool.oldest_waiting(clock.origin)) is None:
            return
        since_s = self._timing.start_s(oldest) if clock.agreed_s is None else clock.agreed_s
        if abs(ahead_s) <= SLEW_MAX * (until_s - since_s):
            first = self._timing.window_at(since_s + (until_s - since_s) * TOLERANCE_S / abs(ahead_s))
            self._aside = Basis(f"{clock.origin} drifted", clock.basis.origin_s, epoch=1).name
            self._spool.withhold(clock.origin, first, self._aside)

    def take_back(self) -> None:
        """The clock was right after all, and the nodes' were not."""
        if self._aside is not None:
            self._spool.trust(self._aside)
