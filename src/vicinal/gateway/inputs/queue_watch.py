"""Learns how far an MQTT session's queue has been read, and whether it has overflowed."""

import asyncio
import math
import time

from paho.mqtt.client import MQTTMessage

from vicinal.gateway.inputs import marks
from vicinal.gateway.inputs.interpreter import Interpreter
from vicinal.gateway.inputs.mqtt_link import IN_FLIGHT_MAX, Connection, Link
from vicinal.gateway.inputs.packet_ids import Verdict
from vicinal.gateway.inputs.prober import LOOK_S, STEP_S, Prober
from vicinal.gateway.inputs.queues import SHORTEST, Queue
from vicinal.gateway.inputs.receiver import Receiver, elapsed_s
from vicinal.gateway.inputs.subscription import Session, Subscriptions

UNPROVED_S = 10.0
LAST_PROOF_S = 1.0


class QueueWatch:
    """A `Link`'s listener."""

    def __init__(
        self,
        link: Link,
        interpreter: Interpreter,
        receiver: Receiver,
        subscriptions: Subscriptions,
        session: Session,
        probes: bool,
    ) -> None:
        """It `probes` if any message may need a bound on its age."""
        self._link, self._interpreter, self._receiver = link, interpreter, receiver
        self._subscriptions, self._own, self._probes = subscriptions, session, probes
        self._former, self._notices = session in subscriptions.former, receiver.core.notices
        self.queue = Queue(subscriptions.queues, link.address, session.client_id, session.topic)

    def opened(self, connection: Connection, ahead: bytes | None) -> None:
        self.queue.opened(connection.resumed)
        if connection.mends_gap:
            connection.ids.resume()
            connection.is_judged = True
            for mark in self.queue.known.ahead:
                connection.freshness.expect(mark)
        elif ahead and self.queue.known.has_marks:
            connection.ahead, connection.is_judged = ahead, True
            for mark in self.queue.sent_ahead(ahead):
                connection.freshness.expect(mark)

    def subscribed(self, connection: Connection) -> None:
        connection.subscribed = True
        if connection.open:
            connection.prober = Prober(
                self._link.client, connection.freshness, self._link.marks_topic, self._interpreter.probe_gap_s
            )
            connection.prober.may_mark = connection.marks_packet is not None
            self.probe()

    def marks_subscribed(self, connection: Connection, granted: bool) -> None:
        self.queue.note(has_marks=granted, ahead=self.queue.known.ahead if granted else ())
        if granted and connection.will and connection.open:
            self.queue.expect_will(connection.will)
        if connection.prober and not granted:
            connection.prober.may_mark = False
            connection.freshness.forget_marks()

    def answered(self, connection: Connection, packet: int, came_s: float) -> None:
        if connection.has_gap:
            return
        if packet == connection.leaving and connection.left_s == math.inf:
            connection.left_s = came_s
        connection.freshness.answered(packet, came_s)
        self._judge_queue(connection)

    def check_order(self, connection: Connection, message: MQTTMessage) -> Verdict:
        """Call it for each message. One that a gap has held back is no longer marked as sent before."""
        if connection.has_gap:
            return Verdict.AFTER_GAP if message.qos else Verdict.NEXT
        packet_id = message.mid if message.qos else None
        verdict = connection.ids.take(packet_id, bool(message.dup), bytes(message.payload))
        if verdict is Verdict.AFTER_GAP:
            connection.has_gap = True
            if connection.open:
                self._link.renew()
        elif verdict is Verdict.AFTER_LOSS:
            connection.has_loss = True
            self.queue.overflowed()
        if packet_id and verdict in (Verdict.NEXT, Verdict.AFTER_LOSS):
            connection.ordered_after_s = connection.freshness.published_after_s
            message.dup = message.dup and not (connection.mends_gap and connection.ids.has_new)
        return verdict

    def take_mark(self, connection: Connection, mark: bytes) -> None:
        freshness = connection.freshness
        if mark == connection.ahead:
            connection.ahead = None  # Overlapping topics may bring it twice.
            if not self.queue.ended_at(freshness.received - connection.repeats):
                connection.length = freshness.received
        self.queue.passed(mark)
        if freshness.came_back(mark) and connection.open and not self._link.is_renewing:
            if not connection.has_loss:
                self.queue.overflowed()
            self.queue.note(ahead=())
            connection.length = 0
        self._judge_queue(connection)

    def _judge_queue(self, connection: Connection) -> None:
        if connection.is_live and connection.open:
            self.queue.check_wills(connection.length, but=connection.will)
        if not connection.is_judged and (length := connection.freshness.backlog) is not None:
            connection.is_judged = True
            self.queue.seemed_to_hold(length - connection.repeats)
            if length >= SHORTEST and not self._link.may_mark:
                text = f"kept about {length} messages, and may have dropped others if that is its limit"
                self._advise_marks("unchecked", text)

    def disconnecting(self, connection: Connection) -> None:
        if connection.will:
            self.queue.passed(connection.will)

    async def part(self) -> None:
        """Call it after a clean disconnection, for which the broker sends no will."""
        known, will = self.queue.known, marks.new_mark()
        is_needed = known.is_used and known.has_marks and not self._link.connection.leaving
        if is_needed and await self._link.send_will(will):
            self.queue.expect_will(will)

    def _advise_marks(self, topic: str, trouble: str) -> None:
        remedy = f"let this gateway write and read {marks.filter_for(self._own.topic)}"
        self._receiver.tell(topic, f"the MQTT broker at {self._link.address} {trouble}; {remedy}")

    def watch_for_jam(self, connection: Connection, message: MQTTMessage) -> None:
        if self._link.may_jam and self._probes and not (message.qos or message.retain):
            jammed = connection.freshness.receive_unconfirmed(IN_FLIGHT_MAX if connection.wide else 1)
            if jammed and connection.open:
                self._link.widen()
        if not self._probes and self._link.may_jam and connection.may_be_jammed_by(message):
            self._link.widen()  # With no probes, nothing would show that the queue stands still.

    @property
    def _needs_proofs(self) -> bool:
        """Whether readings depend on them. Otherwise they only show an overflow."""
        return self._interpreter.has_undated or bool(self._subscriptions.beside[self._own])

    async def hold_for_proof(self) -> None:
        connection = self._link.connection
        if not (self._needs_proofs and (prober := connection.prober) and prober.should_hold()):
            return
        if self._interpreter.bridges.is_in_doubt(elapsed_s()):
            return  # The pause would pass for the end of a bridge's queue.
        may_widen = self._link.may_jam and not self._link.wide
        is_in_vain = may_widen and prober.may_fill_window()
        if (
            is_in_vain or not await prober.hold(lambda: connection.open and not self._link.closed)
        ) and may_widen:
            self._link.widen()

    async def prove_window(self) -> None:
        """For a stop. What is then queued can be dated only if the last proof is from the present window."""
        connection, now_s = self._link.connection, elapsed_s()
        start_s = now_s - time.time() % self._receiver.core.timing.window_s
        while (prober := connection.prober) and connection.freshness.published_after_s < start_s:
            if elapsed_s() > now_s + LAST_PROOF_S:
                return
            prober.hurry()
            await asyncio.sleep(LOOK_S)

    def probe(self) -> None:
        connection = self._link.connection
        if (prober := connection.prober) and (
            self._probes or not connection.is_judged or (prober.may_mark and self.queue.known.is_used)
        ):
            prober.step(eager=self._probes)

    async def keep_probing(self) -> None:
        while True:
            self.probe()
            await asyncio.sleep(STEP_S)

    async def keep_scouting(self) -> None:
        """A broker's rules for marks can change while the connection lasts."""
        while True:
            await asyncio.sleep(UNPROVED_S)
            connection, topic = self._link.connection, self._receiver.own("marks")
            prober, is_needed = connection.prober, self._needs_proofs or connection.freshness.marks_awaited
            if not prober:
                continue
            if not (is_needed and prober.is_overdue(UNPROVED_S)):
                if not self._former:
                    self._notices.withdraw(topic)
                continue
            await asyncio.to_thread(self._link.scout)
            if connection.open and self._link.may_mark != prober.may_mark:
                self._link.use_marks(connection)
                prober.may_mark = self._link.may_mark
            if self._needs_proofs and not self._link.may_mark:
                harm = "a former topic's queue must wait"
                if self._interpreter.has_undated:
                    harm = "readings with no time are withheld"
                self._advise_marks("marks", f"never shows its queue empty, so {harm}")
