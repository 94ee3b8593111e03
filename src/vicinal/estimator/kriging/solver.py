"""Conditions one patch's dark clusters on its live ones, jointly in space and time.

The variables are each cluster's mean over each interval. With K = LLᵀ the covariance of those that are known
and C theirs with the rest, V = L⁻¹C gives the mean Vᵀ(L⁻¹y) and takes VᵀV from the prior covariance
(Rasmussen and Williams, algorithm 2.1). L is inverted outright, since surprise needs the diagonal of K⁻¹.

Nearly all the work depends only on what is known, so it is kept while an outage stays much the same.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import dtpmv, dtrmm
from scipy.linalg.lapack import dtrtri, dtrttp

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Spans
from vicinal.estimator.covariance.space_time import covariances
from vicinal.estimator.kriging.neighbourhoods import Patch
from vicinal.estimator.variance import innovations

LAGS_ALIKE, LENGTHS_ALIKE = 0.15, 0.45
"""Logarithms of ratios. The kernel itself is known less well than this."""


@dataclass(frozen=True)
class Conditioned:
    """The posterior of a patch's dark clusters."""

    values: Floats
    """(dark, intervals): what was known of them, and the mean of the rest."""
    covariance: Floats
    """(dark, dark): of their present errors, as the kernel has it."""
    surprise: Floats
    """(dark,): the factor on that which the neighbours' changes call for."""


def solvers_for(
    geometry: Geometry, spans: Spans, patches: list[Patch], held: Bools
) -> Iterator["Solver | None"]:
    """One for each patch, or None if its covariance cannot be factored. `held` is (clusters, intervals).

    The kernel keeps these solvers in place of its last ones, of which any that nearly fits is used again.
    """
    kept = spans.kernel.solvers
    keys = [(each.dark.tobytes(), each.clusters.tobytes(), held[each.clusters].tobytes()) for each in patches]
    for key in list(kept):
        if key not in keys or not _alike(kept[key].edges, spans.edges):
            del kept[key]
    for key, patch in zip(keys, patches, strict=True):
        if key not in kept:
            with suppress(np.linalg.LinAlgError):
                kept[key] = Solver(geometry, spans, patch, held[patch.clusters].T)
        yield kept.get(key)


def _alike(edges: Ints, others: Ints) -> bool:
    """Whether two sets of as many intervals have about the same lags and lengths."""
    lags, lengths = edges[1:] / others[1:], np.diff(edges) / np.diff(others)
    return bool(np.abs(np.log(lags)).max() <= LAGS_ALIKE and np.abs(np.log(lengths)).max() <= LENGTHS_ALIKE)


class Solver:
    def __init__(self, geometry: Geometry, spans: Spans, patch: Patch, known: Bools) -> None:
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
        self._packed, self._known, self._wanted, self.edges = dtrttp(root)[0], known, wanted, spans.edges
        self._clusters, self._xy = patch.clusters, sites.xy
        self._precision = np.einsum("ij,ij->i", root, root)
        self._leaning = innovations.leaning(dtrmm(1.0, root, reach), self._precision)
        self._in_time, self._in_space = spans.still[:-1], in_space[:-1].astype(np.float32)

    def condition(self, means: Floats, change: Floats, radius: Floats) -> Conditioned:
        """`means` is (all clusters, intervals), NaN where unknown.

        Surprise is judged within `radius`, on the `change` that the targets' weights make of the intervals.
        """
        values = means[self._clusters].T
        count = len(self._precision)
        pull = dtpmv(count, self._packed, dtpmv(count, self._packed, values[self._known], trans=True))
        values[self._wanted] = self._cross @ pull
        of_predictors = innovations.of_predictors(pull**2 / self._precision, self._leaning)
        changes = change[change != 0] @ values[change != 0]
        expected = np.tensordot((self._in_time @ change @ change).astype(np.float32), self._in_space, 1)
        of_changes = innovations.of_changes(changes, expected, self._xy, radius)
        factor = of_predictors**innovations.PREDICTORS_POWER * of_changes**innovations.CHANGES_POWER
        return Conditioned(values.T[: len(radius)], self._covariance, factor)
