"""Finds a listed kind whose values come under a name that nothing reads, as after a mistyped path."""

import re
from typing import NamedTuple

from vicinal.core.hints.headings import KIND_NAMES, is_unshipped, stands_for

NAMES_MAX = 256
"""How many names are remembered for each device."""
_HOUSEKEEPING = re.compile(
    r"bat|volt|vdd|vcc|rssi|snr|signal|linkquality|uptime|count|cnt|seq|version|firmware|interval|timestamp"
    r"|latitude|longitude|altitude|hdop|status|error|(?<![a-z])(lat|lon|lng|alt|f?port|type|mode|fw|ts)(?![a-z])"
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

    def doubt_of(self, kind: str) -> str:
        where = f" in {self.part!r}" if self.part else ""
        return f"{self.device!r} sent no {kind}{where}, and nothing reads its"

    def ends_doubt(self, text: str) -> bool:
        return text.startswith(tuple(map(self.doubt_of, self.found)))


Harmless = list[tuple[str, str, str, list[str]]]
"""A device, a part and a kind, with the names that are known not to be that kind."""


class MissingKinds:
    """A device may send its kinds in turns, and other numbers besides, so neither is a fault by itself.

    But a number that has only come since a kind was last found may be that kind.
    """

    def __init__(self, harmless: Harmless) -> None:
        self._names: dict[tuple[str, str], set[str]] = {}
        """Each device's unread names."""
        self._cleared = {(device, part, kind): set(names) for device, part, kind, names in harmless}
        """Those that had come when a kind was last found."""
        for device, part, _, names in harmless:
            self._names.setdefault((device, part), set()).update(names)
        self.has_learned = False
        """Whether `harmless` has changed since it was last called."""
        self.doubts: dict[tuple[str, str, str], str] = {}
        """For each kind that is missing now, what was first said of it."""

    def harmless(self) -> Harmless:
        self.has_learned = False
        return [(*key, sorted(names)) for key, names in self._cleared.items()]

    def check(self, contents: Contents) -> list[str]:
        """Names each kind that is missing beside such a number."""
        place, texts = (contents.device, contents.part), []
        names = self._names.setdefault(place, set())
        for name in contents.unread:
            if len(names) < NAMES_MAX:
                names.add(name)
        for kind in sorted(contents.listed):
            cleared = self._cleared.get(key := (*place, kind), ())
            if kind in contents.found:
                if len(names) > len(cleared):
                    self._cleared[key], self.has_learned = names.copy(), True
                self.doubts.pop(key, None)
            elif new := [
                name
                for name in contents.unread
                if name in names and name not in cleared and may_be(kind, name)
            ]:
                text = f"{contents.doubt_of(kind)} {new!r:.80}"
                texts.append(self.doubts.setdefault(key, text))
        return texts


def may_be(kind: str, name: str) -> bool:
    """A name of something else is passed over, unless it also names this kind, as `pm25_count` does."""
    if stands_for(kind, name.lower()):
        return True
    if own := _HOUSEKEEPING.search(name.lower()):
        return kind not in KIND_NAMES and own[0] in kind
    return not (kind in KIND_NAMES and is_unshipped(name))
