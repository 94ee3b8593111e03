"""Live clusters that part during an outage, with the silent ones on one side or the other."""

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, hole, judge, layout_at, seen, taught, town, weather
from vicinal.core.kinds import Kind, Kinds
from vicinal.estimator.intervals import edges
from vicinal.estimator.intervals.curves import at_least

WINDOWS = np.arange(52)[:, None]
CONFIDENCES = (0.5, 0.8, 0.95, 0.99)
ALL_RIM = pytest.mark.xfail(strict=True, reason="in so small a town, every live cluster is near the outage")


def stepped_disc(side, step):
    """A round patch across all four districts steps. Its western gateways are silent."""
    layout = town(side, 4, seed=3)
    city, middle = layout.city, layout.city.xy_m.mean(axis=0)
    patch = hole(layout, side**2 // 4, middle)
    west = np.unique(city.gateway[patch])[: side**2 // 6]
    return layout, 0.1 * weather(layout, 52, 3) + step * patch * (WINDOWS >= 41), np.isin(city.gateway, west)


def offsets(estimates):
    return estimates.sd[:, None, None] * estimates.curves[estimates.shape]


@pytest.mark.parametrize(("side", "step"), [(8, 5), (10, -5)])
def test_bounds_hold_when_a_patch_that_follows_no_border_steps(side, step):
    assert_run_holds(*stepped_disc(side, step), first=40, confidences=CONFIDENCES)


@pytest.mark.parametrize("steps", [(3, -1, 2, -3, 1, -2), (0, 2, 0, -3, 3, -2, -1, 1)])
def test_bounds_hold_when_a_few_gateways_move_apart_and_the_silent_ones_less(steps):
    gateway = np.repeat(np.arange(len(steps)), 12)
    xy_m = 300 * (np.column_stack(np.divmod(gateway, 2)) + np.random.default_rng(0).random((len(gateway), 2)))
    layout, steps = layout_at(xy_m, gateway, gateway % 2, Kinds().named("no2").code), np.take(steps, gateway)
    values = 30 + 0.2 * weather(layout, 52) + 5 * steps * ((WINDOWS - 41) / 5).clip(0, 1)
    assert_run_holds(layout, values, np.abs(steps) == 2, first=40, confidences=CONFIDENCES)


@pytest.mark.parametrize("step", [0, 5])
def test_an_edge_only_widens_bounds_and_without_one_they_are_as_they_were(step, monkeypatch):
    layout, values, dark = stepped_disc(8, step)
    estimator = taught(layout, values[:48], dark & (WINDOWS >= 40))
    found = estimator.estimate(48, seen(values[48], dark))
    monkeypatch.setattr(edges, "SLACK", 0)
    plain = estimator.estimate(48, seen(values[48], dark))
    assert np.array_equal(found.mean, plain.mean)
    assert (offsets(found) >= offsets(plain)).all()
    assert (offsets(found) > offsets(plain)).any() == bool(step)


def test_a_least_width_is_met_closely_and_changes_no_other_row():
    random = np.random.default_rng(0)
    table, shape = random.random((3, 2, 6)).cumsum(axis=2), random.integers(3, size=200)
    least = random.exponential(2, (2, 200)) * (random.random((2, 200)) < 0.5)
    wider, places = at_least(table, shape, least)
    assert (wider[places] >= np.maximum(table[shape], least.T[:, :, None])).all()
    assert (wider[places] <= np.maximum(table[shape], 1.1 * least.T[:, :, None])).all()


@pytest.mark.xfail(strict=True, reason="the live clusters that are nearest all lie outside the patch")
def test_bounds_hold_when_a_wide_patch_is_live_only_in_its_far_corner():
    layout = town(16, 4, kind=Kind.PM25)
    patch = layout.city.district == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * patch * (WINDOWS >= 41)
    assert_run_holds(layout, values[:46], patch & ~np.isin(layout.city.gateway, (0, 1, 16, 17)), first=40)


@pytest.mark.parametrize(
    ("side", "silent"), [(6, (0,)), (6, (0, 1, 6)), pytest.param(4, (0,), marks=ALL_RIM)]
)
def test_an_edge_that_live_clusters_screen_off_does_not_lower_the_bounds(side, silent, monkeypatch):
    """All of the town warms but for the column that is furthest from the outage."""
    layout = town(side, 6)
    values = 0.1 * weather(layout, 52) + 6 * (layout.city.gateway < side**2 - side) * (WINDOWS >= 41)
    dark = np.isin(layout.city.gateway, silent)
    assert_run_holds(layout, values, dark, first=40)

    def widths():
        estimates = taught(layout, values[:48], dark & (WINDOWS >= 40)).estimate(48, seen(values[48], dark))
        return judge(layout, estimates, values[48]).width

    found = widths()
    monkeypatch.setattr(edges, "SLACK", 0)
    assert found.mean() < 1.1 * widths().mean()


def test_bounds_hold_when_a_silent_patch_joins_its_live_part_across_empty_land():
    """A strip steps. It runs between two rows of gateways, and has its own only at each end."""
    block = np.array([(x, y) for x in range(8) for y in range(-2, 3) if y or x in (0, 6, 7)])
    gateway = np.repeat(np.arange(len(block)), 6)
    xy_m = 300 * block[gateway] + np.random.default_rng(0).normal(0, 30, (len(gateway), 2))
    layout, strip = layout_at(xy_m, gateway, gateway % 2, Kind.PM25), block[gateway, 1] == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * strip * (WINDOWS >= 41)
    assert_run_holds(layout, values, strip & (block[gateway, 0] == 0), first=40, confidences=CONFIDENCES)
