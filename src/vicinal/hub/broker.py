"""A hub's session with an MQTT broker. It reads and acknowledges in batches, once a round."""

import asyncio
import hashlib
import socket
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from typing import cast

import mqtt5

from vicinal.gateway.inputs.bridges import STATES
from vicinal.gateway.inputs.certificates import RenewingContext, broker_context
from vicinal.gateway.inputs.marks import filter_for
from vicinal.gateway.inputs.settings import MqttSettings, broker_of
from vicinal.hub import packets
from vicinal.hub.core import BEHIND_S, HubCore
from vicinal.hub.filing import Now
from vicinal.hub.streams import TICKLESS_S, Delivery, tick_at
from vicinal.hub.ticks import TICK_MS, Tick
from vicinal.site import paths
from vicinal.site.settings import authority

BUFFER_BYTES_MAX = 16 << 20
"""With this much unread, it leaves the rest to the broker."""
MESSAGES_AT_ONCE = 2000
RETRY_S_MIN, RETRY_S_MAX = 0.2, 2.0
UNCONFIRMED_TICKS_MAX = 8
FIRST_WAIT_S = 30.0
"""A hub with no past and no session subscribes once it can date what comes, or else after this long."""
SCOUT_S = 2.0
FEW_IN_FLIGHT = 100
FLOOD_PER_S = 100
"""A hub that reads messages faster may have a long queue, in which ticks wait or are dropped."""
NO_TICKS = "passes on no ticks, so none can be dated by them;"
FLOOD = "has lately sent many messages and no tick: this hub may be behind it. If it keeps up,"
HANGUPS_MAX = 2
"""Some brokers hang up on a client that uses a topic which it may not. Then it does without that."""
_READINGS, _TICKS, _STATES = 1, 2, 3
"""The numbers of the packets that subscribe."""
_WILL = 65_535
_TOPIC_RETRY_S = 60.0


class _Connection(asyncio.Protocol):
    def __init__(self, version: packets.Version5, wake: Callable[[], None]) -> None:
        self.version, self._wake = version, wake
        self._chunks: deque[bytes] = deque()
        self._rest, self.size = memoryview(b""), 0
        self._is_starved = True
        """Whether `_rest` holds no whole packet."""
        self.answered = asyncio.Event()
        self.lost = asyncio.Event()
        self.has_news = False
        self._left: list[mqtt5.Packet] = []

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
        return bool(self._chunks) or self.has_backlog

    @property
    def has_backlog(self) -> bool:
        return bool(self._left) or not self._is_starved

    def put_back(self, packets: Sequence[mqtt5.Packet]) -> None:
        self._left = list(packets)

    def read(self, most: int) -> list[mqtt5.Packet]:
        """Raises `ValueError`."""
        if left := self._left:
            self._left = []
            return left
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


class InFlight:
    """How many messages the broker lets go unacknowledged, as far as a connection's commits show."""

    def __init__(self) -> None:
        self._most, self._lately = 0, deque[int](maxlen=40)

    def note(self, owed: int) -> None:
        self._most = max(self._most, owed)
        self._lately.append(owed)

    def low_limit(self) -> int:
        """0 if none shows. A limit is reached again and again, unlike the burst after a stall of the hub."""
        return self._most if self._most <= FEW_IN_FLIGHT and self._lately.count(self._most) >= 5 else 0


