"""Keeps asking every other node for its `News`, and exchanges credentials with it."""

import asyncio
from collections.abc import Callable

from vicinal.aio import monotonic_s, surviving, until_tick_s
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.credentials import CredentialKeeper
from vicinal.node.messages.cluster import AskNews, Grants, News, Stranger
from vicinal.node.rpc.peers import SITE
from vicinal.replication.peers import IDLE_S
from vicinal.replication.reconfiguration.protocol import ASK_S


class Gossip:
    def __init__(
        self, node: NodeContext, credentials: CredentialKeeper, on_news: Callable[[str, float, News], None]
    ) -> None:
        """`on_news` is given the peer, when it was asked, and its answer."""
        self._node, self._credentials, self._on_news = node, credentials, on_news
        self._refused_by: set[str] = set()
        """Peers that do not accept this node's certificate."""

    async def follow(self, peer: str) -> None:
        while True:
            with surviving(f"take news from {peer}"):
                await self.ask(peer)
            await asyncio.sleep(until_tick_s(IDLE_S))

    async def ask(self, peer: str) -> None:
        node, access = self._node, self._credentials.access
        asked_s, ask = monotonic_s(), AskNews(access.revision, node.site.node(node.name))
        news: News | Stranger | None = None
        try:
            news = await node.mesh.call(peer, SITE, ask, ASK_S)
        finally:
            (self._refused_by.add if isinstance(news, Stranger) else self._refused_by.discard)(peer)
        if isinstance(news, Stranger):
            if access.revision != news.revision:
                await node.mesh.call(peer, SITE, Grants(access.data), ASK_S)
            node.mesh.hang_up(peer)  # The next call may show a new certificate, or meet new credentials.
        elif news:
            self._on_news(peer, asked_s, news)
            await self._credentials.adopt(news.grants, confirms=True)

    def problems(self) -> list[str]:
        return [
            *(
                f"the certificate of {peer} is revoked, or newer than this node's credentials"
                for peer in sorted(self._node.mesh.strangers)
            ),
            *(
                f"{peer} does not accept this node's certificate; run `vicinal apply`, or renew this bundle"
                for peer in sorted(self._refused_by)
            ),
        ]
