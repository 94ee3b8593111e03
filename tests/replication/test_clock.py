from random import Random
from unittest import mock

import pytest

from tests.replication.timekeeping import DAY_S, HOUR_S, TRUE_S, Node
from vicinal.core.process import KernelClock, kernel_clock
from vicinal.core.settings.configuration import TimeEntry
from vicinal.core.timing import FOREVER, Timing
from vicinal.replication.interfaces import KeepsAll, ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.recovery.voting_floor import EARLY_S, MARGIN_S, VotingFloor
from vicinal.replication.timeline import STEP_S, STRETCHES_MAX, Retraction, Stretch, Timeline


def running():
    node = Node((-DAY_S, 0))
    assert node.hear(0, 0, 0, gateways=[0.3], steady=True) == 0
    return node


@pytest.mark.parametrize("seed", range(50))
def test_one_wrong_clock_of_three_changes_nothing(seed):
    random = Random(seed)
    errors = [0.0, 0.0, random.choice([-1, 1]) * 10 ** random.uniform(0, 9)]
    random.shuffle(errors)
    assert Node().hear(*errors, gateways=[0.3], seconds=2) == 0
    assert Node((-DAY_S, -20)).hear(*errors, seconds=15) == 0
    assert running().hear(*errors, seconds=40) == 0


@pytest.mark.parametrize("errors", [(600, 600, 0), (0, 600, 600)])
def test_nodes_that_start_a_little_ahead_wait_for_a_gateway(errors):
    node = Node((-DAY_S, -5))
    assert node.hear(*errors, seconds=25) is None
    assert node.hear(*errors, gateways=[0.3], seconds=2) == 0


def after_a_stop(down_s, error_s):
    """Every node boots with that error, and no gateway calls. Also returns all that the clock is given."""
    node, given = Node((-DAY_S, -5), start_s=TRUE_S + down_s), []
    with mock.patch.object(node.clock, "hear_peer", wraps=node.clock.hear_peer) as hear_peer:
        for _ in range(25):
            published_error_s = node.hear(error_s, error_s, error_s)
            given.append((node.at_s, node.start_s + node.at_s + node.error_s))
    return node, published_error_s, (node.clock.timeline, given, hear_peer.call_args_list)


def test_nodes_that_all_boot_ahead_hear_the_same_as_after_a_shutdown_in_which_they_must_publish():
    (*_, ahead), (_, error_s, down) = after_a_stop(0, 600), after_a_stop(600, 0)
    assert ahead == down and error_s == 0


def test_nodes_that_all_booted_ahead_name_the_misdated_period_once_their_clocks_are_set():
    node, error_s, _ = after_a_stop(0, 600)
    node.hear(0, 0, 0, gateways=[0.3], seconds=40)
    assert error_s == 600 and "600 s too late" in node.step().misdating()
    node.accept()
    assert node.hear(0, 0, 0, gateways=[0.3], seconds=15) == 0


def test_a_lone_clock_is_not_believed():
    node = Node((-DAY_S, 0))
    assert node.hear(0, gateways=[0], seconds=20) is None
    assert node.clock.now_s(node.at_s) is None


def test_two_clocks_that_disagree_wait_for_the_gateways():
    assert Node((-DAY_S, 0)).hear(HOUR_S, 0, seconds=20) is None
    assert Node().hear(HOUR_S, 0, gateways=[0.3]) == 0
    assert Node().hear(0, -HOUR_S, gateways=[0.3]) == 0


def test_time_runs_on_when_the_only_peer_jumps():
    assert running().hear(0, -DAY_S, seconds=40) == 0


@pytest.mark.parametrize("gateways", [[], [0.3], [-TRUE_S], [0.3, 0.3, 30, 365 * DAY_S]])
@pytest.mark.parametrize("leap_s", [-DAY_S, 30, 365 * DAY_S])
def test_time_runs_on_when_every_node_leaps_and_the_gateways_do_not(leap_s, gateways):
    assert running().hear(leap_s, leap_s, leap_s, gateways=gateways, seconds=100) == 0


@pytest.mark.parametrize("step_s", [-DAY_S, -90, -20, -3, 3, 20, 90, DAY_S])
def test_a_jump_that_the_gateways_share_is_never_followed(step_s):
    node = running()
    assert (
        node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=7 * HOUR_S if step_s == 90 else 700) == 0
    )
    assert node.step()[:2] == (TRUE_S + node.at_s + step_s, step_s)
    assert node.hear(0, 0, 0, gateways=[0]) == 0 and node.step() is None


