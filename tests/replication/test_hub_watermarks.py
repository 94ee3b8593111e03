"""Replicas wait for a hub that is alive to say that it has finished a window, and build nothing before."""

import asyncio

import pytest

from tests.replication.fleet import Fleet
from tests.replication.playing import count_builds, deliver, play
from verification.simulation.world import TIMING, true_s
from vicinal.core.sensors.groups import group_name
from vicinal.core.sensors.hub_list import BEAT_S, Watermark
from vicinal.replication.interfaces import Intake
from vicinal.replication.scheduling import hub_watermarks
from vicinal.replication.scheduling.deadlines import HUBS_BY_S
from vicinal.replication.scheduling.hub_watermarks import HubWatermarks
from vicinal.replication.store import StoredReport


class Hub(Fleet):
    """Reports all groups at once, 0.3 s after each close unless that window is `slow`."""

    def __init__(self, world):
        self.hubs, self.slow_s, self.is_alive = HubWatermarks(), {}, True
        self.unfinished, self.finished = {TIMING.window_at(true_s())}, []
        super().__init__(world, 0)
        self.names = [group_name(number) for number in range(60)]
        world.tasks.spawn(self._beat())

    def _call(self):
        if self.is_alive:
            self.hubs.hear("h1", Watermark(min(self.unfinished) - 1, tuple(self.finished[-16:])))

    async def _beat(self):
        while True:
            self._call()
            await asyncio.sleep(BEAT_S)

    async def _report(self):
        while True:
            window = TIMING.window_at(true_s())
            await asyncio.sleep(TIMING.close_s(window) - true_s() + 0.001)
            self.unfinished.add(window + 1)
            self.world.tasks.spawn(self._finish(window, [e for e in self.names if e not in self.silent]))

    async def _finish(self, window, names):
        self.sent[window], hosts = len(names) if self.is_alive else 0, list(self.world.hosts.values())[::-1]
        await asyncio.sleep(self.slow_s.get(window, 0.3))
        if self.is_alive:
            reports = {name: StoredReport.of(window, f"{name} {window}".encode()) for name in names}
            await asyncio.gather(*(deliver(self.world, hosts, *each, 1.0) for each in reports.items()))
            self.unfinished.remove(window)
            self.finished.append(window)
            self._call()


def with_a_hub(story):
    async def settled(world, *hosts):
        hub = Hub(world)
        await asyncio.sleep(30)
        await story(hub, TIMING.window_at(true_s()), *hosts)

    play(settled)


@pytest.mark.parametrize("silent", [0, 10])
@pytest.mark.parametrize("slow_s", [1.5, 4, 9.5])
def test_a_slow_hubs_reports_are_all_in_the_first_block_which_is_built_once(slow_s, silent):
    async def story(hub, window, first, *_):
        builds, hub.slow_s[window], hub.silent = count_builds(hub.world, 0.1), slow_s, hub.names[:silent]
        await asyncio.sleep(TIMING.close_s(window) + slow_s - true_s())
        assert first.replica.gatherer.estimates_by_s(window) > slow_s + 2
        await asyncio.sleep(1)
        assert hub.first[window][1] == hub.sent[window] and builds[window] == 1
        assert not any(host.replica.gatherer.pressed() for host in hub.world.hosts.values())

    with_a_hub(story)


def test_groups_that_return_are_waited_for_though_they_were_silent():
    async def story(hub, *_):
        hub.silent = hub.names[1:]
        await asyncio.sleep(10)
        hub.silent, window = (), TIMING.window_at(true_s())
        hub.slow_s[window] = 3
        report = StoredReport.of(window, f"{hub.names[0]} {window}".encode())
        await asyncio.sleep(TIMING.close_s(window) + 0.1 - true_s())
        await deliver(hub.world, list(hub.world.hosts.values()), hub.names[0], report, 1.0)
        await asyncio.sleep(5)
        assert hub.first[window][1] == len(hub.names)

    with_a_hub(story)


def test_groups_that_fall_silent_get_no_grace_after_the_watermark():
    async def story(hub, *_):
        hub.silent = hub.names[:2]
        wait_s, lacking = await hub.watch(3)
        assert wait_s < 0.6 and not lacking

    with_a_hub(story)


def add_twin(hub, watermark):
    """A second hub that reports nothing."""

    async def call():
        while True:
            hub.hubs.hear("h2", watermark())
            await asyncio.sleep(0.05)

    hub.world.tasks.spawn(call())


def test_a_hub_that_finishes_without_its_twins_readings_does_not_end_the_wait_for_them():
    def finished_at_once():
        closed = TIMING.window_at(true_s()) - 1
        return Watermark(closed, tuple(range(closed - 15, closed + 1)))

    async def story(hub, window, *_):
        add_twin(hub, finished_at_once)
        hub.slow_s[window + 1] = 1.2
        assert not (await hub.watch(4))[1]

    with_a_hub(story)


def test_a_twin_that_never_finishes_delays_only_the_start_of_an_outage():
    async def story(hub, *_):
        add_twin(hub, lambda: Watermark(passed=0))
        assert (await hub.watch(2))[0] < 0.6
        hub.silent = hub.names[:2]
        wait_s, lacking = await hub.watch(1)
        assert wait_s < 2 and not lacking
        assert (await hub.watch(3))[0] < 0.6

    with_a_hub(story)


def test_a_hub_that_never_finishes_is_waited_for_only_while_there_is_time():
    async def story(hub, window, *_):
        hub.slow_s[window] = 60
        assert HUBS_BY_S < (await hub.watch(1))[0] < HUBS_BY_S + 1

    with_a_hub(story)


def test_a_dead_hub_is_no_longer_waited_for():
    async def story(hub, *_):
        hub.is_alive = False
        assert (await hub.watch(1))[0] < hub_watermarks.SILENCE_S + 1
        assert (await hub.watch(3))[0] < 1.5

    with_a_hub(story)


def test_a_first_replica_that_hubs_cannot_reach_waits_by_its_peers():
    async def story(hub, window, first, *_):
        first.replica.gatherer._intake = cut_off = Intake()
        cut_off.gateways, hub.slow_s[window] = hub.gateways, 4
        assert not (await hub.watch(1))[1]

    with_a_hub(story)
