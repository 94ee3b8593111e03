"""Converts readings from the unit that a file or a message states to that of their kind."""

import re
import unicodedata
from collections.abc import Collection, Sequence
from typing import NamedTuple

MOLAR_VOLUME_L = 24.055
"""Of air at 20 °C and 101.3 kPa, the conditions of European limit values."""


class Conversion(NamedTuple):
    scale: float = 1.0
    offset: float = 0.0


SAME = Conversion()
FAHRENHEIT = Conversion(1 / 1.8, -32 / 1.8)
_MASS = {
    **dict.fromkeys(("μg/m3", "ug/m3", "microgramspercubicmeter"), SAME),
    **dict.fromkeys(("micrograms/cubicmeter", "microgramspercubicmetre", "microg/m3"), SAME),
    "mg/m3": Conversion(1e3),
    "ng/m3": Conversion(1e-3),
}
_PARTS_A_BILLION = {"ppb": 1, "ppbv": 1, "partsperbillion": 1, "nmol/mol": 1, "pphm": 10}
_PARTS_A_BILLION |= dict.fromkeys(("ppm", "ppmv", "partspermillion", "μmol/mol"), 1000)


def _gas(molar_mass_g: float) -> dict[str, Conversion]:
    per_ppb = molar_mass_g / MOLAR_VOLUME_L
    return _MASS | {unit: Conversion(parts * per_ppb) for unit, parts in _PARTS_A_BILLION.items()}


_BY_KIND = {
    "temperature": {
        **dict.fromkeys(("c", "cel", "celsius", "centigrade"), SAME),
        **dict.fromkeys(("f", "fahrenheit"), FAHRENHEIT),
        **dict.fromkeys(("k", "kelvin"), Conversion(1.0, -273.15)),
    },
    "pm25": _MASS,
    "pm10": _MASS,
    "no2": _gas(46.0055),
    "ozone": _gas(47.9982),
    "noise": dict.fromkeys(("db", "dba", "decibel", "decibels"), SAME),
    "humidity": dict.fromkeys(("%", "%rh", "rh", "rh%", "percent", "percentrelativehumidity"), SAME),
}
_IN_HEADING = re.compile(
    r"(?<![a-z])([μumn]?g|#|particles)[_/.]*c?m[_^]*3|pp(h?m|b|t)v?(?![a-z])|(0[.,]1_?)?°_?[cfk](?![a-z])"
    r"|deg(rees?)?_?[cfk](?![a-z])|fahrenheit|kelvin|celsius"
    r"|((?<=temp)|(?<=temp_)|(?<=temperature)|(?<=temperature_))f(?![a-z])"
    r"|(?<![a-z])(aqi|fraction|(?<=[(\[])(mv|pa)(?=[)\]]))(?![a-z])"
)
"""What is surely a unit, of whichever kind and wherever in a heading it stands."""
_ENDING = re.compile(r"[(\[]_?([^(\[]+?)_?[)\]]$|[_/]([^_(\[]+)$")
_UNIT_WORD = re.compile(
    r"(value|measurement)?units?(ofmeasure(ment)?)?|uom|(mass)?einheit|unité|unite|unidade?|unità|unita|eenheid"
)
_FILLERS = {
    *("of", "de", "di", "measure", "measurement", "mesure", "medida", "misura"),
    *("value", "parameter", "pollutant", "concentration", "result", "reporting"),
}
_LABELS = {"name", "code"}


class UnitColumn(NamedTuple):
    position: int
    sure: bool
    """If not, it may be a device's, as `unit_name` may."""


def _folded(text: str) -> str:
    return unicodedata.normalize("NFKC", text.replace("º", "°")).casefold().replace("−", "-")


def conversion_of(kind: str, unit: str) -> Conversion | None:
    """None if the text is no unit of that kind. A remark in brackets, as in `dB(A)`, is passed over."""
    plain = re.sub(r"\(.*\)|^deg(rees?)?-?|[\s°^.·]", "", _folded(unit).replace("_", "-"))
    return _BY_KIND.get(kind, {}).get(re.sub(r"g[-/]*m-?3$", "g/m3", plain))


def is_by_volume(unit: str) -> bool:
    return conversion_of("ozone", unit) is not None and conversion_of("pm25", unit) is None


def unit_in_name(kind: str, column: str) -> str:
    """The unit in a column's name, as in `O3 (ppm)`, `o3_ppb_mean` or `temp_f`, or else nothing."""
    if sure := _IN_HEADING.search(_folded(column)):
        return sure[0]
    found = _ENDING.search(column)
    unit = (found[1] or found[2]) if found else ""
    return unit if conversion_of(kind, unit) or is_by_volume(unit) else ""


def unit_column(names: Sequence[str], values: str, taken: Collection[str] = ()) -> UnitColumn | None:
    """The column that gives the unit of `values`: one named after it, or else the next that is for any."""
    own, start, found = _words(values), names.index(values), []
    for at, name in enumerate(names):
        rest = {word for word in _words(name) if not _UNIT_WORD.fullmatch(word)}
        if rest != _words(name) and name not in (values, *taken) and rest <= own | _FILLERS | _LABELS:
            order = not rest & own, (at - start) % len(names)
            found.append((order, UnitColumn(at, rest.isdisjoint(_LABELS))))
    return min(found)[1] if found else None


def _words(name: str) -> set[str]:
    return set(re.findall(r"[^\W_]+", _folded(name)))
