"""Outlines of districts. One whose boundary the site lacks is the ground around its sensors."""

from collections.abc import Mapping

import msgspec
import numpy as np
from scipy.spatial import Delaunay, KDTree

from vicinal.core.arrays import Floats, Ints, group_means
from vicinal.core.sensors.groups import is_group
from vicinal.core.settings.configuration import District
from vicinal.core.settings.layout import Layout

SQUARES = 90
"""One sensor stands for each of SQUARES x SQUARES squares, which bounds the work and calms the borders."""
SIDE_MIN_DEGREES = 1e-3
NOBODY = -1

Point = tuple[float, float]


class Outline(msgspec.Struct):
    """Points are (lat, lon). The rings enclose the district by the even-odd rule."""

    id: str
    name: str
    centre: Point
    rings: list[list[Point]]
    traced: bool
    """Whether the rings were traced around its sensors."""


class Shapes(msgspec.Struct):
    districts: list[Outline]
    gateways: dict[str, Point]
    """The mean position of each one's sensors."""


def shapes_of(layout: Layout, given: Mapping[str, District]) -> Shapes:
    city = layout.city
    degrees = np.column_stack([city.lat, city.lon])
    stretch = np.array([1, max(np.cos(np.radians(city.lat.mean())), 0.01)])
    points, owner = _seeds((degrees - degrees[0]) * stretch, city.district)
    mesh = Delaunay(points)
    corners = _rounded(points[mesh.simplices].mean(axis=1) / stretch + degrees[0])
    centres = _rounded(group_means(degrees, city.district))
    districts = []
    for district in np.unique(city.district[: layout.owned]).tolist():
        known = given.get(name := city.district_ids[district]) or District(name)
        rings = [[(lat, lon) for lon, lat in ring] for polygon in known.polygons for ring in polygon] or [
            [corners[t] for t in ring] for ring in _rings(owner[mesh.simplices] == district, mesh.neighbors)
        ]
        districts.append(Outline(name, known.name, centres[district], rings, not known.polygons))
    gateways = zip(city.gateway_ids, _rounded(group_means(degrees, city.gateway)), strict=True)
    return Shapes(districts, {name: at for name, at in gateways if not is_group(name)})


def _seeds(points: Floats, district: Ints) -> tuple[Floats, Ints]:
    """A thinned set of sensors, with points that belong to nobody around them and in wide gaps."""
    side = max(float(np.ptp(points, axis=0).max()), SIDE_MIN_DEGREES)
    squares = np.column_stack([points // (side / SQUARES), district])
    kept = np.unique(squares, axis=0, return_index=True)[1]
    # Districts that share one mast each get a sliver of ground.
    angle = district[kept, None] * 2.4 + np.array([0, np.pi / 2])
    points = points[kept] + side * 1e-4 * np.cos(angle)
    reach = 2 * side / min(SQUARES / 1.5, 2 + len(points) ** 0.5)
    axes = [np.arange(axis.min() - 2 * reach, axis.max() + 2.5 * reach, reach / 2) for axis in points.T]
    grid = np.stack(np.meshgrid(*axes), axis=-1).reshape(-1, 2)
    empty = grid[KDTree(points).query(grid)[0] > reach]
    return np.vstack([points, empty]), np.concatenate([district[kept], np.full(len(empty), NOBODY)])


def _rings(inside: Ints, neighbours: Ints) -> list[list[int]]:
    """Walks the triangles that have corners both inside and outside. Both arguments are (triangles, 3).

    Corners run anticlockwise, so such a triangle has one edge that leads from inside to outside. The walk
    crosses it, to the neighbour opposite the third corner.
    """
    triangles, corner = np.nonzero(inside & ~np.roll(inside, -1, axis=1))
    following = dict(zip(triangles.tolist(), neighbours[triangles, (corner + 2) % 3].tolist(), strict=True))
    rings = []
    while following:
        ring, here = [], next(iter(following))
        while here in following:
            ring.append(here)
            here = following.pop(here)
        rings.append(ring)
    return rings


def _rounded(degrees: Floats) -> list[Point]:
    return [(lat, lon) for lat, lon in degrees.round(6).tolist()]
