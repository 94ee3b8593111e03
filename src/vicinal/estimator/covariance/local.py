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
        power = np.stack([power, power - confined], axis=1)
        kept = max(int(np.searchsorted(geometry.ranges, RANGE_MAX * geometry.cluster_spacing)), 1)
        widths = geometry.ranges[:kept] ** 2
        heights = power[:, :, 1 : kept + 1].copy()
        heights[:, :, -1] = power[:, :, kept:-1] @ (widths[-1] / geometry.ranges[kept - 1 :] ** 2)
        self._widths, self._heights = widths.astype(np.float32)[:, None], heights.astype(np.float32)
        self._constant = power[:, :, 1:].sum(axis=2) - heights.sum(axis=2)
        self.jitter = JITTER * heights[:, :1].sum(axis=2) + 1e-10 * self._constant[:, :1]

    def among(self, sites: Sites, home: Ints, blobs: int) -> Floats:
        """(groups, n, n), apart from its diagonal. Only a group's first `blobs` sites have any blur."""
        groups, count = sites.size.shape
        first, second, place = _pairs(count)
        blurred, step = int(np.searchsorted(first, blobs)), PAIRS_MAX // len(first) + 1
        east, north = (sites.xy - sites.xy[:, :1]).transpose(2, 0, 1).astype(np.float32, order="C")
        blur, result = sites.blur.astype(np.float32), np.empty((groups, count * count))
        for start in range(0, groups, step):
            some = slice(start, start + step)
            x, y = (
                axis[some].take(first, axis=1) - axis[some].take(second, axis=1) for axis in (east, north)
            )
            terms = (x * x + y * y)[:, None] * (-0.5 / self._widths)
            both = blur[some].take(first[:blurred], axis=1) + blur[some].take(second[:blurred], axis=1)
            left = self._widths / (both[:, None] + self._widths)
            terms[:, :, :blurred] *= left
            np.exp(terms.clip(-30, 0, out=terms), out=terms)
            terms[:, :, :blurred] *= left
            within, across = (self._heights[some] @ terms + self._constant[some, :, None]).transpose(1, 0, 2)
            together = home[some].take(first, axis=1) == home[some].take(second, axis=1)
            np.take(np.where(together, within, across), place, 1, result[some], "clip")
        return result.reshape(groups, count, count)


@lru_cache(maxsize=64)
def _pairs(count: int) -> tuple[Ints, Ints, Ints]:
    """The two sites of each pair, and the pair for each entry of a flat matrix."""
    first, second = np.triu_indices(count, 1)
    place = np.zeros((count, count), np.int64)
    place[first, second] = place[second, first] = np.arange(len(first))
    return first, second, place.ravel()
