"""One SQLite file whose rows carry checksums, and whose errors say if it is damaged or only unusable.

Every table starts with a column `crc`, a checksum of all the others, keys included. A file appears under
its name only once it is whole, so one that is empty or lacks its label is damaged, never merely new.
"""

import os
import sqlite3
import subprocess
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.site.files import check_format, sync
from vicinal.storage import space

FORMAT = 3
"""In format 2 a row of reports holds only one. In format 1, the label does not name the site either."""
SQLITE_MIN = (3, 32)
"""The first that takes more than 999 values in one statement."""
BUSY_S_MAX = 5.0
WAL_BYTES_KEPT = 8 << 20
ROWS_PER_STATEMENT = 240
_FROZEN, _IN_MEMORY = "ro&immutable=1", "/dev/shm"

Row = tuple[Any, ...]

_PASSING = {
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_PROTOCOL,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_TOOBIG,
}
_LASTING = {sqlite3.SQLITE_IOERR_SHORT_READ, sqlite3.SQLITE_IOERR_CORRUPTFS, sqlite3.SQLITE_READONLY_DBMOVED}


class FileDamaged(Damaged):
    def __init__(self, path: Path, reason: str) -> None:
        super().__init__(f"{path} is damaged: {reason}")
        self.path = path
        self.reason = reason

    def __reduce__(self) -> tuple[type, tuple[Path, str]]:
        """A read worker sends it to its parent."""
        return type(self), (self.path, self.reason)


class Misread(FileDamaged):
    """SQLite's own verdict, which is the same if a read has only failed. See `unreadable.py`."""


class ForeignFile(FileDamaged):
    """A file that is whole but belongs elsewhere, so that none of its rows may be kept."""


@dataclass(frozen=True)
class Schema:
    tables: dict[str, str]
    """For each table, its columns after `crc`."""
    shrinks: bool = False
    """Whether the file can hand free pages back to the file system."""
    page_bytes: int = 4096
    """Of a new file. Each page of a blob costs three system calls to write."""
    tidy: tuple[str, ...] = ()
    """Statements that make a salvaged file consistent again."""

    def statements(self) -> list[str]:
        tables = {"label": "format INTEGER, name BLOB", **self.tables}
        return [f"CREATE TABLE {table} (crc INTEGER, {columns})" for table, columns in tables.items()]


@dataclass(frozen=True)
class File:
    """Where a database is, and what it must say about itself."""

    path: Path
    cell: str
    schema: Schema
    site: str = ""
    """The site's id. Empty where the folder does not say, as in a backup."""
    labelled: bool = False
    """Whether it must name the site. A file of format 1 does not."""

    @property
    def label(self) -> bytes:
        """The name that is stored inside, so that a file that was put in another's place is noticed."""
        return f"{self.site} {self.cell}/{self.path.name}".encode()

    @cached_property
    def wal(self) -> Path:
        return self.path.with_name(f"{self.path.name}-wal")

    @property
    def shm(self) -> Path:
        return self.path.with_name(f"{self.path.name}-shm")


def checksum(fields: Sequence[object]) -> int:
    crc = 0
    for field in fields:
        if isinstance(field, bytes):
            crc = zlib.crc32(field, crc ^ len(field))
        else:
            crc = zlib.crc32(repr(field).encode() + b",", crc)
    return crc


def connect(path: Path, mode: str) -> sqlite3.Connection:
    if sqlite3.sqlite_version_info < SQLITE_MIN:
        needed = ".".join(map(str, SQLITE_MIN))
        raise InputError(
            f"this Python has SQLite {sqlite3.sqlite_version}, and a node needs {needed} or later"
        )
    connection = sqlite3.connect(
        f"{path.absolute().as_uri()}?mode={mode}",
        uri=True,
        timeout=BUSY_S_MAX,
        isolation_level=None,
        check_same_thread=False,
        cached_statements=32,
    )
    connection.text_factory = bytes
    return connection


def insert(connection: sqlite3.Connection, table: str, rows: Sequence[Row], on_conflict: str) -> int:
    """Adds the checksums, and returns how many rows were written.

    Each statement gives up the GIL and then waits for it, so one statement carries many rows.
    """
    written = 0
    for at in range(0, len(rows), ROWS_PER_STATEMENT):
        part = rows[at : at + ROWS_PER_STATEMENT]
        marks = ",".join([f"(?{',?' * len(part[0])})"] * len(part))
        fields = [field for row in part for field in (checksum(row), *row)]
        written += connection.execute(f"INSERT OR {on_conflict} INTO {table} VALUES {marks}", fields).rowcount
    return written


