"""Confirmed results of any cell, from this node's replica or from another node's."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import cached_property
from typing import Any, TypeVar

from vicinal.api.cache import Cache
from vicinal.api.http.admission import Gate
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.hedge import Pace, hedge
from vicinal.api.query.local_replica import LocalReplica
from vicinal.api.query.remote import Peers
from vicinal.api.query.requests import AnyRequest, Blocks, Fetch, Heavy, Mark, Pulse, Serials, Spans, Stored
from vicinal.core.errors import Unavailable
from vicinal.results.block import Block, Summary
from vicinal.results.codec import decode, decode_summary

ENTRY_BYTES_MAX = 48 << 20
DECODED_RATIO = 8
BORROW_S = 2.0
"""How long a peer that answered first stays ahead of this node's own replica."""
FOLLOW_S = 5.0
QUIET_S = 0.5
NEWEST_GATHER_S = 0.06
"""The longest that a read of the newest results waits for others to share its confirm."""
WINDOW_GATHER_S = 0.005

Item = TypeVar("Item")


class Entry:
    """One cell's window at one serial. Its parts are decoded on first use."""

    def __init__(self, cell: str, stored: Stored) -> None:
        self.cell = cell
        self.window = stored.window
        self.serial = stored.serial
        self.stored = stored
        self.key = (cell, stored.window, stored.serial)

    @cached_property
    def summary(self) -> Summary:
        return decode_summary(self.stored.summary)

    @cached_property
    def block(self) -> Block:
        """Only if the detail was asked for."""
        return decode(self.stored.summary, self.stored.detail)

    def part(self, scope: str) -> Block | Summary:
        return self.block if scope == "sensor" else self.summary


