"""The hours of many sensors, districts or places, in a form that is small and quick to read."""

import itertools
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec
import numpy as np
import zstandard

from vicinal.core.arrays import Bools, Floats
from vicinal.core.errors import Damaged
from vicinal.results.columns import Column, pack, rounded_up, unpack

FORMAT = 1
EDITION = 2
"""Raise it when the tables' values change, so that compacted days are built again."""
_ARRAYS = ("measured", "mean", "down", "up", "suspect")


@dataclass(frozen=True)
class HourTable:
    """One scope's hours of one kind. Arrays are (hours, ids). A kind that has an Leq is given by that."""

    scope: str
    kind: str
    ids: bytes
    """A list in MessagePack. It seldom changes, so a reader need not decode it each time."""
    starts_s: list[int]
    measured: Floats
    """The mean of the readings that were received. NaN if they are too few."""
    mean: Floats
    """As published. NaN if unknown."""
    down: Floats
    up: Floats
    """From that mean to each end of its bound."""
    suspect: Bools
    shared: dict[int, Floats] = field(default_factory=dict)
    """By the start of each hour that a recut divides: the cell's sums, as in `results.capture`."""
    heard: Floats | None = None
    """(2, hours, ids), for sensors: the readings that came, and those due in the published windows.

    Both are shares of a whole hour's. Tables from before 0.4.0.dev3 have none.
    """

    def within(self, starts_s: Container[int]) -> "HourTable":
        """With only the hours that begin at those times."""
        kept = [at for at, start_s in enumerate(self.starts_s) if start_s in starts_s]
        if len(kept) == len(self.starts_s):
            return self
        arrays: dict[str, Any] = {name: getattr(self, name)[kept] for name in _ARRAYS}
        arrays["heard"] = None if self.heard is None else self.heard[:, kept]
        return replace(self, starts_s=[self.starts_s[at] for at in kept], **arrays)


class _Stored(msgspec.Struct, array_like=True):
    scope: str
    kind: str
    ids: bytes
    starts_s: list[int]
    is_measured: Column
    measured: Column
    """Its XOR with `mean`, which is zero in an exact hour."""
    mean: Column
    down: Column
    up: Column
    suspect: Column
    shared: dict[int, Column] = {}
    heard: Column | None = None


def joined(tables: Iterable[HourTable]) -> Iterator[HourTable]:
    """Makes one table of those that follow one another, and have the same rows."""
    by_kind = sorted(tables, key=lambda table: (table.scope, table.kind))
    for _, group in itertools.groupby(by_kind, lambda table: (table.scope, table.kind, table.ids)):
        alike = list(group)
        arrays: dict[str, Any] = {
            name: np.concatenate([getattr(each, name) for each in alike]) for name in _ARRAYS
        }
        arrays["shared"] = {at_s: sums for each in alike for at_s, sums in each.shared.items()}
        if heard := [each.heard for each in alike if each.heard is not None]:
            arrays["heard"] = np.concatenate(heard, axis=1)
        yield replace(alike[0], starts_s=[at_s for each in alike for at_s in each.starts_s], **arrays)


def encode(tables: Iterable[HourTable]) -> bytes:
    """Values become float32, and bounds widen by under 1%."""
    body = msgspec.msgpack.encode(list(map(_stored, tables)))
    return bytes([FORMAT]) + zstandard.ZstdCompressor(level=1, write_checksum=True).compress(body)


def decode(data: bytes) -> list[HourTable]:
    if data[:1] != bytes([FORMAT]):
        raise Damaged("a table of hours is in the format of another release")
    try:
        body = zstandard.decompress(memoryview(data)[1:])
        return list(map(_table, msgspec.msgpack.decode(body, type=list[_Stored])))
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise Damaged(f"a table of hours cannot be read: {error}") from error


def _stored(table: HourTable) -> _Stored:
    mean, is_measured = table.mean.astype(np.float32), np.isfinite(table.measured)
    measured = (table.measured.astype(np.float32).view(np.uint32) ^ mean.view(np.uint32)) * is_measured
    reach = (rounded_up(np.nan_to_num(each)) for each in (table.down, table.up))
    columns: Iterator[Any] = map(pack, (is_measured, measured, mean, *reach, table.suspect))
    stored = _Stored(table.scope, table.kind, table.ids, table.starts_s, *columns)
    stored.shared = {at_s: pack(sums) for at_s, sums in table.shared.items()}
    if table.heard is not None:
        stored.heard = pack(table.heard.astype(np.float16).view(np.uint16))
    return stored


def _table(stored: _Stored) -> HourTable:
    mean = unpack(stored.mean)
    measured = (unpack(stored.measured) ^ mean.view(np.uint32)).view(np.float32)
    measured[~unpack(stored.is_measured)] = np.nan
    down, up, suspect = map(unpack, (stored.down, stored.up, stored.suspect))
    shared = {at_s: unpack(sums) for at_s, sums in stored.shared.items()}
    heard = None if stored.heard is None else unpack(stored.heard).view(np.float16).astype(np.float32)
    whose = stored.scope, stored.kind, stored.ids
    return HourTable(*whose, stored.starts_s, measured, mean, down, up, suspect, shared, heard)
