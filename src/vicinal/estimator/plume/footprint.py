"""The room that each sensor of a dense hole needs, by a source's true footprint on the silent sensors.

A source is tried at many places in the hole, each time as strong as it can be without showing at the nearest
live sensor. The sensors that it raises most may miss, as many as the run can afford. Every other one needs
room for what it adds. `journal/estimator-footprint.md` has the trials.
"""

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints

SOURCES_MAX = 200


def shares(xy: Floats, depth: Floats, hides: Floats, spared: Ints) -> Floats:
    """(len(spared), targets): the share of a source's peak that each needs, if so many may miss.

    Lengths are in the source's widths. At a `depth` of `hides`, a source of full strength does not show.
    """
    tried = np.argsort(-depth, kind="stable")[:: len(xy) // SOURCES_MAX + 1]
    # A share is exp(−fading / 2), so a weaker source is as one that is further off.
    fading = cdist(xy[tried], xy, "sqeuclidean") + (hides**2 - depth**2).clip(0)[tried, None]
    fading = fading.astype(np.float32)
    levels = np.sort(fading, axis=1)[:, spared]
    return np.asarray(
        np.exp(-0.5 * np.array([np.maximum(fading, each[:, None]).min(axis=0) for each in levels.T]))
    )
