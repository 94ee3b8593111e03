"""Settings say what a field means. Without them, any sign of another unit or time holds its value back."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import msgspec
import pytest

from tests.gateway.devices import ID, LOCAL, NOW, clock
from tests.gateway.parsing import parse, receiver_of, values_in
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.settings import MqttSettings, payload_settings, read_inputs, unfolded

IN_F = {"temperature": {"unit": "°F"}}
SIGNS = [
    {"temperature_format": "F"},
    {"measure": "°F"},
    {"symbol": "°F"},
    {"fahrenheit": True},
    {"is_celsius": False},
    {"metric": False},
    {"metric": "0"},
    {"mode": "imperial"},
    {"unit": 1},
    {"units": {"temperature": 2}},
    {"unit_type": "e"},
    {"name": "Porch temperature (F)"},
    {"dewpoint_f": 27},
    {"dew": {"v": 27, "u": "degF"}},
    {"dew": [27, "°F"]},
    {"temperatureDisplayUnits": "F"},
    {"labels": ["roof", "north", "deg F"]},
    {"unit": "C", "fahrenheit": True},
    {"history": [{"timestamp": NOW - 60, "temperature": None, "unit": "F"}]},
    {"history": [{"timestamp": NOW - 60, "temperature": None}], "scale": "imperial"},
]


@pytest.mark.parametrize("sign", SIGNS, ids=str)
def test_a_value_beside_a_sign_of_fahrenheit_waits_until_its_unit_is_declared(tmp_path, sign):
    document = {"temperature": 41} | sign
    parsed = parse(receiver_of(tmp_path), document)
    assert not parsed.readings and 'fields.temperature.unit = "?"' in parsed.unsettled[f"{ID}/temperature"]
    assert values_in(parse(receiver_of(tmp_path, fields=IN_F), document)) == {"temperature": (5, 0)}


def test_a_sign_in_the_topic_holds_a_value_back_unless_it_is_the_devices_id(tmp_path):
    receiver = receiver_of(tmp_path)
    assert parse(receiver, {"temperature": 41}, f"city/{ID}/imperial").unsettled
    assert parse(receiver, {"temperature": 41}, f"aqi/{ID}/f").readings


def test_a_sign_holds_back_only_the_kinds_that_it_would_change(tmp_path):
    parsed = parse(receiver_of(tmp_path, "temperature pm25"), {"temperature": 41, "pm25": 8, "metric": False})
    assert values_in(parsed) == {"pm25": (8, 0)} and list(parsed.unsettled) == [f"{ID}/temperature"]


@pytest.mark.parametrize(
    ("field", "wanted"),
    [
        ({"scale": 1, "offset": 0}, 21),
        ({"scale": 1}, 21),
        ({"offset": 0}, 21),
        ({"unit": "°C"}, 21),
        ({"unit": "F", "scale": 2, "offset": 8}, 10),
    ],
)
def test_a_declared_field_overrules_a_stated_unit(tmp_path, field, wanted):
    receiver = receiver_of(tmp_path, fields={"temperature": {"kind": "temperature"} | field})
    parsed = parse(receiver, {"temperature": 21, "temperature_unit": "fahrenheit"})
    assert values_in(parsed) == {"temperature": (wanted, 0)} and not receiver.core.notices.guesses


def test_a_unit_with_no_kind_leaves_the_other_default_names_in_use(tmp_path):
    parsed = parse(receiver_of(tmp_path, "temperature pm25", fields=IN_F), {"temperature": 41, "pm2_5": 8})
    assert values_in(parsed) == {"temperature": (5, 0), "pm25": (8, 0)}


def test_a_guess_is_shown_once_and_is_no_trouble(tmp_path):
    receiver = receiver_of(tmp_path)
    for value in 20, 21:
        parse(receiver, {"temperature": value})
    [guess] = receiver.core.notices.guesses
    assert guess.startswith("[mqtt] ") and guess.endswith('fields.temperature.unit = "°C"')
    assert not (receiver.core.dropped() or receiver.core.notices.current())


@pytest.mark.parametrize(
    ("settings", "words"),
    [
        ({"fields": {"temperature": {"unit": "ppm"}}}, "cannot be converted from 'ppm'"),
        ({"fields": {"temperature": {"unit": "?"}}}, "cannot be converted"),
        ({"fields": {"t": {"unit": "F"}}}, "'t' needs a `kind`"),
        ({"time_zone": "Berlin"}, "time_zone must be an IANA time zone"),
    ],
)
def test_a_wrong_unit_or_zone_is_refused_at_the_start(tmp_path, settings, words):
    with pytest.raises(InputError, match=words):
        receiver_of(tmp_path, **settings)


@pytest.mark.parametrize(
    "remark", [{"n": f"{ID}/unit", "vs": "degF"}, {"n": f"{ID}/fahrenheit", "vb": True}], ids=str
)
def test_senml_with_no_unit_waits_beside_a_record_that_names_one(tmp_path, remark):
    pack = [{"n": ID, "v": 41}, remark]
    assert parse(receiver_of(tmp_path, format="senml", id=None), pack).unsettled
    declared = receiver_of(tmp_path, format="senml", id=None, fields=IN_F)
    assert values_in(parse(declared, pack)) == {"temperature": (5, 0)}
    assert values_in(parse(declared, [{"n": ID, "v": 5, "u": "Cel"}])) == {"temperature": (5, 0)}


PARTS = {"year": 2027, "month": 1, "day": 15, "hour": 7, "minute": 30}
WRAPPED = [
    {"value": clock(-1800)},
    {"$date": {"$numberLong": str(1000 * (NOW - 1800))}},
    {"seconds": NOW - 1800, "nanos": 0},
    {"utc": clock(-1800), "local": clock(1800, LOCAL)},
    [NOW - 1800],
]


@pytest.mark.parametrize("sent", [{}, {"time": NOW}, {"ts": NOW}], ids=str)
@pytest.mark.parametrize(
    "values",
    [
        *({"pm25": {"value": 8, key: time}} for key in ("time", "t", "observed") for time in WRAPPED),
        *({"pm25": {"value": 8}, key: time} for key in ("date", "eventTime") for time in WRAPPED),
        *({"pm25": {"value": 8, "at": time}} for time in (PARTS, clock(-1800, LOCAL), "15/01/2027 07:30")),
        {"pm25": {"value": 8, "metadata": {"timestamp": {"type": "DateTime", "value": clock(-1800)}}}},
        *({"pm25": {"value": 8}, "date": time} for time in (PARTS, {"v": clock(-1800, LOCAL)})),
        {"pm25": {"value": 8}, "logged": clock(-600, LOCAL)},
        {"pm25": {"value": 8}, "meta": {"rssi": -80, "timestamp": NOW - 1800}},
    ],
    ids=str,
)
def test_a_value_waits_if_it_has_an_older_time_in_any_wrapping(tmp_path, sent, values):
    parsed = parse(receiver_of(tmp_path, "pm25", fields={"pm25.value": "pm25"}), sent | values)
    assert not (parsed.readings or parsed.undated) and "sent a time under" in parsed.unsettled[f"{ID}/pm25"]


@pytest.mark.parametrize(
    "values",
    [
        {"pm25": {"value": 8, "time": {"utc": clock(-2), "local": clock(3598, LOCAL)}}},
        {"pm25": {"value": 8, "at": PARTS | {"hour": 8, "minute": 0}}},
        {"pm25": {"value": 8}, "gps": {"lat": 50, "time": NOW - 1800}, "battery_replaced": "2026-05-01"},
    ],
    ids=str,
)
def test_a_time_that_agrees_or_is_another_measurements_holds_nothing_back(tmp_path, values):
    parsed = parse(receiver_of(tmp_path, "pm25", fields={"pm25.value": "pm25"}), {"time": NOW} | values)
    assert values_in(parsed) == {"pm25": (8, 0)}


def test_each_value_goes_by_its_own_time_if_the_settings_name_one_of_those(tmp_path):
    fields = {"p.value": "pm25", "t.value": "temperature"}
    receiver = receiver_of(tmp_path, "pm25 temperature", fields=fields, time="p.at")
    parsed = parse(receiver, {"p": {"value": 8, "at": NOW - 5}, "t": {"value": 10, "at": NOW - 900}})
    assert values_in(parsed) == {"pm25": (8, 5), "temperature": (10, 900)}


def test_a_time_with_no_zone_is_not_taken_for_utc_beside_the_name_of_a_zone(tmp_path):
    document = {"temperature": 9, "time": clock(0, LOCAL)}
    assert parse(receiver_of(tmp_path), document | {"tz": "UTC"}).readings
    assert parse(receiver_of(tmp_path), document | {"tz": "Europe/Berlin"}).unsettled
    declared = receiver_of(tmp_path, time_zone="Europe/Berlin")
    assert values_in(parse(declared, document | {"tz": "Europe/Berlin"})) == {"temperature": (9, 3600)}


@pytest.mark.parametrize(
    "ignored",
    [
        {"time": clock(3600, LOCAL)},
        {"time": NOW - 900},
        {"time": 12345},
        {"history": [{"timestamp": NOW - 60, "temperature": 3}]},
        {"pm2_5": 900},
    ],
    ids=str,
)
def test_ignore_also_applies_to_the_default_names(tmp_path, ignored):
    parsed = parse(
        receiver_of(tmp_path, "temperature pm25", ignore=list(ignored)), {"temperature": 9} | ignored
    )
    assert [each[1:] for each in parsed.readings] == [("temperature", NOW, 9)] and not parsed.problems


def test_ignoring_a_time_among_the_values_leaves_the_messages_own(tmp_path):
    receiver = receiver_of(tmp_path, values="data", ignore=["time"])
    parsed = parse(receiver, {"time": NOW - 5, "data": {"temperature": 9, "time": NOW - 900}})
    assert values_in(parsed) == {"temperature": (9, 5)}


def utc(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()


@pytest.mark.parametrize("settings", [{}, {"time": "time"}], ids=str)
@pytest.mark.parametrize(
    ("local", "came", "replayed", "wanted"),
    [
        ("2027-10-31 01:59:00", "2027-10-31 03:00:00", True, "2027-10-30 23:59:00"),
        ("2027-10-31 02:30:00", "2027-10-31 00:30:01", False, "2027-10-31 00:30:00"),
        ("2027-10-31 02:30:00", "2027-10-31 00:50:00", True, "2027-10-31 00:30:00"),
        ("2027-10-31 02:30:00", "2027-10-31 01:30:01", False, None),
        ("2027-10-31 02:30:00", "2027-10-31 01:30:01", True, None),
        ("2027-10-31 02:30:00", "2027-10-31 01:27:00", False, None),
        ("2027-10-31 02:30:00", "2027-10-31 03:00:00", False, None),
        ("2027-03-28 02:30:00", "2027-03-28 01:30:00", False, None),
        ("2027-03-28 02:30:00", "2027-03-28 00:30:00", False, None),
        ("2027-03-28 03:00:00", "2027-03-28 01:00:00", False, "2027-03-28 01:00:00"),
    ],
)
def test_a_local_time_around_a_change_of_the_clocks_is_dated_rightly_or_withheld(
    tmp_path, settings, local, came, replayed, wanted
):
    receiver = receiver_of(tmp_path, time_zone="Europe/Berlin", **settings)
    parsed = parse(receiver, {"temperature": 9, "time": local}, received_s=utc(came), replayed=replayed)
    assert [each.time_s for each in parsed.readings] == ([utc(wanted)] if wanted else [])
    assert wanted or (len(parsed.undated) == 1 and "Europe/Berlin" in parsed.lost[0])


@pytest.mark.parametrize("period_s", [10, 600])
def test_a_device_that_sends_through_the_repeated_hour_is_dated_rightly(tmp_path, period_s):
    receiver = receiver_of(tmp_path, time_zone="Europe/Berlin")
    for time_s in range(int(utc("2027-10-30 23:50:00")), int(utc("2027-10-31 02:10:00")), period_s):
        local = datetime.fromtimestamp(time_s, ZoneInfo("Europe/Berlin")).strftime(LOCAL)
        parsed = parse(receiver, {"temperature": 9, "time": local}, received_s=time_s + 1)
        assert [each.time_s for each in parsed.readings] == [time_s]


def test_a_message_an_hour_late_after_a_silence_is_not_taken_for_the_repeated_hours_present(tmp_path):
    receiver = receiver_of(tmp_path, time_zone="Europe/Berlin")
    for local, came, counts in ("02:20", "00:20", True), ("02:30", "01:30", False), ("02:40", "01:40", False):
        document = {"temperature": 9, "time": f"2027-10-31 {local}:00"}
        parsed = parse(receiver, document, received_s=utc(f"2027-10-31 {came}:01"))
        assert (bool(parsed.readings), bool(parsed.undated)) == (counts, not counts)


def test_a_backlog_that_comes_an_hour_late_is_not_taken_for_the_repeated_hours_present(tmp_path):
    receiver, came_s, dated = receiver_of(tmp_path, time_zone="Europe/Berlin"), utc("2027-10-31 01:30:00"), []
    for minute in range(0, 60, 5):
        document = {"temperature": 9, "time": f"2027-10-31 02:{minute:02}:00"}
        dated += parse(receiver, document, received_s=came_s + minute / 60).readings
    assert not dated


def test_a_stored_reading_of_the_repeated_hour_is_not_dated_by_its_messages_arrival(tmp_path):
    history = [{"timestamp": f"2027-10-31 0{hour}:30:00", "temperature": hour} for hour in (1, 2)]
    receiver = receiver_of(tmp_path, time_zone="Europe/Berlin")
    parsed = parse(receiver, {"history": history}, received_s=utc("2027-10-31 01:30:00"))
    assert [each[2:] for each in parsed.readings] == [(utc("2027-10-30 23:30:00"), 1)] and parsed.lost


@pytest.mark.parametrize(("missing", "wanted"), [([-1], {}), ([], {"pm25": (-1, 0)})])
def test_dust_of_minus_one_waits_until_the_settings_say_whether_it_marks_a_failure(tmp_path, missing, wanted):
    receiver = receiver_of(tmp_path, "pm25")
    assert "fields.pm25.missing = [-1]" in parse(receiver, {"pm25": -1}).unsettled[f"{ID}/pm25"]
    assert parse(receiver, {"pm25": -1.4}).readings
    parsed = parse(receiver_of(tmp_path, "pm25", fields={"pm25": {"missing": missing}}), {"pm25": -1})
    assert values_in(parsed) == wanted and not (parsed.unsettled or parsed.lost)


@pytest.mark.parametrize(
    ("end", "fields", "counts"),
    [
        ("temperature", None, True),
        ("sensor/temperature/state", None, True),
        ("sensor/porch/state", {"porch": "temperature"}, True),
        ("state", {"state": "temperature"}, True),
        ("sensor/porch/state", None, False),
        ("temperature/offset", None, False),
        ("fahrenheit/temperature", None, False),
    ],
)
def test_a_bare_number_is_read_as_the_field_that_ends_its_topic_or_is_named(tmp_path, end, fields, counts):
    parsed = parse(receiver_of(tmp_path, fields=fields), 21.5, f"city/{ID}/{end}")
    assert values_in(parsed) == ({"temperature": (21.5, 0)} if counts else {})
    assert counts or any(level in parsed.problems[0] for level in end.split("/"))


@pytest.mark.parametrize(
    ("settings", "entries", "is_loss"),
    [
        ({"values": "list.0"}, [{"temperature": 9}, {"temperature": 8}], True),
        ({"values": "list.0"}, [{"temperature": 9}, {"battery": 8}], False),
        ({"fields": {"list.0.t": "temperature"}}, [{"t": 9, "ts": NOW}, {"t": 8, "ts": NOW - 60}], True),
        ({"fields": {"list.0.1": "temperature"}}, [[NOW, 9], [NOW - 60, 8]], True),
        ({"fields": {"list.0": "temperature"}}, [9, 40], False),
        (
            {"fields": {"list.0.value": "temperature"}},
            [{"type": name, "value": 9, "ts": NOW} for name in ("temperature", "humidity")],
            False,
        ),
    ],
)
def test_further_readings_in_an_array_that_a_path_picks_from_are_a_loss(tmp_path, settings, entries, is_loss):
    parsed = parse(receiver_of(tmp_path, **settings), {"list": entries})
    assert values_in(parsed) == {"temperature": (9, 0)}
    assert ["that nothing reads" in each for each in parsed.lost] == ([True] if is_loss else [])


def test_a_further_normalised_entry_of_an_uplink_is_a_loss(tmp_path):
    settings = {"values": "uplink_message.normalized_payload.0", "fields": {"air.temperature": "temperature"}}
    entries = [{"air": {"temperature": 9}}, {"time": clock(-600), "air": {"temperature": 8}}]
    uplink = {"f_port": 1, "received_at": NOW, "normalized_payload": entries}
    receiver = receiver_of(tmp_path, format="tts", id=None, **settings)
    parsed = parse(receiver, {"end_device_ids": {"dev_eui": ID}, "uplink_message": uplink})
    assert values_in(parsed) == {"temperature": (9, 0)} and "normalized_payload" in parsed.lost[0]


@pytest.mark.parametrize(
    ("lines", "at_level_3"),
    [
        (
            'fields.t = { kind = "temperature", scale = 0.1 }',
            {"kind": "temperature", "scale": 0.1, "offset": 0},
        ),
        ('fields.t = { kind = "temperature" }', {"kind": "temperature", "scale": 1, "offset": 0}),
        ('fields.t = { kind = "temperature", scale = 1 }', {"kind": "temperature", "scale": 1, "offset": 0}),
        ('fields.temperature.unit = "K"', {"kind": "temperature", "scale": 1, "offset": -273.15}),
        ('fields.t = "temperature"\ntime_zone = "UTC"\nignore = ["x"]', "temperature"),
    ],
)
def test_stored_settings_keep_their_meaning_in_keys_that_level_3_knows(tmp_path, lines, at_level_3):
    (tmp_path / "inputs.toml").write_text(f'[mqtt]\nurl = "mqtt://h/t"\nformat = "json"\n{lines}')
    settings = read_inputs(tmp_path).mqtt
    stored = msgspec.json.decode(data := msgspec.json.encode(payload_settings(settings)))
    assert "time_zone" not in stored and at_level_3 in stored["fields"].values()
    again = unfolded(msgspec.json.decode(data, type=MqttSettings))
    assert (again.time_zone, again.ignore) == (settings.time_zone, settings.ignore)
    kinds = receiver_of(tmp_path).core.file.kind_table
    meanings = [
        {path: each.conversion(kinds.named(each.kind)) for path, each in one.fields_of(kinds).items()}
        for one in (settings, again)
    ]
    assert meanings[0] == meanings[1]
