"""What the archive has of a cell, and what it still waits for. It is the one kind of object that changes.

It tells SQL which generation of a span is current, and a span that was lost from one that never had a window.
Any replica may write it, and may know less than the last one did, so each merges its view with what it finds.
"""

from collections.abc import Collection, Mapping

import msgspec
from msgspec.structs import replace

from vicinal.archive import documents
from vicinal.core.intervals import Interval, joined
from vicinal.core.timing import HOUR_S, SPAN, Timing
from vicinal.replication.trust import Windows
from vicinal.results.periods import windows_of

FOLDER = "progress"
EDITION, LEVEL = 2, 3
"""Below that level it has edition 1, with only `spans` and `waiting`."""


class Progress(msgspec.Struct, frozen=True, omit_defaults=True):
    spans: list[Interval]
    """The spans that have a generation."""
    waiting: list[Interval]
    """Windows that are not archived yet, or not even published."""
    numbers: list[int] = []
    """Of each of those spans' current generation."""
    deleted_before: int = 0
    """The first window that retention has left."""
    reached: list[Interval] = []
    """Windows that have been free of waiting. Their hours keep their rows while a load adds to them."""

    @property
    def current(self) -> dict[int, int]:
        """By span, the number of its generation, or zero if that is not recorded."""
        spans = [span for interval in self.spans for span in range(*interval)]
        return dict(zip(spans, self.numbers or [0] * len(spans), strict=True))

    def listing(self, current: Mapping[int, int]) -> "Progress":
        spans = sorted(span for span in current if span >= self.deleted_before // SPAN)
        return replace(self, spans=joined((n, n + 1) for n in spans), numbers=[current[n] for n in spans])

    def without(self, spans: Collection[int]) -> "Progress":
        """With those of these spans that it lists waiting again."""
        current = self.current
        windows = _windows_in([span for span in spans if current.pop(span, None) is not None])
        waiting, reached = joined([*self.waiting, *windows.ranges]), Windows.of(self.reached) - windows
        return replace(self, waiting=waiting, reached=list(reached.ranges)).listing(current)

    def adding(self, found: Mapping[int, tuple[int, Interval]]) -> "Progress":
        """With these spans too, each with its generation's number and the windows that no longer wait."""
        waiting = Windows.of(self.waiting) - Windows.of(windows for _, windows in found.values())
        numbers = {span: number for span, (number, _) in found.items()}
        return replace(self, waiting=list(waiting.ranges)).listing(self.current | numbers)

    def merged(self, stored: "Progress", timing: Timing) -> "Progress":
        """This view, but for the spans of which the stored one knows a later generation."""
        own = self.current
        later = {span: number for span, number in stored.current.items() if number > own.get(span, -1)}
        waiting = Windows.of(self.waiting) - (_windows_in(later) - Windows.of(stored.waiting))
        deleted_before = max(self.deleted_before, stored.deleted_before)
        both = Progress([], list(waiting.ranges), deleted_before=deleted_before).listing(own | later)
        times = ((timing.start_s(first * SPAN), timing.start_s(end * SPAN)) for first, end in both.spans)
        hours = (windows_of(timing, (a_s - a_s % HOUR_S, b_s + -b_s % HOUR_S)) for a_s, b_s in times)
        return replace(both, reached=joined([*stored.reached, *(Windows.of(hours) - waiting).ranges]))


class CellProgress(msgspec.Struct, frozen=True, omit_defaults=True):
    site: str
    cell: str
    timing: Timing
    cells: dict[str, Interval]
    """The windows of every cell that the writer knew."""
    progress: Progress
    edition: int = 1
    """A later one only adds fields, which a reader of the same format may pass over."""
    home: int = 0
    """The last of `homes_of` that a replica found to lack nothing. A copy keeps its source's."""

    def home_or(self, old_home: int) -> int:
        """An earlier release wrote none."""
        return self.home or (old_home if self.edition < EDITION else 0)


def name_of(cell: str) -> str:
    return f"{FOLDER}/{cell}.json"


def encode(document: CellProgress, level: int) -> bytes:
    if level >= LEVEL:
        return documents.encode(replace(document, edition=EDITION))
    reached = document.progress
    return documents.encode(replace(document, progress=Progress(reached.spans, reached.waiting)))


def _windows_in(spans: Collection[int]) -> Windows:
    return Windows.of((span * SPAN, (span + 1) * SPAN) for span in spans)
