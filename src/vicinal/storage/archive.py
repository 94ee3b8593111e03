"""Reads a cell's committed blocks from another process, while its replica writes them."""

from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.store import SPAN, Value
from vicinal.storage import history, hot
from vicinal.storage.database import Database, explained
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span, extent_of, serials_of

T = TypeVar("T")


class Archive:
    """A read-only view of a cell's history. It blocks, and is for one thread at a time.

    It sees every commit that has returned, and a folder that does not exist yet reads as empty. It raises
    `Damaged` or `Unavailable`, and repairs nothing: have the replica scrub the window.
    """

    def __init__(self, data_dir: Path, cell_id: str) -> None:
        self._files = CellFiles(Path(data_dir), cell_id)
        self._history = history.Reader(self._files)
        self._index: Database | None = None
        self._totals: tuple[int, dict[int, tuple[int, int]]] | None = None

    def value(self, window: int, listed: int | None = None) -> Value | None:
        """Reads a window's block.

        Passing the serial that `serials` has `listed` saves a look at the index.
        """
        if listed:
            with suppress(Damaged, Unavailable):
                return self._history.value(window, listed)

        def read() -> Value | None:
            serial = serials_of(self._over(window, window + 1), window, window + 1).get(window)
            return self._history.value(window, serial) if serial else None

        return self._patiently(read)

    def summaries(self, first: int, end: int) -> list[tuple[int, int, bytes]]:
        """(window, serial, summary), oldest first. It reads none of the detail."""
        return self._patiently(
            lambda: [
                row for span in self._over(first, end) for row in self._history.summaries(span, first, end)
            ]
        )

    def serials(self, first: int, end: int) -> dict[int, int]:
        return self._patiently(lambda: serials_of(self._over(first, end), first, end))

    def spans(self) -> dict[int, tuple[int, int]]:
        """For each `window // SPAN` that has values: how many, and their digest."""
        return self._patiently(self._read_totals)

    def reports(self, window: int) -> list[bytes]:
        """Those that the replica has stored for a window, and that no block has absorbed."""
        with closing(Database(self._files.hot)) as database:
            return [report.body for report in hot.reports(database, window)]

    def extent(self) -> tuple[int, int] | None:
        def read() -> tuple[int, int] | None:
            oldest, newest = (self._select(f"1 ORDER BY span {way} LIMIT 1") for way in ("ASC", "DESC"))
            return extent_of(oldest[0], newest[0]) if oldest and newest else None

        return self._patiently(read)

    def close(self) -> None:
        self._history.close()
        if self._index:
            self._index.close()
        self._index = self._totals = None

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

    def _current_index(self) -> Database | None:
        if self._index and self._index.is_replaced():
            self.close()
        if not self._index and self._files.index.path.exists():
            self._index = Database(self._files.index)
        return self._index

    def _select(self, where: str, *arguments: int) -> list[Span]:
        index = self._current_index()
        return (
            [Span(*row[:4]) for row in index.scan("spans", f"count AND {where}", *arguments)] if index else []
        )

    def _over(self, first: int, end: int) -> list[Span]:
        return self._select("span >= ? AND span < ? ORDER BY span", first // SPAN, -(-end // SPAN))

    def _read_totals(self) -> dict[int, tuple[int, int]]:
        index = self._current_index()
        if not index:
            return {}
        with explained(index.file.path):
            version = index.connection.execute("PRAGMA data_version").fetchall()[0][0]
        if not self._totals or self._totals[0] != version:
            totals = {span.number: (span.count, span.digest) for span in self._select("1 ORDER BY span")}
            self._totals = version, totals
        return dict(self._totals[1])
