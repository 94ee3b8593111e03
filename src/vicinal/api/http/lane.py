"""Answers the fast path's reads in batches: one check of each sender, and one claim for each cell.

A batch is closed as a round of confirming begins, so its blocks are confirmed after all its reads arrived.
A read that no one block settles, such as that of a retired sensor, is then answered by itself.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from functools import partial
from typing import Any, NamedTuple, cast

from vicinal.api.http import admission, fastpath, middleware
from vicinal.api.http.catching_up import CatchingUp
from vicinal.api.http.fastpath import ROUTES, Read
from vicinal.api.http.params import parse_selection
from vicinal.api.http.turns import FairQueue, overloaded
from vicinal.api.node import ReadNode
from vicinal.api.query.requests import Spot
from vicinal.api.routes import latest, places
from vicinal.core.errors import VicinalError
from vicinal.results.selection import Selection

BATCH_MAX = 400
"""So many reads take the event loop for 15 to 40 ms."""

Bodies = Awaitable[list[bytes]]
"""One for each read of a group. It is empty where the read must be answered by itself."""


class Asked(NamedTuple):
    read: Read
    address: str
    began_s: float
    send: Callable[[bytes], None]


class Lane:
    def __init__(self, node: ReadNode) -> None:
        self._node, self._places = node, node.limits.requests
        self._queue: FairQueue[Asked] = FairQueue()
        self._tasks: set[asyncio.Task[None]] = set()
        self._public = node.site.settings.public_reads
        self._rounds = node.reads.quorum.rounds
        self._rounds.on_beginning = self._begin
        node.limits.queues.append(self._queue)

    def add(self, asked: Asked, eager: bool) -> None:
        reader = asked.address if self._public else asked.read.sender.authorization
        self._queue.put(asked, reader, eager, time.monotonic())
        self._rounds.expect()

    def close(self) -> None:
        self._rounds.on_beginning = lambda: None
        for task in self._tasks:
            task.cancel()

    def _begin(self) -> None:
        taken, late = self._queue.take(BATCH_MAX, time.monotonic())
        self._refuse(late, overloaded())
        if self._queue.size:
            asyncio.get_running_loop().call_soon(self._rounds.expect, True)
        alike, catching_up = defaultdict(list), CatchingUp(self._node.site)
        for asked in self._admitted(taken):
            alike[asked.read.scope, asked.read.query].append(asked)
        for (scope, query), batch in alike.items():
            try:
                selection = parse_selection(self._node.catalog.kinds, *query)
            except VicinalError as error:
                self._fail(batch, error)
                continue
            for cell, group in self._by_cell(scope, batch).items():
                if cell is None:
                    self._answer_singly(selection, group)
                else:
                    making = self._bodies(cell, selection, group, len(batch))
                    self._run(
                        self._answer(selection, group, _unless_outdated(catching_up, making, len(group)))
                    )

    def _admitted(self, taken: list[Asked]) -> Iterator[Asked]:
        """Those that may read, each with a place among `limits.requests`."""
        senders = defaultdict(list)
        for asked in taken:
            senders[asked.read.sender, asked.address].append(asked)
        for (sender, address), theirs in senders.items():
            admitted = 0
            try:
                reader = middleware.identify(self._node, sender.authorization, address, sender.host)
                for asked in theirs:
                    self._node.limits.rates.admit(reader, admission.READS_PER_S)
                    self._places.__enter__()
                    admitted += 1
                    yield asked
            except Exception as error:
                self._refuse(theirs[admitted:], error)

    def _by_cell(self, scope: str, batch: list[Asked]) -> dict[str | None, list[Asked]]:
        subjects: list[Any] = [asked.read.subject for asked in batch]
        try:
            if scope == "point":
                cells = places.newest_cells(self._node, subjects)
            else:
                cells = [latest.newest_cell(self._node, scope, name) for name in subjects]
        except Exception:  # The reads that it is about meet it again by themselves, and report it.
            return {None: batch}
        groups = defaultdict(list)
        for asked, cell in zip(batch, cells, strict=True):
            groups[cell].append(asked)
        return groups

    def _bodies(self, cell: str, selection: Selection, group: list[Asked], among: int) -> Bodies:
        scope = group[0].read.scope
        subjects: list[Any] = [asked.read.subject for asked in group]
        if scope == "point":
            return places.newest_bodies(self._node, cell, subjects, selection, among)
        return latest.newest_bodies(self._node, cell, scope, subjects, selection)

    async def _answer(self, selection: Selection, group: list[Asked], making: Bodies) -> None:
        try:
            bodies = await making
        except Exception as error:
            return self._fail(group, error)
        count, now_s, route = self._node.traffic.count, time.monotonic(), ROUTES[group[0].read.scope]
        for asked, body in zip(group, bodies, strict=True):
            if body:
                self._places.inside -= 1
                count(route, 200, now_s - asked.began_s)
                asked.send(fastpath.success(body, asked.read.sender))
            else:
                self._answer_singly(selection, [asked])
        return None

    def _answer_singly(self, selection: Selection, group: list[Asked]) -> None:
        async def body_of(read: Read) -> list[bytes]:
            if read.scope == "point":
                return [await places.point_body(self._node, cast(Spot, read.subject), selection)]
            return [await latest.newest_body(self._node, read.scope, cast(str, read.subject), selection)]

        for asked in group:
            making = CatchingUp(self._node.site).run(partial(body_of, asked.read))
            self._run(self._answer(selection, [asked], making))

    def _run(self, work: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    def _fail(self, admitted: list[Asked], error: Exception) -> None:
        self._places.inside -= len(admitted)
        self._node.note_failure(error)
        self._refuse(admitted, error)

    def _refuse(self, refused: list[Asked], error: Exception) -> None:
        for asked in refused:
            status, answer = fastpath.refusal(error, asked.read.sender.replies)
            self._node.traffic.count(ROUTES[asked.read.scope], status, time.monotonic() - asked.began_s)
            asked.send(answer)


async def _unless_outdated(catching_up: CatchingUp, making: Bodies, count: int) -> list[bytes]:
    """If the node has taken up a configuration since it chose the cell, each read is answered by itself."""
    bodies = await making
    return [b""] * count if catching_up.is_outdated() else bodies
