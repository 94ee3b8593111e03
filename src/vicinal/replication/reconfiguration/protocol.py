"""Decides which configuration follows the newest one, so that all nodes have the same chain.

Attempts are numbered. The *registrars*, whom the newest configuration names, choose by single-decree Paxos
between the configuration and no change. No change may be proposed at any time, which is how an abandoned
attempt ends. An edit takes no fences, since each block names the configuration that it was built under.
One that alters results is safe only once it has been found on a write quorum: see `core.quorums`.

A recut must give each window to exactly one plan's cells. So nodes first *fence* the old cells: they promise
to leave alone every window from the new plan's first, until the attempt is decided. A recut may be proposed
only once every replica of every old cell is fenced. A majority's fences would not do. A replica that missed
the change and one that has since lost its disk are a majority too, and to them it would look like a power
cut, after which they must publish.

A registrar that has started may have forgotten votes, so it first takes over those of enough others to meet
every majority that it was part of. With itself, they are a write quorum. If they show that the open attempt
is undecided, it cannot have voted in a later one, and need not hear that one's new registrars.
"""

import asyncio
from collections.abc import Callable, Collection
from contextlib import suppress
from random import Random
from typing import Any, Protocol, TypeVar

from msgspec.structs import replace

from vicinal.aio import Background, Signal, monotonic_s, outcome, surviving, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import Quorum, majority
from vicinal.replication import acceptor
from vicinal.replication.messages import Done, Nack, Promise
from vicinal.replication.reconfiguration.messages import (
    NO_VOTE,
    AcceptorState,
    AskAcceptor,
    AskPlan,
    Attempt,
    Fence,
    Fenced,
    Nudge,
    Packed,
    Poll,
    Reply,
    Request,
    Standing,
)
from vicinal.replication.store import FOREVER, Ballot, Value

T = TypeVar("T")
ASK_S = 10.0
TRANSFER_S = 60.0
HEAR_S = 1.5
GOSSIP_S = 1.0
CURRENT_S = 3.0
"""For this long after a peer was asked, its answer stands for what it has decided."""
RETRY_S = 0.25
PATIENCE_S = 4.0
PATIENCE_S_MAX = 30.0
"""A fence is taken to be abandoned halfway to its window, within these limits."""
FAILOVER_DELAY_S = 2.0
"""Each registrar waits this much longer than the one before."""


class Host(Protocol):
    """What the protocol needs from its node. Whatever fails raises `Unavailable`."""

    def newest_configuration(self) -> int:
        """The newest configuration's number."""

    def registrars(self) -> tuple[str, ...]:
        """The registrars of the newest configuration."""

    def standing(self) -> Standing: ...

    def hear_answer(self, peer: str, asked_s: float, state: AcceptorState) -> bool:
        """Told of a peer's state, once all in it is taken over. Returns whether the start read is done."""

    def holders(self, window: int) -> Collection[str]:
        """The replicas of the cells that have this window or a later one. A plan may have yet to begin."""

    def until_s(self, window: int) -> float:
        """How long until the window begins. Only speed depends on it."""

    def check_untouched(self, window: int) -> None:
        """Raises unless it is sure that its cells have no report or vote of this window or a later one."""

    async def call(self, peer: str, request: Request, timeout_s: float) -> Any: ...

    async def save(self, state: AcceptorState) -> None: ...

    async def packed(self, number: int) -> bytes: ...

    async def install(self, packed: bytes) -> None:
        """Stores the next configuration. A recut ends the old cells where it begins."""


