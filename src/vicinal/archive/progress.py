"""What the archive has of a cell, and what it still waits for. It is the one kind of object that changes.

Nodes never read it. It tells SQL a span that was lost from one that never had a window.
"""

import msgspec

from vicinal.core.intervals import Interval
from vicinal.core.timing import Timing

FOLDER = "progress"


class Progress(msgspec.Struct, frozen=True):
    spans: list[Interval]
    """The spans that have a generation."""
    waiting: list[Interval]
    """Windows that are not archived yet, or not even published."""


class CellProgress(msgspec.Struct, frozen=True):
    site: str
    cell: str
    timing: Timing
    cells: dict[str, Interval]
    """The windows of every cell that the writer knew."""
    progress: Progress


def name_of(cell: str) -> str:
    return f"{FOLDER}/{cell}.json"
