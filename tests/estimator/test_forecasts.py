"""A small network that is wholly silent, after weeks of learning."""

import numpy as np

from tests.estimator.towns import judge, layout_at, seen, taught, weather


def test_it_is_forecast_for_a_hundredth_of_the_time_that_was_learned_and_then_unknown():
    xy_m = np.random.default_rng(0).uniform(0, 3000, (8, 2))
    layout = layout_at(xy_m, range(8), [0] * 8, window_s=3600)
    values = weather(layout, 660)
    estimator, widths = taught(layout, values[:650], learn_every=0), []
    for window in range(650, 660):
        estimates = estimator.estimate(window, seen(values[window], True))
        estimator.observe(window, seen(values[window], True))
        assert (estimates.reason == 0).tolist() == [window < 656] * 8
        if window < 656:
            verdict = judge(layout, estimates, values[window])
            assert verdict.held.all() and verdict.district_held.all()
            widths.append(verdict.width.mean())
    assert widths[-1] > max(widths[0], 4 * values.std(axis=0).mean())
