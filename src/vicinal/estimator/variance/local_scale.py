"""How much livelier than its peers each sensor and each cluster has been."""

from dataclasses import dataclass
from itertools import product
from weakref import WeakKeyDictionary

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.columnwise import accumulate, heard_by_row, nanmean, sums_over, zeroed
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Kernel, time_correlation
from vicinal.estimator.history import Past

BESIDE = 3
STEP = time_correlation(np.array([0, 3, 6])) @ (1, -1) @ (1, -1)
"""For each temporal term, the variance between two runs of three windows, which stands for any step."""
NOISE_MIN, SPREAD_MIN = 0.5, 0.001
"""Variances of a step's size: by chance, which is 0.57 for a normal step, and between columns."""
RATIO_MIN = 0.1
"""What has been still so far may yet move."""
UNSEEN = 0.3
"""A street that has been quiet may yet have a spell, so its sway is raised this far toward the usual."""
SHARED_CHANGE = 3
"""Beyond this surprise, the clusters around are taken to show a change that every street shares."""
ALONE_POWER = 0.6
"""Of a sensor's liveliness, where each is a cluster."""
POWERS = np.array(
    [
        [1.15, -0.15, 0.15, 0.5, 0.0, 0.0],
        [0.75, -0.2, 0.0, 0.45, 0.0, 0.25],
        [0.0, 0.3, 0.5, 0.75, -0.5, 0.5],
    ]
)
"""A row for each of `factors`. The columns are the liveliness of the sensor, within its cluster and of its
cluster; then the surprise of its rim, of a rim that is far away, and of the first stage."""
_RESPONSES: WeakKeyDictionary[Geometry, tuple[Floats, Floats]] = WeakKeyDictionary()


@dataclass(frozen=True)
class LocalScale:
    """Ratios of variances, near 1 for all unless the history shows that they differ."""

    sensors: Floats
    """Against their clusters."""
    clusters: Floats
    """Against the clusters beside them."""
    within: Floats
    """For each cluster, that of its sensors together."""
    sway: Floats
    """How far each sensor strays from its own mean, quickly or slowly, against the clusters around."""


def factors(
    lively: LocalScale, cluster: Ints, of_rim: Floats, of_cluster: Floats, depth: Floats, confined: Floats
) -> Floats:
    """(3, targets): on the variance of a sensor's own noise, of the fine grain, and of its cluster's error.

    The targets are the last sensors of `lively`. `depth` is in cluster spacings. Neighbours say little
    about the `confined` share of a variance, so that share follows the sensor's own sway unless they move.
    """
    past = lively.sensors[-len(cluster) :], lively.within[cluster], lively.clusters[cluster]
    free = POWERS @ np.log([*past, of_rim, of_rim ** np.tanh(depth), of_cluster])
    sway = lively.sway[-len(cluster) :]
    of_street = (sway + UNSEEN * (1 - sway).clip(0)) * (of_cluster / SHARED_CHANGE).clip(1)
    return np.asarray(np.exp((1 - confined) * free) * of_street**confined)


def measure(geometry: Geometry, kernel: Kernel, past: Past, sensors: Ints) -> LocalScale:
    """Measures local variance against the kernel's.

    The columns of `past` are the clusters, then `sensors`.
    """
    count, home = len(geometry.clusters), geometry.cluster[sensors]
    if count < 2:
        return LocalScale(np.ones(len(sensors)), np.ones(count), np.ones(count), np.ones(len(sensors)))
    means = past.values()
    steps = np.diff(means, axis=0)
    power = (kernel.still @ STEP).astype(np.float32)
    if geometry not in _RESPONSES:
        _RESPONSES[geometry] = _responses(geometry)
    of_sensors, of_clusters = _RESPONSES[geometry]
    of_sensors, of_clusters = np.sqrt(of_sensors.take(sensors, axis=0) @ power), np.sqrt(of_clusters @ power)
    around = steps[:, :count].T.take(geometry.beside[:, 1 : 1 + BESIDE].T, axis=0).mean(axis=0).T
    clusters = _shrunk(*_sizes((steps[:, :count] - around) / of_clusters))
    total, seen = _sizes((steps[:, count:] - steps.take(home, axis=1)) / of_sensors)
    pooled = np.array([np.bincount(home, part, count) for part in (*total, *seen)], np.float64)
    within = _shrunk(pooled[:3], pooled[3:])
    each = within[home] * _shrunk(total / within[home], seen)
    sway = _shrunk(*_sizes(_strayed(means[:, count:], steps, geometry.beside[:, 1:], home)))
    return LocalScale(*(np.maximum(size**2, RATIO_MIN) for size in (each, clusters, within, sway)))


