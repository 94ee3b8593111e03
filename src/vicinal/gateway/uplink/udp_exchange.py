"""One confirmable request at a time to one node, sent again until it is answered."""

import asyncio
import math
import socket
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

from vicinal.core.reports import coap
from vicinal.gateway.uplink.oscore_client import Answer, OscoreClient
from vicinal.site.gateway_file import Link

EXCHANGE_S_MAX = 10.0
LOOPBACK = "127.0.0.1"


class Resending(NamedTuple):
    gaps_s: Iterator[float]
    """The pauses between a request's sendings."""
    allowed: Callable[[], bool]
    """Asked before each copy."""


class Exchanger:
    loopback_source = ""
    """The address from which to call this machine. The bench sets it, as one has too few ports."""

    def __init__(self, link: Link, secret: bytes, sender: bytes) -> None:
        self._link, self._client = link, OscoreClient(secret, sender)
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None
        self._address = 0
        """Which of the host's addresses to call. It moves on after a failure."""
        self._outcome: asyncio.Future[Answer | OSError] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self.echo_s = -math.inf
        """When it got the Echo that its next request returns."""

    async def ask(self, body: bytes, resending: Resending, block: bytes = b"") -> Answer:
        """Raises `OSError`."""
        until_s = time.monotonic() + EXCHANGE_S_MAX
        try:
            udp = self._socket or await self._open()
            self._outcome = self._loop.create_future()
            self._send(udp, self._client.request(body, block), resending, until_s)
            if isinstance(outcome := await self._outcome, OSError):
                raise outcome
        except OSError:
            self._address += 1
            self.hang_up()
            raise
        finally:
            self._outcome = None
            if self._timer:
                self._timer.cancel()
        return outcome

    def hang_up(self) -> None:
        """The security context outlasts its socket."""
        if udp := self._socket:
            self._socket = None
            self._loop.remove_reader(udp.fileno())
            udp.close()
        self._end(ConnectionError("the socket was closed"))

    async def _open(self) -> socket.socket:
        host, port, kind = self._link.host, self._link.port, socket.SOCK_DGRAM
        try:  # A literal address need not wait for a thread.
            addresses = socket.getaddrinfo(host, port, type=kind, flags=socket.AI_NUMERICHOST)
        except socket.gaierror:
            addresses = await asyncio.wait_for(self._loop.getaddrinfo(host, port, type=kind), EXCHANGE_S_MAX)
        except UnicodeError as error:
            raise OSError(error) from None
        family, *_, address = addresses[self._address % len(addresses)]
        self._socket = udp = socket.socket(family, kind)
        udp.setblocking(False)
        self._loop.add_reader(udp.fileno(), self._read, udp)
        if self.loopback_source and address[0] == LOOPBACK:
            udp.bind((self.loopback_source, 0))
        udp.connect(address)
        return udp

    def _send(self, udp: socket.socket, request: bytes, resending: Resending, until_s: float) -> None:
        try:
            udp.send(request)
        except BlockingIOError:
            pass
        except OSError as error:
            self._end(error)
            return
        self._wait(udp, request, resending, until_s)

    def _wait(self, udp: socket.socket, request: bytes, resending: Resending, until_s: float) -> None:
        gap_s = min(next(resending.gaps_s), until_s - time.monotonic())
        self._timer = self._loop.call_later(gap_s, self._send_again, udp, request, resending, until_s)

    def _send_again(self, udp: socket.socket, request: bytes, resending: Resending, until_s: float) -> None:
        if udp is self._socket:
            self._read(udp)  # In a process that was held up, timers come before waiting answers.
        if until_s - time.monotonic() < 0.002:
            self._end(TimeoutError())
        if self._outcome and not self._outcome.done():
            (self._send if resending.allowed() else self._wait)(udp, request, resending, until_s)

    def _read(self, udp: socket.socket) -> None:
        try:
            data = udp.recv(coap.BYTES_MAX)
        except BlockingIOError:
            return
        except OSError as error:
            self._end(error)
            return
        if self._outcome and (answer := self._client.hear(data)):
            self.echo_s = time.monotonic() if answer.protected else self.echo_s
            self._end(answer)

    def _end(self, outcome: Answer | OSError) -> None:
        if self._outcome and not self._outcome.done():
            self._outcome.set_result(outcome)
