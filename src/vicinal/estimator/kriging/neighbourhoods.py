"""Cuts the dark clusters into patches that are solved one at a time, and chooses each one's neighbours."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry, distinct, halve

NEAR_EACH = 5
CLUSTERS_MAX = 140
LOOSE_MAX = 36
"""Dark clusters that hardly share neighbours are cheaper in patches of this size."""
LEAF_SIZE = 48
"""A tree that is asked only once is best built shallow."""


@dataclass(frozen=True)
class Patch:
    dark: Ints
    """The clusters to estimate."""
    near: Ints
    """Live clusters around them."""

    @property
    def clusters(self) -> Ints:
        return np.concatenate([self.dark, self.near])


def cut_patches(geometry: Geometry, dark: Ints, live: Ints, around: Ints) -> list[Patch]:
    """`dark` is in rising order, and `around` has each one's nearest live clusters."""
    xy = geometry.clusters.xy
    if len(xy) <= LOOSE_MAX:
        return [Patch(dark, live)]
    patches, pending = [], [dark]
    while pending:
        part = pending.pop()
        near = distinct(around[np.searchsorted(dark, part)])
        size = len(part) + len(near)
        if size > (LOOSE_MAX if len(near) > 3 * len(part) else CLUSTERS_MAX):
            pending += halve(xy, part, len(part) - 1)
        else:
            patches.append(Patch(part, near))
    return patches


def nearest(tree: KDTree, among: Bools, places: Floats, count: int) -> tuple[Floats, Ints]:
    """(places, at most count): distances to the nearest points of `tree` that are `among`, and those."""
    chosen = np.flatnonzero(among)
    if not len(chosen):
        return np.zeros((len(places), 0)), np.zeros((len(places), 0), np.int64)
    if len(chosen) < tree.n:
        tree = KDTree(tree.data.take(chosen, axis=0), LEAF_SIZE, balanced_tree=False, compact_nodes=False)
    distance, index = tree.query(places, range(1, min(count, len(chosen)) + 1))
    return distance, chosen[index]
