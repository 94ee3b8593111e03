"""Bounds hold over a run with one event that no live sensor sees, up to the strength in the manual."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import assert_run_holds, dark_from, hole, judge, seen, taught, town, weather
from vicinal.core.kinds import LEQ, Kind, Kinds
from vicinal.core.spread import offsets_at
from vicinal.core.timing import Timing
from vicinal.estimator.engine import Estimator

WINDOWS = np.arange(80)[:, None]


def with_source(kind, peak, gateways, each=12):
    layout = town(8, each, kind=kind)
    dark, xy_m = hole(layout, gateways), layout.city.xy_m
    shape = np.exp(-0.5 * ((xy_m - xy_m[dark].mean(axis=0)) ** 2).sum(axis=1) / 160**2)
    return layout, 20 + weather(layout, 80) + peak * shape * ((WINDOWS - 46) / 12).clip(0, 1), dark


def pooled(layout, values, dark, confidence=0.95):
    """The share of the sensors' bounds that hold. Unknown results would not count, so there are none."""
    estimator, held = taught(layout, values[:40]), []
    for window in range(40, len(values)):
        estimates = estimator.estimate(window, seen(values[window], dark))
        assert not estimates.reason.any()
        held.append(judge(layout, estimates, values[window], confidence).held[estimates.rows < layout.owned])
        estimator.observe(window, seen(values[window], dark))
        estimator.learn()
    return np.mean(held)


