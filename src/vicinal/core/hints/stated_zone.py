"""What a file's headings, or a message's fields, say of the zone of its times."""

import re
from collections.abc import Sequence
from datetime import timedelta, timezone, tzinfo

from vicinal.core.hints.headings import words_of

_OFFSET = re.compile(r"(?<![a-z])(?:utc|gmt)(?: ?([-+−]) ?(1[0-4]|0?\d):?([0-5]\d)?)?(?![a-z\d])|utc$")
_REGION = "lo[ck]al|standard|daylight|summer|eastern|central|mountain|pacific"
_EVERYDAY = re.compile(rf"(?i:{_REGION})|\b([Ww]est|[Ee]st|[Ll]t)\b|\w+://\S+")
_PHRASE = re.compile(rf"({_REGION})\W?({_REGION}|saving|europ)|^local$|\bin local\b", re.IGNORECASE)
_LOCAL = re.compile(
    rf"{_REGION}|ortszeit"
    r"|(?<![a-z])(l[sd]?t|[cew]es?t|mes?z|(a[cekw]?|nz|sa|[bceg-kmnp])[sd]t|([cemp]|sg|hk|br|pk|ic)t|msk|wib)(?![a-z])"
    r"|(africa|america|asia|atlantic|australia|europe|indian|us|canada)[/._]|etc[/._]gmt"
)
_BRACKET = re.compile(r"[(\[](.*)[)\]]")
_NO_ZONE = re.compile(
    r"[ymdhsf]+(t[hms]+)?z?|[ajt]{2,4}|mon|z|am|pm|iso\d*|8601|rfc\d*|3339|(12|24)h?|unix|epoch|format"
    r"|sec(ond)?s?|min(ute)?s?|hour(ly|s)?|(start|begin+|end)(ing)?|middle|of|interval|period|date|time"
)
"""The words that a bracket may hold which only describes the times. Any other may name their zone."""
_NO_SUMMER_TIME = re.compile(
    r"(^|(?<=[\d(\[]))[\W_]*((local.)?standard.time|lst|(no|without).(dst|daylight.savings?(.time)?))(?![a-z])"
)
"""Next to an offset, it says that the offset holds all year. After a region's name it does not."""
_ZONE_COLUMN = re.compile(
    r"([a-z]+_)?((time_?zone|tz)(_?(name|offset|id|code|cd))?|(utc|gmt)_?off(set)?(_\w+)?)"
)


def zone_in(heading: str) -> tzinfo | None:
    """As in `time_utc`, or `Date Time, GMT-05:00`."""
    text = re.sub(r"(?<=[(\[])(?=[-+−]\d\d:?\d\d[)\]])", "utc", heading.lower())
    if not (found := _OFFSET.search(text)):
        return None
    after = text[found.end() :]
    if re.match(r"[^a-z]*\d", after):  # R has made dots of its sign, say.
        return None
    if found[2]:  # Any other word after it may name a place, whose clocks may change.
        text, after = _NO_SUMMER_TIME.sub(" ", text), _NO_SUMMER_TIME.sub(" ", after)
    if _LOCAL.search(text) or (found[2] and not all(map(_NO_ZONE.fullmatch, words_of(after)))):
        return None
    offset = timedelta(hours=int(found[2] or 0), minutes=int(found[3] or 0))
    return timezone(offset if found[1] == "+" else -offset)


def describes_times(text: str) -> bool:
    """Whether it says no more than a form or a zone, as `yyyy-mm-dd` and `local time` do."""
    words = words_of(_OFFSET.sub("", text.lower()))
    return all(word == "ts" or _NO_ZONE.fullmatch(word) or _LOCAL.match(word) for word in words)


def hint_of_zone(names: Sequence[str], time: str) -> str | None:
    """The column which suggests that the times are local, where `zone_in` finds no zone."""
    remarks = words_of(" ".join(_BRACKET.findall(time)))
    if _LOCAL.search(time) or re.search(r"utc|gmt|\d:\d", time) or not all(map(_NO_ZONE.fullmatch, remarks)):
        return time
    return next(filter(_ZONE_COLUMN.fullmatch, names), None)


def names_other_zone(text: str) -> bool:
    """Whether it speaks of local time, a region's time, or an offset other than UTC's."""
    if (zone := zone_in(text)) is not None:
        return bool(zone.utcoffset(None))
    return bool(_LOCAL.search(text.lower()) or _OFFSET.search(text.lower()))


def is_plain_word(text: str) -> bool:
    """Whether only an everyday word in it may name a zone, as in "Central Park" or "West Street"."""
    return not (_PHRASE.search(text) or names_other_zone(_EVERYDAY.sub(" ", text)))


def speaks_of_zones(name: str) -> bool:
    """Whether a column or field of this name gives a zone, as `tz` and `utcOffset` do."""
    return bool(_ZONE_COLUMN.fullmatch("_".join(words_of(name))))
