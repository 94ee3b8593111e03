"""Messages as real devices and platforms send them, written from a model's memory of their formats.

Each is from a device that measures 10 °C, 40% and 8 µg/m³ of PM2.5, as far as it has those kinds.
"""

import base64
from datetime import UTC, datetime
from typing import NamedTuple

NOW = 1_800_000_000
ID = "70B3D57ED0001234"
TRUTH = {"temperature": 10, "humidity": 40, "pm25": 8, "no2": 19.125, "ozone": 79.81}


def clock(ahead_s=0, form="%Y-%m-%dT%H:%M:%SZ"):
    return datetime.fromtimestamp(NOW + ahead_s, UTC).strftime(form)


class Sample(NamedTuple):
    settings: dict
    document: object
    kinds: str
    needs: dict | None = None
    """The further settings without which its first kind must wait."""
    age_s: int = 0
    topic: str = f"city/{ID}/up"


def mapped(**fields):
    return {"format": "json", "id": "topic[1]", "fields": fields}


def declared(path, kind, unit):
    return {"fields": {path: {"kind": kind, "unit": unit}}}


USUAL = {"format": "json", "id": "topic[1]"}
IN_F, IN_C = ({"fields": {"temperature": {"unit": unit}}} for unit in ("°F", "°C"))
LOCAL, SPACED = "%Y-%m-%dT%H:%M:%S", "%Y-%m-%d %H:%M:%S"
WEEWX = {"dateTime": f"{NOW - 60}.0", "interval": "5.0", "outHumidity": "40.0", "barometer": "30.01"}
ECOWITT = {
    "PASSKEY": "34271334ED1FADA6D8B988B14267E55D",
    "stationtype": "GW2000A_V3.1.2",
    "dateutc": clock(0, SPACED),
    "tempinf": "71.2",
    "tempf": "50.0",
    "humidity": "40",
    "baromrelin": "29.92",
    "windspeedmph": "2.2",
    "tf_co2": "50.0",
    "pm25_co2": "8.0",
    "freq": "868M",
    "model": "GW2000A",
}
RTL = {"model": "Acurite-Tower", "id": 11524, "channel": "C", "battery_ok": 1, "mic": "CHECKSUM"}
TASMOTA = {"BME280": {"Temperature": 10, "Humidity": 40, "DewPoint": -2.6, "Pressure": 1013.2}}
ZIGBEE = {"battery": 100, "humidity": 40, "linkquality": 87, "voltage": 3000, "update": {"state": "idle"}}
STATE = {
    "entity_id": "sensor.porch",
    "last_changed": clock(),
    "last_updated": clock(),
    "context": {"id": "01H"},
}
PURPLE = {
    "SensorId": "84:f3:eb:7b:c8:ee",
    "DateTime": clock(-30, "%Y/%m/%dT%H:%M:%Sz"),
    "Geo": "PurpleAir-c8ee",
    "version": "7.02",
    "uptime": 72000,
    "place": "outside",
    "current_temp_f": 50,
    "current_humidity": 40,
    "current_dewpoint_f": 27,
    "p25aqic": "rgb(19,230,0)",
    "pm2.5_aqi": 33,
    "pm2_5_cf_1": 8.4,
    "pm2_5_atm": 8,
    "p_2_5_um": 1.2,
    "hardwarediscovered": "2.0+OPENLOG+NO-DISK+DS3231+BME280+PMSX003-B+PMSX003-A",
}
GRADIENT = {
    "wifi": -46,
    "serialno": "ecda3b1eaaaf",
    "rco2": 447,
    "pm01": 3,
    "atmp": 10,
    "rhum": 40,
    "boot": 6,
}
GRADIENT_FIELDS = mapped(pm02="pm25", atmp="temperature", rhum="humidity")


def things(values, **more):
    uplink = {
        "session_key_id": "AYfqmb0pc/1uRZv9xUydgQ==",
        "f_port": 85,
        "f_cnt": 4012,
        "frm_payload": "AXVcA2c0AQRoZQ==",
        "decoded_payload": values,
        "rx_metadata": [{"gateway_ids": {"gateway_id": "quay"}, "time": clock(-1), "timestamp": 2463457000}],
        "settings": {"frequency": "868100000", "timestamp": 2463457000},
        "received_at": clock(-1),
        "consumed_airtime": "0.061696s",
    }
    ids = {"device_id": "lamp", "dev_eui": ID, "dev_addr": "260B1234"}
    return {"end_device_ids": ids, "received_at": clock(), "uplink_message": uplink | more}


