"""Follows files that are replaced while a process runs, so that a renewed certificate needs no restart."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Generic, TypeVar

from vicinal.site.files import version_of

T = TypeVar("T")


class Renewed(Generic[T]):
    """What `load` makes of the files as they are. While they are unusable, the last value stays."""

    def __init__(self, paths: Sequence[Path], load: Callable[[], T]) -> None:
        self._paths, self._load = paths, load
        self._versions: list[tuple[int, int, int]] | None = None
        self._value: T | None = None
        self.error: OSError | ValueError | None = None
        """Why the files were unusable at the last call of `current`."""

    def current(self) -> T | None:
        """None until the files have been usable once."""
        try:
            if (versions := list(map(version_of, self._paths))) != self._versions:
                self._versions, self._value = versions, self._load()
            self.error = None
        except (OSError, ValueError) as error:
            self.error = error
        return self._value
