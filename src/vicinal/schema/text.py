"""Reads choices, numbers and times from text, for requests and for commands alike."""

import math
import time
from collections.abc import Sequence
from zoneinfo import ZoneInfo

from vicinal.core.dates.iso_time import parse_iso
from vicinal.core.dates.packed_dates import looks_packed
from vicinal.core.errors import InputError

YEAR_3000_S = 32_503_680_000
"""The latest time that a reader may name. A larger number is in milliseconds."""
YEAR_2001_S, YEAR_S = 1e9, 366 * 86_400
"""From then until a year ahead, a number is Unix time whatever else it looks like."""


def some_of(name: str, text: str, allowed: Sequence[str]) -> tuple[str, ...]:
    """Parses choices separated by commas, and returns them in the order of `allowed`."""
    chosen = {one_of(name, part.strip(), allowed) for part in text.split(",")}
    return tuple(value for value in allowed if value in chosen)


def one_of(name: str, text: str | None, allowed: Sequence[str]) -> str:
    """Checks a choice. The first that is allowed is the default."""
    if text is not None and text not in allowed:
        raise InputError(f"{name} must be one of {', '.join(allowed)}, not {text!r}")
    return allowed[0] if text is None else text


def number(name: str, text: str) -> float:
    try:
        if math.isfinite(value := float(text)):
            return value
    except ValueError:
        pass
    raise InputError(f"{name} must be a number, not {text!r}")


def time_s(text: str, name: str = "a time", zone: ZoneInfo | None = None) -> float:
    """Unix seconds, from RFC 3339 or Unix seconds or milliseconds. Without a `zone`, it needs an offset."""
    try:
        value = float(text)
        value /= 1000 if value >= YEAR_3000_S else 1
        usual = YEAR_2001_S <= value <= time.time() + YEAR_S
        digits = text.strip().removeprefix("+").partition(".")[0]
        if not usual and len(digits) % 2 == 0 and looks_packed(digits):  # No request has lost a leading zero.
            raise InputError(
                f"{name} {text} looks like a date run together; write it like 2027-01-05T13:50:00Z"
            )
    except ValueError:
        try:
            moment = parse_iso(text.upper())
        except ValueError:
            moment = None
        if moment is None or (moment.tzinfo or zone) is None:
            hint = "" if zone else " with its offset"
            hint += "" if zone or name.startswith("--") else " (in a URL, write + as %2B)"
            raise InputError(
                f"{name} must be a Unix time, or like 2027-01-05T13:50:00Z{hint}, not {text!r}"
            ) from None
        value, second = (moment.replace(tzinfo=moment.tzinfo or zone, fold=f).timestamp() for f in (0, 1))
        if value != second and len(text) > len("2027-01-05"):  # A date begins at its first moment.
            raise InputError(
                f"{name} {text} is repeated or skipped when the clocks change in {zone}; add its offset"
            ) from None
    if not 0 <= value < YEAR_3000_S:
        raise InputError(f"{name} must lie between the years 1970 and 3000, not {text!r}")
    return value
