"""This node's connections to the others, over mutual TLS.

It has two to each. The *bulk* one carries backlog, history and models, and is paced. So none of those can
hold up a heartbeat, a live window or a read's check. On a narrow link a live window's reports and block would
do so too, so there they go by the bulk connection, ahead of the rest.
"""

import asyncio
import math
import socket
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, NamedTuple

import msgspec

from vicinal.aio import Background, first_good, monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.node.messages.alerts import AlertReply, AlertRequest
from vicinal.node.messages.cluster import SiteReply, SiteRequest
from vicinal.node.messages.reader import PeerReply, PeerRequest
from vicinal.node.messages.restarts import RestartReply, RestartRequest
from vicinal.node.messages.worker import Fit
from vicinal.replication.messages import (
    Accept,
    AskStubs,
    AskValues,
    AskWindows,
    Commit,
    Hello,
    Message,
    Prepare,
    Reply,
    Request,
    Share,
)
from vicinal.replication.reconfiguration.messages import AskPlan
from vicinal.replication.store import Value
from vicinal.rpc import compression
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.pacer import Pacer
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
PACED_LEVEL = 4
BACKLOG_S = 1.0
"""Late reports are refused while a bulk connection needs longer than this for what it has been given."""
SLOW_BLOCK_S, PROBE_S = 0.4, 5.0
"""A live block that takes longer has the link tested, at most this often."""
PROBE_AGAIN_S = 120.0
NARROW_S = 15.0
"""A link that was found narrow counts as such for at least this long."""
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


def is_bulk(request: AnyRequest, first_live: int) -> bool:
    """Whether the request or its reply may be large, and no live window waits for it."""
    match request:
        case Prepare(window, serial) | Accept(value=Value(window, serial)):
            return window < first_live or serial > 1
        case (Share() as share) | Forward(share):
            return share.newest_window() < first_live
        case AskValues(windows):
            return len(windows) > 1 or min(windows, default=0) < first_live
    return isinstance(request, AskWindows | AskStubs | AskModel | Fit | AskInheritance | AskPlan)


_LARGE = Share, Accept, Forward, Halo, AskValues


def may_compress(site: Site, transport: asyncio.Transport) -> bool:
    """A node that was left on an earlier release must still be able to read that the site has gone on."""
    return min(site.level, tls.common_level(transport)) >= compression.LEVEL


class _Lane(NamedTuple):
    peer: str
    bulk: bool = False


class _Slot(NamedTuple):
    peer: str
    cell: str
    window: int
    serial: int


