"""Tests a key and its value, from a message or a file, for any sign of another unit or time zone.

A sign is weaker than a statement: it need not say whose unit it is, or which. A value beside one is not
published until a setting says what the value means. This module adds no words to the parsers' own.
"""

import math
import re
from collections.abc import Callable
from configparser import ConfigParser
from contextlib import suppress
from functools import lru_cache, partial

from vicinal.core.hints import headings
from vicinal.core.hints.stated_zone import names_other_zone, speaks_of_zones, zone_in
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.quantities.units import SAME, conversion_of, fits, is_by_volume, is_unit, may_change_unit

TEXT_CHARACTERS_MAX = 200
SYSTEMS = {"imperial": "°F", "customary": "°F", "metric": "°C"}
"""Each system of units, with its unit of temperature."""
_WEEWX_SYSTEMS: dict[float, str] = {1: "imperial", 16: "metric", 17: "metric"}
TELLING_NUMBERS = frozenset({0, 1, *_WEEWX_SYSTEMS})
"""`is_sign` treats all other numbers alike."""
_OPAQUE = re.compile(r"(?=.*\d)[\da-fA-F:.+/ TZz-]{7,}|(?=.*=|.{8})(?=.*[\d=])([A-Za-z\d+/=]{4})+")
"""A time, an address or Base64, whose letters spell a unit only by chance."""
US_CUSTOMARY = re.compile(r"(?i:=(imperial|english|(us[ _-]?)?customary))$|(?i:units|system)=(us|U\.?S\.?)$")
"""In `key=text`. As one value's unit, `us` is a time."""
_OF_METHOD = re.compile(r"system|measure|weight|scale$")
_METER_SPEED = re.compile(r"f(ast)?|s(low)?|i(mpulse)?|peak|[\d.,]+ ?m?s?", re.IGNORECASE)
_LOOSE_F = re.compile(r"((?<![\w.:-])(\d+[.,]\d+ ?|\d+ |\d\d+)|\bin |&#\w+;|[˚\ufffd])F(?![\w-])")
_PAIR = re.compile(r"""(\w+)["']?\s*[=:]\s*["']?([^\s"',;&}]+)""")
_FACTOR = re.compile(r"0[.,]0*1[cf]?|[x×*/]10+", re.IGNORECASE)
_SHORT_STATES = {"y": True, "t": True, "enabled": True, "n": False, "f": False, "disabled": False}
_AFTER_NUMBER = re.compile(r"-?(?:[\d.,]+ |\d*[.,]\d+)(\D.*)")


def is_sign(key: str, value: object, kind: KindSpec | None, is_high: bool = True) -> bool:
    """Whether this pair hints that a value of `kind` is not in the kind's own unit.

    With no kind: whether it hints that a time without a zone is not in UTC. For a title, a remark or a cell
    with no heading, give an empty key. For a heading alone, give no value. A hint of kelvins counts only for
    a number that `is_high`, above its kind's range, since any other would then be below that range.
    """
    if kind is None:
        return _is_zone_sign(key, value)
    if system := coded_system(key, value):
        return _changes(kind, system)
    if is_code(key, value):
        subject = " ".join(headings.unit_subject(key) or ())
        return not (headings.is_other_quantity(kind.name, subject) or headings.is_identifier(subject))
    if _is_other_quantitys(kind, key, value):
        return False
    if is_scaling(key, value, kind):
        return True
    changes = partial(_changes, kind, is_high=is_high)
    if (is_on := _switch(key, value)) is not None:
        named = [unit for unit in _units_of_switch(key) if unit and fits(kind, SYSTEMS.get(unit, unit))]
        if is_on:
            named_last = _sure_units(headings.words_of(key)[-1:])
            return any(map(changes, named)) or any(_is_rival(kind, unit) for unit in named_last)
        return not all(_changes(kind, unit) for unit in named)
    if any(map(changes, units_in_key(key))):
        return True
    return isinstance(value, str) and _is_text_sign(key, value, kind, changes)


def is_scaling(key: str, value: object, kind: KindSpec) -> bool:
    """Whether it is a number under `scale` or `temp_scale`, which may be a factor or a unit's code."""
    plain = "_".join(headings.words_of(key))
    if not plain.endswith("scale") or isinstance(value, bool) or not _is_figure(value):
        return False
    if plain.removeprefix("unit_") == "scale":
        return float(str(value)) not in (0, 1)
    return headings.stands_for(kind.name, key)


