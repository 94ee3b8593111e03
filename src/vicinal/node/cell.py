"""One cell on this node: its store, its replica and its worker, booted again whenever the disk is damaged."""

import asyncio
import logging
import math
import secrets
from collections import deque
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from random import SystemRandom

from vicinal.aio import Signal, monotonic_s, outcome, together, until_tick_s
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import DAY_S, FOREVER
from vicinal.node.archiving.service import Archiving
from vicinal.node.bad_sectors import give_up_unreadables
from vicinal.node.cluster.context import NodeContext
from vicinal.node.messages.restarts import AskFitness, CellFitness
from vicinal.node.messages.worker import Fit
from vicinal.node.rpc.peers import SITE, AskInheritance, AskModel, CellRequest, Forward, Inheritance, Model
from vicinal.node.upkeep import keep_history
from vicinal.node.workers.inheritance import IDLE_WINDOWS, Ask, InheritingBuilder
from vicinal.node.workers.pool import Pool
from vicinal.node.workers.supervisor import WorkerBuilder
from vicinal.replication.durable_state import DurableState
from vicinal.replication.interfaces import NodeServices, ReplicaConfig
from vicinal.replication.messages import Accept, Checked, Done, Prepare, Reply, Share
from vicinal.replication.pack import Pack
from vicinal.replication.replica import Replica
from vicinal.replication.store import SPAN, Claim, Value
from vicinal.schema.upstream import CellStatus
from vicinal.site.site import Site
from vicinal.storage import checkpoint
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore
from vicinal.storage.unreadable import Unreadables

log = logging.getLogger(__name__)
REBOOT_S = 0.5
REST_S = 3600.0
"""An ended cell that nobody needs compares itself with its peers this often."""
WAKE_S, ASK_S = 1.0, 2.0
LEARNING_S_MAX = 30.0
"""A replica that has seen no window's reports by then may never do so, as all gateways may be silent."""
LATE_WINDOWS, LATE_MEMORY_S = 3, 30.0
_PROCESS = secrets.token_hex(8)


def replica_config(site: Site, cell: str, node: str) -> ReplicaConfig:
    timing = site.settings.timing
    return ReplicaConfig(
        cell,
        node,
        site.cell(cell).replicas,
        timing,
        site.longest_lateness_days * DAY_S // timing.window_s,
        *site.span(cell),
        process=_PROCESS,
        sources=site.newest.pool.sources(cell),
        heirs=site.newest.pool.heirs(cell),
        reassigned=cell in site.epochs.handed_over,
        lost=site.newest.pool.lost,
    )


