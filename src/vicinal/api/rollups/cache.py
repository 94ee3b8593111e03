"""Keeps each span's tallies on disk, and the newest spans' sensors by id.

It is only a cache, with the archive's tables. A file is named by its span's digest, so it counts only while
that holds, and any file may be deleted at any time. One that fails a checksum is deleted, and built again.
"""

import logging
import os
import struct
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from vicinal.api.query.catalog import Catalog
from vicinal.archive import encoding
from vicinal.archive.manifest import CURVES, SENSORS, Part, Range, tallies_file
from vicinal.archive.tables import parquet, tallies, windows
from vicinal.archive.tables.runs import Run, runs_of
from vicinal.archive.tables.series import SensorSeries
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.replication.store import SPAN, Value, digest_of
from vicinal.site.files import safe_name
from vicinal.storage.stubs import Evicted

FORMAT = 7
FOLDER = "hourly"
SERIES = "series"
"""The table of sensors' windows. Each other table has the tallies of the scope that it is named after."""
WHOLE = 1 << 40
"""A size that reads a file to its end."""
_PREFIX = struct.Struct("<II")
"""A file of series begins with the size and checksum of its `_Contents`."""

T = TypeVar("T")
Read = Callable[[int, int], bytes]

log = logging.getLogger(__name__)


class Key(NamedTuple):
    table: str
    span: int
    digest: int

    @property
    def file_name(self) -> str:
        return f"{self.table}-{self.span}-{self.digest:x}"


class _Contents(msgspec.Struct, array_like=True):
    label: str
    parts: list[Part]
    tables: dict[str, tuple[int, list[Range]]]
    """Where each table begins, after the contents, and its ranges."""


def folder_of(catalog: Catalog, cell: str) -> Path:
    return catalog.data_dir / FOLDER / f"{catalog.site.id}-{safe_name(cell)}-{FORMAT}"


class Cache:
    """One cell's files."""

    def __init__(self, catalog: Catalog, cell: str) -> None:
        self._catalog, self._cell, self._folder = catalog, cell, folder_of(catalog, cell)

    def has(self, key: Key) -> bool:
        return (self._folder / key.file_name).exists()

    def with_tallies(self, key: Key, use: Callable[[tallies.Reader], T]) -> T | None:
        return self.with_file(key, lambda read: use(tallies.Reader(read, self._label(key))))

    def all_tallies(self, key: Key) -> tallies.Reader | None:
        return self.with_file(
            key, lambda read: tallies.Reader.of(read(0, WHOLE), self._label(key)).verified()
        )

    def with_series(self, key: Key, use: Callable[[SensorSeries], T]) -> T | None:
        def opened(read: Read) -> T:
            size, checksum = _PREFIX.unpack(read(0, _PREFIX.size))
            head = parquet.checked(read(_PREFIX.size, size), checksum, key.file_name)
            contents = msgspec.msgpack.decode(head, type=_Contents)
            if contents.label != self._label(key):
                raise Damaged("it belongs elsewhere")

            def table(name: str) -> parquet.Groups:
                start, ranges = contents.tables[name]
                start += _PREFIX.size + size
                return (parquet.ApartReader if name == SENSORS else parquet.Reader)(
                    lambda at: parquet.checked(read(start + at[0], at[1]), at[2], name), ranges
                )

            indexes = [self._catalog.index(self._cell, part.configuration) for part in contents.parts]
            return use(SensorSeries(contents.parts, indexes, table))

        return self.with_file(key, opened)

    def build(self, table: str, span: int) -> None:
        """An evicted span's tallies are copied from the archive."""
        blocks, site = self._catalog.blocks(self._cell), self._catalog.site
        for held in blocks.held(span * SPAN, (span + 1) * SPAN):
            key = Key(table, span, held.span.digest)
            if held.evicted and held.evicted.pointer.digest == key.digest and table != SERIES:
                self.keep(key, blocks.open(held.evicted).fetch(tallies_file(table)))
            elif runs := self.runs(["sensor" if table == SERIES else table], span * SPAN, (span + 1) * SPAN):
                key = Key(table, span, digest_of(pair for run in runs for pair in run.serials.items()))
                label, cuts = self._label(key), encoding.cuts_of(span, site.settings.timing)
                self.keep(
                    key,
                    _series_file(label, runs) if table == SERIES else tallies.write(label, table, runs, cuts),
                )

    def runs(self, scopes: Sequence[str], first: int, end: int) -> list[Run]:
        """The blocks that a file is made from."""
        blocks = self._catalog.blocks(self._cell)
        if list(scopes) == ["district"]:
            summaries = blocks.summaries(first, end)
            values: Iterator[Value] = (
                Value(w, serial, b"", summary, b"") for w, serial, summary in summaries
            )
        else:
            values = filter(None, (blocks.value(*listed) for listed in blocks.serials(first, end).items()))
        return runs_of(values, partial(self._catalog.index, self._cell), scopes)

    def _label(self, key: Key) -> str:
        return tallies.label_of(self._catalog.site.id, self._cell, key.table, key.digest)

    def with_file(self, key: Key, use: Callable[[Read], T]) -> T | None:
        path = self._folder / key.file_name
        try:
            with path.open("rb", buffering=0) as file:
                size_max = os.fstat(file.fileno()).st_size
                return use(lambda start, size: os.pread(file.fileno(), min(size, size_max), start))
        except (FileNotFoundError, NotADirectoryError):
            return None
        except (OSError, Damaged, struct.error, msgspec.DecodeError) as error:
            log.warning("building %s again: %s", path, error)
            with suppress(OSError):
                path.unlink()
            return None

    def keep(self, key: Key, data: bytes) -> None:
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            draft = self._folder / f"draft-{os.getpid()}"
            draft.write_bytes(data)
            draft.replace(self._folder / key.file_name)
        except OSError as error:
            log.warning("carrying on without %s: %s", self._folder / key.file_name, error)


def build(catalog: Catalog, cell: str, table: str, span: int) -> None:
    """Runs in a worker that may read the archive."""
    Cache(catalog, cell).build(table, span)


def require_windows(evicted: Evicted | None, digest: int) -> None:
    """Raises if a span that has no tallies to suit a read has no blocks either. `digest` is the span's."""
    if evicted and evicted.pointer.expired:
        if evicted.pointer.digest != digest:
            raise Unavailable("this replica lacks the newest sums of a period whose windows have expired")
        raise InputError(
            "the windows of this period have expired, and the archive kept no hours of this time zone"
        )


def _series_file(label: str, runs: list[Run]) -> bytes:
    sensors, curves = windows.write_sensors_apart(runs), windows.write_curves(runs)
    tables = {SENSORS: (0, sensors.ranges), CURVES: (len(sensors.data), curves.ranges)}
    head = msgspec.msgpack.encode(_Contents(label, [encoding.part_of(run, "") for run in runs], tables))
    return b"".join([_PREFIX.pack(len(head), zlib.crc32(head)), head, sensors.data, curves.data])
