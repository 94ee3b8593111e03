"""Errors that go the same way at every target, because of how sensors fail to read."""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.kriging.posterior import PosteriorField

ALIKE_MIN = 3


def common_error(field: PosteriorField, values: Floats, rejected: Bools) -> Floats:
    """The deviation of the error that each target shares with others. `values` are the window's.

    Sensors whose readings were `rejected` are silent because of what they read, so all their error counts.
    Where a share of the live sensors sit at a floor or a ceiling, the targets may all sit there too.
    """
    sd, live = np.sqrt(field.variance), values[~np.isnan(values)]
    common = np.maximum(field.common, rejected * sd)
    for end in (live.min(), live.max()) if len(live) else ():
        if (alike := np.count_nonzero(live == end)) >= ALIKE_MIN:
            common = np.maximum(common, alike / len(live) * np.minimum(np.abs(field.mean - end), sd))
    return np.asarray(common)
