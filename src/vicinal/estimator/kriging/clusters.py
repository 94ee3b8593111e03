"""The first stage: every dark cluster, conditioned patch by patch."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Spans
from vicinal.estimator.kriging.neighbourhoods import NEAR_EACH, Patch, cut_patches, nearest
from vicinal.estimator.kriging.solver import solvers_for

ACROSS_PATCHES = 0.7


@dataclass(frozen=True)
class ClusterPosterior:
    patches: list[Patch]
    means: Floats
    """(clusters, intervals), with the dark clusters' gaps filled in."""
    depth: Floats
    """Each cluster's distance to a live one."""
    place: Ints
    """Each cluster's place in `doubt` and `surprise`. The last place stands for all the live ones."""
    doubt: Floats
    """The covariance of the present errors, as the kernel has it."""
    surprise: Floats

    def covariance(self, kept: Floats | float = 1.0) -> Floats:
        scale = np.sqrt(self.surprise * kept)
        return np.asarray(self.doubt * np.outer(scale, scale))


def estimate_clusters(
    geometry: Geometry, spans: Spans, means: Floats, dark: Ints, home: Ints, weights: Floats
) -> ClusterPosterior:
    """`means` is NaN where unknown. `home` and `weights` are each target's cluster and change."""
    xy, live = geometry.clusters.xy, ~np.isnan(means[:, 0])
    depth = np.zeros(len(xy))
    distance, around = nearest(geometry.cluster_tree, live, xy[dark], NEAR_EACH)
    depth[dark] = distance.min(axis=1, initial=geometry.span)
    patches = cut_patches(geometry, dark, np.flatnonzero(live), around) if len(dark) else []
    order = np.concatenate([dark[:0]] + [patch.dark for patch in patches])
    place = np.full(len(xy), len(dark))
    place[order] = np.arange(len(dark))
    completed, doubt, surprise = means.copy(), np.zeros((len(dark) + 1,) * 2), np.ones(len(dark) + 1)
    changes = [weights[np.isin(home, patch.dark)].mean(axis=0) for patch in patches]
    solvers = solvers_for(geometry, spans, patches, ~np.isnan(means))
    for patch, change, solver in zip(patches, changes, solvers, strict=True):
        own = place[patch.dark]
        found = solver.condition(means, change, depth[patch.dark] + geometry.cluster_spacing)
        completed[patch.dark], surprise[own] = found.values, found.surprise
        doubt[np.ix_(own, own)] = found.covariance
    if len(patches) > 1:
        # Between patches, errors are taken to be correlated for about as far as they are from live sensors.
        sd, reach = np.sqrt(doubt.diagonal()[:-1]), np.sqrt(np.outer(depth[order], depth[order])) + 1e-9
        number = np.repeat(np.arange(len(patches)), [len(patch.dark) for patch in patches])
        correlation = ACROSS_PATCHES * np.exp(-cdist(xy[order], xy[order]) / reach)
        doubt[:-1, :-1] += (number[:, None] != number) * correlation * np.outer(sd, sd)
    return ClusterPosterior(patches, completed, depth, place, doubt, surprise)
