"""A sensor whose readings have all come ends up exact with all of them, and one that shows a gap does not."""

import numpy as np
import pytest

from tests.gateway.completing import START, Street


@pytest.mark.parametrize("early_from", [6, 10])
@pytest.mark.parametrize("delay_s", [12, 60])
def test_an_early_tick_does_not_take_the_place_of_a_delayed_reading(tmp_path, early_from, delay_s):
    street, stamps = Street(tmp_path), [k + (-0.02 if early_from <= k <= 10 else 0.02) for k in range(30)]
    street.play([(s + delay_s * (k == 5), s, 120 if k == 5 else 20) for k, s in enumerate(stamps)], 90)
    assert street.exact == {0: 30, 1: 20, 2: 20}


@pytest.mark.parametrize("delay_s", [0.7, 45])
@pytest.mark.parametrize("rows", [[1], [0, 1, 2]])
def test_a_tick_that_finds_its_window_exact_fills_the_next_once(tmp_path, delay_s, rows):
    street, stamps = Street(tmp_path, 10, 10), [10 * k + (-0.4 if k % 2 else 0.4) for k in range(6)]
    readings = [(s + 0.7 + (delay_s - 0.7) * (k % 2), s, 20 + k) for k, s in enumerate(stamps)]
    street.play(readings, 120, rows)
    street.restart()
    street.play([(121, stamp_s, value) for _, stamp_s, value in readings], 130, rows)
    assert street.exact == {k: 20 + k for k in range(6)} and not street.core.counters["readings"]


@pytest.mark.parametrize("came_s", [32, 36, 100])
@pytest.mark.parametrize("phase_s, extra_s", [(5, 17), (5, 25), (0.5, 28)])
def test_an_extra_reading_that_comes_late_is_not_averaged_into_the_next_window(
    tmp_path, phase_s, extra_s, came_s
):
    street = Street(tmp_path, 30, 30)
    street.play([(came_s, extra_s, 500), *((s + phase_s, s + phase_s, 20) for s in range(0, 150, 30))], 160)
    assert street.exact == {0: 260} | dict.fromkeys(range(1, 5), 20)


