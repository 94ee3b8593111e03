"""Gateways, readers, and proposals out of turn."""

import asyncio
from contextlib import suppress

from verification.simulation.world import TIMING, true_s
from vicinal.aio import monotonic_s, outcome
from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, Claim, StoredReport, digest_of


async def on(host, work):
    """Runs `work(replica)` on the host, and fails if the host does."""
    await asyncio.sleep(host.thaw_s())
    if host.replica is None:
        raise Unavailable("connection refused")
    store = host.store
    try:
        async with asyncio.timeout(3):
            result = await outcome(host.tasks.attempt(work(host.replica)))
    except (TimeoutError, Damaged):
        raise Unavailable("no answer") from None
    if store.crashed:
        raise Unavailable("crashed")
    return result


def named(reports):
    """Packs of reports that are each given with a gateway."""
    return packed([report for report, _ in reports], [gateway for _, gateway in reports])


async def gateway(world, name, until_s):
    while monotonic_s() < until_s:
        window = TIMING.window_at(true_s())
        await asyncio.sleep(TIMING.close_s(window) - true_s() + 0.001)
        late_s = world.random.choice([0, 0, 0, world.random.uniform(0, 8)])
        world.tasks.spawn(deliver(world, name, StoredReport.of(window, f"{name} {window}".encode()), late_s))


async def deliver(world, name, report, late_s):
    await asyncio.sleep(late_s)
    while report.id not in world.judge.acknowledged:
        host = world.any_host()

        async def post(replica, clock=host.clock):
            clock.hear_gateway(name, true_s(), monotonic_s())
            await outcome(replica.take(named([(report, name)])))

        try:
            await on(host, post)
        except Unavailable:
            await asyncio.sleep(0.2)
            continue
        world.judge.acknowledged[report.id] = report


async def reader(world, until_s):
    while monotonic_s() < until_s:
        await asyncio.sleep(world.random.expovariate(8))
        world.tasks.spawn(_read(world))


async def _read(world):
    """The newest window, one window, or four together."""
    host, random = world.any_host(), world.random
    seen = dict(world.judge.seen)
    window = TIMING.window_at(true_s()) - 1 - min(int(random.expovariate(0.7)), 8)
    newest = max(host.platter.values, default=0)
    first, end = random.choice(
        [(newest, FOREVER), (window, window + 1), (window // 4 * 4, window // 4 * 4 + 4)]
    )
    serials = {w: value.serial for w, value in host.platter.values.items() if first <= w < end}
    claim = Claim("cell", first, end, digest_of(serials.items()))
    with suppress(Unavailable):
        if await on(host, lambda replica: replica.confirm([claim])) == [True]:
            world.judge.read(first, end, serials, seen)


async def rival(world, until_s, rate):
    """Any replica may propose at any time, even for a window that a fast clock would think closed."""
    while monotonic_s() < until_s:
        await asyncio.sleep(world.random.expovariate(rate))
        window = TIMING.window_at(true_s()) + world.random.choice([-1, -1, -1, -2, -3, 0, 4, 5])
        world.tasks.spawn(propose(world.any_host(), window))


async def propose(host, window):
    with suppress(Unavailable):
        await on(host, lambda replica: replica.proposer.advance(window))