@pytest.mark.parametrize("step_s", [-DAY_S, -20, 20, DAY_S])
def test_the_operator_can_accept_any_jump_once(step_s):
    node = running()
    node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=15)
    entry = TimeEntry(*node.step()[:2])
    node.clock.accept(2, entry)
    assert node.hear(step_s, step_s, step_s, gateways=[step_s]) == step_s and node.step() is None
    node.clock.accept(2, entry)
    assert node.hear(2 * step_s, 2 * step_s, 2 * step_s, gateways=[2 * step_s], seconds=15) == step_s


def test_the_operator_can_accept_a_time_while_no_gateway_is_up():
    node = Node((-9 * DAY_S, -DAY_S))
    assert node.hear(0, 0, 0, seconds=20) is None
    node.clock.accept(2, TimeEntry(TRUE_S + node.at_s, 0))
    assert node.hear(0, 0, 0) == 0


@pytest.mark.parametrize(("step_s", "taken"), [(5, True), (HOUR_S, True), (-20, True), (-HOUR_S, False)])
def test_a_step_to_the_time_of_gateways_that_have_not_jumped_is_taken_unless_it_goes_far_back(step_s, taken):
    """The nodes' machines were paused, or their clocks had drifted."""
    assert running().hear(step_s, step_s, step_s, gateways=[step_s], steady=True) == step_s * taken


def test_a_few_steady_gateways_do_not_outweigh_many_that_jumped():
    node = running()
    node.clock.hear_gateway("steady", TRUE_S + node.at_s + 90, node.at_s, True)
    assert node.hear(90, 90, 90, gateways=[90] * 9, seconds=5) == 0


@pytest.mark.parametrize(
    ("step_s", "gained_s", "away_s", "taken"),
    [(90, 0, 0, True), (90, 90, 0, False), (10, 0, 0, False), (90, 0, 40, False)],
)
def test_an_old_gateway_shows_a_pause_only_by_a_step_that_it_would_have_told_of(
    step_s, gained_s, away_s, taken
):
    """It gains on the stale time of the first receipt, and forgets its gain when it starts again."""
    node = running()
    node.hear(0, 0, 0, gateways=[0], steady=None)
    node.hear(0, 0, 0, seconds=1 + away_s)
    node.hear(0, 0, 0, gateways=[step_s], steady=None, gained_s=gained_s)
    later_s = step_s * (step_s > 15)
    assert node.hear(*[step_s] * 3, gateways=[step_s], steady=None, gained_s=later_s) == step_s * taken


def test_the_old_gateway_that_confirms_a_start_can_show_a_pause():
    node = Node((-9 * DAY_S, -DAY_S))
    node.hear(0, 0, 0)
    assert node.hear(0, 0, 0, gateways=[0], steady=None) == 0
    assert node.hear(90, 90, 90, gateways=[90], steady=None) == 90


@pytest.mark.parametrize(("slept_s", "taken"), [(HOUR_S, True), (60, False)])
def test_a_suspension_that_the_kernel_counted_is_no_jump(slept_s, taken):
    node = running()
    node.kernel = KernelClock(suspended_s=slept_s)
    assert node.hear(HOUR_S, HOUR_S, HOUR_S, gateways=[HOUR_S]) == HOUR_S * taken


@pytest.mark.parametrize("before", [False, True, None])
@pytest.mark.parametrize("after", [False, True])
@pytest.mark.parametrize("step_s", [-20, HOUR_S])
def test_only_a_step_forward_that_synchronises_the_clocks_needs_no_operator(before, after, step_s):
    node = Node((-DAY_S, -100))
    node.kernel = KernelClock(synchronised=before)
    assert node.hear(0, 0, 0, gateways=[0], seconds=30) == 0
    node.kernel, taken = KernelClock(synchronised=after), before is False and after and step_s > 0
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=3) == step_s * taken
    assert node.clock.unsynchronised == (pytest.approx((TRUE_S - 59, TRUE_S + 31), abs=1) if taken else None)


def test_the_kernel_is_read():
    found = kernel_clock()
    assert found.suspended_s >= 0 and found.synchronised in (False, True, None)


