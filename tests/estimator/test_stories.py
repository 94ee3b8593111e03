"""Runs of the accuracy campaign's stories. Each of these seeds once broke the promise."""

import numpy as np
import pytest

from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import STORIES

HOTTER_THAN_ANY_SENSOR = 6_100_000, 7_000_274, 7_000_715, 8_300_000, 5_000_007, 5_200_027
SMALL_STEPS = 18_053, 5_300_019, 6_100_007, 8_400_004, 8_400_031
SEEDS = {
    "station": (18_002, 18_004),
    "village": (18_002,),
    "habit": (18_003, 5_000_015, 5_000_037),
    "interference": (18_003,),
    "hotspots": (
        18_001,
        5_200_008,
        6_100_012,
        7_000_017,
        7_000_087,
        7_000_150,
        7_000_174,
        *HOTTER_THAN_ANY_SENSOR,
    ),
    "stranger": (18_001, 18_002, 6_100_006),
    "narrow": (18_001, 18_003, 18_005),
    "blaze": (18_011, 5_200_021, 14_020_087),
    "stay": (18_003, 18_034, 18_036, 5_300_038, 6_100_003, 6_100_021, 7_000_123, 27_400_000, *SMALL_STEPS),
    "nudge": (13_030_015, 13_030_049, 13_030_113, 15_000_022, 27_100_030, 27_100_035),
}


@pytest.mark.parametrize(("story", "seed"), [(story, seed) for story in STORIES for seed in SEEDS[story]])
def test_bounds_hold_at_every_confidence(story, seed):
    outcome = judge(STORIES[story](np.random.default_rng(seed)))
    assert outcome.holds, outcome
    assert outcome.unknown < 0.1 * outcome.estimates
