"""Doubts the course of a cell whose sensors take turns.

The sensors of one turn are never heard with those of another, so an error in the level of a whole turn looks
like a swing of the whole cell that returns in every round. Estimates follow it. No hold-out shows that, since
the sensors that it hides are of the same turn as the live ones.
"""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.fit.spectrum import levelled
from vicinal.estimator.history import History

BLOCKS = 24
CHANCE = 4.0
"""Two turns differ by at most this many standard errors of the mean of one turn's offsets."""


def doubt(geometry: Geometry, history: History, window: int, values: Floats) -> float:
    """The deviation of an error that all targets share. `values` are the window's."""
    live, count = np.flatnonzero(~np.isnan(values)), len(geometry.clusters)
    before = history.before(window, live[:: len(live) // 200 + 1])
    again = before.count[before.fullest > 0][:1] > 0
    if 2 * again.sum() >= again.size:
        return 0.0
    past = history.before(window, geometry.sensors + np.arange(count))
    course = levelled(past.with_newest(history.columns(values)[geometry.sensors :]), count).values()[:, -1]
    # A trend has no second difference. If turns are off by b, that has a variance of 6b², and an error 2b².
    bends = np.diff(course[~np.isnan(course)][:BLOCKS], 2)
    swing = np.sqrt(np.mean(bends**2) / 3) if len(bends) else np.inf
    return float(min(swing, CHANCE * history.offset.std() / np.sqrt(len(live))))
