"""Each call of a replica's store on its disk fails in turn, for a while, and nothing acknowledged is lost.

Real replicas and stores run on a virtual clock. Three share their storage, so a fault can strike them all.
"""

import asyncio
import errno
import os
import random
import shutil
import time
from collections import defaultdict
from concurrent.futures import Executor, Future
from contextlib import suppress

import pytest

from tests.gateway.failing_disk import KINDS, FailingDisk
from tests.storage.failing_sqlite import failing_sqlite
from tests.storage.filling import CELL, REPORTS, VALUES, check, fill
from verification.simulation import clients
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import EPOCH_S, NAMES, TIMING, Host, World, true_s
from vicinal.aio import Background, monotonic_s, together
from vicinal.core.errors import Damaged, Unavailable
from vicinal.node.bad_sectors import give_up_unreadables
from vicinal.replication.clock import AgreedClock
from vicinal.replication.interfaces import NodeServices, ReplicaConfig
from vicinal.replication.replica import Replica
from vicinal.replication.store import FOREVER, SPAN, StoredReport
from vicinal.storage import damage
from vicinal.storage.database import Database
from vicinal.storage.files import CellFiles
from vicinal.storage.store import SqliteStore
from vicinal.storage.unreadable import Unreadables

SHARES = 4


class Inline(Executor):
    def __init__(self, *_):
        pass

    def submit(self, function, *arguments):
        done = Future()
        try:
            done.set_result(function(*arguments))
        except Exception as error:
            done.set_exception(error)
        return done


class Node(Host):
    def boot(self):
        self.tasks, self.unreadables, self.restart = Background(), Unreadables(), asyncio.Event()
        self.clock = AgreedClock(true_s, lambda: len(self.world.hosts) == 1, made_s=EPOCH_S)
        self.tasks.spawn(self._keep_running())
        self.tasks.spawn(give_up_unreadables(self.unreadables, self._peers_are_whole, self.scrub))

    def is_whole(self):
        return (
            self.replica
            and self.replica.voting.caught_up
            and not (self.store.lost or self.unreadables.faults)
        )

    async def scrub(self, _=None):
        with suppress(Unavailable):
            if self.replica:
                await self.replica.state.read(self.store.scrub(0, FOREVER))

    def committed(self, value):
        self.world.values[value.window, value.serial].add(value)

    async def _peers_are_whole(self):
        peers = [each for each in self.world.hosts.values() if each is not self]
        return bool(peers) and all(each.is_whole() for each in peers)

    async def _keep_running(self):
        while True:
            with suppress(Damaged, Unavailable):
                await self._run_once()
            await asyncio.sleep(0.5)

    async def _run_once(self):
        world = self.world
        store = await SqliteStore.open(world.folder / self.name, "cell", self.unreadables)
        store.crashed, config = False, ReplicaConfig("cell", self.name, tuple(world.hosts), TIMING, 1000)
        try:
            replica = Replica(config, NodeServices(), store, self, self, self.clock, world.random)
            await replica.load()
            self.store, self.replica = store, replica
            self.restart.clear()
            await together(replica.run(), self.restart.wait())
        finally:
            self.replica = None
            await store.close()


async def story(world, disk):
    """An old hour comes late, twice. After each, the nodes check their files and restart."""
    nodes, old = world.hosts.values(), TIMING.window_at(true_s()) - SPAN
    world.tasks.spawn(clients.gateway(world, "g", 12))
    for turn in range(2):
        await clients.deliver(world, "g", StoredReport.of(old, b"late %d" % turn), 3)
        await asyncio.sleep(3)
        for node in nodes:
            await node.scrub()
            node.restart.set()
    while monotonic_s() < max(20, disk.until_s + 8):
        await asyncio.sleep(1)
    disk.recover()
    async with asyncio.timeout(90):
        while not all(node.is_whole() and not node.replica.state.waiting for node in nodes):
            for node in nodes:
                node.clock.hear_gateway("g", true_s(), monotonic_s())
            await asyncio.sleep(1)
        for (window, serial), values in list(world.values.items()):
            assert len(values) == 1, "one version has two values"
            for node in nodes:
                while await node.replica.state.serial(window) < serial:
                    await asyncio.sleep(1)
    assert len(world.judge.acknowledged) > 6
    for report in list(world.judge.acknowledged.values()):
        for node in nodes:
            assert report.id in (await node.store.value(report.window)).used_ids()


