"""Keeps, for the operator, readings that may be right and cannot be counted.

The rest of their window has left the disk, or an unproved clock gave their stamp to another too.
"""

import csv
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

NAME = "uncounted.csv"
BYTES_MAX = 16 << 20


def keep_uncounted(
    data_dir: Path, unsynced: Callable[[set[Path]], None], name: str, time_s: float, value: float
) -> None:
    """`name` is `ID/KIND`. The reading has been refused, so a full file or disk only costs this copy."""
    path = data_dir / NAME
    with suppress(OSError), path.open("a", encoding="utf-8", newline="") as file:
        if not (size := file.tell()):
            csv.writer(file).writerow(["time", "sensor_id", "kind", "value"])
            unsynced({data_dir})
        if size < BYTES_MAX:
            csv.writer(file).writerow([f"{time_s:.3f}", *name.rsplit("/", 1), f"{value:.7g}"])
            unsynced({path})
