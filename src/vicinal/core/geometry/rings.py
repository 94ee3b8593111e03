"""Plane geometry of districts' boundaries. A ring is (corners, 2) of longitude and latitude, in degrees."""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.sensors.city import EARTH_RADIUS_M
from vicinal.core.settings.configuration import Ring

M_A_DEGREE = np.radians(EARTH_RADIUS_M)
ACROSS_M_MAX = 50.0
"""A sensor across the road from its district says nothing against the boundary."""


def unwrapped(lon: Floats, near: float | None = None) -> Floats:
    """The longitudes, each shifted to within 180 degrees of `near`, or of the first."""
    return np.asarray(lon - 360 * np.round((lon - (lon[0] if near is None else near)) / 360))


def cut_at_180(polygon: list[Floats]) -> list[list[Floats]]:
    """A polygon's parts on each side of the 180th meridian. Rings are open, and the outer one is first."""
    rings = [np.column_stack([unwrapped(ring[:, 0], polygon[0][0, 0]), ring[:, 1]]) for ring in polygon]
    if rings[0][:, 0].min() < -180:
        rings = [ring + np.array([360, 0]) for ring in rings]
    if rings[0][:, 0].max() <= 180:
        return [rings]
    parts = [[_clipped(ring, side) - (360 if side > 0 else 0, 0) for ring in rings] for side in (-1, 1)]
    return [[ring for ring in part if len(ring) >= 3] for part in parts if len(part[0]) >= 3]


def as_geojson(polygons: list[list[Ring]]) -> list[list[list[list[float]]]]:
    """The coordinates of a MultiPolygon by RFC 7946: cut at 180 degrees, and with only holes clockwise."""

    def wound(ring: Floats, hole: bool) -> list[list[float]]:
        x, y = (ring - ring[0]).T
        clockwise = x @ np.roll(y, -1) < y @ np.roll(x, -1)
        corners: list[list[float]] = np.vstack([ring, ring[:1]]).round(6).tolist()
        return corners if clockwise == hole else corners[::-1]

    parts = (part for polygon in polygons for part in cut_at_180([np.array(ring[:-1]) for ring in polygon]))
    return [[wound(ring, at > 0) for at, ring in enumerate(part)] for part in parts]


def distance_m(rings: list[Floats], lon: float, lat: float) -> float:
    """How far a point is from the nearest of the rings, or 0 within one."""
    nearest_m = np.inf
    for ring in rings:
        east = (unwrapped(ring[:, 0], float(unwrapped(ring[:1, 0], lon)[0])) - lon) * np.cos(np.radians(lat))
        corners = (east + 1j * (ring[:, 1] - lat)) * M_A_DEGREE
        starts, ends = corners[:-1], corners[1:]
        if abs(np.angle(ends * starts.conj()).sum()) > np.pi:  # It winds round the point.
            return 0.0
        edges = ends - starts
        along = np.clip(-(starts * edges.conj()).real / np.maximum(np.abs(edges) ** 2, 1e-9), 0, 1)
        nearest_m = min(nearest_m, np.abs(starts + along * edges).min())
    return float(nearest_m)


def _clipped(ring: Floats, side: int) -> Floats:
    """The part that is west of longitude 180 if `side` is -1, or east if it is 1."""
    kept = []
    for here, there in zip(ring, np.roll(ring, -1, axis=0), strict=True):
        if side * (here[0] - 180) >= 0:
            kept.append(here)
        if (here[0] - 180) * (there[0] - 180) < 0:
            kept.append(here + (there - here) * (180 - here[0]) / (there[0] - here[0]))
    return np.array(kept).reshape(-1, 2)
