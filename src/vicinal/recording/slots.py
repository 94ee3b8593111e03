"""Sorts rows that come in any order into windows, in bounded memory.

Time is cut into slots of one period, and each sensor keeps its earliest reading in each slot. A row becomes
a 64-bit key, its place in the slot above its value's bits, so "earliest" is a minimum that does not depend
on order or on repeats. Keys are filed by stretch of time, and each stretch is laid out densely in turn.
"""

import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Floats
from vicinal.core.timing import Timing
from vicinal.recording.rows import Readings

STRETCH_CELLS = 1 << 22
MEMORY_BYTES_MAX = 64 << 20

_RECORD = np.dtype([("cell", "<u4"), ("key", "<u8")])
_LAST_PLACE = np.uint64(1 << 31)
_EMPTY = np.iinfo(np.uint64).max  # its low half is a NaN


@dataclass
class Unused:
    """Counts the possible readings that lost their slot to another."""

    later: int = 0
    conflicting: int = 0
    """Readings with the time of the one that was kept, and another value."""


def by_window(
    batches: Iterable[Readings],
    sensors: int,
    windows: range,
    timing: Timing,
    limits: Floats | None = None,
    unused: Unused | None = None,
) -> Iterator[Floats]:
    """One (sensors, readings) float32 array for each of `windows`, NaN where there is no row.

    A value outside its sensor's `limits` takes a slot only if no other does.
    """
    stretch_windows = max(1, min(len(windows), STRETCH_CELLS // (sensors * timing.readings)))
    stretch_slots = stretch_windows * timing.readings
    period_us = timing.period_s * 1_000_000
    pieces: dict[int, list[tuple[int, int]]] = defaultdict(list)
    with tempfile.SpooledTemporaryFile(MEMORY_BYTES_MAX, prefix="vicinal-") as spill:
        for rows in batches:
            slot = rows.time_us // period_us - windows.start * timing.readings
            stretch = slot // stretch_slots
            records = np.empty(len(slot), _RECORD)
            records["cell"] = (slot - stretch * stretch_slots) * sensors + rows.sensor
            place = (rows.time_us % period_us // timing.period_s).astype(np.uint64)
            if limits is not None:
                possible = (limits[0, rows.sensor] <= rows.value) & (rows.value <= limits[1, rows.sensor])
                place[~possible] = _LAST_PLACE + np.isnan(rows.value[~possible])
            records["key"] = place << np.uint64(32) | rows.value.view(np.uint32)
            inside = np.flatnonzero((slot >= 0) & (slot < len(windows) * timing.readings))
            narrow = stretch[inside].astype(np.min_scalar_type(len(windows) // stretch_windows))
            order = inside[np.argsort(narrow, kind="stable")]
            for part in np.split(order, np.flatnonzero(np.diff(stretch[order])) + 1) if len(order) else ():
                pieces[int(stretch[part[0]])].append((spill.tell(), len(part) * _RECORD.itemsize))
                spill.write(records.take(part).tobytes())

        for number, first in enumerate(range(0, len(windows), stretch_windows)):
            keys = np.full(stretch_slots * sensors, _EMPTY, np.uint64)
            stored = pieces.pop(number, [])
            for records in _reread(spill, stored):
                np.minimum.at(keys, records["cell"].astype(np.intp), np.ascontiguousarray(records["key"]))
            crowded = sum(size for _, size in stored) > np.count_nonzero(keys != _EMPTY) * _RECORD.itemsize
            for records in _reread(spill, stored) if crowded else ():
                _count_unused(unused or Unused(), records["key"], keys[records["cell"]])
            values = keys.astype(np.uint32).view(np.float32).reshape(-1, timing.readings, sensors)
            for window in values[: len(windows) - first]:
                yield window.T.copy()


def _reread(spill: IO[bytes], pieces: list[tuple[int, int]]) -> Iterator[NDArray[Any]]:
    for offset, size in pieces:
        spill.seek(offset)
        yield np.frombuffer(spill.read(size), _RECORD)


def _count_unused(unused: Unused, keys: NDArray[Any], kept: NDArray[Any]) -> None:
    place = keys >> np.uint64(32)
    lost, same_time = (keys != kept) & (place < _LAST_PLACE), place == kept >> np.uint64(32)
    unused.later += int(np.count_nonzero(lost & ~same_time))
    unused.conflicting += int(np.count_nonzero(lost & same_time))
