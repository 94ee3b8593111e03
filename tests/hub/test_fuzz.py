"""Sends sound and spoilt messages of every format through whole hubs, from parsing to reporting.

A hub logs an exception and goes on, so `conftest.py` fails any test in which one was logged.
"""

import json
import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway.devices import ID, SAMPLES, TRUTH
from tests.hub.world import START_S, World, lists_of, roster
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.makes import spell_out
from vicinal.gateway.inputs.settings import Inputs

TIMING = Timing(2, 2)
WITNESS = "70B3D57ED0005678"
"""Its one message is sound, and must count whatever the other device sends."""
ODD = [
    0,
    -1,
    1e-300,
    1e19,
    9.3e15,
    -9.3e15,
    1e39,
    1e300,
    -1e300,
    10**30,
    START_S,
    1000 * START_S,
    START_S - 3e6,
]
ODD += ["", "inf", "nan", "1e999", "\ud800", "°F", "9999-12-31T23:59:59Z", "0001-01-01T00:00:00+23:59"]
ODD += [
    "2027-03-28T03:30:00",
    None,
    True,
    [],
    {},
    [[]],
    [1, 2],
    {"value": 1},
    [{"timestamp": 1e300, "pm25": 1}],
]
NAMES = "time", "t", "bt", "v", "bv", "u", "age", "unit", "history", "noise", "pm25", "temperature", "", "a.b"
STAMP = "2027-01-15 08:00:00"
OTHERS = {
    "senml": (
        {},
        [{"bn": f"{ID}/", "bt": START_S, "n": "pm25", "v": 8}, {"n": "humidity", "v": 40, "t": -4}],
    ),
    "sensor.community": (
        {"format": "sensor.community"},
        {"esp8266id": ID, "sensordatavalues": [{"value_type": "SDS_P2", "value": "8"}]},
    ),
    "ecowitt": ({"format": "ecowitt"}, {"PASSKEY": ID, "dateutc": STAMP, "pm25_ch1": "8", "tempf": "50"}),
    "wunderground": ({"format": "wunderground"}, {"ID": ID, "dateutc": "now", "AqPM2.5": "8"}),
    "history": (
        {"format": "json", "time": "time", "time_zone": "Europe/Athens"},
        {"id": ID, "time": START_S, "pm25": 8, "history": [{"timestamp": START_S - 9, "pm25": 8}]},
    ),
}


def case_of(name):
    """Its input's settings, a sound message, its topic and its kinds."""
    if name in OTHERS:
        return *OTHERS[name], f"city/{ID}/up", ["pm25", "humidity", "temperature"]
    sample = SAMPLES[name]
    needs = sample.needs or {}
    fields = sample.settings.get("fields", {}) | needs.get("fields", {})
    settings = sample.settings | needs | ({"fields": fields} if fields else {})
    return settings, sample.document, sample.topic, sample.kinds.split()


def spoilt(chance, value):
    if not value or not isinstance(value, dict | list) or chance.random() < 0.1:
        return chance.choice(ODD)
    if isinstance(value, list):
        at = chance.randrange(len(value))
        return [*value[: at + chance.randrange(2)], spoilt(chance, value[at]), *value[at + 1 :]]
    key = chance.choice([*value, *value, chance.choice(NAMES), chance.choice(NAMES)])
    return value | {key: spoilt(chance, value.get(key))}


def payload_of(chance, document):
    for _ in range(chance.randrange(3)):
        document = spoilt(chance, document)
    payload = bytearray(document if isinstance(document, bytes) else json.dumps(document).encode())
    if chance.random() < 0.15:
        at = chance.randrange(len(payload))
        payload[at : at + chance.randrange(3)] = chance.choice([b"", b'"', b"\0", b"\xff", b"e9", b"-", b"["])
    return bytes(payload)


def terms_of(chance, kinds):
    """Each gives the device's kinds their own mix of samples and means."""
    for first in 0, TIMING.window_at(START_S) + chance.randint(-3, 1):
        own = roster("a", [ID], {*kinds, "noise"})
        traits = (Traits(chance.choice([2, 10, 3600]), chance.choice(list(ReadingType))) for _ in own.kinds)
        own = replace(own, traits=tuple(chance.choice([0, each.packed()]) for each in traits))
        yield first, [own, roster("b", [WITNESS], kinds)]


def fuzz(name, seed, messages=120):
    chance, (settings, document, topic, kinds) = random.Random(f"{name} {seed}"), case_of(name)
    spell_out(settings := dict(settings))
    url = f"mqtt://broker/{topic.partition('/')[0]}/#"
    tables = {"mqtt": settings | {"url": url}, "http": settings | {"token": "x" * 16}}
    world = World(lists_of(TIMING, *terms_of(chance, kinds)), inputs=msgspec.convert(tables, Inputs))
    answers = []
    world.run(2)
    assert all(hub.session.wants(topic) for hub in world.hubs.values())
    sound = document if isinstance(document, bytes) else json.dumps(document).encode()
    for number in range(messages):
        world.broadcast(topic, payload := payload_of(chance, document))
        chance.choice(list(world.hubs.values())).post(payload, answers, chance.choice([b"", b"%d" % number]))
        if number == 10:
            renamed = sound.replace(ID.encode(), WITNESS.encode()).replace(
                ID.lower().encode(), WITNESS.lower().encode()
            )
            world.broadcast(topic.replace(ID, WITNESS), renamed)
        if number % 20 == 19:
            world.run(0.25)
    hub = world.hubs["h1"]
    hub.kill(wipe=chance.random() < 0.5)
    hub.start()
    world.run(5)
    assert len(answers) == messages
    assert all(each[0] != topic for hub in world.hubs.values() for each in hub.session.queue)
    found = [mean for (device, _), mean in world.means(kinds[0]).items() if device == WITNESS]
    assert found and found == pytest.approx([TRUTH[kinds[0]]] * len(found), rel=0.01)


@pytest.mark.parametrize("name", [*OTHERS, *list(SAMPLES)[::6]])
def test_no_message_raises_anywhere_in_a_hub_or_keeps_a_sound_one_from_counting(name):
    fuzz(name, 0)
