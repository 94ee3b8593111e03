"""This node's connections to the others, over mutual TLS."""

import asyncio
import math
import socket
from collections.abc import Callable
from typing import Any

import msgspec

from vicinal.aio import Background, first_good, monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.node.messages.alerts import AlertReply, AlertRequest
from vicinal.node.messages.cluster import SiteReply, SiteRequest
from vicinal.node.messages.reader import PeerReply, PeerRequest
from vicinal.node.messages.restarts import RestartReply, RestartRequest
from vicinal.node.messages.worker import Fit
from vicinal.replication.messages import Message, Reply, Request, Share
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.sockets import open_socket
from vicinal.site.auth import tls
from vicinal.site.auth.tokens import Access
from vicinal.site.settings import Node
from vicinal.site.site import Site

CONNECT_S = 3.0
REDIAL_S = 0.1
DIAL_HEDGE_S, HANDSHAKE_HEDGE_S = 0.2, 1.5
UNACKNOWLEDGED_S = 5.0
"""Then the kernel ends the connection, even if every caller has given up before its timeout."""
QUIET_S = 2.0
"""Every node asks every other for news each second."""
SITE = ""
"""In place of a cell, for a `SiteRequest`."""


class Forward(Message, frozen=True, tag="Forward"):
    """Asks a replica to get reports from outside its cell onto a majority. Answered by `Done`."""

    share: Share


class Halo(Message, frozen=True, tag="Halo"):
    """Live reports of other nodes' cells, as evidence for this node's. Never stored. Answered by `Done`."""

    share: Share
    heartbeats: dict[str, float] = msgspec.field(default_factory=dict)
    """When this node's gateways called the sender with nothing to store. Earlier releases skip it."""


class AskModel(Message, frozen=True, tag="AskModel"):
    """Answered by `Model`."""


class Model(Message, frozen=True, tag="Model"):
    snapshot: bytes


class AskInheritance(Message, frozen=True, tag="AskLegacy"):
    """Asks an ended cell for its summaries of [first, end), or its model. Answered by `Inheritance`."""

    first: int
    end: int
    model: bool


class Inheritance(Message, frozen=True, tag="Legacy"):
    summaries: list[bytes]
    snapshot: bytes | None
    newest_window: int
    caught_up: bool


CellRequest = Request | Forward | AskModel | Fit | AskInheritance
AnyRequest = CellRequest | SiteRequest | PeerRequest | AlertRequest | RestartRequest | Halo


class ToCell(msgspec.Struct, array_like=True, frozen=True):
    cell: str
    request: AnyRequest
    plan: int
    """How many recuts the sender knows."""
    holds: int = 0
    """The sender's newest configuration."""
    uses: int = 0
    """The newest edit that the request may name."""


REQUESTS = msgspec.msgpack.Decoder(ToCell)
_REPLIES: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(
    Reply | Model | Inheritance | SiteReply | PeerReply | AlertReply | RestartReply
)


