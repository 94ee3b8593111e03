"""What one subscriber has yet to be sent.

It holds only the numbers of windows, each once. Rows are read and confirmed when they are sent, so a slow
subscriber skips to the newest serial, and none ever gets an older one than it could read elsewhere.

New windows go first. Revisions go in sweeps from the oldest window to the newest, and one that comes up
behind a sweep waits for the next. So every event moves the cursor on, and no window can hold up another.

While a cell's older windows cannot be confirmed, only the later ones are sent. The cursor then keeps what the
reader had before, so that whatever it has missed is owed to it once they can be. It does the same while
revisions are put off because they cannot be read, as when they are only in an archive that is down.
"""

import asyncio
import heapq
import itertools
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.api.feed.cursor import (
    EMPTY,
    START,
    Place,
    Position,
    Snapshot,
    State,
    merged,
    ranges,
    state_of,
    states_at,
)
from vicinal.api.feed.watcher import Watcher
from vicinal.api.query.coordinator import Coordinator
from vicinal.api.query.requests import Serials, Spans
from vicinal.core.errors import InputError, Unavailable
from vicinal.replication.store import FOREVER, SPAN
from vicinal.schema.errors import Overloaded

OWED_MAX = 20_000
NEW, THIS_SWEEP, NEXT_SWEEP = range(3)


class Owed(NamedTuple):
    """One window, or a range within one span that has yet to be listed. They sort in the order of sending."""

    turn: int
    first: int
    listed: bool
    cell: str
    end: int
    filled: bool = True
    """Whether the reader may lack windows that were never revised."""


