"""How far a sensor strays that is heard only now and then.

Its liveliness shows in no step between adjacent windows, and hold-outs seldom hide it. If its few readings
are no evidence among its neighbours' many, it is not even in the history. So each such *glimpse* is taken
against its cluster's mean, and their scatter is the least that its own variance can be.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.recalibration import Conversion

MEMORY = 30
"""In glimpses."""
STEADY_FADING = 0.5
"""What is left of them after a window in which the sensor followed on from the one before."""
POOLED = 2
"""So many glimpses' weight is given to those of all sensors."""
GLIMPSES_MIN = 1.5
"""One alone is only the end of an outage."""


class Glimpses:
    def __init__(self, geometry: Geometry, history: History) -> None:
        self._geometry, self._history = geometry, history
        self.sums = np.zeros((5, geometry.sensors), np.float32)
        """Fading sums of 1 and the squared distance from the cluster, the same of half the squared change
        in that distance, and then the last distance."""

    def observe(self, readings: Floats, evidence: Floats, glimpsed: Bools) -> None:
        """`readings` is NaN where silent, and `evidence` also where they are none for others."""
        heard, sums = ~np.isnan(readings), self.sums
        if sums[0].any():
            sums[:4] *= np.where(heard & ~glimpsed, STEADY_FADING, 1).astype(np.float32)
            sums[:4] *= sums[0] > 0.1
        if not len(at := np.flatnonzero(glimpsed)):
            return
        clusters = self._history.columns(evidence)[len(evidence) :]
        if not self._geometry.clustered:  # The mean of whichever few were heard is no yardstick.
            clusters = np.where(glimpsed, np.nan, clusters)
        if np.count_nonzero(~np.isnan(clusters)) < 2:
            return
        around = clusters[self._geometry.cluster[at]]
        apart = readings[at] - np.where(np.isnan(around), np.nanmean(clusters), around)
        again = sums[0, at] > 0
        news = np.array([np.ones(len(at)), apart**2, again, again * (apart - sums[4, at]) ** 2 / 2])
        sums[:4, at], sums[4, at] = (1 - 1 / MEMORY) * sums[:4, at] + news, apart

    def convert(self, conversion: Conversion) -> None:
        sensors, slope, _, move = conversion
        count, apart, _, change, last = self.sums[:, sensors]
        self.sums[1, sensors] = (np.abs(slope) * np.sqrt(apart) + np.abs(move) * np.sqrt(count)) ** 2
        self.sums[3, sensors], self.sums[4, sensors] = slope**2 * change, slope * last + move

    def floor(self, field: PosteriorField) -> Floats:
        """For each target. One that is not in the history has its offset in its error too."""
        sums, unplaced = self.sums[:4, field.targets].astype(np.float64), np.isinf(field.age)
        count, total = np.where(unplaced, sums[:2], sums[2:])
        known = np.where(unplaced, sums[0] > 0, sums[0] >= GLIMPSES_MIN)
        pooled = total[known].sum() / max(count[known].sum(), 1)
        return np.asarray(known * (total + POOLED * pooled) / (count + POOLED))
