"""Follows the late data of ended cells on other nodes, since only their heir can announce its corrections.

The worker holds a few changed spans at a time, with those around them. A span's digest is saved once the
worker owes nothing for it, so a restart loses no correction.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.node.messages import worker as jobs
from vicinal.replication.store import SPAN
from vicinal.site.files import write_atomic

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
        file: Path,
        spans: Callable[[str], Awaitable[Digests]],
        do: Callable[[jobs.Keep], Awaitable[jobs.Owed]],
        recall: Recall,
    ) -> None:
        """`recent` are the windows that the heir reads before its first."""
        self._cells, self._recent, self._file = cells, recent, file
        self._spans, self._do, self._recall = spans, do, recall
        self._reviewed: dict[str, Digests] = {}
        with suppress(OSError, msgspec.DecodeError):
            self._reviewed = msgspec.json.decode(file.read_bytes(), type=dict[str, Digests])
        self._saved = msgspec.json.encode(self._reviewed)
        self._handed: dict[int, dict[str, tuple[int, int]]] = {}
        """The spans that are under review, with each cell's digest."""
        self._whole: set[int] = set()
        """The spans of which the worker has every window."""
        self._searched_from = (recent.stop - 1) // SPAN + 1
        """From this span on, it has every window in which a record was issued."""

    async def poll(self, begun: bool) -> None:
        """Hands over spans that have changed. Until the heir has `begun`, it only learns how they stand."""
        present: dict[int, dict[str, tuple[int, int]]] = {}
        answers = await asyncio.gather(*map(self._spans, self._cells))
        for cell, spans in zip(self._cells, answers, strict=True):
            if spans and cell not in self._reviewed:
                older = self._recent.start // SPAN
                self._reviewed[cell] = {span: each for span, each in spans.items() if span < older}
            for span, digest in spans.items():
                present.setdefault(span, {})[cell] = digest
        owed = await self._keep(self._around(self._handed)) if begun else set()
        for span in self._handed.keys() - owed:
            for name, digest in self._handed.pop(span).items():
                self._reviewed[name][span] = digest
        await self._save()
        due = [span for span in sorted(present, reverse=True) if self._is_due(span, present[span], owed)]
        room = SPANS_MAX - len(self._handed)
        chosen = {*self._handed.keys() & due, *[span for span in due if span not in self._handed][:room]}
        if begun and chosen:
            await self._hold(self._around(chosen | self._handed.keys()))
            for span in sorted(chosen):
                if self._around([span]) <= self._whole and await self._recall_span(span, revised=True):
                    self._handed[span] = present[span]

    def _is_due(self, span: int, digests: dict[str, tuple[int, int]], owed: set[int]) -> bool:
        """The worker may also owe what the ended cell left unreviewed."""
        if span in self._handed:
            return not digests.items() <= self._handed[span].items()
        return span in owed or any(self._reviewed[name].get(span) != each for name, each in digests.items())

    def _around(self, spans: Iterable[int]) -> set[int]:
        """A review needs the windows that its averages and holds span. The recent ones are always kept."""
        reach, last = -(-2 * len(self._recent) // SPAN), (self._recent.stop - 1) // SPAN
        near = (range(span - reach, min(span + reach, last) + 1) for span in (*spans, last))
        return set(itertools.chain(*near))

    async def _keep(self, spans: set[int]) -> set[int]:
        """Has the worker drop the others. Returns the spans for which it owes a review or a correction."""
        self._whole &= spans
        runs = (await self._do(jobs.Keep(sorted(spans)))).runs
        return {
            span
            for first, last in runs
            if first < self._recent.stop
            for span in range(first // SPAN, last // SPAN + 1)
        }

    async def _hold(self, spans: set[int]) -> None:
        """Gives the worker these spans whole, and every record between them, as far back as it can."""
        await self._keep(spans)
        for span in sorted({*spans - self._whole, *range(min(spans), self._searched_from)}, reverse=True):
            if not await self._recall_span(span, revised=False):
                return
            self._whole |= spans & {span}
            self._searched_from = min(self._searched_from, span)

    async def _recall_span(self, span: int, revised: bool) -> bool:
        windows = range(span * SPAN, (span + 1) * SPAN)
        return all([await self._recall(cell, windows, revised) for cell in self._cells])

    async def _save(self) -> None:
        if (data := msgspec.json.encode(self._reviewed)) != self._saved:
            with suppress(OSError):
                await asyncio.to_thread(write_atomic, self._file, data)
                self._saved = data
