"""Which windows a replica may vote on, and count in a read for.

A restart on an old disk looks like any other, so every boot assumes that it has forgotten votes. It is
trusted with all windows once it has caught up from both peers. Before that it is trusted only with windows
that it cannot have voted on: those that had not begun when it booted.
"""

from vicinal.core.errors import Unavailable
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.store import FOREVER, SPAN

EARLY_S = 1.0
"""Nobody votes on a window until this long before its close."""
MARGIN_S = 5.0
"""A fresh window closes at least this long after the boot, by every clock that was asked."""
GATEWAY_WAIT_S = 4.0
"""Gateways that are retrying get this long to give their clocks."""


class VotingFloor:
    def __init__(self, seat: ReplicaConfig, clock: AgreedClock, booted_s: float) -> None:
        self._seat = seat
        self._clock = clock
        self._booted_s = booted_s
        self.first = FOREVER if seat.peers else 0
        """The first window that this replica is trusted with."""

    @property
    def caught_up(self) -> bool:
        return self.first == 0

    def catch_up(self) -> None:
        self.first = 0

    def hear_peer(self, peer: Heartbeat, asked_s: float, newest_window: int, monotonic_s: float) -> None:
        """`newest_window` is the newest on either disk, and the peer was asked at `asked_s`.

        A time that two nodes once agreed on stands in for the two clocks, of which one may now be ahead.
        The gateways must be heard too, since that time stands still while the peer's machine is suspended.
        """
        if self.caught_up or monotonic_s - self._booted_s < GATEWAY_WAIT_S:
            return
        offsets = [self._clock.wall_s() - monotonic_s, peer.wall_s - asked_s]
        if (gateways_s := self._clock.gateways_offset_s(monotonic_s)) is not None:
            if peer.kept_s is not None and peer.kept_s - asked_s < max(offsets):
                offsets = [peer.kept_s - asked_s]
            offsets.append(gateways_s)
        boot_s = self._booted_s + max(offsets)
        timing = self._seat.timing
        fresh = max(timing.window_at(boot_s) + 1, timing.window_at(boot_s + MARGIN_S), newest_window + 1)
        self.first = min(self.first, fresh)

    def check_vote(self, window: int, monotonic_s: float) -> None:
        now_s = self._clock.witnessed_s(monotonic_s)
        seat = self._seat
        if window < self.first:
            raise Unavailable(f"{seat.node} is still catching up")
        if now_s is None:
            raise Unavailable(f"nothing has confirmed the clock of {seat.node}")
        if now_s < seat.timing.close_s(window) - EARLY_S:
            raise Unavailable(f"the window has not closed by the clock of {seat.node}")
        if not self.floor(monotonic_s) <= window < seat.end_window:
            raise Unavailable(f"{seat.node} does not keep that window in cell {seat.cell}")
        seat.admit(window)

    def floor(self, monotonic_s: float) -> int:
        """The oldest window that the cell keeps. Whole spans go, once the site has run for the retention."""
        seat, now_s = self._seat, self._clock.witnessed_s(monotonic_s)
        if seat.retention_windows is None or now_s is None:
            return seat.first_window
        since_s = self._clock.timeline.run_back_s(now_s, seat.retention_windows * seat.timing.window_s)
        return max(seat.first_window, seat.timing.window_at(since_s or 0) // SPAN * SPAN)
