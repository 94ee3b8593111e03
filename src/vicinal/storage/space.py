"""Stops short of filling the disk, since SQLite needs a little room even to open a file for reading."""

import random
import shutil
from contextlib import suppress
from pathlib import Path

from vicinal.core.errors import Unavailable
from vicinal.site.files import write_atomic

RESERVE_BYTES, RESERVE_SHARE = 64 << 20, 0.02
WARNING_BYTES, WARNING_SHARE = 4 << 30, 0.05
"""Each limit is the smaller of its size and its share of the disk."""
BALLAST_BYTES = 1 << 20


def is_full(folder: Path) -> bool:
    return _free_under(folder, RESERVE_BYTES, RESERVE_SHARE) is not None


def require(folder: Path) -> None:
    if is_full(folder):
        raise Unavailable(f"the disk of {folder} is full; free some space, or set retention_days")


def tend_ballast(path: Path) -> None:
    """Keeps a little room in a file, and gives it up at a start if another program has taken all the rest."""
    with suppress(OSError):
        if free_bytes(path.parent) < BALLAST_BYTES:
            path.unlink()
        elif not path.exists() and free_bytes(path.parent) > 8 * BALLAST_BYTES:
            write_atomic(path, random.Random(0).randbytes(BALLAST_BYTES))  # Zeros may take no room.


def warning(folder: Path) -> str | None:
    free = _free_under(folder, WARNING_BYTES, WARNING_SHARE)
    return None if free is None else f"the disk of {folder} has only {free >> 20:,} MiB free"


def free_bytes(folder: Path) -> int:
    """Zero if that is not known."""
    try:
        return shutil.disk_usage(folder).free
    except OSError:
        return 0


def _free_under(folder: Path, limit_bytes: int, limit_share: float) -> int | None:
    try:
        usage = shutil.disk_usage(folder)
    except OSError:
        return None  # The next write finds out what is wrong, and says it better.
    return usage.free if usage.free < min(limit_bytes, usage.total * limit_share) else None
