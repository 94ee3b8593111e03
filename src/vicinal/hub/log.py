"""A hub's disk: one SQLite file, with every reading that the hub has heard or been sent.

Each commit has a *serial*, by which a twin says how much it has copied. A block is *owed* until the nodes
have stored reports with its readings. Blocks that are merged keep the range of their serials, so a twin that
is copying misses none.
"""

import secrets
import shutil
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from vicinal.core.errors import Damaged
from vicinal.hub.database import FORMAT_NOTE, Database, Row, sound_rows
from vicinal.hub.readings import Block
from vicinal.site.files import sync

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
ROWS_AT_ONCE = 64
"""It reads so many at a time, so that no commit waits for long."""
CURSORS = "cursors"
"""The note of how far it has copied each twin. A log that has lost rows drops it, and so copies all again."""
HIDDEN = "hidden"
"""The note that lists each `Hidden`."""
T = TypeVar("T")


class RowsLost(Damaged):
    """Damaged rows have been deleted. The rest of the log can be opened again."""


class Hidden(NamedTuple):
    """The blocks from window `first` up to `end` that have anything of the commits up to `serial`.

    They were misdated, so only `Log.hidden_in` gives them.
    """

    first: int
    end: int
    serial: int


class _BlockRow(NamedTuple):
    id: int
    owed: int
    window: int
    first_serial: int
    serial: int
    is_loose: int
    low: int
    high: int
    stored_s: float
    data: bytes
    term: int | None

    def block(self) -> Block:
        return Block(self.window, self.data, self.low, self.high, self.stored_s, self.term)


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
    relayed: list[tuple[set[str], list[Block]]] = field(default_factory=list)
    """The copied blocks that other twins are to get, each with the names of the twins that have them."""

    def blocks_for(self, twin: str) -> list[Block]:
        lacked = (each for holders, blocks in self.relayed if twin not in holders for each in blocks)
        return [*self.own, *lacked]

    def __bool__(self) -> bool:
        return bool(self.own or self.copied or self.held or self.notes)


