"""A hub's session with an MQTT broker. It reads and acknowledges in batches, once a round.

A broker may drop any packet, so a dropped answer or a gap in packet ids makes a new connection.
"""

import asyncio
import hashlib
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from enum import IntEnum
from functools import partial
from typing import NamedTuple

import mqtt5

from vicinal.aio import Background
from vicinal.gateway.inputs.bridges import STATES
from vicinal.gateway.inputs.marks import filter_for
from vicinal.gateway.inputs.packet_ids import ACKNOWLEDGING_S, ANSWER_S, PacketIds, Verdict
from vicinal.gateway.inputs.settings import MqttSettings
from vicinal.hub import packets, ticker
from vicinal.hub.connection import Connection, Dialer, Refused
from vicinal.hub.core import BEHIND_S, HubCore
from vicinal.hub.filing import Now
from vicinal.hub.streams import TICKLESS_S, Delivery
from vicinal.site.settings import authority

MESSAGES_AT_ONCE = 2000
RETRY_S_MIN, RETRY_S_MAX = 0.2, 2.0
FIRST_WAIT_S = 30.0
"""A hub with no past and no session subscribes once it can date what comes, or else after this long."""
FIRST_TICKS = 8
"""It waits no longer if it has published so many ticks, and none has come back."""
FEW_IN_FLIGHT = 100
FLOOD_PER_S = 100
"""A hub that reads messages faster may have a long queue, in which ticks wait or are dropped."""
NO_TICKS = "passes on no ticks, so none can be dated by them;"
FLOOD = "has lately sent many messages and no tick: this hub may be behind it. If it keeps up,"
HANGUPS_MAX = 2
"""Some brokers hang up on a client that uses a topic which it may not. Then it does without that."""
TOPIC_RETRY_S_MAX = 60.0
_WILL = 65_535


class _Request(IntEnum):
    """Each is also its packet's id."""

    READINGS = 1
    TICKS = 2
    STATES = 3
    """These subscribe."""
    TICK = ticker.PACKET_ID
    """It publishes one, for a broker that allows the ticker no connection of its own."""


