"""What real devices send: arrays of names and values, forms and query strings."""

import json
import re
from datetime import UTC, datetime

import pytest

from tests.gateway.devices import ID, NOW
from tests.gateway.parsing import parse, receiver_of, values_in
from vicinal.core.errors import InputError
from vicinal.gateway.inputs.documents import moment_in
from vicinal.gateway.inputs.forms import payload_of, token_in
from vicinal.gateway.inputs.makes import spell_out
from vicinal.gateway.inputs.readings import Message

FORM = "application/x-www-form-urlencoded; charset=utf-8"
KINDS = "temperature humidity pm25"
STAMP = f"{datetime.fromtimestamp(NOW - 20, UTC):%Y-%m-%d+%H:%M:%S}"
INDOORS = "tempinf=70.0&humidityin=48&baromrelin=29.920&winddir=196&windspeedmph=0.22&dailyrainin=0.000"


def made(folder, make, kinds=KINDS, **own):
    spell_out(table := {"format": make, **own})
    return receiver_of(folder, kinds, "http", **table)


def airrohr(**values):
    values |= {"samples": 5029246, "min_micro": 28, "max_micro": 20132, "interval": 145000, "signal": -82}
    pairs = [{"value_type": name, "value": str(value)} for name, value in values.items()]
    return {"esp8266id": ID, "software_version": "NRZ-2020-133", "sensordatavalues": pairs}


@pytest.mark.parametrize(
    "values",
    [
        {"SDS_P1": 7.18, "SDS_P2": 2.58, "temperature": 23.2, "humidity": 46.4},
        {"PMS_P0": 1, "PMS_P1": 7, "PMS_P2": 2.58, "BME280_temperature": 23.2, "BME280_pressure": 101001.28}
        | {"BME280_humidity": 46.4},
        {"SPS30_P2": 2.58, "SPS30_P4": 3, "SPS30_N25": 18, "SHT3X_temperature": 23.2, "SHT3X_humidity": 46.4},
    ],
)
def test_sensor_community(tmp_path, values):
    parsed = parse(made(tmp_path, "sensor.community"), airrohr(**values), "")
    assert values_in(parsed) == {"pm25": (2.58, 0), "temperature": (23.2, 0), "humidity": (46.4, 0)}
    assert not (parsed.problems or parsed.guesses)


def test_a_makes_own_settings_win_as_for_a_device_with_two_thermometers(tmp_path):
    receiver = made(tmp_path, "sensor.community", "temperature", fields={"BME280_temperature": "temperature"})
    parsed = parse(receiver, airrohr(DS18B20_temperature=30, BME280_temperature=21), "")
    assert values_in(parsed) == {"temperature": (21, 0)}


def test_ignore_shuts_out_a_makes_field_and_its_time(tmp_path):
    receiver = made(tmp_path / "a", "sensor.community", "temperature", ignore=["temperature"])
    parsed = parse(receiver, airrohr(temperature=15, BME280_temperature=11), "")
    assert values_in(parsed) == {"temperature": (11, 0)} and len(parsed.readings) == 1
    receiver = made(tmp_path / "b", "ecowitt", "humidity", ignore=["dateutc"])
    parsed = parse(receiver, {"PASSKEY": ID, "dateutc": STAMP, "humidity": "70"}, "")
    assert values_in(parsed) == {"humidity": (70, 0)}


@pytest.mark.parametrize(
    ("fields", "temperature", "pm25"),
    [
        ({"pm25_co2": "pm25"}, 10, 8),
        ({"pm25": {"unit": "µg/m³"}}, 10, 4),
        ({"tempf": "temperature"}, 10, 4),
        ({"tempf": {"offset": 18}}, 20, 4),
        ({"tempf": {"kind": "temperature", "scale": 0.1}}, 5, 4),
    ],
)
def test_one_more_field_leaves_the_makes_others(tmp_path, fields, temperature, pm25):
    message = {"PASSKEY": ID, "dateutc": "now", "tempf": "50", "humidity": "70", "pm25_ch1": 4, "pm25_co2": 8}
    found = values_in(parse(made(tmp_path, "ecowitt", fields=fields), message, ""))
    expected = {"temperature": temperature, "humidity": 70, "pm25": pm25}
    assert {kind: value for kind, (value, _) in found.items()} == pytest.approx(expected)


