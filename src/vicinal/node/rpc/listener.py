"""The link port. Peers and the operator show a certificate. Any other client is a gateway, speaking HTTP.

A certificate that the site signed but the credentials lack is a *stranger's*: it is either revoked, or newer
than they are. A stranger may only offer credentials, which count if the site's authority signed them.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

import msgspec

from vicinal.core.errors import InputError, Unavailable
from vicinal.node.cluster.member import Member
from vicinal.node.ingest.handler import Ingest
from vicinal.node.ingest.http import Inlet
from vicinal.node.ingest.server import GatewayServer, PassOn, keep_all, listen
from vicinal.node.messages.cluster import AskNews, Grants, Learn, Propose, Release, SiteRequest, Stranger
from vicinal.node.messages.loading import Load
from vicinal.node.messages.restarts import RestartRequest
from vicinal.node.rpc.peers import REQUESTS, SITE, ToCell, may_compress
from vicinal.node.timekeeper import Timekeeper
from vicinal.replication.acceptance import AskTime
from vicinal.replication.messages import Done
from vicinal.rpc.connection import Handler, RpcConnection
from vicinal.site.auth import tls
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site

log = logging.getLogger(__name__)
HANDSHAKE_S = 15.0
HANDSHAKES_MAX = 256
"""With clients that claim to be peers. Past this, the oldest is given up."""
CONNECTIONS_MAX = 8
"""From one node: two of its replicas and two of its read process, and as many that it may have given up."""
STRANGER_BYTES_MAX = 128 << 20
"""Room for the credentials of 250,000 gateways, each rotated twice."""
_Order = Load | SiteRequest | Release | AskTime | RestartRequest
_ORDERS: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(_Order)


@lru_cache
def _log_once(message: str) -> None:
    log.error("%s", message)


class _Switch(asyncio.Protocol):
    def __init__(self, link: "Link") -> None:
        self._link = link

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        if not (certificate := transport.get_extra_info("peercert")):
            transport.close()
            return
        try:
            tls.require_common_level(transport)
        except ConnectionRefusedError as error:
            _log_once(f"refusing {tls.peer_name(certificate)}: {error}")
            return
        protocol = self._link.protocol_for(certificate)
        transport.set_protocol(protocol)
        protocol.connection_made(transport)


class Link:
    def __init__(
        self,
        access: Access,
        ingest: Ingest,
        member: Member,
        on_peer_request: Handler,
        at_once: Callable[[ToCell], object] = lambda _: None,
        timekeeper: Timekeeper | None = None,
        on_load: Handler | None = None,
    ) -> None:
        self._on_load = on_load
        self._compresses: Callable[[asyncio.Transport], bool] = lambda _: False
        self._timekeeper = timekeeper
        self._at_once = at_once
        self._access = access
        self._ingest = ingest
        self._member = member
        self._on_peer_request = on_peer_request
        self._shaking: dict[asyncio.Task[None], None] = {}
        self._peers: dict[str, list[RpcConnection]] = {}
        self._strangers: dict[str, RpcConnection] = {}
        """By serial number, so that a revoked certificate cannot hang up on its successor."""

    def listen(self, site: Site, name: str, host: str, pass_on: PassOn = keep_all) -> GatewayServer:
        self._compresses = partial(may_compress, site)
        port, context = site.node(name).link_port, tls.link_server_context(site, name)
        try:
            return GatewayServer(
                listen(host, port),
                tls.gateway_server_context(site, name),
                partial(Inlet, self._ingest),
                partial(self._meet, context),
                pass_on,
            )
        except OSError as error:
            raise InputError(f"node {name} cannot listen on {host}:{port}: {error}") from None

    def made_by(self, peer: str) -> list[RpcConnection]:
        return self._peers.get(peer, [])

    def _meet(self, context: ssl.SSLContext, client: socket.socket) -> None:
        async def shake_hands() -> None:
            with suppress(OSError):
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: _Switch(self), client, ssl=context, ssl_handshake_timeout=HANDSHAKE_S
                )

        if len(self._shaking) >= HANDSHAKES_MAX:
            next(iter(self._shaking)).cancel()
        task = asyncio.create_task(shake_hands())
        self._shaking[task] = None
        task.add_done_callback(self._shaking.pop)

    async def _from_operator(self, request: _Order) -> object:
        if isinstance(request, RestartRequest):
            return await self._on_peer_request(ToCell(SITE, request, 0))
        if isinstance(request, AskTime):
            return self._timekeeper and await self._timekeeper.answer(request)
        if isinstance(request, Load):
            return self._on_load and await self._on_load(request)
        if isinstance(request, Release):
            return self._ingest.orders.order_release(request)
        return await self._member.handle(request)

    def protocol_for(self, certificate: dict[str, Any]) -> asyncio.Protocol:
        if tls.peer_name(certificate) == tls.OPERATOR:
            return RpcConnection(tls.OPERATOR, _ORDERS, self._from_operator)
        peer = self._access.peer(certificate)
        if peer is None:
            serial, handler = certificate["serialNumber"], partial(self._from_stranger, certificate)
            if serial in self._strangers:
                self._strangers[serial].close()
            self._strangers[serial] = RpcConnection("a stranger", REQUESTS, handler, STRANGER_BYTES_MAX)
            return self._strangers[serial]
        others = [connection for connection in self._peers.get(peer, ()) if not connection.closed.is_set()]
        if len(others) >= CONNECTIONS_MAX:
            min(others, key=lambda connection: connection.heard_s).close()

        def at_once(routed: ToCell) -> object:
            return self._at_once(routed) if self._access.peer(certificate) else None

        answer = partial(self._from_peer, peer, certificate)
        self._peers[peer] = [
            *others,
            RpcConnection(
                peer, REQUESTS, answer, at_once=at_once, may_pace=True, compresses=self._compresses
            ),
        ]
        return self._peers[peer][-1]

    async def _from_peer(self, peer: str, certificate: dict[str, Any] | None, routed: ToCell) -> object:
        if self._access.peer(certificate) is None:
            for connection in self._peers[peer]:
                connection.close()
            raise Unavailable(f"the certificate of {peer} is revoked")
        if isinstance(routed.request, Propose | Learn):
            raise InputError(f"only the operator may propose a plan, and this certificate is node {peer}'s")
        return await self._on_peer_request(routed)

    async def _from_stranger(self, certificate: dict[str, Any], routed: ToCell) -> Stranger | Done:
        if self._access.peer(certificate) is not None:
            self._strangers[certificate["serialNumber"]].close()  # It will dial again, as a peer.
        elif isinstance(routed.request, AskNews):
            return Stranger(self._access.revision)
        elif isinstance(routed.request, Grants):
            await self._member.credentials.adopt(routed.request.data)
            return Done()
        raise Unavailable(f"a peer does not accept the certificate of {tls.peer_name(certificate)}")
