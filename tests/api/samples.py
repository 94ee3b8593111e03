"""Edited cities and sample queries for the API's tests."""

from datetime import datetime

import numpy as np

from tests.api.rig import small_city
from tests.node.changing import city_of, rows_of
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSettings
from vicinal.core.sensors.city import City


def mark(event):
    return int(datetime.fromisoformat(event["window_start"]).timestamp()) // 10, event["serial"]


KINDS = DEFAULT_KINDS.changed({"hum": KindSettings("dBA", (0, 150), averaging="energy")})
RING = [(5.0, 50.0), (5.1, 50.0), (5.1, 50.1), (5.0, 50.0)]


def edited_city():
    """The first sensor and s8 are gone, so every row moves. One is new, and s9 gains two kinds."""
    old = small_city()
    kept = [place for place in range(1, 36) if place != 8]
    city = old.take(np.array([*kept, 20, 9, 9]))
    city.sensor_ids[-3] = "new"
    city.kind[-2:] = KINDS.named("humidity").code, KINDS.named("hum").code
    return City(**{name: getattr(city, name) for name in City.__dataclass_fields__})


DISTRICT = "/v1/districts/d%2F0"


def pick(rows, **wanted):
    return [row for row in rows if wanted.items() <= row.items()]


WITHOUT_S9 = city_of({name: row for name, row in rows_of(small_city()).items() if name != "s9"})
