"""The one test, for messages and files, of whether something hints at another unit or zone."""

import pytest

from vicinal.core.hints.signs import is_sign
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec


@pytest.mark.parametrize(
    ("kind", "key", "value"),
    [
        *(("temperature", "x", text) for text in ("F", "°F", "degF", "FAH", "K", "imperial", "41.0 F")),
        *(("temperature", "", text) for text in ("All readings in degrees F", "Temp (F)", "US customary")),
        *(("temperature", key, True) for key in ("fahrenheit", "useFahrenheit", "imperial", "degF", "F")),
        *(("temperature", key, off) for key in ("is_celsius", "metric") for off in (False, 0, "no", "0")),
        *(("temperature", key, 50) for key in ("tempinf", "tf_co2", "dewpoint_f", "cpuTempF", "temp_kelvin")),
        *(("temperature", "usUnits", code) for code in (1, 1.0, "1.0", True, 2)),
        *(("temperature", key, code) for key in ("unit", "temp_unit", "unitType") for code in (0, "18")),
        ("temperature", "name", "Outdoor temperature °F"),
        ("temperature", "Temp (°F)", None),
        ("no2", "o3_ppb", 30),
        ("no2", "symbol", "ppb"),
        ("pm25", "measure", "mg/m3"),
        ("pm25", "scale", "AQI"),
        ("noise", "weighting", "dB(C)"),
    ],
)
def test_a_hint_of_another_unit_is_a_sign(kind, key, value):
    assert is_sign(key, value, DEFAULT_KINDS.named(kind))


@pytest.mark.parametrize(
    ("kind", "key", "value"),
    [
        *(("temperature", "x", text) for text in ("C", "°C", "metric", "ok", "3F", "hPa", "AQI", "English")),
        *(("temperature", key, False) for key in ("fahrenheit", "imperial", "occupied")),
        *(("temperature", key, on) for key in ("is_celsius", "metric") for on in (True, 1, "yes")),
        *(("temperature", key, 0) for key in ("temp_c", "dewpoint_c", "channel_f", "f", "pressure_unit")),
        *(("temperature", "usUnits", code) for code in (16, "17.0")),
        ("temperature", "metric", "temperature"),
        ("temperature", "county", "Imperial"),
        ("temperature", "stationName", "F"),
        ("humidity", "usUnits", 1),
        ("humidity", "temp_unit", 1),
        ("no2", "co2_ppm", 420),
        ("no2", "data", "x9+ppb/A"),
        ("pm25", "data", "AQI="),
        ("pm25", "aqi", 40),
        ("pm25", "symbol", "°F"),
    ],
)
def test_what_would_not_change_the_value_is_no_sign(kind, key, value):
    assert not is_sign(key, value, DEFAULT_KINDS.named(kind))


@pytest.mark.parametrize(
    ("key", "value", "wanted"),
    [
        *(("", text, True) for text in ("Times are local", "Time zone: UTC-05:00", "America/Denver", "CET")),
        *(("tz", zone, True) for zone in (-5, "+01:00", "Berlin")),
        *(("utcOffset", zone, False) for zone in (0, "+00:00", "UTC", "Z", None)),
        *(("", text, False) for text in ("All times in UTC", "Hourly means", "2027-01-15 08:00")),
        ("local_time", None, True),
    ],
)
def test_a_hint_of_another_zone_is_a_sign(key, value, wanted):
    assert is_sign(key, value, None) == wanted


def test_us_units_may_change_a_sites_own_kind():
    wind = KindSpec(9, "wind", "m/s", 0, 100)
    assert is_sign("usUnits", 1, wind) and is_sign("mode", "imperial", wind)
    assert not is_sign("usUnits", 17, wind)
