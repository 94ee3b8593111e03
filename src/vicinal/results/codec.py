"""Blocks as bytes. `journal/block-format.md` has the reasons and `docs/results.md` the layout.

Each of the two parts is a format byte and a checksummed Zstandard frame of MessagePack. Arrays are stored
by field name and keep their type and every bit, so a decoded block reads exactly as its source did.
"""

from dataclasses import fields
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard

from vicinal.core.arrays import Ints
from vicinal.core.errors import Damaged, VicinalError
from vicinal.core.estimates import Evidence, Hole, Observations, Reason
from vicinal.results.block import Block, DistrictRows, SensorRows, Summary
from vicinal.results.columns import Column, pack, unpack, unpack_at

FORMAT = 2
"""Format 1 lacks the fields that have defaults here."""

T = TypeVar("T")
Columns = dict[str, Column]


class _Summary(msgspec.Struct, array_like=True):
    window: int
    districts: Columns
    silent_gateways: Column
    alerts: bytes
    configuration: tuple[int, bytes] | None = None


class _Lists(msgspec.Struct, array_like=True):
    """Lists of indices, end to end, as steps from one index to the next."""

    lengths: Column
    steps: Column


class _Hole(msgspec.Struct, array_like=True):
    total: int
    gateways: list[int]
    shape: int
    reason: Reason
    leq: float


class _Detail(msgspec.Struct, array_like=True):
    sensors: Columns
    holes: list[_Hole]
    covariances: Column
    """The lower triangle of each hole's, end to end."""
    evidence: tuple[_Lists, _Lists, _Lists]
    imputed_variance: Column
    outside: Columns


def encode(block: Block) -> tuple[bytes, bytes]:
    """The summary and the detail."""
    head = block.summary
    summary = _Summary(
        head.window, _pack_fields(head.districts), pack(head.silent_gateways), head.alerts, head.configuration
    )
    triangles = [hole.covariance[np.tri(len(hole.gateways), dtype=bool)] for hole in block.holes]
    detail = _Detail(
        _pack_fields(block.sensors),
        [_Hole(h.total, h.gateways.tolist(), h.shape, h.reason, h.leq) for h in block.holes],
        pack(np.concatenate([np.zeros(0, np.float32), *triangles])),
        (
            _pack_lists([each.targets for each in block.evidence]),
            _pack_lists([each.sensors for each in block.evidence]),
            _pack_lists([each.gateways for each in block.evidence]),
        ),
        pack(block.imputed_variance),
        _pack_fields(block.outside),
    )
    return _seal(summary), _seal(detail)


def decode_summary(summary: bytes) -> Summary:
    stored = _open(summary, _Summary)
    districts = _unpack_fields(stored.districts, DistrictRows)
    return Summary(
        stored.window, districts, unpack(stored.silent_gateways), stored.alerts, stored.configuration
    )


def decode(summary: bytes, detail: bytes) -> Block:
    stored = _open(detail, _Detail)
    return Block(
        decode_summary(summary),
        _unpack_fields(stored.sensors, SensorRows),
        _unpack_holes(stored),
        list(map(Evidence, *map(_unpack_lists, stored.evidence))),
        unpack(stored.imputed_variance),
        _unpack_fields(stored.outside, Observations),
    )


def decode_sensors(detail: bytes, rows: Ints) -> SensorRows:
    """Only these sensor rows, in this order."""
    columns = _open(detail, _Detail).sensors
    curves = unpack(columns.pop("curves"))
    return SensorRows(curves=curves, **{name: unpack_at(column, rows) for name, column in columns.items()})


def _pack_fields(arrays: Any) -> Columns:
    return {field.name: pack(getattr(arrays, field.name)) for field in fields(arrays)}


def _unpack_fields(columns: Columns, kind: type[T]) -> T:
    return kind(**{name: unpack(column) for name, column in columns.items()})


def _pack_lists(lists: list[Ints]) -> _Lists:
    joined = np.concatenate([[0], *lists], dtype=np.int32, casting="unsafe")
    steps = np.diff(joined)
    zigzag = (steps << 1) ^ (steps >> 31)
    return _Lists(pack(np.array([len(each) for each in lists], np.int32)), pack(zigzag))


def _unpack_lists(stored: _Lists) -> list[Ints]:
    zigzag = unpack(stored.steps)
    joined = np.cumsum((zigzag >> 1) ^ -(zigzag & 1))
    ends = np.cumsum(unpack(stored.lengths)).tolist()
    return [joined[start:end] for start, end in zip([0, *ends], ends, strict=False)]


def _unpack_holes(stored: _Detail) -> list[Hole]:
    triangles, at, holes = unpack(stored.covariances), 0, []
    for hole in stored.holes:
        size = len(hole.gateways)
        triangle = triangles[at : at + size * (size + 1) // 2]
        at += len(triangle)
        lower, covariance = np.tri(size, dtype=bool), np.empty((size, size), triangles.dtype)
        covariance[lower] = covariance.T[lower] = triangle
        gateways = np.array(hole.gateways, np.int32)
        holes.append(Hole(hole.total, gateways, covariance, hole.shape, hole.reason, hole.leq))
    return holes


def _seal(part: msgspec.Struct) -> bytes:
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    return bytes([FORMAT]) + compressor.compress(msgspec.msgpack.encode(part))


def _open(data: bytes, kind: type[T]) -> T:
    if data and not 1 <= data[0] <= FORMAT:
        raise VicinalError(f"a block has format {data[0]}, and this release reads up to {FORMAT}")
    try:
        return msgspec.msgpack.decode(zstandard.decompress(data[1:]), type=kind)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise Damaged(f"a block cannot be read: {error}") from error
