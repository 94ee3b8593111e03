"""Finds out that a majority of a cell's replicas have lost their disks, so that the operator can be told.

Nothing can bring back what only those held. A plain copy of an old disk looks like any other.
"""

from vicinal.aio import monotonic_s
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.store import FOREVER


class LossFinder:
    """A replica is *blank* if it started on an empty or restored disk, and has not caught up since."""

    def __init__(self, config: ReplicaConfig, clock: AgreedClock, voting: VotingFloor) -> None:
        self._config, self._clock, self._voting = config, clock, voting
        self._started_blank = False
        self._oldest = FOREVER
        """The oldest window that any replica had when it was first heard."""
        self._heard: set[str] = set()
        self._blank_since_s: dict[str, float] = {}
        """When each started, of the replicas that were blank together with this one."""

    @property
    def blank(self) -> bool:
        return self._started_blank and not self._voting.caught_up

    def load(self, oldest_window: int, newest_window: int) -> None:
        config, close_s = self._config, self._config.timing.close_s
        restored = close_s(newest_window) < config.restored_s < close_s(config.end_window - 1)
        self._oldest, self._started_blank = oldest_window, newest_window < 0 or restored or config.blank
        if self._started_blank:
            self._blank_since_s[config.node] = monotonic_s()

    def hear(self, peer: str, heartbeat: Heartbeat) -> None:
        if self.blank and peer not in self._heard:
            self._heard.add(peer)
            self._oldest = min(self._oldest, heartbeat.oldest_window)
            if heartbeat.blank:
                self._blank_since_s[peer] = monotonic_s() - heartbeat.running_s

    def take(self) -> list[str]:
        """Once, a majority that were blank although the cell had published before they started."""
        if 2 * len(lost := self._lost()) <= len(self._config.replicas):
            return []
        self._blank_since_s.clear()
        return lost

    def lacks_past(self) -> bool:
        """Whether its next boot must count as blank too, although its disk will then have windows."""
        return self.blank and self._config.node in self._lost()

    def _lost(self) -> list[str]:
        if (now_s := self._clock.witnessed_s(monotonic_s())) is None:
            return []
        published_s = self._config.timing.close_s(self._oldest) - now_s + monotonic_s()
        return sorted(node for node, since_s in self._blank_since_s.items() if published_s < since_s)
