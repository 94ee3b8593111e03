"""Bounds under what real fleets do: slow sensors, readings lost for their value, floors and fires."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import hole, judge, layout_at, seen, taught, town, weather
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator.engine import Estimator


def verdicts(layout, values, silent, first=0, rejected=False):
    """From window `first` on, of those windows that have any estimates."""
    estimator, found = Estimator(layout), []
    for window, (row, dark) in enumerate(zip(values, silent, strict=True)):
        heard = replace(seen(row, dark), rejected=dark & rejected)
        if window >= first and dark.any():
            estimates = estimator.estimate(window, heard)
            assert np.mean(estimates.reason > 0) < 0.2
            found.append(judge(layout, estimates, row))
        estimator.observe(window, heard)
        estimator.learn()
    return found


def assert_held(found):
    assert np.concatenate([each.held for each in found]).mean() >= 0.93
    assert np.concatenate([each.district_held for each in found]).mean() >= 0.93


@pytest.mark.parametrize("period", [2, 3, 6])
def test_sensors_that_are_slower_than_the_window_do_not_overshoot_a_rise(period):
    layout, windows = town(8, 17, kind=Kind.PM25), np.arange(80)[:, None]
    values = 12 * np.exp(0.15 * (weather(layout, 80) - 20)) + 60 * ((windows - 40) / 20).clip(0, 1)
    phase = np.random.default_rng(period).integers(period, size=len(layout.city))
    found = verdicts(layout, values, (windows + phase) % period > 0, first=20)
    assert_held(found)
    assert max(abs(each.error.mean()) for each in found) < 1.5


@pytest.mark.usefixtures("_no_room")
@pytest.mark.parametrize("period", [6, 12])
def test_a_small_network_whose_sensors_take_turns_holds_its_bounds_through_a_rise(period):
    layout, windows = town(4, 4), np.arange(140)[:, None]
    values = weather(layout, 140) + 3 * ((windows - 70) / 60).clip(0, 1)
    phase = np.random.default_rng(period).permutation(len(layout.city))
    found = verdicts(layout, values, (windows + phase) % period > 0, first=30)
    assert_held(found)
    assert np.mean([each.width.mean() for each in found]) < 3


def test_a_small_network_whose_sensors_take_turns_follows_smoke_closely():
    layout, windows = town(5, 4, seed=6, kind=Kind.PM25), np.arange(120)[:, None]
    values = 12 * np.exp(0.15 * (weather(layout, 120) - 20)) + 60 * ((windows - 60) / 20).clip(0, 1)
    phase = np.random.default_rng(6).integers(12, size=len(layout.city))
    found = verdicts(layout, values, (windows + phase) % 12 > 0, first=40)
    assert_held(found)
    assert np.abs([each.error.mean() for each in found]).mean() < 1


def test_sensors_that_are_silent_because_of_the_frost_do_not_bias_a_district_out_of_its_bound():
    layout = town(8, 17)
    values = 1 + 0.3 * (weather(layout, 90) - 20) - np.linspace(0, 1.2, 90)[:, None]
    values += np.random.default_rng(0).normal(0, 0.1, values.shape)
    buggy = np.random.default_rng(1).random(len(layout.city)) < 0.3
    assert_held(verdicts(layout, values, buggy & (values < 0), first=40, rejected=True))


@pytest.mark.parametrize("kind", [Kind.TEMPERATURE, Kind.PM25, Kind.NOISE])
@pytest.mark.parametrize("floor", [0.0, 1.0, 2.0])
def test_bounds_hold_where_most_sensors_sit_at_their_floor(kind, floor):
    layout = town(8, 12, kind=kind)
    values = 30 + (3 * (weather(layout, 70, seed=int(floor)) - 20 - floor)).clip(0).round(1)
    found = verdicts(layout, values, (np.arange(70)[:, None] >= 40) & hole(layout, 9), first=40)
    plain = [
        replace(each, held=each.held[:108], district_held=each.district_held[:: len(each.held) // 108])
        for each in found
    ]
    assert_held(plain)


@pytest.mark.parametrize("sign", [1, -1])
def test_a_town_that_has_sunk_to_its_floor_or_risen_to_its_ceiling_is_not_unknown(sign):
    layout, windows = town(8, 12), np.arange(70)[:, None]
    values = 30 + sign * (weather(layout, 70) - 19 - 6 * ((windows - 30) / 15).clip(0, 1)).clip(0)
    assert_held(verdicts(layout, values, (windows >= 40) & hole(layout, 4), first=40))


def test_estimates_do_not_run_away_after_hours_in_which_every_sensor_sat_at_its_floor():
    layout, windows = town(5, 16, kind=Kind.NOISE), np.arange(1000)[:, None]
    values = np.tile(4 * weather(layout, 250) - 25, (4, 1)) - windows / 4
    values, silent = values.clip(20), (windows >= 40) & hole(layout, 2)
    estimator = taught(layout, values[:-1], silent, learn_every=25)
    verdict = judge(layout, estimator.estimate(999, seen(values[-1], silent[-1])), values[-1])
    assert np.abs(verdict.error).max() < 10
    assert verdict.held.mean() >= 0.93


@pytest.mark.usefixtures("_no_room")
def test_upper_bounds_follow_a_plume_that_only_the_rim_can_see():
    layout = town(12, kind=Kind.PM25)
    east, north = layout.city.xy_m.T
    sd_m = 150 + 0.15 * east.clip(0)
    shape = 150 / sd_m * np.exp(-0.5 * ((north / sd_m) ** 2 + (east.clip(max=0) / 150) ** 2))
    grown = ((10 * (np.arange(90)[:, None] - 55) - east.clip(0) / 4) / 90).clip(0, 1)
    calm, silent = weather(layout, 90, wind_m=40 + 0j), (np.arange(90)[:, None] >= 50) & hole(layout, 12)
    without, smoky = (verdicts(layout, calm + peak * shape * grown, silent, first=75) for peak in (0, 200))
    assert_held(smoky)
    assert np.mean([each.width for each in smoky]) > 5 * np.mean([each.width for each in without])


@pytest.mark.usefixtures("_no_room")
def test_smoke_at_the_rim_leaves_room_for_heat_that_stays_inside_the_hole():
    layout = town(12, 16, kind=np.where(np.arange(12 * 12 * 16) % 2, Kind.PM25, Kind.TEMPERATURE))
    (east, north), warm = layout.city.xy_m.T, layout.city.kind == Kind.TEMPERATURE
    sd_m = 150 + 0.15 * east.clip(0)
    smoke = 400 * 150 / sd_m * np.exp(-0.5 * ((north / sd_m) ** 2 + (east.clip(max=0) / 150) ** 2))
    heat = 2 * np.exp(-0.5 * (((east - 150) / 130) ** 2 + (north / 130) ** 2))
    grown = ((10 * (np.arange(80)[:, None] - 55) - east.clip(0) / 4) / 90).clip(0, 1)
    calm = 20 + np.where(warm, 0.1, 1) * (weather(layout, 80, wind_m=40 + 0j) - 20)
    silent = (np.arange(80)[:, None] >= 50) & hole(layout, 6)
    unseen, smoky = (
        verdicts(layout, calm + np.where(warm, heat, share * smoke) * grown, silent, first=79)[0]
        for share in (0, 1)
    )
    assert unseen.held[warm[silent[-1]]].mean() < 0.8
    assert smoky.held[warm[silent[-1]]].mean() >= 0.93


@pytest.mark.usefixtures("_no_room")
def test_noise_bounds_widen_when_the_whole_town_grows_louder():
    layout = town(kind=Kind.NOISE)
    values, silent = 40 + weather(layout, 60), (np.arange(60)[:, None] >= 45) & hole(layout, 9)
    rise = 5 * ((np.arange(60)[:, None] - 50) / 5).clip(0, 1)
    calm, loud = (verdicts(layout, values + each, silent, first=59)[0] for each in (0, rise))
    assert loud.width.mean() > 2 * calm.width.mean()


def test_a_small_network_with_five_minute_windows_is_not_unknown():
    random = np.random.default_rng(1)
    layout = layout_at(random.random((8, 2)) * 6000, np.arange(8), np.arange(8) % 2, Kind.PM25, 300)
    local = np.zeros((400, 8))
    for window in range(1, 400):
        local[window] = 0.9 * local[window - 1] + random.normal(0, 0.04, 8)
    region = 0.05 * random.standard_t(4, (400, 1)).cumsum(axis=0)
    values = 10 * np.exp(region + local + random.normal(0, 0.06, local.shape))
    silent = (np.arange(400)[:, None] // 40 - np.arange(8)) % 8 == 0
    silent[:40] = False
    assert_held(verdicts(layout, values, silent))


@pytest.mark.filterwarnings("error")
def test_a_small_network_is_still_estimated_after_all_its_recent_readings_are_forgotten():
    layout = town(3, 4)
    values, dark = weather(layout, 21), hole(layout, 2)
    estimator = taught(layout, values[:20])
    estimator.forget(np.arange(len(layout.city)), 10)
    assert np.isfinite(estimator.estimate(20, seen(values[20], dark)).mean).all()
