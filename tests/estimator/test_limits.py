"""What no bound has room for, and what is promised there. Each has the inputs of a calm day."""

import numpy as np
import pytest

from benchmarks.accuracy.stories.judge import judge
from benchmarks.accuracy.stories.plots import QUICK
from benchmarks.accuracy.stories.town import Town
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.replay.gateways import sent_reports
from vicinal.replay.run import Replay
from vicinal.results.table import ResultStatus, district_values, place_values, sensor_values

DARK_GATEWAY, DARK_S, HOT_SPOT = 12, 300, 24


def shower(cooling_c):
    """It falls only on one dead gateway's sensors."""
    town = Town(np.random.default_rng(0), "temperature", 5, 8, QUICK, 60)
    dark = town.gateway == DARK_GATEWAY
    town.truth[dark] -= cooling_c * ((town.time_s - DARK_S - 20) / 120).clip(0, 1)
    town.silence(dark, DARK_S)
    return town


def pool(peak, gateways=7):
    """It has the stated width, at the outage's edge. It ends in a step that nothing on the rim shows."""
    town = Town(np.random.default_rng(0), "pm25", 7, 8, QUICK, 60)
    away_m = np.hypot(*(town.xy_m - town.xy_m[town.gateway == 0].mean(axis=0) - (290, 0)).T)
    dark = np.isin(town.gateway, np.arange(gateways) + 7)
    town.truth[dark & (away_m < 160)] += peak * (town.time_s >= DARK_S)
    town.silence(dark, DARK_S)
    return town


def huts(cooling_c):
    """Those that stand high up, and only those, were never heard."""
    town = Town(np.random.default_rng(0), "temperature", 7, 8, QUICK, 30)
    town.truth[high := town.scattered(80)] -= cooling_c
    town.silence(high, 0)
    return town


def bonfire(peak):
    """Its smoke is at one place, and reaches no sensor. Those are over a kilometre apart."""
    town = Town(np.random.default_rng(0), "pm25", 5, 2, QUICK, 40)
    town.xy_m, town.has_sensor = 8 * town.xy_m, ~np.isin(np.arange(50), (12, HOT_SPOT, 36))
    town.truth[HOT_SPOT] += peak * (town.time_s / 120).clip(0, 1)
    return town


def inputs(town):
    """All that nodes are given: the sensors, the places, and each report's bytes and time of arrival."""
    city, gateways = town.city, list(range(len(town.city.gateway_ids)))
    reports = [each for _, some in sent_reports(town, QUICK, DEFAULT_KINDS, gateways, 0) for each in some]
    assert len(reports) > 0.9 * len(gateways) * town.length_s / QUICK.window_s
    listed = [list(each) for each in (city.sensor_ids, city.gateway, city.district, city.lat, city.lon)]
    return listed, town.places, reports


def published(town):
    replay = Replay(town, QUICK, places=town.places)
    return replay.layouts[0], list(replay)


@pytest.mark.parametrize(("story", "size"), [(shower, 4), (pool, 300), (huts, 15), (bonfire, 200)])
def test_an_event_that_bounds_miss_has_the_inputs_of_a_calm_day_on_which_they_hold(story, size):
    case, twin = story(size), story(0)
    assert inputs(case) == inputs(twin)
    assert judge(twin).holds and not judge(case).holds


def test_the_same_pool_over_one_dead_gateway_is_covered():
    assert judge(pool(300, gateways=1)).holds


def test_the_same_shower_changes_the_inputs_once_a_live_sensor_is_under_it():
    case = shower(4)
    case.truth[0, -1] -= 4
    assert inputs(case) != inputs(shower(0))


def test_results_under_an_unseen_shower_are_marked_as_estimates_and_corrected_by_late_data():
    town = shower(4)
    town.dropped[:] = False
    town.outages = [each._replace(end_s=each.end_s - 50, late=True) for each in town.outages]
    layout, publications = published(town)
    first, *_, last = (each.block for each in publications if each.window == publications[0].window + 50)
    dark, district = town.gateway == DARK_GATEWAY, layout.row_total[town.gateway == DARK_GATEWAY][0]
    before, after = (sensor_values(layout, each.sensors, 0.95) for each in (first, last))
    assert (before.status[dark] == ResultStatus.PARTIAL).all() and not before.observed[dark].any()
    assert (before.lo[dark] > town.truth[dark, 50]).all()
    assert district_values(layout, first.summary.districts, 0.95).status[district] == ResultStatus.PARTIAL
    assert (after.status[dark] == ResultStatus.EXACT).all() and (after.version > before.version)[dark].all()
    assert after.mean[dark] == pytest.approx(town.truth[dark, 50], abs=0.01)


def test_a_place_beside_an_unseen_fire_is_marked_as_not_observed_and_the_other_places_hold():
    town = bonfire(200)
    layout, publications = published(town)
    for step, each in enumerate(publications[5:], 5):
        found, truth = place_values(layout, each.block.places, 0.95), town.truth[~town.has_sensor, step]
        assert (found.status == ResultStatus.PARTIAL).all() and not found.observed.any()
        assert ((found.lo <= truth) & (truth <= found.hi))[[0, 2]].all()


@pytest.mark.parametrize("with_places", [False, True])
def test_a_run_holds_through_the_stated_fire_in_a_large_outage_though_the_nearest_bounds_miss(with_places):
    town = Town(np.random.default_rng(0), "pm25", 8, 16, QUICK, 70)
    if with_places:
        town.has_sensor = np.arange(len(town.gateway)) % 4 > 0
    away_m = np.hypot(*(town.xy_m - town.xy_m.mean(axis=0)).T)
    town.silence(np.isin(town.gateway, np.bincount(town.gateway, away_m).argsort()[:40]), DARK_S)
    town.truth += 300 * np.outer(
        np.exp(-0.5 * (away_m / 160) ** 2), ((town.time_s - DARK_S) / 120).clip(0, 1)
    )
    outcome = judge(town)
    assert outcome.holds and not outcome.unknown
    assert outcome.held[5] < 0.99
