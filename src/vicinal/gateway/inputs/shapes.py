"""Reduces a message to its shape: all that bears on what its values mean, without the values themselves.

Guesses are made from the shape alone, and kept with it. So a message of a known shape costs one walk.
"""

import math
import re
from collections.abc import Collection, Hashable, Sequence
from datetime import UTC, datetime
from functools import cached_property, lru_cache
from itertools import takewhile
from typing import Any, NamedTuple

from vicinal.core.hints import headings, signs
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.documents import (
    KEY_CHARACTERS_MAX,
    MODERN_S,
    USUAL_TIME,
    Keys,
    Leaves,
    flatten,
    is_within,
    leaves_of,
    names_in,
    path_of,
)
from vicinal.gateway.inputs.readings import number_in
from vicinal.gateway.inputs.stated_units import StatedUnits, heeds_any_text, is_description

BYTES_MAX = 4 << 20
"""About how much memory one input's shapes take. Then they are learned anew."""
_LEAF_BYTES, _SHAPE_BYTES = 300, 3000
_LARGE = MODERN_S[0] / 2
"""A smaller number is no time, and no counter that could soon be taken for one."""
_NUMBER, _TEXT = 2.0, ""
"""Each stands in a shape for any of its sort that tells nothing."""
_CALENDAR = "year", "month", "day", "hour", "minute", "second"
_MINUTES = 5
"""So many parts of a time reach down to its minute."""
_TRUTHS = {True: (True,), False: (False,)}
"""In a key of the cache, a bare `True` would equal 1."""


class Joined(str):
    """A time that came in parts or as an age, and so is at no path."""


class Shape:
    """One part of a message: its present values, or one stored reading, which has the rest as `outer`."""

    def __init__(self, leaves: Leaves, times: Collection[Keys], outer: "Shape | None" = None) -> None:
        self.leaves, self.times, self.outer = leaves, frozenset(times), outer
        self.known: dict[Hashable, Any] = {}
        """What has been worked out from it."""

    @cached_property
    def units(self) -> StatedUnits:
        return StatedUnits(self.leaves, self.outer.units if self.outer else None)


class Part(NamedTuple):
    shape: Shape
    times: Leaves
    """The leaves that may say when a reading was taken."""
    has_large_number: bool
    leaves: list[Any]
    layout: "_Layout"

    def real_leaves(self) -> Leaves:
        """The shape's leaves, with this message's values."""
        return {leaf.keys: self.leaves[leaf.place] for leaf in self.layout.heeded}


class _Leaf(NamedTuple):
    place: int
    keys: Keys
    is_telling: bool
    """Whether any text here belongs to the shape."""
    label: str
    """Its key, if a text here may name the quantity of a field such as `value`."""
    naming: Keys
    """Its keys without those that lead to values, as `building` may, and so name no other event."""


class _Layout:
    """The keys that many shapes may share."""

    def __init__(self, heeded: list[_Leaf], read: Collection[str]) -> None:
        """`read` has the names that lead to values."""
        self.heeded = heeded
        self.calendars = _calendars(heeded)
        self.ages = [(leaf, unit_s) for leaf in heeded if (unit_s := _age_unit_s(leaf.keys, read))]
        self.shapes: dict[Hashable, Shape] = {}

    def add_joined(self, times: Leaves, leaves: list[Any], now_s: float, fresh_s: float) -> None:
        for keys, places in self.calendars:
            times |= _joined(keys, [leaves[place] for place in places])
        for leaf, unit_s in self.ages:
            if (age_s := unread.age_in(leaves[leaf.place], unit_s)) > fresh_s and leaf.keys not in times:
                times[leaf.keys] = Joined(
                    datetime.fromtimestamp(now_s - min(age_s, unread.RECENT_S / 2), UTC).isoformat()
                )


