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
    """The mean latitude and longitude of its sensors."""


def find(layouts: Sequence[Layout], names: Mapping[str, str], text: str, scope: str | None) -> Found | None:
    """Finds an exact id or, without a `scope`, an id or district's name in any case and with stray spaces."""
    spellings: list[Callable[[str], str]] = [str] if scope else [str, _folded]
    for spelling in spellings:
        named = [district for district, name in names.items() if spelling(name) == spelling(text)]
        for wanted in map(spelling, [text] if scope else [text, *named]):
            for each in [scope] if scope else SCOPES:
                for layout in layouts:
                    if found := _in_cell(layout, each, wanted, spelling):
                        return found
    return None


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKC", text).strip().casefold()


def _in_cell(layout: Layout, scope: str, wanted: str, spelling: Callable[[str], str]) -> Found | None:
    city = layout.city
    ids: list[str] = getattr(city, f"{scope}_ids")
    place = next((place for place, name in enumerate(ids) if spelling(name) == wanted), None)
    if place is None:
        return None
    sensors: Ints = (
        np.array(city.places(ids[place]))
        if scope == "sensor"
        else np.flatnonzero(getattr(city, scope) == place)
    )
    if not len(sensors := sensors[sensors < layout.owned]):
        return None
    kinds = [layout.kinds[code].name for code in np.unique(city.kind[sensors]).tolist()]
    return Found(scope, ids[place], kinds, (float(city.lat[sensors].mean()), float(city.lon[sensors].mean())))
