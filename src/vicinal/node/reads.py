"""The node's side of reads: it keeps the read process running, and answers it and its peers' own."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress

import msgspec

from vicinal.aio import Background, Batcher, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.node.cell import HeldCell
from vicinal.node.messages import reader as asks
from vicinal.replication.messages import Done
from vicinal.replication.store import Claim, Value
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.schema.upstream import NodeStatus

log = logging.getLogger(__name__)
RESTART_S = 1.0
HINT_S = 5.0
SILENCE_S = 120.0
"""A read process that has answered no hint for this long has hung."""


class ReadProcess:
    def __init__(
        self,
        arguments: list[str],
        cells: Mapping[str, HeldCell],
        background: Background,
        status: Callable[[], NodeStatus],
        submit: Callable[[str, bytes], Awaitable[tuple[int, bytes]]],
        check_plan: Callable[[int], None],
    ) -> None:
        """`check_plan` refuses an asker who knows too few plans. Every answer is checked once it is made."""
        self._arguments = arguments
        self._cells = cells
        self._status = status
        self._submit = submit
        self._check_plan = check_plan
        self._channel: RpcConnection | None = None
        self._hints: Batcher[tuple[str, int, int]] = Batcher(background, self._hint, 0.0)

    async def run(self) -> None:
        while True:
            self._channel = RpcConnection(
                "the read process", msgspec.msgpack.Decoder(asks.ToNode), self._answer
            )
            try:
                async with child("vicinal.node.reader", self._arguments, self._channel):
                    await self._channel.closed.wait()
                log.error("the read process stopped; starting it again")
            except OSError as error:
                log.error("cannot start the read process: %s", error)
            await asyncio.sleep(RESTART_S)

    def committed(self, cell: str, value: Value) -> None:
        self._hints.add([(cell, value.window, value.serial)])

    async def answer_peer(self, request: asks.PeerRequest, plan: int) -> asks.PeerReply:
        """For the read process of another node."""
        if isinstance(request, asks.Holds):
            return await self._holds(request.claims, plan)
        if self._channel is None:
            raise Unavailable("the read process is starting")
        answer: asks.Relayed = await self._channel.call(request, request.timeout_s, cancellable=True)
        self._check_plan(plan)
        return answer

    async def _answer(self, ask: asks.Ask) -> asks.Told:
        match ask:
            case asks.Confirm(claims, plan, alone=True):
                return await self._holds(claims, plan)
            case asks.Confirm(claims, plan):
                holds = await self._cell(claims[0].cell).confirm(claims)
                self._check_plan(plan)
                return asks.Confirmed(holds)
            case asks.AskStatus():
                return asks.Status(self._status())
            case asks.AskTrust():
                return asks.Trust(self._trusted_from())
            case asks.Submit(authorization, body):
                return asks.Submitted(*await self._submit(authorization, body))
            case asks.Verify(cell, window):
                with suppress(Unavailable):
                    await self._cell(cell).verify(window)
                return Done()

    async def _holds(self, claims: list[Claim], plan: int) -> asks.Confirmed:
        """A cell that cannot answer says no, so that it does not fail the others' claims."""
        holds = []
        for claim in claims:
            try:
                holds += await self._cell(claim.cell).replica.holds([claim])
            except Unavailable:
                holds.append(False)
        self._check_plan(plan)
        return asks.Confirmed(holds)

    def _trusted_from(self) -> dict[str, list[int]]:
        """A resting cell hears no peers, but it rests only once it has caught up with them."""
        found = {}
        for name, cell in self._cells.items():
            with suppress(Unavailable):
                own, heard = cell.replica.trust.first, cell.replica.peers.heard().values()
                found[name] = [own, *([own] if cell.resting else (peer.trusted_from for peer in heard))]
        return found

    def _cell(self, cell: str) -> HeldCell:
        if cell not in self._cells:
            raise Unavailable(f"this node does not hold cell {cell}")
        return self._cells[cell]

    async def _hint(self, hints: list[tuple[str, int, int]]) -> None:
        if (channel := self._channel) is not None:
            try:
                await channel.call(asks.Committed(hints), HINT_S)
            except Unavailable:
                if monotonic_s() - channel.heard_s > SILENCE_S:
                    channel.close()
