"""The likelihood of small tiles of clusters under a flow: its slope and curvature in the flow's parameters.

For a tile's interval means y with covariance K, P = K⁻¹ and α = Py, the slope in a parameter is
½(αᵀK'α − tr PK'), and the curvature is taken as ½(K'α)ᵀP(K'α), the *average information*. A tile that is
livelier than the others is scaled down, so that no single event rules the fit.

K is built for each *pair* of intervals, p ≥ q, and each two clusters. Drifts are in single precision.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg.blas import ssyrk, strmm
from scipy.linalg.lapack import dlauum, dpotrf, dtrtri

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.kernel import DRIFT_JITTER, JITTER, MOVING, Drift, passing, time_correlation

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
    """The parameters are logarithms: of `still`, then for each drift of its powers, and of its velocity."""

    def __init__(self, edges: Ints, still: Floats, drifts: list[Drift], common: float) -> None:
        """`common` is the variance of what all clusters share in an interval."""
        self._pairs = p, q = np.tril_indices(len(edges) - 1)
        self._still, self._in_time, self._common = still, time_correlation(edges), common * (p == q)[:, None]
        self._paired = self._in_time[:, p, q]
        self._drifts = [_Drifting(drift, edges, self._paired) for drift in drifts]
        self._jitter = DRIFT_JITTER * sum(drift.power.sum() for drift in drifts)

    def of(self, tiles: list[Tile]) -> tuple[Floats, Floats]:
        """The slope, and the upper triangle of the curvature."""
        misfits, squares, traces, curvatures = zip(*map(self._of_tile, tiles), strict=True)
        logs = np.log(np.array(misfits) + 1e-9)
        weights = np.exp(EVENED * (logs.mean() - logs))
        return weights @ squares - np.sum(traces, axis=0), np.tensordot(weights, curvatures, 1)

    def _of_tile(self, tile: Tile) -> tuple[float, Floats, Floats, Floats]:
        """Its mean squared standard score, the slope's two halves, and the curvature."""
        (intervals, count), (p, q) = tile.values.shape, self._pairs
        unknown = np.isnan(tile.values.ravel())
        values, in_space = np.where(unknown, 0, tile.values.ravel()), tile.in_space.reshape(-1, count**2)
        shaped = [drift.shaped(tile) for drift in self._drifts]
        paired = (self._still @ self._paired).T @ in_space + self._common
        for _, total in shaped:
            paired += total
        covariance = np.zeros((intervals, count, intervals, count))
        covariance[p, :, q] = paired.reshape(-1, count, count)
        root = _inverse_root(covariance.reshape(len(values), -1), unknown, self._jitter)
        pull = root @ (values @ root)
        misfit = float(pull @ values / (~unknown).sum())
        single = root.astype(np.float32)
        # One triangle, with half the diagonal, gives half of each trace.
        precision = dlauum(root, overwrite_c=True)[0].T
        np.einsum("ii->i", precision)[:] /= 2
        precision = precision.reshape(covariance.shape)[p, :, q].reshape(len(p), -1)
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
        return misfit, pushes @ pull / 2, np.concatenate(traces), ssyrk(0.5, whitened, trans=True)


def _inverse_root(covariance: Floats, unknown: Ints, jitter: float) -> Floats:
    """R, an upper triangle with RRᵀ = K⁻¹, from K's lower one. It is zero for what is `unknown`."""
    covariance[unknown] = covariance[:, unknown] = 0
    diagonal = np.einsum("ii->i", covariance)
    diagonal += JITTER * diagonal + jitter + unknown
    root, failed = dpotrf(covariance.T, overwrite_a=True)
    if failed:
        raise np.linalg.LinAlgError("a tile's covariance is not positive")
    root = dtrtri(root, overwrite_c=True)[0]
    root[unknown] = 0
    return np.asarray(root)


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
        """(pairs, shapes + 2, clusters²): each shape, then K's slopes in log speed and bearing. And K."""
        apart = (tile.apart.ravel() * self._turn).astype(np.complex64)
        along, aside = apart.real.copy(), apart.imag.copy()
        ahead = along + self._shift
        squared = ahead**2
        shapes = squared[:, None] * self._rate
        shapes += aside**2 * self._across
        np.exp(np.maximum(shapes, -25, out=shapes), out=shapes)
        total, narrow, smeared, across = (self._mixes @ shapes).transpose(1, 0, 2)
        by_speed = smeared * squared - narrow * (ahead * self._shift + self._smear)
        by_bearing = (across * along - narrow * ahead) * aside
        return np.concatenate([shapes, by_speed[:, None], by_bearing[:, None]], axis=1), total

    def derivatives(self, shapes: Floats, precision: Floats, pulls: Floats) -> tuple[Floats, Floats]:
        """For each parameter: the sum of K' against `precision`, and K'α."""
        (p, q), count = self._pairs, pulls.shape[1]
        sums = (shapes @ precision[:, :, None])[:, :, 0]
        traces = np.r_[np.einsum("skp,ps->sk", self._terms, sums[:, :-2]).ravel(), sums[:, -2:].sum(axis=0)]
        straight = (shapes.reshape(len(p), -1, count) @ pulls[q, :, None]).reshape(len(p), -1, count)
        mirrored = (pulls[p, None, None] @ shapes.reshape(len(p), -1, count, count))[:, :, 0]
        each = np.concatenate([straight, mirrored]).transpose(1, 0, 2)
        pushes = self._spread @ each[:-2, None], self._gather @ each[-2:]
        return traces, np.concatenate([x.reshape(-1, pulls.size) for x in pushes])
