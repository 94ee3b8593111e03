"""What is left of a deleted spool file: which sensors it had readings of, in which windows.

The nodes keep only a report's means, so they cannot add the rest of such a window to its first part.
"""

import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.report import decode_report
from vicinal.gateway.spool.records import ReportRecord, unpack

FILES_MAX = 2000
"""With so many, anything older than the oldest is taken to have been deleted too."""

Heard = dict[int, dict[int, bytes]]
"""By window and roster's digest: a bit for each sensor."""


class Departed:
    def __init__(self, folder: Path, unsynced: Callable[[set[Path]], None]) -> None:
        self._folder, self._unsynced = folder, unsynced
        self._numbers = {int(path.stem) for path in folder.glob("*.gone") if path.stem.isdecimal()}
        self._heard = lru_cache(3)(self._read)

    def replace(self, number: int, path: Path) -> None:
        """Deletes a spool file. Its trace takes its place on the disk, so that works on a full one."""
        heard, trace = self._heard(number) if self._has(number) else {}, self._path(number)
        try:
            data = path.read_bytes()
        except FileNotFoundError:
            return
        except OSError:
            heard = None
        content = b"" if heard is None else zlib.compress(msgspec.msgpack.encode(_with_reports(heard, data)))
        path.replace(trace)
        self._numbers.add(number)
        self._heard.cache_clear()
        self._unsynced({self._folder, path.parent, trace})
        with suppress(OSError):  # One that cannot be read stands for all sensors.
            trace.write_bytes(content)
        if len(self._numbers) > FILES_MAX:
            self._numbers.remove(oldest := min(self._numbers))
            self._path(oldest).unlink(missing_ok=True)

    def heard(self, number: int, window: int) -> dict[int, bytes] | None:
        """One window of `Heard`, from that file. None if any sensor may have been heard."""
        if not self._has(number):
            return {}
        return None if (heard := self._heard(number)) is None else heard.get(window, {})

    def _has(self, number: int) -> bool:
        return number in self._numbers or (len(self._numbers) >= FILES_MAX and number < min(self._numbers))

    def _read(self, number: int) -> Heard | None:
        try:
            return msgspec.msgpack.decode(zlib.decompress(self._path(number).read_bytes()), type=Heard)
        except (OSError, zlib.error, msgspec.DecodeError):
            return None

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.gone"


def _with_reports(heard: Heard, spooled: bytes) -> Heard:
    for _, _, record in unpack(spooled):
        if isinstance(record, ReportRecord):
            with suppress(InputError):
                report = decode_report(record.report)
                bits, rosters = np.packbits(np.frombuffer(report.counts, "<u2")), heard.get(record.window, {})
                if earlier := rosters.get(report.roster):
                    bits |= np.frombuffer(earlier, np.uint8)
                if bits.any():
                    heard[record.window] = rosters | {report.roster: bits.tobytes()}
    return heard
