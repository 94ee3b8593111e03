"""What the name of a file's column, or of a message's field, says of its unit and its quantity."""

import re
import string
from collections.abc import Collection, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.quantities.units import (
    SAME,
    UNIT_CHARACTERS_MAX,
    conversion_of,
    fits,
    folded,
    is_by_volume,
    is_unit,
    may_change_unit,
)

KIND_NAMES = {
    "temperature": "temp",
    "humidity": "hum",
    "pm25": "pm_?2|dust",
    "pm10": "pm_?10|dust",
    "no2": "no2|nitrogen_?dioxide",
    "ozone": "ozon|o3",
    "noise": "noise|sound|la?eq",
}
"""What a name may have in it that stands for each. A site's own kind may be any other quantity."""
_UNSHIPPED = re.compile(
    r"pressure|co2|tvoc|hcho|formaldehyde|illum|monoxide|sul(f|ph)ur|dew_?p|wind_?(speed|dir|gust)"
    r"|(?<![a-z])((air|atm|abs|rel)?press|baro|b?voc|lux|wind(?!ow)|([a-z]+ly)?rain|dew|motion|(?<!street_)light(?!_?po))"
    r"|(?<![a-z])(uv|co|so2|nox|pm_?[14]([._]0)?)(?![a-z0-9])"
)
_LOOK_ALIKE = re.compile(r"dew|(?<!di)oxides?|nitric|feels|apparent|absolute|wet_?bulb|heat_?index")
"""Of other quantities, whose names may have a kind's in them."""
_QUANTITY = re.compile(
    r"(air|relative)?(temp|temperature|hum|humidity|pressure)|rh|pm(1|10|25|4)|no[2x]?|o3|ozone|so2|co2?|bc|nh3"
    r"|t?voc|noise|laeq|dewpoint|battery|wind(speed|direction)|signal|rssi|snr|samples|interval|uptime"
    r"|(nitrogen|carbon|sulphur|sulfur)(di|mon)oxide"
)
_VAGUE_HEADING = re.compile(r"(type|name|label|key|measurement|formula|sensor|channel|series|field)$")
VALUE_WORDS = frozenset({"value", "val", "v", "state", "result", "reading", "measurement", "concentration"})
"""These name a number, and not what it measures."""
_STATISTICS = frozenset({"mean", "avg", "average", "median", "last", "latest", "current", "raw", "measured"})
LABELS = frozenset({"name", "code", "symbol", "label", "text"})
_FILLERS = {
    *("of", "de", "di", "measure", "measurement", "mesure", "medida", "misura"),
    *("value", "parameter", "pollutant", "concentration", "result", "reporting"),
}
_UNIT_WORD = re.compile(
    r"(value|measurement)?units?(ofmeasure(ment)?)?|uom|(mass)?einheit|unité|unite|unidade?|unità|unita|eenheid"
)
_RUN_ON_UNIT = re.compile(r"(?<=.{4})(units?)$|^(units?)(?=(?:name|code|symbol|label)$)")
"""A file's headings come in lower case, as `temperatureunit` does."""
_PLACE_HEADING = re.compile(r"state|site|station|country|county|city|region|province|district|location|place")
_KEY_HEADING = re.compile(
    rf"(?<![a-z])({_PLACE_HEADING.pattern}|gateway|device|id|name|(date)?time(stamp)?|date|utc"
    r"|lat(itude)?|lon(g|gitude)?|lng)$"
)
"""That of a column which says where or when, and so has no unit."""
IDENTIFIER = re.compile(
    r"firmware|build|version|serial|address|(?<![a-z])(sn|fw|rev(ision)?|street$)(?![a-z])"
)
_QUANTITY_HEADING = re.compile(
    r"(?!propertyid)(air|observed|measured)?(parameter|param|pollutant|variable|species|kind|phenomenon|property|quantity"
    r"|component|compound|substance|analyte|measurand|metric|polluant|contaminante|inquinante|schadstoff"
    r"|komponente|magnitud|(value|measurement|reading)type|deviceclass)(name|code|id|label)?"
)
_IN_HEADING = re.compile(
    r"(?<![a-z])([μumn]?g|#|particles)[_/.]*c?m[_^]*3|pp(h?m|b|t)v?(?![a-z])|(0[.,]1_?)?°_?[cfk](?![a-z])"
    r"|deg(rees?)?_?[cfk](?![a-z])|parts_per_[mb]illion|fahrenheit|kelvin|celsius"
    r"|((?<=temp)|(?<=temp_)|(?<=temperature)|(?<=temperature_))f(?![a-z])"
    r"|(?<![a-z])(aqi|fraction|db_?[cz]|[μumn]?(g|mol)[_/](per_)?(l|kg|m3))(?![a-z])"
)
"""What is surely a unit, of whichever kind and wherever in a heading it stands."""
_PER_VOLUME = re.compile(r"([\w#]+\s*(/|per)|/)[\d.\s]*([cd]?m\^?3|[dm]?l|c[cf]|ft3)")
_BRACKET = re.compile(r"[(\[]((?:[^()\[\]]|\([^()]*\))+)[)\]]")
_ENDING = re.compile(r"[_/]([^_(\[]+)$|(?:^t|te?mp(?:erature)?_?(?:in|out)?)[\d.]*([cfk])\.?$", re.IGNORECASE)
_LETTERED = re.compile(r"(sensor|channel|ch|device|node|site|station)_[a-z]", re.IGNORECASE)
_REMARK_WORD = re.compile(
    r"mean|avg|average|median|min|max|raw|corrected|calibrated|adjusted|validated|ratified|provisional|final"
    r"|hourly|daily|\d+|\d*(h|hrs?|hours?|mins?|minutes?|m)|[ab]|channel|sensor|indoor|outdoor|ambient|air|dry"
    r"|bulb|relative|atm|cf|lc|stp|fem|frm|bam|teom|measured|in|at|of|elevation|[a-z]{2,}\d{2,}[a-z]?"
    r"|pm|opc|[nr][1-3]|by|vol(ume)?"
)
"""What a bracket may hold that leaves the unit as it is."""


