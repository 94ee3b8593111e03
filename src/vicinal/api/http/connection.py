"""A reader's connection: it takes one request at a time, and enforces the limits on time and memory.

It finds only where a request ends. The commonest reads then take the fast path, and aiohttp parses and
answers the rest. A request whose end is not plain to see is the connection's last.
"""

import asyncio
import itertools
import math
import re
import socket
import time
from collections import OrderedDict
from contextlib import suppress
from typing import cast

from aiohttp import web
from aiohttp.abc import AbstractAccessLogger

from vicinal.api.http import admission, fastpath, turns
from vicinal.api.http.lane import Asked, Lane
from vicinal.api.http.poller import Poller
from vicinal.api.node import ReadNode
from vicinal.core.errors import InputError
from vicinal.rpc.tls import TlsLayer

SWEEP_S = 2.0
DRAIN_POLL_S = 0.02
WRITE_BYTES = 64 << 10
"""With this much unsent, a connection is stalled, and takes no further request.

The kernel holds no more unsent than this either, or a slow reader's progress would not show.
"""
READ_AHEAD_BYTES = 4 << 10
HALF_CLOSE_S = 0.5
"""A reader that stops sending this soon after its request may still be listening. A later one has gone."""
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
"""A Python that was built against old Linux headers, as conda-forge's is, lacks the name."""
_HEAD_END = re.compile(rb"\n\r?\n")
_FRAMING = re.compile(rb"\n(content-length|transfer-encoding|upgrade)\b([^\r\n]*)", re.IGNORECASE)
_LENGTH = re.compile(rb"content-length: *(\d{1,9}) *", re.IGNORECASE)


class Connections:
    """All those of one port."""

    def __init__(self, node: ReadNode, server: web.Server) -> None:
        self.node = node
        self.server = server
        self.private = node.site.settings.is_private_trial()
        self.lane = Lane(node)
        self.poller = Poller(node.reads.quorum)
        self.open: OrderedDict[Connection, None] = OrderedDict()
        """The one that was last heard from is at the end."""
        self.stalled: dict[Connection, float] = {}
        """Since when each has taken no data, the longest first."""
        self.buffered = 0
        """Bytes of requests that have yet to be taken up."""

    async def sweep(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_S)
            now_s = time.monotonic()
            for connection in list(self.stalled):
                connection.note_progress()
            for connection in [each for each in self.open if each.overdue(now_s)]:
                connection.hang_up()

    async def drain(self) -> None:
        """Closes each connection once it is answered. Subscribers are not waited for."""
        while True:
            for connection in list(self.open):
                connection.finish()
            if len(self.open) <= self.node.limits.subscribers.inside:
                return
            await asyncio.sleep(DRAIN_POLL_S)

    def close(self) -> None:
        for connection in list(self.open):
            connection.hang_up()
        self.poller.close()
        self.lane.close()

    def add(self, connection: "Connection") -> None:
        """Past the limit it closes the one that has been idle longest, or else the new one."""
        self.open[connection] = None
        if len(self.open) > admission.CONNECTIONS_MAX:
            oldest = itertools.islice(self.open, admission.SUBSCRIBERS_MAX + admission.WAITERS_MAX + 1)
            next((each for each in oldest if not each.busy), connection).hang_up()


class AnswerHook(AbstractAccessLogger):
    """Logs nothing. It is how aiohttp tells that it has sent the whole of an answer."""

    def log(self, request: web.BaseRequest, response: web.StreamResponse, time: float) -> None:
        if request.transport and isinstance(connection := request.transport.get_protocol(), Connection):
            asyncio.get_running_loop().call_soon(connection.answered)


