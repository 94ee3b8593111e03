"""Reads a cell's committed blocks from another process, while its replica writes them."""

from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Generic, TypeVar

from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.store import SPAN, NotOnDisk, Value
from vicinal.storage import history, hot, stubs
from vicinal.storage.database import Database, File, explained
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span, extent_of, serials_of
from vicinal.storage.stubs import Evicted, Held

T = TypeVar("T")


class _SpanTable(Generic[T]):
    """A file with a row for each of some spans. It may not exist yet."""

    def __init__(self, file: Callable[[], File], select: Callable[..., dict[int, T]]) -> None:
        self._file, self._select = file, select
        self._database: Database | None = None
        self._all: tuple[int | None, dict[int, T]] = None, {}

    def select(self, where: str, *arguments: int) -> dict[int, T]:
        database = self._current()
        return self._select(database, f"count AND {where}", *arguments) if database else {}

    def all(self) -> dict[int, T]:
        """The same object until the file changes."""
        if database := self._current():
            with explained(database.file.path):
                version = database.connection.execute("PRAGMA data_version").fetchall()[0][0]
            if self._all[0] != version:
                self._all = version, self.select("1")
        return self._all[1]

    def close(self) -> None:
        if self._database:
            self._database.close()
        self._database, self._all = None, (None, {})

    def _current(self) -> Database | None:
        if self._database and self._database.is_replaced():
            self.close()
        if not self._database:
            with explained((file := self._file()).path):
                self._database = Database(file) if file.path.exists() else None
        return self._database


def _indexed(index: Database, where: str, *arguments: int) -> dict[int, Span]:
    return {row[0]: Span(*row[:4]) for row in index.scan("spans", where, *arguments)}


