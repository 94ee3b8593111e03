"""Replacements and moves, with real members and cells in virtual time."""

import asyncio

import pytest

from verification.simulation.changes import healing
from verification.simulation.changes.healing import CELL, DELAY_S, HEALS_S, is_replaced, play, replicas, until
from verification.simulation.changes.run import Shape
from vicinal.admin.request import Request
from vicinal.node.cluster import controller, failure_detector

CAUGHT_BY = dict(zip(healing.MUTANTS, (4, 5, 6), strict=True))


@pytest.mark.parametrize("seed", range(len(healing.STORIES)))
def test_no_story_of_healing_breaks_a_promise(seed):
    verdict = healing.run(seed)
    assert verdict.violations == () and verdict.commits and verdict.reads


@pytest.mark.parametrize("name", healing.MUTANTS)
def test_the_removal_of_each_rule_of_healing_is_caught(name):
    with healing.MUTANTS[name]():
        seeds = range(CAUGHT_BY[name], 70, len(healing.STORIES))
        assert any("two values" in str(healing.run(seed).violations) for seed in seeds)


def outcome(story, shape):
    verdict = play(0, story, shape)
    return verdict.violations, verdict.moves


def test_survivors_keep_running_through_a_replacement_and_the_first_to_die_replaces_the_second():
    async def story(world):
        first, second, third = replicas(world)
        running = third.cells[CELL].replica
        for dead in first, second:
            await dead.crash()
            await until(world, lambda dead=dead: is_replaced(world, dead), "not replaced")
            dead.boot()
            await asyncio.sleep(15)
        assert first in replicas(world) and third.cells[CELL].replica is running

    assert outcome(story, healing.ONE_SPARE) == ((), 2)


def test_a_silent_zone_is_left_alone_even_if_its_spare_comes_back_first_and_edits_go_on():
    async def story(world):
        holder, spare = world.hosts["n1"], world.hosts["n4"]
        for host in holder, spare, world.hosts["n2"]:
            await host.crash()
        world.hosts["n2"].boot()
        await asyncio.sleep(HEALS_S)
        while world.operator.newest.number == 1:
            await world.propose(world.an_edit(), 0)
            assert await world.confirm()
        spare.boot()
        await asyncio.sleep(DELAY_S / 2)
        holder.boot()
        await asyncio.sleep(DELAY_S)

    assert outcome(story, healing.THREE_ZONES) == ((), 0)


def test_a_spare_of_another_zone_replaces_nobody():
    async def story(world):
        await world.hosts["n2"].crash()
        await asyncio.sleep(HEALS_S)
        assert "no spare has taken its cells" in " ".join(world.hosts["n1"].member.warnings())

    assert outcome(story, Shape(5, tuple("abcba"), 1, DELAY_S)) == ((), 0)


def test_an_heir_that_dies_while_it_copies_is_replaced_too():
    async def story(world):
        world.deaf.add(("n4", "Numbers"))
        await world.hosts["n1"].crash()
        await until(world, lambda: CELL in world.hosts["n4"].cells, "no heir")
        await asyncio.sleep(8)
        await world.hosts["n4"].crash()
        await until(world, lambda: is_replaced(world, world.hosts["n4"]), "not replaced")

    assert outcome(story, healing.TWO_SPARES) == ((), 2)


def test_history_waits_for_a_dead_node_after_a_survivors_restart_until_the_operator_gives_it_up():
    async def story(world):
        dead, restarted, _ = replicas(world)
        for host in dead, restarted:
            await host.crash()
        restarted.boot()
        await asyncio.sleep(HEALS_S)
        heir = world.hosts["n4"]
        assert heir.cells[CELL].replica.majority() and not heir.cells[CELL].has_caught_up()
        assert f"--lost {dead.name}" in " ".join(heir.member.problems())
        await world.propose(Request(lost=(dead.name,), absent=frozenset([dead.name])), 0, via=restarted)
        await until(world, lambda: is_replaced(world, dead), "still waiting")
        assert restarted.cells[CELL].has_caught_up() and dead.name in world.operator.gone

    assert outcome(story, healing.ONE_SPARE) == ((), 1)


