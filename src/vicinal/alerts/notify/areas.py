"""A district's area as CAP polygons or a circle, anywhere on the globe."""

from functools import lru_cache

import numpy as np
from scipy.spatial import ConvexHull, QhullError

from vicinal.core.arrays import Floats
from vicinal.core.city import EARTH_RADIUS_M
from vicinal.site.plan import Configuration

MARGIN_KM = 0.1
POLAR_DEGREES = 90.0
"""An outline that spans more longitude than this lies around a pole, where its edges would bend."""

Shape = tuple[str, str]
"""A tag, and its text."""


@lru_cache(maxsize=4096)
def shapes_of(configuration: Configuration, district: str) -> list[Shape]:
    """The district's own boundary if it has one, else the outline of its sensors. CAP has no holes."""
    if (named := configuration.districts.get(district)) and named.polygons:
        return [shape for polygon in named.polygons for shape in _polygons(np.array(polygon[0])[:-1])]
    city = configuration.city
    sensors = np.flatnonzero(city.district == city.district_index.get(district, -1))
    return outline(city.lat[sensors], city.lon[sensors]) if len(sensors) else []


def outline(lat: Floats, lon: Floats) -> list[Shape]:
    """The convex hull of the points, or a circle if they do not span one."""
    points = np.column_stack([_unwrapped(lon), lat]).round(5)
    if np.ptp(points[:, 0]) < POLAR_DEGREES:
        try:
            return _polygons(points[ConvexHull(points - points[0]).vertices])
        except QhullError:
            pass
    north, east = np.radians(lat), np.radians(lon)
    unit = np.column_stack([np.cos(north) * np.cos(east), np.cos(north) * np.sin(east), np.sin(north)])
    x, y, z = middle = unit.mean(0) / np.linalg.norm(unit.mean(0))
    radius_km = 2 * np.arcsin(np.linalg.norm(unit - middle, axis=1).max() / 2) * EARTH_RADIUS_M / 1000
    centre = f"{np.degrees(np.arctan2(z, np.hypot(x, y))):.5f},{np.degrees(np.arctan2(y, x)):.5f}"
    return [("circle", f"{centre} {radius_km + MARGIN_KM:.2f}")]


def _polygons(ring: Floats) -> list[Shape]:
    """`ring` is (corners, 2) of longitude and latitude. One that crosses the 180th meridian is cut there."""
    ring = np.column_stack([_unwrapped(ring[:, 0]), ring[:, 1]])
    ring[:, 0] += 360 * (ring[:, 0].min() < -180)
    parts = [ring] if ring[:, 0].max() <= 180 else [_cut(ring, -1), _cut(ring, 1) - (360, 0)]
    closed = ([*part.tolist(), part[0].tolist()] for part in parts if len(part) >= 3)
    return [("polygon", " ".join(f"{lat:.5f},{lon:.5f}" for lon, lat in part)) for part in closed]


def _cut(ring: Floats, side: int) -> Floats:
    """The part that is west of longitude 180 if `side` is -1, or east if it is 1."""
    kept = []
    for here, there in zip(ring, np.roll(ring, -1, axis=0), strict=True):
        if side * (here[0] - 180) >= 0:
            kept.append(here)
        if (here[0] - 180) * (there[0] - 180) < 0:
            kept.append(here + (there - here) * (180 - here[0]) / (there[0] - here[0]))
    return np.array(kept).reshape(-1, 2)


def _unwrapped(lon: Floats) -> Floats:
    """The longitudes, each shifted to within 180 degrees of the first."""
    return np.asarray(lon - 360 * np.round((lon - lon[0]) / 360))
