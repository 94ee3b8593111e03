"""Lets a pipe stand for a file that a command reads more than once."""

import atexit
import shutil
import tempfile
from pathlib import Path

from vicinal.core.errors import InputError


def saved(path: Path) -> Path:
    """Gives a pipe's bytes a file, which lasts until the command ends. Any other path stays as it is.

    Readers go by a file's suffix, so a pipe that has none is read as CSV.
    """
    if path.is_char_device():
        raise InputError(f"{path} is a terminal or a device; give a file, or a pipe")
    if not path.is_fifo():
        return path
    folder = tempfile.TemporaryDirectory(prefix="vicinal-")
    atexit.register(folder.cleanup)
    copy = Path(folder.name) / (path.name if path.suffix else "piped.csv")
    with path.open("rb") as source, copy.open("wb") as target:
        shutil.copyfileobj(source, target)
    return copy
