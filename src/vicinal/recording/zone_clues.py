"""Whether a title, a cell or a name hints that a file's times are not in UTC."""

import re
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import pairwise
from zoneinfo import available_timezones

from vicinal.core.headings import is_key_heading, words_of
from vicinal.core.signs import is_sign
from vicinal.core.stated_zone import describes_times, speaks_of_zones, zone_in

_OFFSET = re.compile(
    r"(^|[\s(=]|\d:\d\d(\.\d+)?)[-+−](?!00:?00)(0\d|1[0-4]):[0-5]\d|\d:\d\d ?[-+−](?!00)\d{4}"
)
"""One other than zero, alone or after a time."""
_HOURS = re.compile(r"[-+−]?0?[1-9]\d?([.,]\d+)?")
_ABBREVIATION = re.compile(r"\b(?!GMT)[A-Z]{2,3}T\b")
_OF_TIMES = re.compile(r"\btime|(?<!o)zone", re.IGNORECASE)


def in_name(stem: str) -> bool:
    return any(in_cell("", each) for each in (stem.replace("_", " "), *re.findall("[A-Z]{3,4}", stem)))


def in_cell(heading: str, text: str) -> bool:
    """Under most headings, only a cell that is a zone or speaks of a time counts: not "Central Park"."""
    if speaks_of_zones(heading):
        return is_sign(heading, text, None)
    is_bare = re.search(r"^\S+/\S+$|\d:\d\d|\b(utc|gmt|time)", text, re.IGNORECASE) or (
        describes_times(text) and not is_key_heading("_".join(words_of(heading)))
    )
    return bool(_OFFSET.search(text) or (is_bare and is_sign("", text, None)))


def in_title(row: Sequence[str], below: Sequence[str]) -> bool:
    """A label such as `timezone` is a hint, unless the text after it or below it says UTC."""
    for at, cell in enumerate(row):
        if _OFFSET.search(cell) or is_sign("", cell, None):
            return True
        for label, rest in _labels(cell):
            values = (
                [rest] if rest else [each.strip() for each in (*row[at + 1 : at + 2], *below[at : at + 1])]
            )
            if all(is_sign(label, value, None) for value in values if value):
                return True
    if any(zone_in(label) and _HOURS.fullmatch(value.strip()) for label, value in pairwise(row)):
        return True
    text = " ".join(row)
    names_one = _ABBREVIATION.search(text) or not _places_of_zones().isdisjoint(words_of(text))
    return bool(_OF_TIMES.search(text) and names_one)


def _labels(cell: str) -> Iterable[tuple[str, str]]:
    """Each phrase that speaks of zones, with the rest of the text."""
    if speaks_of_zones(cell):
        return [(cell, "")]
    words = list(re.finditer(r"\w+", cell))
    phrases = ((first, last) for at, first in enumerate(words) for last in words[at : at + 2])
    labels = ((cell[first.start() : last.end()], cell[last.end() :]) for first, last in phrases)
    return [(label, rest.strip(" :=")) for label, rest in labels if speaks_of_zones(label)]


@cache
def _places_of_zones() -> frozenset[str]:
    """The words in the names of the IANA's zones, such as berlin."""
    names = (name for name in available_timezones() if "/" in name and not name.startswith("Etc/"))
    return frozenset(word for name in names for word in words_of(name) if len(word) > 3)
