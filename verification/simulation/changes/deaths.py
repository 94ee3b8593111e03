"""One node dies for good at one step of a planned move. The operator does what `status` advises."""

import asyncio
import re
from contextlib import suppress
from dataclasses import replace
from unittest.mock import patch

from verification.simulation.changes.healing import CELL, DELAY_S, HEALS_S, play, replicas, until
from verification.simulation.changes.run import Shape
from verification.simulation.world import TIMING, true_s
from vicinal.admin.imposing import lacks_quorum
from vicinal.admin.request import Request
from vicinal.core.errors import InputError
from vicinal.node.cluster.start_read import StartRead
from vicinal.node.former_replica import FormerReplica
from vicinal.node.holdings import Holdings
from vicinal.node.messages.cluster import Learn

SHAPES = {
    "three registrars": Shape(4),
    "five registrars": Shape(5, spares=1, replace_after_s=DELAY_S),
    "zones": Shape(6, tuple("abcabc"), spares=3, replace_after_s=DELAY_S),
    "four registrars": Shape(4, spares=1, replace_after_s=DELAY_S),
    "six with no spare": Shape(6),
}
DEADLINE_S = 15
LATE_S = 25
"""By then, gateways have delivered the reports that they held back."""
ROUNDS_MAX = 4
"""Of waiting, and asking `status`."""


def _has_move(host):
    return CELL in host.site.epochs.moved


STEPS = {
    "ordered": lambda world, leaver, heir: True,
    "announced": lambda world, leaver, heir: leaver.site.newest.pool.announced or _has_move(leaver),
    "decided": lambda world, leaver, heir: any(map(_has_move, world.running())),
    "left": lambda world, leaver, heir: _has_move(leaver),
    "copying": lambda world, leaver, heir: CELL in heir.cells and heir.cells[CELL].states,
    "copied": lambda world, leaver, heir: CELL in heir.cells and heir.cells[CELL].has_caught_up(),
}


def run(seed, shape, step, victim):
    """Returns the verdict, and how many commands the operator had to give.

    All three replicas must have the whole history before `play` starts the dead node again.
    """
    commands = []

    async def story(world):
        await reach(world, step)
        await (dead := world.hosts[victim]).crash()
        first = TIMING.window_at(true_s())
        await heal(world, dead, commands)
        await asyncio.sleep(LATE_S)
        world.judges[CELL].settled([host.platters[CELL] for host in replicas(world)], first)
        published_s = world.judges[CELL].first_commit_s
        for window in range(first, TIMING.window_at(true_s())):
            if published_s.get(window, true_s()) > TIMING.close_s(window) + DEADLINE_S:
                world.fail("the cell stopped publishing")

    return play(seed, story, SHAPES[shape]), len(commands)


async def reach(world, step):
    """Retires n1, and returns it and its heir once the move has got this far."""
    await asyncio.sleep(5)
    while "n1" in world.operator.membership.nodes:
        await world.propose(Request(retire_nodes=("n1",)), 0)
        world.learn_the_chain()
    leaver, heir = world.hosts["n1"], world.hosts[world.operator.membership.target(CELL)[0]]
    await until(world, lambda: STEPS[step](world, leaver, heir), f"the move was never {step}", poll_s=0.002)
    return leaver, heir


async def heal(world, dead, commands):
    def is_whole():
        hosts = replicas(world)
        sound = dead not in hosts and all(CELL in h.cells and h.cells[CELL].has_caught_up() for h in hosts)
        return sound and not world.operator.newest.pool.moving()

    for _ in range(ROUNDS_MAX):
        with suppress(TimeoutError):
            async with asyncio.timeout(HEALS_S):
                while not is_whole():
                    await asyncio.sleep(0.5)
                return
        advice = str([host.member.problems() + host.member.warnings() for host in world.running()])
        options = re.findall(rf"`vicinal apply (--lost|--retire-node) {dead.name}`", advice)
        if options:
            commands.append(options)
            await _give_up(world, dead, "--lost" in options)
    world.fail("the cell never had three replicas again")


async def _give_up(world, dead, lost):
    site, absent = world.operator, frozenset([dead.name])
    request = Request(**{"lost" if lost else "retire_nodes": (dead.name,)}, absent=absent)
    try:
        packed = world.packed(request)
    except InputError:  # It asks for another node.
        packed = world.packed(request := replace(request, add_nodes=("n1.invalid:8400",)))
    number, via = site.newest.number, next(host for host in world.running() if host.name in site.registrars)
    await world.propose(request, 0, via=via)
    if via.site.newest.number == number and lacks_quorum(site, request.lost):
        for host in world.running():
            await host.member.handle(Learn((number + 1, 0), packed))


async def leaver_forgets_the_move(world):
    """It loses its disk, and then meets only the replica that has missed the move."""
    leaver, heir = await reach(world, "announced")
    stale = world.hosts["n3"]
    await until(world, lambda: stale.site.newest.pool.announced, "it was not announced", poll_s=0.002)
    world.deaf.add((stale.name, "Packed"))
    await until(world, lambda: CELL in heir.cells, "the heir did not open the cell", poll_s=0.02)
    await leaver.crash()
    leaver.lose_disk(restore=False)
    world.isolate(leaver.name, stale.name)
    world.deaf.clear()
    leaver.boot()
    await asyncio.sleep(25)


def seat_forgets(heir_forgets):
    """The moving seat goes on with n3 alone, and loses its disk while n3 is away."""

    async def story(world):
        leaver, heir = await reach(world, "ordered")
        behind, away = world.hosts["n2"], world.hosts["n3"]
        world.deaf.update((behind.name, kind) for kind in ("Share", "Accept", "Values", "Decided", "Promise"))
        world.deaf.add((heir.name, "Numbers"))
        await until(world, lambda: CELL in heir.cells, "the heir did not open the cell", poll_s=0.02)
        await asyncio.sleep(15 * heir_forgets)
        for host in away, (forgetful := heir if heir_forgets else leaver):
            await host.crash()
        forgetful.lose_disk(restore=False)
        forgetful.boot()
        world.deaf.clear()
        await asyncio.sleep(30)

    return story


def _always_intact(original=FormerReplica.__init__):
    return patch.object(
        FormerReplica, "__init__", lambda self, node, cell, _: original(self, node, cell, True)
    )


MUTANTS = {
    "a leaver starts like any other node": (
        lambda: patch.object(StartRead, "_unread_handover", lambda _: None),
        leaver_forgets_the_move,
        "three registrars",
    ),
    "a leaver vouches for its disk after a restart": (_always_intact, seat_forgets(False), "zones"),
    "an heir that has restarted goes by its leaver's word": (
        lambda: patch.object(
            Holdings, "_predecessor", lambda self, cell: self._site.newest.pool.leaver(cell)
        ),
        seat_forgets(True),
        "zones",
    ),
}
"""Each has the story and the shape that catch it."""