class Coordinator:
    """A method returns only what a majority confirmed after it was called, or raises `Unavailable`."""

    def __init__(
        self, name: str, catalog: Catalog, replicas: Callable[[str], LocalReplica], peers: Peers, loads: Gate
    ) -> None:
        self.borrowed = 0
        """Answers that another node gave."""
        self._name = name
        self._catalog = catalog
        self._replicas = replicas
        self._peers = peers
        self._loads = loads
        self._pace = Pace()
        self._first_choice: dict[str, tuple[str, float]] = {}
        self._rounds: Cache[Coalescer[bool, Entry | None]] = Cache(1024)
        self._newest: dict[tuple[str, bool], Entry] = {}
        self._newest_windows: dict[str, int] = {}
        self._entries: Cache[Entry] = Cache(ENTRY_BYTES_MAX)
        self._changes: dict[str, asyncio.Future[None]] = {}
        self._followers: dict[str, asyncio.Task[None]] = {}
        self._followed_s: dict[str, float] = {}
        self.cells_over = catalog.cells_over

    def newest(self, cell: str, detail: bool = False) -> Awaitable[Entry | None]:
        return self._join(cell, None, detail)

    def window(self, cell: str, window: int, detail: bool = False) -> Awaitable[Entry | None]:
        return self._join(cell, window, detail)

    async def newest_entries(self) -> list[tuple[Entry, set[str]]]:
        """The summaries that hold each district's newest results, each with the districts that it is for.

        Every plan is tried from the last, so that the answer does not depend on this node's clock.
        """
        found: list[tuple[Entry, set[str]]] = []
        done: set[str] = set()
        for plan in reversed(self._catalog.site.plans):
            entries = await together(self.newest(cell.id) for cell in plan.cells)
            for cell, entry in zip(plan.cells, entries, strict=True):
                if entry and (districts := set(cell.districts) - done):
                    found.append((entry, districts))
                    done |= districts
            if all(entries):
                break
        return found

    async def windows(self, cell: str, first: int, end: int) -> list[Entry]:
        """The summaries of [first, end), each confirmed on its own."""
        return [Entry(cell, stored) for stored in await self.ask(cell, Blocks(first, end))]

    async def serials(self, cell: str, first: int, end: int) -> dict[int, int]:
        serials: dict[int, int] = await self.ask(cell, Serials(first, end))
        return serials

    async def spans(self, cell: str, first_span: int = 0) -> dict[int, tuple[int, int]]:
        spans: dict[int, tuple[int, int]] = await self.ask(cell, Spans(first_span))
        return spans

    def changed(self, cell: str) -> "asyncio.Future[None]":
        """Done at the cell's next commit, or within `QUIET_S`. Call it before you look; await it after."""
        if cell not in self._changes:
            loop = asyncio.get_running_loop()
            self._changes[cell] = future = loop.create_future()
            timer = loop.call_later(QUIET_S, self.note_change, cell)
            future.add_done_callback(lambda _: timer.cancel())
        self._followed_s[cell] = time.monotonic()
        if cell not in self._followers:
            self._followers[cell] = asyncio.create_task(self._follow(cell))
        return asyncio.shield(self._changes[cell])

    def note_change(self, cell: str) -> None:
        if future := self._changes.pop(cell, None):
            future.set_result(None)

    async def ask(self, cell: str, question: AnyRequest) -> Any:
        """Asks the replica that answered last, and the others if that one is slow or cannot confirm."""
        if isinstance(question, Heavy):
            await self.newest(cell)

        asked_s: dict[str, float] = {}

        def put(source: str) -> Awaitable[Any]:
            asked_s[source] = time.monotonic()
            if source == self._name:
                return self._replicas(cell).answer(question)
            return self._peers.ask(source, cell, question)

        sources = self._sources(cell)
        patience_s = max(question.patience_s, question.hold_s + self._pace.slow_s(time.monotonic()))
        try:
            async with asyncio.timeout(question.deadline_s):
                source, answer = await hedge(sources, put, patience_s)
        except TimeoutError:
            raise Unavailable(f"no majority confirmed cell {cell} in {question.deadline_s:g} s") from None
        if not isinstance(question, Pulse | Heavy):
            self._pace.note(asked_s[source], time.monotonic())
            if source != sources[0]:
                self._first_choice[cell] = (source, time.monotonic())
        self.borrowed += source != self._name
        return answer

    def close(self) -> None:
        for follower in self._followers.values():
            follower.cancel()

    def _sources(self, cell: str) -> list[str]:
        replicas = self._catalog.site.cell(cell).replicas
        chosen, chosen_s = self._first_choice.get(cell, ("", 0.0))
        if self._name in replicas and time.monotonic() - chosen_s > BORROW_S:
            chosen = self._name
        turn = replicas.index(chosen) if chosen else sum(self._name.encode()) % len(replicas)
        return [*replicas[turn:], *replicas[:turn]]

    def _join(self, cell: str, window: int | None, detail: bool) -> Awaitable[Entry | None]:
        if (rounds := self._rounds.get((cell, window))) is None:

            async def fetch(details: list[bool]) -> list[Entry | None]:
                return [await self._fetch(cell, window, any(details))] * len(details)

            gather_s = NEWEST_GATHER_S if window is None else WINDOW_GATHER_S
            rounds = self._rounds.put((cell, window), Coalescer(fetch, gather_s))
        return rounds.join(detail)

    async def _fetch(self, cell: str, window: int | None, detail: bool) -> Entry | None:
        held = (
            self._newest.get((cell, detail)) if window is None else self._entries.get((cell, window, detail))
        )
        have = (held.window, held.serial) if held else None
        newest = self._newest_windows.get(cell, 0)
        past = detail and held is None and window is not None and window < newest
        with self._loads if past else contextlib.nullcontext():
            stored: Stored | None = await self.ask(cell, Fetch(window, detail, have))
        if stored is None:
            return None
        if held is None or (stored.window, stored.serial) != have:
            self._newest_windows[cell] = max(newest, stored.window)
            key = (cell, stored.window, detail)
            held = self._entries.get(key)
            if held is None or held.serial != stored.serial:
                weight = DECODED_RATIO * (len(stored.summary) + len(stored.detail)) + 4096
                held = self._entries.put(key, Entry(cell, stored), weight)
            if window is None:
                self._newest[cell, detail] = held
        return held

    async def _follow(self, cell: str) -> None:
        """Listens for another node's commits, while someone waits on a cell that is not served from here."""
        seen: Mark = (0, 0)
        try:
            while time.monotonic() - self._followed_s[cell] < FOLLOW_S:
                if self._sources(cell)[0] != self._name:
                    with contextlib.suppress(Unavailable):
                        if (last := await self.ask(cell, Pulse(seen))) != seen:
                            seen = last
                            self.note_change(cell)
                        await asyncio.sleep(0.01)
                        continue
                await asyncio.sleep(QUIET_S / 2)
        finally:
            del self._followers[cell]


async def together(parts: Iterable[Awaitable[Item]]) -> list[Item]:
    """Like `asyncio.gather`, but the first failure cancels the rest."""
    futures = [asyncio.ensure_future(part) for part in parts]
    try:
        return [await futures[0]] if len(futures) == 1 else await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
