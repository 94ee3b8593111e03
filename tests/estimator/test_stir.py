"""Streets that each go their own way, and all grow livelier at once."""

import numpy as np

from tests.estimator.towns import hole, judge, seen, taught, town, weather
from vicinal.core.quantities.kinds import Kind


def test_bounds_widen_at_once_when_every_street_grows_livelier():
    held = []
    for seed in range(3):
        layout, random = town(each=12, seed=seed, kind=Kind.NOISE), np.random.default_rng(seed)
        streets = random.normal(0, 0.5, (64, 100)) * np.where(np.arange(64) < 60, 1, 10)[:, None]
        for window in range(1, 64):
            streets[window] += 0.8 * streets[window - 1]
        values, dark = 40 + weather(layout, 64, seed) + streets[:, layout.city.gateway], hole(layout, 10)
        estimator = taught(layout, values[:60], learn_every=1)
        for window in range(60, 64):
            heard = seen(values[window], dark)
            held.append(judge(layout, estimator.estimate(window, heard), values[window]).held.mean())
            estimator.observe(window, heard)
            estimator.learn()
    assert np.mean(held) > 0.75
