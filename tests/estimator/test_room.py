"""Bounds hold over a run with one event that no live sensor sees, up to the strength in the manual."""

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.kinds import Kind

WINDOWS = np.arange(80)[:, None]


def with_source(kind, peak, gateways):
    layout = town(8, 12, kind=kind)
    dark, xy_m = hole(layout, gateways), layout.city.xy_m
    shape = np.exp(-0.5 * ((xy_m - xy_m[dark].mean(axis=0)) ** 2).sum(axis=1) / 160**2)
    return layout, 20 + weather(layout, 80) + peak * shape * ((WINDOWS - 46) / 12).clip(0, 1), dark


def pooled(layout, values, dark):
    """The share of the sensors' 95% bounds that hold. Unknown results would not count, so there are none."""
    estimator, held = taught(layout, values[:40]), []
    for window in range(40, len(values)):
        estimates = estimator.estimate(window, seen(values[window], dark))
        assert not estimates.reason.any()
        held.append(judge(layout, estimates, values[window]).held[estimates.rows < layout.owned])
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()
    return np.mean(held)


@pytest.mark.parametrize(
    ("kind", "peak", "gateways"),
    [
        (Kind.PM25, 300, 12),
        (Kind.PM25, 300, 24),
        (Kind.NOISE, 20, 6),
        (Kind.NOISE, 20, 12),
        (Kind.TEMPERATURE, 7, 16),
    ],
)
def test_bounds_hold_through_a_source_among_the_silent_sensors(kind, peak, gateways):
    assert pooled(*with_source(kind, peak, gateways)) >= 0.93


@pytest.mark.xfail(strict=True, reason="no bound short of the kind's range covers a source of any strength")
def test_bounds_hold_through_a_source_that_is_ten_times_stronger():
    assert pooled(*with_source(Kind.PM25, 3000, 24)) >= 0.93


@pytest.mark.parametrize("step", [-5, 5])
def test_bounds_hold_through_a_front_that_enters_a_silent_edge(step):
    layout = town(8, 12)
    east = layout.city.xy_m[:, 0] - layout.city.xy_m[:, 0].min()
    values = weather(layout, 80) + step * ((20 * (WINDOWS - 48) - east) / 200).clip(0, 1)
    assert pooled(layout, values, layout.city.gateway < 16) >= 0.93


def test_a_district_has_room_for_a_fire_too():
    assert_run_holds(*with_source(Kind.PM25, 280, 16), 40)


def test_a_single_dead_gateway_has_little_room():
    layout = town(8, 12, kind=Kind.PM25)
    values, dark = weather(layout, 70), hole(layout, 1, (150, 150))
    estimates = taught(layout, values[:69], dark_from(values, dark, 40)).estimate(69, seen(values[69], dark))
    assert np.median(judge(layout, estimates, values[69]).width) < 10