class Mesh:
    """Dials on first use, and again whenever a connection breaks or goes quiet."""

    def __init__(
        self,
        site: Site,
        node: str,
        access: Access,
        background: Background,
        edit_in_use: Callable[[], int] = lambda: 0,
        first_live: Callable[[], int] = lambda: 0,
    ) -> None:
        """`first_live` gives the oldest window whose reports are no backlog."""
        self._site = site
        self._first_live = first_live
        self._access = access
        self._background = background
        self._context = tls.peer_context(site, node)
        self._connections: dict[_Lane, RpcConnection] = {}
        self._certificates: dict[_Lane, dict[str, Any]] = {}
        self._dialling: dict[_Lane, asyncio.Task[RpcConnection]] = {}
        self._accepting: dict[_Slot, asyncio.Event] = {}
        """The blocks that are on their way by a bulk connection. Each is set once its call has ended."""
        self._probed_s: dict[str, float] = {}
        self.inbound: Callable[[str], Iterable[RpcConnection]] = lambda _: ()
        """Gives the connections that a peer has made to this node."""
        self._booked_s: dict[str, float] = {}
        """Until when each peer's link is taken by the late reports that have been let in."""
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
        bulk: bool = False,
    ) -> Any:
        """`bulk` is for a request that does not show it by itself."""
        bulk = bulk or is_bulk(request, self._first_live())
        urgent = not bulk and isinstance(request, _LARGE) and self.is_narrow(peer)
        call = partial(self._call, _Lane(peer, bulk or urgent), cell, request, timeout_s, cancellable, urgent)
        if type(request) is Commit:
            # It must follow its block, but not the blocks behind that: until it comes, the replicas differ.
            if accepted := self._accepting.get(_Slot(peer, cell, request.window, request.serial)):
                await accepted.wait()
        elif type(request) is Accept and (bulk or urgent):
            slot = _Slot(peer, cell, request.value.window, request.value.serial)
            accepted = self._accepting[slot] = asyncio.Event()
            try:
                return await call()
            finally:
                accepted.set()
                if self._accepting.get(slot) is accepted:
                    del self._accepting[slot]
        return await call()

    async def _call(
        self, lane: _Lane, cell: str, request: AnyRequest, timeout_s: float, cancellable: bool, urgent: bool
    ) -> Any:
        sent_s, peer = monotonic_s(), lane.peer
        if (connection := self._open(lane)) is None:
            try:
                async with asyncio.timeout(timeout_s):
                    connection = await outcome(self._begin_dial(lane))
            except TimeoutError:
                raise Unavailable(f"cannot reach {peer}") from None
        doubt = None
        if type(request) is Accept and not lane.bulk:
            doubt = asyncio.get_running_loop().call_later(SLOW_BLOCK_S, self._probe, peer, connection)
        try:
            self._pace(lane, connection)
            reply = await connection.call(self._addressed(cell, request), timeout_s, cancellable, urgent)
        except Unavailable:
            # After a partition, TCP's backoff would keep the old connection idle for minutes.
            if connection.heard_s < sent_s and monotonic_s() - connection.heard_s > CONNECT_S:
                connection.close()
            raise
        finally:
            if doubt:
                doubt.cancel()
        if type(request) is Hello and not self._open(_Lane(peer, True)):
            self._begin_dial(
                _Lane(peer, True)
            )  # It is first needed after a break, when handshakes are slowest.
        elif type(request) is Hello:
            self._probe_again(peer)
        return reply

    def ask_now(self, peer: str, request: AnyRequest) -> "asyncio.Future[Any] | None":
        """Sends a request at once, if the peer has answered lately. Otherwise it returns None: use `call`."""
        if self.hears(peer) and (connection := self._open(_Lane(peer))):
            return connection.ask_now(self._addressed(SITE, request))
        return None

    def book_backlog(self, peers: Iterable[str], size: int) -> float:
        """Makes room for late reports of so many bytes, or else returns how long they should wait.

        One peer's copy is enough, so it goes by the link that would be done first.
        """
        now_s, ends_s = monotonic_s(), dict[str, tuple[float, float]]()
        for peer in filter(self.hears, peers):
            if (pacer := self.pacer(peer)) is None:
                return 0.0
            rate = pacer.expected_bytes_per_s()
            free_s = max(self._booked_s.get(peer, 0.0), now_s + pacer.queued_bytes / rate)
            ends_s[peer] = free_s, free_s + size / rate
        if (wait_s := min((free_s for free_s, _ in ends_s.values()), default=now_s) - now_s) > BACKLOG_S:
            return min(wait_s, CONNECT_S)
        self._booked_s |= {peer: min(end_s, now_s + CONNECT_S) for peer, (_, end_s) in ends_s.items()}
        return 0.0

    def connection(self, peer: str) -> RpcConnection | None:
        """The last one that was made for all but bulk."""
        return self._connections.get(_Lane(peer))

    def bulk_connection(self, peer: str) -> RpcConnection | None:
        """None unless it is open."""
        bulk = self._connections.get(_Lane(peer, True))
        return bulk if bulk and not bulk.closed.is_set() else None

    def pacer(self, peer: str) -> Pacer | None:
        """That of the bulk connection, while it is open and paced."""
        return bulk.pacer if (bulk := self.bulk_connection(peer)) else None

    def is_narrow(self, peer: str) -> bool:
        """By the last transfer that showed it, either way. That needs a paced connection of this node's."""
        if not ((ours := self.bulk_connection(peer)) and ours.pacer):
            return False
        connections = ours, *self.inbound(peer)
        narrow_s, wide_s = (
            max(each.narrow_s for each in connections),
            max(each.wide_s for each in connections),
        )
        return narrow_s > min(wide_s, monotonic_s() - NARROW_S)

    def narrow_peers(self) -> list[str]:
        return [lane.peer for lane in self._connections if lane.bulk and self.is_narrow(lane.peer)]

    def _probe(self, peer: str, quick: RpcConnection) -> None:
        """Finds out whether the link is what holds up a block."""
        if not (bulk := self.bulk_connection(peer)):
            return
        if quick.has_overflowed():
            bulk.judge(is_narrow=True)
        elif monotonic_s() > self._probed_s.get(peer, -math.inf) + PROBE_S:
            self._probed_s[peer] = monotonic_s()
            bulk.probe()

    def _probe_again(self, peer: str) -> None:
        """A narrow link that carries no blocks would otherwise stay so for ever."""
        bulk, since_s = self.bulk_connection(peer), monotonic_s() - PROBE_AGAIN_S
        if (
            bulk
            and max(bulk.narrow_s, self._probed_s.get(peer, -math.inf)) < since_s
            and self.is_narrow(peer)
        ):
            self._probed_s[peer] = monotonic_s()
            bulk.probe()

    def _pace(self, lane: _Lane, connection: RpcConnection) -> None:
        if lane.bulk and self._site.level >= PACED_LEVEL:
            connection.pace()

    def _open(self, lane: _Lane) -> RpcConnection | None:
        connection = self._connections.get(lane)
        if connection is None or connection.closed.is_set():
            return None
        if self._access.peer(self._certificates[lane]) is None:
            connection.close()
            return None
        return connection

    def _addressed(self, cell: str, request: AnyRequest) -> ToCell:
        return ToCell(cell, request, len(self._site.plans), self._site.newest.number, self._edit_in_use())

    def hears(self, peer: str) -> bool:
        """Whether the peer has answered lately."""
        connection = self._connections.get(_Lane(peer))
        return (
            connection is not None
            and not connection.closed.is_set()
            and monotonic_s() - connection.heard_s < QUIET_S
        )

    def hang_up(self, peer: str) -> None:
        for lane in _Lane(peer), _Lane(peer, True):
            if lane in self._connections:
                self._connections[lane].close()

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
                        lambda: RpcConnection(peer, _REPLIES, compresses=partial(may_compress, self._site)),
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

    def _begin_dial(self, lane: _Lane) -> asyncio.Task[RpcConnection]:
        if lane not in self._dialling:
            self._dialling[lane] = self._background.attempt(self._dial(lane))
        return self._dialling[lane]

    async def _dial(self, lane: _Lane) -> RpcConnection:
        node = self._address_of(peer := lane.peer)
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
            del self._dialling[lane]
            self.strangers = self.strangers | {peer} if stranger else self.strangers - {peer}
        bulk = self._connections.get(_Lane(peer, True))
        if bulk and monotonic_s() - bulk.heard_s > CONNECT_S:
            bulk.close()  # What ended the other connection may have ended this idle one, unseen.
        self._connections[lane], self._certificates[lane] = connection, certificate
        self._pace(lane, connection)
        return connection
