"""Sensors that move apart during an outage, as they never did before it."""

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, hole, judge, seen, taught, town, weather
from vicinal.core.kinds import Kind
from vicinal.estimator.intervals import witnesses

RISE = ((np.arange(90)[:, None] - 51) / 8).clip(0, 1)


def sunrise(layout, gain):
    return 0.1 * weather(layout, 90) + RISE * (6 + gain)


@pytest.mark.parametrize("each", [1, 8])
def test_bounds_hold_when_the_sun_rises_on_some_gateways_and_not_on_others(each):
    layout = town(6, each, block_m=1500 * each**0.5)
    sunny = np.random.default_rng(0).random(36) < 0.3
    assert_run_holds(layout, sunrise(layout, 2.5 * sunny[layout.city.gateway]), hole(layout, 6), first=50)


def test_any_silent_sensor_may_be_one_of_the_few_in_the_sun():
    layout = town(6, 12, block_m=5000)
    sunny, dark = np.random.default_rng(0).random((2, len(layout.city))) < [[0.12], [0.3]]
    values = sunrise(layout, 2.5 * sunny)
    estimator = taught(layout, values[:50])
    for window in range(50, 70):
        estimator.observe(window, seen(values[window], dark))
    verdict = judge(layout, estimator.estimate(70, seen(values[70], dark)), values[70])
    assert verdict.held.all() and verdict.width.min() > 2 * 2.5


def test_a_sunrise_that_all_share_costs_next_to_no_width(monkeypatch):
    layout = town(6, 8, block_m=4000)

    def width():
        verdicts = assert_run_holds(layout, sunrise(layout, 0), hole(layout, 6), first=50)
        return np.mean([verdict.width for verdict in verdicts])

    with_witnesses = width()
    monkeypatch.setattr(witnesses, "SLACK", 0)
    assert with_witnesses < 1.1 * width()


@pytest.mark.parametrize("seed", [0, 1])
def test_smoke_at_two_live_sensors_amid_silent_ones_does_not_lift_the_lower_bounds(seed):
    layout = town(8, 1, seed, kind=Kind.PM25)
    pair = hole(layout, 2, (-750, -750))
    values = weather(layout, 90, seed) - 8 + 1000 * RISE * pair
    assert_run_holds(layout, values, hole(layout, 18, (-750, -750)) & ~pair, first=50, confidences=[0.95])
