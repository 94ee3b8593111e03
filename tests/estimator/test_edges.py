"""Live clusters that part during an outage, with the silent ones on one side or the other."""

import numpy as np
import pytest

from tests.estimator.towns import (
    assert_run_holds,
    dark_from,
    hole,
    judge,
    layout_at,
    seen,
    taught,
    town,
    weather,
)
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.estimator.intervals import edges
from vicinal.estimator.intervals.curves import at_least

WINDOWS = np.arange(52)[:, None]
CONFIDENCES = (0.5, 0.8, 0.95, 0.99)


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


def test_bounds_hold_when_a_wide_patch_is_live_only_in_its_far_corner():
    layout = town(16, 4, kind=Kind.PM25)
    patch = layout.city.district == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * patch * (WINDOWS >= 41)
    assert_run_holds(layout, values[:46], patch & ~np.isin(layout.city.gateway, (0, 1, 16, 17)), first=40)


def widening(layout, values, dark, monkeypatch):
    """What edges add to the silent sensors' widths, as a factor."""
    estimator, widths = taught(layout, values[:-1], dark_from(values, dark, 40)), []
    for slack in edges.SLACK, 0:
        monkeypatch.setattr(edges, "SLACK", slack)
        estimates = estimator.estimate(len(values) - 1, seen(values[-1], dark))
        widths.append(judge(layout, estimates, values[-1]).width.mean())
    return widths[0] / widths[1]


@pytest.mark.parametrize("silent", [(0,), (0, 1, 6)])
def test_an_edge_that_live_clusters_screen_off_does_not_lower_the_bounds(silent, monkeypatch):
    """Only the column that is furthest from the outage cools."""
    layout = town(6, 6)
    values = 0.1 * weather(layout, 52) - 6 * (layout.city.gateway >= 30) * (WINDOWS >= 41)
    dark = np.isin(layout.city.gateway, silent)
    assert_run_holds(layout, values, dark, first=40)
    assert widening(layout, values[:49], dark, monkeypatch) < 1.1


@pytest.mark.parametrize("stays", [False, True])
@pytest.mark.parametrize(("side", "step", "windows"), [(4, 6, 1), (6, -6, 1), (10, 6, 12)])
def test_after_a_step_all_around_bounds_hold_whether_the_hole_followed_or_stayed(side, step, windows, stays):
    layout = town(side, 6)
    dark = hole(layout, side)
    values = 0.1 * weather(layout, 60) + step * ((np.arange(60)[:, None] - 41) / windows).clip(0, 1) * ~(
        dark & stays
    )
    assert_run_holds(layout, values, dark, first=40, confidences=CONFIDENCES)


def test_a_front_that_has_crossed_the_whole_town_leaves_no_edge(monkeypatch):
    layout, windows = town(8, 6), np.arange(110)[:, None]
    east = layout.city.xy_m[:, 0] - layout.city.xy_m[:, 0].min()
    values = 0.1 * weather(layout, 110) - 5 * ((50 * (windows - 42) - east) / 200).clip(0, 1)
    assert widening(layout, values, hole(layout, 4), monkeypatch) < 1.1


def test_bounds_hold_when_a_silent_patch_joins_its_live_part_across_empty_land():
    """A strip steps. It runs between two rows of gateways, and has its own only at each end."""
    block = np.array([(x, y) for x in range(8) for y in range(-2, 3) if y or x in (0, 6, 7)])
    gateway = np.repeat(np.arange(len(block)), 6)
    xy_m = 300 * block[gateway] + np.random.default_rng(0).normal(0, 30, (len(gateway), 2))
    layout, strip = layout_at(xy_m, gateway, gateway % 2, Kind.PM25), block[gateway, 1] == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * strip * (WINDOWS >= 41)
    assert_run_holds(layout, values, strip & (block[gateway, 0] == 0), first=40, confidences=CONFIDENCES)
