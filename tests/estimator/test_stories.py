"""Runs of the accuracy campaign's stories. Each of these seeds once broke the promise."""

import numpy as np
import pytest

from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import STORIES

SEEDS = {
    "station": (18_002, 18_004),
    "village": (18_002,),
    "habit": (18_003, 5_000_015, 5_000_037),
    "interference": (18_003,),
    "hotspots": (18_001, 18_007),
    "stranger": (18_001, 18_002),
    "narrow": (18_001, 18_003, 18_005),
    "blaze": (18_011,),
    "stay": (18_003, 18_034, 18_036),
}


@pytest.mark.parametrize(("story", "seed"), [(story, seed) for story in STORIES for seed in SEEDS[story]])
def test_bounds_hold_at_every_confidence(story, seed):
    outcome = judge(STORIES[story](np.random.default_rng(seed)))
    assert outcome.holds, outcome
    assert outcome.unknown < 0.1 * outcome.estimates
