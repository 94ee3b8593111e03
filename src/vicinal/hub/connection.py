"""Opens a hub's connections to an MQTT broker, and cuts what they bring into packets."""

import asyncio
import socket
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import cast

import mqtt5

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.certificates import RenewingContext, broker_context
from vicinal.gateway.inputs.packet_ids import ANSWER_S
from vicinal.gateway.inputs.settings import MqttSettings, broker_of
from vicinal.hub import packets
from vicinal.site import paths

BUFFER_BYTES_MAX = 16 << 20
"""With this much unread, it leaves the rest to the broker."""


class Refused(OSError):
    """The broker took the connection, and did not accept the client. The text says how."""


class Connection(asyncio.Protocol):
    def __init__(self, version: packets.Version5, wake: Callable[[], None]) -> None:
        self.version, self._wake = version, wake
        self._chunks: deque[bytes] = deque()
        self._rest, self.size = memoryview(b""), 0
        self._is_starved = True
        """Whether `_rest` holds no whole packet."""
        self.answered = asyncio.Event()
        self.lost = asyncio.Event()
        self.has_news = False
        self.pings = self.ping_answers = 0
        """How many have been written, and read."""
        self.has_session = False
        """Whether the broker still had the client's session."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._chunks.append(data)
        self.size, self.has_news = self.size + len(data), True
        if self.size > BUFFER_BYTES_MAX:
            self.transport.pause_reading()
        self.answered.set()
        self._wake()

    def connection_lost(self, _error: Exception | None) -> None:
        self.answered.set()
        self.lost.set()

    @property
    def has_unread(self) -> bool:
        return bool(self._chunks) or not self._is_starved

    @property
    def has_backlog(self) -> bool:
        return not self._is_starved

    def read(self, most: int) -> list[mqtt5.Packet]:
        """Raises `ValueError`."""
        if self._is_starved and self._chunks:
            self._rest, self.size = memoryview(b"".join([self._rest, *self._chunks])), 0
            self._chunks.clear()
            if not self.transport.is_closing():
                self.transport.resume_reading()
                self._acknowledge_at_once()
        found: list[mqtt5.Packet] = []
        rest, read = self._rest, self.version.read
        self._is_starved = False
        try:
            for _ in range(most):
                packet, size = read(rest)
                found.append(packet)
                rest = rest[size:]
        except IndexError:
            self._is_starved = True
        self._rest = rest
        return found

    def _acknowledge_at_once(self) -> None:
        """Mosquitto holds its next small packet until TCP has acknowledged the last."""
        if (option := getattr(socket, "TCP_QUICKACK", None)) and (
            own := self.transport.get_extra_info("socket")
        ):
            with suppress(OSError):
                own.setsockopt(socket.IPPROTO_TCP, option, 1)

    def write(self, data: bytes) -> None:
        if data and not self.transport.is_closing():
            self.transport.write(data)

    async def next_packet(self) -> mqtt5.Packet | None:
        """None if the broker hangs up, or answers in another version."""
        while True:
            try:
                while self.has_unread:
                    if found := self.read(1):
                        return found[0]
            except ValueError:
                return None
            if self.lost.is_set():
                return None
            self.answered.clear()
            await self.answered.wait()


class Dialer:
    """Each connection has the password and the certificates that the files hold at that time."""

    def __init__(self, settings: MqttSettings, complain: Callable[[str], None]) -> None:
        """Raises `InputError`."""
        self._settings, self._complain, self._tls = settings, complain, None
        self.broker = broker_of(settings, paths.HUBS)
        if self.broker.tls:
            files = [settings.ca_file, settings.cert_file, settings.key_file]
            self._tls = RenewingContext(files, partial(broker_context, settings), complain)

    async def dial(
        self,
        version: packets.Version5,
        client: str,
        will: packets.Will = None,
        wake: Callable[[], None] = lambda: None,
    ) -> Connection:
        """Returns a connection that the broker has accepted. Raises `OSError`."""
        try:
            self.broker = broker_of(self._settings, paths.HUBS)
        except InputError as error:
            self._complain(f"{error}; the old password stays in use")
        broker, factory = self.broker, partial(Connection, version, wake)
        async with asyncio.timeout(ANSWER_S):
            loop = asyncio.get_running_loop()
            _, connection = await loop.create_connection(factory, broker.host, broker.port, ssl=self._tls)
            try:
                connection.write(version.connect(client, broker.username, broker.password, will))
                answer = await connection.next_packet()
                if not isinstance(answer, mqtt5.ConnAckPacket):
                    raise Refused(
                        "takes the connection and gives no answer: does it want TLS or a certificate?"
                    )
                if answer.reason_code.value:
                    raise Refused(f"refuses this hub: {answer.reason_code.name.lower().replace('_', ' ')}")
            except BaseException:
                connection.transport.abort()
                raise
        connection.has_session = answer.session_present
        return connection