@contextmanager
def explained(path: Path) -> Iterator[None]:
    """Turns SQLite's and the system's errors into `FileDamaged` or `Unavailable`."""
    try:
        yield
    except sqlite3.ProgrammingError:
        raise
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
        # SQLite also refuses to write to a file whose header has a version that it does not know.
        bad_header = code == sqlite3.SQLITE_READONLY and os.access(path, os.W_OK)
        if code & 0xFF in _PASSING and code not in _LASTING and not bad_header:
            space.require(path.parent)  # SQLite calls it an I/O error if it has no room to open a file.
            raise Unavailable(f"cannot use {path}: {error}") from error
        raise Misread(path, str(error)) from error
    except OSError as error:
        raise Unavailable(f"cannot use {path}: {error.strerror}") from error


@contextmanager
def drafting(file: File) -> Iterator[tuple[sqlite3.Connection, Path]]:
    """An empty, labelled database beside `file`. Call `finish_draft`, and then rename it."""
    draft = file.path.with_suffix(".draft")
    draft.unlink(missing_ok=True)
    connection = connect(draft, "rwc")
    try:
        connection.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
        connection.execute(f"PRAGMA page_size = {file.schema.page_bytes}")
        connection.execute(f"PRAGMA auto_vacuum = {'INCREMENTAL' if file.schema.shrinks else 'NONE'}")
        connection.execute("BEGIN")
        for statement in file.schema.statements():
            connection.execute(statement)
        _write_label(connection, file.label)
        yield connection, draft
    finally:
        connection.close()
        draft.unlink(missing_ok=True)


def _write_label(connection: sqlite3.Connection, name: bytes) -> None:
    connection.execute("DELETE FROM label")
    insert(connection, "label", [(FORMAT, name)], "ABORT")


def finish_draft(connection: sqlite3.Connection, draft: Path) -> None:
    connection.execute("COMMIT")
    connection.execute("PRAGMA journal_mode = WAL").fetchall()  # A failed write shows only after the row.
    connection.close()
    sync(draft)


def _folded_copy(file: File) -> sqlite3.Connection:
    """A connection to a copy of the file that has taken in its log. The copy lasts until it is closed."""

    def stamps() -> list[tuple[int, int]]:
        return [(each.st_mtime_ns, each.st_size) for each in map(os.stat, (file.path, file.wal))]

    before = stamps()
    sync(file.wal)  # A killed process may have left commits that are not yet on disk.
    with TemporaryDirectory(dir=_IN_MEMORY if os.access(_IN_MEMORY, os.W_OK) else None) as folder:
        # Closing any descriptor of the file would drop the locks of this process's other connections.
        copying = subprocess.run(["cp", "--", file.path, file.wal, folder], capture_output=True)
        if copying.returncode or before != stamps():
            raise Unavailable(f"the disk of {file.path} is full, and a copy could not be made in {folder}")
        with closing(connect(copy := Path(folder, file.path.name), "rw")) as folding:
            folding.execute("PRAGMA journal_mode = DELETE").fetchall()
        return connect(copy, _FROZEN)


