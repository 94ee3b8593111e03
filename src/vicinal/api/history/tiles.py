"""Some windows of a cell's sensors, stored so that one sensor's are a single small read.

A *tile* has a few rows of all those windows, and the curves that they use. A file has its contents, and then
for each run of blocks a table of where its tiles lie, and the tiles. Each has a checksum.
"""

import itertools
import struct
import zlib
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from vicinal.archive.tables.parquet import checked
from vicinal.archive.tables.windows import STATE
from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.errors import Damaged
from vicinal.core.settings.configuration import Name
from vicinal.replication.store import Value
from vicinal.results.block import SensorRows, View
from vicinal.results.codec import PackedSensors, decode_configuration
from vicinal.results.columns import unpack

TILE_VALUES = 16 * 360
TYPES = {name: np.dtype(kind) for name, kind in {"mean": np.float32, **STATE}.items()}
_PREFIX = struct.Struct("<II")
"""The size and checksum of the contents."""
_PLACE = struct.Struct("<QII")
"""A tile's start after its table's, its size, and its checksum."""

Read = Callable[[int, int], bytes]
"""Takes a start and a size."""


class Part(msgspec.Struct, array_like=True):
    """A run of blocks."""

    configuration: Name | None
    limits: bytes
    windows: list[int]
    serials: list[int]
    with_means: list[int]
    """The windows whose blocks have `PeriodMeans`, which tiles lack."""
    tile_rows: int
    start: int
    """Of its table, after the contents."""


class _Contents(msgspec.Struct, array_like=True):
    label: str
    parts: list[Part]


class _Tile(msgspec.Struct, array_like=True):
    columns: list[bytes]
    """In the order of `TYPES`, as `_packed` gives them."""
    curves: bytes
    """Compressed: each curve's bound, and then its likely range if any block has those."""
    ranges: int
    differing: dict[View, list[int]]
    """The rows at which a view may differ from what was read."""


_decode_contents = msgspec.msgpack.Decoder(_Contents).decode
_decode_tile = msgspec.msgpack.Decoder(_Tile).decode


class Opened(NamedTuple):
    """A block."""

    window: int
    serial: int
    configuration: Name | None
    sensors: PackedSensors

    @classmethod
    def of(cls, value: Value) -> "Opened":
        return cls(
            value.window, value.serial, decode_configuration(value.summary), PackedSensors(value.detail)
        )


