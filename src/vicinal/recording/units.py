"""Converts readings from the unit that a publisher's file states to that of their kind."""

import re
import unicodedata
from typing import NamedTuple

UNIT_COLUMNS = ("unit", "units", "uom", "unit_of_measure", "units_of_measure", "unitofmeasurement", "einheit")
MOLAR_VOLUME_L = 24.055
"""Of air at 20 °C and 101.3 kPa, the conditions of European limit values."""


class Conversion(NamedTuple):
    scale: float = 1.0
    offset: float = 0.0


SAME = Conversion()
FAHRENHEIT = Conversion(1 / 1.8, -32 / 1.8)
_MASS = {
    **dict.fromkeys(("μg/m3", "ug/m3", "μgm-3", "ugm-3", "ugm3", "microgramspercubicmeter"), SAME),
    **dict.fromkeys(("micrograms/cubicmeter", "microgramspercubicmetre", "microg/m3"), SAME),
    **dict.fromkeys(("mg/m3", "mgm-3", "mgm3"), Conversion(1e3)),
    **dict.fromkeys(("ng/m3", "ngm-3"), Conversion(1e-3)),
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


def conversion_of(kind: str, unit: str) -> Conversion | None:
    """None if the text is no unit of that kind. A remark in brackets, as in `dB(A)`, is passed over."""
    plain = unicodedata.normalize("NFKC", unit).casefold().replace("−", "-").replace("_", "-")
    return _BY_KIND[kind].get(re.sub(r"\(.*\)|^deg(rees?)?-?|[\s°^.·]", "", plain))


def is_by_volume(unit: str) -> bool:
    return conversion_of("ozone", unit) is not None and conversion_of("pm25", unit) is None


def unit_in_name(kind: str, column: str) -> str:
    """The unit that ends a column's name, as in `O3 (ppm)` or `temp_f`, or else nothing."""
    found = re.search(r"[(\[]_?([^(\[]+?)_?[)\]]$|[_/]([^_(\[]+)$", column)
    unit = (found[1] or found[2]) if found else ""
    return unit if conversion_of(kind, unit) or is_by_volume(unit) else ""
