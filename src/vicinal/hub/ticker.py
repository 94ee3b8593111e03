"""Publishes a hub's ticks, on a connection of their own, where no confirmation waits behind readings."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import mqtt5

from vicinal.gateway.inputs.packet_ids import ANSWER_S
from vicinal.hub import packets
from vicinal.hub.connection import Connection, Dialer
from vicinal.hub.filing import Now
from vicinal.hub.streams import Stream, tick_at
from vicinal.hub.ticks import TICK_MS, Tick

PACKET_ID = 100
"""One is enough, since only one tick is on its way at a time."""
SCOUT_S = 2.0
REDIAL_S_MIN, REDIAL_S_MAX = 0.1, 5.0


def until_next_tick_s(now: Now) -> float:
    return (TICK_MS - 1000 * now.wall_s % TICK_MS + 1) / 1000


class Ticker:
    """A tick is published only once the broker has confirmed the last. `Ticks` relies on that."""

    def __init__(self, stream: Stream, hub: str, dialer: Dialer, client: str, now: Callable[[], Now]) -> None:
        """`client` names its connection. It is persistent, since a clean one could end the session."""
        self._stream, self._hub, self._dialer, self._client, self._now = stream, hub, dialer, client, now
        self._connection: Connection | None = None
        self.is_apart = False
        """Whether the broker has shown that it allows this connection beside the session's."""
        self.renew()

    def renew(self) -> None:
        """Begins as a new publisher."""
        self.last, self.published = Tick.before_first(self._hub), 0
        self._is_confirmed = True

    async def open(self, version: packets.Version5) -> None:
        """Call it before the session connects. A broker that names clients by user then ends this one."""
        self.close()
        with suppress(OSError):
            self._connection = await self._dialer.dial(version, self._client)

    def close(self) -> None:
        if self._connection:
            self._connection.write(packets.DISCONNECT)
            self._connection.transport.close()
        self._connection = None

    async def scout(self) -> bytes:
        """Sends a `Stream.scout`, and returns it if the broker has taken it."""
        mark = f"{self.last.publisher} scout".encode()
        if connection := self._connection:
            answer = await self._ask(connection.version.publish(PACKET_ID, self._stream.topic, mark), SCOUT_S)
            if isinstance(answer, mqtt5.PubAckPacket) and not answer.reason_code.value:
                return mark
        return b""

    async def _ask(self, request: bytes, limit_s: float) -> mqtt5.Packet | None:
        """No answer in time ends the connection."""
        answer = None
        if connection := self._connection:
            connection.write(request)
            with suppress(TimeoutError):
                async with asyncio.timeout(limit_s):
                    answer = await connection.next_packet()
        if answer is None:
            self.close()
        return answer

    async def run(self, version: packets.Version5) -> None:
        """Call it once the session has connected. It returns if the broker allows no second connection."""
        if not self.is_apart:
            self.is_apart = isinstance(await self._ask(packets.PING, ANSWER_S), mqtt5.PingRespPacket)
        retry_s = REDIAL_S_MIN
        while self.is_apart:
            if await self._keep_ticking():
                retry_s = REDIAL_S_MIN
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, REDIAL_S_MAX)
            await self.open(version)
        self.close()

    async def _keep_ticking(self) -> bool:
        """Until its connection ends. Returns whether the broker answered any tick."""
        has_answered = False
        while connection := self._connection:
            if not (request := self.next_packet(connection.version)):
                if not self._now().is_proved:
                    await self._ask(packets.PING, ANSWER_S)
                await asyncio.sleep(until_next_tick_s(self._now()))
            elif isinstance(answer := await self._ask(request, ANSWER_S / 2), mqtt5.PubAckPacket):
                self.confirm(answer)
                has_answered = True
            else:
                self.close()
        return has_answered

    def next_packet(self, version: packets.Version5) -> bytes:
        """Empty unless a tick is due. One that a former connection left unconfirmed goes again."""
        if self._is_confirmed:
            now = self._now()
            if not now.is_proved or tick_at(now.wall_s) == self.last.number:
                return b""
            self.last = self._stream.agreement.next_tick(self.last, tick_at(now.wall_s))
        self._is_confirmed, self.published = False, self.published + 1
        return version.publish(PACKET_ID, self._stream.topic, self.last.signed(self._stream.secret))

    def confirm(self, answer: mqtt5.PubAckPacket) -> None:
        self._is_confirmed = True
        if answer.reason_code.value >= mqtt5.PubAckReasonCode.UNSPECIFIED_ERROR.value:
            self.last = self.last._replace(serial=self.last.serial - 1)  # Or readers would miss it.
