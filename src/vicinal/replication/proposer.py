"""Takes one window to its next serial."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from random import Random

from vicinal.aio import Background, monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.replication import acceptor
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import Builder, NodeServices, ReplicaConfig
from vicinal.replication.messages import (
    Accept,
    AskSerials,
    AskValues,
    Commit,
    Decided,
    Done,
    Nack,
    Numbers,
    Prepare,
    Promise,
    Reply,
    Values,
)
from vicinal.replication.pack import IdSet, Pack, packed
from vicinal.replication.peers import Peers
from vicinal.replication.permissions import VOTE, ReplicaPermissions
from vicinal.replication.recovery.anti_entropy import RECENT_WINDOWS
from vicinal.replication.store import Ballot, Value

log = logging.getLogger(__name__)
TRIES = 6
BACKOFF_S = 0.03
RIVAL_S = 3.0
YIELD_TIMES, YIELD_S_MAX = 3, 5.0
OTHER_PEER_S = 0.5
"""How long a live window waits for a second peer to say which blocks it has."""


def _settles(reply: Reply) -> bool:
    return not isinstance(reply, Nack)


class Proposer:
    def __init__(
        self,
        config: ReplicaConfig,
        state: DurableState,
        peers: Peers,
        permissions: ReplicaPermissions,
        services: NodeServices,
        builder: Builder,
        background: Background,
        random: Random,
    ) -> None:
        self._config = config
        self._state = state
        self._peers = peers
        self._permissions = permissions
        self._services = services
        self._builder = builder
        self._background = background
        self._random = random
        self.boot = f"{config.node}.{random.getrandbits(64):x}"
        self._round = 0
        self._prepared: dict[tuple[int, int], tuple[Ballot, asyncio.Task[list[Reply]]]] = {}
        """By window and serial. Each is taken out for its one accept phase."""
        self.held_before: Callable[[], int] = lambda: 0
        """No block is built for an earlier window, since the archive may have one that the cell has lost."""

    def check(self, window: int) -> None:
        """Raises `Unavailable` if this replica may not vote on the window."""
        self._permissions.require(VOTE, window)

    def require_unheld(self, window: int) -> None:
        if window < self.held_before():
            raise Unavailable(f"{self._config.node} has yet to see what the archive has of that time")

    def prepare(self, window: int) -> None:
        """Begins the prepare phase for a window's first block, so that it is over when the block is built."""
        self.check(window)
        floor = max(self._state.void_serials(window), self._services.serial_floor(window))
        if (slot := (window, floor + 1)) not in self._prepared:
            self._prepared = {key: each for key, each in self._prepared.items() if abs(key[0] - window) < 2}
            ballot = self._ballot(*slot)
            self._prepared[slot] = ballot, self._background.attempt(self._majority(Prepare(*slot, ballot)))

    async def learn_before(self, window: int) -> None:
        """Fetches the recent blocks that this replica lacks altogether, as far as a majority has them.

        Readers are shown a block once any majority has it. Alerts carry over from block to block, so one that
        is built without it could undo what they were told.
        """
        state, peers = self._state, self._peers
        first = max(window - RECENT_WINDOWS, self._config.first_window, self._services.retention.first_kept())
        lacking = set(range(first, window)).difference(await state.read(state.store.serials(first, window)))
        if not (lacking and self._config.peers):
            return
        theirs = await peers.ask_any(asked := AskSerials(first, window))
        assert isinstance(theirs, Numbers)
        lacking -= await self._fetch(lacking, theirs)
        # A replica that may have lost its disk makes no majority, so then each prompt peer is asked.
        for peer in peers.prompt():
            if lacking and not self._all_remember(min(lacking)):
                with suppress(Unavailable):
                    theirs = await peers.ask(peer, asked, Numbers, OTHER_PEER_S)
                lacking -= await self._fetch(lacking, theirs)

    def _all_remember(self, first: int) -> bool:
        """Whether every replica is known to be trusted from this window on."""
        trusted = sum(said.trusted_from <= first for said in self._peers.heard().values())
        return trusted == len(self._config.peers) and self._permissions.voting.first <= first

    async def _fetch(self, windows: set[int], theirs: Numbers) -> set[int]:
        """Commits those of the windows for which a peer has given a serial, and returns them."""
        state = self._state
        found = {each for each in windows if theirs.by_window.get(each, 0) > state.void_serials(each)}
        wanted = sorted(found)
        while wanted:
            page = await self._peers.ask_any(AskValues(wanted))
            assert isinstance(page, Values)
            await state.commit(page.values)
            del wanted[: len(page.values)]
        return found

    async def advance(
        self,
        window: int,
        arrived: Sequence[Pack] = (),
        stands: Callable[[], Awaitable[bool]] | None = None,
    ) -> None:
        """Returns once the window has a newer value, ours or a rival's, or turns out to need none.

        The block absorbs the stored reports, and those that have `arrived` and may not be on disk yet.
        Once it is built, `stands` may withdraw it.
        """
        state = self._state
        self.check(window)
        self.require_unheld(window)
        previous = await state.read(state.store.value(window))
        used = previous.used if previous else b""
        reports = Pack.joined(window, arrived)
        if (waiting := state.waiting.get(window)) and waiting.ids - IdSet(used + reports.ids):
            reports = Pack.joined(window, [reports, *packed(await state.read(state.store.reports(window)))])
        reports = reports.without(IdSet(used))
        last = previous.serial if previous else state.void_serials(window)
        serial = max(last, floor := self._services.serial_floor(window)) + 1
        if (
            previous
            and not reports
            and not any(last < each <= serial for each in state.votes.get(window, ()))
        ):
            await state.settle(previous)
            return
        due = None if previous else self._services.due(window)
        summary, detail = await self._builder.build(window, previous, reports.bodies)
        if stands and not await stands():
            return
        if last < floor or (last and not previous):
            summary, detail = self._services.raise_versions(summary, detail, serial - 1)
        await self.propose(Value(window, serial, used + reports.ids, summary, detail), due)

    async def amend(self, window: int, change: Callable[[Value], Awaitable[tuple[bytes, bytes]]]) -> None:
        """Proposes what `change` makes of the window's block, if that is another, with no more reports."""
        self.check(window)
        old = await self._state.read(self._state.store.value(window))
        if not old or old.serial <= self._services.serial_floor(window):
            return
        if (parts := await change(old)) != (old.summary, old.detail):
            await self.propose(Value(window, old.serial + 1, old.used, *parts))

    async def raise_above_floors(self, first: int, end: int, give_way: Callable[[], Awaitable[None]]) -> None:
        """Publishes again each of these windows that is not yet above its floor, with the same values."""
        state = self._state
        for window, serial in (await state.read(state.store.serials(first, end))).items():
            if serial <= (floor := self._services.serial_floor(window)):
                await give_way()
                if (old := await state.read(state.store.value(window))) and old.serial <= floor:
                    parts = self._services.raise_versions(old.summary, old.detail, floor)
                    await self.propose(Value(window, floor + 1, old.used, *parts))

    async def propose(self, value: Value, due: int | None = None) -> None:
        """Returns once its serial is decided, for it or for a rival. It must follow the committed value."""
        began_s = monotonic_s()
        for attempt in range(TRIES):
            nack = await self._try(value, due)
            if nack is None:
                return
            log.debug(
                "window %d of cell %s is promised to %s", value.window, self._config.cell, nack.promised
            )
            self._round = max(self._round, nack.promised[0])
            await asyncio.sleep(self._random.uniform(0.2, 1) * BACKOFF_S * 2**attempt)
            if await self._rival_wins(value, nack.promised[1].rpartition(".")[0], monotonic_s() - began_s):
                return
        raise Unavailable("rival proposers kept outbidding")

    async def _rival_wins(self, value: Value, rival: str, spent_s: float) -> bool:
        """On a narrow link or a busy node, a rival's vote outlasts any backoff.

        So a rival that is earlier in the cell's order is left alone, for longer than our tries have taken.
        """
        traffic, replicas, began_s = self._peers.traffic, self._config.replicas, monotonic_s()
        is_earlier = (
            rival in replicas[: replicas.index(self._config.node)] if self._config.node in replicas else False
        )
        yield_s = min(YIELD_TIMES * spent_s, YIELD_S_MAX) if is_earlier else 0.0

        def may_be_voting(waited_s: float) -> bool:
            heard = self._peers.heard()
            is_slowed = any(traffic.is_slowed(peer) or traffic.is_arriving(peer) for peer in heard)
            return (waited_s < yield_s and rival in heard) or (waited_s < RIVAL_S and is_slowed)

        while may_be_voting(monotonic_s() - began_s):
            await self._state.changed.wait(BACKOFF_S)
            if await self._state.serial(value.window) >= value.serial:
                return True
        return False

    def _ballot(self, window: int, serial: int) -> Ballot:
        """A new one, above any that this replica has promised."""
        vote = self._state.votes.get(window, {}).get(serial)
        self._round = max(self._round, vote.promised[0] if vote else 0) + 1
        return self._round, self.boot

    async def _promises(self, window: int, serial: int) -> tuple[Ballot, list[Reply]]:
        if prepared := self._prepared.pop((window, serial), None):
            with suppress(Unavailable):
                return prepared[0], await outcome(prepared[1])
        ballot = self._ballot(window, serial)
        return ballot, await self._majority(Prepare(window, serial, ballot))

    async def _try(self, value: Value, due: int | None) -> Nack | None:
        ballot, replies = await self._promises(value.window, value.serial)
        if due is not None and due != self._services.due(value.window):
            raise Unavailable("the block was built before an edit of its window was fetched")
        if isinstance(replies[-1], Promise):
            promises = [reply for reply in replies if isinstance(reply, Promise)]
            value = acceptor.value_to_propose(promises, value)
            replies = await self._majority(Accept(ballot, value))
        match replies[-1]:
            case Nack() as nack:
                return nack
            case Decided(decided):
                await self._state.commit([decided])
            case Done():
                for peer in self._config.peers:
                    commit = Commit(value.window, value.serial, ballot)
                    self._background.attempt(self._peers.ask(peer, commit, Done))
                await self._state.commit([value])
        return None

    async def _majority(self, request: Prepare | Accept) -> list[Reply]:
        """Our reply, then a peer's if ours was a yes. The last one is the outcome.

        Our vote is on disk before a peer hears of it. A peer that answers, loses its disk and catches up
        therefore finds its own vote again on ours.
        """
        # Again, since the window may have been retracted while its block was built.
        self.check(request.window if isinstance(request, Prepare) else request.value.window)
        ours = await self._state.vote(request)
        if isinstance(ours, Nack | Decided) or not self._config.peers:
            return [ours]
        return [ours, await self._peers.ask_any(request, _settles)]