@pytest.mark.parametrize("step_s", [-HOUR_S, -200 * DAY_S, -TRUE_S])
def test_a_step_back_into_the_sites_past_is_not_followed_and_retracts_nothing(step_s):
    node = running()
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=300) == 0
    assert not node.clock.restart_due
    assert Node((-DAY_S, 0)).hear(step_s, step_s, step_s, gateways=[step_s], seconds=300) is None


@pytest.mark.parametrize("gateways", [[], [0.3]])
def test_nodes_that_start_ahead_publish_nothing_until_they_are_right(gateways):
    node = Node((-DAY_S, -20))
    assert node.hear(HOUR_S, HOUR_S, HOUR_S, gateways=gateways, seconds=60) is None
    assert node.hear(0, 0, 0, gateways=gateways, seconds=2) == 0


def test_two_nodes_that_start_ahead_take_the_time_of_the_third():
    assert Node().hear(HOUR_S, 0, HOUR_S, kept=0) == 0
    assert Node().hear(HOUR_S, 0, HOUR_S, gateways=[0.3]) == 0


@pytest.mark.parametrize("error_s", [-TRUE_S, -DAY_S])
def test_nodes_whose_clocks_were_not_set_take_the_gateways_time(error_s):
    node = Node((-9 * DAY_S, -HOUR_S))
    assert node.hear(error_s, error_s, error_s, seconds=60) is None
    assert node.hear(error_s, error_s, error_s, gateways=[0.3], seconds=5) == 0.3


@pytest.mark.parametrize("error_s", [-TRUE_S, -DAY_S])
def test_the_first_of_several_gateways_does_not_set_the_time_alone(error_s):
    node, own = Node((-9 * DAY_S, -HOUR_S), gateways=4), [error_s] * 3
    assert node.hear(*own, gateways=[400 * DAY_S], seconds=60) is None
    assert node.hear(*own, gateways=[400 * DAY_S, 0.3, 0.3]) == 0.3


@pytest.mark.parametrize("jump_s", [-20, 30, 600, DAY_S])
@pytest.mark.parametrize("right", [False, True])
def test_nodes_that_restart_in_a_shared_jump_wait_for_the_clocks_or_the_operator(jump_s, right):
    node, jumped = Node((-DAY_S, -5)), {"gateways": [jump_s] * 3, "jumped_s": jump_s}
    assert node.hear(*[jump_s] * 3, **jumped, seconds=30) is None
    assert node.step().by_s == jump_s
    if right:
        node.accept()
        assert node.hear(*[jump_s] * 3, **jumped) == jump_s
    else:
        assert node.hear(0, 0, 0, gateways=[0] * 3) == 0


@pytest.mark.parametrize("running", [1, 2, 3])
@pytest.mark.parametrize("jump_s", [-20, 30, 600, DAY_S])
def test_a_gateway_that_restarted_in_a_shared_jump_does_not_bear_it_out(jump_s, running):
    node = Node((-DAY_S, -5), gateways=4)
    assert node.hear(*[jump_s] * 3, gateways=[jump_s], seconds=8) is None
    for number in range(running):
        node.clock.hear_gateway(f"running{number}", TRUE_S + node.at_s + jump_s, node.at_s, False, 0, jump_s)
    assert node.hear(*[jump_s] * 3, gateways=[jump_s], seconds=20) is None


@pytest.mark.parametrize(("steady", "wait_s"), [(True, 1), (False, 13)])
def test_one_gateway_is_witness_enough_if_it_is_steady_or_the_others_are_silent(steady, wait_s):
    node = Node((-9 * DAY_S, -DAY_S), gateways=4)
    assert node.hear(0, 0, 0, gateways=[0.3], steady=steady, seconds=wait_s) == 0


def test_after_a_long_shutdown_one_gateway_that_knows_the_time_is_enough():
    node = Node((-9 * DAY_S, -DAY_S))
    assert node.hear(0, 0, 0, gateways=[-TRUE_S] * 5, seconds=60) is None
    assert node.hear(0, 0, 0, gateways=[0.3, *[-TRUE_S] * 5]) == 0


def test_a_machine_that_was_suspended_takes_the_time_that_a_peer_has_kept():
    assert running().hear(HOUR_S, HOUR_S, HOUR_S, kept=HOUR_S, seconds=2) == HOUR_S