class UnitColumn(NamedTuple):
    position: int
    sure: bool
    """If not, it may be a device's, as `unit_name` may."""
    rivals: Sequence[int] = ()
    """Other columns that could just as well be meant, and so must agree."""


def words_of(name: str) -> list[str]:
    return list(_words_of(name))


@lru_cache(maxsize=1024)
def _words_of(name: str) -> tuple[str, ...]:
    return tuple(re.findall(r"[^\W_]+", folded(re.sub(r"(?<=[a-z0-9])(?=[A-Z][a-z])", " ", name))))


def is_value_name(name: str) -> bool:
    """Whether it names a number and not what that measures, as `lastValue` and `average` do."""
    return all(word in VALUE_WORDS | _FILLERS | _STATISTICS for word in words_of(name))


def unit_subject(name: str) -> list[str] | None:
    """The words that say whose unit a column or field gives, as `no2` in `no2_units`. None if it has none."""
    words = [part for word in words_of(name) for part in _RUN_ON_UNIT.split(word) if part]
    rest = [word for word in words if not _UNIT_WORD.fullmatch(word)]
    return None if rest == words else [word for word in rest if word not in _FILLERS]


def names_quantities(name: str) -> bool:
    """Whether a column or field of this name says what is measured."""
    return bool(_QUANTITY_HEADING.fullmatch("".join(words_of(name))))


def may_name_quantities(name: str) -> bool:
    plain = "".join(words_of(name))
    return names_quantities(name) or bool(_VAGUE_HEADING.search(plain) and not _PLACE_HEADING.search(plain))


def stands_for(kind: str, name: str) -> bool:
    return bool(re.search(KIND_NAMES.get(kind, re.escape(kind)), "_".join(words_of(name))))


@lru_cache(maxsize=1024)
def is_unshipped(name: str) -> bool:
    """Whether it names a well-known quantity that is of no built-in kind."""
    return bool(_UNSHIPPED.search("_".join(words_of(name))))


def is_other_quantity(kind: str, name: str) -> bool:
    """Whether the name is known to be that of something else than this built-in kind."""
    plain = "_".join(words_of(name))
    if kind not in KIND_NAMES or (stands_for(kind, name) and not _LOOK_ALIKE.search(plain)):
        return False
    others = (
        _QUANTITY.fullmatch(plain.replace("_", "")),
        _UNSHIPPED.search(plain),
        _LOOK_ALIKE.search(plain),
    )
    return any(others) or any(stands_for(each, name) for each in KIND_NAMES)


