"""Decides whether a gateway's clock is right, from its jumps, the nodes' verdicts and the operator's word."""

import time

from vicinal.core.reports.report import Receipt, Withheld
from vicinal.gateway.clock import JUMP_S, TOLERANCE_S, Clock
from vicinal.gateway.clock_history import ClockHistory
from vicinal.gateway.filing import Filing
from vicinal.gateway.notices import Notices
from vicinal.gateway.withheld import Retractions, periods_of


class ClockCheck:
    def __init__(self, filing: Filing, history: ClockHistory, notices: Notices) -> None:
        self._filing, self._history, self._notices = filing, history, notices
        self._spool = filing.spool
        self._retractions = Retractions(filing.spool, history, notices, filing.timing)
        self.changes = 0
        """Rises whenever withheld reports may have become placeable."""
        self._left: Clock | None = None
        """The last proved one that this process saw end."""
        self._unjudged: Clock | None = None
        """One that a node has answered too slowly to judge."""
        self._orders: dict[int, float | None] = {}
        """By origin, how far to move what a clock withholds, or None to discard it. `recovery` obeys them."""

    @property
    def clock(self) -> Clock:
        return self._filing.clock

    @property
    def verified(self) -> bool:
        return self._spool.trusts(self.clock.origin)

    @property
    def steady(self) -> bool:
        """Whether a node has agreed with the clock, and it has not been set or slewed since."""
        return self.verified or any(self._spool.trusts(each.name) for each in self._history.unchanged())

    def jumped_s(self) -> int:
        """`Batch.jumped_s`"""
        left = self._left
        if self.verified or not (left and left.proof and left.basis.boot == self.clock.basis.boot):
            return 0
        return left.proof.jumped_s()

    def watch(self, now_s: float) -> bool:
        """Looks for a jump or a slew. Returns whether one has ended the clock."""
        clock = self.clock
        self._filing.quarantine.watch(clock)
        if not clock.look():
            return False
        known, moved_s, then_s = (
            self.verified or clock.error_s,
            clock.jump_s + clock.slew_s,
            now_s - clock.jump_s,
        )
        self._left = clock if self.verified else self._left
        self._filing.leave_clock(then_s)
        self._history.follow_change(now_s, clock.unseen_s(), self._filing.caught_up(then_s))
        self._take_clock(now_s)
        if known and not self.verified and abs(clock.error_s + moved_s) > TOLERANCE_S:
            self.clock.error_s = clock.error_s + moved_s
        if abs(clock.jump_s) > JUMP_S:
            self._notices.tell("jump", f"the clock jumped by {clock.jump_s:+,.0f} s")
        return True

    def judge(
        self, origin: int, ahead_s: float | None, node: int = 0, nodes: int = 1, with_others: bool = False
    ) -> bool:
        """Takes the verdict of one of so many replicas. Returns whether the clock has newly been verified.

        A clock that has kept time `with_others`, the gateways that the replica hears, has not drifted.
        """
        now_s, clock = time.time(), self.clock
        if ahead_s is None and not self.verified:
            self._unjudged = clock
            text = "the nodes answer too slowly to confirm the clock; if it is right, run `vicinal release`"
            self._notices.tell("clock", f"reports wait, as {text}")
        if self.watch(now_s) or ahead_s is None or origin != clock.origin:
            return False
        if ahead_s:
            way = "ahead of" if ahead_s > 0 else "behind"
            whose = "the nodes' clocks, since other gateways agree with it" if with_others else "it"
            self._notices.tell(
                "clock", f"the clock is {abs(ahead_s):,.0f} s {way} a central node's: set {whose}"
            )
        else:
            self._notices.withdraw("clock")
        if not self.verified:
            return self._judge_unverified(ahead_s, with_others, now_s)
        if not ahead_s or with_others or clock.is_within_tolerance:
            clock.renew_proof()
            self._history.follow_agreement(now_s, first=False)
        if clock.is_refuted(node, nodes, 0.0 if with_others else ahead_s):
            clock.error_s = ahead_s
            self._follow_slip(now_s, None)
            self.clock.error_s = ahead_s
        return False

    def follow_retractions(self, receipt: Receipt, clock: Clock, ahead_s: float | None) -> None:
        """Call it before `judge`, since a proof joins the clock's windows to those of earlier ones."""
        if receipt.retractions and ahead_s == 0 and clock is self.clock and not clock.look():
            self.changes += self._retractions.follow(receipt.retractions, time.time())

    def ended_clocks(self) -> tuple[int, ...]:
        return tuple(each.name for each in self._history.ended if not self._spool.trusts(each.name))

    def sync_clocks(self) -> None:
        """Makes what it knows of earlier clocks outlast a power cut. It may run in another thread."""
        self._history.sync()

    def knows_clock(self, origin: int) -> bool:
        return self._history.named(origin) is not None

    def periods(self) -> dict[int, Withheld]:
        """What it withholds, by origin."""
        return periods_of(self._spool, self._history, self._filing.timing)

    @property
    def can_release(self) -> bool:
        """Whether the present clock is right, or only the operator can say."""
        return self.verified or (self._unjudged is self.clock and not self.clock.error_s)

    def release(self, shifts_s: dict[str, float | None] | None = None) -> None:
        """Takes the operator's word on the periods of these names, or else on all with no `needs_shift`.

        That may be for the present clock, if the nodes answer too slowly to judge it.
        """
        if not self.verified:
            if not (self.can_release and (shifts_s is None or 0 in shifts_s.values())):
                return
            self._prove(time.time())
            self._notices.withdraw("clock")
        for origin, period in self.periods().items():
            if shifts_s is None and not period.needs_shift:
                self._orders[origin] = 0.0
            elif shifts_s and period.name in shifts_s:
                self._orders[origin] = shifts_s[period.name]
        self.changes += 1

    def orders(self) -> dict[int, float | None]:
        self._filing.quarantine.flush(time.time())
        return dict(self._orders)

    def finish(self, orders: dict[int, float | None], unplaced: set[int]) -> None:
        """Ends orders. One of no shift vouches for a clock, whose other reports and stamps are then sent."""
        for origin, shift_s in orders.items():
            if self._orders[origin] == shift_s:
                del self._orders[origin]
            if shift_s == 0 and origin not in unplaced:
                self._spool.trust(origin)
                self._history.save(time.time())

    def _judge_unverified(self, ahead_s: float, with_others: bool, now_s: float) -> bool:
        """An error that ends quicker than a crystal drifts, while the clock is left alone, was the nodes'."""
        slip, right = self.clock.slip, not ahead_s or (with_others and self.steady)
        if slip and not (right and (slip.sudden or ahead_s)):
            self._follow_slip(now_s, slip.by_s)
        if right:
            self._prove(now_s)
        else:
            self.clock.error_s = ahead_s
        return right

    def _prove(self, now_s: float) -> None:
        """Trusts the clock, and merges its windows with those that other trusted clocks had begun."""
        origin, spool = self.clock.origin, self._spool
        shared = self._filing.shared_windows(now_s)
        spool.trust(origin)
        self.clock.error_s, self._left = 0.0, None
        self.clock.renew_proof()
        self._orders.update(
            (each.name, 0.0) for each in self._history.unchanged() if not spool.trusts(each.name)
        )
        self._history.follow_agreement(now_s, first=True)
        self.changes += 1
        self._filing.merge(shared, now_s)

    def _follow_slip(self, now_s: float, by_s: float | None) -> None:
        """What is filed from now on is judged apart from what has been."""
        self._filing.leave_clock(now_s)
        self._history.follow_slip(now_s, by_s)
        self._take_clock(now_s)

    def _take_clock(self, now_s: float) -> None:
        self.changes += 1
        self._filing.take_clock(now_s)
