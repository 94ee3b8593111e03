"""The large parts of a configuration. Each has a file, or from level 4 may be a `Delta` in the header."""

from collections.abc import Callable, Sequence
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from vicinal.core.sensors.city import City
from vicinal.core.sensors.delta import Delta
from vicinal.core.sensors.labels import Labels, LabelsDelta
from vicinal.core.sensors.places import Places
from vicinal.core.settings.configuration import District, SensorCalibration
from vicinal.site import sensor_file
from vicinal.site.files import unwrap

Calibrations = tuple[SensorCalibration, ...]
TYPES: dict[str, Any] = {
    "city": City,
    "retired": dict[str, str],
    "corrections": Calibrations,
    "districts": dict[str, District],
    "places": Places,
    "labels": Labels,
}
"""By what the fields of `Contents` are called on disk, which are also the suffixes of their files."""
MAGIC, FORMAT = sensor_file.MAGIC, 1
EDITED_KEPT = 12
"""Values of edited parts that stay in memory."""


class StoredPart:
    """One file, read on first use. Every configuration that keeps the part shares this object."""

    edited_rows = 0

    def __init__(self, path: Path, name: str, unstored: bytes | None = None) -> None:
        self.path, self.name, self._unstored = path, name, unstored

    @cached_property
    def value(self) -> Any:
        return msgspec.msgpack.decode(self.read(), type=TYPES[self.name])

    def forget(self) -> None:
        vars(self).pop("value", None)

    def read(self) -> memoryview:
        data = self.path.read_bytes() if self._unstored is None else self._unstored
        return unwrap(MAGIC, FORMAT, data, self.path)


class EditedPart:
    """The part before it, with some rows changed."""

    __slots__ = "delta", "edited_rows", "path", "previous"

    def __init__(self, path: Path, previous: "Part", delta: Delta) -> None:
        """`path` is that of the header which has the `delta`."""
        self.path, self.previous, self.delta = path, previous, delta
        self.edited_rows: int = previous.edited_rows + delta.rows
        """By all the edits since the part last had a file."""

    @property
    def value(self) -> Any:
        return _value_of(self)


Part = StoredPart | EditedPart


@lru_cache(EDITED_KEPT)
def _value_of(part: Part) -> Any:
    deltas = []
    while isinstance(part, EditedPart):
        deltas.append(part.delta)
        part = part.previous
    return _EDITORS[part.name].apply(part.value, [changes_in(part.name, each) for each in reversed(deltas)])


def changes_in(name: str, delta: Delta) -> Any:
    return _EDITORS[name].decoder.decode(delta.data)


def part_delta(name: str, old: Any, new: Any) -> Delta | None:
    """None if the part can only be stored whole. For a sensor list, see `list_delta`."""
    if name not in _EDITORS or (name == "labels" and old.names != new.names):
        return None
    rows, changes = _EDITORS[name].compare(old, new)
    return Delta(rows, msgspec.msgpack.encode(changes))


class _Editor(NamedTuple):
    decoder: msgspec.msgpack.Decoder[Any]
    compare: Callable[[Any, Any], tuple[int, Any]]
    """Of the old value and the new: how many rows differ, and the changes."""
    apply: Callable[[Any, Sequence[Any]], Any]


def _compare_retired(old: dict[str, str], new: dict[str, str]) -> tuple[int, dict[str, str | None]]:
    changes = {name: new.get(name) for name in old | new if old.get(name) != new.get(name)}
    return len(changes), changes


def _apply_retired(old: dict[str, str], edits: Sequence[dict[str, str | None]]) -> dict[str, str]:
    changed = old | {name: district for changes in edits for name, district in changes.items()}
    return {name: district for name, district in changed.items() if district is not None}


def _compare_calibrations(
    old: Calibrations, new: Calibrations
) -> tuple[int, list[tuple[SensorCalibration, bool]]]:
    """Each that differs, and whether it is added."""
    wanted = set(new)
    changes = [(each, each in wanted) for each in sorted(wanted.symmetric_difference(old))]
    return len(changes), changes


def _apply_calibrations(
    old: Calibrations, edits: Sequence[list[tuple[SensorCalibration, bool]]]
) -> Calibrations:
    changed = {each: is_added for changes in edits for each, is_added in changes}
    return tuple(sorted([*(each for each in old if each not in changed), *filter(changed.get, changed)]))


def _compare_labels(old: Labels, new: Labels) -> tuple[int, LabelsDelta]:
    delta = new.delta_from(old)
    return delta.rows(), delta


_EDITORS = {
    "retired": _Editor(msgspec.msgpack.Decoder(dict[str, str | None]), _compare_retired, _apply_retired),
    "corrections": _Editor(
        msgspec.msgpack.Decoder(list[tuple[SensorCalibration, bool]]),
        _compare_calibrations,
        _apply_calibrations,
    ),
    "labels": _Editor(msgspec.msgpack.Decoder(LabelsDelta), _compare_labels, Labels.edited),
}
