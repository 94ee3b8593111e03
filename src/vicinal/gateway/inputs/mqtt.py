"""Takes readings from an MQTT broker, and drains the sessions of former topics."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from typing import NamedTuple

from paho.mqtt.client import MQTTMessage

from vicinal.aio import Background
from vicinal.gateway.inputs import marks
from vicinal.gateway.inputs.bridges import STATES
from vicinal.gateway.inputs.interpreter import Interpreter
from vicinal.gateway.inputs.mqtt_link import HANGUPS_MAX, IN_FLIGHT_MAX, WAITING_MAX, Connection, Link
from vicinal.gateway.inputs.packet_ids import Verdict
from vicinal.gateway.inputs.queue_watch import QueueWatch
from vicinal.gateway.inputs.receiver import Receiver, elapsed_s
from vicinal.gateway.inputs.saver import Saver
from vicinal.gateway.inputs.settings import MqttSettings
from vicinal.gateway.inputs.subscription import Session, Subscriptions
from vicinal.gateway.intake import Intake, Taken

PAUSE_S = 0.1
TWIN_GAP_S = 0.02
ASK_GAP_S = 0.5
HEAVY_S = 0.005
"""After a message that took longer to parse, the rest of the gateway gets as long."""
CLOSING_S = 2.0


class _Owed(NamedTuple):
    """An acknowledgement that is yet to be sent."""

    connection: Connection
    packet: int
    taken: Taken | None


class Subscriber:
    """Takes a gateway's readings from one session.

    The session is persistent, and a message is acknowledged only once `Saver` has it and there is room for
    more. So the broker keeps what comes while the gateway is away or busy.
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
        self._subscriptions, self._own, self._later, self._former = subscriptions, session, later, bool(later)
        self.to_drain: list[Subscriber] = []
        self._receiver, self._notices, self._tasks = receiver, receiver.core.notices, tasks
        may_lack_time = settings.format in ("senml", "json")  # Even a declared time can be "now".
        self._probes = may_lack_time or bool(settings.time_zone or subscriptions.beside[session])
        sessions = [each._own for each in later]
        readers = settings, *map(subscriptions.settings_of, (session, *sessions))
        checks = self._probes and any(each.undated == "check" for each in readers)
        self._link = link = Link(settings, receiver, session, self._receive, checks, self._settle)
        self._interpreter = interpreter = Interpreter(settings, receiver, subscriptions, session, sessions)
        self._watch = QueueWatch(link, interpreter, receiver, subscriptions, session, self._probes)
        if not self._former:
            receiver.leaves_out = lambda message, parsed: interpreter.leaves_out(
                message, parsed, link.connection.resumed
            )
        self._owed: asyncio.Queue[_Owed] = asyncio.Queue()
        self._unacknowledged = 0
        self._newest: Taken | None = None

    async def __aenter__(self) -> None:
        self._receiver.intake.keep_spares()
        for memo in self._subscriptions.memo, self._subscriptions.past.memo, self._subscriptions.queues.memo:
            self._tasks.spawn(asyncio.to_thread(memo.sync))
        loops = [self._link.stay_connected(self._watch), self._link.keep_deadlines()]
        loops += [self._handle_events(), self._acknowledge()]
        loops += [self._watch.keep_probing(), self._watch.keep_scouting()]
        loops += [self._keep_asking()] if self._probes else []
        if not self._former:
            loops += [self._receiver.keep_taking_held()]
            loops += map(self._drain, self.to_drain)
        self._loops = [self._tasks.spawn(each) for each in loops]

    async def prepare_stop(self) -> None:
        if self._probes:
            await self._watch.prove_window()

    async def __aexit__(self, failure: object, *_: object) -> None:
        self._link.closed = True
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0 if failure else CLOSING_S):
                    await self._link.events.join()
                    await self._settle()
                    self._note_stop()
        finally:
            for task in self._loops:
                task.cancel()
            self._link.room.release()
            was_open = self._link.connection.open
            await self._link.disconnect()
            if was_open and not failure:
                await self._watch.part()

    async def _settle(self) -> None:
        await self._owed.join()

    async def _drain(self, former: "Subscriber") -> None:
        while not self._link.connection.subscribed:  # From then on, a message that both match has a twin.
            await asyncio.sleep(PAUSE_S)
        async with former:
            # The new topic may be mistyped, and the old one be put back.
            await self._interpreter.heard.wait()
            await former._leave()
        former._watch.queue.forget()
        self._subscriptions.forget(former._own)

    async def _leave(self) -> None:
        """Ends the subscription, and returns once its queue is empty."""
        while not (connection := self._link.connection).is_drained or self._unacknowledged:
            if connection.prober and not connection.leaving:
                connection.leaving = connection.expect_answer(
                    self._link.client.unsubscribe([self._own.topic, STATES])
                )
            elif connection.prober and connection.left_s < math.inf and not connection.is_drained:
                connection.prober.hurry()
            await asyncio.sleep(PAUSE_S)

    def _note_stop(self) -> None:
        after_s = self._link.connection.freshness.published_after_s
        known = self._link.connection.open and not self._interpreter.may_be_forwarded(elapsed_s())
        if self._probes and not self._former:
            self._link.note_stop(after_s if known else -math.inf)

    async def _handle_events(self) -> None:
        while True:
            event, began_s = await self._link.events.get(), time.monotonic()
            if pending := event():
                await pending
            self._link.events.task_done()
            took_s = time.monotonic() - began_s
            await asyncio.sleep(min(took_s, PAUSE_S) if took_s > HEAVY_S else 0)
            while self._unacknowledged >= WAITING_MAX + (IN_FLIGHT_MAX if self._link.wide else 0):
                await asyncio.sleep(HEAVY_S)
            if self._link.wide:  # The broker no longer waits for acknowledgements, so it must for the socket.
                await self._until_room_for(self._newest)

    async def _await_twin(self, connection: Connection, message: MQTTMessage, came_s: float) -> None:
        """Lets later sessions bring it first. What none of them brings is from this one's time."""
        twin = (
            self._own.client_id,
            message.topic,
            bytes(message.payload),
            connection.freshness.published_after_s,
        )
        for later in self._later:
            while (
                later._own.matches(message.topic)
                and (later._receiver is self._receiver or later._link.connection.open)
                and later._link.connection.freshness.published_after_s < min(came_s, connection.left_s)
                and not (later._link.closed or self._subscriptions.twins.has(*twin))
            ):
                if prober := later._link.connection.prober:
                    prober.hurry()
                await asyncio.sleep(TWIN_GAP_S)

    async def _receive(self, connection: Connection, message: MQTTMessage, came_s: float) -> None:
        if (verdict := self._watch.check_order(connection, message)) is Verdict.AFTER_GAP:
            self._link.room.release()
            return
        is_mark, taken = marks.is_mark(message.topic), None
        if self._later and not is_mark:
            await self._await_twin(connection, message, came_s)
        if any(each._link.closed and not each._former for each in self._later):
            return  # The gateway is stopping, and the broker keeps the message.
        if message.qos:
            connection.freshness.receive()
            connection.repeats += message.dup
        if is_mark:
            self._watch.take_mark(connection, bytes(message.payload))
        elif verdict is not Verdict.REPEAT:
            connection.heard_s = came_s
            self._watch.watch_for_jam(connection, message)
            if not self._interpreter.bridges.take_state(
                message.topic, bytes(message.payload), message.retain, came_s
            ):
                if message.qos and not (message.retain or self._watch.queue.known.is_used):
                    self._watch.queue.note(is_used=True)
                taken = self._interpreter.take(connection, message, came_s, self._link.connection.resumed)
        if message.qos:
            self._owed.put_nowait(_Owed(connection, message.mid, taken))
            self._unacknowledged, self._newest = self._unacknowledged + 1, taken
        self._link.room.release()

    async def _acknowledge(self) -> None:
        saver = Saver(
            self._receiver.intake,
            self._interpreter.save_rest,
            lambda: self._unacknowledged,
            self._link.fall_behind,
        )
        while True:
            batch = [await self._owed.get()]
            batch += [self._owed.get_nowait() for _ in range(self._owed.qsize())]
            await saver.save([each.taken for each in batch if each.taken])
            await self._watch.hold_for_proof()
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
            self._watch.probe()  # After a stall, a mark must meet the queue while that is still full.
            self._link.client.ack(owed.packet, 1)
            connection.freshness.acknowledged()
        self._unacknowledged -= 1
        self._owed.task_done()

    async def _keep_asking(self) -> None:
        """Has the broker send the retained message of each topic that falls silent."""
        while True:
            await asyncio.sleep(ASK_GAP_S)
            now = self._link.connection
            if now.open and now.subscribed and not now.leaving and self._link.hangups < HANGUPS_MAX:
                for topic in self._interpreter.copies.to_ask(elapsed_s()):
                    own = topic == self._own.topic
                    self._link.client.subscribe(topic, qos=int(own))
                    if not own:
                        self._link.client.unsubscribe(topic)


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


@contextlib.asynccontextmanager
async def subscribed(
    intake: Intake, sources: Mapping[str, MqttSettings], tasks: Background
) -> AsyncIterator[None]:
    """Reads every source. Before a clean stop they all seek their last proofs at once, as each may wait."""
    async with contextlib.AsyncExitStack() as stack:
        for each in (made := subscribers(intake, sources, tasks)):
            await stack.enter_async_context(each)
        yield
        await asyncio.gather(*(each.prepare_stop() for each in made))
