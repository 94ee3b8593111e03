"""A long backlog that waits on the disks holds up neither a boot nor a catch-up."""

import asyncio
from collections import Counter

import pytest

from tests.replication.test_recovery import count_builds, newest_is_recent, play
from verification.simulation.disk import FakeStore, Platter
from verification.simulation.world import TIMING, true_s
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
