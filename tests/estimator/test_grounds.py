"""Where something was never measured, a result is unknown or has a bound that allows for that."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import (
    GRID_M,
    dark_from,
    hole,
    judge,
    last_of,
    monitors,
    seen,
    taught,
    town,
    weather,
)
from vicinal.core.bounds.estimates import Reason
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.layout import Layout
from vicinal.estimator.engine import Estimator
from vicinal.estimator.history import SPAN_MAX


def all_unknown(estimates):
    return estimates.reason.all() and all(each.reason for each in estimates.holes)


def test_a_week_old_small_network_that_is_wholly_silent_is_unknown():
    layout = monitors()
    assert all_unknown(last_of(layout, weather(layout, 205), np.ones(20, bool), 200))


def test_a_week_old_small_networks_silent_island_is_unknown():
    remote = np.arange(20) >= 15
    layout = monitors(GRID_M + 20_000.0 * remote[:, None])
    estimates = last_of(layout, weather(layout, 205), remote | (np.arange(20) == 7), 200)
    assert estimates.reason.tolist() == [Reason.KNOWN] + [Reason.NO_NEIGHBOURS] * 5


@pytest.mark.parametrize("windows", [100, 205])
def test_a_district_is_unknown_if_a_quarter_of_it_is_a_silent_island(windows):
    remote = np.arange(20) >= 15
    layout = monitors(GRID_M + 20_000.0 * remote[:, None])
    assert all_unknown(last_of(layout, weather(layout, windows), remote, windows - 5))


@pytest.mark.parametrize("never", [[7], [7, 9, 11]])
def test_a_week_old_small_networks_district_allows_for_sensors_that_were_never_heard(never):
    layout, dark = monitors(), np.isin(np.arange(20), never)
    values = 20 + 0.1 * weather(layout, 205) + 2 * dark
    estimates = last_of(layout, values, dark, 0)
    assert estimates.reason.all() and bool(estimates.holes[0].reason) == (len(never) > 1)
    assert len(never) > 1 or judge(layout, estimates, values[-1]).district_held.all()


@pytest.mark.parametrize("live", [[0], [0, 20], [0, 1, 20, 21]])
def test_a_pole_or_two_do_not_vouch_for_sensors_that_were_never_heard(live):
    layout = monitors(np.r_[GRID_M, GRID_M[:2] + 1])
    assert all_unknown(last_of(layout, weather(layout, 30), ~np.isin(np.arange(22), live), 0))


def test_sensors_at_their_floor_do_not_vouch_for_one_that_was_never_heard():
    layout, dark = monitors(), np.arange(20) == 7
    assert last_of(layout, np.zeros((30, 20)), dark, 0).reason.tolist() == [Reason.NEVER_SEEN]
    assert last_of(layout, weather(layout, 30), dark, 0).reason.tolist() == [Reason.KNOWN]


@pytest.mark.parametrize("each", [8, 14])
def test_the_first_gateway_does_not_vouch_for_the_others(each):
    layout = town(side=4, each=each, kind=Kind.NOISE)
    assert all_unknown(last_of(layout, weather(layout, 20), layout.city.gateway > 0, 0))


def test_a_district_that_was_mostly_never_heard_is_unknown_although_its_sensors_are_not():
    layout = town(side=8)
    estimates = last_of(layout, weather(layout, 12), hole(layout, 12, (600, 600)), 0)
    assert not estimates.reason.all()
    assert max(estimates.holes, key=lambda each: each.total).reason == Reason.UNVOUCHED


def test_the_last_live_sensor_vouches_only_for_as_long_as_others_were_heard_beside_it():
    layout, dark = monitors(window_s=60), np.arange(20) > 0
    values = weather(layout, 60)
    assert not last_of(layout, values[:30], dark, 20).reason.any()
    assert all_unknown(last_of(layout, values, dark, 20))


def test_a_sensors_level_outlasts_the_history():
    layout = town(side=5)
    dark = hole(layout, 1)
    values = weather(layout, 340) + 8 * dark
    estimator = taught(layout, values[:40])
    for window, row in zip(range(40, 4 * SPAN_MAX, 220), values[40:], strict=False):
        estimator.observe(window, seen(row, dark))
    estimates = estimator.estimate(window + 1, seen(row, dark))
    verdict = judge(layout, estimates, row)
    assert abs(verdict.error.mean()) < 3
    assert verdict.held.all() and verdict.district_held.all()


@pytest.mark.parametrize("born", [False, True])
def test_cells_that_are_joined_bring_the_levels_of_all_their_silent_sensors(born):
    layout = town(side=8)
    west = layout.city.xy_m[:, 0] < 0
    dark = hole(layout, 1, (-900, 0)) | hole(layout, 1, (900, 0))
    values, snapshots = weather(layout, 83) + 8 * dark, []
    for part, first in (west, 50), (~west, 70):
        half = Layout(layout.city.take(np.flatnonzero(part)), int(part.sum()), layout.timing)
        own = values[:80, part]
        snapshots.append(taught(half, own, dark_from(own, dark[part], first), learn_every=20).snapshot())
    joined = Estimator(layout)
    joined.assume_past()
    if born:
        joined.observe(80, seen(values[80], dark))
    for snapshot in snapshots:
        joined.add(snapshot)
    estimates = joined.estimate(81, seen(values[81], dark))
    verdict = judge(layout, estimates, values[81])
    assert not estimates.reason.any() and np.abs(verdict.error).max() < 2
    assert verdict.held.all() and verdict.district_held.all()


@pytest.mark.parametrize(("sensors", "known"), [(1, True), (20, False)])
def test_a_few_sensors_with_no_past_leave_their_district_known_in_an_outage(sensors, known):
    layout = town(side=6)
    values, dark = weather(layout, 41), layout.city.district == 0
    estimator = taught(layout, values[:40])
    estimator.forget(np.flatnonzero(dark)[:sensors], SPAN_MAX)
    (district,) = estimator.estimate(40, seen(values[40], dark)).holes
    assert (district.reason == Reason.KNOWN) == known


@pytest.mark.parametrize(("kind", "apart"), [(Kind.TEMPERATURE, -3), (Kind.PM25, 25)])
def test_a_district_allows_for_a_few_sensors_whose_levels_were_lost_with_the_model(kind, apart):
    layout = town(side=8, kind=kind)
    dark = hole(layout, 1, (450, 450))
    values, estimator = 20 + 0.1 * weather(layout, 41) + apart * dark, Estimator(layout)
    estimator.assume_past()
    for window in range(40):
        estimator.observe(window, seen(values[window], dark))
    estimator.learn()
    estimates = estimator.estimate(40, seen(values[40], dark))
    assert estimates.reason.all() and not estimates.holes[0].reason
    assert judge(layout, estimates, values[40]).district_held.all()


def test_a_week_old_small_network_does_not_carry_a_muted_sensors_fault_into_its_estimate():
    layout, muted = monitors(), np.arange(20) == 7
    values = 20 + 0.3 * weather(layout, 210)
    estimator = taught(layout, values[:200] + 2.8 * muted)
    estimator.forget(np.flatnonzero(muted), SPAN_MAX)
    for window in range(200, 210):
        heard = replace(seen(values[window], muted), suspect=muted)
        estimates = estimator.estimate(window, heard)
        verdict = judge(layout, estimates, values[window])
        assert not estimates.reason.any() and verdict.held.all() and verdict.district_held.all()
        estimator.observe(window, heard)
        estimator.learn()


@pytest.mark.parametrize("swapped", [False, True])
@pytest.mark.parametrize("gateways", [1, 36])
def test_bounds_hold_after_a_calibration_whether_or_not_it_stands_for_a_new_device(swapped, gateways):
    layout = town(side=6)
    values, dark, changed = weather(layout, 110), hole(layout, 1), hole(layout, gateways)
    values[80:] += 3 * changed * (not swapped)
    calibration, estimator = (np.ones(len(dark)), 3.0 * changed), taught(layout, values[:80])
    early = dark & (gateways > 1)  # These are never heard in the new calibration.
    for window in range(80, 110):
        heard = replace(seen(values[window], dark if window >= 83 else early), calibration=calibration)
        if window >= 83:
            estimates = estimator.estimate(window, heard)
            assert (judge(layout, estimates, values[window]).held | (estimates.reason > 0)).mean() >= 0.85
            assert estimates.reason.all() or abs(judge(layout, estimates, values[window]).error.mean()) < 0.7
            assert gateways > 1 or not estimates.reason.any()
        estimator.observe(window, heard)
        estimator.learn()


def test_a_sensor_whose_past_was_dropped_is_unknown_until_it_is_heard():
    layout = town(side=6)
    values, dark = weather(layout, 44), hole(layout, 1)
    estimator = taught(layout, values[:40])
    estimator.forget(np.flatnonzero(dark), SPAN_MAX)
    assert estimator.estimate(40, seen(values[40], dark)).reason.all()
    estimator.observe(40, seen(values[40]))
    assert not estimator.estimate(41, seen(values[41], dark)).reason.any()
