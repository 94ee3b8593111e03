"""Reads ISO 8601 without Python's guesses."""

import re
from datetime import datetime

_DATE = r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)"
_SEPARATOR = r"(?![+-]\d\d(:?\d\d)?$)\D"
_CLOCK = r"\d\d(:?\d\d(:?\d\d([.,:]?\d*)?)?)?"
_ZONE = r"\s*((UTC|GMT)?Z|((?![AP]M)[A-Z]{3,5} ?)?[+-]\d\d(:?[0-5]\d){0,2})"
_FORM = re.compile(rf"{_DATE}({_SEPARATOR}{_CLOCK}({_ZONE})?)?")


def parse_iso(text: str) -> datetime:
    """`datetime.fromisoformat`, which raises `ValueError` also where that would misread the text.

    Alone, it skips words such as PM before an offset, takes a fraction of an hour or a minute for one of
    a second, and takes a date's offset for its time of day.
    """
    if not _FORM.fullmatch(text):
        raise ValueError(f"{text!r} is not ISO 8601")
    return datetime.fromisoformat(text)
