"""What `score` and `chaos` allow of a new version that has no more readings."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools


def only_flag_changed(before: NDArray[Any], after: NDArray[Any], of_sensor: Bools) -> Bools:
    """Whether late witnesses can explain the step between these records of results, which have its fields.

    A district's flag is that of any of its sensors. A flag may have gone and come back in a skipped version.
    """
    same = (before["status"] == after["status"]) & (before["observed"] == after["observed"])
    same &= (before["mean"] == after["mean"]) | (np.isnan(before["mean"]) & np.isnan(after["mean"]))
    was, now = before["suspect"].astype(bool), after["suspect"].astype(bool)
    skipped = after["version"] > before["version"] + 1
    return np.asarray(same & (np.where(of_sensor, was != now, was | now) | skipped))