def write(label: str, blocks: Sequence[Opened]) -> bytes:
    """The blocks must be in order."""
    parts, body, start = [], list[bytes](), 0
    for (name, limits), alike in itertools.groupby(blocks, lambda b: (b.configuration, b.sensors.limits)):
        run = list(alike)
        part = Part(
            name,
            unpack(limits).astype("<f4").tobytes() if limits else b"",
            [block.window for block in run],
            [block.serial for block in run],
            [block.window for block in run if block.sensors.means],
            max(TILE_VALUES // len(run), 1),
            start,
        )
        tiles, table = _tiles_of([block.sensors for block in run], part.tile_rows), []
        at = _PLACE.size * len(tiles)
        for number, tile in enumerate(tiles):
            table.append(_PLACE.pack(at, len(tile), zlib.crc32(tile, _seed(label, part, number))))
            at += len(tile)
        parts.append(part)
        body += table + tiles
        start += at
    head = msgspec.msgpack.encode(_Contents(label, parts))
    return b"".join([_PREFIX.pack(len(head), zlib.crc32(head)), head, *body])


def _tiles_of(blocks: list[PackedSensors], tile_rows: int) -> list[bytes]:
    """It unpacks one column at a time, since a full cell's hour would take 500 MB."""
    size, compress = len(blocks[0].column("mean")), zstandard.ZstdCompressor(level=1).compress
    curves, numbers = _distinct_curves([block.decode(np.zeros(0, np.intp)) for block in blocks])
    tiles = [_Tile([], b"", curves.shape[1], {}) for _ in range(0, size, tile_rows)]
    for name, kind in TYPES.items():
        column = np.empty((len(blocks), size), np.int32 if name == "shape" else kind)
        for at, block in enumerate(blocks):
            column[at] = numbers[at].take(block.column(name)) if name == "shape" else block.column(name)
        for number, tile in enumerate(tiles):
            values = np.ascontiguousarray(column[:, number * tile_rows : (number + 1) * tile_rows].T).ravel()
            if name == "shape":
                used, values = np.unique(values[:1] if _is_constant(values) else values, return_inverse=True)
                tile.curves = compress(curves[used].tobytes())
            tile.columns.append(_packed(values.astype(kind, copy=False), compress))
    for view in sorted({view for block in blocks for view in block.views}):
        for row in np.unique(np.concatenate([block.differing(view) for block in blocks])).tolist():
            tiles[row // tile_rows].differing.setdefault(view, []).append(row)
    return list(map(msgspec.msgpack.encode, tiles))


def _distinct_curves(blocks: list[SensorRows]) -> tuple[Floats, list[Ints]]:
    """(curves, ranges, 2, KNOTS), and for each block the numbers of its own among them."""
    has_likely = any(block.likely_curves is not None for block in blocks)
    tables = [np.stack([b.curves, b.likely().curves] if has_likely else [b.curves], axis=1) for b in blocks]
    every = np.concatenate(tables, dtype="<f4")
    bits = every.reshape(len(every), -1).view(f"V{every[0].nbytes}").ravel()
    _, firsts, numbers = np.unique(bits, return_index=True, return_inverse=True)
    return every[firsts], np.split(numbers, np.cumsum([len(table) for table in tables[:-1]], dtype=np.intp))


def _is_constant(values: NDArray[Any]) -> bool:
    data = values.tobytes()
    return data == data[: values.itemsize] * len(values)


def _packed(values: NDArray[Any], compress: Callable[[bytes], bytes]) -> bytes:
    """The one value that all have, or else every first byte, every second and so on, compressed."""
    if _is_constant(values):
        return values[:1].tobytes()
    return compress(values.view(np.uint8).reshape(-1, values.itemsize).T.tobytes())


def _seed(label: str, part: Part, number: int) -> int:
    """So that a sound tile in the wrong place fails its checksum."""
    return zlib.crc32(f"{label} {part.start} {number}".encode())


class Tiles:
    """One file. It raises `Damaged`."""

    _decompress = zstandard.ZstdDecompressor().decompress

    def __init__(self, read: Read, label: str) -> None:
        size, checksum = _PREFIX.unpack(read(0, _PREFIX.size))
        contents = _decode_contents(checked(read(_PREFIX.size, size), checksum, "its contents"))
        if contents.label != label:
            raise Damaged("it belongs elsewhere")
        self.parts: list[Part] = contents.parts
        self._read, self._label, self._start = read, label, _PREFIX.size + size

    def rows(self, part: Part, rows: Ints, at: Ints | slice, view: View) -> SensorRows | None:
        """These rows of the first window among those `at`, then of the second. None without their view."""
        shape, wanted = (len(part.windows), len(rows)), rows.tolist()
        columns = {n: np.empty(shape, np.int32 if n == "shape" else kind) for n, kind in TYPES.items()}
        tables: list[Floats] = []
        for number in sorted({row // part.tile_rows for row in wanted}):
            tile = self._tile(part, number)
            if not set(tile.differing.get(view, ())).isdisjoint(wanted):
                return None
            places = [place for place, row in enumerate(wanted) if row // part.tile_rows == number]
            for (name, kind), packed in zip(TYPES.items(), tile.columns, strict=True):
                self._unpack(
                    packed, kind, [wanted[place] % part.tile_rows for place in places], columns[name], places
                )
            if tables:
                columns["shape"][:, places] += sum(map(len, tables))
            tables.append(
                np.frombuffer(self._decompress(tile.curves), "<f4").reshape(-1, tile.ranges, 2, KNOTS)
            )
        curves = np.concatenate(tables or [np.zeros((1, 1, 2, KNOTS), np.float32)])
        return SensorRows(
            **{name: column[at].ravel() for name, column in columns.items()},
            curves=curves[:, 0],
            likely_curves=curves[:, 1] if curves.shape[1] > 1 else None,
            limits=np.frombuffer(part.limits, "<f4").reshape(-1, 2) if part.limits else None,
        )

    def _tile(self, part: Part, number: int) -> _Tile:
        table = self._start + part.start
        start, size, checksum = _PLACE.unpack(self._read(table + _PLACE.size * number, _PLACE.size))
        data = self._read(table + start % (1 << 62), size)
        if zlib.crc32(data, _seed(self._label, part, number)) != checksum:
            raise Damaged("a tile fails its checksum")
        return _decode_tile(data)

    def _unpack(
        self, packed: bytes, kind: np.dtype[Any], rows: list[int], column: NDArray[Any], places: list[int]
    ) -> None:
        """Puts these rows of a tile at these places of a column, which is (windows, rows)."""
        if len(packed) == kind.itemsize:
            values = [np.frombuffer(packed, kind)] * len(rows)
        else:
            planes = np.frombuffer(self._decompress(packed), np.uint8).reshape(kind.itemsize, -1, len(column))
            values = [planes[:, row].T.copy().view(kind)[:, 0] for row in rows]
        for place, its in zip(places, values, strict=True):
            column[:, place] = its
