"""No clock makes a gateway drop a reading, and a proof lasts only while the clock is right."""

import pytest

from tests.gateway.pole import START, Pole
from tests.gateway.proving import DAY_S, drift_offline, errors_s, exchange, live, settle
from vicinal.core.timing import Timing


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    return pole


@pytest.mark.parametrize("error_s", [-120, -30 * DAY_S, 100 * DAY_S, -START + 100])
@pytest.mark.parametrize("node_first", [True, False])
def test_a_wrong_boot_clock_drops_nothing_of_the_brokers_queue(pole, error_s, node_first):
    pole.cut_power(120, error_s)
    if node_first:
        exchange(pole)
    pole.post([("s001", START + second + 0.3, second) for second in range(20, 120)])
    pole.run(12, online=False)
    pole.error_s = 0
    settle(pole)
    assert errors_s(pole, 20, 120) == dict.fromkeys(range(20, 120, 10), 0)


def test_a_right_clock_drops_after_its_proof_what_it_could_not_rule_out_before(pole):
    pole.cut_power()
    pole.post([("s001", START + DAY_S, 1), ("s004", START - 99 * DAY_S, 1)])
    settle(pole)
    assert (pole.core.counters["too_early"], pole.core.counters["too_old"], pole.core.withheld()) == (1, 1, 0)


@pytest.mark.parametrize("error_s", [-80, -130])
def test_a_boot_with_an_earlier_time_takes_no_reading_for_a_repeat(pole, error_s):
    """With the second error it has the very origin of the proved boot before it."""
    pole.declare("gateway")
    live(pole, 80, 0)
    pole.cut_power(3, error_s)
    assert not pole.core.clock_check.verified
    live(pole, 47)
    pole.error_s = 0
    settle(pole)
    assert errors_s(pole, 90, 140) == dict.fromkeys(range(90, 140, 10), 0)


@pytest.mark.parametrize("uptime_s", [3, 9 * DAY_S])
@pytest.mark.parametrize("offline_s", [1, 30])
def test_a_window_that_two_boots_share_is_whole_once_both_are_proved(pole, uptime_s, offline_s):
    live(pole, 14, 0)
    pole.stop()
    pole._booted_s, pole._boots = pole.true_s - uptime_s, 1
    pole.start()
    live(pole, offline_s)
    settle(pole)
    assert errors_s(pole, 0, 30) == {0: 0, 10: 0, 20: 0}


@pytest.mark.parametrize("step_s", [1.6, -1.6, 1.9])
@pytest.mark.parametrize("fraction_s", [0.0, 0.3, 0.6])
def test_late_readings_count_after_a_small_step(pole, step_s, fraction_s):
    pole.cut_power(100, fraction_s - step_s / 2)
    exchange(pole)
    pole.error_s += step_s
    pole.run(3)
    exchange(pole)
    pole.post([("s001", START + second + 0.3, second) for second in range(10)])
    pole.run(5)
    assert errors_s(pole, 0, 10) == {0: 0}


@pytest.mark.parametrize("drift", [0.05, -0.05, 0.4, -0.4])
@pytest.mark.parametrize("ends", ["never", "with a step", "with a slew"])
def test_a_drifting_clock_loses_its_proof(pole, drift, ends):
    seconds = round(20 / abs(drift))
    pole.declare("gateway")
    live(pole, 20, 0)
    live(pole, seconds, 0, drift)
    live(pole, 60, 0)
    assert not pole.core.clock_check.verified and pole.core.withheld()
    if ends == "with a slew":
        live(pole, seconds, 0, -drift)
    if ends != "never":
        pole.error_s = 0 if ends == "with a step" else pole.error_s
        settle(pole)
    found = errors_s(pole, 0, 3 * seconds + 200)
    assert found[0] == found[10] == 0 and max(map(abs, found.values())) <= 4
    assert (20 + seconds + 30 in found) == (ends != "never")


