"""Confirms claims by asking a majority of replicas at once, with one message to a node for all its cells."""

import asyncio
import time
from collections.abc import Callable, Iterable
from functools import partial

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.replication.store import Claim
from vicinal.schema.upstream import Upstream

GATHER_S = 0.017
"""The longest that a read waits for others to share its round, which costs as much as ten reads."""
CELL_GATHER_S, GATHER_S_MAX = 0.0015, 0.045
"""A node with more cells has less processor to spare, so its reads wait this much longer for each."""
HEDGE_S = 0.02
TIMEOUT_S = 0.3
NARROW_GATHER_S, NARROW_SLOWER = 0.1, 6
"""Among narrow links, rounds are fewer and more patient. Else they would take a quarter of 256 kbit/s."""
SHUN_S = 2.0


class Quorum:
    """Any two majorities share a replica, whose disk only moves forward, so no read sees less than the last.

    It uses no clock and no lease. False proves nothing: it is then for a replica to find out why.
    """

    def __init__(self, name: str, catalog: Catalog, upstream: Upstream) -> None:
        self._name = name
        self._catalog = catalog
        self._upstream = upstream
        self._lagged_s: dict[str, float] = {}
        """When each node last gave no answer where the others did."""
        self._orders: dict[tuple[str, ...], list[str]] = {}
        cells = sum(name in cell.replicas for cell in catalog.site.newest.cells)
        self._gather_s = min(GATHER_S + CELL_GATHER_S * max(cells - 1, 0), GATHER_S_MAX)
        self.rounds: Coalescer[Claim, bool] = Coalescer(self._round, self._gather_s)
        self.confirm = self.rounds.join
        """Whether a majority held exactly what the claim says, after this call."""

    def lags(self, node: str) -> bool:
        return node in self._lagged_s and self._lagged_s[node] > time.monotonic() - SHUN_S

    def close(self) -> None:
        self.rounds.close()

    def _round(self, claims: list[Claim]) -> "asyncio.Future[list[bool]]":
        if self._lagged_s and not all(map(self.lags, self._lagged_s)):
            self._lagged_s = {node: at_s for node, at_s in self._lagged_s.items() if self.lags(node)}
            self._orders.clear()
        site = self._catalog.site
        votes = [_Vote(claim, self._in_order(site.cell(claim.cell).replicas)) for claim in claims]
        narrow = self._upstream.narrow
        is_narrow = bool(narrow) and all(n == self._name or n in narrow for each in votes for n in each.nodes)
        self.rounds.gather_s = NARROW_GATHER_S if is_narrow else self._gather_s
        return _Round(votes, self._upstream, self._note_laggards, NARROW_SLOWER if is_narrow else 1).verdicts

    def _in_order(self, replicas: tuple[str, ...]) -> list[str]:
        """The order in which to ask: this node, then those after it, so that all share the work.

        Laggards last.
        """
        if replicas not in self._orders:
            self._orders[replicas] = sorted(
                replicas, key=lambda node: (self._lagged_s.get(node, 0.0), node < self._name, node)
            )
        return self._orders[replicas]

    def _note_laggards(self, nodes: Iterable[str]) -> None:
        self._lagged_s |= dict.fromkeys(nodes, time.monotonic())
        self._orders.clear()


class _Vote:
    """The vote on one claim. The first of `nodes` are asked at once, and the rest are spares."""

    __slots__ = ("ayes", "claim", "majority", "nodes", "noes")

    def __init__(self, claim: Claim, nodes: list[str]) -> None:
        self.claim, self.nodes, self.majority = claim, nodes, len(nodes) // 2 + 1
        self.ayes = self.noes = 0


class _Round:
    """One round of votes. It runs on callbacks, as tasks would double its cost."""

    def __init__(
        self,
        votes: list[_Vote],
        upstream: Upstream,
        note_laggards: Callable[[Iterable[str]], None],
        slower: int,
    ) -> None:
        self._slower = slower
        self._loop = asyncio.get_running_loop()
        self.verdicts: asyncio.Future[list[bool]] = self._loop.create_future()
        self._votes, self._open = votes, set(votes)
        self._upstream = upstream
        self._note_laggards = note_laggards
        self._hedged = False
        self._answered: set[str] = set()
        """A no is an answer too: around each commit, some replica is a moment ahead."""
        self._timer = self._loop.call_later(slower * HEDGE_S, self._hedge)
        self._ask(votes)

    def _ask(self, votes: list[_Vote]) -> None:
        by_node: dict[str, list[_Vote]] = {}
        for vote in votes:
            for node in vote.nodes[vote.majority :] if self._hedged else vote.nodes[: vote.majority]:
                by_node.setdefault(node, []).append(vote)
        for node, its in by_node.items():
            self._upstream.check(node, [vote.claim for vote in its], partial(self._hear, node, its))

    def _hear(self, node: str, votes: list[_Vote], holds: list[bool]) -> None:
        if self.verdicts.done():
            return
        if holds:
            self._answered.add(node)
        for vote, aye in zip(votes, holds or [False] * len(votes), strict=True):
            vote.ayes, vote.noes = vote.ayes + aye, vote.noes + (not aye)
            if vote.ayes >= vote.majority or len(vote.nodes) - vote.noes < vote.majority:
                self._open.discard(vote)
        if not self._open:
            self._end()
        elif not self._hedged and not all(holds or [False]):
            self._hedge()

    def _hedge(self) -> None:
        self._hedged = True
        self._timer.cancel()
        self._timer = self._loop.call_later(self._slower * TIMEOUT_S, self._end)
        self._ask([vote for vote in self._votes if vote in self._open])

    def _end(self) -> None:
        self._timer.cancel()
        if self._hedged:
            carried = (vote for vote in self._votes if vote.ayes >= vote.majority)
            self._note_laggards({n for vote in carried for n in vote.nodes[: vote.majority]} - self._answered)
        if not self.verdicts.done():
            self.verdicts.set_result([vote.ayes >= vote.majority for vote in self._votes])
