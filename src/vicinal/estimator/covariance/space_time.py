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
TERMS_MAX = 60_000
"""So many at a time stay in the cache."""


def covariances(
    flow: Flow, edges: Ints, sites: Sites, in_space: Floats, known: Bools, wanted: Bools
) -> tuple[Floats, Floats, Floats]:
    """Known with known (its lower triangle), wanted with known, and among those wanted in the present.

    The masks are (intervals, sites). Building one interval's rows at a time keeps the work in the cache.
    """
    (intervals, count), in_time = known.shape, time_correlation(edges)
    still, drifting = np.tensordot(flow.still, in_time, 1), sum(d.power.sum() for d in flow.drifts)
    still[-1] += LEVEL * (flow.still.sum() + drifting)
    apart = sites.apart()
    drifts = [_Drifting(drift, edges, in_time, apart) for drift in flow.drifts]
    known_at, wanted_at = np.flatnonzero(known), np.flatnonzero(wanted)
    known_ends, wanted_ends = ([0, *mask.sum(axis=1).cumsum().tolist()] for mask in (known, wanted))
    prior, cross = np.zeros((len(known_at),) * 2), np.empty((len(wanted_at), len(known_at)))
    for p in range(intervals):
        block = still[:, p, : p + 1].T @ in_space.reshape(-1, count**2)
        for drift in drifts:
            drift.add(p, block)
        block = block.reshape(-1, count)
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

    def __init__(self, drift: Drift, edges: Ints, in_time: Floats, apart: Floats) -> None:
        shift, smear = passing(edges, abs(drift.velocity))
        width = drift.along + smear[:, :, None]
        heights = in_time[MOVING].T @ drift.power.T * np.sqrt(drift.along / width)
        apart = apart.ravel() * -np.exp(-1j * np.angle(drift.velocity))
        across = apart.imag**2 * (-0.5 / drift.across[:, None])
        self._along, self._across, self._shift, self._rates, self._heights = (
            x.astype(np.float32) for x in (apart.real, across, shift, -0.5 / width, heights)
        )

    def add(self, p: int, block: Floats) -> None:
        """`block` is (p + 1, sites²): [q, j · sites + i] joins site i in interval p to site j in q."""
        step = TERMS_MAX // self._across.size + 1
        for start in range(0, p + 1, step):
            q = slice(start, min(start + step, p + 1))
            terms = (self._along + self._shift[p, q, None, None]) ** 2 * self._rates[p, q, :, None]
            terms += self._across
            np.exp(terms.clip(-25, 0, out=terms), out=terms)
            block[q] += (self._heights[p, q, None] @ terms)[:, 0]