@pytest.mark.parametrize("by_s", [7, 20, -20])
def test_a_drift_of_the_nodes_moves_and_strands_no_reading_once_they_are_set(pole, by_s):
    live(pole, 20, 0)
    for step in range(40):
        live(pole, 2, by_s * step / 40)
    settle(pole)
    assert errors_s(pole, 0, 110) == dict.fromkeys(range(0, 110, 10), 0) and not pole.core.withheld()


def test_a_clock_that_keeps_time_with_the_other_gateways_keeps_or_regains_its_proof(pole):
    live(pole, 14, 0)
    live(pole, 3, 3)
    live(pole, 3, 5)
    assert not pole.core.clock_check.verified
    for _ in range(2):
        pole.core.clock_check.judge(pole.core.clock.origin, -5, with_others=True)
        assert pole.core.clock_check.verified and "the nodes' clocks" in pole.core.notices.current()["clock"]
    pole.place_withheld()
    pole.run(3)
    assert errors_s(pole, 0, 20) == {0: 0, 10: 0}
    pole.cut_power(error_s=-100)
    pole.core.clock_check.judge(pole.core.clock.origin, -100, with_others=True)
    assert not pole.core.clock_check.verified


def test_two_small_steps_that_nearly_cancel_are_no_leap(pole):
    pole.error_s, pole._booted_s = -6, pole._booted_s + 6
    pole.run(1, online=False)
    pole.error_s = 0
    live(pole, 9, 0)
    live(pole, 40)
    pole.error_s = -1.7
    pole.run(5, online=False)
    settle(pole)
    assert errors_s(pole, 10, 40) == {10: 0, 20: 0, 30: 0}


def test_a_boot_that_reached_no_node_hides_no_backlog_of_its_time(pole):
    pole.declare("sensor")
    pole.cut_power()
    pole.run(100, online=False)
    pole.cut_power()
    exchange(pole)
    pole.post([("s001", START + second + 0.3, second) for second in range(50, 60)])
    pole.run(5)
    assert errors_s(pole, 50, 60) == {50: 0}


@pytest.mark.parametrize("reboots", [False, True])
def test_a_clock_that_ran_ahead_yesterday_hides_no_reading_that_is_a_little_late_today(pole, reboots):
    pole.cut_power(error_s=DAY_S)
    exchange(pole)
    pole.run(600, online=False)
    pole.error_s = 0
    if reboots:
        pole.cut_power()
    pole.run(5)
    exchange(pole)
    pole.true_s = START + DAY_S + 103.3
    for second in range(100, 110):
        pole.send("s001", START + DAY_S + second + 0.3, [20])
        pole.run(1)
    pole.run(15)
    assert pole.result("s001", START + DAY_S + 100) == (10, 20)


def spoil_each_way(pole, name):
    """Yields with a digit changed in one of the files of this name, and then with that file emptied."""
    sound = {path: path.read_bytes() for path in pole.folder.glob(f"{name}*")}
    for path, data in sound.items():
        for spoiled in (data.replace(b"18", b"19").replace(b"17", b"16"), b""):
            for each in sound:
                each.write_bytes(spoiled if each == path else sound[each])
            yield


def test_no_damage_to_a_file_of_wrong_clocks_lets_their_stamps_pass(pole):
    pole.cut_power(error_s=-3600)
    live(pole, 40, 0)
    pole.error_s = 0
    settle(pole)
    for _ in spoil_each_way(pole, "clocks"):
        pole.start()
        pole.post([("s004", START - 3570 + second + 0.3, 20) for second in range(10)])
        live(pole, 12, 0)
        assert not pole.result("s004", START - 3570) and "damage" in str(pole.core.notices.current())


def test_one_wrong_node_ends_no_proof_but_two_do(pole):
    for _ in range(5):
        exchange(pole, 100, node=0, nodes=3)
        exchange(pole, 0, node=1, nodes=3)
        pole.run(10)
    assert pole.core.clock_check.verified
    exchange(pole, 100, node=0, nodes=3)
    exchange(pole, 100, node=2, nodes=3)
    assert not pole.core.clock_check.verified


