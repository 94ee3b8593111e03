"""Keeps one cell loaded in a worker, and up to date with what has been committed."""

import asyncio
import logging
import math
import zlib
from collections.abc import Callable, Coroutine
from contextlib import AbstractAsyncContextManager, suppress
from functools import partial
from typing import Any

from vicinal.aio import Background, Signal, first_good, monotonic_s, together
from vicinal.core.errors import Unavailable
from vicinal.node.messages import worker as jobs
from vicinal.node.rpc.peers import AskModel, Mesh
from vicinal.node.workers import pool
from vicinal.node.workers.pool import Pool, Urgency, Worker
from vicinal.replication.pack import Pack
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN, Value
from vicinal.rpc.connection import RpcConnection

log = logging.getLogger(__name__)
MODEL_S = 3.0
MODEL_HEDGE_S = 1.0
STANDBY_LATER_S = 5.0
"""For each replica ahead of ours: how much later the deadlines for loading the cell's model are."""
WARM_WAIT_S, WARM_BY_S = 3.0, 6.0
"""How long a window waits for the model to load, and how long after its close a live one does at most."""
REVIEW_S, REVIEW_BY_S = 1.0, 7.0
"""How long a job may look for corrections. A live build may go on until this long after its window's close.
That of a missed window may use the calm before the next close, since its hazards would else wait for that."""
GIVE_UP_S = 11.0
"""After a close. A live build that turns out slower than the last one drops estimates that would be later."""
HUNG_S = 3.0
"""While one job lasts longer than this, the worker's cells give up their turns."""
SETTLE_S = 1.0
"""The pause after a commit, which leaves the cores to its readers. At most a tenth of a window."""
BUILD_ABSORBS = 8
"""A build with estimates takes about as long as absorbing this many blocks, which every replica does."""
OVERLOAD_MEMORY_S = 60.0
UNESTIMATED_S = 60.0
"""A block with no estimates gets them once it has stood so long, so that live gateways can report first."""
SHIP_WINDOWS = 6
"""The learner sends its peers the fitted parameters this often, and each window while it is new."""
CHECKPOINT_WINDOWS, STANDBY_CHECKPOINT_WINDOWS = 30, 120
"""One is read only when no peer has the model, as after a power cut. The leader's is needed first."""
HALO_WINDOWS = 3


