"""Gives each row of a sensor list that names no district the one whose boundary holds it."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache

import numpy as np
import shapely

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError
from vicinal.core.geometry.rings import ACROSS_M_MAX, M_A_DEGREE, unwrapped
from vicinal.core.settings.configuration import District
from vicinal.recording.list_columns import COLUMNS
from vicinal.recording.positions import parse_position
from vicinal.recording.tables.table import Mistakes

BATCH_ROWS = 50_000
_DISTRICT, _LAT, _LON = map(COLUMNS.index, ("district_id", "lat", "lon"))

Row = tuple[int, list[str]]


def with_districts(
    rows: Iterable[Row], districts: Mapping[str, District], mistakes: Mistakes
) -> Iterator[Row]:
    """A row that cannot be placed goes to `mistakes` instead."""
    rows, index = iter(rows), None
    while batch := list(itertools.islice(rows, BATCH_ROWS)):
        positions = {}
        for at, (row, cells) in enumerate(batch):
            if not cells[_DISTRICT]:
                try:
                    positions[at] = parse_position(cells[_LAT], cells[_LON])[::-1]
                except InputError as error:
                    mistakes.add(row, error)
        if positions:
            index = index or _BoundaryIndex(districts)
            for at, found in zip(positions, index.locate(np.array(list(positions.values()))), strict=True):
                row, cells = batch[at]
                if isinstance(found, InputError):
                    mistakes.add(row, found)
                else:
                    cells[_DISTRICT] = found
        yield from (each for each in batch if each[1][_DISTRICT])


def locator(districts: Mapping[str, District]) -> Callable[[Floats], list[str]]:
    """Gives the district of each longitude and latitude. It raises `InputError` if any has none."""
    index = cache(lambda: _BoundaryIndex(districts))

    def locate(lon_lat: Floats) -> list[str]:
        if not districts:
            raise InputError("district_id is empty")
        moved = np.diff(lon_lat, axis=0, prepend=np.nan).any(axis=1)  # A device's rows follow one another.
        found = [each for each in index().locate(lon_lat[moved]) if isinstance(each, str)]
        if len(found) < moved.sum():
            raise InputError("not every position has one district")
        return list(map(found.__getitem__, (moved.cumsum() - 1).tolist()))

    return locate


def locate_one(districts: Mapping[str, District]) -> Callable[[float, float], str]:
    """Gives the district of a latitude and longitude. Its `InputError` says why there is none."""
    index = cache(lambda: _BoundaryIndex(districts))

    def locate(lat: float, lon: float) -> str:
        if isinstance(found := next(index().locate(np.array([[lon, lat]]))), InputError):
            raise found
        return found

    return locate


class _BoundaryIndex:
    """The boundaries on a plane in metres, in order of id, so that a file's order decides nothing."""

    def __init__(self, districts: Mapping[str, District]) -> None:
        self._ids = sorted(name for name, district in districts.items() if district.polygons)
        self._origin = districts[self._ids[0]].polygons[0][0][0]
        self._shapes = np.array([self._shape(districts[name]) for name in self._ids])
        self._tree = shapely.STRtree(self._shapes)

    def locate(self, lon_lat: Floats) -> Iterator[str | InputError]:
        points = shapely.points(self._on_plane(lon_lat))
        shapes, held = shapely.STRtree(points).query(self._shapes, predicate="intersects")
        holder = np.zeros(len(points), int)
        holder[held] = shapes
        counts = np.bincount(held, minlength=len(points))
        for point, count, shape in zip(points, counts.tolist(), holder.tolist(), strict=True):
            yield self._ids[shape] if count == 1 else self._deepest(point) if count else self._nearest(point)

    def _nearest(self, point: shapely.Point) -> str | InputError:
        """Boundaries are often simplified, or stop at the kerb or the shore."""
        shapes, distances_m = self._tree.query_nearest(point, return_distance=True)
        name: str = self._ids[shapes.min()]
        if distances_m[0] <= ACROSS_M_MAX:
            return name
        return InputError(
            f"it is in no district's boundary, and {distances_m[0]:,.0f} m from that of {name!r}; "
            "check its position, or give it a district_id"
        )

    def _deepest(self, point: shapely.Point) -> str | InputError:
        """Neighbours may share an edge or a sliver, but no more."""
        shapes = np.sort(self._tree.query(point, predicate="intersects"))
        depths_m = shapely.distance(point, shapely.boundary(self._shapes[shapes]))
        if len(deep := shapes[depths_m > ACROSS_M_MAX]) > 1:
            first, second = (self._ids[shape] for shape in deep[:2])
            return InputError(
                f"the boundaries of {first!r} and {second!r} both hold it; "
                "remove their overlap, or give it a district_id"
            )
        return self._ids[int(shapes[depths_m.argmax()])]

    def _shape(self, district: District) -> shapely.Geometry:
        parts = [shapely.Polygon(rings[0], rings[1:]) for rings in district.polygons]
        flat = shapely.transform(parts, self._on_plane)
        return shapely.union_all(shapely.make_valid(flat, method="structure", keep_collapsed=False))

    def _on_plane(self, lon_lat: Floats) -> Floats:
        lon, lat = self._origin
        east = (unwrapped(lon_lat[:, 0], lon) - lon) * np.cos(np.radians(lat))
        return np.asarray(np.column_stack([east, lon_lat[:, 1] - lat]) * M_A_DEGREE)
