"""Regroups records by window, whatever order they come in, in bounded memory."""

import tempfile
from collections import defaultdict

import numpy as np
import zstandard

from vicinal.replay.scoring.records import RECORD, Records

MEMORY_BYTES_MAX = 64 << 20
STRETCH_RECORDS = 500_000


class Spill:
    """Files records by stretch of windows in a temporary file, and holds one stretch in memory to read."""

    def __init__(self, records_per_window: int) -> None:
        self._stretch_windows = max(1, STRETCH_RECORDS // records_per_window)
        self._file = tempfile.SpooledTemporaryFile(MEMORY_BYTES_MAX, prefix="vicinal-")  # noqa: SIM115
        self._pieces: dict[int, list[tuple[int, int]]] = defaultdict(list)
        self._loaded: int | None = None
        self._records: Records = np.empty(0, RECORD)
        self._windows = np.empty(0, np.int64)

    def add(self, records: Records) -> None:
        stretch = records["window"] // self._stretch_windows
        order = np.argsort(stretch, kind="stable")
        for part in np.split(order, np.flatnonzero(np.diff(stretch[order])) + 1) if len(order) else ():
            packed = zstandard.compress(records.take(part).tobytes(), level=-1)
            self._pieces[int(stretch[part[0]])].append((self._file.seek(0, 2), len(packed)))
            self._file.write(packed)
        self._loaded = None

    def window(self, window: int) -> Records:
        """One window's records. It is quickest when windows are asked for in order."""
        stretch = window // self._stretch_windows
        if stretch != self._loaded:
            parts = []
            for offset, size in self._pieces.get(stretch, ()):
                self._file.seek(offset)
                parts.append(zstandard.decompress(self._file.read(size)))
            records = np.frombuffer(b"".join(parts), RECORD)
            self._records = records.take(np.argsort(records["window"], kind="stable"))
            self._windows, self._loaded = self._records["window"].copy(), stretch
        first, end = np.searchsorted(self._windows, [window, window + 1])
        return self._records[first:end]

    def close(self) -> None:
        self._file.close()
