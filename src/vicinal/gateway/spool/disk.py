"""Lists and syncs a gateway's files, so that no failure of the disk passes for an answer."""

import asyncio
import os
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

REWRITE_BYTES = 1 << 20


def numbered(folder: Path, suffix: str) -> dict[int, Path]:
    """The files that are named by a number, in its order. Unlike `glob`, it raises if it may not look."""
    try:
        paths = [path for path in folder.iterdir() if path.suffix == suffix and path.stem.isdecimal()]
    except FileNotFoundError:
        return {}
    return dict(sorted((int(path.stem), path) for path in paths))


def sync(paths: Collection[Path]) -> None:
    """Blocks on the disk, so it runs in a thread."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            continue
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


class Unsynced:
    """The files and folders that have changed since their last sync.

    After a failed sync the kernel calls the pages clean, and a second one reports success without them. So
    the files are written again. `doubt` is told of them once a sync works, as pages may have been lost first.
    """

    def __init__(self, doubt: Callable[[set[Path]], None]) -> None:
        self._doubt, self._syncing = doubt, asyncio.Lock()
        self._paths: set[Path] = set()
        self._failed: set[Path] = set()
        self._doubted: set[Path] = set()
        self.has_only_copy = False
        """Whether they have readings that will not be sent to the nodes."""

    def add(self, paths: set[Path], only_copy: bool = False) -> None:
        self._paths |= paths
        self.has_only_copy |= only_copy

    def take(self) -> set[Path]:
        paths, self._paths = self._paths, set()
        return paths

    async def sync(self) -> None:
        """Returns once all are synced, with those that change meanwhile. Raises `OSError`."""
        async with self._syncing:
            self._write_again()
            while paths := self.take():
                try:
                    await asyncio.to_thread(sync, sorted(paths))
                except OSError:
                    self._failed |= paths
                    self._doubted |= paths
                    with suppress(OSError):  # It is tried again before the next sync.
                        self._write_again()
                    raise
                except asyncio.CancelledError:
                    self._paths |= paths
                    raise
            self.has_only_copy, doubted, self._doubted = False, self._doubted, set()
            if doubted:
                self._doubt(doubted)

    def _write_again(self) -> None:
        for path in sorted(self._failed):
            with suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                while data := file.read(REWRITE_BYTES):
                    file.seek(-len(data), os.SEEK_CUR)
                    file.write(data)
            self._failed.remove(path)
            self._paths.add(path)