def is_name_of(kind: str, text: str) -> bool:
    """Unlike `stands_for`, it takes no "Temple" for temperature."""
    return stands_for(kind, text) and bool(_QUANTITY.fullmatch("".join(words_of(text))))


def is_key_heading(name: str) -> bool:
    return bool(_KEY_HEADING.search(name))


def is_identifier(name: str) -> bool:
    """Whether it is the key of a version, a serial number or an address, which has no unit."""
    return bool(IDENTIFIER.search(name))


def is_lettered(name: str) -> bool:
    """Whether its last letter tells it from its like, as in `channel_f`."""
    return bool(_LETTERED.fullmatch(name))


def is_quantity(name: str) -> bool:
    return any(is_other_quantity(kind, name) for kind in KIND_NAMES)


def stated_quantity(heading: str, text: str) -> str:
    """The text, if under this heading it says what is measured. Under `type` or `name`, few texts do."""
    words = words_of(text)
    plainly = may_name_quantities(heading) and any(
        _QUANTITY.fullmatch("".join(words[:end])) and (end >= len(words) or is_unit("_".join(words[end:])))
        for end in range(1, 4)
    )
    return text if plainly or names_quantities(heading) else ""


def is_any_unit(text: str) -> bool:
    """Whether it is surely a unit, even one that nothing converts, and no flag or remark."""
    text = re.sub(r"^([\d.,]+|(us|epa|eu)(?![a-z]))\s*", "", folded(text[:UNIT_CHARACTERS_MAX]).strip())
    stem = _BRACKET.sub("", text).strip() or text
    named = _IN_HEADING.fullmatch("_".join(words_of(text)))
    return bool((len(stem) > 1 and is_unit(stem)) or named or _PER_VOLUME.fullmatch(text))


def unit_in_label(kind: KindSpec, text: str) -> str:
    """The unit in a text that may also be a flag or a title, as in `°F avg` or `O3 (ppm)`, or else nothing.

    Among words that are not plainly remarks, one that would matter gives the whole text, which fits no kind.
    """
    if is_any_unit(text) or (is_unit(text) and fits(kind, text)):
        return text
    words = re.findall(r"[^\s()\[\]_]+", text)
    unit = rest = " ".join(word for word in words if not _is_remark(kind, word))
    if len(rest) == 1:  # In `Sensor F` and `K 2` it is a name.
        others = set(words_of(text)) - {rest.lower(), "temp", "temperature", "in"}
        return rest if fits(kind, rest) and others <= _STATISTICS else ""
    if not is_any_unit(rest):
        if not (sure := _IN_HEADING.search(folded("_".join(words)))) or is_other_quantity(kind.name, text):
            return ""
        unit = sure[0]
    if not fits(kind, unit):
        return text if (is_by_volume(unit) and fits(kind, "µg/m³")) or not is_unit(unit) else ""
    if unit == rest:
        return unit
    return (
        text if conversion_of(kind, unit) != SAME or may_change_unit(folded(rest).replace(unit, "")) else ""
    )


def unit_in_name(kind: KindSpec, name: str) -> str:
    """The unit in a name, as in `O3 (ppm)`, `o3_ppb_mean` or `temp_f`, or else nothing.

    Where it has no known unit, a bracket is taken for an unknown one, unless it is plainly a remark.
    """
    brackets = [each.strip("_ ") for each in _BRACKET.findall(name) if not _is_remark(kind, each)]
    units = [_without_remarks(kind, each) for each in brackets]
    if sure := _IN_HEADING.search(folded(name)):
        units.append(sure[0])
    if any(fits(kind, unit) for unit in units):
        units = [
            each
            for each in units
            if may_change_unit(each) or _IN_HEADING.search(folded(each)) or fits(kind, each)
        ]
    if units:
        return min(units, key=lambda unit: fits(kind, unit))
    unit = found[1] or found[2] if (found := _ENDING.search(name)) else ""
    return unit if (fits(kind, unit) or is_by_volume(unit)) and not is_lettered(name) else ""


