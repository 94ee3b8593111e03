"""Doubts a short baseline that stands far above those around it, since it may have caught a passing event."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import median
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import Past

HEARD_SHORT = 20
"""Windows. What stood out for much longer than this belongs to the place."""
USUAL = 2.0
"""How far a cluster may stand out without any doubt, in deviations."""
PASSING, DOUBT = 0.7, 2.4
"""The mean and the deviation of what will pass, as shares of the rest."""
LOPSIDED = 0.3, 0.7
"""A field has no events, or surely has some, if the falls' cubes are this much less than the rises'."""
CLUSTERS_MIN = 12


@dataclass(frozen=True)
class Passing:
    size: Floats
    """(clusters, intervals): what to take from each mean."""
    doubt: Floats
    """(clusters,): the deviation of that, for those that have not been heard since."""


def find(geometry: Geometry, past: Past, cuts: Ints, means: Floats, held: Bools, dark: Ints) -> Passing:
    """`means` and `held` are (clusters, intervals)."""
    edges = past.edges[cuts]
    heard, length = held[dark].sum(axis=0) > len(dark) / 2, np.diff(edges)
    known, windows = held[:, heard].any(axis=1), length[heard].sum()
    if windows > 3 * HEARD_SHORT or known.sum() < CLUSTERS_MIN or not geometry.clustered:
        return Passing(np.zeros_like(means), np.zeros(len(means)))
    middle = np.array([median(means[some, i]) if some.any() else 0 for i, some in enumerate(held.T)])
    then, since = (
        (np.where(held, means - middle, 0) @ weight) / np.maximum(held @ weight, 1)
        for weight in (length * heard, length * ~heard)
    )
    standing = then - median(then[geometry.beside[:, 1:]].T) / 2
    excess = (standing - USUAL * 1.48 * median(np.abs(standing[known]))).clip(0)
    # What has lasted for some time tends to last about as long again.
    age = edges[heard.argmax()]
    excess *= age / (age + windows) / (1 + (windows / HEARD_SHORT) ** 2)
    excess *= _eventfulness(past.first(len(means)))
    again = held[:, ~heard].any(axis=1)
    size = np.minimum(PASSING * excess, np.where(again, (then - since).clip(0), np.inf))
    return Passing(np.outer(size, heard), DOUBT * excess * ~again)


def covariance(geometry: Geometry, clusters: Ints, doubt: Floats) -> Floats:
    """Between these clusters, with their `doubt`. Neighbours that both stand out probably share one event."""
    xy = geometry.clusters.xy[clusters] / geometry.cluster_spacing
    return np.asarray(np.outer(doubt, doubt) * np.exp(-0.5 * cdist(xy, xy, "sqeuclidean").clip(0, 80)))


def _eventfulness(clusters: Past) -> float:
    """How skewed the clusters are: 0 if they stray down as far as up, and 1 if they only leap up."""
    blocks = clusters.fullest > 0
    whole = (clusters.count[blocks] > 0).all(axis=0)
    if whole.sum() < CLUSTERS_MIN:
        return 0.0
    total, count = (each[blocks].compress(whole, axis=1) for each in (clusters.total, clusters.count))
    apart = total / count
    apart -= median(apart.T)[:, None]
    strays = (apart - median(apart)).astype(np.float64)
    cubes = strays * strays**2  # NumPy is slow at any power but 2.
    return float(np.interp(cubes.sum() / (cubes.clip(0).sum() + 1e-300), LOPSIDED, (0, 1)))