class Log:
    """Any thread may call it. Its methods block, and raise `OSError`, or `Damaged` if it must be closed.

    Nothing that it returns is damaged, and it leaves out no block of a window without raising.
    """

    def __init__(self, path: Path | None, site: str = "") -> None:
        """With no path it is in memory."""
        self._db, self._checked_id = Database(path, site), 0
        try:
            self.begin_run()
        except BaseException:
            self._db.close()
            raise

    def begin_run(self) -> None:
        notes = self._db.all("SELECT * FROM notes")
        if not all(self._db.is_sound("notes", row) for row in notes):
            raise self._db.damaged("a note fails its checksum")
        self._ids = count((self._db.one("SELECT max(id) FROM blocks") or 0) + 1)
        self.head = Cursor(secrets.token_hex(8), self.note("serial", int, 0))
        self._runs = [*self.note("runs", list[Cursor], [])[-RUNS_KEPT:], self.head]
        """The serial at which each began."""
        self._floor = self.note("floor", int, 0), self.note("floor_serial", int, self.head.serial)
        """The first window that it has whole, and the last serial that had any block of those before."""
        self.hidden = self.note(HIDDEN, list[Hidden], [])
        with self._db.writing():
            self._write_notes({"runs": self._runs})

    def close(self) -> None:
        self._db.close()

    def _rows(self, table: str, where: str, *values: object) -> list[Row]:
        """For `blocks` or `held`, without the checksums. It deletes damaged rows, and raises `RowsLost`."""
        with (db := self._db).lock:
            rows = db.all(f"SELECT * FROM {table} WHERE {where}", *values)
            if not (bad := [row[0] for row in rows if not db.is_sound(table, row)]):
                return [row[:-1] for row in rows]
            with db.writing():
                db.delete(table, bad)
                if db.one("SELECT changes()") != 1:
                    raise db.damaged("a row is out of its place")
                db.all("DELETE FROM notes WHERE name = ?", CURSORS)
            db.damage = RowsLost(f"rows of {db.path} were damaged, and have been deleted")
            raise db.damage

    def _block_rows(self, ids: Sequence[int]) -> list[_BlockRow]:
        found: list[Row] = []
        for first in range(0, len(ids), ROWS_AT_ONCE):
            some = ids[first : first + ROWS_AT_ONCE]
            found += self._rows("blocks", f"id IN ({','.join('?' * len(some))})", *some)
        return list(map(_BlockRow._make, found))

    def check_next(self) -> None:
        """Checks the next few blocks, in a ring, so that damage is found while a twin still has a copy."""
        with self._db.lock:
            after, self._checked_id = self._checked_id, self._checked_id + ROWS_AT_ONCE
            with suppress(OSError):  # A sector that cannot be read stops the hub only once it needs that.
                rows = self._rows("blocks", f"id > ? ORDER BY id LIMIT {ROWS_AT_ONCE}", after)
                if not all(map(self._db.is_indexed, rows)):
                    raise self._db.damaged("an index lacks a block")
                self._checked_id = rows[-1][0] if len(rows) == ROWS_AT_ONCE else 0

    def note(self, name: str, kind: type[T], default: T) -> T:
        if not (rows := self._db.all("SELECT * FROM notes WHERE name = ?", name)):
            return default
        if not self._db.is_sound("notes", rows[0]):
            raise self._db.damaged("a note fails its checksum")
        try:
            return msgspec.msgpack.decode(rows[0][1], type=kind)
        except msgspec.DecodeError as error:
            raise self._db.damaged(error) from None

    def _write_notes(self, notes: dict[str, Any]) -> None:
        self._db.insert("notes", [(name, msgspec.msgpack.encode(e)) for name, e in notes.items()], "REPLACE")

    def _insert(self, blocks: Iterable[Block], owed: bool, serials: Sequence[int], is_loose: bool) -> None:
        shared = *serials, int(is_loose)
        rows = [
            (next(self._ids), int(owed), e.window, *shared, e.low, e.high, e.stored_s + 0.0, e.data, e.term)
            for e in blocks
        ]
        self._db.insert("blocks", rows)

    def commit(self, entry: Entry) -> int:
        """Syncs it, and returns the log's newest serial."""
        with self._db.lock:
            serial = self.head.serial + bool(entry.own or entry.copied)
            with self._db.writing():
                self._insert([*entry.own, *entry.copied], True, (serial, serial), is_loose=True)
                self._db.delete("held", list(entry.held))
                self._db.insert("held", [each for each in entry.held.items() if each[1]])
                self._write_notes(entry.notes | {"serial": serial})
                if "floor" in entry.notes:
                    self._set_floor(entry.notes["floor"], serial)
                self.hidden = entry.notes.get(HIDDEN, self.hidden)
            self.head = self.head._replace(serial=serial)
        return serial

    def held(self, after: int) -> dict[int, bytes]:
        """The next few, by id."""
        return {
            row[0]: row[1] for row in self._rows("held", f"id > ? ORDER BY id LIMIT {ROWS_AT_ONCE}", after)
        }

    def one_held(self, number: int) -> bytes | None:
        return next((row[1] for row in self._rows("held", "id = ?", number)), None)

    def owed_windows(self) -> list[int]:
        return [row[0] for row in self._db.by_window("DISTINCT window", "owed = 1 AND window >= 0")]

    def windows_in(self, windows: range) -> list[int]:
        where = "owed IN (0, 1) AND window >= ? AND window < ?"
        return [row[0] for row in self._db.by_window("DISTINCT window", where, windows.start, windows.stop)]

    def owed(self, window: int, only_loose: bool = False) -> dict[int, Block]:
        """By id. A block is loose until it has been merged."""
        rows = self._shown("id, is_loose", window, owed=True)
        return self.blocks([number for number, is_loose in rows if is_loose or not only_loose])

    def ranges(self, window: int, owed: bool) -> list[tuple[int, int, int]]:
        """Each block's id, and the bounds on its keys."""
        return self._shown("id, low, high", window, owed)

    def _shown(self, columns: str, window: int, owed: bool) -> list[Row]:
        if serial := self._hidden_until(window):
            return self._db.by_window(
                columns, "owed = ? AND window = ? AND first_serial > ?", owed, window, serial
            )
        return self._db.by_window(columns, "owed = ? AND window = ?", owed, window)

    def _hidden_until(self, window: int) -> int:
        return max((each.serial for each in self.hidden if each.first <= window < each.end), default=0)

    def hidden_in(self, window: int) -> dict[int, Block]:
        """The next few."""
        where, serial = "owed IN (0, 1) AND window = ? AND first_serial <= ?", self._hidden_until(window)
        return self.blocks([row[0] for row in self._db.by_window("id", where, window, serial)[:ROWS_AT_ONCE]])

    def blocks(self, ids: Sequence[int]) -> dict[int, Block]:
        """Those that have not been replaced meanwhile."""
        return {row.id: row.block() for row in self._block_rows(ids)}

    def replace(self, ids: Iterable[int], owed: list[Block], settled: list[Block]) -> None:
        """Swaps some blocks for others that have their readings."""
        chosen = "FROM blocks WHERE id IN (SELECT value FROM json_each(?))"
        listed = msgspec.json.encode(list(ids)).decode()
        with self._db.writing():
            (serials,) = self._db.all(f"SELECT min(first_serial), max(serial) {chosen}", listed)
            if serials[0] is not None:
                self._db.all(f"DELETE {chosen}", listed)
                self._insert(owed, True, serials, is_loose=False)
                self._insert(settled, False, serials, is_loose=False)

    def owe_again(self, since_s: float, windows: range) -> None:
        """Takes back what the nodes have acknowledged of these windows since that time."""
        with self._db.writing():
            self._db.all(
                "UPDATE blocks SET owed = 1, stored_s = 0, "
                "crc = crc - part_checksum(owed, stored_s) + part_checksum(1, 0.0) "
                "WHERE stored_s > 0 AND stored_s >= ? AND window >= ? AND window < ?",
                *(since_s, windows.start, windows.stop),
            )

    def serial_of(self, cursor: Cursor) -> int:
        """Up to which serial a twin has this log, if it has got so far by its own account."""
        for (run, _), (_, end) in zip(self._runs, [*self._runs[1:], self.head], strict=True):
            if run == cursor.run:
                return min(cursor.serial, end)
        return 0

    def floor_after(self, serial: int) -> int:
        """For a twin that has this log up to that serial: the window before which it may never get all."""
        floor, last_serial = self._floor
        return floor if serial < last_serial or not serial else 0

    def _set_floor(self, floor: int, serial: int) -> None:
        self._floor = floor, max(serial, self._floor[1])
        self._write_notes({"floor": floor, "floor_serial": self._floor[1]})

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
            f"SELECT serial, id, ifnull(length(data), 0) FROM blocks INDEXED BY {index} WHERE {where} "
            f"AND (serial, id) > (?, ?) AND first_serial <= ? ORDER BY serial, id LIMIT {PAGE_ROWS}"
        )
        shown: list[Block] = []
        while not shown and (rows := self._page_rows(query, recent, *after, until)):
            shown = [row.block() for row in rows if row.first_serial > self._hidden_until(row.window)]
            after = max((row.serial, row.id) for row in rows)
        return shown, after

    def _page_rows(self, query: str, *values: int) -> list[_BlockRow]:
        with self._db.lock:
            serials, size = dict[int, int](), 0
            for serial, number, length in self._db.all(query, *values):
                if size < PAGE_BYTES:
                    serials[number], size = serial, size + length
            rows = self._block_rows(list(serials))
            if serials != {row.id: row.serial for row in rows}:
                raise self._db.damaged("an index differs from its table")
            return rows

    def oldest_settled(self) -> int | None:
        window: int | None = self._db.by_window("min(window)", "owed = 0")[0][0]
        return window

    def forget(self, window: int) -> None:
        """Deletes a window's settled readings, so that no more may be added to it or any before it."""
        with self._db.writing():
            rows = self._db.by_window("id, CAST(serial AS INTEGER)", "owed = 0 AND window = ?", window)
            self._db.delete("blocks", [number for number, _ in rows])
            serial = max((min(each or 0, self.head.serial) for _, each in rows), default=0)
            self._set_floor(max(window + 1, self._floor[0]), serial)

    def forget_older(self, window: int, before_s: float) -> None:
        """For `CLAIMS`, `POSTS` or `DATES`."""
        with self._db.lock:
            rows = self._db.by_window("id", "owed = 1 AND window = ? AND stored_s < ?", window, before_s)
            ids = list(self.blocks([row[0] for row in rows]))  # A damaged `stored_s` must not count as old.
            with self._db.writing():
                self._db.delete("blocks", ids)

    def space(self) -> tuple[int, int]:
        """The bytes that it uses, and those that it could still take."""
        size, pages, free = (
            self._db.one(f"PRAGMA {name}") for name in ("page_size", "page_count", "freelist_count")
        )
        spare = shutil.disk_usage(self._db.path.parent).free if self._db.path else 1 << 60
        return size * (pages - free), size * free + spare


