"""Keeps one cell's publishing worker running, and up to date with what has been committed."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack, nullcontext, suppress
from typing import Any

import msgspec

from vicinal.aio import Signal, monotonic_s, together
from vicinal.core.errors import Unavailable
from vicinal.node.messages import worker
from vicinal.node.rpc.peers import AskModel, Mesh
from vicinal.node.workers.priority import POLL_S, Crew
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN, Value
from vicinal.rpc.child import child
from vicinal.rpc.connection import Channel

log = logging.getLogger(__name__)
WORKER = "vicinal.node.workers.main"
JOB_S = 60.0
WARM_S = 300.0
MODEL_S = 3.0
RESTART_S = 1.0
NICENESS = 3
"""When the machine is short of CPU, taking reports in comes first: each one saves estimating it."""
HEAD_START_S = 0.5
"""Lets the workers that will publish start first."""
START_WAIT_S = 60.0
NEEDED_S = 2.0
"""A worker that is needed gets this long to finish loading gently."""
SETTLE_SHARE = 0.1
"""Of a window: the pause after a commit, which leaves the cores to its readers."""
STANDBY_LEARN_WINDOWS = 6
"""No worker goes longer without learning, however short of cores."""
LEARN_WAIT_SHARE = 0.4
"""Of a window: how long learning gives way to the node's other workers."""
CHECKPOINT_WINDOWS = 30
HALO_WINDOWS = 3
_ANSWERS: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(worker.Answer)


