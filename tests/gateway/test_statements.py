"""What a message says of its values is honoured or refused, and no value is passed over in silence."""

import json
import random

import msgspec
import pytest

from tests.gateway.parsing import parse, receiver_of, values_in
from tests.gateway.payloads import EUI, NOW, read
from tests.gateway.pole import ROSTER, START, Pole
from tests.gateway.refusing import dropped, receiver, uplink
from vicinal.core.errors import InputError
from vicinal.core.hints.headings import unit_in_name
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.quantities.units import conversion_of
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.readings import Message

__all__ = ["receiver"]
FORMATS = pytest.mark.parametrize("format_", ["json", "chirpstack", "tts"])
STORED = {"timestamp": NOW - 60, "pm25": 30}


@pytest.mark.parametrize(
    ("kind", "unit", "given", "wanted"),
    [
        ("temperature", "degrees Fahrenheit", 41, 5),
        ("temperature", "Celsius (°C)", 5, 5),
        ("pm25", "µg/L", 0.25, 250),
        ("pm25", "kg m-3", 3e-8, 30),
        ("pm25", "Micrograms/cubic meter (LC)", 7, 7),
        ("pm25", "milligrams per cubic metre", 0.1, 100),
        ("no2", "Parts per billion", 100, 191.25),
        ("noise", "dB(A)", 60, 60),
        ("noise", "dB (LAeq)", 60, 60),
        ("pm25", "ugm-3 (TEOM FDMS)", 7, 7),
        ("pm25", "ug/m3 (0.1)", 7, None),
        ("noise", "dB(C)", 60, None),
        ("temperature", "°C (x10)", 215, None),
        ("pm25", "ppm", 1, None),
    ],
)
def test_a_unit_is_converted_or_refused(kind, unit, given, wanted):
    if wanted is None:
        with pytest.raises(InputError, match="cannot be converted"):
            conversion_of(DEFAULT_KINDS.named(kind), unit)
    else:
        scale, offset = conversion_of(DEFAULT_KINDS.named(kind), unit)
        assert given * scale + offset == pytest.approx(wanted, rel=1e-4)


def test_a_sites_own_kind_is_converted_to_its_own_unit():
    assert conversion_of(KindSpec(9, "pressure", "hPa", 0, 2000), "kPa") == (10, 0)
    assert conversion_of(KindSpec(9, "light", "lux", 0, 2000), "Lux") == (1, 0)
    assert conversion_of(KindSpec(6, "no2", "ppb", 0, 2000), "ppm") == (1000, 0)


@pytest.mark.parametrize("unit", ["DU", "µmol/m3", "pcs/0.01cf", "g/kg", "sone", "0.1 ug/m3", "dB(C)"])
def test_an_unknown_bracket_in_a_heading_is_refused(unit):
    with pytest.raises(InputError, match="cannot be converted"):
        conversion_of(kind := DEFAULT_KINDS.named("ozone"), unit_in_name(kind, f"O3 ({unit}) (mean)"))


@FORMATS
@pytest.mark.parametrize(
    "statement",
    [
        {"Unit": "F"},
        {"UOM": "degF"},
        {"temperature_scale": "F"},
        {"engineeringUnits": "degF"},
        {"units": "imperial"},
        {"temperature_units": "F"},
        {"tempUnit": "F"},
        {"units": {"temperature": "°F", "pm25": "AQI"}},
        {"meta": {"units": {"temperature": "F"}}},
        {"meta": {"temperature": {"unit": "F"}, "pm25": {"unit": "ppm"}}},
        {"parameter": {"id": 7, "units": "f"}},
        {"attributes": {"unit_of_measurement": "°F", "battery": 80}},
        {"unitOfMeasurement": {"name": "degree Fahrenheit", "symbol": "°F", "definition": "ucum"}},
        {"unitCode": "FAH", "unit_id": "A", "battery": {"value": 3, "unit": "V"}},
        {"unit": "F", "cpu_temp": 330, "cpu_temp_unit": "K"},
    ],
)
def test_a_unit_in_any_layout_applies_to_present_and_stored_values(receiver, format_, statement):
    history = [
        {"timestamp": NOW - 60, "temperature": 41},
        {"timestamp": NOW - 90, "temperature": 3, "unit": "C"},
    ]
    found, _ = read(
        receiver(format=format_), uplink(format_, {"temperature": 50, "history": history} | statement)
    )
    assert [each[2:] for each in found] == [(0, 10), (-60, 5), (-90, 3)]