class WorkerBuilder:
    """The replica's `Builder`. What the worker holds can be recomputed, so it is simply loaded again.

    Loading comes in small jobs: the cell is opened, its model restored, and recent blocks absorbed.
    """

    def __init__(self, workers: Pool, mesh: Mesh, on_commit: Callable[[Value], None]) -> None:
        self._pool = workers
        self._mesh = mesh
        self._on_commit = on_commit
        self._replica: Replica
        self._worker: Worker
        self._connection: RpcConnection | None = None
        self._warm = asyncio.Event()
        self._unseen: dict[int, int] = {}
        """The serial of each block that is still to be absorbed."""
        self._restored: dict[int, int] = {}
        """The same for those that the model came with."""
        self._unestimated: dict[int, float] = {}
        """When each recent block that lacks its estimates was absorbed."""
        self._fresh = Signal()
        self._absorbed = asyncio.Event()
        self._halo: dict[int, dict[str, bytes]] = {}
        self.heartbeats: dict[str, int] = {}
        """`Build.heartbeats`"""
        self._newest = self._saved = -1
        self._build_s = 0.0
        """How long the last build with estimates took."""
        self._overloaded_s = float("-inf")
        self.history_windows = SPAN
        self.health: dict[str, Any] = {}
        self.warnings: list[str] = []
        self.problem = ""

    @property
    def running(self) -> bool:
        return self._connection is not None

    @property
    def ready(self) -> bool:
        """Whether it can build now.

        It cannot while its worker loads other cells, whose jobs would hold it up.
        """
        if not self._warm.is_set() or self._worker.queue.running_s >= HUNG_S:
            return False
        return self._replica.config.first_window not in self._worker.loading.values()

    @property
    def busy(self) -> bool:
        return self.running and self._worker.queue.has_live_work

    async def build(self, window: int, previous: Value | None, reports: list[bytes]) -> tuple[bytes, bytes]:
        if not self.running:
            raise Unavailable("the publishing worker is starting")
        if previous:
            job = jobs.Build(window, (previous.summary, previous.detail), reports, [])
            built: jobs.Built = await self.do(job, Urgency.BACKLOG)
            return built.summary, built.detail
        gatherer, live = self._replica.gatherer, window in self._replica.scheduler.live
        age_s = gatherer.age_s(window) if live else 0.0
        with suppress(TimeoutError):
            async with asyncio.timeout(min(WARM_WAIT_S, WARM_BY_S - age_s)):
                await self._warm.wait()
        if not (live or self._warm.is_set()):
            raise Unavailable("the publishing worker is loading its model")
        # Of the cells that are ready together, the quickest go first.
        urgency = Urgency.LIVE if live else Urgency.MISSED
        async with self._worker.queue.turn(urgency, jobs.Built, later_s=self._build_s if live else 0.0):
            if await self._replica.state.serial(window):
                raise Unavailable("a peer has published it meanwhile")
            late = live and gatherer.age_s(window) + self._build_s > gatherer.estimates_by_s(window)
            late = late or gatherer.lacks(window, len(reports), live)
            overloaded, began_s = late or not self._warm.is_set(), monotonic_s()
            if window - 1 in self._unseen and not overloaded:
                await self._absorb(window - 1)
            halo, age_s = self._halo_of(window), gatherer.age_s(window)
            spare_s = REVIEW_BY_S - age_s if live else min(self._replica.scheduler.calm_s(), HUNG_S)
            review_s = max(REVIEW_S, spare_s)
            limit_s = max(GIVE_UP_S, gatherer.estimates_by_s(window)) - age_s if live else math.inf
            job = jobs.Build(
                window, None, reports, halo, overloaded, self.heartbeats, not live, age_s, review_s, limit_s
            )
            built = await self._call(job)
        self._build_s = self._build_s / 2 if overloaded else monotonic_s() - began_s
        unhindered = self._replica.scheduler.live.get(window) and gatherer.taking_s() > gatherer.age_s(window)
        # Or else a break, or a refusal to vote, made it late.
        if (late or built.gave_up) and unhindered:
            self._overloaded_s = began_s
        return built.summary, built.detail

    def is_overloaded(self) -> bool:
        """Whether it has lately had no time for a window's estimates."""
        return monotonic_s() - self._overloaded_s < OVERLOAD_MEMORY_S

    def committed(self, value: Value) -> None:
        self._on_commit(value)
        self._newest = max(self._newest, value.window)
        if value.window > self._newest - SPAN and self._restored.get(value.window) != value.serial:
            self._unseen[value.window] = value.serial
            self._fresh.fire()

    def hear_halo(self, pack: Pack) -> None:
        self._halo.setdefault(pack.window, {}).update(zip(pack.gateways, pack.bodies, strict=True))
        if len(self._halo) > HALO_WINDOWS:
            del self._halo[min(self._halo)]

    async def snapshot(self) -> bytes:
        if not self._warm.is_set():
            raise Unavailable("the publishing worker is starting")
        snapped: jobs.Snapped = await self.do(jobs.Snapshot(), Urgency.UPKEEP)
        return snapped.snapshot

    async def adopt(self, fit: jobs.Fit) -> None:
        """Takes up another replica's fit, unless it is loading a model that would replace it."""
        if self._warm.is_set():
            await self.do(fit, Urgency.UPKEEP)

    async def last_snapshot(self) -> bytes:
        """The models' state, once the worker has absorbed what has been committed."""
        deadline_s = monotonic_s() + MODEL_S / 2
        while self._newest in self._unseen and self.running and monotonic_s() < deadline_s:
            await asyncio.sleep(0.02)
        return await self.snapshot()

    def forget_commits(self) -> None:
        """Drops the blocks that wait to be absorbed. They are read from disk when the cell is next loaded."""
        self._unseen.clear()

    async def run(self, replica: Replica, beside: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """`beside` is called each time the cell is opened, and what it returns runs until it is closed."""
        self._replica = replica
        with self._pool.place(replica.config) as self._worker:
            while True:
                connection = await self._worker.connection()
                self._worker.loading[replica.config.cell] = replica.config.first_window
                try:
                    await together(self._hold(connection, beside), connection.closed.wait())
                except Unavailable as error:
                    log.error("loading cell %s again: %s", replica.config.cell, error)
                finally:
                    self._connection = None
                    self._warm.clear()
                    self._worker.loading.pop(replica.config.cell, None)
                    with suppress(Unavailable):
                        connection.tell(jobs.ForCell(replica.config.cell, jobs.Close()))
                await asyncio.sleep(pool.RESTART_S)

    async def do(self, job: jobs.Job, urgency: Urgency = Urgency.MISSED) -> Any:
        if not self.running:
            raise Unavailable("the publishing worker is starting")
        async with self._worker.queue.turn(urgency, type(job)):
            return await self._call(job)

    async def _hold(self, connection: RpcConnection, beside: Callable[[], Coroutine[Any, Any, None]]) -> None:
        self._unseen, self._restored = {}, {}
        async with self._loading_turn(jobs.Open):
            opened: jobs.Opened = await self._call(jobs.Open(), connection)
        self.history_windows, self._connection = max(opened.history_windows, SPAN), connection
        await together(self._follow(), self._learn(), beside())

    def _loading_turn(self, kind: type) -> AbstractAsyncContextManager[None]:
        """Loading gives way to live windows, unless the next one is ours to publish."""
        replica = self._replica
        ahead = replica.config.replicas[: replica.config.replicas.index(replica.config.node)]
        heard = replica.peers.heard()
        can_wait = not replica.scheduler.begun() or any(heartbeat.able for heartbeat in heard.values())
        later_s = 0 if kind is jobs.Open else STANDBY_LATER_S * len(heard.keys() & ahead)
        return self._worker.queue.turn(Urgency.UPKEEP if can_wait else Urgency.MISSED, kind, later_s)

    async def _peer_snapshot(self) -> bytes | None:
        """A peer that kept running knows more than our checkpoint does.

        On a narrow link it waits for that only while a peer can publish.
        """
        cell, peers = self._replica.config.cell, self._replica.peers
        calls = [partial(self._mesh.call, peer, cell, AskModel(), MODEL_S) for peer in peers.heard()]
        async with Background() as background:
            fetching = background.attempt(first_good(background, calls, stagger_s=MODEL_HEDGE_S))
            await asyncio.wait([fetching], timeout=MODEL_S + MODEL_HEDGE_S * (len(calls) - 1))
            while not fetching.done() and peers.able_count():
                await asyncio.wait([fetching], timeout=MODEL_HEDGE_S)
            with suppress(Unavailable):
                return bytes(fetching.result().snapshot) if fetching.done() else None
        return None

    async def _restore(self) -> None:
        """Loads a peer's model. One that is not heard is not asked, as the other cells would wait for it."""
        replica, until_s = self._replica, monotonic_s() + MODEL_S
        while replica.config.peers and not replica.peers.heard() and monotonic_s() < until_s:
            await asyncio.sleep(pool.POLL_S)
        async with self._worker.restoring:
            job = jobs.Restore(await self._peer_snapshot())
            async with self._loading_turn(jobs.Restore):
                self._restored = (await self._call(job)).absorbed
        self._unseen = dict(self._unseen.items() - self._restored.items())

    async def _load_model(self) -> None:
        await self._restore()
        state = self._replica.state
        end = state.newest_window + 1
        self._saved = self._in_phase(end) if self._restored else -1
        stored = await state.read(state.store.serials(max(end - jobs.WARM_WINDOWS, 0), end))
        for window, _ in sorted(stored.items() - self._restored.items()):
            if window // SPAN not in state.store.pointers:  # An ended cell's may be evicted.
                async with self._loading_turn(jobs.Absorb):
                    await self._absorb(window)
        self._worker.loading.pop(self._replica.config.cell, None)
        self._warm.set()
        self._absorbed.set()

    async def _follow(self) -> None:
        await self._load_model()
        replica = self._replica
        settle_s = min(SETTLE_S, replica.config.timing.window_s / 10)
        while True:
            if not self._unseen:
                await self._fresh.wait(3600)
                await asyncio.sleep(settle_s)
                continue
            async with self._worker.queue.turn(Urgency.UPKEEP, jobs.Absorb):
                recent = [window for window in self._unseen if window > self._newest - CHECKPOINT_WINDOWS]
                if self._unseen:
                    await self._absorb(min(recent or self._unseen))
            if len(recent) <= 1:
                self._absorbed.set()

    async def _absorb(self, window: int) -> None:
        self._unseen.pop(window, None)
        began_s = monotonic_s()
        review_s = REVIEW_S if self._warm.is_set() else 0.0  # No cell's first window waits for corrections.
        answer = await self._call(jobs.Absorb(window, self._halo_of(window), review_s))
        self.health, self.warnings, self.problem = answer.health, answer.warnings, answer.problem
        self._unestimated = {
            w: at_s for w, at_s in self._unestimated.items() if self._newest - SPAN < w != window
        }
        if answer.unestimated:
            self._unestimated[window] = began_s
        if self._warm.is_set():
            cells_led = max(len(self._worker.configs) / len(self._replica.config.replicas), 1)
            self._replica.pace.builds_s.append(cells_led * BUILD_ABSORBS * (monotonic_s() - began_s))

    async def _learn(self) -> None:
        """Refits the models if this replica leads. The others adopt what it has fitted."""
        replica, rounds = self._replica, 0
        while await self._absorbed.wait():
            self._absorbed.clear()
            if leads := not replica.peers.ahead(replica.able()):
                while (await self.do(jobs.Learn(), Urgency.LEARNING)).more and not self._absorbed.is_set():
                    pass
                rounds += 1
                if replica.config.peers and (rounds < SHIP_WINDOWS or rounds % SHIP_WINDOWS == 0):
                    await self._ship(await self.do(jobs.AskFit(), Urgency.LEARNING))
                await self._estimate_late()
            if self._newest - self._saved >= (CHECKPOINT_WINDOWS if leads else STANDBY_CHECKPOINT_WINDOWS):
                self._saved = self._in_phase(self._newest)
                await self.do(jobs.Save(), Urgency.LEARNING)

    async def _estimate_late(self) -> None:
        """Gives one such block its estimates, if there is time. Absorbing that revision leads to the next."""
        due = [window for window, at_s in self._unestimated.items() if monotonic_s() - at_s > UNESTIMATED_S]
        if not due or self._replica.gatherer.pressed():
            return
        self._unestimated[window := max(due)] = monotonic_s()
        with suppress(Unavailable):
            await self._replica.proposer.amend(window, self._estimated)
            self._unestimated.pop(window, None)

    async def _estimated(self, old: Value) -> tuple[bytes, bytes]:
        built: jobs.Built = await self.do(jobs.Estimate((old.summary, old.detail)), Urgency.LEARNING)
        return built.summary, built.detail

    def _in_phase(self, window: int) -> int:
        """Rounds a window down to this replica's turn, so that cells do not all write checkpoints at once."""
        config = self._replica.config
        return window - (window + zlib.crc32(f"{config.node} {config.cell}".encode())) % CHECKPOINT_WINDOWS

    async def _ship(self, fit: jobs.Fit) -> None:
        config = self._replica.config
        calls = [self._mesh.call(peer, config.cell, fit, MODEL_S) for peer in self._replica.peers.heard()]
        await asyncio.gather(*calls, return_exceptions=True)

    def _halo_of(self, window: int) -> list[bytes]:
        return list(self._halo.get(window, {}).values())

    async def _call(self, job: jobs.Job, connection: RpcConnection | None = None) -> Any:
        """Runs a job, during a `turn`, and repairs any damage that the worker meets."""
        if (connection := connection or self._connection) is None:
            raise Unavailable("the publishing worker is starting")
        answer = await self._worker.call(connection, self._replica.config.cell, job)
        if isinstance(answer, jobs.Unreadable):
            self._replica.services.on_damage()
            state = self._replica.state
            await state.read(state.store.scrub(answer.window, answer.window + SPAN))
            raise Unavailable(f"the publishing worker cannot read the history from window {answer.window}")
        return answer
