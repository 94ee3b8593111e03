"""Finds things in a JSON document."""

from collections.abc import Collection
from contextlib import suppress
from typing import Any

from vicinal.core.errors import InputError
from vicinal.core.iso_time import parse_iso
from vicinal.core.timing import TIME_S_MAX
from vicinal.gateway.inputs.readings import number_in

DEPTH_MAX = 32
KEY_CHARACTERS_MAX = 200
Keys = tuple[str | int, ...]
"""The way to a value. A number is a place in an array."""
Leaves = dict[Keys, Any]


def find(document: Any, path: str) -> tuple[Keys, Any] | None:
    """The value at a dotted path. Any key may itself hold dots, and a number picks from an array."""
    if not path:
        return (), document
    parts = path.split(".")
    for count in range(len(parts), 0, -1):
        text = ".".join(parts[:count])
        key: Any = int(text) if isinstance(document, list) and text.isdecimal() else text
        there = (
            key < len(document) if isinstance(key, int) else isinstance(document, dict) and key in document
        )
        if there and (found := find(document[key], ".".join(parts[count:]))):
            return (key, *found[0]), found[1]
    return None


def value_at(document: Any, path: str) -> Any:
    return found[1] if (found := find(document, path)) else None


def leaves_of(document: Any, start: Keys = (), without: Collection[Keys] = ()) -> Leaves:
    """Its numbers, texts and nulls, at any depth. `start` is the way to the document itself."""
    if not isinstance(document, dict | list):
        return {start: document}
    if len(start) > DEPTH_MAX:
        raise InputError(f"the message has over {DEPTH_MAX} levels")
    found: Leaves = {}
    for key, inner in document.items() if isinstance(document, dict) else enumerate(document):
        if (keys := (*start, key[:KEY_CHARACTERS_MAX] if isinstance(key, str) else key)) not in without:
            found |= leaves_of(inner, keys, without)
    return found


def path_of(keys: Keys) -> str:
    return ".".join(map(str, keys))


def names_in(keys: Keys) -> list[str]:
    """Without the places in arrays."""
    return [key for key in keys if isinstance(key, str)]


def time_in(stamp: Any) -> float | None:
    """Parses Unix seconds or milliseconds, whose ranges do not overlap, or ISO 8601 with a zone."""
    if (number := number_in(stamp)) is not None and 0 < number < 1000 * TIME_S_MAX:
        return number if number < TIME_S_MAX else number / 1000
    with suppress(ValueError, TypeError, OverflowError):
        if (moment := parse_iso(stamp)).tzinfo and 0 < moment.timestamp() < TIME_S_MAX:
            return moment.timestamp()
    return None