def _is_figure(value: object) -> bool:
    with suppress(ValueError):
        return math.isfinite(float(str(value)))
    return False


def _is_text_sign(key: str, value: str, kind: KindSpec, changes: Callable[[str], bool]) -> bool:
    plain, units = "_".join(headings.words_of(key)), units_in_value(value)
    if is_method(key) or headings.unit_subject(key) is not None:
        if "weight" in plain:  # A meter's time weighting, such as F for fast, leaves the unit as it is.
            is_speed = "time" in plain and _METER_SPEED.fullmatch(value.strip())
            return fits(kind, "dB") and may_change_unit(value) and not is_speed
        if US_CUSTOMARY.search(f"units={value.strip()}") and changes("imperial") and not units_in_key(key):
            return True
    if headings.is_key_heading(plain) or headings.is_identifier(plain):  # Imperial is a county, and F a site.
        sure = [*headings.units_in_text(value), *(units if headings.stands_for(kind.name, value) else ())]
        units = tuple(unit for unit in units if unit in sure)
    is_about = len(units) == 1 and headings.stands_for(kind.name, value)
    return any(changes(unit) or ((is_about or unit == value) and _is_rival(kind, unit)) for unit in units)


def is_own_name_sign(name: str, kind: KindSpec) -> bool:
    """For the name of a value's own field or column, in which a letter or a factor is enough."""
    has_letter = re.search(r"(?<![^\W_])[fF](?![^\W_])|(?<=[a-z])T?F(?![^\W_])", name)
    return has_factor(name) or (bool(has_letter) and fits(kind, "°F") and not headings.is_lettered(name))


def has_factor(name: str) -> bool:
    """As `temp_x10` and `Temp 0.1C` do."""
    return any(map(is_factor, re.findall(r"[×*/]\d+(?![\w ])|(?<![\d.])0[.,]\d+[CF]|[^\W_]+", name)))


def is_factor(word: str) -> bool:
    """As 0.1, x10 and tenths are."""
    return bool(_FACTOR.fullmatch(word)) or (word.lower().endswith("ths") and may_change_unit(word))


