"""The process that serves reads, at a lower priority than the one that publishes."""

import asyncio
import logging
import os
import socket
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.aio import together
from vicinal.api.http.server import serve
from vicinal.core.errors import Unavailable
from vicinal.core.logs import start_logging
from vicinal.node.messages import reader
from vicinal.replication.messages import Done
from vicinal.replication.store import Claim
from vicinal.rpc.child import join_parent, run_child
from vicinal.rpc.connection import Channel
from vicinal.schema.upstream import NodeStatus
from vicinal.site.site import Site

log = logging.getLogger(__name__)
NICENESS = 5
CONFIRM_S = 3.0
SUBMIT_S = 10.0
HINTS_MAX = 4096
PLAN_POLL_S = 0.25
CELLS_START_S = 2.0
"""Reads try the newest plan first, so its cells get this long to start on every node."""


class ParentUpstream:
    """The `Upstream` of a real node."""

    def __init__(self, site: Site, node: str) -> None:
        self._site = site
        self.channel = Channel(f"node {node}", msgspec.msgpack.Decoder(reader.ToReader), self._hint)
        self._listeners: list[asyncio.Queue[tuple[str, int, int]]] = []

    async def confirm(self, claims: Sequence[Claim]) -> list[bool]:
        ask = reader.Confirm(list(claims), len(self._site.plans))
        confirmed: reader.Confirmed = await self.channel.call(ask, CONFIRM_S)
        return confirmed.holds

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

    async def _hint(self, committed: reader.Committed) -> Done:
        for queue in self._listeners:
            for hint in committed.hints:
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
    upstream = ParentUpstream(site, node)
    await together(
        join_parent(link, upstream.channel),
        serve(site, node, data, upstream),
        follow_plans(site, upstream),
    )


if __name__ == "__main__":
    run_child(main)
