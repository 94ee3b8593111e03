"""Which sensors had readings in reports that the nodes took and the disk did not.

A further reading of such a window is refused by name. It would otherwise make a report of its own, which the
nodes cannot add to the first. A message that is filed again from the log brings no further reading, if it is
known to be `reported`.
"""

from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import reduce
from pathlib import Path
from typing import NamedTuple

import numpy as np

from vicinal.gateway.spool.departed import heard_in, joined
from vicinal.gateway.spool.message_log import Prefix
from vicinal.gateway.spool.records import Framing, ReportRecord
from vicinal.site.files import write_atomic

NAME = "forgotten"
ROOM_BYTES = 256 << 10
"""Zeros at the file's end, which are written over when the disk is full."""
RUNS_MAX = 256
PREFIXES_MAX = 64


class Run(NamedTuple):
    first: int
    last: int
    heard: dict[int, bytes]
    """By roster's digest: a bit for each sensor that may have had readings in these windows."""
    ending: dict[int, bytes]
    """Likewise for `Sheet.endings`."""


_Record = tuple[list[Run], list[Prefix]]
_FRAMING: Framing[_Record] = Framing((b"\xc1VG1",), _Record)


class Forgotten:
    def __init__(self, folder: Path, unsynced: Callable[[set[Path]], None]) -> None:
        self._path, self._unsynced = folder / NAME, unsynced
        self._runs: list[Run] = []
        self._unwritten: list[Run] = []
        self.reported: list[Prefix] = []
        """Parts of the log, all of whose readings of these windows were counted or kept by name."""
        self._end, self._is_tidy = 0, False
        self.is_wanted = False
        """Whether to keep room on the disk. A gateway that confirms nothing needs none."""
        self.is_read = False
        with suppress(OSError):  # It is tried again whenever it is needed.
            self._read()

    def _read(self) -> None:
        if self.is_read:
            return
        data = self._path.read_bytes() if self._path.exists() else b""
        for offset, size, record in _FRAMING.unpack(data):
            if record:
                for run in record[0]:
                    _add(self._runs, run)
                self._end, self.reported = offset + size, (self.reported + record[1])[-PREFIXES_MAX:]
        self._is_tidy = len(data) - self._end >= ROOM_BYTES and not self._unwritten
        self.is_read, self.is_wanted = True, self.is_wanted or bool(data)

    def find(self, window: int, fresh: bool) -> Run | None:
        """Raises `OSError`, unless the window is `fresh`: one that only this process can have filed."""
        if not fresh:
            self._read()
        runs = [run for run in self._runs if run.first <= window <= run.last]
        return reduce(_joined, runs) if runs else None

    def add(self, record: ReportRecord) -> None:
        """Takes a report that has left memory too."""
        for runs in (self._runs, self._unwritten):
            _add(runs, _run_of(record))
        self._is_tidy, self.is_wanted = False, True

    def foresee(self, records: Iterable[ReportRecord], reported: Iterable[Prefix] = ()) -> None:
        """Writes that a restart would forget these reports too. Raises `OSError`."""
        runs = list(self._unwritten)
        for record in records:
            _add(runs, _run_of(record))
        new = [each for each in reported if each.size and each not in self.reported]
        if runs or new:
            self._read()
            self._is_tidy = False
            with self._path.open("r+b") as file:
                file.seek(self._end)
                size = file.write(_FRAMING.pack((runs, new)))
            self._end, self._unwritten = self._end + size, []
            self.reported = (self.reported + new)[-PREFIXES_MAX:]
            self._unsynced({self._path})

    def reserve(self) -> None:
        """Makes the room now, if there is none. Raises `OSError`."""
        self.is_wanted = True
        self._read()
        if not self._end:
            self.tidy()

    def tidy(self) -> None:
        """Takes back what was foreseen, and renews the room. Call it once every report is synced."""
        self._read()
        if self.is_wanted and not self._is_tidy:
            data = _FRAMING.pack((self._runs, self.reported)) if self._runs else b""
            self._end = max(self._end, len(data))  # Either file may be there if the write fails.
            write_atomic(self._path, data + bytes(ROOM_BYTES))
            self._end, self._unwritten, self._is_tidy = len(data), [], True


def _add(runs: list[Run], run: Run) -> None:
    """Keeps them in order. Past `RUNS_MAX` it joins the two closest, which can only refuse more."""
    if not run.heard:
        return
    for place, other in enumerate(runs):
        if other[2:] == run[2:] and other.first <= run.first <= other.last + 1:
            runs[place] = other._replace(last=max(other.last, run.last))
            return
    runs.append(run)
    runs.sort(key=lambda each: each.first)
    if len(runs) > RUNS_MAX:
        place = min(range(RUNS_MAX), key=lambda each: runs[each + 1].first - runs[each].last)
        runs[place : place + 2] = [_joined(*runs[place : place + 2])]


def _joined(one: Run, later: Run) -> Run:
    last = max(one.last, later.last)
    return Run(one.first, last, joined(one.heard, later.heard), joined(one.ending, later.ending))


def _run_of(record: ReportRecord) -> Run:
    heard = heard_in(record)
    ending = {
        roster: np.packbits(np.isin(np.arange(8 * len(bits)), record.endings)).tobytes()
        for roster, bits in heard.items()
        if record.endings
    }
    return Run(record.window, record.window, heard, ending)
