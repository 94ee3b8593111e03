"""A one-node site's real archiving and retention, on real files and a virtual clock, with its operator."""

import asyncio
import shutil
from concurrent.futures import Executor, Future
from contextlib import closing
from random import Random
from types import SimpleNamespace

import msgspec

from tests.admin.copies import Operator, edit
from tests.archive.lone import block
from tests.archive.past import MIDNIGHT_S, places_in, replayed
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, together
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups.hourly import HourSource
from vicinal.archive import store as stores
from vicinal.core import levels
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN
from vicinal.node.archiving import service
from vicinal.node.archiving.main import Work
from vicinal.node.cell import replica_config
from vicinal.node.cluster.context import NodeContext
from vicinal.node.retention import Retention
from vicinal.node.upkeep import keep_history
from vicinal.replication.interfaces import NodeServices
from vicinal.replication.replica import Replica
from vicinal.replication.store import NotOnDisk
from vicinal.replication.timeline import Stretch, Timeline
from vicinal.results import codec
from vicinal.results.versions import raised
from vicinal.site.plan import Contents
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage.store import SqliteStore

CELL, SETTLE_S = "p1-c1", 70
NOW_S = MIDNIGHT_S + 100 * DAY_S


def window_at(age_days):
    """The first of two that lie on either side of a quarter past the hour."""
    return int(NOW_S - age_days * DAY_S) // HOUR_S * SPAN + SPAN // 4 - 1


class Shares:
    """Makes every folder a share, which may be `down`, `full` or `unmounted`."""

    def __init__(self, monkeypatch):
        self.down, self.full, self.unmounted = set(), {}, set()
        """`full` has the most bytes that each such store may hold."""
        files, write = stores.pyarrow.fs.LocalFileSystem(), stores.write_atomic

        def answering(store):
            if store.url in map(str, self.down):
                raise OSError("it is down")
            return files

        def write_if_room(path, data):
            for root, limit in self.full.items():
                if path.is_relative_to(root) and size_of(root) + len(data) > limit:
                    raise OSError("it is full")
            write(path, data)

        monkeypatch.setattr(stores, "REST_S", 0.0)
        monkeypatch.setattr(stores, "write_atomic", write_if_room)
        monkeypatch.setattr(stores.Folder, "_files", property(answering))
        monkeypatch.setattr(
            stores.Folder, "is_on_own_disk", lambda own, _: own.url in map(str, self.unmounted)
        )


def size_of(root):
    return sum(path.stat().st_size for path in root.rglob("*") if path.is_file())


class _Inline(Executor):
    def __init__(self, *_):
        pass

    def submit(self, call, *arguments):
        future = Future()
        try:
            future.set_result(call(*arguments))
        except Exception as error:
            future.set_exception(error)
        return future


class _Child:
    def __init__(self, site_path, _, data_dir, niceness=19):
        self._work, self.niceness = Work(Site.open(site_path, data_dir), data_dir), niceness

    async def call(self, *job):
        await asyncio.sleep(0.01)
        return self._work(*job)

    async def stop(self):
        pass


