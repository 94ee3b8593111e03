"""Sensors that move apart during an outage, as they never did before it."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, hole, judge, seen, taught, town, weather
from tests.screening.town import Town
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.estimator.intervals import witnesses
from vicinal.results.table import sensor_values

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


@pytest.mark.parametrize("confidence", [0.8, 0.95, 0.99])
@pytest.mark.parametrize("seed", [0, 1])
def test_smoke_at_two_live_sensors_amid_silent_ones_does_not_lift_the_lower_bounds(seed, confidence):
    layout = town(8, 1, seed, kind=Kind.PM25)
    pair = hole(layout, 2, (-750, -750))
    values = weather(layout, 90, seed) - 8 + 1000 * RISE * pair
    assert_run_holds(
        layout, values, hole(layout, 18, (-750, -750)) & ~pair, first=50, confidences=[confidence]
    )


def test_sensors_that_the_sun_has_made_suspect_are_witnesses_too():
    place = Town("temperature", each=8)
    sunny, dark = place.rng.random(288) < 0.125, np.isin(place.gateway, (7, 8, 9, 13, 14, 15, 19, 20, 21))
    for window in range(110):
        truth = place.air(22, 0.1) + 5 * sunny * np.clip((window - 42) / 40, 0, 1)
        block = place.publish(np.where(dark & (window >= 40), np.nan, truth), learn=window % 5 == 4)
    values = sensor_values(place.layout, block.sensors, 0.95)
    assert values.suspect[sunny & ~dark].all()
    assert ((values.lo <= truth) & (truth <= values.hi))[dark].all()


def test_learned_pairs_hold_when_a_heat_wave_warms_each_station_by_its_own_amount():
    layout = replace(town(5, 1, block_m=1500), timing=Timing(3600, 360))
    random, days = np.random.default_rng(0), np.arange(250)[:, None] / 24
    values = 0.3 * weather(layout, 250) + 3 * np.sin(2 * np.pi * days) + random.normal(0, 0.1, (250, 25))
    values += (days - 8.5).clip(0) * random.normal(2, 0.5, 25)
    assert_run_holds(layout, values, np.arange(25) % 4 == 1, first=200)


def test_bounds_hold_when_one_of_six_silent_sensors_moves_further_than_any_live_one():
    layout = town(6, 1, block_m=1500)
    dark = np.arange(36) % 7 == 0
    assert_run_holds(layout, sunrise(layout, 2.5 * (np.arange(36) == 14)), dark, first=50)
