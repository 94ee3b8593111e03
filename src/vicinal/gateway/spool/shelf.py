"""Spool files that were acknowledged long ago. They are read again only if late readings come for them."""

from pathlib import Path

BYTES_MAX = 256 << 20


class Shelf:
    """Without a window's earlier readings, the rest would only make another partial report."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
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
        self._path(oldest).unlink(missing_ok=True)

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.spool"
