"""Parquet files whose row groups can each be fetched, and checked before they are parsed."""

import io
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from vicinal.archive.manifest import Range
from vicinal.core.errors import Damaged

DELTA, SPLIT, PLAIN = "DELTA_BINARY_PACKED", "BYTE_STREAM_SPLIT", "PLAIN"
KEYS = ("window_start", "scope", "id", "kind", "stat")
"""Columns with statistics, by which a reader can skip row groups."""
TIME = pa.timestamp("us", "UTC")
TEXT = pa.dictionary(pa.int32(), pa.string())
ZSTD_LEVEL = 3


def own_reader(data: bytes) -> pa.BufferReader:
    """Reads a copy in Arrow's memory, as `pq.read_table` needs.

    Arrow's threads may free their source after the call has returned. One that frees Python's bytes while the
    interpreter exits aborts the process.
    """
    (copy := pa.BufferOutputStream()).write(data)
    return pa.BufferReader(copy.getvalue())


class Encoded(NamedTuple):
    data: bytes
    ranges: list[Range]


def write(tables: Iterable[pa.Table], schema: pa.Schema, encodings: Mapping[str, str]) -> Encoded:
    """A row group for each table. Columns with no encoding of their own get a dictionary."""
    sink = io.BytesIO()
    with pq.ParquetWriter(
        sink,
        schema,
        compression="zstd",
        compression_level=ZSTD_LEVEL,
        column_encoding=dict(encodings),
        use_dictionary=[name for name in schema.names if name not in encodings],
        write_statistics=[name for name in schema.names if name in KEYS],
        write_page_checksum=True,
        store_schema=False,
        write_batch_size=1 << 16,
        max_rows_per_page=1 << 20,
        data_page_size=4 << 20,
    ) as writer:
        for table in tables:
            columns = [table[name] for name in schema.names]
            writer.write_table(pa.Table.from_arrays(columns, schema=schema), row_group_size=1 << 26)
    data = sink.getvalue()
    footer = pq.read_metadata(pa.BufferReader(data))
    firsts = (footer.row_group(at).column(0) for at in range(footer.num_row_groups))
    cuts = [each.dictionary_page_offset or each.data_page_offset for each in firsts]
    cuts += [len(data) - 8 - footer.serialized_size, len(data)]
    return _cut(data, cuts)


def _cut(data: bytes, cuts: Iterable[int]) -> Encoded:
    return Encoded(data, [(a, b - a, zlib.crc32(memoryview(data)[a:b])) for a, b in pairwise(cuts)])


def release_memory() -> None:
    """Gives back to the system what has been freed, since the next step's large arrays cannot reuse it."""
    pa.system_memory_pool().release_unused()


def checked(data: bytes, checksum: int, name: str) -> bytes:
    if zlib.crc32(data) != checksum:
        raise Damaged(f"{name} fails its checksum")
    return data


class Reader:
    def __init__(self, fetch: Callable[[Range], bytes], ranges: list[Range]) -> None:
        """`fetch` returns a range's bytes only if they pass its checksum."""
        self._fetch, self._ranges = fetch, ranges
        self.groups = len(ranges) - 1
        self._footer: pq.FileMetaData | None = None

    @property
    def footer(self) -> pq.FileMetaData:
        if self._footer is None:
            self._footer = pq.read_metadata(pa.BufferReader(b"PAR1" + self._fetch(self._ranges[-1])))
        return self._footer

    def group(self, number: int, columns: Sequence[str] | None = None, texts: Sequence[str] = ()) -> pa.Table:
        """`texts` are read as dictionaries."""
        place = self._ranges[number]
        excerpt = _Excerpt(self._fetch(place), place[0])
        file = pq.ParquetFile(excerpt, metadata=self.footer, pre_buffer=False, read_dictionary=texts)
        return file.read_row_group(number, columns, use_threads=False)


class _Excerpt(io.BytesIO):
    """Some bytes, at the place that they have in their file."""

    def __init__(self, data: bytes, start: int) -> None:
        super().__init__(data)
        self._start = start

    def seek(self, at: int, whence: int = io.SEEK_SET, /) -> int:
        return super().seek(max(at - self._start, 0) if whence == io.SEEK_SET else at, whence)

    def tell(self) -> int:
        return super().tell() + self._start
