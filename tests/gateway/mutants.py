"""A sample roster, and odd values for parsers."""

import random

import msgspec
import numpy as np

from tests.gateway.street import make_roster
from vicinal.core.sensors.city import City
from vicinal.core.settings.layout import Layout
from vicinal.publisher.publisher import Publisher

ROSTER = make_roster(6)
ODD = [None, True, -1, 0, 2**63, -(2**63), 1e300, np.nan, np.inf, 1e-9, "", "é", b"", b"abc", [], [[]], {}]


def mutants(data, seed, count):
    rng = random.Random(seed)
    for _ in range(count):
        place, fields = rng.randrange(len(data)), msgspec.msgpack.decode(data)
        fields[rng.randrange(len(fields))] = rng.choice(ODD)
        yield rng.choice(
            [
                data[:place],
                data[:place] + rng.randbytes(rng.randrange(4)) + data[place:],
                *[data[:place] + rng.randbytes(size) + data[place + size :] for size in (1, 1, 2, 4)],
                msgspec.msgpack.encode(fields),
                rng.randbytes(place),
            ]
        )
    yield bytes([data[0] + 1]) + data[1:] + b"\x91" * 60_000


def make_publisher():
    columns = np.array(ROSTER.kinds), np.array(ROSTER.lat), np.array(ROSTER.lon)
    layout = Layout(City.from_columns(ROSTER.sensors, ["g"] * 6, ["d"] * 6, *columns), 6)
    return Publisher(layout, [])
