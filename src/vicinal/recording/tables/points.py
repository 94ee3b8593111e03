"""A GeoJSON file of points, as the rows of a table."""

from pathlib import Path
from typing import Any, Literal

import msgspec

from vicinal.core.errors import InputError
from vicinal.recording.tables.table import Mistakes, text_lines

_WGS_84 = ("CRS84", "4326")


class _Geometry(msgspec.Struct):
    type: str
    coordinates: list[Any] = []


class _Feature(msgspec.Struct):
    geometry: _Geometry | None = None
    properties: dict[str, Any] | None = None


class _Crs(msgspec.Struct):
    properties: dict[str, str] = {}


class _Collection(msgspec.Struct):
    type: Literal["FeatureCollection"]
    features: list[_Feature]
    crs: _Crs | None = None


def is_geojson(path: Path) -> bool:
    return path.name.lower().removesuffix(".gz").endswith((".geojson", ".json"))


def read_points(path: Path, encoding: str, mistakes: Mistakes) -> list[tuple[int, dict[str, str]]]:
    """Each feature's number, from 1, and its properties as text, with its point as `lat` and `lon`."""
    with text_lines(path, encoding) as lines:
        text = "".join(lines)
    try:
        collection = msgspec.json.decode(text, type=_Collection)
    except msgspec.DecodeError as error:
        raise InputError(f"{path} is not a GeoJSON FeatureCollection: {error}") from None
    system = collection.crs.properties.get("name", "") if collection.crs else ""
    if system and not system.endswith(_WGS_84):
        raise InputError(f"{path} is in {system}; export it in WGS 84 (EPSG:4326)")
    rows = []
    for number, feature in enumerate(collection.features, 1):
        match feature.geometry:
            case _Geometry("Point", [lon, lat, *_]) | _Geometry("MultiPoint", [[lon, lat, *_]]):
                cells = (feature.properties or {}) | {"lat": lat, "lon": lon}
                rows.append((number, {name: _text(value) for name, value in cells.items()}))
            case _:
                mistakes.add(number, "its geometry must be one point")
    return rows


def _text(value: object) -> str:
    """A property as text. Some tools write a whole number as 7.0."""
    if isinstance(value, list):
        return "; ".join(map(_text, value))
    whole = isinstance(value, float) and value.is_integer()
    return "" if value is None else f"{value:.0f}" if whole else str(value).strip()
