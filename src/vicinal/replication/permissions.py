"""May this node store, vote or serve? Every condition that says no is in the two tables of this file.

To *store* is to write a report to disk. To *vote* is to promise or accept in a window's Paxos, or to propose
there. To *serve* is to count as one of the two replicas that confirm a read.

A condition is a function that returns why it holds, or nothing if it does not. An act is allowed unless a
condition that forbids it holds, for the node as a whole or for its replica of the cell.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.timing import FOREVER, NOTICE_S, Timing
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import Act, ReplicaConfig
from vicinal.replication.recovery.voting_floor import EARLY_S, VotingFloor

STORE, VOTE, SERVE = Act


@dataclass(frozen=True)
class NodePermissions:
    node: str
    timing: Timing
    clock: AgreedClock
    start_read_refusal: Callable[[int], str | None]
    """See `vicinal.node.cluster.start_read`."""
    fence: Callable[[], int]
    """The first window of a recut that is being decided."""

    def require(self, act: Act, window: int) -> None:
        """Raises `Unavailable` if the act is forbidden. To serve, give the present window."""
        for condition, forbidden in NODE_TABLE:
            if act in forbidden and (reason := condition(self, window)):
                raise Unavailable(reason)

    def may_lack_a_change(self, window: int) -> str | None:
        return self.start_read_refusal(window)

    def window_is_fenced(self, window: int) -> str | None:
        return f"{self.node} waits for a change of plan to be decided" if window >= self.fence() else None

    def fence_is_due(self, _: int) -> str | None:
        """The last window before the fence could then pass for the site's newest."""
        if (fence := self.fence()) == FOREVER:
            return None
        now_s = self.clock.now_s(monotonic_s()) or math.inf
        return self.window_is_fenced(fence) if now_s > self.timing.close_s(fence) - NOTICE_S else None


@dataclass(frozen=True)
class ReplicaPermissions:
    config: ReplicaConfig
    clock: AgreedClock
    voting: VotingFloor
    admit: Callable[[Act, int], None]
    """Applies the node's table to a report or vote. The node applies it to reads itself."""

    def require(self, act: Act, window: int) -> None:
        """Raises `Unavailable` unless the replica may now store a report of this window, or vote on it."""
        if reason := self.refusal(act, window):
            raise Unavailable(reason)
        self.admit(act, window)

    def refusal(self, act: Act, window: int) -> str | None:
        for condition, forbidden in REPLICA_TABLE:
            if act in forbidden and (reason := condition(self, window)):
                return reason
        return None

    def retraction_is_due(self, _: int = 0) -> str | None:
        due = self.clock.restart_due
        return f"{self.config.node} is about to start again, to retract windows" if due else None

    def may_have_forgotten_window(self, window: int) -> str | None:
        return None if self.voting.trusts(window, window + 1) else f"{self.config.node} is still catching up"

    def has_stopped(self, _: int) -> str | None:
        return f"{self.config.node} is stopping" if self.voting.stopped else None

    def clock_is_unconfirmed(self, _: int) -> str | None:
        unconfirmed = self.clock.vouched_s(monotonic_s()) is None
        return f"nothing has confirmed the clock of {self.config.node}" if unconfirmed else None

    def window_is_open(self, window: int) -> str | None:
        is_open = (self.clock.vouched_s(monotonic_s()) or 0.0) < self.config.timing.close_s(window) - EARLY_S
        return f"the window has not closed by the clock of {self.config.node}" if is_open else None

    def window_is_not_kept(self, window: int) -> str | None:
        config, kept = self.config, window >= self.voting.floor()
        return None if kept else f"{config.node} does not keep that window in cell {config.cell}"

    def cell_has_ended(self, window: int) -> str | None:
        ended = window >= self.config.end_window
        return f"cell {self.config.cell} has ended; a later plan has that window" if ended else None


# fmt: off
NODE_TABLE: list[tuple[Callable[[NodePermissions, int], str | None], tuple[Act, ...]]] = [
    # While this holds,                             the node may not
    (NodePermissions.may_lack_a_change,             (STORE, VOTE, SERVE)),
    (NodePermissions.window_is_fenced,              (STORE, VOTE)),
    (NodePermissions.fence_is_due,                  (SERVE,)),
]
REPLICA_TABLE: list[tuple[Callable[[ReplicaPermissions, int], str | None], tuple[Act, ...]]] = [
    # While this holds,                             the replica may not
    (ReplicaPermissions.has_stopped,                (STORE, VOTE, SERVE)),
    (ReplicaPermissions.retraction_is_due,          (STORE, VOTE)),
    (ReplicaPermissions.may_have_forgotten_window,  (VOTE, SERVE)),
    (ReplicaPermissions.clock_is_unconfirmed,       (VOTE,)),
    (ReplicaPermissions.window_is_open,             (VOTE,)),
    (ReplicaPermissions.window_is_not_kept,         (VOTE,)),
    (ReplicaPermissions.cell_has_ended,             (STORE, VOTE)),
]
# fmt: on
