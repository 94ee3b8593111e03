"""Whether a title, a cell or a name hints that a file's times are not in UTC."""

import re
from collections.abc import Iterable, Sequence
from functools import cache
from importlib.resources import files
from itertools import pairwise
from zoneinfo import available_timezones

from vicinal.core.hints.headings import is_key_heading, is_unshipped, words_of
from vicinal.core.hints.signs import is_sign
from vicinal.core.hints.stated_zone import describes_times, is_plain_word, speaks_of_zones, zone_in

_OFFSET = re.compile(
    r"(^|[\s(=]|\d:\d\d(\.\d+)?)[-+−](?!00:?00)(0\d|1[0-4]):[0-5]\d|\d:\d\d ?[-+−](?!00)\d{4}"
    r"|(^|[\s(=])(\+(0[1-9]|1[0-4])|[-−]0[1-9])(00|30|45)(?![\w,.])"
)
"""One other than zero, alone or after a time."""
_HOURS = re.compile(r"[-+−]?0?[1-9]\d?([.,]\d+)?")
_ABBREVIATION = re.compile(r"\b(?!GMT)[A-Z]{2,3}T\b")
_OF_TIMES = re.compile(
    r"(?<!real.)(?<![a-z])time(?!.?series)|zeit|heure|hora|tijd|clock|offset|^\W*zone\W", re.IGNORECASE
)
_OF_OFFSETS = re.compile(r"(is)?dst|timeoffset")
_TIMES_IN = re.compile(r"\b(?i:times? (are )?in) ([A-Z]\w+)")
_OF_HOURS = re.compile(r"hour|date|stamp", re.IGNORECASE)
_SHIFT = re.compile(r"(?<![\w:.,-])\+\d\d?(?![\d.,])")
_BESIDE_UTC = re.compile(r"\b(not (in )?|hours? (\w+ ){1,2})(utc|gmt)|(utc|gmt) (plus|minus)", re.IGNORECASE)


def in_name(stem: str) -> bool:
    """A zone's name mostly ends that of a file, as in `quay_cet` or `quay_Europe_Berlin`."""
    *others, last = re.split(r"[_\s]", stem)
    ends = [last, f"{others[-1]}/{last}".title()] if others else []
    if any(each in _zones() or each.lower() in ("local", "localtime") for each in ends):
        return True
    parts = stem.replace("_", " "), *re.findall("[A-Z]{3,4}", stem), *ends[:1]
    return any(in_cell("", each) for each in parts)


def in_cell(heading: str, text: str) -> bool:
    """Under most headings, only a cell that is a zone or speaks of a time counts: not "Central Park"."""
    if speaks_of_zones(heading):
        return is_sign(heading, text, None)
    if _OF_OFFSETS.fullmatch("".join(words_of(heading))):
        return not re.fullmatch(r"[-+0:.]*|f(alse)?|no?", text, re.IGNORECASE)
    is_about = _OF_TIMES.search(f"{heading} {text}".replace("_", " "))
    if _OFFSET.search(text) or (is_about and (_SHIFT.fullmatch(text) or _names_a_places_time(text))):
        return True
    is_bare = re.search(r"^\S+/\S+$|\d:\d\d|\b(utc|gmt|time)", text, re.IGNORECASE) or (
        describes_times(text) and not (is_key_heading("_".join(words_of(heading))) or is_unshipped(heading))
    )
    is_everyday = (
        is_plain_word(text)
        and not (is_about or heading.lower() == "zone")
        and not re.search(r"\d:\d\d", text)
    )
    return bool(is_bare and not is_everyday and is_sign("", text, None))


def in_heading(heading: str) -> bool:
    """For that of the times, as in `timeEST`, `time+2` or `time_berlin`."""
    parts = re.findall(r"(?<=[a-z])[A-Z]{3,4}$", heading)
    is_placed = not _places_of_zones().isdisjoint(words_of(heading)) or _names_a_places_time(heading)
    return is_placed or bool(re.search(r"\+\d", heading)) or any(is_sign("", each, None) for each in parts)


def in_title(row: Sequence[str], below: Sequence[str]) -> bool:
    """A label such as `timezone` is a hint, unless the text after it or below it says UTC."""
    text = " ".join(row)
    is_about = bool(_OF_TIMES.search(text))
    for at, cell in enumerate(row):
        may_be_zone = is_about or _OF_HOURS.search(text) or describes_times(cell) or not is_plain_word(cell)
        if _OFFSET.search(cell) or _BESIDE_UTC.search(cell) or (may_be_zone and is_sign("", cell, None)):
            return True
        for label, rest in _labels(cell):
            values = (
                [rest] if rest else [each.strip() for each in (*row[at + 1 : at + 2], *below[at : at + 1])]
            )
            if all(is_sign(label, value, None) for value in values if value):
                return True
    if any(zone_in(label) and _HOURS.fullmatch(value.strip()) for label, value in pairwise(row)):
        return True
    if (said := _TIMES_IN.search(text)) and not describes_times(said[2]):
        return True
    if _names_a_places_time(",".join(row)):
        return True
    names_one = _ABBREVIATION.search(text) or not _places_of_zones().isdisjoint(words_of(text))
    return bool(
        (is_about and (names_one or _SHIFT.search(text))) or ("DST" in text.split() and not zone_in(text))
    )


def _labels(cell: str) -> Iterable[tuple[str, str]]:
    """Each phrase that speaks of zones, with the rest of the text."""
    if speaks_of_zones(cell):
        return [(cell, "")]
    words = list(re.finditer(r"\w+", cell))
    phrases = ((first, last) for at, first in enumerate(words) for last in words[at : at + 2])
    labels = ((cell[first.start() : last.end()], cell[last.end() :]) for first, last in phrases)
    return [(label, rest.strip(" :=")) for label, rest in labels if speaks_of_zones(label)]


def _names_a_places_time(text: str) -> bool:
    """As "Time: Beijing" and "New Zealand time" do, and "Time series, Germany" does not."""
    words = ",".join(" ".join(words_of(part)) for part in re.split(r"[,;|]", text))
    return "time" in words and bool(_place_beside_time().search(words))


@cache
def _place_beside_time() -> re.Pattern[str]:
    """By the IANA's tables: its countries, and the places that it says a zone's time is named after."""
    countries, zones = (
        (files("tzdata.zoneinfo") / name).read_text(encoding="utf-8") for name in ("iso3166.tab", "zone.tab")
    )
    names = re.findall(r"(?m)^[A-Z]{2}\t([^(\n]+)", countries) + re.findall(r"(?m)\t([\w ]+) Time$", zones)
    place = "|".join(" ".join(words_of(name)) for name in names)
    return re.compile(rf"\b(({place}) times?(?! series)|(?<!real )time(s|stamps?)?[ ,](in |of )?({place}))\b")


@cache
def _zones() -> frozenset[str]:
    return frozenset(name for name in available_timezones() if "/" in name and not name.startswith("Etc/"))


@cache
def _places_of_zones() -> frozenset[str]:
    """The words in the names of the IANA's zones, such as berlin."""
    return frozenset(word for name in _zones() for word in words_of(name) if len(word) > 3)