def test_a_unit_may_stand_beside_the_values_or_in_a_fields_name(receiver):
    document = {"id": "pier:air", "data": {"t": 41}, "units": {"t": "F"}}
    assert read(receiver(format="json", values="data", fields={"t": "temperature"}), document)[0][0][3] == 5
    document = {"id": "pier:air", "temp_f": 41}
    assert read(receiver(format="json", fields={"temp_f": "temperature"}), document)[0][0][3] == 5


@FORMATS
@pytest.mark.parametrize(
    "statement",
    [
        {"unit": "ppm"},
        {"unitCode": "59"},
        {"mass_unit": "mg/m3"},
        {"pm25_unit": "AQI"},
        {"units": {"pm25": "°C"}},
        {"Unit": "pcs/0.01cf"},
        {"unit": "mg/m3", "units": "ug/m3"},
        {"probe": {"age": 3, "unit": "mg/m3"}},
    ],
)
def test_a_value_in_a_foreign_or_doubtful_unit_is_refused(receiver, format_, statement):
    taker, document = receiver(format=format_), uplink(format_, {"pm25": 8} | statement)
    found, problems = read(taker, document)
    assert not found and "which it states under" in problems and "pm25" in dropped(taker)
    assert read(receiver(format=format_, ignore=list(statement)), document) == ([(EUI, "pm25", 0, 8)], "")


@pytest.mark.parametrize(
    ("path", "values"),
    [
        ("channel_f.value", {"channel_f": {"value": 5}}),
        ("temp_c", {"temp_c": 5, "settings": {"temperature_unit": "F"}}),
        ("tmp.tC", {"tmp": {"value": 41, "units": "F", "tC": 5}}),
        ("air_temp_f.value", {"air_temp_f": {"value": 41}}),
    ],
)
def test_a_value_goes_by_its_own_unit_and_no_others(receiver, path, values):
    found = read(receiver(format="json", fields={path: "temperature"}), {"id": "pier:air"} | values)
    assert found == ([("pier:air", "temperature", 0, 5)], "")


@pytest.mark.parametrize(
    "heading", ["NO2 (ppb) [Teledyne T200]", "no2_ppb_(lgr_s/n:_123)", "NO2 (SPEC3) [ppb]"]
)
def test_a_heading_may_name_its_instrument(heading):
    assert unit_in_name(DEFAULT_KINDS.named("no2"), heading) == "ppb"


def test_an_uptime_that_grows_to_look_like_the_present_time_dates_nothing(receiver):
    taker = receiver(format="json")
    for uptime_ms in range(0, NOW + 10**8, 3_600_000):
        assert read(taker, {"id": "pier:dust", "pm25": 8, "timestamp": uptime_ms}) == (
            [("pier:dust", "pm25", 0, 8)],
            "",
        )


def test_a_shared_unit_speaks_of_the_fields_that_it_fits(receiver):
    found, problems = read(
        receiver(format="json"), uplink("json", {"pm25": 8, "temperature": 41, "unit": "F"})
    )
    assert sorted(each[3] for each in found) == [5, 8] and not problems


@pytest.mark.parametrize(
    ("path", "values"),
    [
        ("value", lambda name: {"value": 8, "parameter": {"name": name}}),
        ("Value", lambda name: {"Value": 8, "ParameterName": name}),
        ("list.0.value", lambda name: {"list": [{"value_type": name, "value": "8"}, {"value": 2}]}),
    ],
)
def test_a_value_of_another_quantity_is_refused(receiver, path, values):
    taker = receiver(format="json", fields={path: "pm25"})
    for name, counts in [("PM2.5", True), ("SDS_P2", True), ("O3", False), ("humidity", False)]:
        found, problems = read(taker, {"id": "pier:dust"} | values(name))
        assert bool(found) == counts and (name in problems) != counts


@pytest.mark.parametrize(
    "stamp",
    [
        {"timestamp": NOW - 600},
        {"ts": 1000 * NOW - 600_000},
        {"ts": (NOW - 600) * 10**9},
        {"Time": "2027-01-15T07:50Z"},
    ],
)
def test_a_time_under_a_usual_name_dates_the_reading(receiver, stamp):
    document = {"id": "pier:dust", "pm25": 8, "boot_time": NOW - 9000, "uptime": 9000} | stamp
    assert read(receiver(format="json"), document) == ([("pier:dust", "pm25", -600, 8)], "")


