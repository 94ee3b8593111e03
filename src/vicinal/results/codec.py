"""Blocks as bytes. `journal/block-format.md` has the reasons for the layout.

Each of the two parts is a format byte and a checksummed Zstandard frame of MessagePack. Arrays are stored
by field name and keep their type and every bit, so a decoded block reads exactly as its source did.
"""

import threading
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import lru_cache
from typing import Any, TypeVar

import msgspec
import numpy as np
import zstandard

from vicinal.core.arrays import Bools, Ints
from vicinal.core.bounds.estimates import DistrictError, Evidence, Observations, Reason
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.errors import Damaged, VicinalError
from vicinal.results.block import (
    NO_STANDING,
    NO_SUSPECTS,
    SENSOR_COLUMNS,
    Block,
    DistrictRows,
    Heard,
    Overlay,
    Parts,
    PeriodMeans,
    SensorRows,
    Standing,
    Summary,
    Suspects,
    View,
    Watched,
)
from vicinal.results.columns import Column, pack, unpack, unpack_at, unpack_many
from vicinal.results.limits import names_rows

FORMAT, LEVEL_4_FORMAT, LEVEL_3_FORMAT, LEVEL_2_FORMAT = 8, 7, 6, 5
"""A part is written in the first only if a hole has its `room`, and in the second only if it holds
`first_suspects`, `first_stand_ins` or `unshown`. It is written in the third only if it holds something of
level 3: the homes and suspects of watched places, `Parts`, limits that name rows, or the last column of
`Heard.missing`.

Format 4 also lacks likely ranges, places, outages and periods' means. Format 3 also lacks `extra`, and
format 2 some columns of `Heard` and `Suspects`. Format 1 also lacks the fields that have defaults here, and
`_lift` does the rest."""
PLAIN_FORMAT = 4
"""A part that holds nothing newer is written in this format, which nodes at level 1 read too."""

_WATCHED = "mean", "offsets", "home", "suspects", "shift"

T = TypeVar("T")
Columns = dict[str, Column]


class _PerThread(threading.local):
    """Making a decompressor costs more than decompressing a summary, and threads cannot share one."""

    def __init__(self) -> None:
        self.decompress = zstandard.ZstdDecompressor().decompress


_own = _PerThread()


class _Summary(msgspec.Struct, array_like=True):
    window: int
    districts: Columns
    silent_gateways: Column
    alerts: bytes
    configuration: tuple[int, bytes] | None = None
    suspects: Columns | None = None
    screened: Columns | None = None
    """Only the columns that differ from those of `districts`, as in `first`."""
    first: Columns | None = None
    heard: Columns | None = None
    outages: bytes = b""
    watched: tuple[list[str], Columns] | None = None
    first_suspects: Columns | None = None
    unshown: Column | None = None
    """That of `watched`."""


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
    """The lower triangle of each hole's, end to end, and then of each screened and each first hole's."""
    evidence: tuple[_Lists, _Lists, _Lists]
    imputed_variance: Column
    outside: Columns
    overlays: dict[View, tuple[_Lists, Columns]] = {}
    screened_holes: list[_Hole] = []
    standing: Columns | None = None
    extra: Column | None = None
    steps: Column | None = None
    places: Columns | None = None
    first_holes: list[_Hole] = []
    means: Columns | None = None
    parts: Columns | None = None
    first_stand_ins: tuple[_Lists, Columns] | None = None
    rooms: Column | None = None
    """(holes, 2, KNOTS), in the order of `covariances`. Zeros stand for none."""


_PLAIN_FIELDS: dict[type, int] = {_Summary: 9, _Detail: 11}
"""How many of a part's fields `PLAIN_FORMAT` has."""
_LEVEL_2_FIELDS: dict[type, int] = {_Summary: 11, _Detail: 14}
_LEVEL_3_FIELDS: dict[type, int] = {_Summary: 11, _Detail: 15}
_LEVEL_4_FIELDS: dict[type, int] = {_Summary: 13, _Detail: 16}


