"""A new site that is given history before it has published a window of its own."""

import asyncio

import pytest

from tests.replication.playing import tell_the_time
from verification.simulation import clients
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import World, true_s
from vicinal.core.timing import Timing
from vicinal.replication.store import StoredReport


@pytest.mark.parametrize("window_s", [10, 600])
def test_old_readings_are_never_a_new_sites_newest_window_and_do_not_wait_for_its_next(window_s):
    timing, committed = Timing(window_s, 1), []

    async def story():
        await asyncio.sleep(timing.close_s(timing.window_at(true_s())) - true_s() + min(60, window_s / 5))
        world, present = World(0, timing), timing.window_at(true_s()) - 1
        world.on_commit = lambda value: committed.append(value.window)
        for host in world.hosts.values():
            host.boot()
        world.tasks.spawn(tell_the_time(world))
        for window in (old := range(present - 500, present - 480)):
            world.tasks.spawn(clients.deliver(world, "g", StoredReport.of(window, b"g %d" % window), 0))
        await asyncio.sleep(20)
        assert committed[0] >= present and set(old) <= set(committed)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())
