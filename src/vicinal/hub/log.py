"""A hub's disk: one SQLite file, with every reading that the hub has heard or been sent.

Each commit has a *serial*, by which a twin says how much it has copied. A block is *owed* until the nodes
have stored reports with its readings. Blocks that are merged keep the range of their serials, so a twin that
is copying misses none.
"""

import secrets
import shutil
import sqlite3
import threading
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from vicinal.core.errors import Damaged
from vicinal.hub.readings import Block
from vicinal.site.files import check_format

FORMAT = 1
NAME = "log.sqlite"
CLAIMS = -1
"""The window of the blocks that hold claims, and no readings."""
POSTS = -2
"""That of the blocks which take held posts to the twins. Their `stored_s` is when those came."""
DATES = -3
"""That of the blocks which hold the dates of MQTT messages. Their `stored_s` is when they were made."""
NEEDS = -4
"""As `POSTS`, for the MQTT messages that wait for a setting."""
PAGE_BYTES, PAGE_ROWS = 1 << 20, 512
RUNS_KEPT = 256
_SCHEMA = f"""
CREATE TABLE blocks (
    id INTEGER PRIMARY KEY, owed INTEGER, window INTEGER, first_serial INTEGER, serial INTEGER,
    is_loose INTEGER, low INTEGER, high INTEGER, stored_s REAL, data BLOB
);
CREATE INDEX by_window ON blocks (owed, window);
CREATE INDEX by_serial ON blocks (serial);
CREATE INDEX by_storing ON blocks (stored_s) WHERE stored_s > 0;
CREATE TABLE held (id INTEGER PRIMARY KEY, data BLOB);
CREATE TABLE notes (name TEXT PRIMARY KEY, data BLOB) WITHOUT ROWID;
PRAGMA user_version = {FORMAT};
"""
_BLOCK = "window, data, low, high, stored_s"
T = TypeVar("T")


class Cursor(NamedTuple):
    """A place in a hub's log. A *run* lasts from its start to its stop, so an older disk is told apart."""

    run: str = ""
    serial: int = 0


@dataclass
class Entry:
    """What is written at once. Nothing in it may be confirmed or mirrored until `Log.commit` returns."""

    own: list[Block] = field(default_factory=list)
    copied: list[Block] = field(default_factory=list)
    """Those that twins have sent."""
    held: dict[int, bytes | None] = field(default_factory=dict)
    """What cannot be filed yet, by its id. None deletes one."""
    notes: dict[str, Any] = field(default_factory=dict)

    def __bool__(self) -> bool:
        return bool(self.own or self.copied or self.held or self.notes)


