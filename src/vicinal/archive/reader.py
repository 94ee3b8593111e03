"""Reads a cell's blocks from the replica's disk, or from the archive where they are evicted."""

from collections.abc import Callable
from pathlib import Path

from cachetools import LRUCache

from vicinal.alerts.records import WindowRecords
from vicinal.archive.archive import Archive
from vicinal.archive.manifest import RECORDS, Generation
from vicinal.archive.span import ArchivedSpan
from vicinal.archive.tables import records
from vicinal.replication.store import SPAN, Value
from vicinal.storage.reader import BlockReader
from vicinal.storage.stubs import Evicted

REBUILT_BYTES_MAX = 128 << 20

_rebuilt: LRUCache[tuple[str, str, int], Value] = LRUCache(
    REBUILT_BYTES_MAX, lambda value: len(value.summary) + len(value.detail) + 500
)
"""Blocks are rebuilt in batches, and readers mostly ask for the next window next."""
_records: LRUCache[tuple[str, str], dict[int, WindowRecords]] = LRUCache(8)


def rebuilt(cell: str, span: ArchivedSpan, window: int) -> Value:
    whose = cell, str(span.generation)
    if (value := _rebuilt.get((*whose, window))) is None:
        batch = {(*whose, each.window): each for each in next(span.values(window))}
        _rebuilt.update(batch)
        value = batch[*whose, window]
    return value


class ArchiveReader(BlockReader):
    """Reads evicted blocks too. It waits for the store, so nothing urgent may depend on its process."""

    def __init__(self, data_dir: Path, cell_id: str, archive: Callable[[], Archive]) -> None:
        super().__init__(data_dir, cell_id)
        self._cell, self._archive = cell_id, archive

    def open(self, evicted: Evicted) -> ArchivedSpan:
        """Only the generation that the stub names, since only that is known to have the stub's serials."""
        generation, has_windows = Generation.parse(evicted.pointer.generation), not evicted.pointer.expired
        return self._archive().open(self._cell, evicted.span.number, generation, has_windows)

    def records(self, window: int) -> WindowRecords | None:
        """What the archive has of an evicted window's alerts and outages."""
        if (evicted := self.evicted().get(window // SPAN)) is None:
            return None
        if (key := (self._cell, evicted.pointer.generation)) not in _records:
            _records[key] = records.read(self.open(evicted).fetch(RECORDS))
        return _records[key].get(window)

    def _archived_value(self, evicted: Evicted, window: int) -> Value:
        return rebuilt(self._cell, self.open(evicted), window)

    def _archived_summaries(self, evicted: Evicted, first: int, end: int) -> dict[int, bytes]:
        return self.open(evicted).summaries(first, end)
