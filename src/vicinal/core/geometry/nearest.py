"""Finds the nearest of most of a tree's points, without building a tree of those."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints

LOOKED_AT = 16
"""Times the number wanted."""


def nearest_chosen(tree: KDTree, chosen: Ints, places: Floats, count: int) -> tuple[Floats, Ints] | None:
    """(places, count): the distances to the nearest points that are `chosen`, and those points.

    None if a tree of the chosen would be quicker, if they are too far off, or if one could break a tie
    in another way.
    """
    if 2 * len(chosen) < tree.n or not 0 < len(places) * LOOKED_AT * count < len(chosen) / 2:
        return None
    distance, index = tree.query(places, LOOKED_AT * count)
    marked = np.zeros(tree.n, bool)
    marked[chosen] = True
    first = marked[index] & (marked[index].cumsum(axis=1) <= count + 1)
    if np.count_nonzero(first) < len(places) * (count + 1):
        return None
    distance, index = (each[first].reshape(len(places), -1) for each in (distance, index))
    return (distance[:, :-1], index[:, :-1]) if np.diff(distance).all() else None
