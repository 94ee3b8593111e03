"""Datagrams in, spooled reports out, on a clock that the test sets."""

import time

import msgspec
import numpy as np
import pytest

from tests.gateway.street import make_file, make_readings, make_roster, unpack
from vicinal.gateway import datagram
from vicinal.gateway.core import STRAGGLER_S, Desk
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool

ROSTER = make_roster(6)
WINDOW = 180_000_000
START = WINDOW * 10
TRUTH = make_readings(ROSTER, 10)


def open_desk(path, now_s=START):
    notices = Notices("g")
    return Desk(make_file(ROSTER), Spool(path, notices), notices, now_s)


@pytest.fixture
def desk(tmp_path):
    return open_desk(tmp_path)


def send(desk, time_s, values, now_s=None, sensors=ROSTER.sensors):
    desk.hear(datagram.encode(sensors, time_s, values), time_s if now_s is None else now_s)


def reports(desk, now_s):
    return [unpack(entry.report, ROSTER) for entry in desk.step(now_s)[0]]


def without(row, seconds):
    values = TRUTH.copy()
    values[row, seconds] = np.nan
    return values


def test_a_complete_window_closes_the_moment_it_ends(desk):
    for second in range(10):
        for row, sensor in enumerate(ROSTER.sensors):
            send(desk, START + second + 0.3, [TRUTH[row, second]], sensors=[sensor])
    assert desk.step(START + 9.99) == ([], START + 10)
    [(report, counts, means)] = reports(desk, START + 10)
    assert report.window == WINDOW and (counts == 10).all()
    np.testing.assert_allclose(means, TRUTH.mean(axis=1), rtol=1e-6)


def test_it_waits_a_moment_for_a_straggler_but_not_for_a_dead_sensor(desk):
    send(desk, START, without(0, 9))
    assert desk.step(START + 10) == ([], START + 10 + STRAGGLER_S)
    send(desk, START + 9, TRUTH[:, 9], START + 10.05)
    assert (reports(desk, START + 10.05)[0][1] == 10).all()
    for start_s, waits in ((START + 10, True), (START + 20, False)):
        send(desk, start_s, without(0, slice(None)))
        assert bool(reports(desk, start_s + 10)) != waits
        desk.step(start_s + 11)


@pytest.mark.parametrize("phase_s", [0.0, 0.001, 0.3, 0.499, 0.998])
@pytest.mark.parametrize("apart_s", [0.0, 0.004, -0.004])
def test_a_copy_stamped_a_few_milliseconds_apart_counts_once(tmp_path, phase_s, apart_s):
    """Seconds are missing on both sides of others, where a copy could slip into the gap."""
    once, twice = open_desk(tmp_path / "once"), open_desk(tmp_path / "twice")
    for second in (0, 2, 3, 5, 9):
        for desk, stamps in ((once, [0]), (twice, [0, apart_s])):
            for stamp_s in stamps:
                send(desk, START + second + phase_s + stamp_s, TRUTH[:, second], START + 9)
    assert once.counters["readings"] == twice.counters["readings"] == 30
    assert once.step(START + 10.5)[0] == twice.step(START + 10.5)[0] != []


def test_a_sensor_that_ticks_on_the_boundary_loses_nothing_to_jitter(desk):
    for second, jitter_s in enumerate([0.002, -0.003, -0.001, 0.004, -0.002] * 2):
        send(desk, START + second + jitter_s, TRUTH[:, second])
    assert (reports(desk, START + 10)[0][1] == 10).all()


