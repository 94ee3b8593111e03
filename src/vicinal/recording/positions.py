"""Finds positions in a sensor list that cannot be right."""

from collections.abc import Iterator

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.sensors.city import EARTH_RADIUS_M, City
from vicinal.core.sensors.grouping import on_hubs
from vicinal.core.sensors.places import geocentric_m
from vicinal.recording.tables.table import parse_number

REACH_M_MIN = 10_000.0
"""A sensor this near the others of its gateway is always believed: long-range radio reaches so far."""
CITY_M_MIN = 50_000.0
SPREADS = 10.0
"""Further than this many times the usual distance is too far."""
AT_ONCE = 500_000
"""Of a longer list, a sample gives the middle, and distances are worked out in parts, to save memory."""


def parse_position(lat_text: str, lon_text: str) -> tuple[float, float]:
    lat, lon = parse_number("lat", lat_text), parse_number("lon", lon_text)
    if abs(lat) > 90 or abs(lon) > 180:
        raise InputError(
            f"position {lat},{lon} is off the globe: lat goes to ±90 degrees and lon to ±180, in WGS 84"
        )
    if lat == lon == 0:
        raise InputError("position 0,0 is what a receiver with no fix reports; give the real one")
    return lat, lon


def misplaced(city: City) -> Iterator[tuple[int, str]]:
    """Yields each sensor that is far from its gateway's others, or whose lat and lon look mixed up."""
    step = -(-len(city) // AT_ONCE)
    middle = np.median(geocentric_m(city.lat[::step], city.lon[::step]), axis=0)
    parts = map(geocentric_m, np.array_split(city.lat, step), np.array_split(city.lon, step))
    from_city_m = np.concatenate([np.linalg.norm(part - middle, axis=1) for part in parts])
    city_m = max(CITY_M_MIN, SPREADS * float(np.median(from_city_m)))
    slips = {
        "lat and lon look swapped": (city.lon, city.lat),
        "lat seems to have the wrong sign": (-city.lat, city.lon),
        "lon seems to have the wrong sign": (city.lat, -city.lon),
    }
    found: dict[int, str] = {}
    if len(far := np.flatnonzero(from_city_m > city_m)):
        for slip, (lat, lon) in slips.items():
            mended = np.linalg.norm(geocentric_m(lat[far], lon[far]) - middle, axis=1) < city_m
            found |= {
                i: f"{from_city_m[i] / 1000:,.0f} km from the city; {slip}" for i in far[mended].tolist()
            }
    poles = np.flatnonzero(~on_hubs(city))
    served = city if len(poles) == len(city) else city.take(poles)
    if len(served) and _widest_m(served) > REACH_M_MIN:
        found = {int(poles[at]): problem for at, problem in _strays(served, from_city_m[poles])} | found
    for i, problem in found.items():
        yield i, f"position {city.lat[i]},{city.lon[i]} is {problem}"


def _widest_m(city: City) -> float:
    """No sensor is further than this from the middle of its gateway's."""
    spans = np.zeros(len(city.gateway_ids))
    for degrees in city.lat, city.lon:
        for sign in 1, -1:
            np.maximum.at(furthest := np.full(len(spans), -np.inf), city.gateway, sign * degrees)
            spans += furthest
    return float(np.radians(spans.max()) * EARTH_RADIUS_M * np.sqrt(3))


def _strays(city: City, from_city_m: Floats) -> Iterator[tuple[int, str]]:
    points = geocentric_m(city.lat, city.lon)
    centres = np.column_stack([_medians(city.gateway, axis, from_city_m) for axis in points.T])
    apart_m = np.linalg.norm(points - centres[city.gateway], axis=1)
    usual_m = _medians(city.gateway, apart_m, apart_m)
    reach_m = np.maximum(SPREADS * np.maximum(usual_m, np.median(usual_m)), REACH_M_MIN)
    for i in np.flatnonzero(apart_m > reach_m[city.gateway]).tolist():
        gateway = city.gateway_ids[city.gateway[i]]
        yield i, f"{apart_m[i] / 1000:,.0f} km from the other sensors of gateway {gateway!r}"


def _medians(group: Ints, values: Floats, doubt: Floats) -> Floats:
    """Each group's median. Of two middle values, it is the one with less `doubt`."""
    order, sizes = np.lexsort((values, group)), np.bincount(group)
    starts = np.cumsum(sizes) - sizes
    low, high = order[starts + (sizes - 1) // 2], order[starts + sizes // 2]
    return np.asarray(values[np.where(doubt[low] <= doubt[high], low, high)])
