"""A child process that does one blocking job at a time. Jobs and their results are pickled."""

import asyncio
import pickle
import socket
import traceback
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, suppress
from typing import Any

import msgspec
import psutil

from vicinal.core.errors import Unavailable, VicinalError
from vicinal.rpc.child import child, join_parent
from vicinal.rpc.connection import RpcConnection

JOB_S_MAX = 600.0


class JobProcess:
    """The parent's side. The child starts at the first call, and again after it has ended."""

    def __init__(
        self, module: str, arguments: list[str], niceness: int, environment: Mapping[str, str] | None = None
    ) -> None:
        self._module, self._arguments = module, arguments
        self._niceness, self._environment = niceness, environment
        self._connection: RpcConnection | None = None
        self._running, self._pid = AsyncExitStack(), 0

    async def call(self, *job: object) -> Any:
        """Returns what the child's `work` does for these arguments, or raises what that raised."""
        try:
            connection = await self._start()
            result = pickle.loads(await connection.call(pickle.dumps(job), JOB_S_MAX))
        except (Unavailable, OSError) as error:
            await self.stop()
            raise Unavailable(f"this work was not finished, so try again: {error}") from error
        if isinstance(result, Exception):
            raise result
        return result

    async def _start(self) -> RpcConnection:
        """Starts the child unless it runs, and does not wait for it to be ready."""
        if self._connection is None or self._connection.closed.is_set():
            await self.stop()
            connection = RpcConnection("a worker process", msgspec.msgpack.Decoder(bytes))
            self._pid = await self._running.enter_async_context(
                child(self._module, self._arguments, connection, self._niceness, (), self._environment)
            )
            self._connection = connection
        return self._connection

    def cpu_s(self) -> float:
        """The processor time that the child has had. Zero if none runs."""
        with suppress(psutil.Error):
            return sum(psutil.Process(self._pid).cpu_times()[:2]) if self._connection else 0.0
        return 0.0

    def kill(self) -> None:
        """Hangs up, so that the job under way raises `Unavailable` and ends the child."""
        if self._connection:
            self._connection.close()

    async def stop(self) -> None:
        self._connection = None
        await self._running.aclose()


async def serve_jobs(link: socket.socket, work: Callable[..., object]) -> None:
    """The child's side. Jobs run on a thread, so that the parent's end is seen even during a long one."""
    thread = ThreadPoolExecutor(1)

    def pickled_result(job: bytes) -> bytes:
        try:
            return pickle.dumps(work(*pickle.loads(job)))
        except VicinalError as error:
            return pickle.dumps(error)
        except Exception:
            return pickle.dumps(RuntimeError(traceback.format_exc()))

    async def answer(job: bytes) -> bytes:
        return await asyncio.get_running_loop().run_in_executor(thread, pickled_result, job)

    await join_parent(link, RpcConnection("the parent process", msgspec.msgpack.Decoder(bytes), answer))
