"""Spool files that were acknowledged long ago. They are read again only if late readings come for them."""

from pathlib import Path

from vicinal.gateway.spool.departed import Departed

BYTES_MAX = 256 << 20


class OldSegments:
    """Without a window's earlier readings, the rest cannot be counted."""

    def __init__(self, folder: Path, departed: Departed) -> None:
        self._folder, self._departed = folder, departed
        self.sizes = {int(p.stem): p.stat().st_size for p in folder.glob("*.spool") if p.stem.isdecimal()}
        """By the file's number."""

    def put(self, number: int, path: Path) -> None:
        self._folder.mkdir(exist_ok=True)
        self.sizes[number] = path.rename(self._path(number)).stat().st_size
        while sum(self.sizes.values()) > BYTES_MAX:
            self.drop_oldest()

    def take(self, number: int, path: Path) -> None:
        del self.sizes[number]
        self._path(number).rename(path)

    def drop_oldest(self) -> None:
        del self.sizes[oldest := min(self.sizes)]
        self._departed.replace(oldest, self._path(oldest))

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.spool"
