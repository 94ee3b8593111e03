"""Runs of the accuracy campaign's stories. Each of these seeds once broke the promise."""

import numpy as np
import pytest

from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import QUICK, STORIES
from benchmarks.accuracy.stories.town import Town

SMALL_STEPS = 5_300_019, 6_100_007, 8_400_004, 8_400_031
SEEDS = {
    "station": (18_002, 18_004),
    "village": (18_002,),
    "habit": (18_003, 5_000_015, 5_000_037),
    "interference": (18_003,),
    "hotspots": (18_001, 5_200_008, 6_100_012, 7_000_017, 7_000_087, 7_000_150, 7_000_174),
    "stranger": (18_001, 18_002, 6_100_006),
    "narrow": (18_001, 18_003, 18_005),
    "blaze": (18_011, 5_200_021),
    "stay": (18_003, 18_034, 18_036, 5_300_038, 6_100_003, 6_100_021, 7_000_123, *SMALL_STEPS),
}


@pytest.mark.parametrize(("story", "seed"), [(story, seed) for story in STORIES for seed in SEEDS[story]])
def test_bounds_hold_at_every_confidence(story, seed):
    outcome = judge(STORIES[story](np.random.default_rng(seed)))
    assert outcome.holds, outcome
    assert outcome.unknown < 0.1 * outcome.estimates


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="room below would keep alerts from opening")
def test_bounds_hold_through_an_unseen_event_that_lowers_readings():
    town = Town(np.random.default_rng(0), "temperature", 5, 8, QUICK, 60)
    town.truth[dark := town.gateway == 12] -= 4 * ((town.time_s - 320) / 120).clip(0, 1)
    town.silence(dark, 300)
    assert judge(town).holds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with that room no place could be all clear")
def test_places_hold_through_a_source_that_reaches_no_sensor():
    town = Town(np.random.default_rng(0), "pm25", 5, 2, QUICK, 40)
    town.xy_m, town.has_sensor = 8 * town.xy_m, ~np.isin(np.arange(50), (12, 24, 36))
    town.truth[24] += 200 * (town.time_s / 120).clip(0, 1)
    assert judge(town).holds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so small a step looks like the weather")
def test_bounds_hold_where_silent_sensors_stay_through_a_small_step():
    assert judge(STORIES["stay"](np.random.default_rng(18_053))).holds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no sensor shows how hot they are")
def test_bounds_hold_where_places_are_hotter_spots_than_any_sensor():
    assert judge(STORIES["hotspots"](np.random.default_rng(6_100_000))).holds
