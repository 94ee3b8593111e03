import pytest

from verification.simulation.changes import rebuilds


@pytest.mark.parametrize("seed", range(3))
def test_a_rebuilt_cell_has_every_report_that_was_sent_again_and_reuses_no_serial(seed):
    verdict = rebuilds.run(seed)
    assert (verdict.violations, verdict.moves) == ((), 1)


@pytest.mark.parametrize("name", rebuilds.MUTANTS)
def test_the_removal_of_a_rule_is_caught(name):
    with rebuilds.MUTANTS[name]():
        assert "two values" in str(rebuilds.run(0).violations)
