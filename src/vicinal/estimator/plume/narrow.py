"""Room for a source that is narrower than the stated one, and so hides where that would show.

A source is tried on silent sensors, each time as wide as it can be there without showing. It touches few
sensors, so those need room only in a small outage. Their district needs room for all that it adds.
"""

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints

WIDTH_MIN_M = 10
"""As for `source_width_m`. Anything narrower is at the sensor itself."""
MISSES = np.array([0.3, 0.17, 0.1, 0.06, 0.025, 0.02])
"""α. Beside so much room little else misses, so it draws on the promise's two points."""
PAIRS_MAX = 40_000
"""Sources times targets."""


def traces(xy_m: Floats, district: Ints, away_m: Floats, hides: Floats, width_m: float) -> Floats:
    """(sources, targets): the share of the stated peak that each adds.

    A source does not show at the live sensors if they are `away_m` by as many of its widths as it `hides`.
    """
    deepest = np.argsort(-away_m, kind="stable")
    firsts = np.unique(district[deepest], return_index=True)[1]
    tried = np.union1d(deepest[:: len(xy_m) ** 2 // PAIRS_MAX + 1], deepest[firsts])
    widths_m, faint = (away_m / hides)[tried].clip(0, width_m), np.exp(-(hides[tried] ** 2) / 2)
    # Where even the narrowest would show, it is weaker, and the estimate follows what it shows.
    peaks = (faint ** (1 - (widths_m / WIDTH_MIN_M) ** 2).clip(0) - faint).clip(0) / (1 - faint)
    squares = cdist(xy_m[tried], xy_m, "sqeuclidean") / widths_m.clip(WIDTH_MIN_M)[:, None] ** 2
    return np.asarray(peaks[:, None] * np.exp(-0.5 * squares.clip(0, 200)))


def shares(added: Floats, published: int) -> Floats:
    """(KNOTS, targets): the share of the peak that each needs, for these `traces` among so many estimates."""
    spared, ranked = (MISSES * published).astype(int), -np.sort(-np.pad(added, ((0, 0), (0, 1))), axis=1)
    # The worst place for a source is halfway between two sensors, but on the middle one of many.
    nearer = spared / (spared + 3)
    levels = ranked[:, :1] ** (1 - nearer) * ranked[:, spared.clip(0, added.shape[1])] ** nearer
    return np.array([np.minimum(added, level[:, None]).max(axis=0) for level in levels.T])
