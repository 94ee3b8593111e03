"""Follows the late data of ended cells on other nodes, since only their heir can announce its corrections."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

from vicinal.core.errors import Unavailable
from vicinal.replication.messages import AskSpans
from vicinal.replication.store import SPAN
from vicinal.site.plan import Cell

FOLLOWED_WINDOWS = 8640
"""How many before the heir's first are followed. Its worker may have to keep them all in memory."""

Recall = Callable[[Cell, range, bool], Awaitable[bool]]
"""Hands a cell's windows to the worker, as revised or only as their context. False if some are owed."""


class Forebears:
    def __init__(
        self,
        cells: list[Cell],
        recent: range,
        ask: Callable[[str, str, AskSpans], Awaitable[Any]],
        recall: Recall,
    ) -> None:
        """`recent` are the windows that the heir reads before its first. They are reviewed at every start."""
        self._cells, self._recent, self._ask, self._recall = cells, recent, ask, recall
        self._digests: dict[str, dict[int, tuple[int, int]]] = {}
        self._held_from = recent.stop

    async def poll(self) -> None:
        """Hands over the spans that have changed since the last poll."""
        oldest = self._recent.stop - max(FOLLOWED_WINDOWS, len(self._recent))
        answers = await asyncio.gather(*map(self._spans, self._cells))
        for cell, spans in zip(self._cells, answers, strict=True):
            if not spans:
                continue
            older = {span: each for span, each in spans.items() if (span + 1) * SPAN <= self._recent.start}
            known = self._digests.setdefault(cell.id, older)
            for span in sorted(span for span in spans if spans[span] != known.get(span)):
                windows = range(max(span * SPAN, oldest), (span + 1) * SPAN)
                if windows and not (
                    await self._hold(windows.start) and await self._recall(cell, windows, True)
                ):
                    break
                known[span] = spans[span]

    async def _hold(self, first: int) -> bool:
        """A review needs the windows that its averages span, and every record that was issued since."""
        windows = range(first - len(self._recent), self._held_from)
        if windows and not all([await self._recall(cell, windows, False) for cell in self._cells]):
            return False
        self._held_from = min(self._held_from, windows.start)
        return True

    async def _spans(self, cell: Cell) -> dict[int, tuple[int, int]]:
        for node in cell.replicas:
            with suppress(Unavailable):
                return dict((await self._ask(node, cell.id, AskSpans(0, 0))).spans)
        return {}
