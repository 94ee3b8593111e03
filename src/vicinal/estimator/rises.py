"""Where live sensors have risen beyond the rest of the city: the first sign of a fire nearby."""

import numpy as np
from scipy import ndimage

from vicinal.core.arrays import Floats
from vicinal.estimator.history import History
from vicinal.estimator.lanes import Lanes
from vicinal.estimator.scales import Scale

RECENT = (4, 10)
"""A rise is measured from these windows ago, and from before the outage."""
DEVIATIONS = 2.5
"""Only what exceeds this many robust deviations of the city's rises counts."""


def risen(
    lanes: Lanes, history: History, scale: Scale, window: int, values: Floats, dark_for: float
) -> Floats:
    """A map, in the kind's unit. Watchers are averaged over nine cells, so that one alone says little."""
    past, excess = history.before(window, lanes.watchers), np.zeros(lanes.shape)
    if not past.count.size:
        return excess
    lags = np.array([RECENT, (dark_for, dark_for + max(RECENT[1], dark_for / 2))])
    first, end = np.searchsorted(past.edges, lags.T, "right") - 1
    first = first.clip(0, len(past.fullest) - 1)
    now = scale.backward(values[lanes.watchers])
    for before in past.means(first, np.maximum(end, first + 1), 0):
        rise = now - scale.backward(before)
        if (known := ~np.isnan(rise)).any():
            count, total = (
                9 * ndimage.uniform_filter(lanes.sums(lanes.watchers[known], each), 3)
                for each in (np.ones(known.sum()), rise[known] - np.median(rise[known]))
            )
            local = total / (count + 0.5)
            np.maximum(excess, local - DEVIATIONS * 1.48 * np.median(np.abs(local[count > 0.5])), out=excess)
    watched = lanes.distance_m == 0
    return np.asarray(ndimage.maximum_filter(ndimage.maximum_filter(excess, 3) * watched, 3))
