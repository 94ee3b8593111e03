"""A small network that is wholly silent, after weeks of learning."""

import numpy as np

from tests.estimator.towns import dark_from, judge, layout_at, seen, taught, weather
from vicinal.estimator.history import SPAN_MAX

LAYOUT = layout_at(np.random.default_rng(0).uniform(0, 3000, (8, 2)), range(8), [0] * 8, window_s=3600)


def test_it_is_forecast_for_a_hundredth_of_the_time_that_was_learned_and_then_unknown():
    values = weather(LAYOUT, 660)
    estimator, widths = taught(LAYOUT, values[:650], learn_every=0), []
    for window in range(650, 660):
        estimates = estimator.estimate(window, seen(values[window], True))
        estimator.observe(window, seen(values[window], True))
        assert (estimates.reason == 0).tolist() == [window < 656] * 8
        if window < 656:
            verdict = judge(LAYOUT, estimates, values[window])
            assert verdict.held.all() and verdict.district_held.all()
            widths.append(verdict.width.mean())
    assert widths[-1] > max(widths[0], 4 * values.std(axis=0).mean())


def test_a_sensor_that_fell_silent_before_the_others_is_forecast_with_them():
    values = weather(LAYOUT, 651)
    estimator = taught(LAYOUT, values[:650], dark_from(values, np.arange(8) == 0, 630), learn_every=0)
    estimates = estimator.estimate(650, seen(values[650], True))
    assert not estimates.reason.any()
    assert judge(LAYOUT, estimates, values[650]).held.all()


def test_one_faulty_sensor_does_not_cost_what_was_learned_of_the_others():
    values, broken = weather(LAYOUT, 840), np.arange(8) == 3
    estimator = taught(
        LAYOUT, values[:650] + 30 * broken * np.sin(np.arange(650) / 9)[:, None], learn_every=0
    )
    estimator.forget(np.flatnonzero(broken), SPAN_MAX)
    for window in range(650, 830):
        estimator.observe(window, seen(values[window]))
    for window in range(830, 838):
        for silent, error_max in (broken, 0.6), (True, 1.5):
            estimates = estimator.estimate(window, seen(values[window], silent))
            verdict = judge(LAYOUT, estimates, values[window])
            assert not estimates.reason.any() and verdict.held.all()
            assert np.abs(verdict.error).max() < error_max
        estimator.observe(window, seen(values[window], True))
