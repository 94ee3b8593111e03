"""Keeps, for the operator, readings that may be right and cannot be counted.

The rest of their window has left the disk, or an unproved clock gave their stamp to another too.
"""

import csv
import io
import os
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

import numpy as np

NAME = "uncounted.csv"
BYTES_MAX = 16 << 20
_UNSORTED_MAX = 4096


class Uncounted:
    """The file has each reading once, though the log is filed again after a crash and senders repeat."""

    def __init__(self, data_dir: Path, unsynced: Callable[[set[Path]], None]) -> None:
        self._path, self._unsynced = data_dir / NAME, unsynced
        self._size = 0
        self.added = 0
        """How many readings this process has added."""
        self._sorted, self._unsorted = np.zeros(0, np.int64), set[int]()
        """The hashes of the lines in so much of the file. As a set, they would double a gateway's memory."""

    def keep(self, name: str, time_s: float, value: float) -> bool:
        """`name` is `ID/KIND`. Returns False if the file is at its limit, and raises `OSError`."""
        line = _line([f"{time_s:.3f}", *name.rsplit("/", 1), f"{value:.7g}"])
        with self._path.open("a+b") as file:
            if file.seek(0, os.SEEK_END) != self._size:
                self._list(file)
            self._unsynced({self._path, self._path.parent})
            if self._has(hash(line)):
                return True
            if self._size >= BYTES_MAX:
                return False
            size = file.write(line if self._size else _line(["time", "sensor_id", "kind", "value"]) + line)
        self._size, self.added = self._size + size, self.added + 1
        self._unsorted.add(hash(line))
        if len(self._unsorted) > _UNSORTED_MAX:
            self._sorted, self._unsorted = np.sort(np.append(self._sorted, list(self._unsorted))), set()
        return True

    def _has(self, key: int) -> bool:
        place = self._sorted.searchsorted(key)
        return key in self._unsorted or key in self._sorted[place : place + 1]

    def _list(self, file: BinaryIO) -> None:
        """Reads the lines, and cuts off one that a failed write has torn."""
        file.seek(0)
        lines = ((hash(line), len(line)) for line in file if line.endswith(b"\n"))
        keys, sizes = np.fromiter(lines, np.dtype((np.int64, 2))).T
        file.truncate(size := int(sizes.sum()))
        self._size, self._sorted, self._unsorted = size, np.sort(keys), set()


def _line(fields: list[str]) -> bytes:
    csv.writer(text := io.StringIO()).writerow(fields)
    return text.getvalue().encode()