@pytest.mark.parametrize(
    "window_s, extra_s, right_from",
    [(10, 13, 2), (10, 10.3, 2), (100, 100.3, 2), (10, 0.3, 5), (100, 0.3, 5)],
)
def test_one_extra_reading_does_not_shift_a_steady_sensor_for_good(tmp_path, window_s, extra_s, right_from):
    street, stamps = Street(tmp_path, window_s, 10), np.arange(9.75, 12 * window_s, 10)
    street.play([(extra_s, extra_s, 0), *((s, s, s // window_s) for s in stamps)], 13 * window_s)
    assert all(street.exact[window] == window for window in range(right_from, 12))


@pytest.mark.parametrize("heard_s", [62, 72])
def test_a_sensor_is_still_known_to_be_fast_after_a_restart(tmp_path, heard_s):
    street = Street(tmp_path, 30, 30)
    readings = [(s, s, {62: 10, 72: 40, 82: 100}.get(s, 20)) for s in range(2, 150, 10)]
    street.play([each for each in readings if each[0] <= heard_s], heard_s + 3)
    street.core.filing.flush(START + street.now_s)
    street.now_s = 100
    street.start()
    street.play([(max(s, 104 + s / 50), s, value) for s, _, value in readings if s > heard_s], 160)
    assert street.exact == {0: 20, 1: 20, 2: 50, 3: 20, 4: 20}


@pytest.mark.parametrize("rate", [2, 3, 6])
def test_a_faster_sensor_that_loses_readings_is_bounded_and_never_exact_without_them(tmp_path, rate):
    rng, street = np.random.default_rng(rate), Street(tmp_path, 10, 10, row=2)
    stamps, values = 1 + 10 * np.arange(600 * rate) / rate, rng.normal(55, 3, 600 * rate)
    heard = (stamps < 40) | (rng.random(len(stamps)) > 0.15)
    street.play(zip(stamps[heard], stamps[heard], values[heard], strict=True), 6020)
    whole, truth = heard.reshape(-1, rate).all(axis=1), values.reshape(-1, rate).mean(axis=1)
    assert street.exact.keys() == set(np.flatnonzero(whole).tolist())
    errors = [abs(street.partial[w] - truth[w]) / street.sds[w] for w in street.partial if not whole[w]]
    assert np.mean(np.array(errors) <= 2.18) >= 0.93 and np.median(errors) > 0.3


def test_a_sensor_that_slows_down_to_the_period_is_exact_again(tmp_path):
    street, stamps = Street(tmp_path, 10, 10), [*range(1, 300, 5), *range(301, 600, 10)]
    street.play([(s, s, 20 + s % 7) for s in stamps], 610)
    assert street.exact.keys() >= {*range(30), *range(40, 60)}


@pytest.mark.parametrize("rest_s", [45, 90])
def test_a_conflict_that_comes_late_is_not_forgotten(tmp_path, rest_s):
    street = Street(tmp_path)
    street.play([*((s, s, 20) for s in range(5)), (44, 2, 90), *((rest_s, s, 20) for s in range(5, 10))], 100)
    assert (street.exact, street.partial) == ({}, {0: 20})


@pytest.mark.parametrize("phase_s", [0.05, 0.35, 0.5, 0.65, 0.8, 0.95])
@pytest.mark.parametrize(("stray", "delayed"), [(2, 7), (6, 3), (4, 0), (8, 1), (0, 8)])
def test_a_stray_reading_does_not_stand_in_for_one_that_is_delayed_elsewhere(
    tmp_path, phase_s, stray, delayed
):
    street, late = Street(tmp_path), 20 + delayed
    ticks = [(k + phase_s + 40 * (k == late), k + phase_s, 130 if k == late else 20) for k in range(40)]
    street.play([*ticks, (stray_s := 20.45 + stray + phase_s, stray_s, 20)], 75)
    assert street.exact == {0: 20, 1: 20, 2: 30, 3: 20}


@pytest.mark.parametrize("phase_s", [0.05, 0.5, 0.65])
@pytest.mark.parametrize("stray", [2, 5])
def test_a_stray_reading_does_not_stand_in_for_a_windows_last(tmp_path, phase_s, stray):
    street = Street(tmp_path)
    ticks = [(k + phase_s + 40 * (k == 29), k + phase_s, 130 if k == 29 else 20) for k in range(40)]
    street.play([*ticks, (stray_s := 20.2 + stray + phase_s, stray_s, 20)], 75)
    assert street.exact == {0: 20, 1: 20, 2: 30, 3: 20}


@pytest.mark.parametrize("phase_s", [0.3, 0.5, 0.7])
@pytest.mark.parametrize(
    "window_s, jitter_s, stray_s, delayed",
    [
        (10, 0, 2.12, 9),
        (10, 0, 6.9, 0),
        (10, 0.1, 2.5, 9),
        (10, 0.1, 7.5, 0),
        (10, 0, -0.28, 9),
        (10, 0, 9.28, 0),
        (10, 0, 6.2, 5),
        (10, 0, 3.8, 5),
        (4, 0, 0.5, 3),
    ],
)
def test_a_stray_reading_anywhere_in_the_beat_does_not_stand_in_at_the_windows_far_end(
    tmp_path, phase_s, window_s, jitter_s, stray_s, delayed
):
    street, late = Street(tmp_path, window_s), 2 * window_s + delayed
    stamps = [k + phase_s + jitter_s * (-1) ** k for k in range(4 * window_s)]
    ticks = [(s + 12 * (k == late), s, 31 + window_s if k == late else 20) for k, s in enumerate(stamps)]
    street.play([*ticks, (at_s := 2 * window_s + phase_s + stray_s, at_s, 10)], 75)
    assert street.exact == {0: 20, 1: 20, 2: 21, 3: 20}


def test_a_stray_reading_is_not_taken_for_a_tick_that_the_window_before_has(tmp_path):
    street = Street(tmp_path)
    ticks = [(k + 0.88 + 12 * (k == 26), k + 0.88, 41 if k == 26 else 20) for k in range(40)]
    street.play([*ticks, (21.04, 21.04, 10)], 75)
    assert street.exact == {0: 20, 1: 20, 2: 21, 3: 20}


def test_a_stray_reading_is_known_in_a_short_window_whose_beat_has_just_shifted(tmp_path):
    street, stamps = Street(tmp_path, 5), [k + (0.9 if k < 10 else 0.4) for k in range(20)]
    ticks = [(s + 12 * (k == 10), s, 36 if k == 10 else 20) for k, s in enumerate(stamps)]
    street.play([*ticks, (13.9, 13.9, 10)], 75)
    assert street.exact == {0: 20, 1: 20, 2: 21, 3: 20}


def test_a_stall_of_a_period_and_a_quarter_leaves_a_window_exact(tmp_path):
    street, stalled = Street(tmp_path), {22: 23.42, 23: 23.54}
    street.play([(s := stalled.get(k, k + 0.2), s, k) for k in range(40)], 50)
    assert street.exact == {0: 4.5, 1: 14.5, 2: 24.5, 3: 34.5}


@pytest.mark.parametrize("held", [0, 4, 8])
@pytest.mark.parametrize("held_s", [0.8, 0.98, 1.02])
def test_a_tick_that_is_stamped_with_the_next_is_no_stray(tmp_path, held, held_s):
    street, stamps = Street(tmp_path), [k + 0.5 + held_s * (k == 20 + held) for k in range(40)]
    street.play([(s, s, k) for k, s in enumerate(stamps)], 50)
    assert street.exact == {0: 4.5, 1: 14.5, 2: 24.5, 3: 34.5}


@pytest.mark.parametrize("held", [20, 24, 28])
def test_two_ticks_that_come_together_after_a_stall_are_no_strays(tmp_path, held):
    street, stalled = Street(tmp_path), {held: held + 1.7, held + 1: held + 1.705}
    street.play([(s := stalled.get(k, k + 0.5), s, k) for k in range(40)], 50)
    assert street.exact == {0: 4.5, 1: 14.5, 2: 24.5, 3: 34.5}


@pytest.mark.parametrize(
    "stamps",
    [
        [0.03, 0.79, 2.17, 2.95, 3.76, 4.68, 6.1, 7.19, 7.92, 8.66, 9.86],
        [0.02, 0.93, 2.01, 2.9, 3.95, 4.88, 5.91, 6.85, 7.8, 8.68, 9.84],
    ],
)
def test_an_uneven_sensor_that_loses_nothing_is_not_taken_to_have_a_stray(tmp_path, stamps):
    street, stamps = Street(tmp_path), [*np.arange(0.9, 9, 1), *(10 + each for each in stamps)]
    street.play([(s, s, s) for s in [*stamps, *np.arange(20.9, 30, 1)]], 40)
    assert 1 in street.exact


def test_an_extra_reading_does_not_stand_in_for_a_delayed_one(tmp_path):
    street = Street(tmp_path)
    ticks = [(k + 0.3 + 12 * (k == 5), k + 0.3, 130 if k == 5 else 20) for k in range(20)]
    street.play([*ticks, (5.7, 5.7, 20)], 40)
    assert street.exact[0] == 30


def test_an_extra_reading_leaves_a_sensor_that_ticks_on_the_boundary_exact(tmp_path):
    street, stamps = Street(tmp_path), [k + (-0.02 if k in (23, 26, 30) else 0.02) for k in range(50)]
    street.play([(21.5, 21.5, 31), *((s, s, 20) for s in stamps)], 70)
    assert street.exact == {0: 20, 1: 20, 2: 21, 3: 20, 4: 20}


def test_a_repeat_of_a_complete_windows_last_reading_does_not_fill_the_next(tmp_path):
    street = Street(tmp_path, 10, 10)
    street.play([(9.8, 9.8, 20)], 60, [0, 1, 2])
    street.restart()
    street.play([(61, 9.8, 20), (61, 9.85, 20)], 70)
    assert (street.exact, street.partial) == ({0: 20}, {})


@pytest.mark.parametrize("window_s", [1, 10])
@pytest.mark.parametrize("phase_s, lag_s, held_s", [(0.45, 0.3, 0), (0.2, 0, 7), (0.2, 0, 50), (0, 0, 0)])
def test_a_faster_sensor_is_exact_only_with_all_its_readings(tmp_path, window_s, phase_s, lag_s, held_s):
    street, stamps = Street(tmp_path, window_s), phase_s + np.arange(120) / 2
    values = 20 + np.arange(120) ** 2 % 17
    held = (stamps > 10) & (np.arange(120) % 20 == 11)
    street.play(
        zip(stamps + np.where(stamps > 5, lag_s, 0) + held_s * held, stamps, values, strict=True), 120
    )
    means = values.reshape(-1, 2 * window_s).mean(axis=1)
    assert street.exact == pytest.approx(dict(enumerate(means)))


@pytest.mark.parametrize("window_s", [2, 10])
def test_of_two_values_under_one_stamp_the_first_stands_and_is_not_exact(tmp_path, window_s):
    street = Street(tmp_path, window_s, 2)
    readings = [(s + 0.5, s + 0.5, 200 if s == window_s - 2 else 20) for s in range(0, window_s, 2)]
    street.play([*readings, (window_s - 1, window_s - 1.5, 201)], 20, [0, 1, 2])
    assert street.exact == {} and street.partial == {0: np.mean([value for _, _, value in readings])}


@pytest.mark.parametrize("verified", [True, False])
@pytest.mark.parametrize("stop_s", [3, 13])
def test_the_report_of_a_stop_within_a_window_gives_way_to_the_whole_one(tmp_path, stop_s, verified):
    street, readings = Street(tmp_path, 30, 30), [(s, s, 10 if s < 15 else 100) for s in range(1, 30, 5)]
    street.start(verified)
    street.play([each for each in readings if each[0] < stop_s], stop_s)
    street.restart(verified)
    street.play([each for each in readings if each[0] > stop_s], 31)
    street.exact.clear()
    street.ranks.clear()
    street.core.spool.trust(street.core.clock.origin)
    street.deliver(street.core.outbox.due(9, START + 31, set()))
    assert street.exact == {0: 55}


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("jitter_s", [0.02, 0.15, 0.28])
def test_ticks_on_the_boundary_count_once_and_no_exact_window_lacks_one(tmp_path, seed, jitter_s):
    rng, street = np.random.default_rng(seed), Street(tmp_path)
    stamps, values = np.arange(300) + rng.uniform(-1, 1, 300) * jitter_s, rng.permutation(300) + 1.0
    stamps[0], delays_s = 0.01, np.where(rng.random(300) < 0.05, rng.uniform(1, 50, 300), 0.01)
    street.play(zip(stamps + delays_s, stamps, values, strict=True), 360)
    assert street.core.counters["readings"] == 300 and len(street.exact) >= 24
    for window, mean in street.exact.items():
        # The ticks at its two ends belong to whichever window they were counted in.
        first, end = 10 * window, 10 * window + 10
        starts = [first, first + 1] if stamps[first] < first else [first]
        ends = [end, end + 1] if end < 300 and stamps[end] < end else [end]
        assert min(abs(mean - values[a:b].mean()) for a in starts for b in ends if b - a >= 10) < 1e-3


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "rate, jitter, digits", [(1.2, 0, 3), (1.3, 0.05, 3), (2, 0.1, 3), (3, 0, 1), (5, 0.1, 3), (25, 0, 3)]
)
def test_a_faster_sensor_with_delays_ends_exact_and_right(tmp_path, seed, rate, jitter, digits):
    rng, street, count = np.random.default_rng(seed), Street(tmp_path), int(200 * rate)
    stamps = ((np.arange(count) + 0.5 + rng.uniform(-1, 1, count) * jitter) / rate).round(digits)
    delays_s = np.where((rng.random(count) < 0.03) & (stamps > 20), rng.uniform(1, 15, count), 0.2)
    values = rng.uniform(10, 90, count)
    street.play(zip(stamps + delays_s, stamps, values, strict=True), 230)
    right = {window: values[stamps // 10 == window].mean() for window in range(2, 19)}
    assert {window: street.exact.get(window) for window in right} == pytest.approx(right)


@pytest.mark.parametrize("window_s", [1, 2, 10])
@pytest.mark.parametrize(
    "style", ["anywhere in the period", "late in it", "in bursts", "limping", "at random"]
)
def test_a_sensor_that_loses_nothing_is_exact_whatever_its_rhythm(tmp_path, window_s, style):
    rng, street, seconds = np.random.default_rng(1), Street(tmp_path, window_s), np.arange(200)
    stamps = {
        "anywhere in the period": seconds + rng.uniform(0, 0.999, 200),
        "late in it": seconds + rng.uniform(0.8, 0.99, 200),
        "in bursts": (seconds[:, None] + 0.3 + np.arange(5) / 100).ravel(),
        "limping": (seconds[:, None] + [0.2, 0.55]).ravel(),
        "at random": np.unique(rng.uniform(0, 200, 4000).round(3)),
    }[style]
    street.play(zip(stamps, stamps, rng.uniform(10, 90, len(stamps)), strict=True), 230)
    assert len(street.exact) >= 0.93 * 200 / window_s
