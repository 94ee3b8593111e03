"""Time zones, by name."""

from typing import TYPE_CHECKING

from vicinal.core.errors import InputError

if TYPE_CHECKING:
    from zoneinfo import ZoneInfo


def zone_of(text: str, name: str = "tz") -> "ZoneInfo":
    """`name` is that of the setting, for the message."""
    from zoneinfo import ZoneInfo, ZoneInfoNotFoundError  # Most gateways need no zones.

    try:
        return ZoneInfo(text)
    except (ZoneInfoNotFoundError, ValueError, OSError):
        raise InputError(f"{name} must be an IANA time zone, such as Europe/Dublin, not {text!r}") from None
