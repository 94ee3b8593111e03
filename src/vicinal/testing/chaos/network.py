"""Loopback proxies between the parties of a run, on which links are cut, slowed and broken."""

import asyncio
import contextlib
import errno
import random
import threading
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import uvloop

from vicinal.site.provisioning.port_allocation import LOOPBACK
from vicinal.testing.chaos.udp_relay import UdpRelay

CHUNK_BYTES = 1 << 16
RETRANSMIT_S = 0.2
REORDER_S, REPLAY_S = 3.0, 40.0
"""The longest that a datagram is held back, and that a copy is kept."""
Way = tuple[str, str]
"""From one party to another. A party is a node, or a side's gateways."""
_T = TypeVar("_T")


@dataclass(frozen=True)
class Condition:
    """TCP turns loss into delay, so bytes are held up but never dropped from a connection that lives.

    Datagrams are dropped where bytes are held up, and have faults of their own, each given as a chance.
    """

    cut: bool = False
    barred: bool = False
    """Cuts only the connections that the sender opened, as a firewall would."""
    delay_s: float = 0.0
    loss: float = 0.0
    """The chance that a chunk needs sending again. A tenth as often, its connection is reset."""
    bytes_per_s: float = float("inf")
    datagram_loss: float = 0.0
    repeat: float = 0.0
    reorder: float = 0.0
    replay: float = 0.0
    rebind: float = 0.0
    """That a NAT gives the sender a new port, and drops what comes to the old one."""

    def datagram_delays_s(self, size: int, chance: Callable[[], float]) -> list[float]:
        """When each copy of a datagram arrives. One that is lost may still be replayed."""
        if self.cut:
            return []
        delay_s = self.delay_s * (0.5 + chance()) + size / self.bytes_per_s
        if chance() < self.reorder:
            delay_s += REORDER_S * chance()
        delays_s = [] if chance() < max(self.loss, self.datagram_loss) else [delay_s]
        if chance() < self.repeat:
            delays_s *= 2
        if chance() < self.replay:
            delays_s.append(delay_s + REPLAY_S * chance())
        return delays_s


CLEAR = Condition()
CUT = Condition(cut=True)


class Network:
    """Runs in a thread of its own. Every method returns once it has taken effect."""

    def __init__(self, seed: int) -> None:
        self._random = random.Random(seed)
        self._datagram_random = random.Random(f"datagrams {seed}")
        self._relays: list[UdpRelay] = []
        self._conditions: dict[Way, Condition] = {}
        self._servers: list[asyncio.Server] = []
        self._carrying: dict[asyncio.Task[Any], Way] = {}
        self._changed = asyncio.Event()
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def route(self, way: Way, port: int) -> int:
        """The port, of TCP and UDP, at which the way's sender reaches this loopback port of its receiver."""
        return self._do(self._route(way, port))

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
            for relay in self._relays:
                relay.close()
            await self._end(list(self._carrying))

        self._do(stop())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _do(self, work: Coroutine[Any, Any, _T]) -> _T:
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    async def _route(self, way: Way, port: int) -> int:
        def rebinds() -> bool:
            return self._datagram_random.random() < self._conditions.get(way, CLEAR).rebind

        while True:
            server = await asyncio.start_server(partial(self._carry, way, port), LOOPBACK, backlog=4096)
            own = int(server.sockets[0].getsockname()[1])
            try:
                self._relays.append(UdpRelay(own, port, partial(self._carry_datagram, way), rebinds))
            except OSError as error:
                server.close()
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                self._servers.append(server)
                return own

    def _carry_datagram(self, opened: Way, answer: bool, size: int, deliver: Callable[[], None]) -> None:
        def arrive() -> None:
            if not self._blocked(way, opened):
                deliver()

        way = opened[::-1] if answer else opened
        for delay_s in self._conditions.get(way, CLEAR).datagram_delays_s(size, self._datagram_random.random):
            self._loop.call_later(delay_s, arrive)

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
