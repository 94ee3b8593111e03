from random import Random

import msgspec
import pytest

from vicinal.core.timing import FOREVER, Timing
from vicinal.replication.clock import INSIST_S, AgreedClock
from vicinal.replication.interfaces import ReplicaConfig
from vicinal.replication.messages import Heartbeat
from vicinal.replication.recovery.voting_floor import EARLY_S, MARGIN_S, VotingFloor
from vicinal.replication.timeline import STEP_S, STRETCHES_MAX, Retraction, Stretch, Timeline

TRUE_S = 1_800_000_000.0
HOUR_S, DAY_S = 3600, 86_400


class Node:
    """One node's clock, with what it hears. Errors are in seconds from the true time."""

    def __init__(self, *stretches, made_s=TRUE_S - 100 * DAY_S):
        self.at_s = self.error_s = 0.0
        timeline = Timeline(tuple(Stretch(int(TRUE_S + a), int(TRUE_S + b)) for a, b in stretches))
        self.clock = AgreedClock(lambda: TRUE_S + self.at_s + self.error_s, timeline=timeline, made_s=made_s)
        self.clock.hear_timeline("n0", timeline)

    def hear(self, own, *peers, gateways=(), kept=None, seconds=1):
        """Returns the error of the time that it would publish by, if any."""
        for _ in range(seconds):
            self.at_s, self.error_s = self.at_s + 1, own
            true_s = TRUE_S + self.at_s
            for number, error_s in enumerate(gateways):
                self.clock.hear_gateway(f"g{number}", true_s + error_s, self.at_s)
            for number, error_s in enumerate(peers):
                witnessed_s = None if kept is None or number else true_s + kept
                self.clock.hear_peer(f"n{number}", true_s + error_s, self.at_s, self.at_s, witnessed_s)
        now_s = self.clock.witnessed_s(self.at_s)
        return now_s if now_s is None else round(now_s - true_s, 2)


def running():
    node = Node((-DAY_S, 0))
    assert node.hear(0, 0, 0, gateways=[0.3]) == 0
    return node


@pytest.mark.parametrize("seed", range(50))
def test_one_wrong_clock_of_three_changes_nothing(seed):
    random = Random(seed)
    errors = [0.0, 0.0, random.choice([-1, 1]) * 10 ** random.uniform(0, 9)]
    random.shuffle(errors)
    assert Node().hear(*errors, gateways=[0.3], seconds=2) == 0
    assert Node((-DAY_S, -20)).hear(*errors, seconds=15) == 0
    assert running().hear(*errors, seconds=40) == 0


@pytest.mark.parametrize(
    "errors",
    [
        (600, 600, 0),
        (0, 600, 600),
        pytest.param(
            (600, 600, 600), marks=pytest.mark.xfail(strict=True, reason="it looks like a shutdown")
        ),
    ],
)
def test_nodes_that_start_a_little_ahead_wait_for_a_gateway(errors):
    node = Node((-DAY_S, -5))
    assert node.hear(*errors, seconds=25) is None
    assert node.hear(*errors, gateways=[0.3], seconds=2) == 0


def test_the_wait_for_a_retraction_is_no_shutdown_in_which_the_clocks_may_have_returned():
    made = (Retraction(100, 200, 1000, at_s=1600, step_s=90),)
    assert not Timeline((Stretch(0, 1000), Stretch(1605, 1700)), made).may_have_returned()
    assert Timeline((Stretch(0, 1000), Stretch(1700, 1800)), made).may_have_returned()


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


def test_a_leap_that_the_gateways_share_is_followed_and_so_is_its_correction():
    node = running()
    assert node.hear(HOUR_S, HOUR_S, HOUR_S, gateways=[HOUR_S], seconds=100) == HOUR_S
    assert node.hear(0, 0, 0, gateways=[0], seconds=2) == 0
    assert node.clock.correction == (HOUR_S, True, 0)


@pytest.mark.parametrize("step_s", [-HOUR_S, -200 * DAY_S, -TRUE_S])
def test_a_step_back_into_the_sites_past_is_not_followed_and_retracts_nothing(step_s):
    node = running()
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=300) == 0
    assert not node.clock.correction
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
        since_s = node.clock.timeline.run_back_s(node.clock.witnessed_s(node.at_s), HOUR_S)
        assert since_s <= TRUE_S + node.at_s - HOUR_S + STEP_S


