"""Finds out whether a cell had stopped before this boot, so that gateways can be asked to send again.

What was acknowledged while it stood still is on no disk that this replica has seen, and two disks may be
old. A cell that only lags is no such case: if both peers ran right through the gap, one of them has it all.
"""

from vicinal.aio import monotonic_s
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import ReplicaConfig

SECOND_PEER_S = 4.0
"""How long after the first peer the second may answer, before it counts as down."""


class OutageFinder:
    def __init__(self, config: ReplicaConfig, clock: AgreedClock) -> None:
        self._config, self._clock = config, clock
        self._found: tuple[int, float] | None = None
        """The newest published window on the first majority's disks, and when that majority met."""
        self._peers_started_s: dict[str, float] = {}
        self._judged = False
        self._outage: tuple[float, float] | None = None

    def hear_majority(self, published_window: int) -> None:
        self._found = self._found or (published_window, monotonic_s())

    def hear_peer(self, peer: str, running_s: float) -> None:
        self._peers_started_s.setdefault(peer, monotonic_s() - running_s)

    def outage(self) -> tuple[float, float] | None:
        """From the close of the newest window that it found until a majority met again, in Unix seconds."""
        if self._found and not self._judged and (now_s := self._clock.witnessed_s(monotonic_s())):
            config, (newest, met_s), offset_s = self._config, self._found, now_s - monotonic_s()
            newest = max(newest, config.first_window - 1)
            stopped_s, resumed_s = config.timing.close_s(newest), met_s + offset_s
            ran_through = [started_s + offset_s < stopped_s for started_s in self._peers_started_s.values()]
            if config.peers and all(ran_through):
                self._judged = len(ran_through) == len(config.peers)
                if self._judged or now_s < resumed_s + SECOND_PEER_S:
                    return None
            self._judged = True
            if (last := self._clock.timeline.latest) and last.covers(newest + 1):
                stopped_s = max(stopped_s, last.at_s)  # What came before it would be misdated again.
            if stopped_s < resumed_s and newest + 1 < config.end_window:
                self._outage = (stopped_s, resumed_s)
        return self._outage