class Shapes:
    """The shapes of one input's messages. Leaves at or under the `ignored` paths are no part of any."""

    def __init__(self, ignored: Collection[str], read: Collection[str] = (), fresh_s: float = 0.0) -> None:
        """`read` has the paths that lead to values. An age of up to `fresh_s` is no time."""
        self._fresh_s = fresh_s
        self._ignored = tuple(f"{path}." for path in ignored)
        self._read = {name for path in read for name in path.split(".")}
        self._ways = {name for name in self._read if not unread.speaks_of_time((name,))}
        self._layouts: dict[Hashable, _Layout] = {}
        self._bytes = 0
        self.learned = 0
        """How many messages' parts had a shape that was not known."""

    def is_ignored(self, keys: Keys) -> bool:
        """A path may give or leave out the places in arrays."""
        if not self._ignored:
            return False
        paths = path_of(keys), ".".join(names_in(keys))
        return any(f"{path}.".startswith(self._ignored) for path in paths)

    def part(
        self,
        document: Any,
        start: Keys,
        device: str,
        now_s: float,
        without: tuple[Keys, ...] = (),
        skip: object = None,
        outer: Shape | None = None,
    ) -> Part:
        """`start` is the way to the document. `skip` is an array or object that is among those `without`."""
        marks: list[Any] = [start, without]
        leaves: list[Any] = []
        flatten(document, skip, marks, leaves, len(start))
        if (layout := self._layouts.get(key := tuple(marks))) is None:
            layout = self._layouts[key] = self._layout(
                leaves_of(document, start, skip), without, len(repr(key))
            )
        tokens: list[Any] = []
        times: Leaves = {}
        has_large_number = False
        for place, keys, is_telling, label, naming in layout.heeded:
            value = leaves[place]
            if type(value) is str:
                token, may_be_time = (
                    _sort_of(value) if len(value) <= KEY_CHARACTERS_MAX else _sort_of.__wrapped__(value)
                )
                if value == device:
                    token = _NUMBER if token == _NUMBER else _TEXT
                elif is_telling or (label and _names_quantity(label, value[:KEY_CHARACTERS_MAX])):
                    token = _telling_text(value)
            elif value is None or type(value) is bool:
                token, may_be_time = None if value is None else _TRUTHS[value], False
            elif -_LARGE < value < _LARGE:
                token, may_be_time = (
                    value if is_telling and value in signs.TELLING_NUMBERS else _NUMBER,
                    False,
                )
            else:
                token, may_be_time = math.inf if number_in(value) is None else _NUMBER, True
            tokens.append(token)
            if may_be_time:
                has_large_number |= token != _TEXT
                if unread.is_time(naming, value, now_s):
                    times[keys] = value
        if layout.calendars or layout.ages:
            layout.add_joined(times, leaves, now_s, self._fresh_s)
        if (shape := layout.shapes.get(key := (*tokens, *times, outer))) is None:
            outline = {
                leaf.keys: token[0] if type(token) is tuple else token
                for leaf, token in zip(layout.heeded, tokens, strict=True)
            }
            self._spend(_SHAPE_BYTES + _LEAF_BYTES * len(outline))
            self.learned += 1
            shape = layout.shapes[key] = Shape(outline, times, outer)
        return Part(shape, times, has_large_number, leaves, layout)

    def _layout(self, leaves: Leaves, without: tuple[Keys, ...], key_bytes: int) -> _Layout:
        self._spend(key_bytes + _LEAF_BYTES * len(leaves))
        heeded = []
        for place, whole in enumerate(leaves):
            if not (any(is_within(whole, each) for each in without) or self.is_ignored(whole)):
                keys = tuple(key[:KEY_CHARACTERS_MAX] if isinstance(key, str) else key for key in whole)
                naming = (*(key for key in keys[:-1] if key not in self._ways), *keys[-1:])
                label = _label_of(*names_in(keys[-3:]))
                heeded.append(_Leaf(place, keys, heeds_any_text(keys), label, naming))
        return _Layout(heeded, self._read)

    def _spend(self, size: int) -> None:
        if self._bytes + size > BYTES_MAX:
            self._layouts, self._bytes = {}, 0
        self._bytes += size


