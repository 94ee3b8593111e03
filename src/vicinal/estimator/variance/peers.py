"""Falls back on the other sensors of a small network, for one that the kernel has lost track of.

Taken as any one of its peers, a sensor is off by their variance s², and by a part of its estimate's distance
d from their mean. Where the kernel's variance v is greater, both d and v are multiplied by

    trust = (s² + DOUBTED · d²) / v
"""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.covariance.kernel import RESOLUTION
from vicinal.estimator.history import Past

LIVE_MIN = 4
BLOCKS = 8
"""So few sensors may agree by chance in one window, so s² is at least that of the newest blocks."""
DOUBTED = 0.3


def shrunk(sensors: Past, mean: Floats, variance: Floats) -> tuple[Floats, Floats]:
    """The targets' means, and their trust. `sensors` has the whole network, with the present as block 0."""
    values = (sensors.total / np.where(sensors.count > 0, sensors.count, np.nan))[:BLOCKS]
    values = values[:, ~np.isnan(values[0])]
    if (live := values.shape[1]) < LIVE_MIN:
        return mean, np.ones(len(mean))
    values = values[~np.isnan(values).all(axis=1)]
    spreads, middle = np.nanvar(values, axis=1), values[0].mean()
    spread = max(spreads.mean(), spreads[0]) * (live + 1) / (live - 1) + RESOLUTION**2
    trust = np.minimum((spread + DOUBTED * (mean - middle) ** 2) / variance, 1)
    return middle + trust * (mean - middle), trust
