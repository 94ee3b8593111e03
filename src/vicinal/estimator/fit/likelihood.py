"""The likelihood of small tiles of clusters under a flow: its slope and curvature in the flow's parameters.

For a tile's interval means y with covariance K, P = K⁻¹ and α = Py, the slope in a parameter is
½(αᵀK'α − tr PK'), and the curvature is taken as ½(K'α)ᵀP(K'α), the *average information*. A tile that is
livelier than the others is scaled down, so that no single event rules the fit.

The *evidence* for a drift is how much the log likelihood falls if it is reversed. Whatever else its terms
happen to mimic, such as a field that is longer one way, they mimic as well backward.

K is built for each *pair* of intervals, p ≥ q, and each two clusters. Drifts are in single precision.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import cholesky
from scipy.linalg.blas import dtrsv, ssyrk, strmm
from scipy.linalg.lapack import dlauum, dtrtri

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.kernel import DRIFT_JITTER, JITTER, MOVING, Drift, passing, time_correlation
from vicinal.estimator.stepwise import Stepwise

FORM = 3
"""A drift's parameters besides its powers: log `across` (for all its shapes at once), log speed, bearing."""
EVENED = 0.8
"""The power to which each tile's own scale is taken out."""


@dataclass(frozen=True)
class Tile:
    values: Floats
    """(intervals, clusters), NaN where unknown."""
    in_space: Floats
    """(terms, clusters, clusters)"""
    apart: Floats
    """(clusters, clusters), as east + i·north."""


class Likelihood:
    """The Gaussian likelihood of the clusters' history.

    The parameters are the logarithms of `still`, then for each drift those of its powers, and its form.
    """

    def __init__(self, edges: Ints, still: Floats, drifts: list[Drift], common: float) -> None:
        """`common` is the variance of what all clusters share in an interval."""
        self._pairs = p, q = np.tril_indices(len(edges) - 1)
        self._still, self._in_time, self._common = still, time_correlation(edges), common * (p == q)[:, None]
        self._paired = self._in_time[:, p, q]
        self._drifts = [_Drifting(drift, edges, self._paired) for drift in drifts]
        self._jitter = DRIFT_JITTER * sum(drift.power.sum() for drift in drifts)

    def of(self, tiles: list[Tile], judge: bool = True) -> Stepwise[tuple[Floats, Floats, Floats]]:
        """The slope, the upper triangle of the curvature, and if asked to `judge`, each drift's evidence."""
        found = []
        for tile in tiles:
            yield
            found.append(self._of_tile(tile, judge))
        misfits, squares, traces, curvatures, evidence = zip(*found, strict=True)
        logs = np.log(misfits)
        weights = np.exp(EVENED * (logs.mean() - logs))
        slope = weights @ squares - np.sum(traces, axis=0)
        return slope, np.tensordot(weights, curvatures, 1), np.sum(evidence, axis=0)

    def _factored(self, paired: Floats, tile: Tile) -> tuple[Floats, Floats, float, float]:
        """Lᵀ, L⁻¹y, the mean square of that, and the log likelihood at the tile's own scale."""
        (intervals, count), (p, q), unknown = tile.values.shape, self._pairs, np.isnan(tile.values.ravel())
        covariance = np.zeros((intervals, count, intervals, count))
        covariance[p, :, q] = paired.reshape(-1, count, count)
        square = covariance.reshape(len(unknown), -1)
        square[unknown] = square[:, unknown] = 0
        diagonal = np.einsum("ii->i", square)
        diagonal += JITTER * diagonal + self._jitter + unknown
        factor = cholesky(square.T, overwrite_a=True, check_finite=False)
        white = dtrsv(factor, np.where(unknown, 0, tile.values.ravel()), trans=True)
        misfit = float(np.mean(white[~unknown] ** 2)) + 1e-9
        return factor, white, misfit, -np.log(factor.diagonal()[~unknown] * np.sqrt(misfit)).sum()

    def _of_tile(self, tile: Tile, judge: bool) -> tuple[float, Floats, Floats, Floats, list[float]]:
        """One tile's misfit, the two halves of its slope, its curvature and its evidence."""
        (intervals, count), (p, q) = tile.values.shape, self._pairs
        in_space, shaped = tile.in_space.reshape(-1, count**2), [d.shaped(tile) for d in self._drifts]
        paired = ((self._still @ self._paired).T @ in_space + self._common).reshape(-1, count, count)
        totals = [total.reshape(paired.shape) for _, total in shaped]
        for total in totals:
            paired += total
        factor, white, misfit, forward = self._factored(paired, tile)
        # Reversing a drift swaps the two clusters in its part of K.
        evidence = [
            forward - self._factored(paired - total + total.mT, tile)[-1] for total in totals if judge
        ]
        root = dtrtri(factor, overwrite_c=True)[0]
        root[np.isnan(tile.values.ravel())] = 0
        pull = root @ white
        single = root.astype(np.float32)
        # One triangle, with half the diagonal, gives half of each trace.
        precision = dlauum(root, overwrite_c=True)[0].T
        np.einsum("ii->i", precision)[:] /= 2
        precision = precision.reshape(intervals, count, intervals, count)[p, :, q].reshape(len(p), -1)
        pulls = pull.reshape(intervals, count)

        traces = [(self._still * (in_space @ precision.T @ self._paired.T)).ravel()]
        still = self._in_time @ (pulls @ tile.in_space)[:, None] * self._still[:, :, None, None]
        pushed: list[Floats] = [still.reshape(-1, len(pull))]
        for drift, (shapes, _) in zip(self._drifts, shaped, strict=True):
            trace, push = drift.derivatives(shapes, precision.astype(np.float32), pulls.astype(np.float32))
            traces.append(trace)
            pushed.append(push)
        pushes = np.concatenate(pushed)
        whitened = strmm(1.0, single, pushes.T, trans_a=True)
        return misfit, pushes @ pull / 2, np.concatenate(traces), ssyrk(0.5, whitened, trans=True), evidence


