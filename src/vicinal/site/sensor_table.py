"""A sensor list in a form that answers questions about a few gateways or ids without being decoded.

Rows are grouped by gateway, in roster order. Each column is a plain array, so a file can be mapped, and a
process touches only the pages of the cells that it works on.
"""

import struct
import unicodedata
import zlib
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cached_property
from itertools import chain, pairwise, repeat

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.sensors.city import City, roster_traits
from vicinal.core.sensors.roster import Roster, roster_digest

_COLUMNS = {
    "lat": "<f8",
    "lon": "<f8",
    "district": "<i4",
    "kind": "u1",
    "position": "<i4",  # Where the sensor stood in the list as it was given.
    "hash": "<u4",  # Of each folded id, sorted,
    "hash_row": "<i4",  # and its row.
    "first_row": "<i8",  # For each gateway, and then the end.
    "first_byte": "<i8",  # Likewise, in `ids`.
    "digest": "<i8",  # Of each gateway's roster.
    "district_size": "<i8",
    "ids": "u1",  # A MessagePack list for each gateway.
    "gateway_ids": "u1",  # One such list, sorted.
    "district_ids": "u1",
    "traits": "<u4",  # Empty if no sensor has any.
}
_SIZES = struct.Struct(f"<{len(_COLUMNS)}Q")
_ALIGNMENT = 8
_decode_ids = msgspec.msgpack.Decoder(list[str]).decode