@pytest.mark.parametrize(
    "stamp",
    [
        {"Time": "2027-01-15T08:50:00"},
        {"meta": {"observedAt": "2027-01-15T07:50:00Z"}},
        {"date": "15/01/2027", "hour": "07:50"},
        {"x": NOW - 600},
        {"DateObserved": "2027-01-15", "HourObserved": 0},
        {"timestamp": "202701150750"},
        {"timestamp": 12 * 86_400_000},
        {"observed": "Fri, 15 Jan 2027 07:50:00 GMT"},
        {"ozone_time": NOW - 600},
        {"ts": NOW - 600, "timestamp": NOW - 60},
    ],
)
def test_a_reading_with_a_time_that_cannot_be_used_is_withheld_and_named(receiver, stamp):
    taker, document = receiver(format="json"), {"id": "pier:dust", "pm25": 8} | stamp
    parsed = taker.parse(Message(json.dumps(document).encode(), NOW))
    assert not (parsed.readings or parsed.undated) and list(parsed.unsettled) == ["pier:dust/pm25"]
    assert next(iter(stamp)) in dropped(taker)
    assert read(receiver(format="json", ignore=list(stamp)), document) == ([("pier:dust", "pm25", 0, 8)], "")


@pytest.mark.parametrize("format_", ["chirpstack", "tts"])
def test_a_devices_own_time_must_agree_with_its_networks(receiver, format_):
    assert read(receiver(format=format_), uplink(format_, {"pm25": 8, "timestamp": NOW - 20}))[0]
    found, problems = read(receiver(format=format_), uplink(format_, {"pm25": 8, "timestamp": NOW - 600}))
    assert not found and "timestamp" in problems


@FORMATS
def test_a_lone_stored_reading_counts(receiver, format_):
    found, problems = read(receiver(format=format_), uplink(format_, {"pm25": 8, "history": STORED}))
    assert (EUI, "pm25", -60, 30) in found and not problems


@FORMATS
@pytest.mark.parametrize(
    "stored",
    [
        {"records": [{"datetime": "2027-01-15T07:50Z", "pm25": 30}]},
        {"records": [{"note": "boot"}, {"age": 60, "pm25": 30}]},
        {"log": {"entries": [STORED]}},
        {"last": STORED},
        {"log": {str(NOW - 60): {"pm25": 30}}},
        {"series": {"time": [NOW - 60], "pm25": [30]}},
        {"pm25_history": [30, 31]},
        {"rows": [[NOW - 60, 30]]},
        {"history": [[NOW - 60, 30]]},
        {"history": [30, 31]},
        {"history": [{"timestamp": NOW - 60, "data": {"pm25": 30}}]},
    ],
)
def test_stored_readings_in_any_other_layout_are_a_loss(receiver, format_, stored):
    taker = receiver(format=format_)
    found, problems = read(taker, uplink(format_, {"pm25": 8, "temperature": 5} | stored))
    assert len(found) == 2 and "that nothing reads" in problems and next(iter(stored)) in dropped(taker)


def test_a_kinds_name_in_another_object_is_named_and_is_no_loss(receiver):
    taker, document = (
        receiver(format="json"),
        {"id": "pier:air", "temperature": 5, "cpu": {"temperature": 55}},
    )
    assert "'cpu'" in read(taker, document)[1] and not dropped(taker)
    assert not read(receiver(format="json", ignore=["cpu"]), document)[1]


def test_a_senml_record_with_no_value_has_its_base_value(receiver):
    bases = {"bn": "pier:air", "bt": NOW - 8, "bv": 21.5}
    found, problems = read(receiver(), [bases, {"t": 0, "v": 1}, {"t": 4}])
    assert [each[2:] for each in found] == [(-8, 22.5), (-4, 21.5)] and not problems
    assert "no 'v'" in read(taker := receiver(), [bases, {"t": 4, "v": 0.5}])[1] and dropped(taker)