def encode_summary(head: Summary) -> bytes:
    districts = _pack_fields(head.districts)
    summary = _Summary(
        head.window,
        districts,
        pack(head.silent_gateways),
        head.alerts,
        head.configuration,
        _pack_fields(head.suspects) if len(head.suspects.row) else None,
        _pack_changes(head.screened, districts) if head.screened else None,
        _pack_changes(head.first, districts) if head.first else None,
        _pack_fields(head.heard) if head.heard else None,
        head.outages,
        (head.watched.ids, _pack_fields(head.watched, _WATCHED)) if head.watched else None,
        _pack_fields(head.first_suspects) if head.first_suspects else None,
        pack(head.watched.unshown) if head.watched and head.watched.unshown is not None else None,
    )
    missing = head.heard.missing if head.heard else None
    of_level_3 = (missing is not None and missing.shape[1] > 3) or bool(
        head.watched and head.watched.home is not None
    )
    of_level_3 |= names_rows(head.districts.limits)
    return _wrap(summary, any(head.view(view).likely_offsets is not None for view in View), of_level_3)


def encode(block: Block) -> tuple[bytes, bytes]:
    """The summary and the detail."""
    holes = block.holes + block.screened_holes + block.first_holes
    present = len(holes) - len(block.first_holes)
    triangles = [hole.covariance[_lower(len(hole.gateways))] for hole in holes]
    stored_holes = [_Hole(h.total, h.gateways.tolist(), h.shape, h.reason, h.leq) for h in holes]
    detail = _Detail(
        _pack_fields(block.sensors),
        stored_holes[: len(block.holes)],
        pack(np.concatenate([np.zeros(0, np.float32), *triangles])),
        (
            _pack_lists([each.targets for each in block.evidence]),
            _pack_lists([each.sensors for each in block.evidence]),
            _pack_lists([each.gateways for each in block.evidence]),
        ),
        pack(block.imputed_variance),
        _pack_fields(block.outside),
        {view: _pack_overlay(overlay) for view, overlay in sorted(block.overlays.items())},
        stored_holes[len(block.holes) : present],
        _pack_fields(block.standing) if len(block.standing.sensor) else None,
        None if block.extra is None else pack(block.extra),
        None if block.steps is None else pack(block.steps),
        _pack_fields(block.places) if block.places else None,
        stored_holes[present:],
        _pack_fields(block.means) if block.means else None,
        _pack_fields(block.parts) if block.parts else None,
        _pack_overlay(block.first_stand_ins) if block.first_stand_ins else None,
        _pack_rooms(holes),
    )
    return encode_summary(block.summary), _wrap(
        detail, block.sensors.likely_curves is not None, bool(block.parts) or names_rows(block.sensors.limits)
    )


def _pack_rooms(holes: list[DistrictError]) -> Column | None:
    rooms = np.array([np.zeros((2, KNOTS)) if hole.room is None else hole.room for hole in holes], np.float32)
    return pack(rooms) if rooms.any() else None


def for_export(summary: bytes, detail: bytes) -> tuple[bytes, bytes]:
    """Without what only nodes use from format 6, so that every client reads them. Either may be empty.

    Limits that name rows stay, since earlier readers take their first pairs and pass over the rest.
    """
    if summary and summary[0] > LEVEL_2_FORMAT:
        head = _unwrap(summary, _Summary)
        head.heard = head.watched = head.suspects = head.first_suspects = head.unshown = None
        summary = _wrap(head, likely=True)
    if detail and detail[0] > LEVEL_2_FORMAT:
        rest = _unwrap(detail, _Detail)
        rest.standing = rest.first_stand_ins = rest.rooms = None
        detail = _wrap(rest, likely=True)
    return summary, detail