@pytest.mark.parametrize(
    ("stamp", "iso"),
    [
        ("2026-5-1 2:4:5", "2026-05-01T02:04:05"),
        ("2026-5-1+2:04:05", "2026-05-01T02:04:05"),
        ("2026/5/1 2:04", "2026-05-01T02:04:00"),
        ("2026.05.01 02:04:05\n", "2026-05-01T02:04:05"),
        ("2026/05/01T02:04:05z", "2026-05-01T02:04:05Z"),
        ("2026-05-01 02:04:05.5 +0100 BST", "2026-05-01T02:04:05.5+01:00"),
        ("2026-05-01T02:04:05+01:00[Europe/Dublin]", "2026-05-01T02:04:05+01:00"),
        ("Fri, 01 May 2026 02:04:05 GMT", "2026-05-01T02:04:05Z"),
        ("Fri May 01 2026 02:04:05 GMT+0100 (Irish Standard Time)", "2026-05-01T02:04:05+01:00"),
        ("Fri May  1 02:04:05 2026", "2026-05-01T02:04:05"),
        *((each, None) for each in ("01/05/2026 02:04", "2026.5.1", "2026-5-1 2:04 PM", "2026-13-1 2:04")),
        *((each, None) for each in ("2026-5-1 2:04:05 IST", "2026-5-1 2:04:05 +0100 PM")),
        ("2026-05-01+02:04:05", "2026-05-01T02:04:05"),
        ("2026-05-01+02:00", None),  # A day with its offset, as XML writes it.
    ],
)
def test_times_as_firmware_writes_them(stamp, iso):
    assert moment_in(stamp) == (iso and datetime.fromisoformat(iso))


def test_a_named_value_keeps_the_unit_and_the_time_beside_it(tmp_path):
    receiver = receiver_of(tmp_path, values="data", fields={"t.value": "temperature"})
    entry = {"name": "t", "value": 68, "unit": "°F"}
    assert values_in(parse(receiver, {"time": NOW - 30, "data": [entry]})) == {"temperature": (20, 30)}
    assert not parse(receiver, {"data": [entry | {"timestamp": NOW - 7200}]}).by_arrival


@pytest.mark.parametrize(
    ("data", "problem"),
    [
        ([{"name": "temperature", "value": 20}, {"name": "temperature", "value": 25}], "given twice"),
        ([{"name": "temperature", "value": 20}, 5], "sent no 'data'"),
        ([], "sent no 'data'"),
    ],
)
def test_an_array_that_is_not_plainly_of_names_and_values_is_named(tmp_path, data, problem):
    parsed = parse(receiver_of(tmp_path, values="data"), {"data": data})
    assert not parsed.readings and problem in parsed.lost[0]


@pytest.mark.parametrize(("stamp", "age_s"), [(STAMP, 20), (re.sub(r"\b0(?=\d)", "", STAMP), 20), ("now", 0)])
@pytest.mark.parametrize(
    ("make", "query", "body"),
    [
        (
            "ecowitt",
            "token=secret",
            "PASSKEY={id}&runtime=4&{rest}&pm25_ch1=4.0&pm25_avg_24h_ch1=3.1&interval=60",
        ),
        ("wunderground", "ID={id}&PASSWORD=secret&{rest}&AqPM2.5=4&dewptf=50&rtfreq=5&action=updateraw", ""),
    ],
)
def test_weather_stations(tmp_path, make, query, body, stamp, age_s):
    rest = f"dateutc={stamp}&{INDOORS}&tempf=68.0&humidity=47&freq=868M&model=WS2900_V2.02.03"
    query, body = (each.format(id=ID, rest=rest).encode() for each in (query, body))
    payload = payload_of(query, FORM, body)
    assert token_in(query) == "secret" and b"secret" not in payload
    parsed = made(tmp_path, make).parse(Message(payload, NOW))
    assert values_in(parsed) == {"temperature": (20, age_s), "humidity": (47, age_s), "pm25": (4, age_s)}
    assert not (parsed.problems or parsed.guesses)


def test_a_stations_mark_of_a_failed_probe_is_no_reading(tmp_path):
    payload = payload_of(f"ID={ID}&dateutc=now&tempf=-9999&humidity=47".encode(), "", b"")
    parsed = made(tmp_path, "wunderground", "temperature humidity").parse(Message(payload, NOW))
    assert values_in(parsed) == {"humidity": (47, 0)} and not parsed.lost


def test_json_that_curl_calls_a_form_stays_as_it_is_and_a_field_may_not_differ_from_itself():
    for body in b'{"id": "a=b&c"}', b' [{"n": "s", "v": 1}]', b"21.5", "\ufeff{}".encode():
        assert payload_of(b"token=x", FORM, body) == body
    assert json.loads(payload_of(b"id=%C3%A9+1", FORM, b"pm25=8&pm25=8&blank=\r\n")) == {
        "id": "é 1",
        "pm25": "8",
    }
    with pytest.raises(InputError, match="given twice"):
        payload_of(b"pm25=9", FORM, b"pm25=8")