@pytest.mark.parametrize("error_s", [3, 3600, -DAY_S])
def test_nothing_is_lost_or_moved_when_only_the_nodes_were_wrong(pole, error_s):
    live(pole, 14, 0)
    live(pole, 30, error_s)
    settle(pole)
    assert errors_s(pole, 0, 60) == dict.fromkeys(range(0, 60, 10), 0) and not pole.core.withheld()


def test_a_verdict_that_finds_the_clock_set_makes_the_next_one_count(pole):
    pole.cut_power(error_s=3600)
    pole.error_s = 0
    exchange(pole)
    exchange(pole)
    assert pole.core.clock_check.verified


@pytest.mark.parametrize("drift", [0.05, -0.05])
def test_a_drift_offline_withholds_nothing_that_sensors_stamped_by_their_own_clocks(pole, drift):
    pole.declare("sensor")
    drift_offline(pole, drift, shared=False)
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    assert errors_s(pole, 0, 420) == dict.fromkeys(range(0, 420, 10), 0) and not pole.core.withheld()


@pytest.mark.parametrize("error_s", [20, 3600])
def test_a_backlog_is_sent_once_the_nodes_that_it_came_back_to_are_set_right(pole, error_s):
    drift_offline(pole, 0.0)
    exchange(pole, error_s)
    exchange(pole, error_s)
    settle(pole)
    assert errors_s(pole, 0, 420) == dict.fromkeys(range(0, 420, 10), 0)


@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_a_drift_offline_that_ends_in_a_reboot_misdates_nothing(pole, stamped_by):
    pole.declare(stamped_by)
    drift_offline(pole, 0.05)
    pole.cut_power()
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3


@pytest.mark.parametrize(("verdicts", "sent"), [([None], True), ([], False), ([40.0, None], False)])
def test_the_operator_can_vouch_for_a_clock_that_the_nodes_answer_too_slowly_to_judge(pole, verdicts, sent):
    pole.cut_power()
    live(pole, 20)
    for ahead_s in verdicts:
        pole.core.clock_check.judge(pole.core.clock.origin, ahead_s)
    pole.core.clock_check.release()
    pole.run(5)
    assert pole.core.clock_check.verified == bool(pole.published) == sent


