"""Sensors that are unlike the rest, or unlike their own past, get bounds of their own."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import (
    GRID_M,
    hole,
    judge,
    last_of,
    layout_at,
    monitors,
    seen,
    taught,
    town,
    weather,
)
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator.engine import Estimator


@pytest.mark.parametrize("count", [1, 10])
def test_slow_lively_sensors_among_fast_calm_ones_get_their_own_variance(count):
    layout, random = town(side=4, each=14), np.random.default_rng(0)
    slow, turn = random.random(224) < 0.3, random.integers(6, size=224)
    values, estimator, held = (
        weather(layout, 60) + 4 * slow * random.normal(size=(60, 224)),
        Estimator(layout),
        [],
    )
    for window, row in enumerate(values):
        heard = seen(row, slow & (turn != window % 6))
        heard = replace(heard, count=np.where(slow, heard.count.clip(0, count), heard.count))
        if window == 40:
            snapshot, estimator = estimator.snapshot(), Estimator(layout)
            estimator.restore(snapshot)
        if window >= 40:
            held.append(judge(layout, estimator.estimate(window, heard), row).held)
        estimator.observe(window, heard)
        if window % 4 == 3:
            estimator.learn()
    assert np.concatenate(held).mean() >= 0.95


def calm_days(windows, seed):
    random = np.random.default_rng(seed)
    daily = 5 * np.sin(np.arange(windows) / 24 * 2 * np.pi)[:, None]
    return 18 + daily + random.normal(0, 0.5, 20) + random.normal(0, 0.15, (windows, 20))


@pytest.mark.parametrize("first", [96, 240])
def test_a_bound_allows_for_the_level_that_a_sensor_had_newly_taken(first):
    layout, values, dark = monitors(), calm_days(first + 36, 1), np.isin(np.arange(20), (6, 7, 12))
    values[first - 12 :] += 2 * dark
    estimates = last_of(layout, values, dark, first)
    assert not estimates.reason.any() and judge(layout, estimates, values[-1]).held.all()


@pytest.mark.parametrize("first", [96, 240])
def test_a_sensor_whose_swap_is_known_is_estimated_at_its_new_level(first):
    """The step is two deviations of the sensors' noise, which alone would pass for weather."""
    layout, values, dark = monitors(), calm_days(first + 36, 1), np.isin(np.arange(20), (6, 7, 12))
    values[first - 12 :] += 0.3 * dark
    estimator, errors = Estimator(layout), []
    for window, row in enumerate(values):
        heard = replace(seen(row, dark & (window >= first)), swapped_s=dark * (window >= first - 12) * 1.0)
        if window >= first + 24:
            estimates = estimator.estimate(window, heard)
            assert not estimates.reason.any()
            errors.append(judge(layout, estimates, row).error)
        estimator.observe(window, heard)
        if window % 8 == 7:
            estimator.learn()
    assert abs(np.mean(errors)) < 0.1


def test_a_week_old_small_network_widens_under_a_front_that_its_live_sensors_see():
    layout, values, dark = monitors(), calm_days(260, 2), GRID_M.sum(axis=1) <= 3000
    values[252:] += (GRID_M[:, 0] - GRID_M[:, 0].mean()) / 1500
    estimates = last_of(layout, values, dark, 240)
    assert not estimates.reason.any() and judge(layout, estimates, values[-1]).held.all()


@pytest.mark.usefixtures("_no_room")
def test_a_street_that_had_grown_loud_may_have_gone_quiet():
    layout = town(side=8, each=12, kind=Kind.NOISE)
    values, dark = 30 + weather(layout, 100), hole(layout, 4)
    values[60:90] += 40 * (np.arange(30) / 6).clip(0, 1)[:, None] * hole(layout, 1)
    assert judge(layout, last_of(layout, values, dark, 89), values[-1]).held.mean() >= 0.95


def test_bounds_allow_for_the_lone_steps_that_live_sensors_take():
    layout, random = town(side=8), np.random.default_rng(3)
    shade = (random.random((160, 512)) < 1 / 600).cumsum(axis=0) % 2 * random.uniform(0.5, 1.5, 512)
    values, dark = 20 + 0.01 * (weather(layout, 160) - 20) + shade, np.arange(512) % 4 == 0
    assert judge(layout, last_of(layout, values, dark, 80), values[-1]).held.mean() >= 0.97


def test_a_sensor_that_is_listed_far_away_by_mistake_does_not_blind_its_gateway():
    right = town(side=6, each=12)
    city, dark, values = right.city, hole(right, 4), weather(right, 41)
    xy_m = city.xy_m.copy()
    xy_m[dark.argmax()] = 3e6, -3e6
    layout = layout_at(xy_m, city.gateway, city.district)
    estimates = taught(layout, values[:40]).estimate(45, seen(values[40], dark))
    assert not estimates.reason.any()


def test_bounds_hold_when_sensors_with_levels_of_their_own_take_turns():
    layout, random = town(5, 12, block_m=120), np.random.default_rng(0)
    values = 20 + random.normal(0, 1, 300) + random.normal(0, 0.05, (66, 300))
    silent = random.integers(6, size=300) != np.arange(66)[:, None] % 6
    estimator, verdicts = taught(layout, values[:54], silent, learn_every=2), []
    for window in range(54, 66):
        heard = seen(values[window], silent[window])
        verdicts.append(judge(layout, estimator.estimate(window, heard), values[window]))
        estimator.observe(window, heard)
    assert np.concatenate([verdict.held for verdict in verdicts]).mean() >= 0.95
    assert np.mean([verdict.district_held for verdict in verdicts]) >= 0.95
