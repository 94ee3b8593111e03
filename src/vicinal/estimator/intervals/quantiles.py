"""Turns the errors of hold-outs into the curves of bounds, by scope, depth and age."""

import numpy as np
from scipy.special import stdtr

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES

KERNEL, PAIRS = 0, 1
SENSOR, DISTRICT = 0, 1
DEPTHS = (0.6, 1.6)
"""In cluster spacings."""
AGES = (2.5, 12.5)
"""In windows."""
POOLS = (len(DEPTHS) + 1) * (len(AGES) + 1)
EDGES = np.sinh(np.linspace(-5, 5, 201))
PRIOR = np.diff(stdtr(4, EDGES / 1.2))
PRIOR_WEIGHT = np.array([10.0, 5.0])
BORROWED = 0.15
HALF_LIFE_MIN, HALF_LIFE_MAX = 60, 1000
HALF_LIFE_CLUSTERS = 400
TAILS = (1 - np.array(CONFIDENCES)) / 2


def pool_of(depth: Floats | float, age: Floats | float) -> Ints:
    return np.asarray(np.searchsorted(DEPTHS, depth) * (len(AGES) + 1) + np.searchsorted(AGES, age))


class Calibration:
    """Holds a fading histogram of errors, in units of their modelled sd, for each scope and pool."""

    def __init__(self, clusters: int) -> None:
        self.errors = np.zeros((2, POOLS, len(PRIOR)))
        self.window = 0
        self._half_life = min(HALF_LIFE_MIN * max(HALF_LIFE_CLUSTERS / clusters, 1), HALF_LIFE_MAX)

    def add(self, window: int, scope: int, pool: Ints, error: Floats, weight: Floats) -> None:
        self.errors *= self._fading(window)
        self.window = max(window, self.window)
        np.add.at(
            self.errors[scope], (pool, np.searchsorted(EDGES[1:-1], error)), weight * np.isfinite(error)
        )

    def quantiles(self, window: int) -> Floats:
        """(scopes, POOLS, 2, KNOTS)"""
        mass = np.cumsum(self._pooled(window) + PRIOR_WEIGHT[:, None, None] * PRIOR, axis=2)
        rows = np.arange(2 * POOLS).reshape(2, POOLS, 1)
        shares = (mass / mass[:, :, -1:] + 2 * rows).ravel()
        found = np.interp(np.r_[TAILS, 1 - TAILS] + 2 * rows, shares, np.tile(EDGES[1:], 2 * POOLS))
        sides = found.reshape(2, POOLS, 2, -1) * [[-1], [1]]
        return np.asarray(np.maximum(sides, 0.75 * sides.mean(axis=2, keepdims=True)))

    def samples(self, window: int) -> Floats:
        """(scopes, POOLS): about how many independent errors the quantiles rest on."""
        return np.asarray(self._pooled(window).sum(axis=2))

    def _pooled(self, window: int) -> Floats:
        own = self.errors * self._fading(window)
        return np.asarray(own + BORROWED * own.sum(axis=1, keepdims=True))

    def _fading(self, window: int) -> float:
        return float(0.5 ** (max(window - self.window, 0) / self._half_life))
