"""What the archive has of a cell, and what it still waits for. It is the one kind of object that changes.

Nodes never read it. It tells SQL a span that was lost from one that never had a window.
"""

from collections.abc import Iterable

import msgspec

from vicinal.core.timing import Timing

FOLDER = "progress"

Interval = tuple[int, int]
"""[first, end)"""


class Progress(msgspec.Struct, frozen=True):
    spans: list[Interval]
    """Those that have a generation."""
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


def joined(intervals: Iterable[Interval]) -> list[Interval]:
    """The same numbers, in as few intervals as can hold them."""
    found: list[Interval] = []
    for first, end in sorted(each for each in intervals if each[0] < each[1]):
        if found and first <= found[-1][1]:
            found[-1] = found[-1][0], max(end, found[-1][1])
        else:
            found.append((first, end))
    return found
