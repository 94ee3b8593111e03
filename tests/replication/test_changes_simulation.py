import pytest

from verification.simulation.changes.mutants import MUTANTS
from verification.simulation.changes.run import BLACKOUT_EVERY, FORGETTING, PASSING_EVERY, UNSHARED, run

# The rarer mutants are looked for here first: among the blackouts, or where one was last caught.
LIKELY_SEEDS = {
    "a node stops when gateways know a newer edit": range(UNSHARED, 400, 100),
    "an edit takes fences": range(0, 400, BLACKOUT_EVERY),
    "an edit is confirmed by a majority": range(FORGETTING, 400, PASSING_EVERY),
    "a recut takes no fences": [PASSING_EVERY],
    "a recut fences only the newest plan's cells": [PASSING_EVERY],
    "a plan that a leap dated keeps its first window": [2 * PASSING_EVERY - 1],
}


@pytest.mark.parametrize("first", [0, 12])
def test_no_schedule_of_changes_breaks_a_promise(first):
    verdicts = [run(seed) for seed in range(first, first + 12)]
    assert [(verdict.seed, verdict.violations) for verdict in verdicts if verdict.violations] == []
    assert all(sum(getattr(each, kind) for each in verdicts) for kind in ("edits", "recuts", "reassignments"))


@pytest.mark.parametrize("seed", [PASSING_EVERY, 2 * PASSING_EVERY])
def test_no_recut_passes_another_without_a_node_of_the_present_cells(seed):
    verdict = run(seed)
    assert (verdict.violations, verdict.recuts) == ((), 1)


def test_two_nodes_publish_after_a_blackout_without_an_edit_that_only_the_third_had():
    assert run(UNSHARED).violations == ()


def test_a_recut_takes_the_windows_of_one_that_a_leap_dated():
    verdict = run(2 * PASSING_EVERY - 1)
    assert (verdict.violations, verdict.recuts) == ((), 2)


@pytest.mark.parametrize("name", MUTANTS)
def test_the_removal_of_each_rule_of_changes_is_caught(name):
    with MUTANTS[name]():
        verdicts = map(run, [*LIKELY_SEEDS.get(name, []), *range(400)])
        violation = next((verdict.violations[0] for verdict in verdicts if verdict.violations), None)
    assert violation is not None
    assert not violation.startswith("a bug")
