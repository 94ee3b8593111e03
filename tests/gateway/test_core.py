"""Datagrams in, spooled reports out, on a clock that the test sets."""

import dataclasses
import time

import msgspec
import numpy as np
import pytest

from tests.gateway.opening import ROSTER, START, WINDOW, open_core
from tests.gateway.street import check_report, make_file, make_readings, make_roster, unpack
from vicinal.core.quantities.kinds import Kinds, KindSettings
from vicinal.core.reports.report import Outcome, Receipt
from vicinal.core.reports.reportcheck import RosterFacts
from vicinal.core.sensors.roster import Roster
from vicinal.gateway import datagram
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.notices import Notices
from vicinal.gateway.recovery import place_withheld
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.stamper import Stamper
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.gateway.windowing.arrivals import WAIT_S_MAX

TRUTH = make_readings(ROSTER, 10)


@pytest.fixture
def core(tmp_path):
    return open_core(tmp_path)


def send(core, time_s, values, now_s=None, sensors=ROSTER.sensors, stamper=Stamper.EITHER):
    data, now_s = datagram.encode(sensors, time_s, values), time_s if now_s is None else now_s
    core.take(
        core.filing.job_of(dataclasses.replace(core.decode(data), stamper=stamper), len(data), now_s), now_s
    )


def place(core, monkeypatch, now_s):
    """A node agrees with the clock. Placing reads the wall clock, so that must show the test's time."""
    core.clock_check.judge(core.clock.origin, 0.0)
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now_s)
        for entries in place_withheld(core):
            core.spool.drop_refiled(entries)


def reports(core, now_s):
    """Steps for as long as there is something to do at this time."""
    entries, again_s = core.step(now_s)
    found = [unpack(entry.report, ROSTER, core.timing) for entry in entries]
    return found + (reports(core, now_s) if again_s <= now_s else [])


def without(row, seconds):
    values = TRUTH.copy()
    values[row, seconds] = np.nan
    return values


def test_a_complete_window_closes_the_moment_it_ends(core):
    for second in range(10):
        for row, sensor in enumerate(ROSTER.sensors):
            send(core, START + second + 0.3, [TRUTH[row, second]], sensors=[sensor])
    assert core.step(START + 9.99) == ([], START + 10)
    [(report, counts, means)] = reports(core, START + 10)
    assert report.window == WINDOW and (counts == 10).all()
    np.testing.assert_allclose(means, TRUTH.mean(axis=1), rtol=1e-6)


def test_it_waits_a_moment_for_a_straggler_but_not_for_a_dead_sensor(core):
    send(core, START, without(0, 9))
    assert core.step(START + 10) == ([], START + 10 + WAIT_S_MAX)
    send(core, START + 9, TRUTH[:, 9], START + 10.05)
    assert (reports(core, START + 10.05)[0][1] == 10).all()
    for start_s, waits in ((START + 10, True), (START + 20, False)):
        send(core, start_s, without(0, slice(None)))
        assert bool(reports(core, start_s + 10)) != waits
        core.step(start_s + 11)


@pytest.mark.parametrize("phase_s", [0.0, 0.001, 0.3, 0.499, 0.998])
@pytest.mark.parametrize("apart_s", [0.0, 0.004, -0.004])
def test_a_copy_stamped_a_few_milliseconds_apart_counts_once(tmp_path, phase_s, apart_s):
    """Seconds are missing on both sides of others, where a copy could slip into the gap."""
    once, twice = open_core(tmp_path / "once"), open_core(tmp_path / "twice")
    for second in (0, 2, 3, 5, 9):
        for core, stamps in ((once, [0]), (twice, [0, apart_s])):
            for stamp_s in stamps:
                send(core, START + second + phase_s + stamp_s, TRUTH[:, second], START + 9)
    assert once.counters["readings"] == twice.counters["readings"] == 30
    assert once.step(START + 10.5)[0] == twice.step(START + 10.5)[0] != []


