"""Whatever a listed device sends counts or is named, and only a real loss makes the site unhealthy."""

import json
from types import SimpleNamespace

import msgspec
import pytest

from tests.gateway.payloads import CHIRP, EUI, NOW, ROSTER, STAMP, THINGS, read
from tests.gateway.refusing import dropped, uplink
from tests.gateway.street import make_file
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.gateway import datagram, losses
from vicinal.gateway.inputs.readings import Message

BOTH = {"temperature": 19, "pm25": 8}


@pytest.mark.parametrize(
    ("format_", "document"),
    [
        ("tts", THINGS | {"uplink_message": {"received_at": NOW, "decoded_payload": BOTH}}),
        ("chirpstack", {"time": NOW, "deviceInfo": CHIRP["deviceInfo"], "object": BOTH}),
    ],
)
def test_an_uplink_whose_port_was_filtered_out_counts(receiver, format_, document):
    found, problems = read(receiver(format=format_), document)
    assert len(found) == 2 and not problems


@pytest.mark.parametrize(
    ("format_", "document"),
    [
        ("tts", THINGS),
        ("tts", THINGS | {"uplink_message": {"received_at": STAMP}}),
        ("tts", THINGS | {"uplink_message": {"f_cnt": 3, "frm_payload": "AQI="}}),
        ("chirpstack", {"time": NOW, "deviceInfo": CHIRP["deviceInfo"], "fCnt": 3, "data": "AQI="}),
    ],
)
def test_an_uplink_whose_values_were_filtered_out_is_a_loss(receiver, format_, document):
    taker = receiver(format=format_)
    assert "filter" in read(taker, document)[1] and EUI in dropped(taker)


@pytest.mark.parametrize("format_", ["chirpstack", "tts"])
@pytest.mark.parametrize("counter", [0, 1])
def test_a_device_whose_counter_restarts_loses_no_reading_in_silence(receiver, format_, counter):
    taker, told = receiver(format=format_), []
    for second, value in enumerate([21, 21, 22, 21, 22, 22]):
        document = uplink(format_, {"temperature": value}, second, counter, str(value))
        told.append("counter restarts" in read(taker, document, received_s=NOW + second)[1])
        read(taker, document, received_s=NOW + second)
    assert told == [False, True, False, False, False, False] and taker.core.counters["readings"] == 5


def test_every_frame_of_a_restarted_run_with_steady_values_is_named(receiver):
    taker = receiver(format="chirpstack")
    told = [bool(read(taker, uplink("chirpstack", BOTH, second, second % 4))[1]) for second in range(8)]
    assert told == [False] * 4 + [True] * 4 and "deduplicate = false" in dropped(taker)


def test_without_deduplication_every_frame_counts(receiver):
    taker = receiver(format="tts", deduplicate=False)
    assert not any(read(taker, uplink("tts", BOTH, second, 0))[1] for second in range(4))
    assert taker.core.counters["readings"] == 8


@pytest.mark.parametrize("format_", ["json", "chirpstack", "tts"])
def test_a_path_may_pass_through_keys_with_dots(receiver, format_):
    taker = receiver(format=format_, fields={"pm2.5.v1.0.value": "pm25", "t": "temperature"})
    found, problems = read(taker, uplink(format_, {"pm2": {}, "pm2.5": {"v1.0": {"value": 8}}, "t": 19}))
    assert (EUI, "pm25", 0, 8) in found and not problems


@pytest.mark.parametrize("format_", ["json", "chirpstack", "tts"])
@pytest.mark.parametrize(
    ("settings", "values", "name"),
    [
        ({"fields": {"dust.valeu": "pm25", "temperature": "temperature"}}, {"dust": {"value": 8}}, "dust"),
        ({"fields": {"temperature": "temperature"}}, {"pm25": 8}, "pm25"),
        ({}, {"PM2.5": "8"}, "PM2.5"),
        ({}, {"pm25": 8, "history": [{"timestamp": NOW - 60, "temperature": 3, "dust": 7}]}, "dust"),
        ({}, {"pm25": 8, "log": [{"timestamp": NOW - 60, "pm25": 7}]}, "log"),
    ],
)
def test_a_kind_that_no_path_finds_is_named_every_time(receiver, format_, settings, values, name):
    taker = receiver(format=format_, **settings)
    for second in range(2):
        found, problems = read(taker, uplink(format_, {"temperature": 19} | values, second, 9 + second))
        assert (EUI, "temperature", second, 19) in found and name in problems
    assert name in taker.core.notices.current()["message"] and name in dropped(taker)


