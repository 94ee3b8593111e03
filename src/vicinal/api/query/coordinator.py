"""Confirmed results of any cell, from this node's replica or from another node's."""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Container, Iterable
from functools import partial
from typing import Any, TypeVar

from cachetools import LRUCache

from vicinal.aio import Background, first_good, monotonic_s, outcome
from vicinal.alerts.records import WindowRecords
from vicinal.api.http.admission import Limits
from vicinal.api.query import remote
from vicinal.api.query.breaker import Breaker
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.coalescer import Coalescer
from vicinal.api.query.entry import Entry
from vicinal.api.query.local_replica import LocalReplica, floor_of
from vicinal.api.query.pace import Pace
from vicinal.api.query.quorum import Quorum
from vicinal.api.query.requests import (
    AnyRequest,
    Blocks,
    Fetch,
    FetchEvicted,
    Floor,
    Heavy,
    Mark,
    NewestPoints,
    Point,
    Pulse,
    Records,
    Serials,
    Spans,
    Stored,
)
from vicinal.core.errors import AskerBehind, Unavailable
from vicinal.core.timing import DAY_S, NOTICE_S
from vicinal.replication.store import FOREVER, SPAN, Claim
from vicinal.schema.errors import NotFound
from vicinal.schema.upstream import NodeStatus, Upstream

ENTRY_BYTES_MAX = 48 << 20
DECODED_RATIO = 8
BORROW_S = 2.0
"""How long a peer that answered first stays ahead of this node's own replica."""
NARROW_PATIENCE_S = 1.5
"""More time beside a narrow link, which a peer's answer would share with the block that this node awaits."""
FOLLOW_S = 5.0
QUIET_S = 0.5
FLOOR_S = 0.25
"""How long an answer that all of a cell can be confirmed stands. A mistake costs only a refusal or a wait."""
BEHIND_S = 1.0
PULSE_S = 2.0
WINDOW_GATHER_S = 0.005
TIME_S = 0.5
"""How long the agreed time is taken to run with this process's, while a plan is still to begin."""

Item = TypeVar("Item")
NewestOf = Callable[[list[str]], Awaitable[dict[str, Entry | None]]]


