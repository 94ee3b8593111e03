"""Times as tables write them."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta, tzinfo

from vicinal.core.errors import InputError

YEAR_2255_S = 9e9
"""The latest time that a table may hold. A larger count since 1970 is in a finer unit."""

_COUNT = re.compile(r"\d{10}(\d{3}){0,3}([.,]\d*)?")
_YEAR_FIRST = re.compile(r"^(\d{4})[-/.](\d\d?)[-/.](\d\d?)(?:[ T]+(\d\d?)(?=:))?")
_MISLEADING = re.compile(r"^\d{4}-?\d\d-?\d\d(?:[^T _]|[T _]\d\d(?::?\d\d)?[.,])")
"""Python would take any character for the `T`, and a fraction of an hour or a minute for one of a second."""
_SPAN = re.compile(r"[T ](\d\d?):(\d\d)(?::\d\d)? ?-(\d\d):(\d\d)(?::\d\d)?$")
_DIGITS_OF_A_DATE = re.compile(
    r"(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])(([01]\d|2[0-4])([0-5]\d){0,2})?"
)
_OFFSETS = timedelta(hours=-12), timedelta(hours=14)


class UnclearTime(InputError):
    """A local time that a change of the clocks repeats or skips."""


def parse_time_s(text: str, zone: tzinfo = UTC, pattern: str | None = None) -> float:
    """Unix seconds, from ISO 8601, a count since 1970, or a `strptime` pattern.

    A time with no offset is in `zone`. Without a pattern, day-first and month-first dates are refused,
    since they look alike.
    """
    if pattern is None and _COUNT.fullmatch(text):
        count = float(text.replace(",", "."))
        while count > YEAR_2255_S:
            count /= 1000
        return count
    try:
        moment = datetime.strptime(text, pattern) if pattern else _iso(_padded(text))
    except (ValueError, re.error):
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


def _iso(text: str) -> datetime:
    moment = datetime.fromisoformat(text)
    if _MISLEADING.match(text) or not _OFFSETS[0] <= (moment.utcoffset() or timedelta()) <= _OFFSETS[1]:
        raise ValueError(text)
    return moment


def may_be_span(text: str) -> bool:
    return bool(_SPAN.search(text))


def are_spans(texts: Sequence[str]) -> bool:
    """Whether times such as 10:00-11:00 are spans. An offset does not move with the time of day."""
    found = [[int(part) for part in match.groups()] for text in texts if (match := _SPAN.search(text))]
    ends = {60 * end_hour + end_minute for _, _, end_hour, end_minute in found}
    lengths = {
        (60 * (end_hour - hour) + end_minute - minute) % 1440 for hour, minute, end_hour, end_minute in found
    }
    return max(ends, default=0) > 12 * 60 or (len(ends) > 1 and len(lengths) == 1)


def is_packed_date(text: str) -> bool:
    """Whether a number may be a date and time run together, such as 2025061610."""
    return bool(_DIGITS_OF_A_DATE.fullmatch(text))


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat().replace("+00:00", "Z")


def _padded(text: str) -> str:
    """Restores ISO 8601 where a spreadsheet has dropped zeros and used slashes: 2025/6/1 9:05."""

    def pad(date: re.Match[str]) -> str:
        return f"{date[1]}-{date[2]:0>2}-{date[3]:0>2}" + (f"T{date[4]:0>2}" if date[4] else "")

    return _YEAR_FIRST.sub(pad, text.upper().replace(" UTC", "Z"))
