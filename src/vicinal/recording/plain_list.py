"""Reads a sensor list by whole columns, which is many times faster than by rows.

It takes only a *plain* list: no quotes, spaces around cells, short rows, decimal commas or calibrations. It
explains nothing. For any other list, and any with a mistake, the reader of rows has the last word.
"""

import csv
from collections.abc import Callable, Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City, numbered
from vicinal.core.sensors.packed_ids import PackedIds
from vicinal.recording.list_columns import CALIBRATION, COLUMNS, Columns
from vicinal.recording.positions import parse_position
from vicinal.recording.stated import TraitsParser
from vicinal.recording.tables.table import TableHeader

BLOCK_BYTES = 1 << 20
_ORDINARY_ID = "^[0-9A-Za-z_.:/-]{1,99}$"
"""Such an id needs no further check."""


class _Repeated:
    """A column of few distinct values, each of which is parsed once."""

    def __init__(self) -> None:
        self.values: dict[str, int] = {}
        self._codes = bytearray()

    def add(self, cells: pa.Array) -> None:
        coded = cells.dictionary_encode()
        codes = [self.values.setdefault(each, len(self.values)) for each in _texts(coded.dictionary)]
        self._codes += np.array(codes, np.int32)[coded.indices.to_numpy()].tobytes()

    def mapped(self, to: Ints) -> Ints:
        """The whole column, given a number for each of `values`."""
        codes, self._codes = self._codes, bytearray()
        return np.asarray(to[np.frombuffer(codes, np.int32)])


def read_plain_list(
    path: Path,
    header: TableHeader,
    columns: Columns,
    parse_id: Callable[[str, str], str],
    parse_kinds: Callable[[str], list[int]],
    locate: Callable[[Floats], list[str]],
) -> tuple[City, Columns] | None:
    """None unless it is plain, and each row is right. `parse_id` takes the name of the column too."""
    id_texts, id_lengths = list[str](), bytearray()
    stated, gateways, districts, kinds = repeated = [_Repeated() for _ in range(4)]
    lats, lons = bytearray(), bytearray()  # They grow in place, and so need no joining.
    try:
        for sensors, served_by, named, labels, lat, lon, traits in _batches(path, header, columns):
            for name in _texts(sensors.filter(pc.invert(pc.match_substring_regex(sensors, _ORDINARY_ID)))):
                parse_id("sensor_id", name)
            id_texts += pc.binary_join(pa.ListArray.from_arrays([0, len(sensors)], sensors), "").to_pylist()
            id_lengths += pc.utf8_length(sensors).cast(pa.uint8()).to_numpy().tobytes()
            positions = _positions(lat, lon)
            lats += positions[0].tobytes()
            lons += positions[1].tobytes()
            if (blank := pc.equal(named, "").to_numpy(zero_copy_only=False)).any():
                named = pc.replace_with_mask(
                    named, pa.array(blank), pa.array(locate(positions[::-1, blank].T))
                )
            for column, cells in zip(repeated, (traits, served_by, named, labels), strict=True):
                column.add(cells)
        gateway_ids, gateway = numbered([parse_id("gateway_id", name) for name in gateways.values])
        district_ids, district = numbered([parse_id("district_id", name) for name in districts.values])
        source, kind = _for_each_kind(kinds, list(map(parse_kinds, kinds.values)))
        parser = TraitsParser(rows := [tuple(map(str.strip, each.split('"'))) for each in stated.values])
        packed = stated.mapped(np.array(list(map(parser.packed, rows)), np.uint32))
    except (ValueError, OSError, InputError, pa.ArrowException):
        return None
    pa.default_memory_pool().release_unused()
    ids: Sequence[str] = PackedIds("".join(id_texts), id_lengths)
    lat, lon = np.frombuffer(lats), np.frombuffer(lons)
    gateway, district = gateways.mapped(gateway), districts.mapped(district)
    if source is not None:
        ids = list(map(list(ids).__getitem__, source.tolist()))
        gateway, district, packed = gateway[source], district[source], packed[source]
        lat, lon = lat[source], lon[source]
    city = City(ids, gateway_ids, district_ids, gateway, district, kind, lat, lon, packed)
    keys = city.id_hashes + city.kind
    keys.sort()
    distinct = (keys[1:] != keys[:-1]).all()
    return (city, columns.with_traits(parser.is_used)) if distinct else None


def _for_each_kind(cells: _Repeated, codes: list[list[int]]) -> tuple[Ints | None, Ints]:
    """Each sensor's row, unless every row has one, and its kind. `codes` has those of the cells' values."""
    if all(len(each) == 1 for each in codes):
        return None, cells.mapped(np.array(codes, np.uint8).ravel())
    table = np.array(list(zip_longest(*codes, fillvalue=-1)), np.int8).T
    rows, places = np.nonzero((by_row := cells.mapped(table)) >= 0)
    return rows, by_row[rows, places].astype(np.uint8)


def _batches(path: Path, header: TableHeader, columns: Columns) -> Iterator[list[pa.Array]]:
    """The text of `COLUMNS`, and then that of the traits joined by quotes, some rows at a time."""
    names = [str(at) for at in range(len(header.names))]
    first_trait = len(COLUMNS) + len(CALIBRATION)
    chosen = [header.position(path, name) if name else None for name in columns.chosen]
    if header.encoding != "utf-8-sig":
        raise ValueError("not a plain list")
    with pyarrow.csv.open_csv(
        path,
        pyarrow.csv.ReadOptions(block_size=BLOCK_BYTES, skip_rows=header.lines, column_names=names),
        pyarrow.csv.ParseOptions(delimiter=header.separator, quote_char=False),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
    ) as reader:
        for batch in filter(len, reader):
            empty = pa.repeat("", len(batch))
            cells = [empty if at is None else batch.column(at) for at in chosen]
            calibrated = any(map(_longest, cells[len(COLUMNS) : first_trait]))
            quoted = any(pc.any(pc.match_substring(each, '"')).as_py() for each in batch.columns)
            if calibrated or quoted or max(map(_longest, batch.columns)) > csv.field_size_limit():
                raise ValueError("not a plain list")
            yield [*cells[: len(COLUMNS)], pc.binary_join_element_wise(*cells[first_trait:], '"')]


def _longest(cells: pa.Array) -> int:
    return int(pc.max(pc.binary_length(cells)).as_py())


def _texts(cells: pa.Array) -> list[str]:
    texts: list[str] = cells.to_numpy(zero_copy_only=False).tolist()
    if texts != list(map(str.strip, texts)):
        raise ValueError("not a plain list")
    return texts


def _positions(lat: pa.Array, lon: pa.Array) -> Floats:
    """(2, rows). If any is off the globe, at 0,0 or not a number, then one of the extremes is."""
    sizes = np.abs(positions := np.stack([each.cast(pa.float64()).to_numpy() for each in (lat, lon)]))
    for row in *sizes.argmax(axis=1), sizes.sum(axis=0).argmin():
        parse_position(lat[row].as_py(), lon[row].as_py())
    return positions
