"""A gateway's data folder: its lock, and its level, which says what formats it may hold.

The level follows the site's, and only rises. So until an upgrade is finished, the release before can take
the folder back. Releases up to level 3 look for no level, but they all open `lock` as a file before they
touch anything. From level 4 on it is therefore a folder, which stops them. Its names give the level.
"""

import fcntl
import os
import re
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.site.files import make_folder, sync, write_atomic

LOCK = "lock"
UNMARKED = 3
"""The level of a folder with no mark. This release writes no earlier formats."""
_MARK = re.compile(r"level-(\d+)")
_WARNING = b"A release below this level would lose the readings in this gateway's folder.\n"


class Folder:
    def __init__(self, path: Path) -> None:
        """Changes nothing. Raises `TooNew` if a later release has raised the level."""
        self.path, self._lock = path, path / LOCK
        marks = (_MARK.fullmatch(each.name) for each in self._lock.iterdir()) if self._lock.is_dir() else ()
        self.level = max((int(mark[1]) for mark in marks if mark), default=UNMARKED)
        levels.check_known(self.level, str(path))

    def is_below(self, site_level: int) -> bool:
        return self.level < min(site_level, levels.NEWEST)

    def rise(self, site_level: int) -> None:
        """Blocks on the disk, and raises `OSError`. `level` rises only once a power cut would keep it."""
        if not self.is_below(site_level):
            return
        level = min(site_level, levels.NEWEST)
        marks = self._lock if self._lock.is_dir() else self._lock.with_suffix(".new")
        make_folder(marks)
        write_atomic(marks / f"level-{level}", _WARNING)
        if marks != self._lock:
            self._lock.unlink(missing_ok=True)
            marks.rename(self._lock)
        sync(self.path)
        self.level = level


@contextmanager
def locked(path: Path, role: str = "gateway") -> Iterator[None]:
    """Keeps other gateways out. Raises `TooNew` before it touches a folder of a later level."""
    path.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:

        def hold(target: Path, flags: int) -> None:
            stack.callback(os.close, descriptor := os.open(target, flags, 0o666))
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InputError(f"another {role} is already running on {path}") from None

        hold(path, os.O_RDONLY)
        Folder(path)
        if not (path / LOCK).is_dir():
            hold(path / LOCK, os.O_WRONLY | os.O_CREAT)  # Releases up to level 3 look only here.
        yield
