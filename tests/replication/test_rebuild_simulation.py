import pytest

from verification.simulation.changes import rebuilds
from verification.simulation.changes.healing import play
from verification.simulation.changes.run import Shape


@pytest.mark.parametrize("seed", range(3))
def test_a_rebuilt_cell_has_every_report_that_was_sent_again_and_no_read_goes_back(seed):
    verdict = rebuilds.run(seed)
    assert (verdict.violations, verdict.moves) == ((), 1)


@pytest.mark.parametrize("name", rebuilds.MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    with rebuilds.MUTANTS[name]():
        assert all("went back" in str(rebuilds.run(seed).violations) for seed in range(3))


def test_two_lost_nodes_that_are_started_together_publish_nothing_unless_they_are_most_of_the_registrars():
    assert not play(0, rebuilds.lost_nodes_return, Shape(5, spares=2)).violations
    assert "two values" in str(play(0, rebuilds.lost_nodes_return, Shape(5)).violations)