def decode_summary(summary: bytes) -> Summary:
    stored = _unwrap(summary, _Summary)
    districts = DistrictRows(**_unpack_fields(stored.districts))
    return Summary(
        stored.window,
        districts,
        unpack(stored.silent_gateways),
        stored.alerts,
        stored.configuration,
        Suspects(**_unpack_fields(stored.suspects)) if stored.suspects else NO_SUSPECTS,
        None if stored.screened is None else replace(districts, **_unpack_fields(stored.screened)),
        None if stored.first is None else replace(districts, **_unpack_fields(stored.first)),
        _unpack_heard(stored.heard) if stored.heard else None,
        stored.outages,
        _unpack_watched(*stored.watched, stored.unshown) if stored.watched else None,
        Suspects(**_unpack_fields(stored.first_suspects)) if stored.first_suspects else None,
    )


def _unpack_heard(columns: Columns) -> Heard:
    columns.pop("found_out", None)  # Only format 3 has it.
    return Heard(**_unpack_fields(columns))


def decode_configuration(summary: bytes) -> tuple[int, bytes] | None:
    """`decode_summary(summary).configuration`, without the work of the rest."""
    return _unwrap(summary, _Summary).configuration


class PackedDistricts:
    """One view of a block's district rows, decompressed but still packed, so that many unpack together."""

    def __init__(self, summary: bytes, view: View = View.READ) -> None:
        stored = _unwrap(summary, _Summary)
        changes = {View.SCREENED: stored.screened, View.FIRST: stored.first}
        self._columns = stored.districts | (changes.get(view) or {})
        self.views = [each for each, changed in changes.items() if changed]
        """Those that differ from what was read."""
        self.configuration, self.limits = stored.configuration, self._columns.get("limits")
        self.size = len(self._columns["offsets"].planes) + 32 * self._columns["mean"].shape[0]

    def decode(self) -> DistrictRows:
        return DistrictRows(**_unpack_fields(self._columns))

    @staticmethod
    def decode_many(blocks: "Sequence[PackedDistricts]", rows: Ints) -> DistrictRows:
        """Decodes these rows of each block, end to end. All must have one layout, and the same limits."""
        first, columns = blocks[0]._columns, dict[str, Any]()
        for name in {name for block in blocks for name in block._columns} - {"limits"}:
            # Only `likely_offsets` can be absent.
            packed = [block._columns.get(name) or block._columns["offsets"] for block in blocks]
            chosen = unpack_many(packed)[:, rows]
            columns[name] = chosen.reshape(-1, *chosen.shape[2:])
        return DistrictRows(**columns, limits=unpack(first["limits"]) if "limits" in first else None)


def decode(summary: bytes, detail: bytes) -> Block:
    stored = _unwrap(detail, _Detail)
    sensors, holes = SensorRows(**_unpack_fields(stored.sensors)), _unpack_holes(stored)
    present = len(holes) - len(stored.first_holes)
    return Block(
        decode_summary(summary),
        sensors,
        holes[: len(stored.holes)],
        list(map(Evidence, *map(_unpack_lists, stored.evidence))),
        unpack(stored.imputed_variance),
        Observations(**_unpack_fields(stored.outside)),
        {view: _unpack_overlay(*each, sensors) for view, each in stored.overlays.items()},
        holes[len(stored.holes) : present],
        Standing(**_unpack_fields(stored.standing)) if stored.standing else NO_STANDING,
        unpack(stored.extra) if stored.extra else None,
        unpack(stored.steps) if stored.steps else None,
        SensorRows(**_unpack_fields(stored.places)) if stored.places else None,
        holes[present:],
        _unpack_means(stored),
        Parts(**_unpack_fields(stored.parts)) if stored.parts else None,
        _unpack_overlay(*stored.first_stand_ins, sensors) if stored.first_stand_ins else None,
    )


def _unpack_means(stored: _Detail) -> PeriodMeans | None:
    return PeriodMeans(**_unpack_fields(stored.means)) if stored.means else None


