"""MQTT's packets. The `mqtt5` library reads and writes version 5, and has the types for both versions.

Version 3.1.1, which has no properties, is for brokers that lack version 5.
"""

from collections.abc import Iterable

import mqtt5

KEEP_ALIVE_S = 10
IN_FLIGHT_MAX = 60_000
"""Not 65,535: that is the default and so is not sent, and Mosquitto then allows its own 20."""
SESSION_S = 7 * 86_400
QOS = mqtt5.QoS.AT_LEAST_ONCE
_CONNACK, _PUBLISH, _SUBACK = 2, 3, 9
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

    def connect(self, client: str, username: str | None, password: str | None) -> bytes:
        return mqtt5.ConnectPacket(
            client,
            username=username,
            password=password.encode() if password else None,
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
        return mqtt5.read(data)


class Version3(Version5):
    name = "3.1.1"

    def connect(self, client: str, username: str | None, password: str | None) -> bytes:
        flags = (0x80 | 0x40 * bool(password)) if username else 0
        login = b"".join(map(_text, filter(None, (username, username and password))))
        return _packet(
            0x10, _text("MQTT") + bytes([4, flags]) + KEEP_ALIVE_S.to_bytes(2) + _text(client) + login
        )

    def subscribe(self, number: int, topic: str) -> bytes:
        return _packet(0x82, number.to_bytes(2) + _text(topic) + b"\1")

    def publish(self, number: int, topic: str, payload: bytes) -> bytes:
        return _packet(0x32, _text(topic) + number.to_bytes(2) + payload)

    def read(self, data: memoryview) -> tuple[mqtt5.Packet, int]:
        """It gives the packet an empty list of properties, which makes it one of version 5."""
        length, start = data[1] & 0x7F, 2
        while data[start - 1] & 0x80:
            length, start = length | (data[start] & 0x7F) << 7 * (start - 1), start + 1
        if len(body := data[start : start + length].tobytes()) < length:
            raise IndexError
        if (sort := data[0] >> 4) == _CONNACK:
            code = _REFUSALS[min(body[1], len(_REFUSALS) - 1)]
            return mqtt5.ConnAckPacket(session_present=bool(body[0] & 1), reason_code=code), start + length
        if sort in (_PUBLISH, _SUBACK):
            at = 2 if sort == _SUBACK else 2 + int.from_bytes(body[:2]) + 2 * bool(data[0] & 6)
            body = b"%b\0%b" % (body[:at], body[at:])
        return mqtt5.read(memoryview(_packet(data[0], body)))[0], start + length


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
