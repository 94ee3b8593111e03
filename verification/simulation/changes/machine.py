"""One machine: a real `Member` and real `HeldCell`s, on simulated disks, workers and connections."""

import asyncio
import shutil
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

from verification.simulation.disk import FakeStore, Platter
from verification.simulation.world import EPOCH_S, TIMING, true_s
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.node import cell as cell_module
from vicinal.node import former_replica
from vicinal.node.cell import HeldCell, replica_config
from vicinal.node.cluster import chain_keeper
from vicinal.node.cluster.context import NodeContext
from vicinal.node.cluster.member import Listeners, Member
from vicinal.node.holdings import Holdings
from vicinal.node.rpc.peers import SITE, ToCell
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import DiskMarks, NodeServices
from vicinal.replication.messages import Check
from vicinal.site import files
from vicinal.site.site import Site
from vicinal.storage import datadir


def named_by(data):
    """Reports and summaries begin with the number of the configuration that they name."""
    return int(data.split()[0])


class CheckedStore(FakeStore):
    """Fails the run if it is given anything whose configuration is not on the same disk."""

    problems = ()

    def __init__(self, machine, cell):
        world = machine.world
        platter = machine.platters.setdefault(cell, Platter())
        super().__init__(platter, lambda: world.random.expovariate(300), partial(world.on_commit, cell))
        self._machine = machine

    async def add_reports(self, packs):
        self._check(body for pack in packs for body in pack.bodies)
        await super().add_reports(packs)

    async def save_vote(self, vote):
        self._check([vote.value.summary] if vote.value else [])
        await super().save_vote(vote)

    async def commit(self, values):
        self._check(value.summary for value in values)
        await super().commit(values)

    async def close(self):
        self.crashed = True

    def _check(self, items):
        if not self.crashed and max(map(named_by, items), default=0) > self._machine.site.newest.number:
            self._machine.world.fail(f"{self._machine.name} stored something before its configuration")


class FakeWorker:
    """Stands in for `WorkerBuilder`. A block names the list that is due, and no two builds are the same."""

    ready = running = True
    busy = False
    history_windows = 10
    health = None

    def __init__(self, machine, _, on_commit):
        self._site, self._random, self.committed = machine.site, machine.world.random, on_commit

    async def build(self, window, previous, reports):
        await asyncio.sleep(self._random.expovariate(20))
        summary = previous.summary if previous else b"%d" % self._site.due(window).number
        return summary, (previous.detail if previous else b"") + self._random.randbytes(4)

    async def run(self, replica, beside):
        await beside()

    async def do(self, job):
        return SimpleNamespace(first=None, runs=[], due=(), reviewer=0, awaited=())

    async def last_snapshot(self):
        return b"model"

    def forget_commits(self):
        pass