class Subscription:
    def __init__(self, reads: Coordinator, place: Place) -> None:
        self.place = place
        """Covers only what has been sent."""
        self._reads = reads
        self._watchers: dict[str, Watcher] = {}
        self._positions: dict[str, Position] = {}
        self._swept = place.swept
        self._sending: Owed | None = None
        self._queue: list[Owed] = []
        self._queued: set[Owed] = set()
        self.put_off: dict[tuple[str, int], set[int]] = {}
        """The revised windows that wait until they can be read, by cell and span."""
        self._failure: Exception | None = None
        self._changed = asyncio.Event()

    async def begin(self, watcher: Watcher, first: int | None) -> None:
        """Owes what has changed since the reader's place, or else the windows from `first`, or the newest."""
        await watcher.refresh()
        cell, resumed = watcher.cell, self.place.positions.get(watcher.cell)
        edge = max(watcher.edge - 1, 0) if first is None else min(first, watcher.edge)
        # From here on changes are noted, so none can slip between the reads below.
        self._positions[cell] = position = resumed or Position(edge, Snapshot(edge, [], watcher.edge))
        self._watchers[cell] = watcher
        had = position.had
        if watcher.floor:
            if not resumed:
                position = Position(edge, await self._as_hinted(cell, had, watcher.reach_spans))
            self._begin_degraded(watcher, position)
            return
        revisable = (had.newest_edge - 1) // SPAN - watcher.reach_spans if resumed else FOREVER
        oldest_span = max(min(had.edge // SPAN, revisable), 0)
        if (
            oldest_span < watcher.floor_span
            and min(await self._reads.spans(cell, oldest_span), default=FOREVER) < watcher.floor_span
        ):
            raise InputError(
                "the feed does not reach that far back; export the past, and subscribe from its end"
            )
        self._owe_range(cell, NEW, position.reached, watcher.edge, True)
        if not resumed:
            had = replace(had, states=await self._states_now(watcher, had.edge))
            self._positions[cell] = replace(position, had=had)
            return
        ahead, stop = self._ahead(cell)
        for start, end, filled in await self._differences(watcher, had, position.reached):
            self._owe_range(cell, THIS_SWEEP, max(start, ahead), min(end, stop), filled)
        if self._swept:
            for start, end, filled in await self._differences(watcher, position.aim, position.reached):
                self._owe_range(cell, NEXT_SWEEP, start, min(end, ahead, stop), filled)
                self._owe_range(cell, NEXT_SWEEP, max(start, stop), end, filled)

    async def set_aside(self, cell: str, edge: int, end: int, reach_spans: int) -> None:
        """Keeps the reader's place in a cell that ends at `end`, and cannot be confirmed now.

        If it has none, it will be owed the windows from `edge` on, and the revisions from now on.
        """
        if resumed := self.place.positions.get(cell):
            self._positions[cell] = Position(resumed.reached, resumed.had)
        else:
            had = await self._as_hinted(
                cell, Snapshot(edge, [], edge if end == FOREVER else end), reach_spans
            )
            self._positions[cell] = Position(edge, had)

    async def _as_hinted(self, cell: str, had: Snapshot, reach_spans: int) -> Snapshot:
        """Gives it what a replica has committed. That may be behind, which only costs the reader repeats."""
        top = max(had.edge - 1, 0) // SPAN
        try:
            serials = await self._reads.ask(cell, Serials(top * SPAN, had.edge, hint=True))
            spans = await self._reads.ask(cell, Spans(max(top - reach_spans, 0), hint=True))
        except Unavailable:
            return replace(had, states=None)
        return replace(had, states=states_at(had.edge, reach_spans, serials, spans))

    def _begin_degraded(self, watcher: Watcher, position: Position) -> None:
        reached = max(position.reached, watcher.floor)
        self._positions[watcher.cell] = Position(reached, position.had)
        self._owe_range(watcher.cell, NEW, reached, watcher.edge, True)
        if watcher.cell in self.place.positions:
            self._owe_range(watcher.cell, THIS_SWEEP, watcher.floor, reached, False)

    def note_changes(self, cell: str, windows: list[int]) -> None:
        if cell not in self._positions:
            return
        self._owe_windows(cell, windows)
        if len(self._queue) > OWED_MAX:
            self.note_failure(Overloaded(f"this subscriber has fallen {OWED_MAX} windows behind"))

    def is_sending_revision(self) -> bool:
        """Whether the window that `next` gave last is no new one."""
        return self._sending is None

    def postpone(self, cell: str, window: int) -> None:
        """Puts off a revision, and all others of its span, until `take_up`. The cursor keeps them owed."""
        self.put_off.setdefault((cell, window // SPAN), set()).add(window)
        self._positions[cell] = replace(self._positions[cell], goal=None)

    def take_up(self, cell: str, span: int) -> None:
        self._owe_windows(cell, sorted(self.put_off.pop((cell, span))))

    def _stays_behind(self, cell: str) -> bool:
        """Whether the cursor must keep what the reader had of the cell."""
        return bool(self._watchers[cell].floor) or any(each == cell for each, _ in self.put_off)

    def note_failure(self, error: Exception) -> None:
        self._failure = error
        self._changed.set()

    async def next(self) -> tuple[str, int] | None:
        """Waits for the cell and window to send next. None after a step that brought none to send."""
        if not self._queue and self._failure is None:
            self._changed.clear()
            await self._changed.wait()
        if self._failure:
            raise self._failure
        if not self._queue or self._queue[0].turn == NEXT_SWEEP:
            return None
        owed = heapq.heappop(self._queue)
        self._queued.remove(owed)
        if owed.turn == THIS_SWEEP:
            if self._swept is None:
                for cell, watcher in self._watchers.items():
                    if not self._stays_behind(cell):
                        self._positions[cell] = self._positions[cell].aiming_at(watcher.snapshot())
            self._swept = max(self._swept or START, (owed.first, owed.cell if owed.listed else ""))
        if not owed.listed:
            watcher = self._watchers[owed.cell]
            serials = await watcher.serials(owed.first, owed.end)
            self._owe_windows(owed.cell, watcher.unseen(serials, owed.filled))
            return None
        if owed.turn == NEW:
            self._positions[owed.cell] = self._positions[owed.cell].reaching(owed.end)
            self._sending = owed
        elif (owed.cell, owed.first // SPAN) in self.put_off:
            self.postpone(owed.cell, owed.first)
            return None
        return owed.cell, owed.first

    def advance(self, serial: int | None = None) -> None:
        """Moves the cursor on.

        Call it after `begin`, and after each `next` once its window is sent at `serial`.
        """
        sent, self._sending = self._sending, None
        if sent and serial is not None:
            self._positions[sent.cell] = self._positions[sent.cell].with_new(sent.first, serial)
        if not self._queue:
            self._swept = None
            for cell, watcher in self._watchers.items():
                had = self._positions[cell].had if self._stays_behind(cell) else watcher.snapshot()
                self._positions[cell] = Position(watcher.edge, had)
        elif self._queue[0].turn == NEXT_SWEEP:
            self._swept = None
            self._positions = {
                cell: Position(each.reached, each.aim) for cell, each in self._positions.items()
            }
            self._queue = [owed._replace(turn=THIS_SWEEP) for owed in self._queue]
            self._queued = set(self._queue)
        self.place = Place({cell: self._positions[cell] for cell in sorted(self._positions)}, self._swept)

    def _ahead(self, cell: str) -> tuple[int, int]:
        """The range of a cell's windows that this sweep has yet to pass."""
        position = self._positions[cell]
        if self._swept is None:
            return 0, position.reached
        window, last_cell = self._swept
        return window + (cell <= last_cell), position.aim.edge

    async def _states_now(self, watcher: Watcher, edge: int) -> list[State]:
        top = await watcher.serials((edge - 1) // SPAN * SPAN, edge) if edge else {}
        return states_at(edge, watcher.reach_spans, top, watcher.spans)

    async def _state_now(self, watcher: Watcher, first: int, end: int) -> State:
        low = min(-(-first // SPAN) * SPAN, end)
        high = max(end // SPAN * SPAN, low)
        parts = [state for span, state in watcher.spans.items() if low <= span * SPAN < high]
        for start, stop in ((first, low), (high, end)):
            if start < stop:
                parts.append(state_of((await watcher.serials(start, stop)).items()))
        return merged(parts)

    async def _differences(
        self, watcher: Watcher, old: Snapshot, reached: int
    ) -> list[tuple[int, int, bool]]:
        """The ranges that have changed since a snapshot, each with whether a gap was filled."""
        if old.states is None:  # Any window may have been revised or filled in since.
            return [(max(old.edge - watcher.reach_spans * SPAN, 0), reached, True)]
        bounds = [(old.edge, reached), *ranges(old.edge, watcher.reach_spans)]
        now = [await self._state_now(watcher, old.edge, reached), *await self._states_now(watcher, old.edge)]
        before, after = (
            itertools.chain(each, itertools.repeat(EMPTY)) for each in ([old.tail, *old.states], now)
        )
        return [
            (start, end, was[0] != has[0])
            for (start, end), was, has in zip(bounds, before, after, strict=False)
            if was != has
        ]

    def _owe_windows(self, cell: str, windows: list[int]) -> None:
        reached, (ahead, stop) = self._positions[cell].reached, self._ahead(cell)
        for window in windows:
            turn = NEW if window >= reached else THIS_SWEEP if ahead <= window < stop else NEXT_SWEEP
            self._owe(Owed(turn, window, True, cell, window + 1))

    def _owe_range(self, cell: str, turn: int, first: int, end: int, filled: bool) -> None:
        for span in self._watchers[cell].spans if first < end else ():
            start, stop = max(first, span * SPAN), min(end, (span + 1) * SPAN)
            if start < stop:
                self._owe(Owed(turn, start, False, cell, stop, filled))

    def _owe(self, owed: Owed) -> None:
        if owed not in self._queued:
            self._queued.add(owed)
            heapq.heappush(self._queue, owed)
            self._changed.set()
