"""The link port's UDP sockets, which have room for a close's burst and answer from the address called."""

import asyncio
import selectors
import socket
import sys
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from time import monotonic
from typing import Any, cast

from vicinal import native
from vicinal.core.reports import coap

BUFFERS_BYTES, SOCKETS_MAX = 32 << 20, 48
"""The kernel caps one socket's buffer, often at 180 reports, and spreads senders over several sockets."""
READS_MAX = 1024
"""From one socket at a time, so that a flood cannot hold the event loop."""
BURST, SENDS_PER_S, SEND_AGAIN_S = 256, 40_000, 0.002
"""Answers are paced, since an interface queues only 500 or 1,000 packets, and drops the rest unseen."""
UNSENT_MAX = 10_000
"""More go at once, so that answers to a flood cannot hold up the rest."""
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
        self._allowed, self._allowed_s = float(BURST), monotonic()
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
        self._closed = True
        self._send_first(len(self._unsent))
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
        """Many answers leave together. One that cannot be sent is as good as lost."""
        if not isinstance(source, bytes):
            _send(data, source)
        elif not self._closed:  # A closed socket's number may have gone to another.
            self._unsent.append((data, source))
            self._sending = self._sending or asyncio.get_running_loop().call_soon(self._keep_sending)
            if len(self._unsent) % (BURST // 2) == 0:
                self.send_some()

    def send_some(self) -> None:
        """Sends what the pace allows. Call it often while holding up the event loop."""
        now_s = monotonic()
        allowed = min(self._allowed + (now_s - self._allowed_s) * SENDS_PER_S, BURST)
        count = min(int(allowed), len(self._unsent))
        self._allowed, self._allowed_s = allowed - count, now_s
        self._send_first(max(count, len(self._unsent) - UNSENT_MAX))

    def _keep_sending(self) -> None:
        self.send_some()
        loop = asyncio.get_running_loop()
        self._sending = loop.call_later(SEND_AGAIN_S, self._keep_sending) if self._unsent else None

    def _send_first(self, count: int) -> None:
        if count and self._compiled:
            self._compiled.send_datagrams(tuple(self._unsent[:count]))
            del self._unsent[:count]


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