def play(folder, size, *fault):
    async def main():
        world = World(0, host=Node)
        world.hosts = {name: world.hosts[name] for name in NAMES[:size]}
        world.any_host = lambda: world.random.choice(list(world.hosts.values()))
        world.folder, world.values = folder, defaultdict(set)
        for node in world.hosts.values():
            node.boot()
        groups = [world.tasks, *(node.tasks for node in world.hosts.values())]
        try:
            await together(story(world, disk), *(group.crash() for group in groups))
        except BaseException as error:
            error.add_note(f"after {fault} at {fault and disk.places[fault[0]]}")
            raise
        finally:
            for group in groups:
                await group.stop()

    with pytest.MonkeyPatch.context() as patch, asyncio.Runner(loop_factory=VirtualLoop) as runner:
        patch.setattr(time, "time", runner.get_loop().time)
        patch.setattr("vicinal.storage.store.ThreadPoolExecutor", Inline)
        with failing_sqlite(disk := FailingDisk(folder, patch, *fault)):
            runner.run(main())
    shutil.rmtree(folder)
    return disk


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("size", [1, 3])
def test_every_acknowledged_report_counts_and_no_version_goes_back(tmp_path, size, share):
    """A call is a path through the source. The seed picks one of its times, what else fails, and how long."""
    chance, calls = random.Random(share), defaultdict(list)
    for number, place in enumerate(play(tmp_path / "data", size).places):
        calls[place[: 4 if size == 1 else 2]].append(number)
    assert len(calls) > 50
    for numbers in list(calls.values())[share::SHARES]:
        play(tmp_path / "data", size, chance.choice(numbers), chance.choice(KINDS), chance.choice((0, 2, 25)))


@pytest.mark.parametrize("share", range(SHARES))
def test_a_disk_that_fails_while_a_file_is_remade_costs_only_the_damaged_row(tmp_path, share):
    async def spoil():
        await (await fill(tmp_path / "spoilt")).close()
        for path in tmp_path.rglob("history/*.db"):
            path.write_bytes(path.read_bytes().replace(VALUES[7].detail[-20:], bytes(20)))

    async def kept():
        store = await SqliteStore.open(tmp_path / "data", CELL)
        try:
            return await check(store, whole=False), len(await store.reports(REPORTS[0].window))
        finally:
            await store.close()

    def mend(*fault):
        shutil.copytree(tmp_path / "spoilt", tmp_path / "data")
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("vicinal.storage.store.ThreadPoolExecutor", Inline)
            patch.setattr(time, "time", lambda: len(disk.places))
            with failing_sqlite(disk := FailingDisk(tmp_path / "data", patch, *fault)):
                for _ in range(2):
                    with suppress(Damaged, Unavailable):
                        asyncio.run(kept())
                    disk.recover()
        assert asyncio.run(kept()) == (len(VALUES) - 1, len(REPORTS)), fault
        shutil.rmtree(tmp_path / "data")
        return disk

    asyncio.run(spoil())
    chance, calls = random.Random(share), defaultdict(list)
    for number, place in enumerate(mend().places):
        calls[place[:4]].append(number)
    for numbers in list(calls.values())[share::SHARES]:
        mend(chance.choice(numbers), chance.choice(KINDS), chance.choice((0, 20, 10_000)))


@pytest.mark.parametrize("kind", KINDS)
def test_a_file_that_was_made_on_a_failing_disk_can_be_written(tmp_path, kind):
    def create(first):
        files = CellFiles(tmp_path / str(first), CELL)
        file = files.history(1)
        with (
            pytest.MonkeyPatch.context() as patch,
            failing_sqlite(disk := FailingDisk(files.folder, patch, first, kind, 1000)),
            suppress(Damaged, Unavailable),
        ):
            damage.create(file, files.folder)
        if file.path.exists():
            Database(file, writable=True).close()
        return disk.places

    places = create(-1)
    assert len(places) > 10
    for first in range(len(places)):
        create(first)


@pytest.mark.parametrize(
    ("peers_are_whole", "bad_from", "after_s"),
    [(True, 0, range(10, 20)), (False, 1 << 16, range(600, 620)), (False, 0, [2000])],
)
def test_an_unreadable_file_is_given_up_only_if_peers_have_it_or_a_sector_is_bad(
    tmp_path, monkeypatch, peers_are_whole, bad_from, after_s
):
    def pread(_, size, offset):
        if offset >= bad_from:
            raise OSError(errno.EIO, "Input/output error")
        return bytes(size)

    async def until_given_up():
        while not unreadables.given_up and monotonic_s() < 2000:
            with pytest.raises(Unavailable, match="cannot read"):
                unreadables.require_readable(path)
            await asyncio.sleep(1)
        assert round(monotonic_s()) in after_s

    (path := tmp_path / "1.db").touch()
    monkeypatch.setattr(os, "pread", pread)
    unreadables = Unreadables()
    watch = give_up_unreadables(
        unreadables, lambda: asyncio.sleep(0, peers_are_whole), lambda _: asyncio.sleep(0)
    )
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(together(watch, until_given_up()))
