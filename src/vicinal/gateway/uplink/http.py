"""One HTTPS request to a replica, over a connection that is kept for the next.

It uses a bare HTTP parser, as a full client would add a sixth to a gateway's memory.
"""

import asyncio
import random
import socket
import ssl
import struct
import time
from collections.abc import Container
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import cast

import httptools
import msgspec

from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import CONTENT_TYPE, Batch, Receipt, decode_report
from vicinal.gateway.uplink.datagrams import Datagrams
from vicinal.gateway.uplink.dial_pace import DialPace
from vicinal.gateway.uplink.receipts import REVOKED, read_receipt, trouble
from vicinal.gateway.uplink.trust import Trust
from vicinal.site.auth.tls import CURVES, serial_of, trusting
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.settings import authority

LIVE_S = 12.0
"""For this long after its window's close a report can still meet the deadline, and so is urgent."""
KEEP_ALIVE_S = 290.0
IDLE_MAX = 2
"""Connections kept to each replica: one for live reports and one for the backlog."""
SURPLUS_S = 30.0
"""A connection that a quick failover does not need is closed when it has been idle for this long."""
REQUEST_S_MAX = 10.0
"""An answer that keeps coming has longer, and so has a late report, by its size."""
LARGE_BYTES = 8 << 10
SLOW_BYTES_PER_S = 100_000, 250
"""The rate that a late report is first allowed, and the least after its requests have timed out."""
CONNECT_S_MAX = 5.0
HANDSHAKE_S_MAX = 20.0
HANDSHAKE_PATIENCE = 4.0
"""How much longer a healthy node may take over all its gateways' handshakes than over their reports."""
QUEUE_WAIT_S = 0.1
"""When another request takes the new connection, wait this long for it before opening one more."""
ANSWER_BYTES_MAX = 4 << 20


@lru_cache(maxsize=4)
def tls_context(ca_pem: str, curve: str = CURVES[0]) -> ssl.SSLContext:
    """Trusts only the site's own authority. Shared by the gateways of one process."""
    return trusting(ca_pem, curve)


class _Connection(asyncio.Protocol):
    def __init__(self) -> None:
        self.reusable, self.used_s = False, 0.0
        self.new = True
        """Until its first answer."""
        self.serial = ""
        """Of the node's certificate."""
        self._transport: asyncio.Transport | None = None
        self._parser: httptools.HttpResponseParser | None = None
        self._answer: asyncio.Future[tuple[int, bytes]] | None = None
        self._timeout: asyncio.Timeout | None = None
        self._body, self._received = b"", 0

    async def exchange(self, request: bytes, allowed_s: float) -> tuple[int, bytes]:
        """Returns the status and the body. Raises `OSError`."""
        if self._transport is None or self._transport.is_closing():
            self.abort()
            raise ConnectionError("the connection was closed")
        self.reusable, self._body, self._received = False, b"", 0
        self._parser = httptools.HttpResponseParser(self)
        self._answer = asyncio.get_running_loop().create_future()
        self._transport.write(request)
        try:
            async with asyncio.timeout(allowed_s) as self._timeout:
                return await self._answer
        except TimeoutError:
            if plain := self._transport.get_extra_info("socket"):
                # Without a reset the kernel would still send the request: ahead of the next try, and stale.
                with suppress(OSError):
                    plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            raise
        finally:
            self._timeout = None

    def abort(self) -> None:
        self.reusable = False
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.reusable, self.used_s = True, time.monotonic()

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(str(exc or "the connection was closed"))

    def data_received(self, data: bytes) -> None:
        self._received += len(data)
        if self._parser is None or self._received > ANSWER_BYTES_MAX:
            self._fail("the answer is too long")
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self._fail(f"the answer is not HTTP: {error}")
        if self._parser and self._timeout and not self._timeout.expired():
            self._timeout.reschedule(asyncio.get_running_loop().time() + REQUEST_S_MAX)

    def on_body(self, body: bytes) -> None:
        self._body += body

    def on_message_complete(self) -> None:
        parser, self._parser = self._parser, None
        if parser and self._answer and not self._answer.done():
            self.reusable, self.used_s = parser.should_keep_alive(), time.monotonic()
            self.new = False
            self._answer.set_result((parser.get_status_code(), self._body))

    def _fail(self, reason: str) -> None:
        self._parser = None
        self.abort()
        if self._answer and not self._answer.done():
            self._answer.set_exception(ConnectionError(reason))


