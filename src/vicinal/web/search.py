"""Finds what a reader typed among the districts, gateways, sensors, places and labels."""

import re
import unicodedata
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.layout import Layout
from vicinal.site.plan import Configuration

SCOPES = ("district", "gateway", "sensor")
MATCHES_MAX = 12
_ACCENTS = re.compile("[\u0300-\u036f]")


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


class Match(msgspec.Struct):
    scope: str
    id: str
    text: str
    """The name or label that matched."""


def matches(layouts: Sequence[Layout], shown: Configuration, text: str) -> list[Match]:
    """The first whose name or label has each word of the text, in any case and with or without accents."""
    words = _plain(text).split()

    def fits(name: str) -> bool:
        plain = _plain(name)
        return all(word in plain for word in words)

    def found() -> Iterator[Match]:
        districts = sorted({name for layout in layouts for name in layout.city.district_ids})
        names = {key: each.name or key for key, each in shown.districts.items()}
        yield from (Match("district", key, name) for key in districts if fits(name := names.get(key, key)))
        yield from (Match("place", name, name) for name in shown.places.ids if fits(name))
        seen = set[str]()
        for district in filter(lambda name: fits(shown.labels.text_of(name)), districts):
            for (sensor, _), labels in shown.labels.of_sensors(district).items():
                yield from (
                    Match("sensor", sensor, each)
                    for each in labels.values()
                    if each not in seen and fits(each)
                )
                seen.update(labels.values())

    return list(islice(found(), MATCHES_MAX)) if words else []


def _plain(text: str) -> str:
    return (
        text.lower() if text.isascii() else _ACCENTS.sub("", unicodedata.normalize("NFKD", text).casefold())
    )
