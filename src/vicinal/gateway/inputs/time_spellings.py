"""Rewrites the dates and times that firmware prints as ISO 8601. None of these forms is ambiguous."""

import re

_MONTHS = "Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"
_MONTH, _WEEKDAY = f"(?P<month>{'|'.join(_MONTHS)})", "(?:Mon|Tue|Wed|Thu|Fri|Sat|Sun)"
_YEAR, _DAY = r"(?P<year>\d{4})", r"(?P<day>\d\d?)"
_CLOCK = r"(?P<hour>\d\d?):(?P<minute>\d\d?)(?::(?P<second>\d\d?)(?P<fraction>[.,]\d+)?)?"
_ZONE = (
    r"(?: ?(?P<utc>[Zz]|UTC|GMT)"
    r"| ?(?:GMT)?(?P<offset>[+-]\d\d(?::?\d\d)?)(?: [A-Z]{3,5}| \([^()]*\)|\[[\w/+-]+\])?)?"
)
"""An offset may be followed by its zone's name, as Go, JavaScript and Java write it."""
_BETWEEN = r"(?:[Tt_,]|,? +|\+(?!\d\d:\d\d$))"
"""A plus is a form's space, except in `2026-05-01+02:00`, which may be a day with its offset."""
_FORMS = [
    re.compile(form, re.ASCII)
    for form in (
        rf"{_YEAR}[-/.](?P<month>\d\d?)[-/.]{_DAY}{_BETWEEN}{_CLOCK}{_ZONE}",  # Weather consoles
        rf"{_WEEKDAY}, {_DAY} {_MONTH} {_YEAR} {_CLOCK}{_ZONE}",  # HTTP and mail
        rf"{_WEEKDAY} {_MONTH} +{_DAY} {_YEAR} {_CLOCK}{_ZONE}",  # JavaScript
        rf"{_WEEKDAY} {_MONTH} +{_DAY} {_CLOCK}{_ZONE} {_YEAR}",  # C's ctime
    )
]
_SLASHES = re.compile(r"^(\d{4})/(\d\d)/(\d\d)")
_UTC = re.compile(r"(?<=\d)(z| ?UTC| ?GMT)$")


def as_iso(text: str) -> str:
    """Text in no known form comes back almost as it is."""
    for form in _FORMS:
        if found := form.fullmatch(text.strip()):
            month = int(found["month"]) if found["month"].isdecimal() else _MONTHS.index(found["month"]) + 1
            clock = ":".join(found[name].zfill(2) for name in ("hour", "minute", "second") if found[name])
            zone = "Z" if found["utc"] else found["offset"] or ""
            return (
                f"{found['year']}-{month:02}-{found['day'].zfill(2)}T{clock}{found['fraction'] or ''}{zone}"
            )
    return _UTC.sub("Z", _SLASHES.sub(r"\1-\2-\3", text))