def test_a_timeline_that_missed_a_retraction_does_not_bring_the_future_back():
    ahead = Timeline((Stretch(0, 1000), Stretch(9000, 9100)))
    corrected = ahead.retracting(1100, Retraction(110, 910, ahead.next_serial()))
    assert corrected.merged(ahead) == ahead.merged(corrected) == corrected
    assert corrected.stretches == (Stretch(0, 1000),)
    assert [corrected.void_serials(window) for window in (109, 110, 909, 910)] == [0, 1000, 1000, 0]


@pytest.mark.parametrize(
    "run_s",
    [
        400,
        pytest.param(7 * HOUR_S, marks=pytest.mark.xfail(strict=True, reason="the step may be the mistake")),
    ],
)
def test_a_correction_reaches_back_to_the_start_of_its_leap(run_s):
    timeline = Timeline((Stretch(0, 1000), Stretch(1090, 1090 + run_s, leapt=True)))
    assert timeline.leap_start_s(90, seen=True) == 1090


@pytest.mark.parametrize(("led_s", "from_s"), [(0, 1090), (50, 1040), (600, 1030)])
def test_a_retraction_reaches_back_for_gateways_that_leapt_first_but_not_into_the_sites_past(led_s, from_s):
    timeline = Timeline((Stretch(0, 1000), Stretch(1090, 1500, leapt=True, led_s=led_s)))
    assert timeline.leap_start_s(90, seen=True) == from_s


def test_a_node_inherits_a_leap_and_never_a_future():
    node, at = Node(), int(TRUE_S)
    past = Timeline((Stretch(at - 900, at - 500), Stretch(at - 100, at, leapt=True)))
    node.clock.inherit(past.extended(Stretch(at + 900, at + 950)), at)
    node.clock.inherit(past, at)
    assert node.clock.timeline.undoes_leaps(400, restarted=False) and node.clock.timeline.end_s == at


def test_a_timeline_of_format_1_is_read():
    found = msgspec.msgpack.decode(msgspec.msgpack.encode([[[5, 900]], [[1, 9, 1000]]]), type=Timeline)
    assert found == Timeline((Stretch(5, 900),), (Retraction(1, 9, 1000),))


def test_a_timeline_of_format_2_is_read():
    stored = [[[5, 900, 7, True, 60]], [[1, 9, 1000, 20, 90, True, 0, ["c"]]], 3, 1000]
    stretch, retraction = Stretch(5, 900, 7, True, 60), Retraction(1, 9, 1000, 20, 90, True, 0, ("c",))
    found = msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=Timeline)
    assert found == Timeline((stretch,), (retraction,), 3, 1000)


def test_a_later_term_drops_a_retraction_unless_a_majority_had_it():
    went_on, retracting = Timeline(term=5), Timeline(term=2).retracting(0, Retraction(1, 9, 1000))
    assert went_on.merged(retracting).retractions == retracting.merged(went_on).retractions == ()
    settled = retracting.in_next_term()
    assert went_on.merged(settled).retractions == settled.merged(went_on).retractions == settled.retractions


@pytest.mark.parametrize(("leap_s", "seconds"), [(90, 50), (300, 280), (HOUR_S, 3 * HOUR_S)])
def test_a_leap_is_undone_at_once_however_long_it_lasted(leap_s, seconds):
    node = running()
    assert node.hear(leap_s, leap_s, leap_s, gateways=[leap_s], seconds=seconds) == leap_s
    assert node.hear(0, 0, 0, gateways=[0], seconds=12) == 0
    assert node.clock.correction


@pytest.mark.parametrize("step_s", [-300, -HOUR_S, -3 * HOUR_S])
def test_a_step_back_of_another_length_does_not_undo_a_shutdown(step_s):
    node = Node((-9 * DAY_S, -DAY_S - 2 * HOUR_S), (-DAY_S, 0))
    assert node.hear(0, 0, 0, gateways=[0.3]) == 0
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=100) == 0
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=int(INSIST_S)) == step_s
    assert not node.clock.correction


