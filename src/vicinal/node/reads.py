"""The node's side of reads: it keeps the read process running, and answers it and its peers' own."""

import asyncio
import itertools
import logging
import os
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager, suppress

import msgspec

from vicinal.aio import Background, Batcher, Signal, monotonic_s, together, until_tick_s
from vicinal.alerts.stoppages import Stoppage
from vicinal.core.errors import Unavailable
from vicinal.node.cell import HeldCell
from vicinal.node.messages import reader as asks
from vicinal.node.messages.restarts import AskToStop, Obstacles
from vicinal.replication.messages import Done
from vicinal.replication.store import Claim, Value
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.schema.upstream import OUTAGE_NEWS, NodeStatus
from vicinal.site.auth.tokens import RELOAD_S, Access

log = logging.getLogger(__name__)
READER = "vicinal.node.reader"
RESTART_S = 1.0
HINT_S = 5.0
OUTAGES_S = 60.0
SILENCE_S = 120.0
"""A read process that has answered no hint for this long has hung."""
ALLOCATORS = {
    "MALLOC_ARENA_MAX": "1",
    "MALLOC_MMAP_THRESHOLD_": str(2 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(16 << 20),
}
"""One heap for all threads, which gives large answers back. Else each keeps the most that it has needed."""


class ReadProcess:
    def __init__(
        self,
        arguments: list[str],
        cells: Mapping[str, HeldCell],
        background: Background,
        access: Access,
        status: Callable[[bool], NodeStatus],
        submit: Callable[[str, bytes], Awaitable[tuple[int, bytes]]],
        check_plan: Callable[[int], None],
        may_last: Callable[[int], bool],
        obstacles: Callable[[], Awaitable[list[str]]],
        stoppages: Callable[[], Awaitable[list[Stoppage]]],
        has_time: Callable[[], bool],
        on_damage: Callable[[], None] = lambda: None,
        narrow_peers: Callable[[], list[str]] = list,
    ) -> None:
        """`check_plan` refuses an asker who knows too few plans. Every answer is checked once it is made.

        `may_last` says that it would not refuse later either, unless `withdraw` is called first.
        """
        self._arguments = arguments
        self._cells = cells
        self._access = access
        self._has_time = has_time
        self._on_damage, self._narrow_peers = on_damage, narrow_peers
        self.credentials_changed, self._credentials_shared = Signal(), Signal()
        self._revision_obeyed: int | None = None
        """Of the credentials by which the read process may admit readers. None if there is no process."""
        self._status = status
        self._submit = submit
        self._check_plan = check_plan
        self._may_last = may_last
        self._obstacles = obstacles
        self._stoppages = stoppages
        self.listening_since_s: float | None = None
        self._withdrawals: int | None = None
        """The pipe on which lasting answers are withdrawn."""
        self._connection: RpcConnection | None = None
        self._hints: Batcher[tuple[str, int, int]] = Batcher(background, self._hint, 0.0)

    async def run(self) -> None:
        while True:
            self._connection = RpcConnection(
                "the read process", msgspec.msgpack.Decoder(asks.ToNode), self._answer, at_once=self._at_once
            )
            try:
                with _pipe() as (theirs, self._withdrawals):
                    arguments, self._revision_obeyed = [*self._arguments, str(theirs)], self._access.revision
                    try:
                        async with child(READER, arguments, self._connection, 0, [theirs], ALLOCATORS):
                            await together(self._connection.closed.wait(), self._share(self._connection))
                    finally:
                        self._withdrawals = self.listening_since_s = self._revision_obeyed = None
                log.error("the read process stopped; starting it again")
            except OSError as error:
                log.error("cannot start the read process: %s", error)
            await asyncio.sleep(RESTART_S)

    async def _share(self, connection: RpcConnection) -> None:
        """Keeps the read process to this one's credentials and clock."""
        access, shared = self._access, (-1, False)
        while True:
            state = access.revision, access.confirmed
            data = None if access.revision == shared[0] else access.data
            view = asks.Credentials(
                data, access.confirmed, access.now_s(), self._has_time(), self._narrow_peers()
            )
            with suppress(Unavailable):
                await connection.call(view, HINT_S)
                shared, self._revision_obeyed = state, state[0]
                self._credentials_shared.fire()
            if state == (access.revision, access.confirmed):
                await self.credentials_changed.wait(until_tick_s(RELOAD_S))

    async def until_credentials_obeyed(self) -> None:
        """Returns once the read process admits nobody whom this one refuses."""
        until_s = monotonic_s() + HINT_S
        self.credentials_changed.fire()
        while self._revision_obeyed not in (None, self._access.revision):
            if monotonic_s() > until_s:
                raise Unavailable("the read process has yet to take up the credentials")
            await self._credentials_shared.wait(RELOAD_S)

    async def drain(self, limit_s: float) -> None:
        """Closes the readers' port, and waits for the reads in progress."""
        if self._connection and self.listening_since_s is not None:
            with suppress(Unavailable):
                await self._connection.call(asks.Drain(), limit_s)

    def committed(self, cell: str, value: Value) -> None:
        self._hints.add([(cell, value.window, value.serial)])

    def withdraw(self) -> None:
        """Ends every lasting answer. The read process looks in the pipe before it counts one."""
        if self._withdrawals is not None:
            with suppress(BlockingIOError):  # A full pipe already says so.
                os.write(self._withdrawals, b"x")

    def configured(self) -> None:
        self.withdraw()
        if self._connection:
            with suppress(Unavailable):
                self._connection.tell(asks.Configured())

    async def answer_peer(self, request: asks.PeerRequest, plan: int) -> asks.PeerReply:
        """Answers the read process of another node."""
        if isinstance(request, asks.Holds):
            return self.holds(request.claims, plan)
        if self._connection is None:
            raise Unavailable("the read process is starting")
        answer: asks.Relayed = await self._connection.call(request, request.timeout_s, cancellable=True)
        self._check_plan(plan)
        return answer

    async def outages(self, request: bytes) -> bytes:
        """Asks this node's read process what receivers should know of outages."""
        if self._connection is None:
            raise Unavailable("the read process is starting")
        relay = asks.Relay(OUTAGE_NEWS, request, OUTAGES_S)
        relayed: asks.Relayed = await self._connection.call(relay, OUTAGES_S, cancellable=True)
        return relayed.answer

    def _at_once(self, ask: asks.Ask) -> asks.Confirmed | None:
        if not (type(ask) is asks.Confirm and ask.alone):
            return None
        holds = self.holds(ask.claims, ask.plan).holds
        for claim in itertools.compress(ask.claims, holds):
            self._cells[claim.cell].replica.state.store.on_change = self.withdraw
        return asks.Confirmed(holds, self._may_last(ask.plan))

    async def _answer(self, ask: asks.Ask) -> asks.Told:
        match ask:
            case asks.Confirm(claims, plan, alone=True):
                return self.holds(claims, plan)
            case asks.Confirm(claims, plan):
                self._check_plan(plan)  # Its refusal says more than that of a replica which waits for it.
                holds = await self._cell(claims[0].cell).confirm(claims)
                self._check_plan(plan)
                return asks.Confirmed(holds)
            case asks.AskStatus(whole):
                return asks.StatusReply(self._status(whole))
            case asks.AskDecidable(cell):
                replica = self._cell(cell).replica
                return asks.Decidable(replica.decidable() & replica.gaps.readable)
            case AskToStop():
                return Obstacles(await self._obstacles())
            case asks.AskStoppages():
                return asks.Stoppages(await self._stoppages())
            case asks.Listening():
                self.listening_since_s = monotonic_s()
                return Done()
            case asks.AskTrust():
                return asks.Trust(self._trusted_from())
            case asks.Submit(authorization, body):
                return asks.Submitted(*await self._submit(authorization, body))
            case asks.CopyModel(cell):
                return asks.Copied(*await self._cell(cell).model())
            case asks.Verify(cell, window):
                self._on_damage()
                with suppress(Unavailable):
                    await self._cell(cell).verify(window)
                return Done()

    def holds(self, claims: list[Claim], plan: int) -> asks.Confirmed:
        """A cell that cannot answer says no, so that it does not fail the others' claims."""
        holds = []
        for claim in claims:
            try:
                holds.append(self._cell(claim.cell).replica.holds(claim))
            except Unavailable:
                holds.append(False)
        self._check_plan(plan)
        return asks.Confirmed(holds)

    def _trusted_from(self) -> dict[str, list[int]]:
        """A resting cell hears no peers, and so knows nothing of them."""
        found = {}
        for name, cell in self._cells.items():
            with suppress(Unavailable):
                theirs = (
                    peer.regained.and_from(peer.trusted_from) for peer in cell.replica.peers.heard().values()
                )
                own, readable = cell.replica.voting.trusted, cell.replica.gaps.readable
                found[name] = [(each & readable).unbroken_from for each in (own, *theirs)]
        return found

    def _cell(self, cell: str) -> HeldCell:
        if cell not in self._cells:
            raise Unavailable(f"this node does not hold cell {cell}")
        return self._cells[cell]

    async def _hint(self, hints: list[tuple[str, int, int]]) -> None:
        if (connection := self._connection) is not None:
            try:
                await connection.call(asks.Committed(hints), HINT_S)
            except Unavailable:
                if monotonic_s() - connection.heard_s > SILENCE_S:
                    connection.close()


@contextmanager
def _pipe() -> Iterator[tuple[int, int]]:
    ends = os.pipe()
    try:
        for end in ends:
            os.set_blocking(end, False)
        yield ends
    finally:
        for end in ends:
            os.close(end)
