"""The operator's connections to the running nodes, over their link ports.

A *stranger* shows a certificate that the folder's credentials lack. As between nodes, only credentials pass.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any

import msgspec

from vicinal.core.errors import InputError, Unavailable
from vicinal.node.messages.cluster import AskNews, Grants, News, Release, SiteReply, SiteRequest
from vicinal.node.messages.loading import Load, Loaded
from vicinal.node.messages.restarts import RestartReply, RestartRequest
from vicinal.replication.acceptance import AskTime, TimeView
from vicinal.replication.messages import Done
from vicinal.rpc.connection import RpcConnection
from vicinal.site import paths
from vicinal.site.auth import tls
from vicinal.site.auth.ca import Authority
from vicinal.site.auth.credentials import require_authority
from vicinal.site.auth.tokens import Access
from vicinal.site.files import SECRET, write_atomic
from vicinal.site.locks import TURN_S, lock_folder
from vicinal.site.site import Site

CONNECT_S = 3.0
PATIENT_CONNECT_S = 10.0
"""For a command that needs every node. After a stall, one must first get through all who called meanwhile."""
ASK_S = 5.0
_REPLIES: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(
    SiteReply | TimeView | RestartReply | Loaded | Done
)

Order = SiteRequest | Release | AskTime | RestartRequest | Load


class AdminClient:
    def __init__(self, site: Site, connect_s: float = CONNECT_S) -> None:
        require_authority(site)
        self.site, self._connect_s = site, connect_s
        self.authority = Authority.load(site.path)
        self.access = Access(site.path)
        self._context = self.authority.operator_context()
        self._connections: dict[str, RpcConnection] = {}
        self._certificates: dict[str, dict[str, Any]] = {}

    def strangers(self) -> list[str]:
        return sorted(name for name, shown in self._certificates.items() if self.access.peer(shown) != name)

    async def call(self, name: str, request: Order, timeout_s: float = ASK_S, anyone: bool = False) -> Any:
        """Asks one node. Unless `anyone` is set, it refuses a stranger."""
        if name not in self._connections or self._connections[name].closed.is_set():
            node = self.site.node(name)
            try:
                async with asyncio.timeout(self._connect_s):
                    transport, connection = await asyncio.get_running_loop().create_connection(
                        lambda: RpcConnection(name, _REPLIES),
                        node.host,
                        node.link_port,
                        ssl=self._context,
                        server_hostname=name,
                    )
                tls.require_common_level(transport)
            except OSError as error:
                raise Unavailable(f"cannot reach {name}: {str(error) or 'timed out'}") from None
            self._connections[name] = connection
            self._certificates[name] = transport.get_extra_info("peercert")
        if not anyone and name in self.strangers():
            raise Unavailable(f"the certificate of {name} is revoked or unknown")
        return await self._connections[name].call(request, timeout_s)

    async def call_all(
        self, request: Order, names: list[str] | None = None, anyone: bool = False
    ) -> dict[str, Any]:
        """Asks the named nodes, or all, at once. Returns the answers of those that give one."""

        async def call(name: str) -> Any:
            try:
                return await self.call(name, request, anyone=anyone)
            except Unavailable:
                return None

        names = (
            [n.name for n in self.site.settings.nodes if n.name not in self.site.gone]
            if names is None
            else names
        )
        answers = zip(names, await asyncio.gather(*map(call, names)), strict=True)
        return {name: answer for name, answer in answers if answer is not None}

    async def fetch_credentials(self, names: list[str] | None = None) -> list[str]:
        """Merges the nodes' credentials into the folder's. Returns the nodes that answered."""
        news: dict[str, News] = await self.call_all(AskNews(self.access.revision), names, anyone=True)
        if offered := set(filter(None, (each.grants for each in news.values()))):
            with lock_folder(self.site.path / paths.NODES):
                self.access.reload()
                for grants in offered:
                    self.access.adopt(grants)
                if self.access.data:
                    write_atomic(self.site.path / paths.GRANTS, self.access.data, SECRET)
        self.access.reload()
        return list(news)

    async def send_credentials(self, names: list[str] | None = None) -> list[str]:
        """Returns the nodes that now have the folder's credentials, or newer ones."""
        self.access.reload()
        if self.access.damage:
            raise InputError(*self.access.damage.values())
        return list(await self.call_all(Grants(self.access.data), names, anyone=True))

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()


@asynccontextmanager
async def connected(site: Site, connect_s: float = CONNECT_S) -> AsyncIterator[AdminClient]:
    client = AdminClient(site, connect_s)
    try:
        yield client
    finally:
        client.close()


def run_locked(
    site: Site, change: Callable[[AdminClient], Awaitable[None]], connect_s: float = CONNECT_S
) -> None:
    """Makes a change through the nodes, while no other command may change the site's folder."""

    async def run() -> None:
        async with connected(site, connect_s) as client:
            with lock_folder(site.path / paths.GATEWAYS, TURN_S):
                await change(client)

    asyncio.run(run())