def test_harmless_names_are_known_after_a_restart(receiver):
    taker = receiver(format="json")
    for second, kind in enumerate(["pm25", "temperature"]):
        read(taker, uplink("json", {kind: 12, "fan_rpm": 2400}, second))
    taker.keep_names()
    taker = receiver(format="json")
    assert not read(taker, uplink("json", {"pm25": 12, "fan_rpm": 2400}, 2))[1]
    assert not dropped(taker)


@pytest.mark.parametrize("seed", range(4))
def test_a_fast_sensors_equal_readings_all_count_after_a_pause(tmp_path, monkeypatch, seed):
    pole, sensor = Pole(tmp_path, monkeypatch, Timing(5, 1)), ROSTER.sensors[1]
    pole.prove()
    pole.run(20)
    burst = [(sensor, START + 5.03 + k / 10, 10 if k % 50 < 15 else 50) for k in range(100)]
    if seed:
        random.Random(seed).shuffle(burst)
    for _ in ("first", "again"):
        for each in burst:
            pole.post([each])
        pole.run(20)
        assert [pole.result(sensor, START + at) for at in (5, 10)] == [(5, 38), (5, 38)]


def test_half_a_surrogate_pair_stops_no_batch(receiver):
    taker = receiver(format="json")
    read(taker, [{"id": "kiosk \ud83d", "pm25": 8}, {"id": "pier:dust", "pm25": 8, "\ud83d \\ud83d 😀": 1}])
    taker.keep_names()
    assert b"kiosk" in msgspec.msgpack.encode([taker.core.dropped(), taker.core.notices.current()])


def test_an_uptime_is_still_known_after_a_restart(receiver):
    for uptime_ms in range(990_000_000, 1_200_000_000, 30_000_000):
        taker = receiver(format="json")
        assert read(taker, {"id": "pier:dust", "pm25": 8, "timestamp": uptime_ms})[0]
        taker.keep_names()


@pytest.mark.parametrize(
    "values",
    [
        {"temperature": 50, "temperature_unit": "F"},
        {"pm25": 8, "unit": "AQI"},
        {"pm25": 8, "timestamp": NOW - 1800},
        {"pm25": 8, "log": [STORED]},
        {"pm25": 8, "history": [STORED]},
    ],
)
def test_values_in_an_object_of_their_own_are_read_just_as_at_the_top(receiver, values):
    found, problems = read(receiver(format="json"), {"id": EUI} | values)
    wrapped, named = read(receiver(format="json", values="data"), {"id": EUI, "data": values})
    assert (wrapped, bool(named)) == (found, bool(problems)) and (found or problems)


@pytest.mark.parametrize("key", ["time", "timestamp"])
@pytest.mark.parametrize(
    ("path", "values"),
    [
        ("pm25.value", lambda time_s: {"pm25": {"value": 8, "timestamp": time_s}}),
        ("pm25", lambda time_s: {"pm25": 8, "measured_at": time_s}),
        ("sensor.pm2.5", lambda time_s: {"sensor": {"last_seen": time_s, "pm2.5": 8}}),
    ],
)
def test_the_time_of_sending_does_not_date_an_older_value(receiver, key, path, values):
    taker = receiver(format="json", fields={path: "pm25"})
    sent = {"id": "pier:dust", key: NOW, "last_rain_time": NOW - 9000}
    assert read(taker, sent | values(NOW - 2)) == ([("pier:dust", "pm25", 0, 8)], "")
    found, problems = read(taker, sent | values(NOW - 1800))
    assert not found and "sent a time under" in problems


@pytest.mark.parametrize(
    ("path", "label", "other"),
    [
        ("measurementValue", "type", "Air Humidity"),
        ("value", "value_type", "signal"),
        ("average", "parameter", "o3"),
        ("lastValue", "parameter", "o3"),
    ],
)
def test_a_label_is_heeded_whatever_the_number_is_called(receiver, path, label, other):
    taker, document = receiver(format="json", fields={path: "temperature"}), {"id": "pier:air", path: 8}
    assert read(taker, document | {label: "Air Temperature"})[0]
    found, problems = read(taker, document | {label: other})
    assert not found and other in problems


