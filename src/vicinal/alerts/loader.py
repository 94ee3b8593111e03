"""Reads from a cell's history what its evaluator has not noted yet."""

from collections.abc import Iterator
from itertools import groupby

from vicinal.alerts.history import History
from vicinal.alerts.merge import GAP_SPANS_MAX
from vicinal.alerts.state import State, decode
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary

STEP_WINDOWS = 1440
"""How many a starting evaluator reads at a time. They take about a second."""


class Loader:
    """Reads blocks from the history. Only those that were taken count as read, so a failure loses none."""

    def __init__(self, history: History, reach: int) -> None:
        self._history, self._reach = history, reach
        self._serials: dict[int, int] = {}
        self.unread = range(0)
        self._searched: dict[int, tuple[int, bool]] = {}
        """For each span that was searched: its digest then, and whether it had a checkpoint."""

    def newest(self) -> int | None:
        for span in sorted(self._history.digests(), reverse=True):
            if serials := self._history.serials(span * SPAN, (span + 1) * SPAN):
                return max(serials)
        return None

    def followed_from(self, end: int) -> int:
        """The first window whose revisions `changed` finds. It begins a span."""
        return max(0, end - self._reach) // SPAN * SPAN

    def skip(self, window: int) -> None:
        """Says that the window's first block has come another way."""
        if window >= self._history.first_window:
            self._serials.setdefault(window, 1)

    def changed(self, end: int, since: int = 0) -> Iterator[tuple[Summary, Layout]]:
        """The recent blocks before `end` that are new or revised, leaving out those before `since`."""
        serials = dict(self._history.serials(self.followed_from(end), end))
        wanted = sorted(
            at for at, serial in serials.items() if at >= since and self._serials.get(at) != serial
        )
        for _, run in groupby(enumerate(wanted), lambda each: each[1] - each[0]):
            windows = [window for _, window in run]
            yield from self._history.summaries(windows[0], windows[-1] + 1)
        self._serials = serials

    def first_read(self, end: int) -> Iterator[tuple[Summary, Layout]]:
        """The recent blocks before `end`. Those of a long reach are left to `read_on`."""
        self.unread = range(end - self._reach, end - min(self._reach, STEP_WINDOWS))
        return self.changed(end, since=self.unread.stop)

    def passed_over(self, end: int) -> list[int]:
        """The revised windows that `first_read` takes for read, though they lie beyond the reach."""
        serials = self._history.serials(self.followed_from(end), max(0, end - self._reach))
        return [window for window, serial in serials.items() if serial > 1]

    def read_on(self, briefly: bool) -> Iterator[tuple[Summary, Layout]]:
        """The newest of those that are `unread`, so that no live window waits for a day's history."""
        windows = STEP_WINDOWS // 10 if briefly else STEP_WINDOWS
        while self.unread:
            step, self.unread = self.unread[-windows:], self.unread[:-windows]
            if self._history.serials(step.start, step.stop):
                yield from self._history.summaries(step.start, step.stop)
                return

    def older(self, end: int) -> Iterator[tuple[State, Layout]]:
        """The live states before the recent ones, back to a checkpoint, as far as a reader would look."""
        digests, end = self._history.digests(), end - self._reach
        spans = sorted((span for span in digests if span * SPAN < end), reverse=True)
        for span in spans[: GAP_SPANS_MAX + 1]:
            digest, found = self._searched.get(span, (None, False))
            if digest != digests[span]:
                found = False
                for window in sorted(self._history.serials(span * SPAN, min((span + 1) * SPAN, end)))[::-1]:
                    states = [
                        (decode(each.alerts), its)
                        for each, its in self._history.summaries(window, window + 1)
                    ]
                    yield from ((state, layout) for state, layout in states if state and state.live)
                    if found := bool(states) and all(state and state.is_checkpoint for state, _ in states):
                        break
                self._searched[span] = digests[span], found
            if found:
                return
