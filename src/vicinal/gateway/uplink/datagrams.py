"""One request to a replica as a datagram, and which replicas such requests are known to reach.

Reports take only a path that is *open*: its last datagram was answered. Any other is probed with empty
batches, for which no window waits.
"""

import asyncio
import math
import random
import socket
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from vicinal.aio import Signal
from vicinal.core import coap
from vicinal.core.errors import Unavailable
from vicinal.core.report import Batch, Receipt
from vicinal.gateway.uplink.receipts import REVOKED, read_receipt, trouble
from vicinal.gateway.uplink.secrets import Secret, keep_secrets, read_secrets
from vicinal.gateway.uplink.trust import Trust
from vicinal.site.auth.bearer import sender_id, token_proof
from vicinal.site.gateway_file import GatewayFile, Link

if TYPE_CHECKING:
    from vicinal.gateway.uplink.oscore_client import Answer, OscoreClient

ACK_TIMEOUT_S, ACK_RANDOM_FACTOR = 2.0, 1.5
"""RFC 7252, section 4.8."""
EXCHANGE_S_MAX = 10.0
PROBE_S_MIN, PROBE_S_MAX = 2.0, 240.0
_chance = random.SystemRandom().random


class Silent(Unavailable):
    """No answer came. Either the replica is down, or datagrams do not reach it."""


class Challenged(Exception):
    """The replica took nothing, but will take the next request."""


class UseHttps(Exception):
    """The batch or its receipt is too long, or the replica does not know the secret."""


class _Path:
    """To one replica."""

    def __init__(self, link: Link, sender: bytes, secret: Secret | None) -> None:
        self.link, self._sender, self.secret = link, sender, secret
        self.open = secret is not None
        self.ask_s = math.inf if secret else -math.inf
        """When to ask for a secret."""
        self.probe_s, self.strikes = -math.inf, 0
        """When to probe it, and how many probes in a row have failed although the replica seemed to be up."""
        self.began_s: float | None = None
        """Of the outstanding request."""
        self.answered_s = self.https_s = -math.inf
        """When the replica last answered a datagram, and a request over HTTPS."""
        self.freed = Signal()
        self._client: OscoreClient | None = None
        self._socket: socket.socket | None = None
        self._address = 0
        """Which of the host's addresses to call. It moves on after a silence."""
        self._answer: asyncio.Future[Answer | str] | None = None
        """Or else what went wrong."""

    def use(self, secret: Secret | None) -> None:
        self.hang_up()
        self.secret, self._client, self.open, self.probe_s, self.strikes = secret, None, False, -math.inf, 0

    async def exchange(self, body: bytes) -> "Answer":
        """Raises `Silent`."""
        self.began_s = time.monotonic()
        try:
            answer = await self._send_until_answered(body, self.began_s + EXCHANGE_S_MAX)
        except (OSError, UnicodeError) as error:
            answer = str(error)
        finally:
            self.began_s = self._answer = None
            self.freed.fire()
        if isinstance(answer, str):
            self.open, self._address = False, self._address + 1
            self.hang_up()
            raise Silent(trouble(self.link, answer))
        return answer

    def hang_up(self) -> None:
        if udp := self._socket:
            self._socket = None
            self._loop.remove_reader(udp.fileno())
            udp.close()
        self._end("the socket was closed")

    async def _send_until_answered(self, body: bytes, until_s: float) -> "Answer | str":
        from vicinal.gateway.uplink.oscore_client import OscoreClient  # Its cipher is large.

        assert self.secret
        self._client = self._client or OscoreClient(self.secret.value, self._sender)
        self._loop = loop = asyncio.get_running_loop()
        self._answer = answer = loop.create_future()
        request, wait_s = (
            self._client.request(body),
            ACK_TIMEOUT_S * (1 + (ACK_RANDOM_FACTOR - 1) * _chance()),
        )
        if not self._socket:
            await self._open_socket(answer)
        while self._socket and not answer.done() and (left_s := until_s - time.monotonic()) > 0:
            with suppress(BlockingIOError):
                self._socket.send(request)
            await asyncio.wait([answer], timeout=min(wait_s, left_s))
            wait_s *= 2
        return answer.result() if answer.done() else ""

    async def _open_socket(self, answer: "asyncio.Future[Answer | str]") -> None:
        host, port, kind = self.link.host, self.link.port, socket.SOCK_DGRAM
        try:  # A literal address need not wait for a thread.
            addresses = socket.getaddrinfo(host, port, type=kind, flags=socket.AI_NUMERICHOST)
        except socket.gaierror:
            addresses = await asyncio.wait_for(self._loop.getaddrinfo(host, port, type=kind), EXCHANGE_S_MAX)
        if not answer.done():
            family, *_, address = addresses[self._address % len(addresses)]
            self._socket = udp = socket.socket(family, kind)
            udp.setblocking(False)
            self._loop.add_reader(udp.fileno(), self._read, udp)
            udp.connect(address)

    def _read(self, udp: socket.socket) -> None:
        try:
            data = udp.recv(coap.BYTES_MAX)
        except BlockingIOError:
            return
        except OSError as error:
            self._end(str(error))
            return
        if self._client and self._answer and (answer := self._client.hear(data)):
            self._end(answer)

    def _end(self, outcome: "Answer | str") -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result(outcome)