@pytest.mark.parametrize(
    ("path", "values"),
    [
        ("pm.value", {"pm": {"value": 8, "unit": "µg\u22c5m⁻³"}}),
        ("pm25.value", {"pm25": {"value": 8}, "hcho": {"value": 0.02, "unit": "mg/m3"}}),
        ("pm25", {"pm25": 8, "config": {"interval": 60, "unit": "s"}}),
        ("pm25", {"pm25": 8, "co2": 420, "unit": "ppm"}),
        ("pm25", {"pm25": 8, "utc_offset": "+01:00"}),
        ("pm25", {"pm25": 8, "date": "2027-01-15"}),
        ("pm25", {"pm25": 8, "Data_time": "2027-01-15 08:00:00"}),
        ("aqi_sensor.pm25", {"aqi_sensor": {"pm25": 8, "unit": "ug/m3"}}),
    ],
)
def test_what_a_message_says_of_other_things_spoils_no_value(receiver, path, values):
    found = read(receiver(format="json", fields={path: "pm25"}), {"id": "pier:dust"} | values)
    assert found == ([("pier:dust", "pm25", 0, 8)], "")


@pytest.mark.parametrize(
    ("key", "time", "counts"),
    [
        *(
            (key, NOW - 9000, True)
            for key in ("last_cleaning", "max_time", "recording_since", "previous_reading_at")
        ),
        *((key, NOW - 9000, False) for key in ("sample_window_end", "acquired_at", "lightPoleReadingAt")),
        *(
            (f"{place}_reading_at", NOW - 9000, False)
            for place in ("streetlight", "street_light", "sidewalk", "train", "expressway")
        ),
        *((key, NOW - 9000, True) for key in ("record_high_time", "first_sample_ts", "sampling_start")),
        *(
            (f"{event}_at", NOW - 9000, True)
            for event in ("rain_recorded", "sampler_changed", "zero_reading")
        ),
        *(
            (form.format(stem), NOW - 9000, False)
            for stem in ("measurement", "measured", "observation", "sampling", "sample", "record", "reading")
            for form in ("{}_date", "{}_on", "{}DateTime", "{}_epoch", "{}_ts", "last_{}_at", "pm25_{}_at")
        ),
        ("time", NOW - 9000, False),
        ("measured_at", "2027-01-12T08:00:00", False),
    ],
)
def test_only_the_time_of_its_measurement_casts_doubt_on_a_dated_value(receiver, key, time, counts):
    document = {"id": "pier:dust", "time": NOW, "data": {"pm25": 8, key: time}}
    assert bool(read(receiver(format="json", values="data"), document)[0]) == counts


@pytest.mark.parametrize(
    ("path", "values", "wanted"),
    [
        ("imperial.temp", {"imperial": {"temp": 50}}, 10),
        ("metric.temp", {"imperial": {"temp": 122}, "metric": {"temp": 50}}, 50),
        ("Temperature.Imperial.Value", {"Temperature": {"Imperial": {"Value": 50}}}, 10),
        ("currently.temperature", {"currently": {"temperature": 50}, "flags": {"units": "us"}}, 10),
        *((name, {name: 50}, 10) for name in ("tmpf", "tempinf", "tempOutF", "soiltemp1f")),
        ("temperature.F", {"temperature": {"F": 50, "C": 10}}, 10),
        ("temperature.C", {"temperature": {"F": 122, "C": 50}}, 50),
        ("probes.F", {"probes": {"E": 49, "F": 50}}, 50),
        ("temperature.v", {"temperature": {"v": 50, "u": "degF"}}, 10),
        ("temperature.0", {"temperature": [50, "°F"]}, 10),
        *(("temp", {"temp": 50, "other": {"value": 5, "unit": text}}, 50) for text in ("us", "uS", "US")),
        ("temp", {"temp": 50, "other": {"value": 5, "units": "uS"}}, 50),
        ("temp.1", {"temp": ["°F", 50]}, 10),
        ("temp.0", {"temp": [50, "°F", "ok"]}, 10),
        ("temp.0", {"temp": [50, "/"]}, 50),
        ("temp", {"temp": 50, "unit_system": "us_customary"}, 10),
        ("metric.temp", {"metric": {"temp": 50}, "units": "english"}, 50),
        ("metric.value", {"metric": {"value": 50, "unit": "F"}}, 10),
        ("temp.value", {"temp": {"value": 50, "unit": "C"}, "units": "imperial"}, 50),
        ("temp", {"temp": 50, "units": "metric", "wind": {"speed": 3, "units": "imperial"}}, 50),
        ("temp", {"temp": 50, "units": "metric", "pulse": {"width": 3, "units": "us"}}, 50),
        ("temp", {"temp": 50, "temp_units": "metric", "units": "imperial"}, 50),
        ("temp.value", {"temp": {"value": 50, "units": "Metric"}, "units": "imperial"}, 50),
        ("temp", {"temp": 50, "unit": "F", "unit_system": "metric"}, 10),
        ("temp", {"temp": 50, "unit": "F", "settings": {"temp_unit": "metric"}}, 10),
        ("temp", {"temp": 50, "unit": "C", "config": {"temp": {"units": "imperial"}}}, 50),
        ("temp", {"temp": 50, "unit": "C", "preferences": {"temp_unit_system": "imperial"}}, 50),
        ("temp", {"temp": 50, "stations": [{"name": "Quay", "units": "imperial"}]}, 10),
        ("temp", {"temp": 50, "flags": {"units": "us", "nearest-station": 1.8}}, 10),
        ("temp_probe_f", {"temp_probe_f": 50}, 10),
        ("temperature.0", {"temperature": [50, "ok"], "grades": ["F"]}, 50),
    ],
)
def test_fahrenheit_is_heeded_however_a_message_says_it(receiver, path, values, wanted):
    found = read(receiver(format="json", fields={path: "temperature"}), {"id": "pier:air"} | values)
    assert found == ([("pier:air", "temperature", 0, wanted)], "")


