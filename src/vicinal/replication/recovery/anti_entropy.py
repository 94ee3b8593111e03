"""Pulls from peers whatever this replica lacks: all of it after a boot, and committed values ever after."""

import asyncio
import logging
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from itertools import accumulate

from vicinal.aio import Background, Signal, monotonic_s, outcome, together, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import (
    AskChecksums,
    AskIntact,
    AskOpen,
    AskPointer,
    AskSerials,
    AskSpans,
    AskStubs,
    AskValues,
    AskWindows,
    CatchUpRequest,
    Heartbeat,
    Intact,
    Numbers,
    OpenWindows,
    PointerAnswer,
    Spans,
    Stubs,
    Values,
)
from vicinal.replication.pack import packed
from vicinal.replication.peers import Peers
from vicinal.replication.recovery.tokens import StopTokens
from vicinal.replication.recovery.voting_floor import VotingFloor
from vicinal.replication.store import FOREVER, SPAN, Stub, Value

log = logging.getLogger(__name__)
PAGE_BYTES = 1 << 20
PAGE_WINDOWS = 64
PAGES_MAX, PAGES_S = 8, 0.1
"""Several pages of values come together, and share a sync, while they hold up the link for only this long."""
PAGE_REPORTS = 512
PAGE_SPANS = 32
PAGE_TIMEOUT_S = 30.0
RECENT_WINDOWS = 30
SWEEP_S = 10.0
ARRIVING_S = 6.0
RETRY_S = 0.25
Pages = AsyncIterator[list[Value]]


