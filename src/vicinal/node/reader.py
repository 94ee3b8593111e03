"""The process that serves reads, at a lower priority than the one that publishes."""

import asyncio
import itertools
import logging
import os
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.aio import Background, together
from vicinal.alerts.stoppages import Stoppage
from vicinal.api.http.server import Drain, serve
from vicinal.api.workers import READ_WORKER, Workers
from vicinal.core.errors import Unavailable
from vicinal.core.process import start_logging
from vicinal.node.messages import reader
from vicinal.node.messages.restarts import AskToStop, Obstacles
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.messages import Done
from vicinal.replication.store import Claim
from vicinal.replication.trust import Windows
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import RpcConnection
from vicinal.rpc.prefork import preforked
from vicinal.schema.upstream import NodeStatus
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site
from vicinal.web import page

log = logging.getLogger(__name__)
NICENESS = 9
CONFIRM_S = 3.0
CHECK_S = 0.3
LASTING_S = 2.0
"""A node that has lost its newest plan may only hear a rumour of it, which withdraws nothing."""
SUBMIT_S = 10.0
HINTS_MAX = 4096
PLAN_POLL_S = 5.0
"""The node says when it has a new configuration, but not when it has mended the file of one."""
CELLS_START_S = 2.0
"""Reads try the newest plan first, so its cells get this long to start on every node."""


class LastingAnswers:
    """The claims that this node's replicas hold, so that a round need not wake their process to ask again.

    This is no lease. A replica writes to the pipe before it changes, and so before it can vouch for anything
    newer. The pipe is read in each round, after the reads that it serves have arrived.
    """

    def __init__(self, withdrawals: int) -> None:
        self._withdrawals = withdrawals
        self._claims: set[Claim] = set()
        self._since_s = time.monotonic()

    def standing(self) -> set[Claim]:
        """Add the answers to questions that are put after this call. A withdrawal orphans the set."""
        try:
            os.read(self._withdrawals, 1 << 16)
        except BlockingIOError:
            if time.monotonic() < self._since_s + LASTING_S:
                return self._claims
        self._claims, self._since_s = set(), time.monotonic()
        return self._claims