@pytest.mark.parametrize("late_s", [1, 40, 5 * 3600])
def test_late_readings_give_a_fuller_report_and_repeats_give_none(tmp_path, desk, late_s):
    send(desk, START, without(0, slice(3, 8)))
    assert reports(desk, START + 10.5)[0][1][0] == 5
    now_s = START + 10 + late_s
    desk = open_desk(tmp_path, now_s) if late_s > 60 else desk
    desk.step(now_s)
    send(desk, START + 2, TRUTH[:1, 2:9], now_s, ROSTER.sensors[:1])
    [(report, counts, means)] = [found for found in reports(desk, now_s + 1) if found[0].window == WINDOW]
    assert (counts == 10).all() and not report.covariance
    np.testing.assert_allclose(means, TRUTH.mean(axis=1), rtol=1e-6)
    send(desk, START, TRUTH + 1, now_s + 2)
    assert WINDOW not in [report.window for report, _, _ in reports(desk, now_s + 4)]


def test_a_long_backlog_of_readings_is_reported_whole_in_bounded_memory(desk):
    for hour in range(3):
        send(desk, START - 3600 * (hour + 1), np.full((1, 3600), 20), START, ROSTER.sensors[:1])
        assert len(desk.books[0].intake.sheets) <= 400
    found = [report for _ in range(100) for report in reports(desk, START + 2)]
    assert sorted(report.window for report, counts, _ in found if counts[0] == 10) == [
        *range(WINDOW - 1080, WINDOW)
    ]


def test_a_restart_within_a_window_keeps_its_readings(tmp_path, desk):
    send(desk, START, TRUTH[:, :4])
    desk.spool.vouch(desk.clock.origin)
    desk.flush()
    desk = open_desk(tmp_path, START + 4)
    assert not desk.due(10, START + 4, set())
    send(desk, START + 4, TRUTH[:, 4:])
    assert (reports(desk, START + 10)[0][1] == 10).all()


def test_readings_that_cannot_be_used_are_counted_and_spoil_nothing(desk):
    send(desk, START, [1.0, -999, 20], sensors=["stranger", "s001", "s000"])
    send(desk, START + 86_400, TRUTH[:, 0], START)
    send(desk, 5, TRUTH[:, 0], START)
    desk.hear(b"hello", START)
    counted = {
        "unknown_sensor": 1,
        "impossible": 1,
        "readings": 1,
        "too_early": 6,
        "too_old": 6,
        "malformed": 1,
    }
    assert desk.counters == counted
    assert reports(desk, START + 11)[0][1].tolist() == [1, 0, 0, 0, 0, 0]


def test_falling_silent_is_reported_once(desk):
    send(desk, START, TRUTH)
    made = [counts.sum() for w in range(1, 5) for _, counts, _ in reports(desk, START + 10 * w + 0.5)]
    assert made == [60, 0]


def test_a_new_list_of_sensors_applies_from_its_first_window_and_older_ones_keep_the_old(desk):
    larger = make_roster(9)
    send(desk, START, without(0, 9))
    desk.follow(msgspec.structs.replace(make_file(larger), first_window=WINDOW + 1, previous=ROSTER))
    send(desk, START + 9, np.full((9, 11), 20), START + 10, larger.sensors)
    [old], [new] = desk.step(START + 10)[0], desk.step(START + 20)[0]
    assert unpack(old.report, ROSTER)[1].tolist() == [10] * 6
    assert unpack(new.report, larger)[1].tolist() == [10] * 9


def test_a_reading_stamped_just_before_the_clock_was_set_is_not_taken_for_a_late_one(desk, monkeypatch):
    wrong_time, set_s = time.time, START + 86_400
    send(desk, START, TRUTH[:, 0])
    monkeypatch.setattr(time, "time", lambda: wrong_time() + 86_400)
    send(desk, START + 1, TRUTH[:, 1], set_s + 1)
    send(desk, set_s + 2, TRUTH[:, 2])
    assert desk.judge_clock(desk.clock.origin, 0.0)
    desk.step(set_s + 11)
    assert [entry.window for entry in desk.due(10, set_s + 11, set())] == [set_s // 10]
    assert desk.withheld() == 1 and "jumped by +86,400 s" in desk.notices.current()["jump"]
