"""Lone leaps do not spread to estimates, and shared ones do."""

import numpy as np
import pytest

from tests.estimator.towns import dark_from, hole, seen, taught, town, weather
from vicinal.core.quantities.kinds import Kind


def beside_a_hole(kind):
    layout = town(kind=kind)
    values, dark = weather(layout, 40), hole(layout, 4)
    distance = np.where(dark, np.inf, np.linalg.norm(layout.city.xy_m, axis=1))
    return layout, values, dark, int(distance.argmin())


@pytest.mark.parametrize(
    ("kind", "wrong"), [(Kind.TEMPERATURE, 60.0), (Kind.PM25, 999.9), (Kind.NOISE, 130.0)]
)
def test_a_lone_spike_moves_no_estimate(kind, wrong):
    layout, values, dark, faulty = beside_a_hole(kind)
    estimator, spiked = taught(layout, values[:39], dark_from(values, dark, 30)), values[39].copy()
    spiked[faulty] = wrong
    clean, estimates = (estimator.estimate(39, seen(now, dark)) for now in (values[39], spiked))
    assert (np.abs(estimates.mean - clean.mean) < clean.sd).all()


def test_a_plume_that_several_sensors_see_is_kept():
    layout, values, dark, middle = beside_a_hole(Kind.PM25)
    distance = np.linalg.norm(layout.city.xy_m - layout.city.xy_m[middle], axis=1)
    plume = 300 * np.exp(-((distance / 250) ** 2))
    estimator = taught(layout, values[:39], dark_from(values, dark, 30))
    estimates = estimator.estimate(39, seen(values[39] + plume, dark))
    assert estimates.mean[plume[dark].argmax()] > 80
