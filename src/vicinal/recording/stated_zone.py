"""What a file's headings say of the zone of its times."""

import re
from collections.abc import Sequence
from datetime import timedelta, timezone, tzinfo

_OFFSET = re.compile(r"(?<![a-z])(?:utc|gmt)(?: ?([-+−]) ?(1[0-4]|0?\d):?([0-5]\d)?)?(?![a-z\d])|utc$")
_LOCAL = re.compile(
    r"local|(?<![a-z])(l[sd]?t|[cew]es?t|mes?z|(a[cew]?|nz|[bcehijmp])[sd]t)(?![a-z])"
    r"|(africa|america|asia|atlantic|australia|europe|indian|pacific)[/._]|etc[/._]gmt"
)
_ZONE_COLUMN = re.compile(r"(time_?zone|tz)(_?(name|offset))?|(utc|gmt)_?offset(_\w+)?")


def zone_in(heading: str) -> tzinfo | None:
    """As in `time_utc`, or `Date Time, GMT-05:00`."""
    if not (found := _OFFSET.search(text := heading.lower())) or _LOCAL.search(text):
        return None
    if re.match(r"[^a-z]*\d", text[found.end() :]):  # R has made dots of its sign, say.
        return None
    offset = timedelta(hours=int(found[2] or 0), minutes=int(found[3] or 0))
    return timezone(offset if found[1] == "+" else -offset)


def hint_of_zone(names: Sequence[str], time: str) -> str | None:
    """The column which suggests that the times are local, where `zone_in` finds no zone."""
    return (
        time
        if _LOCAL.search(time) or re.search("utc|gmt", time)
        else next(filter(_ZONE_COLUMN.fullmatch, names), None)
    )
