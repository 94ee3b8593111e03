"""A result is the average of every reading that has come. One that cannot be counted is refused by name."""

import shutil
import time

import msgspec
import numpy as np
import pytest

from tests.gateway.closing import uncounted
from tests.gateway.completing import Street
from tests.gateway.pole import ROSTER, START, Pole
from vicinal.core.timing import Timing
from vicinal.gateway.spool import departed, old_segments, recent
from vicinal.gateway.spool.spool import KEEP_S


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing())
    pole.prove()
    return pole


def post(pole, readings):
    """Returns the causes for which any were refused, once the nodes have the rest."""
    job = pole.post(readings).job
    pole.run(15)
    assert job.done
    return {cause for _, cause in job.drops}


def window_of(sensors, seconds=range(10), start_s=START):
    return [(sensor, start_s + second + 0.5, 20.0) for sensor in sensors for second in seconds]


def let_hours_pass(pole, seconds):
    pole.true_s += seconds + 1
    pole.run(20)
    pole.core.spool.tidy()


@pytest.mark.parametrize("fault", ["none", "crash", "power cut", "five hours"])
def test_a_new_reading_revises_a_window_in_which_every_sensor_was_complete(pole, fault):
    pole.run(10)
    assert not post(pole, window_of(ROSTER.sensors)) and pole.result("s000", START) == (10, 20)
    pole.tidy(), pole.tidy(), pole.run(40)
    {"none": pole.prove, "crash": pole.start, "power cut": pole.cut_power}.get(
        fault, lambda: let_hours_pass(pole, 5 * 3600)
    )()
    pole.prove()
    for _ in range(2):
        assert not post(pole, [("s001", START + 4.75, 130.0), *window_of(["s000"])])
        assert (pole.result("s001", START), pole.result("s000", START)) == ((10, 30), (10, 20))
    assert not post(pole, [("s001", START + 7.2, 150.0)]) and pole.result("s001", START) == (10, 40)


@pytest.mark.parametrize("others", [ROSTER.sensors, ["s000"]], ids=["all complete", "some silent"])
def test_a_second_value_for_one_stamp_is_refused_and_makes_an_exact_result_partial(pole, others):
    pole.run(10)
    post(pole, window_of(others))
    pole.run(60)
    for _ in range(2):
        assert post(pole, [("s000", START + 4.5, 21.0)]) == {"conflicts"}
        assert pole.result("s000", START) == (9, 20)
        pole.start()
    assert pole.core.counters["reports"] == 0


def test_a_second_value_for_an_early_tick_makes_the_window_that_counted_it_partial(tmp_path):
    street, stamps = Street(tmp_path), [k + (-0.02 if k == 10 else 0.02) for k in range(30)]
    street.play([(50, 9.98, 21), *((s, s, 20) for s in stamps)], 60)
    assert (street.exact, street.partial) == ({0: 20, 2: 20}, {1: 20})


