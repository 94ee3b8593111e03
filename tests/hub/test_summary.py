"""A hub's reports, beside a gateway's."""

from itertools import combinations_with_replacement

import numpy as np
import pytest

from tests.gateway.completing import Street
from tests.hub.world import START_S, World, lists_of, report_of, roster
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.report import decode_report, error_sds
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.hub.readings import Readings
from vicinal.hub.summary import reports_of


@pytest.mark.parametrize("timing", [Timing(10, 10), Timing(10, 2)])
def test_whole_silent_and_impossible_sensors_give_the_bytes_of_a_gateway(timing):
    own = roster("g", "abcdefgh")
    values = np.random.default_rng(0).integers(30, 34, (24, timing.readings)).astype(np.float32)
    values[[3, 5]], values[9], values[10] = np.nan, 500, 3276.7
    assert report_of(own, timing, values) == Aggregator(own, timing, DEFAULT_KINDS, "site").close(7, values)


@pytest.mark.parametrize("process", ["noise", "walk", "trend"])
@pytest.mark.parametrize("gaps", ["scattered", "ending"])
def test_the_errors_of_part_filled_means_cover_the_truth(process, gaps):
    timing, chance, own = Timing(60, 6), np.random.default_rng(1), roster("g", map(str, range(600)), ["pm25"])
    steps = chance.standard_t(4, (600, 10)) * chance.choice([0.3, 3, 8], (600, 1))
    truth = (
        300 + {"noise": steps, "walk": steps.cumsum(axis=1), "trend": steps[:, :1] * np.arange(10)}[process]
    )
    lost = (
        chance.random((600, 10)) < 0.3
        if gaps == "scattered"
        else np.arange(10) > chance.integers(0, 9, (600, 1))
    )
    report = decode_report(report_of(own, timing, np.where(lost, np.nan, truth)))
    sds = error_sds(report, np.array(own.kinds), 10)
    errors = np.abs(np.frombuffer(report.means, "<f4") - truth.mean(axis=1))[sds > 0] / sds[sds > 0]
    assert len(errors) > 500 and np.mean(errors < 1.96) >= 0.93


def results_of(timing, stamps_s, values, traits=0):
    """By window: what was received, the count, the mean, and whether it is exact."""
    world = World(lists_of(timing, (0, [roster("g", ["d"], ["pm25"], traits)])), hubs=1)
    world.run(4 * timing.window_s)
    for stamp_s, value in zip(stamps_s, values, strict=True):
        world.publish("d", time=START_S + stamp_s, pm25=value)
    world.run(3)
    return {
        key[0] - timing.window_at(START_S): each for key, each in world.nodes.results.items()
    }, world.losses()


def test_a_restamped_copy_counts_once_also_across_a_close():
    found, _ = results_of(Timing(2, 2), [0.5, 0.58, 1.97, 2.03, 3], [4, 4, 8, 8, 20])
    assert found == {0: (3, 1, 6, True), 1: (2, 1, 20, True)}


def test_two_values_under_one_stamp_are_named_and_not_exact():
    found, losses = results_of(Timing(2, 2), [1, 1], [4, 9])
    assert not found[0][3] and "another value has the same stamp: d/pm25" in losses[0]


def test_jitter_fills_each_period_and_a_hole_in_a_fast_rhythm_is_not_exact():
    assert results_of(Timing(3, 1), [0.9, 2.05, 2.9], [1, 2, 6])[0] == {0: (3, 3, 3, True)}
    stamps_s = [0.1 + 0.4 * turn for turn in range(10) if turn != 7]
    found, _ = results_of(Timing(2, 2), stamps_s, range(9))
    assert found == {0: (5, 1, 2, True), 1: (4, 1, 6.5, False)}


