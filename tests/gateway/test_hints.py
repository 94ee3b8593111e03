"""What holds a value back, what does not, and that the line which a refusal names settles it."""

import re
import tomllib

import msgspec
import pytest

from tests.gateway.devices import ID, LOCAL, NOW, clock
from tests.gateway.parsing import parse, receiver_of, values_in
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import MqttSettings, payload_settings, readable_pair, unfolded

SENML = {"format": "senml", "id": None}
OLD = NOW - 1800


def pasted(parsed, answer=""):
    """The first setting that its problem spells out, with the `answer` for a question mark."""
    [problem] = parsed.unsettled.values()
    line = re.search(r'[\w.]+ = "[^"]*"', problem)[0]
    return tomllib.loads(line.replace("?", answer))


@pytest.mark.parametrize(
    "stray",
    [
        *({key: "F"} for key in ("firmware", "hw_rev", "building")),
        *({"note": text} for text in ("K", "Kelvin Way", "4000 K", "TF-02", "Block F")),
        {"fw": "1.2F"},
        {"address": {"street": "Imperial Road", "unit": 4}, "unit_serial": 1234},
        {"color_temp_kelvin": 3000},
        {"tf_card": True},
        {"c": False},
        {"scale": 1},
        {"unit": "°C", "grade": "F", "street": "Imperial Road"},
        {"time": NOW, "created_at": clock(-400 * 86400)},
        {"time": NOW, "schedule": {"on_time": "18:00"}},
        {"time": NOW, "date": clock(3600, "%d/%m/%Y %H:%M")},
    ],
    ids=str,
)
def test_what_cannot_change_a_temperature_holds_nothing_back(tmp_path, stray):
    parsed = parse(receiver_of(tmp_path), {"temperature": 10} | stray, f"kelvin-way/{ID}/up")
    assert values_in(parsed) == {"temperature": (10, 0)}


@pytest.mark.parametrize(
    ("settings", "document", "end"),
    [
        ({}, {"temperature": 283.15, "symbol": "K"}, "up"),
        ({}, {"temperature": 283.15}, "kelvin"),
        (SENML, [{"n": ID, "v": 283.15, "symbol": "K"}], "up"),
    ],
)
def test_a_number_that_could_be_in_kelvins_waits_beside_a_hint_of_them(tmp_path, settings, document, end):
    settings = settings | pasted(parse(receiver_of(tmp_path, **settings), document, f"a/{ID}/{end}"), "K")
    assert values_in(parse(receiver_of(tmp_path, **settings), document)) == {"temperature": (10, 0)}


@pytest.mark.parametrize(
    ("settings", "document", "end"),
    [
        *(
            ({}, {"temperature": 41} | sign, "up")
            for sign in (
                {"useF": True},
                {"is_c": 0},
                {"metric": "N"},
                {"system": "US"},
                {"tempScale": 1},
                {"scale": 0.1},
                {"unit": "C", "scale": -1},
                {"name": "tempF"},
                *({"text": text} for text in ("T=41.0F H=40%", "˚F", "F,%,inHg", '{"unit":"F"}')),
                {"text": "North quay, by the customs house. " * 9 + "All in °F"},
                {"columns": ["%", "F"]},
                {"display": {"units": "US"}},
                {"other": {"value": 5, "unit": "imperial"}},
                *({"other": {"value": 5, "units": text}} for text in ("us", "US", "imperial")),
            )
        ),
        *(({}, {"temperature": 41}, end) for end in ("temperature/F", "units/us", "unit=F")),
        ({"id": None}, [{"id": ID, "temperature": 41}, {"units": "imperial"}], "up"),
        (SENML, [{"n": ID, "v": 41}], "fahrenheit"),
        (SENML, [{"n": ID, "v": 41, "meta": {"unit": "F"}}], "up"),
        (SENML, [{"bn": ID, "unit": "F"}, {"v": 41}], "up"),
        (SENML, [{"n": "unit", "vs": "F"}, {"n": ID, "v": 41}], "up"),
        (SENML, [{"bn": ID, "v": 41}, {"n": "/usUnits", "v": 1}], "up"),
        (SENML, [{"bn": ID, "v": 41}, {"n": "/dewpoint", "v": 30, "u": "degF"}], "up"),
        (SENML, [{"bn": ID, "v": 41}, {"n": "/3303/0/5701", "vs": "degF"}], "up"),
        (
            {"format": "tts", "id": None},
            {
                "end_device_ids": {"dev_eui": ID},
                "uplink_message": {
                    "received_at": clock(),
                    "attributes": {"unit": "F"},
                    "decoded_payload": {"temperature": 41},
                },
            },
            "up",
        ),
    ],
    ids=str,
)
def test_the_line_that_a_hint_of_fahrenheit_asks_for_settles_it(tmp_path, settings, document, end):
    parsed = parse(receiver_of(tmp_path, **settings), document, topic := f"city/{ID}/{end}")
    assert not parsed.readings
    receiver = receiver_of(tmp_path, **settings | pasted(parsed, "°F"))
    assert values_in(parse(receiver, document, topic)) == {"temperature": (5, 0)}


