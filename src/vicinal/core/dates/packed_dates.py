"""Recognises dates that are run together, such as 2025061610, which also read as Unix time."""

import re

_YEAR, _MONTH, _DAY = r"(19|20)\d\d", r"(0[1-9]|1[0-2])", r"(0[1-9]|[12]\d|3[01])"
_HOUR_ON = r"([01]\d|2[0-4])([0-5]\d){0,2}"


def _dated(year: str) -> re.Pattern[str]:
    return re.compile(rf"({year}{_MONTH}{_DAY}|{_DAY}{_MONTH}{year}|{_MONTH}{_DAY}{year})({_HOUR_ON})?")


_FULL, _SHORT = _dated(_YEAR), _dated(r"\d\d")
_YEAR_OR_MONTH = re.compile(rf"{_YEAR}{_MONTH}?")


def looks_packed(text: str, short_year: bool = True) -> bool:
    """Whether a number can be read as a date. A spreadsheet may have dropped its leading zero."""
    text = text.zfill(len(text) + len(text) % 2)
    return any(form.fullmatch(text) for form in (_FULL, _YEAR_OR_MONTH, *([_SHORT] if short_year else [])))
