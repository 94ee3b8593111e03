"""Child processes for heavy reads.

A thread would not do. The event loop gives up the interpreter lock at every socket call, and would then wait
for a busy thread to hand it back.
"""

import asyncio
import contextlib
import importlib
import os
import pickle
import select
import signal
import struct
import sys
import threading
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar, cast

from vicinal.api.query.catalog import Catalog
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.schema.errors import Overloaded
from vicinal.storage.files import CellFiles

WORKERS = 2
QUEUED_MAX = 32
NICENESS = 5
LENGTH = struct.Struct("<Q")

Args = ParamSpec("Args")
Result = TypeVar("Result")


class Worker:
    """One child. It starts at its first job, and ends when its input closes, so it dies with its parent."""

    def __init__(self, site_path: Path, data_dir: Path, niceness: int = NICENESS) -> None:
        self._arguments = [str(site_path), str(data_dir), str(niceness)]
        self._process: asyncio.subprocess.Process | None = None

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """Calls a module-level function in the child, with the child's `Catalog` as its first argument."""
        result = pickle.loads(await self._call(pickle.dumps((job, args, kwargs))))
        if isinstance(result, Exception):
            raise result
        return cast(Result, result)

    async def _call(self, job: bytes) -> bytes:
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-c", f"from {__name__} import work; work()", *self._arguments),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=1 << 20,
            )
        jobs, answers = self._process.stdin, self._process.stdout
        assert jobs is not None and answers is not None
        try:
            jobs.write(job)
            await jobs.drain()
            (length,) = LENGTH.unpack(await answers.readexactly(LENGTH.size))
            return await answers.readexactly(length)
        except (OSError, RuntimeError, asyncio.IncompleteReadError) as error:
            await self.stop()
            raise Unavailable("the process that was working on this read ended; try again") from error

    async def stop(self) -> None:
        process, self._process = self._process, None
        if process is not None:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()


class Workers:
    def __init__(self, site_path: Path, data_dir: Path) -> None:
        self.queued = 0
        self._all = [Worker(site_path, data_dir) for _ in range(WORKERS)]
        self._calls: set[asyncio.Task[Any]] = set()
        self._unstarted = list(self._all)
        self._idle: asyncio.LifoQueue[Worker] = asyncio.LifoQueue()

    def ready_one(self) -> None:
        if len(self._unstarted) == len(self._all):
            self._add()

    def _add(self) -> None:
        """A child takes jobs only once it is ready, so none waits for it while another falls idle."""
        worker = self._unstarted.pop()
        self._track(worker, asyncio.create_task(worker.run(_prepare)))

    async def run(
        self, job: Callable[Concatenate[Catalog, Args], Result], /, *args: Args.args, **kwargs: Args.kwargs
    ) -> Result:
        """As `Worker.run`, in the first child that is free."""
        if self.queued >= QUEUED_MAX:
            raise Overloaded(f"{QUEUED_MAX} heavy reads are already waiting on this node")
        if self._idle.empty() and self._unstarted:
            self._add()
        self.queued += 1
        try:
            worker = await self._idle.get()
        finally:
            self.queued -= 1
        # The child must be heard out even if the reader leaves, or its answer would go to the next job.
        call = asyncio.create_task(worker.run(job, *args, **kwargs))
        self._track(worker, call)
        return await asyncio.shield(call)

    def _track(self, worker: Worker, call: "asyncio.Task[Any]") -> None:
        def release(_: object) -> None:
            self._calls.discard(call)
            self._idle.put_nowait(worker)
            if not call.cancelled():
                call.exception()

        self._calls.add(call)
        call.add_done_callback(release)

    async def close(self) -> None:
        calls = list(self._calls)
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.gather(*(worker.stop() for worker in self._all))


def _prepare(catalog: Catalog) -> None:
    importlib.import_module("vicinal.api.routes.history")
    for cell in catalog.site.plans[-1].cells:
        if CellFiles(catalog.data_dir, cell.id).index.path.exists():
            catalog.index(cell.id)


def _end_with_parent() -> None:
    """A hang-up is seen at once, even in the middle of a long job."""
    watch = select.poll()
    watch.register(sys.stdin, select.POLLHUP)
    watch.poll()
    os._exit(0)


def work() -> None:
    threading.Thread(target=_end_with_parent, daemon=True).start()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    os.nice(int(sys.argv[3]))
    answers, sys.stdout = sys.stdout.buffer, sys.stderr
    catalog = Catalog.open(Path(sys.argv[1]), Path(sys.argv[2]))
    while True:
        try:
            job, args, kwargs = pickle.load(sys.stdin.buffer)
        except (EOFError, pickle.UnpicklingError):
            return
        result: Any
        try:
            result = job(catalog, *args, **kwargs)
        except VicinalError as error:
            result = error
        except Exception:
            result = RuntimeError(traceback.format_exc())
        answer = pickle.dumps(result)
        answers.write(LENGTH.pack(len(answer)))
        answers.write(answer)
        answers.flush()
        for plan in catalog.site.plans:
            plan.forget_city()  # A worker keeps the layouts that it uses, and not the whole city.