class _Drifting:
    def __init__(self, drift: Drift, edges: Ints, in_time: Floats) -> None:
        """`in_time` is (TIME_TERMS, pairs)."""
        self._pairs = p, q = np.tril_indices(len(edges) - 1)
        self._turn = np.exp(-1j * np.angle(drift.velocity))
        shift, smear = (x[p, q, None] for x in passing(edges, abs(drift.velocity)))
        width = drift.along + smear
        terms = drift.power[:, :, None] * in_time[MOVING] * np.sqrt(drift.along / width).T[:, None]
        height = terms.sum(axis=1).T
        mixes = np.stack([height, height / width, height * smear / width**2, height / drift.across], axis=1)
        self._terms, self._mixes, self._shift, self._smear, self._rate, self._across = (
            x.astype(np.float32)
            for x in (terms, mixes, shift, smear, -0.5 / width[:, :, None], -0.5 / drift.across[:, None])
        )
        intervals = np.arange(len(edges) - 1)[:, None]
        self._gather = np.hstack([p == intervals, (q == intervals) & (p > q)]).astype(np.float32)
        """(intervals, 2 · pairs): the row of K that each pair, and then its mirror image, lies in."""
        self._spread = self._gather * np.tile(self._terms, 2)[:, :, None]

    def shaped(self, tile: Tile) -> tuple[Floats, Floats]:
        """(pairs, shapes + FORM, clusters²): each shape, then K's slopes in the form. And its part of K."""
        apart = (tile.apart.ravel() * self._turn).astype(np.complex64)
        along, aside = apart.real.copy(), apart.imag.copy()
        ahead = along + self._shift
        squared = ahead**2
        shapes = squared[:, None] * self._rate
        shapes += aside**2 * self._across
        np.exp(shapes.clip(-25, 0, out=shapes), out=shapes)
        total, narrow, smeared, across = (self._mixes @ shapes).transpose(1, 0, 2)
        by_speed = smeared * squared - narrow * (ahead * self._shift + self._smear)
        by_bearing = (across * along - narrow * ahead) * aside
        slopes = across * (aside**2 / 2), by_speed, by_bearing
        return np.concatenate([shapes, *(slope[:, None] for slope in slopes)], axis=1), total

    def derivatives(self, shapes: Floats, precision: Floats, pulls: Floats) -> tuple[Floats, Floats]:
        """For each parameter: the sum of K' against `precision`, and K'α."""
        (p, q), count = self._pairs, pulls.shape[1]
        sums = (shapes @ precision[:, :, None])[:, :, 0]
        traces = np.r_[
            np.einsum("skp,ps->sk", self._terms, sums[:, :-FORM]).ravel(), sums[:, -FORM:].sum(axis=0)
        ]
        straight = (shapes.reshape(len(p), -1, count) @ pulls[q, :, None]).reshape(len(p), -1, count)
        mirrored = (pulls[p, None, None] @ shapes.reshape(len(p), -1, count, count))[:, :, 0]
        each = np.concatenate([straight, mirrored]).transpose(1, 0, 2)
        pushes = self._spread @ each[:-FORM, None], self._gather @ each[-FORM:]
        return traces, np.concatenate([x.reshape(-1, pulls.size) for x in pushes])
