"""No clock makes a gateway drop a reading, and a proof lasts only while the clock is right."""

import itertools
import time

import pytest

from tests.gateway.pole import KINDS, START, Pole
from vicinal.core.report import Receipt
from vicinal.core.timing import Timing
from vicinal.gateway.spool.spool import read_spool

DAY_S = 86_400


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    return pole


def exchange(pole, nodes_error_s=0.0, node=0, nodes=1):
    clock = pole.core.clock
    pole.core.judge_clock(
        clock.origin, clock.judge(time.time(), 0.01, pole.true_s + nodes_error_s), node, nodes
    )


def live(pole, seconds, nodes_error_s=None, drift=0.0, shared=True):
    """One sensor sends each second's true time. The gateway is offline unless the nodes' error is given."""
    for _ in range(seconds):
        pole.true_s = round(pole.true_s) + 0.3
        pole.send("s001", time.time() if shared else pole.true_s, [round(pole.true_s) - START])
        if nodes_error_s is not None:
            exchange(pole, nodes_error_s)
        pole.run(0.7, online=nodes_error_s is not None and abs(pole.error_s - nodes_error_s) < 30)
        pole.error_s += drift
        pole._booted_s -= drift


def errors_s(pole, first, end):
    """By how much the readings of each complete window are misdated."""
    results = {at_s: pole.result("s001", START + at_s) for at_s in range(first, end, 10)}
    return {at_s: round(each[1] - at_s - 4.5, 2) for at_s, each in results.items() if each and each[0] == 10}


def settle(pole):
    live(pole, 10, 0)
    pole.place_withheld()
    live(pole, 10, 0)


