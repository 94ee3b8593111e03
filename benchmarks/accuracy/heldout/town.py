"""A town of ring roads and spokes around a bay. A gateway serves a row of poles along one street."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.sensors.city import EARTH_RADIUS_M, City

POLE_M = 15.0
RING_GAP_M = 230.0
SPOKES = 10
KIND_SHARES = (0.4, 0.25, 0.35)
ORIGIN_LAT, ORIGIN_LON = -36.8, 174.7


@dataclass(frozen=True, eq=False)
class Town:
    """Sensors are in order along their streets, so neighbours in the list are neighbours on the road."""

    city: City
    xy_m: np.ndarray
    lanes: np.ndarray
    """How busy each sensor's street is."""


def make_town(gateways: int, rng: np.random.Generator) -> Town:
    rows = []
    for street, lanes in _streets(2.0 * np.sqrt(gateways * 55 * POLE_M * RING_GAP_M / np.pi) + 500, rng):
        cuts = np.cumsum(rng.integers(30, 71, len(street) // 30 + 1))
        rows += [(row, lanes) for row in np.split(street, cuts[cuts < len(street)]) if len(row) >= 12]
    nearest = np.sort(np.argsort([np.abs(row.mean()) for row, _ in rows])[:gateways])
    sizes = [len(rows[each][0]) for each in nearest]
    place = np.concatenate([rows[each][0] for each in nearest])
    xy_m = np.column_stack([place.real, place.imag]) + rng.normal(0, 2, (len(place), 2))
    seats = xy_m[rng.choice(len(xy_m), max(4, gateways // 16), replace=False)]
    north, east = np.degrees(xy_m[:, 1] / EARTH_RADIUS_M), np.degrees(xy_m[:, 0] / EARTH_RADIUS_M)
    city = City.from_columns(
        [f"pole{number:06}" for number in range(len(place))],
        [f"row{number:04}" for number in np.repeat(np.arange(len(sizes)), sizes)],
        [f"ward{number:03}" for number in KDTree(seats).query(xy_m)[1]],
        rng.choice(3, len(place), p=KIND_SHARES),
        ORIGIN_LAT + north,
        ORIGIN_LON + east / np.cos(np.radians(ORIGIN_LAT)),
    )
    return Town(city, xy_m, np.repeat([rows[each][1] for each in nearest], sizes))


def _streets(radius_m: float, rng: np.random.Generator) -> list[tuple[np.ndarray, float]]:
    """Each street's poles, as complex metres. The bay takes a wedge out of the rings."""
    shore, land = rng.uniform(0, 2 * np.pi), 2 * np.pi - rng.uniform(0.7, 1.4)
    streets = []
    for ring, ring_m in enumerate(np.arange(RING_GAP_M, radius_m, RING_GAP_M)):
        angle = shore + np.arange(0, land, POLE_M / ring_m)
        bends = 45 * np.sin(angle * ring_m / rng.uniform(200, 500) + rng.uniform(0, 7))
        streets.append(
            ((ring_m + bends) * np.exp(1j * angle), 3.0 if ring % 5 == 3 else rng.lognormal(-1.2, 0.7))
        )
    for angle in shore + land * (np.arange(SPOKES) + rng.uniform(0.2, 0.8, SPOKES)) / SPOKES:
        streets.append((np.arange(RING_GAP_M, radius_m, POLE_M) * np.exp(1j * angle), rng.uniform(1.5, 4)))
    return streets