def aside_of(path: Path) -> Path:
    return path.with_name(f"{path.name}.damaged")


def begin_anew(path: Path, site: str, bytes_max: float) -> None:
    """Sets a damaged log aside. A new one gets its sound rows, the newest blocks first."""
    aside = aside_of(path)
    for ending in "-wal", "-shm", "-journal", "":
        Path(f"{aside}{ending}").unlink(missing_ok=True)
        if (each := Path(f"{path}{ending}")).exists():
            each.replace(f"{aside}{ending}")
    sync(path.parent)
    room, serial = min(bytes_max, shutil.disk_usage(path.parent).free / 3), 0
    with closing(Database(path, site)) as db, db.writing():
        notes = [
            row for row in sound_rows(aside, site, "notes") if row[0] not in (FORMAT_NOTE, CURSORS, "runs")
        ]
        db.insert("notes", notes, "IGNORE")
        for row in sound_rows(aside, site, "held"):
            db.insert("held", [row], "IGNORE")
        for block in map(_BlockRow._make, sound_rows(aside, site, "blocks")):
            if (room := room - len(block.data)) < 0:
                break
            db.insert("blocks", [block], "IGNORE")
            serial = max(serial, block.serial)
        db.insert("notes", [("serial", msgspec.msgpack.encode(serial))], "IGNORE")
