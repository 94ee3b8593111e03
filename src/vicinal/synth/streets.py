"""The ground under every synthetic city: a bent grid of streets, with every fifth one a main road."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.sensors.city import EARTH_RADIUS_M

ORIGIN_LAT, ORIGIN_LON = 45.0, -8.0  # open sea, so that no real place is suggested
BLOCK_M = np.array([110.0, 80.0])
MAIN_ROAD_EVERY = 5

_METRES_PER_DEGREE = np.radians(EARTH_RADIUS_M) * np.array([np.cos(np.radians(ORIGIN_LAT)), 1.0])


def to_degrees(xy_m: Floats) -> tuple[Floats, Floats]:
    """Latitudes and longitudes, to about 10 cm."""
    lon, lat = np.round(xy_m / _METRES_PER_DEGREE + (ORIGIN_LON, ORIGIN_LAT), 6).T
    return lat.copy(), lon.copy()


def to_metres(lat: Floats, lon: Floats) -> Floats:
    """(points, 2), east and north of a fixed origin, so that a point does not depend on the others."""
    return np.asarray(np.column_stack([lon - ORIGIN_LON, lat - ORIGIN_LAT]) * _METRES_PER_DEGREE)


def snap_to_street(xy_m: Floats) -> Floats:
    """Moves each point east or north, whichever is shorter, on to a street."""
    offset_m = _offset_m(xy_m, BLOCK_M)
    shorter = np.abs(offset_m).argmin(axis=1)[:, None] == np.arange(2)
    return np.asarray(xy_m - offset_m * shorter)


def main_road_distance_m(xy_m: Floats) -> Floats:
    return np.asarray(np.abs(_offset_m(xy_m, BLOCK_M * MAIN_ROAD_EVERY)).min(axis=1))


def _offset_m(xy_m: Floats, spacing_m: Floats) -> Floats:
    across_m = xy_m[:, ::-1]
    bent_m = xy_m + 260 * np.sin(across_m / (1300, 1700)) + 45 * np.sin(across_m / (410, 330) + 1)
    return np.asarray(bent_m - np.round(bent_m / spacing_m) * spacing_m)