class BlockReader:
    """A read-only view of a cell's history. It blocks, and is for one thread at a time.

    It sees every commit that has returned, and a folder that does not exist yet reads as empty. It raises
    `Damaged` or `Unavailable`, and repairs nothing: have the replica scrub the window.

    An evicted window keeps its serial, and reading its block raises `NotOnDisk`. One that has expired keeps
    its serial too, but has no block.
    """

    def __init__(self, data_dir: Path, cell_id: str) -> None:
        self._files = files = CellFiles(Path(data_dir), cell_id)
        self._history = history.Reader(files)
        self._index = _SpanTable(lambda: files.index, _indexed)
        self._stubs = _SpanTable(lambda: files.stubs, stubs.select)
        self._totals: tuple[object, object, dict[int, tuple[int, int]]] = None, None, {}
        self._of_stubs: dict[int, tuple[int, int]] = {}
        """Their part of `spans`, which is most of it, and which a commit does not change."""
        self._kept: tuple[Evicted | None, dict[int, bytes]] = None, {}
        """The summaries of the stub that was last read."""

    def value(self, window: int, listed: int | None = None) -> Value | None:
        """Reads a window's block.

        Passing the serial that `serials` has `listed` saves a look at the index.
        """
        if listed:
            with suppress(Damaged, Unavailable):
                return self._history.value(window, listed)

        def read() -> Value | Evicted | None:
            for held in self._over(window, window + 1):
                if serial := held.span.serial(window):
                    return self._history.value(window, serial) if held.is_on_disk(window) else held.evicted
            return None

        if isinstance(found := self._patiently(read), Evicted):
            return None if found.pointer.expired else self._archived_value(found, window)
        return found

    def summaries(self, first: int, end: int) -> list[tuple[int, int, bytes]]:
        """(window, serial, summary), oldest first. It reads none of the detail."""

        def read() -> list[tuple[Held, list[tuple[int, int, bytes]]]]:
            return [
                (held, self._history.summaries(held.local, first, end)) for held in self._over(first, end)
            ]

        found = []
        for held, rows in self._patiently(read):
            found += self._with_evicted(held, held.evicted, rows, first, end) if held.evicted else rows
        return found

    def serials(self, first: int, end: int) -> dict[int, int]:
        return serials_of((held.span for held in self.held(first, end)), first, end)

    def held(self, first: int, end: int) -> list[Held]:
        """The spans that touch these windows, in order."""
        return self._patiently(lambda: self._over(first, end))

    def expired(self, first: int, end: int) -> set[int]:
        """The spans of which only hours are left."""
        return {
            each.span.number
            for each in self.held(first, end)
            if each.evicted and each.evicted.pointer.expired
        }

    def evicted(self) -> dict[int, Evicted]:
        """Every stub. Do not change it."""
        return self._patiently(self._stubs.all)

    def spans(self) -> dict[int, tuple[int, int]]:
        """For each `window // SPAN` that has values, rising: how many, and their digest. Do not change it."""
        local, evicted = self._patiently(lambda: (self._index.all(), self._stubs.all()))
        if self._totals[1] is not evicted:
            self._of_stubs = {n: (evicted[n].span.count, evicted[n].span.digest) for n in sorted(evicted)}
        if self._totals[0] is not local or self._totals[1] is not evicted:
            held = (Held.of(local[n], evicted.get(n)).span for n in sorted(local))
            totals = self._of_stubs | {span.number: (span.count, span.digest) for span in held}
            last_stub = next(reversed(self._of_stubs), 0)
            in_order = all(n in evicted or n > last_stub for n in local)
            self._totals = local, evicted, totals if in_order else dict(sorted(totals.items()))
        return self._totals[2]

    def reports(self, window: int) -> list[bytes]:
        """The reports that the replica has stored for a window, and that no block has absorbed."""
        with closing(Database(self._files.hot)) as database:
            return [report.body for report in hot.reports(database, window)]

    def extent(self) -> tuple[int, int] | None:
        def read() -> tuple[int, int] | None:
            oldest, newest = (self._select(f"1 ORDER BY span {way} LIMIT 1") for way in ("ASC", "DESC"))
            return extent_of(oldest[0].span, newest[-1].span) if oldest and newest else None

        return self._patiently(read)

    def close(self) -> None:
        for each in (self._history, self._index, self._stubs):
            each.close()

    def _archived_value(self, evicted: Evicted, window: int) -> Value:
        raise NotOnDisk("the window is only in the archive")

    def _archived_summaries(self, evicted: Evicted, first: int, end: int) -> dict[int, bytes]:
        raise NotOnDisk("the windows are only in the archive")

    def _with_evicted(
        self, held: Held, evicted: Evicted, rows: list[tuple[int, int, bytes]], first: int, end: int
    ) -> list[tuple[int, int, bytes]]:
        rows = [row for row in rows if held.is_on_disk(row[0])]
        lacking = {w: serial for w, serial in held.span.serials(first, end).items() if not held.is_on_disk(w)}
        if not lacking or evicted.pointer.expired:
            return rows
        if self._kept[0] != evicted or not self._kept[1]:
            self._kept = evicted, stubs.read_summaries(self._files, evicted)
        summaries = self._kept[1] or self._archived_summaries(evicted, min(lacking), max(lacking) + 1)
        return sorted([*rows, *((window, serial, summaries[window]) for window, serial in lacking.items())])

    def _patiently(self, read: Callable[[], T]) -> T:
        """Tries a read twice, since a file that is being replaced, or a cached page, can look damaged."""
        try:
            return read()
        except (Damaged, Unavailable):
            self.close()
        try:
            return read()
        except (Damaged, Unavailable):
            self.close()
            raise

    def _select(self, where: str, *arguments: int) -> list[Held]:
        """The index goes first: a span that leaves it meanwhile has its stub by then."""
        local, evicted = self._index.select(where, *arguments), self._stubs.select(where, *arguments)
        return [Held.of(local.get(n) or Span.empty(n), evicted.get(n)) for n in sorted({*local, *evicted})]

    def _over(self, first: int, end: int) -> list[Held]:
        return self._select("span >= ? AND span < ?", first // SPAN, -(-end // SPAN))
