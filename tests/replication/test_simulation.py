import asyncio

import pytest

from tests.replication.playing import play, tell_the_time
from verification.simulation import clients
from verification.simulation.disk import Platter
from verification.simulation.mutants import MUTANTS
from verification.simulation.schedule import run, run_mixed
from verification.simulation.world import TIMING, true_s
from vicinal.aio import monotonic_s

EARLY_VOTE = "11: a window is voted on before it closes"
"""Random schedules catch it only about once in 400, so it has a story of its own."""


@pytest.mark.parametrize("first", range(0, 200, 25))
def test_no_schedule_breaks_a_promise(first):
    verdicts = [run(seed) for seed in range(first, first + 25)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert all(verdict.commits and verdict.acknowledged for verdict in verdicts)
    assert sum(verdict.faults for verdict in verdicts) > 100
    assert sum(verdict.reads for verdict in verdicts) > 1000


def test_a_replica_that_forgets_just_after_answering_breaks_no_promise():
    verdicts = [run(seed, "amnesia") for seed in range(25)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert sum(verdict.faults for verdict in verdicts) > 100


def test_a_seed_replays_exactly():
    assert [run(seed) for seed in (1, 2, 3)] == [run(seed) for seed in (1, 2, 3)]


@pytest.mark.parametrize("name", [name for name in MUTANTS if name != EARLY_VOTE])
def test_the_removal_of_each_rule_is_caught(name):
    with MUTANTS[name]():
        verdicts = map(run_mixed, range(400))
        violation = next((verdict.violations[0] for verdict in verdicts if verdict.violations), None)
    assert violation is not None
    assert not violation.startswith("a bug")


@pytest.mark.parametrize("seed", range(3))
def test_an_early_vote_that_a_lost_disk_forgets_is_refused_or_else_caught(seed):
    async def story(world, hasty, forgetful, absent):
        def isolate(host):
            world.cut.clear()
            world.cut.update(way for name in world.hosts for way in ((host.name, name), (name, host.name)))

        world.tasks.spawn(tell_the_time(world))
        world.tasks.spawn(clients.gateway(world, "g", monotonic_s() + 60))
        await asyncio.sleep(10)
        early = TIMING.window_at(true_s() + 20)
        isolate(absent)
        await clients.propose(hasty, early)
        isolate(hasty)
        forgetful.crash()
        forgetful.platter, forgetful.lost = Platter(), True
        forgetful.boot()
        await asyncio.sleep(30)
        assert early in absent.platter.values

    play(story, seed)
    with MUTANTS[EARLY_VOTE](), pytest.raises(AssertionError, match=r"two values|could vote again"):
        play(story, seed)