@pytest.mark.parametrize(("outer", "own", "wanted"), [("imperial", "metric", 50), ("C", "imperial", 10)])
def test_a_stored_readings_own_system_of_units_goes_before_the_messages(receiver, outer, own, wanted):
    stored = {"timestamp": NOW - 60, "temperature": 50, "units": own}
    document = {"id": "pier:air", "units": outer, "history": [stored]}
    assert read(receiver(format="json"), document) == ([("pier:air", "temperature", -60, wanted)], "")


def test_a_system_of_units_spoils_no_other_kind(receiver):
    document = {"id": "pier:dust", "pm25": 8, "pm25_units": "metric", "units": "imperial"}
    assert read(receiver(format="json"), document) == ([("pier:dust", "pm25", 0, 8)], "")


@pytest.mark.parametrize(
    ("texts", "counts"),
    [("AQI,US AQI,#/cm3,pcs/0.1L,dB(C),ug/m3 (x10)", False), ("ok,n/a,F,valid (raw),city/a", True)],
)
def test_a_pair_with_a_foreign_unit_is_refused_and_one_with_a_flag_is_not(receiver, texts, counts):
    for text in texts.split(","):
        taker = receiver(format="json", fields={"p.0": "pm25"})
        assert bool(read(taker, {"id": "pier:dust", "p": [150, text]})[0]) == counts, text


@pytest.mark.parametrize(
    ("more", "label"),
    [
        ({"time": NOW - 900}, "'t'"),
        *((more, "'u'") for more in ({"unit": "degF"}, {"x": "degF"}, {"usUnits": 1}, {"metric": False})),
        *((more, "") for more in ({"time": NOW}, {"ts": 77}, {"unit": "Cel"}, {"unit": "A7"})),
        ({"t": NOW, "time": NOW - 900, "u": "Cel", "unit": "degF"}, ""),
    ],
)
def test_senml_ignores_an_unknown_label_unless_it_has_the_only_time_or_unit(receiver, more, label):
    found, problems = read(receiver(), [{"n": "pier:air/temperature", "v": 41} | more])
    assert (len(found), f"and not {label}" in problems) == ((0, True) if label else (1, False))


@pytest.mark.parametrize("key", ["deviceUnitSystem", "station_unit_system"])
def test_a_system_of_units_that_may_be_the_values_is_not_passed_over(receiver, key):
    found, problems = read(receiver(format="json"), {"id": "pier:air", "temperature": 50, key: "imperial"})
    assert not found and "may or may not" in problems


@pytest.mark.parametrize("stated", [{"units": "imperial"}, {"unit": "°F"}, {"config": {"units": "imperial"}}])
@pytest.mark.parametrize("numbers", [{}, {"level": 3}])
@pytest.mark.parametrize(
    "name", ["anemometer", "gps", "display", "cpu", "station_pressure", "probe", "location"]
)
def test_the_unit_of_another_part_holds_a_temperature_back_until_its_own_is_declared(
    receiver, stated, numbers, name
):
    document = {"id": "pier:air", "temperature": 10, name: stated | numbers}
    found, problems = read(receiver(format="json"), document)
    assert not found and f"under '{name}." in problems
    for settings in {"fields": {"temperature": {"unit": "°C"}}}, {"ignore": [name]}:
        assert read(receiver(format="json", **settings), document) == (
            [("pier:air", "temperature", 0, 10)],
            "",
        )