def chirp(values, **tags):
    return {
        "deduplicationId": "3ac7e3c4-4401-4b8d-9386-a5c902f9202d",
        "time": clock(-1),
        "deviceInfo": {"deviceName": "lamp", "devEui": ID.lower(), "tags": tags},
        "devAddr": "00189440",
        "fCnt": 10,
        "fPort": 2,
        "data": "y/cLDQKyAX//f/8=",
        "object": values,
        "rxInfo": [{"gatewayId": "0016c001f153a14c", "uplinkId": 4217106255, "rssi": -36}],
    }


def ngsi(value, **metadata):
    return {"type": "Number", "value": value, "metadata": metadata}


def stamp(ahead_s):
    return {"type": "DateTime", "value": clock(ahead_s)}


SAMPLES = {
    "WeeWX, US": Sample(
        mapped(outTemp="temperature", outHumidity="humidity"),
        WEEWX | {"usUnits": "1.0", "outTemp": "50.0"},
        "temperature humidity",
        age_s=60,
    ),
    "WeeWX, metric": Sample(
        mapped(outTemp="temperature"), WEEWX | {"usUnits": 17, "outTemp": 10}, "temperature", age_s=60
    ),
    "WeeWX, labelled": Sample(
        mapped(outTemp_C="temperature"), WEEWX | {"usUnits": 1, "outTemp_C": 10}, "temperature", age_s=60
    ),
    "Ecowitt": Sample(mapped(tempf="temperature", humidity="humidity"), ECOWITT, "temperature humidity"),
    "Ecowitt, CO2 unit": Sample(
        mapped(tf_co2="temperature"), ECOWITT, "temperature", declared("tf_co2", "temperature", "°F")
    ),
    "Ecowitt, dated": Sample(
        mapped(pm25_co2="pm25") | {"time": "dateutc"},
        ECOWITT | {"dateutc": clock(-60, SPACED)},
        "pm25",
        {"time_zone": "UTC"},
        60,
    ),
    "rtl_433, UTC": Sample(
        mapped(temperature_C="temperature"),
        RTL | {"time": clock(0, SPACED), "temperature_C": 10},
        "temperature",
    ),
    "rtl_433, local": Sample(
        mapped(temperature_F="temperature"),
        RTL | {"time": clock(-5 * 3600 - 2, SPACED), "temperature_F": 50},
        "temperature",
        {"time_zone": "America/New_York"},
        2,
    ),
    "rtl_433, no clock": Sample(
        mapped(temperature_C="temperature"),
        RTL | {"time": "@0.262144s", "temperature_C": 10},
        "temperature",
        {"ignore": ["time"]},
    ),
    "Tasmota": Sample(
        mapped(**{"BME280.Temperature": "temperature", "BME280.Humidity": "humidity"}),
        TASMOTA | {"Time": clock(0, LOCAL), "PressureUnit": "hPa", "TempUnit": "C"},
        "temperature humidity",
    ),
    "Tasmota, local and °F": Sample(
        mapped(**{"DS18B20.Temperature": "temperature"}),
        {"Time": clock(3595, LOCAL), "DS18B20": {"Id": "0316A279F1FF", "Temperature": 50}, "TempUnit": "F"},
        "temperature",
        {"time_zone": "Europe/Berlin"},
        5,
    ),
    "Zigbee2MQTT": Sample(
        USUAL,
        ZIGBEE | {"temperature": 10, "temperature_unit": "celsius", "temperature_calibration": 0, "pm25": 8},
        "temperature humidity pm25",
    ),
    "Zigbee2MQTT, screen in °F": Sample(
        USUAL, ZIGBEE | {"temperature": 10, "temperature_unit": "fahrenheit"}, "temperature humidity", IN_C
    ),
    "Zigbee2MQTT, air box": Sample(
        USUAL, ZIGBEE | {"pm25": 8, "formaldehyd": 2, "voc": 7, "last_seen": clock()}, "pm25 humidity"
    ),
    "Home Assistant": Sample(
        mapped(state="temperature"),
        STATE | {"state": "50.0", "attributes": {"unit_of_measurement": "°F", "device_class": "temperature"}},
        "temperature",
    ),
    "Home Assistant, old state": Sample(
        mapped(state="pm25"),
        STATE | {"state": "8", "last_changed": clock(-900), "last_updated": clock(-900)},
        "pm25",
        {"time": "last_updated"},
        900,
    ),
    "ESPHome": Sample(USUAL, 10.0, "temperature", topic=f"city/{ID}/sensor/temperature/state"),
    "Shelly, first generation": Sample(
        mapped(**{"ext_temperature_f.0": {"kind": "temperature", "unit": "°F"}}),
        50,
        "temperature",
        topic=f"shellies/{ID}/ext_temperature_f/0",
    ),
    "Shelly Plus": Sample(
        mapped(**{"params.temperature:0.tC": "temperature", "params.humidity:0.rh": "humidity"}),
        {
            "src": "shellyplusht-08b61fcb",
            "method": "NotifyFullStatus",
            "params": {
                "ts": NOW - 0.5,
                "humidity:0": {"id": 0, "rh": 40},
                "temperature:0": {"id": 0, "tC": 10, "tF": 50},
                "sys": {"uptime": 3, "utc_offset": 3600, "wakeup_period": 7200},
            },
        },
        "temperature humidity",
    ),
    "PurpleAir": Sample(
        mapped(current_temp_f="temperature", current_humidity="humidity", pm2_5_atm="pm25"),
        PURPLE,
        "temperature humidity pm25",
        age_s=30,
    ),
    "AirGradient": Sample(GRADIENT_FIELDS, GRADIENT | {"pm02": 8}, "pm25 temperature humidity"),
    "Sensor.Community": Sample(
        mapped(**{"sensordatavalues.1.value": "pm25", "sensordatavalues.2.value": "temperature"}),
        {
            "software_version": "NRZ-2020-133",
            "sensordatavalues": [
                {"value_type": name, "value": value}
                for name, value in (("SDS_P1", "9.10"), ("SDS_P2", "8.00"), ("temperature", "10.00"))
            ],
        },
        "pm25 temperature",
    ),
    "Ruuvi": Sample(
        USUAL,
        {
            "temperature": 10,
            "humidity": 40,
            "mac": "CB:B8:33:4C:88:4F",
            "dataFormat": 5,
            "timestamp": NOW - 2,
        },
        "temperature humidity",
        age_s=2,
    ),
    "Theengs": Sample(
        mapped(tempc="temperature", hum="humidity"),
        {"name": "ATC_4C884F", "brand": "Xiaomi", "type": "THB", "tempc": 10, "tempf": 50, "hum": 40},
        "temperature humidity",
    ),
    "Arduino, both scales": Sample(
        USUAL, {"temperature": 10, "temperatureF": 50, "heatIndexF": 47.1}, "temperature"
    ),
    "Arduino, the other way": Sample(USUAL, {"temperature": 50, "temp_c": 10}, "temperature", IN_F),
    "Arduino, both clocks": Sample(
        USUAL,
        {"time": NOW - 4, "datetime": clock(-4 - 3600, SPACED), "temperature": 10},
        "temperature",
        age_s=4,
    ),
    "Milesight on TTS": Sample(
        {"format": "tts"},
        things({"temperature": 10, "humidity": 40, "pm2_5": 8, "co2": 420, "hcho": 0.02, "pir": "idle"}),
        "temperature humidity pm25",
        age_s=1,
    ),
    "Milesight's ozone": Sample(
        {"format": "tts"},
        things({"o3": 0.04, "temperature": 10}),
        "ozone temperature",
        {"fields": {"o3": {"unit": "ppm"}}},
        1,
    ),
    "TTS, normalised": Sample(
        {"format": "tts", "values": "uplink_message.normalized_payload.0"}
        | {"fields": {"air.temperature": "temperature"}},
        things({}, normalized_payload=[{"air": {"temperature": 10}}]),
        "temperature",
        age_s=1,
    ),
    "Dragino on ChirpStack": Sample(
        {"format": "chirpstack", "fields": {"TempC_SHT": "temperature", "Hum_SHT": "humidity"}},
        chirp({"BatV": 3.06, "Ext_sensor": "Temperature Sensor", "TempC_SHT": 10, "Hum_SHT": 40}, floor="3F"),
        "temperature humidity",
        age_s=1,
    ),
    "Decentlab on ChirpStack": Sample(
        {"format": "chirpstack", "fields": {"air_temperature.value": "temperature", "no2.value": "no2"}},
        chirp(
            {
                "air_temperature": {"displayName": "Air temperature", "unit": "°C", "value": 10},
                "no2": {"displayName": "NO2", "unit": "ppb", "value": 10},
                "battery_voltage": {"displayName": "Battery voltage", "unit": "V", "value": 3.1},
                "device_id": 5057,
            }
        ),
        "temperature no2",
        age_s=1,
    ),
    "ChirpStack, tagged": Sample(
        {"format": "chirpstack"}, chirp({"temperature": 50}, scale="F"), "temperature", IN_F, 1
    ),
    "FIWARE": Sample(
        mapped(**{"temperature.value": "temperature", "no2.value": "no2"}),
        {
            "type": "AirQualityObserved",
            "dateObserved": stamp(0),
            "temperature": ngsi(10),
            "no2": ngsi(19.125, unitCode={"type": "Text", "value": "GQ"}),
        },
        "temperature no2",
    ),
    "FIWARE, each with its time": Sample(
        mapped(**{"temperature.value": "temperature"}),
        {"time": NOW, "temperature": ngsi(10, TimeInstant=stamp(-1800))},
        "temperature",
        {"time": "temperature.metadata.TimeInstant.value"},
        1800,
    ),
    "NGSI-LD": Sample(
        mapped(**{"temperature.value": "temperature"}),
        {
            "timestamp": NOW,
            "temperature": {"type": "Property", "value": 50, "unitCode": "FAH"},
            "dateObserved": {"type": "Property", "value": {"@type": "DateTime", "@value": clock(-1800)}},
        },
        "temperature",
        {"time": "dateObserved.value.@value"},
        1800,
    ),
    "SensorThings": Sample(
        mapped(result="temperature") | {"time": "phenomenonTime"},
        {
            "@iot.id": 7,
            "phenomenonTime": clock(-20),
            "resultTime": None,
            "result": 50,
            "Datastream": {"unitOfMeasurement": {"name": "degree Fahrenheit", "symbol": "°F"}},
        },
        "temperature",
        age_s=20,
    ),
    "OpenAQ": Sample(
        mapped(value="pm25"),
        {
            "time": NOW,
            "parameter": "pm25",
            "value": 8,
            "unit": "µg/m³",
            "date": {"utc": clock(-3600), "local": clock(0, f"{LOCAL}+01:00")},
        },
        "pm25",
        {"time": "date.utc"},
        3600,
    ),
    "OpenWeather": Sample(
        mapped(**{"main.temp": "temperature"}) | {"time": "dt"},
        {
            "dt": NOW - 90,
            "main": {"temp": 10},
            "sys": {"sunrise": NOW - 900},
            "timezone": 3600,
            "name": "Kelso",
        },
        "temperature",
        age_s=90,
    ),
    "Netatmo": Sample(
        mapped(**{"dashboard_data.Temperature": "temperature"}) | {"time": "dashboard_data.time_utc"},
        {"dashboard_data": {"time_utc": NOW - 90, "Temperature": 10}, "administrative": {"unit": 1}},
        "temperature",
        declared("dashboard_data.Temperature", "temperature", "°C"),
        90,
    ),
    "AccuWeather": Sample(
        mapped(**{"Temperature.Metric.Value": "temperature"}) | {"time": "EpochTime"},
        {
            "EpochTime": NOW - 90,
            "Temperature": {
                "Metric": {"Value": 10, "Unit": "C", "UnitType": 17},
                "Imperial": {"Value": 50, "Unit": "F", "UnitType": 18},
            },
        },
        "temperature",
        age_s=90,
    ),
    "Awair": Sample(
        mapped(temp="temperature", humid="humidity", pm25="pm25"),
        {"timestamp": clock(-3), "score": 88, "dew_point": -2.6, "temp": 10, "humid": 40, "pm25": 8},
        "temperature humidity pm25",
        age_s=3,
    ),
    "Telegraf": Sample(
        {"format": "json", "id": "tags.device", "values": "fields"},
        {
            "fields": {"temperature": 10},
            "name": "mqtt_consumer",
            "tags": {"device": ID},
            "timestamp": NOW - 7,
        },
        "temperature",
        age_s=7,
    ),
}


async def ask_as_devices_do(session, url, token, device, kind):
    """For the servers of gateways and of hubs alike."""

    async def status(method, **options):
        async with session.request(method, url, **options) as answer:
            if answer.status == 202:
                assert (await answer.json())["readings"] == 1
            return answer.status

    def basic(password):
        return {"Authorization": "Basic " + base64.b64encode(f"anyone:{password}".encode()).decode()}

    fields = {"id": device, kind: "31"}
    assert await status("POST", json=fields, headers=basic(token)) == 202
    assert await status("POST", data=fields, params={"token": token}) == 202
    assert await status("GET", params=fields | {"PASSWORD": token}) == 202
    assert await status("POST", data=fields, params={kind: "32", "token": token}) == 400
    assert await status("GET", headers=basic(token)) == await status("HEAD", params={"token": token}) == 405
    for wrong in basic("other"), basic(""), {"Authorization": "Basic"}, {"Authorization": "Basic é"}, {}:
        assert await status("GET", params=fields | {"PASSWORD": "other"}, headers=wrong) == 401
