"""Where live sensors have risen beyond the rest of the city: the first sign of a fire nearby."""

from dataclasses import dataclass

import numpy as np
from scipy import ndimage

from vicinal.core.arrays import Floats
from vicinal.estimator.history import History
from vicinal.estimator.lanes import Lanes
from vicinal.estimator.scales import Scale

RECENT = (4, 10)
"""A rise is measured from these windows ago, and from before the outage."""


@dataclass(frozen=True)
class Rises:
    """In the kind's unit, for each span that a rise could be measured over."""

    maps: Floats
    """(spans, along, across)"""
    deviations: Floats
    """(spans,): the robust deviation of the city's rises."""

    @classmethod
    def none(cls, lanes: Lanes) -> "Rises":
        return cls(np.zeros((0, *lanes.shape)), np.zeros(0))

    def beyond(self, deviations: float) -> Floats:
        """A map of the most by which any span exceeds so many."""
        return np.asarray((self.maps - deviations * self.deviations[:, None, None]).max(axis=0, initial=0))


def risen(
    lanes: Lanes, history: History, scale: Scale, window: int, values: Floats, dark_for: float
) -> Rises:
    """Watchers are averaged over nine cells, so that one alone says little."""
    past = history.before(window, lanes.watchers)
    if not past.count.size:
        return Rises.none(lanes)
    lags = np.array([RECENT, (dark_for, dark_for + max(RECENT[1], dark_for / 2))])
    first, end = np.searchsorted(past.edges, lags.T, "right") - 1
    first = first.clip(0, len(past.fullest) - 1)
    now, maps, deviations = scale.backward(values[lanes.watchers]), [], []
    for before in past.means(first, np.maximum(end, first + 1), 0):
        rise = now - scale.backward(before)
        if (known := ~np.isnan(rise)).any():
            count, total = (
                9 * ndimage.uniform_filter(lanes.sums(lanes.watchers[known], each), 3)
                for each in (np.ones(known.sum()), rise[known] - np.median(rise[known]))
            )
            local = total / (count + 0.5)
            maps.append(ndimage.maximum_filter(ndimage.maximum_filter(local, 3) * (lanes.distance_m == 0), 3))
            deviations.append(1.48 * np.median(np.abs(local[count > 0.5])))
    return Rises(np.reshape(maps, (-1, *lanes.shape)), np.array(deviations))
