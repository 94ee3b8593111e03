"""Asks the nodes to witness posts' keys while a twin is out of touch. See `claims`."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from vicinal.aio import Background, Signal
from vicinal.core.errors import Unavailable
from vicinal.core.sensors.hub_list import AskWitness
from vicinal.gateway.inputs.receiver import elapsed_s
from vicinal.hub.nodes import Nodes
from vicinal.hub.posting import Posting

PATIENCE_S = 2.0
KEYS_AT_ONCE = 20_000
CALLS_MAX = 4
"""A node with so many unanswered is not asked again."""


class Witnesses:
    def __init__(self, nodes: Nodes, posting: Posting, rounds: Signal, wake: Callable[[], None]) -> None:
        """`rounds` fires after each commit, and `wake` asks for one."""
        self._nodes, self._posting, self._rounds, self._wake = nodes, posting, rounds, wake
        self._tasks, self._calls = Background(), Counter[str]()
        self.met_s = -math.inf
        """When this hub last had the claims of all its twins, by `elapsed_s`."""
        self.unmet: list[str] = []
        """See `AskWitness`."""

    async def run(self) -> None:
        async with self._tasks:
            while True:
                if posts := self._posting.unwitnessed[:KEYS_AT_ONCE]:
                    agreed_ms = await self.agreed({each.tag: each.proposed_ms for each in posts})
                    self._posting.hear_witnesses(len(posts), agreed_ms)
                    self._wake()
                else:
                    await self._rounds.wait(PATIENCE_S)

    async def agreed(self, proposals_ms: dict[int, int]) -> dict[int, int]:
        """The times that most of all the nodes have kept. Slower nodes get the proposals all the same."""
        names, votes, agreed_ms = self._nodes.names, Counter[tuple[int, int]](), dict[int, int]()
        calls = [self._tasks.attempt(self._ask(n, proposals_ms)) for n in names if self._calls[n] < CALLS_MAX]
        with suppress(TimeoutError):
            for call in asyncio.as_completed(calls, timeout=PATIENCE_S):
                votes.update((await call).items())
                agreed_ms = {tag: ms for (tag, ms), count in votes.items() if 2 * count > len(names)}
                if len(agreed_ms) == len(proposals_ms):
                    break
        return agreed_ms

    async def _ask(self, node: str, proposals_ms: dict[int, int]) -> dict[int, int]:
        self._calls[node] += 1
        try:
            request = AskWitness(proposals_ms, elapsed_s() - self.met_s, self.unmet)
            return await self._nodes.witness(node, request)
        except Unavailable:
            return {}
        finally:
            self._calls[node] -= 1
