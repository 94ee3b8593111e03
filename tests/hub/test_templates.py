"""A template reads a message just as the parser does, or leaves it to the parser."""

import json
import random
import re
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta, timezone
from types import SimpleNamespace

import pytest

from tests.hub.world import START_S, inputs_of, lists_of, roster
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.frames import FrameMemory
from vicinal.gateway.inputs.settings import Field
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.parsing import Input

KINDS = "temperature", "pm25", "humidity"
DEVICES = ["a-1", "a-2", "17", "4711", "é.3"]
TIMING = Timing(10, 10)
LISTS = lists_of(
    TIMING,
    (0, [roster("a", DEVICES, KINDS), roster("b", ["dust"], ["pm25"]), roster("c", ["old"], KINDS)]),
    (START_S // 10 - 50, [roster("d", ["new"], KINDS)], "c"),
)
FAHRENHEIT = {"t": Field("temperature", 0.1, unit="°F"), "p": Field("pm25", missing=(999.0,))}
SHAPES = {
    "dated": ({}, "air/ID", '{"id":"ID","time":SECONDS,"pm25":N,"temperature":N,"rssi":-N,"uptime":N}'),
    "undated": ({}, "", '{"id": "ID", "pm25": N, "humidity": "N", "fw": "1.2.3", "mode": 1}'),
    "guessed": ({}, "", '{"id":"ID","ts":MILLIS,"temperature":N,"pm1":N}'),
    "iso": ({"time": "at"}, "", '{"id":"ID","at":"ISO","pm25":N,"bat":[N,N]}'),
    "station": ({"time": "at", "time_zone": "UTC"}, "", '{"id":"ID","at":"LOCAL","pm25":"N"}'),
    "pairs": (
        {"values": "v"},
        "",
        '{"id":"ID","v":[{"value_type":"pm25","value":"N"},{"value_type":"rssi","value":"N"}]}',
    ),
    "age": ({}, "", '{"id":"ID","pm25":N,"temperature":N,"humidity":N,"age":2}'),
    "kelvin": ({}, "", '{"id":"ID","temperature":N,"x":"K"}'),
    "declared": ({"fields": FAHRENHEIT, "id": "topic[1]", "values": "d"}, "air/ID/up", '{"d":{"t":N,"p":N}}'),
    "bare": ({"id": "topic[1]"}, "air/ID/pm25", "N"),
    "senml": (
        {"format": "senml"},
        "",
        '[{"bn":"ID/","bt":SECONDS,"n":"temperature","u":"K","v":N},{"n":"humidity","u":"%","v":N,"t":-10}]',
    ),
    "relative": ({"format": "senml"}, "", '[{"n":"ID/pm25","bv":2,"v":N},{"n":"ID/pm25","v":N,"t":-5}]'),
}
ODD = [*map(str, (0, 1, -1, 0.5, 16, 17, 32, 320, 999, 71, 273.15, -0.0, -300, 1799999000, 1799999000000))]
ODD += "1e3", "5e8", "null", "007", "1.", "true"


def message_of(chance, shape, now_s, oddness):
    def number(_):
        return chance.choice(ODD) if chance.random() < oddness else str(round(chance.uniform(2, 60), 1))

    device = chance.choice(
        ["old", "new", "dust", "nobody", "pole-1"] if chance.random() < oddness else DEVICES
    )
    time_s = now_s - chance.choice(
        [2e3, 3e6, 4e6, -1e3, -1e5, 1e9] if chance.random() < oddness else [0, 3, 70]
    )
    time_s = round(time_s + chance.random(), chance.choice([0, 3, 6]))
    zone = chance.choice([UTC, timezone(timedelta(hours=5.5))])
    payload = re.sub(r"\bN\b", number, shape[2]).replace("SECONDS", str(time_s))
    payload = payload.replace("MILLIS", str(round(1000 * time_s))).replace("ID", device)
    payload = payload.replace("LOCAL", f"{datetime.fromtimestamp(time_s, UTC):%F %T}")
    payload = bytearray(payload.replace("ISO", datetime.fromtimestamp(time_s, zone).isoformat()).encode())
    if chance.random() < oddness:
        at = chance.randrange(len(payload))
        payload[at : at + chance.randrange(2)] = chance.choice(
            [b"", b'"', b"F", b"0", b"-", b",", b"\\", b"\xff"]
        )
    return shape[1].replace("ID", device), bytes(payload)


def input_of(settings, learns=True):
    own = Input("[mqtt]", inputs_of(**settings).mqtt, FrameMemory(), Tally(), Notices("h1"))
    own.follow(LISTS)
    if not learns:
        own._templates.learn = lambda *_: False
    return own


def rows_of(outcome):
    heard = outcome.heard
    return sorted(zip(*(column.tolist() for column in heard), strict=True)), outcome.unsettled.keys()


@pytest.mark.parametrize("name", SHAPES)
def test_templates_take_usual_messages_and_read_odd_ones_as_the_parser_does(name):
    shape, chance = SHAPES[name], random.Random(name)
    fast, slow = input_of(shape[0]), input_of(shape[0], learns=False)
    for turn, oddness in enumerate([0, 0.1, 0.3, 0.1, 0]):
        now_s, before = START_S + 5000.25 * turn, fast._tally.counts["parsed_messages"]
        topics, payloads = zip(*(message_of(chance, shape, now_s, oddness) for _ in range(400)), strict=True)
        found, due = fast.read(topics, payloads, now_s), slow.read(topics, payloads, now_s)
        assert rows_of(found) == rows_of(due) and len(due.heard.key) > 100
        assert found.strangers == due.strangers and found.problems.keys() == due.problems.keys()
        assert found.surplus == due.surplus
    assert fast._tally.counts["parsed_messages"] - before < 10


@pytest.mark.parametrize(
    "fields",
    [
        {"pm25": 5, "date": "2027-01-15"},
        {"pm25": 5, "year": 2027, "month": 1, "day": 15, "hour": 8, "minute": 0, "second": 0},
        {"temperature": 10, "temp_f": 50},
    ],
)
def test_a_message_whose_sense_hangs_on_the_present_or_on_another_number_gets_no_template(fields):
    own = input_of({})
    assert len(own.read([""], [json.dumps({"id": "a-1"} | fields).encode()], START_S).heard.key) == 1
    assert not own._templates.known


def test_a_local_time_gets_no_template_though_its_zone_is_utc_for_months():
    own = input_of({"time": "at", "time_zone": "Europe/London"})
    assert len(own.read([""], [b'{"id":"dust","at":"2027-01-15 08:00:00","pm25":5}'], START_S).heard.key) == 1
    assert not own._templates.known


def test_a_message_that_breaks_the_parser_is_named_and_spoils_no_other():
    own = input_of({}, learns=False)
    parser = own._parser
    own._parser = lambda message, sensors: parser(message, sensors) if message.payload != b"1" else 1 / 0
    outcome = own.read(["", ""], [b"1", b'{"id":"dust","pm25":3}'], START_S)
    assert outcome.heard.value.tolist() == [3] and "broke the parser" in outcome.problems[0][0]


def problems_of(own, *documents):
    return [bool(own.read([""], [json.dumps(each).encode()], START_S).problems) for each in documents]


@pytest.mark.parametrize("name", ["pm25_co2", "channel3"])
def test_a_kind_under_an_unread_name_is_named_each_time_though_other_devices_send_that_kind(name):
    own = input_of({})
    faulty, sound = ({"id": each, "temperature": 5, "humidity": 40} for each in ("a-1", "a-2"))
    documents = [faulty | {name: 180}, sound | {"pm25": 8}, sound | {"pm25": 8, "pm25_co2": 9}]
    assert problems_of(own, *3 * documents) == 3 * [True, False, False]
    assert "'a-1' sent no pm25" in own._tally.losses.current()[0]


def test_devices_that_send_their_kinds_in_turns_are_in_doubt_only_until_one_has_sent_both():
    own = input_of({})
    dust, climate = {"pm25": 8}, {"temperature": 5, "humidity": 40, "channel3": 1}
    documents = [{"id": name} | each for name in DEVICES for each in (dust, climate, dust, climate)]
    assert problems_of(own, *documents) == [False, True] + 18 * [False] and not own._tally.losses.current()


def test_a_large_message_is_parsed_by_the_worker_and_the_later_ones_wait_for_it():
    jobs = []

    def submit(*job):
        jobs.append((future := Future(), job))
        return future

    worker = SimpleNamespace(submit=submit)
    own = Input("[mqtt]", inputs_of().mqtt, FrameMemory(), Tally(), Notices("h1"), worker)
    own.follow(LISTS)
    notes = "", "x" * 20_000, ""
    payloads = [
        json.dumps({"id": "dust", "pm25": at, "note": each}).encode() for at, each in enumerate(notes)
    ]
    assert own.read([""] * 3, payloads, START_S).heard.value.tolist() == [0]
    assert own.read([""] * 2, payloads[1:], START_S + 1).count == 0
    ((future, (parse, message)),) = jobs
    future.set_result(parse(message))
    heard = own.read([""] * 2, payloads[1:], START_S + 2).heard
    assert sorted(heard.value.tolist()) == [1, 2] and not heard.ms.any()