class Link:
    """Replicas are numbered as in the gateway's file.

    Only one handshake with a replica is under way at a time, and it outlives the request that began it.
    Otherwise a node that thousands call at once spends itself on callers who have already given up.
    """

    def __init__(self, file: GatewayFile, data_dir: Path | None = None) -> None:
        self._trust = Trust(file, data_dir)
        self.replicas = len(file.links)
        self.datagrams = Datagrams(file, self._trust, data_dir)
        self._file = file
        tls_context(file.ca_pem)  # Raises if the certificate is damaged.
        self._curves = [0 for _ in file.links]
        """For each replica, the place in `CURVES` of the one to offer. It moves on when TLS fails."""
        self._idle: list[list[_Connection]] = [[] for _ in file.links]
        self._dialling: dict[int, asyncio.Task[str]] = {}
        self._dialled_s: dict[int, float] = {}
        self._pace = DialPace(random.SystemRandom().random)
        self._requests: dict[_Connection, tuple[int, float]] = {}
        """Those that are under way: to which replica, and since when."""
        self._shaking: set[int] = set()
        """The replicas that have accepted a connection, and owe their part of the handshake."""
        self._sparing_until_s = 0.0
        self._bytes_per_s: float = SLOW_BYTES_PER_S[0]
        self._closed = False

    async def connect(self, replica: int, patience_s: float = 0.0) -> None:
        """Returns when `post` can be called, at once. Raises `Unavailable`.

        `patience_s` is how long a healthy node may keep a request in its queue.
        """
        deadline_s = time.monotonic() + REQUEST_S_MAX
        while not self._has_idle(replica):
            if self._closed or time.monotonic() >= deadline_s:
                raise self._unavailable(replica, "")
            if self._is_queueing(replica, patience_s):
                await asyncio.sleep(QUEUE_WAIT_S)
                continue
            dial = self._dialling.get(replica)
            if dial is None or dial.done():
                if self.sparing or not self._pace.allows(replica, time.monotonic()):
                    raise self._unavailable(replica, "not called yet, as the nodes seem crowded with callers")
                self._dialled_s[replica] = time.monotonic()
                dial = self._dialling[replica] = asyncio.create_task(self._paced_dial(replica, patience_s))
            await asyncio.wait([dial], timeout=deadline_s - time.monotonic())
            if dial.done() and not dial.cancelled() and dial.result():
                raise self._unavailable(replica, dial.result())
            if not self._has_idle(replica):
                await asyncio.sleep(QUEUE_WAIT_S)

    async def post(self, replica: int, batch: Batch) -> Receipt:
        """Sends a batch to one replica. Raises `Unavailable` unless that answers with a receipt for it."""
        link, connection = self._file.links[replica], self._idle[replica].pop()
        batch = msgspec.structs.replace(
            batch,
            revoked=self._trust.digest,
            token=self._file.token if self.datagrams.wants_secret(replica) else "",
            fell_back=self.datagrams.is_blocked(replica),
        )
        body = msgspec.msgpack.encode(batch)
        head = (
            f"POST /v1/reports HTTP/1.1\r\nHost: {authority(link.host, link.port)}\r\n"
            f"Authorization: Bearer {self._file.token}\r\n"
            f"Content-Type: {CONTENT_TYPE}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        self._requests[connection] = replica, time.monotonic()
        try:
            status, answer = await self._exchange(connection, head.encode() + body, batch)
        except OSError as error:
            raise self._unavailable(replica, str(error)) from None
        finally:
            del self._requests[connection]
            self._keep(replica, connection)
        receipt = read_receipt(link, batch, status, answer)
        self._trust.hear(receipt)
        self.datagrams.hear_https(replica, receipt, connection.serial, asked=bool(batch.token))
        if connection.serial in self._trust.revoked:
            connection.abort()
            raise self._unavailable(replica, REVOKED)
        return receipt

    async def _exchange(self, connection: _Connection, request: bytes, batch: Batch) -> tuple[int, bytes]:
        """A batch that times out can be halved, but one report cannot, so that gets more time at each try.

        Its progress would be no guide, as a modem or a proxy may take all of it at once.
        """
        if len(batch.reports) != 1 or not self._is_late(batch):
            return await connection.exchange(request, REQUEST_S_MAX)
        began_s, bytes_per_s, (most, least) = time.monotonic(), self._bytes_per_s, SLOW_BYTES_PER_S
        try:
            answer = await connection.exchange(request, REQUEST_S_MAX + len(request) / bytes_per_s)
        except TimeoutError:
            self._bytes_per_s = max(bytes_per_s / 4, least)
            raise
        shown = len(request) / (2 * (time.monotonic() - began_s) + 0.01)
        # A small report's time is mostly the round trip, so it shows no rate.
        self._bytes_per_s = min(max(shown if len(request) >= LARGE_BYTES else 2 * bytes_per_s, least), most)
        return answer

    def _is_late(self, batch: Batch) -> bool:
        """A live report goes to several replicas at once, and those requests must not hog the link."""
        close_s = self._file.timing.close_s(decode_report(batch.reports[0]).window)
        return batch.sent_s - close_s >= LIVE_S

    @property
    def sparing(self) -> bool:
        return time.monotonic() < self._sparing_until_s and (
            self.datagrams.any_open() or self._is_connected()
        )

    def spare(self, for_s: float) -> None:
        """Leaves the nodes' handshakes to gateways that have no connection, as long as this one has any.

        A dial that a node has accepted goes on, since most of its cost in packets is spent.
        """
        self._sparing_until_s = time.monotonic() + for_s
        self._pace.draw_again()
        for replica, dial in self._dialling.items():
            if self._closed or replica not in self._shaking:
                dial.cancel()

    def is_open(self, replica: int) -> bool:
        """Whether it has a connection to the replica that no request is using."""
        return self._has_idle(replica)

    def may_probe(self, replica: int, patience_s: float) -> bool:
        """Whether it has a connection to the replica, or it is time to open one."""
        now_s, pace = time.monotonic(), self._pace
        return self._has_idle(replica) or (
            pace.allows(replica, now_s)
            and (not self._is_connected() or pace.allows_standby(now_s, patience_s))
        )

    def unused(self) -> set[int]:
        """The replicas whose connection came too late for its request. They close it unless it is used."""
        return {each for each in range(self.replicas) if self._has_idle(each) and self._idle[each][-1].new}

    def stop_sparing(self) -> None:
        """For when the connection that it has does not get a live report through."""
        self._sparing_until_s = 0.0

    def close(self) -> None:
        """Requests that are under way may finish."""
        self._closed = True
        self.spare(0.0)
        self.datagrams.close()
        self.hang_up()

    def hang_up(self) -> None:
        """Closes the connections that no request is using."""
        self.datagrams.hang_up()
        for idle in self._idle:
            while idle:
                idle.pop().abort()

    def trim(self, wanted: Container[int]) -> None:
        """Closes the connections that have long been idle, but for one to each of the `wanted` replicas."""
        for replica, idle in enumerate(self._idle):
            while len(idle) > (replica in wanted) and time.monotonic() - idle[0].used_s > SURPLUS_S:
                idle.pop(0).abort()

    def _is_queueing(self, replica: int, patience_s: float) -> bool:
        """Whether it already waits in a node's queue, which a new connection would only make longer.

        Another replica's queue counts only for a dial and the request after it. When all gateways connect at
        once, no node is quicker than another.
        """
        now_s = time.monotonic()
        for to, dial in self._dialling.items():
            limit_s = patience_s * (HANDSHAKE_PATIENCE if to in self._shaking else not dial.done())
            if to != replica and now_s - self._dialled_s[to] < limit_s:
                return True
        return any(
            now_s - began_s < (patience_s if to == replica else patience_s / 2 if connection.new else 0.0)
            for connection, (to, began_s) in self._requests.items()
        )

    def _is_connected(self) -> bool:
        return bool(self._requests) or any(map(self._has_idle, range(self.replicas)))

    def _has_idle(self, replica: int) -> bool:
        idle = self._idle[replica]
        while idle and not (idle[-1].reusable and time.monotonic() - idle[-1].used_s < KEEP_ALIVE_S):
            idle.pop().abort()
        return bool(idle)

    def _keep(self, replica: int, connection: _Connection) -> None:
        if connection.reusable and len(self._idle[replica]) < IDLE_MAX and not self._closed:
            self._idle[replica].append(connection)
        else:
            connection.abort()

    async def _paced_dial(self, replica: int, patience_s: float) -> str:
        if failure := await self._dial(replica):
            took_s = (now_s := time.monotonic()) - self._dialled_s[replica]
            self._pace.failed(replica, now_s, took_s, patience_s, cut_off=not self._is_connected())
        else:
            self._pace.connected(replica)
        return failure

    async def _dial(self, replica: int) -> str:
        """Returns what went wrong, or nothing."""
        link, loop = self._file.links[replica], asyncio.get_running_loop()
        connection, context = _Connection(), tls_context(self._file.ca_pem, CURVES[self._curves[replica]])
        try:
            async with asyncio.timeout(CONNECT_S_MAX):
                plain, _ = await loop.create_connection(asyncio.Protocol, link.host, link.port)
            if plain.is_closing():
                return "the connection was closed"
            self._shaking.add(replica)
            secure = await loop.start_tls(
                plain, connection, context, server_hostname=link.name, ssl_handshake_timeout=HANDSHAKE_S_MAX
            )
        except (OSError, UnicodeError) as error:
            if type(error) is ssl.SSLError:
                self._curves[replica] = (self._curves[replica] + 1) % len(CURVES)
            self._shaking.discard(replica)
            return str(error) or "no connection in time"
        # The request that waits for it needs a few turns of the event loop to begin.
        loop.call_later(QUEUE_WAIT_S, self._shaking.discard, replica)
        if secure is None or secure.is_closing():
            return "the connection was closed"
        connection.connection_made(secure)
        connection.serial = serial_of(secure.get_extra_info("peercert"))
        if connection.serial in self._trust.revoked:
            connection.abort()
            return REVOKED
        self._keep(replica, connection)
        return ""

    def _unavailable(self, replica: int, reason: str) -> Unavailable:
        return Unavailable(trouble(self._file.links[replica], reason))