def units_in_text(text: str) -> list[str]:
    """What is surely a unit, of whichever kind, wherever it stands among other words."""
    found = [each[0] for each in _IN_HEADING.finditer(folded(text).replace(" ", "_"))]
    return found + [each for each in _BRACKET.findall(text) if is_unit(each)]


def letters_in_name(name: str) -> list[str]:
    """The scales of temperature that a name gives by one letter, as `tf_co2` and `dewpoint_f` do."""
    words = words_of(name)
    found = [ending[2] for word in words if (ending := _ENDING.search(word)) and ending[2]]
    is_temperature = stands_for("temperature", name) or _LOOK_ALIKE.search("_".join(words))
    if is_temperature and words[-1] in ("c", "f", "k"):
        found.append(words[-1])
    return found


def _is_remark(kind: KindSpec, text: str) -> bool:
    if re.fullmatch(r"([a-z]+[ _])?s/n[ _:]*\w+", text, re.IGNORECASE):
        return True
    words = [word for word in words_of(text) if not stands_for(kind.name, word)]
    return not re.search(r"[/%°*×#]|\b0[.,]\d", text) and all(map(_REMARK_WORD.fullmatch, words))


def _without_remarks(kind: KindSpec, bracket: str) -> str:
    sure = _IN_HEADING.search(text := folded(bracket))
    return sure[0] if sure and _is_remark(kind, text.replace(sure[0], " ", 1)) else bracket


def unit_column(
    names: Sequence[str], values: str, taken: Collection[str] = (), kind: str = ""
) -> UnitColumn | None:
    """The column that gives the unit of `values`: one named after it or its kind, or else by its place."""
    own, start, found, unnamed = set(words_of(values)), names.index(values), [], []
    for at, name in enumerate(names):
        if name in (values, *taken):
            continue
        if unit_subject(_numbered(name)[0]) == [] and own.isdisjoint(words_of(_numbered(name)[0])):
            unnamed.append(at)
        elif (subject := unit_subject(name)) is not None:
            rest = "".join(word for word in subject if word not in own | LABELS)
            of_kind = bool(kind and _QUANTITY.fullmatch(rest)) and not is_other_quantity(kind, rest)
            of_kind &= not any("".join(words_of(each)) == rest for each in names if each != values)
            if not rest or of_kind:
                order = own.isdisjoint(subject + words_of(name)), not of_kind, (at - start) % len(names)
                found.append((order, UnitColumn(at, LABELS.isdisjoint(subject))))
    if placed := _by_place(names, start, unnamed):
        found.append(((True, True, 0), UnitColumn(placed[0], True, placed[1:])))
    return min(found)[1] if found else None


def _numbered(name: str) -> tuple[str, str]:
    """Splits off the number by which programs tell equal headings apart, as in `unit.1` or `unit2`."""
    stem = name.rstrip(string.digits)
    return stem.rstrip("._ "), name[len(stem) :]


def _by_place(names: Sequence[str], start: int, units: list[int]) -> list[int]:
    """Which of these columns of units, whose names say no more, may be that of the values at `start`."""
    by_number = {_numbered(names[at])[1]: at for at in units}
    if not units or (len(units) == 1 and "" in by_number):
        return units
    stem, number = _numbered(names[start])
    alike = [name for name in names if _numbered(name)[0] == stem]
    numbers = {_numbered(name)[1] for name in alike if name == stem or not _QUANTITY.fullmatch(name)}
    if len(by_number) == len(units) and numbers >= set(by_number):
        return [by_number[number]] if number in by_number else []
    before = _adjacent([at for at in reversed(units) if at < start])
    after = _adjacent([at for at in units if at > start])
    leading, stride = names[: units[0]], max((b - a for a, b in pairwise(units)), default=len(names))
    first_group = leading[max(0, len(leading) - stride + 1) :]
    if not before or units[-1] == len(names) - 1 or any(map(is_quantity, first_group)):
        return after
    is_ahead = not leading or (is_key_heading(leading[-1]) and not any(map(is_quantity, leading)))
    return before if is_ahead else before + after


def _adjacent(columns: list[int]) -> list[int]:
    """The first, and those that follow it with no gap."""
    return [at for count, at in enumerate(columns) if abs(at - columns[0]) == count]
