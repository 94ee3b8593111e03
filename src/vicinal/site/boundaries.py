"""Reads districts' names and boundaries from GeoJSON."""

import unicodedata
from collections.abc import Collection
from itertools import permutations
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError
from vicinal.core.geometry.rings import ACROSS_M_MAX, distance_m
from vicinal.core.sensors.city import City
from vicinal.core.settings.configuration import District, Ring
from vicinal.recording.tables.table import NOT_TEXT, text_lines

ID_PROPERTIES = ("district_id", "district", "id")
NAME_PROPERTIES = ("district_name", "name")
DECIMALS = 6
"""About 10 cm."""
OUTSIDE_M_MAX = 500.0
"""A district's sensors may stand beyond its boundary, but at least one must be this near."""
SAMPLE = 15


class _Geometry(msgspec.Struct):
    type: str
    coordinates: Any = None


class _Feature(msgspec.Struct):
    geometry: _Geometry | None = None
    properties: dict[str, Any] | None = None
    id: str | float | None = None


class _Collection(msgspec.Struct):
    features: list[_Feature]


def read_districts(
    path: Path, id_property: str | None = None, name_property: str | None = None
) -> dict[str, District]:
    """Reads the districts, by id. Features with the same id are parts of one district."""
    if what := NOT_TEXT.get(path.suffix.lower()):
        raise InputError(f"{path} is {what}")
    try:
        with text_lines(path, "utf-8") as lines:
            features = msgspec.json.decode("".join(lines).lstrip("\ufeff"), type=_Collection).features
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a GeoJSON FeatureCollection in UTF-8: {error}") from None
    districts: dict[str, District] = {}
    for place, feature in enumerate(features, 1):
        properties = {"id": feature.id} | {k.lower(): v for k, v in (feature.properties or {}).items()}
        try:
            id_ = _text(properties, [id_property] if id_property else ID_PROPERTIES)
            name = _text(properties, [name_property] if name_property else NAME_PROPERTIES)
            if not id_ or (name_property and name_property.lower() not in properties):
                option = "--district-name-property" if id_ else "--district-id-property"
                raise InputError(
                    f"name one of its properties with {option}: {', '.join(feature.properties or ())}"
                )
            earlier = districts.get(id_, District(name or id_))
            districts[id_] = District(earlier.name, earlier.polygons + _polygons(feature.geometry))
        except (InputError, msgspec.ValidationError) as error:
            raise InputError(f"{path}, feature {place}: {error}") from None
    return districts


def check_boundaries(districts: dict[str, District], city: City) -> None:
    """Refuses a boundary that is not where its district's sensors are: alerts would name the wrong area."""
    outer = {name: [np.array(polygon[0]) for polygon in own.polygons] for name, own in districts.items()}
    samples = {}
    order = np.argsort(city.district, kind="stable")
    members = np.split(order, np.cumsum(np.bincount(city.district))[:-1])
    for name, sensors in zip(city.district_ids, members, strict=True):
        if not (rings := outer.get(name)):
            continue
        points = list(zip(city.lon[sensors].tolist(), city.lat[sensors].tolist(), strict=True))
        if any(distance_m(rings, *point) <= OUTSIDE_M_MAX for point in points[:: len(points) // 500 + 1]):
            samples[name] = points[:: len(points) // SAMPLE + 1]
            continue
        cause = "check its id, and that it is in WGS 84 (EPSG:4326)"
        if distance_m(rings, *points[0][::-1]) < distance_m(rings, *points[0]) / 10:
            cause = "it seems to have latitude first, and GeoJSON has longitude first"
        raise InputError(
            f"the boundary of district {name!r} holds none of its sensors, and is "
            f"{distance_m(rings, *points[0]) / 1000:,.1f} km from {city.sensor_ids[sensors[0]]!r}; {cause}"
        )
    _refuse_mix_up(outer, samples)


def _refuse_mix_up(outer: dict[str, list[Floats]], samples: dict[str, list[tuple[float, float]]]) -> None:
    """Neighbours' boundaries under each other's ids are near too. `samples` are each district's sensors."""

    def holds_most(name: str, points: list[tuple[float, float]]) -> bool:
        near = sum(distance_m(outer[name], *point) <= ACROSS_M_MAX for point in points)
        return 2 * near > len(points)

    astray = [name for name, points in samples.items() if not holds_most(name, points)]
    for name, other in permutations(astray, 2):
        if holds_most(other, samples[name]):
            raise InputError(
                f"the boundary of district {other!r} holds most sensors of {name!r}, and not most of its "
                "own; check the ids of both files"
            )


def _text(properties: dict[str, Any], names: Collection[str]) -> str:
    """The first of these properties that is set, as text. GIS tools write the id 7 as 7, 7.0 or "7"."""
    value = next((properties[n.lower()] for n in names if properties.get(n.lower()) is not None), "")
    text = str(int(value) if isinstance(value, float) and value.is_integer() else value).strip()
    return unicodedata.normalize("NFC", text)


def _polygons(geometry: _Geometry | None) -> list[list[Ring]]:
    if geometry is None:
        return []
    if geometry.type not in ("Polygon", "MultiPolygon"):
        raise InputError(f"a boundary is a Polygon or a MultiPolygon, not a {geometry.type}")
    parts = [geometry.coordinates] if geometry.type == "Polygon" else geometry.coordinates
    return [
        list(map(_ring, rings)) for rings in msgspec.convert(parts, list[list[list[list[float]]]]) if rings
    ]


def _ring(points: list[list[float]]) -> Ring:
    for point in points:
        if len(point) < 2 or not (abs(point[0]) <= 180 and abs(point[1]) <= 90):
            raise InputError(f"{point} is not a longitude and a latitude; export it in WGS 84 (EPSG:4326)")
    ring = [(round(lon, DECIMALS), round(lat, DECIMALS)) for lon, lat, *_ in points]
    if len(set(ring)) < 3:
        raise InputError("a ring needs at least three corners")
    return ring if ring[0] == ring[-1] else [*ring, ring[0]]
