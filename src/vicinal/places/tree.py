"""Finds spots' nearest sensors. Among a million, SciPy's tree spends most of its time waiting for memory."""

import numpy as np
from scipy.spatial import KDTree

from vicinal import native
from vicinal.core.arrays import Floats, Ints

LEAF_POINTS = 16
NUDGE = 4e-9
"""Each point is moved by up to this, so that both trees put equally near ones in the same order."""


class Tree:
    def __init__(self, points: Floats) -> None:
        self.points = np.ascontiguousarray(points, np.float64)
        self._compiled = native.compiled
        points = self.points + NUDGE * (np.outer(np.arange(len(points)), np.sqrt([2, 3, 5])) % 1)
        if self._compiled:
            nodes = 1 << ((len(points) - 1) // LEAF_POINTS).bit_length()
            numbered = np.ascontiguousarray(np.column_stack([points, np.arange(len(points))]))
            self._arrays = numbered, np.zeros(nodes), np.zeros(nodes, np.uint8)
            self._compiled.arrange_tree(*self._arrays)
        else:
            self._scipy_tree = KDTree(points)

    def nearest(self, spots: Floats, count: int) -> tuple[Floats, Ints]:
        """(spots, count): the distances and numbers of so many points, or of all, nearest first."""
        shape = len(spots), min(count, len(self.points))
        if not self._compiled:
            away, near = self._scipy_tree.query(spots, shape[1])
            return away.reshape(shape), near.reshape(shape)
        away, near = np.empty(shape), np.empty(shape, np.int64)
        self._compiled.find_nearest(*self._arrays, np.ascontiguousarray(spots), away, near)
        return away, near
