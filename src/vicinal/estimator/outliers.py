"""Cuts short a sensor's leap that none of its neighbours shares, so that it does not spread to estimates.

Such a leap is too small or too brief to make the sensor suspect. It is still published as it was read.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import median
from vicinal.estimator.covariance.geometry import Geometry

ODD, WILD = 7.0, 70.0
"""In usual leaps: a lone one is cut to the first, and left out beyond the second."""
WITNESSES = 8
ECHO = 0.15
"""A neighbour shares a leap if it shows this much of it."""
LASTING_QUANTILE, LASTING_WINDOWS, DOUBTED = 0.98, 30, 0.6
LIVE_MIN = 5
FOLLOW = 0.3


class Winsorizer:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry
        self._usual = np.full(geometry.sensors, np.nan)
        """What each sensor has read lately."""
        self._witnesses = np.full((geometry.sensors, min(WITNESSES + 1, geometry.sensors)), -1, np.int32)
        """Each sensor and its nearest, looked up at its first leap."""
        self._cut = np.zeros((2, geometry.sensors))
        """What was cut from each sensor's last two readings."""

    def evidence(self, values: Floats, remember: bool) -> Floats:
        """The values with lone leaps cut short, and NaN for wild ones. `remember` each new window once."""
        clipped, wild = self._clipped(values)
        if remember:
            new, heard = np.isnan(self._usual), ~np.isnan(values)
            np.copyto(self._cut, [values - clipped, self._cut[0]], where=heard)
            self._usual += FOLLOW * (clipped - self._usual)
            self._usual[new] = clipped[new]
        clipped[wild] = np.nan
        return clipped

    def variance(self, targets: Ints, age: Floats, live: Bools) -> Floats:
        """What the history lacks, since leaps that last were cut from it: each target's own, and any that it
        may have made since, if many `live` sensors have."""
        lasting = np.abs(self._cut).min(axis=0)
        usual = np.quantile(lasting[live], LASTING_QUANTILE, method="lower") if lasting[live].any() else 0
        return np.asarray(
            DOUBTED**2 * (lasting[targets] ** 2 + usual**2 * (age / LASTING_WINDOWS).clip(0, 1))
        )

    def forget(self, sensors: Ints) -> None:
        self._usual[sensors], self._cut[:, sensors] = np.nan, 0

    def _clipped(self, values: Floats) -> tuple[Floats, Ints]:
        """Clips lone leaps, except in a small network, whose sensors are too far apart to share theirs."""
        geometry, leap = self._geometry, values - self._usual
        clipped, none = values.copy(), np.zeros(0, np.int64)
        known = np.flatnonzero(~np.isnan(leap))
        if len(known) < LIVE_MIN or not geometry.clustered:
            return clipped, none
        sample = leap[known[:: len(known) // 500 + 1]]
        leap -= (middle := median(sample))
        limit = ODD * 1.48 * median(np.abs(sample - middle))
        odd = np.flatnonzero(np.abs(leap) > limit)
        if limit == 0 or not len(odd):
            return clipped, none
        if len(new := odd[self._witnesses[odd, 0] < 0]):
            self._witnesses[new] = geometry.tree.query(geometry.sites.xy[new], self._witnesses.shape[1])[1]
        echoes = leap[self._witnesses[odd]] / leap[odd, None]
        lone = odd[((echoes > ECHO).sum(axis=1) <= 1) & ((~np.isnan(echoes)).sum(axis=1) > 2)]
        clipped[lone] -= leap[lone] - limit * np.sign(leap[lone])
        return clipped, lone[np.abs(leap[lone]) > WILD / ODD * limit]
