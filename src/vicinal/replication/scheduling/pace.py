"""Whether this replica is much slower than its peers, in disk, network or CPU."""

import logging
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from statistics import median_low

from vicinal.aio import monotonic_s
from vicinal.replication.peers import Peers

log = logging.getLogger(__name__)
SYNCS, ROUND_TRIPS = 4, 3
"""On the way from a report to its published window."""
LOADED_TRIP_S = 0.5
"""What a replica with only narrow links tells its peers, since publishing would slow its round trips."""
HICCUP_S = 0.4
"""A write in progress counts only for as long as it has lasted beyond this."""
SLOW_RATIO, SLOW_MARGIN_S = 2.5, 0.5
MARGIN_PATIENCES, LAST_PEER_PATIENCES = 0.6, 1.5
"""In a large site, its peers would need about so long for its work. The second is if one would have all."""
MEMORY_S = 15.0
"""A replica still counts as slow for as long again as it has been so, up to this."""
LASTING_S = 5.0
"""The operator is told once a replica has been slow for this long."""


class Pace:
    """Slowness is relative, so that a load which all replicas share makes none of them yield."""

    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self.builds_s: deque[float] = deque([0.0] * 3, maxlen=3)
        """How long a window's builds would have taken lately. The builder adds to it."""
        self._syncs_s: deque[float] = deque([0.0], maxlen=7)
        self._syncing_s: list[float] = []
        self._slow_since_s = self._slow_until_s = float("-inf")
        self._slow_part = ""
        self.slow = False

    @contextmanager
    def syncing(self) -> Iterator[None]:
        self._syncing_s.append(began_s := monotonic_s())
        try:
            yield
        finally:
            self._syncing_s.remove(began_s)
            self._syncs_s.append(monotonic_s() - began_s)

    def measure(self, patience_s: float = 0.0) -> dict[str, float]:
        """How long each part of this replica would take over a window. It also updates `slow`."""
        ours_s = self._parts_s()
        now_s = monotonic_s()
        helpers = sum(not heartbeat.slow for heartbeat in self._peers.heard().values())
        margin_s = max(SLOW_MARGIN_S, patience_s * (MARGIN_PATIENCES if helpers > 1 else LAST_PEER_PATIENCES))
        if sum((excess_s := self._excess_s(ours_s)).values()) > margin_s:
            if not self.slow:
                log.debug("slow, at %s", ours_s)
            self._slow_part = max(excess_s, key=excess_s.__getitem__)
            self._slow_since_s = self._slow_since_s if self.slow else now_s
            self._slow_until_s = now_s + min(now_s - self._slow_since_s, MEMORY_S)
        self.slow = now_s <= self._slow_until_s
        heard = self._peers.heard()
        if heard and all(map(self._peers.traffic.is_slowed, heard)):
            return ours_s | {"network": max(ours_s["network"], ROUND_TRIPS * LOADED_TRIP_S)}
        return ours_s

    def slow_part(self) -> str:
        """The part that has long been slow, if any. A resting cell has no heartbeat to update `slow`."""
        return (
            self._slow_part if self._slow_since_s + LASTING_S <= monotonic_s() <= self._slow_until_s else ""
        )

    def _excess_s(self, ours_s: dict[str, float]) -> dict[str, float]:
        """Part by part, so that long builds on all replicas do not hide a slow disk on one."""
        peers = [heartbeat.pace_s for heartbeat in self._peers.heard().values()] or [ours_s]
        return {
            part: max(our_s - SLOW_RATIO * max(theirs_s[part] for theirs_s in peers), 0.0)
            for part, our_s in ours_s.items()
        }

    def _parts_s(self) -> dict[str, float]:
        stuck_s = monotonic_s() - self._syncing_s[0] - HICCUP_S if self._syncing_s else 0.0
        return {
            "disk": SYNCS * max(median_low(self._syncs_s), stuck_s),
            "network": ROUND_TRIPS * min(map(self._peers.round_trip_s, self._peers.heard()), default=0.0),
            "CPU": median_low(self.builds_s),
        }
