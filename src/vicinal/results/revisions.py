"""What `score` and `chaos` allow of a new version that has no more readings."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from vicinal.core.arrays import Bools
from vicinal.results.table import ResultStatus


def first_estimate(before: NDArray[Any], after: NDArray[Any]) -> Bools:
    """Whether an unknown result has got the estimate that there was no time for."""
    estimated = before["overloaded"] & (after["status"] == ResultStatus.PARTIAL)
    return np.asarray(estimated & (before["observed"] == after["observed"]))


def only_flag_changed(before: NDArray[Any], after: NDArray[Any], of_sensor: Bools, late: Bools) -> Bools:
    """Whether late witnesses can explain the step between these records of results, which have its fields.

    Each such version flips a sensor's flag, and a district's is that of any of its sensors. A flag may have
    gone and come back in skipped versions, but only if some result of the window gained `late` readings.
    """
    same = (before["status"] == after["status"]) & (before["observed"] == after["observed"])
    same &= (before["mean"] == after["mean"]) | (np.isnan(before["mean"]) & np.isnan(after["mean"]))
    was, now = before["suspect"].astype(bool), after["suspect"].astype(bool)
    steps = after["version"] - before["version"]
    unseen = late & (steps > 1)
    flipped = np.where(steps % 2 == 1, was != now, (was == now) & unseen)
    return np.asarray(same & np.where(of_sensor, flipped, was | now | unseen))
