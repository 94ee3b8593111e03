"""Times as tables write them."""

import re
import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta, tzinfo

from vicinal.core.dates.iso_time import parse_iso
from vicinal.core.dates.packed_dates import looks_packed
from vicinal.core.errors import InputError

YEAR_2255_S = 9e9
"""The latest time that a table may hold. A larger count since 1970 is in a finer unit."""
UNIX_PATTERN = "%s"
"""The pattern of a count since 1970."""

_COUNT = re.compile(r"\d{10}(\d{3}){0,3}([.,]\d*)?")
_YEAR_FIRST = re.compile(r"^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:[ T]+(\d\d?)(?=:))?")
_MISLEADING = re.compile(r"^\d{4}-?\d\d-?\d\d[^T _]")
"""Python would take any character for the `T`."""
_CLOCK = r"((\d\d?)(?::?(\d\d)(?::?\d\d)?)?)"
_SPAN = re.compile(rf"([Tt _]){_CLOCK} ?-{_CLOCK}$")
_OFFSETS = timedelta(hours=-12), timedelta(hours=14)


class UnclearTime(InputError):
    """A local time that a change of the clocks repeats or skips."""


def parse_time_s(text: str, zone: tzinfo = UTC, pattern: str | None = None) -> float:
    """Unix seconds, from ISO 8601, a count since 1970, or a `strptime` pattern.

    A time with no offset is in `zone`. Without a pattern, day-first and month-first dates are refused,
    since they look alike.
    """
    if pattern in (None, UNIX_PATTERN) and _COUNT.fullmatch(text):
        count = float(text.replace(",", "."))
        while count > YEAR_2255_S:
            count /= 1000
        return count
    try:
        moment = _by_pattern(text, pattern) if pattern else _iso(_padded(text))
    except (ValueError, OverflowError, re.error):
        example = f"it must match {pattern!r}" if pattern else "write it like 2025-06-16T10:00:00Z"
        raise InputError(f"{text!r} is not a time; {example}") from None
    if moment.tzinfo is None:
        moment = moment.replace(tzinfo=zone)
        if moment.utcoffset() != moment.replace(fold=1).utcoffset():
            raise UnclearTime(
                f"{text!r} is repeated or skipped when the clocks change in {zone}; "
                "add its offset, such as +01:00"
            )
    if abs(moment.timestamp()) > YEAR_2255_S:
        raise InputError(f"{text!r} is not between the years 1685 and 2255")
    return moment.timestamp()


def parse_lone_time_s(text: str, short_year: bool = True) -> float:
    """`parse_time_s`, for a time that has no column around it to tell a date from a count.

    Without `short_year`, a Unix time from 2001 to 2033 is believed although it reads as YYMMDDhhmm too.
    """
    if _COUNT.fullmatch(text) and looks_packed(text, short_year or not re.fullmatch(r"1\d{9}", text)):
        raise InputError(f"{text} looks like a date run together; write it like 2025-06-16T10:00:00Z")
    return parse_time_s(text)


def _by_pattern(text: str, pattern: str) -> datetime:
    """`strptime`, which alone would make up a year, take any hour for a.m., and drop a zone's name."""
    if pattern == UNIX_PATTERN:
        raise ValueError(text)
    fields = set(re.findall("%(.)", pattern))
    if fields.isdisjoint("YyGcx"):
        raise InputError(f"the pattern {pattern!r} has no year; add it to the times")
    if "I" in fields and "p" not in fields:
        raise InputError(f"the pattern {pattern!r} has %I without %p; for hours up to 23, write %H")
    try:
        moment = datetime.strptime(text, pattern)
    except ValueError:
        if "S" not in fields:  # UK-AIR gives seconds only at the end of a day.
            text = text.replace("24:00:00", "24:00")
        pattern = pattern.replace("%H", "24")  # The end of a day.
        moment = datetime.strptime(text, pattern) + timedelta(days=1)
        if moment.minute or moment.second or moment.microsecond:
            raise
    if "p" in fields and moment.strftime("%p").upper() not in text.upper():
        raise InputError(f"{text!r} has hours up to 12; in the pattern, write %I for %H")
    if "Z" not in fields or moment.tzinfo:
        return moment
    if time.strptime(text, pattern).tm_zone.upper() not in ("UTC", "GMT"):
        raise InputError(f"{text!r} names its zone, but only UTC and GMT are clear; give an offset")
    return moment.replace(tzinfo=UTC)


def _iso(text: str) -> datetime:
    moment = parse_iso(text)
    if _MISLEADING.match(text) or not _OFFSETS[0] <= (moment.utcoffset() or timedelta()) <= _OFFSETS[1]:
        raise ValueError(text)
    return moment


def may_be_span(text: str) -> bool:
    return bool(_SPAN.search(text))


def are_spans(texts: Sequence[str]) -> bool:
    """Whether times such as 10:00-11:00 may be spans. An offset does not move with the time of day.

    Where a space leads to two ends of one form, it takes one offset at two times of day to show that.
    """
    found = [match for text in texts if (match := _SPAN.search(text))]
    pairs = {(60 * int(m[3]) + int(m[4] or 0), 60 * int(m[6]) + int(m[7] or 0)) for m in found}
    ends, lengths = {end for _, end in pairs}, {(end - start) % 1440 for start, end in pairs}
    if max(ends, default=0) > 12 * 60 or (len(ends) > 1 and len(lengths) == 1):
        return True
    alike = all(m[1] in " _" and " -" not in m[0] and m[2].count(":") == m[5].count(":") for m in found)
    return alike and len(pairs) == len(ends) > 0


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat().replace("+00:00", "Z")


def _padded(text: str) -> str:
    """Restores ISO 8601 where a spreadsheet has dropped zeros and used slashes: 2025/6/1 9:05."""

    def pad(date: re.Match[str]) -> str:
        return f"{date[1]}-{date[2]:0>2}-{date[3]:0>2}" + (f"T{date[4]:0>2}" if date[4] else "")

    return _YEAR_FIRST.sub(pad, text.upper().replace(" UTC", "Z"))
