"""Spool files that were acknowledged long ago. They are read again only if late readings come for them."""

from contextlib import suppress
from pathlib import Path

from vicinal.gateway.spool.departed import Departed
from vicinal.gateway.spool.disk import numbered

BYTES_MAX = 256 << 20


class OldSegments:
    """Without a window's earlier readings, the rest cannot be counted."""

    def __init__(self, folder: Path, departed: Departed) -> None:
        self._folder, self._departed = folder, departed
        self.sizes = {number: path.stat().st_size for number, path in numbered(folder, ".spool").items()}
        """By the file's number."""

    def put(self, number: int, path: Path, size: int) -> None:
        self._folder.mkdir(exist_ok=True)
        path.rename(self._path(number))
        self.sizes[number] = size
        while sum(self.sizes.values()) > BYTES_MAX and self.drop_oldest():
            pass

    def take(self, number: int) -> Path:
        """The file is then the caller's to move."""
        del self.sizes[number]
        return self._path(number)

    def drop_oldest(self) -> bool:
        """Returns whether there was a file that could be deleted."""
        for number in sorted(self.sizes):
            with suppress(OSError):
                self._departed.replace(number, self._path(number))
                del self.sizes[number]
                return True
        return False

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.spool"
