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
    if make := MAKES.get(str(table.get("format"))):
        table.update(make | table | {"format": "json"})