@pytest.mark.parametrize(
    ("kind", "path", "document"),
    [
        *(
            ("temperature", name, {name: 41})
            for name in ("air_f", "outF", "AirTF_Avg", "temp_x10", "t_x10_c")
        ),
        ("temperature", "t.1", {"t": [NOW, 41, "F"]}),
        ("pm25", "v", {"v": 41, "is_aqi": True}),
        ("pm25", "v", {"v": 41, "name": "PM2.5 (AQI)"}),
        ("noise", "v", {"v": 41, "weighting": "Z"}),
    ],
)
def test_a_value_waits_for_a_hint_in_its_own_name_or_one_of_a_unit_that_nothing_converts(
    tmp_path, kind, path, document
):
    parsed = parse(receiver_of(tmp_path, kind, fields={path: kind}), document)
    assert parsed.unsettled and not parsed.readings


@pytest.mark.parametrize(
    ("settings", "document"),
    [
        ({}, {"temperature": 9, "time": NOW, "measured": f"/Date({OLD}000)/"}),
        ({}, {"temperature": 9, "time": NOW, "logged": OLD * 10**9}),
        ({}, {"history": [{"timestamp": NOW, "temperature": 9, "measured_at": clock(-1800)}]}),
        ({"fields": {"building.t": "temperature"}}, {"building": {"t": 9, "ts": OLD}}),
        (SENML, [{"n": ID, "v": 9, "time": OLD}]),
        (SENML, [{"n": ID, "v": 9, "bt": NOW, "measured_at": clock(-1800)}]),
        (SENML, [{"n": ID, "v": 9, "meta": {"time": OLD}}]),
        (SENML, [{"bn": ID, "v": 9}, {"n": "/time", "v": OLD}]),
    ],
    ids=str,
)
def test_the_line_that_an_older_time_asks_for_settles_it(tmp_path, settings, document):
    parsed = parse(receiver_of(tmp_path, **settings), document)
    assert not (parsed.readings or parsed.lost)
    assert values_in(parse(receiver_of(tmp_path, **settings | pasted(parsed)), document)) == {
        "temperature": (9, 1800)
    }


def test_one_record_of_a_time_does_not_date_a_pack_that_has_several(tmp_path):
    pack = [{"bn": ID, "n": "/time", "v": OLD}, {"v": 9}, {"n": "/time", "v": OLD + 600}, {"v": 8}]
    parsed = parse(receiver_of(tmp_path, time="time", **SENML), pack)
    assert parsed.unsettled and not parsed.readings


@pytest.mark.parametrize(
    "time",
    [
        {"ts": [2027, 1, 15, 7, 30, 0]},
        {"ts": {"year": 2027, "mon": 1, "mday": 15, "hours": 7, "min": 30}},
        {"date": "2027-01-15", "hour": 7, "minute": 30},
        *({"ts": clock(-1800, form)} for form in ("%Y%m%d%H%M%S", "%d/%m/%Y %H:%M", "%d-%b-%y %H:%M:%S GMT")),
    ],
    ids=str,
)
@pytest.mark.parametrize("sent", [{}, {"time": NOW}], ids=str)
def test_an_older_time_that_no_setting_could_read_asks_only_to_be_ignored(tmp_path, sent, time):
    document = {"temperature": 9} | sent | time
    [problem] = parse(receiver_of(tmp_path), document).unsettled.values()
    assert "set time" not in problem and "`ignore`" in problem
    assert parse(receiver_of(tmp_path, ignore=list(time)), document).readings


@pytest.mark.parametrize(
    ("wrong", "right", "document"),
    [
        ({"time": "tss"}, {"time": "ts"}, {"temperature": 9, "ts": OLD}),
        ({"time": "time"}, {"time": "ts"}, {"temperature": 9, "ts": OLD, "time": "15/01/2027 07:30"}),
        ({}, {"time": "ts"}, {"temperature": 9, "ts": OLD, "time": 12345}),
        ({}, {"history_time": "ts"}, {"history": [{"temperature": 9, "ts": OLD}]}),
    ],
)
def test_a_value_whose_named_time_is_none_waits_for_the_right_name(tmp_path, wrong, right, document):
    parsed = parse(receiver_of(tmp_path, **wrong), document)
    assert parsed.unsettled and not (parsed.readings or parsed.lost)
    assert values_in(parse(receiver_of(tmp_path, **right), document)) == {"temperature": (9, 1800)}


