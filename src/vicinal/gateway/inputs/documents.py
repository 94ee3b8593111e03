"""Finds things in a JSON document."""

import json
import re
from contextlib import suppress
from datetime import datetime
from typing import Any

from vicinal.core.dates.iso_time import parse_iso
from vicinal.core.errors import InputError
from vicinal.core.timing import TIME_S_MAX
from vicinal.gateway.inputs.readings import number_in
from vicinal.gateway.inputs.time_spellings import as_iso

DEPTH_MAX = 32
KEY_CHARACTERS_MAX = 200
Keys = tuple[str | int, ...]
"""The way to a value. A number is a place in an array."""
Leaves = dict[Keys, Any]
USUAL_TIME = re.compile(
    r"\d{4}-\d\d-\d\d[T ]([01]\d|2[0-3]):\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:[0-5]\d)?", re.ASCII
)
"""RFC 3339, which Python reads rightly, and the same with no zone."""
DOT_NET_TIME = re.compile(r"/Date\((\d{13})([-+]\d{4})?\)/", re.ASCII)
MODERN_S = 1e9, 4.2e9
_NAME_KEYS = "value_type", "name", "type", "key", "variable", "parameter"


def find(document: Any, path: str) -> tuple[Keys, Any] | None:
    """The value at a dotted path. Any key may itself hold dots, and a number picks from an array."""
    if not path:
        return (), document
    if isinstance(document, dict) and path in document:
        return (path,), document[path]
    if "." not in path and not isinstance(document, list):
        return None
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


def by_name(pairs: list[Any]) -> dict[str, Any] | None:
    """An array such as [{"name": "pm25", "value": 8}] as an object. None if it is no such array.

    An entry that says more, such as its unit, stays an object. Raises `InputError` if two of a name differ.
    """
    found: dict[str, Any] = {}
    for pair in pairs:
        keys = (
            [key for key in _NAME_KEYS if key in pair] if isinstance(pair, dict) and "value" in pair else []
        )
        if not (keys and isinstance(name := pair[keys[0]], str)):
            return None
        value = pair["value"] if len(pair) == 2 else {key: pair[key] for key in pair if key != keys[0]}
        if found.setdefault(name, value) != value:
            raise InputError(f"{name!r:.60} is given twice in one message, with different values")
    return found


def value_at(document: Any, path: str) -> Any:
    return found[1] if (found := find(document, path)) else None


def leaves_of(document: Any, start: Keys = (), skip: object = None) -> Leaves:
    """Its numbers, texts and nulls, at any depth. `start` is the way to the document itself.

    The array or object `skip` counts as one leaf.
    """
    if not isinstance(document, dict | list) or document is skip:
        return {start: document}
    if len(start) > DEPTH_MAX:
        raise InputError(f"the message has over {DEPTH_MAX} levels")
    found: Leaves = {}
    for key, inner in document.items() if isinstance(document, dict) else enumerate(document):
        found |= leaves_of(inner, (*start, key), skip)
    return found


def flatten(document: Any, skip: object, layout: list[Any], leaves: list[Any], depth: int = 0) -> None:
    """Appends the values of `leaves_of`, and a `layout` that is equal only where their keys are."""
    if depth > DEPTH_MAX:
        raise InputError(f"the message has over {DEPTH_MAX} levels")
    if type(document) is dict:
        layout += len(leaves), tuple(document)
        document = document.values()
    elif type(document) is list:
        layout += len(leaves), len(document)
    else:
        document = (document,)
    for each in document:
        if (type(each) is dict or type(each) is list) and each is not skip:
            flatten(each, skip, layout, leaves, depth + 1)
        else:
            leaves.append(each)


def at_keys(document: Any, keys: Keys) -> Any:
    for key in keys:
        document = document[key]
    return document


def is_within(keys: Keys, outer: Keys) -> bool:
    return keys[: len(outer)] == outer


def toml_text(value: object) -> str:
    """TOML writes a text, a number or an array of numbers as JSON does."""
    return json.dumps(value, ensure_ascii=False)


def path_of(keys: Keys) -> str:
    return ".".join(map(str, keys))


def names_in(keys: Keys) -> list[str]:
    """Without the places in arrays."""
    return [key for key in keys if isinstance(key, str)]


def time_in(stamp: Any) -> float | None:
    """Parses Unix time in seconds to nanoseconds, whose ranges do not overlap, or ISO 8601 with a zone."""
    if (number := number_in(stamp)) is not None and 0 < number < 1000 * TIME_S_MAX:
        return number if number < TIME_S_MAX else number / 1000
    for per_s in (1e6, 1e9) if number else ():
        if number and MODERN_S[0] <= number / per_s <= MODERN_S[1]:
            return number / per_s
    if isinstance(stamp, str) and (wrapped := DOT_NET_TIME.fullmatch(stamp)):
        return time_in(wrapped[1])
    if (moment := moment_in(stamp)) and moment.tzinfo and 0 < (time_s := moment.timestamp()) < TIME_S_MAX:
        return time_s
    return None


def moment_in(stamp: Any) -> datetime | None:
    """Parses ISO 8601, with or without a zone, and the forms that `as_iso` knows."""
    if isinstance(stamp, str):
        with suppress(ValueError, OverflowError):
            if USUAL_TIME.fullmatch(stamp):
                return datetime.fromisoformat(stamp)
            return parse_iso(as_iso(stamp))
    return None