def test_a_sensor_that_ticks_on_the_boundary_loses_nothing_to_jitter(core):
    for second, jitter_s in enumerate([0.002, -0.003, -0.001, 0.004, -0.002] * 2):
        send(core, START + second + jitter_s, TRUTH[:, second])
    assert (reports(core, START + 10)[0][1] == 10).all()


@pytest.mark.parametrize("late_s", [1, 40, 5 * 3600])
def test_late_readings_give_a_fuller_report_and_repeats_give_none(tmp_path, core, late_s):
    send(core, START, without(0, slice(3, 8)))
    assert reports(core, START + 10.5)[0][1][0] == 5
    now_s = START + 10 + late_s
    core = open_core(tmp_path, now_s) if late_s > 60 else core
    core.step(now_s)
    send(core, START + 2, TRUTH[:1, 2:9], now_s, ROSTER.sensors[:1])
    [(report, counts, means)] = [found for found in reports(core, now_s + 1) if found[0].window == WINDOW]
    assert (counts == 10).all() and not report.covariance
    np.testing.assert_allclose(means, TRUTH.mean(axis=1), rtol=1e-6)
    send(core, START, TRUTH, now_s + 2)
    assert WINDOW not in [report.window for report, _, _ in reports(core, now_s + 4)]
    send(core, START, TRUTH + 1, now_s + 4)
    counts, means, _ = fullest(core, now_s + 6)[0]
    assert (counts == 9).all() and means == pytest.approx(TRUTH.mean(axis=1))


def test_a_long_backlog_of_readings_is_reported_whole_in_bounded_memory(core):
    for hour in range(3):
        send(core, START - 3600 * (hour + 1), np.full((1, 3600), 20), START, ROSTER.sensors[:1])
        assert len(core.filing.lists[0].buffer.sheets) <= 400
    found = [report for turn in range(200) for report in reports(core, START + 2 + turn / 100)]
    assert sorted(report.window for report, counts, _ in found if counts[0] == 10) == [
        *range(WINDOW - 1080, WINDOW)
    ]


def test_a_restart_within_a_window_keeps_its_readings(tmp_path, core):
    send(core, START, TRUTH[:, :4])
    core.clock_check.judge(core.clock.origin, 0.0)
    core.filing.flush(START + 4)
    core = open_core(tmp_path, START + 4)
    assert not core.outbox.due(10, START + 4, set())
    send(core, START + 4, TRUTH[:, 4:])
    assert (reports(core, START + 10)[0][1] == 10).all()


def test_readings_that_cannot_be_used_are_counted_and_spoil_nothing(core):
    core.clock_check.judge(core.clock.origin, 0.0)
    send(core, START, [1.0, -999, 20], sensors=["stranger", "s001", "s000"])
    send(core, START + 86_400, TRUTH[:, 0], START)
    send(core, 5, TRUTH[:, 0], START)
    core.hear(b"hello", START)
    counted = {
        "unknown_sensor": 1,
        "impossible": 1,
        "readings": 1,
        "too_early": 6,
        "too_old": 6,
        "malformed": 1,
    }
    assert core.counters == counted
    assert reports(core, START + 11)[0][1].tolist() == [1, 0, 0, 0, 0, 0]


def test_falling_silent_is_reported_once(core):
    send(core, START, TRUTH)
    made = [counts.sum() for w in range(1, 5) for _, counts, _ in reports(core, START + 10 * w + 0.5)]
    assert made == [60, 0]


def test_a_new_list_of_sensors_applies_from_its_first_window_and_older_ones_keep_the_old(core):
    larger = make_roster(9)
    send(core, START, without(0, 9))
    core.filing.follow(
        msgspec.structs.replace(make_file(larger), first_window=WINDOW + 1, previous=ROSTER), START
    )
    values = np.full((9, 11), 20.0)
    values[:6, 0] = TRUTH[:, 9]
    send(core, START + 9, values, START + 10, larger.sensors)
    [old], [new] = core.step(START + 10)[0], core.step(START + 20)[0]
    assert unpack(old.report, ROSTER)[1].tolist() == [10] * 6
    assert unpack(new.report, larger)[1].tolist() == [10] * 9


