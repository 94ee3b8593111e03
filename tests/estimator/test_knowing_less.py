"""Knowing less of a sensor never narrows its bound, and what was seen of it is not forgotten."""

from dataclasses import replace
from itertools import pairwise
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.estimator.engine import Estimator
from vicinal.estimator.plume import pools

NOW = 30
ROUNDING = 0.75
"""Rows share their curves, and each history has a kernel of its own."""


def reaches(estimates):
    """How far the bounds of the sensors, and then of their districts' sums, reach upward at each knot."""
    of_districts = [
        np.sqrt(each.covariance.sum()) * estimates.curves[each.shape, 1] for each in estimates.holes
    ]
    return np.vstack([estimates.sd[:, None] * estimates.curves[estimates.shape, 1], of_districts])


@settings(max_examples=12, derandomize=True, deadline=None)
@given(st.integers(0, 999), st.sampled_from([Kind.PM25, Kind.TEMPERATURE]), st.integers(1, 24))
def test_hiding_more_of_some_sensors_past_never_narrows_their_bounds(seed, kind, count):
    layout = town(6, 8, seed, kind)
    # The air is still, since what the rim seems to show is evidence, and depends on when a silence began.
    values, dark = 20 + 0.05 * weather(layout, NOW + 1, seed), hole(layout, 3)
    dark &= dark.cumsum() <= count

    def hidden_from(first, **suspects):
        estimator = taught(layout, values[:NOW], dark_from(values, dark, first), learn_every=10)
        return reaches(estimator.estimate(NOW, replace(seen(values[NOW], dark), **suspects)))

    ladder = [hidden_from(first) for first in (NOW, NOW - 4, NOW - 12, 0)]
    suspect = hidden_from(0, suspect=dark, suspect_since=(np.flatnonzero(dark), NOW - 12))
    for more_known, less_known in [*pairwise(ladder), (ladder[2], suspect)]:
        assert (less_known >= ROUNDING * more_known).all()


def district_ladder(seed, kind):
    """One district's reach, as the outage around it grows from one sensor to 16 gateways."""
    layout = town(6, 8, seed, kind)
    values, first, ladder = 20 + 0.05 * weather(layout, NOW + 1, seed), hole(layout, 1), []
    for dark in first & (first.cumsum() == 1), first, *(hole(layout, each) for each in (3, 8, 12, 13, 16)):
        estimator = taught(layout, values[:NOW], dark_from(values, dark, NOW - 12), learn_every=10)
        found = estimator.estimate(NOW, seen(values[NOW], dark))
        district = [each.total for each in found.holes].index(layout.row_total[first.argmax()])
        ladder.append(reaches(found)[len(found.rows) + district])
    return ladder


@settings(max_examples=8, derandomize=True, deadline=None)
@given(st.integers(0, 999), st.sampled_from([Kind.PM25, Kind.TEMPERATURE]))
def test_hiding_more_neighbours_never_narrows_a_districts_bound(seed, kind):
    """A sensor's room for a source does shrink, since one source touches less of a larger outage.

    So does a district's, once, where the outage grows too large to have room for a pool.
    """
    ladder = district_ladder(seed, kind)
    for rungs in ladder[:3], ladder[:1] + ladder[3:]:
        assert (np.array(rungs) >= ROUNDING * np.maximum.accumulate(rungs)).all()


@settings(max_examples=8, derandomize=True, deadline=None)
@given(st.integers(0, 999), st.sampled_from([Kind.PM25, Kind.TEMPERATURE]))
def test_with_no_room_for_pools_it_never_narrows_at_all(seed, kind):
    with patch.object(pools, "TARGETS_MAX", 0):
        ladder = district_ladder(seed, kind)
    assert (np.array(ladder) >= ROUNDING * np.maximum.accumulate(ladder)).all()


def test_a_window_that_is_estimated_after_its_outage_has_ended_has_the_room_of_its_own_time():
    layout = town(6, 8, kind=Kind.PM25)
    values, dark, ups = weather(layout, NOW + 4), hole(layout, 3), []
    silent = dark_from(values, dark, 15) & ~dark_from(values, dark, NOW + 1)
    for end in NOW, NOW + 4:
        ups.append(reaches(taught(layout, values[:end], silent).estimate(NOW, seen(values[NOW], dark))))
    assert (ups[1] >= ROUNDING * ups[0])[:, 3].all()


