"""Tells a file that the disk cannot read from one that is damaged, which SQLite reports alike.

An unreadable file may be whole, and the only copy. So it is not remade until it has been *given up*.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from vicinal.core.errors import Unavailable
from vicinal.storage.database import Misread

READ_BYTES = 1 << 16
T = TypeVar("T")


class Fault(NamedTuple):
    part: Path
    """The database, or its log."""
    offset: int
    """Of the first byte that cannot be read."""
    reason: str

    def __str__(self) -> str:
        return f"cannot read {self.part}: {self.reason}"


class Unreadables:
    """Those of one replica. It outlasts the store's openings, and any thread may use it."""

    def __init__(self) -> None:
        self.faults: dict[Path, Fault] = {}
        self.given_up: set[Path] = set()

    def look(self, path: Path) -> Fault | None:
        """Reads all of a database, and notes what came of that."""
        if fault := _fault_in(path) or _fault_in(path.with_name(f"{path.name}-wal")):
            self.faults[path] = fault
        else:
            self.faults.pop(path, None)
            self.given_up.discard(path)
        return fault

    def require_readable(self, path: Path) -> None:
        if path not in self.given_up and (fault := self.look(path)):
            raise Unavailable(str(fault))

    def patiently(self, call: Callable[[], T]) -> T:
        """Raises `Unavailable` if a read fails, and tries once more in case one has."""
        try:
            return call()
        except Misread as found:
            self.require_readable(found.path)
        try:
            return call()
        except Misread as found:
            self.require_readable(found.path)
            raise


def _fault_in(part: Path) -> Fault | None:
    offset = 0
    try:
        with part.open("rb", buffering=0) as file:
            while data := os.pread(file.fileno(), READ_BYTES, offset):
                offset += len(data)
    except FileNotFoundError:
        pass
    except OSError as error:
        return Fault(part, offset, str(error.strerror))
    return None