def test_a_field_that_new_firmware_renames_is_named(receiver):
    taker = receiver(format="json")
    assert not read(taker, uplink("json", BOTH | {"lux": 3}))[1]
    assert "'pm_25'" in read(taker, uplink("json", {"temperature": 19, "lux": 3, "pm_25": 8}, 1))[1]


@pytest.mark.parametrize(
    ("record", "words"),
    [
        ({"n": f"{EUI}/dust", "v": 8}, "'dust'"),
        ({"n": "pier:dust", "vs": "8"}, "'vs'"),
        ({"n": "pier:dust", "value": 8}, "'value'"),
    ],
)
def test_a_senml_record_that_yields_no_reading_is_a_loss_even_on_a_shared_topic(receiver, record, words):
    taker = receiver()
    pack = [{"n": f"{EUI}/temperature", "v": 19}, record]
    assert words in " ".join(taker.receive(Message(json.dumps(pack).encode(), NOW), shared=True).problems)
    assert words in dropped(taker)


@pytest.mark.parametrize(
    ("format_", "document"),
    [
        ("senml", [{"n": "pier:air", "vs": "warming up"}]),
        ("senml", [{"n": "pier:air", "v": None}]),
        ("json", {"id": "pier:air", "temperature": None}),
        ("json", {"id": "pier:air", "battery": 3}),
    ],
)
def test_a_message_that_holds_no_reading_is_named_and_is_no_loss(receiver, format_, document):
    taker = receiver(format=format_)
    assert "pier:air" in read(taker, document)[1] and not dropped(taker)


def test_a_sound_site_loses_nothing(receiver):
    taker = receiver(format="chirpstack")
    others = {"battery": 88, "humidity": 40}
    documents = [
        uplink("chirpstack", {"temperature": 19} | others),
        uplink("chirpstack", {"temperature": 19} | others),
        uplink("chirpstack", {"temperature": 19} | others, 180),
        uplink("chirpstack", {"pm25": 8} | others, 1, 10),
        uplink("chirpstack", BOTH) | {"deviceInfo": {"devEui": "00aa11bb22cc33dd"}},
        {"time": STAMP, "deviceInfo": CHIRP["deviceInfo"], "devAddr": "26011b01"},
        CHIRP | {"fPort": 0},
    ]
    for document in documents:
        assert not taker.receive(Message(json.dumps(document).encode(), NOW + 180), shared=True).problems
    taker.receive(Message(b"online", NOW))
    assert taker.core.counters["readings"] == 2 and not dropped(taker)


def test_a_kind_that_comes_in_its_turn_after_all_was_no_loss(receiver):
    taker = receiver(format="json")
    assert read(taker, uplink("json", {"temperature": 19, "x7": 3}))[1] and dropped(taker)
    for second, values in enumerate([{"pm25": 8}, {"temperature": 19, "x7": 3}], 1):
        assert not read(taker, uplink("json", values, second))[1] and not dropped(taker)


@pytest.mark.parametrize("format_", ["json", "chirpstack", "tts"])
@pytest.mark.parametrize("first", [{"temperature": 19}, {"pm25": 8}])
def test_kinds_may_come_in_turns_beside_other_quantities(receiver, format_, first):
    taker = receiver(format=format_)
    others = {"pressure": 1013, "CO2": 410, "pm1_0": 4, "gps": {"lat": 50, "lon": 4}, "lux": 3, "type": 2}
    assert not read(taker, uplink(format_, first | others))[1] and not dropped(taker)


@pytest.mark.parametrize("name", ["pm25_count", "dust_signal"])
def test_a_name_that_has_the_missing_kinds_in_it_is_never_passed_over(receiver, name):
    assert name in read(receiver(format="json"), uplink("json", {"temperature": 19, name: 8}))[1]


@pytest.mark.parametrize("format_", ["json", "chirpstack", "tts"])
@pytest.mark.parametrize(
    ("fields", "values"),
    [
        (None, {"temperature": 68, "unit": "F"}),
        (None, {"temperature": 68, "temperature_unit": "°F", "unit": "C"}),
        (None, {"temperature": 20, "unit": "pole 7"}),
        ({"t.value": "temperature"}, {"t": {"value": 293.15, "unit": "K"}}),
        ({"t": {"kind": "temperature", "offset": -273.15}}, {"t": 293.15, "unit": "K"}),
    ],
)
def test_a_unit_beside_a_value_is_converted_unless_the_settings_do_that(receiver, format_, fields, values):
    found, problems = read(receiver(format=format_, fields=fields), uplink(format_, values))
    assert found == [(EUI, "temperature", 0, pytest.approx(20))] and not problems


