"""Checks the answers for points. They have no versions, so only a window's first view must stay as it is.

Each release gives a point its own bounds, so between two releases only the means must agree.
"""

from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from typing import Literal

import msgspec

from vicinal.core.timing import Timing
from vicinal.testing.chaos.checkers.parts import Held
from vicinal.testing.chaos.checkers.verdict import Findings, Promise
from vicinal.testing.readers.log import Ask, Read

Starts = Sequence[tuple[str, float, int]]


class _Row(msgspec.Struct):
    window_start: datetime
    kind: str
    status: Literal["partial", "unknown"]
    mean: float | None
    lo: float | None
    hi: float | None

    def is_sound(self) -> bool:
        if self.lo is None or self.mean is None or self.hi is None:
            return self.status == "unknown" and self.lo is self.mean is self.hi
        return self.status == "partial" and self.lo <= self.mean <= self.hi


class _Answer(msgspec.Struct):
    results: list[_Row]


def _old_level(read: Read, starts: Starts) -> int:
    """That of the release which answered, or zero if it was this one."""
    own = [(at_s, level) for node, at_s, level in starts if node == read.node and at_s <= read.done_s]
    return max(own, default=(0.0, 0))[1]


def is_unknown_route(read: Read, starts: Starts) -> bool:
    """Releases below level 3 have no points, or no first view of them."""
    return read.ask is Ask.POINT and read.status in (400, 404) and 0 < _old_level(read, starts) < 3


def _means(rows: list[_Row]) -> list[tuple[datetime, str, float | None]]:
    return [(row.window_start, row.kind, row.mean) for row in rows]


def check_points(
    reads: Sequence[Read],
    body: Callable[[Read], bytes],
    starts: Starts,
    parts: Mapping[str, int],
    timing: Timing,
    early_s: float,
    findings: Findings,
) -> Held:
    """Returns the window of each answer. None may come over `early_s` before its close."""
    held, firsts = dict[int, dict[int, set[int]]](), dict[tuple[str, bool], tuple[Read, list[_Row]]]()
    for place, read in enumerate(reads):
        if read.ask is not Ask.POINT or read.status != 200:
            continue
        findings.evidence["points"] += 1
        try:
            rows = msgspec.json.decode(body(read), type=_Answer).results
        except msgspec.DecodeError as error:
            findings.broke(Promise.WELL_FORMED, f"{read}: {error}")
            continue
        windows = {timing.window_at(row.window_start.timestamp()) for row in rows}
        held[place] = {parts[read.district]: windows}
        if len(windows) != 1 or not all(row.is_sound() for row in rows):
            findings.broke(Promise.WELL_FORMED, f"{read} gave {rows}")
        elif timing.close_s(max(windows)) > read.done_s + early_s:
            findings.broke(Promise.CLOSED, f"{read} gave {rows}")
        elif any(read.windows):
            is_old = bool(_old_level(read, starts))
            first = firsts.setdefault((read.path, is_old), (read, rows))
            other = firsts.get((read.path, not is_old), first)
            if (
                differing := first
                if first[1] != rows
                else other
                if _means(other[1]) != _means(rows)
                else None
            ):
                findings.broke(Promise.FIRST, f"{read} gave {rows}, but {differing[0]} gave {differing[1]}")
    return held
