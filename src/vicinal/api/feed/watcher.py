"""Watches a cell's confirmed serials on behalf of all this node's subscribers."""

import asyncio
import logging
import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Protocol

from cachetools import LRUCache

from vicinal.api.feed.cursor import EMPTY, Snapshot, State, merged, state_of, states_at
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.coordinator import WINDOW_GATHER_S, Coordinator
from vicinal.core.errors import Unavailable
from vicinal.replication.store import FOREVER, SPAN, Claim

SPANS_KEPT = 48
REST_S = 0.02

log = logging.getLogger(__name__)


class Listener(Protocol):
    def note_changes(self, cell: str, windows: list[int]) -> None: ...

    def note_failure(self, error: Exception) -> None: ...


class Watcher:
    """Every change to `spans` is told to the listeners in the same step, so a snapshot never runs ahead."""

    def __init__(self, reads: Coordinator, cell: str, reach_spans: int, floor: int) -> None:
        self.cell = cell
        self.floor = floor
        """Zero, unless the windows before it cannot be confirmed. It then sees none of them."""
        self.reach_spans = reach_spans
        """How far back late data can revise."""
        self.spans: dict[int, State] = {}
        self.floor_span = 0
        """Older spans are not watched."""
        self.edge = 0
        """One past the newest window."""
        self.listeners: set[Listener] = set()
        self._reads = reads
        self._begun = False
        self._top: dict[int, int] = {}
        self._serials: LRUCache[int, dict[int, int]] = LRUCache(SPANS_KEPT)
        self._snapshot: Snapshot | None = None
        self._lock = asyncio.Lock()
        self._rounds: Coalescer[None, None] = Coalescer(self._refresh, WINDOW_GATHER_S)
        self._task = asyncio.create_task(self._watch())

    async def refresh(self) -> None:
        """Afterwards the watcher is at least as new as anything that any reader had before."""
        await self._rounds.join(None)

    async def serials(self, first: int, end: int) -> dict[int, int]:
        first = max(first, self.floor)
        return await self._reads.serials(self.cell, first, end) if first < end else {}

    def unseen(self, serials: Mapping[int, int], filled: bool) -> list[int]:
        """The windows that may differ, in a range that does.

        If none was filled in, those are the revised ones, and any whose revision a rebuild may have lost.
        """
        rebuilt = self._reads.rebuilt_before(self.cell)
        return [window for window, serial in serials.items() if filled or serial > 1 or window < rebuilt]

    def snapshot(self) -> Snapshot:
        if self._snapshot is None:
            states = states_at(self.edge, self.reach_spans, self._top, self.spans)
            self._snapshot = Snapshot(self.edge, states, self.edge)
        return self._snapshot

    def close(self) -> None:
        self._task.cancel()
        self._rounds.close()

    async def _watch(self) -> None:
        committed = True
        while True:
            changed = self._reads.changed(self.cell)
            try:
                if self.floor and await self._reads.floor(self.cell) != self.floor:
                    raise Unavailable("other windows can now be confirmed; resume with your cursor")
                if committed or not await self._unchanged():
                    await self.refresh()
            except Exception as error:
                if not isinstance(error, Unavailable):
                    log.exception("cannot follow cell %s", self.cell)
                for listener in self.listeners:
                    listener.note_failure(Unavailable(str(error)))
            if committed:
                await asyncio.sleep(REST_S)
            committed = await changed

    async def _unchanged(self) -> bool:
        first, digest = max(self.floor_span * SPAN, self.floor), merged(self.spans.values())[1]
        return self._begun and await self._reads.quorum.confirm(Claim(self.cell, first, FOREVER, digest))

    async def _refresh(self, _: list[None]) -> list[None]:
        async with self._lock:
            if self._begun:
                # The next window's span first, so that its news need not wait for the sweep.
                await self._update(self.edge // SPAN)
            elif newest := await self._reads.newest(self.cell):
                self.edge = newest.window + 1
            self.floor_span = max(0, self.edge // SPAN - 2 * self.reach_spans)
            whole = max(self.floor_span, -(-self.floor // SPAN))
            spans = await self._reads.spans(self.cell, whole)
            if whole > self.floor_span and (part := await self.serials((whole - 1) * SPAN, whole * SPAN)):
                spans[whole - 1] = state_of(part.items())
            if not self._begun:
                self.spans = dict(sorted(spans.items())[:-1])
            for span in self.spans.keys() - spans.keys():
                del self.spans[span]
            for span in sorted(spans, reverse=True):
                if spans[span] != self.spans.get(span):
                    await self._update(span)
            self._begun = True
        return [None]

    async def _update(self, span: int) -> None:
        serials = await self.serials(span * SPAN, (span + 1) * SPAN)
        if not serials or serials == (known := self._serials.get(span)):
            return
        if known is not None:
            changed = [window for window, serial in serials.items() if known.get(window) != serial]
        else:
            changed = self.unseen(serials, filled=len(serials) != self.spans.get(span, EMPTY)[0])
        self._serials[span] = serials
        self.spans[span] = state_of(serials.items())
        if span >= (self.edge - 1) // SPAN:
            self.edge, self._top = max(serials) + 1, serials
        self._snapshot = None
        if self._begun:
            for listener in self.listeners:
                listener.note_changes(self.cell, changed)


class Watchers:
    """Keeps a watcher for each cell while someone listens to it."""

    def __init__(self, reads: Coordinator, catalog: Catalog) -> None:
        self._reads = reads
        self._catalog = catalog
        self._open: dict[tuple[str, int, int], Watcher] = {}

    @property
    def reach_spans(self) -> int:
        site = self._catalog.site
        return math.ceil(site.longest_lateness_days * 86_400 / site.settings.timing.window_s / SPAN) + 1

    @contextmanager
    def listen(self, cell: str, floor: int, listener: Listener) -> Iterator[Watcher]:
        if (key := (cell, self.reach_spans, floor)) not in self._open:
            self._open[key] = Watcher(self._reads, *key)
        watcher = self._open[key]
        watcher.listeners.add(listener)
        try:
            yield watcher
        finally:
            watcher.listeners.discard(listener)
            if not watcher.listeners:
                self._open.pop(key).close()

    def close(self) -> None:
        for watcher in self._open.values():
            watcher.close()