class Session:
    def __init__(
        self,
        core: HubCore,
        name: str,
        settings: MqttSettings,
        now: Callable[[], Now],
        wake: Callable[[], None],
    ) -> None:
        """`wake` asks for a round. Raises `InputError`."""
        self._core, self.name, self._now, self._wake = core, name, now, wake
        self._stream, self._broker = core.streams.by_name[name], broker_of(settings, paths.HUBS)
        self._address, self._asks_of_bridges = authority(*self._broker[:2]), settings.undated == "check"
        identity = f"{core.own.site} {core.own.name} {name} {self._broker.topic}"
        self._client = "vicinal" + hashlib.blake2b(identity.encode(), digest_size=8).hexdigest()
        self._tls, self._will = None, f"{core.own.name} has left".encode()
        if self._broker.tls:
            files = [settings.ca_file, settings.cert_file, settings.key_file]
            complain = partial(core.notices.tell, "certificate")
            self._tls = RenewingContext(files, partial(broker_context, settings), complain)
        self._connection: _Connection | None = None
        self._owed: list[int] = []
        """The packets that have been read, and are to be acknowledged with the next commit."""
        self._sealed: tuple[_Connection | None, list[int]] = None, []
        self._is_first = core.is_new
        self._hangups = {_STATES: 0, _TICKS: 0}
        self._in_flight, self._overflows = InFlight(), 0
        self.trouble = f"it has not reached the MQTT broker at {self._address} yet"
        """Why it hears nothing."""

    async def run(self) -> None:
        """It never goes back to MQTT 3.1.1, by which a broker lets far fewer messages be in flight."""
        retry_s, has_version_5 = RETRY_S_MIN, False
        while True:
            began_s = self._now().awake_s
            try:
                connection = await self._connect(packets.Version5())
                has_version_5 |= bool(connection)
                if not has_version_5:
                    connection = await self._connect(packets.Version3())
                if connection:
                    await self._hold(connection)
            except (OSError, ValueError) as error:
                self._fail(f"cannot be reached ({str(error) or 'no answer in time'})")
            retry_s = RETRY_S_MIN if self._now().awake_s > began_s + 10 else min(2 * retry_s, RETRY_S_MAX)
            await asyncio.sleep(retry_s)

    def _fail(self, trouble: str) -> None:
        self.trouble = f"the MQTT broker at {self._address} {trouble}"

    async def _connect(self, version: packets.Version5) -> _Connection | None:
        """None if the broker may lack this version."""
        self._tick = Tick.before_first(self._core.own.name)
        scout = await self._scout(version) if self._stream.ticks.latest else b""
        connection, answer = await self._dial(version, self._client, (self._stream.topic, self._will))
        if not isinstance(answer, mqtt5.ConnAckPacket) or answer.reason_code.value:
            connection.transport.abort()  # A broker that forbids ticks may refuse a will on their topic.
            connection, answer = await self._dial(version, self._client)
        if isinstance(answer, mqtt5.ConnAckPacket) and not answer.reason_code.value:
            is_resumed = answer.session_present and self._stream.ticks.latest
            self._stream.await_marks(self._tick.publisher if is_resumed else "", scout, self._will)
            self._core.streams.connected(self.name, answer.session_present, self._now())
            self._is_first &= not answer.session_present
            return connection
        connection.transport.abort()
        if not isinstance(answer, mqtt5.ConnAckPacket):
            self._fail("takes the connection and gives no answer: does it want TLS or a certificate?")
            return None
        self._fail(f"refuses this hub: {answer.reason_code.name.lower().replace('_', ' ')}")
        return None

    async def _dial(
        self, version: packets.Version5, client: str, will: packets.Will = None
    ) -> tuple[_Connection, mqtt5.Packet | None]:
        broker, factory = self._broker, partial(_Connection, version, self._wake)
        async with asyncio.timeout(packets.KEEP_ALIVE_S):
            loop = asyncio.get_running_loop()
            _, connection = await loop.create_connection(factory, broker.host, broker.port, ssl=self._tls)
            try:
                connection.write(version.connect(client, broker.username, broker.password, will))
                return connection, await _next_packet(connection)
            except BaseException:
                connection.transport.abort()
                raise

    async def _scout(self, version: packets.Version5) -> bytes:
        """Sends a `Stream.scout` as another client, since resuming the session would make room for it.

        That client is persistent too: a broker may name both by their user, and a clean one would end it.
        """
        mark = f"{self._tick.publisher} scout".encode()
        with suppress(OSError), ExitStack() as end:
            async with asyncio.timeout(SCOUT_S):
                connection, answer = await self._dial(version, self._client.replace("vicinal", "vicmark"))
                end.callback(connection.transport.close)
                if isinstance(answer, mqtt5.ConnAckPacket) and not answer.reason_code.value:
                    connection.write(version.publish(1, self._stream.topic, mark))
                    answer = await _next_packet(connection)
                    connection.write(packets.DISCONNECT)
                    if isinstance(answer, mqtt5.PubAckPacket) and not answer.reason_code.value:
                        return mark
        return b""

    async def _hold(self, connection: _Connection) -> None:
        self._connection, self._asked = connection, set[int]()
        self._unanswered, self._unconfirmed, self._in_flight = list[int](), 0, InFlight()
        self._fail("has yet to grant the subscription")
        self._wake()
        try:
            await self._keep_time(connection)
            while connection.has_unread and self._connection is connection and not self._core.is_stopping:
                await asyncio.sleep(0.01)  # What came at QoS 0 will not come again.
                self._wake()
        finally:
            connection.transport.abort()
            self._connection, self._owed = None, []
        for number in self._hangups.keys() & self._unanswered[:1]:
            self._hangups[number] += 1
        self._fail("was lost; trying again")
        self._core.streams.connected(self.name, True, self._now())

    async def _keep_time(self, connection: _Connection) -> None:
        """Subscribes, ticks and pings, until the connection ends."""
        opened_s = heard_s = pinged_s = self._now().awake_s
        while not connection.lost.is_set():
            now = self._now()
            if connection.has_news or connection.has_unread:
                heard_s, connection.has_news = now.awake_s, False
            if now.awake_s > heard_s + packets.KEEP_ALIVE_S:
                return
            if now.awake_s > pinged_s + packets.KEEP_ALIVE_S / 4:
                pinged_s = now.awake_s
                connection.write(packets.PING)
            self._subscribe(connection, now.awake_s - opened_s)
            self._publish_tick(connection, now)
            if now.awake_s < heard_s + 1:
                self._tell_troubles(connection, now, opened_s)
            with suppress(TimeoutError):
                async with asyncio.timeout((TICK_MS - 1000 * now.wall_s % TICK_MS + 1) / 1000):
                    await connection.lost.wait()

    def _subscribe(self, connection: _Connection, open_s: float) -> None:
        wait_s = FIRST_WAIT_S if self._is_first else 0
        if self._tick.serial >= UNCONFIRMED_TICKS_MAX - 1 and self._stream.ticked_s < self._stream.opened_s:
            wait_s = 0
        may_tick = self._hangups[_TICKS] < HANGUPS_MAX or open_s > _TOPIC_RETRY_S
        wanted = {
            _TICKS: may_tick and self._stream.topic,
            _STATES: self._asks_of_bridges and self._hangups[_STATES] < HANGUPS_MAX and STATES,
            _READINGS: (self._stream.ticks.has_dated or open_s >= wait_s or not may_tick)
            and self._broker.topic,
        }
        for number, topic in wanted.items():
            if topic and number not in self._asked:
                self._asked.add(number)
                self._unanswered.append(number)
                connection.write(connection.version.subscribe(number, topic))

    def _publish_tick(self, connection: _Connection, now: Now) -> None:
        number, last = tick_at(now.wall_s), self._tick
        has_room = self._unconfirmed < UNCONFIRMED_TICKS_MAX and _TICKS in self._asked
        if now.is_proved and has_room and number != last.number:
            self._tick, self._unconfirmed = (
                self._stream.agreement.next_tick(last, number),
                self._unconfirmed + 1,
            )
            packet = _STATES + 1 + self._tick.serial % 60_000
            connection.write(
                connection.version.publish(packet, self._stream.topic, self._tick.signed(self._stream.secret))
            )
            if not self._tick.serial:
                self._unanswered.append(_TICKS)

    def _tell_troubles(self, connection: _Connection, now: Now, opened_s: float) -> None:
        notices, stream, start = self._core.notices, self._stream, f"the MQTT broker at {self._address}"
        if now.is_proved and (silent_s := now.awake_s - max(stream.ticked_s, opened_s)) > TICKLESS_S:
            is_flooded = connection.has_backlog or stream.ticks.messages > FLOOD_PER_S * silent_s
            need = f"let hubs read and write {filter_for(self._broker.topic)}"
            notices.tell(f"{self.name} ticks", f"{start} {FLOOD if is_flooded else NO_TICKS} {need}")
        else:
            notices.withdraw(f"{self.name} ticks")
        is_behind = now.is_proved and stream.reached_s(now) < now.wall_s - BEHIND_S
        has_overflowed, self._overflows = stream.ticks.overflows > self._overflows, stream.ticks.overflows
        is_settled = now.awake_s > opened_s + TICKLESS_S
        if is_settled and (is_behind or has_overflowed) and (limit := self._in_flight.low_limit()):
            text = f"lets only {limit} messages be in flight by MQTT {connection.version.name}"
            notices.tell(
                f"{self.name} flight", f"{start} {text}, which holds this hub back; raise that limit"
            )

    @property
    def has_unread(self) -> bool:
        return bool(self._connection and self._connection.has_unread)

    @property
    def has_backlog(self) -> bool:
        """Whether the last `pump` left any."""
        return bool(self._connection and self._connection.has_backlog)

    def pump(self, now: Now) -> int:
        """Hands the core some of what has come, and returns how many messages that was."""
        if not (connection := self._connection):
            return 0
        try:
            found = connection.read(MESSAGES_AT_ONCE)
        except ValueError as error:
            self._core.notices.tell(
                self.name, f"the MQTT broker at {self._address} sent a bad packet: {error}"
            )
            connection.transport.abort()
            self._connection = None
            return 0
        messages = [each for each in found if type(each) is mqtt5.PublishPacket]
        if messages:
            retained = {at for at, each in enumerate(messages) if each.retain}
            delivery = Delivery(
                [each.topic for each in messages], [each.payload for each in messages], retained
            )
            taken = self._core.streams.take(self.name, delivery, now)
            connection.put_back(messages[taken:])
            self._owed += filter(None, [each.packet_id for each in messages[:taken]])
        for each in found if len(found) > len(messages) else ():
            if isinstance(each, mqtt5.PubAckPacket):
                self._unconfirmed -= 1
                self._answered(_TICKS if each.packet_id == _STATES + 1 else 0)
            elif isinstance(each, mqtt5.SubAckPacket):
                self._granted(each)
        return len(messages)

    def _answered(self, number: int) -> None:
        if number in self._unanswered:
            self._unanswered.remove(number)

    def _granted(self, answer: mqtt5.SubAckPacket) -> None:
        self._answered(answer.packet_id)
        if answer.packet_id != _READINGS:
            return
        if answer.reason_codes[0].value >= mqtt5.SubAckReasonCode.UNSPECIFIED_ERROR.value:
            self._fail(f"refuses the topic {self._broker.topic!r}")
            return
        self._stream.ticks.is_subscribed, self._is_first, self.trouble = True, False, ""
        if not answer.reason_codes[0].value:
            text = "grants only QoS 0, so it keeps nothing while this hub is away"
            self._core.notices.tell(f"{self.name} qos", f"the MQTT broker at {self._address} {text}")

    def seal(self) -> None:
        self._sealed, self._owed = (self._connection, self._owed), []

    def committed(self) -> None:
        connection, numbers = self._sealed
        self._in_flight.note(len(numbers) + len(self._owed))
        if connection:
            connection.write(packets.acknowledgements(numbers))

    async def leave(self) -> None:
        """The broker must read the last acknowledgements before it sees the connection end."""
        if connection := self._connection:
            if self._stream.ticks.latest:  # The broker sends no will after a clean end.
                connection.write(connection.version.publish(_WILL, self._stream.topic, self._will))
            connection.write(packets.DISCONNECT)
            with suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await connection.lost.wait()


async def _next_packet(connection: _Connection) -> mqtt5.Packet | None:
    """None if the broker hangs up, or answers in another version."""
    while True:
        await connection.answered.wait()
        connection.answered.clear()
        try:
            while connection.has_unread:
                if found := connection.read(1):
                    return found[0]
        except ValueError:
            return None
        if connection.lost.is_set():
            return None
