"""The process that serves reads, at a lower priority than the one that publishes."""

import asyncio
import logging
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.aio import Background, together
from vicinal.api.http.server import serve
from vicinal.core.errors import Unavailable
from vicinal.core.logs import start_logging
from vicinal.node.messages import reader
from vicinal.node.rpc.peers import SITE, Mesh
from vicinal.replication.messages import Done
from vicinal.replication.store import Claim
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import RpcConnection
from vicinal.schema.upstream import NodeStatus
from vicinal.site.auth.tokens import Access
from vicinal.site.site import Site
from vicinal.web import page

log = logging.getLogger(__name__)
NICENESS = 9
CONFIRM_S = 3.0
SUBMIT_S = 10.0
HINTS_MAX = 4096
PLAN_POLL_S = 0.25
CELLS_START_S = 2.0
"""Reads try the newest plan first, so its cells get this long to start on every node."""


class ParentUpstream:
    """The `Upstream` of a real node. It has connections of its own to the link ports of the other nodes."""

    def __init__(self, site: Site, node: str, data_dir: Path) -> None:
        self._site = site
        self._node = node
        self.channel = RpcConnection(
            f"node {node}", msgspec.msgpack.Decoder(reader.ToReader), self._from_parent
        )
        access, background = Access(site.path, data_dir), Background()
        self._quick, self._bulk = (Mesh(site, node, access, background) for _ in range(2))
        self._listeners: list[asyncio.Queue[tuple[str, int, int]]] = []
        self._handler: Callable[[str, bytes], Awaitable[bytes]] | None = None

    async def confirm(self, claims: Sequence[Claim]) -> list[bool]:
        ask = reader.Confirm(list(claims), len(self._site.plans))
        confirmed: reader.Confirmed = await self.channel.call(ask, CONFIRM_S)
        return confirmed.holds

    async def check(self, node: str, claims: list[Claim], timeout_s: float) -> list[bool]:
        confirmed: reader.Confirmed = await (
            self.channel.call(reader.Confirm(claims, len(self._site.plans), alone=True), timeout_s)
            if node == self._node
            else self._quick.call(node, SITE, reader.Holds(claims), timeout_s)
        )
        return confirmed.holds

    async def trusted_from(self) -> dict[str, list[int]]:
        told: reader.Trust = await self.channel.call(reader.AskTrust(), CONFIRM_S)
        return told.trusted_from

    async def ask(self, node: str, cell: str, request: bytes, timeout_s: float, bulk: bool) -> bytes:
        mesh, relay = self._bulk if bulk else self._quick, reader.Relay(cell, request, timeout_s)
        relayed: reader.Relayed = await mesh.call(node, SITE, relay, timeout_s, cancellable=True)
        return relayed.answer

    def answer_with(self, handler: Callable[[str, bytes], Awaitable[bytes]]) -> None:
        self._handler = handler

    async def commits(self) -> AsyncIterator[tuple[str, int, int]]:
        queue: asyncio.Queue[tuple[str, int, int]] = asyncio.Queue(HINTS_MAX)
        self._listeners.append(queue)
        try:
            while True:
                yield await queue.get()
        finally:
            self._listeners.remove(queue)

    async def status(self) -> NodeStatus:
        told: reader.Status = await self.channel.call(reader.AskStatus(), CONFIRM_S)
        return told.status

    async def submit(self, authorization: str, body: bytes) -> tuple[int, bytes]:
        submitted: reader.Submitted = await self.channel.call(reader.Submit(authorization, body), SUBMIT_S)
        return submitted.status, submitted.body

    async def damaged(self, cell: str, window: int) -> None:
        await self.channel.call(reader.Verify(cell, window), SUBMIT_S)

    async def _from_parent(self, message: reader.Committed | reader.Relay) -> Done | reader.Relayed:
        if isinstance(message, reader.Relay):
            if self._handler is None:
                raise Unavailable(f"the read process of {self._node} is starting")
            return reader.Relayed(await self._handler(message.cell, message.request))
        for queue in self._listeners:
            for hint in message.hints:
                if not queue.full():
                    queue.put_nowait(hint)
        return Done()


async def follow_plans(site: Site, upstream: ParentUpstream) -> None:
    """Returns if it learns of a plan too late: a read that is under way could then miss newer windows."""
    while True:
        await asyncio.sleep(PLAN_POLL_S)
        plans = site.unread()
        if plans and plans[0].edit:
            site.take_up_edits()
            await asyncio.to_thread(site.prepared, [])
        elif plans:
            later, _ = await asyncio.gather(
                asyncio.to_thread(site.prepared, plans), asyncio.sleep(CELLS_START_S)
            )
            with suppress(Unavailable):
                status = await upstream.status()
                if not status.clock_agreed or later.outdates(len(site.plans), status.now_s):
                    log.info("starting again, as plan %d may have begun", len(later.plans))
                    return
                site.extend(plans)


async def main(link: socket.socket, site_path: str, node: str, data_dir: str) -> None:
    os.nice(NICENESS)
    start_logging(f"{node} reads")
    data = Path(data_dir)
    site = Site.open(site_path, data)
    upstream = ParentUpstream(site, node, data)
    await together(
        join_parent(link, upstream.channel),
        serve(site, node, data, upstream, page.ROUTES),
        follow_plans(site, upstream),
    )


if __name__ == "__main__":
    run_child(main)
