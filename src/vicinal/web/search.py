"""Finds what a reader typed among the districts, gateways, sensors, places and labels."""

import re
import unicodedata
from collections.abc import Callable, Iterator, Mapping
from itertools import islice

import msgspec
import numpy as np

from vicinal.core.quantities.kinds import DERIVED_FROM, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.groups import pole_gateways
from vicinal.site.plan import Configuration
from vicinal.site.sensor_table import folded
from vicinal.site.sensors import Sensors

SCOPES = ("district", "gateway", "sensor")
MATCHES_MAX = 12
COMPARED_MAX = 20_000
"""The search stops at so many matches, so that one letter does not unpack a country's labels."""
_WORD = re.compile(r"[^\W_]+")
_APOSTROPHES = re.compile("['`\u00b4\u02bc\u2018\u2019]")
_ACCENTS = re.compile("[\u0300-\u036f]")


class Found(msgspec.Struct):
    scope: str
    id: str
    kinds: list[str]
    at: tuple[float, float]
    """The mean latitude and longitude of its sensors. Of a sensor's id, those of one kind."""


def find(
    sensors: Sensors, kinds: Kinds, names: Mapping[str, str], text: str, scope: str | None, kind: str | None
) -> Found | None:
    """Finds an exact id or, without a `scope`, an id or district's name in any case and with stray spaces."""
    spellings: list[Callable[[str], str]] = [str] if scope else [str, folded]
    for spelling in spellings:
        named = [district for district, name in names.items() if spelling(name) == spelling(text)]
        for typed in [text] if scope else [text, *named]:
            wanted = spelling(typed)
            for each in [scope] if scope else SCOPES:
                for name in getattr(sensors.like(typed) if each == "sensor" else sensors, f"{each}_ids"):
                    if spelling(name) == wanted:
                        return _located(_sensors_of(sensors, each, name), kinds, each, name, kind)
    return None


def _located(city: City, kinds: Kinds, scope: str, name: str, kind: str | None) -> Found:
    """An id may have sensors of several kinds, far apart. It is where that of `kind` is, or its first."""
    codes = {kinds[code].name: code for code in np.unique(city.kind).tolist()}
    chosen = (city.kind == codes.get(kind or "", min(codes.values()))) | (scope != "sensor")
    if scope == "district" and set(DERIVED_FROM) <= set(codes.values()):
        codes |= {spec.name: spec.code for spec in kinds.derived}
    return Found(scope, name, list(codes), (float(city.lat[chosen].mean()), float(city.lon[chosen].mean())))


def _sensors_of(sensors: Sensors, scope: str, name: str) -> City:
    if scope == "sensor":
        alike = sensors.like(name)
        return alike.take(np.array(alike.places(name)))
    return sensors.of_gateways([name]) if scope == "gateway" else sensors.of_district(name)


class Match(msgspec.Struct):
    scope: str
    id: str
    text: str
    """The name or label that matched."""
    code: int | None = None
    """That of the kind of the sensor which has the label."""


def matches(shown: Configuration, text: str, kind: int | None = None) -> list[Match]:
    """One more than can be listed, of those whose name or label has each word of the text.

    Case, accents and punctuation are forgiven. Whole words come first, then districts, then short names,
    and then sensors of the `kind`. If nothing matches, parts of sensors' ids do.
    """
    words = _WORD.findall(_plain(text)) or _plain(text).split()

    def fits(name: str) -> bool:
        plain = _plain(name)
        return all(word in plain for word in words)

    def distance(match: Match) -> tuple[int, bool, int, bool]:
        own = _WORD.findall(_plain(match.text))
        parts = sum(word not in own for word in words)
        return parts, match.scope != "district", len(own), match.code not in (None, kind)

    def found() -> Iterator[Match]:
        districts = shown.sensors.district_ids
        names = {key: each.name or key for key, each in shown.districts.items()}
        yield from (Match("district", key, name) for key in districts if fits(name := names.get(key, key)))
        yield from (Match("place", name, name) for name in shown.places.ids if fits(name))
        yield from (
            Match("gateway", name, name) for name in filter(fits, pole_gateways(shown.sensors.gateway_ids))
        )
        for district in filter(lambda name: fits(shown.labels.text_of(name)), districts):
            for (sensor, code), labels in shown.labels.of_sensors(district).items():
                yield from (Match("sensor", sensor, label, code) for label in labels.values() if fits(label))

    def found_by_id() -> Iterator[Match]:
        for district in shown.sensors.district_ids:
            ids = shown.sensors.of_district(district).sensor_ids
            yield from (Match("sensor", name, name, kind) for name in filter(fits, dict.fromkeys(ids)))

    best = dict[tuple[str, str], Match]()
    listed = list(islice(found(), COMPARED_MAX)) if words else []
    if words and not listed:  # Last of all, as it unpacks the whole list.
        listed = list(islice(found_by_id(), MATCHES_MAX + 1))
    for match in sorted(listed, key=distance):
        best.setdefault((match.scope, match.id), match)
    return list(islice(best.values(), MATCHES_MAX + 1))


def matches_then(now: Configuration, shown: Configuration, text: str, kind: int | None = None) -> list[Match]:
    """Those that `shown` has. Labels have no history, but only an earlier list has a retired sensor's."""

    def has(listed: Configuration, match: Match) -> bool:
        if match.scope == "place":
            return match.id in listed.places.ids
        sensors = listed.sensors.like(match.id) if match.scope == "sensor" else listed.sensors
        return match.id in getattr(sensors, f"{match.scope}_ids")

    present = [each for each in matches(now, text, kind) if has(shown, each)]
    retired = [each for each in matches(shown, text, kind) if not has(now, each)] if shown is not now else []
    return retired + present or matches(shown, text, kind)


def described(shown: Configuration, kinds: Kinds, match: Match) -> dict[str, object]:
    """A sensor also has its kind and its position, so that the page can give any kind's value there."""
    about: dict[str, object] = {"scope": match.scope, "id": match.id, "text": match.text}
    if match.scope != "sensor":
        return about
    wanted = next((spec.name for spec in kinds if spec.code == match.code), None)
    found = _located(_sensors_of(shown.sensors, "sensor", match.id), kinds, "sensor", match.id, wanted)
    return about | {"kind": wanted if wanted in found.kinds else found.kinds[0], "at": found.at}


def _plain(text: str) -> str:
    text = _APOSTROPHES.sub("", text)
    return (
        text.lower() if text.isascii() else _ACCENTS.sub("", unicodedata.normalize("NFKD", text).casefold())
    )
