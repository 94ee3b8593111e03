"""Tells from the gossip which nodes run, which are silent, and which are dead.

Silence does not count towards death while it looks like a fault of the network or of a whole zone. Replacing
those nodes would copy much history for nothing, and use up the spares.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from vicinal.aio import monotonic_s
from vicinal.site.membership import Membership

SILENT_S = 5.0
"""A node is asked for its news every two seconds."""
DEAD_S_MIN = 2 * SILENT_S
"""By then, all the nodes that failed together with it are seen to be silent."""
ABANDONED_S = 3600.0
"""A dead node is hoped back for this much longer, unless another is waiting to be restarted."""


class Silence(NamedTuple):
    """Each set is part of the one before."""

    silent: set[str]
    dead: set[str]
    abandoned: set[str]


class _Heard(NamedTuple):
    asked_s: float
    configuration: int
    caught_up: frozenset[str]
    lost_before: Mapping[str, int]


class FailureDetector:
    def __init__(self, name: str) -> None:
        self._name = name
        self._heard: dict[str, _Heard] = {}
        self._known_s: dict[str, float] = {}
        """Since when it has listened for each node."""
        self._excused_s: dict[str, float] = {}
        self._stop_wanted_s = float("-inf")

    def hear_of_stop(self) -> None:
        """Someone has asked whether a node is safe to stop."""
        self._stop_wanted_s = monotonic_s()

    def hear(
        self,
        peer: str,
        asked_s: float,
        configuration: int,
        caught_up: Collection[str],
        lost_before: Mapping[str, int],
    ) -> None:
        self._heard[peer] = _Heard(asked_s, configuration, frozenset(caught_up), lost_before)

    def claims(self, configuration: int) -> dict[str, Mapping[str, int]]:
        """`News.lost_before`, of the peers that are `running`."""
        return {peer: self._heard[peer].lost_before for peer in self.running(configuration)}

    def running(self, configuration: int = 0) -> dict[str, Collection[str]]:
        """The peers that answer and have this configuration, with the cells that each has caught up with."""
        since_s = monotonic_s() - SILENT_S
        return {
            peer: heard.caught_up
            for peer, heard in self._heard.items()
            if heard.asked_s >= since_s and heard.configuration >= configuration
        }

    def look(self, membership: Membership) -> Silence:
        """Call it every second or so."""
        now_s, delay_s = monotonic_s(), max(membership.pool.replace_after_s, DEAD_S_MIN)
        self._known_s = {peer: self._known_s.get(peer, now_s) for peer in membership.needed() - {self._name}}
        heard_s = {
            peer: max(known_s, self._heard[peer].asked_s if peer in self._heard else known_s)
            for peer, known_s in self._known_s.items()
        }
        silent = {peer for peer, at_s in heard_s.items() if now_s - at_s > SILENT_S}
        self._excused_s |= dict.fromkeys(_excused(membership, silent), now_s)
        since_s = {peer: max(heard_s[peer], self._excused_s.get(peer, heard_s[peer])) for peer in silent}
        dead = {peer for peer in silent if now_s - since_s[peer] > delay_s}
        hoped_until_s = max(now_s - ABANDONED_S, self._stop_wanted_s)
        return Silence(silent, dead, {peer for peer in dead if hoped_until_s - heard_s[peer] > delay_s})


def _excused(membership: Membership, silent: set[str]) -> set[str]:
    holders, zones = membership.holders(), membership.pool.zones
    if 3 * len(holders & silent) > len(holders):
        return silent
    answering = {zones.get(node) for node in membership.needed() - silent}
    return {node for node in silent if zones.get(node) not in answering}