def test_a_reading_stamped_just_before_the_clock_was_set_is_not_taken_for_a_late_one(core, monkeypatch):
    wrong_time, set_s = time.time, START + 86_400
    send(core, START, TRUTH[:, 0])
    monkeypatch.setattr(time, "time", lambda: wrong_time() + 86_400)
    send(core, START + 1, TRUTH[:, 1], set_s + 1)
    send(core, set_s + 2, TRUTH[:, 2])
    assert core.clock_check.judge(core.clock.origin, 0.0)
    core.step(set_s + 11)
    assert [entry.window for entry in core.outbox.due(10, set_s + 11, set())] == [set_s // 10]
    [([withheld], _)] = core.spool.withheld()
    assert withheld.window == WINDOW and (unpack(withheld.report, ROSTER)[1] == 2).all()
    assert "jumped by +86,400 s" in core.notices.current()["jump"]


def fullest(core, *times_s):
    """The counts, means and report of each window, as the centre would keep them."""
    return {r.window - WINDOW: (counts, means, r) for t in times_s for r, counts, means in reports(core, t)}


def play(core, events, until_s):
    """`events` are (arrival, stamp, row, value), in seconds from the start. Steps every 50 ms."""
    events, found = sorted(events, reverse=True), {}
    for tick in range(round(until_s * 20)):
        while events and events[-1][0] <= tick / 20:
            came_s, stamp_s, row, value = events.pop()
            send(core, START + stamp_s, [value], START + came_s, [ROSTER.sensors[row]])
        found |= fullest(core, START + tick / 20)
    core.tell_troubles(START + until_s)
    return found


def steady(seconds, rows=range(1, 6), lag_s=0.0):
    return [(s + 0.3 + lag_s, s + 0.3, row, 20.0) for s in seconds for row in rows]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("jitter_s", [0.15, 0.29])
def test_every_jittered_reading_counts_once_even_if_delivered_twice(core, seed, jitter_s):
    rng = np.random.default_rng(seed)
    values, stamps = (
        20 + rng.normal(size=81).round(seed % 3),
        np.arange(81) + rng.uniform(-1, 1, 81) * jitter_s,
    )
    stamps[0] = 0.01
    events = [(k + 0.3 + again_s, stamps[k], 0, values[k]) for k in range(80) for again_s in (0, 1.5)]
    found = play(core, events, 83)
    assert core.counters["readings"] == 80 and not core.notices.current()
    assert [found[w][0][0] for w in range(8)] == [10] * 8
    np.testing.assert_allclose(
        [found[w][1][0] for w in range(8)], values[:80].reshape(8, 10).mean(1), rtol=1e-6
    )


@pytest.mark.parametrize("lag_s", [0, 12])
@pytest.mark.parametrize("rate", [1.3, 2, 5, 25])
def test_a_faster_sensor_is_averaged_over_all_its_readings(core, rate, lag_s):
    stamps = np.arange(0.011, 40, 1 / rate)
    values = 50 + 10 * np.sin(np.arange(len(stamps)) ** 2)
    found = play(core, [(s + lag_s, s, 2, v) for s, v in zip(stamps, values, strict=True)], 55)
    for window in range(1, 4):
        counts, means, report = found[window]
        inside = values[stamps // 10 == window]
        assert counts[2] == 10 and means[2] == pytest.approx(inside.mean(), abs=1e-4)
        leq = np.frombuffer(report.leqs, "<f4")[0]
        assert leq == pytest.approx(10 * np.log10(np.mean(10 ** (inside / 10))), abs=1e-4)
    assert "'s002'" in core.notices.current()["fast"]


def test_two_values_under_one_stamp_are_not_called_exact(core):
    send(core, START, TRUTH)
    send(core, START + 4, [33.0], sensors=["s000"])
    assert fullest(core, START + 11)[0][0].tolist() == [9, 10, 10, 10, 10, 10]
    core.tell_troubles(START + 11)
    assert "'s000'" in core.notices.current()["conflicts"]


def test_a_sheet_of_the_last_release_takes_late_readings_once(core):
    old = without(0, 5)
    report = Aggregator(ROSTER, core.timing, Kinds()).close(WINDOW - 9, old)
    core.spool.add(WINDOW - 9, core.clock.origin, report, old.tobytes() + bytes(60))
    send(core, START - 89.7, TRUTH, START)
    counts, means, _ = fullest(core, START + 2)[-9]
    assert core.counters["readings"] == 1 and (counts == 10).all()
    np.testing.assert_allclose(means, TRUTH.mean(axis=1), rtol=1e-6)


def test_lost_readings_delay_no_close_unless_readings_have_lately_come_that_late(core):
    events = [event for event in steady(range(80), range(6)) if event[2] or int(event[1]) % 10 != 9]
    play(core, events, 80)
    assert fullest(core, START + 80)[7][0][0] == 9
    send(core, START + 80.95, [20.0], START + 81.06, ["s000"])
    assert core.step(START + 90) == ([], pytest.approx(START + 90.08))


@pytest.mark.parametrize("error_s", [-60, -20, -5, 8])
def test_a_sensor_with_a_wrong_clock_is_named_and_flagged(core, error_s):
    wrong = [(s + 0.3, s + 0.3 + error_s, 0, 20.0) for s in range(90)]
    found = play(core, steady(range(90)) + wrong, 92)
    exact = [report for counts, _, report in found.values() if counts[0] == 10]
    assert len(exact) >= 7 and all(report.suspects == b"\0\0" for report in exact)
    assert f"{abs(error_s)} s" in core.notices.current()["lag"] and "'s000'" in core.notices.current()["lag"]


def test_a_sensor_that_hands_over_stored_readings_is_not_flagged(core):
    stored = [(70 + s / 100, s + 0.3, 0, 20.0) for s in range(70)]
    found = play(core, steady(range(90)) + stored + steady(range(70, 90), [0]), 92)
    assert all(counts[0] == 10 and not report.suspects for counts, _, report in found.values())
    assert not core.notices.current()


def test_a_late_fleet_is_never_silent_and_each_window_is_reported_once_more(core):
    found = play(core, steady(range(80), range(6), lag_s=12), 92)
    assert all((found[w][0] == 10).all() and not found[w][2].suspects for w in range(8))
    assert core.counters["reports"] <= 2 * 9 + 5 and "12 s after" in core.notices.current()["lag"]


def test_slow_sensors_are_silent_only_by_their_own_cadence(core):
    heard = []
    for window in range(200):
        if window % 30 == 3 and window < 100:
            send(core, START + 10 * window + 4, [20.0], sensors=["s000"])
        heard += fullest(core, START + 10 * window + 10.5)
    assert heard == list(range(3, 93 + 75 + 1))


def test_one_sensors_flood_delays_no_window_and_no_other_sensors_backlog(core):
    flood = [
        datagram.encode(["s000"], START - 4000 * k, np.full((1, 16_000), 20.0), 0.25) for k in range(1, 400)
    ]
    for data in flood:
        core.hear(data, START + 1)
    send(core, START - 600, np.full((1, 600), 20.0), START + 1, ["s003"])
    send(core, START, TRUTH, START + 9)
    assert core.counters["readings"] < 5000
    [entry], _ = core.step(START + 10)
    assert entry.window == WINDOW and (unpack(entry.report, ROSTER)[1] == 10).all()
    found = fullest(core, *(START + 10 + tick / 20 for tick in range(60)))
    assert all(found[-w][0][3] == 10 for w in range(1, 61))
    core.tell_troubles(START + 12)
    assert "'s000'" in core.notices.current()["flood"]


def test_one_id_with_several_kinds_and_a_kind_of_the_sites_own(tmp_path):
    kinds = Kinds().changed({"rumble": KindSettings("dB", (0, 140), averaging="energy")})
    roster = Roster("g", ("a", "a", "a", "b"), (2, 4, 8, 2), (50.0,) * 4, (4.0,) * 4)
    file, notices = msgspec.structs.replace(make_file(roster), kinds=kinds), Notices("g")
    core = GatewayCore(file, Spool(tmp_path, notices), notices, START)
    values = np.array([[40.0] * 10, [80] * 10, [60] * 10, [50] * 10])
    values[1:, 3] = np.nan
    core.hear(
        datagram.encode(["a/noise", "a/humidity", "a/rumble", "b/noise"], START, values, simulated=True),
        START,
    )
    send(core, START, [1.0], sensors=["a"])
    report = check_report(
        core.step(START + 11)[0][0].report, RosterFacts.of(roster, "site"), core.timing, kinds
    )
    assert np.frombuffer(report.means, "<f4") == pytest.approx([40, 80, 60, 50])
    assert np.frombuffer(report.leqs, "<f4") == pytest.approx([40, 60, 50])
    assert (report.site, report.simulated, core.counters["unknown_sensor"]) == ("site", True, 1)


@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize("error_s", [3, -3, 61.5, -86_400, 86_400])
def test_what_a_wrong_clock_filed_is_placed_by_the_monotonic_one(core, monkeypatch, error_s, shared):
    """The sensors stamp by their own right clocks, or share the gateway's."""
    truth, true_time, seconds = make_readings(ROSTER, 180), time.time, {}
    stamper = Stamper.GATEWAY if shared else Stamper.SENSOR
    core.clock_check.judge(core.clock.origin, 0.0)
    for second in range(180):
        off_s = error_s * (24 <= second < 114)
        monkeypatch.setattr(time, "time", lambda off_s=off_s: true_time() + off_s)
        now_s = START + second + 0.3 + off_s
        send(core, now_s - off_s * (not shared), truth[:, second], now_s + 0.01, stamper=stamper)
        reports(core, now_s + 0.71)
    assert core.withheld() >= 9
    place(core, monkeypatch, START + 181)
    for entry in core.outbox.due(1000, START + 190, set()):
        seconds[entry.window - WINDOW] = unpack(entry.report, ROSTER)[1:]
    assert core.withheld() == 0 and sorted(seconds) == list(range(18))
    for window, (counts, means) in seconds.items():
        assert (counts == 10).all()
        np.testing.assert_allclose(means, truth[:, 10 * window : 10 * window + 10].mean(axis=1), rtol=1e-6)


def test_an_order_releases_what_an_earlier_boot_filed_and_a_restore_brings_back_what_was_stored(core):
    core.clock_check.judge(core.clock.origin, 0.0)
    core.spool.add(5, 777, Aggregator(ROSTER, core.timing, Kinds()).close(5, TRUTH), b"")
    for window, time_s in ((6, 100.0), (7, 200.0), (8, 400.0)):
        core.outbox.settle(
            [core.spool.add(window, core.clock.origin, b"", b"")], Receipt(time_s, [Outcome.STORED])
        )
    assert not any(place_withheld(core)) and (core.withheld(), core.outbox.due(9, START, set())) == (1, [])
    [period] = core.clock_check.periods().values()
    core.outbox.settle([], Receipt(500.0, [], shifts_s={period.name: 0.0}, resend=(150.0, 300.0)))
    assert not any(place_withheld(core))
    assert [entry.window for entry in core.outbox.due(9, START, set())] == [5, 7]


def test_a_window_that_was_spooled_at_a_stop_is_live_at_its_close(tmp_path, core):
    send(core, START, TRUTH[:, :4])
    core.clock_check.judge(core.clock.origin, 0.0)
    core.filing.flush(START + 4)
    assert reports(open_core(tmp_path, START + 5), START + 10.2)[0][1].tolist() == [4] * 6


def test_a_reading_stamped_a_month_ago_is_named(core):
    send(core, START - 30 * 86_400, [20.0], START, ["s004"])
    assert len(reports(core, START + 2)) == 1
    core.tell_troubles(START + 2)
    assert "'s004'" in core.notices.current()["old"]


def test_a_backlog_that_looks_prompt_by_a_slow_clock_keeps_its_own_stamps(core, monkeypatch):
    truth, true_time = make_readings(ROSTER, 400), time.time
    core.clock_check.judge(core.clock.origin, 0.0)
    monkeypatch.setattr(time, "time", lambda: true_time() - 70)
    send(core, START, truth[:1, :100], START + 100 - 70, ["s000"])
    for second in range(100, 400):
        send(core, START + second, truth[:1, second], START + second - 70, ["s000"])
        reports(core, START + second - 69.5)
    monkeypatch.setattr(time, "time", true_time)
    reports(core, START + 400)
    place(core, monkeypatch, START + 400)
    means = {
        e.window - WINDOW: unpack(e.report, ROSTER)[2][0] for e in core.outbox.due(1000, START + 410, set())
    }
    assert means.keys() >= set(range(10, 40)) and core.withheld() >= 40 - len(means)
    assert means == pytest.approx({w: truth[0, 10 * w : 10 * w + 10].mean() for w in means})


def test_a_backlog_with_stamps_of_an_earlier_wrong_clock_is_not_vouched_for_by_its_right_ones(
    core, monkeypatch
):
    true_time = time.time
    core.clock_check.judge(core.clock.origin, 0.0)
    monkeypatch.setattr(time, "time", lambda: true_time() - 86_400)
    reports(core, START - 86_400)
    reports(core, START - 86_400 + 10)
    monkeypatch.setattr(time, "time", lambda: true_time() + 3600)
    for stamp_s in (-86_400, 10, 20):
        send(core, START + stamp_s, TRUTH[:1], START + 30 + 3600, ["s000"])
    monkeypatch.setattr(time, "time", true_time)
    reports(core, START + 35)
    place(core, monkeypatch, START + 35)
    assert [entry.window - WINDOW for entry in core.outbox.due(9, START + 40, set())] == [1, 2]


def test_a_large_gateway_can_get_its_whole_window_at_the_close(tmp_path):
    roster = make_roster(1200)
    core = GatewayCore(make_file(roster), Spool(tmp_path, Notices("g")), Notices("g"), START)
    send(core, START, make_readings(roster, 10), START + 9.99, roster.sensors)
    assert (unpack(core.step(START + 10)[0][0].report, roster)[1] == 10).all()


@pytest.mark.parametrize("singly", [False, True])
@pytest.mark.parametrize("lasting_s", [5, 60])
@pytest.mark.parametrize("error_s", [3, -3, 7, -7, 25, -25, 3600])
def test_a_backlog_from_before_a_jump_is_never_moved(tmp_path, monkeypatch, error_s, lasting_s, singly):
    """The sensors share the gateway's clock, and one hands over stored readings just after it goes wrong."""
    truth, true_time = make_readings(ROSTER, 140), time.time
    for jump in range(50, 60):
        monkeypatch.setattr(time, "time", true_time)
        core, stored = open_core(tmp_path / str(jump)), range(jump - 16 - jump % 9, jump)
        core.clock_check.judge(core.clock.origin, 0.0)
        for second in range(140):
            off_s = error_s * (jump <= second < jump + lasting_s)
            monkeypatch.setattr(time, "time", lambda off_s=off_s: true_time() + off_s)
            now_s, rows = START + second + off_s, slice(second in stored, None)
            send(core, now_s, truth[rows, second], now_s + 0.1, ROSTER.sensors[rows], Stamper.GATEWAY)
            for first in (stored if singly else stored[::10]) if second == jump else ():
                values = truth[:1, first : first + 1 if singly else min(first + 10, jump)]
                send(core, START + first, values, now_s + 0.2, ["s000"], Stamper.GATEWAY)
            reports(core, now_s + 0.9)
        reports(core, START + 141)
        place(core, monkeypatch, START + 141)
        exact = set()
        for entry in core.outbox.due(1000, START + 150, set()):
            _, counts, means = unpack(entry.report, ROSTER)
            right = truth[:, 10 * (entry.window - WINDOW) :][:, :10].mean(axis=1)
            np.testing.assert_allclose(means[counts == 10], right[counts == 10], rtol=1e-6)
            exact |= {entry.window} if (counts[1:] == 10).all() else set()
        assert exact >= set(range(WINDOW, WINDOW + 14))
