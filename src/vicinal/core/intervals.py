"""The union of intervals, be they of windows, spans or seconds."""

from collections.abc import Iterable
from typing import TypeVar

Number = TypeVar("Number", int, float)
Interval = tuple[int, int]
"""[first, end)"""


def union(intervals: Iterable[tuple[Number, Number]]) -> list[tuple[Number, Number]]:
    """The intervals in order, with those that overlap or touch merged."""
    merged: list[tuple[Number, Number]] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def joined(intervals: Iterable[Interval]) -> list[Interval]:
    """The `union` of half-open intervals, without the empty ones."""
    return union(each for each in intervals if each[0] < each[1])
