"""Which windows a replica may vote on, and count in a read for.

A restart on an old disk looks like any other, so every boot assumes that it has forgotten votes. It is
trusted with all windows once it has caught up from both peers. Before that it is trusted only with windows
that it cannot have voted on: those that close well after it booted. In a cell that was reassigned there
are none, since an heir answers for the votes of the node whose place it took.

After a clean stop, it may also regain the windows that had closed by then. See `tokens`.
An heir that has copied all that its predecessor ever held needs only one peer. See `anti_entropy`.
"""

import math

from vicinal import aio
from vicinal.core.timing import time_text
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import KeepsAll, ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.store import FOREVER
from vicinal.replication.trust import Windows

EARLY_S = 1.0
"""Nobody votes on a window until this long before its close."""
MARGIN_S = 5.0
"""A fresh window closes at least this long after the boot, by every clock that was asked."""
GATEWAY_WAIT_S = 4.0
"""Gateways that are retrying get this long to give their clocks."""


class VotingFloor:
    def __init__(
        self, config: ReplicaConfig, clock: AgreedClock, booted_s: float, retention: KeepsAll
    ) -> None:
        self._retention = retention
        self._config = config
        self._clock = clock
        self._booted_s = booted_s
        self.first = FOREVER if config.peers else 0
        """The window from which this replica is trusted with all, even without a token."""
        self.regained = Windows()
        self.stopped = False
        self.pinned = False
        """Whether `first` must stay where it is until the replica has caught up. See `floor_claim`."""
        self.has_copied = False
        """Whether it has all that its peers had at its boot, even if it has yet to count as caught up."""
        self.caught_up_s = math.inf

    @property
    def caught_up(self) -> bool:
        return self.first == 0

    @property
    def has_history(self) -> bool:
        """Whether what its disk lacks of older windows is no longer to be had from a peer."""
        return self.caught_up or self.has_copied or bool(self.regained.ranges)

    @property
    def trusted(self) -> Windows:
        return self.regained.and_from(self.first)

    def trusts(self, first: int, end: int) -> bool:
        return first >= self.first or self.trusted.covers(first, end)

    def describe_gap(self) -> str:
        """Tells a reader who is refused what can be asked instead."""
        start_s, sides = self._config.timing.start_s, []
        for first, end in self.trusted.ranges:
            if first == 0 and end < FOREVER:
                sides.append(f"end by {time_text(start_s(end))}")
            elif first > 0 and end == FOREVER:
                sides.append(f"begin from {time_text(start_s(first))}")
        advice = f", and can confirm only periods that {' or '.join(sides)}" if sides else ""
        return f"{self._config.node} is still catching up{advice}"

    def regain(self, windows: Windows) -> None:
        self.regained = windows

    def stop(self) -> None:
        self.stopped = True

    def catch_up(self) -> None:
        self.first, self.caught_up_s = 0, aio.monotonic_s()

    def hear_peer(self, peer: Heartbeat, asked_s: float, newest_window: int, monotonic_s: float) -> None:
        """`newest_window` is the newest on either disk, and the peer was asked at `asked_s`.

        A time that two nodes once agreed on stands in for the two clocks, of which one may now be ahead.
        The gateways must be heard too, since that time stands still while the peer's machine is suspended.
        A leap that they know their clocks to have made counts only if a node's clock has that time too.
        """
        if self.caught_up or self.pinned or monotonic_s - self._booted_s < GATEWAY_WAIT_S:
            return
        offsets = [self._clock.wall_s() - monotonic_s, peer.wall_s - asked_s]
        if (gateways_s := self._clock.gateways_offset_s(monotonic_s)) is not None:
            if gateways_s > max(offsets):
                gateways_s = max(gateways_s - self._clock.gateways_leap_s(monotonic_s), *offsets)
            if peer.kept_s is not None and peer.kept_s - asked_s < max(offsets):
                offsets = [peer.kept_s - asked_s]
            offsets.append(gateways_s)
        boot_s = self._booted_s + max(offsets)
        fresh = max(self._config.timing.window_at(boot_s + MARGIN_S), newest_window + 1)
        self.first = min(self.first, self._config.end_window if self._config.reassigned else fresh)

    def floor(self) -> int:
        """The oldest window that the cell keeps."""
        return max(self._config.first_window, self._retention.first_kept())