class Coordinator:
    """A method returns only what a majority confirmed after it was called, or raises `Unavailable`."""

    def __init__(
        self,
        name: str,
        catalog: Catalog,
        replicas: Callable[[str], LocalReplica],
        upstream: Upstream,
        limits: Limits,
    ) -> None:
        self.borrowed = 0
        """Answers that another node gave."""
        self.quorum = Quorum(name, catalog, upstream)
        self.cells_over = catalog.cells_over
        self._name = name
        self._catalog = catalog
        self._replicas = replicas
        self._upstream = upstream
        self._limits = limits
        self._breakers: dict[str, Breaker] = {}
        self._pace = Pace()
        self._first_choice: dict[str, tuple[str, float]] = {}
        self._rounds: LRUCache[tuple[str, int | None], Coalescer[bool, Entry | None]] = LRUCache(1024)
        self._newest: dict[tuple[str, bool], Entry] = {}
        self.likely: dict[tuple[str, bool], Entry] = {}
        """Those of `_newest` that nothing is known to have overtaken. Confirm one before serving it."""
        self._newest_windows: dict[str, int] = {}
        self._hinted: dict[str, Mark] = {}
        """The newest commit that each cell is said to have."""
        self._entries: LRUCache[tuple[str, int, bool], Entry] = LRUCache(ENTRY_BYTES_MAX, _size_of)
        self._whole_s: dict[str, float] = {}
        self._whole_cells: Coalescer[None, list[str]] = Coalescer(self._find_whole_cells)
        self._changes: dict[str, asyncio.Future[bool]] = {}
        self._followers: dict[str, asyncio.Task[None]] = {}
        self._followed_s: dict[str, float] = {}
        self._statuses: Coalescer[bool, NodeStatus] = Coalescer(self._ask_status)
        self._begun_before = 1
        """Every plan whose first window is before this may have published."""
        self._time = -math.inf, -math.inf
        """This process's time, and the agreed time then."""

    async def homes(self, scope: str, name: str) -> list[str]:
        """The cells that have ever had a sensor or district, newest first.

        If the last plan has none of them, an edit that this node has missed may have added it. The cells of
        earlier plans need not know of that edit, so a present one is asked.
        """
        cells = self._catalog.homes(scope, name)
        if not cells:
            await self.take_up_edits()
        elif self._catalog.has_ended(cells[0]):
            await self.require_any_cell()
        if cells := self._catalog.homes(scope, name):
            return cells
        raise NotFound(f"there is no {scope} {name!r}")

    async def take_up_edits(self) -> None:
        """Afterwards the site has every configuration that a cell's newest block names."""
        for entry, _ in await self.newest_entries():
            self._catalog.site.named(entry.cell, entry.summary.configuration)

    def replica_status(self, whole: bool = False) -> Awaitable[NodeStatus]:
        """Readers that ask together share one call."""
        return self._statuses.join(whole)

    async def _ask_status(self, wholes: list[bool]) -> list[NodeStatus]:
        return [await (self._upstream.whole_status() if any(wholes) else self._upstream.status())] * len(
            wholes
        )

    async def _may_have_begun(self, cell: str) -> bool:
        """False only if its first close is well ahead, and the plan before it has yet to end.

        Its own nodes need not run then. The time alone would not do, since a node's may be stale.
        """
        first = self._catalog.site.span(cell)[0]
        if first < self._begun_before:
            return True
        if (asked_s := time.monotonic()) - self._time[0] > TIME_S:
            try:
                status = await self.replica_status()
            except Unavailable:
                return True
            if not status.clock_agreed:
                return True
            self._time = asked_s, status.now_s
        if self._time[1] + TIME_S < self._catalog.site.settings.timing.close_s(first) - NOTICE_S:
            return await self._may_have_ended(first - 1)
        self._begun_before = max(self._begun_before, first + 1)
        return True

    async def _may_have_ended(self, last: int) -> bool:
        """False if some cell confirms that this window, the last of its plan, is still to come."""
        cells = self._catalog.site.plan_at(last).cells
        try:
            async with Background() as background:
                attempts = [partial(self.window, cell.id, last) for cell in cells]
                return await first_good(background, attempts, stagger_s=Fetch.patience_s) is not None
        except Unavailable:
            return True

    async def is_current(self, but: Container[str] = ()) -> bool:
        """Whether some other cell confirms a newest block, under a configuration that the site then has."""

        async def confirm(cell: str) -> bool:
            if entry := await self.newest(cell):
                self._catalog.site.named(cell, entry.summary.configuration)
            return True

        plans = [plan for plan in self._catalog.site.plans if await self._may_have_begun(plan.cells[0].id)]
        try:
            async with Background() as background:
                attempts = [partial(confirm, cell.id) for cell in plans[-1].cells if cell.id not in but]
                return await first_good(background, attempts, stagger_s=Fetch.patience_s)
        except Unavailable:
            return False

    async def require_any_cell(self) -> None:
        """A node that can confirm no cell at all is likely cut off. It refuses, so that another is asked."""
        if not await self.is_current():
            raise Unavailable(f"node {self._name} can confirm no cell")

    async def newest(self, cell: str, detail: bool = False) -> Entry | None:
        if likely := self.likely.get((cell, detail)):
            if await self.quorum.confirm(likely.is_newest) and likely.has_its_floor():
                return likely
            self.doubt(likely)
        return await self._join(cell, None, detail)

    def newest_in_round(self, cell: str, detail: bool, readers: int) -> Awaitable[Entry | None]:
        """`newest` for several readers. Call it as a round begins, and it needs no other."""
        likely = self.likely.get((cell, detail))
        holds = self.quorum.rounds.include(likely.is_newest) if likely else None

        async def confirmed() -> Entry | None:
            if likely and holds:
                if await holds and likely.has_its_floor():
                    return likely
                self.doubt(likely)
            with self.share(cell, readers - 1):
                return await self._join(cell, None, detail)

        return confirmed()

    async def newest_of(self, cells: list[str], detail: bool = False) -> dict[str, Entry | None]:
        """The `newest` of each cell. Those that have not changed cost no task."""
        entries: list[Entry | None] = [self.likely.get((cell, detail)) for cell in cells]
        verdicts = [self.quorum.confirm(entry.is_newest) if entry else None for entry in entries]
        try:
            changed = [
                at
                for at, (entry, holds) in enumerate(zip(entries, verdicts, strict=True))
                if not (entry and holds and await holds and entry.has_its_floor())
            ]
        finally:
            for holds in filter(None, verdicts):
                holds.cancel()
        for at in changed:
            if entry := entries[at]:
                self.doubt(entry)
        for at, entry in zip(
            changed, await gather(self.newest(cells[at], detail) for at in changed), strict=True
        ):
            entries[at] = entry
        return dict(zip(cells, entries, strict=True))

    def doubt(self, entry: Entry) -> None:
        """Drops an entry from `likely`, since the quorum has not confirmed it."""
        for key in ((entry.cell, False), (entry.cell, True)):
            if self.likely.get(key) is entry:
                del self.likely[key]

    async def window(self, cell: str, window: int, detail: bool = False) -> Entry | None:
        """Readers that wait for a window share the rounds which confirm that it has yet to come."""
        to_come = window > self._newest_windows.get(cell, window) and not self._breaker(cell).is_open
        if to_come and await self.quorum.confirm(Claim(cell, window, window + 1, 0)):
            return None
        return await self._join(cell, window, detail)

    async def block(self, cell: str, window: int | None) -> Entry | None:
        """One window with its detail, or the newest."""
        return await (self.newest(cell, True) if window is None else self.window(cell, window, True))

    async def expired_records(self, cell: str, window: int) -> WindowRecords | None:
        """The alerts and outages of a window that reads as not published."""
        site = self._catalog.site
        kept: WindowRecords | None = (
            await self.ask(cell, Records(window)) if site.archive and site.level >= 2 else None
        )
        return kept

    def newest_heard_of(self, cell: str) -> int:
        """A window, or zero. It is a hint, and not confirmed."""
        return self._newest_windows.get(cell, 0)

    def rebuilt_before(self, cell: str) -> int:
        return self._catalog.site.rebuilt_before(cell)

    def remembered(self, cell: str, window: int, detail: bool) -> Entry | None:
        """An entry that was confirmed earlier. It may have been revised since."""
        return self._entries.get((cell, window, True)) or self._entries.get((cell, window, detail))

    async def floor(self, cell: str) -> int:
        """The first window that can be confirmed. Zero, unless too few replicas have caught up."""
        if self._whole_s.get(cell, -FLOOR_S) > time.monotonic() - FLOOR_S:
            return 0
        if self._sources(cell)[0] == self._name and cell in await self._whole_cells.join(None):
            return 0
        floor: int = await self.ask(cell, Floor())
        if not floor:
            self._whole_s[cell] = time.monotonic()
        return floor

    async def newest_entries(self, newest_of: NewestOf | None = None) -> list[tuple[Entry, set[str]]]:
        """The summaries that hold each district's newest results, each with the districts that it is for.

        Every plan is tried from the last, so that the answer does not depend on this node's clock. If
        `newest_of` leaves a cell out, that cell may have published, so no older one stands in for it.
        """
        found: list[tuple[Entry, set[str]]] = []
        done: set[str] = set()
        for plan in reversed(self._catalog.site.plans):
            entries = await (newest_of or self.newest_of)([cell.id for cell in plan.cells])
            for cell in plan.cells:
                districts = set(self._catalog.site.cell(cell.id).districts) - done
                if (entry := entries.get(cell.id)) and districts:
                    found.append((entry, districts))
                if entry or cell.id not in entries:
                    done |= districts
            if all(entries.values()):
                break
        return found

    async def windows(self, cell: str, first: int, end: int) -> list[Entry]:
        """The summaries of [first, end), each confirmed on its own."""
        return [Entry(self._catalog, cell, stored) for stored in await self.ask(cell, Blocks(first, end))]

    async def serials(self, cell: str, first: int, end: int) -> dict[int, int]:
        serials: dict[int, int] = await self.ask(cell, Serials(first, end))
        return serials

    async def spans(self, cell: str, first_span: int = 0) -> dict[int, tuple[int, int]]:
        spans: dict[int, tuple[int, int]] = await self.ask(cell, Spans(first_span))
        return spans

    async def counts(self, cell: str, first: int, end: int = FOREVER) -> dict[int, int]:
        """How many of the windows [first, end) each span has. It needs no window before `first` confirmed."""
        whole, stop = -(-first // SPAN), end // SPAN
        spans = await self.ask(cell, Spans(whole, end_span=stop)) if whole < stop else {}
        counts = {span: count for span, (count, _) in spans.items() if span < stop}
        for low, high in {(first, min(whole * SPAN, end)), (max(stop * SPAN, first), end)}:
            if low < high < FOREVER and (serials := await self.serials(cell, low, high)):
                counts[low // SPAN] = len(serials)
        return dict(sorted(counts.items()))

    def changed(self, cell: str) -> "asyncio.Future[bool]":
        """True at the cell's next commit, or false within `QUIET_S`. Call it, look, and then await it."""
        if cell not in self._changes:
            loop = asyncio.get_running_loop()
            self._changes[cell] = future = loop.create_future()
            # All cells fall quiet together, so that they share their confirms.
            timer = loop.call_later(QUIET_S - loop.time() % QUIET_S, self._wake, cell, False)
            future.add_done_callback(lambda _: timer.cancel())
        self._followed_s[cell] = time.monotonic()
        if cell not in self._followers and self._sources(cell)[0] != self._name:
            self._followers[cell] = asyncio.create_task(self._follow(cell))
        return asyncio.shield(self._changes[cell])

    def note_commit(self, cell: str, window: int, serial: int) -> None:
        for key in ((cell, False), (cell, True)):
            if (likely := self.likely.get(key)) and (likely.window, likely.serial) < (window, serial):
                del self.likely[key]
        self._hinted[cell] = max((window, serial), self._hinted.get(cell, (0, 0)))
        self._newest_windows[cell] = max(window, self._newest_windows.get(cell, 0))
        self._wake(cell, True)

    async def ask(self, cell: str, request: AnyRequest, turn: int = 0) -> Any:
        """Asks the replica that answered last, and the others if that one is slow or cannot confirm.

        With a `turn`, it begins that many replicas further on.
        """
        with self.share(cell):
            return await self._ask_if_sound(cell, request, turn)

    async def _ask_if_sound(self, cell: str, request: AnyRequest, turn: int = 0) -> Any:
        if not isinstance(request, Pulse):
            if not await self._may_have_begun(cell):
                return request.before_any()
            if not getattr(request, "hint", False):  # One replica can give that.
                await self._breaker(cell).check()
        if isinstance(request, Heavy):
            await self.floor(cell)
        return await self._ask_replicas(cell, request, turn)

    async def _ask_replicas(self, cell: str, request: AnyRequest, turn: int = 0) -> Any:
        refusals: list[Unavailable] = []
        breaker, began_s = self._breaker(cell), monotonic_s()
        replicas = self._catalog.site.cell(cell).replicas

        async def put(source: str) -> tuple[str, float, Any]:
            asked_s = time.monotonic()
            try:
                return source, asked_s, await self._ask_one(source, cell, request)
            except Unavailable as refusal:
                refusals.append(refusal)
                raise

        asked: list[asyncio.Task[tuple[str, float, Any]]] = []

        async def put_watching(source: str) -> tuple[str, float, Any]:
            asked.append(answer := background.attempt(put(source)))
            return await self._watch(source, cell, answer)

        async def await_passed_over() -> tuple[str, float, Any]:
            return await first_good(background, [partial(outcome, each) for each in asked])

        # Whoever asks only for what is cached can do without the answer.
        optional = getattr(request, "cached", False)
        sources = self._sources_for(cell, request, turn, optional)
        patience_s = max(request.patience_s, request.hold_s + self._pace.slow_s(time.monotonic()))
        deadline_s = remote.deadline_s(request, is_narrow := self._is_narrow(cell))
        if is_narrow:
            patience_s += NARROW_PATIENCE_S
        heavy = isinstance(request, Heavy)
        attempts = [partial(put_watching if heavy else put, source) for source in sources]
        attempts += [partial(await_passed_over)] if heavy and not optional else []
        try:
            async with asyncio.timeout(deadline_s), Background() as background:
                source, asked_s, answer = await first_good(background, attempts, stagger_s=patience_s)
        except (TimeoutError, Unavailable):
            if self._catalog.site.cell(cell).replicas != replicas:  # A move ends the rounds under way.
                return await self._ask_replicas(cell, request, turn)
            late = Unavailable(f"no majority confirmed cell {cell} in {deadline_s:g} s")
            refusal = next(iter(refusals), late)
            if not optional:
                breaker.failed(began_s, refusal)
            raise refusal from None
        if request.is_confirmed():
            breaker.succeeded()
        if not isinstance(request, Pulse | Heavy | FetchEvicted | Records | Point | NewestPoints):
            self._pace.note(asked_s, time.monotonic())
            if source != sources[0] and not is_narrow:
                self._first_choice[cell] = (source, time.monotonic())
        self.borrowed += source != self._name
        return answer

    def _sources_for(self, cell: str, request: AnyRequest, turn: int, optional: bool) -> list[str]:
        # All nodes ask one replica for points, so that only that one keeps the weights.
        if isinstance(request, Point | NewestPoints):
            return sorted(self._catalog.site.cell(cell).replicas, key=self.quorum.lags)
        first, *others = self._sources(cell, turn)
        if self._is_narrow(cell):  # The first replica's links carry the blocks.
            order = self._catalog.site.cell(cell).replicas
            others.sort(key=lambda each: (self.quorum.lags(each), -order.index(each)))
        return [first, *(each for each in others if not (optional and self.quorum.lags(each)))]

    def _is_narrow(self, cell: str) -> bool:
        narrow = self._upstream.narrow
        return bool(narrow) and any(each in narrow for each in self._catalog.site.cell(cell).replicas)

    async def _watch(self, source: str, cell: str, answer: "asyncio.Task[Item]") -> Item:
        """Waits for the answer to a heavy request only while its replica shows that it is working."""
        async with Background() as background:
            while not (await asyncio.wait([answer], timeout=QUIET_S))[0]:
                pulse = background.attempt(self._ask_one(source, cell, Pulse((0, 0), heavy=True)))
                ended, _ = await asyncio.wait([answer, pulse], timeout=PULSE_S, return_when="FIRST_COMPLETED")
                if not ended:
                    raise Unavailable(f"{source} has stopped answering")
            return answer.result()

    async def _ask_one(self, source: str, cell: str, request: AnyRequest) -> Any:
        """Nodes learn of a move moments apart, so one that is told that it is behind asks again."""
        until_s = monotonic_s() + BEHIND_S
        while True:
            try:
                if source != self._name:
                    return await remote.ask(self._upstream, source, cell, request)
                if source not in self._catalog.site.cell(cell).replicas:
                    raise Unavailable(f"{source} no longer holds cell {cell}")
                return await self._replicas(cell).answer(request)
            except Unavailable as refusal:
                if AskerBehind.TEXT not in str(refusal) or monotonic_s() > until_s:
                    raise
            await asyncio.sleep(BEHIND_S / 20)

    def close(self) -> None:
        self._statuses.close()
        self.quorum.close()
        self._whole_cells.close()
        for rounds in self._rounds.values():
            rounds.close()
        for follower in self._followers.values():
            follower.cancel()
        for breaker in self._breakers.values():
            breaker.close()

    def _breaker(self, cell: str) -> Breaker:
        if cell not in self._breakers:
            self._breakers[cell] = Breaker(cell, partial(self._probe, cell))
        return self._breakers[cell]

    async def _probe(self, cell: str) -> None:
        """A floor alone proves too little, since it goes by the peers that were heard lately."""
        if await self._ask_replicas(cell, Floor()) < self._catalog.site.span(cell)[1]:
            await self._ask_replicas(cell, Fetch(None, False))

    def share(self, cell: str, readers: int = 1) -> contextlib.AbstractContextManager[None]:
        """Holds places for readers that wait. A site's only cell has no other to leave room for."""
        plans = self._catalog.site.plans
        alone = len(plans) == len(plans[0].cells) == 1
        return self._breaker(cell).share(math.inf if alone else self._limits.requests.free, readers)

    async def _find_whole_cells(self, _: list[None]) -> list[list[str]]:
        """Those of this node's cells that have no floor, by one question to its replicas."""
        whole = []
        with contextlib.suppress(Unavailable, TimeoutError):
            trust = await asyncio.wait_for(self._upstream.trusted_from(), Floor.patience_s)
            known = filter(self._catalog.knows, trust)
            whole = [cell for cell in known if floor_of(self._catalog, cell, trust[cell]) == 0]
        self._whole_s |= dict.fromkeys(whole, time.monotonic())
        return [whole]

    def _wake(self, cell: str, committed: bool) -> None:
        if future := self._changes.pop(cell, None):
            future.set_result(committed)

    def _sources(self, cell: str, turn: int = 0) -> list[str]:
        replicas = self._catalog.site.cell(cell).replicas
        chosen, chosen_s = self._first_choice.get(cell, ("", 0.0))
        if self._name in replicas and time.monotonic() - chosen_s > BORROW_S:
            chosen = self._name
        at = (turn + (replicas.index(chosen) if chosen in replicas else sum(self._name.encode()))) % len(
            replicas
        )
        return sorted([*replicas[at:], *replicas[:at]], key=self.quorum.lags)

    async def _join(self, cell: str, window: int | None, detail: bool) -> Entry | None:
        if (rounds := self._rounds.get((cell, window))) is None:
            turns = asyncio.Lock(), asyncio.Lock()

            async def fetch(details: list[bool]) -> list[Entry | None]:
                """Beside a narrow link they take turns, so that a borrowed block crosses it once."""
                async with turns[any(details)] if self._is_narrow(cell) else contextlib.nullcontext():
                    return [await self._fetch(cell, window, any(details))] * len(details)

            rounds = self._rounds[cell, window] = Coalescer(fetch, WINDOW_GATHER_S)
        with self.share(cell):
            return await rounds.join(detail)

    async def _fetch(self, cell: str, window: int | None, detail: bool) -> Entry | None:
        held = (
            self._newest.get((cell, detail)) if window is None else self._entries.get((cell, window, detail))
        )
        have = (held.window, held.serial) if held else None
        newest = self._newest_windows.get(cell, 0)
        past = detail and held is None and window is not None and window < newest
        with self._limits.loads if past else contextlib.nullcontext():
            stored: Stored | None = await self._ask_if_sound(
                cell, self._fetching(window, newest)(window, detail, have)
            )
        if stored is None:
            return None
        if held is None or (stored.window, stored.serial) != have:
            self._newest_windows[cell] = max(stored.window, self._newest_windows.get(cell, 0))
            key = (cell, stored.window, detail)
            held = self._entries.get(key)
            if held is None or held.serial != stored.serial:
                held = self._entries[key] = Entry(self._catalog, cell, stored)
        if not held.has_its_floor():
            held = self._entries[cell, held.window, detail] = Entry(self._catalog, cell, held.stored)
        if window is None or (held.window, held.serial) == self._hinted.get(cell):
            self._newest[cell, detail] = self.likely[cell, detail] = held
            if detail:
                self._newest[cell, False] = self.likely[cell, False] = held
        return held

    def _fetching(self, window: int | None, newest: int) -> type[Fetch]:
        site = self._catalog.site
        if window is None or site.level < 2 or not site.archive or site.archive.hot_days is None:
            return Fetch
        hot = site.archive.hot_days * DAY_S / site.settings.timing.window_s
        return FetchEvicted if not newest or (window // SPAN + 1) * SPAN <= newest - hot else Fetch

    async def _follow(self, cell: str) -> None:
        """Listens for another node's commits, while someone waits on a cell that is not served from here."""
        seen: Mark = (0, 0)
        try:
            while (
                time.monotonic() - self._followed_s[cell] < FOLLOW_S and self._sources(cell)[0] != self._name
            ):
                try:
                    if (last := await self.ask(cell, Pulse(seen))) != seen:
                        seen = last
                        self.note_commit(cell, *last)
                    await asyncio.sleep(0.01)
                except Unavailable:
                    await asyncio.sleep(QUIET_S / 2)
        finally:
            del self._followers[cell]


def _size_of(entry: Entry) -> int:
    return min(DECODED_RATIO * (len(entry.stored.summary) + len(entry.stored.detail)) + 4096, ENTRY_BYTES_MAX)


async def gather(parts: Iterable[Awaitable[Item]]) -> list[Item]:
    """Like `asyncio.gather`, but the first failure cancels the rest."""
    futures = [asyncio.ensure_future(part) for part in parts]
    try:
        return [await futures[0]] if len(futures) == 1 else await asyncio.gather(*futures)
    finally:
        for future in futures:
            future.cancel()
