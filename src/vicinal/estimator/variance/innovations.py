"""How much livelier a place is than the kernel, which describes the whole cell, expects."""

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats

PREDICTORS_POWER, CHANGES_POWER = 0.7, 0.3
PRIOR_PREDICTORS = 2
CHANGES_FLOOR = 0.2


def leaning(weights: Floats, precision: Floats) -> Floats:
    """(predictors, targets): the share that each has in an estimate. `precision` is the diagonal of K⁻¹."""
    shares = np.abs(weights) / np.sqrt(precision)[:, None] + 1e-300
    return np.asarray(shares / shares.sum(axis=0))


def of_predictors(misfit: Floats, shares: Floats) -> Floats:
    """For each target: how badly its predictors are predicted by each other, weighted as it leans on them.

    `misfit` is each one's squared standard score, given all the others. This takes in whatever passed the
    upwind edge, and what the hole held before it went dark.
    """
    count = 1 / np.einsum("pt,pt->t", shares, shares)
    return np.asarray((misfit @ shares * count + PRIOR_PREDICTORS) / (count + PRIOR_PREDICTORS))


def of_changes(change: Floats, covariance: Floats, xy: Floats, radius: Floats) -> Floats:
    """For the first len(radius) sites: how much the changes around each differ, against what is expected.

    Estimated changes count too, so a front is followed across a hole.
    """
    known = np.flatnonzero(~np.isnan(change))
    change, covariance = change[known], covariance.take(known, 0).take(known, 1).astype(np.float64)
    weight = np.exp(-(cdist(xy[: len(radius)], xy[known], "sqeuclidean") / radius[:, None] ** 2).clip(0, 200))
    weight /= weight.sum(axis=1, keepdims=True)
    spread = (weight * (change - (weight @ change)[:, None]) ** 2).sum(axis=1)
    expected = weight @ covariance.diagonal() - ((weight @ covariance) * weight).sum(axis=1)
    floor = CHANGES_FLOOR * expected + 0.02 * covariance[0, 0] * weight.max(axis=1) ** 2
    return np.asarray((spread + floor) / (expected + floor))
