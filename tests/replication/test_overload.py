"""While live windows are short of time, late reports still get their share."""

import asyncio

import pytest

from tests.replication.fleet import Fleet
from tests.replication.playing import count_builds, miss_windows, play, send_backlog
from verification.simulation import clients
from verification.simulation.clients import named
from verification.simulation.world import TIMING, true_s
from vicinal.aio import outcome
from vicinal.replication.store import StoredReport


class CrowdedFleet(Fleet):
    cells = 18

    def crowded(self):
        return True


@pytest.mark.parametrize("seed", range(6))
def test_a_backlog_is_taken_and_published_under_lasting_overload(seed):
    async def story(world, *hosts):
        fleet = CrowdedFleet(world, 6)
        await asyncio.sleep(50)
        now = TIMING.window_at(true_s())
        builds, late = count_builds(world, 0.1), range(now - 20, now - 10)
        sending = [send_backlog(world, hosts[at % 3], f"late{at}", late) for at in range(40)]
        sent = await asyncio.wait_for(asyncio.gather(*sending), 45)
        wait_s, lacking = await fleet.watch(30)
        assert wait_s < 2 and lacking == 0
        for host in hosts:
            values = host.platter.values
            assert all(report.id in values[report.window].used_ids() for each in sent for report in each)
        assert sum(builds[window] for window in late) <= 3 * len(late)

    play(story, seed)


def test_a_large_site_under_overload_revises_one_window_of_a_cell_at_a_time(monkeypatch):
    async def story(world, host, *_):
        CrowdedFleet(world, 6)
        await asyncio.sleep(50)
        now = TIMING.window_at(true_s())
        builds, late = count_builds(world, 0.7), range(now - 20, now - 14)
        await send_backlog(world, host, "late", late)
        await asyncio.sleep(40)
        assert 0 < sum(builds[window] for window in late) <= 3
        await asyncio.sleep(60)
        assert all(builds[window] for window in late)

    monkeypatch.setattr(CrowdedFleet, "patience_s", lambda _: 5.0)
    play(story)


def test_under_overload_no_more_backlog_is_taken_in_a_window_than_its_share():
    async def story(world, host, *_):
        CrowdedFleet(world, 6)
        await asyncio.sleep(20)
        now = TIMING.window_at(true_s()) + 1
        await asyncio.sleep(TIMING.start_s(now) + 1.1 - true_s())
        assert host.replica.backlog_pause_s() == 0
        reports = [(StoredReport.of(now - 9, b"%d" % number), "g0") for number in range(300)]
        await clients.on(host, lambda replica: outcome(replica.take(named(reports))))
        await asyncio.sleep(0.1)
        assert all(each.replica.backlog_pause_s() >= 10 for each in world.hosts.values())

    play(story)


def test_a_report_that_is_half_a_minute_late_goes_before_an_older_backlog():
    async def story(world, host, *_):
        await asyncio.sleep(100 * TIMING.window_s)
        count_builds(world, 1.0)
        now = TIMING.window_at(true_s())
        backlog = [
            (StoredReport.of(window, b"old %d" % window), "g0") for window in range(now - 95, now - 35)
        ]
        await clients.on(host, lambda replica: outcome(replica.take(named(backlog))))
        await asyncio.sleep(2)
        report = StoredReport.of(TIMING.window_at(true_s() - 30) - 1, b"late")
        await clients.on(host, lambda replica: outcome(replica.take(named([(report, "g1")]))))
        await asyncio.sleep(8)
        assert report.id in host.platter.values[report.window].used_ids()
        assert not all(old.id in host.platter.values[old.window].used_ids() for old, _ in backlog)

    play(story)


def test_a_report_that_the_busy_replica_lacks_is_published_within_seconds():
    async def story(world, busy, second, third):
        _, missed = count_builds(world, 0.3), await miss_windows(world, 400)
        await asyncio.sleep(10)
        world.deaf = {(busy.name, "Share")}
        report = StoredReport.of(missed.start - 2, b"late")
        await clients.on(second, lambda replica: outcome(replica.take(named([(report, "g")]))))
        await asyncio.sleep(10)
        assert report.id in third.platter.values[report.window].used_ids()

    play(story)


def test_standbys_keep_to_the_share_too_while_windows_are_late():
    async def story(world, *hosts):
        Fleet(world, 6)
        await asyncio.sleep(20)
        assert not any(host.replica.gatherer.pressed() for host in hosts)
        count_builds(world, 7)
        await asyncio.sleep(20)
        assert all(host.replica.gatherer.pressed() for host in hosts)

    play(story)


@pytest.mark.parametrize(("build_s", "paused"), [(0.5, False), (9.0, True)])
def test_no_reports_are_taken_while_a_block_is_about_to_miss_its_deadline(build_s, paused):
    async def story(world, *_):
        fleet, pauses_s = CrowdedFleet(world, 6), []
        fleet.pause = pauses_s.append
        await asyncio.sleep(20)
        count_builds(world, build_s)
        assert (await fleet.watch(2))[0] < 15
        assert bool(pauses_s) == paused

    play(story)


@pytest.mark.parametrize(("last_s", "whole"), [(7.5, True), (9.5, True), (14.0, False)])
def test_a_crowd_of_gateways_is_waited_for_only_if_its_pace_leaves_time_to_publish(last_s, whole):
    async def story(world, *_):
        fleet = CrowdedFleet(world, 900)
        await asyncio.sleep(20)
        await asyncio.sleep(TIMING.close_s(window := TIMING.window_at(true_s()) + 1) - true_s() - 1)
        fleet.detours_s = {name: last_s * at / 900 for at, name in enumerate(fleet.names)}
        fleet.drained = lambda: asyncio.sleep(TIMING.close_s(window) + last_s + 0.5 - true_s())
        watching = world.tasks.spawn(fleet.watch(1))
        await asyncio.sleep(2)
        fleet.detours_s = {}
        wait_s, lacking = await watching
        assert (lacking == 0, wait_s > 7) == (whole, whole)

    play(story)
