"""Follows the late data of ended cells on other nodes, since only their heir can announce its corrections.

The worker holds a few changed spans at a time, with those around them. It counts a span as reviewed once it
owes nothing for it. Any other is handed over, so no restart or move loses a correction.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable

from vicinal.node.messages import worker as jobs
from vicinal.replication.store import SPAN

SPANS_MAX = 24
"""How many are under review at a time."""

Digests = dict[int, tuple[int, int]]
"""By span."""
Recall = Callable[[str, range, bool], Awaitable[bool]]
"""Hands a cell's windows to the worker, as revised or only as their context. False if some are owed."""


class PredecessorRevisions:
    def __init__(
        self,
        cells: list[str],
        recent: range,
        spans: Callable[[str], Awaitable[Digests]],
        do: Callable[[jobs.Keep], Awaitable[jobs.Owed]],
        recall: Recall,
    ) -> None:
        """`recent` are the windows that the heir reads before its first."""
        self.cells, self._recent = cells, recent
        self._spans, self._do, self._recall = spans, do, recall
        self._reviewer = 0
        """As in `jobs.Owed`."""
        self._handed: dict[int, set[jobs.Edition]] = {}
        """The spans that are under review, with each cell's digest."""
        self._awaited: set[int] = set()
        """The spans in which the worker's search of gaps has stopped. They give way to reviews."""
        self._whole: set[int] = set()
        """The spans of which the worker has every window."""
        self._searched_from = (recent.stop - 1) // SPAN + 1
        """From this span on, it has every window in which a record was issued."""

    async def poll(self, begun: bool) -> None:
        """Hands over spans that are not known to have been reviewed, once the heir has `begun`."""
        answers = zip(self.cells, await asyncio.gather(*map(self._spans, self.cells)), strict=True)
        present = [((cell, span), digest) for cell, spans in answers for span, (_, digest) in spans.items()]
        if not begun:
            return
        owed = self._owed(answer := await self._keep(self._around(self._handed)))
        done = [each for span in self._handed.keys() - owed for each in self._handed.pop(span)]
        unknown = set((await self._keep(self._around(self._handed), present, done)).due)
        # The worker may also owe what the ended cell left unreviewed.
        due = {each[0][1] for each in unknown.difference(*self._handed.values())}
        due |= owed.intersection(span for (_, span), _ in present) - self._handed.keys()
        fresh = sorted(due - self._handed.keys(), reverse=True)[: SPANS_MAX - len(self._handed)]
        awaited = {window // SPAN for window in answer.awaited} & {span for (_, span), _ in present}
        self._awaited = set() if fresh or self._handed else set(sorted(awaited)[-SPANS_MAX:])
        if chosen := {*self._handed.keys() & due, *fresh}:
            await self._hold(self._around(chosen | self._handed.keys()))
            for span in sorted(chosen):
                if self._around([span]) <= self._whole and await self._recall_span(span, revised=True):
                    self._handed[span] = {each for each in present if each[0][1] == span}
        elif self._awaited - self._whole:
            await self._hold(self._around(self._handed))
        if owed:  # A still earlier cell on this disk may have been corrected in these.
            await self._search(range(min(self._around(owed)), self._searched_from))

    def _around(self, spans: Iterable[int]) -> set[int]:
        """A review needs the windows that its averages and holds span. The recent ones are always kept."""
        reach, last = -(-2 * len(self._recent) // SPAN), (self._recent.stop - 1) // SPAN
        near = (range(span - reach, min(span + reach, last) + 1) for span in (*spans, last))
        return set(itertools.chain(self._awaited, *near))

    async def _keep(
        self, spans: set[int], present: Iterable[jobs.Edition] = (), done: Iterable[jobs.Edition] = ()
    ) -> jobs.Owed:
        """Has the worker drop the other spans."""
        self._whole &= spans
        answer = await self._do(jobs.Keep(sorted(spans), tuple(self.cells), tuple(present), tuple(done)))
        if answer.reviewer != self._reviewer:
            self._reviewer, self._handed = answer.reviewer, {}
        return answer

    def _owed(self, answer: jobs.Owed) -> set[int]:
        """The spans for which the worker owes a review or a correction."""
        runs = (run for run in answer.runs if run[0] < self._recent.stop)
        return {span for first, last in runs for span in range(first // SPAN, last // SPAN + 1)}

    async def _hold(self, spans: set[int]) -> None:
        """Gives the worker these spans whole, and every record between them, as far back as it can."""
        await self._keep(spans)
        await self._search({*spans - self._whole, *range(min(spans), self._searched_from)}, kept=spans)

    async def _search(self, spans: Iterable[int], kept: Iterable[int] = ()) -> None:
        """Gives the worker these spans, of which it drops all but the records unless they are `kept`."""
        for span in sorted(spans, reverse=True):
            if not await self._recall_span(span, revised=False):
                return
            self._whole |= {span}.intersection(kept)
            self._searched_from = min(self._searched_from, span)

    async def _recall_span(self, span: int, revised: bool) -> bool:
        windows = range(span * SPAN, (span + 1) * SPAN)
        return all([await self._recall(cell, windows, revised) for cell in self.cells])
