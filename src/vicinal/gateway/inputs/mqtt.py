"""Takes readings from an MQTT broker, by MQTT 3.1.1, which every broker and network server speaks.

It changes to MQTT 5, by which it can ask for more messages in flight, behind a slow or failed disk, and when
queued QoS 0 messages may have jammed the broker's window.
"""

import asyncio
import contextlib
import math
import socket
import ssl
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion, MQTTProtocolVersion
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from paho.mqtt.reasoncodes import ReasonCode

from vicinal.aio import Background
from vicinal.core.process import boot_id
from vicinal.gateway.inputs.bridges import STATES, Bridges
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.gateway.inputs.freshness import Freshness, is_datable
from vicinal.gateway.inputs.readings import Message, Parsed
from vicinal.gateway.inputs.receiver import AGE_S_MAX, Receiver, elapsed_s
from vicinal.gateway.inputs.retained import RetainedCopies
from vicinal.gateway.inputs.saver import Saver
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings, broker_of
from vicinal.gateway.inputs.subscription import Session, Subscriptions
from vicinal.gateway.intake import Intake, Taken
from vicinal.gateway.memo import Memo
from vicinal.site.settings import authority

KEEP_ALIVE_S = 10
RETRY_S_MAX = 5
WAITING_MAX = 64
"""Messages that wait to be parsed, and again those that wait to be acknowledged. Then the broker has to."""
IN_FLIGHT_MAX = 16_384
"""Asked for by MQTT 5. It is two usual windows of the most sensors, at a message a second from each."""
WIDEN_GAP_S = 120.0
FOR_EVER_S = 0xFFFF_FFFF
DROPS_MAX = 3
HANGUPS_MAX = 2
"""Some brokers hang up on a client that asks for a topic under `$SYS`. They have no bridges to tell of."""
PROBE_GAPS_S = 1.0, 10.0
"""The least and the most. Within those it is a tenth of the period."""
PAUSE_S = 0.1
TWIN_GAP_S = 0.02
ASK_GAP_S = 0.5
HEAVY_S = 0.005
"""After a message that took longer to parse, the rest of the gateway gets as long."""
CLOSING_S = 2.0
_Event = Callable[[], Awaitable[None] | None]


@dataclass
class _Connection:
    freshness: Freshness
    opened_s: float
    wide: bool = False
    resumed: bool = True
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

    def may_be_jammed_by(self, message: MQTTMessage) -> bool:
        """Call it with each. Only a queue's messages come before the subscription is answered."""
        self.had_queue |= not self.subscribed
        return self.had_queue and self.open and not (self.wide or message.qos or message.retain)

    @property
    def is_live(self) -> bool:
        """Whether all that the broker had queued has come."""
        return self.subscribed and self.freshness.published_after_s >= self.opened_s


class _Owed(NamedTuple):
    """An acknowledgement that is yet to be sent."""

    connection: _Connection
    packet: int
    taken: Taken | None


