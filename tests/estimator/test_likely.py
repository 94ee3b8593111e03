"""The range that holds if nothing unseen is happening."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.quantities.kinds import Kind


@pytest.mark.parametrize("kind", [Kind.TEMPERATURE, Kind.PM25])
def test_in_a_calm_hole_it_holds_and_is_far_narrower_than_the_bound(kind):
    layout = town(kind=kind)
    values, dark = 20 + (weather(layout, 80) - 20) / 3, hole(layout, 12)
    estimator = taught(layout, values[:60], dark_from(values, dark, 40))
    held, shares = [], []
    for window in range(60, 80):
        estimates = estimator.estimate(window, seen(values[window], dark))
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()
        assert (estimates.likely_curves <= estimates.curves).all()
        likely = judge(layout, replace(estimates, curves=estimates.likely_curves), values[window])
        held.append(likely.held)
        shares.append(likely.width.mean() / judge(layout, estimates, values[window]).width.mean())
    assert np.mean(held) >= 0.93
    assert np.mean(shares) < 0.6
