import pytest

from verification.simulation.eviction import MUTANTS, run


def test_every_committed_value_stays_in_a_local_file_or_a_verified_object():
    verdicts = list(map(run, range(12)))
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert all(sum(vars(each)[name] for each in verdicts) for name in ("faults", "adoptions", "deletions"))


@pytest.mark.parametrize("name", MUTANTS)
def test_the_removal_of_each_rule_is_caught(name):
    with MUTANTS[name]():
        violation = next((each.violations[0] for each in map(run, range(30, 130)) if each.violations), "")
    assert violation
    assert not violation.startswith(("a bug", "the old span"))
