"""The link port's UDP sockets, which have room for a close's burst and answer from the address called."""

import asyncio
import selectors
import socket
import sys
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any, cast

from vicinal import native
from vicinal.core.reports import coap

BUFFERS_BYTES, SOCKETS_MAX = 32 << 20, 48
"""The kernel caps one socket's buffer, often at 180 reports, and spreads senders over several sockets."""
READS_MAX = 1024
"""From one socket at a time, so that a flood cannot hold the event loop."""
_IP_PKTINFO = getattr(socket, "IP_PKTINFO", 8 if sys.platform == "linux" else -1)
_ANY_ADDRESS = "0.0.0.0", "::"
_ANCILLARY_BYTES = 64

_Source = tuple[socket.socket, Any, list[tuple[int, int, bytes]] | None]
"""The socket that a datagram came to, its sender, and which of several addresses it was sent to."""
Source = _Source | bytes
"""The C extension gives the same as bytes."""


class UdpPort:
    batches = sys.platform == "linux"
    """Whether one system call can carry many datagrams, given the C extension."""

    def __init__(self, host: str, port: int) -> None:
        """Raises `OSError`."""
        self._compiled = native.compiled if self.batches else None
        self._unsent: list[tuple[bytes, Source]] = []
        self._sending: asyncio.Handle | None = None
        self._closed = False
        with ExitStack() as stack:
            self._selector = stack.enter_context(selectors.DefaultSelector())
            for family, *_, address in set(socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)):
                sockets = [first := stack.enter_context(_bound(family, address))]
                wanted = -(-BUFFERS_BYTES // first.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF))
                with suppress(OSError):  # One is enough to work.
                    while sys.platform == "linux" and len(sockets) < min(wanted, SOCKETS_MAX):
                        first.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
                        sockets.append(stack.enter_context(_bound(family, address, shared=True)))
                for each in sockets:
                    self._selector.register(
                        each, selectors.EVENT_READ, (address[0] in _ANY_ADDRESS, first.fileno())
                    )
            self._stack = stack.pop_all()

    def close(self) -> None:
        self._flush()
        self._closed = True
        self._stack.close()

    def fileno(self) -> int:
        """It is readable while any datagram waits."""
        return self._selector.fileno()

    def read(self) -> list[tuple[bytes, Source]]:
        read: list[tuple[bytes, Source]] = []
        for key, _ in self._selector.select(0):
            has_many_addresses, group = key.data
            if self._compiled:
                read += self._compiled.read_datagrams(key.fd, group, coap.BYTES_MAX + 1, READS_MAX)
            else:
                read += _read(cast(socket.socket, key.fileobj), has_many_addresses)
        return read

    def send(self, data: bytes, source: Source) -> None:
        """The answers of one turn of the event loop leave together. One that cannot is as good as lost."""
        if not isinstance(source, bytes):
            _send(data, source)
        elif not self._closed:  # A closed socket's number may have gone to another.
            self._unsent.append((data, source))
            self._sending = self._sending or asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        unsent, self._unsent, self._sending = tuple(self._unsent), [], None
        if self._compiled:
            self._compiled.send_datagrams(unsent)


def _read(udp: socket.socket, has_many_addresses: bool) -> Iterator[tuple[bytes, _Source]]:
    with suppress(OSError):
        for _ in range(READS_MAX):
            if has_many_addresses:
                data, called, _, sender = udp.recvmsg(coap.BYTES_MAX + 1, _ANCILLARY_BYTES)
                yield data, (udp, sender, called)
            else:
                data, sender = udp.recvfrom(coap.BYTES_MAX + 1)
                yield data, (udp, sender, None)


def _send(data: bytes, source: _Source) -> None:
    udp, address, called = source
    try:
        if called is None:
            udp.sendto(data, address)
        elif udp.family == socket.AF_INET6:
            udp.sendmsg([data], called, 0, address)
        else:  # With no interface named, the routing table chooses it.
            anywhere = [(level, kind, bytes(4) + info[4:]) for level, kind, info in called]
            udp.sendmsg([data], anywhere, 0, address)
    except OSError:
        pass


def _bound(family: socket.AddressFamily, address: tuple[Any, ...], shared: bool = False) -> socket.socket:
    with ExitStack() as stack:
        udp = stack.enter_context(socket.socket(family, socket.SOCK_DGRAM))
        udp.setblocking(False)
        for buffer in socket.SO_RCVBUF, socket.SO_SNDBUF:
            with suppress(OSError):  # Linux gives what it allows, but others refuse.
                udp.setsockopt(socket.SOL_SOCKET, buffer, BUFFERS_BYTES)
        if shared:
            udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        if family == socket.AF_INET6:
            udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
            udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, address[0] in _ANY_ADDRESS)
        elif address[0] in _ANY_ADDRESS:
            udp.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        udp.bind(address)
        stack.pop_all()
        return udp