class Machine:
    """It is its own node's `Mesh` and `Pool`, and joins the parts as `Node` does."""

    strangers = frozenset()

    def __init__(self, world, name):
        self.world, self.name, self.data_dir = world, name, world.folder / name
        self.data_dir.mkdir()
        self.platters, self.stores, self.callers, self.cells = {}, [], {}, {}
        self.site = self.clock = self.member = self.tasks = self._backup = None
        self.lost = False
        """Its disk has lost something, and it has not caught up since."""

    def boot(self):
        datadir.claim(self.data_dir, self.world.operator.id, self.name).close()
        self.site, self.cells, self.tasks = Site.start(self.world.bundle, self.data_dir), {}, Background()
        timeline = self.clock and self.clock.timeline
        self.clock = AgreedClock(true_s, timeline=timeline, made_s=EPOCH_S, silence_s=TIMING.window_s + 2)
        access = SimpleNamespace(
            revision=0, confirmed=True, damage={}, reload=lambda: None, is_kept=lambda: True
        )
        access.gateway_proofs, access.gateway_with = lambda gateway: [gateway], str
        node = NodeContext(self.site, self.name, self.data_dir, self, self.clock, self.tasks)
        self.member = Member(node, access, self.cells, Listeners(lambda _: holdings.take_up()))
        self.holdings = holdings = Holdings(
            replace(node, data_dir=self), self.member.chain, self.cells, self._open_cell
        )
        holdings.take_up()
        self.tasks.spawn(holdings.run())
        self.tasks.spawn(self.member.run())

    async def crash(self):
        tasks, self.tasks = self.tasks, None
        for store in self.stores:
            store.crashed = True
        if tasks:
            await tasks.stop()

    def back_up(self):
        folder = self.data_dir.with_suffix(".backup")
        shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(self.data_dir, folder)
        self._backup = {cell: platter.copy() for cell, platter in self.platters.items()}

    def lose_disk(self, restore):
        shutil.rmtree(self.data_dir)
        self.lost, self.platters = True, {}
        if restore and self._backup is not None:
            shutil.copytree(self.data_dir.with_suffix(".backup"), self.data_dir)
            self.platters = {cell: platter.copy() for cell, platter in self._backup.items()}
        self.data_dir.mkdir(exist_ok=True)

    def caught_up(self):
        """With the chain, and with every cell."""
        whole = self.tasks and self.site.newest.number == self.world.operator.newest.number
        cells = whole and all(cell.status().caught_up for cell in self.cells.values())
        plan = self.site.plans[-1] if cells else None
        peers = (
            {node for cell in plan.cells if self.name in cell.replicas for node in cell.replicas}
            if plan
            else ()
        )
        return bool(cells and self.member.chain.protocol._heard.issuperset(peers))

    def thaw_s(self):
        return 0.0

    async def call(self, peer, cell, request, timeout_s):
        routed = ToCell(
            cell, request, len(self.site.plans), self.site.newest.number, self.member.epochs.edit_in_use
        )
        return await self.world.exchange(self, peer, request, routed, timeout_s)

    def receive(self, caller, routed, reply):
        def answer(message):
            self.world.send(self, caller, message, lambda: reply.done() or reply.set_result(message))

        async def handle(member):
            try:
                if routed.cell == SITE:
                    answer(await member.handle(routed.request))
                else:
                    asked = partial(self._about_a_cell, routed)
                    answer(await member.epochs.guard(routed.holds, routed.uses, asked))
            except Unavailable as error:
                answer(error)

        if self.tasks:
            self.tasks.spawn(handle(self.member))
        else:
            answer(Unavailable("connection refused"))

    async def _about_a_cell(self, routed):
        if isinstance(routed.request, Check):
            self.member.check_read(routed.plan)
        return await self.holdings.handle(routed.cell, routed.request)

    async def _ask(self, node, cell, request, timeout_s):
        if node != self.name:
            return await self.call(node, cell, request, timeout_s)
        return await self.holdings.handle(cell, request)

    def _open_cell(self, name):
        site, member = self.site, self.member
        return HeldCell(
            replace(member.node, data_dir=self),
            replica_config(site, name, self.name),
            NodeServices(
                member.admit,
                lambda window: site.due(window).number,
                level=lambda: site.level,
                marks=DiskMarks(token=self.platters[name].token if name in self.platters else None),
                serial_floor=partial(site.serial_floor, name),
                rebuilt_before=partial(site.rebuilt_before, name),
            ),
            self,
            lambda _, value: member.epochs.note_window(value.window),
            self._ask,
            SimpleNamespace(tend=lambda *_: asyncio.Event().wait()),
        )


def simulated(random):
    """While it is open, a `HeldCell` is given its `Machine` in place of a data folder and a pool."""

    async def open_store(machine, cell, *_):
        machine.stores.append(CheckedStore(machine, cell))
        return machine.stores[-1]

    async def keep_history(*_):
        await asyncio.Event().wait()

    def archive(*_):
        return SimpleNamespace(summaries=lambda first, end: [], close=lambda: None)

    def seeded():
        return Random(random.random())

    stack = ExitStack()
    parts = {
        "SqliteStore": SimpleNamespace(open=open_store),
        "WorkerBuilder": FakeWorker,
        "BlockReader": archive,
    }
    stack.enter_context(patch.multiple(cell_module, keep_history=keep_history, SystemRandom=seeded, **parts))
    stack.enter_context(patch.object(former_replica, "SqliteStore", parts["SqliteStore"]))
    stack.enter_context(patch.object(chain_keeper, "SystemRandom", seeded))
    for module in files, datadir:
        stack.enter_context(patch.object(module, "sync", lambda path: None))
    return stack