def _strayed(means: Floats, steps: Floats, around: Ints, home: Ints) -> Floats:
    """The sensors' `means`, less the course of the `steps` `around` each cluster, and less their own mean."""
    apart, (homes, place) = means.copy(), np.unique(home, return_inverse=True)
    total, heard = sums_over(steps[:, : len(around)], around[homes])
    apart[1:] -= accumulate(total / np.maximum(heard, 1)).take(place, axis=1)
    apart -= nanmean(apart)
    return apart


def _responses(geometry: Geometry) -> tuple[Floats, Floats]:
    """(n, terms): the variance of a sensor less its cluster, and of a cluster less those beside it."""
    sensors, homes = (
        geometry.sites.take(np.arange(geometry.sensors)),
        geometry.clusters.take(geometry.cluster),
    )
    near = geometry.pair_correlation(sensors, homes)
    of_sensors = (
        1 + geometry.cluster_heights.take(geometry.cluster, axis=1) - 2 * (near + (1 - near) / homes.size)
    )
    sites = [geometry.clusters.take(beside) for beside in geometry.beside[:, : 1 + BESIDE].T]
    weight = np.r_[1, np.full(len(sites) - 1, -1 / (len(sites) - 1))]
    of_clusters = sum(
        weight[i] * weight[j] * (geometry.pair_correlation(a, b) if i != j else geometry.self_correlation(a))
        for (i, a), (j, b) in product(enumerate(sites), repeat=2)
    )
    return _by_site(of_sensors), _by_site(np.asarray(of_clusters))


def _by_site(variances: Floats) -> Floats:
    return np.ascontiguousarray(np.maximum(variances, 1e-6).T, np.float32)


def _sizes(steps: Floats) -> tuple[Floats, Floats]:
    """The summed sizes of each column's steps, in usual ones, and their number.

    Both are (3, columns): the newer half, the older half, and the step between, which overlaps both.
    """
    seen, sizes = steps == steps, zeroed(np.abs(steps))
    summed = sizes.sum(axis=1)
    per_usual = heard_by_row(steps) / np.where(summed > 0, summed, np.inf)
    seen[summed == 0] = False
    rank, per_usual = accumulate(seen.view(np.int8)), per_usual.astype(sizes.dtype)
    number = rank[-1] if len(rank) else np.zeros(seen.shape[1], np.int8)
    middle = (number + 1) // 2
    newer, older = (per_usual @ (sizes * half) for half in (rank < middle, rank > middle))
    total = np.array([newer, older, per_usual @ sizes - newer - older], np.float64)
    return total, np.array([(middle - 1).clip(0), number - middle, number > 0], np.float64)


def _shrunk(total: Floats, seen: Floats) -> Floats:
    """Each column's mean size, drawn toward 1 as far as the halves disagree on which columns are lively."""
    off, both, either = total - seen, seen[0] * seen[1], (seen[0] + seen[1]).clip(1)
    spread = (off[0] * off[1]).sum() / max(both.sum(), 1)
    noise = ((off[0] * seen[1] - off[1] * seen[0]) ** 2 / (both * either).clip(1)).sum() / max(
        (both > 0).sum(), 1
    )
    prior = max(noise, NOISE_MIN) / max(spread, SPREAD_MIN)
    return np.asarray((total.sum(axis=0) + prior) / (seen.sum(axis=0) + prior))