@lru_cache(maxsize=4096)
def _sort_of(text: str) -> tuple[Any, bool]:
    """What stands for it in a shape, and whether it may be a time."""
    if USUAL_TIME.fullmatch(text):
        return _TEXT, True
    if (number := number_in(text)) is not None:
        return _NUMBER, number >= _LARGE
    gist = signs.gist_of(text)
    return gist if signs.units_in_value(gist) else _TEXT, unread.looks_dated(text)


def _calendars(heeded: list[_Leaf]) -> list[tuple[Keys, list[int]]]:
    """Each time that may come in parts, by name or in an array: the keys of the first, and all the places."""
    leaves = {(*each.keys[:-1], _part_of_time(each.keys[-1])): each for each in heeded if each.keys}
    found = []
    for (*way, first), leaf in leaves.items():
        if first == 0 and unread.speaks_of_time(leaf.keys):
            names: Sequence[str | int] = range(len(_CALENDAR))
        elif first in ("year", "date"):
            names = _CALENDAR if first == "year" else ("date", *_CALENDAR[3:])
        else:
            continue
        parts = [leaves[keys].place for keys in takewhile(leaves.__contains__, ((*way, n) for n in names))]
        is_whole = len(parts) >= (_MINUTES if first == 0 else names.index("hour") + 1)
        if is_whole and unread.is_time(leaf.naming, "2000-01-01T00:00", 0.0):
            found.append((leaf.keys, parts))
    return found


def _age_unit_s(keys: Keys, read: Collection[str]) -> float:
    """Zero unless it may be the values' age. One in an object such as `gps` is not."""
    *outer, name = names_in(keys) or [""]
    if outer and unread.age_unit_s(whole := f"{outer[-1]}_{name}") and unread.age_unit_s(outer[-1]):
        outer, name = outer[:-1], whole
    subject, age, unit = "_".join(headings.words_of(name)).rpartition("_age")
    is_read = any(headings.words_of(subject) == headings.words_of(each) for each in read)
    if subject and (is_read or any(headings.is_name_of(kind, subject) for kind in headings.KIND_NAMES)):
        name = age + unit
    return unread.age_unit_s(name) if all(each in read or is_description(each) for each in outer) else 0.0


def _part_of_time(key: str | int) -> str | int:
    """As `mon`, `hours` and `min` name one."""
    if isinstance(key, int) or len(name := key.lower().removesuffix("s")) < 3:
        return key
    name = "day" if name == "mday" else name
    return next((each for each in _CALENDAR if each.startswith(name)), name)


def _joined(keys: Keys, parts: list[Any]) -> Leaves:
    """Nothing if the first is neither a year nor a date alone."""
    first, *rest = (f"{n:02.0f}" if (n := number_in(each)) is not None else str(each) for each in parts)
    if re.fullmatch(r"(20)?\d\d", first):
        first, rest = "-".join([first, *rest[:2]]), rest[2:]
    is_date = re.fullmatch(r"\d+[-/.]\d+[-/.]\d+", first)
    return {keys: Joined(f"{first}T{':'.join(rest)}")} if rest and is_date else {}


def _telling_text(text: str) -> str:
    number = number_in(text)
    return signs.gist_of(text) if number is None or number in signs.TELLING_NUMBERS else str(_NUMBER)


@lru_cache(maxsize=1024)
def _label_of(*last: str) -> str:
    """For the last names on the way to a text, such as `parameter` and `name`."""
    ends = (".".join(last[at:]) for at in range(len(last)))
    names = [name for name in ends if headings.may_name_quantities(name)]
    return next(filter(headings.names_quantities, names), names[-1] if names else "")


@lru_cache(maxsize=4096)
def _names_quantity(label: str, text: str) -> bool:
    return bool(headings.stated_quantity(label, text))
