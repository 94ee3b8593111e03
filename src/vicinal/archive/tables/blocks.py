"""Takes the sensors' columns out of an encoded block, and puts them back to the same bytes.

What is left, the *remainder*, is a block with no sensor rows. Nothing else in it is interpreted here, so
every format of block passes through, with whatever fields it has.
"""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Any

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from vicinal.core.errors import Damaged
from vicinal.replication.store import Value
from vicinal.results.block import SENSOR_COLUMNS
from vicinal.results.columns import Column, pack, unpack

CURVE_COLUMNS = ("curves", "likely_curves")
_FIELDS = msgspec.msgpack.Decoder(list[msgspec.Raw])
_SENSORS = msgspec.msgpack.Decoder(dict[str, Column])


def decompressed(part: bytes) -> bytes:
    """A summary or a detail, with its format byte still first."""
    try:
        return part[:1] + zstandard.decompress(part[1:])
    except zstandard.ZstdError as error:
        raise Damaged(f"a block cannot be read: {error}") from error


def compressed(part: bytes) -> bytes:
    return part[:1] + zstandard.ZstdCompressor(level=1, write_checksum=True).compress(part[1:])


def remainder_of(detail: bytes) -> bytes:
    """A decompressed detail, less the columns that the tables hold and can give back byte for byte.

    Format 1 keeps all its columns, since its screened view is derived from them.
    """
    fields, sensors = _opened(detail)
    for name in sensors.keys() & {*SENSOR_COLUMNS, *CURVE_COLUMNS} if detail[0] > 1 else ():
        if pack(unpack(sensors[name])) == sensors[name]:
            sensors[name] = pack(np.zeros(0, sensors[name].dtype))
    return detail[:1] + msgspec.msgpack.encode([sensors, *fields[1:]])


def detail_of(remainder: bytes, columns: Mapping[str, NDArray[Any]]) -> bytes:
    fields, sensors = _opened(remainder)
    for name, left in sensors.items():
        if left.shape == (0,) and name in columns:
            sensors[name] = pack(columns[name].astype(left.dtype, copy=False))
    return remainder[:1] + msgspec.msgpack.encode([sensors, *fields[1:]])


def _opened(detail: bytes) -> tuple[list[msgspec.Raw], dict[str, Column]]:
    fields = _FIELDS.decode(memoryview(detail)[1:])
    return fields, _SENSORS.decode(fields[0])


class Fingerprint:
    """A hash of what blocks say, and not of how one release of Zstandard packs it. Add them in order."""

    def __init__(self, values: Iterable[Value] = ()) -> None:
        self._hash = hashlib.sha256()
        for value in values:
            self.add(value)

    def add(self, value: Value) -> None:
        parts = decompressed(value.summary), decompressed(value.detail)
        self._hash.update(msgspec.msgpack.encode([value.window, value.serial, value.used, *parts]))

    def __str__(self) -> str:
        return self._hash.hexdigest()
