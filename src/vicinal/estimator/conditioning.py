"""Conditions one patch's dark clusters on its live ones, jointly in space and time.

The variables are each cluster's mean over each interval. With K = LLᵀ the covariance of those that are known
and C theirs with the rest, V = L⁻¹C gives the mean Vᵀ(L⁻¹y) and takes VᵀV from the prior covariance
(Rasmussen and Williams, algorithm 2.1). L is inverted outright, since surprise needs the diagonal of K⁻¹.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import dtrmm
from scipy.linalg.lapack import dtrtri

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator import surprise
from vicinal.estimator.covariances import covariances
from vicinal.estimator.geometry import Geometry
from vicinal.estimator.kernel import Spans
from vicinal.estimator.patches import Patch


@dataclass(frozen=True)
class Conditioned:
    """For the patch's dark clusters."""

    values: Floats
    """(dark, intervals): what was known of them, and the mean of the rest."""
    covariance: Floats
    """(dark, dark): of their present errors, as the kernel has it."""
    surprise: Floats
    """(dark,): the factor on that which the neighbours' changes call for."""


def condition(
    geometry: Geometry, spans: Spans, patch: Patch, values: Floats, change: Floats, depth: Floats
) -> Conditioned:
    """`values` is (clusters, intervals), NaN where unknown. `change` weighs the intervals, as targets do."""
    clusters = np.concatenate([patch.dark, patch.near, patch.far])
    sites, values, dark = geometry.clusters.take(clusters), values[clusters], len(patch.dark)
    known = ~np.isnan(values)
    known[len(clusters) - len(patch.far) :] &= _telling(change)
    if not known.any():
        raise np.linalg.LinAlgError("nothing to condition on")
    wanted = ~known
    wanted[dark:] = False
    in_space = geometry.correlation(sites)
    prior, cross, present = covariances(spans.kernel.flow, spans.edges, sites, in_space, known.T, wanted.T)
    root, _ = dtrtri(cholesky(prior.T, overwrite_a=True, check_finite=False), overwrite_c=True)
    pull = root @ (values.T[known.T] @ root)
    completed = values.T.copy()
    completed[wanted.T] = cross @ pull
    reach = dtrmm(1.0, root, cross[:dark].T, trans_a=True)
    covariance = present - reach.T @ reach
    if not (covariance.diagonal() > 0).all():
        raise np.linalg.LinAlgError("a variance is not positive")

    of_predictors = surprise.of_predictors(pull, np.einsum("ij,ij->i", root, root), dtrmm(1.0, root, reach))
    of_changes = surprise.of_changes(
        completed.T[:, change != 0] @ change[change != 0],
        np.tensordot(spans.in_place[:-1] @ change @ change, in_space[:-1], 1),
        sites.xy,
        depth + geometry.cluster_spacing,
    )
    factor = of_predictors**surprise.PREDICTORS_POWER * of_changes**surprise.CHANGES_POWER
    return Conditioned(completed.T[:dark], covariance, factor)


def _telling(change: Floats) -> Bools:
    """The present, and the two intervals that weigh most in a baseline."""
    return np.asarray(np.argsort(np.argsort(-np.abs(change))) < 3)