def test_a_key_that_names_utc_is_not_read_in_the_inputs_zone(tmp_path):
    receiver = receiver_of(tmp_path, time_zone="Europe/Berlin")
    assert values_in(parse(receiver, {"temperature": 9, "time_utc": clock(0, LOCAL)})) == {
        "temperature": (9, 0)
    }


@pytest.mark.parametrize("zone", [{"zone": "Europe/Berlin"}, {"offset": "+01:00"}], ids=str)
def test_a_time_with_no_zone_is_not_taken_for_utc_beside_a_zone_under_any_key(tmp_path, zone):
    assert parse(receiver_of(tmp_path), {"temperature": 9, "time": clock(0, LOCAL)} | zone).unsettled


def test_stored_settings_of_senml_keep_their_meaning_beside_a_form_that_level_3_reads():
    given = {"fields": {"temperature": {"unit": "°F"}}, "time": "ts", "time_zone": "UTC", "ignore": ["x"]}
    settings = msgspec.convert(given, MqttSettings)
    plain, whole = readable_pair(payload_settings(settings))
    assert plain == payload_settings(MqttSettings()) and whole.format == "json"
    assert all(getattr(unfolded(whole), key) == getattr(settings, key) for key in (*given, "format", "id"))


@pytest.mark.parametrize(
    ("kind", "settings", "document"),
    [
        ("noise", {}, {"noise": 41, "time_weighting": "F"}),
        ("pm25", {}, {"pm25": 41, "abs_humidity": {"value": 9, "unit": "g/m³"}}),
        ("pm25", SENML, [{"bn": ID, "v": 41}, {"n": "/abs_humidity", "u": "g/m3", "v": 9}]),
        ("humidity", SENML, [{"bn": ID, "v": 41}, {"n": "/load", "u": "/", "v": 0.4}]),
    ],
    ids=str,
)
def test_a_meters_speed_or_another_quantitys_unit_holds_nothing_back(tmp_path, kind, settings, document):
    assert values_in(parse(receiver_of(tmp_path, kind, **settings), document)) == {kind: (41, 0)}


@pytest.mark.parametrize(
    ("kind", "key", "text"),
    [
        ("noise", "realtime_weighting", "C"),
        ("noise", "time_weighting", "LCF"),
        ("noise", "time_weighted_unit", "dBC"),
        ("noise", "frequency_time_weighting", "C/Fast"),
        ("pm25", "humidity_corrected_unit", "mg/m3"),
    ],
)
def test_a_word_of_time_or_humidity_in_its_key_does_not_hide_a_values_unit(tmp_path, kind, key, text):
    parsed = parse(receiver_of(tmp_path, kind), {kind: 0.5 if kind == "pm25" else 60, key: text})
    assert not parsed.readings and f"fields.{kind}.unit" in "".join(parsed.unsettled.values())


def test_a_humidity_that_could_be_a_ratio_waits_beside_one(tmp_path):
    pack = [{"bn": ID, "v": 0.6}, {"n": "/load", "u": "/", "v": 0.4}]
    assert parse(receiver_of(tmp_path, "humidity", **SENML), pack).unsettled


@pytest.mark.parametrize(
    ("settings", "document", "path"),
    [
        *(
            ({}, {"temperature": 9, key: age} | sent, key)
            for key, age in (("age", "1800"), ("readingAgeMs", 1.8e6), ("minutes_ago", 30), ("age_s", 1e30))
            for sent in ({}, {"time": NOW})
        ),
        *(
            ({}, {"temperature": 9, key: age}, key)
            for key, age in (
                *(("hours_ago", 1), ("days_ago", 1), ("age_h", 0.5), ("sample_age_days", 1), ("age_m", 30)),
                *(("ageMillis", 1.8e6), ("age_msec", 1.8e6), ("measured_ago", 1800)),
                *(("age", "30 min"), ("age", "PT30M"), ("age", "0d 0h 30m"), ("age", "00:30:00")),
            )
        ),
        ({}, {"temperature": 9, "temperature_age": 1800}, "temperature_age"),
        ({}, {"temperature": 9, "tempAgeMinutes": 30}, "tempAgeMinutes"),
        ({"fields": {"probe": "temperature"}}, {"probe": 9, "probe_age": 1800}, "probe_age"),
        ({}, {"temperature": 9, "age": {"minutes": 30}}, "age"),
        (SENML, [{"n": ID, "v": 9, "bt": NOW, "age": 1800}], "age"),
        (SENML, [{"n": ID, "v": 9, "age": "30 min"}], "age"),
        ({}, {"temperature": 9, "meta": {"age_seconds": 1800}}, "meta"),
        ({"fields": {"t.value": "temperature"}}, {"time": NOW, "t": {"value": 9, "age": 1800}}, "t.age"),
        (SENML, [{"n": ID, "v": 9, "age": 1800}], "age"),
        (SENML, [{"bn": ID, "v": 9}, {"n": "/age", "u": "s", "v": 1800}], "age"),
    ],
    ids=str,
)
def test_a_value_with_an_age_is_not_taken_for_the_present(tmp_path, settings, document, path):
    parsed = parse(receiver_of(tmp_path, **settings), document)
    assert not parsed.readings and "`ignore`" in "".join(parsed.unsettled.values())
    assert parse(receiver_of(tmp_path, ignore=[path], **settings), document).readings


