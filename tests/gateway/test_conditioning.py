"""The sparse solve against plain, dense Gaussian conditioning."""

import numpy as np
import pytest

from vicinal.gateway.imputation import conditioning
from vicinal.gateway.imputation.model import Model


@pytest.mark.parametrize("seed", range(5))
def test_it_agrees_with_dense_conditioning(seed, monkeypatch):
    monkeypatch.setattr(conditioning, "KIND_PRIOR", 1e12)
    monkeypatch.setattr(conditioning, "SENSOR_PRIOR", 1e12)
    rng, sensors, span = np.random.default_rng(seed), 5, 13
    place, lags = rng.uniform(0, 3, sensors), np.arange(span)
    space = 0.2 * np.eye(sensors) + 0.8 * np.exp(-np.abs(place - place[:, None]))
    model = Model(np.ones(sensors), 1 - 0.9**lags, np.stack([space, space]), *np.zeros((2, 1)))
    series, missing = rng.normal(size=(sensors, span)), rng.random((sensors, span)) < 0.3
    missing[:, 5] = True
    rows, apart = np.arange(sensors), np.zeros(sensors, bool)
    filled = conditioning.Conditioner(model).fill(series * ~missing, missing, missing, rows, apart)

    slope = conditioning.DRIFT_PER_SIBLING * (sensors - 1) * np.tile(lags, sensors)
    dense = np.kron(space, 0.9 ** np.abs(lags - lags[:, None]) + 1e6) + np.outer(slope, slope)
    m, o = missing.ravel(), ~missing.ravel()
    gain = np.linalg.solve(dense[o][:, o], dense[o][:, m]).T
    adding = (rows[:, None] == missing.nonzero()[0]).astype(float)
    covariance = adding @ (dense[m][:, m] - gain @ dense[o][:, m]) @ adding.T
    np.testing.assert_allclose(filled.series[missing], gain @ series.ravel()[o], atol=1e-4)
    np.testing.assert_allclose(filled.covariance, covariance, atol=1e-4)
