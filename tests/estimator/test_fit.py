"""The fit of the clusters' covariance: its derivatives, the wind that it finds, and what it must ignore."""

from dataclasses import replace

import numpy as np
import pytest

from tests.estimator.towns import hole, rms, town, weather
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import MOVING, TIME_TERMS, Drift, Flow
from vicinal.estimator.covariance.space_time import covariances
from vicinal.estimator.fit import advection, optical_flow, whittle
from vicinal.estimator.fit.likelihood import Likelihood, Tile
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.history import History
from vicinal.estimator.kriging import solver
from vicinal.estimator.kriging.posterior import solve
from vicinal.estimator.stepwise import finished


def fitted(layout, values, last=1):
    """The geometry, the history before the last window, and the kernels of the `last` windows."""
    geometry = Geometry(layout.city.xy_m, layout.city.gateway)
    history, fitter, kernels = History(geometry), Fitter(geometry), [None]
    for window, row in enumerate(values):
        if window >= len(values) - last:
            kernels.append(finished(fitter.fit(history, window, history.columns(row), kernels[-1])))
        if window < len(values) - 1:
            history.add(window, row)
    return geometry, history, kernels[1:]


@pytest.mark.parametrize("seed", range(3))
def test_the_slope_equals_differences_of_the_likelihood_under_the_solvers_covariance(seed):
    layout, random, edges = town(4, 10), np.random.default_rng(seed), np.array([0, 1, 3, 8, 20])
    geometry = Geometry(layout.city.xy_m, layout.city.gateway)
    sites, squared = geometry.clusters, (geometry.cluster_spacing * np.array([1.0, 2.5])) ** 2
    in_space, values = geometry.correlation(sites), random.normal(size=(4, len(sites)))
    values[random.random(values.shape) < 0.15] = np.nan
    known = ~np.isnan(values)
    still = random.uniform(0.01, 0.1, (geometry.terms, TIME_TERMS))
    still[0], still[-1, -1] = 3, 1e4  # With a level this uncertain, the solver's addition to it is nothing.
    velocity = complex(*random.normal(0, 0.5, 2))
    drifts = [Drift(velocity, squared, 3 * squared, random.uniform(0.1, 0.5, (2, len(MOVING))))]

    def log_likelihood(packed):
        moved, carried = advection._unpacked(packed, still, drifts)
        lower = covariances(Flow(moved, tuple(carried)), edges, sites, in_space, known, ~known)[0]
        root = np.linalg.cholesky(lower)
        return -np.log(root.diagonal()).sum() - (np.linalg.solve(root, values[known]) ** 2).sum() / 2

    slope, _, _ = finished(Likelihood(edges, still, drifts, 0.0).of([Tile(values, in_space, sites.apart())]))
    packed = advection._packed(still, drifts)
    which = np.r_[random.choice(still.size - 1, 10), still.size : len(packed)]
    steps = 0.01 * np.eye(len(packed))[which]
    differences = [(log_likelihood(packed + step) - log_likelihood(packed - step)) / 0.02 for step in steps]
    assert np.abs(differences).max() > 0.2
    np.testing.assert_allclose(slope[which], differences, atol=0.003, rtol=0.02)


@pytest.mark.parametrize("seed", range(4))
def test_a_wind_is_found_steadily_from_any_side(seed):
    layout, wind_m = town(10, 5, seed), (25 + 15 * seed) * np.exp(1j * (np.pi + 1.7 * seed))
    geometry, _, kernels = fitted(layout, weather(layout, 70, seed, wind_m), last=8)
    ratios = (
        np.array([optical_flow.prevailing(kernel.flow.drifts) for kernel in kernels])
        * geometry.spacing_m
        / wind_m
    )
    assert np.abs(ratios[1:] - 1).max() < 0.25


@pytest.mark.parametrize("seed", range(6))
def test_a_field_that_stays_put_has_no_wind(seed):
    layout = town(10, 5, seed)
    _, _, kernels = fitted(layout, weather(layout, 70, seed), last=6)
    assert not any(optical_flow.prevailing(kernel.flow.drifts) for kernel in kernels)


def test_drifts_that_agree_add_up_to_a_wind_and_eddies_outrank_a_front():
    def drift(velocity, clarity, front=False):
        return Drift(velocity, np.ones(1), np.ones(1), np.ones((1, len(MOVING))), front, clarity=clarity)

    weak = drift(2 + 0.2j, 0.6)
    assert (
        optical_flow.prevailing([])
        == optical_flow.prevailing([weak])
        == optical_flow.prevailing([weak, drift(-2, -5)])
        == 0
    )
    assert optical_flow.prevailing([drift(2, 1.2), drift(-2, 0.6)]) == 0
    assert optical_flow.prevailing([weak, drift(2 - 0.2j, 0.6, front=True)]) == pytest.approx(2)
    assert optical_flow.prevailing([weak, drift(2 - 0.2j, 0.6), drift(12j, 9, front=True)]) == pytest.approx(
        2
    )