class Row(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    """One sensor. They sort as in a roster."""

    id: str
    kind: int
    gateway: str
    district: str
    lat: float
    lon: float
    traits: int
    rank: int
    """Sensors stand in the order of their ranks. An edit that changes a sensor leaves its rank."""


def folded(text: str) -> str:
    """The same for ids that differ only in case, Unicode form or stray spaces."""
    return unicodedata.normalize("NFKC", text).strip().casefold()


def _hash(name: str) -> int:
    return zlib.crc32(folded(name).encode(errors="replace"))


def encode_table(city: City) -> bytes:
    """Columns are aligned if these bytes are."""
    first_row = np.concatenate([[0], np.cumsum(np.bincount(city.gateway, minlength=len(city.gateway_ids)))])
    order, hashes = np.argsort(city.gateway, kind="stable"), np.empty(len(city), np.uint32)
    ids, digests = [], []
    for gateway, (first, end) in zip(city.gateway_ids, pairwise(first_row.tolist()), strict=True):
        rows = order[first:end]
        sensors = sorted(zip(city.names(rows), city.kind[rows].tolist(), rows.tolist(), strict=True))
        names, kinds, order[first:end] = zip(*sensors, strict=True)
        hashes[first:end] = list(map(_hash, names))
        ids.append(msgspec.msgpack.encode(names))
        digests.append(roster_digest(gateway, names, kinds))
    by_hash = np.argsort(hashes, kind="stable")

    def columns() -> Iterator[object]:
        yield from (each[order] for each in (city.lat, city.lon, city.district, city.kind))
        yield from (order, hashes[by_hash], by_hash, first_row, np.cumsum([0, *map(len, ids)]), digests)
        yield np.bincount(city.district, minlength=len(city.district_ids))
        for packed in b"".join(ids), *map(msgspec.msgpack.encode, (city.gateway_ids, city.district_ids)):
            yield np.frombuffer(packed, np.uint8)
        yield city.traits[order] if city.traits.any() else ()

    arrays = [np.asarray(each, kind) for each, kind in zip(columns(), _COLUMNS.values(), strict=True)]
    padded = (part for each in arrays for part in (each.data, bytes(-each.nbytes % _ALIGNMENT)))
    return b"".join([_SIZES.pack(*map(len, arrays)), *padded])


class SensorTable:
    def __init__(self, data: bytes | memoryview) -> None:
        self._columns, at = {}, _SIZES.size
        for (name, kind), size in zip(_COLUMNS.items(), _SIZES.unpack_from(data), strict=True):
            column = self._columns[name] = np.frombuffer(data, kind, size, at)
            at += column.nbytes + -column.nbytes % _ALIGNMENT

    def __len__(self) -> int:
        return len(self._columns["kind"])

    @cached_property
    def gateway_ids(self) -> list[str]:
        return _decode_ids(self._columns["gateway_ids"].data)

    @cached_property
    def district_ids(self) -> list[str]:
        return _decode_ids(self._columns["district_ids"].data)

    def gateway_number(self, name: str) -> int | None:
        return _number(self.gateway_ids, name)

    def digest_and_kinds(self, gateway: int) -> tuple[int, bytes]:
        return self._columns["digest"].item(gateway), self._columns["kind"][self._span(gateway)].tobytes()

    def roster(self, gateway: int) -> Roster:
        span = self._span(gateway)
        kinds, lat, lon = (tuple(self._columns[name][span].tolist()) for name in ("kind", "lat", "lon"))
        return Roster(
            self.gateway_ids[gateway],
            tuple(self._ids(gateway)),
            kinds,
            lat,
            lon,
            roster_traits(self._traits[span]),
        )

    def rows_of_gateways(self, names: Iterable[str]) -> Ints:
        """The rows of these gateways. One that the table lacks has none."""
        numbers = _numbers(self.gateway_ids, names)
        first, end = self._columns["first_row"][np.stack([numbers, numbers + 1])]
        return np.asarray(
            np.repeat(end - np.cumsum(end - first), end - first) + np.arange((end - first).sum())
        )

    def rows_of_district(self, name: str) -> Ints:
        at = _number(self.district_ids, name)
        return np.zeros(0, np.int64) if at is None else np.flatnonzero(self._columns["district"] == at)

    def rows_with_traits(self) -> Ints:
        return np.flatnonzero(self._columns["traits"])

    def rows_like(self, name: str) -> Ints:
        """The rows whose id is this one once both are `folded`, and any whose hash collides with it."""
        hashes, wanted = self._columns["hash"], np.uint32(_hash(name))
        return self._columns["hash_row"][hashes.searchsorted(wanted) : hashes.searchsorted(wanted, "right")]

    def gateways(self, rows: Ints) -> Ints:
        return np.asarray(self._columns["first_row"].searchsorted(rows, "right") - 1, np.int32)

    def places(self, rows: Ints) -> Ints:
        """Where each stood in the list as it was given."""
        return self._columns["position"][rows]

    def names(self, rows: Ints) -> tuple[list[str], list[str]]:
        """The gateways and the districts that these rows have."""
        gateways, districts = np.unique(self.gateways(rows)), np.unique(self._columns["district"][rows])
        return (
            [self.gateway_ids[at] for at in gateways.tolist()],
            [self.district_ids[at] for at in districts.tolist()],
        )

    def rows_of(self, gateway: int, first_rank: int) -> list[Row]:
        span, name = self._span(gateway), self.gateway_ids[gateway]
        kinds, lat, lon = (self._columns[column][span].tolist() for column in ("kind", "lat", "lon"))
        rest = lat, lon, self._traits[span].tolist(), (self._columns["position"][span] + first_rank).tolist()
        return list(map(Row, self._ids(gateway), kinds, repeat(name), self.districts(gateway), *rest))

    def look_up(self, sensor: str) -> Iterator[tuple[str, int, str, int]]:
        """The gateway, kind, district and place of each sensor with this id."""
        columns = self._columns
        for row in self.rows_like(sensor).tolist():
            gateway = int(columns["first_row"].searchsorted(row, "right")) - 1
            if self._ids(gateway)[row - columns["first_row"].item(gateway)] == sensor:
                district = self.district_ids[columns["district"].item(row)]
                yield (
                    self.gateway_ids[gateway],
                    columns["kind"].item(row),
                    district,
                    columns["position"].item(row),
                )

    def districts(self, gateway: int) -> list[str]:
        """The district of each of the gateway's sensors."""
        return [self.district_ids[at] for at in self._columns["district"][self._span(gateway)].tolist()]

    def district_sizes(self) -> Counter[str]:
        return Counter(dict(zip(self.district_ids, self._columns["district_size"].tolist(), strict=True)))

    def positions(self, rows: Ints, districts: Iterable[str]) -> Floats:
        """(rows, 2): the latitude and longitude of those that are in these districts."""
        rows = rows[np.isin(self._columns["district"][rows], _numbers(self.district_ids, districts))]
        return np.column_stack([self._columns["lat"][rows], self._columns["lon"][rows]])

    def city(self, rows: Ints) -> City:
        """These sensors, in the order in which they were given."""
        columns = self._columns
        rows = rows[np.argsort(columns["position"][rows], kind="stable")]
        gateways, gateway = _numbered(self.gateways(rows))
        districts, district = _numbered(columns["district"][rows])
        first, end = columns["first_row"][np.stack([gateways, gateways + 1])]
        ids = np.fromiter(chain.from_iterable(map(self._ids, gateways.tolist())), object, (end - first).sum())
        return City(
            ids[rows - (end - np.cumsum(end - first))[gateway]].tolist(),
            [self.gateway_ids[at] for at in gateways.tolist()],
            [self.district_ids[at] for at in districts.tolist()],
            gateway,
            district,
            columns["kind"][rows],
            columns["lat"][rows],
            columns["lon"][rows],
            self._traits[rows],
        )

    @cached_property
    def _traits(self) -> Ints:
        stored = self._columns["traits"]
        return stored if len(stored) else np.broadcast_to(np.uint32(0), len(self))

    def _span(self, gateway: int) -> slice:
        return slice(*self._columns["first_row"][gateway : gateway + 2].tolist())

    def _ids(self, gateway: int) -> list[str]:
        first, end = self._columns["first_byte"][gateway : gateway + 2].tolist()
        return _decode_ids(self._columns["ids"][first:end].data)


def _number(ids: list[str], name: str) -> int | None:
    """Its place among the sorted ids."""
    at = bisect_left(ids, name)
    return at if name in ids[at : at + 1] else None


def _numbers(ids: list[str], names: Iterable[str]) -> Ints:
    return np.array([at for name in names if (at := _number(ids, name)) is not None], np.int64)


def _numbered(numbers: Ints) -> tuple[Ints, Ints]:
    """The distinct numbers in order, and the place of each number among those."""
    distinct = np.unique(numbers)
    return distinct, distinct.searchsorted(numbers).astype(np.int32)
