"""A city whose every reading is a function of its gateway and window, so that any result can be checked."""

import csv
import math
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

import numpy as np

WINDOW_S = 10
HOUR = 3600 // WINDOW_S
SENSORS = 50
"""On each gateway."""
KINDS = ("temperature", "pm25", "noise")
THRESHOLD = 30
RULE = f"""
[[rules]]
name = "haze"
kind = "pm25"
threshold = {THRESHOLD}
average_s = 10
duration_s = 0
clear_s = 10
"""
CYCLE, SPELL = 12, 4
"""Each district is over the rule's threshold for `SPELL` windows of every `CYCLE`."""
OUTAGE_CYCLE, OUTAGE = 17, 6
"""A substation is out for `OUTAGE` windows of every `OUTAGE_CYCLE`."""


def window_at(time_s: float) -> int:
    return int(time_s // WINDOW_S)


def close_s(window: int) -> int:
    return (window + 1) * WINDOW_S


@dataclass(frozen=True)
class City:
    """Gateways stand in a strip that is two wide, and each district is a stretch of it."""

    gateways: int
    districts: int

    def district(self, gateway: int) -> int:
        return gateway * self.districts // self.gateways

    def members(self, district: int) -> list[int]:
        return [gateway for gateway in range(self.gateways) if self.district(gateway) == district]

    def sensors(self, gateway: int) -> list[str]:
        return [f"s{gateway}-{index:02}" for index in range(SENSORS)]

    def position(self, gateway: int, north: float, east: float) -> tuple[float, float]:
        """The spot at these shares of the gateway's square."""
        return 53.3 + 0.004 * (gateway % 2 + north), -6.3 + 0.006 * (gateway // 2 + east)

    def write_sensors(self, path: Path) -> None:
        random = np.random.default_rng(0)
        with path.open("w", newline="") as file:
            rows = csv.writer(file)
            rows.writerow(["sensor_id", "gateway_id", "district_id", "kind", "lat", "lon"])
            for gateway in range(self.gateways):
                for index, sensor in enumerate(self.sensors(gateway)):
                    ids = sensor, f"g{gateway}", f"d{self.district(gateway)}"
                    rows.writerow([*ids, KINDS[index % 3], *self.position(gateway, *random.random(2))])

    def write_places(self, path: Path) -> None:
        with path.open("w", newline="") as file:
            rows = csv.writer(file)
            rows.writerow(["place_id", "lat", "lon", "population"])
            rows.writerows([f"p{each}", *self.position(each, 0.5, 0.5), 100] for each in range(self.gateways))

    def hazy(self, district: int, window: int) -> bool:
        return (window + 2 * district) % CYCLE < SPELL

    def readings(self, gateway: int, window: int) -> np.ndarray:
        """The truth, with a row for each sensor and a column for each second."""
        return _readings(gateway, window, self.hazy(self.district(gateway), window))

    def lost(self, gateway: int, window: int) -> np.ndarray:
        """Which readings are never sent. The first gateway loses some, and the last 7.5% have outages."""
        if gateway == 0:
            return np.random.default_rng(window).random((SENSORS, WINDOW_S)) < 0.02
        dead = gateway >= int(0.925 * self.gateways) and window % OUTAGE_CYCLE < OUTAGE
        return np.full((SENSORS, WINDOW_S), dead)


@lru_cache(maxsize=50_000)
def _readings(gateway: int, window: int, hazy: bool) -> np.ndarray:
    index = np.arange(SENSORS)
    levels = np.array([18, THRESHOLD + (4 if hazy else -4), 50])[index % 3]
    levels = levels + np.sin(7 * index + gateway) + 0.5 * math.sin(window / 9)
    noise = np.random.default_rng([gateway, window]).normal(0, 0.5, (SENSORS, WINDOW_S))
    return (levels[:, None] + noise).astype("<f4")
