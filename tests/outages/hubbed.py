"""A town of devices on hubs."""

import numpy as np
import pytest

from tests.api.rig import Rig
from tests.outages.grid import Town, grid_city
from tests.web.town import Clock
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.groups import is_group

HUBS = ["127.0.0.1:1001", "127.0.0.1:1002"]


def mixed_city():
    """Two districts with gateways, and devices of two kinds in those and in three more, far apart."""
    poles, chance = grid_city(4), np.random.default_rng(0)
    districts = np.repeat(["west", "east", "moor", "isle", "cape"], [38, 38, 90, 20, 20])
    lat = np.repeat([50.0, 50.0, 50.1, 52.0, 48.0], [38, 38, 90, 20, 20]) + 0.01 * chance.random(206)
    lon = 5 + 0.006 * (chance.random(206) + (districts == "east"))
    return grouped(
        City.from_columns(
            [*poles.sensor_ids, *[f"dev{n}" for n in range(206)] * 2],
            [*(poles.gateway_ids[at] for at in poles.gateway), *[""] * 412],
            [*(poles.district_ids[at] for at in poles.district), *districts.tolist() * 2],
            np.concatenate([poles.kind, np.repeat([0, 1], 206)]),
            np.concatenate([poles.lat, lat, lat]),
            np.concatenate([poles.lon, lon, lon]),
        )
    )


def groups_in(rig, *districts):
    city = rig.site.newest.city
    chosen = np.isin(city.district, [city.district_index[name] for name in districts or city.district_ids])
    return [name for at in np.unique(city.gateway[chosen]) if is_group(name := city.gateway_ids[at])]


@pytest.fixture
def hubbed_town(tmp_path, monkeypatch):
    clock = Clock(monkeypatch)
    with Rig(tmp_path / "site", city=mixed_city(), hubs=HUBS, sensors_max=200) as rig:
        assert len(rig.site.newest.cells) == 3
        yield Town(rig, clock)
