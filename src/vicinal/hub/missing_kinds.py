"""Finds a listed kind whose values a device sends under a name that nothing reads. Decisions only.

A gateway judges each device by its own messages. A hub parses few of those, since templates take the rest.
So what one device has shown to be harmless holds for all of the same kinds, unless the name is like the
kind's own. No template takes a value of a kind that is in doubt for its device, so that the doubt can end.
"""

from collections import defaultdict
from functools import lru_cache

from vicinal.core.hints.headings import stands_for
from vicinal.gateway.inputs.missing_kinds import NAMES_MAX, Contents, may_be

_Place = tuple[str, str, str]
"""A device, a part of its messages, and a kind."""


class FleetKinds:
    def __init__(self) -> None:
        self._harmless = defaultdict[tuple[frozenset[str], str, str], set[str]](set)
        """By devices' listed kinds, a part and a kind: the names that are not that kind."""
        self._cleared: dict[_Place, set[str]] = {}
        """The same for single devices, and only the names that are like the kind's."""
        self._doubts: dict[_Place, tuple[str, set[str]]] = {}
        """What was first said of each kind that is missing, and the names that may have it."""
        self.doubted: dict[str, set[str]] = {}
        """The kinds that are in doubt among each device's present values, if any are."""

    def check(self, contents: Contents) -> tuple[list[str], bool]:
        """Names each kind that is missing beside such a name.

        Also returns whether the same message would be sound from any device of the same kinds.
        """
        texts, is_common, device, unread = [], True, contents.device, contents.unread[:NAMES_MAX]
        for kind in sorted(contents.listed):
            place, harmless = (
                (device, contents.part, kind),
                self._harmless[contents.listed, contents.part, kind],
            )
            if kind in contents.found:
                self._clear(place, harmless, unread)
            elif names := [name for name in unread if name not in harmless and may_be(kind, name)]:
                is_common = False
                if names := [name for name in names if name not in self._cleared.get(place, ())]:
                    texts.append(self._doubt(place, f"{contents.doubt_of(kind)} {names!r:.80}", names))
        return texts, is_common

    def _doubt(self, place: _Place, text: str, names: list[str]) -> str:
        if place not in self._doubts:
            self._doubts[place] = text, set()
            device, part, kind = place
            if not part:
                self.doubted.setdefault(device, set()).add(kind)
        first, known = self._doubts[place]
        known.update(names[: max(NAMES_MAX - len(known), 0)])
        return first

    def _clear(self, place: _Place, harmless: set[str], unread: tuple[str, ...]) -> None:
        device, part, kind = place
        names = set(unread)
        if doubt := self._doubts.pop(place, None):
            names |= doubt[1]
            if not part and (left := self.doubted.pop(device) - {kind}):
                self.doubted[device] = left
        for name in names - harmless:
            own = self._cleared.setdefault(place, set()) if _is_like(kind, name) else harmless
            if len(own) < NAMES_MAX:
                own.add(name)


@lru_cache(maxsize=4096)
def _is_like(kind: str, name: str) -> bool:
    return stands_for(kind, name.lower())