@pytest.mark.parametrize(
    ("payload", "words"),
    [
        (b'[{"n": "pier:air", "v": 2', "could not be read"),
        (b'[{"n": "stranger", "v": 2}]', "stranger"),
        (b'[{"n": "pier:air", "v": 999}]', "range"),
        (b'[{"n": "pier:air", "v": 9, "t": 1900000000}]', "future"),
        (datagram.encode(["stranger"], NOW, [2]), "stranger"),
        (b"\x00", "datagrams"),
    ],
)
def test_a_loss_lasts_until_an_hour_after_a_node_has_heard_of_it(receiver, monkeypatch, payload, words):
    taker, now_s = receiver(), 0.0
    monkeypatch.setattr(losses, "time", SimpleNamespace(monotonic=lambda: now_s, time=lambda: NOW + now_s))
    if payload.startswith(b"["):
        taker.receive(Message(payload, NOW))
    else:
        taker.intake.hear(payload, NOW)
    now_s = 9000.0
    assert words in dropped(taker)
    taker.core.tally.losses.heard()
    now_s += 3599
    assert words in dropped(taker)
    now_s += 2
    assert not dropped(taker)


def scheduled(earlier):
    """The present sensors were listed 100 s ago."""
    file = make_file(ROSTER)
    terms = Term(0, earlier, file.kind_table, 35), Term(NOW // 10 - 10, ROSTER, file.kind_table, 35)
    return msgspec.structs.replace(file, schedule=Schedule(2, terms))


def test_a_stranger_is_no_loss_once_it_is_listed(receiver):
    earlier = Roster("g", ("pier:air",), (0,), (50.0,), (4.0,))
    taker = receiver(make_file(earlier))
    read(taker, [{"n": "pier:mic", "v": 50}])
    taker.intake.hear(datagram.encode(["pier:dust"], NOW, [2]), NOW)
    assert len(taker.core.dropped()) == 2
    taker.core.filing.follow(scheduled(earlier), NOW)
    taker.take_held(NOW)
    assert not dropped(taker)


@pytest.mark.parametrize("format_", ["senml", "json", "chirpstack", "tts"])
@pytest.mark.parametrize("added", ["sensor", "kind", "gateway"])
def test_a_reading_from_before_its_sensor_was_added_is_named(receiver, format_, added):
    file = scheduled(Roster("g", (EUI if added == "kind" else "pier:air",), (0,), (50.0,), (4.0,)))
    if added == "gateway":
        file = msgspec.structs.replace(make_file(ROSTER), added_window=NOW // 10 - 10, newcomers=(EUI,))
    taker = receiver(file, format=format_)
    document = uplink(format_, BOTH | {"history": [{"timestamp": NOW - 200, "pm25": 7}]})
    if format_ == "senml":
        document = [{"bn": f"{EUI}/pm25", "t": NOW - 200, "v": 7}, {"t": NOW, "v": 8}]
    parsed = taker.receive(Message(json.dumps(document).encode(), NOW), shared=True)
    assert {each.time_s for each in parsed.readings} == {NOW}
    assert "at the time of its reading" in taker.unlisted(parsed, shared=True)[0]
    taker.core.tell_troubles(NOW)
    assert EUI in taker.core.notices.current()["unknown_sensor"]


def test_an_eui_matches_in_either_case_in_senml_and_datagrams(receiver):
    urn = "urn:dev:mac:0024BEFFFE804FF1:dust"
    taker = receiver(make_file(Roster("g", (EUI, EUI, urn), (0, 1, 1), (50.0,) * 3, (4.0,) * 3)))
    names = [f"{EUI.lower()}/pm25", urn.lower()]
    assert read(taker, [{"n": name, "v": 8} for name in names])[0] == [
        (EUI, "pm25", 0, 8),
        (urn, "pm25", 0, 8),
    ]
    taker.intake.hear(datagram.encode(names, NOW + 1, [9, 9]), NOW + 1)
    assert taker.core.counters["readings"] == 4 and not dropped(taker)


def test_a_spelling_that_fits_two_ids_names_neither(receiver):
    taker = receiver(
        make_file(Roster("g", (EUI, EUI.lower()), (1, 1), (50.0,) * 2, (4.0,) * 2)), format="json"
    )
    assert not read(taker, {"id": EUI[:8] + EUI[8:].lower(), "pm25": 8})[0]
