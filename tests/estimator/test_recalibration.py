"""A known change of calibration carries what was learned."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.countries import country
from tests.estimator.towns import dark_from, hole, judge, layout_at, rms, seen, taught, town, weather
from vicinal.estimator.engine import Estimator


def published(layout, estimator, values, silent, windows, calibration, restart_at=None):
    """Yields each window's estimates and their verdict. `values` are as the devices read them."""
    for window in windows:
        if window == restart_at:
            state, estimator = estimator.snapshot(), Estimator(layout)
            estimator.restore(state)
        truth = values[window] * calibration[0] + calibration[1]
        heard = replace(seen(truth, silent[window]), calibration=calibration)
        estimates = estimator.estimate(window, heard)
        yield estimates, judge(layout, estimates, truth)
        estimator.observe(window, heard)
        estimator.learn()


@pytest.mark.parametrize("restart_at", [None, 20, 21])
@pytest.mark.parametrize(("gain", "spread"), [(1.04, 0), (1, 0.04), (0.75, 0.15)])
def test_new_gains_for_a_whole_country_of_slow_devices_blank_nothing(gain, spread, restart_at):
    layout, values, silent, never = country(400, 27)
    gains = gain * np.exp(np.random.default_rng(0).normal(0, spread, len(never)))
    run = layout, taught(layout, values[:20], silent), values, silent, range(20, 27), (gains, 0 * gains)
    found = list(published(*run, restart_at))
    assert np.concatenate([each.reason > 0 for each, _ in found]).mean() < 0.005
    assert np.concatenate([verdict.held for _, verdict in found]).mean() > 0.95


def test_a_recalibrated_sensor_that_was_heard_once_is_estimated_as_well_as_before():
    layout = town(side=6)
    values, dark = weather(layout, 60), hole(layout, 1)
    values[:, dark] += np.random.default_rng(1).normal(0, 0.3, (60, dark.sum()))
    silent, errors = dark_from(values, dark, 41), []
    for offset in 0, 3:
        run = taught(layout, values[:40]), values, silent, range(40, 60), (np.ones(len(dark)), offset * dark)
        errors.append(rms([verdict.error for _, verdict in list(published(layout, *run))[1:]]))
    assert errors[1] < 1.05 * errors[0]


def test_a_habit_outlasts_a_recalibration():
    layout = town(side=4, each=10)
    layout = layout_at(layout.city.xy_m, layout.city.gateway, layout.city.district, window_s=1800)
    values, park = weather(layout, 160), np.arange(160) == 55
    values[np.arange(160) % 48 >= 40] -= 6 * park
    run = taught(layout, values[:132], learn_every=0), values, dark_from(values, park, 134), range(132, 142)
    likewise = layout, *run, (np.ones(160), 1.0 * park)
    assert all(verdict.held.all() for _, verdict in published(*likewise))


def test_a_small_network_keeps_its_learned_pairs():
    layout = layout_at(np.random.default_rng(0).uniform(0, 3000, (8, 2)), range(8), [0] * 8, window_s=3600)
    values, gains = weather(layout, 400), np.linspace(0.8, 1.3, 8)
    silent, errors = dark_from(values, np.ones(8, bool), 397), []
    for calibration in (np.ones(8), np.zeros(8)), (gains, 5 - 4 * gains):
        run = taught(layout, values[:395], learn_every=0), values, silent, range(395, 400), calibration
        estimates, verdict = list(published(layout, *run))[-1]
        assert not estimates.reason.any()
        errors.append(verdict.error / calibration[0])
    np.testing.assert_allclose(*errors, atol=0.02)
