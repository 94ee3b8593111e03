"""Marks: messages that a client publishes to a topic of its own session, to see them pass through its queue.

Before a session connects, a *scout* with another name sends one ahead. The scout learns whether the broker
permits marks, and bears the hang-up if it does not. And a queue that is full then drops that mark.

A full queue may drop its oldest messages instead. So the session's *will* is a mark too, which heads the
queue once the connection has broken. After a clean stop, a scout sends it.

A broker may name clients by their user, and so give the scout the session itself. So the scout must not ask
for a clean session, acknowledge a message, or touch the session's subscriptions. What it is sent makes room
in the queue, so it fills that before it sends its mark.
"""

import secrets
import string
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from paho.mqtt.client import Client, MQTTMessage, topic_matches_sub
from paho.mqtt.enums import MQTTErrorCode

FILTER = "vicinal/marks/#"
"""What the broker must let a gateway read and write."""
_PREFIX = FILTER.removesuffix("#")
STEP_S = 5.0
ECHO_S = 0.5
"""The mark and the broker's confirmation of it come within this of each other, or not at all."""


def filter_for(subscribed: str) -> str:
    """Gateways on `#` would fill each other's queues with marks, so a `$` hides theirs from wildcards."""
    return f"${FILTER}" if topic_matches_sub(subscribed, f"{_PREFIX}any") else FILTER


def topic_of(client_id: str, subscribed: str) -> str:
    return filter_for(subscribed).removesuffix("#") + client_id


def is_mark(topic: str) -> bool:
    """Of any session, since a wildcard brings them all."""
    return topic.removeprefix("$").startswith(_PREFIX)


def new_mark() -> bytes:
    """It has no digit, so earlier releases do not take it for a lost reading."""
    return "".join(secrets.choice(string.ascii_lowercase) for _ in range(12)).encode()


def scout_name(client_id: str) -> str:
    """As long as the session's, since a broker need take no more than 23 characters."""
    return "vicmark" + client_id.removeprefix("vicinal")


class Scout:
    """Sends one mark to `topic`, and then one to itself, by a `client` that is yet to connect."""

    def __init__(self, client: Client, topic: str, mark: bytes | None = None) -> None:
        self.mark, self._client, self._topic = mark or new_mark(), client, topic
        self._echo, self._echo_topic, self._packet = new_mark(), f"{topic}-scout", 0
        self._accepted = self.is_confirmed = self._echoed = False
        self._until_s, self._taken = 0.0, 0
        client.on_connect, client.on_subscribe = self._on_connect, self._on_subscribe
        client.on_publish, client.on_message = self._on_publish, self._on_message

    def run(self, host: str, port: int, is_wanted: Callable[[], bool]) -> bool | None:
        """Blocks. Returns whether the broker passes on marks, or None if it took no connection."""
        with suppress(OSError):
            self._client.connect(host, port)
            self._allow(STEP_S)
            while (
                is_wanted() and time.monotonic() < self._until_s and not (self.is_confirmed and self._echoed)
            ):
                if self._client.loop(0.05) != MQTTErrorCode.MQTT_ERR_SUCCESS:
                    break
            self._client.disconnect()
        return self._echoed if self._accepted else None

    def _allow(self, wait_s: float) -> None:
        self._until_s = time.monotonic() + wait_s

    def _on_connect(self, client: Client, _data: Any, _flags: Any, reason: Any, _more: Any) -> None:
        if not reason.is_failure:
            self._accepted = True
            self._allow(STEP_S)
            client.subscribe(self._echo_topic)

    def _on_subscribe(self, client: Client, _data: Any, _id: int, reasons: Any, _more: Any) -> None:
        if reasons[0].is_failure:
            self._allow(0)
        else:
            self._allow(STEP_S)
            for _ in range(self._taken):
                client.publish(self._topic, new_mark(), qos=1)
            self._packet = client.publish(self._topic, self.mark, qos=1).mid
            client.publish(self._echo_topic, self._echo)

    def _on_publish(self, _client: Client, _data: Any, packet: int, *_: Any) -> None:
        if packet == self._packet:
            self.is_confirmed = True
            self._allow(ECHO_S)

    def _on_message(self, _client: Client, _data: Any, message: MQTTMessage) -> None:
        self._taken += message.qos > 0
        if message.payload == self._echo:
            self._echoed = True
            self._allow(ECHO_S)