class ParentUpstream:
    """The `Upstream` of a real node. It has connections of its own to the link ports of the other nodes."""

    def __init__(self, site: Site, node: str, data_dir: Path, withdrawals: int) -> None:
        self._own = LastingAnswers(withdrawals)
        self._site = site
        self._node = node
        self.connection = RpcConnection(
            f"node {node}", msgspec.msgpack.Decoder(reader.ToReader), self._from_parent
        )
        self.access = access = Access(site.path, data_dir, confirmed=site.is_alone(node))
        access.clock_agreed = False
        self._background = Background()
        self._mesh = Mesh(site, node, access, self._background)
        self.narrow: Collection[str] = ()
        self._listeners: list[asyncio.Queue[tuple[str, int, int]]] = []
        self.configured = asyncio.Event()
        self._drain: Drain | None = None
        self._handler: Callable[[str, bytes], Awaitable[bytes]] | None = None

    async def confirm(self, claims: Sequence[Claim]) -> list[bool]:
        ask = reader.Confirm(list(claims), len(self._site.plans))
        confirmed: reader.Confirmed = await self.connection.call(ask, CONFIRM_S)
        if self.configured.is_set():  # The replicas that confirmed may be those of a rebuilt cell.
            self._site.take_up_edits()
        return confirmed.holds

    def check(self, node: str, claims: list[Claim], then: Callable[[list[bool]], None]) -> None:
        if node == self._node and (standing := self._own.standing()).issuperset(claims):
            return then([True] * len(claims))

        def pass_on(call: "asyncio.Future[object]") -> None:
            told = None if call.cancelled() or call.exception() else call.result()
            if isinstance(told, reader.Confirmed) and told.lasting and node == self._node:
                standing.update(itertools.compress(claims, told.holds))
            then(told.holds if isinstance(told, reader.Confirmed) else [])

        try:
            if node == self._node:
                call = self.connection.ask_now(reader.Confirm(claims, len(self._site.plans), alone=True))
            else:
                call = self._mesh.ask_now(node, reader.Holds(claims)) or self._background.attempt(
                    self._mesh.call(node, SITE, reader.Holds(claims), CHECK_S)
                )
        except Unavailable:
            asyncio.get_running_loop().call_soon(then, list[bool]())
        else:
            call.add_done_callback(pass_on)

    async def trusted_from(self) -> dict[str, list[int]]:
        told: reader.Trust = await self.connection.call(reader.AskTrust(), CONFIRM_S)
        return told.trusted_from

    async def decidable(self, cell: str) -> Windows:
        told: reader.Decidable = await self.connection.call(reader.AskDecidable(cell), CONFIRM_S)
        return told.windows

    async def ask(self, node: str, cell: str, request: bytes, timeout_s: float, bulk: bool) -> bytes:
        relay = reader.Relay(cell, request, timeout_s)
        relayed: reader.Relayed = await self._mesh.call(node, SITE, relay, timeout_s, True, bulk)
        return relayed.answer

    def answer_with(self, handler: Callable[[str, bytes], Awaitable[bytes]]) -> None:
        self._handler = handler

    def listening(self, drain: Drain) -> None:
        self._drain = drain
        self.connection.tell(reader.Listening())

    async def commits(self) -> AsyncIterator[tuple[str, int, int]]:
        queue: asyncio.Queue[tuple[str, int, int]] = asyncio.Queue(HINTS_MAX)
        self._listeners.append(queue)
        try:
            while True:
                yield await queue.get()
        finally:
            self._listeners.remove(queue)

    async def status(self) -> NodeStatus:
        told: reader.StatusReply = await self.connection.call(reader.AskStatus(), CONFIRM_S)
        return told.status

    async def whole_status(self) -> NodeStatus:
        told: reader.StatusReply = await self.connection.call(reader.AskStatus(whole=True), CONFIRM_S)
        return told.status

    async def obstacles_to_stopping(self) -> list[str]:
        told: Obstacles = await self.connection.call(AskToStop(), SUBMIT_S)
        return told.reasons

    async def stoppages(self) -> list[Stoppage]:
        told: reader.Stoppages = await self.connection.call(reader.AskStoppages(), SUBMIT_S)
        return told.stoppages

    async def submit(self, authorization: str, body: bytes) -> tuple[int, bytes]:
        submitted: reader.Submitted = await self.connection.call(reader.Submit(authorization, body), SUBMIT_S)
        return submitted.status, submitted.body

    async def model(self, cell: str) -> tuple[bytes, int]:
        copied: reader.Copied = await self.connection.call(reader.CopyModel(cell), SUBMIT_S)
        return copied.snapshot, copied.window

    async def damaged(self, cell: str, window: int) -> None:
        await self.connection.call(reader.Verify(cell, window), SUBMIT_S)

    async def _from_parent(
        self, message: reader.Committed | reader.Configured | reader.Credentials | reader.Drain | reader.Relay
    ) -> Done | reader.Relayed:
        if isinstance(message, reader.Relay):
            if self._handler is None:
                raise Unavailable(f"the read process of {self._node} is starting")
            return reader.Relayed(await self._handler(message.cell, message.request))
        if isinstance(message, reader.Drain):
            if self._drain:
                await self._drain()
            return Done()
        if isinstance(message, reader.Configured):
            self.configured.set()
            return Done()
        if isinstance(message, reader.Credentials):
            if message.data:
                self.access.adopt(message.data)
            self.access.clock_agreed, self.narrow = message.clock_agreed, message.narrow
            offset_s = message.now_s - time.monotonic()
            self.access.confirmed, self.access.now_s = message.confirmed, lambda: time.monotonic() + offset_s
            return Done()
        for queue in self._listeners:
            for hint in message.hints:
                if not queue.full():
                    queue.put_nowait(hint)
        return Done()


async def follow_plans(site: Site, node: str, upstream: ParentUpstream) -> None:
    """Returns if it learns of a plan too late: a read that is under way could then miss newer windows."""
    while True:
        upstream.configured.clear()
        if not (plans := site.unread()):
            with suppress(TimeoutError):
                async with asyncio.timeout(PLAN_POLL_S):
                    await upstream.configured.wait()
        elif plans[0].edit:
            site.take_up_edits()
            await asyncio.to_thread(site.prepared, [], node)
        else:
            later, _ = await asyncio.gather(
                asyncio.to_thread(site.prepared, plans, node), asyncio.sleep(CELLS_START_S)
            )
            with suppress(Unavailable):
                status = await upstream.status()
                if not status.clock_agreed or later.outdates(len(site.plans), status.now_s):
                    log.info("starting again, as plan %d may have begun", len(later.plans))
                    return
                site.extend(plans)


async def main(
    link: socket.socket, site_path: str, node: str, data_dir: str, host: str, withdrawals: str
) -> None:
    start_logging(f"{node} reads")
    data = Path(data_dir)
    site = Site.open(site_path, data)
    upstream = ParentUpstream(site, node, data, int(withdrawals))
    workers = Workers(site.path, data)
    os.nice(NICENESS)
    workers.ready_one()

    async def serve_once_joined() -> None:
        await upstream.connection.opened.wait()
        await serve(
            site, node, data, upstream, page.ROUTES, upstream.access, upstream.listening, host, workers
        )

    await together(
        join_parent(link, upstream.connection),
        serve_once_joined(),
        follow_plans(site, node, upstream),
    )


if __name__ == "__main__":
    with preforked(READ_WORKER):
        run_child(main)