class HeldCell:
    def __init__(
        self,
        node: NodeContext,
        config: ReplicaConfig,
        services: NodeServices,
        pool: Pool,
        on_commit: Callable[[str, Value], None],
        ask: Ask,
        archiving: Archiving,
    ) -> None:
        self.config = config
        self.services = services
        self.resting = False
        """It has ended, and only answers its peers."""
        self._site = node.site
        self._ask = ask
        self._archiving = archiving
        self._booted_s = None if node.site.newest.pool.is_heir(config.node, config.cell) else node.booted_s
        """For the first `Replica`. An heir answers for another node's votes, up to when it opens the cell."""
        self._resumes = node.intact.pop(config.cell, None) == node.site.epochs.numbers[config.cell]
        self._wanted = Signal()
        self._reconfigured = asyncio.Event()
        self._wanted_s = self._woken_s = float("-inf")
        self._data_dir = node.data_dir
        self._mesh = node.mesh
        self._pool = pool
        self._clock = node.clock
        self._on_commit = on_commit
        self._boot: tuple[SqliteStore, Replica, InheritingBuilder] | None = None
        self._replica: Replica | None = None
        """It may still be loading."""
        self._delay: tuple[int, float | None] = (-1, None)
        self._late: deque[tuple[float, float]] = deque(maxlen=LATE_WINDOWS)
        """When each of the newest windows was committed, and after how long."""
        self._trouble = ""
        self._unreadables = Unreadables()

    @property
    def replica(self) -> Replica:
        return self._booted()[1]

    @property
    def states(self) -> list[DurableState]:
        """The replica's state in a list, which is empty while it is starting."""
        return [self._boot[1].state] if self._boot else []

    def outage(self) -> tuple[float, float] | None:
        return self._boot[1].outage() if self._boot else None

    def has_caught_up(self) -> bool:
        return self._boot is not None and self._boot[1].voting.caught_up

    def lost_before(self) -> int:
        """`FloorClaim.own`"""
        return self._boot[1].claim.own() if self._boot else FOREVER

    def trusted_from(self) -> int:
        return self._boot[1].voting.trusted.unbroken_from if self._boot else FOREVER

    def is_intact(self) -> bool:
        """Whether its disk is known to have all that the replica ever stored."""
        return self.has_caught_up() and not self._booted()[0].lost

    def awake(self) -> Replica:
        if self.resting:
            self.resting, self._woken_s = False, monotonic_s()
            self._wanted.fire()
        self._wanted_s = monotonic_s()
        return self.replica

    async def confirm(self, claims: list[Claim]) -> list[bool]:
        replica = self.awake()
        while self.config.peers and not replica.peers.heard() and monotonic_s() - self._woken_s < WAKE_S:
            await asyncio.sleep(0.005)
        return await replica.confirm(claims)

    def take_up(self, config: ReplicaConfig) -> None:
        """Applies a new configuration. The replica runs on, unless it loses its seat or is handed over."""
        ours = self.config
        stays = config.node in config.replicas and len(config.replicas) == len(ours.replicas)
        handed_over = config.replicas != ours.replicas and config.cell not in self._site.epochs.moved
        if stays and not handed_over:
            ours.end_window, ours.lateness_windows = config.end_window, config.lateness_windows
            ours.replicas, ours.sources, ours.heirs = config.replicas, config.sources, config.heirs
            ours.lost = config.lost
            if self._replica:
                self._replica.change_peers()
        else:
            self._resumes = stays and self.is_intact()  # Its disk does not leave this process's sight.
            if self._replica:
                self._replica.peers.change(())
            self.config, self._boot = config, None
            self._reconfigured.set()

    async def run(self) -> None:
        """Runs the replica, starting it again after damage, until the cell moves to another node."""
        await together(
            self._keep_running(), give_up_unreadables(self._unreadables, self._peers_are_whole, self._scrub)
        )

    async def _peers_are_whole(self) -> bool:
        views = [await self._mesh.call(peer, SITE, AskFitness(), ASK_S) for peer in self.config.peers]
        cells = [view.cells.get(self.config.cell) for view in views]
        return bool(cells) and all(cell and not cell.lack for cell in cells)

    async def _scrub(self, path: Path) -> None:
        store, replica, _ = self._booted()
        first = SPAN * (store.files.span_of(path) or 0)
        await replica.state.read(store.scrub(first, first + SPAN))

    async def _keep_running(self) -> None:
        while self.config.node in self.config.replicas:
            self._reconfigured.clear()
            try:
                await together(self._run_once(), self._reconfigured.wait())
            except (Damaged, Unavailable) as error:
                if str(error) != self._trouble:
                    log.error("cell %s starts again, and will catch up: %s", self.config.cell, error)
                self._trouble, self._resumes = str(error), False
            self.config.predecessor = ""
            await asyncio.sleep(REBOOT_S)

    async def handle(self, request: CellRequest) -> Reply | Model | Inheritance:
        """Answers another node."""
        _, replica, builder = self._booted()
        match request:
            case Forward(share):
                await outcome(self.awake().take(share.packs()))
            case AskModel():
                return Model(await builder.worker.snapshot())
            case Fit():
                await builder.worker.adopt(request)
            case AskInheritance():
                return await self._inheritance(request)
            case _:
                reply = await replica.handle(request)
                differs = isinstance(reply, Checked) and not all(reply.holds)
                if differs or isinstance(request, Share | Prepare | Accept):
                    self.awake()
                return reply
        return Done()

    def hear_halo(self, pack: Pack) -> None:
        _, replica, builder = self._booted()
        builder.worker.hear_halo(pack)
        replica.hear_halo(pack.window, pack.gateways)

    def hear_heartbeat(self, gateway: str, now_s: float) -> None:
        if self._boot:
            self._boot[2].worker.heartbeats[gateway] = self.config.timing.window_at(now_s)

    async def model(self) -> tuple[bytes, int]:
        """As `Upstream.model`. The newest window may yet have to be absorbed."""
        _, replica, builder = self._booted()
        window = replica.state.newest_window - 1
        return await builder.worker.snapshot(), window

    async def verify(self, window: int) -> None:
        """Checks a window on disk. If it is damaged, it is set aside and fetched again."""
        store, replica, _ = self._booted()
        self._archiving.suspect(self.config.cell, window)
        await replica.state.read(store.scrub(window, window + 1))

    def stands_aside(self) -> bool:
        return self._boot is not None and not self._ended() and self._boot[1].stands_aside()

    def calm_s(self) -> float:
        """How long until a close, or a crowd of gateways, needs the cores."""
        if self.services.intake.crowded():
            return 0.0
        return self._boot[1].scheduler.calm_s() if self._boot and not self.resting else math.inf

    def status(self) -> CellStatus:
        if self._boot is None:
            return CellStatus(self.config.cell, False, False, 0, 0, None, None, 0.0, 0, {}, not self._trouble)
        _, replica, builder = self._boot
        newest = replica.state.newest_window
        return CellStatus(
            cell=self.config.cell,
            majority=replica.majority(),
            caught_up=replica.voting.caught_up and not replica.gaps.readable.unbroken_from,
            catch_up_done=replica.repair.fetched,
            catch_up_total=replica.repair.to_fetch,
            newest_window=newest if newest >= 0 else None,
            delay_s=self._delay[1],
            grace_s=replica.gatherer.arrivals.grace_s,
            pending_reports=replica.state.waiting_reports,
            estimator=builder.worker.health,
            blank=replica.losses.lacks_history(),
            wait_s=self.wait_s(),
        )

    def wait_s(self) -> float:
        """See `CellStatus.wait_s`."""
        waits_s = [wait_s for at_s, wait_s in self._late if monotonic_s() - at_s < LATE_MEMORY_S]
        if self._boot and self._publishes() and (newest := self._boot[1].state.newest_window) >= 0:
            waits_s.append((self._clock.now_s(monotonic_s()) or 0.0) - self.config.timing.close_s(newest + 1))
        return max([0.0, *waits_s])

    def is_overloaded(self) -> bool:
        return self._boot is not None and self._boot[2].worker.is_overloaded()

    def slower_in(self) -> str:
        """An ended cell takes no new samples, so its last ones say nothing of the present."""
        return self._boot[1].pace.slow_part() if self._boot and self._publishes() else ""

    def fitness(self) -> CellFitness:
        if self._boot is None:
            return CellFitness(-1, "is starting")
        replica, lack = self._boot[1], ""
        if not replica.voting.caught_up or replica.repair.fetched < replica.repair.to_fetch:
            lack = "has yet to catch up"
        elif replica.state.write_failure or replica.state.store.lost or self._unreadables.faults:
            lack = "has trouble with its disk"
        elif self._publishes() and not (replica.majority() and self._boot[2].ready):
            lack = "is not yet ready to publish"
        learning = self._publishes() and not replica.gatherer.arrivals.informed and not replica.able()
        learning &= replica.gatherer.taking_s() < min(3 * self.config.timing.window_s, LEARNING_S_MAX)
        return CellFitness(replica.state.newest_window, lack, may_lead=not learning)

    def warnings(self) -> list[str]:
        return self._boot[2].worker.warnings if self._boot else []

    def problems(self) -> list[str]:
        found = [self._trouble]
        if self._boot is not None:
            store, replica, builder = self._boot
            trouble = "" if replica.voting.caught_up else self._trouble
            found = [*replica.problems(), builder.worker.problem, *store.problems, trouble]
        found += map(str, list(self._unreadables.faults.values()))
        return [f"cell {self.config.cell}: {problem}" for problem in dict.fromkeys(found) if problem]

    def _booted(self) -> tuple[SqliteStore, Replica, InheritingBuilder]:
        if self._boot is None:
            raise Unavailable(f"{self.config.node} is starting cell {self.config.cell}")
        return self._boot

    async def _run_once(self) -> None:
        resumes, self._resumes = self._resumes, False
        store = await SqliteStore.open(self._data_dir, self.config.cell, self._unreadables)
        try:
            worker = WorkerBuilder(self._pool, self._mesh, self._committed)
            builder = InheritingBuilder(worker, self._site, self._ask, self._ended)
            booted_s, self._booted_s = self._booted_s, None
            replica = Replica(
                self.config, self.services, store, self._mesh, builder, self._clock, SystemRandom(), booted_s
            )
            self._replica = replica
            await replica.load()
            if resumes and not store.lost and not store.problems:
                replica.voting.catch_up()
            self._boot = (store, replica, builder)
            await together(
                replica.run(self._work(replica)),
                builder.run(replica),
                keep_history(store, replica),
                self._archiving.tend(store, replica, self.confirm),
            )
        finally:
            self._replica, self._boot, self.resting = None, None, False
            resumes, self._resumes = self._resumes, False
            await store.close()
            self._resumes = resumes and not store.lost and not store.problems

    async def _work(self, replica: Replica) -> None:
        while True:
            self.awake()
            await together(replica.keep_up(), self._until_idle(replica))
            self.resting = True
            await self._wanted.wait(REST_S)

    async def _until_idle(self, replica: Replica) -> None:
        idle_s = IDLE_WINDOWS * max(self.config.timing.window_s, 2)
        while not (self._ended() and monotonic_s() - self._wanted_s > idle_s and replica.settled()):
            await asyncio.sleep(until_tick_s(idle_s / IDLE_WINDOWS))

    def _present_window(self) -> int:
        return self.config.timing.window_at(self._clock.now_s(monotonic_s()) or self._clock.wall_s())

    def _publishes(self) -> bool:
        return self.config.first_window <= self._present_window() < self.config.end_window

    def _ended(self) -> bool:
        return self._present_window() > self.config.end_window + IDLE_WINDOWS

    async def _inheritance(self, asked: AskInheritance) -> Inheritance:
        store, replica, builder = self._booted()
        newest, snapshot = replica.state.newest_window, None
        first = newest if 0 <= newest < asked.first < asked.end - 1 else asked.first

        def summaries() -> list[bytes]:
            """With none in the range, the last before it, which has the open alerts."""
            with closing(BlockReader(self._data_dir, self.config.cell)) as reader:
                return [summary for _, _, summary in reader.summaries(first, asked.end)]

        if not asked.model:
            try:
                return Inheritance(await asyncio.to_thread(summaries), None, newest, replica.voting.caught_up)
            except Damaged as damage:
                await replica.state.read(store.scrub(first, asked.end))
                raise Unavailable(str(damage)) from damage
        try:
            snapshot = await builder.worker.last_snapshot()
        except Unavailable:
            snapshot = await asyncio.to_thread(checkpoint.load, self._data_dir, self.config.cell)
        return Inheritance([], snapshot, newest, replica.voting.caught_up)

    def _committed(self, value: Value) -> None:
        now_s = self._clock.now_s(monotonic_s())
        fetched = not self._boot or value.window < self._boot[1].voting.first  # Its age is not a delay.
        if value.window > self._delay[0] and now_s is not None and not fetched:
            self._delay = (value.window, delay_s := now_s - self.config.timing.close_s(value.window))
            self._late.append((monotonic_s(), delay_s))
        self._on_commit(self.config.cell, value)
