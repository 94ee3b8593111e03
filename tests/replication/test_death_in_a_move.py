"""A planned move outlasts the death of any one node, at any step."""

import re

import pytest

from verification.simulation.changes import deaths
from verification.simulation.changes.healing import CELL, play, until

VICTIMS = [(name, f"n{at + 1}") for name, shape in deaths.SHAPES.items() for at in range(shape.nodes)]


@pytest.mark.parametrize("step", deaths.STEPS)
@pytest.mark.parametrize(("shape", "victim"), VICTIMS)
def test_the_cell_goes_on_publishing_and_returns_to_three_replicas(shape, victim, step):
    verdict, commands = deaths.run(0, shape, step, victim)
    assert verdict.violations == () and commands <= 1
    assert not (commands and shape == "zones" and victim != "n4"), "a spare could have done that"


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
