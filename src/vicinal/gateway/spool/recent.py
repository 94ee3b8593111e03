"""The readings of complete windows. They are far larger than their reports, so they are kept less long."""

import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from vicinal.gateway.spool.disk import numbered
from vicinal.gateway.spool.records import Framing

KEEP_S = 6 * 3600
BYTES_MIN, BYTES_MAX = 4 << 20, 64 << 20
"""No file goes while they take less than the first. Past the second, even a young one does."""
FILE_PERIODS = 3600
FILES_LISTED_MAX = 3


class _Kept(msgspec.Struct, array_like=True, frozen=True):
    window: int
    report: int
    """The CRC-32 of the report that was made of it."""
    sheet: bytes


_FRAMING: Framing[_Kept] = Framing((b"\xc1VR1",), _Kept)


@dataclass(slots=True)
class _File:
    size: int
    touched_s: float
    """When this process found it, or last added to it. No wall clock has a say in its age."""


class RecentReadings:
    """`unsynced` is told the paths to sync before any message that they hold is deleted from the log.

    No file grows too old while the gateway `is_unheard`, since an edit may ask for its reports to be mended.
    """

    def __init__(
        self, folder: Path, unsynced: Callable[[set[Path]], None], is_unheard: Callable[[], bool]
    ) -> None:
        self._is_unheard = is_unheard
        self._folder, self._unsynced, now_s = folder, unsynced, time.monotonic()
        self._files = {
            path: _File(path.stat().st_size, now_s) for path in numbered(folder, ".sheets").values()
        }
        """The one that was written last comes last."""
        self._places: dict[Path, dict[tuple[int, int], tuple[int, int]]] = {}
        """The offset and size of each sheet, in the files that were read lately."""
        unsynced(set(self._files))  # A crash may have come before their sync.

    def add(self, window: int, periods: int, report: bytes, sheet: bytes) -> None:
        """`periods` are those of a window. Raises `OSError`."""
        path, kept = self._path(window, periods), _Kept(window, zlib.crc32(report), sheet)
        if path not in self._files:
            self._folder.mkdir(parents=True, exist_ok=True)
            self._unsynced({self._folder, self._folder.parent})
        data = _FRAMING.pack(kept)
        with path.open("ab") as file:
            offset = file.tell()
            self._files.pop(path, None)
            self._files[path] = _File(offset + len(data), time.monotonic())
            file.write(data)
        self._unsynced({path})
        if path in self._places:
            self._places[path][window, kept.report] = offset, len(data)
        self.tidy()

    def find(self, window: int, periods: int, report: bytes) -> bytes:
        """The sheet that this report was made of, or nothing if it has left the disk. Raises `OSError`."""
        if (path := self._path(window, periods)) not in self._files:
            return b""
        key = window, zlib.crc32(report)
        with suppress(FileNotFoundError, KeyError), path.open("rb") as file:
            if path not in self._places:
                self._places = dict([*self._places.items()][1 - FILES_LISTED_MAX :])
                records = _FRAMING.unpack(file.read())
                self._places[path] = {(k.window, k.report): (at, size) for at, size, k in records if k}
            offset, size = self._places[path][key]
            file.seek(offset)
            for _, _, kept in _FRAMING.unpack(file.read(size)):
                if kept and (kept.window, kept.report) == key:
                    return kept.sheet
        return b""

    def forget_places(self) -> None:
        self._places = {}

    def tidy(self) -> None:
        while (size := sum(file.size for file in self._files.values())) > BYTES_MIN:
            is_young = time.monotonic() - next(iter(self._files.values())).touched_s <= KEEP_S
            if size <= BYTES_MAX and (is_young or self._is_unheard()):
                return
            self.drop_oldest()

    def drop_oldest(self) -> bool:
        """Returns whether there was a file to delete."""
        if (path := next(iter(self._files), None)) is None:
            return False
        del self._files[path]
        self._places.pop(path, None)
        with suppress(OSError):  # A failing disk is reported with the next report.
            path.unlink()
        return True

    def _path(self, window: int, periods: int) -> Path:
        return self._folder / f"{window // max(FILE_PERIODS // periods, 1):012}.sheets"
