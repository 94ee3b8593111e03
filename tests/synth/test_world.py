import numpy as np
import pytest
from scipy.stats import kurtosis, skew

from vicinal.core.quantities.kinds import Kind
from vicinal.synth import World, make_city
from vicinal.synth.gaussian import GaussianWorld
from vicinal.synth.scenarios import SCENARIOS, build

START_S = 1_750_068_000


@pytest.mark.parametrize("name", SCENARIOS)
def test_any_subset_at_any_time_gives_the_same_values(name):
    whole, part = (build(name, 6, 10, seed=5) for _ in range(2))
    everyone = np.arange(len(whole.city))
    readings = whole.world.readings(everyone, whole.start_s, 600)
    dropped = whole.dropped(everyone, whole.start_s, 600)
    rng = np.random.default_rng(0)
    for count, seconds in (1, 1), (7, 1), (40, 13), (300, 10), (100, 100), (0, 5):
        sensors, first = rng.choice(everyone, count), int(rng.integers(250, 500))
        asked, cut = (sensors, whole.start_s + first, seconds), np.s_[sensors, first : first + seconds]
        np.testing.assert_array_equal(part.world.readings(*asked), readings[cut])
        np.testing.assert_array_equal(part.dropped(*asked), dropped[cut])


def test_a_machine_needs_only_its_own_sensors_and_the_seed_matters():
    city = make_city(8, 1)
    mine, local = city.members[3], np.arange(len(city.members[3]))
    readings = World(city, 1).readings(mine, START_S, 20)
    np.testing.assert_array_equal(World(city.take(mine), 1).readings(local, START_S, 20), readings)
    assert np.mean(World(city, 2).readings(mine, START_S, 20) == readings) < 0.05


@pytest.mark.parametrize("kind", Kind)
def test_changes_are_correlated_in_space_and_time_and_only_heat_is_thin_tailed(kind):
    city = make_city(100, 1)
    sensors = np.flatnonzero(city.kind == kind)[::2]
    values = World(city, 1).readings(sensors, START_S, 1800).astype(float)
    anomaly = values - values.mean(axis=1, keepdims=True)
    assert np.corrcoef(anomaly[:, 1:].ravel(), anomaly[:, :-1].ravel())[0, 1] > 0.7
    means = values.reshape(len(sensors), -1, 10).mean(axis=2)
    change = means[:, 12:] - means[:, :-12]
    distance = np.linalg.norm(city.xy_m[sensors, None] - city.xy_m[sensors], axis=2)
    correlation = np.corrcoef(change)
    assert correlation[(distance > 0) & (distance < 80)].mean() > 0.3 + correlation[distance > 3000].mean()
    if kind == Kind.TEMPERATURE:
        assert abs(kurtosis(change.ravel())) < 1
    else:
        assert kurtosis(change.ravel()) > 2
        assert skew(anomaly.ravel()) > 0.3


def test_afternoons_are_warmer_and_louder_than_nights():
    city = make_city(8, 1)
    world, everyone = World(city, 1), np.arange(len(city))
    rise = world.readings(everyone, START_S + 6 * 3600, 10) - world.readings(everyone, START_S - 7 * 3600, 10)
    assert rise[city.kind == Kind.TEMPERATURE].mean() > 4
    assert rise[city.kind == Kind.NOISE].mean() > 3


def test_the_gaussian_world_has_the_covariance_that_it_states():
    city = make_city(4, 0)
    sensors = np.flatnonzero(city.kind == Kind.PM25)[::5]
    worlds = [GaussianWorld(city, seed) for seed in range(400)]
    draws = np.array([world.readings(sensors, START_S, 70) for world in worlds], float) - worlds[0].mean(1)
    averages = np.hstack([draws[..., lag : lag + 10].mean(axis=2) for lag in (0, 10, 60)])
    xy_m, time_s = np.tile(worlds[0].xy_m[sensors], (3, 1)), np.repeat([0.0, 10, 60], len(sensors))
    distance_m = np.linalg.norm(xy_m[:, None] - xy_m, axis=2)
    stated = worlds[0].covariance(Kind.PM25, distance_m, time_s[:, None] - time_s, seconds=10)
    white = np.linalg.solve(np.linalg.cholesky(stated), averages.T)
    assert white.var() == pytest.approx(1, abs=0.04)
    assert np.abs(np.cov(white) - np.eye(len(white))).max() < 0.25
    assert abs(kurtosis(white.ravel())) < 0.15
