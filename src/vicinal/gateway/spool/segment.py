"""One file of the spool: the reports of a run of windows, and what became of each."""

import os
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.core.reports.report import Outcome, decode_report
from vicinal.gateway.spool.damage import lost_windows
from vicinal.gateway.spool.records import (
    SEGMENT_WINDOWS,
    UNNAMED_MAGIC,
    MisdatedRecord,
    OutcomeRecord,
    Record,
    RefiledRecord,
    ReportRecord,
    VerifiedRecord,
    pack,
    unpack,
)

MISDATED = 1 << 64
"""Added to the origin of a misdated report, which makes it one of a clock that is never trusted."""


Mark = OutcomeRecord | VerifiedRecord | RefiledRecord | MisdatedRecord


def is_misdated(origin: int) -> bool:
    return origin > MISDATED // 2


@dataclass(slots=True)
class Item:
    """Where a report is. `RETRY` means that it is still to be delivered."""

    window: int
    origin: int
    offset: int
    size: int
    outcome: Outcome = Outcome.RETRY
    settled_s: float = 0.0


class Segment:
    """Holds no open file, and its list of items can be dropped, so a long backlog takes little memory.

    Whatever has to read the file raises `OSError` if it cannot, and leaves what is known of it as it was.
    """

    def __init__(self, path: Path, found_at: Path | None = None) -> None:
        """A file that exists is `found_at` some path, from which it is moved to this one."""
        self.path, self._found_at = path, found_at
        self.is_known = found_at is None
        """Whether the counts below are of the whole file."""
        self.size = 0
        self.damaged_bytes = 0
        self.lost_windows: set[int] = set()
        """Those whose last report is damaged, although the nodes may have it."""
        self.lost = 0
        """Undelivered reports that went missing, because the file was cut short or deleted."""
        self.error = ""
        """Why the file could not be read. Only a `load` of all of it ends that."""
        self.refused = 0
        self.pending: Counter[int] = Counter()
        """How many reports wait, for each clock origin."""
        self.extents: dict[int, tuple[int, int]] = {}
        """The first and last window of each origin."""
        self.trusted: set[int] = set()
        self.unnamed: set[int] = set()
        """The origins that release 0.1.0 had verified, for a site that it did not name."""
        self.sites: set[str] = set()
        """The sites that its reports were made for, as far as they say."""
        self.touched_s = time.monotonic()
        """When this process found the file, or last added to it."""
        self._items: dict[int, Item] | None = {} if self.is_known else None
        self._filed = 0
        """A bit for each window that may have readings here."""
        self._unwritten: list[Mark] = []
        self._owed: list[Callable[[Segment], None]] = []

    @property
    def items(self) -> dict[int, Item]:
        """Its reports by offset, in the order of writing."""
        return self.load() if self._items is None else self._items

    @property
    def is_loaded(self) -> bool:
        return self._items is not None

    @property
    def is_behind(self) -> bool:
        """Whether `recover` has anything to do."""
        return bool(self.error or self._unwritten)

    def has_filed(self, window: int) -> bool:
        """Whether it is known to have had a report with readings of the window."""
        return bool(self._filed >> window % SEGMENT_WINDOWS & 1)

    def once_readable(self, change: Callable[["Segment"], None]) -> None:
        """Makes the change now, or else as part of the next `load`. It is repeated if it raises `OSError`."""
        self._owed.append(change)
        with suppress(OSError):
            self._make_changes() if self.is_loaded else self.load()

    def load(self) -> dict[int, Item]:
        try:
            if self._found_at and self._found_at != self.path:
                self._found_at.rename(self.path)
            self._found_at = None
            data = self.path.read_bytes()
        except FileNotFoundError:
            data, self._found_at = b"", None
        except OSError as error:
            self.error = str(error.strerror)
            raise
        self._index(data)
        self._make_changes()
        return self.items

    def _make_changes(self) -> None:
        owed, self._owed = self._owed, []
        try:
            while owed:
                owed[0](self)
                del owed[0]
        except OSError as error:
            self._owed, self._items, self.error = owed, None, str(error.strerror)
            raise

    def _index(self, data: bytes) -> None:
        size, waiting = self.size, self.pending.total()
        self._items, self.pending, self.error, self.is_known = {}, Counter(), "", True
        self.size, self.damaged_bytes, self.refused = len(data), 0, 0
        parts = list(unpack(data))
        for offset, length, record in parts:
            if record is None:
                self.damaged_bytes += length
            elif data.startswith(UNNAMED_MAGIC, offset) and isinstance(record, VerifiedRecord):
                self.unnamed.add(record.origin)
            else:
                if isinstance(record, ReportRecord):
                    if record.trusted and data.startswith(UNNAMED_MAGIC, offset):
                        self.unnamed.add(record.origin)
                        record = replace(record, trusted=False)
                    with suppress(InputError):
                        self.sites.add(decode_report(record.report).site)
                self._apply(offset, length, record)
        self.lost_windows = lost_windows(data, parts, int(self.path.stem))
        for mark in self._unwritten:
            self._apply(0, 0, mark)
        if self.size < size:
            self.lost += max(waiting - self.pending.total(), 0)
            self._unwritten = []  # Their offsets will be those of other reports.

    def move_away(self, path: Path) -> None:
        """It then carries on as an empty one."""
        self.path.rename(path)
        self.size, self._filed, self.trusted, self.unnamed, self.sites = 0, 0, set(), set(), set()
        self._index(b"")

    def recover(self) -> None:
        """Does again what the disk had refused."""
        if self.error:
            self.load()
        if self._unwritten:
            self.append([*self._unwritten])
            self._unwritten = []

    def check_length(self) -> None:
        """Reads the file again if something has cut it short."""
        with suppress(OSError):
            if (self.path.stat().st_size if self.path.exists() else 0) < self.size:
                self.load()

    def unload(self) -> None:
        if self.size:
            self._items = None

    def append(self, records: list[Record]) -> int:
        """Returns the first one's offset. They are in the file, but not yet synced."""
        chunks, self.touched_s = [pack(record) for record in records], time.monotonic()
        if not self.is_loaded:
            self.load()
        with self.path.open("ab") as file:
            if (first := file.tell()) < self.size:
                self.load()
            self.size = first
            file.write(b"".join(chunks))
        for record, chunk in zip(records, chunks, strict=True):
            self._apply(self.size, len(chunk), record)
            self.size += len(chunk)
        return first

    def mark(self, marks: Sequence[Mark]) -> None:
        """Takes effect even if the disk refuses. One that a restart then loses costs a repeated question."""
        try:
            if not self.is_loaded:
                self.load()
            self.append([*self._unwritten, *marks])
            self._unwritten = []
        except OSError:
            self._unwritten += marks
            for mark in marks if self.is_loaded else ():
                self._apply(0, 0, mark)

    def read(self, item: Item) -> ReportRecord | None:
        """Reads a report. None if it has been damaged or deleted since it was listed."""
        try:
            with self.path.open("rb", buffering=0) as file:
                data = os.pread(file.fileno(), item.size, item.offset)
                if len(data) < item.size:  # A read that meets an error first returns what came before it.
                    data += os.pread(file.fileno(), item.size - len(data), item.offset + len(data))
        except FileNotFoundError:
            return None
        except OSError as error:
            self.error = str(error.strerror)
            raise
        record = next((record for _, _, record in unpack(data)), None)
        return record if isinstance(record, ReportRecord) and record.window == item.window else None

    def discard(self, item: Item) -> None:
        self._tally(self.items.pop(item.offset), -1)
        self.damaged_bytes += item.size

    def _apply(self, offset: int, size: int, record: Record) -> None:
        match record:
            case ReportRecord():
                self.items[offset] = Item(record.window, record.origin, offset, size)
                self.pending[record.origin] += 1
                self._filed |= _has_readings(record) << record.window % SEGMENT_WINDOWS
                first, last = self.extents.get(record.origin, (record.window, record.window))
                self.extents[record.origin] = min(first, record.window), max(last, record.window)
                if record.trusted:
                    self.trusted.add(record.origin)
            case OutcomeRecord() if (item := self.items.get(record.offset)) and not is_misdated(item.origin):
                self._tally(item, -1)
                item.outcome, item.settled_s = record.outcome, record.time_s
                self._tally(item, 1)
            case MisdatedRecord() if item := self.items.get(record.offset):
                self._tally(item, -1)
                extent = self.extents[item.origin]
                item.origin += MISDATED * (record.misdated - is_misdated(item.origin))
                self.extents[item.origin] = extent
                item.outcome = Outcome.RETRY
                self._tally(item, 1)
            case VerifiedRecord():
                self.trusted.add(record.origin)
            case RefiledRecord() if record.offset in self.items:
                self._tally(self.items.pop(record.offset), -1)

    def _tally(self, item: Item, step: int) -> None:
        if item.outcome is Outcome.RETRY:
            self.pending[item.origin] += step
        elif item.outcome is Outcome.REFUSED:
            self.refused += step


def _has_readings(record: ReportRecord) -> bool:
    with suppress(InputError):
        return bool(record.sheet) or any(decode_report(record.report).counts)
    return True
