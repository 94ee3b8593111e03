"""Everything that writes to a cell's files. Blocking, and for one thread at a time.

The history files are the truth, and the index only spares reading them all at start-up. An index row is
trusted if its *fingerprint*, the size and time of the closed file, still matches. A fingerprint is cleared,
durably, before its file is written, so a crash at any point leaves at worst a file to be surveyed again.

An evicted span has a stub in place of its file, and a file beside it once it is revised. Each window then
has the higher of its two serials. A stub is on disk before the file goes.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from contextlib import closing, suppress
from functools import partial

from vicinal.core.errors import Unavailable, VicinalError
from vicinal.replication.store import SPAN, Stub, Value
from vicinal.site.files import make_folder
from vicinal.site.locks import lock_folder
from vicinal.storage import damage, history, hot, space, stubs
from vicinal.storage.database import Database, File, FileDamaged, ForeignFile, explained, insert
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span
from vicinal.storage.stubs import Evicted, Held
from vicinal.storage.unreadable import Unreadables

OPEN_FILES_MAX = 4
NO_FINGERPRINT = b""


class Disk:
    def __init__(self, files: CellFiles, unreadables: Unreadables | None = None) -> None:
        """Opens and locks a cell's files, and repairs those that it finds damaged."""
        self.files, self.unreadables = files, unreadables or Unreadables()
        self._remake = partial(damage.remake, unreadables=self.unreadables)
        self.spans: dict[int, Span] = {}
        """What the history files hold."""
        self.evicted: dict[int, Evicted] = {}
        self._stubs: Database | None = None
        self._fingerprints: dict[int, bytes] = {}
        self._unindexed: set[int] = set()
        self._changed: set[int] = set()
        self._open: dict[int, Database] = {}
        self._always_open: list[Database] = []
        with explained(files.folder):
            make_folder(files.folder)
            self._lock = lock_folder(files.folder)
            try:
                damage.finish_remakes(files.folder)
                used = files.index.path.exists()
                self._hot = self._open_whole(files.hot, expected=used)
                self._index = self._open_whole(files.index, expected=False)
                self._reconcile()
                if files.stubs.path.exists():
                    self.evicted = stubs.select(self._open_stubs())
                    self._changed |= self.evicted.keys()
                self.pending = hot.pending(self._hot)
                """As at the opening."""
            except BaseException:
                self._release()
                raise

    def change(self, changes: Sequence[hot.Change]) -> Counter[int]:
        if any(isinstance(change, hot.Addition) for change in changes):
            space.require(self.files.folder)
        return hot.apply(self._hot, changes)

    def commit(self, values: Sequence[Value]) -> None:
        by_span: defaultdict[int, dict[int, Value]] = defaultdict(dict)
        for value in sorted(values, key=lambda value: -value.serial):
            by_span[value.window // SPAN].setdefault(value.window, value)
        for number, best in sorted(by_span.items()):
            if self._newer(number, best):
                space.require(self.files.folder)
                file = self._history(number)
                newer = self._newer(number, best)
                history.write(file, newer)
                self._note(self.spans[number].raised({value.window: value.serial for value in newer}))
        self._write_index()

    def prune(self, before_window: int) -> None:
        """Deletes old spans. Files go before their index rows, so that it works on a full disk."""
        with explained(self.files.folder):
            for number in sorted(number for number in self.spans if number < before_window // SPAN):
                self._delete(number)
        self._write_index()
        self.put_stubs([], [number for number in self.evicted if number < before_window // SPAN])

    def adopt(self, offered: Sequence[Stub]) -> None:
        def improves(stub: Stub) -> bool:
            held = self.held(stub.span)
            return stub.improves(held.span.serials(), held.evicted.span.serials() if held.evicted else {})

        if taken := list(filter(improves, offered)):
            space.require(self.files.folder)
            self.put_stubs(taken)

    def evict(self, stub: Stub) -> None:
        """Swaps a span for its stub. That needs only the reserved space, so it can relieve a full disk."""
        if self.held(stub.span).span.serials() != stub.serials:
            return
        self.put_stubs([stub])
        if stub.span in self.spans:
            if stub.span in self._open:
                self._close_span(stub.span)
            with self._index.writing() as connection:  # A file that the index lists would be missed.
                connection.execute("DELETE FROM spans WHERE span = ?", (stub.span,))
            with explained(self.files.folder):
                self._delete(stub.span)

    def note_lost_summaries(self, number: int) -> None:
        """Makes the stub say whether its summaries can be read, so that the archiver fetches them again."""
        if evicted := self.evicted.get(number):
            self.put_stubs([evicted.stub(self.files)])

    def put_stubs(self, written: Sequence[Stub], deleted: Sequence[int] = ()) -> None:
        if not written and not deleted:
            return
        for stub in written:
            if stub.summaries:
                stubs.write_summaries(self.files, stub)
        rows = {stub.span: Evicted.of(stub) for stub in written}
        stubs.write(self._open_stubs(), rows.values(), deleted)
        self.evicted |= rows
        for number in deleted:
            del self.evicted[number]
        self._changed |= {*rows, *deleted}
        with explained(self.files.folder):
            for number in [*deleted, *(stub.span for stub in written if not stub.summaries)]:
                self.files.summaries(number).unlink(missing_ok=True)

    def held(self, number: int) -> Held:
        return Held.of(self.spans.get(number) or Span.empty(number), self.evicted.get(number))

    def take_changed(self) -> list[Held]:
        """The spans that changed since the last call. One that is gone is empty."""
        changed, self._changed = self._changed, set()
        return list(map(self.held, sorted(changed)))

    def repair(self, found: FileDamaged) -> None:
        """Remakes a damaged file. It leaves every file closed, but keeps the lock."""
        self._close_files()
        known = [self.files.hot, self.files.index, self.files.stubs, *map(self.files.history, self.spans)]
        for file in known:
            if file.path == found.path:
                self._remake(file, self.files.folder, found.reason)
        if found.path.stem.isdecimal():
            with closing(Database(self.files.index, writable=True)) as index, index.writing() as connection:
                connection.execute("DELETE FROM spans WHERE span = ?", (int(found.path.stem),))

    def mend(self, number: int, reason: str, wrong: Collection[int] = ()) -> dict[int, int]:
        """Remakes one history file, less the `wrong` windows. Returns the serial of each that it lost."""
        file, known = self.files.history(number), self.spans.get(number)
        if known is None:
            return {}
        if not wrong and number not in self._open:
            with suppress(FileDamaged):  # Several reads may have met the same damage.
                history.verify(file, known)
                Database(file, writable=True).close()  # Some damage to the header stops only a writer.
                return {}
        self.unreadables.require_readable(file.path)
        self._fingerprints[number] = NO_FINGERPRINT
        self._unindexed.add(number)
        self._write_index(synced=True)
        if number in self._open:
            self._open.pop(number).close()
        self._remake(file, self.files.folder, reason, lambda _, row: row[0] not in wrong)
        self.spans[number] = Span.empty(number)
        self._attach(number)
        self._close_span(number)
        self._write_index()
        kept = self.spans[number]
        return {window: serial for window, serial in known.serials().items() if kept.serial(window) < serial}

    def close(self) -> None:
        try:
            with suppress(VicinalError):
                for number in list(self._open):
                    self._close_span(number)
                if self._always_open:
                    self._write_index()
                for database in self._always_open:  # A file with a log cannot be opened on a full disk.
                    database.fold_log()
        finally:
            self._release()

    def _release(self) -> None:
        self._close_files()
        self._lock.close()

    def _close_files(self) -> None:
        for database in [*self._open.values(), *self._always_open]:
            database.close()
        self._open, self._always_open = {}, []

    def _open_whole(self, file: File, expected: bool) -> Database:
        """Opens a file that is small enough to check in full, and remakes it if it is damaged."""
        if not expected and not file.path.exists():
            damage.create(file, self.files.folder)

        def open_checked() -> Database:
            with closing(Database(file)) as trial:
                trial.verify()
            return Database(file, writable=True)

        try:
            database = self.unreadables.patiently(open_checked)
        except FileDamaged as found:
            if isinstance(found, ForeignFile):
                self.files.checkpoint.unlink(missing_ok=True)
            self._remake(file, self.files.folder, found.reason)
            database = Database(file, writable=True)
        self._always_open.append(database)
        return database

    def _open_stubs(self) -> Database:
        self._stubs = self._stubs or self._open_whole(self.files.stubs, expected=False)
        return self._stubs

    def _delete(self, number: int) -> None:
        if number in self._open:
            self._open.pop(number).close()
        file = self.files.history(number)
        for path in (file.wal, file.shm, file.path):
            path.unlink(missing_ok=True)
        self._forget(number)

    def _reconcile(self) -> None:
        indexed = {row[0]: (Span(*row[:4]), row[4]) for row in self._index.scan("spans")}
        for number in sorted({*indexed, *self.files.history_spans()}):
            span, fingerprint = indexed.get(number) or (Span.empty(number), NO_FINGERPRINT)
            self.spans[number], self._fingerprints[number] = span, fingerprint
            self._changed.add(number)
            if fingerprint == NO_FINGERPRINT or fingerprint != self._fingerprint_of(number):
                self._resurvey(number)
        for draft in [*self.files.folder.glob("history/*.draft"), *self.files.folder.glob("summaries/.*")]:
            draft.unlink()
        with suppress(Unavailable):
            self._write_index()

    def _resurvey(self, number: int) -> None:
        def survey() -> None:
            self._attach(number)
            self._close_span(number)

        try:
            self.unreadables.patiently(survey)
        except FileDamaged as found:
            self._remake(self.files.history(number), self.files.folder, found.reason)
            self.spans[number] = Span.empty(number)
            survey()

    def _newer(self, number: int, best: dict[int, Value]) -> list[Value]:
        """The values to store. One with the stub's own serial counts, which brings an evicted block back."""
        span, evicted = self.spans.get(number), self.evicted.get(number)
        return [
            value
            for window, value in sorted(best.items())
            if (not span or value.serial > span.serial(window))
            and (not evicted or value.serial >= evicted.span.serial(window) + evicted.pointer.expired)
        ]

    def _history(self, number: int) -> Database:
        if number not in self._open:
            if len(self._open) >= OPEN_FILES_MAX:
                newest = max(self._open)
                self._close_span(next(other for other in self._open if other != newest))
            if number not in self.spans:
                if not self.files.history(number).path.exists():
                    damage.create(self.files.history(number), self.files.folder)
                self.spans[number] = Span.empty(number)
            else:
                self._fingerprints[number] = NO_FINGERPRINT
                self._unindexed.add(number)
                self._write_index(synced=True)
            self._attach(number)
        self._open[number] = self._open.pop(number)
        return self._open[number]

    def _attach(self, number: int) -> None:
        """Opens a file to write. It may hold more than was known, if a write seemed to fail but did not."""
        file = self.files.history(number)
        with closing(Database(file)) as trial:
            known = self.spans[number]
            found = known if history.lists_exactly(trial, known) else history.survey(trial, number)
            history.require(file, found.serials(), known.serials())
            self._open[number] = Database(file, writable=True)
        self._fingerprints[number] = NO_FINGERPRINT
        self._note(found)

    def _close_span(self, number: int) -> None:
        with closing(self._open.pop(number)) as file:
            try:
                folded = file.fold_log()
            except Unavailable:
                folded = False
        if folded:
            self._fingerprints[number] = self._fingerprint_of(number)
            self._unindexed.add(number)

    def _fingerprint_of(self, number: int) -> bytes:
        file = self.files.history(number)
        with explained(file.path), suppress(FileNotFoundError):
            status = file.path.stat()
            if not file.wal.exists() or not file.wal.stat().st_size:
                return b"%d %d" % (status.st_size, status.st_mtime_ns)
        return NO_FINGERPRINT

    def _note(self, span: Span) -> None:
        self.spans[span.number] = span
        self._unindexed.add(span.number)
        self._changed.add(span.number)

    def _forget(self, number: int) -> None:
        del self.spans[number]
        self._fingerprints.pop(number, None)
        self._unindexed.add(number)
        self._changed.add(number)

    def _write_index(self, synced: bool = False) -> None:
        if not self._unindexed:
            return
        with self._index.writing(synced) as connection:
            for number in self._unindexed:
                if span := self.spans.get(number):
                    row = (
                        number,
                        span.count,
                        span.digest,
                        span.packed,
                        self._fingerprints.get(number, NO_FINGERPRINT),
                    )
                    insert(connection, "spans", [row], "REPLACE")
                else:
                    connection.execute("DELETE FROM spans WHERE span = ?", (number,))
        self._unindexed.clear()
