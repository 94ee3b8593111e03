"""Hold-outs keep running, and keep to their size."""

import numpy as np
import pytest

from tests.estimator.towns import seen, town, weather
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.engine import Estimator
from vicinal.estimator.intervals import holdout


@pytest.mark.parametrize("calls", ["1", "100000", "1110", "1101", "1011", "0111", "1100", "0110"])
def test_holdouts_run_whichever_windows_learning_skips(calls, monkeypatch):
    layout, tried, choose = town(side=5), [], holdout.choose
    estimator = Estimator(layout)
    monkeypatch.setattr(holdout, "choose", lambda *given: tried.append(window) or choose(*given))
    for window, row in enumerate(weather(layout, 36)):
        estimator.observe(window, seen(row))
        if window < 8 or calls[window % len(calls)] == "1":
            estimator.learn()
    assert np.diff([*tried, 36]).max() <= 8


@pytest.mark.parametrize("dead", [None, 1])
def test_a_gateway_that_serves_most_of_the_town_is_not_hidden_whole(dead):
    random = np.random.default_rng(0)
    xy_m = random.random((600, 2)) * 1500
    gateway = np.r_[np.zeros(500, int), 1 + np.arange(100) // 10]
    geometry, age = Geometry(xy_m[np.argsort(xy_m[:, 0])], gateway), 5.0 * (gateway == dead)
    assert max(len(holdout.choose(geometry, age == 0, age, random).targets) for _ in range(50)) <= 200
