"""`replication.store.Store` on SQLite.

One thread makes every write, and all that waited for it share one sync. Blobs are read by two others.
Serials and counts live on the event loop, and change there just before the write that moved them returns,
so a digest never waits for the disk and always describes one instant.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from itertools import groupby, takewhile
from pathlib import Path
from typing import TypeVar

from vicinal.core.errors import Damaged, Unavailable, VicinalError
from vicinal.replication.pack import Pack
from vicinal.replication.store import SPAN, Mended, NotOnDisk, Pointer, StoredReport, Stub, Value, Vote
from vicinal.storage import damage, history, hot, space
from vicinal.storage.database import Database, FileDamaged, explained
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Serials, Span, serials_of
from vicinal.storage.stubs import Held
from vicinal.storage.unreadable import Unreadables

log = logging.getLogger(__name__)
T = TypeVar("T")


@dataclass(frozen=True)
class _Commit:
    values: Sequence[Value]


@dataclass(frozen=True)
class _Prune:
    before_window: int


@dataclass(frozen=True)
class _Mend:
    span: int
    reason: str
    wrong: Collection[int] = ()


@dataclass(frozen=True)
class _Stubs:
    change: Callable[[], None]


_Write = hot.Change | _Commit | _Prune | _Mend | _Stubs
_Waiting = tuple[_Write, "asyncio.Future[None]"]


class SqliteStore:
    def __init__(self, disk: Disk, writer: ThreadPoolExecutor) -> None:
        """Use `open`."""
        self._disk = disk
        self.files = disk.files
        self.lost: dict[int, int] = {}
        self.on_change: Callable[[], None] = lambda: None
        self.bring_back: Callable[[int], None] = lambda _: None
        """Called with a span when one of its evicted values is needed."""
        self.pointers: dict[int, Pointer] = {}
        self._with_stubs: dict[int, Held] = {}
        self._serials = Serials()
        for held in disk.take_changed():
            self._put(held)
        self._pending = disk.pending
        self._writer = writer
        self._queue: list[_Waiting] = []
        self._draining: asyncio.Task[None] | None = None
        self._hot_thread = ThreadPoolExecutor(1, "store-hot")
        self._hot: Database | None = None
        self._history_thread = ThreadPoolExecutor(1, "store-history")
        self._history = history.Reader(disk.files)
        self._pruned_before = 0
        self._damage: FileDamaged | None = None
        self._repairing: asyncio.Future[None] | None = None
        self._closing: asyncio.Task[None] | None = None
        self._refusal: str | None = None

    @classmethod
    async def open(
        cls, data_dir: Path, cell_id: str, unreadables: Unreadables | None = None
    ) -> "SqliteStore":
        """Sets aside what it finds damaged. Raises `Unavailable` if the disk will not let it."""
        writer = ThreadPoolExecutor(1, "store-writer")
        opening = writer.submit(Disk, CellFiles(Path(data_dir), cell_id), unreadables)
        try:
            return cls(await asyncio.shield(asyncio.wrap_future(opening)), writer)
        except BaseException:
            writer.submit(lambda: None if opening.exception() else opening.result().close())
            writer.shutdown(wait=False)
            raise

    async def close(self) -> None:
        """Finishes the writes that were asked for."""
        self.on_change()
        self._closing = self._closing or asyncio.create_task(self._close())
        await asyncio.shield(self._closing)

    @property
    def problems(self) -> list[str]:
        """For the operator: what was set aside, why the last write failed, and a disk that is filling."""
        troubles = (self._refusal, space.warning(self.files.folder))
        return [*damage.problems(self.files.folder), *filter(None, troubles)]

    async def add_reports(self, packs: Sequence[Pack]) -> None:
        await self._write(hot.AddReports(list(packs)))

    async def reports(self, *windows: int) -> list[StoredReport]:
        return await self._read(self._hot_thread, lambda: hot.reports(self._hot_reader(), *windows))

    async def report_ids(self) -> dict[int, list[bytes]]:
        return await self._read(self._hot_thread, lambda: hot.report_ids(self._hot_reader()))

    async def drop_reports(self, window: int, ids: bytes) -> None:
        await self._write(hot.DropReports(window, ids))

    async def pending(self) -> dict[int, int]:
        self._check()
        return dict(self._pending)

    async def save_vote(self, vote: Vote) -> None:
        await self._write(hot.SaveVote(vote))

    async def votes(self) -> list[Vote]:
        return await self._read(self._hot_thread, lambda: hot.votes(self._hot_reader()))

    async def drop_votes(self, window: int, serial: int) -> None:
        await self._write(hot.DropVotes(window, serial))

    async def commit(self, values: Sequence[Value]) -> None:
        await self._write(_Commit(list(values)))

    async def value(self, window: int) -> Value | None:
        return next(iter(await self.values([window], 0)), None)

    async def values(self, windows: Sequence[int], bytes_max: int) -> list[Value]:
        self._check()
        serials = {
            window: self._serials.serial(window) for window in takewhile(self._serials.serial, windows)
        }
        for window in serials:
            self._require_on_disk(window)
        read = partial(self._read_values, serials, bytes_max)
        values = await self._read(self._history_thread, read) if serials else []
        if any(value.serial > self._serials.serial(value.window) for value in values):
            await self._write(_Commit([]))  # Its commit is about to return, and digests must not trail it.
        return values

    def has_blocks(self, span: int) -> bool:
        return bool(self._local(span))

    async def stub(self, span: int) -> Stub | None:
        self._check()
        held = self._with_stubs.get(span)
        if not held or not held.evicted:
            return None
        read = partial(held.evicted.stub, self.files)
        return await self._read(None, read) if held.evicted.pointer.summaries else read()

    async def adopt(self, stubs: Sequence[Stub]) -> None:
        await self._write(_Stubs(partial(self._disk.adopt, stubs)))

    async def evict(self, stub: Stub) -> None:
        await self._write(_Stubs(partial(self._disk.evict, stub)))
        await self._read(self._history_thread, self._history.close)  # An open file keeps its space.

    async def serials(self, first: int, end: int) -> dict[int, int]:
        self._check()
        return serials_of(self._serials.over(first, end), first, end)

    def digest(self, first: int, end: int) -> int:
        self._check()
        return self._serials.digest(first, end)

    async def spans(self) -> dict[int, tuple[int, int]]:
        self._check()
        return self._serials.totals()

    async def extent(self) -> tuple[int, int] | None:
        self._check()
        return self._serials.extent()

    async def scrub(self, first: int, end: int) -> None:
        """Checks every row of the spans that touch [first, end), the index, and the hot file's structure."""
        await self._read(None, partial(_verify_fixtures, self.files, bool(self.pointers)))
        for span in self._serials.over(first, end):
            if local := self._local(span.number):
                await self._read(None, partial(self._verify_span, local))
            elif (stub := await self.stub(span.number)) and stub.pointer != self.pointers.get(span.number):
                await self._write(_Stubs(partial(self._disk.note_lost_summaries, span.number)))

    async def checksums(self, span: int) -> dict[int, tuple[int, int]]:
        if not self._local(span):
            return {}
        return await self._read(None, partial(history.checksums, self.files.history(span)))

    async def discard(self, span: int, windows: Collection[int]) -> None:
        await self._write(_Mend(span, f"{len(windows)} windows differ from both peers' copies", windows))

    async def prune(self, before_window: int) -> None:
        """Deletes the spans that end at or before this window."""
        self._pruned_before = max(self._pruned_before, before_window // SPAN * SPAN)
        await self._write(_Prune(before_window))
        await self._read(self._history_thread, self._history.close)  # An open file keeps its space.

    def _put(self, held: Held) -> None:
        number = held.span.number
        self._serials.put(held.span)
        if held.evicted:
            self._with_stubs[number], self.pointers[number] = held, held.evicted.pointer
        elif self._with_stubs.pop(number, None):
            del self.pointers[number]

    def _local(self, number: int) -> Span | None:
        """What the span's history file holds, if anything."""
        span = self._with_stubs[number].local if number in self._with_stubs else self._serials.get(number)
        return span if span and span.count else None

    def _require_on_disk(self, window: int) -> None:
        if (held := self._with_stubs.get(window // SPAN)) and not held.is_on_disk(window):
            if not self.pointers[window // SPAN].expired:
                self.bring_back(window // SPAN)
            raise NotOnDisk("the window is only in the archive")

    def _check(self) -> None:
        if self._damage:
            raise Damaged(str(self._damage))
        if self._closing:
            raise Unavailable("the store is closed")

    async def _write(self, write: _Write) -> None:
        self._check()
        done = asyncio.get_running_loop().create_future()
        self._queue.append((write, done))
        self._draining = self._draining or asyncio.create_task(self._drain())
        await done

    async def _drain(self) -> None:
        try:
            while self._queue:
                waiting, self._queue = self._queue, []
                for _, group in groupby(waiting, key=lambda entry: _group_of(entry[0])):
                    await self._write_group(list(group))
        finally:
            self._draining = None

    async def _write_group(self, group: list[_Waiting]) -> None:
        error: Exception | None = self._damage
        if not error:
            writes, lost = [write for write, _ in group], dict[int, int]()
            performing = self._writer.submit(self._perform, writes, lost)
            gained, spans, error = await asyncio.wrap_future(performing)
            if spans or lost:
                self.on_change()
            for held in spans:
                self._put(held)
            self._note_lost(lost)
            for window, change in gained.items():
                self._pending[window] = self._pending.get(window, 0) + change
                if self._pending[window] <= 0:
                    del self._pending[window]
            self._note_refusal(error)
        if isinstance(error, FileDamaged):
            await self._set_aside(error)
        for _, done in group:
            if done.done():
                continue
            if error:
                done.set_exception(error)
            else:
                done.set_result(None)

    def _note_lost(self, lost: dict[int, int]) -> None:
        """Notes the serials that a repair lost, in the same step as they fall, so nobody sees one alone."""
        if lost or self.lost:
            known = {
                window: max(lost.get(window, 0), self.lost.get(window, 0)) for window in lost | self.lost
            }
            self.lost = {
                window: serial
                for window, serial in known.items()
                if window >= self._pruned_before and self._serials.serial(window) < serial
            }

    def _perform(
        self, writes: list[_Write], lost: dict[int, int]
    ) -> tuple[Counter[int], list[Held], Exception | None]:
        """Makes the writes, on the writer's thread. A commit that fails may still have changed some spans."""
        gained: Counter[int] = Counter()
        try:
            if changes := [write for write in writes if isinstance(write, hot.Change)]:
                gained = self._patiently(partial(self._disk.change, changes))
            elif limits := [write.before_window for write in writes if isinstance(write, _Prune)]:
                self._patiently(partial(self._disk.prune, max(limits)))
            elif mends := [write for write in writes if isinstance(write, _Mend)]:
                for mend in mends:
                    self._mend(mend, lost)
            elif restubbings := [write for write in writes if isinstance(write, _Stubs)]:
                for each in restubbings:
                    self._patiently(each.change)
            else:
                self._commit([write for write in writes if isinstance(write, _Commit)], lost)
        except Exception as error:
            return gained, self._disk.take_changed(), error
        return gained, self._disk.take_changed(), None

    def _patiently(self, call: Callable[[], T]) -> T:
        with explained(self.files.folder):
            return self._disk.unreadables.patiently(call)

    def _commit(self, commits: list[_Commit], lost: dict[int, int]) -> None:
        try:
            self._patiently(partial(self._disk.commit, [value for each in commits for value in each.values]))
        except FileDamaged as found:
            if (span := self.files.span_of(found.path)) is None:
                raise
            self._mend(_Mend(span, found.reason), lost)
            raise Mended(str(found)) from found

    def _mend(self, mend: _Mend, lost: dict[int, int]) -> None:
        """Remakes a history file.

        If that fails, its contents are unknown, and the store must be opened again.
        """
        try:
            lost |= self._disk.mend(mend.span, mend.reason, mend.wrong)
        except Unavailable as error:
            raise FileDamaged(self.files.history(mend.span).path, mend.reason) from error

    def _note_refusal(self, error: Exception | None) -> None:
        refusal = str(error) if isinstance(error, Unavailable) else None
        if refusal and not self._refusal:
            log.error("%s", refusal)
        self._refusal = refusal

    async def _read(self, thread: ThreadPoolExecutor | None, read: Callable[[], T]) -> T:
        self._check()
        try:
            return await asyncio.get_running_loop().run_in_executor(thread, self._patiently, read)
        except FileDamaged as found:
            if (span := self.files.span_of(found.path)) is not None:
                await self._write(_Mend(span, found.reason))
                raise Mended(str(found)) from found
            await self._set_aside(found)
            raise

    async def _set_aside(self, found: FileDamaged) -> None:
        if not self._damage and not self._closing:
            self._damage = found
            self._repairing = asyncio.wrap_future(self._writer.submit(self._repair, found))
        if self._repairing:
            await asyncio.shield(self._repairing)

    def _repair(self, found: FileDamaged) -> None:
        try:
            self._disk.repair(found)
        except VicinalError as error:
            log.error("%s, and setting it aside failed: %s", found, error)

    def _hot_reader(self) -> Database:
        if self._hot and self._hot.is_frozen():
            self._hot.close()
            self._hot = None
        self._hot = self._hot or Database(self.files.hot)
        return self._hot

    def _read_values(self, serials: dict[int, int], bytes_max: int) -> list[Value]:
        values, size = [], 0
        for window, serial in serials.items():
            try:
                values.append(value := self._history.value(window, serial))
            except VicinalError:
                if self._is_pruned(window // SPAN):
                    break
                raise
            if (size := size + len(value.summary) + len(value.detail)) >= bytes_max:
                break
        return values

    def _verify_span(self, span: Span) -> None:
        try:
            history.verify(self.files.history(span.number), span)
        except VicinalError:
            if not self._is_pruned(span.number):
                raise

    def _is_pruned(self, number: int) -> bool:
        return number * SPAN < self._pruned_before and not self.files.history(number).path.exists()

    async def _close(self) -> None:
        if self._draining:
            with suppress(asyncio.CancelledError):
                await self._draining
        for thread, close in (
            (self._hot_thread, lambda: self._hot.close() if self._hot else None),
            (self._history_thread, self._history.close),
            (self._writer, self._disk.close),
        ):
            await asyncio.wrap_future(thread.submit(close))
            thread.shutdown(wait=False)


def _group_of(write: _Write) -> type | None:
    """Neighbouring writes to the same kind of file share a transaction."""
    return None if isinstance(write, hot.Change) else type(write)


def _verify_fixtures(files: CellFiles, has_stubs: bool) -> None:
    """Reports are soon read and checked anyway, and a backlog of them would take long."""
    with closing(Database(files.hot)) as reports:
        reports.verify_structure()
    for file in [files.index, files.stubs] if has_stubs else [files.index]:
        with closing(Database(file)) as database:
            database.verify()
