"""Finds out that a majority of a cell's replicas have lost their disks, so that the operator can be told.

Nothing can bring back what only those held. A plain copy of an old disk looks like any other.
"""

import math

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
        self._blanks: dict[str, tuple[float, float]] = {}
        """Of those that were blank together with this one: each one's monotonic start, and its `blank_s`."""

    @property
    def blank_s(self) -> float | None:
        """None unless it is blank. Then the time of an earlier start that was so too, or else infinity."""
        if not self._started_blank or self._voting.caught_up:
            return None
        return math.inf if self._config.blank_s is None else self._config.blank_s

    def load(self, oldest_window: int, newest_window: int) -> None:
        config, self._oldest = self._config, oldest_window
        restored = (
            config.timing.close_s(newest_window) < config.restored_s and newest_window + 1 < config.end_window
        )
        self._started_blank = newest_window < 0 or restored or config.blank_s is not None
        if self._started_blank:
            self._blanks[config.node] = monotonic_s(), config.blank_s or math.inf

    def hear(self, peer: str, heartbeat: Heartbeat) -> None:
        if self.blank_s is not None and peer not in self._heard:
            self._heard.add(peer)
            self._oldest = min(self._oldest, heartbeat.oldest_window)
            if heartbeat.blank_s is not None:
                self._blanks[peer] = monotonic_s() - heartbeat.running_s, heartbeat.blank_s

    def lacks_history(self) -> bool:
        """Whether it is blank, and its peers had published before it started, or have yet to say."""
        if (since_s := self.blank_s) is None:
            return False
        return not self._heard or (
            self._oldest != FOREVER and self._config.timing.close_s(self._oldest) < since_s
        )

    def take(self) -> list[str]:
        """Once, a majority that were blank although the cell had published before they started."""
        published_s = self._config.timing.close_s(self._oldest)
        lost = sorted(node for node, since_s in self._since_s().items() if published_s < since_s)
        if 2 * len(lost) <= len(self._config.replicas):
            return []
        self._blanks.clear()
        return lost

    def next_blank_s(self) -> float | None:
        """The `ReplicaConfig.blank_s` of its next boot, when its disk will have windows."""
        return None if self.blank_s is None else self._since_s().get(self._config.node, self._config.blank_s)

    def _since_s(self) -> dict[str, float]:
        if (now_s := self._clock.witnessed_s(monotonic_s())) is None:
            return {}
        offset_s = now_s - monotonic_s()
        return {node: min(at_s + offset_s, earlier_s) for node, (at_s, earlier_s) in self._blanks.items()}