class Connection(asyncio.Protocol):
    def __init__(self, port: Connections) -> None:
        self.busy = False
        """A request is being answered."""
        self.eager = False
        """That request came hard upon the last answer."""
        self._port = port
        self._aiohttp: web.RequestHandler | None = None
        self._buffer = b""
        self._body_left = 0
        self._polled: int | None = None
        """The socket's descriptor, while the `Poller` reads it in place of the transport."""
        self._unsent = 0
        """How much there was when the stall was dated."""
        self._last = self._ended = self._paused = False
        self._heard_s = self._began_s = time.monotonic()
        self._answered_s = -math.inf

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(WRITE_BYTES)
        with suppress(OSError):  # The reader has gone.
            transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, WRITE_BYTES)
        self._remote = str((transport.get_extra_info("peername") or ("",))[0])
        self._port.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._forget()
        if self._aiohttp:
            self._aiohttp.connection_lost(exc)

    def pause_writing(self) -> None:
        stalled = self._port.stalled
        stalled[self], self._unsent = time.monotonic(), self._transport.get_write_buffer_size()
        if self._aiohttp:
            self._aiohttp.pause_writing()
        if len(stalled) > admission.STALLED_MAX:
            next(iter(stalled)).hang_up()

    def resume_writing(self) -> None:
        self._port.stalled.pop(self, None)
        if self._aiohttp:
            self._aiohttp.resume_writing()
        asyncio.get_running_loop().call_soon(self._take_next)

    def data_received(self, data: bytes) -> None:
        port = self._port
        if self not in port.open:
            return
        port.open.move_to_end(self)
        self._heard_s = time.monotonic()
        if not self._buffer:
            self._began_s = self._heard_s
            if not (self.busy or self._body_left or self in port.stalled) and self._take_quickly(data):
                return
        self._keep(self._buffer + data)
        self._take_next()
        if len(self._buffer) > READ_AHEAD_BYTES:
            if port.buffered > admission.BUFFERED_BYTES_MAX:
                self.hang_up()
            elif self.busy or self in port.stalled:
                self._stop_polling()
                self._paused = True
                self._transport.pause_reading()

    def eof_received(self) -> bool:
        """Whether to stay open for writing."""
        self._ended = True
        self._take_next()
        return not self._body_left and time.monotonic() - self._heard_s < HALF_CLOSE_S

    def answered(self) -> None:
        self.busy, self._answered_s = False, time.monotonic()
        if self._last:
            self._transport.close()
        elif self._buffer or self._ended or self._paused:
            self._began_s = self._answered_s
            self._take_next()

    def note_progress(self) -> None:
        """Dates a stall anew if the reader has taken some of what waits."""
        if (unsent := self._transport.get_write_buffer_size()) < self._unsent:
            del self._port.stalled[self]
            self._port.stalled[self] = time.monotonic()
        self._unsent = unsent

    def overdue(self, now_s: float) -> bool:
        if now_s - self._port.stalled.get(self, now_s) > admission.STALL_S_MAX:
            return True
        if self._body_left and not self._last:
            return now_s - self._heard_s > admission.STALL_S_MAX
        if self._buffer:
            return not self.busy and now_s - self._began_s > admission.STALL_S_MAX
        return not self.busy and now_s - max(self._heard_s, self._answered_s) > admission.IDLE_S_MAX

    def finish(self) -> None:
        """Takes no further request."""
        self._last = True
        if not (self.busy or self._transport.is_closing()):
            self._stop_polling()
            self._transport.close()

    def hang_up(self) -> None:
        """Cancels whatever is being answered."""
        self._forget()
        self._transport.abort()

    def _start_polling(self) -> None:
        transport = self._transport
        transport.pause_reading()
        self._polled = descriptor = transport.get_extra_info("socket").fileno()
        first = transport if isinstance(transport, TlsLayer) else self
        self._port.poller.add(descriptor, first.data_received, self._resume_reading)

    def _stop_polling(self) -> None:
        if self._polled is not None:
            self._port.poller.remove(self._polled)
            self._polled = None

    def _resume_reading(self) -> None:
        self._stop_polling()
        self._paused = False
        if not self._transport.is_closing():
            self._transport.resume_reading()

    def _forget(self) -> None:
        self._stop_polling()
        self._port.open.pop(self, None)
        self._port.stalled.pop(self, None)
        self._keep(b"")

    def _keep(self, buffer: bytes) -> None:
        self._port.buffered += len(buffer) - len(self._buffer)
        self._buffer = buffer

    def _take_next(self) -> None:
        if self._body_left and self._buffer:
            self._pass_body()
        if self.busy or self._body_left or self in self._port.stalled or self._transport.is_closing():
            return
        buffer = self._buffer.lstrip(b"\r\n")
        if end := _HEAD_END.search(buffer, 0, admission.HEAD_BYTES_MAX):
            self._keep(buffer[end.end() :])
            self._take(buffer[: end.end()])
        elif len(buffer) >= admission.HEAD_BYTES_MAX:
            self._keep(b"")
            error = InputError(f"a request's URL and headers may take {admission.HEAD_BYTES_MAX >> 10} KiB")
            self.busy = self._last = True
            self._transport.write(fastpath.refusal(error)[1])
            self.answered()
        elif self._ended:
            self._transport.close()
        elif self._paused:
            self._resume_reading()

    def _take_quickly(self, data: bytes) -> bool:
        """Passes the data to the lane, if it is one whole request of the fast path."""
        if self._transport.is_closing() or not (read := fastpath.parse(data, self._port.private)):
            return False
        self._mark_busy()
        self._last = read.sender.last
        if self._polled is None and not (self._last or self._paused or self._ended):
            self._start_polling()
        self._port.lane.add(Asked(read, self._remote, self._began_s, self._send), self.eager)
        return True

    def _mark_busy(self) -> None:
        self.busy, self.eager = True, self._began_s - self._answered_s < turns.PAUSE_S

    def _take(self, head: bytes) -> None:
        if self._take_quickly(head):
            return
        self._mark_busy()
        if self._polled is not None:
            self._resume_reading()
        if framing := [b"".join(field) for field in _FRAMING.findall(head)]:
            length = _LENGTH.fullmatch(b"".join(framing))
            self._body_left = int(length[1]) if length else 2 * admission.BODY_BYTES_MAX
            self._last = not length
        if self._aiohttp is None:
            self._aiohttp = self._port.server()
            self._aiohttp.connection_made(self._transport)
        self._aiohttp.data_received(head)
        if self._body_left:
            self._resume_reading()
            self._pass_body()

    def _pass_body(self) -> None:
        body = self._buffer[: self._body_left]
        self._keep(self._buffer[len(body) :])
        self._body_left -= len(body)
        if self._aiohttp and body:
            self._aiohttp.data_received(body)

    def _send(self, answer: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(answer)
            self.answered()
