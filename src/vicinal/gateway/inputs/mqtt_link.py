"""One session's connections to an MQTT broker: by MQTT 5, which allows many messages in flight, or by 3.1.1.

A broker may drop any packet, so a dropped answer or a gap in packet ids makes a new connection.
"""

import asyncio
import contextlib
import math
import socket
import sys
import threading
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Protocol

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion, MQTTErrorCode, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties, VariableByteIntegers
from paho.mqtt.reasoncodes import ReasonCode

from vicinal.core.errors import InputError
from vicinal.core.process import boot_id
from vicinal.gateway.inputs import marks
from vicinal.gateway.inputs.bridges import STATES
from vicinal.gateway.inputs.certificates import RenewingContext, broker_context
from vicinal.gateway.inputs.freshness import Freshness
from vicinal.gateway.inputs.packet_ids import ACKNOWLEDGING_S, ANSWER_S, PacketIds
from vicinal.gateway.inputs.prober import UNUSED_TOPIC, Prober
from vicinal.gateway.inputs.receiver import Receiver, elapsed_s
from vicinal.gateway.inputs.settings import MqttSettings, broker_of
from vicinal.gateway.inputs.subscription import Session
from vicinal.gateway.memo import Memo
from vicinal.site.settings import authority

KEEP_ALIVE_S = 10
RETRY_S_MIN, RETRY_S_MAX = 1, 5
DEADLINE_STEP_S = 0.5
WAITING_MAX = 64
"""Messages that wait to be parsed, and again those that wait to be acknowledged. Then the broker has to."""
IN_FLIGHT_MAX = 16_384
"""Asked for by MQTT 5. It is two usual windows of the most sensors, at a message a second from each."""
REFUSALS_MAX, WIDEN_GAP_S = 2, 120.0
"""A broker that has so often taken MQTT 3.1.1 and not 5 is asked for 5 again only after this long."""
FOR_EVER_S = 0xFFFF_FFFF
DROPS_MAX = 3
HANGUPS_MAX = 2
"""Some brokers hang up on a client that asks for a topic under `$SYS`. They have no bridges to tell of."""
DRAINED_S = 5.0
"""Without a mark, a former session is given up after this long a quiet."""
SCOUT_GAP_S = 60.0
PARTING_S = 0.5
"""A stop waits this long for the broker to take the will."""
_Event = Callable[[], Awaitable[None] | None]


@dataclass
class Connection:
    freshness: Freshness
    opened_s: float
    prober: Prober | None = None
    """Once it has subscribed, and until it closes."""
    wide: bool = False
    resumed: bool = True
    ids: PacketIds = field(default_factory=PacketIds)
    has_gap: bool = False
    """If so, what it brings at QoS 1 is left to the next connection, and its answers prove nothing."""
    has_loss: bool = False
    """Whether it has shown an overflow by its packet ids. A missing mark then says nothing new."""
    ordered_after_s: float = -math.inf
    """`Freshness.published_after_s` at its last QoS 1 message. That holds for those in a later gap too."""
    mends_gap: bool = False
    """Whether it has taken over from one that had a gap."""
    requests: set[int] = field(default_factory=set)
    """The packets that subscribe or leave, until they are answered."""
    checks: dict[int | None, int] = field(default_factory=dict)
    """By the packet of each check, that of the overdue request that it followed."""
    refused_s: float = math.inf
    """When the broker refused its topic, until it is asked again."""
    granted: bool = False
    """Whether its first subscription has been answered. The client's thread sets it."""
    subscribed: bool = False
    leaving: int | None = None
    """The packet that ends a former session's subscription."""
    left_s: float = math.inf
    """When that was answered."""
    open: bool = True
    stopped_s: float = -math.inf
    """For the first after a clean stop: what the broker has queued was published after this."""
    had_queue: bool = False
    marks_packet: int | None = None
    """The one that subscribes to its marks."""
    ahead: bytes | None = None
    """The scout's mark, if the queue should have it."""
    will: bytes | None = None
    length: int = 0
    """Of its queue, up to the scout's mark, unless that is already known to have overflowed."""
    is_judged: bool = False
    """Whether its queue has been, or will be, checked for an overflow."""
    repeats: int = 0
    """The messages that an earlier connection had in flight."""
    heard_s: float = -math.inf
    """When its last message came, other than a mark."""

    def close(self) -> None:
        self.open, self.prober = False, None

    def expect_answer(self, sent: tuple[object, int | None]) -> int | None:
        """Takes what the client returns for a request, gives that a deadline, and returns its packet."""
        if sent[1]:
            self.requests.add(sent[1])
        return sent[1]

    @property
    def awaited(self) -> int | None:
        """The packet of a request that has had no answer."""
        return min(self.requests.copy(), default=self.freshness.oldest_probe)

    def may_be_jammed_by(self, message: MQTTMessage) -> bool:
        """Call it with each. Only a queue's messages come before the subscription is answered."""
        self.had_queue |= not self.subscribed
        return self.had_queue and self.open and not (self.wide or message.qos or message.retain)

    @property
    def is_live(self) -> bool:
        """Whether all that the broker had queued has come."""
        return self.subscribed and self.freshness.published_after_s >= self.opened_s

    @property
    def is_drained(self) -> bool:
        """Whether nothing more can come, now that its subscription has ended."""
        quiet_s = self.freshness.published_after_s - max(self.left_s, self.heard_s)
        return self.freshness.marked_after_s >= self.left_s or quiet_s >= DRAINED_S