@pytest.mark.parametrize(
    ("other", "age_s"),
    [
        *(({key: 900}, 0) for key in ("fix_age", "battery_age", "max_age", "age_days", "average", "age_ms")),
        *(({"age": age}, 0) for age in (0, 45, -30, None, "new", "45 s", "PT45S", "900ms")),
        ({"gps": {"lat": 53, "age": 900}}, 0),
        ({"time": OLD, "age": 1800}, 1800),
    ],
    ids=str,
)
def test_an_age_that_is_slight_or_agrees_or_is_anothers_holds_nothing_back(tmp_path, other, age_s):
    assert values_in(parse(receiver_of(tmp_path), {"temperature": 9} | other)) == {"temperature": (9, age_s)}


@pytest.mark.parametrize(
    ("settings", "times", "age_s"),
    [({}, {"t": -1800}, 1800), ({}, {"bt": OLD}, 1800), ({"time": "t"}, {"t": NOW}, 0)],
)
def test_a_senml_time_that_is_declared_or_agrees_with_an_age_stands(tmp_path, settings, times, age_s):
    parsed = parse(receiver_of(tmp_path, **SENML | settings), [{"n": ID, "v": 9, "age": 1800} | times])
    assert values_in(parsed) == {"temperature": (9, age_s)}


@pytest.mark.parametrize(
    "times",
    [
        *({"t": text} for text in (str(OLD), f"{OLD}000", clock(-1800), "-1800")),
        {"bt": clock(), "t": -1800},
        {"bt": clock(), "t": -1800, "note": "roof"},
        {"bt": NOW, "t": "-1800"},
        {"bt": str(NOW), "t": "-1800"},
    ],
    ids=str,
)
def test_a_senml_time_as_text_waits_for_the_line_that_reads_it(tmp_path, times):
    parsed = parse(receiver_of(tmp_path, **SENML), pack := [{"n": ID, "v": 9} | times])
    assert not (parsed.readings or parsed.lost)
    receiver = receiver_of(tmp_path, **SENML | pasted(parsed))
    assert values_in(parse(receiver, pack)) == {"temperature": (9, 1800)}


def test_a_senml_time_as_text_with_no_zone_also_waits_for_that(tmp_path):
    pack = [{"n": ID, "v": 9, "t": clock(1800, LOCAL)}]
    zone = pasted(parse(receiver_of(tmp_path, time="t", **SENML), pack), "Europe/Berlin")
    receiver = receiver_of(tmp_path, time="t", **SENML | zone)
    assert values_in(parse(receiver, pack)) == {"temperature": (9, 1800)}


@pytest.mark.parametrize(("age", "counts"), [("85", True), ("151", False)])
def test_the_latest_value_of_a_slow_device_may_be_a_period_old(tmp_path, age, counts):
    receiver = receiver_of(tmp_path, timing=Timing(150, 150))
    assert bool(parse(receiver, {"temperature": 9, "age": age}).readings) == counts


@pytest.mark.parametrize(
    ("stray", "declared", "value", "age_s"),
    [
        ({"multiplier": 2}, {"fields": {"temperature": {"kind": "temperature", "scale": 2}}}, 20, 0),
        ({"mode": 1}, {"fields": {"temperature": {"kind": "temperature", "unit": "°F"}}}, -12.22, 0),
        ({"time": NOW, "envelope": {"timestamp": NOW - 30}}, {"time": "envelope.timestamp"}, 10, 30),
    ],
    ids=["scale", "unit", "time"],
)
def test_a_word_that_is_no_known_sign_counts_as_if_harmless_until_a_setting_says_what_it_means(
    tmp_path, stray, declared, value, age_s
):
    """A limit. Two devices send this one message, and only one means its temperature by that word.

    The other means its pulse counter, its fan, or when it woke.
    """
    message = {"temperature": 10} | stray
    plain, told = receiver_of(tmp_path / "plain"), receiver_of(tmp_path / "told", **declared)
    assert values_in(parse(plain, message)) == {"temperature": (10, 0)}
    assert values_in(parse(told, message)) == {"temperature": (value, age_s)}
