"""The second stage before calibration: whose variance is whose, and what a short baseline is worth."""

import numpy as np
import pytest

from tests.estimator.towns import hole, outage, rms, scattered, town, weather
from vicinal.core.quantities.kinds import Kind
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.local import Local
from vicinal.estimator.kriging.districts import totals
from vicinal.estimator.kriging.posterior import solve
from vicinal.estimator.members import Members


def test_lively_and_quiet_streets_each_get_their_own_variance():
    layout, sensors, streets = town(), ([], []), ([], [])
    gateway = layout.city.gateway
    for seed in range(10):
        random = np.random.default_rng(seed)
        lively = random.random(100) < 0.3
        traffic = random.normal(size=(80, 100))[:, gateway] + 1.5 * random.normal(size=(80, len(gateway)))
        values = weather(layout, 80, seed) + np.where(lively, 0.6, 0.15)[gateway] * traffic
        field = solve(*outage(layout, values, scattered(layout, seed), 60))
        error = values[-1, field.targets] - field.mean
        for kind in 0, 1:
            which = lively[gateway[field.targets]] == kind
            sensors[kind].extend(error[which] / np.sqrt(field.variance[which]))
            streets[kind].extend(field.covariance.diagonal()[field.home[which]])
    assert 0.75 < rms(sensors[0]) < 1.25
    assert 0.75 < rms(sensors[1]) < 1.25
    assert np.mean(streets[1]) > 2 * np.mean(streets[0])


@pytest.mark.parametrize("loss", ["hole", "scattered", "single sensors"])
def test_a_districts_total_has_the_variance_of_its_error(loss):
    layout, errors = town(), []
    members = Members.of(layout, Kind.TEMPERATURE)
    for seed in range(72):
        random = np.random.default_rng(seed)
        values = weather(layout, 40, seed) + random.normal(0, 0.3, (40, 800))
        singles = random.random(800) < 0.1
        dark = {"hole": hole(layout, 10), "scattered": scattered(layout, seed)}.get(loss, singles)
        arguments = outage(layout, values, dark, 30)
        field = solve(*arguments)
        found = totals(members, field)
        for district, (value, sd) in enumerate(zip(found.value, found.sd, strict=True)):
            which = found.of_target == district
            errors.append((values[-1, field.targets[which]].sum() - value) / sd)
            homes = field.home[which]
            of_clusters = field.covariance[np.ix_(homes, homes)].sum() / sd**2
            assert loss == "single sensors" or of_clusters > 0.9  # Own errors cancel over a cluster.
    assert 0.75 < rms(errors) < 1.25


def with_events(layout, seed: int) -> np.ndarray:
    """60 windows in which every street's level is its own, and now and then one is loud for a while."""
    random, gateway = np.random.default_rng(seed), layout.city.gateway
    events = np.repeat(random.random((12, 100)) < 0.02, 5, axis=0) * 4.0
    events[:5] = 0
    return weather(layout, 60, seed) + (random.normal(0, 1, 100) + events)[:, gateway]


@pytest.mark.parametrize("seed", range(3))
def test_an_event_in_the_only_windows_heard_does_not_break_the_bounds(seed):
    layout = town()
    values, dark, struck = with_events(layout, seed), hole(layout, 9), hole(layout, 1)
    values[:3, struck] += 10
    field = solve(*outage(layout, values, dark, 3))
    error, sd = values[-1, dark] - field.mean, np.sqrt(field.variance)
    assert (np.abs(error) < 2 * sd)[struck[dark]].all()
    assert np.median(sd[~struck[dark]]) < 0.4 * np.median(sd[struck[dark]])


def test_a_place_that_was_loud_for_long_is_believed():
    layout = town()
    values, dark, loud = np.tile(with_events(layout, 0), (2, 1)), hole(layout, 9), hole(layout, 1)
    values[:, loud] += 10
    field = solve(*outage(layout, values, dark, 100))
    error, sd = values[-1, dark] - field.mean, np.sqrt(field.variance)
    assert rms(error[loud[dark]]) < 1.5
    assert np.median(sd[loud[dark]]) < 2 * np.median(sd)


def test_a_swing_of_the_whole_town_that_the_kernel_never_saw_is_followed():
    layout = town()
    values, dark = weather(layout, 50), hole(layout, 12)
    geometry, history, kernel, window, now, targets = outage(layout, values, dark, 30)
    calm, swung = (solve(geometry, history, kernel, window, now + rise, targets) for rise in (0, 20))
    assert rms(swung.mean - 20 - calm.mean) < 0.3 * rms(values[-1, dark] - calm.mean)


def test_local_covariances_equal_the_definition():
    layout, random = town(20), np.random.default_rng(0)
    geometry = Geometry(layout.city.xy_m, layout.city.gateway)
    power = random.random((200, geometry.terms))
    power[:, 1:-1] *= geometry.ranges < 4 * geometry.cluster_spacing
    clusters = geometry.sensors + geometry.beside[:200, :4]
    columns = np.hstack([clusters, geometry.tree.query(geometry.clusters.xy[:200], 20)[1]])
    sites, home, confined = (
        geometry.sites.take(columns),
        geometry.home[columns],
        power * random.random(power.shape),
    )
    found, apart = Local(geometry, power, confined).among(sites, home, 4), ~np.eye(24, dtype=bool)
    for group in range(200):
        whole, part = np.tensordot(
            [power[group], confined[group]], geometry.correlation(sites.take(group)), 1
        )
        expected = whole - part * (home[group, :, None] != home[group])
        np.testing.assert_allclose(found[group][apart], expected[apart], atol=1e-4)