class _Client(Client):
    def _handle_publish(self) -> MQTTErrorCode:
        """Drops the properties unread. Paho stops at some that brokers pass on, such as text with a BOM."""
        packet, has_id = self._in_packet["packet"], bool(self._in_packet["command"] & 6)
        start = 2 + int.from_bytes(packet[:2]) + 2 * has_id
        if self.protocol == MQTTProtocolVersion.MQTTv5 and packet[start]:
            length, size = VariableByteIntegers.decode(packet[start : start + 4])  # type: ignore[no-untyped-call]
            packet[start : start + size + length] = b"\0"
        return super()._handle_publish()


class Listener(Protocol):
    """Hears how a connection stands, in the order of its packets."""

    def opened(self, connection: Connection, ahead: bytes | None) -> None: ...
    def subscribed(self, connection: Connection) -> None: ...
    def marks_subscribed(self, connection: Connection, granted: bool) -> None: ...
    def answered(self, connection: Connection, packet: int, came_s: float) -> None: ...
    def disconnecting(self, connection: Connection) -> None: ...


class Link:
    """Each connection has a client, which runs in a thread of its own and calls the `_on` methods.

    They put what they learn in `events`, in order, for the event loop.
    """

    def __init__(
        self,
        settings: MqttSettings,
        receiver: Receiver,
        session: Session,
        receive: Callable[[Connection, MQTTMessage, float], Awaitable[None]],
        asks_of_bridges: bool,
        settle: Callable[[], Awaitable[None]],
    ) -> None:
        """`receive` must release `room` for each message. `settle` waits until all are acknowledged."""
        core = receiver.core
        self._broker = broker = broker_of(settings, core.gateway)._replace(topic=session.topic)
        self._receiver, self._notices, self._loop = receiver, core.notices, asyncio.get_running_loop()
        self._receive, self._asks_of_bridges, self._settle = receive, asks_of_bridges, settle
        self._read_broker = partial(broker_of, settings, core.gateway)
        self._name, self._tls = session.client_id, None
        self.address = authority(broker.host, broker.port)
        self.marks_topic = marks.topic_of(self._name, session.topic)
        self.room = threading.Semaphore(WAITING_MAX)
        self.events: asyncio.Queue[_Event] = asyncio.Queue()
        self.connection = Connection(Freshness(0.0, resumed=True), 0.0, open=False)
        self._asking, self.hangups = False, 0
        """Whether its request for bridges' states awaits an answer, and how often a connection ended so."""
        self.may_mark, self._scouted_s = False, -math.inf
        self._ahead: bytes | None = None
        self._will: bytes | None = None
        self._is_will_refused = False
        """Whether the last attempt failed, perhaps as the broker takes no will from this session."""
        self._has_scouted = False
        """Whether the next connection already has its mark `_ahead`."""
        self._drops, self.closed, self._refused, self.wide = 0, False, False, False
        self._renewal, self._attempted = asyncio.Event(), asyncio.Event()
        self._has_version_5, self._refusals, self._widen_s = False, 0, -math.inf
        """The last is when it may next ask for that version."""
        self._gapped: Connection | None = None
        """The one from which the next attempt takes over."""
        self._session = f"{boot_id()} {broker.host} {broker.port} {self._name}"
        self._stop: Memo[dict[str, float]] = Memo(
            core.spool.data_dir / receiver.own("mqtt"), dict[str, float], core.notices
        )
        self._stopped_s = (self._stop.read() or {}).get(self._session, -math.inf)
        if broker.tls:
            files = [settings.ca_file, settings.cert_file, settings.key_file]
            complain = partial(self._notify, "certificate")
            self._tls = RenewingContext(files, partial(broker_context, settings), complain)
        self.client = Client(CallbackAPIVersion.VERSION2)
        """This one never connects."""

    def note_stop(self, after_s: float) -> None:
        """The next process of this boot can then bound the age of what is queued meanwhile."""
        self._stop.write({self._session: after_s} if math.isfinite(after_s) else {})

    async def stay_connected(self, listener: Listener) -> None:
        """The session outlasts each connection, so the broker sends again what has not been acknowledged."""
        self._listener, retry_s = listener, RETRY_S_MIN
        self._ahead, self._has_scouted = await asyncio.to_thread(self.scout), True
        while True:
            if await self._open():
                retry_s = RETRY_S_MIN
                await self._renewal.wait()
                if self.connection.open:
                    await self._leave_connection()
                    continue
            await asyncio.sleep(retry_s)
            retry_s = min(2 * retry_s, RETRY_S_MAX)

    async def _open(self) -> bool:
        """It never goes back from MQTT 5."""
        may_widen = self._has_version_5 or elapsed_s() >= self._widen_s
        if may_widen and await self._attempt(wide=True):
            return True
        if self._has_version_5 or (may_widen and not self._is_reached) or not await self._attempt(wide=False):
            return False
        self._refusals += may_widen
        if may_widen and self._refusals >= REFUSALS_MAX:
            self._widen_s = elapsed_s() + WIDEN_GAP_S
        return True

    async def _attempt(self, wide: bool) -> bool:
        """Returns whether the broker has accepted the connection."""
        former, before, self.wide, self._is_reached = self.client, self.connection, wide, True
        self._attempted.clear()
        self._renewal.clear()
        _silence(former)
        try:
            self._connect()
            await self._attempted.wait()
        finally:
            former.disconnect()
        await _join(former)
        self._gapped = None
        return self.connection is not before

    async def _leave_connection(self) -> None:
        """After a gap the socket stays open, since a broker queues less for a client that is away."""
        if (connection := self.connection).has_gap:
            await self._settle()
            await asyncio.sleep(ACKNOWLEDGING_S)
        if connection.has_gap and connection.open:
            self._listener.disconnecting(connection)
            connection.close()
            self._gapped, self._asking, self._ahead, self._has_scouted = connection, False, None, True
        else:
            self.wide = True  # It lets the client's thread past a full queue.
            await self.disconnect()
            await self.events.join()

    async def disconnect(self) -> None:
        if self.connection.open:
            self._listener.disconnecting(self.connection)
        self.client.on_disconnect = self.client.on_connect = None
        self.client.disconnect()
        await _join(self.client)
        self.connection.close()

    def renew(self) -> None:
        self._renewal.set()

    def widen(self) -> None:
        """Makes a new connection, by MQTT 5, unless the broker has lately refused that."""
        if elapsed_s() >= self._widen_s:
            self.renew()

    @property
    def is_renewing(self) -> bool:
        return self._renewal.is_set()

    @property
    def may_jam(self) -> bool:
        """A broker that refuses MQTT 5 is no Mosquitto 2."""
        return self._has_version_5 or self._refusals < REFUSALS_MAX

    def fall_behind(self) -> None:
        if not (self.wide or self.is_renewing):
            text = "the disk is too slow for the broker's usual limit of messages in flight"
            if self._receiver.core.spool.is_full:
                text = "the broker must keep what the full spool cannot"
            self._notices.tell("slow_disk", f"{text}: unless it allows more by MQTT 5, it may drop some")
            self.widen()

    async def keep_deadlines(self) -> None:
        """An overdue answer may only be held up, with QoS 0 messages that a new connection would lose.

        So it sends a check: another request, whose answer comes after any earlier one that was not dropped.
        The keep-alive finds a link that is dead.
        """
        awaited, waited_s = None, 0.0
        while True:
            await asyncio.sleep(DEADLINE_STEP_S)
            connection, last = self.connection, awaited
            awaited = connection.opened_s, connection.awaited
            waited_s = waited_s + DEADLINE_STEP_S if awaited == last else 0.0
            if connection.open and (overdue := connection.awaited) is not None and waited_s >= ANSWER_S:
                connection.checks[self.client.unsubscribe(UNUSED_TOPIC)[1]], waited_s = overdue, 0.0
            elif connection.open and not connection.leaving and elapsed_s() > connection.refused_s + ANSWER_S:
                connection.refused_s, connection.granted = math.inf, False
                connection.expect_answer(self.client.subscribe(self._broker.topic, qos=1))

    def _note_answer(self, connection: Connection, packet: int) -> None:
        connection.requests.discard(packet)
        if (
            connection.open
            and (overdue := connection.checks.pop(packet, 0))
            and overdue == connection.awaited
        ):
            self.renew()

    def _log_in(self, client: Client) -> None:
        """The password's file may have been renewed."""
        try:
            self._broker = self._broker._replace(password=self._read_broker().password)
        except InputError as error:
            self._notify("certificate", f"{error}; the old password stays in use")
        client.username_pw_set(self._broker.username, self._broker.password)

    def _new_client(self, name: str, **options: Any) -> Client:
        client = _Client(CallbackAPIVersion.VERSION2, name, **options)
        self._log_in(client)
        if self._tls:
            client.tls_set_context(self._tls)
        client.on_socket_open = _send_at_once
        return client

    def scout(self) -> bytes | None:
        """Blocks. Learns whether the broker passes on marks, and returns the one that it has."""
        if not self.may_mark and elapsed_s() < self._scouted_s + SCOUT_GAP_S:
            return None
        scout = self._new_scout()
        passed = scout.run(self._broker.host, self._broker.port, lambda: not self.closed)
        if passed is not None:
            self.may_mark, self._scouted_s = passed, elapsed_s()
        return scout.mark if passed else None

    def _new_scout(self, mark: bytes | None = None) -> marks.Scout:
        client = self._new_client(marks.scout_name(self._name), clean_session=False, manual_ack=True)
        return marks.Scout(client, self.marks_topic, mark)

    async def send_will(self, will: bytes) -> bool:
        """Returns whether the broker has it. No exit waits for the thread, which a hung broker can hold."""
        scout, until_s = self._new_scout(will), elapsed_s() + PARTING_S
        arguments = self._broker.host, self._broker.port, lambda: elapsed_s() < until_s
        (thread := threading.Thread(target=scout.run, args=arguments, daemon=True)).start()
        await asyncio.to_thread(thread.join, PARTING_S)
        return scout.is_confirmed

    def use_marks(self, connection: Connection) -> None:
        if self.may_mark:
            connection.marks_packet = connection.expect_answer(self.client.subscribe(self.marks_topic, qos=1))
        else:
            connection.freshness.forget_marks()

    def _connect(self) -> None:
        broker, wide = self._broker, self.wide
        self.client = client = self._new_client(
            self._name,
            clean_session=None if wide else False,
            protocol=MQTTProtocolVersion.MQTTv5 if wide else MQTTProtocolVersion.MQTTv311,
            manual_ack=True,
            reconnect_on_failure=False,
        )
        client.max_inflight_messages_set(0)  # Or marks could wait in the client, and be taken for lost.
        client.on_pre_connect = self._on_pre_connect
        client.on_connect, client.on_connect_fail = self._on_connect, self._on_connect_fail
        client.on_subscribe, client.on_unsubscribe = self._on_subscribe, self._on_answer
        client.on_message, client.on_disconnect = self._on_message, self._on_disconnect
        if wide:
            asked = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
            asked.ReceiveMaximum, asked.SessionExpiryInterval = IN_FLIGHT_MAX, FOR_EVER_S
            client.connect_async(broker.host, broker.port, KEEP_ALIVE_S, clean_start=False, properties=asked)
        else:
            client.connect_async(broker.host, broker.port, KEEP_ALIVE_S)
        client.loop_start()

    @property
    def _is_trial(self) -> bool:
        """Whether a refusal may only mean that the broker has no MQTT 5."""
        return self.wide and not self._has_version_5

    def _pass(self, event: _Event) -> None:
        if not self.closed:
            self._loop.call_soon_threadsafe(self.events.put_nowait, event)

    def _notify(self, topic: str, text: str) -> None:
        self._pass(partial(self._receiver.tell, topic, text))

    def _tell(self, trouble: str) -> None:
        self._notify("broker", f"the MQTT broker at {self.address} {trouble}")

    def _on_pre_connect(self, client: Client, *_: Any) -> None:
        if not self._has_scouted:
            self._ahead = self.scout()
        self._has_scouted = False
        self._log_in(client)
        client.will_clear()
        wants_will = (self._ahead or self._gapped) and self._may_use_marks and not self._is_will_refused
        self._will = marks.new_mark() if wants_will else None
        if self._will:
            client.will_set(self.marks_topic, self._will, qos=1)

    @property
    def _may_use_marks(self) -> bool:
        """A broker may allow the scout more than the session."""
        return self.may_mark and self._drops < DROPS_MAX

    def _on_connect_fail(self, client: Client, *_: Any) -> None:
        """Paho passes no cause, but calls this while it handles the exception."""
        self._stopped_s, self._gapped = -math.inf, None  # A broker that was down may have an older queue.
        self._tell(f"cannot be reached ({sys.exception()}); trying again")
        self._is_reached = False
        client.disconnect()
        self._loop.call_soon_threadsafe(self._attempted.set)

    def _on_connect(
        self, client: Client, _data: Any, flags: ConnectFlags, reason: ReasonCode, _more: Any
    ) -> None:
        self._refused = reason.is_failure
        if reason.is_failure:
            if not self._is_trial:
                self._tell(f"refuses this gateway: {reason}")
            return
        freshness = Freshness(elapsed_s(), resumed := flags.session_present)
        self.connection = connection = Connection(
            freshness,
            elapsed_s(),
            wide=self.wide,
            resumed=resumed,
            stopped_s=self._stopped_s,
            will=self._will,
        )
        if self._gapped and resumed:
            connection.ids, connection.mends_gap = self._gapped.ids, True
            freshness.published_after_s = connection.ordered_after_s = self._gapped.ordered_after_s
        self._has_version_5 |= self.wide
        self._asking, self.hangups = False, self.hangups + self._asking
        connection.expect_answer(client.subscribe(self._broker.topic, qos=1))
        if self._may_use_marks:
            self.use_marks(connection)
        self._pass(partial(self._listener.opened, connection, self._ahead))
        self._loop.call_soon_threadsafe(self._attempted.set)

    def _on_subscribe(
        self, client: Client, _data: Any, packet: int, reasons: list[ReasonCode], _more: Any
    ) -> None:
        self._pass(partial(self.connection.requests.discard, packet))
        if packet == self.connection.marks_packet:
            self.connection.marks_packet = 0  # The number will be used again.
            self._pass(partial(self._listener.marks_subscribed, self.connection, reasons[0].value == 1))
            return
        if self._asking:
            self._asking, self.hangups = False, 0
        if self.connection.granted:
            return
        self.connection.granted = True
        if self._asks_of_bridges and self.hangups < HANGUPS_MAX:
            self._asking = True
            self.connection.expect_answer(client.subscribe(STATES, qos=1))
        if reasons[0].is_failure:
            self.connection.refused_s = elapsed_s()
            self._tell(f"refuses the topic {self._broker.topic!r}")
        elif self._drops < DROPS_MAX:
            self._pass(partial(self._notices.withdraw, self._receiver.own("broker")))
        if reasons[0].value == 0:
            text = "grants only QoS 0, so it keeps nothing while this gateway is away"
            self._notify("qos", f"the MQTT broker at {self.address} {text}")
        self._pass(partial(self._listener.subscribed, self.connection))

    def _on_answer(self, _client: Client, _data: Any, packet: int, *_: Any) -> None:
        self._pass(partial(self._note_answer, self.connection, packet))
        self._pass(partial(self._listener.answered, self.connection, packet, elapsed_s()))

    def _on_disconnect(self, *_: Any) -> None:
        connection, refused, self._refused = self.connection, self._refused, False
        if self._is_trial:
            self._has_scouted = True  # The same mark serves the attempt by MQTT 3.1.1.
        else:
            self._is_will_refused, self._stopped_s = bool(self._will) and not connection.open, -math.inf
        if connection.open:
            connection.close()
            self._drops = self._drops + 1 if elapsed_s() - connection.opened_s < 2 * RETRY_S_MAX else 0
            twin = "keeps dropping this gateway: is another running under the same id?"
            self._tell(twin if self._drops >= DROPS_MAX else "was lost; trying again")
        elif not (refused or self._is_trial):
            self._tell(
                "takes the connection and gives no answer: is it down, or does it want TLS or a certificate?"
            )
        self._loop.call_soon_threadsafe(self._note_end)

    def _note_end(self) -> None:
        self._attempted.set()
        self._renewal.set()

    def _on_message(self, _client: Client, _data: Any, message: MQTTMessage) -> None:
        connection, came_s = self.connection, elapsed_s()
        if not self.closed:
            self.room.acquire()
            self._pass(partial(self._receive, connection, message, came_s))


def _silence(client: Client) -> None:
    client.on_connect = client.on_disconnect = client.on_message = None
    client.on_subscribe = client.on_unsubscribe = None


async def _join(client: Client) -> None:
    with contextlib.suppress(AttributeError):  # Paho's thread may end just before it is joined.
        await asyncio.to_thread(client.loop_stop)


def _send_at_once(_client: Client, _data: Any, connection: Any) -> None:
    """The broker sends no more until it has the acknowledgements."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
