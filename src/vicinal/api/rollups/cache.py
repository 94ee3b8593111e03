"""Keeps each span's tallies on disk, and the newest spans' sensors in tiles.

It is only a cache, and any file may be deleted at any time. A file is named by the digest of its windows.
Tallies count only while that is their span's, and tiles for each window that still has its serial. A file
that fails a checksum is deleted, and built again.
"""

import logging
import os
import re
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import lru_cache, partial
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from vicinal.api.history import tiles
from vicinal.api.query.catalog import Catalog
from vicinal.archive import encoding
from vicinal.archive.manifest import tallies_file
from vicinal.archive.tables import tallies
from vicinal.archive.tables.runs import Run, runs_of
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.replication.store import SPAN, Value, digest_of
from vicinal.site.files import safe_name
from vicinal.storage.stubs import Evicted

FORMAT = 8
FOLDER = "hourly"
SERIES = "series"
"""The table of sensors' windows. Each other table has the tallies of the scope that it is named after."""
WHOLE = 1 << 40
"""A size that reads a file to its end."""
_TILES_NAME = re.compile(rf"{SERIES}-(\d+)-([0-9a-f]+)")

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

    def with_tiles(self, key: Key, use: Callable[[tiles.Tiles], T]) -> T | None:
        return self.with_file(key, lambda read: use(tiles.Tiles(read, self._label(key))))

    def tiles_of(self, span: int, digest: int) -> Iterator[Key]:
        """First the file that would have all of a span with this digest, and then those that have some."""
        yield Key(SERIES, span, digest)
        with suppress(OSError):
            others = _tiles_in(self._folder, self._folder.stat().st_mtime_ns).get(span, [])
            yield from (key for key in others if key.digest != digest)

    def build_tiles(self, windows: list[int]) -> None:
        """For some windows of one span."""
        blocks = self._catalog.blocks(self._cell)
        serials = blocks.serials(min(windows), max(windows) + 1)
        values = (blocks.value(window, serials[window]) for window in sorted(windows) if window in serials)
        if opened := [tiles.Opened.of(value) for value in values if value]:
            key = Key(SERIES, windows[0] // SPAN, digest_of((each.window, each.serial) for each in opened))
            self.keep(key, tiles.write(self._label(key), opened))

    def build(self, table: str, span: int) -> None:
        """An evicted span's tallies are copied from the archive."""
        blocks, site = self._catalog.blocks(self._cell), self._catalog.site
        for held in blocks.held(span * SPAN, (span + 1) * SPAN):
            key = Key(table, span, held.span.digest)
            if table == SERIES:
                self.build_tiles(list(held.span.serials()))
            elif held.evicted and held.evicted.pointer.digest == key.digest:
                self.keep(key, blocks.open(held.evicted).fetch(tallies_file(table)))
            elif runs := self.runs([table], span * SPAN, (span + 1) * SPAN):
                key = Key(table, span, digest_of(pair for run in runs for pair in run.serials.items()))
                cuts = encoding.cuts_of(span, site.settings.timing)
                self.keep(key, tallies.write(self._label(key), table, runs, cuts))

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


def build_tiles(catalog: Catalog, cell: str, windows: list[int]) -> None:
    Cache(catalog, cell).build_tiles(windows)


def require_windows(evicted: Evicted | None, digest: int) -> None:
    """Raises if a span that has no tallies to suit a read has no blocks either. `digest` is the span's."""
    if evicted and evicted.pointer.expired:
        if evicted.pointer.digest != digest:
            raise Unavailable("this replica lacks the newest sums of a period whose windows have expired")
        raise InputError(
            "the windows of this period have expired, and the archive kept no hours of this time zone"
        )


@lru_cache(maxsize=64)
def _tiles_in(folder: Path, _changed_ns: int) -> dict[int, list[Key]]:
    found = defaultdict(list)
    for name in os.listdir(folder):  # noqa: PTH208 - a year has 26,000, and paths are slow to make
        if key := tiles_named(name):
            found[key.span].append(key)
    return found


def tiles_named(name: str) -> Key | None:
    match = _TILES_NAME.fullmatch(name)
    return Key(SERIES, int(match[1]), int(match[2], 16)) if match else None
