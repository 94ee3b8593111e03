"""The SQLite file under a hub's log: its layout, its migration, and the checks that show damage.

Every row has a checksum of all its columns and of the site's id. An index has none, so the one that finds
a window's blocks is kept twice, and both copies must give the same answer.
"""

import os
import sqlite3
import threading
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

from vicinal.core.errors import Damaged
from vicinal.hub.readings import decompressed
from vicinal.site.files import check_format

_STEPS = (
    """
CREATE TABLE blocks (
    id INTEGER PRIMARY KEY, owed INTEGER, window INTEGER, first_serial INTEGER, serial INTEGER,
    is_loose INTEGER, low INTEGER, high INTEGER, stored_s REAL, data BLOB
);
CREATE INDEX by_window ON blocks (owed, window);
CREATE INDEX by_serial ON blocks (serial);
CREATE INDEX by_storing ON blocks (stored_s) WHERE stored_s > 0;
CREATE TABLE held (id INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE notes (name TEXT PRIMARY KEY, data BLOB) WITHOUT ROWID
""",
    """
ALTER TABLE blocks ADD COLUMN term INTEGER;
ALTER TABLE blocks ADD COLUMN crc INTEGER;
ALTER TABLE held ADD COLUMN crc INTEGER;
ALTER TABLE notes ADD COLUMN crc INTEGER;
CREATE INDEX by_window_copy ON blocks (owed, window, low, high);
UPDATE notes SET crc = note_checksum(name, data)
""",
)
"""Each makes a format from the one before. Blocks and held rows of format 1 get no `crc`."""
FORMAT = len(_STEPS)
FORMAT_NOTE = "format"
"""It repeats `PRAGMA user_version` under a checksum."""
WINDOW_INDEXES = "by_window", "by_window_copy"
_OWED, _STORED_S, _DATA = 1, 8, 9
"""Places in a row of `blocks`."""
_PASSING = {
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,
}
_FAILURES = sqlite3.DatabaseError, UnicodeDecodeError, MemoryError
Row = tuple[Any, ...]


def _crc(*fields: object) -> int:
    return zlib.crc32(msgspec.msgpack.encode(fields))


def checksum(site: str, table: str, fields: Sequence[object]) -> int:
    """A block's is a sum of two parts, so that SQL can update `owed` and `stored_s` and still show damage."""
    if table != "blocks":
        return _crc(site, table, *fields)
    rest = (each for at, each in enumerate(fields) if at not in (_OWED, _STORED_S))
    return _crc(site, table, *rest) + _crc(fields[_OWED], fields[_STORED_S])


def _layout(connection: sqlite3.Connection) -> list[Row]:
    """Versions of SQLite may differ in the spaces that `ALTER TABLE` leaves."""
    rows = connection.execute("SELECT type, name, tbl_name, sql FROM sqlite_master").fetchall()
    return [(*names, "".join(str(sql).split())) for *names, sql in rows]


@cache
def _layouts() -> list[list[Row]]:
    """By format. That of an empty file is first."""
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.create_function("note_checksum", 2, _crc)
        return [[], *(_layout(connection.executescript(step).connection) for step in _STEPS)]