class Database:
    """A connection, for one thread at a time. Only one in all processes may be writable."""

    def __init__(self, file: File, writable: bool = False) -> None:
        self.file = file
        self._synced: bool | None = None
        self._format = FORMAT
        self._frozen = False
        """Whether it reads the file with no locks or log. It is opened again to write, or see a write."""
        try:
            self._open("rw" if writable else "ro")
        except Unavailable:  # Even a reader must make a -shm file, unless it needs no log.
            if not space.is_full(file.path.parent):
                raise
            self._frozen = True
            self._open(_FROZEN)

    def _open(self, mode: str) -> None:
        with explained(self.file.path):
            self._seen = self._look()
            if self._seen is None:
                raise FileDamaged(self.file.path, "it is missing")
            needs_copy = mode == _FROZEN and any(log.st_size for log in self._seen[1:])
            self.connection = _folded_copy(self.file) if needs_copy else connect(self.file.path, mode)
            try:
                self._check_label()
                if mode == "rw":
                    self._prepare_to_write()
            except BaseException:
                self.connection.close()
                raise

    def _thaw(self) -> None:
        """A writer that a full disk let in only to read goes on reading if there is still no room."""
        if not self._frozen:
            return
        if self._is_another_file():
            raise FileDamaged(self.file.path, "it was deleted or replaced while in use")
        reading = self.connection
        try:
            self._open("rw")
        except BaseException:
            self.connection = reading
            raise
        reading.close()
        self._frozen = False

    def close(self) -> None:
        self.connection.close()

    def select(self, table: str, where: str = "1", *arguments: object) -> list[Row]:
        """Checked rows, without their checksums."""
        return list(self.scan(table, where, *arguments))

    def scan(self, table: str, where: str = "1", *arguments: object) -> Iterator[Row]:
        with explained(self.file.path):
            for row in self.connection.execute(f"SELECT * FROM {table} WHERE {where}", arguments):
                yield self.checked(table, row)

    def checked(self, table: str, row: Row) -> Row:
        fields = row[1:]
        if row[0] != checksum(fields):
            raise FileDamaged(self.file.path, f"a row of {table} fails its checksum")
        return fields

    def verify(self) -> None:
        """Checks the file's structure and every row."""
        self.verify_structure()
        for table in self.file.schema.tables:
            for _ in self.scan(table):
                pass

    def verify_structure(self) -> None:
        with explained(self.file.path):
            (verdict,) = self.connection.execute("PRAGMA integrity_check(1)").fetchall()[0]
        if verdict != b"ok":
            raise Misread(self.file.path, " ".join(verdict.decode(errors="replace").split()))

    @contextmanager
    def snapshot(self) -> Iterator[None]:
        with explained(self.file.path):
            self.connection.execute("BEGIN")
            try:
                yield
            finally:
                self.connection.rollback()

    @contextmanager
    def writing(self, synced: bool = True) -> Iterator[sqlite3.Connection]:
        """A transaction. It fails if the file was deleted or cut, which SQLite would not notice."""
        self._thaw()
        with explained(self.file.path):
            self._check_in_place(may_shrink=False)
            if synced != self._synced:
                self.connection.execute(f"PRAGMA synchronous = {'FULL' if synced else 'NORMAL'}")
                self._synced = synced
            try:
                self.connection.execute("BEGIN IMMEDIATE")
                if self._format < FORMAT:
                    _write_label(self.connection, self.select("label")[0][1])
                yield self.connection
                self.connection.execute("COMMIT")
                self._format = FORMAT
            finally:
                self.connection.rollback()
                self._check_in_place(may_shrink=True)

    def fold_log(self) -> bool:
        """Moves the write-ahead log into the file, unless a reader is in the way."""
        self._thaw()
        with explained(self.file.path):
            self._check_in_place(may_shrink=False)
            self.connection.execute("PRAGMA busy_timeout = 0")
            return not self.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()[0][0]

    def names_its_site(self) -> bool:
        return bool(self.select("label")[0][1] == self.file.label)

    def relabel(self) -> None:
        with self.writing() as connection:
            _write_label(connection, self.file.label)

    def is_frozen(self) -> bool:
        """If so, it sees no write that was made since it was opened."""
        return self._frozen

    def is_replaced(self) -> bool:
        return self._frozen or self._is_another_file()

    def _is_another_file(self) -> bool:
        with explained(self.file.path):
            now = self._look()
        return now is None or self._seen is None or now[0].st_ino != self._seen[0].st_ino

    def _check_label(self) -> None:
        labels = self.select("label")
        if len(labels) != 1:
            raise FileDamaged(self.file.path, "it has no label")
        check_format(labels[0][0], FORMAT, self.file.path)
        self._format = labels[0][0]
        site, _, name = labels[0][1].decode().rpartition(" ")
        if name != self.file.label.decode().rpartition(" ")[2]:
            raise ForeignFile(self.file.path, f"it is really {name}")
        if (site or self.file.labelled) and self.file.site and site != self.file.site:
            raise ForeignFile(self.file.path, "it belongs to another site")
        # A flipped bit can rename a column, which `PRAGMA integrity_check` has no way to notice.
        stored = self.connection.execute("SELECT group_concat(sql, ';') FROM sqlite_master").fetchall()
        if stored != [(";".join(self.file.schema.statements()).encode(),)]:
            raise FileDamaged(self.file.path, "its tables are not as they were made")

    def _prepare_to_write(self) -> None:
        if self.connection.execute("PRAGMA journal_mode").fetchall() != [(b"wal",)]:
            raise FileDamaged(self.file.path, "its header is wrong")
        self.connection.execute(f"PRAGMA journal_size_limit = {WAL_BYTES_KEPT}")
        self.connection.execute(
            f"PRAGMA wal_autocheckpoint = {WAL_BYTES_KEPT // 2 // self.file.schema.page_bytes}"
        )
        self.connection.execute("PRAGMA secure_delete = OFF")  # Some builds overwrite every freed page.
        self.connection.execute("PRAGMA cell_size_check = ON")
        self.connection.execute("PRAGMA fullfsync = ON")
        # A process that was killed between its write and its sync leaves commits that are not yet on disk.
        if self.file.wal.stat().st_size:
            sync(self.file.wal)
        self._seen = self._look()

    def _look(self) -> list[os.stat_result] | None:
        try:
            seen = [self.file.path.stat()]
        except FileNotFoundError:
            return None
        try:
            return [*seen, self.file.wal.stat()]
        except FileNotFoundError:
            return seen

    def _check_in_place(self, may_shrink: bool) -> None:
        before, now = self._seen or [], self._look() or []
        if [part.st_ino for part in now] != [part.st_ino for part in before]:
            raise FileDamaged(self.file.path, "it was deleted or replaced while in use")
        if not may_shrink and any(new.st_size < old.st_size for new, old in zip(now, before, strict=True)):
            raise FileDamaged(self.file.path, "it was cut short while in use")
        self._seen = now
