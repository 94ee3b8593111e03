"""What a file's headings say of the zone of its times."""

import re
from collections.abc import Sequence
from datetime import timedelta, timezone, tzinfo

_OFFSET = re.compile(r"(?<![a-z])(?:utc|gmt)(?: ?([-+−]) ?(1[0-4]|0?\d):?([0-5]\d)?)?(?![a-z\d])|utc$")
_LOCAL = re.compile(r"local|(?<![a-z])(l[sd]?t|[cew]es?t|mes?z|(a[cew]?|nz|[bcehijmp])[sd]t)(?![a-z])")
_ZONE_COLUMN = re.compile(r"(time_?zone|tz)(_?(name|offset))?|(utc|gmt)_?offset(_\w+)?")


def zone_in(heading: str) -> tzinfo | None:
    """As in `time_utc`, or `Date Time, GMT-05:00`."""
    if not (found := _OFFSET.search(text := heading.lower())) or _LOCAL.search(text):
        return None
    offset = timedelta(hours=int(found[2] or 0), minutes=int(found[3] or 0))
    return timezone(offset if found[1] == "+" else -offset)


def hint_of_zone(names: Sequence[str], time: str) -> str | None:
    """The column which suggests that the times are local, but not surely by which offset."""
    return time if _LOCAL.search(time) else next(filter(_ZONE_COLUMN.fullmatch, names), None)
