"""What is left of a deleted spool file: which sensors it had readings of, in which windows.

The nodes keep only a report's means, so they cannot add the rest of such a window to its first part.
"""

import operator
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.reports.report import decode_report
from vicinal.gateway.spool.damage import Part, lost_windows
from vicinal.gateway.spool.disk import numbered
from vicinal.gateway.spool.records import ReportRecord, unpack

FILES_MAX = 2000
"""With so many, anything older than the oldest is taken to have been deleted too."""

Heard = dict[int, dict[int, bytes]]
"""By window and roster's digest: a bit for each sensor."""


class Departed:
    """A damaged trace stands for all sensors, in the windows that an earlier process may have filed."""

    def __init__(self, folder: Path, unsynced: Callable[[set[Path]], None]) -> None:
        self._folder, self._unsynced = folder, unsynced
        self._numbers = set(numbered(folder, ".gone"))
        self._heard = lru_cache(3)(self._read)
        self._replaced: set[int] = set()
        """The files that this process has deleted."""
        self._unwritten: dict[int, bytes] = {}
        """The traces that the disk has yet to take."""
        self._beside_damaged: dict[int, Heard] = {}
        """What this process would have added to each damaged one."""

    def replace(self, number: int, path: Path) -> None:
        """Deletes a spool file, or raises `OSError`. Its trace takes its blocks, so a full disk has room."""
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            return
        heard, parts = self._heard(number) if self._has(number) else {}, list(unpack(data))
        if lost_windows(data, parts, number):
            heard = None
        path.replace(self._path(number))
        if heard is None:
            _add_reports(self._beside_damaged.setdefault(number, {}), parts)
        else:
            _add_reports(heard, parts)
        self._unwritten[number] = b"" if heard is None else zlib.compress(msgspec.msgpack.encode(heard))
        self._numbers.add(number)
        self._replaced.add(number)
        self._heard.cache_clear()
        self._unsynced({self._folder, path.parent})
        with suppress(OSError):
            self.save()
            if len(self._numbers) > FILES_MAX:
                self._path(min(self._numbers)).unlink(missing_ok=True)
                self._numbers.remove(min(self._numbers))

    def save(self) -> None:
        """Writes the traces that are only in memory, or raises `OSError`."""
        for number, content in list(self._unwritten.items()):
            with suppress(FileNotFoundError), self._path(number).open("r+b") as file:
                file.truncate(file.write(content))
            self._unsynced({self._path(number)})
            del self._unwritten[number]

    def heard(self, number: int, window: int, fresh: bool) -> dict[int, bytes] | None:
        """One window of `Heard`, from that file. None if any sensor may have been heard. Raises `OSError`.

        Only this process can have filed a `fresh` window.
        """
        if not self._has(number) or (fresh and number not in self._replaced):
            return {}
        if (heard := self._heard(number)) is None and fresh:
            heard = self._beside_damaged.get(number, {})
        return None if heard is None else heard.get(window, {})

    def _has(self, number: int) -> bool:
        return number in self._numbers or (len(self._numbers) >= FILES_MAX and number < min(self._numbers))

    def _read(self, number: int) -> Heard | None:
        try:
            data = self._unwritten[number] if number in self._unwritten else self._path(number).read_bytes()
            return msgspec.msgpack.decode(zlib.decompress(data), type=Heard)
        except (FileNotFoundError, zlib.error, msgspec.DecodeError):
            return None

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.gone"


def heard_in(record: ReportRecord) -> dict[int, bytes]:
    """One window of `Heard`."""
    with suppress(InputError):
        report = decode_report(record.report)
        if any(report.counts):
            return {report.roster: np.packbits(np.frombuffer(report.counts, "<u2")).tobytes()}
    return {}


def joined(one: dict[int, bytes], other: dict[int, bytes]) -> dict[int, bytes]:
    """The sensors that either has heard."""
    return one | {key: bytes(map(operator.or_, bits, one.get(key, bits))) for key, bits in other.items()}


def _add_reports(heard: Heard, parts: list[Part]) -> None:
    for _, _, record in parts:
        if isinstance(record, ReportRecord) and (sensors := heard_in(record)):
            heard[record.window] = joined(heard.get(record.window, {}), sensors)
