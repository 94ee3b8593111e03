"""A first guess at how changes travel, by optical flow (Lucas and Kanade, 1981), and the verdict on the wind.

If a pattern drifts at v, its rate of change r obeys ∂r/∂t = −v·∇r. Rates are used, not levels, so that what
never changes drops out. Running time backward flips the fitted v, so a field that stays put gives none.
"""

from collections.abc import Sequence

import numpy as np
from scipy.sparse import csr_array

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Drift
from vicinal.estimator.fit.tiles import centred
from vicinal.estimator.history import Past

AROUND = 9
RUNS = 5
CLARITY_MIN, SINGLES_MORE = 2.0, 1.5
"""A standard score, low since the likelihood follows. Single sensors, with their own quirks, need more."""
RIDGE = 0.1
"""Motion along a straight edge cannot be seen, and is taken to be none."""


def prevailing(drifts: Sequence[Drift]) -> complex:
    """The velocity on which the eddies clearly agree, or else they and the fronts. Otherwise zero.

    The drifts may be of several kinds, in one unit. Those that go the same way add up, and others cancel.
    """
    for voters in [drift for drift in drifts if not drift.front], drifts:
        velocity = np.array([drift.velocity for drift in voters])
        weight = np.array([max(drift.clarity, 0) for drift in voters])
        if abs(weight @ np.exp(1j * np.angle(velocity))) > 1:
            return complex(weight @ velocity / weight.sum())
    return 0j


class OpticalFlow:
    def __init__(self, geometry: Geometry) -> None:
        xy, self._clarity = geometry.clusters.xy, CLARITY_MIN + (0.0 if geometry.clustered else SINGLES_MORE)
        around = geometry.cluster_tree.query(xy, range(1, min(AROUND, len(xy)) + 1))[1]
        apart = xy[around] - xy[around].mean(axis=1, keepdims=True)
        slope = np.linalg.solve(apart.mT @ apart + 0.3 * geometry.cluster_spacing**2 * np.eye(2), apart.mT)
        self._slopes = [_stencil(around, slope[:, axis]) for axis in (0, 1)]
        self._smooth = _stencil(around, 0.15 * (around == around[:, :1]) + 0.85 / around.shape[1])

    def guess(self, clusters: Past, lengths: tuple[int, ...]) -> complex:
        """The velocity seen between runs of these lengths, or zero. A short history shortens them."""
        while lengths[0] > 2 and clusters.edges[-1] < 4 * lengths[0]:
            lengths = tuple(length // 2 for length in lengths)
        velocities, scores = np.array([self._over(clusters, length) for length in lengths]).T
        weights = scores.real**4
        if not weights.any() or scores.real[weights > 0].mean() < self._clarity:
            return 0j
        return complex(weights @ velocities / weights.sum())

    def _over(self, clusters: Past, length: int) -> tuple[complex, float]:
        cuts = np.unique(np.abs(clusters.edges[:, None] - length * np.arange(RUNS + 1)).argmin(axis=0))
        edges = clusters.edges[cuts]
        time = -(edges[1:, None] + edges[:-1, None]) / 2
        rate = centred(np.diff(clusters.means(cuts[:-1], cuts[1:], 0.9), axis=0) / np.diff(time, axis=0))
        quickening = self._smooth @ (np.diff(rate, axis=0) * 2 / (time[2:] - time[:-2])).T
        seen, middle = ~np.isnan(quickening), (rate[1:] + rate[:-1]).T / 2
        slope, quickening = np.array([(each @ middle)[seen] for each in self._slopes]), quickening[seen]
        pull, spread = -slope @ quickening, slope @ slope.T
        if not pull.any():
            return 0j, 0.0
        velocity = np.linalg.solve(spread + RIDGE * spread.trace() * np.eye(2), pull)
        votes = -quickening * (velocity @ slope)
        return complex(*velocity), float(votes.sum() / np.linalg.norm(votes))


def _stencil(around: Ints, weights: Floats) -> csr_array:
    """The matrix that gives each cluster a weighted sum of those `around` it."""
    count, each = around.shape
    return csr_array((weights.ravel(), around.ravel(), each * np.arange(count + 1)), shape=(count, count))
