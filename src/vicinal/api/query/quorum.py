"""Confirms claims by asking a majority of replicas at once, with one message to a node for all its cells."""

import asyncio
import math
import time
from collections import defaultdict

from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.replication.store import Claim
from vicinal.schema.upstream import Upstream

GATHER_S = 0.013
"""The longest that a read waits for others to share its round, which costs as much as three reads."""
GATHER_S_MAX = 0.06
"""A node with more cells has less processor to spare, so its reads wait longer, up to this."""
HEDGE_S = 0.02
TIMEOUT_S = 0.3
SHUN_S = 2.0

Asked = dict["asyncio.Future[list[bool]]", tuple[str, list[Claim]]]


class Quorum:
    """Any two majorities share a replica, whose disk only moves forward, so no read sees less than the last.

    It uses no clock and no lease. False proves nothing: it is then for a replica to find out why.
    """

    def __init__(self, name: str, catalog: Catalog, upstream: Upstream) -> None:
        self._name = name
        self._catalog = catalog
        self._upstream = upstream
        self._lagged_s: dict[str, float] = {}
        """When each node last failed to confirm what the others did."""
        cells = sum(name in cell.replicas for cell in catalog.site.newest.cells)
        gather_s = min(GATHER_S * math.sqrt(max(cells, 1)), GATHER_S_MAX)
        self._rounds: Coalescer[Claim, bool] = Coalescer(self._round, gather_s)
        self.confirm = self._rounds.join
        """Whether a majority held exactly what the claim says, after this call."""

    def lags(self, node: str) -> bool:
        return node in self._lagged_s and self._lagged_s[node] > time.monotonic() - SHUN_S

    def close(self) -> None:
        self._rounds.close()

    async def _round(self, claims: list[Claim]) -> list[bool]:
        now_s = time.monotonic()
        shunned = {node: at_s for node, at_s in self._lagged_s.items() if self.lags(node)}
        undecided = {
            claim: sorted(
                self._catalog.site.cell(claim.cell).replicas,
                key=lambda node: (shunned.get(node, 0.0), node < self._name, node),
            )
            for claim in claims
        }
        """The replicas that have yet to answer, the preferred first: this node, and then those after it."""
        lacking = {claim: len(nodes) // 2 + 1 for claim, nodes in undecided.items()}
        spares = {claim: nodes[lacking[claim] :] for claim, nodes in undecided.items()}
        first = {claim: nodes[: lacking[claim]] for claim, nodes in undecided.items()}
        asked, agreed = self._ask(first), set[tuple[str, Claim]]()

        def count() -> None:
            for call in [call for call in asked if call.done()]:
                node, covered = asked.pop(call)
                verdicts = [False] * len(covered) if call.exception() else call.result()
                for claim, holds in zip(covered, verdicts, strict=True):
                    if holds:
                        agreed.add((node, claim))
                        lacking[claim] -= 1
                    if claim in undecided:
                        undecided[claim].remove(node)
                        if not 0 < lacking[claim] <= len(undecided[claim]):
                            del undecided[claim]

        try:
            await asyncio.wait(asked, timeout=HEDGE_S)
            count()
            if undecided:
                asked |= self._ask({claim: spares[claim] for claim in undecided})
                while undecided:
                    await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
                    count()
                behind = (n for c in claims if lacking[c] <= 0 for n in first[c] if (n, c) not in agreed)
                self._lagged_s |= dict.fromkeys(behind, now_s)
        finally:
            for call in asked:
                if not call.cancel():
                    call.exception()
        return [lacking[claim] <= 0 for claim in claims]

    def _ask(self, whom: dict[Claim, list[str]]) -> Asked:
        by_node = defaultdict(list)
        for claim, nodes in whom.items():
            for node in nodes:
                by_node[node].append(claim)
        return {
            asyncio.ensure_future(self._upstream.check(node, claims, TIMEOUT_S)): (node, claims)
            for node, claims in by_node.items()
        }
