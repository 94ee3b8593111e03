"""MQTT's packets. The `mqtt5` library reads and writes version 5, and has the types for both versions.

Version 3.1.1, which has no properties, is for brokers that lack version 5.
"""

import re
from collections.abc import Iterable

import mqtt5

KEEP_ALIVE_S = 10
IN_FLIGHT_MAX = 60_000
"""Not 65,535: that is the default and so is not sent, and Mosquitto then allows its own 20."""
SESSION_S = 7 * 86_400
QOS = mqtt5.QoS.AT_LEAST_ONCE
TOPIC_CHARACTERS_MAX = 16_000
_NOT_IN_TOPICS = re.compile("[\0#+]")
_CONNACK, _PUBLISH, _SUBACK = 2, 3, 9
_WILL_AT_QOS_1 = 0x0C
Will = tuple[str, bytes] | None
"""Its topic and payload."""
_REFUSALS = (
    mqtt5.ConnAckReasonCode.SUCCESS,
    mqtt5.ConnAckReasonCode.UNSUPPORTED_PROTOCOL_VERSION,
    mqtt5.ConnAckReasonCode.CLIENT_ID_NOT_VALID,
    mqtt5.ConnAckReasonCode.SERVER_UNAVAILABLE,
    mqtt5.ConnAckReasonCode.BAD_USER_NAME_OR_PASSWORD,
    mqtt5.ConnAckReasonCode.NOT_AUTHORIZED,
)
"""By version 3.1.1's codes."""


class Version5:
    name = "5"

    def connect(self, client: str, username: str | None, password: str | None, will: Will = None) -> bytes:
        return mqtt5.ConnectPacket(
            client,
            username=username,
            password=password.encode() if password else None,
            will=mqtt5.Will(will[0], payload=will[1], qos=QOS) if will else None,
            keep_alive=KEEP_ALIVE_S,
            session_expiry_interval=SESSION_S,
            receive_max=IN_FLIGHT_MAX,
        ).write()

    def subscribe(self, number: int, topic: str) -> bytes:
        once = mqtt5.RetainHandling.SEND_IF_SUBSCRIPTION_NOT_EXISTS
        wanted = mqtt5.TopicFilter(topic, max_qos=QOS, retain_as_published=False, retain_handling=once)
        return mqtt5.SubscribePacket(number, [wanted]).write()

    def publish(self, number: int, topic: str, payload: bytes) -> bytes:
        return mqtt5.PublishPacket(topic, payload, qos=QOS, packet_id=number).write()

    def read(self, data: memoryview) -> tuple[mqtt5.Packet, int]:
        """A packet and its size. Raises `IndexError` until all of it has come, and `ValueError`."""
        try:
            return mqtt5.read(data)
        except (IndexError, KeyboardInterrupt, SystemExit):
            raise
        except BaseException as error:  # The library panics over text that is not UTF-8.
            if data[0] >> 4 != _PUBLISH:
                raise ValueError(str(error)) from None
        body, size = _body_of(data)
        return _message(data[0], body, has_properties=True), size


class Version3(Version5):
    name = "3.1.1"

    def connect(self, client: str, username: str | None, password: str | None, will: Will = None) -> bytes:
        flags = (0x80 | (0x40 if password else 0)) if username else 0
        login = b"".join(map(_text, filter(None, (username, username and password))))
        if will:
            flags, login = flags | _WILL_AT_QOS_1, _text(will[0]) + len(will[1]).to_bytes(2) + will[1] + login
        return _packet(
            0x10, _text("MQTT") + bytes([4, flags]) + KEEP_ALIVE_S.to_bytes(2) + _text(client) + login
        )

    def subscribe(self, number: int, topic: str) -> bytes:
        return _packet(0x82, number.to_bytes(2) + _text(topic) + b"\1")

    def publish(self, number: int, topic: str, payload: bytes) -> bytes:
        return _packet(0x32, _text(topic) + number.to_bytes(2) + payload)

    def read(self, data: memoryview) -> tuple[mqtt5.Packet, int]:
        (body, size), sort = _body_of(data), data[0] >> 4
        if sort == _PUBLISH:
            return _message(data[0], body, has_properties=False), size
        if sort == _CONNACK:
            code = _REFUSALS[min(body[1], len(_REFUSALS) - 1)]
            return mqtt5.ConnAckPacket(session_present=bool(body[0] & 1), reason_code=code), size
        body = b"%b\0%b" % (body[:2], body[2:]) if sort == _SUBACK else body
        return super().read(memoryview(_packet(data[0], body)))[0], size


def _length_at(data: memoryview | bytes, at: int) -> tuple[int, int]:
    """A length, and where what it measures begins."""
    length = shift = 0
    while data[at] & 0x80:
        length, shift, at = length | (data[at] & 0x7F) << shift, shift + 7, at + 1
    return length | data[at] << shift, at + 1


def _body_of(data: memoryview) -> tuple[bytes, int]:
    length, start = _length_at(data, 1)
    if start + length > len(data):
        raise IndexError
    return data[start : start + length].tobytes(), start + length


def _message(first: int, body: bytes, has_properties: bool) -> mqtt5.PublishPacket:
    """It takes any topic and skips any properties, since a broker would send a refused one again for ever."""
    end = 2 + int.from_bytes(body[:2])
    topic = _NOT_IN_TOPICS.sub("?", body[2:end].decode(errors="replace"))[:TOPIC_CHARACTERS_MAX] or "?"
    number, start = (int.from_bytes(body[end : end + 2]), end + 2) if first & 6 else (0, end)
    if has_properties:
        start = sum(_length_at(body + b"\0", min(start, len(body))))
    if not number:
        return mqtt5.PublishPacket(topic, body[start:], retain=bool(first & 1))
    return mqtt5.PublishPacket(
        topic, body[start:], qos=QOS, packet_id=number, retain=bool(first & 1), duplicate=bool(first & 8)
    )


def acknowledgements(numbers: Iterable[int]) -> bytes:
    """They are the same in both versions, as are the next two."""
    return b"".join([(0x4002_0000 | number).to_bytes(4) for number in numbers])


PING, DISCONNECT = mqtt5.PingReqPacket().write(), mqtt5.DisconnectPacket().write()


def _text(text: str) -> bytes:
    return len(data := text.encode()).to_bytes(2) + data


def _packet(first: int, body: bytes) -> bytes:
    head, length = [first], len(body)
    while length > 0x7F:
        head.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes([*head, length]) + body