@pytest.mark.parametrize("seed", range(8))
def test_a_fast_sensor_with_no_rhythm_ends_with_the_readings_that_were_overtaken(tmp_path, seed):
    rng, street = np.random.default_rng(seed), Street(tmp_path)
    stamps = np.unique(rng.uniform(0, 100, 1500).round(3))
    values, delays_s = rng.uniform(10, 90, len(stamps)), rng.choice([0, 60], len(stamps), p=[0.97, 0.03])
    street.play(zip(stamps + delays_s, stamps, values, strict=True), 180)
    right = {window: values[stamps // 10 == window].mean() for window in range(9)}
    assert {window: street.exact.get(window) for window in right} == pytest.approx(right)


def test_extra_readings_of_past_windows_leave_no_window_partial(tmp_path):
    street, extras = Street(tmp_path, 2), [(60.5, s + 0.6, 32) for s in range(10, 40, 2)]
    street.play([*extras, *((s + 0.3, s + 0.25, 20) for s in range(64))], 64.5)
    assert street.exact == {window: 24 if 5 <= window < 20 else 20 for window in range(32)}


@pytest.mark.parametrize("restarted", [False, True])
def test_a_reading_that_was_taken_for_the_next_windows_tick_goes_back_once_that_tick_comes(
    tmp_path, restarted
):
    street = Street(tmp_path, 10, 10)
    street.play([(0.4, 0.4, 20), (10.3, 9.6, 40)], 60)
    assert street.exact == {0: 20, 1: 40}
    if restarted:
        street.restart()
    street.play([(61, 10.4, 50), (70, 9.6, 40), (70, 10.4, 50)], 80)
    assert street.exact == {0: 30, 1: 50}


@pytest.mark.parametrize("lost", [None, 4], ids=["after a full window", "after a gap"])
def test_a_repeat_of_an_early_tick_is_refused_once_the_window_that_counted_it_has_left_the_disk(
    tmp_path, lost
):
    street, stamps = Street(tmp_path), [k + (-0.02 if k == 10 else 0.02) for k in range(20) if k != lost]
    street.play([(s, s, 30 if s == 9.98 else 20) for s in stamps if s < 10], 10)
    # The others begin only now, so the first window is incomplete and keeps its readings.
    for stamp_s in (k + 0.02 for k in range(10, 20)):
        street.play([(stamp_s, stamp_s, 20)], stamp_s, [0, 1, 2] if stamp_s > 11 else [0, 2])
    street.play([], 60)
    before = dict(street.ranks)
    assert street.exact[1] == 21
    shutil.rmtree(tmp_path / "spool" / "recent")
    street.restart()
    street.play([(61, 9.98, 30)], 80)
    assert street.ranks == before and street.core.counters["gone"] == 1


def test_a_restamped_copy_across_a_boundary_counts_once_when_both_come_again_after_a_restart(tmp_path):
    street = Street(tmp_path)
    readings = [(s, s, 20) for s in np.arange(0.95, 30)] + [(10.01, 10.01, 20)]
    street.play(readings, 60)
    before = dict(street.ranks)
    street.restart()
    street.play([(61 + came_s / 100, *rest) for came_s, *rest in readings], 80)
    assert street.ranks == before and not street.core.counters["readings"]


def test_a_fast_sensors_restamped_copy_is_taken_for_its_next_reading(pole):
    """A limit: such a sensor often reads one value twice in a tenth of a second."""
    pole.run(10)
    readings = [("s001", START + tenth / 10, 20.0 + tenth % 2) for tenth in range(100)]
    assert not post(pole, [*readings, readings[50], ("s001", START + 5.02, 20.0)])
    assert (pole.core.counters["readings"], pole.core.counters["repeats"]) == (101, 1)


@pytest.mark.parametrize(("cut", "result"), [(6, (6, 20)), (3, (7, 30))])
def test_after_a_gateway_loses_its_disk_a_window_keeps_its_larger_part_and_stays_partial(pole, cut, result):
    """A limit: only that disk could tell the rest of a window from a repeat of its beginning."""
    pole.run(10)
    assert not post(pole, window_of(["s001"], range(cut)))
    shutil.rmtree(pole.folder)
    pole.folder.mkdir()
    pole.start()
    pole.prove()
    assert not post(pole, [("s001", START + second + 0.5, 30.0) for second in range(cut, 10)])
    assert pole.result("s001", START) == pytest.approx(result, abs=0.5)


def ticks(phase_s, seconds):
    return [(k + phase_s, k + phase_s, 20 + k) for k in seconds]


@pytest.mark.parametrize("rows", [[1], [0, 1, 2]])
@pytest.mark.parametrize("lost", [4, 10], ids=["within a window", "across windows"])
def test_a_restamped_copy_in_a_free_period_counts_once_after_a_restart(tmp_path, lost, rows):
    street = Street(tmp_path)
    street.play(ticks(0.95, [k for k in range(20) if k != lost]), 100, rows)
    before = dict(street.ranks)
    street.restart()
    street.play([(101, lost + 0.01, 19 + lost)], 130, rows)
    assert street.ranks == before and street.core.counters["repeats"] == len(rows)


@pytest.mark.parametrize(
    "readings, copy",
    [
        (ticks(0.95, range(15)), (10.01, 29)),
        (ticks(0.95, range(10)), (10.01, 29)),
        (ticks(0.02, [*range(1, 9), *range(10, 20)]), (9.96, 30)),
    ],
    ids=["after it", "in an empty window", "before it"],
)
def test_a_restamped_copy_is_refused_once_its_original_has_left_the_disk(tmp_path, readings, copy):
    street = Street(tmp_path)
    street.play(readings, 100, [0, 1, 2])
    before = dict(street.ranks)
    shutil.rmtree(tmp_path / "spool" / "recent")
    street.restart()
    street.play([(101, *copy)], 130, [0, 1, 2])
    assert street.ranks == before and street.core.counters["gone"] == 3


@pytest.mark.parametrize("phase_s", [0, 0.05, 0.5])
def test_a_backlog_counts_whole_between_windows_whose_readings_have_left_the_disk(tmp_path, phase_s):
    street = Street(tmp_path)
    street.play(ticks(phase_s, [*range(10), *range(20, 30)]), 100, [0, 1, 2])
    shutil.rmtree(tmp_path / "spool" / "recent")
    street.restart()
    street.play([(101, *rest) for _, *rest in ticks(phase_s, range(10, 20))], 130, [0, 1, 2])
    assert street.exact == {0: 24.5, 1: 34.5, 2: 44.5} and not street.core.counters["gone"]


@pytest.mark.parametrize("seed", range(30))
def test_whatever_comes_in_any_order_and_twice_ends_in_the_average_of_its_window(tmp_path, seed):
    rng, street = np.random.default_rng(seed), Street(tmp_path)
    ticks = np.arange(120) + rng.uniform(0.2, 0.6) + rng.uniform(-0.1, 0.1, 120)
    stamps = np.unique(np.concatenate([ticks, rng.uniform(0, 100, 4)]).round(3))
    values, delays_s = (
        rng.uniform(10, 90, len(stamps)),
        rng.choice([0, 15, 100], len(stamps), p=[0.8, 0.1, 0.1]),
    )
    again = rng.random(len(stamps)) < 0.3
    repeats = zip(stamps[again] + 110, stamps[again], values[again], strict=True)
    street.play([*zip(stamps + delays_s, stamps, values, strict=True), *repeats], 260, [0, 1, 2])
    right = {window: values[stamps // 10 == window].mean() for window in range(11)}
    assert {window: street.exact.get(window) for window in right} == pytest.approx(right)


def test_an_extra_reading_that_comes_after_the_stated_time_is_refused_named_and_kept(pole, monkeypatch):
    monkeypatch.setattr(recent, "BYTES_MIN", 0)
    pole.run(10)
    post(pole, window_of(ROSTER.sensors))
    let_hours_pass(pole, recent.KEEP_S)
    post(pole, window_of(ROSTER.sensors, start_s=pole.true_s // 10 * 10 - 10))
    assert post(pole, [("s001", START + 4.75, 130.0)]) == {"gone"}
    pole.core.tell_troubles(time.time())
    assert "'s001'" in pole.core.notices.current()["gone"] and not pole.core.counters["repeats"]
    assert pole.result("s001", START) == (10, 20) and uncounted(pole) == [("s001", START + 4.75, 130)]
    assert pole.core.dropped()


def test_a_repeat_from_before_the_upgrade_is_named_and_leaves_the_site_healthy(pole):
    pole.run(10)
    post(pole, window_of(ROSTER.sensors))
    spool, origin = pole.core.spool, pole.core.clock.origin
    as_in_0_3_3 = msgspec.msgpack.encode([b"", b"", {}, [], False, b"", b"", b"\xfc", b"\0", {}])
    spool.add(START // 10, origin, spool.newest(START // 10, origin).report, as_in_0_3_3)
    pole.start()  # The log still has the message.
    assert post(pole, window_of(["s000"])) == {"gone"} and ("s000", START + 0.5, 20) in uncounted(pole)
    pole.core.tell_troubles(time.time())
    assert "gone" in pole.core.notices.current() and not pole.core.dropped()
    assert pole.result("s000", START) == (10, 20)


@pytest.mark.parametrize("trace", ["whole", "damaged", "pruned"])
def test_the_rest_of_a_window_whose_first_part_has_left_the_shelf_is_refused(pole, monkeypatch, trace):
    monkeypatch.setattr(old_segments, "BYTES_MAX", 0)
    monkeypatch.setattr(departed, "FILES_MAX", 1 if trace == "pruned" else 9)
    pole.run(10)
    post(pole, window_of(["s000"], range(4)))
    for _ in range(2):
        let_hours_pass(pole, KEEP_S)
        post(pole, [("s002", pole.true_s, 50.0)])
    pole.tidy(), pole.tidy()
    if trace == "damaged":
        min(pole.folder.glob("spool/*.gone")).write_bytes(b"")
    pole.start()
    pole.prove()
    assert post(pole, rest := window_of(["s000"], range(4, 10))) == {"gone"}
    assert pole.result("s000", START)[0] == 4 and uncounted(pole) == rest
    # A sensor of which nothing had come has nothing to be added to, if the gateway still knows that.
    assert post(pole, window_of(["s003"])) == (set() if trace == "whole" else {"gone"})
    assert pole.result("s003", START) == ((10, 20) if trace == "whole" else None)


def test_the_readings_of_complete_windows_take_a_bounded_share_of_the_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(recent, "BYTES_MIN", 2500)
    monkeypatch.setattr(recent, "BYTES_MAX", 5500)
    kept = recent.RecentReadings(tmp_path, lambda paths: None, lambda: False)

    def found():
        return [hour for hour in range(8) if kept.find(360 * hour, 10, b"report") == bytes([hour]) * 1000]

    for hour in range(8):
        kept.add(360 * hour, 10, b"report", bytes([hour]) * 1000)
    assert found() == [3, 4, 5, 6, 7] and not kept.find(360 * 7, 10, b"another report")
    later_s = time.monotonic() + recent.KEEP_S + 1
    monkeypatch.setattr(time, "monotonic", lambda: later_s)
    kept.tidy()
    assert found() == [6, 7] and len(list(tmp_path.iterdir())) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing is left to compare it with")
def test_a_repeat_is_not_refused_once_its_window_has_left_the_disk(pole):
    pole.run(10)
    post(pole, readings := window_of(ROSTER.sensors))
    pole.run(100)
    pole.stop()
    shutil.rmtree(pole.folder / "spool" / "recent")
    pole.start()
    pole.prove()
    assert post(pole, readings) == set()