@pytest.mark.parametrize("seed", range(30))
def test_no_leap_of_any_clocks_makes_more_time_pass_for_the_retention(seed):
    random, node = Random(seed), running()
    for _ in range(6):
        error_s = random.choice([0, 10 ** random.uniform(2, 8)])
        node.hear(error_s, error_s, error_s, gateways=random.choice([[], [0], [error_s]]), seconds=50)
        if node.step() and random.random() < 0.5:
            node.accept()
            node.hear(error_s, error_s, error_s, gateways=[error_s], seconds=2)
        since_s = node.clock.timeline.run_back_s(node.clock.witnessed_s(node.at_s), HOUR_S)
        assert since_s <= TRUE_S + node.at_s - HOUR_S + STEP_S


def test_a_timeline_that_missed_a_retraction_does_not_bring_the_future_back():
    ahead = Timeline((Stretch(0, 1000), Stretch(9000, 9100)))
    corrected = ahead.accepting(2, TimeEntry(1100, -8000, (110, 910), 1000))
    assert corrected.merged(ahead) == corrected and not corrected.may_work_with(ahead)
    assert corrected.stretches == (Stretch(0, 1000), Stretch(1100, 1100))
    assert [corrected.void_serials(window) for window in (109, 110, 909, 910)] == [0, 1000, 1000, 0]


def test_only_a_retraction_of_an_earlier_release_comes_from_a_peer():
    ahead, earlier = Timeline((Stretch(9000, 9100),)), Timeline((Stretch(0, 9),), (Retraction(1, 9, 1000),))
    assert ahead.merged(earlier) == earlier.merged(ahead) == earlier
    assert ahead.may_work_with(earlier) and not earlier.may_work_with(ahead)
    assert ahead.merged(ahead.accepting(2, TimeEntry(1100, -8000, (110, 910), 1000))) == ahead


@pytest.mark.parametrize("run_s", [400, 7 * HOUR_S])
@pytest.mark.parametrize("off_s", [0, 5, 200])
def test_a_correction_reaches_back_to_the_start_of_its_leap(run_s, off_s):
    timeline = Timeline((Stretch(0, 1000), Stretch(1090 + off_s, 1090 + off_s + run_s)))
    assert timeline.suspect_from_s(-90, 1000 + off_s + run_s) == 1090


def test_a_short_leap_at_a_start_is_named_however_many_longer_gaps_came_before():
    stretches = [Stretch(1000 * at, 1000 * at + 500) for at in range(2 * STRETCHES_MAX)]
    end_s = stretches[-1].end_s
    timeline = Timeline().extended(*stretches, Stretch(end_s + 25, end_s + 300))
    assert timeline.suspect_from_s(-20, end_s + 280) == end_s + 20


def test_a_node_inherits_a_leap_and_never_a_future():
    node, at = Node(), int(TRUE_S)
    past = Timeline((Stretch(at - 900, at - 500), Stretch(at - 100, at)))
    node.clock.inherit(past.extended(Stretch(at + 900, at + 950)), at)
    node.clock.inherit(past, at)
    assert node.clock.timeline == past


@pytest.mark.parametrize("step_s", [-3 * HOUR_S, -2 * DAY_S])
def test_a_step_back_that_fits_into_no_gap_names_no_period(step_s):
    node = Node((-9 * DAY_S, -DAY_S - 2 * HOUR_S), (-DAY_S, 0))
    assert node.hear(0, 0, 0, gateways=[0.3]) == 0
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=100) == 0
    assert "they are wrong unless" in node.step().misdating()


def test_nodes_that_restart_out_of_a_short_leap_at_boot_wait_for_the_operator():
    node = Node((-DAY_S, -40), (270, 300))
    assert node.hear(0, 0, 0, gateways=[0], seconds=100) is None
    assert node.step() == (TRUE_S + 100, -200, TRUE_S + 100)
    node.accept()
    assert node.hear(0, 0, 0, gateways=[0]) == 0


def test_a_paused_machine_takes_the_time_of_its_only_peer_once_the_gateways_have_it():
    node = running()
    assert node.hear(0, 100, kept=100, seconds=8) == 0
    assert node.hear(0, 100, kept=100, gateways=[100.3]) == 100