class Keeper(Operator):
    def __init__(self, root, monkeypatch, ages_days, level=levels.NEWEST, applied=True, **settings):
        """It has two windows of each age. Unless the settings are `applied`, it goes by its own file."""
        city, self.root, self.shares = replayed()[0], root, Shares(monkeypatch)
        made = create_site(
            root / "first", Contents(city, places=places_in(city)), ["n1.invalid:8400"], level=level
        )
        usual = {"url": str(root / "a"), "durable": True, "quiet_s": 8, "hot_days": 1, "lateness_days": 1}
        super().__init__(root, made, **usual | settings)
        self.now_s, self.loop = NOW_S, VirtualLoop()
        self.loop.run_in_executor = lambda _, *call: asyncio.wrap_future(_Inline().submit(*call))
        monkeypatch.setattr("vicinal.storage.store.ThreadPoolExecutor", _Inline)
        monkeypatch.setattr("vicinal.site.site.time", SimpleNamespace(time=lambda: self.now_s))
        monkeypatch.setattr(service, "archiver_process", _Child)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=1 << 39))
        if applied:
            self.apply(self.first)
        self.start()
        self.commit(block(window_at(age) + step) for age in (*ages_days, 0.1) for step in (0, 1))

    def __enter__(self):
        return self.settle()

    def __exit__(self, *_):
        self.stop()
        self.loop.close()

    def run(self, work):
        return self.loop.run_until_complete(work)

    def start(self):
        async def boot():
            self.site = site = self.node()
            self.clock = clock = SimpleNamespace(restart_due=False, wall_s=lambda: self.now_s)
            clock.now_s = clock.vouched_s = clock.witnessed_s = lambda _: self.now_s
            self.wait(0)
            retention = Retention(site, self.data, clock, lambda: True)
            self.store = store = await SqliteStore.open(self.data, CELL)
            services = NodeServices(retention=retention, raise_versions=raised)
            builder, config = SimpleNamespace(committed=lambda _: None), replica_config(site, CELL, "n1")
            self.replica = replica = Replica(config, services, store, None, builder, clock, Random(1))
            await replica.load()
            node = NodeContext(site, "n1", self.data, None, clock, Background())
            self.archiving = archiving = service.Archiving(node, retention)
            loops = (
                archiving.run(),
                archiving.tend(store, replica, replica.confirm),
                keep_history(store, replica),
            )
            self._task = asyncio.create_task(together(*loops))
            await asyncio.sleep(0.001)

        self.run(boot())

    def stop(self):
        self._task.cancel()
        self.run(asyncio.wait([self._task]))
        assert self._task.cancelled(), self._task.exception()
        self.run(self.store.close())

    def back_up(self, name):
        """Copies the node's data and the first folder."""
        self.stop()
        copies = [shutil.copytree(each, self.root / name / each.name) for each in (self.data, self.first)]
        self.start()
        return copies

    def restore(self, data, folder=None):
        """With a `folder`, both of the operator's are lost too."""
        self.stop()
        for lost, copy in ((self.data, data), (self.first, folder), (self.second, folder)):
            if copy:
                shutil.rmtree(lost)
                shutil.copytree(copy, lost)
        self.start()

    def wait(self, days):
        self.now_s += days * DAY_S
        self.clock.timeline = Timeline((Stretch(MIDNIGHT_S, self.now_s),))

    def settle(self, for_s=SETTLE_S):
        self.site.extend(self.site.unread())
        vars(self.replica.config).update(vars(replica_config(self.site, CELL, "n1")))
        self.now_s += for_s
        self.wait(0)
        self.run(asyncio.sleep(for_s))
        if self._task.done():
            self._task.result()
        return self

    def change(self, for_s=SETTLE_S, **settings):
        edit(self.first, **settings)
        self.apply(self.first)
        return self.settle(for_s)

    def commit(self, values):
        self.run(self.replica.state.commit(list(values)))

    def revise(self, window):
        """As late data does. Raises `NotOnDisk` if the block is not brought back."""
        try:
            old = self.run(self.store.value(window))
        except NotOnDisk:
            old = self.settle(1).run(self.store.value(window))
        self.commit(
            [msgspec.structs.replace(old, serial=old.serial + 1, used=old.used + b"%08d" % old.serial)]
        )

    def serial(self, window):
        """Of the block that a reader gets, or zero if it reads as never published."""
        with closing(self._catalog().blocks(CELL)) as blocks:
            value = blocks.value(window)
        assert not value or codec.decode_summary(value.summary).window == window
        return value.serial if value else 0

    def has_sums(self, first, end=FOREVER):
        """Whether the rest of this window's span can be summed. Raises what a reader would get."""
        span, catalog = first // SPAN, self._catalog()
        with closing(catalog.blocks(CELL)) as blocks:
            extent = first, min(end, (span + 1) * SPAN)
            return span in blocks.spans() and bool(HourSource(catalog, CELL).source("sensor", span, [extent]))

    def files(self, store, name="sensors.parquet"):
        return len(list((self.root / store).rglob(f"*.{name}")))

    def held_before(self):
        """The first window that the replica may fill in or revise."""

        async def asked():
            return self.replica.proposer.held_before()

        return self.run(asked())

    def status(self):
        async def said():
            return " ".join(self.archiving.problems() + self.archiving.warnings())

        return self.run(said())

    def _catalog(self):
        return Catalog(self.site, self.data, reads_archive=True)
