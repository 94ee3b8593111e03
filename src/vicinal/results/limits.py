"""A block's table of the values that its rows can take, which bounds are clipped to.

It has a pair for each channel. Where calibrations widen those, from level 3 on it goes on with each
channel's own pair, and then with the first and the end of each run of rows that the wider ones are for.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import CHANNELS


def only_for(wide: Floats, own: Floats, channel: Ints, chosen: Bools) -> Floats:
    """The table that gives the `chosen` rows the `wide` limits, and the others their channel's `own`."""
    rows = np.flatnonzero((wide != own).any(axis=1)[channel])
    edges = np.append(rows, len(channel))[np.flatnonzero(np.diff(np.r_[False, chosen[rows], False]))]
    return np.vstack([wide, own, edges.reshape(-1, 2)]).astype(wide.dtype)


def names_rows(limits: Floats | None) -> bool:
    return limits is not None and len(limits) > CHANNELS


def of_rows(limits: Floats, channel: Ints, rows: Ints | None) -> Floats:
    """(rows, 2), for these rows of a block, or for all."""
    place = channel.astype(np.intp)
    if names_rows(limits):
        edges = limits[2 * CHANNELS :].ravel()
        passed = edges.searchsorted(np.arange(len(channel)) if rows is None else rows, "right")
        place = place + CHANNELS * (passed % 2 == 0)
    return limits.take(place, axis=0)
