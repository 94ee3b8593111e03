"""Nodes die, are replaced and come back, and an operator adds and retires others, all under faults."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from unittest.mock import patch

from verification.simulation.changes.run import Shape, played
from verification.simulation.world import TIMING, true_s
from vicinal.admin.request import Request
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.holdings import Holdings
from vicinal.replication.store import Claim
from vicinal.site.pool import Pool

DELAY_S = 10
ONE_SPARE = Shape(4, spares=1, replace_after_s=DELAY_S)
TWO_SPARES = Shape(5, spares=2, replace_after_s=DELAY_S)
THREE_ZONES = Shape(6, tuple("abcabc"), spares=3, replace_after_s=DELAY_S)
NO_SPARE = Shape(5)
CELL = "p1-c1"
AGES = 2, 3, 10, 30
"""Of the windows that are read."""
STORM_S = 80.0
HEALS_S = DELAY_S + 30.0


@dataclass(frozen=True)
class Verdict:
    seed: int
    violations: tuple[str, ...]
    moves: int
    commits: int
    reads: int


def run(seed):
    return play(seed, *STORIES[seed % len(STORIES)])


def play(seed, story, shape):
    async def with_reader(world):
        async with Background() as readers:
            readers.spawn(keep_reading(world, lambda: TIMING.window_at(true_s()) - world.random.choice(AGES)))
            await until(world, world.none_lost, "the site did not start")
            await story(world)

    world = played(seed, with_reader, shape)
    moves = sum(len(each.reassigned) for each in world.operator.configurations)
    judge, violations = world.judges[CELL], tuple(dict.fromkeys(world.judge.violations))
    return Verdict(seed, violations, moves, len(judge.committed), judge.reads)


def replicas(world):
    world.learn_the_chain()
    return [world.hosts[name] for name in world.operator.cell(CELL).replicas]


def shuffled_replicas(world):
    return world.random.sample(replicas(world), 3)


def is_replaced(world, host):
    return host not in replicas(world) and not world.operator.newest.pool.moving()


async def until(world, condition, failure, seconds=HEALS_S, poll_s=0.2):
    deadline_s = monotonic_s() + seconds
    while not condition():
        if monotonic_s() > deadline_s:
            world.fail(failure)
            return
        await asyncio.sleep(poll_s)


async def keep_reading(world, choose_first):
    async def read(member, replica, first):
        seen = dict(world.judges[CELL].seen)
        claim = Claim(CELL, first, first + 2, replica.state.digest(first, first + 2))
        serials = await replica.state.store.serials(first, first + 2)
        if await replica.confirm([claim]) == [True]:
            member.check_read(1)
            shown = {w: max(serial, member.node.site.serial_floor(CELL, w)) for w, serial in serials.items()}
            world.judges[CELL].read(first, first + 2, shown, seen)

    while True:
        await asyncio.sleep(world.random.expovariate(3))
        host = world.hosts[world.random.choice(list(world.hosts))]
        first = choose_first()
        if host.tasks and CELL in host.cells:
            with suppress(Unavailable):
                host.tasks.attempt(read(host.member, host.cells[CELL].replica, first))


async def _storm(world):
    """Nodes stay away for about the delay, or far longer, while others restart and are cut off."""
    random, end_s = world.random, monotonic_s() + STORM_S
    world.loss = dict.fromkeys(["Poll", "Nudge", "AskAcceptor", "Commit"], random.choice([0, 0, 0.1]))
    world.delay_s = dict.fromkeys(["Packed", "AcceptorState", "Poll", "Values"], random.choice([0.002, 0.3]))
    async with Background() as beside:
        beside.spawn(_operate(world))
        while monotonic_s() < end_s:
            await asyncio.sleep(random.expovariate(1 / 5))
            host, chance = random.choice(world.running()), random.random()
            world.cut.clear()
            if chance < 0.1:
                host.back_up()
            elif chance < 0.25:
                world.cut.update((a, b) for a in world.hosts for b in world.hosts if random.random() < 0.2)
            elif chance < 0.4:
                world.isolate(random.choice(replicas(world)).name)
                await asyncio.sleep(random.uniform(DELAY_S, DELAY_S + 6))
            elif len(world.running()) == len(world.hosts) and chance < 0.7:
                beside.spawn(_restart(world, random.choice(replicas(world)), random.uniform(DELAY_S, 40)))
            else:
                await _restart(world, host, 0, lose=random.random() < 0.5)


async def _restart(world, host, down_s, lose=False):
    may_lose = world.none_lost()
    await host.crash()
    if lose and may_lose:
        host.lose_disk(restore=world.random.random() < 0.5)
    await asyncio.sleep(down_s)
    host.boot()


async def _operate(world):
    random = world.random
    while True:
        await asyncio.sleep(random.expovariate(1 / 12))
        leaver, site = random.choice(replicas(world)).name, world.operator
        retired = (node for node in site.settings.nodes if node not in site.placed_on())
        back = tuple(f"{node.host}:{node.port}" for node in retired)
        with suppress(InputError):
            if site.newest.pool.spares:
                await world.propose(world.an_edit(), random.randrange(2))
            else:
                await world.propose(Request(add_nodes=back, retire_nodes=(leaver,)), 0)


async def _replaced_node_returns(world):
    """It meets a survivor that has lost its disk, and neither knows of the replacement."""
    dead, forgetful, _ = shuffled_replicas(world)
    forgetful.back_up()
    await dead.crash()
    await until(world, lambda: is_replaced(world, dead), "a dead node was not replaced")
    await forgetful.crash()
    forgetful.lose_disk(restore=True)
    world.isolate(dead.name, forgetful.name)
    for host in dead, forgetful:
        host.boot()
        host.member.witnesses.hear_gateway = lambda _: None
    await asyncio.sleep(20)


async def _survivor_misses_the_move(world):
    """A node that seemed dead is cut off together with a survivor, just as its seat is given away."""
    away, _, survivor = replicas(world)
    world.isolate(away.name)
    world.deaf.add((survivor.name, "Packed"))
    await until(world, lambda: away not in replicas(world), "a silent node was not replaced", poll_s=0.02)
    world.isolate(away.name, survivor.name)
    world.deaf.clear()
    await asyncio.sleep(25)


async def _dead_node_has_the_only_copy(world):
    """Two replicas go on alone. One then dies, and the other loses its disk."""
    dead, forgetful, behind = shuffled_replicas(world)
    world.isolate(behind.name)
    await asyncio.sleep(6)
    for host in dead, forgetful:
        await host.crash()
    forgetful.lose_disk(restore=False)
    world.cut.clear()
    forgetful.boot()
    await until(world, lambda: dead not in replicas(world), "a dead node was not replaced")
    await asyncio.sleep(25)


async def _patch_run_beside_a_dead_node(world):
    """Its peers stop cleanly, before and after a spare has taken its seat. History must stay readable."""
    dead, *others = shuffled_replicas(world)
    await dead.crash()
    old = TIMING.window_at(true_s()) - 2

    def is_readable():
        cells = [host.cells.get(CELL) for host in others]
        return all(cell and cell.states and old in cell.replica.decidable() for cell in cells)

    for _ in range(2):
        for host in others:
            host.platters[CELL].token = await host.cells[CELL].replica.tokens.stop()
            await _restart(world, host, world.random.uniform(0, 3))
            await until(world, is_readable, "a clean restart hid the history", 10)
        await until(world, lambda: dead not in replicas(world), "a dead node was not replaced")
        await asyncio.sleep(15)
        await until(world, is_readable, "the replacement hid the history", 0)
    if any(old not in host.platters[CELL].values for host in replicas(world)):
        world.fail("the heir copied nothing while it waited for the dead node")


STORIES = [
    (_storm, ONE_SPARE),
    (_storm, TWO_SPARES),
    (_storm, THREE_ZONES),
    (_storm, NO_SPARE),
    (_replaced_node_returns, ONE_SPARE),
    (_survivor_misses_the_move, THREE_ZONES),
    (_dead_node_has_the_only_copy, ONE_SPARE),
    (_patch_run_beside_a_dead_node, ONE_SPARE),
]
MUTANTS = {
    "a node acts before its start read": lambda: patch.object(StartRead, "refusal", lambda *_: None),
    "an heir opens its cell at once": lambda: patch.object(Holdings, "_unconfirmed", lambda _: {}),
    "a catch-up leaves out the sources": lambda: patch.object(Pool, "sources", lambda *_: ()),
}
