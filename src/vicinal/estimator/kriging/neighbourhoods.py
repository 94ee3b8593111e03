"""Cuts the dark clusters into patches that are solved one at a time, and chooses each one's neighbours."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from vicinal import native
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.geometry.halving import halve
from vicinal.core.geometry.nearest import nearest_chosen
from vicinal.estimator.covariance.geometry import Geometry, distinct, shallow_tree

NEAR_EACH = 5
CLUSTERS_MAX = 140
LOOSE_MAX = 36
"""Dark clusters that hardly share neighbours are cheaper in patches of this size."""


@dataclass(frozen=True)
class Patch:
    dark: Ints
    """The clusters to estimate."""
    near: Ints
    """Live clusters around them."""

    @property
    def clusters(self) -> Ints:
        return np.concatenate([self.dark, self.near])


def cut_patches(geometry: Geometry, dark: Ints, live: Bools) -> tuple[list[Patch], Floats]:
    """The patches, and each cluster's distance to a live one. `dark` is in rising order."""
    xy, depth = geometry.clusters.xy, np.zeros(len(live))
    if not len(dark):
        return [], depth
    distance, around = nearest(geometry.cluster_tree, np.flatnonzero(live), xy[dark], NEAR_EACH)
    depth[dark] = distance.min(axis=1, initial=geometry.span)
    if len(xy) <= LOOSE_MAX:
        return [Patch(dark, np.flatnonzero(live))], depth
    patches, pending = [], [dark]
    while pending:
        part = pending.pop()
        near = distinct(around[np.searchsorted(dark, part)])
        size = len(part) + len(near)
        if size > (LOOSE_MAX if len(near) > 3 * len(part) else CLUSTERS_MAX):
            pending += halve(xy, part, len(part) - 1)
        else:
            patches.append(Patch(part, near))
    return patches, depth


def nearest(tree: KDTree, chosen: Ints, places: Floats, count: int) -> tuple[Floats, Ints]:
    """(places, at most count): distances to the nearest points of `tree` that are `chosen`, and those."""
    if not len(chosen):
        return np.zeros((len(places), 0)), np.zeros((len(places), 0), np.int64)
    if native.compiled:
        shape, marked = (len(places), min(count, len(chosen))), np.zeros(tree.n, bool)
        marked[chosen] = True
        distance, index = np.empty(shape), np.empty(shape, np.int64)
        places = np.ascontiguousarray(places, np.float64)
        native.compiled.nearest(tree.indices, tree.data, marked, places, shape[1], distance, index)
        return distance, index
    if len(chosen) < tree.n:
        if found := nearest_chosen(tree, chosen, places, count):
            return found
        tree = shallow_tree(tree.data.take(chosen, axis=0))
    distance, index = tree.query(places, range(1, min(count, len(chosen)) + 1))
    return distance, chosen[index]
