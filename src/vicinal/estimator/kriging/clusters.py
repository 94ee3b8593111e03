"""The first stage: every dark cluster, conditioned patch by patch."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Spans
from vicinal.estimator.kriging.neighbourhoods import Patch, cut_patches
from vicinal.estimator.kriging.solver import solvers_for

ACROSS_PATCHES = 0.7


@dataclass(frozen=True)
class ClusterPosterior:
    patches: list[Patch]
    patch: Ints
    """Each dark cluster's."""
    means: Floats
    """(clusters, intervals), with the dark clusters' gaps filled in, unless their patch failed."""
    depth: Floats
    """Each cluster's distance to a live one."""
    place: Ints
    """Each cluster's place in `doubt` and `surprise`. The last place stands for all the live ones."""
    doubt: Floats
    """The covariance of the present errors, as the kernel has it."""
    surprise: Floats

    def covariance(self, kept: Floats | float = 1.0) -> Floats:
        scale = np.sqrt(self.surprise * kept)
        covariance = self.doubt * scale
        covariance *= scale[:, None]
        return np.asarray(covariance)


def estimate_clusters(
    geometry: Geometry, spans: Spans, means: Floats, dark: Ints, home: Ints, weights: Floats
) -> ClusterPosterior:
    """`means` is NaN where unknown. `home` and `weights` are each target's cluster and change."""
    xy, (patches, depth) = geometry.clusters.xy, cut_patches(geometry, dark, ~np.isnan(means[:, 0]))
    order = np.concatenate([dark[:0]] + [patch.dark for patch in patches])
    place = np.full(len(xy), len(dark))
    place[order] = np.arange(len(dark))
    completed, doubt, surprise = means.copy(), np.zeros((len(dark) + 1,) * 2), np.ones(len(dark) + 1)
    ends = np.cumsum([0] + [len(patch.dark) for patch in patches])
    of_cluster = np.searchsorted(ends, place, "right") - 1
    solvers = solvers_for(geometry, spans, patches, ~np.isnan(means))
    for number, (patch, solver) in enumerate(zip(patches, solvers, strict=True)):
        if solver is None:
            continue
        own, before = slice(*ends[number : number + 2]), slice(ends[number])
        change = weights.compress(of_cluster[home] == number, axis=0).mean(axis=0)
        found = solver.condition(means, change, depth[patch.dark] + geometry.cluster_spacing)
        completed[patch.dark], surprise[own], doubt[own, own] = found.values, found.surprise, found.covariance
        # Between patches, errors are taken to be correlated for about as far as they are from live sensors.
        sd, reach = np.sqrt(doubt.diagonal()), np.sqrt(depth[order]) + 1e-9
        across = cdist(xy[patch.dark], xy[order[before]]) / -reach[own, None] / reach[before]
        doubt[own, before] = np.exp(across.clip(-80, 0)) * (ACROSS_PATCHES * sd[own, None]) * sd[before]
        doubt[before, own] = doubt[own, before].T
    return ClusterPosterior(patches, of_cluster, completed, depth, place, doubt, surprise)
