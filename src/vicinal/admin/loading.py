"""Sends blocks of the past to their cells' replicas."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import cast

from vicinal.admin.client import AdminClient
from vicinal.aio import monotonic_s
from vicinal.archive.archive import cells_of
from vicinal.core.errors import Unavailable
from vicinal.core.intervals import Interval, joined
from vicinal.core.timing import Timing, time_text
from vicinal.node.messages.loading import Load, Loaded, Outcome
from vicinal.replication.store import Value
from vicinal.replication.trust import Windows

BATCH_BYTES, BATCH_BLOCKS = 1 << 20, 64
ANSWER_S, PATIENCE_S, RETRY_S = 30.0, 120.0, 0.5
_SENTENCES = {
    Outcome.LOADED: "Loaded {}.",
    Outcome.PUBLISHED: "Left out {}, which have results already.",
    Outcome.DELETED: "Left out {}, since that period is deleted.",
    Outcome.TOO_NEW: "Left out {}, which the site has not reached yet.",
}
_UNREVISED = "Left out the late readings of {}, since that period is deleted."


class Sender:
    def __init__(self, client: AdminClient) -> None:
        self._client = client
        self._turns = defaultdict[str, int](int)

    async def are_published(self, windows: range) -> bool:
        """Whether every cell has all its part of them."""
        for cell, (first, end) in cells_of(self._client.site).items():
            own = range(max(first, windows.start), min(end, windows.stop))
            if own and (await self._ask(Load(cell, [], (own.start, own.stop)))).published < len(own):
                return False
        return True

    async def pauses_beside(self, windows: range, longest: int) -> list[range]:
        """The unpublished windows that part these from published ones, on each side that has only so many."""

        async def is_empty(first: int, end: int) -> bool:
            for cell, (low, high) in cells_of(self._client.site).items():
                if first < high and low < end and (await self._ask(Load(cell, [], (first, end)))).published:
                    return False
            return True

        async def pause(beside: Callable[[int], Interval]) -> range:
            empty, not_empty = 0, longest + 1
            if await is_empty(*beside(not_empty)):
                return range(0)
            while (middle := (empty + not_empty) // 2) > empty:
                empty, not_empty = (middle, not_empty) if await is_empty(*beside(middle)) else (empty, middle)
            return range(*beside(empty))

        return [
            await pause(lambda count: (windows.start - count, windows.start)),
            await pause(lambda count: (windows.stop, windows.stop + count)),
        ]

    async def send(self, blocks: Iterable[tuple[str, Value]], note: Callable[[Value, Outcome], None]) -> None:
        """Sends the blocks in batches, and builds the next batch while one is committed."""

        async def deliver(cell: str, values: list[Value]) -> None:
            for value, outcome in zip(values, (await self._ask(Load(cell, values))).outcomes, strict=True):
                note(value, outcome)

        remaining = iter(blocks)
        batch = await asyncio.to_thread(_next_batch, remaining)
        while batch:
            delivering = asyncio.gather(*map(deliver, batch, batch.values()))
            batch, _ = await asyncio.gather(asyncio.to_thread(_next_batch, remaining), delivering)

    async def _ask(self, request: Load) -> Loaded:
        """The last replica goes first, since the first publishes."""
        until_s, replicas = monotonic_s() + PATIENCE_S, self._client.site.cell(request.cell).replicas
        while True:
            try:
                node = replicas[~self._turns[request.cell] % len(replicas)]
                return cast(Loaded, await self._client.call(node, request, ANSWER_S))
            except Unavailable as refusal:
                if monotonic_s() > until_s:
                    raise Unavailable(
                        f"cell {request.cell} takes no history now: {refusal}; see `vicinal status`, "
                        "and run this again to load the rest"
                    ) from None
                self._turns[request.cell] += 1
                await asyncio.sleep(RETRY_S)


def _next_batch(blocks: Iterator[tuple[str, Value]]) -> dict[str, list[Value]]:
    batch, size = defaultdict(list), 0
    for count, (cell, value) in enumerate(blocks, 1):
        batch[cell].append(value)
        size += len(value.summary) + len(value.detail)
        if size >= BATCH_BYTES or count == BATCH_BLOCKS:
            break
    return batch


class Ledger:
    """What became of a recording's windows. One whose cells fared differently counts under each outcome."""

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self._windows: dict[Outcome, list[Interval]] = {outcome: [] for outcome in Outcome}
        self._unrevised: list[Interval] = []

    def note_unrevised(self, window: int) -> None:
        self._unrevised = joined([*self._unrevised, (window, window + 1)])

    def note(self, outcome: Outcome, windows: range) -> None:
        self._windows[outcome] = joined([*self._windows[outcome], (windows.start, windows.stop)])

    def lines(self) -> Iterator[str]:
        if not self._windows[Outcome.LOADED]:
            yield "Loaded no window."
        told = [(_SENTENCES[outcome], runs) for outcome, runs in self._windows.items()]
        unrevised = Windows.of(self._unrevised) - Windows.of(self._windows[Outcome.DELETED])
        for sentence, runs in (*told, (_UNREVISED, list(unrevised.ranges))):
            if runs:
                start, end = (time_text(self._timing.start_s(each)) for each in (runs[0][0], runs[-1][1]))
                count = sum(stop - first for first, stop in runs)
                yield sentence.format(f"{count:,} windows between {start} and {end}")
