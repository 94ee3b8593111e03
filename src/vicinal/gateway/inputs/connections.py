"""Accepts devices' connections, but never so many that the disk and the uplink lack descriptors."""

import asyncio
import fcntl
import resource
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass

from vicinal.aio import Background, monotonic_s

CONNECTIONS_MAX = 4096
"""Two for each sensor of the largest gateway."""
SPARE_FILES = 128
SELECTABLE_FILES = 1024
"""The MQTT library calls `select`, which takes only descriptors below this."""
IDLE_S_MIN = 1.0
"""A caller has this long to send its request, however many others call."""
PAUSE_S = 0.05
ACCEPTS_AT_ONCE = 64


@dataclass(slots=True)
class Connection:
    socket: socket.socket
    used_s: float
    has_token: bool = False
    is_busy: bool = False


class Connections:
    """At the limit it closes the idlest, and first those that have never shown a token."""

    def __init__(self, most: int = CONNECTIONS_MAX, spares_select: bool = True) -> None:
        files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._lowest = SELECTABLE_FILES if spares_select and files >= 2 * SELECTABLE_FILES else 0
        if spares_select:
            files = files - self._lowest if self._lowest else min(files, SELECTABLE_FILES)
        self._limit = min(most, max(files - SPARE_FILES, files // 2))
        self._open: dict[int, Connection] = {}
        """By descriptor. Some may have been closed since."""

    def of(self, transport: asyncio.BaseTransport) -> Connection:
        """For a server that marks its connections itself. Call it as one is made."""
        return self._open[transport.get_extra_info("socket").fileno()]

    @contextmanager
    def serving(self, transport: asyncio.BaseTransport | None) -> Iterator[None]:
        """Spares the connection of a request that has been read whole, and has shown a token."""
        plain = transport.get_extra_info("socket") if transport else None
        if connection := self._open.get(plain.fileno()) if plain else None:
            connection.has_token = connection.is_busy = True
        try:
            yield
        finally:
            if connection:
                connection.is_busy, connection.used_s = False, monotonic_s()

    async def accept(
        self, listener: socket.socket, protocol: Callable[[], asyncio.Protocol], tls: ssl.SSLContext | None
    ) -> None:
        loop = asyncio.get_running_loop()

        async def begin(accepted: socket.socket) -> None:
            try:
                await loop.connect_accepted_socket(protocol, accepted, ssl=tls)
            except OSError:
                accepted.close()

        async with Background() as handshakes:
            while True:
                try:
                    handshakes.attempt(begin(self._listed((await loop.sock_accept(listener))[0])))
                    for _ in range(min(ACCEPTS_AT_ONCE, self._limit - len(self._open))):
                        handshakes.attempt(begin(self._listed(listener.accept()[0])))
                except BlockingIOError:
                    pass
                except OSError:
                    await asyncio.sleep(PAUSE_S)
                await asyncio.sleep(0)
                while len(self._open) >= self._limit and not self._make_room():
                    await asyncio.sleep(PAUSE_S)

    def _listed(self, accepted: socket.socket) -> socket.socket:
        if accepted.fileno() < self._lowest:
            with accepted as low:
                accepted = socket.socket(fileno=fcntl.fcntl(low, fcntl.F_DUPFD_CLOEXEC, self._lowest))
        accepted.setblocking(False)
        self._open[accepted.fileno()] = Connection(accepted, monotonic_s())
        return accepted

    def _make_room(self) -> bool:
        """Returns whether there is some. A connection that it hangs up takes a moment to close."""
        self._open = {number: each for number, each in self._open.items() if each.socket.fileno() == number}
        if len(self._open) < self._limit:
            return True
        latest_s = monotonic_s() - IDLE_S_MIN
        idle = [each for each in self._open.values() if not each.is_busy and each.used_s <= latest_s]
        for each in sorted(idle, key=lambda each: (each.has_token, each.used_s))[: 1 + self._limit // 16]:
            with suppress(OSError):
                each.socket.shutdown(socket.SHUT_RDWR)
        return False


def listeners(host: str, port: int, stack: ExitStack) -> list[socket.socket]:
    """One for each of the host's addresses. Raises `OSError`."""
    found = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    sockets = [
        stack.enter_context(socket.create_server(address, family=family, backlog=CONNECTIONS_MAX))
        for family, address in dict.fromkeys((each[0], each[4]) for each in found)
    ]
    for each in sockets:
        each.setblocking(False)
    return sockets
