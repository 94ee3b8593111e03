"""Keeps each span's tallies on disk. At ten seconds a window, a span is an hour.

It is only a cache. An entry counts only while its digest holds, and the file may be deleted at any time.
"""

import logging
import sqlite3
import struct
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import zstandard

from vicinal.api.query.catalog import Catalog
from vicinal.core.arrays import Ints
from vicinal.core.errors import Damaged
from vicinal.replication.store import SPAN, digest_of
from vicinal.results.codec import decode_sensors, decode_summary
from vicinal.results.rollup import FORMAT as TALLY_FORMAT
from vicinal.results.rollup import Samples, Tally
from vicinal.site.files import safe_name

FORMAT = 2
PARTS = ((0, SPAN), (0, SPAN // 2), (SPAN // 2, SPAN))
"""The pieces of a span that are kept. Its halves serve the time zones whose days begin at half past."""
CHUNK_ROWS = 128
BUILD_ROWS = 20_000
"""Rows times windows that are tallied in one step."""
LABEL = struct.Struct("<qqqq")
"""Span, part, digest and chunk go under the frame's checksum, so a damaged key cannot fetch another's."""
SCHEMA = """
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS spans (scope, span, digest, PRIMARY KEY (scope, span)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS chunks (
        scope, span, part, chunk, tally, PRIMARY KEY (scope, span, part, chunk)
    );
"""

log = logging.getLogger(__name__)


class HourlyCache:
    def __init__(self, catalog: Catalog, cell: str) -> None:
        name = f"{catalog.site.id}-{safe_name(cell)}-{FORMAT}.{int.from_bytes(TALLY_FORMAT[2:])}.sqlite"
        self._path = catalog.data_dir / "hourly" / name
        self._connection: sqlite3.Connection | None = None

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def digests(self, scope: str) -> dict[int, int]:
        try:
            return dict(self._open().execute("SELECT span, digest FROM spans WHERE scope = ?", (scope,)))
        except (sqlite3.Error, OSError) as error:
            self._discard(error)
            return {}

    def get(self, scope: str, span: int, part: int, digest: int, rows: list[int]) -> Tally | None:
        """The tally of these rows, if it was made from windows with this digest."""
        try:
            parts = []
            for chunk in dict.fromkeys(row // CHUNK_ROWS for row in rows):
                query = "SELECT tally FROM chunks WHERE scope = ? AND span = ? AND part = ? AND chunk = ?"
                found = self._open().execute(query, (scope, span, part, chunk)).fetchone()
                data = zstandard.decompress(found[0]) if found else b""
                if not data.startswith(LABEL.pack(span, part, digest, chunk)):
                    return None
                here = np.array([row % CHUNK_ROWS for row in rows if row // CHUNK_ROWS == chunk])
                parts.append(Tally.from_bytes(data[LABEL.size :]).take(here))
            return side_by_side(parts)
        except (sqlite3.Error, OSError, zstandard.ZstdError, TypeError, Damaged) as error:
            self._discard(error)
            return None

    def put(self, scope: str, span: int, parts: list[tuple[int, Tally]]) -> None:
        """The digest and tally of each of `PARTS`."""
        compressor, chunks = zstandard.ZstdCompressor(level=1, write_checksum=True), []
        for part, (digest, tally) in enumerate(parts):
            rows = np.arange(len(tally.extremes))
            for chunk, first in enumerate(rows[::CHUNK_ROWS]):
                data = (
                    LABEL.pack(span, part, digest, chunk)
                    + tally.take(rows[first : first + CHUNK_ROWS]).to_bytes()
                )
                chunks.append((scope, span, part, chunk, compressor.compress(data)))
        try:
            with self._open() as database:
                database.executemany("REPLACE INTO chunks VALUES (?, ?, ?, ?, ?)", chunks)
                database.execute("REPLACE INTO spans VALUES (?, ?, ?)", (scope, span, parts[0][0]))
        except (sqlite3.Error, OSError) as error:
            self._discard(error)

    def drop(self, scope: str, spans: set[int]) -> None:
        try:
            with self._open() as database:
                for table in ("chunks", "spans"):
                    query = f"DELETE FROM {table} WHERE scope = ? AND span = ?"
                    database.executemany(query, [(scope, span) for span in spans])
        except (sqlite3.Error, OSError) as error:
            self._discard(error)

    def _open(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(exist_ok=True)
            self._connection = sqlite3.connect(self._path)
            self._connection.executescript(SCHEMA)
        return self._connection

    def _discard(self, error: Exception) -> None:
        """A full or busy disk passes. Damage does not, so the file goes and is built again."""
        log.warning("carrying on without %s: %s", self._path, error)
        self.close()
        if not isinstance(error, sqlite3.OperationalError | OSError):
            for suffix in ("", "-wal", "-shm"):
                Path(f"{self._path}{suffix}").unlink(missing_ok=True)


def side_by_side(tallies: list[Tally]) -> Tally:
    """One tally with the rows of all."""
    limbs = np.concatenate([tally.limbs for tally in tallies], axis=1)
    return Tally(limbs, np.concatenate([tally.extremes for tally in tallies]))


def samples(
    catalog: Catalog, cell: str, scope: str, rows: Ints, windows: list[int]
) -> Iterator[tuple[int, int, Samples]]:
    """The window, serial and samples of each of the windows, which must be in order."""
    archive = catalog.archive(cell)
    if scope == "sensor":
        for value in filter(None, map(archive.value, windows)):
            chosen = decode_sensors(value.detail, rows)
            yield value.window, value.serial, Samples.of_sensors(chosen, np.arange(len(rows)))
    elif wanted := set(windows):
        for window, serial, summary in archive.summaries(windows[0], windows[-1] + 1):
            if window in wanted:
                yield window, serial, Samples.of_districts(decode_summary(summary).districts, rows)


def tally_of(catalog: Catalog, cell: str, scope: str, rows: Ints, windows: list[Samples]) -> Tally:
    index = catalog.index(cell)
    sizes = index.layout.total_size[rows] if scope == "district" else np.ones_like(rows)
    return Tally.of(Samples.stack(windows), index.channel[scope][rows], sizes, index.layout.timing.readings)


def build(catalog: Catalog, cell: str, scope: str, span: int) -> None:
    """Tallies every row of a span. Runs in a worker."""
    early, late = (_build_part(catalog, cell, scope, span * SPAN + a, span * SPAN + b) for a, b in PARTS[1:])
    whole = early[0] ^ late[0], Tally.merge([early[1], late[1]])
    with closing(HourlyCache(catalog, cell)) as hourly:
        hourly.put(scope, span, [whole, early, late])


def _build_part(catalog: Catalog, cell: str, scope: str, first: int, end: int) -> tuple[int, Tally]:
    rows = np.arange(len(catalog.index(cell).channel[scope]))
    windows = sorted(catalog.archive(cell).serials(first, end))
    tally, digest, step = Tally.empty(len(rows)), 0, max(1, BUILD_ROWS // len(rows))
    for at in range(0, len(windows), step):
        if loaded := list(samples(catalog, cell, scope, rows, windows[at : at + step])):
            digest ^= digest_of((window, serial) for window, serial, _ in loaded)
            tally = Tally.merge([tally, tally_of(catalog, cell, scope, rows, [each for *_, each in loaded])])
    return digest, tally
