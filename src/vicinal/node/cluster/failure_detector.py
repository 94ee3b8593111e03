"""Tells from the gossip which nodes run, which are silent, and which are dead.

A node that cannot write counts as silent, although it answers.

Silence does not count towards death while it looks like a fault of the network or of a whole zone. Replacing
those nodes would copy much history for nothing, and use up the spares.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

from vicinal.aio import monotonic_s
from vicinal.node.messages.cluster import News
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
    news: News


class FailureDetector:
    def __init__(self, name: str, own: Callable[[], News] = lambda: News(0.0, None, None)) -> None:
        """`own` gives what this node would tell its peers."""
        self._name, self._own = name, own
        self.unable: set[str] = set()
        """The nodes that could not write when they last answered."""
        self._heard: dict[str, _Heard] = {}
        self._known_s: dict[str, float] = {}
        """Since when it has listened for each node."""
        self._excused_s: dict[str, float] = {}
        self._stop_wanted_s = float("-inf")

    def hear_of_stop(self) -> None:
        """Someone has asked whether a node is safe to stop."""
        self._stop_wanted_s = monotonic_s()

    def hear(self, peer: str, asked_s: float, news: News) -> None:
        if news.can_write:
            self._heard[peer] = _Heard(asked_s, news)
        (self.unable.discard if news.can_write else self.unable.add)(peer)

    def news(self, configuration: int = 0) -> dict[str, News]:
        """Of the nodes that answer, can write and have this configuration. This one is among them."""
        self.hear(self._name, monotonic_s(), self._own())
        since_s = monotonic_s() - SILENT_S
        return {
            node: heard.news
            for node, heard in self._heard.items()
            if heard.asked_s >= since_s
            and heard.news.configuration >= configuration
            and node not in self.unable
        }

    def running(self, configuration: int = 0) -> dict[str, Collection[str]]:
        """The same nodes, with the cells that each has caught up with."""
        return {node: frozenset(news.caught_up) for node, news in self.news(configuration).items()}

    def look(self, membership: Membership) -> Silence:
        """Call it every second or so."""
        self.hear(self._name, monotonic_s(), self._own())
        now_s, delay_s = monotonic_s(), max(membership.pool.replace_after_s, DEAD_S_MIN)
        self._known_s = {peer: self._known_s.get(peer, now_s) for peer in membership.needed()}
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
