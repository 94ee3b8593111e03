"""The covariance of a change over short distances, for many small groups of sites at once."""

from functools import lru_cache

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry, Sites

JITTER = 1e-4
RANGE_MAX = 5
"""In cluster spacings."""
PAIRS_MAX = 30_000
"""So many at a time stay in the cache."""


class Local:
    """Ranges far longer than a group is wide act only through their curvature, so one term stands for all."""

    def __init__(self, geometry: Geometry, power: Floats, confined: Floats) -> None:
        """`power` is (groups, terms). Its `confined` part joins only the sites of one cluster."""
        power = np.stack([power - confined, confined], axis=1)
        kept = max(int(np.searchsorted(geometry.ranges, RANGE_MAX * geometry.cluster_spacing)), 1)
        widths = geometry.ranges[:kept] ** 2
        heights = power[:, :, 1 : kept + 1].copy()
        heights[:, :, -1] = power[:, :, kept:-1] @ (widths[-1] / geometry.ranges[kept - 1 :] ** 2)
        self._widths, self._heights = widths.astype(np.float32)[:, None, None], heights.astype(np.float32)
        self._constant = power[:, :, 1:].sum(axis=2) - heights.sum(axis=2)
        self.jitter = (JITTER * heights.sum(axis=2) + 1e-10 * self._constant).sum(axis=1, keepdims=True)

    def smooth_variance(self, blur: Floats) -> Floats:
        """(groups, n): of blobs with this `blur`, as `among` would give it between two in one place."""
        left = self._widths / (2 * blur + self._widths)
        return np.asarray(
            np.einsum("lgn,gl->gn", left, self._heights.sum(axis=1))
            + self._constant.sum(axis=1, keepdims=True)
        )

    def among(self, sites: Sites, home: Ints, blobs: int) -> Floats:
        """(groups, n, n), apart from its diagonal. Only a group's first `blobs` sites have any blur."""
        groups, count = sites.size.shape
        first, second, place = _pairs(count)
        blurred, step = int(np.searchsorted(first, blobs)), PAIRS_MAX // len(first) + 1
        # With the groups along the last axis, picking each pair's sites copies whole rows.
        facts = np.array([*(sites.xy - sites.xy[:, :1]).T, home.T, sites.blur.T], np.float32)
        result = np.empty((groups, count * count))
        for start in range(0, groups, step):
            some = slice(start, start + step)
            one, other = (facts[:, :, some].take(side, axis=1) for side in (first, second))
            (x, y, apart), both = one[:3] - other[:3], (one[3, :blurred] + other[3, :blurred]).T.copy()
            terms = (x * x + y * y).T.copy() * (-0.5 / self._widths)
            left = self._widths / (both + self._widths)
            terms[:, :, :blurred] *= left
            np.exp(terms.clip(-30, 0, out=terms), out=terms)
            terms[:, :, :blurred] *= left
            free, confined = (self._heights[some] @ terms.transpose(1, 0, 2)).transpose(1, 0, 2)
            pairs = (confined + self._constant[some, 1:]) * (apart == 0).T.copy()
            pairs += free
            pairs += self._constant[some, :1]
            np.take(pairs, place, 1, result[some], "wrap")
        return result.reshape(groups, count, count)


@lru_cache(maxsize=64)
def _pairs(count: int) -> tuple[Ints, Ints, Ints]:
    """The two sites of each pair, and the pair for each entry of a flat matrix."""
    first, second = np.triu_indices(count, 1)
    place = np.zeros((count, count), np.int64)
    place[first, second] = place[second, first] = np.arange(len(first))
    return first, second, place.ravel()