class Mesh:
    """Dials on first use, and again whenever a connection breaks or goes quiet."""

    def __init__(
        self,
        site: Site,
        node: str,
        access: Access,
        background: Background,
        edit_in_use: Callable[[], int] = lambda: 0,
    ) -> None:
        self._site = site
        self._access = access
        self._background = background
        self._context = tls.peer_context(site, node)
        self._connections: dict[str, RpcConnection] = {}
        self._certificates: dict[str, dict[str, Any]] = {}
        self._dialling: dict[str, asyncio.Task[RpcConnection]] = {}
        self.callers: dict[str, Node] = {}
        """The addresses that peers have given, for those that the site's files lack or that have moved."""
        self._edit_in_use = edit_in_use
        self.strangers: set[str] = set()
        """The peers whose certificate, when last dialled, was not among the credentials."""

    async def call(
        self,
        peer: str,
        cell: str,
        request: AnyRequest,
        timeout_s: float,
        cancellable: bool = False,
    ) -> Any:
        sent_s = monotonic_s()
        connection = self._connections.get(peer)
        if (
            connection
            and not connection.closed.is_set()
            and self._access.peer(self._certificates[peer]) is None
        ):
            connection.close()
            connection = None
        if connection is None or connection.closed.is_set():
            if peer not in self._dialling:
                self._dialling[peer] = self._background.attempt(self._dial(peer))
            try:
                async with asyncio.timeout(timeout_s):
                    connection = await outcome(self._dialling[peer])
            except TimeoutError:
                raise Unavailable(f"cannot reach {peer}") from None
        try:
            return await connection.call(self._addressed(cell, request), timeout_s, cancellable)
        except Unavailable:
            # After a partition, TCP's backoff would keep the old connection idle for minutes.
            if connection.heard_s < sent_s and monotonic_s() - connection.heard_s > CONNECT_S:
                connection.close()
            raise

    def ask_now(self, peer: str, request: AnyRequest) -> "asyncio.Future[Any] | None":
        """Sends a request at once, if the peer has answered lately. Otherwise it returns None: use `call`."""
        if self.hears(peer) and self._access.peer(self._certificates[peer]):
            return self._connections[peer].ask_now(self._addressed(SITE, request))
        return None

    def _addressed(self, cell: str, request: AnyRequest) -> ToCell:
        return ToCell(cell, request, len(self._site.plans), self._site.newest.number, self._edit_in_use())

    def hears(self, peer: str) -> bool:
        """Whether the peer has answered lately."""
        connection = self._connections.get(peer)
        return (
            connection is not None
            and not connection.closed.is_set()
            and monotonic_s() - connection.heard_s < QUIET_S
        )

    def hang_up(self, peer: str) -> None:
        if peer in self._connections:
            self._connections[peer].close()

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    async def _connect(self, peer: str, node: Node) -> tuple[asyncio.Transport, RpcConnection]:
        """A node that gateways crowd drops most first packets, and TCP would try again only after seconds.

        One that has accepted a connection is merely slow, and more handshakes would make it slower still.
        """
        made: list[tuple[asyncio.Transport, RpcConnection]] = []
        accepted_s = -math.inf

        async def attempt() -> OSError | None:
            nonlocal accepted_s
            if monotonic_s() < accepted_s + HANDSHAKE_HEDGE_S:
                await asyncio.Event().wait()  # Ending would start the next attempt at once.
            try:
                plain = await open_socket(node.host, node.link_port)
                accepted_s = monotonic_s()
                made.append(
                    await asyncio.get_running_loop().create_connection(
                        lambda: RpcConnection(peer, _REPLIES),
                        sock=plain,
                        ssl=self._context,
                        server_hostname=peer,
                    )
                )
            except OSError as error:
                return error
            return None

        async with Background() as attempts:
            failure = await first_good(
                attempts, [attempt] * int(CONNECT_S / DIAL_HEDGE_S), stagger_s=DIAL_HEDGE_S
            )
        if failure and not made:
            raise failure
        for transport, _ in made[1:]:
            transport.abort()
        if hasattr(socket, "TCP_USER_TIMEOUT") and (plain := made[0][0].get_extra_info("socket")):
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(UNACKNOWLEDGED_S * 1000))
        return made[0]

    def _address_of(self, peer: str) -> Node:
        """The one in `site.toml`, unless the peer says that it has moved since the newest configuration."""
        given, site = self.callers.get(peer), self._site
        if given and all(node.name != peer for node in site.settings.nodes):
            return given
        signed = next((node for node in site.newest.nodes if node.name == peer), None)
        return given if given and signed and given != signed else site.node(peer)

    async def _dial(self, peer: str) -> RpcConnection:
        node = self._address_of(peer)
        stranger = False
        try:
            async with asyncio.timeout(CONNECT_S):
                transport, connection = await self._connect(peer, node)
            tls.require_common_level(transport)
            certificate = transport.get_extra_info("peercert")
            if stranger := self._access.peer(certificate) != peer:
                transport.abort()
                raise ConnectionRefusedError("its certificate is revoked or unknown")
        except OSError as error:
            await asyncio.sleep(REDIAL_S)
            raise Unavailable(f"cannot reach {peer}: {str(error) or 'timed out'}") from None
        finally:
            del self._dialling[peer]
            self.strangers = self.strangers | {peer} if stranger else self.strangers - {peer}
        self._connections[peer], self._certificates[peer] = connection, certificate
        return connection
