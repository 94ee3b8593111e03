"""Sorts rows that come in any order into windows, in bounded memory.

Time is cut into slots of one period, and each sensor keeps its earliest reading in each slot. A row becomes
a 64-bit key, its place in the slot above its value's bits, so "earliest" is a minimum that does not depend
on order or on repeats. Keys are filed by stretch of time, and each stretch is laid out densely in turn.
"""

import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.timing import Timing
from vicinal.recording.rows import Readings

STRETCH_CELLS = 1 << 22
MEMORY_BYTES_MAX = 64 << 20

_RECORD = np.dtype([("cell", "<u4"), ("key", "<u8")])
_ROW = np.dtype([("time_us", "<i8"), ("sensor", "<i4"), ("value", "<f4")])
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
            _spill(spill, pieces, records, stretch, (slot >= 0) & (slot < len(windows) * timing.readings))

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


def rows_by_window(
    batches: Iterable[Readings], sensors: int, windows: range, timing: Timing
) -> Iterator[Readings]:
    """All the rows of each of `windows`, in the order in which they came."""
    stretch_windows, window_us = (
        max(1, STRETCH_CELLS // (4 * sensors * timing.readings)),
        timing.window_s * 1_000_000,
    )
    pieces: dict[int, list[tuple[int, int]]] = defaultdict(list)
    with tempfile.SpooledTemporaryFile(MEMORY_BYTES_MAX, prefix="vicinal-") as spill:
        for rows in batches:
            window, records = rows.time_us // window_us - windows.start, np.rec.fromarrays(list(rows), _ROW)
            _spill(spill, pieces, records, window // stretch_windows, (window >= 0) & (window < len(windows)))
        for number, first in enumerate(windows[::stretch_windows]):
            stored = np.concatenate([np.empty(0, _ROW), *_reread(spill, pieces.pop(number, []), _ROW)])
            stored = stored[np.argsort(stored["time_us"] // window_us, kind="stable")]
            edges = np.arange(first, min(first + stretch_windows, windows.stop) + 1)
            for start, end in pairwise(np.searchsorted(stored["time_us"] // window_us, edges).tolist()):
                yield Readings(*(stored[name][start:end] for name in Readings._fields))


def _spill(
    spill: IO[bytes],
    pieces: dict[int, list[tuple[int, int]]],
    records: NDArray[Any],
    stretch: Ints,
    wanted: Bools,
) -> None:
    """Writes the `wanted` records, and notes where those of each stretch lie."""
    if not len(inside := np.flatnonzero(wanted)):
        return
    narrow = stretch[inside].astype(np.min_scalar_type(stretch[inside].max()))
    order = inside[np.argsort(narrow, kind="stable")]
    for part in np.split(order, np.flatnonzero(np.diff(stretch[order])) + 1):
        pieces[int(stretch[part[0]])].append((spill.tell(), len(part) * records.itemsize))
        spill.write(records.take(part).tobytes())


def _reread(
    spill: IO[bytes], pieces: list[tuple[int, int]], dtype: np.dtype[Any] = _RECORD
) -> Iterator[NDArray[Any]]:
    for offset, size in pieces:
        spill.seek(offset)
        yield np.frombuffer(spill.read(size), dtype)


def _count_unused(unused: Unused, keys: NDArray[Any], kept: NDArray[Any]) -> None:
    place = keys >> np.uint64(32)
    lost, same_time = (keys != kept) & (place < _LAST_PLACE), place == kept >> np.uint64(32)
    unused.later += int(np.count_nonzero(lost & ~same_time))
    unused.conflicting += int(np.count_nonzero(lost & same_time))
