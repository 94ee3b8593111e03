"""Finds a listed kind whose values come under a name that nothing reads, as after a mistyped path."""

import re
from typing import NamedTuple

NAMES_MAX = 256
"""That are remembered for each device."""
_HOUSEKEEPING = re.compile(
    r"bat|volt|vdd|vcc|rssi|snr|signal|linkquality|uptime|count|cnt|seq|version|firmware", re.IGNORECASE
)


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
            if len(names) < NAMES_MAX and not _HOUSEKEEPING.search(name):
                names.setdefault(name, len(names))
        for kind in sorted(contents.listed):
            key = *place, kind
            if kind in contents.found:
                self._cleared[key] = len(names)
                self.doubts.pop(key, None)
            elif new := [
                name for name in contents.unread if names.get(name, -1) >= self._cleared.get(key, 0)
            ]:
                where = f" in {contents.part!r}" if contents.part else ""
                text = f"{contents.device!r} sent no {kind}{where}, and nothing reads its {new!r:.80}"
                texts.append(self.doubts.setdefault(key, text))
        return texts
