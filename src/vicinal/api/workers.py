"""Child processes for heavy reads.

A thread would not do. The event loop gives up the interpreter lock at every socket call, and would then wait
for a busy thread to hand it back.
"""

import asyncio
import pickle
from collections.abc import Callable
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

import msgspec

from vicinal.aio import Background, outcome
from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import Unavailable
from vicinal.rpc.child import child
from vicinal.rpc.connection import RpcConnection
from vicinal.schema.errors import Overloaded

WORKERS = 2
QUEUED_MAX = 32
SECOND_AFTER_S = 0.2
"""A worker holds every cell's sensors, so another starts only once a job has waited this long."""
NICENESS = 5
JOB_S_MAX = 600.0

Args = ParamSpec("Args")
Result = TypeVar("Result")


class Worker:
    """One child, for one job at a time. It starts at its first."""

    def __init__(self, site_path: Path, data_dir: Path, niceness: int = NICENESS) -> None:
        self._arguments = [str(site_path), str(data_dir)]
        self._niceness = niceness
        self._connection: RpcConnection | None = None
        self._running = AsyncExitStack()

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """Calls a module-level function in the child, with the child's `Catalog` as its first argument."""
        try:
            if self._connection is None or self._connection.closed.is_set():
                await self.stop()
                connection = RpcConnection("a worker of the read process", msgspec.msgpack.Decoder(bytes))
                await self._running.enter_async_context(
                    child("vicinal.api.worker_main", self._arguments, connection, self._niceness)
                )
                self._connection = connection
            result = pickle.loads(await self._connection.call(pickle.dumps((job, args, kwargs)), JOB_S_MAX))
        except (Unavailable, OSError) as error:
            await self.stop()
            raise Unavailable(f"this read was not finished, so try again: {error}") from error
        if isinstance(result, Exception):
            raise result
        return cast(Result, result)

    async def stop(self) -> None:
        self._connection = None
        await self._running.aclose()


class Workers:
    def __init__(self, site_path: Path, data_dir: Path) -> None:
        self.queued = 0
        self._all = [Worker(site_path, data_dir) for _ in range(WORKERS)]
        self._background = Background()
        self._unstarted = list(self._all)
        self._starting: asyncio.Task[None] | None = None
        self._idle: asyncio.LifoQueue[Worker] = asyncio.LifoQueue()

    def ready_one(self) -> None:
        if len(self._unstarted) == len(self._all):
            self._add()

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """Runs a job in the first child that is free. A job that has begun is never cut short."""
        if self.queued >= QUEUED_MAX:
            raise Overloaded(f"{QUEUED_MAX} heavy reads are already waiting on this node")
        self.ready_one()
        self.queued += 1
        impatience = asyncio.get_running_loop().call_later(SECOND_AFTER_S, self._add)
        try:
            worker = await self._idle.get()
        finally:
            self.queued -= 1
            impatience.cancel()
        return await outcome(self._spawn(worker, job, *args, **kwargs))

    async def close(self) -> None:
        await self._background.stop()
        await asyncio.gather(*(worker.stop() for worker in self._all))

    def _add(self) -> None:
        """Starts a child.

        It takes jobs only once it is ready, so that none waits for it while another is idle.
        """
        if self._unstarted and (self._starting is None or self._starting.done()):
            self._starting = self._spawn(self._unstarted.pop(), _load_sensors)

    def _spawn(
        self, worker: Worker, job: Callable[..., Result], *args: Any, **kwargs: Any
    ) -> asyncio.Task[Result]:
        call = self._background.spawn(worker.run(job, *args, **kwargs))
        call.add_done_callback(lambda _: self._idle.put_nowait(worker))
        return call


def _load_sensors(catalog: Catalog) -> None:
    for cell in catalog.site.newest.cells:
        if catalog.archive(cell.id).extent():
            catalog.index(cell.id, catalog.site.newest.name)