@pytest.mark.parametrize(
    ("kind", "peak", "gateways"),
    [
        (Kind.PM25, 300, 12),
        (Kind.PM25, 300, 24),
        (Kind.NOISE, 20, 2),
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


@pytest.mark.xfail(strict=True, reason="nothing says how strong its sources are")
def test_bounds_hold_through_a_source_of_a_kind_that_names_none():
    assert pooled(*with_source(Kinds().named("no2").code, 300, 12)) >= 0.93


@pytest.mark.xfail(strict=True, reason="no live sensor could rule a source out, so none gets room")
def test_bounds_hold_through_a_source_among_sensors_that_stand_far_apart():
    layout = town(6, 1, kind=Kind.PM25, block_m=1500)
    dark = hole(layout, 4, (4500, 4500))
    smoke = 300 * (np.arange(36) == dark.argmax()) * ((WINDOWS[:60] - 46) / 12).clip(0, 1)
    assert pooled(layout, 20 + weather(layout, 60) + smoke, dark) >= 0.93


@pytest.mark.xfail(strict=True, reason="a slow sensor gets no room until it is overdue")
def test_bounds_hold_through_a_source_that_falls_between_slow_sensors_readings():
    layout = replace(town(6, 1, kind=Kind.PM25), timing=Timing(300, 30))
    values, waiting = weather(layout, 61), (WINDOWS[:61] + np.arange(36)) % 12 > 0
    values[60] += 300 * hole(layout, 6, (900, 900)) * waiting[60]
    estimates = taught(layout, values[:60], waiting).estimate(60, seen(values[60], waiting[60]))
    assert judge(layout, estimates, values[60]).held.mean() >= 0.93


@pytest.mark.parametrize(("kind", "peak"), [(Kind.PM25, 300), (Kind.NOISE, 20)])
def test_bounds_hold_through_a_source_in_a_sparse_network(kind, peak):
    assert pooled(*with_source(kind, peak, 12, each=1)) >= 0.93


def test_bounds_hold_when_a_sharp_edged_patch_steps_and_is_mostly_silent():
    layout = town(6, 8, kind=Kind.PM25)
    patch = layout.city.district == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * patch * (WINDOWS[:52] >= 45)
    assert pooled(layout, values, patch & ~np.isin(layout.city.gateway, (0, 1, 6))) >= 0.93


@pytest.mark.parametrize(
    ("side", "each", "live", "confidence"),
    [(8, 4, (0, 1, 2, 3, 8, 9, 16), 0.8), (8, 4, (0, 1, 2, 3, 8, 9, 16), 0.99), (4, 8, (0, 1), 0.95)],
)
def test_bounds_hold_when_such_a_patch_is_live_only_on_its_far_side(side, each, live, confidence):
    layout = town(side, each, kind=Kind.PM25)
    patch = layout.city.district == 0
    values = 38 + 0.1 * weather(layout, 52) - 25 * patch * (WINDOWS[:52] >= 41)
    assert (
        pooled(layout, values, patch & ~np.isin(layout.city.gateway, live), confidence) >= confidence - 0.02
    )


@pytest.mark.xfail(strict=True, reason="the live sensors read just what they would if the patch had kept up")
def test_bounds_hold_when_all_but_a_wholly_silent_patch_steps():
    layout = town(6, 8, kind=Kind.PM25)
    patch = layout.city.district == 0
    assert pooled(layout, 13 + 0.1 * weather(layout, 52) + 25 * ~patch * (WINDOWS[:52] >= 45), patch) >= 0.93


@pytest.mark.parametrize(("step", "each"), [(-5, 12), (5, 12), (-5, 1)])
def test_bounds_hold_through_a_front_that_enters_a_silent_edge(step, each):
    layout = town(8, each, block_m=300 if each > 1 else 400)
    east = layout.city.xy_m[:, 0] - layout.city.xy_m[:, 0].min()
    values = weather(layout, 80) + step * ((20 * (WINDOWS - 48) - east) / 200).clip(0, 1)
    assert pooled(layout, values, layout.city.gateway < 16) >= 0.93


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize(("kind", "block_m"), [(Kind.TEMPERATURE, 1500), (Kind.PM25, 300)])
def test_sensors_that_send_hourly_get_no_room_between_their_readings(kind, block_m, restarted):
    layout = replace(town(6, 1, kind=kind, block_m=block_m), timing=Timing(300, 30))
    values = weather(layout, 61)
    waiting = (WINDOWS[:61] + np.random.default_rng(0).integers(12, size=36)) % 12 > 0
    estimator = taught(layout, values[:60], waiting)
    if restarted:
        snapshot, estimator = estimator.snapshot(), Estimator(layout)
        estimator.restore(snapshot)
    assert judge(layout, estimator.estimate(60, seen(values[60], waiting[60])), values[60]).width.max() < 6


def test_a_district_has_room_for_a_fire_too():
    assert_run_holds(*with_source(Kind.PM25, 280, 16), 40)


def widths(kind, gateways):
    """After five silent minutes: the sensors' median 95% width, and the widest district's, as averages."""
    layout = town(16 if gateways > 12 else 8, 12, kind=kind)
    values, dark = weather(layout, 61), hole(layout, gateways, (150, 150))
    estimator = taught(layout, values[:60], dark_from(values, dark, 30), learn_every=10)
    estimates = estimator.estimate(60, seen(values[60], dark))
    assert not estimates.reason.any() and not any(each.reason for each in estimates.holes)
    curves, size = offsets_at(estimates.curves, 0.95).sum(axis=1), layout.total_size
    of_districts = [
        np.sqrt(each.covariance.sum()) * curves[each.shape] / size[each.total]
        for each in estimates.holes
        if layout.total_channel[each.total] != LEQ
    ]
    return np.median(judge(layout, estimates, values[60]).width), max(of_districts)


@pytest.mark.parametrize(
    ("kind", "gateways", "of_sensors", "of_districts"),
    [
        (Kind.TEMPERATURE, 1, 3.4, 0.14),
        (Kind.TEMPERATURE, 12, 5.5, 1.1),
        (Kind.TEMPERATURE, 60, 4.6, 0.73),
        (Kind.PM25, 1, 1.8, 0.07),
        (Kind.PM25, 12, 53, 20),
        (Kind.PM25, 60, 64, 5.9),
        (Kind.NOISE, 1, 12, 0.72),
        (Kind.NOISE, 12, 15, 2.0),
        (Kind.NOISE, 60, 4.8, 0.79),
    ],
)
def test_widths_with_the_room_do_not_run_away(kind, gateways, of_sensors, of_districts):
    """The figures are those of 0.3.0. A change that adds over a quarter to one should be a choice."""
    assert (np.array(widths(kind, gateways)) < 1.25 * np.array([of_sensors, of_districts])).all()