def test_a_replaced_node_that_returns_after_a_second_death_replaces_that_node():
    async def story(world):
        first, second, _ = replicas(world)
        await first.crash()
        await until(world, lambda: is_replaced(world, first), "not replaced")
        await second.crash()
        await asyncio.sleep(HEALS_S)
        first.boot()
        await until(world, lambda: is_replaced(world, second), "the second was not replaced")

    assert outcome(story, healing.ONE_SPARE) == ((), 2)


def test_once_a_replaced_node_is_abandoned_the_other_three_start_with_one_down(monkeypatch):
    monkeypatch.setattr(failure_detector, "ABANDONED_S", 10)

    async def story(world):
        first, second, third = replicas(world)
        await first.crash()
        await asyncio.sleep(HEALS_S)
        for host in second, third:
            await host.crash()
        third.boot()
        await asyncio.sleep(20)
        assert third.cells[CELL].replica.state.newest_window >= third.member.node.present_window() - 2
        first.boot()
        await asyncio.sleep(2 * DELAY_S)
        assert f"--retire-node {second.name}" in " ".join(first.member.problems())

    assert outcome(story, healing.ONE_SPARE) == ((), 1)


def test_a_replaced_node_is_dropped_from_the_registrars_once_another_is_to_be_stopped():
    async def story(world):
        first, *_ = replicas(world)
        await first.crash()
        await asyncio.sleep(HEALS_S)
        assert is_replaced(world, first) and first.name in world.operator.registrars
        for host in world.running():
            host.member.detector.hear_of_stop()
        await until(world, lambda: first.name not in host.site.registrars, "it is still a registrar", 5)

    assert outcome(story, healing.ONE_SPARE) == ((), 1)


@pytest.mark.parametrize("given_up", [False, True])
def test_an_heir_beside_an_emptied_survivor_is_a_loss_only_if_their_source_is_given_up(given_up):
    noted = []

    async def story(world):
        dead, emptied, _ = replicas(world)
        await asyncio.sleep(10)
        for host in dead, emptied:
            await host.crash()
        emptied.lose_disk(restore=False)
        emptied.boot()
        await asyncio.sleep(HEALS_S)
        while given_up and dead.name not in world.operator.gone:
            await world.propose(Request(lost=(dead.name,), absent=frozenset([dead.name])), 0)
            await asyncio.sleep(10)
            world.learn_the_chain()
        if not given_up:
            dead.boot()
        await until(world, lambda: is_replaced(world, dead), "still waiting")
        await asyncio.sleep(5)
        noted.extend(node for host in replicas(world) for node in host.cells[CELL].replica.losses.take())

    assert outcome(story, healing.ONE_SPARE) == ((), 1)
    assert set(noted) == ({"n2", "n4"} if given_up else set())


def test_an_emptied_disk_and_two_replacements_in_turn_are_no_loss():
    async def story(world):
        emptied, *others = replicas(world)
        await emptied.crash()
        acknowledged = emptied.platters[CELL].values.popitem()[0]
        emptied.lose_disk(restore=False)
        emptied.boot()
        await asyncio.sleep(10)
        (losses := emptied.cells[CELL].replica.losses).hear_acknowledged(acknowledged)
        for dead in others:
            await dead.crash()
            await until(world, lambda dead=dead: is_replaced(world, dead), "not replaced")
            await asyncio.sleep(5)
        assert losses.take() == []

    assert outcome(story, healing.TWO_SPARES) == ((), 2)


def test_gateways_have_time_to_hear_of_a_planned_move_before_the_next(monkeypatch):
    monkeypatch.setattr(controller, "NOTICE_WINDOWS", 10)

    async def story(world):
        await world.propose(Request(retire_nodes=("n1", "n2")), 0)
        await until(world, lambda: is_replaced(world, world.hosts["n1"]), "not moved", 2 * HEALS_S)
        first_s, second_s = (each.made_s for each in world.operator.configurations if each.reassigned)
        assert second_s - first_s >= 10 * world.timing.window_s

    assert outcome(story, healing.NO_SPARE) == ((), 2)


def test_a_node_that_is_given_up_before_its_replacement_is_waited_for_by_nobody():
    async def story(world):
        dead, restarted, _ = replicas(world)
        for host in dead, restarted:
            await host.crash()
        restarted.boot()
        await asyncio.sleep(12)
        await world.propose(Request(lost=(dead.name,), absent=frozenset([dead.name])), 0, via=restarted)
        await until(world, lambda: is_replaced(world, dead), "still waiting")

    assert outcome(story, Shape(4, spares=1)) == ((), 1)
