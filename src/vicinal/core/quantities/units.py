"""Converts readings from the unit that a file or a message states to that of their kind, or refuses them."""

import re
import unicodedata
from functools import lru_cache
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import KindSpec

MOLAR_VOLUME_L = 24.055
"""Of air at 20 °C and 101.3 kPa, the conditions of European limit values."""
MOLAR_MASSES_G = {"no2": 46.0055, "ozone": 47.9982}
UNIT_CHARACTERS_MAX = 80


class Conversion(NamedTuple):
    scale: float = 1.0
    offset: float = 0.0


SAME = Conversion()


class _Unit(NamedTuple):
    """A value times `scale`, plus `offset`, is in the first unit of its dimension."""

    dimension: str
    scale: float = 1.0
    offset: float = 0.0


_MICROGRAMS = {"kg": 1e9, "g": 1e6, "mg": 1e3, "ug": 1.0, "ng": 1e-3}
_IN_A_CUBIC_METRE = {"m3": 1.0, "l": 1e3, "dm3": 1e3, "cm3": 1e6}
_SPELLINGS = {
    _Unit("temperature"): "c oc cel celsius centigrade",
    _Unit("temperature", 1 / 1.8, -32 / 1.8): "f fah fahrenheit",
    _Unit("temperature", 1.0, -273.15): "k kel kelvin",
    _Unit("volume"): "ppb ppbv parts/billion nmol/mol",
    _Unit("volume", 10.0): "pphm",
    _Unit("volume", 1e3): "ppm ppmv parts/million umol/mol",
    _Unit("level"): "db dba decibel decibels dbspl",
    _Unit("level", 10.0): "bspl",
    _Unit("share"): "% %rh rh rh% /100 %rf pct percent percentage percentrelativehumidity",
    _Unit("share", 100.0): "/",
    _Unit("pressure"): "pa",
    _Unit("pressure", 100.0): "hpa mbar",
    _Unit("pressure", 1e3): "kpa",
}
_UNITS = {spelling: unit for unit, spellings in _SPELLINGS.items() for spelling in spellings.split()} | {
    f"{mass}/{volume}": _Unit("mass", micrograms * count)
    for mass, micrograms in _MICROGRAMS.items()
    for volume, count in _IN_A_CUBIC_METRE.items()
}
"""By `_plain` spelling. It has the units of SenML (RFC 8428 and 8798) too."""
_SHORTENINGS = (
    (r"^deg(rees?)?\.?[-_]?|[\s°^.·⋅∙•*()\[\]]", ""),
    (r"[-_]?per(?!cent)[-_]?", "/"),
    (r"cubic[-_]?met(er|re)s?", "m3"),
    (r"^(micro|mc)(?=g)", "u"),
    (r"^([mn])(illi|ano)(?=g)", r"\1"),
    (r"grams?", "g"),
    (r"^(dba?)_?la?eq$|^la?eq_?(dba?)$", r"\1\2"),
    (r"n?m3_?(lc|stp)?$", "m3"),
    (r"g[-_/]*([cd]?m)[-_]?3$", r"g/\g<1>3"),
)
_REMARK = re.compile(r"(.+?)\s*[(\[](.*)[)\]]\s*")
_CHANGE = re.compile(
    r"[*×^%°]|(?<![a-z])(x\s*\d|\d+\s*x|[bcz]|l[cz]\w*|db_?[cz]|aqi|index|per|log\w*)(?![a-z])|/\s*\d|\b0[.,]\d"
    r"|^\s*[\d.,e+-]+\s*$|tenth|hundredth|thousand|deci|centi|milli|linear|unweighted|peak"
)


def folded(text: str) -> str:
    text = re.sub("[Ââ](?=[°ºµ²³])", "", text)  # UTF-8 that was once read as Latin-1.
    return unicodedata.normalize("NFKC", text.replace("º", "°")).casefold().replace("−", "-")


@lru_cache(maxsize=1024)
def _plain(text: str) -> str:
    text = folded(text).replace("μ", "u").strip("[]() ")
    for pattern, short in _SHORTENINGS:
        text = re.sub(pattern, short, text)
    return text


def may_change_unit(remark: str) -> bool:
    """Whether a remark beside a unit may be a factor or a weighting, unlike an instrument's name."""
    return _plain(remark) in _UNITS or bool(_CHANGE.search(re.sub(r"\d+[\s_]*°?c\b", "", folded(remark))))


def _unit_of(text: str) -> _Unit | None:
    if not (unit := _UNITS.get(_plain(text))) and (parts := _REMARK.fullmatch(text)):
        unit = _UNITS.get(_plain(parts[1]))
        if unit != _UNITS.get(_plain(parts[2])) and may_change_unit(parts[2]):
            return None
    return unit


def is_unit(text: str) -> bool:
    """Whether the table has it, for whichever kind."""
    return _unit_of(text[:UNIT_CHARACTERS_MAX]) is not None


def is_by_volume(text: str) -> bool:
    return (unit := _unit_of(text)) is not None and unit.dimension == "volume"


def fits(kind: KindSpec, unit: str) -> bool:
    """Whether this is a unit that `conversion_of` takes."""
    return _conversion(kind.name, kind.unit, unit[:UNIT_CHARACTERS_MAX]) is not None


def conversion_of(kind: KindSpec, unit: str) -> Conversion:
    """From this unit to the kind's. No text means the kind's own. Raises `InputError` if there is none."""
    found = _conversion(kind.name, kind.unit, unit[:UNIT_CHARACTERS_MAX]) if unit.strip() else SAME
    if found is None:
        raise InputError(f"{kind.name} cannot be converted from {unit!r:.60}")
    return found


@lru_cache(maxsize=256)
def _conversion(kind: str, own_unit: str, given_unit: str) -> Conversion | None:
    own, given = _unit_of(own_unit), _unit_of(given_unit)
    if not (own and given):
        return SAME if _plain(own_unit) == _plain(given_unit) else None
    scale = given.scale
    if {given.dimension, own.dimension} == {"mass", "volume"} and kind in MOLAR_MASSES_G:
        scale *= (MOLAR_MASSES_G[kind] / MOLAR_VOLUME_L) ** (1 if own.dimension == "mass" else -1)
    elif given.dimension != own.dimension:
        return None
    return Conversion(scale / own.scale, (given.offset - own.offset) / own.scale)