class Database:
    """Any thread may call it. Its methods raise `OSError` if the disk fails, and `Damaged` from then on."""

    def __init__(self, path: Path | None, site: str) -> None:
        """With no path it is in memory. Raises `TooNew` for a later release's file."""
        self.path, self.site, self.lock = path, site, threading.RLock()
        self.damage: Damaged | None = None
        with self._explained():
            self._connection = sqlite3.connect(
                path or ":memory:", isolation_level=None, check_same_thread=False
            )
            try:
                self._prepare()
            except BaseException:
                self._connection.close()  # Otherwise it would keep its lock on the file.
                raise

    def _prepare(self) -> None:
        connection = self._connection
        connection.create_function("part_checksum", 2, _crc)
        connection.create_function("note_checksum", 2, lambda *row: checksum(self.site, "notes", row))
        connection.execute("PRAGMA locking_mode = EXCLUSIVE")
        found = self._checked_format()
        connection.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF;"
            "PRAGMA wal_autocheckpoint = 4000; PRAGMA cell_size_check = ON;"
        )
        if found < FORMAT:
            with self.writing():
                for statement in ";".join(_STEPS[found:]).split(";"):
                    connection.execute(statement)
                self.insert("notes", [(FORMAT_NOTE, msgspec.msgpack.encode(FORMAT))], "REPLACE")
                connection.execute(f"PRAGMA user_version = {FORMAT}")
        for table in "notes", "held":  # No index would show that a damaged page hides some of their rows.
            if self.all(f"PRAGMA integrity_check({table})") != [("ok",)]:
                raise self.damaged(f"its table of {table} is broken")

    def _checked_format(self) -> int:
        stated, layout = self.one("PRAGMA user_version"), _layout(self._connection)
        if layout not in _layouts():
            check_format(stated, FORMAT, self.path or Path())
            raise self.damaged("its tables are not as they were made")
        if len({*self.all("SELECT rootpage FROM sqlite_master")}) != len(layout):
            raise self.damaged("two of its tables share a page")
        if (found := _layouts().index(layout)) > 1:
            rows = self.all("SELECT * FROM notes WHERE name = ?", FORMAT_NOTE)
            if not (rows and self.is_sound("notes", rows[0])):
                raise self.damaged("its label is broken, or is another site's")
            check_format(found := msgspec.msgpack.decode(rows[0][1]), FORMAT, self.path or Path())
        if found != stated:
            raise self.damaged("its header is wrong")
        return found

    def close(self) -> None:
        with self.lock:
            self._connection.close()

    def damaged(self, reason: object) -> Damaged:
        self.damage = Damaged(f"{self.path} is damaged ({reason})")
        return self.damage

    @contextmanager
    def _explained(self) -> Iterator[None]:
        with self.lock:
            if self.damage:
                raise self.damage
            try:
                yield
            except sqlite3.ProgrammingError:
                raise
            except _FAILURES as error:
                code = getattr(error, "sqlite_errorcode", 0) & 0xFF
                # SQLite also refuses to write to a file whose header has a version that it does not know.
                is_read_only = code == sqlite3.SQLITE_READONLY and not self._may_write()
                if code in _PASSING or is_read_only:
                    raise OSError(str(error)) from None
                raise self.damaged(error) from None

    def _may_write(self) -> bool:
        paths = [self.path.parent, *self.path.parent.glob(f"{self.path.name}*")] if self.path else []
        return all(os.access(each, os.W_OK) for each in paths)

    @contextmanager
    def writing(self) -> Iterator[None]:
        """A transaction, which is synced at its end. If that fails, no later opening finds it."""
        with self._explained():
            try:
                with self._connection:
                    self._connection.execute("BEGIN")
                    yield
            except sqlite3.OperationalError:
                # After a failed sync it is whole in SQLite's write-ahead file. An idle write takes its place.
                with suppress(OSError):
                    self.all(f"PRAGMA user_version = {self.one('PRAGMA user_version')}")
                raise

    def all(self, query: str, *values: object) -> list[Row]:
        with self._explained():
            return self._connection.execute(query, values).fetchall()

    def one(self, query: str, *values: object) -> Any:
        return next(iter(self.all(query, *values)), (None,))[0]

    def by_window(self, columns: str, where: str, *values: object) -> list[Row]:
        """Selects from `blocks` through each of the `WINDOW_INDEXES`."""
        with self.lock:
            first, second = (
                self.all(f"SELECT {columns} FROM blocks INDEXED BY {index} WHERE {where}", *values)
                for index in WINDOW_INDEXES
            )
            if len(first) != len(second) or set(first) != set(second):
                raise self.damaged("its indexes differ")
            return first

    def insert(self, table: str, rows: Sequence[Row], on_conflict: str = "ABORT") -> None:
        """Adds the checksums. Call it while `writing`."""
        if rows:
            query = f"INSERT OR {on_conflict} INTO {table} VALUES (?{', ?' * len(rows[0])})"
            self._connection.executemany(query, [(*row, checksum(self.site, table, row)) for row in rows])

    def delete(self, table: str, ids: Sequence[int]) -> None:
        """Call it while `writing`."""
        self._connection.executemany(f"DELETE FROM {table} WHERE id = ?", [(each,) for each in ids])

    def is_sound(self, table: str, row: Row) -> bool:
        """For a whole row. One of format 1 is checked by its compressed data, and a block by the indexes."""
        if row[-1] is not None or table == "notes":
            return bool(row[-1] == checksum(self.site, table, row[:-1]))
        data = row[_DATA if table == "blocks" else 1]
        with suppress(Damaged):
            if isinstance(data, bytes) and decompressed(data):
                return table != "blocks" or self.is_indexed(row)
        return False

    def is_indexed(self, block: Row) -> bool:
        """Whether every index finds this row of `blocks`."""
        number, owed, window, _, serial, _, low, high, stored_s = block[:_DATA]
        searches = [
            ("by_window", "owed = ? AND window = ?", owed, window),
            ("by_window_copy", "owed = ? AND window = ? AND low = ? AND high = ?", owed, window, low, high),
            ("by_serial", "serial = ?", serial),
        ]
        if stored_s:
            searches.append(("by_storing", "stored_s > 0 AND stored_s = ?", stored_s))
        return all(
            self.one(f"SELECT id FROM blocks INDEXED BY {index} WHERE id = ? AND {where}", number, *values)
            == number
            for index, where, *values in searches
        )


def sound_rows(path: Path, site: str, table: str) -> Iterator[Row]:
    """What can be read of a damaged file and passes its checksum, without that. A row may come twice."""
    for order in "DESC", "ASC":  # A scan ends at a broken page, so the second comes from the other side.
        with suppress(*_FAILURES), closing(sqlite3.connect(path)) as connection:
            connection.execute("PRAGMA writable_schema = ON")  # It then passes over a broken index's text.
            for *fields, crc in connection.execute(f"SELECT * FROM {table} NOT INDEXED ORDER BY 1 {order}"):
                with suppress(IndexError):  # The table may have lost columns.
                    if crc == checksum(site, table, fields):
                        yield tuple(fields)
            return