class Datagrams:
    """Replicas are numbered as in the gateway's file."""

    def __init__(self, file: GatewayFile, trust: Trust, data_dir: Path | None = None) -> None:
        self._trust, self._data_dir, self._sender = trust, data_dir, sender_id(token_proof(file.token))
        kept = read_secrets(data_dir, self._sender)
        self._paths = [_Path(link, self._sender, kept.get(link.name)) for link in file.links]
        self._closed = False
        self._drop_revoked()

    def is_open(self, replica: int) -> bool:
        return self._paths[replica].open

    def any_open(self) -> bool:
        return any(path.open for path in self._paths)

    def has_secret(self, replica: int) -> bool:
        return self._paths[replica].secret is not None

    def is_blocked(self, replica: int) -> bool:
        path = self._paths[replica]
        return path.strikes > 0 and not path.open

    def is_waiting(self, replica: int) -> bool:
        return self._paths[replica].began_s is not None

    def wants_secret(self, replica: int) -> bool:
        return time.monotonic() >= self._paths[replica].ask_s

    def https_s(self, replica: int) -> float:
        return self._paths[replica].https_s

    def hear_https(self, replica: int, receipt: Receipt, serial: str, asked: bool) -> None:
        """Takes a receipt from the holder of this certificate, with any secret that was `asked` for."""
        path, secret = self._paths[replica], Secret(receipt.secret, serial)
        path.https_s = time.monotonic()
        if asked:
            path.ask_s = math.inf if secret.value else path.https_s + PROBE_S_MAX
        if secret.value and secret != path.secret and not self._closed:
            path.use(secret)
            self._keep()
        self._drop_revoked()

    def doubt(self, since_s: float = math.inf) -> None:
        """Has each path that has not answered since then probed, before it is used again."""
        for path in self._paths:
            path.open &= path.answered_s > since_s

    def to_probe(self) -> set[int]:
        now_s = time.monotonic()
        return {
            replica
            for replica, path in enumerate(self._paths)
            if path.secret and not path.open and path.began_s is None and now_s >= path.probe_s
        }

    def probed(self, replica: int, seems_up: bool) -> None:
        """A replica that is down says nothing of the path, and so is probed as soon as before."""
        path = self._paths[replica]
        path.strikes = path.strikes + 1 if seems_up and not path.open else 0
        path.probe_s = time.monotonic() + min(PROBE_S_MIN * 2 ** min(path.strikes, 8), PROBE_S_MAX)

    async def take_turn(self, replica: int, patience_s: float, probing: bool) -> bool:
        """Whether `post` can be called, at once. An earlier request has `patience_s` in all to end."""
        path = self._paths[replica]
        while path.secret and (path.open or probing) and not self._closed:
            if path.began_s is None:
                return True
            if (left_s := path.began_s + patience_s - time.monotonic()) <= 0:
                break
            await path.freed.wait(left_s + 0.001)
        return False

    async def post(self, replica: int, batch: Batch) -> Receipt:
        """Raises `Challenged`, `UseHttps`, or else `Unavailable` unless a receipt for the batch comes."""
        path = self._paths[replica]
        secret, held_s = path.secret, min(time.monotonic() - path.answered_s, 1e9)
        batch = msgspec.structs.replace(batch, revoked=self._trust.digest, echo_held_s=held_s)
        if len(body := msgspec.msgpack.encode(batch)) > coap.BODY_BYTES_MAX:
            raise UseHttps
        try:
            answer = await path.exchange(body)
        finally:
            if self._closed:
                path.hang_up()
        if path.secret is not secret:
            raise UseHttps
        if not answer.protected:  # It may be forged, so the secret stays until HTTPS brings another.
            path.open, path.ask_s = False, -math.inf
            raise UseHttps
        path.open, path.answered_s, path.strikes = True, time.monotonic(), 0
        if answer.code == coap.UNAUTHORIZED:
            raise Challenged
        if answer.code == coap.USE_HTTPS:
            raise UseHttps
        receipt = read_receipt(path.link, batch, coap.status_of(answer.code), answer.body)
        self._trust.hear(receipt)
        self._drop_revoked()
        if not path.secret:
            raise Unavailable(trouble(path.link, REVOKED))
        return receipt

    def hang_up(self) -> None:
        """Closes the sockets that no request is using."""
        for path in self._paths:
            if path.began_s is None:
                path.hang_up()

    def close(self) -> None:
        """Requests that are under way may finish."""
        self._closed = True
        self.hang_up()

    def _drop_revoked(self) -> None:
        for path in self._paths if self._trust.revoked else ():
            if path.secret and path.secret.serial in self._trust.revoked:
                path.use(None)
                path.ask_s = -math.inf
                self._keep()

    def _keep(self) -> None:
        secrets = {path.link.name: path.secret for path in self._paths if path.secret}
        keep_secrets(self._data_dir, self._sender, secrets)
