"""Sources of the stated strength and width that are not the bell that the search tries, or not as slow."""

import numpy as np
import pytest

from tests.estimator.towns import dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.kinds import Kind

LAYOUT, DARK_FROM = town(6, 12, kind=Kind.PM25), 40
DARK = hole(LAYOUT, 1, (150, 150))
AWAY_M = np.hypot(*(LAYOUT.city.xy_m - LAYOUT.city.xy_m[DARK].mean(axis=0)).T)
BELL, FLAT = np.exp(-0.5 * (AWAY_M / 40) ** 2), DARK & (AWAY_M < 160)


def missed(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    ("shape", "rise_windows", "window"),
    [
        pytest.param(BELL, 12, 60, id="bell"),
        pytest.param(FLAT, 12, 60, id="flat", marks=missed("a calm rim rules out a bell's tail")),
        pytest.param(BELL, 1, 41, id="sudden", marks=missed("the room takes two minutes to grow")),
    ],
)
def test_a_district_holds_the_stated_source_at_one_dead_gateway(shape, rise_windows, window):
    grown = ((np.arange(window + 1) - DARK_FROM + 1) / rise_windows).clip(0, 1)
    values = weather(LAYOUT, window + 1) + 300 * np.outer(grown, shape)
    estimator = taught(LAYOUT, values[:window], dark_from(values, DARK, DARK_FROM), learn_every=20)
    estimates = estimator.estimate(window, seen(values[window], DARK))
    assert judge(LAYOUT, estimates, values[window]).district_held.all()
