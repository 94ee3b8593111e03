"""Whole nodes and gateways on the simulated system."""

import sys

import pytest

from verification.simulation.whole.mutants import MUTANTS
from verification.simulation.whole.outcome import Schedule, run
from verification.simulation.whole.shape import Shape

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="the simulated system needs epoll and /proc")


def passed(schedule, keep=None):
    outcome = run(schedule, keep)
    assert (outcome.violations, outcome.doubts) == ([], [])
    assert outcome.faults.keys() >= set(schedule.faults) - {"upgrade", "finish-upgrade"}
    return outcome


def test_two_runs_of_a_seed_give_one_history(tmp_path):
    schedule = Schedule(1, Shape(windows=9, reader_tls=True), ("forgetful-disk", "lossy-links", "overlap"))
    first, again = passed(schedule), passed(schedule, keep=tmp_path / "elsewhere")
    assert first.history == again.history


def test_a_mixed_fleet_keeps_every_promise_through_an_edit_a_blackout_and_wrong_clocks():
    faults = ("edit", "blackout", "partition", "clocks-jump", "pause")
    assert passed(Schedule(2, Shape(windows=18, mixed=True), faults)).evidence["exact hours from means"]


@pytest.mark.longest
@pytest.mark.timeout(2400)  # Its deadlines are on the virtual clock. This only ends a run that hangs.
def test_every_due_alert_is_told_on_time_and_corrected_while_the_majority_comes_and_goes():
    evidence = passed(Schedule(3, Shape(windows=88), ("long-outage", "second-restarts") * 4)).evidence
    assert evidence["alerts due at the webhook"] > 20 and evidence["corrections"] > 10


def test_nodes_that_are_back_just_before_a_close_keep_every_promise():
    passed(Schedule(1, Shape(windows=10), ("back-at-a-close",) * 2))


@pytest.mark.parametrize("large", [False, True])
def test_no_live_sensor_goes_unheard_while_datagrams_are_blocked_spoiled_and_replayed(large):
    faults = ("block-datagrams", "rough-datagrams", "replay-datagrams", "block-some-datagrams")
    assert passed(Schedule(5, Shape(windows=16, large=large), faults)).evidence["datagrams"] > 100


@pytest.mark.parametrize("name", ["hedges-go-as-datagrams-too", "nodes-do-not-wait-for-hedges"])
def test_blocked_datagrams_would_cost_a_window_without_either_half_of_the_fallback(name):
    assert MUTANTS[name].violation(5)


def test_a_site_replaces_a_node_and_loses_its_store_with_history_evicted():
    passed(Schedule(3, Shape(spares=1, archive=True, windows=14), ("replace", "store-down")))


@pytest.mark.skipif(sys.version_info >= (3, 14), reason="level 1 does not run on this Python")
@pytest.mark.parametrize("level", [1, 2, 3, 4])
def test_a_site_is_upgraded_from_an_earlier_level_and_given_a_spare(level):
    shape = Shape(spares=1, upgrade=True, old_level=level, old_release=True, windows=14)
    passed(Schedule(4, shape, ("upgrade", "finish-upgrade", "add-spare", "kill")))


@pytest.mark.skipif(sys.version_info >= (3, 14), reason="level 1 does not run on this Python")
def test_two_replicas_can_be_struck_on_a_release_whose_status_names_none():
    shape = Shape(upgrade=True, old_level=1, old_release=True, windows=8)
    assert "second-restarts" in run(Schedule(9104, shape, ("second-restarts",))).faults


@pytest.mark.parametrize("name", ["reads-use-the-first-list", "long-leap-leaves-misdated-exact-windows"])
def test_an_earlier_bug_is_found_once_its_fix_is_taken_out(name):
    assert MUTANTS[name].violation(8)


@pytest.mark.parametrize("name", MUTANTS)
def test_each_mutant_still_fits_the_code(name):
    for patch in MUTANTS[name].patches():
        with patch as replacement:
            assert getattr(patch.target, patch.attribute) is replacement