class Subscriber:
    """Takes a gateway's readings from an MQTT broker.

    The session is persistent, and a message is acknowledged only once `Saver` has it and there is room for
    more. So the broker keeps what comes while the gateway is away or busy.

    The client runs in a thread of its own, which calls the `_on` methods. They pass what they learn to the
    event loop, in order.
    """

    def __init__(
        self,
        settings: MqttSettings,
        receiver: Receiver,
        tasks: Background,
        subscriptions: Subscriptions,
        session: Session,
        later: Sequence["Subscriber"] = (),
    ) -> None:
        """A former session has `later` ones, and is read until `_leave`."""
        core = receiver.core
        broker = broker_of(settings, core.gateway)
        self._subscriptions, self._own, self._later = subscriptions, session, later
        self.to_drain: list[Subscriber] = []
        self._broker = broker._replace(topic=self._own.topic)
        self._receiver, self._notices, self._loop = receiver, core.notices, asyncio.get_running_loop()
        self._settings, self._tasks = settings, tasks
        self._former, self._drained, self._heard = bool(later), asyncio.Event(), asyncio.Event()
        may_lack_time = settings.format == "senml" or (settings.format == "json" and not settings.time)
        self._probes = may_lack_time or bool(subscriptions.beside[session])
        readers = settings, *map(subscriptions.settings_of, (session, *(each._own for each in later)))
        self._checks = self._probes and any(each.undated == "check" for each in readers)
        if not self._former:
            receiver.leaves_out = self._leaves_out
        self._bridges, self._asking, self._hangups = Bridges(), False, 0
        """Whether its request for their states awaits an answer, and how often a connection ended so."""
        self._copies = RetainedCopies(core.timing.period_s)
        self._probe_gap_s = min(max(core.timing.period_s / 10, PROBE_GAPS_S[0]), PROBE_GAPS_S[1])
        self._room = threading.Semaphore(WAITING_MAX)
        self._events: asyncio.Queue[_Event] = asyncio.Queue()
        self._owed: asyncio.Queue[_Owed] = asyncio.Queue()
        self._in_doubt, self._probed_s = True, 0.0
        self._connection = _Connection(Freshness(0.0, resumed=True), 0.0, open=False)
        self._drops, self._closed, self._refused = 0, False, False
        self._unacknowledged, self._wide = 0, False
        self._newest: Taken | None = None
        self._narrow, self._attempted, self._may_jam = asyncio.Event(), asyncio.Event(), True
        self._name, self._tls = self._own.client_id, None
        self._session = f"{boot_id()} {broker.host} {broker.port} {self._name}"
        self._stop: Memo[dict[str, float]] = Memo(
            core.spool.data_dir / receiver.own("mqtt"), dict[str, float], core.notices
        )
        self._stopped_s = (self._stop.read() or {}).get(self._session, -math.inf)
        if broker.tls:
            files = [settings.ca_file, settings.cert_file, settings.key_file]
            complain = partial(self._notify, "certificate")
            self._tls = RenewingContext(files, partial(_tls_context, settings), complain)

    def _connect(self) -> None:
        broker, wide = self._broker, self._wide
        self._client = client = Client(
            CallbackAPIVersion.VERSION2,
            self._name,
            clean_session=None if wide else False,
            protocol=MQTTProtocolVersion.MQTTv5 if wide else MQTTProtocolVersion.MQTTv311,
            manual_ack=True,
        )
        client.username_pw_set(broker.username, broker.password)
        client.reconnect_delay_set(1, RETRY_S_MAX)
        if self._tls:
            client.tls_set_context(self._tls)
        client.on_socket_open = _send_at_once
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

    async def _disconnect(self) -> None:
        self._client.on_disconnect = self._client.on_connect = None
        self._client.disconnect()
        with contextlib.suppress(AttributeError):  # Paho's thread may end just before it is joined.
            await asyncio.to_thread(self._client.loop_stop)
        self._connection.open = False

    async def _widen(self) -> None:
        """The session goes on, so the broker sends again what has not been acknowledged."""
        while True:
            await self._narrow.wait()
            await self._reconnect(wide=True)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(2 * KEEP_ALIVE_S):
                    await self._attempted.wait()
            if not self._connection.open:
                self._may_jam &= not self._attempted.is_set()  # One that refuses is no Mosquitto 2.
                await self._reconnect(wide=False)
                await asyncio.sleep(WIDEN_GAP_S)
                self._narrow.clear()

    def _fall_behind(self) -> None:
        if not (self._wide or self._narrow.is_set()):
            text = "the disk is too slow for the broker's usual limit of messages in flight"
            if self._receiver.core.spool.is_full:
                text = "the broker must keep what the full spool cannot"
            self._notices.tell("slow_disk", f"{text}: unless it allows more by MQTT 5, it may drop some")
            self._narrow.set()

    async def _reconnect(self, wide: bool) -> None:
        self._wide = True  # It lets the client's thread past a full queue.
        await self._disconnect()
        await self._events.join()
        self._wide = wide
        self._attempted.clear()
        self._narrow.clear()
        self._connect()

    async def __aenter__(self) -> None:
        self._receiver.intake.keep_spares()
        for memo in self._subscriptions.memo, self._subscriptions.past.memo:
            self._tasks.spawn(asyncio.to_thread(memo.sync))
        loops = [self._handle_events(), self._acknowledge(), self._widen()]
        loops += [self._keep_probing(), self._keep_asking()] if self._probes else []
        if not self._former:
            loops += [self._receiver.keep_taking_held()]
            loops += map(self._drain, self.to_drain)
        self._loops = [self._tasks.spawn(each, vital=True) for each in loops]
        self._connect()

    async def __aexit__(self, failure: object, *_: object) -> None:
        self._closed = True
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0 if failure else CLOSING_S):
                    await self._events.join()
                    await self._owed.join()
                    self._note_stop()
        finally:
            for task in self._loops:
                task.cancel()
            self._room.release()
            await self._disconnect()

    async def _drain(self, former: "Subscriber") -> None:
        while not self._connection.subscribed:  # From then on, a message that both match has a twin.
            await asyncio.sleep(PAUSE_S)
        async with former:
            await self._heard.wait()  # The new topic may be mistyped, and the old one be put back.
            await former._leave()
        self._subscriptions.forget(former._own)

    async def _leave(self) -> None:
        """Ends the subscription, and returns once its queue is empty."""
        while not self._drained.is_set():
            if (connection := self._connection).open and connection.subscribed and not connection.leaving:
                connection.leaving = self._client.unsubscribe([self._own.topic, STATES])[1]
            await asyncio.sleep(PAUSE_S)

    def _note_stop(self) -> None:
        """The next process of this boot can then bound the age of what is queued meanwhile."""
        after_s = self._connection.freshness.published_after_s
        known = self._connection.open and math.isfinite(after_s) and not self._may_be_forwarded(elapsed_s())
        if self._probes and not self._former:
            self._stop.write({self._session: after_s} if known else {})

    async def _handle_events(self) -> None:
        while True:
            event, began_s = await self._events.get(), time.monotonic()
            if pending := event():
                await pending
            self._events.task_done()
            took_s = time.monotonic() - began_s
            await asyncio.sleep(min(took_s, PAUSE_S) if took_s > HEAVY_S else 0)
            while self._unacknowledged >= WAITING_MAX + IN_FLIGHT_MAX * self._wide:
                await asyncio.sleep(HEAVY_S)
            if self._wide:  # The broker no longer waits for acknowledgements, so it must for the socket.
                await self._until_room_for(self._newest)

    async def _await_twin(self, connection: _Connection, message: MQTTMessage, came_s: float) -> None:
        """Lets later sessions bring it first. What none of them brings is from this one's time."""
        twin = self._own, message.topic, bytes(message.payload), connection.freshness.published_after_s
        for later in self._later:
            while (
                later._own.matches(message.topic)
                and (later._receiver is self._receiver or later._connection.open)
                and later._connection.freshness.published_after_s < came_s
                and not (later._closed or self._subscriptions.has_twin(*twin))
            ):
                later._probe()
                await asyncio.sleep(TWIN_GAP_S)

    async def _receive(self, connection: _Connection, message: MQTTMessage, came_s: float) -> None:
        if self._later:
            await self._await_twin(connection, message, came_s)
            if any(each._closed and not each._former for each in self._later):
                return  # The gateway is stopping, and the broker keeps the message.
        if message.qos:
            connection.freshness.received()
        elif self._may_jam and self._probes and not message.retain:
            jammed = connection.freshness.received_unconfirmed(IN_FLIGHT_MAX if connection.wide else 1)
            if jammed and connection.open:
                self._narrow.set()
        if not self._probes and self._may_jam and connection.may_be_jammed_by(message):
            self._narrow.set()  # With no probes, nothing would show that the queue stands still.
        is_state = self._bridges.take_state(message.topic, bytes(message.payload), message.retain, came_s)
        taken = None if is_state else self._take(connection, message, came_s)
        if message.qos:
            self._owed.put_nowait(_Owed(connection, message.mid, taken))
            self._unacknowledged, self._newest = self._unacknowledged + 1, taken
        self._room.release()

    def _take(self, connection: _Connection, message: MQTTMessage, came_s: float) -> Taken | None:
        now_s, topic, payload = time.time(), message.topic, bytes(message.payload)
        if message.retain and (
            any(each._own.matches(topic) for each in self._later) or self._copies.take_answer(topic, payload)
        ):
            return None
        after_s = connection.freshness.published_after_s
        if not message.retain and self._subscriptions.take_twin(self._own, topic, payload, after_s):
            self._heard.set()
            return None
        copy = not message.retain and self._copies.is_copy(topic, payload, came_s)
        settings = self._settings_for(connection, message)
        forwarded = self._may_be_forwarded(came_s, settings)
        # With no sign of a bridge, a copy may be a steady device's new reading, and so is withheld.
        retained = bool(message.retain) or (copy and forwarded)
        received_s = now_s - (elapsed_s() - came_s)
        age_s = came_s - after_s
        core = self._receiver.core
        fresh = not (forwarded or copy) and (
            is_datable(age_s, received_s, self._probe_gap_s + AGE_S_MAX, core.timing)
            or (
                core.clock_check.verified
                and 0 <= came_s - connection.stopped_s <= received_s % core.timing.window_s
            )
        )
        again = retained or bool(message.dup)
        waited = not again and (forwarded or age_s > core.timing.period_s + self._probe_gap_s)
        content = Message(payload, received_s, topic, again or not fresh, retained, waited, settings)
        parsed = self._receiver.parse(content, bool(settings.shared))
        if core.clock_check.verified and not core.clock.look():
            self._subscriptions.note_time(now_s)
        if message.retain and self._leaves_out(content, parsed):
            return None
        if parsed.lacks_time and not copy and "check" in (self._settings.undated, settings.undated):
            self._copies.note(topic, payload, retained, came_s, self._receiver.period_s(parsed))
        self._receiver.hold(content, parsed)
        if found := parsed.readings or parsed.undated:
            self._heard.set()
            if not message.retain:
                self._subscriptions.expect_twins(self._own, topic, payload, came_s)
        return self._receiver.take(parsed, now_s, kept=message.qos > 0) if found else None

    def _settings_for(self, connection: _Connection, message: MQTTMessage) -> PayloadSettings:
        """Those of the session that had its topic when it was published."""
        own = self._own
        if self._former and connection.is_live:
            own = self._subscriptions.latest_for(own, message.topic)
        return self._subscriptions.settings_of(own)

    def _leaves_out(self, message: Message, parsed: Parsed) -> bool:
        """For a retained one. Unless it came at QoS 0 during a stop, a session has brought it or will."""
        stamp_s, topic = max((each.time_s for each in parsed.readings), default=None), message.topic
        if was_read := stamp_s is not None and any(
            self._receiver.counts_otherwise(message, parsed, settings)
            if settings
            else self._connection.resumed and self._settings.format != "senml"  # Which has one meaning.
            for settings in self._subscriptions.earlier_settings(self._own, topic, stamp_s)
        ):
            text = "is left out, as it is from the time of other settings, which may have counted it"
            self._receiver.tell("retained", f"the retained message on {topic[:80]!r} {text}")
        return was_read

    def _may_be_forwarded(self, came_s: float, settings: PayloadSettings | None = None) -> bool:
        """Whether a message may have waited before it reached this broker, by its settings or the present."""
        undated = self._settings.undated, (settings or self._settings).undated
        return "withhold" in undated or ("check" in undated and self._bridges.may_replay(came_s))

    async def _acknowledge(self) -> None:
        saver = Saver(
            self._receiver.intake,
            self._receiver.save_held,
            lambda: self._unacknowledged,
            self._fall_behind,
        )
        while True:
            batch = [await self._owed.get()]
            batch += [self._owed.get_nowait() for _ in range(self._owed.qsize())]
            await saver.save([each.taken for each in batch if each.taken])
            for each in batch:
                await self._until_room_for(each.taken)
                self._send_acknowledgement(each)

    async def _until_room_for(self, taken: Taken | None) -> None:
        while taken and not taken.job.done and not self._receiver.core.filing.has_room(taken.job.sender):
            self._notices.tell("backlog", "too many readings wait to be filed; the broker keeps the rest")
            await asyncio.sleep(PAUSE_S)

    def _send_acknowledgement(self, owed: _Owed) -> None:
        connection = owed.connection
        if connection.open:  # On another connection the number may be another message's.
            probing = elapsed_s() - self._probed_s >= (PAUSE_S if self._in_doubt else self._probe_gap_s / 2)
            if probing:
                self._probe()
            self._client.ack(owed.packet, 1)
            connection.freshness.acknowledged()
            if probing:
                self._probe()
        self._unacknowledged -= 1
        self._owed.task_done()

    async def _keep_probing(self) -> None:
        while True:
            if elapsed_s() - self._probed_s >= (2 * PAUSE_S if self._in_doubt else self._probe_gap_s):
                self._probe()
            await asyncio.sleep(2 * PAUSE_S)

    async def _keep_asking(self) -> None:
        """Has the broker send the retained message of each topic that falls silent."""
        while True:
            await asyncio.sleep(ASK_GAP_S)
            now = self._connection
            if now.open and now.subscribed and not now.leaving and self._hangups < HANGUPS_MAX:
                for topic in self._copies.to_ask(elapsed_s()):
                    own = topic == self._broker.topic
                    self._client.subscribe(topic, qos=int(own))
                    if not own:
                        self._client.unsubscribe(topic)

    def _probe(self) -> None:
        connection = self._connection
        if self._probes and connection.open and connection.subscribed and connection.freshness.may_probe():
            self._probed_s = elapsed_s()
            _, packet = self._client.unsubscribe("vicinal/no-such-topic")
            connection.freshness.probed(packet or 0, self._probed_s)

    def _subscribed(self, connection: _Connection) -> None:
        connection.subscribed = True
        self._probe()

    def _answered(self, connection: _Connection, packet: int, came_s: float) -> None:
        if packet == connection.leaving:
            connection.left_s = came_s
        self._in_doubt = not connection.freshness.answered(packet, came_s)
        if connection.freshness.published_after_s >= connection.left_s and not self._unacknowledged:
            self._drained.set()

    def _pass(self, event: _Event) -> None:
        if not self._closed:
            self._loop.call_soon_threadsafe(self._events.put_nowait, event)

    def _notify(self, topic: str, text: str) -> None:
        self._pass(partial(self._receiver.tell, topic, text))

    def _tell(self, trouble: str) -> None:
        self._notify(
            "broker", f"the MQTT broker at {authority(self._broker.host, self._broker.port)} {trouble}"
        )

    def _on_connect_fail(self, *_: Any) -> None:
        """Paho passes no cause, but calls this while it handles the exception."""
        self._stopped_s = -math.inf  # A broker that was down may come back with an older queue.
        self._tell(f"cannot be reached ({sys.exception()}); trying again")

    def _on_connect(
        self, client: Client, _data: Any, flags: ConnectFlags, reason: ReasonCode, _more: Any
    ) -> None:
        self._refused = reason.is_failure
        if reason.is_failure:
            self._tell(f"refuses this gateway: {reason}")
            return
        freshness = Freshness(elapsed_s(), flags.session_present, self._wide)
        self._connection = _Connection(
            freshness, elapsed_s(), self._wide, flags.session_present, stopped_s=self._stopped_s
        )
        self._asking, self._hangups = False, self._hangups + self._asking
        client.subscribe(self._broker.topic, qos=1)
        self._pass(self._attempted.set)

    def _on_subscribe(
        self, client: Client, _data: Any, _id: int, reasons: list[ReasonCode], _more: Any
    ) -> None:
        if self._asking:
            self._asking, self._hangups = False, 0
        if self._connection.granted:
            return
        self._connection.granted = True
        if self._checks and self._hangups < HANGUPS_MAX:
            self._asking = True
            client.subscribe(STATES, qos=1)
        if reasons[0].is_failure:
            self._tell(f"refuses the topic {self._broker.topic!r}")
        elif self._drops < DROPS_MAX:
            self._pass(partial(self._notices.withdraw, self._receiver.own("broker")))
        self._pass(partial(self._subscribed, self._connection))

    def _on_answer(self, _client: Client, _data: Any, packet: int, *_: Any) -> None:
        self._pass(partial(self._answered, self._connection, packet, elapsed_s()))

    def _on_disconnect(self, *_: Any) -> None:
        connection, refused, self._refused = self._connection, self._refused, False
        self._stopped_s = -math.inf
        if connection.open:
            connection.open = False
            self._drops = self._drops + 1 if elapsed_s() - connection.opened_s < 2 * RETRY_S_MAX else 0
            twin = "keeps dropping this gateway: is another running under the same id?"
            self._tell(twin if self._drops >= DROPS_MAX else "was lost; trying again")
        elif not refused:
            self._tell(
                "takes the connection and gives no answer: is it down, or does it want TLS or a certificate?"
            )
        self._pass(self._attempted.set)

    def _on_message(self, _client: Client, _data: Any, message: MQTTMessage) -> None:
        came_s = elapsed_s()
        if not self._closed:
            self._room.acquire()
            self._pass(partial(self._receive, self._connection, message, came_s))


def subscribers(intake: Intake, sources: Mapping[str, MqttSettings], tasks: Background) -> list[Subscriber]:
    """One for each source. Each also drains its former sessions."""
    subscriptions, made = Subscriptions(intake.core, sources), dict[Session, Subscriber]()
    receivers = {name: Receiver(intake, settings, "mqtt", name) for name, settings in sources.items()}
    for session in [*subscriptions.own.values(), *reversed(subscriptions.former)]:
        name, later = subscriptions.source_of(session), [made[s] for s in subscriptions.later_than(session)]
        made[session] = Subscriber(sources[name], receivers[name], tasks, subscriptions, session, later)
        if later:
            made[subscriptions.own[name]].to_drain.append(made[session])
    return [made[session] for session in subscriptions.own.values()]


def _send_at_once(_client: Client, _data: Any, connection: Any) -> None:
    """The broker sends no more until it has the acknowledgements."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def _tls_context(settings: MqttSettings) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=settings.ca_file)
    if settings.cert_file:
        context.load_cert_chain(settings.cert_file, settings.key_file)
    return context
