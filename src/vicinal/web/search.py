"""Finds what a reader typed among the districts, gateways and sensors."""

import unicodedata
from collections.abc import Callable, Mapping, Sequence

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.layout import Layout

SCOPES = ("district", "gateway", "sensor")


class Found(msgspec.Struct):
    scope: str
    id: str
    kinds: list[str]
    at: tuple[float, float]
    """The mean latitude and longitude of its sensors. Of a sensor's id, those of one kind."""


def find(
    layouts: Sequence[Layout], names: Mapping[str, str], text: str, scope: str | None, kind: str | None
) -> Found | None:
    """Finds an exact id or, without a `scope`, an id or district's name in any case and with stray spaces."""
    spellings: list[Callable[[str], str]] = [str] if scope else [str, _folded]
    for spelling in spellings:
        named = [district for district, name in names.items() if spelling(name) == spelling(text)]
        for wanted in map(spelling, [text] if scope else [text, *named]):
            for each in [scope] if scope else SCOPES:
                ids = (name for layout in layouts for name in getattr(layout.city, f"{each}_ids"))
                for name in dict.fromkeys(name for name in ids if spelling(name) == wanted):
                    if found := _located(layouts, each, name, kind):
                        return found
    return None


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKC", text).strip().casefold()


def _located(layouts: Sequence[Layout], scope: str, name: str, kind: str | None) -> Found | None:
    """An id may have sensors of several kinds, far apart. It is where that of `kind` is, or its first."""
    places: dict[str, list[tuple[float, float]]] = {}
    for layout in layouts:
        city, sensors = layout.city, _sensors_of(layout, scope, name)
        for sensor in sensors[np.argsort(city.kind[sensors], kind="stable")].tolist():
            own = places.setdefault(layout.kinds[city.kind[sensor]].name, [])
            own.append((city.lat[sensor], city.lon[sensor]))
    if not places:
        return None
    kinds = list(places)
    chosen = kinds if scope != "sensor" else [kind if kind in places else kinds[0]]
    lat, lon = np.mean([place for each in chosen for place in places[each]], axis=0).tolist()
    return Found(scope, name, kinds, (lat, lon))


def _sensors_of(layout: Layout, scope: str, name: str) -> Ints:
    city = layout.city
    if name not in (ids := getattr(city, f"{scope}_ids")):
        return np.zeros(0, np.intp)
    sensors: Ints = (
        np.array(city.places(name))
        if scope == "sensor"
        else np.flatnonzero(getattr(city, scope) == ids.index(name))
    )
    return np.asarray(sensors[sensors < layout.owned])