class Reconfiguration:
    """The protocol, for one boot of one node. Like a replica, it assumes that its disk may be old."""

    def __init__(
        self, name: str, state: AcceptorState | None, host: Host, background: Background, random: Random
    ):
        self.state = (
            state
            if state and state.attempt[0] == host.newest_configuration()
            else AcceptorState((host.newest_configuration(), 0))
        )
        self._saved = self.state
        self._name = name
        self._host = host
        self._background = background
        self._boot_number = random.getrandbits(64)
        self._boot = f"{name}.{self._boot_number:x}"
        self._round = 0
        self._heard = {name}
        """The nodes whose fence and vote it has taken over since the boot."""
        self._forgot_nothing = False
        """Whether it has found an attempt undecided since the boot."""
        self._asked_s: dict[str, float] = {}
        """When each peer was asked for what was last learned from it."""
        self._abandoned: tuple[Attempt, float] | None = None
        """An attempt with fences or an accepted value, and when to give it up."""
        self._news: dict[str, Signal] = {}
        self._writing = asyncio.Lock()
        self._proposing = asyncio.Lock()

    @property
    def registrars(self) -> tuple[str, ...]:
        return self._host.registrars()

    def unheard(self) -> list[str]:
        """The registrars that this one has yet to hear, unless it has heard enough to vote."""
        if self._forgot_nothing or self._name not in self.registrars or self._has_heard_enough():
            return []
        return sorted(set(self.registrars) - self._heard)

    def hurry(self) -> None:
        """Asks every peer for its news now."""
        for news in self._news.values():
            news.fire()

    def nudge(self) -> None:
        """Has every peer ask for this node's news now."""
        for peer in self._news:
            self._background.attempt(self._host.call(peer, Nudge(self._name), ASK_S))

    def is_current(self) -> bool:
        """Whether it has lately learned from a majority of the registrars."""
        since_s = monotonic_s() - CURRENT_S
        heard = {self._name, *(peer for peer, at_s in self._asked_s.items() if at_s > since_s)}
        return 2 * len(heard.intersection(self.registrars)) > len(self.registrars)

    async def handle(self, request: Request) -> Reply | Promise | Nack | Done:
        match request:
            case AskAcceptor(with_vote):
                vote = self.state.vote if with_vote else NO_VOTE
                return replace(self.state, vote=vote, boot=self._boot_number, standing=self._host.standing())
            case AskPlan(number):
                return Packed(await self._host.packed(number))
            case Fence(attempt, window):
                async with self._writing:
                    self._check_attempt(attempt)
                    self._host.check_untouched(window)
                    self.state = replace(self.state, fence=min(self.state.fence, window))
                    await self._save()
                return Fenced(self._boot)
            case Poll():
                return await self._vote(request)
            case Nudge(sender):
                self._news.get(sender, Signal()).fire()
                return Done()

    async def propose(
        self, attempt: Attempt, fence: int | None, packed: bytes, check: Callable[[], None] = lambda: None
    ) -> None:
        """Tries to make `packed` the next configuration, and returns once the attempt is decided either way.

        An error leaves the outcome open. `fence` is a recut's first window, and None for an edit. `check`
        may refuse it at the last moment at which it can still be dropped.
        """
        async with self._proposing:
            ballot, choice = await self._prepare(attempt)
            if choice is None:
                check()
            if choice is None and fence is not None:
                try:
                    await self._fence_cells(Fence(attempt, fence))
                except Unavailable:
                    await self._decide(attempt, ballot, b"")
                    raise
            await self._decide(attempt, ballot, packed if choice is None else choice)

    async def follow(self, peer: str) -> None:
        """Learns from one peer, for ever."""
        news = self._news[peer] = Signal()
        while True:
            has_read = peer in self._heard
            with surviving(f"learn changes from {peer}"):
                has_read = await self.learn_from(peer)
            await news.wait(until_tick_s(GOSSIP_S) if has_read else RETRY_S)

    async def learn_from(self, peer: str) -> bool:
        """Fetches a peer's newer configurations and, the first time, takes over its fence and vote.

        Returns whether the start read is done.
        """
        first, asked_s = peer not in self._heard, monotonic_s()
        theirs: AcceptorState = await self._host.call(peer, AskAcceptor(first), ASK_S if first else HEAR_S)
        while (number := self._host.newest_configuration() + 1) <= theirs.attempt[0]:
            packed: Packed = await self._host.call(peer, AskPlan(number), TRANSFER_S)
            await self._install(number, packed.plan)
        async with self._writing:
            ours = self.state if self.state.attempt >= theirs.attempt else AcceptorState(theirs.attempt)
            if first and ours.attempt == theirs.attempt:
                ours = _taken_over(ours, theirs)
            if ours != self.state:
                self.state = ours
                await self._save()
        self._heard.add(peer)
        self._asked_s[peer] = asked_s
        if peer in self.registrars:  # A lone registrar learns nothing of its own votes from other nodes.
            self._note_if_undecided()
        self._note_open_attempt(theirs)
        return self._host.hear_answer(peer, asked_s, theirs)

    async def learn(self, attempt: Attempt, packed: bytes) -> None:
        """Takes what the operator has learned from a node that this one may not reach."""
        if packed:
            await self._install(attempt[0], packed)
        async with self._writing:
            if self.state.attempt[0] == attempt[0] and self.state.attempt < attempt:
                self.state = AcceptorState(attempt)
                await self._save()

    async def end_abandoned_attempts(self) -> None:
        """Finishes or undoes each attempt that its proposer has left, for ever.

        A fence stops publishing at its window, and a half-made edit must not surface later.
        """
        while True:
            is_open = self._abandoned and self._abandoned[0] == self.state.attempt
            await asyncio.sleep(RETRY_S if is_open else until_tick_s(GOSSIP_S))
            self._note_open_attempt(self.state)
            attempt, due_s = self._abandoned or ((0, 0), 0.0)
            if attempt != self.state.attempt or self._name not in self.registrars or self._proposing.locked():
                continue
            if monotonic_s() > due_s + FAILOVER_DELAY_S * self.registrars.index(self._name):
                self._abandoned = (attempt, monotonic_s() + PATIENCE_S)
                with suppress(Unavailable):
                    async with self._proposing:
                        ballot, choice = await self._prepare(attempt)
                        await self._decide(attempt, ballot, choice or b"")

    def _has_heard_enough(self) -> bool:
        return Quorum.of_registrars(self.registrars).is_met_by(self._heard)

    def _note_if_undecided(self) -> None:
        self._forgot_nothing |= self._has_heard_enough() and not self.state.vote.value

    def _note_open_attempt(self, state: AcceptorState) -> None:
        known = self._abandoned is not None and self._abandoned[0] == state.attempt
        fenced = state.fence < FOREVER
        if (fenced or state.vote.value) and state.attempt == self.state.attempt and not known:
            until_s = self._host.until_s(state.fence) if fenced else 0.0
            patience_s = min(max(until_s / 2, PATIENCE_S), PATIENCE_S_MAX)
            self._abandoned = (state.attempt, monotonic_s() + patience_s)

    async def _fence_cells(self, asked: Fence) -> None:
        """Fences every replica, asking each twice.

        A node that answers both times in one boot and then loses its disk finds the fence again on a peer's,
        because every fence that counts was on disk before its second answer.
        """
        nodes = sorted(self._host.holders(asked.window))
        once, twice = await self._ask_for(asked, nodes), await self._ask_for(asked, nodes)
        if restarted := [node for node in nodes if once[node] != twice[node]]:
            raise Unavailable(f"{' and '.join(restarted)} restarted during the change")

    async def _ask_for(self, asked: Fence, nodes: list[str]) -> dict[str, Fenced]:
        """Sends the fence to all these nodes, and raises as soon as one fails."""

        async def ask(node: str) -> Any:
            return await (self.handle(asked) if node == self._name else self._host.call(node, asked, ASK_S))

        answers = await asyncio.gather(*(outcome(self._background.attempt(ask(node))) for node in nodes))
        return dict(zip(nodes, answers, strict=True))

    async def _prepare(self, attempt: Attempt) -> tuple[Ballot, bytes | None]:
        """Runs Paxos's first phase. Returns the ballot, and the choice that may already have been made."""
        self._round = max(self._round, self.state.vote.promised[0]) + 1
        ballot = (self._round, self._boot)
        promises: list[Promise] = await self._majority(Poll(attempt, ballot))
        value = max(promises, key=lambda promise: promise.accepted).value
        return ballot, value.detail if value else None

    async def _decide(self, attempt: Attempt, ballot: Ballot, choice: bytes) -> None:
        await self._majority(Poll(attempt, ballot, choice))
        if choice:
            await self._install(attempt[0] + 1, choice)
        async with self._writing:
            if self.state.attempt == attempt:
                self.state = AcceptorState((attempt[0], attempt[1] + 1))
                await self._save()
        self.nudge()

    async def _majority(self, poll: Poll) -> list[Any]:
        """Collects a majority's replies. Our vote is on disk before a peer hears of it.

        Of three registrars, one that then loses its disk finds the vote again on ours. Of more, it need not
        hear this one, so the voters count only if none has restarted by the time that all have voted.
        """
        registrars, ours = self.registrars, self._unless_outbid(await self._vote(poll))
        recheck = Quorum.of_registrars(registrars).writers < len(registrars)

        async def ask(peer: str) -> tuple[str, int, Any]:
            boot = await self._boot_of(peer) if recheck else 0
            reply = await self._host.call(peer, poll, TRANSFER_S if poll.choice else ASK_S)
            return peer, boot, self._unless_outbid(reply)

        calls = [self._background.attempt(ask(peer)) for peer in registrars if peer != self._name]
        votes = await _first_results(calls, majority(len(registrars)) - 1)
        for peer, boot, _ in votes if recheck else ():
            if await self._boot_of(peer) != boot:
                raise Unavailable(f"{peer} restarted during the change")
        return [ours, *(reply for _, _, reply in votes)]

    async def _boot_of(self, peer: str) -> int:
        state: AcceptorState = await self._host.call(peer, AskAcceptor(False), ASK_S)
        return state.boot

    def _unless_outbid(self, reply: Promise | Done | Nack) -> Promise | Done:
        if isinstance(reply, Nack):
            self._round = max(self._round, reply.promised[0])
            raise Unavailable("another change is being decided")
        return reply

    async def _vote(self, poll: Poll) -> Promise | Done | Nack:
        async with self._writing:
            self._check_attempt(poll.attempt)
            if self._name not in self.registrars:
                raise Unavailable(f"{self._name} does not decide changes")
            if unheard := self.unheard():
                raise Unavailable(f"{self._name} has not heard {' or '.join(unheard)} since it started")
            self._note_if_undecided()
            reply: Promise | Done | Nack
            if poll.choice is None:
                vote, reply = acceptor.on_prepare(self.state.vote, poll.ballot)
            else:
                vote, reply = acceptor.on_accept(
                    self.state.vote, poll.ballot, Value(0, 0, b"", b"", poll.choice)
                )
            self.state = replace(self.state, vote=vote)
            await self._save()
            return reply

    async def _install(self, number: int, packed: bytes) -> None:
        async with self._writing:
            if number == self._host.newest_configuration() + 1:
                await self._host.install(packed)
                self.state = AcceptorState((self._host.newest_configuration(), 0))

    async def _save(self) -> None:
        if self.state != self._saved:
            await self._host.save(self.state)
            self._saved = self.state

    def _check_attempt(self, attempt: Attempt) -> None:
        if attempt != self.state.attempt:
            raise Unavailable(
                f"{self._name} is {'behind' if attempt > self.state.attempt else 'past'} that change"
            )


async def _first_results(calls: list[asyncio.Task[T]], needed: int) -> list[T]:
    """The results of the first calls to succeed. Raises `Unavailable` as soon as too many have failed."""
    results: list[T] = []
    failures: dict[str, None] = {}
    while len(results) < needed:
        if len(results) + len(calls) < needed:
            raise Unavailable(f"no majority: {'; '.join(failures)}")
        ended, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
        for call in [call for call in calls if call in ended]:
            calls.remove(call)
            try:
                results.append(await outcome(call))
            except Unavailable as error:
                failures[str(error)] = None
    return results[:needed]


def _taken_over(ours: AcceptorState, theirs: AcceptorState) -> AcceptorState:
    """Merges a peer's state into ours, in case we have forgotten part of this attempt."""
    return AcceptorState(ours.attempt, min(ours.fence, theirs.fence), acceptor.merged(ours.vote, theirs.vote))
