"""Tests a key and its value, from a message or a file, for any sign of another unit or time zone.

A sign is weaker than a statement: it need not say whose unit it is, or which. A value beside one is not
published until a setting says what the value means. This module adds no words to the parsers' own.
"""

import math
import re
from configparser import ConfigParser
from contextlib import suppress
from functools import lru_cache

from vicinal.core import headings
from vicinal.core.kinds import KindSpec
from vicinal.core.stated_zone import names_other_zone, speaks_of_zones, zone_in
from vicinal.core.units import SAME, conversion_of, fits, is_by_volume, is_unit

TEXT_CHARACTERS_MAX = 200
SYSTEMS = {"imperial": "°F", "customary": "°F", "metric": "°C"}
"""Each system of units, with its unit of temperature."""
_WEEWX_SYSTEMS: dict[float, str] = {1: "imperial", 16: "metric", 17: "metric"}
TELLING_NUMBERS = frozenset({0, 1, *_WEEWX_SYSTEMS})
"""`is_sign` treats all other numbers alike."""
_OPAQUE = re.compile(r"(?=.*\d)[\da-fA-F:.+/ TZz-]{7,}|(?=.*=|.{8})(?=.*[\d=])([A-Za-z\d+/=]{4})+")
"""A time, an address or Base64, whose letters spell a unit only by chance."""
_AFTER_NUMBER = re.compile(r"-?(?:[\d.,]+ |\d*[.,]\d+)(\D.*)")


def is_sign(key: str, value: object, kind: KindSpec | None) -> bool:
    """Whether this pair hints that a value of `kind` is not in the kind's own unit.

    With no kind: whether it hints that a time without a zone is not in UTC. For a title, a remark or a cell
    with no heading, give an empty key. For a heading alone, give no value.
    """
    if kind is None:
        return _is_zone_sign(key, value)
    if system := coded_system(key, value):
        return _changes(kind, system)
    if is_code(key, value):
        return not headings.is_other_quantity(kind.name, " ".join(headings.unit_subject(key) or ()))
    if _is_other_quantitys(kind, key):
        return False
    if (is_on := _switch(key, value)) is not None:
        named = [unit for unit in (*units_in_key(key), key) if fits(kind, SYSTEMS.get(unit, unit))]
        return any(_changes(kind, unit) == is_on for unit in named)
    if any(_changes(kind, unit) for unit in units_in_key(key)):
        return True
    if not isinstance(value, str):
        return False
    units = units_in_value(value)
    if headings.is_key_heading("_".join(headings.words_of(key))):  # Imperial is a county, and F a site.
        units = tuple(unit for unit in units if unit in headings.units_in_text(value))
    return any(_changes(kind, unit) or (unit == value and _is_rival(kind, unit)) for unit in units)


def may_be_sign(key: str, value: object) -> bool:
    """A quick test for any kind, which passes all that `is_sign` does for this key or an end of it."""
    if isinstance(value, bool) or (isinstance(value, str) and units_in_value(value)):
        return True
    return bool(units_in_key(key)) or is_telling(key)


def coded_system(key: str, value: object) -> str | None:
    """The system of units that WeeWX's `usUnits` gives by its number."""
    if key.lower().replace("_", "") == "usunits" and isinstance(value, int | float | str):
        with suppress(ValueError, OverflowError):
            return _WEEWX_SYSTEMS.get(float(value))
    return None


def is_code(key: str, value: object) -> bool:
    """Whether a key that speaks of units has a number or a switch, which only its maker can explain."""
    if value is None or headings.unit_subject(key) is None:
        return False
    if isinstance(value, str):
        with suppress(ValueError):
            return math.isfinite(float(value))
        return _state_of(value) is not None
    return True


@lru_cache(maxsize=1024)
def is_telling(key: str) -> bool:
    """Whether `is_sign` may answer differently for two numbers, or two switches, under this key."""
    return headings.unit_subject(key) is not None or _is_only_a_unit(key)


@lru_cache(maxsize=1024)
def units_in_key(key: str) -> tuple[str, ...]:
    words = headings.words_of(key)
    systems = [word for word in words if word in SYSTEMS]
    return *headings.units_in_text("_".join(words)), *headings.letters_in_name(key), *systems


@lru_cache(maxsize=4096)
def units_in_value(text: str) -> tuple[str, ...]:
    """The units that a text has, of whichever kind. Under a key that is not telling, no other text counts."""
    if _OPAQUE.fullmatch(text := text[:TEXT_CHARACTERS_MAX]):
        return ()
    whole = after[1] if (after := _AFTER_NUMBER.fullmatch(text)) else text
    found = [whole] if is_unit(whole) or headings.is_any_unit(whole) else []
    return *found, *headings.units_in_text(text), *units_in_key.__wrapped__(text)


def _changes(kind: KindSpec, unit: str) -> bool:
    if SYSTEMS.get(unit) == "°F" and (fits(kind, "Pa") or not is_unit(kind.unit)):
        return True  # A site's own kind may be a pressure, a speed or a depth.
    unit = SYSTEMS.get(unit, unit)
    return fits(kind, unit) and conversion_of(kind, unit) != SAME


def _is_rival(kind: KindSpec, unit: str) -> bool:
    """Whether values of this kind also come in this unit, which nothing converts, as dust does in an AQI."""
    if fits(kind, unit) or unit in SYSTEMS:
        return False
    if unit.lower().startswith("db"):
        return fits(kind, "dB")
    return fits(kind, "µg/m³") and (is_by_volume(unit) or not is_unit(unit))


def _is_other_quantitys(kind: KindSpec, key: str) -> bool:
    """CO₂ comes in ppm whatever the other gases do. But a sender has one scale for all its temperatures."""
    return not fits(kind, "°F") and headings.is_unshipped(key) and not headings.stands_for(kind.name, key)


@lru_cache(maxsize=1024)
def _is_only_a_unit(key: str) -> bool:
    """As `is_celsius` and `metric` are, and `temp_c` and `metric_count` are not."""
    words = headings.words_of(key)
    if not (words and units_in_key(words[-1])):
        return False
    return not (headings.is_quantity(key) or headings.letters_in_name(key))


def _state_of(text: str) -> bool | None:
    return ConfigParser.BOOLEAN_STATES.get(text.strip().lower())


def _switch(key: str, value: object) -> bool | None:
    """Whether the unit that the key names is on. None if the value is no switch."""
    if isinstance(value, bool):
        return value
    if not _is_only_a_unit(key):
        return None
    if isinstance(value, str):
        return _state_of(value)
    return bool(value) if value in (0, 1) else None


def _is_zone_sign(key: str, value: object) -> bool:
    text = "" if value is None else str(value)[:TEXT_CHARACTERS_MAX].strip()
    if speaks_of_zones(key):
        is_utc = re.fullmatch(r"[-+0:.]*|z|etc/(utc|gmt)", text, re.IGNORECASE) or (
            zone_in(text) and not names_other_zone(text)
        )
        return not is_utc
    return names_other_zone(key) or names_other_zone(text)
