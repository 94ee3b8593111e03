"""Arrays as bytes, bit for bit, in a form that is small when most entries are the same."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

PROBES = 15
ONE_BY_ONE = 12
"""So few entries are picked out quicker without NumPy."""
FEW = 2000
"""With fewer entries than this, one transposed copy is quicker than a copy for each plane."""


class Column(msgspec.Struct, array_like=True, frozen=True):
    """A compressed array.

    It stores every entry's first byte, then the second, as high bytes compress well.
    """

    dtype: str
    shape: tuple[int, ...]
    usual: int | None
    """The bits of an entry that is left out wherever it occurs."""
    unusual: bytes
    """A bit an entry, set where it is stored. Empty if all of them are, or none."""
    planes: bytes


def pack(array: NDArray[Any]) -> Column:
    array = np.ascontiguousarray(array, array.dtype.newbyteorder("<"))
    bits = array.reshape(-1).view(f"<u{array.itemsize}")
    usual, unusual = _usual(bits), b""
    if usual is not None:
        differs = bits != usual
        bits = bits.compress(differs)
        unusual = np.packbits(differs).tobytes() if len(bits) else b""
    planes = bits.view(np.uint8).reshape(-1, array.itemsize).T.tobytes()
    return Column(array.dtype.str, array.shape, usual, unusual, planes)


def unpack(column: Column) -> NDArray[Any]:
    size, width = math.prod(column.shape), np.dtype(column.dtype).itemsize
    planes = np.frombuffer(column.planes, np.uint8).reshape(width, -1)
    entries = planes.T.copy() if planes.shape[1] < FEW else np.stack(list(planes), axis=1)
    bits = stored = entries.reshape(-1).view(f"<u{width}")
    if column.usual is not None:
        bits = np.full(size, column.usual, stored.dtype)
        if column.unusual:
            differs = np.unpackbits(np.frombuffer(column.unusual, np.uint8), count=size).view(bool)
            bits[differs.nonzero()] = stored
    return bits.view(column.dtype).reshape(column.shape)


def unpack_many(columns: Sequence[Column]) -> NDArray[Any]:
    """`np.stack` of the columns unpacked, with the work of one. They have one shape."""
    dtype, shape = columns[0].dtype, columns[0].shape
    if any(column.dtype != dtype for column in columns):
        return np.stack([unpack(column) for column in columns])
    size, width = math.prod(shape), np.dtype(dtype).itemsize
    none, every = bytes(-(-size // 8)), b"\xff" * -(-size // 8)
    flags = b"".join([every if each.usual is None else each.unusual or none for each in columns])
    stored = np.unpackbits(np.frombuffer(flags, np.uint8).reshape(len(columns), -1), 1, size).view(bool)
    lengths = [(each.planes, len(each.planes) // width) for each in columns]
    planes = (b"".join([data[at * n : at * n + n] for data, n in lengths]) for at in range(width))
    entries = np.stack([np.frombuffer(plane, np.uint8) for plane in planes], axis=1)
    bits = np.array([each.usual or 0 for each in columns], f"<u{width}")[:, None].repeat(size, 1)
    bits[stored] = entries.reshape(-1).view(f"<u{width}")
    return bits.view(dtype).reshape(len(columns), *shape)


def unpack_at(column: Column, at: NDArray[Any]) -> NDArray[Any]:
    """`unpack(column)[at]` for a flat column, without the work of the other entries."""
    if len(at) <= ONE_BY_ONE:
        return np.frombuffer(bytearray().join([_entry(column, each) for each in at.tolist()]), column.dtype)
    width = np.dtype(column.dtype).itemsize
    planes = np.frombuffer(column.planes, np.uint8).reshape(width, -1)
    bits = np.full(len(at), column.usual or 0, f"<u{width}")
    if column.usual is None:
        bits.view(np.uint8).reshape(-1, width)[:] = planes[:, at].T
    elif column.unusual:
        flags = np.frombuffer(column.unusual, np.uint8)
        byte, bit = at >> 3, at & 7
        stored = (flags[byte] >> (7 - bit)) & 1 == 1
        if stored.any():
            place = np.bitwise_count(flags).cumsum()[byte] - np.bitwise_count(flags[byte] & (255 >> bit))
            bits.view(np.uint8).reshape(-1, width)[stored] = planes[:, place[stored]].T
    return bits.view(column.dtype)


def _entry(column: Column, at: int) -> bytes:
    width, flags = int(column.dtype[2:]), column.unusual
    if column.usual is not None:
        if not flags or not flags[at >> 3] & (128 >> (at & 7)):
            return column.usual.to_bytes(width, "little")
        at = (int.from_bytes(flags[: (at >> 3) + 1]) >> (8 - (at & 7))).bit_count()
    return column.planes[at :: len(column.planes) // width]


def rounded_up(spread: NDArray[Any]) -> NDArray[np.float32]:
    """Rounds up, by at most 0.8%, to float32 whose two low bytes are zero and so free to store."""
    bits = spread.astype(np.float32).view(np.int32)
    return np.asarray(((bits + (bits > 0) * np.int32(0xFFFF)) & ~0xFFFF).view(np.float32))


def _usual(bits: NDArray[Any]) -> int | None:
    """A value that fills at least half of an even sample."""
    sample: list[int] = sorted(bits[:: len(bits) // PROBES + 1].tolist())
    if sample and 2 * sample.count(middle := sample[len(sample) // 2]) >= len(sample):
        return middle
    return None
