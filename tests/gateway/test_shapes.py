"""A message of a known shape is read just as one that is guessed at afresh, from all that it holds."""

import copy
import json
import random

import pytest

from tests.gateway.devices import ID, NOW, SAMPLES, clock
from tests.gateway.parsing import parse, receiver_of
from vicinal.core.errors import InputError
from vicinal.gateway.inputs import shapes
from vicinal.gateway.inputs.documents import at_keys, leaves_of
from vicinal.gateway.inputs.frames import Frames
from vicinal.gateway.inputs.mapping import MappedParser
from vicinal.gateway.inputs.readings import Message, Sensors

TEXTS = (
    "F",
    "C",
    "°F",
    "K",
    "imperial",
    "metric",
    "us",
    "ppb",
    "mg/m3",
    "AQI",
    "GP",
    "e",
    "ok",
    "no",
    "pole 7",
)
OTHERS = "humidity", "o3", "Europe/Berlin", "UTC", "1", "16", "17.0", "0", "41.5", "", None, True, False
NUMBERS = 0, 1, 2, 16, 17, -1, 1.0, 10, 50.5, NOW, NOW - 1800, 1000 * NOW, 10**400, 7e8
TIMES = clock(), clock(-1800), clock(0, "%Y-%m-%d %H:%M:%S"), "07:50"
VALUES = *TEXTS, *OTHERS, *NUMBERS, *TIMES
KEYS = (
    *("unit", "units", "usUnits", "unitCode", "u", "scale", "system", "metric", "is_celsius", "temp_f", "tz"),
    *("symbol", "name", "type", "parameter", "value", "time", "ts", "meta", "x", "temperature", "pm25"),
)


def grown(document, rng):
    """With a few more keys, whose values are then varied."""
    if isinstance(document, list):
        return [grown(each, rng) for each in document]
    if not isinstance(document, dict):
        return document
    more = {key: rng.choice(["?", "?", ["?", "?"], {rng.choice(KEYS): "?"}]) for key in rng.sample(KEYS, 2)}
    if rng.random() < 0.2:
        more["history"] = [{"timestamp": NOW - 60, "temperature": 41, rng.choice(KEYS): "?"}] * 2
    return (more if rng.random() < 0.7 else {}) | {key: grown(each, rng) for key, each in document.items()}


def varied(document, rng, places):
    """With other values at these places."""
    document = copy.deepcopy(document)
    for keys in filter(None, places):
        at_keys(document, keys[:-1])[keys[-1]] = rng.choice(VALUES)
    return document


class Unshaped(shapes.Shapes):
    """Keeps nothing, and leaves every text and number in the shape as it came."""

    def part(self, document, start, device, *rest, **named):
        self._layouts.clear()
        part = super().part(document, start, device, *rest, **named)
        leaves = {keys: "" if each == device else each for keys, each in part.real_leaves().items()}
        times = {keys: each for keys, each in leaves.items() if shapes.unread.is_time(keys, each, NOW)}
        return part._replace(shape=shapes.Shape(leaves, times, part.shape.outer), times=times)


def outcome(parser, message, sensors):
    try:
        return parser(message, sensors)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize("name", SAMPLES)
def test_a_known_shape_gives_what_a_fresh_guess_from_the_whole_message_gives(tmp_path, name):
    sample, rng = SAMPLES[name], random.Random(name)
    receiver = receiver_of(tmp_path, sample.kinds, **{"id": None, "deduplicate": False} | sample.settings)
    file = receiver.core.file
    cached, fresh = (MappedParser(receiver.settings, file.kind_table, Frames(tmp_path)) for _ in range(2))
    fresh.shapes, sensors = Unshaped(()), Sensors(file)
    for _ in range(3):
        leaves = leaves_of(base := grown(sample.document, rng))
        base = varied(
            base, rng, [keys for keys, each in leaves.items() if each == "?" and rng.random() < 0.3]
        )
        for keys in rng.choices(list(leaves), k=3) * 5:
            message = Message(json.dumps(varied(base, rng, [keys])).encode(), NOW, sample.topic)
            assert outcome(cached, message, sensors) == outcome(fresh, message, sensors), message.payload
    assert cached.shapes.learned < fresh.shapes.learned


def test_new_numbers_times_and_ids_make_no_new_shape(tmp_path):
    receiver = receiver_of(tmp_path)
    parser = MappedParser(receiver.settings, receiver.core.file.kind_table, Frames(tmp_path))
    for n in range(200):
        stored = [{"timestamp": NOW - 60 * k, "temperature": n / 7} for k in range(1, 2 + n % 5)]
        document = {
            "time": clock(-n),
            "measured_at": clock(-n),
            "name": f"pole {n}",
            "temperature": f"{n / 9}",
            "unit": "C",
            "rssi": -n,
        }
        message = Message(json.dumps(document | {"history": stored}).encode(), NOW, f"city/{ID}")
        assert len(parser(message, Sensors(receiver.core.file)).readings) == 1 + len(stored)
    assert parser.shapes.learned == 2


def test_ever_new_shapes_take_bounded_room(tmp_path, monkeypatch):
    monkeypatch.setattr(shapes, "BYTES_MAX", 50_000)
    receiver = receiver_of(tmp_path)
    for n in range(300):
        assert parse(receiver, {"temperature": 9, f"key{n % 2 * n}": "deg C" + " " * (n % 150)}).readings
    [(_, parser)] = receiver._parsers.values()
    assert sum(len(each.shapes) for each in parser.shapes._layouts.values()) < 20 < parser.shapes.learned


@pytest.mark.parametrize(
    "text",
    [
        b'{"a": 1, "a": 2}',
        b"[1e400]",
        b"[" + b"9" * 400 + b"]",
        b'["\\ud83d", "\\ud83d\\ude00"]',
        b"[-0.0, 1E2]",
    ],
)
def test_the_quick_decoder_gives_what_the_lenient_one_does(text):
    assert repr(Message(text, NOW).json()) == repr(Message(text, NOW)._lenient_json())
