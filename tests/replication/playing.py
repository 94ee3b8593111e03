"""Plays gateways' part in a simulated cell."""

import asyncio
from collections import Counter

from verification.simulation import clients
from verification.simulation.clients import named
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import TIMING, World, true_s
from vicinal.aio import monotonic_s, outcome
from vicinal.core.errors import Unavailable
from vicinal.replication.store import StoredReport


async def send_backlog(world, host, name, windows):
    """As a gateway does: it keeps its reports for one or two of the pauses that it is told."""
    await asyncio.sleep(world.random.uniform(0, 2))
    while pause_s := host.replica.backlog_pause_s():
        await asyncio.sleep(pause_s * world.random.uniform(1, 2))
    reports = [StoredReport.of(window, f"{name} {window}".encode()) for window in windows]
    await clients.on(
        host, lambda replica: outcome(replica.take(named([(report, name) for report in reports])))
    )
    return reports


def play(story, seed=0):
    async def main():
        world = World(seed)
        for host in world.hosts.values():
            host.boot()
        await asyncio.sleep(10)
        await story(world, *world.hosts.values())
        assert world.judge.violations == [], world.judge.violations

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(main())


async def tell_the_time(world, error_s=0.0, jumped_s=0.0):
    while True:
        for host in world.hosts.values():
            host.clock.hear_gateway("g", true_s() + error_s, monotonic_s(), jumped_s=jumped_s)
        await asyncio.sleep(1)


def newest_is_recent(host):
    return max(host.platter.values, default=0) >= TIMING.window_at(true_s()) - 2


def count_builds(world, build_s):
    """{window: how often it was built}"""
    builds = Counter()
    for host in world.hosts.values():

        async def build(window, previous, reports, quick=host.build):
            builds[window] += 1
            await asyncio.sleep(build_s)
            return await quick(window, previous, reports)

        host.build = build
    return builds


async def miss_windows(world, count):
    for host in world.hosts.values():
        host.crash()
    first = TIMING.window_at(true_s())
    await asyncio.sleep(count * TIMING.window_s)
    for host in world.hosts.values():
        host.boot()
    return range(first, first + count)


async def deliver(world, hosts, name, report, hedge_s):
    """As a gateway does: it asks the next replica whenever one has not answered in time."""

    async def post(replica, host):
        host.clock.hear_gateway(name, true_s(), monotonic_s())
        await outcome(replica.take(named([(report, name)])))

    while True:
        for host in hosts:
            attempt = world.tasks.attempt(clients.on(host, lambda replica, host=host: post(replica, host)))
            await asyncio.wait([attempt], timeout=hedge_s)
            if attempt.done() and not isinstance(attempt.exception(), Unavailable):
                return
        await asyncio.sleep(world.random.uniform(0.1, 2))
