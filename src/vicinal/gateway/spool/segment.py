"""One file of the spool: the reports of a run of windows, and what became of each."""

import os
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.core.report import Outcome, decode_report
from vicinal.gateway.spool.records import (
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
    """Holds no open file, and its list of items can be dropped, so a long backlog takes little memory."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.size = 0
        self.damaged_bytes = 0
        self.lost = 0
        """Undelivered reports that went missing, because the file was cut short or deleted."""
        self.error = ""
        """Why the file could not be read. Such a file is kept for the next start."""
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
        self._items: dict[int, Item] | None = None

    @property
    def items(self) -> dict[int, Item]:
        """Its reports by offset, in the order of writing."""
        return self.load() if self._items is None else self._items

    def load(self) -> dict[int, Item]:
        size, waiting = self.size, self.pending.total()
        self._items, self.pending = {}, Counter()
        self.size = self.damaged_bytes = self.refused = 0
        try:
            data, self.error = self.path.read_bytes(), ""
        except OSError as error:
            data, self.error = b"", _why(error)
        self.size = len(data)
        for offset, length, record in unpack(data):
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
        if self.size < size and not self.error:
            self.lost += max(waiting - self.pending.total(), 0)
        return self._items

    def check_length(self) -> None:
        """Reads the file again if something has cut it short."""
        with suppress(OSError):
            if (self.path.stat().st_size if self.path.exists() else 0) < self.size:
                self.load()

    def unload(self) -> None:
        self._items = None

    def append(self, records: list[Record]) -> int:
        """Returns the first one's offset. They are in the file, but not yet synced."""
        chunks, self.touched_s = [pack(record) for record in records], time.monotonic()
        with self.path.open("ab") as file:
            first = file.tell()
            if self._items is None or first < self.size:
                self.load()
            self.size = first
            file.write(b"".join(chunks))
        for record, chunk in zip(records, chunks, strict=True):
            self._apply(self.size, len(chunk), record)
            self.size += len(chunk)
        return first

    def mark(self, marks: Sequence[OutcomeRecord | VerifiedRecord | RefiledRecord | MisdatedRecord]) -> None:
        """Takes effect even if the disk refuses. A lost mark costs only a repeat of the question."""
        try:
            self.append(list(marks))
        except OSError:
            for mark in marks:
                self._apply(0, 0, mark)

    def read(self, item: Item) -> ReportRecord | None:
        """Reads a report.

        None if it has been damaged since it was listed, or if `error` kept it from being read.
        """
        try:
            with self.path.open("rb", buffering=0) as file:
                data, self.error = os.pread(file.fileno(), item.size, item.offset), ""
        except OSError as error:
            self.error = _why(error)
            return None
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


def _why(error: OSError) -> str:
    """A file that is gone is merely empty."""
    return "" if isinstance(error, FileNotFoundError) else str(error.strerror)
