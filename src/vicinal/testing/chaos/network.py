"""Loopback proxies between the parties of a run, on which links are cut, slowed and broken."""

import asyncio
import contextlib
import random
import threading
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import uvloop

from vicinal.site.provisioning.port_allocation import LOOPBACK

CHUNK_BYTES = 1 << 16
RETRANSMIT_S = 0.2
Way = tuple[str, str]
"""From one party to another. A party is a node, or a side's gateways."""
_T = TypeVar("_T")


@dataclass(frozen=True)
class Condition:
    """TCP turns loss into delay, so bytes are held up but never dropped from a connection that lives."""

    cut: bool = False
    barred: bool = False
    """Cuts only the connections that the sender opened, as a firewall would."""
    delay_s: float = 0.0
    loss: float = 0.0
    """The chance that a chunk needs sending again. A tenth as often, its connection is reset."""
    bytes_per_s: float = float("inf")


CLEAR = Condition()
CUT = Condition(cut=True)


class Network:
    """Runs in a thread of its own. Every method returns once it has taken effect."""

    def __init__(self, seed: int) -> None:
        self._random = random.Random(seed)
        self._conditions: dict[Way, Condition] = {}
        self._servers: list[asyncio.Server] = []
        self._carrying: dict[asyncio.Task[Any], Way] = {}
        self._changed = asyncio.Event()
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def route(self, way: Way, port: int) -> int:
        """The port at which the way's sender reaches this loopback port of its receiver."""
        server = self._do(asyncio.start_server(partial(self._carry, way, port), LOOPBACK, backlog=4096))
        self._servers.append(server)
        return int(server.sockets[0].getsockname()[1])

    def impair(self, ways: Iterable[Way], condition: Condition = CUT) -> None:
        self._do(self._set(self._conditions | dict.fromkeys(ways, condition), reset=False))

    def impair_only(self, ways: Iterable[Way]) -> None:
        """Cuts these, and heals all others in the same step."""
        self._do(self._set(dict.fromkeys(ways, CUT), reset=False))

    def heal(self, reset: bool = False) -> None:
        """What was held up is now delivered, unless `reset` ends its connections."""
        self._do(self._set({}, reset))

    def close(self) -> None:
        async def stop() -> None:
            for server in self._servers:
                server.close()
            await self._end(list(self._carrying))

        self._do(stop())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _do(self, work: Coroutine[Any, Any, _T]) -> _T:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _set(self, conditions: dict[Way, Condition], reset: bool) -> None:
        if reset:
            await self._end(
                [t for t, way in self._carrying.items() if {way, way[::-1]} & self._conditions.keys()]
            )
        self._conditions = conditions
        self._changed.set()
        self._changed = asyncio.Event()

    async def _end(self, carriers: list[asyncio.Task[Any]]) -> None:
        for task in carriers:
            task.cancel()
        await asyncio.gather(*carriers, return_exceptions=True)

    def _blocked(self, way: Way, opened: Way) -> bool:
        return self._conditions.get(way, CLEAR).cut or self._conditions.get(opened, CLEAR).barred

    async def _carry(
        self, way: Way, port: int, near: asyncio.StreamReader, to_near: asyncio.StreamWriter
    ) -> None:
        task = asyncio.current_task()
        assert task
        self._carrying[task] = way
        with (
            contextlib.suppress(OSError, ExceptionGroup, asyncio.CancelledError),
            contextlib.ExitStack() as end,
        ):
            end.callback(self._carrying.pop, task)
            end.callback(to_near.close)
            early = await self._handshake(way, near)
            far, to_far = await asyncio.open_connection(LOOPBACK, port)
            end.callback(to_far.close)
            to_far.write(early)
            async with asyncio.TaskGroup() as pumps:
                pumps.create_task(self._pump(way, way, near, to_far))
                pumps.create_task(self._pump(way[::-1], way, far, to_near))

    async def _handshake(self, way: Way, near: asyncio.StreamReader) -> bytes:
        """Waits until both ways are open, and returns what the opener has sent meanwhile."""
        early = b""
        while self._blocked(way, way) or self._blocked(way[::-1], way):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRANSMIT_S):
                    chunk = await near.read(CHUNK_BYTES)
                if not chunk:
                    raise ConnectionAbortedError
                early += chunk
        return early

    async def _pump(
        self, way: Way, opened: Way, source: asyncio.StreamReader, sink: asyncio.StreamWriter
    ) -> None:
        """Ends only by raising, which ends the other direction too."""
        while True:
            chunk = b""
            with contextlib.suppress(OSError):
                chunk = await source.read(CHUNK_BYTES)
            if condition := self._conditions.get(way):
                await asyncio.sleep(self._delay_s(condition, len(chunk)))
            while self._blocked(way, opened):
                await self._changed.wait()
            if not chunk or sink.is_closing():
                raise ConnectionAbortedError
            sink.write(chunk)
            await sink.drain()

    def _delay_s(self, condition: Condition, size: int) -> float:
        chance = self._random.random
        if chance() < condition.loss / 10:
            raise ConnectionResetError
        delay_s, timeout_s = condition.delay_s * (0.5 + chance()) + size / condition.bytes_per_s, RETRANSMIT_S
        while chance() < condition.loss:
            delay_s, timeout_s = delay_s + timeout_s, 2 * timeout_s
        return delay_s
