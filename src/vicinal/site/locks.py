"""Keeps a second process out of a folder. The system frees the lock however its holder ends."""

import fcntl
import time
from pathlib import Path
from typing import BinaryIO

from vicinal.core.errors import InputError

PATIENCE_S = 2.0
"""A process that was just killed may take a moment to go."""
TURN_S = 120.0
"""How long an operator's command waits for the edit that the clerk or another command is making."""


def lock_folder(folder: Path, patience_s: float = PATIENCE_S) -> BinaryIO:
    """Locks the folder until the result is closed. Raises `InputError` if another process holds it."""
    lock = (folder / "lock").open("ab")
    deadline_s = time.monotonic() + patience_s
    while True:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.monotonic() > deadline_s:
                lock.close()
                raise InputError(f"{folder} is in use by another process; stop that one first") from None
            time.sleep(0.05)
        else:
            return lock
