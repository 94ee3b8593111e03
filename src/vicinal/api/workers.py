"""Child processes for heavy reads.

A thread would not do. The event loop gives up the interpreter lock at every socket call, and would then wait
for a busy thread to hand it back. They keep the read process's priority, since history has the same
deadline as other reads.
"""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

from vicinal.aio import Background, outcome
from vicinal.api.query.catalog import Catalog
from vicinal.replication.store import NotOnDisk
from vicinal.rpc.jobs import JobProcess
from vicinal.schema.errors import Overloaded

READ_WORKER = "vicinal.api.worker_main"
WORKERS = 2
QUEUED_MAX = 32
SECOND_AFTER_S = 0.2
"""A worker holds every cell's sensors, so another starts only once a job has waited this long."""
STUCK_S = 6.0
"""A job that gets no processor time at all, as on a disk that hangs, is given up within this."""

Args = ParamSpec("Args")
Result = TypeVar("Result")


class Worker(JobProcess):
    """One child, for one job at a time. It starts at its first."""

    def __init__(
        self, site_path: Path, data_dir: Path, niceness: int = 0, reads_archive: bool = False
    ) -> None:
        arguments = [str(site_path), str(data_dir), *(["archive"] if reads_archive else [])]
        super().__init__(READ_WORKER, arguments, niceness)

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """Calls a module-level function in the child, with the child's `Catalog` as its first argument."""
        return cast(Result, await self.call(job, args, kwargs))


class Workers:
    def __init__(self, site_path: Path, data_dir: Path, reads_archive: bool = False) -> None:
        self.for_archive: Workers = (
            self if reads_archive else Workers(site_path, data_dir, reads_archive=True)
        )
        """Other children wait for the archive, so that a slow store delays no read of the disk."""
        self.queued = 0
        self._all = [Worker(site_path, data_dir, reads_archive=reads_archive) for _ in range(WORKERS)]
        self._background = Background()
        self._unstarted = list(self._all)
        self._starting: asyncio.Task[None] | None = None
        self._idle: asyncio.LifoQueue[Worker] = asyncio.LifoQueue()
        self._ready = asyncio.Event()

    def ready_one(self) -> None:
        if len(self._unstarted) == len(self._all):
            self._add()

    @property
    def is_starting(self) -> bool:
        return self._starting is not None and not self._ready.is_set()

    async def until_ready(self) -> None:
        self.ready_one()
        await self._ready.wait()

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """Runs a job in the first child that is free. A job that has begun is never cut short."""
        try:
            return await self._run_here(job, *args, **kwargs)
        except NotOnDisk:
            return await self.for_archive._run_here(job, *args, **kwargs)

    async def _run_here(self, job: Callable[..., Result], *args: Any, **kwargs: Any) -> Result:
        if self.queued >= QUEUED_MAX:
            raise Overloaded(f"{QUEUED_MAX} heavy reads are already waiting on this node")
        self.ready_one()
        self.queued += 1
        impatience = self._background.attempt(self._add_if_it_helps())
        try:
            worker = await self._idle.get()
        finally:
            self.queued -= 1
            impatience.cancel()
        call = self._spawn(worker, job, *args, **kwargs)
        if self.for_archive is not self:  # A child that waits for a store has that store's time limits.
            self._background.attempt(self._replace_if_stuck(worker, call))
        return await outcome(call)

    async def _replace_if_stuck(self, worker: Worker, call: asyncio.Task[Any]) -> None:
        """Ends a child that gets nowhere with its job, so that the reader is refused and asks elsewhere."""
        before_s = -1.0
        while not (await asyncio.wait([call], timeout=STUCK_S / 2))[0]:
            if (now_s := worker.cpu_s()) == before_s:
                return worker.kill()
            before_s = now_s
        return None

    async def close(self) -> None:
        if self.for_archive is not self:
            await self.for_archive.close()
        await self._background.stop()
        await asyncio.gather(*(worker.stop() for worker in self._all))

    async def _add_if_it_helps(self) -> None:
        """Where a job waits only for want of a core, the start of another child would take what is left."""
        await self._ready.wait()
        while self._unstarted:
            before_s = self._cpu_s()
            await asyncio.sleep(SECOND_AFTER_S)
            if self.for_archive is self or self._cpu_s() >= before_s + SECOND_AFTER_S / 2:
                break
        self._add()

    def _cpu_s(self) -> float:
        return sum(worker.cpu_s() for worker in self._all)

    def _add(self) -> None:
        """Starts a child.

        It takes jobs only once it is ready, so that none waits for it while another is idle.
        """
        if self._unstarted and (self._starting is None or self._starting.done()):
            self._starting = self._spawn(self._unstarted.pop(), _nothing)
            self._starting.add_done_callback(lambda _: self._ready.set())

    def _spawn(
        self, worker: Worker, job: Callable[..., Result], *args: Any, **kwargs: Any
    ) -> asyncio.Task[Result]:
        call = self._background.attempt(worker.run(job, *args, **kwargs))
        call.add_done_callback(lambda _: self._idle.put_nowait(worker))
        return call


def _nothing(_: Catalog) -> None:
    """A child answers its first job once it is ready."""
