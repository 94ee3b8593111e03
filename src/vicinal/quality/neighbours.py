"""Compares each sensor's hours with those of the sensors around it."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import KindSpec

NEAR_M = 30_000
SAME_SPOT_M = 100
NEIGHBOURS, NEIGHBOURS_MIN = 12, 2
DAY_HOURS_MIN = 6
CLEAN, NOISE = 4 / 90, 0.5 / 90
"""Shares of a kind's margin. Ratios mean little in air under the first, and the second steadies them."""
ALL = slice(None)
_ROWS_AT_ONCE = 20_000


def median(values: Floats, axis: int, least: int = 1) -> Floats:
    """Of the values that are not NaN, if there are `least`. It is far quicker than `np.nanmedian`."""
    ordered, count = np.sort(values, axis), np.count_nonzero(~np.isnan(values), axis, keepdims=True)
    low, high = (np.take_along_axis(ordered, at.clip(0), axis) for at in ((count - 1) // 2, count // 2))
    return np.asarray(np.where(count >= least, (low + high) / 2, np.nan).squeeze(axis))


def mean(values: Floats, axis: int, least: int = 1) -> Floats:
    """Of the values that are not NaN, if there are `least`."""
    count = np.count_nonzero(~np.isnan(values), axis)
    return np.asarray(np.nansum(values, axis) / np.where(count >= least, count, np.nan))


def nearest(among_m: Floats, to_m: Floats, count: int, beyond_m: float = -1) -> Ints:
    """(points, count): the nearest within `NEAR_M` that are over `beyond_m` away, and then -1."""
    tree = KDTree(among_m)
    too_near = (
        tree.query_ball_point(to_m, beyond_m, return_length=True) if beyond_m >= 0 else np.zeros(len(to_m))
    )
    chosen = np.empty((len(to_m), count), np.intp)
    for passed in np.unique(too_near).astype(int).tolist():
        alike, ranks = too_near == passed, range(passed + 1, passed + count + 1)
        distance_m, found = tree.query(to_m[alike], ranks, distance_upper_bound=NEAR_M)
        chosen[alike] = np.where(np.isinf(distance_m), -1, found)
    return chosen


def columns(values: Floats, places: Ints) -> Floats:
    """`values[:, places]`, with NaN where a place is -1."""
    return np.asarray(np.insert(values, values.shape[1], np.nan, axis=1)[:, places])


class Neighbours:
    """Of sensors of one kind. Those on one spot may share a fault, so they are not each other's."""

    def __init__(self, kind: KindSpec, xyz_m: Floats, of: Ints | slice = ALL) -> None:
        """It compares only the sensors `of`, though with any."""
        self._kind = kind
        self._nearest = nearest(xyz_m, xyz_m[of], NEIGHBOURS, SAME_SPOT_M)
        self.counts = np.count_nonzero(self._nearest >= 0, axis=1)
        self.by_ratio = kind.transform == "root"

    def around(self, readings: Floats) -> Floats:
        """(hours, sensors): the median of each one's neighbours."""
        parts = np.array_split(self._nearest, len(self._nearest) // _ROWS_AT_ONCE + 1)
        return np.hstack([median(columns(readings, part), 2, NEIGHBOURS_MIN) for part in parts])

    def apart(self, readings: Floats, around: Floats) -> Floats:
        """The log of each reading's ratio to its neighbours', or unless `by_ratio` their difference."""
        if not self.by_ratio:
            return readings - around
        noise = NOISE * self._kind.margin or np.finfo(np.float32).tiny
        around = np.where(around >= CLEAN * self._kind.margin, around, np.nan)
        return np.asarray(np.log((readings.clip(0) + noise) / (around + noise)))
