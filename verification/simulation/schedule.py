"""One seed's run: faults, then calm, then the verdict."""

import asyncio
import logging
from dataclasses import dataclass, replace

from verification.simulation import clients
from verification.simulation.faults import Faults
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import EPOCH_S, TIMING, World, true_s
from vicinal.aio import monotonic_s

START_S = 3.0
STORM_END_S = 20.0
PATCH_END_S = 40.0
SINGLE_FAULT_S = 20.0
DEADLINE_S = 15.0
SETTLE_S = 90.0
SINGLE_EVERY = 8
"""One seed in this many has a single long fault, under which every deadline must hold."""


@dataclass(frozen=True)
class Verdict:
    seed: int
    violations: tuple[str, ...]
    faults: int
    messages: int
    commits: int
    acknowledged: int
    reads: int


class Bugs(logging.Handler):
    def __init__(self, judge):
        super().__init__(logging.ERROR)
        self._judge = judge

    def emit(self, record):
        self._judge.fail(f"a bug: {self.format(record)}")


def run(seed, only=None):
    """`only` names a method of `Faults` to run in place of a storm, which seldom brings those about."""
    loop, log = VirtualLoop(), logging.getLogger("vicinal")
    world = World(seed)
    faults, bugs, judge = Faults(world), Bugs(world.judge), world.judge
    log.addHandler(bugs)
    try:
        loop.run_until_complete(_play(world, faults, seed % SINGLE_EVERY == 0 and not only, only))
    finally:
        log.removeHandler(bugs)
        loop.close()
    counts = len(judge.committed), len(judge.acknowledged), judge.reads
    return Verdict(seed, tuple(dict.fromkeys(judge.violations)), faults.count, world.messages, *counts)


def run_mixed(number):
    """Schedule by schedule: three storms or single faults, then one of amnesia."""
    group, place = divmod(number, 4)
    return replace(run(group, "amnesia") if place == 3 else run(3 * group + place), seed=number)


async def _play(world, faults, single, only):
    for host in world.hosts.values():
        host.boot()
    end_s = PATCH_END_S if only == "patch_run" else STORM_END_S + SINGLE_FAULT_S / 2 * single
    for name in ("g1", "g2", "g3"):
        world.tasks.spawn(clients.gateway(world, name, end_s))
    world.tasks.spawn(clients.reader(world, end_s + 5))
    world.tasks.spawn(_count_copies(world))
    await asyncio.sleep(START_S)
    if single:
        await _single_fault(world, faults)
    else:
        world.tasks.spawn(clients.rival(world, end_s, world.random.choice([0.5, 4])))
        await getattr(faults, only or "storm")(end_s)
    await settle(world, TIMING.window_at(EPOCH_S + end_s) + 2)
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def _single_fault(world, faults):
    await asyncio.sleep(world.random.uniform(0, TIMING.window_s))
    first = TIMING.window_at(true_s())
    faults.start(world.random.choice(faults.single), world.any_host(), SINGLE_FAULT_S)
    await asyncio.sleep(SINGLE_FAULT_S + DEADLINE_S)
    for window in range(first, TIMING.window_at(true_s() - DEADLINE_S)):
        if world.judge.first_commit_s.get(window, true_s() + 1) > TIMING.close_s(window) + DEADLINE_S:
            world.judge.fail(f"window {window} missed its deadline under a single fault")


async def _count_copies(world):
    while True:
        await asyncio.sleep(0.25)
        world.judge.quorums(world.hosts.values(), world.judge.committed.values())
        if world.none_lost():
            world.judge.copies([host.platter for host in world.hosts.values()])


async def settle(world, end):
    """Stops as soon as all is well, and otherwise keeps the last complaint."""
    judge, give_up_s = world.judge, monotonic_s() + SETTLE_S
    await asyncio.sleep(5)
    while not judge.violations:
        judge.settled([host.platter for host in world.hosts.values()], end)
        if not all(host.replica and host.replica.voting.caught_up for host in world.hosts.values()):
            judge.fail("a replica never finished catching up")
        if not judge.violations or monotonic_s() > give_up_s:
            return
        judge.violations.clear()
        await asyncio.sleep(2)
