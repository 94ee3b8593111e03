"""Takes readings from an MQTT broker, by MQTT 3.1.1, which every broker and network server speaks."""

import asyncio
import hashlib
import ssl
import sys
import threading
import time
from typing import Any

from paho.mqtt.client import Client, ConnectFlags, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion
from paho.mqtt.reasoncodes import ReasonCode

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import MqttSettings, broker_of
from vicinal.site.settings import authority

KEEP_ALIVE_S = 10
RETRY_S_MAX = 5
WAITING_MAX = 64
"""Messages on their way to the event loop. Beyond that the broker has to wait."""
QUEUED_PER_ROUND_TRIP = 10
DRAIN_S_MAX = 30.0
DROPS_MAX = 3


class Subscriber:
    """Takes a gateway's readings from an MQTT broker.

    The session is persistent, so the broker keeps what comes while the gateway is away.

    Nothing marks such a message as old, and without a time of its own it would be misdated. A broker sends
    them first, as fast as they are acknowledged. So after a resumed session all count as replays, until a
    round trip to the broker passes with only a few.

    The client runs in a thread of its own, which calls the `_on` methods.
    """

    def __init__(self, settings: MqttSettings, receiver: Receiver) -> None:
        core = receiver.core
        self._broker = broker = broker_of(settings, core.gateway)
        self._receiver, self._notices, self._loop = receiver, core.notices, asyncio.get_running_loop()
        self._shared = bool(settings.shared)
        self._room = threading.Semaphore(WAITING_MAX)
        self._draining_until_s, self._queued, self._closed = 0.0, 0, False
        self._connected_s, self._drops = 0.0, 0
        # A new topic gets a new session, as the old one would keep its subscription.
        name = hashlib.sha256(f"{core.site} {core.gateway} {broker.topic}".encode()).hexdigest()
        self._client = client = Client(
            CallbackAPIVersion.VERSION2, f"vicinal{name[:16]}", clean_session=False
        )
        client.username_pw_set(broker.username, broker.password)
        client.reconnect_delay_set(1, RETRY_S_MAX)
        if broker.tls:
            client.tls_set_context(_tls_context(settings))
        client.on_connect, client.on_connect_fail = self._on_connect, self._on_connect_fail
        client.on_subscribe, client.on_unsubscribe = self._on_subscribe, self._on_round_trip
        client.on_message, client.on_disconnect = self._on_message, self._on_disconnect

    async def __aenter__(self) -> None:
        self._client.connect_async(self._broker.host, self._broker.port, KEEP_ALIVE_S)
        self._client.loop_start()

    async def __aexit__(self, *_: object) -> None:
        self._closed = True
        self._client.disconnect()
        await asyncio.to_thread(self._client.loop_stop)

    def _tell(self, trouble: str) -> None:
        if not self._closed:
            text = f"the MQTT broker at {authority(self._broker.host, self._broker.port)} {trouble}"
            self._loop.call_soon_threadsafe(self._notices.tell, "broker", text)

    def _on_connect_fail(self, *_: Any) -> None:
        """Paho passes no cause, but calls this while it handles the exception."""
        self._tell(f"cannot be reached ({sys.exception()}); trying again")

    def _on_connect(
        self, client: Client, _data: Any, flags: ConnectFlags, reason: ReasonCode, _more: Any
    ) -> None:
        if reason.is_failure:
            self._tell(f"refuses this gateway: {reason}")
            return
        self._connected_s, self._queued = time.monotonic(), 0
        self._draining_until_s = self._connected_s + DRAIN_S_MAX if flags.session_present else 0.0
        client.subscribe(self._broker.topic, qos=1)

    def _on_subscribe(
        self, client: Client, _data: Any, _id: int, reasons: list[ReasonCode], _more: Any
    ) -> None:
        if reasons[0].is_failure:
            self._tell(f"refuses the topic {self._broker.topic!r}")
        elif self._drops < DROPS_MAX:
            self._loop.call_soon_threadsafe(self._notices.withdraw, "broker")
        self._on_round_trip(client)

    def _on_round_trip(self, client: Client, *_: Any) -> None:
        if self._queued >= QUEUED_PER_ROUND_TRIP and time.monotonic() < self._draining_until_s:
            client.unsubscribe("vicinal/no-such-topic")
        else:
            self._draining_until_s = 0.0
        self._queued = 0

    def _on_disconnect(self, *_: Any) -> None:
        if self._connected_s:
            self._drops = self._drops + 1 if time.monotonic() - self._connected_s < 2 * RETRY_S_MAX else 0
            self._connected_s = 0.0
            twin = "keeps dropping this gateway: is another running under the same id?"
            self._tell(twin if self._drops >= DROPS_MAX else "was lost; trying again")

    def _on_message(self, _client: Client, _data: Any, message: MQTTMessage) -> None:
        self._queued += 1
        replayed = bool(message.retain or message.dup) or time.monotonic() < self._draining_until_s
        taken = Message(bytes(message.payload), time.time(), message.topic, replayed)
        self._room.acquire()
        self._loop.call_soon_threadsafe(self._deliver, taken)

    def _deliver(self, message: Message) -> None:
        self._room.release()
        self._receiver.receive(message, self._shared)


def _tls_context(settings: MqttSettings) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=settings.ca_file)
        if settings.cert_file:
            context.load_cert_chain(settings.cert_file, settings.key_file)
    except OSError as error:
        files = ", ".join(filter(None, (settings.ca_file, settings.cert_file, settings.key_file)))
        raise InputError(f"cannot load the broker's certificates ({files}): {error}") from None
    return context
