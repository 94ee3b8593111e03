"""Asks one source, and the next as soon as that one fails or is slow."""

import asyncio
import statistics
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from vicinal.core.errors import Unavailable

LAST_PATIENCE = 6
"""Once one source has refused and all are asked, the rest get this many times the patience."""
ANSWERS_KEPT = 15
MEMORY_S = 3.0
SLOW_RATIO = 2
USUAL_S_MAX = 0.5

Source = TypeVar("Source")
Result = TypeVar("Result")


class Pace:
    """How long answers have lately taken. When every source is slow, asking more of them only adds load.

    Each answer is timed from when its own source was asked, so a source that is stuck does not count.
    """

    def __init__(self) -> None:
        self._answers: deque[tuple[float, float]] = deque(maxlen=ANSWERS_KEPT)

    def note(self, asked_s: float, answered_s: float) -> None:
        self._answers.append((answered_s, answered_s - asked_s))

    def slow_s(self, now_s: float) -> float:
        """An answer that takes longer than this is slower than the load explains."""
        recent = [took_s for at_s, took_s in self._answers if at_s > now_s - MEMORY_S]
        usual_s = statistics.median_low(recent + [0.0] * (ANSWERS_KEPT - len(recent)))
        return SLOW_RATIO * min(usual_s, USUAL_S_MAX)


async def hedge(
    sources: Sequence[Source], ask: Callable[[Source], Awaitable[Result]], patience_s: float
) -> tuple[Source, Result]:
    """The first answer, and who gave it. If all are `Unavailable`, raises the first such error."""
    untried = list(sources)
    running: dict[asyncio.Future[Result], Source] = {}
    refusals: list[Unavailable] = []
    try:
        while untried or running:
            if untried:
                source = untried.pop(0)
                running[asyncio.ensure_future(ask(source))] = source
            timeout_s = patience_s if untried else LAST_PATIENCE * patience_s if refusals else None
            done, _ = await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if not done and timeout_s != patience_s:
                break
            for future in done:
                source = running.pop(future)
                try:
                    return source, future.result()
                except Unavailable as refusal:
                    refusals.append(refusal)
        raise refusals[0]
    finally:
        for future in running:
            if not future.cancel():
                future.exception()