def test_a_late_post_that_came_in_one_period_with_two_others_lowers_no_count():
    """A backlog of three posts, as a fault run had them."""
    stamps_s, values = [4.433, 5.309, 5.83], [9, 2, 4]
    assert results_of(Timing(6, 2), stamps_s[::2], values[::2])[0] == {0: (2, 2, 6.5, False)}
    assert results_of(Timing(6, 2), stamps_s, values)[0] == {0: (3, 2, 5, False)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it spreads all of a sensor's readings or none")
def test_on_a_pole_gateway_too_such_a_reading_lowers_no_count(tmp_path):
    street = Street(tmp_path, 6, 2)
    street.play([(4.5, 4.433, 9), (5.9, 5.83, 4)], 15)
    before = street.ranks[0]
    street.play([(16, 5.309, 2)], 40)
    assert street.ranks[0][1] >= before[1]


@pytest.mark.parametrize("size", [2, 3, 5, 6])
def test_no_further_reading_lowers_the_count_of_a_sensor_that_is_no_faster_than_its_period(size):
    timing, every = Timing(2 * size, 2), range(1, size + 2)
    cases = [each for taken in every for each in combinations_with_replacement(range(size), taken)]
    index = lists_of(timing, (0, [roster("g", map(str, range(len(cases))), ["pm25"])])).index_at(0)
    stamps = np.array(
        [4000 * period + 500 * turn for each in cases for turn, period in enumerate(each)], "<u4"
    )
    keys = index.keys.repeat([len(each) for each in cases])
    readings = Readings(keys, stamps, stamps.astype("<f4") / 100).distinct()[0]
    body = reports_of(index, np.array([0]), 7, readings, Readings.joined([]), timing, "site")[0]
    counts = dict(zip(cases, np.frombuffer(decode_report(body).counts, "<u2").tolist(), strict=True))
    for case, count in counts.items():
        assert count <= min(len(case), 3 * len(set(case)))
        assert all(counts.get(case[:at] + case[at + 1 :], 0) <= count for at in range(len(case))), case


def test_a_limit_a_sensor_that_proves_faster_than_its_period_loses_the_periods_that_jitter_had_filled():
    """Its first three readings are the same as those of a sensor that has sent all, with jitter."""
    stamps_s = [1.2, 2.1, 3.9, 0.3, 3]
    assert results_of(Timing(6, 2), stamps_s[:3], range(3))[0] == {0: (3, 3, 1, True)}
    assert results_of(Timing(6, 2), stamps_s, range(5))[0] == {0: (5, 2, 2, False)}


@pytest.mark.parametrize("phase_s", [0, 0.3, 1.9])
def test_a_device_with_a_listed_fast_period_is_exact_only_with_all_its_readings(phase_s):
    timing, kept = Timing(10, 10), [range(5), [1, 2, 3, 4], [0, 1, 2], [3]]
    stamps_s = [10 * window + 2 * turn + phase_s for window, own in enumerate(kept) for turn in own]
    found, _ = results_of(timing, stamps_s, range(len(stamps_s)), Traits(2).packed())
    assert [found[window][3] for window in range(4)] == [True, False, False, False]


@pytest.mark.parametrize("phase_s", [0, 0.3, 1.9])
def test_a_steady_rhythm_shows_a_reading_that_was_lost_at_either_end(phase_s):
    stamps_s = [2 * turn + phase_s for turn in range(15) if turn not in (5, 14)]
    found, _ = results_of(Timing(10, 10), stamps_s, range(13))
    assert [found[window][3] for window in range(3)] == [True, False, False]


def test_a_limit_with_no_listed_period_lost_readings_look_like_a_device_that_sends_only_changes():
    """One sends every 2 s and loses its peak. The other stays silent while its value stays the same."""
    times_s, is_heard = np.arange(0.5, 20, 2), np.array([1, 1, 1, 1, 1, 1, 0, 0, 1, 0], bool)
    calm = np.array([1, 2, 3, 4, 5, 6, 6, 6, 7, 7], float)
    assert np.array_equal(np.diff(calm, prepend=0) != 0, is_heard)
    lossy = np.where(is_heard, calm, 90)
    results = [results_of(Timing(10, 10), times_s[is_heard], each[is_heard])[0] for each in (calm, lossy)]
    assert results[0] == results[1] and results[1][1] == (2, 1, 6.5, True) and lossy[5:].mean() > 50


def test_a_mean_fills_the_periods_that_it_covers_and_must_be_of_one_that_has_ended():
    traits = Traits(2, ReadingType.MEAN_START).packed()
    found, losses = results_of(Timing(4, 1), [0, 2, 4, 30], [10, 20, 7, 1], traits)
    assert found == {0: (4, 4, 15, True), 1: (2, 2, 7, False)} and len(losses) == 1
    found, _ = results_of(Timing(2, 2), [4], [10], Traits(4, ReadingType.MEAN_END).packed())
    assert found == {1: (1, 1, 10, True)}


@pytest.mark.parametrize("values", [(80, 20), (20, 80)])
def test_two_values_of_a_long_mean_are_not_exact(values):
    found, _ = results_of(Timing(2, 2), [4, 4], values, Traits(4, ReadingType.MEAN_END).packed())
    assert found == {1: (2, 1, 20, False)}


@pytest.mark.parametrize("phase_s", [0.1, 1, 1.9])
@pytest.mark.parametrize("lost", [None, 0, 1, 2, 3, 4])
def test_a_listed_period_that_does_not_divide_the_window_shows_any_lost_reading(phase_s, lost):
    stamps_s = [phase_s + 4 * turn for turn in range(5) if turn != lost]
    found, _ = results_of(Timing(10, 10), stamps_s, range(len(stamps_s)), Traits(4).packed())
    assert [found[0][3], found[1][3]] == [lost not in (0, 1, 2), lost not in (3, 4)]
