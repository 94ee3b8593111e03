"""Accepts connections no faster than the event loop can shake hands with them.

A TLS handshake costs twenty times as much as a refusal. So connections wait in a queue, and each
turn of the loop takes up only a few, which leaves time for those that are open. The newest go first, since
in a storm the oldest are those whose clients are about to give up. The rest are reset, unread.
"""

import asyncio
import errno
import socket
import ssl
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from itertools import islice

from vicinal.rpc.tls import TlsLayer

BACKLOG, STORM_BACKLOG = 512, 96
"""The kernel's queue is oldest first, so it is short, and in a storm shorter. Its overflow costs nothing."""
WAITING_MAX = 4096
WAIT_S = 5.0
"""Waiting costs nothing, so a burst that the node can get through is not refused."""
SHAKING_MAX = 1024
HANDSHAKE_S = 10.0
ACCEPTS_A_TURN = 64
HANDSHAKES_A_TURN, HANDSHAKES_A_TURN_MAX = 2, 10
HANDSHAKES_PER_S_MIN = 100
"""When turns are long, each takes up more, so that open connections cannot shut out new ones."""
PLAIN_PER_HANDSHAKE = 6
"""So many connections without TLS cost as much as one handshake."""
NO_FILES_PAUSE_S = 0.1
_ESTABLISHED = b"\x01"
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class Acceptor:
    """Listens from its creation until `close`. Raises `OSError` if it cannot."""

    def __init__(
        self,
        protocol: Callable[[], asyncio.Protocol],
        host: str,
        port: int,
        context: ssl.SSLContext | None,
        on_refusal: Callable[[], None],
        stall_s: float,
    ) -> None:
        """A connection whose client takes no data for `stall_s` is dropped, where the system can do that."""
        self._stall_s = stall_s
        self._on_refusal = on_refusal
        self._protocol = protocol
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[tuple[socket.socket, float]] = deque()
        self._shaking: dict[asyncio.Task[None], None] = {}
        """Oldest first."""
        self._turn: asyncio.Handle | None = None
        self._backlog = BACKLOG
        self._room = HANDSHAKES_A_TURN
        """How many the last turn could take up."""
        self._sockets: list[socket.socket] = []
        try:
            for family, *_, address in set(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)):
                self._sockets.append(socket.create_server(address, family=family, backlog=BACKLOG))
                self._listen(self._sockets[-1])
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        """Connections that have reached their protocol stay open."""
        for listening in self._sockets:
            self._loop.remove_reader(listening.fileno())
            listening.close()
        self._sockets = []
        while self._waiting:
            self._waiting.pop()[0].close()
        for task in self._shaking:
            task.cancel()

    def _listen(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            listening.setblocking(False)
            if hasattr(socket, "TCP_USER_TIMEOUT"):  # Only the kernel sees a stall behind its own buffer.
                listening.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(1000 * self._stall_s))
            self._loop.add_reader(listening.fileno(), self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        now_s = self._loop.time()
        # Once the queue is full, any more than can be served only push others out.
        for _ in range(min(max(WAITING_MAX - len(self._waiting), self._room + 1), ACCEPTS_A_TURN)):
            try:
                self._waiting.append((listening.accept()[0], now_s))
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM):
                    self._loop.remove_reader(listening.fileno())
                    self._loop.call_later(NO_FILES_PAUSE_S, self._listen, listening)
                break
        if self._turn is None:
            self._take_turn(now_s)

    def _take_turn(self, last_s: float) -> None:
        waiting, now_s = self._waiting, self._loop.time()
        while waiting and (len(waiting) > WAITING_MAX or waiting[0][1] < now_s - WAIT_S):
            self._refuse(waiting.popleft()[0])
        due = HANDSHAKES_A_TURN + int((now_s - last_s) * HANDSHAKES_PER_S_MIN)
        room = self._room = min(due, HANDSHAKES_A_TURN_MAX) * (1 if self._context else PLAIN_PER_HANDSHAKE)
        while waiting and room:
            client = waiting.pop()[0]
            if self._context and has_left(client):
                self._refuse(client)
                continue
            room -= 1
            for stalled in islice(self._shaking, max(len(self._shaking) + 1 - SHAKING_MAX, 0)):
                stalled.cancel()
            task = self._loop.create_task(self._shake_hands(client))
            self._shaking[task] = None
            task.add_done_callback(self._shaking.pop)
        if (backlog := STORM_BACKLOG if len(waiting) > WAITING_MAX // 2 else BACKLOG) != self._backlog:
            self._backlog = backlog
            for listening in self._sockets:
                listening.listen(backlog)
        self._turn = self._loop.call_soon(self._take_turn, now_s) if waiting else None

    async def _shake_hands(self, client: socket.socket) -> None:
        layer = self._context and TlsLayer(self._context, self._protocol)
        with suppress(OSError):
            transport, _ = await self._loop.connect_accepted_socket(
                (lambda: layer) if layer else self._protocol, client
            )
            if layer:
                timer = self._loop.call_later(HANDSHAKE_S, transport.abort)
                try:
                    await layer.shaken
                except asyncio.CancelledError:
                    transport.abort()
                    raise
                finally:
                    timer.cancel()

    def _refuse(self, client: socket.socket) -> None:
        self._on_refusal()
        with client, suppress(OSError):
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


def has_left(client: socket.socket) -> bool:
    """Whether the client has closed its side, and so cannot finish a handshake. Only Linux can tell."""
    return hasattr(socket, "TCP_INFO") and (
        client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _ESTABLISHED
    )
