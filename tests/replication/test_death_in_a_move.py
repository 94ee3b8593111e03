"""A planned move outlasts the death of any one node, at any step."""

import asyncio
import re
from functools import partial

import pytest

from verification.simulation.changes import deaths
from verification.simulation.changes.healing import CELL, play, replicas, until
from vicinal.admin.request import Request

VICTIMS = [(name, f"n{at + 1}") for name, shape in deaths.SHAPES.items() for at in range(shape.nodes)]


@pytest.mark.parametrize("step", deaths.STEPS)
@pytest.mark.parametrize(("shape", "victim"), VICTIMS)
def test_the_cell_goes_on_publishing_and_returns_to_three_replicas(shape, victim, step):
    verdict, commands = deaths.run(0, shape, step, victim)
    assert verdict.violations == () and commands <= 1
    assert not (commands and shape == "zones" and victim != "n4"), "a spare could have done that"


@pytest.mark.parametrize("step", deaths.STEPS)
@pytest.mark.parametrize("victim", ["n1", "n2", "n3", "n4"])
def test_so_it_does_where_a_site_of_three_swaps_one_node_for_another(monkeypatch, victim, step):
    """The simulation has no machine outside its site, so n4 leaves first, and returns on an empty disk."""

    async def reach(world, step, usual=deaths.reach):
        heir = world.hosts["n4"]
        while "n4" in world.operator.membership.nodes:
            await world.propose(Request(retire_nodes=("n4",)), 0)
            world.learn_the_chain()
        await asyncio.sleep(20)
        await heir.crash()
        heir.lose_disk(restore=False)
        heir.boot()
        await asyncio.sleep(5)
        world.learn_the_chain()
        assert set(world.operator.membership.nodes) == set(world.operator.registrars) == {"n1", "n2", "n3"}
        monkeypatch.setattr(deaths, "Request", partial(Request, add_nodes=("n4.invalid:8400",)))
        await usual(world, step)
        monkeypatch.setattr(deaths, "Request", Request)
        assert set(world.operator.membership.nodes) == {"n2", "n3", "n4"}

    monkeypatch.setattr(deaths, "reach", reach)
    verdict, commands = deaths.run(0, "three registrars", step, victim)
    assert verdict.violations == () and commands <= 1


@pytest.mark.parametrize("restarted", ["n1", "n2", "the heir"])
@pytest.mark.parametrize("shape", ["five registrars", "zones"])
def test_a_death_and_a_restart_during_the_copy_need_one_command_at_most(shape, restarted):
    commands = []

    async def story(world):
        world.deaf.update((name, "Numbers") for name in ("n4", "n5"))
        _, heir = await deaths.reach(world, "copying")
        await until(world, lambda: heir.cells[CELL].replica.majority(), "the heir did not vote")
        for host in world.hosts["n3"], world.hosts.get(restarted, heir):
            await host.crash()
        host.boot()
        world.deaf.clear()
        await deaths.heal(world, world.hosts["n3"], commands)

    assert play(0, story, deaths.SHAPES[shape]).violations == () and len(commands) <= 1


@pytest.mark.parametrize("name", deaths.MUTANTS)
def test_each_rule_of_a_handover_is_needed(name):
    without_it, story, shape = deaths.MUTANTS[name]
    assert play(0, story, deaths.SHAPES[shape]).violations == ()
    with without_it():
        assert re.search("two values|went back", str(play(0, story, deaths.SHAPES[shape]).violations))


def test_a_replica_that_lacks_an_old_window_does_not_pass_for_whole(monkeypatch):
    async def heal(world, dead, commands, usual=deaths.heal):
        await usual(world, dead, commands)
        values = replicas(world)[0].platters[CELL].values
        asyncio.get_running_loop().call_later(deaths.LATE_S - 0.001, values.pop, min(values))

    monkeypatch.setattr(deaths, "heal", heal)
    assert "never filled in" in str(deaths.run(0, "zones", "copying", "n2")[0].violations)
