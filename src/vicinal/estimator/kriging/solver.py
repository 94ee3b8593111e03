"""Conditions one patch's dark clusters on its live ones, jointly in space and time.

The variables are each cluster's mean over each interval. With K = LLᵀ the covariance of those that are known
and C theirs with the rest, V = L⁻¹C gives the mean Vᵀ(L⁻¹y) and takes VᵀV from the prior covariance
(Rasmussen and Williams, algorithm 2.1). L is inverted outright, since surprise needs the diagonal of K⁻¹.

Nearly all the work depends only on which variables are known, so it can be done before the window closes.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import dtrmm
from scipy.linalg.lapack import dtrtri

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Spans
from vicinal.estimator.covariance.space_time import covariances
from vicinal.estimator.kriging.neighbourhoods import Patch
from vicinal.estimator.variance import innovations as surprise


@dataclass(frozen=True)
class Conditioned:
    """For the patch's dark clusters."""

    values: Floats
    """(dark, intervals): what was known of them, and the mean of the rest."""
    covariance: Floats
    """(dark, dark): of their present errors, as the kernel has it."""
    surprise: Floats
    """(dark,): the factor on that which the neighbours' changes call for."""


def solvers_for(
    geometry: Geometry, spans: Spans, patches: list[Patch], held: Bools, changes: list[Floats]
) -> list["Solver"]:
    """`held` is (clusters, intervals). Each patch's change weighs the intervals, as its targets do.

    The kernel keeps these solvers in place of its last ones, of which any that fits is used again.
    """
    knowns = [_known(patch, held, change) for patch, change in zip(patches, changes, strict=True)]
    keys = [
        tuple(x.tobytes() for x in (spans.edges, patch.dark, patch.clusters, known, change))
        for patch, known, change in zip(patches, knowns, changes, strict=True)
    ]
    kept = spans.kernel.solvers
    for stale in kept.keys() - keys:
        del kept[stale]
    for key, patch, known, change in zip(keys, patches, knowns, changes, strict=True):
        if key not in kept:
            kept[key] = Solver(geometry, spans, patch, known, change)
    return [kept[key] for key in keys]


def _known(patch: Patch, held: Bools, change: Floats) -> Bools:
    """(intervals, clusters). Far clusters give the present, and the two intervals that weigh most."""
    known = held[patch.clusters]
    known[len(known) - len(patch.far) :] &= np.argsort(np.argsort(-np.abs(change))) < 3
    return known.T


class Solver:
    def __init__(self, geometry: Geometry, spans: Spans, patch: Patch, known: Bools, change: Floats) -> None:
        if not known.any():
            raise np.linalg.LinAlgError("nothing to condition on")
        sites, dark = geometry.clusters.take(patch.clusters), len(patch.dark)
        wanted, in_space = ~known & (np.arange(len(sites)) < dark), geometry.correlation(sites)
        prior, self._cross, present = covariances(
            spans.kernel.flow, spans.edges, sites, in_space, known, wanted
        )
        root, _ = dtrtri(cholesky(prior.T, overwrite_a=True, check_finite=False), overwrite_c=True)
        reach = dtrmm(1.0, root, self._cross[:dark].T, trans_a=True)
        self._covariance = (present - reach.T @ reach) * spans.kernel.flow.optimism
        if not (self._covariance.diagonal() > 0).all():
            raise np.linalg.LinAlgError("a variance is not positive")
        self._root, self._known, self._wanted, self._change = root, known, wanted, change
        self._clusters, self._xy = patch.clusters, sites.xy
        self._precision = np.einsum("ij,ij->i", root, root)
        self._leaning = surprise.leaning(dtrmm(1.0, root, reach), self._precision)
        self._of_changes = np.tensordot(spans.in_place[:-1] @ change @ change, in_space[:-1], 1)

    def condition(self, means: Floats, radius: Floats) -> Conditioned:
        """`means` is (all clusters, intervals), NaN where unknown. Surprise is judged within `radius`."""
        values, change = means[self._clusters].T, self._change
        pull = self._root @ (values[self._known] @ self._root)
        values[self._wanted] = self._cross @ pull
        of_predictors = surprise.of_predictors(pull**2 / self._precision, self._leaning)
        changes = change[change != 0] @ values[change != 0]
        of_changes = surprise.of_changes(changes, self._of_changes, self._xy, radius)
        factor = of_predictors**surprise.PREDICTORS_POWER * of_changes**surprise.CHANGES_POWER
        return Conditioned(values.T[: len(radius)], self._covariance, factor)
