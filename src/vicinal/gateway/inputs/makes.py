"""Formats that are only a mapping of JSON: those of some common makes of device."""

from typing import Any

_FAHRENHEIT = {"kind": "temperature", "unit": "°F", "missing": [-9999]}
_STATION = {"time": "dateutc", "time_zone": "UTC"}


def _fields(kind: str, unit: str, names: str, missing: float) -> dict[str, Any]:
    return {name: {"kind": kind, "unit": unit, "missing": [missing]} for name in names.split()}


MAKES: dict[str, dict[str, Any]] = {
    "sensor.community": {
        "id": "esp8266id",
        "values": "sensordatavalues",
        "fields": _fields("pm25", "µg/m³", "SDS_P2 PMS_P2 HPM_P2 SPS30_P2 NPM_P2", -1)
        | _fields("pm10", "µg/m³", "SDS_P1 PMS_P1 HPM_P1 SPS30_P1 NPM_P1", -1)
        | _fields("humidity", "%", "humidity BME280_humidity HTU21D_humidity SHT3X_humidity", -1)
        | _fields("temperature", "°C", "temperature BME280_temperature BMP280_temperature", -128)
        | _fields("temperature", "°C", "HTU21D_temperature SHT3X_temperature DS18B20_temperature", -128)
        | _fields("noise", "dB", "DNMS_noise_LAeq", -1),
    },
    "ecowitt": {
        **_STATION,
        "id": "PASSKEY",
        "fields": {"tempf": _FAHRENHEIT}
        | _fields("humidity", "%", "humidity", -9999)
        | _fields("pm25", "µg/m³", "pm25_ch1", -9999),
    },
    "wunderground": {
        **_STATION,
        "id": "ID",
        "fields": {"tempf": _FAHRENHEIT}
        | _fields("humidity", "%", "humidity", -9999)
        | _fields("pm25", "µg/m³", "AqPM2.5", -9999)
        | _fields("pm10", "µg/m³", "AqPM10", -9999),
    },
}


def spell_out(table: dict[str, Any]) -> None:
    """Turns an input's table that names a make into one for JSON. Its own settings win."""
    if not (make := MAKES.get(str(table.get("format")))):
        return
    own, ignore = table.get("fields", {}), table.get("ignore", ())
    if isinstance(own, dict) and isinstance(ignore, list | tuple):  # Other types are refused later.
        ignored = {str(path).removeprefix(f"{make.get('values')}.") for path in ignore}
        table["fields"] = _merged(
            {path: each for path, each in make["fields"].items() if path not in ignored}, own
        )
        if make.get("time") in ignored:
            make = {key: value for key, value in make.items() if key != "time"}
    table.update(make | table | {"format": "json"})


def _merged(usual: dict[str, dict[str, Any]], own: dict[str, Any]) -> dict[str, Any]:
    """The make's fields with the operator's.

    A field that is given a kind replaces the make's others of that kind, so that one of two probes can be
    chosen. A field with no kind only amends the make's.
    """
    given = {path: {"kind": each} if isinstance(each, str) else each for path, each in own.items()}
    chosen = [each.get("kind") for each in given.values() if isinstance(each, dict)]
    merged = {path: each for path, each in usual.items() if each["kind"] not in chosen} | own
    for path, each in given.items():
        if isinstance(each, dict) and (base := usual.get(path)) and each.get("kind") in (None, base["kind"]):
            if "kind" in each and each.keys() & {"scale", "offset"}:  # They give the kind's own unit.
                base = {key: value for key, value in base.items() if key != "unit"}
            merged[path] = base | each
    return merged
