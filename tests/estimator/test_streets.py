"""Towns in which a gateway serves one long street, and noise is not shared with the streets that cross it."""

import numpy as np
import pytest

from tests.estimator.towns import layout_at, outage, rms, scattered, town, weather
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.intervals import holdout
from vicinal.estimator.kriging.posterior import solve

STREETS, EACH, LENGTH_M = 100, 16, 900


def street_town(seed: int = 0):
    random, gateway = np.random.default_rng(seed), np.repeat(np.arange(STREETS), EACH)
    middle = (np.stack(np.divmod(gateway, 10), axis=1) + random.random((STREETS, 2))[gateway]) * 300
    heading = np.eye(2)[random.integers(2, size=STREETS)][gateway]
    along_m = LENGTH_M * random.uniform(-0.5, 0.5, (len(gateway), 1))
    return layout_at(middle + heading * along_m, gateway, gateway // 25)


def traffic(layout, seed: int) -> np.ndarray:
    """(80, sensors), of variance 1: new in every window, and smooth along each street."""
    random, city = np.random.default_rng(seed), layout.city
    waves = np.exp(1j * city.xy_m.sum(axis=1)[:, None] * random.normal(size=(STREETS, 8))[city.gateway] / 200)
    sizes = random.normal(size=(80, STREETS, 8, 2)) @ (1, 1j)
    return (sizes[:, city.gateway] * waves).real.sum(axis=2) / np.sqrt(8)


def test_long_thin_gateways_are_the_clusters_of_what_goes_by_street_unless_they_are_mingled():
    city = street_town().city
    by_street, by_map = (Geometry(city.xy_m, city.gateway, flag) for flag in (True, False))
    mingled = Geometry(city.xy_m, np.random.default_rng(0).permutation(city.gateway), by_street=True)
    np.testing.assert_array_equal(by_street.cluster, city.gateway)
    np.testing.assert_array_equal(mingled.cluster, by_map.cluster)
    assert by_map.blur < by_street.blur / 2


def test_a_small_network_has_its_gateways_as_clusters_only_if_asked_and_there_are_enough():
    city = town(3).city
    assert not Geometry(city.xy_m, city.gateway).clustered
    np.testing.assert_array_equal(Geometry(city.xy_m, city.gateway, by_street=True).cluster, city.gateway)
    assert not Geometry(city.xy_m, city.gateway // 3, by_street=True).clustered


@pytest.mark.parametrize("side", [4, 10])
def test_holdouts_of_a_dead_gateway_hide_whole_gateways_even_if_those_are_not_the_clusters(side):
    city, random = town(side).city, np.random.default_rng(0)
    gateway = random.permutation(city.gateway)
    geometry, dead = Geometry(city.xy_m, gateway), gateway == 3
    for _ in range(30):
        targets = holdout.choose(geometry, ~dead, 5.0 * dead, random).targets
        np.testing.assert_array_equal(targets, np.flatnonzero(np.isin(gateway, gateway[targets])))


def test_holdouts_of_single_sensors_hide_single_sensors():
    city, random = town().city, np.random.default_rng(0)
    geometry, dead = Geometry(city.xy_m, city.gateway), np.arange(len(city)) % 80 == 0
    hidden = [holdout.choose(geometry, ~dead, 5.0 * dead, random).targets for _ in range(30)]
    assert np.median([np.bincount(city.gateway[targets]).max() for targets in hidden]) == 1


@pytest.mark.parametrize("seed", range(3))
def test_a_crossing_street_is_not_taken_as_evidence(seed):
    layout = street_town(seed)
    values, errors, scores = 60 + traffic(layout, seed), [], []
    for last in range(70, 80):
        dark = scattered(layout, last)
        field = solve(*outage(layout, values[: last + 1], dark, 60, by_street=True))
        errors.append((values[last, dark] - field.mean, values[last, dark] - values[:60, dark].mean(axis=0)))
        scores.append(errors[-1][0] / np.sqrt(field.variance))
    ours, by_own_past = np.concatenate(errors, axis=1)
    assert rms(ours) < 1.04 * rms(by_own_past)
    assert 0.85 < rms(scores) < 1.15


def test_a_street_with_slow_spells_gets_a_wider_bound_than_a_steady_one():
    layout, steady, unsteady = street_town(), [], []
    for seed in range(12):
        random, dark = np.random.default_rng(seed), scattered(layout, seed)
        restless = (random.random(STREETS) < 0.3)[layout.city.gateway]
        spells = np.repeat(random.normal(0, 2, (10, STREETS)), 8, axis=0)[:, layout.city.gateway]
        values = 60 + traffic(layout, seed) + restless * spells
        field = solve(*outage(layout, values, dark, 60, by_street=True))
        steady.extend(field.variance[~restless[dark]])
        unsteady.extend(field.variance[restless[dark]])
    assert 0.8 < np.mean(steady) < 1.5  # It has been 1, but a spell may yet come.
    assert np.mean(unsteady) > 2.5 * np.mean(steady)


def test_weather_is_not_taken_to_be_confined():
    layout = town()
    kernel = outage(layout, weather(layout, 60), scattered(layout, 0), 50)[2]
    assert kernel.confined[:, :-1].sum() < 0.05 * kernel.still[1:-1, :-1].sum()
