import pytest

from verification.simulation.mutants import MUTANTS
from verification.simulation.schedule import run

# Seeds that last caught the rarer mutants. If the protocol's timing changes, the search goes on from zero.
LIKELY_SEEDS = (191, 372, 446, 2999)


@pytest.mark.parametrize("first", range(0, 200, 25))
def test_no_schedule_breaks_a_promise(first):
    verdicts = [run(seed) for seed in range(first, first + 25)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert all(verdict.commits and verdict.acknowledged for verdict in verdicts)
    assert sum(verdict.faults for verdict in verdicts) > 100
    assert sum(verdict.reads for verdict in verdicts) > 1000


def test_a_seed_replays_exactly():
    assert [run(seed) for seed in (1, 2, 3)] == [run(seed) for seed in (1, 2, 3)]


@pytest.mark.parametrize("name", MUTANTS)
def test_the_removal_of_each_rule_is_caught(name):
    with MUTANTS[name]():
        verdicts = map(run, [*LIKELY_SEEDS, *range(3000)])
        violation = next((verdict.violations[0] for verdict in verdicts if verdict.violations), None)
    assert violation is not None
    assert not violation.startswith("a bug")
