"""Takes readings from an MQTT broker, by MQTT 3.1.1, which every broker and network server speaks.

It changes to MQTT 5, by which it can ask for more messages in flight, behind a slow or failed disk, when
queued QoS 0 messages may have jammed the broker's window, and where it needs marks and may send none.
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
from vicinal.gateway.inputs import marks
from vicinal.gateway.inputs.bridges import STATES, Bridges
from vicinal.gateway.inputs.certificates import RenewingContext
from vicinal.gateway.inputs.freshness import Freshness, is_datable
from vicinal.gateway.inputs.prober import STEP_S, Prober
from vicinal.gateway.inputs.queues import Queue
from vicinal.gateway.inputs.readings import Message, Parsed, Reading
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
DRAINED_S = 5.0
"""Without a mark, a former session is given up after this long a quiet."""
UNPROVED_S = 10.0
SCOUT_GAP_S = 60.0
TWO_MEANINGS = "readings are only in uncounted.csv, as other settings of inputs.toml may have counted them"
_Event = Callable[[], Awaitable[None] | None]


@dataclass
class _Connection:
    freshness: Freshness
    opened_s: float
    prober: Prober | None = None
    """Once it has subscribed, and until it closes."""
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
    marks_packet: int | None = None
    """The one that subscribes to its marks."""
    ahead: bytes | None = None
    """The scout's mark, if the queue should have it."""
    is_judged: bool = False
    """Whether its queue has been, or will be, checked for an overflow."""
    repeats: int = 0
    """The messages that an earlier connection had in flight."""
    heard_s: float = -math.inf
    """When its last message came, other than a mark."""

    def close(self) -> None:
        self.open, self.prober = False, None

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
        self._former, self._heard = bool(later), asyncio.Event()
        may_lack_time = settings.format == "senml" or (settings.format == "json" and not settings.time)
        self._probes = may_lack_time or bool(settings.time_zone or subscriptions.beside[session])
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
        self._may_mark, self._scouted_s = False, -math.inf
        self._ahead: bytes | None = None
        self._has_scouted = False
        """Whether the next connection already has its mark `_ahead`."""
        self._has_undated = False
        self._ambiguous: list[Reading] = []
        """Readings that may have two meanings, and are yet to be saved."""
        self._connection = _Connection(Freshness(0.0, resumed=True), 0.0, open=False)
        self._drops, self._closed, self._refused = 0, False, False
        self._unacknowledged, self._wide = 0, False
        self._newest: Taken | None = None
        self._narrow, self._attempted, self._may_jam = asyncio.Event(), asyncio.Event(), True
        self._name, self._tls = self._own.client_id, None
        self._address = authority(broker.host, broker.port)
        self._marks_topic = marks.topic_of(self._name, session.topic)
        self._queue = Queue(subscriptions.queues, self._address, self._name, session.topic)
        self._session = f"{boot_id()} {broker.host} {broker.port} {self._name}"
        self._stop: Memo[dict[str, float]] = Memo(
            core.spool.data_dir / receiver.own("mqtt"), dict[str, float], core.notices
        )
        self._stopped_s = (self._stop.read() or {}).get(self._session, -math.inf)
        if broker.tls:
            files = [settings.ca_file, settings.cert_file, settings.key_file]
            complain = partial(self._notify, "certificate")
            self._tls = RenewingContext(files, partial(_tls_context, settings), complain)
        self._client = Client(CallbackAPIVersion.VERSION2)
        """Each connection has a new one. This never connects."""

    def _new_client(self, name: str, **options: Any) -> Client:
        client = Client(CallbackAPIVersion.VERSION2, name, **options)
        client.username_pw_set(self._broker.username, self._broker.password)
        if self._tls:
            client.tls_set_context(self._tls)
        client.on_socket_open = _send_at_once
        return client

    def _scout(self) -> bytes | None:
        """Blocks. Learns whether the broker passes on marks, and returns the one that it has."""
        if not self._may_mark and elapsed_s() < self._scouted_s + SCOUT_GAP_S:
            return None
        client = self._new_client(marks.scout_name(self._name), clean_session=False, manual_ack=True)
        scout = marks.Scout(client, self._marks_topic)
        passed = scout.run(self._broker.host, self._broker.port, lambda: not self._closed)
        if passed is not None:
            self._may_mark, self._scouted_s = passed, elapsed_s()
        return scout.mark if passed else None

    def _connect(self) -> None:
        broker, wide = self._broker, self._wide
        self._client = client = self._new_client(
            self._name,
            clean_session=None if wide else False,
            protocol=MQTTProtocolVersion.MQTTv5 if wide else MQTTProtocolVersion.MQTTv311,
            manual_ack=True,
        )
        client.reconnect_delay_set(1, RETRY_S_MAX)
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

    async def _disconnect(self) -> None:
        self._client.on_disconnect = self._client.on_connect = None
        self._client.disconnect()
        with contextlib.suppress(AttributeError):  # Paho's thread may end just before it is joined.
            await asyncio.to_thread(self._client.loop_stop)
        self._connection.close()

    async def _stay_connected(self) -> None:
        """Without marks a busy topic needs a wide window, and to widen later withholds what is in flight."""
        self._ahead, self._has_scouted = await asyncio.to_thread(self._scout), True
        if self._probes and not self._may_mark and math.isfinite(self._scouted_s):
            self._narrow.set()
        else:
            self._connect()
        await self._widen()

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

    @property
    def _is_trial(self) -> bool:
        """Whether a refusal may only mean that the broker has no MQTT 5."""
        return self._wide and not (self._connection.open or self._attempted.is_set())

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
        for memo in self._subscriptions.memo, self._subscriptions.past.memo, self._subscriptions.queues.memo:
            self._tasks.spawn(asyncio.to_thread(memo.sync))
        loops = [self._handle_events(), self._acknowledge(), self._stay_connected()]
        loops += [self._keep_probing(), self._keep_scouting()]
        loops += [self._keep_asking()] if self._probes else []
        if not self._former:
            loops += [self._receiver.keep_taking_held()]
            loops += map(self._drain, self.to_drain)
        self._loops = [self._tasks.spawn(each) for each in loops]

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
        former._queue.forget()
        self._subscriptions.forget(former._own)

    async def _leave(self) -> None:
        """Ends the subscription, and returns once its queue is empty."""
        while not (connection := self._connection).is_drained or self._unacknowledged:
            if connection.prober and not connection.leaving:
                connection.leaving = self._client.unsubscribe([self._own.topic, STATES])[1]
            elif connection.prober and connection.left_s < math.inf and not connection.is_drained:
                connection.prober.hurry()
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
        twin = self._name, message.topic, bytes(message.payload), connection.freshness.published_after_s
        for later in self._later:
            while (
                later._own.matches(message.topic)
                and (later._receiver is self._receiver or later._connection.open)
                and later._connection.freshness.published_after_s < min(came_s, connection.left_s)
                and not (later._closed or self._subscriptions.twins.has(*twin))
            ):
                if prober := later._connection.prober:
                    prober.hurry()
                await asyncio.sleep(TWIN_GAP_S)

    async def _receive(self, connection: _Connection, message: MQTTMessage, came_s: float) -> None:
        is_mark, taken = marks.is_mark(message.topic), None
        if self._later and not is_mark:
            await self._await_twin(connection, message, came_s)
        if any(each._closed and not each._former for each in self._later):
            return  # The gateway is stopping, and the broker keeps the message.
        if message.qos:
            connection.freshness.receive()
            connection.repeats += message.dup
        if is_mark:
            self._take_mark(connection, bytes(message.payload))
        else:
            connection.heard_s = came_s
            self._watch_for_jam(connection, message)
            if not self._bridges.take_state(message.topic, bytes(message.payload), message.retain, came_s):
                taken = self._take(connection, message, came_s)
        if message.qos:
            self._owed.put_nowait(_Owed(connection, message.mid, taken))
            self._unacknowledged, self._newest = self._unacknowledged + 1, taken
        self._room.release()

    def _watch_for_jam(self, connection: _Connection, message: MQTTMessage) -> None:
        if self._may_jam and self._probes and not (message.qos or message.retain):
            jammed = connection.freshness.receive_unconfirmed(IN_FLIGHT_MAX if connection.wide else 1)
            if jammed and connection.open:
                self._narrow.set()
        if not self._probes and self._may_jam and connection.may_be_jammed_by(message):
            self._narrow.set()  # With no probes, nothing would show that the queue stands still.

    def _take_mark(self, connection: _Connection, mark: bytes) -> None:
        freshness = connection.freshness
        if mark == connection.ahead:
            connection.ahead = None  # Overlapping topics may bring it twice.
            self._queue.ended_at(freshness.received - connection.repeats)
        self._queue.passed(mark)
        if freshness.came_back(mark) and connection.open and not self._narrow.is_set():
            self._queue.dropped_a_mark()
        self._judge_queue(connection)

    def _judge_queue(self, connection: _Connection) -> None:
        if not connection.is_judged and (length := connection.freshness.backlog) is not None:
            connection.is_judged = True
            self._queue.seemed_to_hold(length - connection.repeats)

    def _take(self, connection: _Connection, message: MQTTMessage, came_s: float) -> Taken | None:
        now_s, topic, payload = time.time(), message.topic, bytes(message.payload)
        if message.qos and not (message.retain or self._queue.known.is_used):
            self._queue.note(is_used=True)
        if message.retain and (
            any(each._own.matches(topic) for each in self._later) or self._copies.take_answer(topic, payload)
        ):
            return None
        after_s = connection.freshness.published_after_s
        if not message.retain and self._subscriptions.twins.take(self._name, topic, payload, after_s):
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
        if self._may_have_counted(connection, content, parsed, bool(message.dup)):
            self._ambiguous += parsed.readings
            return None
        self._has_undated |= parsed.lacks_time
        if parsed.lacks_time and not copy and "check" in (self._settings.undated, settings.undated):
            self._copies.note(topic, payload, retained, came_s, self._receiver.period_s(parsed))
        self._receiver.hold(content, parsed)
        if (found := parsed.readings or parsed.undated) or parsed.unsettled:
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

    def _may_have_counted(self, connection: _Connection, message: Message, parsed: Parsed, dup: bool) -> bool:
        """Whether a later session's settings, or this one's earlier ones, may have read it otherwise."""
        known, others = self._subscriptions, list[PayloadSettings]()
        if self._later and not (known.twins.is_whole or connection.is_live):
            others += [
                known.settings_of(each._own) for each in self._later if each._own.matches(message.topic)
            ]
        if dup and parsed.readings:
            others += known.own_earlier_settings(self._own, max(each.time_s for each in parsed.readings))
        return any(self._receiver.counts_otherwise(message, parsed, each) for each in others)

    async def _save_rest(self) -> bool:
        """Saves all but the readings that count. Returns False if the disk does not take that."""
        core = self._receiver.core
        if ambiguous := self._ambiguous.copy():
            try:
                for sensor, kind, time_s, value in ambiguous:
                    core.spool.keep_uncounted(f"{sensor}/{kind}", time_s, value)
            except OSError:
                return False
            if not await core.spool.sync():
                return False
            for each in ambiguous:
                core.tally.losses.add(TWO_MEANINGS, f"{each.sensor}/{each.kind}")
            del self._ambiguous[: len(ambiguous)]
        return await self._subscriptions.twins.save() and await self._receiver.save_held()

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
        saver = Saver(self._receiver.intake, self._save_rest, lambda: self._unacknowledged, self._fall_behind)
        while True:
            batch = [await self._owed.get()]
            batch += [self._owed.get_nowait() for _ in range(self._owed.qsize())]
            await saver.save([each.taken for each in batch if each.taken])
            await self._hold_for_proof()
            for each in batch:
                await self._until_room_for(each.taken)
                self._send_acknowledgement(each)

    async def _until_room_for(self, taken: Taken | None) -> None:
        while taken and not taken.job.done and not self._receiver.core.filing.has_room(taken.job.sender):
            self._notices.tell("backlog", "too many readings wait to be filed; the broker keeps the rest")
            await asyncio.sleep(PAUSE_S)

    @property
    def _needs_proofs(self) -> bool:
        """Whether readings depend on them. Otherwise they only show an overflow."""
        return self._has_undated or bool(self._subscriptions.beside[self._own])

    async def _hold_for_proof(self) -> None:
        connection = self._connection
        if not (self._needs_proofs and (prober := connection.prober) and prober.should_hold()):
            return
        if self._bridges.is_in_doubt(elapsed_s()):
            return  # The pause would pass for the end of a bridge's queue.
        may_widen = self._may_jam and not self._wide
        is_in_vain = may_widen and prober.may_fill_window()
        if (is_in_vain or not await prober.hold(lambda: connection.open and not self._closed)) and may_widen:
            self._narrow.set()

    def _send_acknowledgement(self, owed: _Owed) -> None:
        connection = owed.connection
        if connection.open:  # On another connection the number may be another message's.
            self._probe()  # After a stall, a mark must meet the queue while that is still full.
            self._client.ack(owed.packet, 1)
            connection.freshness.acknowledged()
        self._unacknowledged -= 1
        self._owed.task_done()

    def _probe(self) -> None:
        connection = self._connection
        if (prober := connection.prober) and (
            self._probes or not connection.is_judged or (prober.may_mark and self._queue.known.is_used)
        ):
            prober.step(eager=self._probes)

    async def _keep_probing(self) -> None:
        while True:
            self._probe()
            await asyncio.sleep(STEP_S)

    async def _keep_scouting(self) -> None:
        """A broker's rules for marks can change while the connection lasts."""
        while True:
            await asyncio.sleep(UNPROVED_S)
            connection, topic = self._connection, self._receiver.own("marks")
            prober, is_needed = connection.prober, self._needs_proofs or connection.freshness.marks_awaited
            if not prober:
                continue
            if not (is_needed and prober.is_overdue(UNPROVED_S)):
                if not self._former:
                    self._notices.withdraw(topic)
                continue
            await asyncio.to_thread(self._scout)
            if connection.open and self._may_mark != prober.may_mark:
                self._use_marks(connection)
                prober.may_mark = self._may_mark
            if self._needs_proofs and not self._may_mark:
                harm = "readings with no time are withheld" if self._has_undated else "a former topic's waits"
                text = f"never shows its queue empty, so {harm}"
                remedy = f"let this gateway write and read {marks.filter_for(self._own.topic)}"
                self._receiver.tell("marks", f"the MQTT broker at {self._address} {text}; {remedy}")

    def _use_marks(self, connection: _Connection) -> None:
        if self._may_mark:
            connection.marks_packet = self._client.subscribe(self._marks_topic, qos=1)[1]
        else:
            connection.freshness.forget_marks()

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

    def _opened(self, connection: _Connection, ahead: bytes | None) -> None:
        self._queue.opened(connection.resumed)
        if ahead and self._queue.known.has_marks:
            connection.ahead, connection.is_judged = ahead, True
            for mark in self._queue.sent_ahead(ahead):
                connection.freshness.expect(mark)
        self._attempted.set()

    def _subscribed(self, connection: _Connection) -> None:
        connection.subscribed = True
        if connection.open:
            connection.prober = Prober(
                self._client, connection.freshness, self._marks_topic, self._probe_gap_s
            )
            connection.prober.may_mark = connection.marks_packet is not None
            self._probe()

    def _marks_subscribed(self, connection: _Connection, granted: bool) -> None:
        self._queue.note(has_marks=granted, ahead=self._queue.known.ahead if granted else ())
        if connection.prober and not granted:
            connection.prober.may_mark = False
            connection.freshness.forget_marks()

    def _answered(self, connection: _Connection, packet: int, came_s: float) -> None:
        if packet == connection.leaving and connection.left_s == math.inf:
            connection.left_s = came_s
        connection.freshness.answered(packet, came_s)
        self._judge_queue(connection)

    def _pass(self, event: _Event) -> None:
        if not self._closed:
            self._loop.call_soon_threadsafe(self._events.put_nowait, event)

    def _notify(self, topic: str, text: str) -> None:
        self._pass(partial(self._receiver.tell, topic, text))

    def _tell(self, trouble: str) -> None:
        self._notify("broker", f"the MQTT broker at {self._address} {trouble}")

    def _on_pre_connect(self, *_: Any) -> None:
        if not self._has_scouted:
            self._ahead = self._scout()
        self._has_scouted = False

    def _on_connect_fail(self, *_: Any) -> None:
        """Paho passes no cause, but calls this while it handles the exception."""
        self._stopped_s = -math.inf  # A broker that was down may come back with an older queue.
        self._tell(f"cannot be reached ({sys.exception()}); trying again")

    def _on_connect(
        self, client: Client, _data: Any, flags: ConnectFlags, reason: ReasonCode, _more: Any
    ) -> None:
        self._refused = reason.is_failure
        if reason.is_failure:
            if not self._is_trial:
                self._tell(f"refuses this gateway: {reason}")
            return
        freshness = Freshness(elapsed_s(), resumed := flags.session_present)
        self._connection = connection = _Connection(
            freshness, elapsed_s(), wide=self._wide, resumed=resumed, stopped_s=self._stopped_s
        )
        self._asking, self._hangups = False, self._hangups + self._asking
        client.subscribe(self._broker.topic, qos=1)
        if self._may_mark and self._drops < DROPS_MAX:  # A broker may allow the scout more than the session.
            self._use_marks(connection)
        self._pass(partial(self._opened, connection, self._ahead))

    def _on_subscribe(
        self, client: Client, _data: Any, packet: int, reasons: list[ReasonCode], _more: Any
    ) -> None:
        if packet == self._connection.marks_packet:
            self._connection.marks_packet = 0  # The number will be used again.
            self._pass(partial(self._marks_subscribed, self._connection, reasons[0].value == 1))
            return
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
        if reasons[0].value == 0:
            text = "grants only QoS 0, so it keeps nothing while this gateway is away"
            self._notify("qos", f"the MQTT broker at {self._address} {text}")
        self._pass(partial(self._subscribed, self._connection))

    def _on_answer(self, _client: Client, _data: Any, packet: int, *_: Any) -> None:
        self._pass(partial(self._answered, self._connection, packet, elapsed_s()))

    def _on_disconnect(self, *_: Any) -> None:
        connection, refused, self._refused = self._connection, self._refused, False
        if not self._is_trial:
            self._stopped_s = -math.inf
        if connection.open:
            connection.close()
            self._drops = self._drops + 1 if elapsed_s() - connection.opened_s < 2 * RETRY_S_MAX else 0
            twin = "keeps dropping this gateway: is another running under the same id?"
            self._tell(twin if self._drops >= DROPS_MAX else "was lost; trying again")
        elif not (refused or self._is_trial):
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
