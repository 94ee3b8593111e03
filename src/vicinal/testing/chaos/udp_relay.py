"""Carries datagrams to a loopback port and back, as a NAT does."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from vicinal.site.provisioning.port_allocation import LOOPBACK

MAPPINGS_MAX = 512
_BYTES_MAX = 1 << 16

Carry = Callable[[bool, int, Callable[[], None]], None]
"""Takes whether a datagram is an answer, its size, and what delivers it, to be called any number of times."""


class UdpRelay:
    def __init__(self, own_port: int, port: int, carry: Carry, rebinds: Callable[[], bool]) -> None:
        """Raises `OSError` if `own_port` is taken."""
        self._port, self._carry, self._rebinds = port, carry, rebinds
        self._loop = asyncio.get_running_loop()
        self._mappings: dict[Any, socket.socket] = {}
        """By sender, the least recently used first."""
        self._near = self._open(own_port, self._from_sender)

    def close(self) -> None:
        for udp in self._near, *self._mappings.values():
            self._shut(udp)

    def _open(self, port: int, read: Callable[..., None], *arguments: Any) -> socket.socket:
        udp = socket.socket(type=socket.SOCK_DGRAM)
        try:
            udp.bind((LOOPBACK, port))
        except OSError:
            udp.close()
            raise
        udp.setblocking(False)
        self._loop.add_reader(udp.fileno(), read, udp, *arguments)
        return udp

    def _shut(self, udp: socket.socket) -> None:
        self._loop.remove_reader(udp.fileno())
        udp.close()

    def _from_sender(self, near: socket.socket) -> None:
        with suppress(OSError):
            data, sender = near.recvfrom(_BYTES_MAX)
            self._carry(False, len(data), lambda: self._pass_on(data, sender))

    def _pass_on(self, data: bytes, sender: Any) -> None:
        if self._near.fileno() < 0:
            return
        if sender in self._mappings and self._rebinds():
            self._shut(self._mappings.pop(sender))
        far = self._mappings.pop(sender, None) or self._open(0, self._from_receiver, sender)
        self._mappings[sender] = far
        if len(self._mappings) > MAPPINGS_MAX:
            self._shut(self._mappings.pop(next(iter(self._mappings))))
        _send(far, data, (LOOPBACK, self._port))

    def _from_receiver(self, far: socket.socket, sender: Any) -> None:
        with suppress(OSError):
            data = far.recv(_BYTES_MAX)
            self._carry(True, len(data), lambda: _send(self._near, data, sender))


def _send(udp: socket.socket, data: bytes, address: Any) -> None:
    with suppress(OSError):
        udp.sendto(data, address)