@pytest.mark.parametrize("error_s", [0, -150, 3600])
def test_the_reports_of_a_boot_that_reached_no_node_are_sent_without_the_operator(pole, error_s):
    pole.declare("sensor")
    pole.cut_power(error_s=error_s)
    live(pole, 40, shared=False)
    pole.cut_power()
    settle(pole)
    assert errors_s(pole, 30, 50) == {30: 0, 40: 0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with under three gateways, either may drift")
def test_a_right_clock_keeps_sending_while_the_nodes_drift(pole):
    live(pole, 20, 0)
    for step in range(40):
        live(pole, 2, 7 * step / 40)
    assert not pole.core.withheld()


@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_a_backlog_that_an_earlier_boots_wrong_clock_stamped_is_not_misdated(pole, stamped_by):
    pole.declare(stamped_by)
    pole.true_s += 200
    pole.cut_power(0, -150)
    pole.run(100, online=False)
    pole.cut_power()
    exchange(pole)
    pole.post([("s001", START + second - 150 + 0.3, second) for second in range(250, 260)])
    pole.run(5)
    pole.place_withheld()
    pole.run(5)
    assert set(errors_s(pole, 0, 300).values()) <= {0} and pole.core.withheld()


@pytest.mark.parametrize("stamped_by", [None, "sensor"])
def test_a_backlog_that_is_late_by_just_the_clocks_error_is_not_misdated(pole, stamped_by):
    pole.declare(stamped_by)
    pole.true_s += 200
    pole.cut_power(0, -150)
    for second in range(50, 110):
        pole.true_s = START + 150 + second + 0.3
        pole.send("s001", START + second + 0.3, [second])
        pole.run(0.7, online=False)
    pole.error_s = 0
    settle(pole)
    assert set(errors_s(pole, 0, 260).values()) <= {0}
    assert len(errors_s(pole, 50, 110)) == (6 if stamped_by else 0) == 6 - min(pole.core.withheld(), 6)


@pytest.mark.parametrize("drift", [0.05, -0.05])
@pytest.mark.parametrize("found_by", ["a node", "a step", "a step after a restart", "a restart after a step"])
@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_what_a_clock_stamped_after_it_had_drifted_offline_is_withheld(pole, drift, found_by, stamped_by):
    """Or else moved, if the stamps are known to be its own."""
    pole.declare(stamped_by)
    drift_offline(pole, drift)
    if found_by == "a step after a restart":
        pole.stop()
        pole.start()
        live(pole, 2)
    if found_by == "a node":
        live(pole, 10, 0)
    pole.error_s = 0
    if found_by == "a restart after a step":
        live(pole, 2)
        pole.start()
    exchange(pole)
    settle(pole)
    assert all(pole.result("s001", START + at_s) for at_s in range(0, 50, 10))
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3
    if stamped_by:  # But for live stamps that the fast clock had shown too, if a restart came between.
        assert pole.core.withheld() <= 6 * (found_by == "a restart after a step")
    else:
        assert drift > 0 or pole.core.withheld() > 30
    pole.start()
    pole.core.clock_check.release()
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3
    pole.core.clock_check.release(
        {each.name: -(each.ahead_s or 0) for each in pole.core.clock_check.periods().values()}
    )
    settle(pole)
    assert all(pole.result("s001", START + at_s) for at_s in range(0, 400, 10))
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3 and not pole.core.withheld()


def test_no_damage_to_the_files_of_clocks_hides_a_drift(pole):
    drift_offline(pole, 0.05)
    pole.error_s = 0
    live(pole, 2)
    for path in pole.folder.glob("clocks*"):
        path.write_bytes(b"")
    pole.start()
    exchange(pole)
    pole.post([("s004", START + 300.5 + second, 20) for second in range(10)])
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3 and not pole.result("s004", START + 300)


def pass_unseen(pole, seconds):
    """All three clocks fall behind by so much, as in a paused machine or with a slow crystal."""
    pole.error_s -= seconds
    pole.raw_error_s -= seconds
    pole._booted_s += seconds


def hours_offline(pole, hours, crystal=0.0):
    """One window's readings in each half hour."""
    for _ in range(2 * hours):
        live(pole, 10)
        pole.run(5, online=False)
        pole.true_s += 1785
        pass_unseen(pole, -1800 * crystal)
        pole.run(0.01, online=False)


@pytest.mark.parametrize("crystal", [0.0, 199e-6, -199e-6])
@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_a_proof_lasts_only_while_the_crystal_cannot_have_passed_the_tolerance(pole, crystal, stamped_by):
    pole.declare(stamped_by)
    live(pole, 10, 0)
    hours_offline(pole, 8, crystal)
    pole.cut_power(60)
    settle(pole)
    sent_s = {(window * 10 - START) // 1800 * 1800 for _, window in pole.published}
    assert sent_s - {8 * 3600} == set(range(0, 12_000, 1800)) and pole.core.withheld() >= 9
    [period] = pole.core.clock_check.periods().values()
    assert (period.ahead_s, period.needs_shift) == (None, False)
    pole.core.clock_check.release()
    settle(pole)
    assert pole.result("s001", START + 7 * 3600 + 12) and not pole.core.withheld()


@pytest.mark.parametrize("stamped_by", [None, "gateway", "sensor"])
def test_a_right_clock_needs_no_operator_after_an_outage_of_days(pole, stamped_by):
    pole.declare(stamped_by)
    live(pole, 10, 0)
    hours_offline(pole, 50)
    pole.stop()
    pole.start()
    settle(pole)
    errors = errors_s(pole, 0, 50 * 3600)
    assert len(errors) >= 101 and set(errors.values()) == {0} and not pole.core.withheld()


def test_a_crystals_drift_over_days_is_mended_only_where_it_is_known(pole):
    """The error at the end says what it was in the last 3.5 hours. Before that, the rate may have varied."""
    pole.declare("gateway")
    live(pole, 10, 0)
    hours_offline(pole, 20, 150e-6)
    pole.error_s = 0
    exchange(pole)  # The first notices the jump.
    exchange(pole)
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 20 * 3600).values())) <= 2.5
    assert pole.result("s001", START + 18 * 3600 + 14) and not pole.result("s001", START + 10 * 3600 + 14)
    assert [round(each.ahead_s) for each in pole.core.clock_check.periods().values() if each.ahead_s] == [11]