class PackedSensors:
    """A block's rows of sensors or places, decompressed but still packed, so that a few are quick to pick."""

    def __init__(self, detail: bytes, scope: str = "sensor") -> None:
        stored = _unwrap(detail, _Detail)
        if scope == "place":
            stored.sensors = stored.places or _pack_fields(SensorRows.unknown(0, Reason.FAILED))
            stored.overlays = {}
        self.means = _unpack_means(stored) if scope == "sensor" else None
        self._parts = stored.parts if scope == "sensor" else None
        self._columns = {name: stored.sensors.pop(name) for name in SENSOR_COLUMNS}
        self._shared = _unpack_fields(stored.sensors)
        self._overlays, self.limits = stored.overlays, stored.sensors.get("limits")
        self.size = sum(len(column.planes) + len(column.unusual) for column in self._columns.values())
        self.size += sum(getattr(each, "nbytes", 0) for each in self._shared.values())
        self.size += len(msgspec.msgpack.encode(self._overlays)) + 400 * len(self._columns | self._shared)
        self.size += sum(len(column.planes) + 400 for column in (self._parts or {}).values())
        """About how much memory it takes, with Python's own for each column."""

    @property
    def views(self) -> list[View]:
        """Those that differ from what was read."""
        return list(self._overlays)

    def differing(self, view: View) -> Ints:
        """The rows at which the view may differ from what was read."""
        return _unpack_lists(self._overlays[view][0])[0] if view in self._overlays else np.zeros(0, np.intp)

    def column(self, name: str) -> Any:
        """One of `SENSOR_COLUMNS`, as read."""
        return unpack(self._columns[name])

    def parts(self) -> Parts | None:
        return Parts(**_unpack_fields(self._parts)) if self._parts else None

    def decode(self, rows: Ints | None, view: View = View.READ) -> SensorRows:
        """Decodes these rows in this order, or all of them."""
        own: dict[str, Any] = {
            n: unpack(each) if rows is None else unpack_at(each, rows) for n, each in self._columns.items()
        }
        sensors = SensorRows(**self._shared, **own)
        if view not in self._overlays:
            return sensors
        return _unpack_overlay(*self._overlays[view], sensors).over(sensors, rows)

    @staticmethod
    def decode_many(blocks: "Iterable[PackedSensors]", rows: Ints | None, view: View) -> SensorRows:
        """Decodes these rows of each block, end to end. All must have one layout."""
        return SensorRows.joined([block.decode(rows, view) for block in blocks])


def decode_sensors(
    detail: bytes, rows: Ints | None, view: View = View.READ, scope: str = "sensor"
) -> SensorRows:
    return PackedSensors(detail, scope).decode(rows, view)


def decode_overlay(detail: bytes, view: View, rows: Ints) -> tuple[Ints, dict[str, Any]]:
    """The places among these sensor rows at which the view differs, and its columns there."""
    if not (overlay := _unwrap(detail, _Detail).overlays.get(view)):
        return rows[:0], {}
    places = np.flatnonzero(np.isin(rows, differing := _unpack_lists(overlay[0])[0]))
    at = np.searchsorted(differing, rows[places])
    return places, {name: unpack_at(column, at) for name, column in overlay[1].items()}


def _pack_fields(arrays: Any, names: Iterable[str] | None = None) -> Columns:
    held = vars(arrays)
    return {name: pack(held[name]) for name in names or sorted(held) if held[name] is not None}


def _pack_changes(rows: DistrictRows, base: Columns) -> Columns:
    if "likely_offsets" in base:
        rows = replace(rows, likely_offsets=rows.likely().offsets)
    return {name: column for name, column in _pack_fields(rows).items() if column != base.get(name)}


def _unpack_fields(columns: Columns) -> dict[str, Any]:
    return {name: unpack(column) for name, column in columns.items()}


def _unpack_watched(ids: list[str], columns: Columns, unshown: Column | None) -> Watched:
    return Watched(ids, **_unpack_fields(columns), unshown=unpack(unshown) if unshown else None)