@pytest.mark.parametrize("rate", [0.04, -0.1, 0.001])
@pytest.mark.parametrize("ours", [True, False])
@pytest.mark.parametrize("gateways", [[0.3], [0.3, -0.2, 40], []])
def test_with_one_node_down_a_drifting_clock_is_not_followed(rate, ours, gateways):
    node = running()
    for second in range(int(22 / abs(rate)) // 10):
        drift_s = 10 * second * rate
        error_s = node.hear(*((drift_s, 0) if ours else (0, drift_s)), gateways=gateways, seconds=10)
        assert abs(error_s) <= 2
    assert error_s == 0 or not gateways


def test_gateways_that_agree_with_neither_of_two_nodes_break_no_tie():
    node = running()
    node.hear(0, 0, gateways=[60], seconds=40)
    assert all(abs(node.hear(0, drift_s, gateways=[60])) <= 2 for drift_s in range(20))
    assert all(abs(node.hear(drift_s / 2, drift_s / 2 - 3, gateways=[60])) <= 2 for drift_s in range(20))


def test_a_retraction_voids_nothing_in_a_cell_that_it_spares():
    timeline = Timeline((), (Retraction(1, 9, 1000, spared=("apart",)),))
    assert [timeline.void_serials(5, cell) for cell in ("ours", "apart")] == [1000, 0]


def test_a_node_that_hears_no_gateway_lets_those_of_its_peer_break_the_tie():
    node = running()
    node.hear(0, 0, seconds=40)
    later_s = TRUE_S + node.at_s + 40
    node.clock.hear_peer("n0", later_s, node.at_s, node.at_s, later_s - 40, (later_s, 4))
    assert node.step().by_s == 40
    node.clock.hear_peer("n0", later_s, node.at_s, node.at_s, later_s, (later_s, 4))
    assert node.clock.witnessed_s(node.at_s) == later_s


@pytest.mark.parametrize(
    "gateways", [[-300], [-300, -900, -1500, 0.3], [-3000] * 9, [100, 300, 500, 700, 900, 0.3]]
)
def test_gateways_that_boot_with_saved_times_do_not_stop_restarted_nodes(gateways):
    assert Node((-DAY_S, -5)).hear(0, 0, 0, gateways=gateways, seconds=14) == 0


def test_nodes_that_start_a_little_ahead_of_all_their_gateways_publish_nothing():
    assert Node((-DAY_S, -5)).hear(300, 300, 300, gateways=[0.3, 0, -900], seconds=60) is None


@pytest.mark.parametrize(
    ("gateways", "agreed"), [([-5, -5], False), ([-5, -5, -5.5, 9], True), ([-5, -5, -5, 0, 3, 9], False)]
)
def test_gateways_are_told_each_others_time_only_if_several_and_most_agree(gateways, agreed):
    node = Node((-DAY_S, 0))
    node.hear(0, 0, 0, gateways=gateways)
    assert node.clock.gateways_agreed_s(node.at_s) == (TRUE_S + node.at_s - 5 if agreed else None)


def test_nodes_that_boot_with_a_stale_time_vouch_for_none():
    node = Node((-DAY_S, -20))
    node.hear(-1800, -1800, -1800, gateways=[-1800], seconds=25)
    assert node.clock.now_s(node.at_s) and node.clock.vouched_s(node.at_s) is None


@pytest.mark.parametrize("leap_s", [50, DAY_S])
def test_many_leaps_do_not_count_as_time_that_was_run(leap_s):
    node = Node((-10, 0))
    for leaps in range(4 * STRETCHES_MAX):
        error_s = leaps * leap_s
        assert node.hear(error_s, error_s, error_s, gateways=[error_s], seconds=12, steady=True) == error_s
    timeline, now_s = node.clock.timeline, node.clock.witnessed_s(node.at_s)
    assert timeline.run_back_s(now_s, node.at_s + 11) is None
    assert timeline.merged(timeline).run_back_s(now_s, node.at_s / 2)


@pytest.mark.parametrize("window_s", [2, 10, 300])
@pytest.mark.parametrize("behind_s", [0, 3.9])
def test_a_restarted_replica_votes_on_the_first_window_that_it_cannot_have_voted_on(window_s, behind_s):
    timing = Timing(window_s, 1)
    for booted_s in (step * window_s / 20 for step in range(20)):
        node = Node()
        node.at_s, node.error_s = booted_s + 4.5, -behind_s
        voting = VotingFloor(
            ReplicaConfig("cell", "a", ("a", "b", "c"), timing, 1), node.clock, booted_s, KeepsAll()
        )
        peer = Heartbeat(node.clock.wall_s(), -1, FOREVER, able=False, busy=False, attending={})
        voting.hear_peer(peer, node.at_s, -1, node.at_s)
        assert EARLY_S < timing.close_s(voting.first) - (TRUE_S + booted_s) <= window_s + MARGIN_S