class Log:
    """Any thread may call it. Its methods block, and raise `OSError`, or `Damaged` if it is past use."""

    def __init__(self, path: Path | None) -> None:
        """With no path it is in memory."""
        self._path, self._lock = path, threading.RLock()
        with self._errors():
            self._db = sqlite3.connect(path or ":memory:", isolation_level=None, check_same_thread=False)
            found = self._one("PRAGMA user_version")
            check_format(found, FORMAT, path or Path())
            self._db.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
                "PRAGMA secure_delete = OFF; PRAGMA wal_autocheckpoint = 4000;"
            )
            if not found:
                self._db.executescript(f"BEGIN; {_SCHEMA} COMMIT;")
        self.begin_run()

    def begin_run(self) -> None:
        with self._writing():
            self._ids = count((self._one("SELECT max(id) FROM blocks") or 0) + 1)
            self.head = Cursor(secrets.token_hex(8), self.note("serial", int, 0))
            self._runs = self.note("runs", list[Cursor], [])[-RUNS_KEPT:]
            """The serial at which each began."""
            self._runs.append(self.head)
            self._write_notes({"runs": self._runs})

    def close(self) -> None:
        with self._lock:
            self._db.close()

    @contextmanager
    def _errors(self) -> Iterator[None]:
        try:
            with self._lock:
                yield
        except sqlite3.OperationalError as error:
            raise OSError(str(error)) from None
        except sqlite3.DatabaseError as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in (
                sqlite3.SQLITE_CORRUPT,
                sqlite3.SQLITE_NOTADB,
            ):
                raise Damaged(f"{self._path} is damaged ({error})") from None
            raise

    @contextmanager
    def _writing(self) -> Iterator[None]:
        with self._errors(), self._db:
            self._db.execute("BEGIN")
            yield

    def _one(self, query: str, *values: object) -> Any:
        return next(iter(self._all(query, *values)), (None,))[0]

    def _all(self, query: str, *values: object) -> list[Any]:
        with self._errors():
            return self._db.execute(query, values).fetchall()

    def note(self, name: str, kind: type[T], default: T) -> T:
        if (data := self._one("SELECT data FROM notes WHERE name = ?", name)) is None:
            return default
        try:
            return msgspec.msgpack.decode(data, type=kind)
        except msgspec.DecodeError as error:
            raise Damaged(f"{self._path} is damaged ({error})") from None

    def _write_notes(self, notes: dict[str, Any]) -> None:
        rows = [(name, msgspec.msgpack.encode(each)) for name, each in notes.items()]
        self._db.executemany("INSERT OR REPLACE INTO notes VALUES (?, ?)", rows)

    def _insert(self, blocks: Iterable[Block], owed: bool, serials: Sequence[int], is_loose: bool) -> None:
        rows = [
            (
                next(self._ids),
                owed,
                each.window,
                *serials,
                is_loose,
                each.low,
                each.high,
                each.stored_s,
                each.data,
            )
            for each in blocks
        ]
        self._db.executemany("INSERT INTO blocks VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", rows)

    def commit(self, entry: Entry) -> int:
        """Syncs it, and returns the log's newest serial."""
        serial = self.head.serial + bool(entry.own or entry.copied)
        with self._writing():
            self._insert([*entry.own, *entry.copied], True, (serial, serial), is_loose=True)
            self._db.executemany("DELETE FROM held WHERE id = ?", [(each,) for each in entry.held])
            self._db.executemany("INSERT INTO held VALUES (?, ?)", [e for e in entry.held.items() if e[1]])
            self._write_notes(entry.notes | {"serial": serial})
        self.head = self.head._replace(serial=serial)
        return serial

    def held(self, after: int) -> dict[int, bytes]:
        """The next few, by id."""
        return dict(self._all("SELECT id, data FROM held WHERE id > ? ORDER BY id LIMIT 64", after))

    def one_held(self, number: int) -> bytes | None:
        data: bytes | None = self._one("SELECT data FROM held WHERE id = ?", number)
        return data

    def owed_windows(self) -> list[int]:
        return [
            row[0] for row in self._all("SELECT DISTINCT window FROM blocks WHERE owed = 1 AND window >= 0")
        ]

    def windows_in(self, windows: range) -> list[int]:
        query = "SELECT DISTINCT window FROM blocks WHERE owed IN (0, 1) AND window >= ? AND window < ?"
        return [row[0] for row in self._all(query, windows.start, windows.stop)]

    def owed(self, window: int, only_loose: bool = False) -> dict[int, Block]:
        """By id. A block is loose until it has been merged."""
        query = "SELECT id FROM blocks WHERE owed = 1 AND window = ? AND is_loose >= ?"
        return self.blocks([row[0] for row in self._all(query, window, only_loose)])

    def ranges(self, window: int, owed: bool) -> list[tuple[int, int, int]]:
        """Each block's id, and the bounds on its keys."""
        return self._all("SELECT id, low, high FROM blocks WHERE owed = ? AND window = ?", owed, window)

    def blocks(self, ids: Sequence[int]) -> dict[int, Block]:
        """It reads a few at a time, so that no commit waits for long."""
        found: dict[int, Block] = {}
        for first in range(0, len(ids), 64):
            some = ids[first : first + 64]
            rows = self._all(
                f"SELECT id, {_BLOCK} FROM blocks WHERE id IN ({','.join('?' * len(some))})", *some
            )
            found |= {row[0]: Block(*row[1:]) for row in rows}
        return found

    def replace(self, ids: Iterable[int], owed: list[Block], settled: list[Block]) -> None:
        """Swaps some blocks for others that have their readings."""
        chosen = "FROM blocks WHERE id IN (SELECT value FROM json_each(?))"
        listed = msgspec.json.encode(list(ids)).decode()
        with self._writing():
            (serials,) = self._all(f"SELECT min(first_serial), max(serial) {chosen}", listed)
            if serials[0] is not None:
                self._db.execute(f"DELETE {chosen}", (listed,))
                self._insert(owed, True, serials, is_loose=False)
                self._insert(settled, False, serials, is_loose=False)

    def owe_again(self, since_s: float, windows: range) -> None:
        """Takes back what the nodes have acknowledged of these windows since that time."""
        with self._writing():
            self._db.execute(
                "UPDATE blocks SET owed = 1, stored_s = 0 "
                "WHERE stored_s > 0 AND stored_s >= ? AND window >= ? AND window < ?",
                (since_s, windows.start, windows.stop),
            )

    def serial_of(self, cursor: Cursor) -> int:
        """Up to which serial a twin has this log, if it has got so far by its own account."""
        for (run, _), (_, end) in zip(self._runs, [*self._runs[1:], self.head], strict=True):
            if run == cursor.run:
                return min(cursor.serial, end)
        return 0

    def page(
        self, after: tuple[int, int], until: int, recent: int, is_recent: bool
    ) -> tuple[list[Block], tuple[int, int]]:
        """The next blocks after a serial and id that may have anything of the serials up to `until`.

        Negative windows, and those from `recent` on, come apart from the rest. Also returns where to go on.
        """
        where = (
            "owed IN (0, 1) AND (window < 0 OR window >= ?)" if is_recent else "window >= 0 AND window < ?"
        )
        index = "by_window" if is_recent else "by_serial"
        query = (
            f"SELECT serial, id, length(data) FROM blocks INDEXED BY {index} WHERE {where} "
            f"AND (serial, id) > (?, ?) AND first_serial <= ? ORDER BY serial, id LIMIT {PAGE_ROWS}"
        )
        with self._lock:
            ids, size = [], 0
            for serial, number, length in self._all(query, recent, *after, until):
                if size < PAGE_BYTES:
                    ids.append(number)
                    after, size = (serial, number), size + length
            return list(self.blocks(ids).values()), after

    def oldest_settled(self) -> int | None:
        window: int | None = self._one("SELECT min(window) FROM blocks WHERE owed = 0")
        return window

    def forget(self, window: int) -> None:
        """Deletes a window's settled readings, so that no more may be added to it or any before it."""
        with self._writing():
            self._db.execute("DELETE FROM blocks WHERE owed = 0 AND window = ?", (window,))
            self._write_notes({"floor": max(window + 1, self.note("floor", int, 0))})

    def forget_older(self, window: int, before_s: float) -> None:
        """For `CLAIMS`, `POSTS` or `DATES`."""
        with self._writing():
            self._db.execute(
                "DELETE FROM blocks WHERE owed = 1 AND window = ? AND stored_s < ?", (window, before_s)
            )

    def space(self) -> tuple[int, int]:
        """The bytes that it uses, and those that it could still take."""
        size, pages, free = (
            self._one(f"PRAGMA {name}") for name in ("page_size", "page_count", "freelist_count")
        )
        spare = shutil.disk_usage(self._path.parent).free if self._path else 1 << 60
        return size * (pages - free), size * free + spare
