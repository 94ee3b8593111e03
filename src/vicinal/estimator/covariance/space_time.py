"""Builds a flow's covariance between a patch's variables: each cluster's mean over each interval."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Sites
from vicinal.estimator.covariance.kernel import (
    DRIFT_JITTER,
    JITTER,
    MOVING,
    Drift,
    Flow,
    passing,
    time_correlation,
)

LEVEL = 10
"""The level is unknown, so it gets this many times the variance of all the rest."""


def covariances(
    flow: Flow, edges: Ints, sites: Sites, in_space: Floats, known: Bools, wanted: Bools
) -> tuple[Floats, Floats, Floats]:
    """Known with known (its lower triangle), wanted with known, and among those wanted in the present.

    The masks are (intervals, sites). Building one interval's rows at a time keeps the work in the cache.
    """
    (intervals, count), in_time = known.shape, time_correlation(edges)
    still, drifting = np.tensordot(flow.still, in_time, 1), sum(d.power.sum() for d in flow.drifts)
    still[-1] += LEVEL * (flow.still.sum() + drifting)
    drifts = [_Drifting(drift, edges, in_time, sites) for drift in flow.drifts]
    known_at, wanted_at = np.flatnonzero(known), np.flatnonzero(wanted)
    known_ends, wanted_ends = (np.r_[0, mask.sum(axis=1).cumsum()] for mask in (known, wanted))
    prior, cross = np.zeros((len(known_at),) * 2), np.empty((len(wanted_at), len(known_at)))
    for p in range(intervals):
        block = (still[:, p, : p + 1].T @ in_space.reshape(-1, count**2)).reshape(-1, count)
        for drift in drifts:
            block += drift.between(p).reshape(-1, count)
        (known_from, known_to), (wanted_from, wanted_to) = known_ends[p : p + 2], wanted_ends[p : p + 2]
        with_known = block[known_at[:known_to]].T
        prior[known_from:known_to, :known_to] = with_known[known[p]]
        cross[wanted_from:wanted_to, :known_to] = with_known[wanted[p]]
        cross[:wanted_from, known_from:known_to] = block[wanted_at[:wanted_from]][:, known[p]]
        if p == 0:
            present = block[np.ix_(wanted[0], wanted[0])]
    for matrix in prior, present:
        np.fill_diagonal(matrix, matrix.diagonal() * (1 + JITTER) + DRIFT_JITTER * drifting)
    return prior, cross, present


class _Drifting:
    """Every cluster is given the same blur, so that the shapes factor."""

    def __init__(self, drift: Drift, edges: Ints, in_time: Floats, sites: Sites) -> None:
        shift, smear = passing(edges, abs(drift.velocity))
        along = drift.along[:, None, None]
        heights = np.tensordot(drift.power, in_time[MOVING], 1) * np.sqrt(along / (along + smear))
        apart = -sites.apart() * np.exp(-1j * np.angle(drift.velocity))
        across = apart.imag**2 * (-0.5 / drift.across[:, None, None])
        self._along, self._across, self._shift, self._rates, self._heights = (
            x.astype(np.float32) for x in (apart.real, across, shift, -0.5 / (along + smear), heights)
        )

    def between(self, p: int) -> Floats:
        """(p + 1, sites, sites): [q, j, i] joins site i in interval p to site j in interval q."""
        squared = (self._along + self._shift[p, : p + 1, None, None]) ** 2
        total, term = np.zeros_like(squared), np.empty_like(squared)
        for rate, across, height in zip(self._rates, self._across, self._heights, strict=True):
            np.multiply(squared, rate[p, : p + 1, None, None], out=term)
            term += across
            np.exp(term.clip(-25, 0, out=term), out=term)
            term *= height[p, : p + 1, None, None]
            total += term
        return np.asarray(total)