class _Run(NamedTuple):
    """Messages that have been read, and that the core has yet to take."""

    messages: list[mqtt5.PublishPacket]
    follows_loss: bool = False
    is_astray: bool = False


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
        self._stream = core.streams.by_name[name]
        self._dialer = Dialer(settings, partial(core.notices.tell, "certificate"))
        self._address, self._topic = authority(*self._dialer.broker[:2]), self._dialer.broker.topic
        self._asks_of_bridges = settings.undated == "check"
        identity = f"{core.own.site} {core.own.name} {name} {self._topic}"
        digest = hashlib.blake2b(identity.encode(), digest_size=8).hexdigest()
        self._client, self._farewell = f"vicinal{digest}", f"{core.own.name} has left".encode()
        self._ticker = ticker.Ticker(self._stream, core.own.name, self._dialer, f"vicmark{digest}", now)
        self._connection: Connection | None = None
        self._runs: deque[_Run] = deque()
        self._owed: list[int] = []
        """The packets that have been read, and are to be acknowledged with the next commit."""
        self._sealed: tuple[Connection | None, list[int]] = None, []
        self._is_first = core.is_new
        self._hangups = dict.fromkeys(_Request, 0)
        """How many connections in a row have ended while each request was the one that awaited its answer."""
        self._has_had_states = False
        self._in_flight, self._overflows = InFlight(), 0
        self.trouble = f"it has not reached the MQTT broker at {self._address} yet"
        """Why it hears nothing."""

    async def run(self) -> None:
        """It never goes back to MQTT 3.1.1, by which a broker lets far fewer messages be in flight."""
        retry_s, versions = RETRY_S_MIN, [packets.Version5(), packets.Version3()]
        while True:
            began_s = self._now().awake_s
            try:
                connection = await self._connect(versions)
                del versions[versions.index(connection.version) + 1 :]
                await self._hold(connection)
            except Refused as error:
                self._fail(str(error))
            except (OSError, ValueError) as error:
                self._fail(f"cannot be reached ({str(error) or 'no answer in time'})")
            finally:
                self._ticker.close()
            retry_s = RETRY_S_MIN if self._now().awake_s > began_s + 10 else min(2 * retry_s, RETRY_S_MAX)
            await asyncio.sleep(retry_s)

    def _fail(self, trouble: str) -> None:
        self.trouble = f"the MQTT broker at {self._address} {trouble}"

    async def _connect(self, versions: list[packets.Version5]) -> Connection:
        """By the first of these that the broker accepts."""
        for version in versions[:-1]:
            with suppress(Refused):
                return await self._connect_by(version)
        return await self._connect_by(versions[-1])

    async def _connect_by(self, version: packets.Version5) -> Connection:
        stream = self._stream
        self._ticker.renew()
        await self._ticker.open(version)
        scout = await self._ticker.scout() if stream.ticks.latest else b""
        self._will: packets.Will = stream.topic, self._farewell
        try:
            connection = await self._dialer.dial(version, self._client, self._will, self._wake)
        except Refused:  # It may forbid a will on the ticks' topic, or a second connection.
            self._ticker.close()
            self._will = None
            connection = await self._dialer.dial(version, self._client, None, self._wake)
        if connection.has_session and stream.ticks.latest:
            stream.await_marks(self._ticker.last.publisher, scout, self._farewell)
        else:
            stream.await_marks("", b"", b"")
        self._core.streams.connected(self.name, connection.has_session, self._now())
        self._is_first &= not connection.has_session
        return connection

    async def _hold(self, connection: Connection) -> None:
        """Reads the session until the link breaks. The ticks go on while a gap is mended."""
        self._ids, self._in_flight, self._opened_s = PacketIds(), InFlight(), self._now().awake_s
        self._ask_s = dict.fromkeys(_Request, -math.inf)
        """When each subscription is due. It is infinite once the broker has granted it."""
        self._awaited: _Request | None = None
        self._asked_s, self._pings_before = math.inf, 0
        """When that was sent, and after how many of the connection's pings."""
        self._fail("has yet to grant the subscription")
        try:
            async with Background() as tasks:
                self._ticking = tasks.spawn(self._ticker.run(connection.version))
                while await self._read_until_gap(connection):
                    connection = await self._take_over(connection)
            if self._awaited:
                self._hangups[self._awaited] += 1
            self._fail("was lost; trying again")
        finally:
            connection.transport.abort()
            self._connection, self._runs, self._owed = None, deque(), []
            self._core.streams.connected(self.name, True, self._now())

    async def _take_over(self, old: Connection) -> Connection:
        """The old one ends only after the new one has begun. A broker queues less for an absent client."""
        await asyncio.sleep(ACKNOWLEDGING_S)
        new = await self._dialer.dial(old.version, self._client, self._will, self._wake)
        old.transport.abort()
        try:
            await self._read_the_rest(old)
            if not new.has_session:
                self._core.streams.connected(self.name, False, self._now())
                raise ConnectionError("it has lost this hub's session")
        except BaseException:
            new.transport.abort()
            raise
        self._ids.resume()
        self._awaited = None
        return new

    async def _read_until_gap(self, connection: Connection) -> bool:
        """Returns True once all before a gap is acknowledged, and False once the connection has failed."""
        self._connection = connection
        self._wake()
        heard_s = pinged_s = self._now().awake_s
        while not connection.lost.is_set():
            now = self._now()
            if self._ids.has_gap and not (self._runs or self._owed or self._sealed[1]):
                return True
            if connection.has_news or self.has_unread:
                heard_s, connection.has_news = now.awake_s, False
            if now.awake_s > heard_s + ANSWER_S or self._is_answer_dropped(connection, now):
                break
            if now.awake_s > pinged_s + packets.KEEP_ALIVE_S / 4:
                pinged_s, connection.pings = now.awake_s, connection.pings + 1
                connection.write(packets.PING)
            self._ask(connection, now)
            if now.awake_s < heard_s + 1:
                self._tell_troubles(connection, now)
            with suppress(TimeoutError):
                async with asyncio.timeout(
                    ACKNOWLEDGING_S if self._ids.has_gap else ticker.until_next_tick_s(now)
                ):
                    await connection.lost.wait()
        await self._read_the_rest(connection)
        return False

    def _is_answer_dropped(self, connection: Connection, now: Now) -> bool:
        """A later ping's answer must have passed it, or it may only be held up, among QoS 0 messages."""
        if not self._awaited:
            return False
        return now.awake_s > self._asked_s + ANSWER_S and connection.ping_answers > self._pings_before

    async def _read_the_rest(self, connection: Connection) -> None:
        """What came at QoS 0 will not come again."""
        connection.transport.abort()
        while self.has_unread and not self._core.is_stopping:
            self._wake()
            await asyncio.sleep(0.01)

    def _ask(self, connection: Connection, now: Now) -> None:
        """One request is on its way at a time, so that a hang-up shows which one the broker forbids."""
        if self._awaited or self._ids.has_gap:
            return
        topics = {_Request.READINGS: self._topic, _Request.TICKS: self._stream.topic, _Request.STATES: STATES}
        for request, topic in topics.items():
            if now.awake_s >= self._ask_s[request] and self._is_wanted(request, now):
                connection.write(connection.version.subscribe(request, topic))
                self._awaited, self._asked_s, self._pings_before = request, now.awake_s, connection.pings
                return
        is_ticker = self._ticking.done() and self._is_wanted(_Request.TICK, now)
        if is_ticker and (packet := self._ticker.next_packet(connection.version)):
            connection.write(packet)
            self._awaited, self._asked_s, self._pings_before = _Request.TICK, now.awake_s, connection.pings

    def _is_wanted(self, request: _Request, now: Now) -> bool:
        stream, open_s, hangups = self._stream, now.awake_s - self._opened_s, self._hangups
        if request is _Request.STATES:
            if not (self._asks_of_bridges and (self._has_had_states or hangups[request] < HANGUPS_MAX)):
                return False
        elif request is _Request.READINGS:
            is_tickless = self._ticker.published >= FIRST_TICKS and stream.ticked_s < stream.opened_s
            is_tickless |= max(hangups[_Request.TICKS], hangups[_Request.TICK]) >= HANGUPS_MAX
            return not self._is_first or stream.ticks.has_dated or is_tickless or open_s > FIRST_WAIT_S
        # A flapping link looks like a forbidden topic, so the wait for the next try begins short.
        excess = hangups[request] - HANGUPS_MAX
        return excess < 0 or open_s > min(4.0 ** min(excess, 3), TOPIC_RETRY_S_MAX)

    def _tell_troubles(self, connection: Connection, now: Now) -> None:
        notices, stream, start = self._core.notices, self._stream, f"the MQTT broker at {self._address}"
        if now.is_proved and (silent_s := now.awake_s - max(stream.ticked_s, self._opened_s)) > TICKLESS_S:
            is_flooded = self.has_backlog or stream.ticks.messages > FLOOD_PER_S * silent_s
            need = f"let hubs read and write {filter_for(self._topic)}"
            notices.tell(f"{self.name} ticks", f"{start} {FLOOD if is_flooded else NO_TICKS} {need}")
        else:
            notices.withdraw(f"{self.name} ticks")
        is_behind = now.is_proved and stream.reached_s(now) < now.wall_s - BEHIND_S
        has_overflowed, self._overflows = stream.ticks.overflows > self._overflows, stream.ticks.overflows
        is_settled = now.awake_s > self._opened_s + TICKLESS_S
        if is_settled and (is_behind or has_overflowed) and (limit := self._in_flight.low_limit()):
            text = f"lets only {limit} messages be in flight by MQTT {connection.version.name}"
            notices.tell(
                f"{self.name} flight", f"{start} {text}, which holds this hub back; raise that limit"
            )

    @property
    def has_unread(self) -> bool:
        return bool(self._runs or (self._connection and self._connection.has_unread))

    @property
    def has_backlog(self) -> bool:
        """Whether the last `pump` left any."""
        return bool(self._runs or (self._connection and self._connection.has_backlog))

    def pump(self, now: Now, most: int = MESSAGES_AT_ONCE) -> int:
        """Hands the core some of what has come, and returns how many messages that was."""
        if self._connection and not self._runs:
            self._read(self._connection, most, now)
        if not self._runs:
            return 0
        messages, follows_loss, is_astray = self._runs.popleft()
        if follows_loss:
            self._core.streams.note_overflow(self.name, now)
        topics, payloads = [each.topic for each in messages], [each.payload for each in messages]
        retained = {at for at, each in enumerate(messages) if each.retain}
        taken = self._core.streams.take(self.name, Delivery(topics, payloads, retained, is_astray), now)
        self._owed += filter(None, [each.packet_id for each in messages[:taken]])
        if taken < len(messages):
            self._runs.appendleft(_Run(messages[taken:], is_astray=is_astray))
        return taken

    def _read(self, connection: Connection, most: int, now: Now) -> None:
        try:
            found = connection.read(most)
        except ValueError as error:
            self._core.notices.tell(
                self.name, f"the MQTT broker at {self._address} sent a bad packet: {error}"
            )
            connection.transport.abort()
            self._connection = None
            return
        messages = [each for each in found if type(each) is mqtt5.PublishPacket]
        self._sort(messages)
        for each in found if len(found) > len(messages) else ():
            connection.ping_answers += isinstance(each, mqtt5.PingRespPacket)
            if isinstance(each, mqtt5.PubAckPacket | mqtt5.SubAckPacket) and each.packet_id == self._awaited:
                self._answered(_Request(each.packet_id), each, now)
                self._ask(connection, now)

    def _sort(self, messages: list[mqtt5.PublishPacket]) -> None:
        ids, runs, astray = self._ids, [_Run([])], _Run([], is_astray=True)
        for each in messages:
            verdict = ids.take(each.packet_id, each.duplicate, each.payload)
            if verdict is Verdict.NEXT:
                (astray if ids.has_gap else runs[-1]).messages.append(each)
            elif verdict is Verdict.AFTER_LOSS:
                runs.append(_Run([each], follows_loss=True))
            elif verdict is Verdict.REPEAT and each.packet_id:
                self._owed.append(each.packet_id)
        self._runs += [each for each in (*runs, astray) if each.messages]

    def _answered(self, request: _Request, answer: mqtt5.PubAckPacket | mqtt5.SubAckPacket, now: Now) -> None:
        self._awaited, self._hangups[request] = None, 0
        if isinstance(answer, mqtt5.PubAckPacket):
            self._ticker.confirm(answer)
            return
        code = answer.reason_codes[0].value
        is_refused = code >= mqtt5.SubAckReasonCode.UNSPECIFIED_ERROR.value
        self._ask_s[request] = now.awake_s + ANSWER_S if is_refused else math.inf
        self._has_had_states |= request is _Request.STATES
        if request is not _Request.READINGS:
            return
        if is_refused:
            self._fail(f"refuses the topic {self._topic!r}")
            return
        self._stream.ticks.is_subscribed, self._is_first, self.trouble = True, False, ""
        if not code:
            text = "grants only QoS 0, so it keeps nothing while this hub is away"
            self._core.notices.tell(f"{self.name} qos", f"the MQTT broker at {self._address} {text}")

    def seal(self) -> None:
        self._sealed, self._owed = (self._connection, self._owed), []

    def committed(self) -> None:
        (connection, numbers), self._sealed = self._sealed, (None, [])
        self._in_flight.note(len(numbers) + len(self._owed))
        if connection:
            connection.write(packets.acknowledgements(numbers))

    async def leave(self) -> None:
        """The broker must read the last acknowledgements before it sees the connection end."""
        if connection := self._connection:
            if self._stream.ticks.latest:  # The broker sends no will after a clean end.
                connection.write(connection.version.publish(_WILL, self._stream.topic, self._farewell))
            connection.write(packets.DISCONNECT)
            with suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await connection.lost.wait()