@pytest.mark.parametrize("found_by", ["a node", "a step"])
def test_what_followed_the_last_agreement_is_withheld_if_a_pause_hid_from_every_clock(pole, found_by):
    live(pole, 20, 0)
    live(pole, 100)
    pole.true_s += 600
    pass_unseen(pole, 600)
    live(pole, 50)
    if found_by == "a node":
        exchange(pole)
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    assert set(errors_s(pole, 0, 900).values()) == {0} and pole.core.withheld() >= 14
    assert all(each.needs_shift for each in pole.core.clock_check.periods().values())


def test_the_note_of_a_clock_outlasts_a_power_cut_that_empties_the_unsynced_files(pole):
    pole.cut_power(300, -150)
    pole.core.clock_check.sync_clocks()  # The service does this before it opens its inputs.
    pole.run(10, online=False)
    for name in ("clocks", "clocks.copy"):
        (pole.folder / name).write_bytes(b"")
    pole.cut_power()
    exchange(pole)
    pole.post([("s001", START + 150.3 + second, 300 + second) for second in range(10)])
    settle(pole)
    assert not pole.result("s001", START + 150) and pole.core.withheld()


def test_a_long_slew_is_remembered_in_a_bounded_file(pole):
    live(pole, 20, 0)
    live(pole, 400, None, -0.5)
    pole.cut_power(300)
    exchange(pole)
    pole.post([("s004", START + 30.5 + second, 20) for second in range(180)])
    settle(pole)
    assert not any(sensor == "s004" for sensor, _ in pole.published)
    assert (pole.folder / "clocks").stat().st_size < 20_000


def test_a_clock_is_steady_until_it_is_set_or_slewed_whatever_the_nodes_say(pole):
    live(pole, 20, 3600)
    pole.start()
    assert pole.core.clock_check.steady and not pole.core.clock_check.verified
    for change in ({"error_s": 3}, {"raw_error_s": 3}):
        pole.error_s = 0
        exchange(pole)
        exchange(pole)
        assert pole.core.clock_check.steady
        vars(pole).update(change)
        pole.run(1, online=False)
        assert not pole.core.clock_check.steady
    pole.cut_power()
    assert not pole.core.clock_check.steady


@pytest.mark.parametrize("stamped_by", [None, "gateway"])
def test_live_readings_are_kept_apart_from_those_that_an_earlier_boot_gave_the_same_stamps(pole, stamped_by):
    pole.declare(stamped_by)
    pole.cut_power(20, 60)
    live(pole, 40)
    pole.stop()
    pole.cut_power(20)
    live(pole, 60, 0)
    settle(pole)
    assert not pole.core.counters["conflicts"]
    periods = pole.core.clock_check.periods().values()
    pole.core.clock_check.release({each.name: 0.0 if "either" in each.cause else -60.0 for each in periods})
    settle(pole)
    assert errors_s(pole, 20, 140) == dict.fromkeys([*range(20, 60, 10), *range(80, 140, 10)], 0)


def test_it_tells_of_a_jump_from_a_proved_clock_until_a_reboot(pole):
    settle(pole)
    pole.error_s = 3600
    live(pole, 5)
    assert pole.core.clock_check.jumped_s() == 3600
    pole.cut_power(error_s=3600)
    assert pole.core.clock_check.jumped_s() == 0