def _pack_overlay(overlay: Overlay) -> tuple[_Lists, Columns]:
    return _pack_lists([overlay.rows]), _pack_fields(overlay.values, SENSOR_COLUMNS)


def _unpack_overlay(rows: _Lists, columns: Columns, sensors: SensorRows) -> Overlay:
    return Overlay(_unpack_lists(rows)[0], replace(sensors, **_unpack_fields(columns)))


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


def _unpack_holes(stored: _Detail) -> list[DistrictError]:
    triangles, at, holes = unpack(stored.covariances), 0, []
    for hole in stored.holes + stored.screened_holes + stored.first_holes:
        size = len(hole.gateways)
        triangle = triangles[at : at + size * (size + 1) // 2]
        at += len(triangle)
        lower, covariance = _lower(size), np.empty((size, size), triangles.dtype)
        covariance[lower] = covariance.T[lower] = triangle
        gateways = np.array(hole.gateways, np.int32)
        holes.append(DistrictError(hole.total, gateways, covariance, hole.shape, hole.reason, hole.leq))
    if not stored.rooms:
        return holes
    rooms = unpack(stored.rooms)
    return [replace(hole, room=room) if room.any() else hole for hole, room in zip(holes, rooms, strict=True)]


@lru_cache(maxsize=64)
def _lower(size: int) -> Bools:
    return np.tri(size, dtype=bool)


def _wrap(part: msgspec.Struct, likely: bool, of_level_3: bool = False) -> bytes:
    fields, shape = msgspec.structs.astuple(part), type(part)
    if any(fields[_LEVEL_4_FIELDS[shape] :]):
        number = FORMAT
    elif any(fields[_LEVEL_3_FIELDS[shape] :]):
        number, fields = LEVEL_4_FORMAT, fields[: _LEVEL_4_FIELDS[shape]]
    elif of_level_3:
        number, fields = LEVEL_3_FORMAT, fields[: _LEVEL_3_FIELDS[shape]]
    elif likely or any(fields[_PLAIN_FIELDS[shape] :]):
        number, fields = LEVEL_2_FORMAT, fields[: _LEVEL_2_FIELDS[shape]]
    else:
        number, fields = PLAIN_FORMAT, fields[: _PLAIN_FIELDS[shape]]
    compressor = zstandard.ZstdCompressor(level=1, write_checksum=True)
    return bytes([number]) + compressor.compress(msgspec.msgpack.encode(fields))


def _unwrap(data: bytes, kind: type[T]) -> T:
    if data and not 1 <= data[0] <= FORMAT:
        raise VicinalError(f"a block has format {data[0]}, and this release reads up to {FORMAT}")
    try:
        stored = msgspec.msgpack.decode(_own.decompress(memoryview(data)[1:]), type=kind)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise Damaged(f"a block cannot be read: {error}") from error
    if data[0] == 1:
        _lift(stored)
    return stored


def _lift(stored: object) -> None:
    """Gives format 1 a screened view: its districts' means without the suspects, whose rows are unknown."""
    if isinstance(stored, _Summary):
        mean, offsets = stored.districts.pop("clean_mean"), stored.districts.pop("clean_offsets")
        if unpack(stored.districts["suspect"]).any():
            reason = unpack(stored.districts["reason"])
            reason[np.isnan(unpack(mean)) & (reason == Reason.KNOWN)] = Reason.NO_NEIGHBOURS
            stored.screened = {"mean": mean, "offsets": offsets, "reason": pack(reason)}
    elif isinstance(stored, _Detail) and len(rows := np.flatnonzero(unpack(stored.sensors["suspect"]))):
        columns = {name: unpack_at(stored.sensors[name], rows) for name in SENSOR_COLUMNS}
        columns["count"][:], columns["reason"][:] = 0, Reason.NO_NEIGHBOURS
        stored.overlays = {View.SCREENED: (_pack_lists([rows]), {n: pack(c) for n, c in columns.items()})}