@pytest.mark.parametrize(
    ("path", "values", "wanted"),
    [
        ("out.t.v", {"out": {"t": {"v": 10, "unit": "C"}}, "in": {"t": {"v": 70, "unit": "F"}}}, [10]),
        ("out.t", {"out": {"t": 10, "unit": "C"}, "in": {"t": 70, "t_unit": "F"}}, [10]),
        ("out.t", {"out": {"t": 10}, "in": {"t": 70, "t_unit": "F"}}, []),
        ("t", {"t": 10, "display": {"t_unit": "F"}}, []),
        ("t", {"t": 50, "status": {"battery": 90, "t_unit": "F"}}, [10]),
        ("t", {"t": 50, "station": {"name": "Quay", "unit": "F"}}, [10]),
        ("t", {"t": 10, "params": [{"name": "t"}, {"name": "gust", "units": "imperial"}]}, []),
        ("t", {"t": 10, "units": {"distance": "imperial"}}, []),
        ("t", {"t": 50, "temperature_sensor": {"unit": "F"}}, [10]),
        ("t", {"t": 10, "temperature_probe": {"value": 70, "unit": "F"}}, []),
        ("t", {"t": 10, "data": {"meta": {"unit": "0.1 °C"}}}, []),
        ("t", {"t": 50, "request": {"unit": "f", "language": None}}, [10]),
        ("temperature", {"temperature": 50, "temp_unit": "F", "alarms": {"temp": None}}, [10]),
        ("t", {"t": 10, "airpress": 1000, "unit": "hPa"}, [10]),
        ("t", {"t": 10, "county": "Imperial", "aqi": {"system": "US"}, "measurement_system": "BAM"}, [10]),
        *(
            ("t", {"t": 50, key: "imperial"}, [10])
            for key in ("measurement_system", "system", "measurements")
        ),
        ("t", {"t": 50, "systemOfMeasurement": "U.S."}, [10]),
        *(("t.1", {"t": [label, 10]}, [10]) for label in ("Temp (°C)", "Sensor F", "K 2", "PA 12", "n°1")),
        *(("t.1", {"t": [label, 50]}, [10]) for label in ("Temp (°F)", "°F avg", "F avg", "Â°F")),
        *(("t.1", {"t": [label, 50]}, []) for label in ("Roof (°F)", "°C x10", "AQI (US)")),
    ],
)
def test_a_unit_counts_only_where_it_is_known_to_be_the_values(receiver, path, values, wanted):
    found, problems = read(receiver(format="json", fields={path: "temperature"}), {"id": "pier:air"} | values)
    assert [each[3] for each in found] == wanted and (wanted or "which it states" in problems)


@pytest.mark.parametrize(
    ("kind", "others", "counts"),
    [
        ("noise", {"no": {"value": None, "unit": "ppb"}}, True),
        ("no2", {"no": {"value": None, "unit": "ppb"}}, False),
        ("no2", {"no_unit": "ppb"}, False),
        ("no2", {"no": None, "units": {"no": "ppb", "no2": "ug/m3"}}, True),
        ("no2", {"co2": {"value": 420, "unit": "ppm"}, "tvoc_ppb": 3}, True),
        ("pm25", {"hcho": None, "hcho_unit": "mg/m3"}, True),
        ("pm25", {"hcho": {"value": None, "unit": "mg/m3"}}, True),
        ("pm25", {"aqi": {"value": 40, "unit": "AQI"}, "speed_unit": "km/h"}, True),
        *(
            ("temperature", {"linkquality": 80, f"temperature_{word}": "fahrenheit"}, False)
            for word in ("unit", "units", "scale")
        ),
    ],
)
def test_the_unit_of_another_value_or_of_a_screen_converts_nothing(tmp_path, kind, others, counts):
    parsed = parse(receiver_of(tmp_path, kind), {kind: 20} | others)
    assert values_in(parsed) == ({kind: (20, 0)} if counts else {}) and bool(parsed.unsettled) != counts
