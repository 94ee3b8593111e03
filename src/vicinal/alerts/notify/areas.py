"""A district's area as CAP polygons or a circle, anywhere on the globe."""

from functools import lru_cache

import numpy as np
from scipy.spatial import ConvexHull, QhullError

from vicinal.core.arrays import Floats
from vicinal.core.geometry.rings import cut_at_180, unwrapped
from vicinal.core.sensors.city import EARTH_RADIUS_M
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
    city = configuration.sensors.of_district(district)
    return outline(city.lat, city.lon) if len(city) else []


def outline(lat: Floats, lon: Floats) -> list[Shape]:
    """The convex hull of the points, or a circle if they do not span one."""
    points = np.column_stack([unwrapped(lon), lat]).round(5)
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
    closed = ([*part.tolist(), part[0].tolist()] for (part,) in cut_at_180([ring]))
    return [("polygon", " ".join(f"{lat:.5f},{lon:.5f}" for lon, lat in part)) for part in closed]
