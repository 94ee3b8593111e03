"""MQTT's packets, from any broker."""

import mqtt5
import pytest

from vicinal.hub.packets import IN_FLIGHT_MAX, Version3, Version5


@pytest.mark.parametrize("version", [Version3(), Version5()])
@pytest.mark.parametrize("size", [0, 120, 20_000])
def test_a_message_is_read_only_once_it_is_whole(version, size):
    data = version.publish(7, "air/é", b"x" * size)
    for end in {0, 1, 2, 3, len(data) - 1}:
        with pytest.raises(IndexError):
            version.read(memoryview(data[:end]))
    message, length = version.read(memoryview(data + b"more"))
    assert (message.topic, message.payload, message.packet_id, length) == ("air/é", b"x" * size, 7, len(data))


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize(
    ("version", "body"),
    [
        (Version3(), b"\0\3\xff#\0\0\7data"),
        (Version3(), b"\0\0\0\7data"),
        (Version5(), b"\0\1\xff\0\7\0data"),
        (Version5(), b"\0\1a\0\7\2\x7f\1data"),
        (Version5(), b"\0\1a\0\7\4\3\0\1\xffdata"),
    ],
)
def test_a_message_with_a_bad_topic_or_property_does_not_stop_the_stream(version, body):
    message, length = version.read(memoryview(bytes([0x32, len(body)]) + body))
    assert (message.payload, message.packet_id, length) == (b"data", 7, len(body) + 2)


def test_the_limit_on_messages_in_flight_is_stated_since_mosquitto_otherwise_takes_its_own():
    connect = Version5().connect("hub", None, None)
    assert (
        b"\x21" + IN_FLIGHT_MAX.to_bytes(2) in connect
        and mqtt5.read(memoryview(connect))[0].client_id == "hub"
    )
