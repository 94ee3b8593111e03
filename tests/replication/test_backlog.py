"""A long backlog that waits on the disks holds up neither a boot nor a catch-up."""

import asyncio
from collections import Counter, defaultdict

import pytest

from tests.replication.playing import count_builds, newest_is_recent, play, tell_the_time
from verification.simulation.disk import FakeStore, Platter
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import TIMING, Host, World, true_s
from vicinal.core.timing import Timing
from vicinal.replication.scheduling.live import RUSH_AFTER_S
from vicinal.replication.store import StoredReport

WINDOWS = 20_000


def leave_backlog(world):
    now = TIMING.window_at(true_s())
    reports = [StoredReport.of(window, b"%d" % window) for window in range(now - 100 - WINDOWS, now - 100)]
    count_builds(world, 0.1)
    for host in world.hosts.values():
        host.crash()
        host.platter.reports |= {report.window: {report.id: report} for report in reports}
        host.boot()
    return reports


@pytest.fixture
def reads(monkeypatch):
    """Each read of reports takes a thread's turn."""
    counts, read = Counter(), FakeStore.reports

    async def slow(store, *windows):
        counts["windows"] += len(windows)
        await asyncio.sleep(0.003)
        return await read(store, *windows)

    monkeypatch.setattr(FakeStore, "reports", slow)
    return counts


def test_restarted_replicas_publish_and_catch_up_without_reading_their_backlog(reads):
    async def story(world, *hosts):
        leave_backlog(world)
        await asyncio.sleep(15)
        assert all(newest_is_recent(host) and host.replica.voting.caught_up for host in hosts)
        assert reads["windows"] < WINDOWS / 10

    play(story)


def test_a_replica_on_an_empty_disk_fetches_a_long_backlog_in_pages(reads):
    async def story(world, *hosts):
        reports, wiped = leave_backlog(world), hosts[2]
        await asyncio.sleep(15)
        wiped.crash()
        wiped.platter, wiped.lost = Platter(), True
        wiped.boot()
        await asyncio.sleep(15)
        assert wiped.replica.voting.caught_up and all(map(wiped.platter.holds, reports))

    play(story)


def test_a_replica_that_has_caught_up_has_nothing_left_to_fetch():
    async def story(world, host, *_):
        host.replica.repair.to_fetch += 1  # As when a window that a sweep had counted comes by a commit.
        await asyncio.sleep(25)
        assert host.replica.repair.to_fetch == host.replica.repair.fetched

    play(story)


@pytest.mark.parametrize("seed", range(4))
def test_revisions_take_no_turns_between_the_windows_that_were_just_missed(seed):
    """Each node's one worker is short of CPU, and late readings wait for many older windows."""
    timing, workers, filled_s = Timing(10, 1), defaultdict(asyncio.Lock), {}

    class Starved(Host):
        async def build(self, window, previous, reports):
            if window not in self.replica.scheduler.live:
                async with workers[self.name]:
                    await asyncio.sleep(1.0)
            filled_s.setdefault(window, true_s())
            return await super().build(window, previous, reports)

    async def story():
        world = World(seed, timing, Starved)
        world.tasks.spawn(tell_the_time(world))
        for host in world.hosts.values():
            host.boot()
        await asyncio.sleep(600 + world.random.uniform(0, 10))
        first = timing.window_at(true_s())
        late = [StoredReport.of(window, b"%d" % window) for window in range(first - 55, first - 1)]
        for host in world.hosts.values():
            host.crash()
            host.platter.reports |= {report.window: {report.id: report} for report in late}
        await asyncio.sleep(45)
        missed = range(first, timing.window_at(true_s() - 15))
        for host in world.hosts.values():
            host.boot()
        await asyncio.sleep(120)
        times_s = [filled_s[window] for window in missed]
        assert max(times_s) - min(times_s) < len(missed) + RUSH_AFTER_S
        assert all(host.platter.values[each.window].serial == 2 for each in late)
        assert world.judge.violations == []

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())