@pytest.mark.parametrize("wind_m", [0j, 40j])
def test_two_kinds_of_a_small_town_tell_wind_from_calm_within_three_minutes(wind_m):
    layout, found_m = town(8, 5), []
    for seed in range(0, 16, 2):
        fits = [fitted(layout, weather(layout, 18, seed + kind, wind_m), last=4) for kind in (0, 1)]
        drifts = [drift for _, _, kernels in fits for drift in kernels[-1].flow.drifts]
        found_m.append(optical_flow.prevailing(drifts) * fits[0][0].spacing_m)
    assert np.mean(np.abs(np.array(found_m) - wind_m) <= 0.5 * abs(wind_m)) >= 7 / 8


def test_the_wind_sharpens_estimates(monkeypatch):
    layout, errors = town(16, 5), []
    centres_m = [(east, north) for east in (-900, 0, 900) for north in (-900, 0, 900)]
    for clarity_min in np.inf, optical_flow.CLARITY_MIN:
        monkeypatch.setattr(optical_flow, "CLARITY_MIN", clarity_min)
        for seed in range(3):
            values = weather(layout, 70, seed, 45 - 30j)
            geometry, history, (kernel,) = fitted(layout, values)
            for centre_m in centres_m:
                targets = np.flatnonzero(hole(layout, 24, centre_m))
                field = solve(geometry, history, kernel, 69, values[69], targets, hidden_for=25)
                errors.append(rms(field.mean - values[69, targets]))
    without, with_wind = np.reshape(errors, (2, -1))
    assert rms(with_wind) < 0.8 * rms(without)


def test_a_front_is_followed_apart_from_the_wind():
    layout, wind_m, front_m = town(14, 4), 25j, 100.0
    ahead = layout.city.xy_m[:, 0] - front_m * (np.arange(80)[:, None] - 75)
    geometry, _, kernels = fitted(layout, weather(layout, 80, 0, wind_m) + 2 * np.tanh(-ahead / 400), last=8)
    eddies, front = (drift.velocity * geometry.spacing_m for drift in kernels[-1].flow.drifts)
    assert abs(eddies / wind_m - 1) < 0.3
    assert abs(front / front_m - 1) < 0.15


@pytest.mark.parametrize("seed", range(3))
def test_a_trend_of_the_whole_city_changes_no_estimate(seed):
    layout, random = town(), np.random.default_rng(seed)
    silent = (np.arange(90)[:, None] > random.integers(30, 75, 100)[layout.city.gateway]) & hole(layout, 12)
    targets, errors = np.flatnonzero(silent[-1]), []
    for trend in 0, 0.2:
        values = weather(layout, 90, seed, range_m=900) + trend * np.arange(90)[:, None]
        geometry, history, (kernel,) = fitted(layout, np.where(silent, np.nan, values))
        field = solve(geometry, history, kernel, 89, values[-1], targets)
        errors.append(rms(field.mean - values[-1, targets]))
    assert errors[1] < 1.1 * errors[0]


def test_energies_of_very_different_sizes_are_all_matched():
    random = np.random.default_rng(0)
    for _ in range(30):
        design = np.eye(12) + (random.random((12, 12)) < 0.1)
        energy = design @ 10 ** random.uniform(-3, 4, 12)
        ratio = design @ whittle._match(energy, np.ones(12), design) / energy
        assert np.abs(np.log(ratio)).max() < 0.7


def test_a_patch_whose_solver_is_used_again_gives_the_same_answer(monkeypatch):
    layout = town()
    values, dark = weather(layout, 50, wind_m=40 + 0j), hole(layout, 12)
    values[30:, dark] = np.nan
    geometry, history, (kernel,) = fitted(layout, values)
    targets, other = np.flatnonzero(dark), np.flatnonzero(hole(layout, 14))
    afresh = [solve(geometry, history, replace(kernel), 49, values[49], each) for each in (targets, other)]

    solve(geometry, history, kernel, 49, values[48], targets)
    with monkeypatch.context() as patched:
        patched.delattr(solver, "Solver")
        ahead = solve(geometry, history, kernel, 49, values[49], targets)
    grown = solve(geometry, history, kernel, 49, values[49], other)
    for found, expected in zip((ahead, grown), afresh, strict=True):
        np.testing.assert_allclose(found.mean, expected.mean, rtol=1e-9)
        np.testing.assert_allclose(found.covariance, expected.covariance, rtol=1e-7)
    assert len(kernel.solvers) == 1
