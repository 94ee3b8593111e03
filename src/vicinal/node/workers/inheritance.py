"""The worker of a cell that follows another plan's, or is followed by one.

At its start it inherits the model and the alerts of the cells before it. After its end it runs only while
late data needs it.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any

from vicinal.aio import Background, Signal, first_good, monotonic_s, together
from vicinal.alerts.merge import LOOK_BACK_WINDOWS
from vicinal.core.errors import Unavailable
from vicinal.core.timing import DAY_S, FOREVER
from vicinal.node.messages import worker as jobs
from vicinal.node.rpc.peers import AskInheritance, Inheritance
from vicinal.node.workers.pool import Urgency
from vicinal.node.workers.predecessors import Digests, PredecessorRevisions
from vicinal.node.workers.supervisor import MODEL_S, WorkerBuilder
from vicinal.replication.messages import AskSpans
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN, Value
from vicinal.site.plan import Cell
from vicinal.site.site import Site

IDLE_WINDOWS = 6
"""An ended cell lets go of its worker, and then rests, when nothing has needed them for this long."""
PATIENCE_S = 3.0
"""How long the first block waits for what the older cells have. It never waits for them to publish more."""
PAGE_S = 2.0
HEDGE_S = 0.3
POLL_SHARE = 0.1
"""Of a window."""
LATE_POLL_S = 10
"""How often a cell on other nodes is asked whether it has revisions, so that they are corrected."""

Ask = Callable[[str, str, AskInheritance | AskSpans, float], Awaitable[Any]]


class InheritingBuilder:
    """The replica's `Builder`. It starts and stops the worker, which does the building."""

    def __init__(self, worker: WorkerBuilder, site: Site, ask: Ask, ended: Callable[[], bool]) -> None:
        self.worker = worker
        self._site, self._ask, self._ended = site, ask, ended
        self._window_s = site.settings.timing.window_s
        self._inherited = asyncio.Event()
        self._background = Background()
        self._wanted = Signal()
        self._wanted_s = float("-inf")

    @property
    def ready(self) -> bool:
        return self.worker.ready

    @property
    def busy(self) -> bool:
        return self.worker.busy

    async def build(self, window: int, previous: Value | None, reports: list[bytes]) -> tuple[bytes, bytes]:
        self._wanted_s = monotonic_s()
        self._wanted.fire()
        if self.worker.running and not self._inherited.is_set():
            with suppress(TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    await self._inherited.wait()
            self._inherited.set()
        return await self.worker.build(window, previous, reports)

    def committed(self, value: Value) -> None:
        self.worker.committed(value)

    async def run(self, replica: Replica) -> None:
        while True:
            while self._needless():
                self.worker.forget_commits()
                await self._wanted.wait(3600)
            await together(self.worker.run(replica, partial(self._begin, replica)), self._until_needless())

    def _needless(self) -> bool:
        return self._ended() and monotonic_s() - self._wanted_s > IDLE_WINDOWS * max(self._window_s, 2)

    async def _until_needless(self) -> None:
        while not self._needless():
            await asyncio.sleep(1.0)

    def _begin(self, replica: Replica) -> Coroutine[Any, Any, None]:
        """Marks the inheritance as owed at once, so that no build slips in.

        Returns the work of fetching it.
        """
        self._inherited.clear()
        return together(self._inherit(replica), self._follow_late_data(replica))

    async def _inherit(self, replica: Replica) -> None:
        """Takes what there is at once, and the rest as the older cells publish their last windows."""
        site, begins = self._site, replica.config.first_window
        ours = site.cell(replica.config.cell)
        since = max(replica.state.newest_window, begins) - self.worker.history_windows
        earlier = self._cells_before(begins)
        owed = {
            cell.id: max(since, site.span(cell.id)[0])
            for cell in earlier
            if site.span(cell.id)[1] > since and not set(cell.districts).isdisjoint(ours.districts)
        }
        predecessors = dict(owed)
        last = [cell for cell in earlier if site.span(cell.id)[1] == begins]
        shared = {cell.id: len(set(cell.gateways) & set(ours.gateways)) for cell in last}
        last.sort(key=lambda cell: -shared[cell.id])
        teachers = last[:1] + [cell for cell in last[1:] if shared[cell.id]]
        for attempt in itertools.count():
            for cell in list(owed):
                owed[cell] = await self._recall(site.cell(cell), owed[cell], replica)
                if owed[cell] >= site.span(cell)[1]:
                    del owed[cell]
            if teachers and not (attempt and owed):
                await self._learn_from(teachers, replica)
            self._inherited.set()
            if not owed or replica.state.newest_window >= begins + self.worker.history_windows:
                break
            await asyncio.sleep(self._window_s * (POLL_SHARE if replica.state.newest_window < 0 else 1))
        await self._follow_late_blocks(predecessors, replica)
        await asyncio.Event().wait()

    def _cells_before(self, window: int) -> list[Cell]:
        site = self._site
        return [site.cell(c.id) for plan in site.plans if plan.first_window < window for c in plan.cells]

    async def _follow_late_blocks(self, predecessors: dict[str, int], replica: Replica) -> None:
        """`predecessors` has the oldest window that is wanted of each."""
        site, begins = self._site, replica.config.first_window
        # A window below those that they have given may be decided late, and may have moved the alerts on.
        while predecessors and replica.state.newest_window < begins + LOOK_BACK_WINDOWS:
            await asyncio.sleep(self._window_s)
            for cell, oldest in predecessors.items():
                await self._recall(site.cell(cell), max(begins - LOOK_BACK_WINDOWS, oldest), replica)

    async def _follow_late_data(self, replica: Replica) -> None:
        """For as long as it may come to earlier cells on other nodes. The alerts read those on this disk."""
        site, config = self._site, replica.config
        recent = range(config.first_window - self.worker.history_windows, config.first_window)
        districts = set(site.cell(config.cell).districts)
        lateness = site.longest_lateness_days * DAY_S // self._window_s + SPAN
        earlier = [
            cell.id
            for cell in self._cells_before(recent.stop)
            if not districts.isdisjoint(cell.districts)
            if site.span(cell.id)[1] + lateness > recent.stop
        ]

        async def recall(cell: str, windows: range, revised: bool) -> bool:
            first, end = max(windows.start, site.span(cell)[0]), min(windows.stop, site.span(cell)[1])
            return (
                await self._recall(site.cell(cell), first, replica, end, not revised, Urgency.BACKLOG) >= end
            )

        revisions: PredecessorRevisions | None = None
        while earlier and replica.state.newest_window < recent.stop + lateness:
            remote = [cell for cell in earlier if config.node not in site.cell(cell).replicas]
            if remote != (revisions.cells if revisions else []):
                revisions = PredecessorRevisions(remote, recent, self._spans, self.worker.do, recall)
            if revisions:
                await revisions.poll(begun=replica.state.newest_window >= 0)
            await asyncio.sleep(LATE_POLL_S)
        await asyncio.Event().wait()

    async def _spans(self, cell: str) -> Digests:
        """From the nodes that hold it now, since it may have been handed over."""
        for node in self._site.cell(cell).replicas:
            with suppress(Unavailable):
                return dict((await self._ask(node, cell, AskSpans(0, 0), PAGE_S)).spans)
        return {}

    async def _recall(
        self,
        cell: Cell,
        first: int,
        replica: Replica,
        end: int = FOREVER,
        context: bool = False,
        urgency: Urgency = Urgency.MISSED,
    ) -> int:
        """Returns the first window that the cell still owes."""
        end = min(end, self._site.span(cell.id)[1])
        while first < end:
            page_end = min(first + SPAN, end)
            inheritance = await self._fetch(cell, AskInheritance(first, page_end, False), replica)
            if inheritance is None:
                break
            if inheritance.summaries:
                await self.worker.do(
                    jobs.Inherit(cell.id, inheritance.summaries, None, context=context), urgency
                )
            if inheritance.newest_window + 1 < page_end:
                return max(first, inheritance.newest_window + 1)
            first = page_end
        return first

    async def _learn_from(self, cells: list[Cell], replica: Replica) -> None:
        """Takes the first ended cell's models, unless our own cell has published and so knows more.

        The others add the past of the sensors that it lacks.
        """

        def unborn() -> bool:
            theirs = [heartbeat.published_window for heartbeat in replica.peers.heard().values()]
            return max([replica.state.newest_window, *theirs]) < 0

        for cell in cells if unborn() else ():
            inheritance = await self._fetch(cell, AskInheritance(0, 0, True), replica)
            if inheritance and inheritance.snapshot:
                adding = cell is not cells[0] or not unborn()
                await self.worker.do(jobs.Inherit(cell.id, [], inheritance.snapshot, adding))

    async def _fetch(self, cell: Cell, request: AskInheritance, replica: Replica) -> Inheritance | None:
        """The first complete answer, from this node or else a peer. Failing that, the fullest."""
        answers: list[Inheritance] = []

        async def ask(node: str) -> Inheritance:
            answer: Inheritance = await self._ask(
                node, cell.id, request, MODEL_S if request.model else PAGE_S
            )
            answers.append(answer)
            return answer

        def complete(answer: Inheritance) -> bool:
            if request.model:
                return answer.snapshot is not None
            return answer.caught_up or len(answer.summaries) >= request.end - request.first

        nodes = sorted(cell.replicas, key=lambda node: node != replica.config.node)
        with suppress(Unavailable):
            await first_good(self._background, [partial(ask, node) for node in nodes], complete, HEDGE_S)
        return max(answers, key=lambda answer: (complete(answer), len(answer.summaries)), default=None)
