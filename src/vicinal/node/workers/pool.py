"""A node's worker processes: one for each core, each holding many cells and doing one job at a time.

A cell stays with one worker, since its models live there. Live windows go first. Every other job has a
deadline, and the earliest goes next. A cell asks for one job of each urgency at a time, so on a node that
is short of CPU each urgency still gets a small share, and none starves.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field
from enum import Enum
from typing import Any

import msgspec
import psutil

from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.process import core_count
from vicinal.node.messages import worker as jobs
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection

log = logging.getLogger(__name__)
WORKER = "vicinal.node.workers.main"
JOB_S = 60.0
START_CPU_S = 60.0
RESTART_S = 1.0
POLL_S = 0.05
"""How often a job that is held back for a close looks again."""
_ANSWERS: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(jobs.Answer)


class Urgency(Enum):
    """How soon a job is needed. The value is the time from asking to its deadline."""

    LIVE = 0.0
    MISSED = 1.0
    """A window with no block yet, or the start of a cell that is needed now."""
    UPKEEP = 4.0
    """From here on, a job that would run into a close is held back, until its deadline at most."""
    BACKLOG = 5.0
    LEARNING = 10.0


@dataclass(eq=False)
class _Ticket:
    urgency: Urgency
    deadline_s: float
    kind: type
    granted: asyncio.Future[None] = field(default_factory=asyncio.Future)


class JobQueue:
    """Hands out one turn at a time. `calm_s` gives the time until the next close needs the cores."""

    def __init__(self, calm_s: Callable[[], float]) -> None:
        self._calm_s = calm_s
        self._waiting: list[_Ticket] = []
        self._running: _Ticket | None = None
        self._began_s = 0.0
        self._took_s: dict[type, float] = {}
        self._timer: asyncio.TimerHandle | None = None

    @property
    def running_s(self) -> float:
        """How long the present turn has lasted."""
        return monotonic_s() - self._began_s if self._running else 0.0

    @property
    def has_live_work(self) -> bool:
        return any(ticket and ticket.urgency is Urgency.LIVE for ticket in (self._running, *self._waiting))

    @asynccontextmanager
    async def turn(self, urgency: Urgency, kind: type, later_s: float = 0.0) -> AsyncIterator[None]:
        """Waits for the worker, and holds it. A job is expected to last as long as the last of its `kind`.

        `later_s` puts off its deadline.
        """
        ticket = _Ticket(urgency, monotonic_s() + urgency.value + later_s, kind)
        self._waiting.append(ticket)
        try:
            self._grant()
            await ticket.granted
            yield
        finally:
            if self._running is ticket:
                self._took_s[kind], self._running = self.running_s, None
            else:
                self._waiting.remove(ticket)
            self._grant()

    def _grant(self) -> None:
        if self._timer:
            self._timer.cancel()
        waiting = [ticket for ticket in self._waiting if not ticket.granted.done()]
        if self._running or not waiting:
            return
        now_s, calm_s = monotonic_s(), self._calm_s()
        free = [
            ticket
            for ticket in waiting
            if ticket.urgency in (Urgency.LIVE, Urgency.MISSED)
            or ticket.deadline_s <= now_s
            or self._took_s.get(ticket.kind, 0.0) < calm_s
        ]
        if not free:
            self._timer = asyncio.get_running_loop().call_later(POLL_S, self._grant)
            return
        self._running = min(free, key=lambda ticket: (ticket.urgency is not Urgency.LIVE, ticket.deadline_s))
        self._began_s = now_s
        self._waiting.remove(self._running)
        self._running.granted.set_result(None)


class Worker:
    """One worker process, started again whenever it ends or hangs. It keeps nothing that must be saved."""

    def __init__(self, arguments: list[str], calm_s: Callable[[], float]) -> None:
        self.queue = JobQueue(calm_s)
        self.configs: list[ReplicaConfig] = []
        self.loading: dict[str, int] = {}
        """The cells whose models it is loading, each with its first window."""
        self.restoring = asyncio.Lock()
        """Held while a model is fetched and loaded, so that peers are asked for one at a time."""
        self._arguments = arguments
        self._connection: RpcConnection | None = None
        self._pid, self._started_s, self._cpu_s = 0, 0.0, 0.0

    async def run(self) -> None:
        while True:
            connection = RpcConnection("the publishing worker", _ANSWERS)
            try:
                async with child(WORKER, self._arguments, connection) as self._pid:
                    self._connection, self._started_s, self._cpu_s = connection, monotonic_s(), 0.0
                    await connection.closed.wait()
                log.error("a publishing worker stopped; starting it again")
            except OSError as error:
                log.error("cannot start a publishing worker: %s", error)
            await asyncio.sleep(RESTART_S)

    async def connection(self) -> RpcConnection:
        """Waits for a connection to the process. What a cell has loaded is gone when that closes."""
        while self._connection is None or self._connection.closed.is_set():
            await asyncio.sleep(POLL_S)
        return self._connection

    async def call(self, connection: RpcConnection, cell: str, job: jobs.Job) -> Any:
        """Runs a job, during a `turn`. A worker that does not answer in time is ended."""
        sent_s = monotonic_s()
        try:
            return await connection.call(jobs.ForCell(cell, job), JOB_S)
        except Unavailable:
            if connection.heard_s < sent_s and not (
                connection.heard_s <= self._started_s and self._starved()
            ):
                connection.close()
            raise

    def _starved(self) -> bool:
        """Whether it is still starting for want of CPU. Another would only begin that work again."""
        before_s = self._cpu_s
        with suppress(psutil.Error):
            self._cpu_s = sum(psutil.Process(self._pid).cpu_times()[:2])
        return before_s < self._cpu_s < START_CPU_S


class Pool:
    """The node's workers: one for each core, but no more than the `cells()` that publish at one time."""

    def __init__(
        self,
        arguments: list[str],
        background: Background,
        cells: Callable[[], int],
        calm_s: Callable[[], float],
    ) -> None:
        self._arguments = arguments
        self._background = background
        self._cells = cells
        self._calm_s = calm_s
        self._workers: list[Worker] = []

    def loaded_cells(self) -> list[str]:
        return sorted(config.cell for worker in self._workers for config in worker.configs)

    @contextmanager
    def place(self, config: ReplicaConfig) -> Iterator[Worker]:
        """Spreads first turns evenly over the workers, and those that each peer's death would bring."""

        def load(worker: Worker) -> tuple[int, int, int]:
            beside = [other for other in worker.configs if other.first_window == config.first_window]
            same_turn = [other for other in beside if len(_ahead(other)) == len(_ahead(config))]
            return len(same_turn), sum(_ahead(other) == _ahead(config) for other in beside), len(beside)

        full = len(self._workers) >= min(core_count(), max(self._cells(), 1))
        if not full and all(worker.configs for worker in self._workers):
            self._workers.append(Worker(self._arguments, self._calm_s))
            self._background.spawn(self._workers[-1].run())
        worker = min(self._workers, key=load)
        worker.configs.append(config)
        try:
            yield worker
        finally:
            worker.configs.remove(config)


def _ahead(config: ReplicaConfig) -> tuple[str, ...]:
    return config.replicas[: config.replicas.index(config.node)]
