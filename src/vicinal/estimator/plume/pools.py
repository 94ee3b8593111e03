"""Room in a small outage for a *pool*: a source with a flat top, which ends in a step before any live sensor.

It adds its whole peak to the silent sensors within the kind's width of its middle. A larger outage has no
such room, since that would widen bounds by a fifth or more. `journal/released-event.md` has the prices.
"""

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.covariance.transforms import NEPERS_PER_DB
from vicinal.estimator.plume.tally import Silent

MISSES = np.array([0.21, 0.115, 0.068, 0.029, 0.02, 0.016])
"""By knot. Part of the room is no use against a pool, so each must do up to the next confidence."""
TARGETS_MAX = 128
"""With suspects, which can make a small outage a large hole."""
SEEN_M = 10
"""No step lies between a silent sensor and a live one that is so near."""


def room(silent: Silent, share: Floats, width_m: float) -> tuple[Floats, Floats]:
    """As `plume.search.search`, for pools that add so much of each target's `most`.

    A pool adds alike to all its targets, so any of them can be those that may miss: the shallowest.
    """
    of_sensors, of_districts = np.zeros((len(MISSES), len(share))), np.zeros((2, silent.district.max() + 1))
    if not 0 < len(some := np.flatnonzero(share * (silent.depth_m >= SEEN_M))) <= TARGETS_MAX:
        return of_sensors, of_districts
    some = some[np.argsort(silent.depth_m[some], kind="stable")]
    inside = _circles(silent.xy_m[some], width_m)
    most = silent.most[:, some] * share[some]
    rank = np.where(inside, inside.cumsum(axis=1, dtype=np.int16), 0).max(axis=0)
    of_sensors[:, some] = np.where(rank > MISSES[:, None] * silent.published, most[0], 0)
    gains = [most[1]]
    if silent.energy is not None:
        gains.append(silent.energy[some] * np.expm1(NEPERS_PER_DB * most[1]))
    districts = np.unique(silent.district[some])
    for rooms, gain in zip(of_districts, gains, strict=False):
        added = np.where(silent.district[some, None] == districts, gain[:, None], 0)
        rooms[districts] = (inside @ added).max(axis=0)
    return of_sensors, of_districts


def _circles(xy_m: Floats, radius_m: float) -> Bools:
    """(circles, points): which are in each. Any circle's points are all in one of these.

    A circle can be slid until two of its points, or its only one, are on its edge.
    """
    at_m = xy_m @ (1, 1j)
    first, second = np.nonzero(np.triu(cdist(xy_m, xy_m) <= 2 * radius_m))
    half_m = (at_m[second] - at_m[first]) / 2
    aside_m = 1j * np.exp(1j * np.angle(half_m)) * np.sqrt((radius_m**2 - np.abs(half_m) ** 2).clip(0))
    middles_m = at_m[first] + half_m + aside_m
    return np.asarray(cdist(np.c_[middles_m.real, middles_m.imag], xy_m) <= radius_m + 0.01)