@pytest.mark.parametrize(("down_s", "step_s"), [(70, -100), (HOUR_S, -HOUR_S), (DAY_S, -HOUR_S)])
def test_a_step_back_over_what_may_have_been_a_shutdown_must_stand_for_ten_minutes(down_s, step_s):
    node = Node((-9 * DAY_S, -down_s))
    assert node.hear(0, 0, 0, gateways=[0.3], seconds=20) == 0
    for _ in range(2):
        assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=int(INSIST_S) // 2 + 10) == 0
        assert node.hear(0, 0, 0, gateways=[0], seconds=40) == 0
        assert not node.clock.correction
        node.clock.timeline = Node(
            (-9 * DAY_S, node.at_s - 20 - down_s), (node.at_s - 20, node.at_s)
        ).clock.timeline
    assert node.hear(step_s, step_s, step_s, gateways=[step_s], seconds=int(INSIST_S) + 2) == step_s
    assert node.clock.correction == (-step_s, False, INSIST_S)


@pytest.mark.parametrize(
    ("before_s", "since_s", "at_once"), [(10, 25, True), (10, 115, False), (900, 600, True)]
)
def test_a_restart_undoes_a_leap_at_once_only_if_the_time_before_it_had_stood_for_longer(
    before_s, since_s, at_once
):
    """Otherwise the leap may have corrected a clock that is slow at every boot."""
    node = running()
    node.hear(0, 0, 0, gateways=[0], seconds=before_s)
    node.hear(130, 130, 130, gateways=[130], seconds=since_s)
    restarted = Node()
    restarted.at_s, restarted.clock.timeline = node.at_s + 20, node.clock.timeline
    assert restarted.hear(0, 0, 0, gateways=[0], seconds=20) == (0 if at_once else None)
    assert (restarted.clock.correction or (0, False))[1] == at_once


def test_nodes_that_restart_out_of_a_short_leap_at_boot_still_retract_it():
    node = Node((-DAY_S, -40), (270, 300))
    assert node.hear(0, 0, 0, gateways=[0], seconds=int(INSIST_S) - 5) is None
    assert node.hear(0, 0, 0, gateways=[0], seconds=10) == 0
    assert node.clock.correction.waited_s >= INSIST_S


def test_a_paused_machine_confirms_nothing_by_what_it_heard_before():
    node = running()
    assert node.clock.confirmed_since(0, node.at_s) is False
    node.hear(0, 0, gateways=[0.3], kept=0)
    assert node.clock.confirmed_since(0, node.at_s)
    paused_s = node.at_s + 0.5
    assert node.hear(0, 100, kept=100, seconds=8) == 0
    assert not node.clock.confirmed_since(paused_s, node.at_s) and not node.clock.correction
    assert node.hear(0, 100, kept=100, gateways=[100.3]) == 100


def test_a_node_that_no_gateway_calls_confirms_the_time_by_those_of_its_peers():
    node = running()
    node.hear(0, 0, kept=0, seconds=40)
    assert not node.clock.confirmed_since(node.at_s, node.at_s)
    now_s = TRUE_S + node.at_s
    node.clock.hear_peer("n0", now_s, node.at_s, node.at_s, now_s, (now_s, 4))
    assert node.clock.confirmed_since(node.at_s, node.at_s)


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
    node.clock.hear_peer(
        "n0", TRUE_S + node.at_s + 40, node.at_s, node.at_s, None, (TRUE_S + node.at_s + 40, 4)
    )
    assert node.clock.witnessed_s(node.at_s) == TRUE_S + node.at_s + 40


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
        assert node.hear(error_s, error_s, error_s, gateways=[error_s], seconds=12) == error_s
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
        voting = VotingFloor(ReplicaConfig("cell", "a", ("a", "b", "c"), timing, 1), node.clock, booted_s)
        peer = Heartbeat(node.clock.wall_s(), -1, FOREVER, able=False, busy=False, attending={})
        voting.hear_peer(peer, node.at_s, -1, node.at_s)
        assert EARLY_S < timing.close_s(voting.first) - (TRUE_S + booted_s) <= window_s + MARGIN_S
