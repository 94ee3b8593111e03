"""What the archive has of a cell, and what it still waits for. It is the one kind of object that changes.

It tells SQL which generation of a span is current, and a span that was lost from one that never had a window.

Any replica may write it, and may know less than the last one did. So a writer takes from the stored one only
facts that grow: each span's generation, of which the higher wins, and how far retention has deleted. A window
that the cell has or will fill in waits until the manifest of such a generation lists it.
"""

from collections.abc import Callable, Collection, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from vicinal.archive import documents
from vicinal.archive.manifest import Manifest, number_of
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

    def adding(self, manifests: Iterable[Manifest]) -> "Progress":
        """With these generations as the current ones. Their windows no longer wait."""
        numbers, archived = {}, []
        for each in manifests:
            numbers[each.span] = number_of(each.generation)
            archived += joined((window, window + 1) for window in each.serials)
        waiting = Windows.of(self.waiting) - Windows.of(archived)
        return replace(self, waiting=list(waiting.ranges)).listing(self.current | numbers)

    def unfinished(self) -> list[int]:
        """The spans that have a generation, and a window that waits."""
        listed = Windows.of((first * SPAN, end * SPAN) for first, end in self.spans)
        both = (listed & Windows.of(self.waiting)).ranges
        return sorted({span for first, end in both for span in range(first // SPAN, (end - 1) // SPAN + 1)})

    def merged(
        self, stored: "Progress", timing: Timing, manifests: Callable[[dict[int, int]], Iterable[Manifest]]
    ) -> "Progress":
        """What a replica's view comes to, beside the stored progress.

        `manifests` gives, for each span and number, that of a generation which is no earlier, if any.
        """
        own = self.current
        current = own | {span: max(number, own.get(span, 0)) for span, number in stored.current.items()}
        both = replace(self, deleted_before=max(self.deleted_before, stored.deleted_before)).listing(current)
        both = both.adding(manifests({span: current[span] for span in both.unfinished()}))
        waiting = Windows.of(both.waiting)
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