@pytest.mark.parametrize("shared", [True, False])
@pytest.mark.parametrize("online", [True, False])
@pytest.mark.parametrize("leap_s", [3600, 3605, DAY_S, -3600])
def test_the_readings_of_a_leap_that_the_nodes_shared_get_their_true_time(pole, leap_s, online, shared):
    """The windows that a leap back falls in are exact already, so the nodes take nothing of it for them."""
    pole.post([("s001", START - 3600 + second + 0.3, 0) for second in range(70)])
    live(pole, 20, 0, shared=shared)
    pole.error_s = leap_s
    live(pole, 3, leap_s, shared=shared)
    live(pole, 37, leap_s if online else None, shared=shared)
    pole.error_s, sent, first = 0, set(pole.published), int(pole.true_s) // 10
    exchange(pole)  # The first notices the jump.
    exchange(pole)
    pole.core.settle([], Receipt(time.time(), [], retracted=(first, first + 9 + max(leap_s, 0) // 10)))
    settle(pole)
    if shared or leap_s > 0:
        assert errors_s(pole, 0, 70) == dict.fromkeys(range(0, 70, 10), 0)
    pole.true_s += max(leap_s, 0) + 100
    pole.run(1)
    assert all(START // 10 <= window < START // 10 + 9 for _, window in pole.published.keys() - sent)


@pytest.mark.parametrize("retracted", [True, False])
def test_reports_that_seem_to_be_of_the_future_are_kept_and_sent_unless_the_nodes_retracted_them(
    pole, retracted
):
    live(pole, 31)
    pole.cut_power(error_s=-1800)
    exchange(pole, -1800)
    windows = START // 10 - 170, START // 10 + 9
    pole.core.settle([], Receipt(time.time(), [], retracted=windows if retracted else None, release=True))
    pole.core.release()
    pole.error_s = 0
    settle(pole)
    assert len(errors_s(pole, 0, 30)) == (0 if retracted else 3)
    assert sum(0 <= entry.window - START // 10 < 3 for entry in read_spool(pole.folder)) == 3
    pole.start()
    pole.core.settle([], Receipt(time.time(), [], restored=windows))
    pole.run(1)
    assert errors_s(pole, 0, 30) == {0: 0, 10: 0, 20: 0}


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
    live(pole, 80, 0)
    pole.cut_power(3, error_s)
    assert not pole.core.clock_verified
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
    live(pole, 20, 0)
    live(pole, seconds, 0, drift)
    live(pole, 60, 0)
    assert not pole.core.clock_verified and pole.core.withheld()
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
    assert not pole.core.clock_verified
    for _ in range(2):
        pole.core.judge_clock(pole.core.clock.origin, -5, with_others=True)
        assert pole.core.clock_verified and "the nodes' clocks" in pole.core.notices.current()["clock"]
    pole.place_withheld()
    pole.run(3)
    assert errors_s(pole, 0, 20) == {0: 0, 10: 0}
    pole.cut_power(error_s=-100)
    pole.core.judge_clock(pole.core.clock.origin, -100, with_others=True)
    assert not pole.core.clock_verified


@pytest.mark.parametrize(("leap_s", "retracts"), [(20, False), (-20, False), (90, True)])
def test_a_reading_that_the_nodes_still_publish_under_a_leaps_date_is_not_sent_again(pole, leap_s, retracts):
    live(pole, 20, 0)
    pole.error_s = leap_s
    live(pole, 150, leap_s)
    pole.error_s, first = 0, int(pole.true_s) // 10
    exchange(pole)  # The first notices the jump.
    exchange(pole)
    if retracts:
        pole.core.settle([], Receipt(time.time(), [], retracted=(first, first + 20)))
        pole.published = {key: each for key, each in pole.published.items() if key[1] < first}
    settle(pole)
    means = [mean for (_, window), (count, mean) in pole.published.items() if count == 10]
    assert len(means) == len(set(means)) >= 12


@pytest.mark.parametrize("doubt", ["no receipt", "and a crash", "and a full disk", "an order to resend"])
@pytest.mark.parametrize(("leap_s", "retracts"), [(50, False), (-20, False), (3600, True)])
def test_a_leaps_report_that_the_nodes_may_have_stored_counts_once(pole, leap_s, retracts, doubt):
    live(pole, 20, 0)
    pole.error_s = leap_s
    for second in range(100):
        pole.receipts_lost = second > 20 and doubt != "an order to resend"
        pole.disk_full = second > 20 and doubt == "and a full disk"
        live(pole, 1, leap_s)
        pole.run(0.01)
    if doubt == "an order to resend":
        pole.core.settle([], Receipt(time.time(), [], resend=(0, 2 * START)))
    elif doubt == "and a crash":
        pole.start()
    pole.error_s, pole.receipts_lost, pole.disk_full = 0, False, False
    if retracts:
        retract(pole, leap_s)
        settle(pole)  # Reports that were in memory are placed once they have been saved.
        assert errors_s(pole, 40, 110) == dict.fromkeys(range(40, 110, 10), 0)
    else:
        exchange(pole)  # The first notices the jump.
        settle(pole)
    means = [mean for count, mean in pole.published.values() if count == 10]
    assert len(means) == len(set(means)) >= 8


@pytest.mark.parametrize("hedged", [False, True])
def test_a_leaps_report_that_every_node_turned_away_gets_its_true_time(pole, hedged):
    """If it was `hedged`, one more request got no answer."""
    live(pole, 20, 0)
    pole.error_s = 50
    live(pole, 3, 50)
    live(pole, 40)
    entries = pole.core.due(64, time.time(), set())
    for turned_away in (True, not hedged, True):
        pole.core.note_sending(entries, time.time())
        if turned_away:
            pole.core.spool.note_turned_away(entries)
    pole.error_s = 0
    exchange(pole)  # The first notices the jump.
    settle(pole)
    assert errors_s(pole, 30, 60) == ({} if hedged else {30: 0, 40: 0, 50: 0})


@pytest.mark.parametrize("leap_s", [120, 3600])
@pytest.mark.parametrize(("leaps_late_s", "returns_late_s"), [(0, 25), (25, 0), (25, 25), (150, 0), (0, 150)])
@pytest.mark.parametrize("shared", [True, False])
def test_a_gateway_that_leaps_or_returns_after_the_nodes_loses_nothing(
    pole, leap_s, leaps_late_s, returns_late_s, shared
):
    def go_on(seconds, error_s, nodes_error_s):
        pole.error_s = error_s
        for _ in range(seconds // 5):
            live(pole, 5, nodes_error_s, shared=shared)
            if pole.core.clock_verified:
                pole.place_withheld()

    go_on(20, 0, 0)
    go_on(leaps_late_s, 0, leap_s)
    go_on(40, leap_s, leap_s)
    first, end = (START + 20 + leap_s - 30) // 10, int(time.time() + 30) // 10
    go_on(returns_late_s, leap_s, 0)
    go_on(5, 0, 0)
    pole.published = {key: each for key, each in pole.published.items() if key[1] < first}
    pole.core.settle([], Receipt(time.time(), [], retracted=(first, end)))
    go_on(20, 0, 0)
    until_s = round(pole.true_s) - START - 15
    errors = errors_s(pole, 0, until_s)
    assert set(errors.values()) == {0}
    if max(leaps_late_s, returns_late_s) > leap_s or (leaps_late_s and returns_late_s and not shared):
        # Two clocks may have made some stamps, and those wait for the operator.
        assert len(errors) >= len(range(0, until_s, 10)) - min(pole.core.withheld(), 5)
    else:
        assert len(errors) == len(range(0, until_s, 10))


@pytest.mark.parametrize("late_s", [0, 30, 60])
def test_the_window_of_the_return_takes_up_no_reading_that_was_moved_into_the_leap(pole, late_s):
    def go_on(seconds, error_s, nodes_error_s):
        pole.error_s = error_s
        for _ in range(seconds):
            pole.send("s004", round(pole.true_s), [20])
            live(pole, 1, nodes_error_s)
            if pole.core.clock_verified and round(pole.true_s) % 5 == 0:
                pole.place_withheld()

    go_on(20, 0, 0)
    go_on(late_s, 0, 65)
    go_on(86 - late_s, 65, 65)
    go_on(6, 0, 0)
    first = (START + 55) // 10
    pole.published = {key: each for key, each in pole.published.items() if key[1] < first}
    pole.core.settle([], Receipt(time.time(), [], retracted=(first, first + 15)))
    go_on(30, 0, 0)
    assert errors_s(pole, 0, 130) == dict.fromkeys(range(0, 130, 10), 0)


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
    assert pole.core.clock_verified
    exchange(pole, 100, node=0, nodes=3)
    exchange(pole, 100, node=2, nodes=3)
    assert not pole.core.clock_verified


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
    assert pole.core.clock_verified


def booted_yesterday(pole):
    pole._booted_s, pole._boots = pole.true_s - DAY_S, pole._boots + 1
    pole.start()
    exchange(pole, pole.error_s)


def retract(pole, leap_s):
    """The clocks are right again, and the nodes take back what is still to come."""
    exchange(pole)  # The first notices a jump.
    exchange(pole)
    first = int(pole.true_s) // 10
    pole.core.settle([], Receipt(time.time(), [], retracted=(first, first + 9 + leap_s // 10)))
    pole.published = {key: each for key, each in pole.published.items() if key[1] < first}
    settle(pole)


@pytest.mark.parametrize("shared", [True, False])
@pytest.mark.parametrize("leap_s", [3605, DAY_S])
@pytest.mark.parametrize("reboots", ["into it", "within it", "out of it"])
def test_the_readings_of_a_shared_leap_get_their_true_time_across_a_reboot(pole, reboots, leap_s, shared):
    def live_until(second, error_s):
        exchange(pole, error_s)
        exchange(pole, error_s)
        live(pole, round(START + second - pole.true_s), error_s, shared=shared)

    booted_yesterday(pole)
    live_until(20, 0)
    if reboots == "into it":
        pole.cut_power(10, leap_s)
    pole.error_s = leap_s
    live_until(70, leap_s)
    pole.start()
    if reboots != "into it":
        pole.cut_power(10, leap_s if reboots == "within it" else 0)
    live_until(110, pole.error_s)
    pole.error_s = 0
    retract(pole, leap_s)
    errors = errors_s(pole, 0, 200)
    assert set(errors.values()) == {0} and errors.keys() >= {30, 40, 50, 90, 100}


@pytest.mark.parametrize("leaps", [False, True])
def test_rightly_dated_reports_are_sent_again_if_their_windows_are_retracted(pole, leaps):
    """The gateway takes the leap later than the nodes, or never."""
    live(pole, 60, 0)
    if leaps:
        pole.error_s = 3600
        live(pole, 20, 3600)
        pole.error_s = 0
    live(pole, 2, 0)
    pole.published = {key: each for key, each in pole.published.items() if key[1] < START // 10 + 3}
    pole.core.settle([], Receipt(time.time(), [], retracted=(START // 10 + 3, START // 10 + 400)))
    settle(pole)
    assert errors_s(pole, 0, 80) == dict.fromkeys(range(0, 80, 10), 0)


def test_after_two_leaps_and_a_reboot_no_reading_is_moved_by_the_wrong_one(pole):
    """The first was the correction of clocks that had all been behind."""
    pole.cut_power(10, -500)
    booted_yesterday(pole)
    live(pole, 20, -500)
    pole.published.clear()
    for error_s in (0, 3600):
        pole.error_s = error_s
        live(pole, 40, error_s)
    pole.cut_power(10)
    retract(pole, 3600)
    assert set(errors_s(pole, -450, 200).values()) == {0}


def receipt_from(pole, machine, **orders):
    exchange(pole, pole.error_s)
    pole.core.settle([], Receipt(time.time(), [], uptime=(machine, pole.true_s - START + 500), **orders))


NO_WITNESS = pytest.mark.xfail(strict=True, reason="no clock anywhere ran through the leap and its end")


@pytest.mark.parametrize("machine", ["stays on", pytest.param("reboots too", marks=NO_WITNESS)])
@pytest.mark.parametrize("leaps_s", [[3600], [95], [3600, DAY_S], [DAY_S, 3600]])
def test_the_readings_of_a_boot_that_lay_wholly_within_a_shared_leap_get_their_true_time(
    pole, leaps_s, machine
):
    receipt_from(pole, "stays on")
    for leap_s in leaps_s:
        pole.cut_power(10, leap_s)
        receipt_from(pole, "stays on")
        live(pole, 140, leap_s)
    pole.cut_power(10)
    first = (START + min(leaps_s) - 30) // 10
    pole.published = {key: each for key, each in pole.published.items() if key[1] < first}
    for _ in range(2):
        receipt_from(pole, machine, retracted=(first, int(pole.true_s + max(leaps_s)) // 10 + 4))
        settle(pole)
    errors = errors_s(pole, 0, 150 * len(leaps_s) - 10)
    assert set(errors.values()) == {0} and len(errors) >= 12 * len(leaps_s)


def test_a_step_back_to_a_time_that_the_nodes_never_kept_moves_no_earlier_boots_reading(pole):
    pole.cut_power()
    receipt_from(pole, "stays on")
    live(pole, 50, 0)
    pole.cut_power(10, -3600)
    receipt_from(pole, "stays on", retracted=(START // 10 - 350, START // 10 + 10))
    pole.place_withheld()
    pole.run(5)
    assert not errors_s(pole, -3600, -3500)


def test_only_the_first_hours_after_a_reboot_spool_the_readings_of_complete_windows_with_their_reports(pole):
    def spooled_readings():
        start_s = time.time() // 10 * 10 - 10
        for sensor in KINDS:
            pole.send(sensor, start_s + 0.5, [20.0] * 10)
        pole.run(10)
        return pole.core.spool.newest(int(start_s // 10), pole.core.clock.origin).sheet

    assert not spooled_readings()
    pole.cut_power()
    pole.prove()
    assert spooled_readings()
    pole.true_s += 6 * 3600
    assert not spooled_readings()


def test_a_clock_that_is_slow_at_every_boot_does_not_move_what_it_filed_once_it_was_set(pole):
    pole.cut_power(10, -3600)
    live(pole, 10, -3600)
    pole.error_s = 0
    live(pole, 50, 0)
    pole.cut_power(10, -3600)
    exchange(pole, -3600)
    pole.core.settle([], Receipt(time.time(), [], retracted=(START // 10 - 350, START // 10 + 10)))
    pole.place_withheld()
    pole.run(5)
    assert not errors_s(pole, -3570, -3540)


def drift_offline(pole, drift, shared=True):
    live(pole, 20, 0, shared=shared)
    live(pole, 400, None, drift, shared)


@pytest.mark.parametrize("drift", [0.05, -0.05])
@pytest.mark.parametrize("found_by", ["a node", "a step", "a step after a restart", "a restart after a step"])
def test_what_a_clock_stamped_after_it_had_drifted_offline_is_withheld(pole, drift, found_by):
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
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3 and pole.core.withheld() > 30
    pole.start()
    pole.core.release()
    settle(pole)
    assert all(pole.result("s001", START + at_s) for at_s in range(0, 390, 10))


@pytest.mark.parametrize("way", range(2))
def test_no_damage_to_a_file_of_the_stamping_clock_hides_its_drift(pole, way):
    drift_offline(pole, 0.05)
    pole.error_s = 0
    live(pole, 2)
    next(itertools.islice(spoil_each_way(pole, "stamper"), way, None))
    pole.start()
    exchange(pole)
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3


@pytest.mark.parametrize("drift", [0.05, -0.05])
def test_a_drift_offline_withholds_nothing_that_sensors_stamped_by_their_own_clocks(pole, drift):
    drift_offline(pole, drift, shared=False)
    pole.error_s = 0
    exchange(pole)
    settle(pole)
    assert errors_s(pole, 0, 150) == dict.fromkeys(range(0, 150, 10), 0)


@pytest.mark.parametrize("error_s", [20, 3600])
def test_a_backlog_is_sent_once_the_nodes_that_it_came_back_to_are_set_right(pole, error_s):
    drift_offline(pole, 0.0)
    exchange(pole, error_s)
    exchange(pole, error_s)
    settle(pole)
    assert errors_s(pole, 0, 420) == dict.fromkeys(range(0, 420, 10), 0)


@pytest.mark.xfail(strict=True, reason="a reboot leaves no trace of the error that the clock had come to")
def test_a_drift_offline_that_ends_in_a_reboot_misdates_nothing(pole):
    drift_offline(pole, 0.05)
    pole.cut_power()
    settle(pole)
    assert max(map(abs, errors_s(pole, 0, 400).values())) <= 3


def test_a_drift_that_ends_in_a_reboot_leaves_the_same_files_as_a_right_clock(tmp_path, monkeypatch):
    """Only the length of the power cut differs. So no rule can withhold one backlog, and send the other."""

    def files_after(drift):
        with monkeypatch.context() as patch:
            pole = Pole(folder := tmp_path / str(drift), patch, Timing(10, 1))
            pole.prove()
            for second in range(400):
                pole.error_s, pole.true_s = drift * second, START + (1 - drift) * second + 0.25
                pole._booted_s = START - 50 - pole.error_s
                pole.send("s001", time.time(), [20])
                pole.core.step(time.time())
            pole.stop()
            pole.cut_power(60 + pole.error_s)
            pole.prove()
            files = (path for path in folder.rglob("*") if path.is_file())
            return pole.true_s, {path.relative_to(folder): path.read_bytes() for path in files}

    assert files_after(1 / 16) == files_after(0.0) == files_after(-1 / 16)


@pytest.mark.parametrize(("verdicts", "sent"), [([None], True), ([], False), ([40.0, None], False)])
def test_the_operator_can_vouch_for_a_clock_that_the_nodes_answer_too_slowly_to_judge(pole, verdicts, sent):
    pole.cut_power()
    live(pole, 20)
    for ahead_s in verdicts:
        pole.core.judge_clock(pole.core.clock.origin, ahead_s)
    pole.core.release()
    pole.run(5)
    assert pole.core.clock_verified == bool(pole.published) == sent


@pytest.mark.xfail(strict=True, reason="nothing shows whether that boot's clock was right")
def test_the_reports_of_a_boot_that_reached_no_node_are_sent_without_the_operator(pole):
    pole.cut_power()
    live(pole, 40)
    pole.cut_power()
    settle(pole)
    assert errors_s(pole, 30, 50) == {30: 0, 40: 0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with under three gateways, either may drift")
def test_a_right_clock_keeps_sending_while_the_nodes_drift(pole):
    live(pole, 20, 0)
    for step in range(40):
        live(pole, 2, 7 * step / 40)
    assert not pole.core.withheld()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing showed that boot's clock to be wrong")
def test_a_backlog_that_an_earlier_boots_wrong_clock_stamped_is_not_misdated(pole):
    pole.true_s += 200
    pole.cut_power(0, -150)
    pole.run(100, online=False)
    pole.cut_power()
    exchange(pole)
    pole.post([("s001", START + second - 150 + 0.3, second) for second in range(250, 260)])
    pole.run(5)
    assert set(errors_s(pole, 0, 300).values()) <= {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks prompt by the gateway's wrong clock")
def test_a_backlog_that_is_late_by_just_the_clocks_error_is_not_misdated(pole):
    pole.true_s += 200
    pole.cut_power(0, -150)
    for second in range(50, 110):
        pole.true_s = START + 150 + second + 0.3
        pole.send("s001", START + second + 0.3, [second])
        pole.run(0.7, online=False)
    pole.error_s = 0
    settle(pole)
    assert set(errors_s(pole, 0, 260).values()) <= {0}
