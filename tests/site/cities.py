"""Small cities, and the command line, for tests."""

import math
import subprocess
import sys

import numpy as np

from tests import ports
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.sensors.city import City


def grid_city(gateways=16, sensors_each=6, district_side=2.3, seed=0, name="g{}"):
    """Gateways on a square grid. District borders cut through some of them."""
    chance = np.random.default_rng(seed)
    gateway = chance.permutation(np.repeat(np.arange(gateways), sensors_each))
    row, column = np.divmod(gateway, math.isqrt(gateways))
    x, y = column + chance.random(len(gateway)), row + chance.random(len(gateway))
    districts = zip((x // district_side).astype(int), (y // district_side).astype(int), strict=True)
    return City.from_columns(
        [f"s{number}" for number in range(len(gateway))],
        [name.format(number) for number in gateway],
        [f"d{east}-{north}" for east, north in districts],
        chance.integers(0, 3, len(gateway)),
        50 + y * 0.003,
        4 + x * 0.0047,
    )


def vicinal(*arguments, code=0):
    """What it printed."""
    command = ports.VICINAL if arguments[:1] == ("init",) else [sys.executable, "-m", "vicinal"]
    done = subprocess.run([*command, *map(str, arguments)], capture_output=True, text=True)
    assert code in (None, done.returncode), done.stderr
    assert "Traceback" not in done.stderr
    return done.stdout + done.stderr


def files_in(folder):
    return {str(path.relative_to(folder)) for path in folder.rglob("*") if path.is_file()}


def country(devices=600, districts=3, kinds=2, poles=0, seed=0):
    """The rows of a list: devices in districts side by side, of which the first `poles` have gateways."""
    chance = np.random.default_rng(seed)
    x, y = chance.random(devices) * districts, chance.random(devices)
    return [
        (f"dev{n}", f"pole{n}" if n < poles else "", f"d{int(x[n])}", kind, 50 + y[n], 4 + x[n])
        for n in range(devices)
        for kind in ("temperature", "pm25", "humidity")[:kinds]
    ]


def write_list(path, rows, gateways=True):
    lines = [("sensor_id", "gateway_id", "district_id", "kind", "lat", "lon"), *rows]
    path.write_text(
        "".join(",".join(map(str, row if gateways else (row[0], *row[2:]))) + "\n" for row in lines)
    )
    return path


def city_of(rows):
    ids, gateways, districts, kinds, lat, lon = zip(*rows, strict=True)
    codes = np.array([kind if isinstance(kind, int) else DEFAULT_KINDS.named(kind).code for kind in kinds])
    return City.from_columns(ids, gateways, districts, codes, np.array(lat), np.array(lon))


def rows_of(city):
    gateways = [city.gateway_ids[at] for at in city.gateway]
    districts = [city.district_ids[at] for at in city.district]
    assert (city.gateway_ids, city.district_ids) == (sorted(set(gateways)), sorted(set(districts)))
    return list(zip(city.sensor_ids, gateways, districts, city.kind, city.lat, city.lon, strict=True))
