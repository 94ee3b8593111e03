"""Withholds what a proved clock filed once it had drifted too far, while no node was in reach to say so.

The readings of complete windows are gone, and the drift need not have been even, so they cannot be moved.
"""

from vicinal.core.arrays import Floats
from vicinal.core.timing import Timing
from vicinal.gateway.clock import PROMPT_S, SLEW_MAX, TOLERANCE_S, Basis, Clock
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool


class Drifts:
    def __init__(self, spool: Spool, notices: Notices, timing: Timing) -> None:
        self._spool, self._timing = spool, timing
        self._memo: Memo[Basis | None] = Memo(spool.data_dir / "stamper", Basis | None, notices)
        self._stamper = self._memo.read()
        """The last proved clock until its error is known, unless the sensors had clocks of their own."""
        self._agreed_s: float | None = None
        """When a node last agreed with that clock, in this process."""
        self._aside: int | None = None
        """The origin of the reports that were withheld on the nodes' word, until the next proof."""

    def follow_readings(self, clock: Clock, lags_s: Floats) -> None:
        """Takes each sensor's latest lag, which is infinite if it has not been heard."""
        if self._spool.trusts(clock.origin) and (lags_s < float("inf")).any():
            prompt = (lags_s >= PROMPT_S[0]) & (lags_s <= PROMPT_S[1])
            self._remember(clock.basis if prompt.any() else None)

    def follow_agreement(self, now_s: float) -> None:
        """A node has agreed with a clock that was proved already."""
        self._agreed_s = now_s

    def follow_proof(self, basis: Basis, now_s: float) -> None:
        self.follow_error((self._stamper and self._stamper.ahead_of(basis)) or 0.0)
        self._aside, self._agreed_s = None, now_s

    def follow_error(self, ahead_s: float) -> None:
        """Takes the error of the clock that has ended. One that no drift explains is a leap of the nodes'."""
        basis, timing = self._stamper, self._timing
        if basis and abs(ahead_s) > TOLERANCE_S and (waiting := self._spool.waiting_windows(basis.name)):
            since_s = timing.start_s(waiting[0]) if self._agreed_s is None else self._agreed_s
            lasted_s = timing.close_s(waiting[-1]) - since_s
            if abs(ahead_s) <= SLEW_MAX * lasted_s:
                first = timing.window_at(since_s + lasted_s * TOLERANCE_S / abs(ahead_s))
                self._aside = Basis(f"{basis.name} drifted", basis.origin_s, epoch=1).name
                self._spool.withhold(basis.name, first, self._aside)
        self._remember(None)

    def take_back(self) -> None:
        """The clock was right after all, and the nodes' were not."""
        if self._aside is not None:
            self._spool.trust(self._aside)

    def _remember(self, stamper: Basis | None) -> None:
        """It needs no sync, as it says nothing of a clock after a reboot."""
        if stamper != self._stamper:
            self._stamper = stamper
            self._memo.write(stamper)