def test_a_sensor_that_was_never_heard_does_not_take_the_room_for_a_front_from_others():
    layout = town(8, 12)
    values, edge = weather(layout, NOW + 1), layout.city.gateway < 16
    lows = []
    for unheard in False, np.arange(len(edge)) == 500:
        estimator = taught(layout, values[:NOW], dark_from(values, edge, 18) | unheard)
        found = estimator.estimate(NOW, seen(values[NOW], edge | unheard))
        lows.append((found.sd * found.curves[found.shape, 0, 3])[edge[found.rows]].mean())
    assert lows[1] > ROUNDING * lows[0] > 2


def restored(estimator, layout):
    """An estimator that has only the snapshot, and whose sensors come in another order, as after a recut."""
    other = replace(layout, city=layout.city.take(np.arange(len(layout.city))[::-1]))
    (fresh := Estimator(other)).restore(estimator.snapshot())
    return fresh, other


@pytest.mark.parametrize("late", [False, True], ids=["heard", "delivered late"])
def test_a_habit_outlasts_a_recut(late):
    layout = replace(town(5, 8), timing=Timing(3600, 360))
    park, night = hole(layout, 1), np.arange(72) % 24 >= 20
    values = 0.2 * weather(layout, 72) - 2.5 * np.outer(night, park)
    silent = np.outer(night & (late | (np.arange(72) > 60)), park)
    estimator = taught(layout, values[:71], silent, learn_every=10)
    for window in np.flatnonzero(night[:60] & late).tolist():
        estimator.observe(window, seen(values[window]))
    estimator, layout = restored(estimator, layout)
    truth = values[71, ::-1]
    verdict = judge(layout, estimator.estimate(71, seen(truth, park[::-1])), truth, 0.5)
    assert verdict.held.all() and verdict.district_held.all()


def test_a_stations_means_outlast_a_recut_and_move_no_estimate():
    layout = town(5, 8, kind=Kind.PM25)
    values, station = weather(layout, NOW + 1), np.arange(200) == 100
    estimator = taught(layout, values[:NOW], dark_from(values, station, 0))
    mean = np.array([100]), np.array([900.0]), np.array([6])
    estimator.observe(NOW - 2, replace(seen(values[NOW - 2], station), means=mean))
    estimator, layout = restored(estimator, layout)
    truth = np.where(station, 900, values[NOW])[::-1]
    estimates = estimator.estimate(NOW, seen(truth, station[::-1]))
    verdict = judge(layout, estimates, truth, 0.5)
    assert verdict.held.all() and verdict.district_held.all() and estimates.mean < 30


@pytest.mark.parametrize("count", [1, 2])
def test_broken_sensors_on_the_rim_are_not_taken_for_a_stronger_fire(count):
    layout = town(8, 12, kind=Kind.PM25)
    values, dark = weather(layout, NOW + 1), hole(layout, 12)
    estimator = taught(layout, values[:NOW], dark_from(values, dark, 15))
    away_m = np.hypot(*(layout.city.xy_m - layout.city.xy_m[hole(layout, 13) & ~dark][0]).T)
    broken = ~dark & (away_m < np.sort(away_m[~dark])[count])
    now = replace(seen(values[NOW], dark | broken), suspect=broken)
    apart = np.flatnonzero(broken), np.full(count, 5000.0), np.full(count, NOW)
    calm, alarmed = (estimator.estimate(NOW, each) for each in (now, replace(now, apart=apart)))
    assert reaches(alarmed)[:, 3].max() < 1.1 * reaches(calm)[:, 3].max()


@pytest.mark.parametrize("daily", [False, True])
def test_heat_on_the_rim_is_a_stronger_source_unless_it_comes_every_day(daily):
    layout = replace(town(6, 8), timing=Timing(3600, 360))
    dark, hours = hole(layout, 4), np.arange(61)
    noon = (hours % 24 >= 11) & (hours % 24 <= 12) & (daily | (hours > 48))
    values = 0.2 * weather(layout, 61) + 10 * np.outer(noon, hole(layout, 5) & ~dark)
    estimator = taught(layout, values[:60], dark_from(values, dark, 57), learn_every=10)
    found = estimator.estimate(60, seen(values[60], dark))
    assert (reaches(found)[: dark.sum(), 0].max() > 16) != daily


def test_bounds_hold_from_the_first_window_of_a_step_that_comes_every_night():
    layout, minute = replace(town(5, 8), timing=Timing(300, 30)), 5 * np.arange(559) % 1440
    street = hole(layout, 1)
    values = 0.1 * weather(layout, 559) - 2.5 * np.outer((minute >= 1350) | (minute < 360), street)
    estimator = taught(layout, values[:-1], dark_from(values, street, 557), learn_every=186)
    verdict = judge(layout, estimator.estimate(558, seen(values[-1], street)), values[-1], 0.5)
    assert verdict.held.all() and verdict.district_held.all()
