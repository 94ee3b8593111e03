"""The sensors, and the truth about what each reads."""

import csv
import math
import random
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

WINDOW_S, PERIOD_S = 6, 2
SLOTS = WINDOW_S // PERIOD_S
DISTRICTS = ["d0", "d1", "d2", "d3"]
GATEWAYS = [f"g{column}{row}" for column in range(4) for row in range(3)]
HUBS = ""
"""The gateway of a device that has none."""
WAVE_S = 120
THRESHOLD = 50
RULE = f"""[[rules]]
name = "trial"
kind = "pm25"
threshold = {THRESHOLD}
average_s = {WINDOW_S}
duration_s = {2 * WINDOW_S}
clear_s = {2 * WINDOW_S}
"""


class Sensor(NamedTuple):
    gateway_id: str
    district_id: str
    kind: str
    lat: float
    lon: float
    gain: float = 1
    offset: float = 0


Sensors = dict[str, Sensor]


def pole_sensors() -> Sensors:
    chance = random.Random(0)
    return {
        f"{gateway}-{index}": Sensor(
            gateway,
            f"d{gateway[1]}",
            "temperature" if index % 3 == 2 else "pm25",
            round(47.2 + (int(gateway[2]) + chance.uniform(-0.4, 0.4)) * 0.0026, 6),
            round(15.6 + (int(gateway[1]) + chance.uniform(-0.4, 0.4)) * 0.0038, 6),
        )
        for gateway in GATEWAYS
        for index in range(9)
    }


def devices(count: int) -> Sensors:
    """An id begins with how it is sent: by MQTT or HTTP, and dated or undated."""
    chance = random.Random(1)
    return {
        f"{('md', 'mu', 'hd', 'hu', 'md')[index % 5]}-{index}": Sensor(
            HUBS,
            f"d{index % 4}",
            "pm25",
            round(47.2 + chance.uniform(-0.4, 2.4) * 0.0026, 6),
            round(15.6 + (index % 4 + chance.uniform(-0.4, 0.4)) * 0.0038, 6),
        )
        for index in range(count)
    }


def write_list(path: Path, sensors: Sensors) -> Path:
    with path.open("w") as file:
        table = csv.writer(file)
        table.writerow(["sensor_id", *Sensor._fields])
        table.writerows([name, *sensor] for name, sensor in sensors.items())
    return path


def write_changes(path: Path, rows: dict[str, Sensor | None]) -> Path:
    """None retires a sensor."""
    with path.open("w") as file:
        table = csv.writer(file)
        table.writerow(["sensor_id", "action", *Sensor._fields])
        for name, row in rows.items():
            table.writerow([name, "", row.gateway_id or "-", *row[1:]] if row else [name, "retire"])
    return path


def smoke(time_s: float) -> float:
    """It comes and goes over the whole town, by ramps."""
    return 20 + 45 * min(1, max(0, 0.5 + 2 * math.sin(time_s * 2 * math.pi / WAVE_S)))


def stamp(name: str, slot_s: int) -> float:
    """When a sensor reads, in the period that starts then."""
    return slot_s + 0.75 + zlib.crc32(name.encode()) % 32 / 64


def value(name: str, kind: str, slot_s: int) -> float:
    """No two sets of readings are likely to share a mean, so a mean tells which were counted."""
    noise = zlib.crc32(f"{name} {slot_s}".encode()) % 4096 / 1024
    return round((smoke(slot_s + 1) if kind == "pm25" else 18) * 16) / 16 + noise


def window_of(time_s: float) -> int:
    return int(time_s // WINDOW_S) * WINDOW_S


def slots_of(window: int) -> Iterable[int]:
    return range(window, window + WINDOW_S, PERIOD_S)
