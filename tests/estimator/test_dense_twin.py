"""The local two-stage solver against one dense solve over every sensor and window, under the same kernel."""

import numpy as np
import pytest

from tests.estimator.towns import hole, rms, town
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import (
    MOVING,
    ROUGH,
    SMOOTH,
    TIME_TERMS,
    Drift,
    Flow,
    Kernel,
    time_correlation,
)
from vicinal.estimator.history import History
from vicinal.estimator.kriging.posterior import solve

WINDOWS, DARK_FOR = 8, 4


def known_kernel(geometry: Geometry, wind: complex) -> Kernel:
    still, term = np.zeros((geometry.terms, TIME_TERMS)), np.array([3, 4])
    still[0, 0], still[0, -1], still[2, 2] = 0.02, 0.3, 0.05
    whole = still.copy()
    whole[term, 3] = 1.0
    if not wind:
        return Kernel(0, 1, whole, Flow(whole), 0 * whole)
    along, across = (geometry.ranges[term - 1] ** 2 * stretch for stretch in ((1, 1), (1, 9)))
    blurred = [squared + 2 * geometry.blur for squared in (along, across)]
    power = np.outer(np.sqrt(along * across / np.prod(blurred, axis=0)), MOVING == 3)
    return Kernel(0, 1, whole, Flow(still, (Drift(wind, *blurred, power),)), 0 * whole)


def dense_covariance(geometry: Geometry, kernel: Kernel) -> np.ndarray:
    """Between (window, sensor) pairs, term by term from the definition."""
    xy, in_time = geometry.sites.xy[: geometry.sensors], time_correlation(np.arange(WINDOWS + 1))

    def block(first: int, second: int) -> np.ndarray:
        lagged, apart = in_time[:, first, second], (xy[:, None] - xy) @ (1, 1j)
        total = np.eye(len(xy)) * (kernel.flow.still[0] @ lagged)
        for power, length in zip(kernel.flow.still[1:-1], geometry.ranges, strict=True):
            total += power @ lagged * np.exp(-(np.abs(apart) ** 2) / (2 * length**2))
        for drift in kernel.flow.drifts:
            drifted = (apart - drift.velocity * (first - second)) * np.exp(-1j * np.angle(drift.velocity))
            unblurred = np.array([drift.along, drift.across]) - 2 * geometry.blur
            for along, across in unblurred.T:
                total += lagged[3] * np.exp(-(drifted.real**2) / (2 * along) - drifted.imag**2 / (2 * across))
        return total

    return np.block([[block(first, second) for second in range(WINDOWS)] for first in range(WINDOWS)])


@pytest.mark.parametrize("wind", [0j, 0.5 + 0.3j])
@pytest.mark.parametrize(("side", "each"), [(6, 7), (8, 1)])
def test_local_estimates_agree_with_dense_conditioning(side, each, wind):
    layout = town(side, each)
    geometry = Geometry(layout.city.xy_m, layout.city.gateway)
    kernel, dark = known_kernel(geometry, wind), hole(layout, 4)
    covariance = dense_covariance(geometry, kernel)
    hidden = np.outer(np.arange(WINDOWS) >= WINDOWS - DARK_FOR, dark)
    known, wanted = np.flatnonzero(~hidden), np.flatnonzero(hidden)[-dark.sum() :]
    weights = np.linalg.solve(covariance[np.ix_(known, known)], covariance[np.ix_(known, wanted)])
    best = covariance[np.ix_(wanted, wanted)] - covariance[np.ix_(wanted, known)] @ weights
    draws = np.random.default_rng(0).normal(size=(40, len(covariance))) @ np.linalg.cholesky(covariance).T

    local, dense, variances, shared = [], [], [], []
    for draw in draws:
        history, values = History(geometry), np.where(hidden, np.nan, draw.reshape(hidden.shape))
        for window in range(WINDOWS - 1):
            history.add(window, values[window])
        field = solve(geometry, history, kernel, WINDOWS - 1, values[-1], np.flatnonzero(dark))
        local.append(draw[wanted] - field.mean)
        dense.append(draw[wanted] - draw[known] @ weights)
        variances.append(field.variance)
        shared.append(field.covariance[np.ix_(field.home, field.home)].mean())
    assert rms(local) < (1.4 if wind and each > 1 else 1.15) * rms(
        dense
    )  # Only whole clusters ride the wind.
    assert rms(np.mean(local, axis=1)) < 1.3 * rms(np.mean(dense, axis=1))
    assert 0.9 < np.sqrt(np.mean(variances) / best.diagonal().mean()) < 1.25
    assert 0.8 < np.sqrt(np.mean(shared) / best.mean()) < 1.4


def test_interval_correlations_equal_averaging_by_brute_force():
    edges, fine = np.array([0, 1, 3, 10, 40]), (np.arange(1600) + 0.5) / 40
    lag = np.abs(fine[:, None] - fine)
    average = (fine >= edges[:-1, None]) & (fine < edges[1:, None])
    average = average / average.sum(axis=1, keepdims=True)
    terms = [np.exp(-lag / tau) for tau in ROUGH] + [(1 + lag / tau) * np.exp(-lag / tau) for tau in SMOOTH]
    expected = [np.diag(1 / np.diff(edges)), *(average @ term @ average.T for term in terms), np.ones((4, 4))]
    np.testing.assert_allclose(time_correlation(edges), expected, atol=1e-3)
