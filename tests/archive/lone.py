"""A cell's only replica on one of a `Past`'s disks, with a real archiver that takes its steps when told."""

from random import Random
from types import SimpleNamespace

import msgspec

from tests.archive.past import value_at
from vicinal.archive.archiver import Archiver, Horizons
from vicinal.archive.sql.contents import Contents
from vicinal.archive.sql.query import connected
from vicinal.archive.take_up import TakeUp
from vicinal.core.timing import FOREVER, SPAN
from vicinal.replication.interfaces import DiskMarks, NodeServices, ReplicaConfig
from vicinal.replication.replica import Replica
from vicinal.replication.timeline import Stretch, Timeline
from vicinal.results.versions import raised


def queried(site, query):
    with connected(Contents.of(site), site) as database:
        return database.sql(query).fetchall()


def block(window, serial=1, used=b"12345678", shift=0):
    return msgspec.structs.replace(value_at(window, shift), serial=serial, used=used)


class Lone:
    """It boots in the window `now`, of a site that has run since `began`."""

    def __init__(self, past, node, now, began=None, retractions=(), end=FOREVER, restored=False):
        timing = past.site.timing
        now_s = timing.start_s(now)
        timeline = Timeline((Stretch(timing.start_s(began or now), now_s),), tuple(retractions))
        clock = SimpleNamespace(timeline=timeline, restart_due=False, wall_s=lambda: now_s)
        clock.now_s = clock.vouched_s = clock.witnessed_s = lambda _: now_s
        config = ReplicaConfig(past.cell, node, (node,), timing, 100 * SPAN, end_window=end)
        services = NodeServices(
            marks=DiskMarks(
                restored_s=now_s * restored, backed_up_s=timing.start_s(past.windows.stop) * restored
            ),
            raise_versions=raised,
        )
        self.past, self.node, self.retractions, self.horizons = past, node, retractions, Horizons()
        self.store = past.stores[node, past.cell]

        async def boot():
            self.replica = replica = Replica(config, services, self.store, None, self, clock, Random(1))
            await replica.load()
            self.take_up = TakeUp(replica, lambda: now_s, lambda: 0.0)
            jobs = _Jobs(self)
            self.archiver = Archiver(replica, replica.confirm, jobs, lambda: self.horizons, 0.0, self.take_up)
            self.store.bring_back = self.archiver.want

        past.run(boot())

    async def build(self, window, previous, reports):
        """As the replica's `Builder`."""
        return (made := value_at(window, shift=20)).summary, made.detail

    def committed(self, value):
        pass

    def commit(self, values):
        self.past.run(self.replica.state.commit(list(values)))
        return self

    def archive(self, steps=2):
        for _ in range(steps):
            self.past.run(self.archiver.bring_back())
            self.past.run(self.archiver.step(self.horizons))
        return self

    def value(self, window):
        return self.past.run(self.store.value(window))


class _Jobs:
    def __init__(self, lone):
        self._lone = lone

    async def is_safe(self):
        return True

    def __getattr__(self, job):
        async def call(*arguments):
            return getattr(self._lone.past.jobs(self._lone.node, self._lone.retractions), job)(*arguments)

        return call
