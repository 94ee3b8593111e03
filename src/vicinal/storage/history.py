"""Committed blocks, one file to a span. Each read says what the file must hold, so a lost row is noticed."""

from collections.abc import Iterable, Mapping
from contextlib import closing

from vicinal.replication.store import SPAN, Value
from vicinal.storage.database import Database, File, FileDamaged, explained, insert
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span

OPEN_FILES_MAX = 4


def write(history: Database, values: Iterable[Value]) -> None:
    with history.writing() as connection:
        for value in values:
            insert(connection, "summaries", [(value.window, value.serial, value.summary)], "REPLACE")
            insert(connection, "details", [(value.window, value.serial, value.used, value.detail)], "REPLACE")


def survey(history: Database, number: int) -> Span:
    """What the file holds."""
    return Span.empty(number).raised({window: serial for window, serial, _ in history.scan("summaries")})


def lists_exactly(history: Database, span: Span) -> bool:
    """Whether the file has just these serials. Unlike `survey`, it reads no summary."""
    with explained(history.file.path):
        query = "SELECT group_concat(printf('%d:%d', window, serial)) FROM summaries"
        listed = history.connection.execute(query).fetchall()[0][0] or b""
    return listed == b",".join(b"%d:%d" % pair for pair in span.serials().items())


def checksums(file: File) -> dict[int, tuple[int, int]]:
    """Each window's serial, and the stored checksums of its two rows as one number. It reads no blob."""
    with closing(Database(file)) as history, explained(file.path):
        query = "SELECT window, s.serial, s.crc, d.crc FROM summaries s JOIN details d USING (window, serial)"
        rows = history.connection.execute(query).fetchall()
    if not all(type(field) is int and 0 <= field < 1 << 32 for row in rows for field in row[1:]):
        raise FileDamaged(file.path, "a serial or a checksum is not a whole number of 32 bits")
    return {window: (serial, summary << 32 | detail) for window, serial, summary, detail in rows}


def require(file: File, found: Mapping[int, int], expected: Mapping[int, int]) -> None:
    """Raises `FileDamaged` if a window is missing, or has a lower serial than expected."""
    lost = [window for window, serial in expected.items() if found.get(window, 0) < serial]
    if lost:
        raise FileDamaged(file.path, f"it has lost {len(lost)} windows, from window {min(lost)}")


def verify(file: File, expected: Span) -> None:
    """Checks a whole file, on a new connection so that no cached page hides what is on disk."""
    with closing(Database(file)) as history, history.snapshot():
        history.verify()
        found = survey(history, expected.number).serials()
        require(file, found, expected.serials())
        require(file, dict(history.connection.execute("SELECT window, serial FROM details")), found)


class Reader:
    """Keeps a few files open, and notices when one is replaced. For one thread at a time."""

    def __init__(self, files: CellFiles) -> None:
        self._files = files
        self._open: dict[int, Database] = {}

    def value(self, window: int, serial_min: int) -> Value:
        history = self._history(window // SPAN)
        with history.snapshot():
            summaries = history.select("summaries", "window = ?", window)
            details = history.select("details", "window = ?", window)
        for rows in (summaries, details):
            require(history.file, {row[0]: row[1] for row in rows}, {window: serial_min})
        (_, serial, summary), (_, detail_serial, used, detail) = summaries[0], details[0]
        if serial != detail_serial:
            raise FileDamaged(history.file.path, f"the two halves of window {window} differ")
        return Value(window, serial, used, summary, detail)

    def summaries(self, span: Span, first: int, end: int) -> list[tuple[int, int, bytes]]:
        expected = span.serials(first, end)
        if not expected:
            return []
        history = self._history(span.number)
        rows = history.select("summaries", "window >= ? AND window < ? ORDER BY window", first, end)
        require(history.file, {row[0]: row[1] for row in rows}, expected)
        return rows

    def close(self) -> None:
        while self._open:
            self._open.popitem()[1].close()

    def _history(self, number: int) -> Database:
        history = self._open.pop(number, None)
        if history and history.is_replaced():
            history.close()
            history = None
        self._open[number] = history or Database(self._files.history(number))
        if len(self._open) > OPEN_FILES_MAX:
            self._open.pop(next(iter(self._open))).close()
        return self._open[number]
