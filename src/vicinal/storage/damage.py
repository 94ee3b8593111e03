"""Makes files, and remakes damaged ones from their readable rows. A damaged copy is always kept."""

import itertools
import logging
import secrets
import sqlite3
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from vicinal.site.files import make_folder, sync
from vicinal.storage.database import (
    Database,
    File,
    FileDamaged,
    ForeignFile,
    Row,
    checksum,
    connect,
    drafting,
    explained,
    finish_draft,
    insert,
)
from vicinal.storage.unreadable import Unreadables

FOLDER = "damaged"
PROBLEMS_MAX = 10
_NOTE = "reason.txt"
_REMADE = ".remade"
"""Ends the name of a whole, synced file that is yet to take the place of a damaged one."""
_ROWID_MAX = 1 << 62
_UNREADABLE = (sqlite3.DatabaseError, UnicodeDecodeError, MemoryError)

Keep = Callable[[str, Row], bool]
"""Whether to keep a row of a table."""

log = logging.getLogger(__name__)


def create(file: File, cell_folder: Path) -> None:
    """Makes a new file. A log that an earlier file left behind is set aside, never paired with it."""
    with explained(file.path):
        make_folder(file.path.parent)
        if file.wal.exists() and file.wal.stat().st_size:
            set_aside(cell_folder, [file.wal], f"{file.path.name} was missing")
        with drafting(file) as (connection, draft):
            finish_draft(connection, draft)
            _install(draft, file.path)


def remake(
    file: File,
    cell_folder: Path,
    reason: str,
    keep: Keep = lambda _table, _row: True,
    into: str = FOLDER,
    unreadables: Unreadables | None = None,
) -> None:
    """Rebuilds a file from the rows that pass their checksums. No writable connection to it may be open.

    Those rows were all once written, so the result is like an old copy of the disk. It raises `Unavailable`
    if the disk cannot read the file, unless that is among the `unreadables` that have been given up.
    """
    unreadables = unreadables or Unreadables()
    with explained(file.path):
        make_folder(file.path.parent)
        finish_remakes(cell_folder)
        with drafting(file) as (connection, draft):
            for turn in itertools.count():  # A read that fails only for a moment hides a row from one turn.
                unreadables.require_readable(file.path)
                if not _salvage(file, connection, keep) and turn:
                    break
            unreadables.require_readable(file.path)
            for statement in file.schema.tidy:
                connection.execute(statement)
            finish_draft(connection, draft)
            remade = draft.rename(file.path.with_suffix(_REMADE))
        what = "damaged" if into == FOLDER else "remade"
        _swap(remade, cell_folder, f"{file.path.name} was {what}: {reason}", into)


def finish_remakes(cell_folder: Path) -> None:
    """Finishes any that a crash or a failing disk has cut short. Call it before the files are opened."""
    for remade in sorted([*cell_folder.glob(f"*{_REMADE}"), *cell_folder.glob(f"history/*{_REMADE}")]):
        _swap(remade, cell_folder, f"{remade.stem}.db was remade", FOLDER)


def _swap(remade: Path, cell_folder: Path, reason: str, into: str) -> None:
    sync(remade.parent)
    set_aside(cell_folder, [remade.with_suffix(".db-wal"), remade.with_suffix(".db")], reason, into)
    _install(remade, remade.with_suffix(".db"))


def _salvage(file: File, draft: sqlite3.Connection, keep: Keep) -> int:
    """Returns how many rows were new."""
    rows = ((table, row) for table in file.schema.tables for row in _readable_rows(file, table))
    return sum(insert(draft, table, [row], "IGNORE") for table, row in rows if keep(table, row))


def set_aside(folder: Path, parts: list[Path], reason: str, into: str = FOLDER) -> None:
    """Moves files into a new folder under `into`, with a note of the reason."""
    when = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time()))
    kept = folder / into / f"{when}-{secrets.token_hex(3)}"
    make_folder(kept)
    for part in parts:
        with suppress(FileNotFoundError):
            part.rename(kept / part.name)
    with suppress(OSError):
        (kept / _NOTE).write_text(reason + "\n", encoding="utf-8")
    sync(kept)
    log.error("%s; set aside in %s", reason, kept)


def problems(folder: Path) -> list[str]:
    """What was set aside, until the operator deletes it."""
    found = []
    try:
        for kept in sorted((folder / FOLDER).glob("*/"))[-PROBLEMS_MAX:]:
            reason = "a file was damaged"
            with suppress(OSError):
                reason = (kept / _NOTE).read_text(encoding="utf-8", errors="replace").strip()[:300] or reason
            found.append(f"{reason}; {'set aside' if len(list(kept.glob('*'))) > 1 else 'noted'} in {kept}")
    except OSError as error:
        found.append(f"cannot read {folder / FOLDER}: {error.strerror}")
    return found


def _install(draft: Path, path: Path) -> None:
    for suffix in (".db-wal", ".db-shm"):
        path.with_suffix(suffix).unlink(missing_ok=True)
    draft.rename(path)
    sync(path.parent)


def _readable_rows(file: File, table: str) -> Iterator[Row]:
    try:
        Database(file).close()
    except ForeignFile:
        return
    except FileDamaged:
        pass
    with suppress(*_UNREADABLE), closing(connect(file.path, "ro")) as connection:
        connection.execute("PRAGMA writable_schema = ON")  # Lets SQLite open a file that was cut short.
        reached = 0
        for rowid, row in _walk(connection, table, -1, _ROWID_MAX):
            reached = rowid
            yield row
        for _, row in _walk(connection, table, _ROWID_MAX, reached):
            yield row


def _walk(connection: sqlite3.Connection, table: str, start: int, end: int) -> Iterator[tuple[int, Row]]:
    """Good rows between two rowids, in either direction. It leaps further at each failure in a row."""
    way = 1 if start < end else -1
    order = "> ? ORDER BY rowid" if way > 0 else "< ? ORDER BY rowid DESC"
    at, leap = start, 1
    while (end - at) * way > 0:
        try:
            rows = connection.execute(f"SELECT rowid, * FROM {table} WHERE rowid {order} LIMIT 1", (at,))
            found = rows.fetchone()
            if found is None:
                return
        except _UNREADABLE:
            found = None
        if found is None or (found[0] - at) * way <= 0:
            at, leap = at + way * leap, leap * 2
            continue
        at, leap = found[0], 1
        if found[1] == checksum(found[2:]):
            yield at, found[2:]