class WorkerBuilder:
    """The replica's `Builder`. The worker keeps only what can be recomputed, so it is simply restarted."""

    def __init__(
        self, arguments: list[str], mesh: Mesh, crew: Crew, on_commit: Callable[[Value], None]
    ) -> None:
        self._on_commit = on_commit
        self._arguments = arguments
        self._mesh = mesh
        self._crew = crew
        self._channel: Channel | None = None
        self._replica: Replica
        self._unseen: set[int] = set()
        self._fresh = Signal()
        self._halo: dict[int, dict[str, bytes]] = {}
        self._newest = self._learned = self._saved = -1
        self._learning_s = 0.0
        """How long the last learning took."""
        self.history_windows = SPAN
        self._ready_s = float("inf")
        self.health: dict[str, Any] = {}

    @property
    def running(self) -> bool:
        return self._channel is not None

    @property
    def ready(self) -> bool:
        return self.running and monotonic_s() > self._ready_s

    async def build(self, window: int, previous: Value | None, reports: list[bytes]) -> tuple[bytes, bytes]:
        earlier = (previous.summary, previous.detail) if previous else None
        with self._crew.busy() if self.running and window in self._replica.turns.live else nullcontext():
            if previous is None and window - 1 in self._unseen:
                await self._absorb(window - 1)
            built: worker.Built = await self.do(worker.Build(window, earlier, reports, self._halo_of(window)))
        return built.summary, built.detail

    def committed(self, value: Value) -> None:
        self._on_commit(value)
        self._newest = max(self._newest, value.window)
        if value.window > self._newest - self.history_windows:
            self._unseen.add(value.window)
            self._fresh.fire()

    def hear_halo(self, window: int, gateway: str, report: bytes) -> None:
        self._halo.setdefault(window, {})[gateway] = report
        if len(self._halo) > HALO_WINDOWS:
            del self._halo[min(self._halo)]

    async def snapshot(self) -> bytes:
        snapped: worker.Snapped = await self.do(worker.Snapshot())
        return snapped.snapshot

    async def last_snapshot(self) -> bytes:
        """Once it has taken in what has been committed."""
        deadline_s = monotonic_s() + MODEL_S / 2
        while self._newest in self._unseen and self.running and monotonic_s() < deadline_s:
            await asyncio.sleep(0.02)
        return await self.snapshot()

    def forget_commits(self) -> None:
        """The next worker reads them from the disk as it warms."""
        self._unseen.clear()

    async def run(self, replica: Replica, beside: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """`beside` is called as each worker has warmed, and what it returns runs for as long as that one."""
        self._replica = replica
        while True:
            channel = Channel("the publishing worker", _ANSWERS)
            try:
                async with AsyncExitStack() as running:
                    await self._start(channel, replica, running)
                    await together(self._follow(channel, replica), beside())
            except (Unavailable, OSError) as error:
                log.error("restarting the worker of cell %s: %s", replica.seat.cell, error)
            finally:
                self._channel = None
            await asyncio.sleep(RESTART_S)

    async def _start(self, channel: Channel, replica: Replica, running: AsyncExitStack) -> None:
        """A start costs more than many windows. It gives way, unless the next window is ours to publish."""
        seat = replica.seat
        place = seat.replicas.index(seat.node)

        def can_wait() -> bool:
            ahead = replica.peers.heard().keys() & seat.replicas[:place]
            return bool(ahead) or not replica.turns.begun()

        async def until_needed() -> None:
            while can_wait():
                await asyncio.sleep(POLL_S)
            await asyncio.sleep(NEEDED_S)
            raise Unavailable("it is needed now, and was still loading at a low priority")

        await asyncio.sleep(HEAD_START_S if place and can_wait() else 0)
        await self._crew.give_way(START_WAIT_S, place, can_wait)
        with self._crew.busy(place):
            gently = can_wait()
            await running.enter_async_context(child(WORKER, self._arguments, channel, NICENESS, gently))
            if gently:
                await together(self._call(channel, worker.Recall([]), WARM_S), until_needed())
            await self._warm(channel, replica)

    async def _warm(self, channel: Channel, replica: Replica) -> None:
        """A peer that kept running knows more than our checkpoint does."""
        seat, snapshot = replica.seat, None
        for peer in seat.peers:
            with suppress(Unavailable):
                snapshot = snapshot or (await self._mesh.call(peer, seat.cell, AskModel(), MODEL_S)).snapshot
        warmed: worker.Warmed = await self._call(channel, worker.Warm(snapshot), WARM_S)
        self.history_windows = max(warmed.history_windows, SPAN)
        self._channel = channel
        # Beside a peer that is publishing, sit out one window to learn which gateways to wait for.
        self._ready_s = monotonic_s() + (1.5 * seat.timing.window_s if snapshot else 0.0)

    async def _follow(self, channel: Channel, replica: Replica) -> None:
        settle_s = replica.seat.timing.window_s * SETTLE_SHARE
        while not channel.closed.is_set():
            if not self._unseen:
                await self._fresh.wait(RESTART_S)
                await asyncio.sleep(settle_s if self._unseen else 0)
                continue
            await replica.turns.give_way()
            if recent := [window for window in self._unseen if window > self._newest - CHECKPOINT_WINDOWS]:
                await self._absorb(min(recent))
            elif self._unseen:
                await self._absorb_older()
            if len(recent) <= 1:
                await self._learn(replica)
        raise Unavailable("it has stopped")

    async def _absorb(self, window: int) -> None:
        self._unseen.discard(window)
        self.health = (await self.do(worker.Absorb(window, self._halo_of(window)))).health

    async def _absorb_older(self) -> None:
        """The estimator looks back one span at most. The alerts look further, but only at summaries."""
        oldest = min(self._unseen)
        if oldest > self._newest - SPAN:
            await self._absorb(oldest)
            return
        windows = sorted(w for w in self._unseen if w < oldest + SPAN and w <= self._newest - SPAN)
        self._unseen.difference_update(windows)
        await self.do(worker.Recall(windows))

    async def _learn(self, replica: Replica) -> None:
        """A worker does one job at a time, so learning that would run into the next close is left out."""
        behind, leading = self._newest - self._learned, not replica.peers.ahead(replica.able())
        if behind >= (1 if leading else STANDBY_LEARN_WINDOWS):
            await self._crew.give_way(replica.seat.timing.window_s * LEARN_WAIT_SHARE)
            if behind >= STANDBY_LEARN_WINDOWS or replica.turns.calm_s() > self._learning_s:
                self._learned, began_s = self._newest, monotonic_s()
                self.health = (await self.do(worker.Learn())).health
                self._learning_s = monotonic_s() - began_s
        if self._newest - self._saved >= CHECKPOINT_WINDOWS:
            self._saved = self._newest
            await self.do(worker.Save())

    def _halo_of(self, window: int) -> list[bytes]:
        return list(self._halo.get(window, {}).values())

    async def do(self, job: worker.Job) -> Any:
        if self._channel is None:
            raise Unavailable("the publishing worker is starting")
        return await self._call(self._channel, job, JOB_S)

    async def _call(self, channel: Channel, job: worker.Job, timeout_s: float) -> Any:
        """A worker that hangs is replaced, and damage that it meets is repaired."""
        sent_s = monotonic_s()
        try:
            answer = await channel.call(job, timeout_s)
        except Unavailable:
            if channel.heard_s < sent_s:
                channel.close()
            raise
        if isinstance(answer, worker.Unreadable):
            ledger = self._replica.ledger
            await ledger.read(ledger.store.scrub(answer.window, answer.window + SPAN))
            raise Unavailable(f"the publishing worker cannot read the history from window {answer.window}")
        return answer
