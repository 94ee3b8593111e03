"""Says which windows' reports the damaged parts of a spool file may have held. Decisions only.

A report that the nodes have cannot be made again from a late reading alone, so such a window takes no more.
"""

import re
from collections.abc import Iterator, Sequence

from vicinal.gateway.spool.records import SEGMENT_WINDOWS, OutcomeRecord, Record, ReportRecord, excess_bytes

MARK_BYTES_MAX = 40
"""Every report's record is longer."""
_NUMBER = re.compile(rb"(?=\xce(....))", re.DOTALL)
"""A window's number in MessagePack. A record has it twice, so one flipped bit leaves one whole."""
Part = tuple[int, int, Record | None]


def lost_windows(data: bytes, parts: Sequence[Part], number: int) -> set[int]:
    """Those whose last report in the file of that number is damaged, and may have been delivered."""
    if all(each for _, _, each in parts):
        return set()
    windows = range(number * SEGMENT_WINDOWS, (number + 1) * SEGMENT_WINDOWS)
    reports = {at: each.window for at, _, each in parts if isinstance(each, ReportRecord)}
    last_at, lost = {window: at for at, window in reports.items()}, set[int]()
    for start, end in _maybe_delivered(data, parts):
        named = {w for each in _NUMBER.findall(data[start:end]) if (w := int.from_bytes(each)) in windows}
        if not named or bytes(MARK_BYTES_MAX) in data[start:end]:  # Whole records may have been wiped.
            first = max((window for at, window in reports.items() if at < start), default=windows.start)
            last = next((window for at, window in reports.items() if at > start), first)
            named.update(range(min(first, last), max(first + 1, last) + 1))
        lost.update(window for window in named if last_at.get(window, -1) < start)
    return lost


def _maybe_delivered(data: bytes, parts: Sequence[Part]) -> Iterator[tuple[int, int]]:
    """The damaged parts that a later mark names, or may have named. The log has a torn write's readings."""
    named = [each.offset for _, _, each in parts if isinstance(each, OutcomeRecord)]
    damaged = [(at, at + size) for at, size, each in parts if each is None]
    for start, end in damaged:
        excess = excess_bytes(data[start:end])
        may_be_marked = excess > 0 or (excess == 0 and start < damaged[-1][0])
        if end - start > MARK_BYTES_MAX and (may_be_marked or any(start <= at < end for at in named)):
            yield start, end