class AntiEntropy:
    def __init__(
        self,
        config: ReplicaConfig,
        state: DurableState,
        peers: Peers,
        voting: VotingFloor,
        give_way: Callable[[], Awaitable[None]],
        tokens: StopTokens,
        until_floored: Callable[[], Awaitable[None]],
    ) -> None:
        self._config = config
        self._state = state
        self._peers = peers
        self._voting = voting
        self._tokens = tokens
        self._give_way = give_way
        self._until_floored = until_floored
        self._wanted: dict[str, Signal] = defaultdict(Signal)
        self._published: dict[str, int] = {}
        self._pages: dict[str, int] = {}
        self._fetching: dict[str, Counter[int]] = defaultdict(Counter)
        self._sweep_wanted = Signal()
        self.fetched = 0
        self.to_fetch = 0
        self.disputed: dict[int, int] = {}
        """By span, a window whose contents differ from a peer's, with no majority to say which is right."""
        self._booted_spans: list[int] = []
        self._awaits_source = False

    def suspect(self, window: int) -> None:
        """Wakes the repair, since a peer may hold something newer from this window on."""
        if window < self._recent():
            self._sweep_wanted.fire()
        for wanted in self._wanted.values():
            wanted.fire()

    def hear(self, peer: str, heartbeat: Heartbeat) -> None:
        """Called at each heartbeat. A window that the peer had at the last one should be here by now."""
        if self._published.get(peer, FOREVER) > self._state.newest_window:
            self._wanted[peer].fire()
        self._published[peer] = heartbeat.published_window

    async def keep_history(self) -> None:
        if not self._voting.caught_up:
            await together(self._catch_up_from_all(), self._keep_up_meanwhile())
            self._voting.catch_up()
            log.info("cell %s has caught up, with %d windows fetched", self._config.cell, self.fetched)
        while True:
            await self._sweep_wanted.wait(until_tick_s(SWEEP_S))
            for peer in self._peers.heard():
                with suppress(Unavailable):
                    await self._sweep(peer)
            if self._state.store.lost and len(self._peers.heard()) == len(self._config.peers):
                with suppress(Unavailable):
                    await self._give_up_lost()
            await asyncio.sleep(RETRY_S)

    async def _keep_up_meanwhile(self) -> None:
        """While the catch-up waits for a node that is down, old windows may be revised, and need copies."""
        while True:
            await self._sweep_wanted.wait(SWEEP_S)
            heard = self._peers.heard()
            awaits_peer = self._voting.regained.ranges and len(heard) < len(self._config.peers)
            for peer in heard if awaits_peer or self._awaits_source else ():
                with suppress(Unavailable):
                    await self._sweep(peer)
            await asyncio.sleep(RETRY_S)

    async def compare(self, span: int) -> bool:
        """Compares a span's contents with the peers'. What both hold otherwise is fetched again.

        Replicas that agree on a serial can differ only if one was given files from elsewhere.
        Returns whether this replica's copy was the odd one.
        """
        state = self._state
        ours = await state.read(state.store.checksums(span))
        copies = [
            (await self._peers.ask(peer, AskChecksums(span), Spans)).spans for peer in self._peers.heard()
        ]
        differing = [
            {window for window, (serial, ours_) in ours.items() if _differs(copy.get(window), serial, ours_)}
            for copy in copies
        ]
        outvoted = set.intersection(*differing) if len(copies) > 1 else set()
        odd = [window for window in outvoted if copies[0][window] == copies[1][window]]
        self.disputed.pop(span, None)
        if odd:
            await state.read(state.store.discard(span, odd))
            self._sweep_wanted.fire()
        elif any(differing) and (outvoted or len(copies) == 1):
            self.disputed[span] = min(set.union(*differing))
        return bool(odd)

    async def keep_recent(self, peer: str) -> None:
        """Pulls the newest windows from a peer, in a loop of its own that no long catch-up can hold up."""
        while True:
            if peer in self._peers.heard():
                with suppress(Unavailable):
                    await self._keep_all(self._newer(peer, self._recent(), FOREVER, urgent=True))
            await self._wanted[peer].wait(until_tick_s(SWEEP_S * (6 if self._voting.caught_up else 0.5)))

    async def _catch_up_from_all(self) -> None:
        self._booted_spans = list(await self._state.read(self._state.store.spans()))
        while not await self._catch_up_from(*self._config.donors):
            pass
        await self._until_floored()

    async def _catch_up_from(self, sources: tuple[str, ...], peers: tuple[str, ...]) -> bool:
        """False if those changed meanwhile. Then it must begin again.

        Sources come first. One that has lost its disk may have passed something on to a peer before that.
        """
        owed, self._awaits_source = [*sources, *peers], False
        while (sources, peers) == self._config.donors:
            if not owed:
                return True
            for peer in self._peers.heard():
                with suppress(Unavailable):
                    await self._tokens.redeem(peer)
            due = [node for node in owed if node in sources] or [n for n in owed if n in self._peers.heard()]
            for node in due:
                with suppress(Unavailable):
                    await self._catch_up(node)
                    if owed == [node]:
                        await self._compare_newest()
                    owed.remove(node)
            if len(owed) == 1 and not due and await self._continues_predecessor():
                owed = []
            self._awaits_source = any(node in sources for node in owed)
            await asyncio.sleep(RETRY_S if owed else 0)
        return False

    async def _continues_predecessor(self) -> bool:
        """Whether its seat has forgotten nothing in the move, so that it can do without a peer that is down.

        Ask it after the copy, since the source may have restarted on an old disk in the middle.
        """
        config = self._config
        if config.sources != (config.predecessor,):
            return False
        with suppress(Unavailable):
            if (await self._peers.ask(config.predecessor, AskIntact(), Intact)).sure:
                return True
            config.predecessor = ""
        return False

    async def _give_up_lost(self) -> None:
        """Forgets lost serials that no peer has, after catching up from both as it would after a boot."""
        store = self._state.store
        lost = dict(store.lost)
        for peer in self._config.peers:
            await self._catch_up(peer)
        store.lost = {window: serial for window, serial in store.lost.items() if lost.get(window) != serial}

    async def _compare_newest(self) -> None:
        """Goes back from the newest span on the disk at the boot, for as long as this copy is the odd one."""
        for span in sorted(self._booted_spans, reverse=True):
            if not await self.compare(span):
                return

    async def _catch_up(self, peer: str) -> None:
        """Votes and reports first: whatever the peer drops meanwhile is in a value by the time we sweep."""
        await self._tokens.redeem(peer)
        digests = (await self._peers.ask(peer, AskOpen(self._config.node), Numbers)).by_window
        ours = await self._state.open_windows()
        wanted = sorted(
            window for window, digest in digests.items() if not digest or digest != ours.get(window)
        )
        while wanted:
            asked = AskWindows(wanted[: -PAGE_REPORTS - 1 : -1])
            theirs = await self._peers.ask(peer, asked, OpenWindows, PAGE_TIMEOUT_S)
            del wanted[-theirs.count :]
            await self._state.add_reports(packed(theirs.reports))
            for vote in theirs.votes:
                await self._state.adopt(vote)
            await self._give_way()
        await self._sweep(peer)

    async def _sweep(self, peer: str) -> None:
        state, floor = self._state, self._voting.floor()
        digest = state.digest(floor, FOREVER)
        reply = await self._peers.ask(peer, AskSpans(floor, digest), Spans)
        if not (theirs := reply.spans):
            self.to_fetch = self.fetched
            return
        ours = await state.read(state.store.spans())
        differing = [span for span in theirs if theirs[span] != ours.get(span) and span >= floor // SPAN]
        lacking = sum(max(0, theirs[span][0] - ours.get(span, (0, 0))[0]) for span in differing)
        self.to_fetch = self.fetched + lacking
        await self._keep_all(self._newer_spans(peer, reply, sorted(differing, reverse=True), floor))
        self.to_fetch = self.fetched

    async def _newer_spans(self, peer: str, reply: Spans, wanted: list[int], floor: int) -> Pages:
        while wanted:
            count = await self._adopt_stubs(peer, wanted[:PAGE_SPANS]) if reply.has_stubs else len(wanted)
            for span in wanted[:count]:
                first, end = span * SPAN, (span + 1) * SPAN
                if self._state.digest(first, end) != reply.spans[span][1]:
                    async for page in self._newer(peer, max(floor, first), end, urgent=False):
                        yield page
            del wanted[:count]

    async def _adopt_stubs(self, peer: str, spans: list[int]) -> int:
        """Returns how many of the spans the peer has answered for."""
        await self._give_way()
        page = await self._peers.ask(peer, AskStubs(spans), Stubs, PAGE_TIMEOUT_S)
        await self._state.adopt_stubs(page.stubs)
        self.fetched = min(self.fetched + sum(len(stub.serials) for stub in page.stubs), self.to_fetch)
        return page.count

    async def _newer(self, peer: str, first: int, end: int, urgent: bool) -> Pages:
        state = self._state
        theirs = (await self._peers.ask(peer, AskSerials(first, end), Numbers)).by_window
        until_s = monotonic_s() + (ARRIVING_S if end > self._recent() else 0)
        while True:
            ours = await state.read(state.store.serials(first, end))
            wanted = [
                window for window in theirs if theirs[window] > ours.get(window, state.void_serials(window))
            ]
            if not wanted or not self._is_on_its_way(wanted, until_s):
                break
            await state.changed.wait(RETRY_S)
        wanted.sort(reverse=True)
        while wanted:
            yield (page := await self._fetch(peer, wanted, urgent))
            del wanted[: len(page)]

    def _is_on_its_way(self, windows: list[int], until_s: float) -> bool:
        """On a narrow link, whether one of these is being fetched, or until then may be arriving."""
        traffic, heard = self._peers.traffic, self._peers.heard()
        if any(map(traffic.is_slowed, heard)) and any(
            not self._fetching[peer].keys().isdisjoint(windows) for peer in heard
        ):
            return True
        return monotonic_s() < until_s and any(map(traffic.is_arriving, heard))

    async def _fetch(self, peer: str, wanted: list[int], urgent: bool) -> list[Value]:
        """The values of the first few of these windows."""
        if not urgent:
            await self._give_way()
        asked_s, pages = monotonic_s(), self._pages.get(peer, 1)
        asked = AskValues(wanted[: pages * PAGE_WINDOWS], pages)
        self._fetching[peer].update(asked.windows)
        try:
            return (await self._peers.ask(peer, asked, Values, PAGE_TIMEOUT_S)).values
        finally:
            self._fetching[peer] -= Counter(asked.windows)
            quick = monotonic_s() - asked_s < PAGES_S
            if not urgent:
                self._pages[peer] = min(pages + 1, PAGES_MAX) if quick else max(pages // 2, 1)

    async def _keep_all(self, pages: Pages) -> None:
        """Each is written while the next travels. More at once could overload a slow link."""

        async def following() -> list[Value] | None:
            return await anext(pages, None)

        async with Background() as ahead:
            page = await following()
            while page is not None:
                fetching = ahead.attempt(following())
                await self._keep(page)
                page = await outcome(fetching)

    async def _keep(self, values: list[Value]) -> None:
        await self._state.commit(values)
        self.fetched += len(values)
        self.to_fetch = max(self.to_fetch, self.fetched)

    def _recent(self) -> int:
        newest = self._state.newest_window
        known = max([newest, *(heartbeat.newest_window for heartbeat in self._peers.heard().values())])
        return max(known - RECENT_WINDOWS, self._voting.floor())


def _differs(theirs: tuple[int, int] | None, serial: int, checksum: int) -> bool:
    return theirs is not None and theirs[0] == serial and theirs[1] != checksum


async def answer(
    state: DurableState, request: CatchUpRequest
) -> Numbers | OpenWindows | Spans | Values | Stubs | PointerAnswer:
    """A replica answers these even while it catches up itself, or two restarts would wait for each other."""
    store = state.store
    match request:
        case AskOpen():
            return Numbers(await state.open_windows())
        case AskWindows(windows):
            return await _open_page(state, windows)
        case AskSpans(first, digest):
            same = digest == state.digest(first, FOREVER)
            return Spans({} if same else await state.read(store.spans()), bool(store.pointers))
        case AskSerials(first, end):
            return Numbers(await state.read(store.serials(first, end)))
        case AskChecksums(span):
            return Spans(await state.read(store.checksums(span)))
        case AskValues(windows, pages):
            return await _page(state, windows, min(pages, PAGES_MAX) * PAGE_BYTES)
        case AskStubs(spans):
            return await _stubs_page(state, spans)
        case AskPointer(span):
            return PointerAnswer(store.pointers.get(span))


async def _stubs_page(state: DurableState, spans: list[int]) -> Stubs:
    stubs, size = list[Stub](), 0
    for count, span in enumerate(spans):
        if size >= PAGE_BYTES:
            return Stubs(count, stubs)
        if stub := await state.read(state.store.stub(span)):
            stubs.append(stub)
            size += sum(map(len, stub.summaries.values()))
    return Stubs(len(spans), stubs)


async def _open_page(state: DurableState, windows: list[int]) -> OpenWindows:
    sizes = (len(state.waiting[window].ids) if window in state.waiting else 0 for window in windows)
    page = windows[: max(bisect_right(list(accumulate(sizes)), PAGE_REPORTS), 1)]
    votes = [vote for window in page for vote in state.votes.get(window, {}).values()]
    return OpenWindows(len(page), votes, await state.read(state.store.reports(*page)))


async def _page(state: DurableState, windows: list[int], bytes_max: int) -> Values:
    if not (values := await state.read(state.store.values(windows, bytes_max))):
        raise Unavailable("the window has passed out of retention")
    return Values(values)