def gist_of(text: str) -> str:
    """A text that is short enough to keep, and has the same signs."""
    if len(text) <= TEXT_CHARACTERS_MAX:
        return text
    if _OPAQUE.fullmatch(start := text[:TEXT_CHARACTERS_MAX]):
        return start
    late = _units_in_prose(text[TEXT_CHARACTERS_MAX // 2 : 20 * TEXT_CHARACTERS_MAX])
    return " ".join([*dict.fromkeys(late), start])[:TEXT_CHARACTERS_MAX]


def may_be_sign(key: str, value: object) -> bool:
    """A quick test for any kind, which passes all that `is_sign` does for this key or an end of it."""
    if isinstance(value, bool) or (isinstance(value, str) and units_in_value(value)):
        return True
    return bool(units_in_key(key)) or is_telling(key) or is_method(key)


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
        return _is_figure(value) or _state_of(value) is not None
    return True


@lru_cache(maxsize=1024)
def is_telling(key: str) -> bool:
    """Whether `is_sign` may answer differently for two numbers, or two switches, under this key."""
    return headings.unit_subject(key) is not None or _is_only_a_unit(key)


@lru_cache(maxsize=1024)
def is_method(key: str) -> bool:
    """Whether its value may be a system of units, a factor, or the weighting of a sound level."""
    return bool(_OF_METHOD.search("".join(headings.words_of(key))))


@lru_cache(maxsize=1024)
def units_in_key(key: str) -> tuple[str, ...]:
    return *_sure_units(headings.words_of(key)), *headings.letters_in_name(key)


def _sure_units(words: list[str]) -> list[str]:
    return [*headings.units_in_text("_".join(words)), *(word for word in words if word in SYSTEMS)]


def _units_in_prose(text: str) -> list[str]:
    """A letter needs a word such as `temp`, since `TF-02` is a model."""
    letters = headings.letters_in_name(text) if headings.stands_for("temperature", text) else []
    return [*headings.units_in_text(text), *_sure_units(headings.words_of(text)), *letters]


@lru_cache(maxsize=4096)
def units_in_value(text: str) -> tuple[str, ...]:
    """The units that a text has, of whichever kind. Under a key that is not telling, no other text counts."""
    if _OPAQUE.fullmatch(text := text[:TEXT_CHARACTERS_MAX]):
        return ()
    whole = after[1] if (after := _AFTER_NUMBER.fullmatch(text)) else text
    found = [whole] if is_unit(whole) or headings.is_any_unit(whole) else []
    if len(parts := [part for part in re.split(r"[,;|]", text) if is_unit(part)]) > 1:
        found += parts
    for key, stated in _PAIR.findall(text):
        if headings.unit_subject(key) is not None:
            found.append("imperial" if US_CUSTOMARY.search(f"{key}={stated}") else stated)
    if _LOOSE_F.search(text):
        found.append("F")
    return (*dict.fromkeys([*found, *_units_in_prose(text)]),)


def _changes(kind: KindSpec, unit: str, is_high: bool = True) -> bool:
    if SYSTEMS.get(unit) == "°F" and (fits(kind, "Pa") or not is_unit(kind.unit)):
        return True  # A site's own kind may be a pressure, a speed or a depth.
    unit = SYSTEMS.get(unit, unit)
    if not fits(kind, unit):
        return False
    is_kelvin = (
        kind.unit == "°C" and fits(kind, "K") and conversion_of(kind, unit) == conversion_of(kind, "K")
    )
    return is_high if is_kelvin else conversion_of(kind, unit) != SAME


def _is_rival(kind: KindSpec, unit: str) -> bool:
    """Whether values of this kind also come in this unit, which nothing converts, as dust does in an AQI."""
    if fits(kind, unit) or unit in SYSTEMS:
        return False
    if unit.lower().startswith("db"):
        return fits(kind, "dB")
    return fits(kind, "µg/m³") and (is_by_volume(unit) or not is_unit(unit))


def _is_other_quantitys(kind: KindSpec, key: str, value: object) -> bool:
    """CO₂ comes in ppm whatever the other gases do. But a sender has one scale for all its temperatures."""
    if fits(kind, "°F") or headings.stands_for(kind.name, key):
        return False
    is_moisture = "humidity" in headings.words_of(key) and fits(kind, "µg/m³")  # It comes in g/m³, not mg.
    return (is_moisture and not re.search(r"(?i)(?<![a-z])mg", f"{key} {value}")) or headings.is_unshipped(
        key
    )


@lru_cache(maxsize=1024)
def _is_only_a_unit(key: str) -> bool:
    """As `is_celsius` and `metric` are, and `temp_c` and `metric_count` are not."""
    words = headings.words_of(key)
    if _letter_of_switch(key):
        return True
    if not (words and units_in_key(words[-1])):
        return False
    return not (headings.is_quantity(key) or headings.letters_in_name(key))


def _letter_of_switch(key: str) -> str:
    found = re.fullmatch(r"(?:is|in|use)(?:[_-]([cfCF])|([CF]))", key)
    return found[1] or found[2] if found else ""


def _units_of_switch(key: str) -> tuple[str, ...]:
    """A lone small letter, as in `"f": true`, is a short name for anything."""
    letters = headings.letters_in_name(key) if headings.stands_for("temperature", key) else []
    whole = [] if len(key) == 1 and key.islower() else [key]
    return *_sure_units(headings.words_of(key)), *letters, _letter_of_switch(key), *whole


def _state_of(text: str) -> bool | None:
    return ConfigParser.BOOLEAN_STATES.get(text.strip().lower())


def _switch(key: str, value: object) -> bool | None:
    """Whether the unit that the key names is on. None if the value is no switch."""
    if isinstance(value, bool):
        return value
    if not _is_only_a_unit(key):
        return None
    if isinstance(value, str):
        return _SHORT_STATES.get(value.strip().lower(), _state_of(value))
    return bool(value) if value in (0, 1) else None


def _is_zone_sign(key: str, value: object) -> bool:
    text = "" if value is None else str(value)[:TEXT_CHARACTERS_MAX].strip()
    if speaks_of_zones(key):
        is_utc = re.fullmatch(r"[-+0:.]*|z|etc/(utc|gmt)", text, re.IGNORECASE) or (
            zone_in(text) and not names_other_zone(text)
        )
        return not is_utc
    return names_other_zone(key) or names_other_zone(text)
