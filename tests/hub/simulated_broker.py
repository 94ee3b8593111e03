"""A broker and an event loop for the simulation. Hubs speak MQTT 5 to it through their real sessions."""

import asyncio
from collections import deque

import mqtt5
from paho.mqtt.client import topic_matches_sub

QOS = mqtt5.QoS.AT_LEAST_ONCE


class Queue:
    """What the broker keeps for one client. As in Mosquitto, a message that finds it full uses up an id."""

    def __init__(self, limit):
        self.limit, self.filters, self.link = limit, set(), None
        self.queue, self.in_flight = deque(), {}
        self._last_id = self._dropped = 0
        self._matches = {}

    def subscribe(self, topic):
        self.filters.add(topic)
        self._matches = {}

    def wants(self, topic):
        if topic not in self._matches:
            self._matches[topic] = any(topic_matches_sub(each, topic) for each in self.filters)
        return self._matches[topic]

    @property
    def is_subscribed(self):
        return any(each.startswith("air/") for each in self.filters)

    def add(self, topic, payload):
        if not self.wants(topic):
            return
        if len(self.queue) < self.limit:
            self.queue.append((topic, payload, self._dropped))
            self._dropped = 0
        else:
            self._dropped += 1

    def send(self, most):
        while self.link and self.queue and len(self.in_flight) < most:
            topic, payload, *dropped = self.queue.popleft()
            self._last_id = (self._last_id + sum(dropped)) % 65_535 + 1
            self.in_flight[self._last_id] = topic, payload
            self.link.send(mqtt5.PublishPacket(topic, payload, qos=QOS, packet_id=self._last_id))

    def send_again(self):
        for number, (topic, payload) in self.in_flight.items():
            self.link.send(mqtt5.PublishPacket(topic, payload, qos=QOS, packet_id=number, duplicate=True))


class Link(asyncio.Transport):
    """One connection. While its hub `is_stalled`, packets wait in both directions and none is lost."""

    def __init__(self, broker, hub, protocol):
        super().__init__()
        self.broker, self.hub, self.protocol, self._loop = broker, hub, protocol, hub.loop
        self.session, self.will, self.is_open = None, None, True
        self._up, self._unsent, self._room = deque(), deque(), hub.packets_per_step

    def is_closing(self):
        return not self.is_open

    def resume_reading(self):
        pass

    def write(self, data):
        self._up.append(data)
        self._pass_up()

    def send(self, packet):
        """Like Mosquitto, it drops any packet that finds too many unsent."""
        if len(self._unsent) < self.broker.unsent_max and not self.broker.drops(self, packet):
            self._unsent.append(packet.write())
            self._pass_down()

    def step(self):
        self._room = self.hub.packets_per_step
        self._pass_up()
        self._pass_down()

    def _pass_up(self):
        while self._up and not self.hub.is_stalled:
            rest = memoryview(self._up.popleft())
            while rest and self.is_open:
                packet, size = mqtt5.read(rest)
                rest = rest[size:]
                self.broker.take(self, packet)

    def _pass_down(self):
        while self._unsent and self._room and self.is_open and not self.hub.is_stalled:
            self._room -= 1
            self.protocol.data_received(self._unsent.popleft())

    def abort(self):
        if self.is_open:
            self.is_open = False
            self._loop.call_soon(self.protocol.connection_lost, None)
            self.broker.links.remove(self)
            if self.session and self.session.link is self:
                self.session.link = None
            if self.will:
                self.broker.world.broadcast(self.will.topic, self.will.payload)

    close = abort


class Broker:
    def __init__(self, world):
        self.world, self.links, self.sessions = world, [], {}
        self.unsent_max, self.password, self.names_by_user = 10**9, None, False
        self.drops = self.hangs_up = lambda link, packet: False
        """Whether it leaves out a packet for a hub, and whether one from a hub ends the connection."""

    def take(self, link, packet):
        if self.hangs_up(link, packet):
            link.abort()
        elif isinstance(packet, mqtt5.PubAckPacket):
            link.session.in_flight.pop(packet.packet_id, None)
        elif isinstance(packet, mqtt5.PublishPacket):
            if self.world.passes_ticks:
                self.world.broadcast(packet.topic, packet.payload)
            link.send(mqtt5.PubAckPacket(packet.packet_id))
        elif isinstance(packet, mqtt5.ConnectPacket):
            self._connect(link, packet)
        elif isinstance(packet, mqtt5.SubscribePacket):
            link.session.subscribe(packet.topic_filters[0].pattern)
            link.send(
                mqtt5.SubAckPacket(packet.packet_id, [mqtt5.SubAckReasonCode.GRANTED_QOS_AT_LEAST_ONCE])
            )
        elif isinstance(packet, mqtt5.PingReqPacket):
            link.send(mqtt5.PingRespPacket())
        else:
            link.will = None
            link.abort()

    def _connect(self, link, packet):
        if self.password and packet.password != self.password.encode():
            link.send(mqtt5.ConnAckPacket(reason_code=mqtt5.ConnAckReasonCode.NOT_AUTHORIZED))
            return
        name = link.hub.name if self.names_by_user else packet.client_id
        is_present = name in self.sessions
        session = self.sessions.setdefault(name, Queue(self.world.queue_max))
        if session.link:
            session.link.abort()
        session.link, link.session, link.will = link, session, packet.will
        if packet.client_id.startswith("vicinal"):
            link.hub.session = session
        link.send(mqtt5.ConnAckPacket(session_present=is_present))
        session.send_again()

    def forget(self, session):
        self.sessions = {name: each for name, each in self.sessions.items() if each is not session}


class SteppedLoop(asyncio.BaseEventLoop):
    """One hub's. Its clock is the hub's, and a thread's work is done at once."""

    def __init__(self, hub):
        super().__init__()
        self._hub, self._selector, self._clock_resolution = hub, self, 1e-4

    def time(self):
        return self._hub.awake_s

    def run_in_executor(self, executor, function, *arguments):
        done = self.create_future()
        try:
            done.set_result(function(*arguments))
        except Exception as error:
            done.set_exception(error)
        return done

    async def create_connection(self, factory, *_, **__):
        broker, protocol = self._hub.world.broker, factory()
        broker.links.append(link := Link(broker, self._hub, protocol))
        protocol.connection_made(link)
        return link, protocol

    def run_ready(self):
        """Runs all that is due. It may be called from within another loop."""
        outer = asyncio.events._get_running_loop()
        asyncio.events._set_running_loop(self)
        self._stopping = True  # So that it waits for nothing.
        try:
            while self._ready or (self._scheduled and self._scheduled[0].when() < self.time() + 1e-5):
                self._run_once()
        finally:
            asyncio.events._set_running_loop(outer)

    def call_exception_handler(self, context):
        raise context.get("exception") or AssertionError(context["message"])

    def select(self, timeout_s):
        return []

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass
