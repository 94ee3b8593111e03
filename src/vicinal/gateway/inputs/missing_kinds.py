"""Finds a listed kind whose values come under a name that nothing reads, as after a mistyped path."""

import re
from typing import NamedTuple

NAMES_MAX = 256
"""How many names are remembered for each device."""
_HOUSEKEEPING = re.compile(
    r"bat|volt|vdd|vcc|rssi|snr|signal|linkquality|uptime|count|cnt|seq|version|firmware|interval|timestamp"
    r"|latitude|longitude|altitude|hdop|status|error|(?<![a-z])(lat|lon|lng|alt|f?port|type|mode|fw|ts)(?![a-z])"
)
_OTHER_QUANTITY = re.compile(
    r"press|baro|co2|voc|lux|light|illum|wind|rain|dew|motion"
    r"|(?<![a-z])(uv|co|so2|pm_?[14]([._]0)?)(?![a-z0-9])"
)
_BUILT_IN = {
    "temperature": "temp",
    "humidity": "hum",
    "pm25": "pm_?2|dust",
    "pm10": "pm_?10|dust",
    "no2": "no2",
    "ozone": "ozone|o3",
    "noise": "noise|sound|leq",
}
"""What a name may have in it that stands for each. A site's own kind may be any other quantity."""


class Contents(NamedTuple):
    """What one part of a message held for a listed device."""

    device: str
    part: str
    """The path of its stored readings, or empty for the present ones."""
    listed: frozenset[str]
    found: frozenset[str]
    """The kinds that had a field, even an empty one."""
    unread: tuple[str, ...]
    """The names of its other numbers."""


class MissingKinds:
    """A device may send its kinds in turns, and other numbers besides, so neither is a fault by itself.

    But a number that has only come since a kind was last found may be that kind.
    """

    def __init__(self) -> None:
        self._names: dict[tuple[str, str], dict[str, int]] = {}
        """Each device's unread names, numbered as they first came."""
        self._cleared: dict[tuple[str, str, str], int] = {}
        """How many of those had come when a kind was last found."""
        self.doubts: dict[tuple[str, str, str], str] = {}
        """For each kind that is missing now, what was first said of it."""

    def check(self, contents: Contents) -> list[str]:
        """Names each kind that is missing beside such a number."""
        place, texts = (contents.device, contents.part), []
        names = self._names.setdefault(place, {})
        for name in contents.unread:
            if len(names) < NAMES_MAX:
                names.setdefault(name, len(names))
        for kind in sorted(contents.listed):
            key = *place, kind
            if kind in contents.found:
                self._cleared[key] = len(names)
                self.doubts.pop(key, None)
            elif new := [
                name
                for name in contents.unread
                if names.get(name, -1) >= self._cleared.get(key, 0) and _may_be(kind, name)
            ]:
                where = f" in {contents.part!r}" if contents.part else ""
                text = f"{contents.device!r} sent no {kind}{where}, and nothing reads its {new!r:.80}"
                texts.append(self.doubts.setdefault(key, text))
        return texts


def _may_be(kind: str, name: str) -> bool:
    """A name of something else is passed over, unless it also names this kind, as `pm25_count` does."""
    name = name.lower()
    if re.search(_BUILT_IN.get(kind, re.escape(kind)), name):
        return True
    if own := _HOUSEKEEPING.search(name):
        return kind not in _BUILT_IN and own[0] in kind
    return not (kind in _BUILT_IN and _OTHER_QUANTITY.search(name))
