"""Reads ISO 8601 without Python's guesses."""

import re
from datetime import datetime, timedelta

_DATE = r"\d{4}-?(\d\d-?\d\d|W\d\d(-?\d)?)"
_SEPARATOR = r"(?![+-]\d\d(:?\d\d)?$)\D"
_CLOCK = r"\d\d(:?\d\d(:?\d\d([.,:]?\d*)?)?)?"
_ZONE = r"\s*((UTC|GMT)?Z|((?![AP]M)[A-Z]{3,5} ?)?[+-]\d\d(:?[0-5]\d){0,2})"
_FORM = re.compile(rf"{_DATE}({_SEPARATOR}{_CLOCK}({_ZONE})?)?")
_END_OF_DAY = re.compile(rf"({_DATE}\D)24(?=(:?00){{0,2}}([.,]0*)?(?![\d:.,]))")


def parse_iso(text: str) -> datetime:
    """`datetime.fromisoformat`, which raises `ValueError` also where that would misread the text.

    Alone, it skips words such as PM before an offset, takes a fraction of an hour or a minute for one of
    a second, and takes a date's offset for its time of day. It also refuses 24:00, the end of a day.
    """
    if not _FORM.fullmatch(text):
        raise ValueError(f"{text!r} is not ISO 8601")
    if end := _END_OF_DAY.match(text):
        start = datetime.fromisoformat(f"{end[1]}00{text[end.end() :]}")
        return start + timedelta(days=start.year < 9999)  # No caller takes that year, and it would overflow.
    return datetime.fromisoformat(text)
