"""From clusters to sensors: each target's change is kriged from the clusters and live sensors around it.

Targets come in *groups* that share their neighbours, so the systems are small, and all are solved at once.
A dark cluster enters as the coarse stage left it, with its uncertainty, which the live sensors then cut.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.local import Local
from vicinal.estimator.kriging.neighbourhoods import nearest

CLUSTERS = 9
RIM, RIM_LEAN = 24, 14
GROUPS_RICH_MAX = 150
FAIR = 0.7
"""At 0 the rim is the sensors nearest to any target. At 1 it has each target's nearest, however far."""
SINGLES_MAX = 300
SURPRISE_PRIOR = 6.0


@dataclass(frozen=True)
class Groups:
    of_target: Ints
    seat: Ints
    """Each target's column in `members`."""
    members: Ints
    """(groups, n): its targets, then -1."""
    clusters: Ints
    """(groups, n): its own cluster first."""
    rim: Ints
    """(groups, n): live sensors."""
    depth: Floats
    """Each target's distance to a live sensor, in sensor spacings."""


def gather(geometry: Geometry, targets: Ints, live: Bools) -> Groups:
    """`live` has an entry for each column."""
    xy, home = geometry.sites.xy, geometry.cluster[targets]
    few = np.bincount(home)[home] <= 2
    key = np.where(few & (few.sum() <= SINGLES_MAX), -1 - targets, home)
    _, first, group, sizes = np.unique(key, return_index=True, return_inverse=True, return_counts=True)
    seat, members = np.empty_like(group), np.full((len(sizes), sizes.max()), -1)
    seat[np.argsort(group, kind="stable")] = np.arange(len(group)) - np.repeat(sizes.cumsum() - sizes, sizes)
    members[group, seat] = np.arange(len(group))
    middle = np.column_stack([np.bincount(group, axis) for axis in xy[targets].T]) / sizes[:, None]
    around = geometry.cluster_tree.query(middle, range(1, min(CLUSTERS, len(geometry.clusters)) + 1))[1]
    others = np.take_along_axis(around, np.argsort(around == home[first, None], axis=1, kind="stable"), 1)

    heard = live[: geometry.sensors]
    lit, close = np.bincount(geometry.cluster, heard) > 0, np.zeros(len(geometry.clusters), bool)
    close[around if lit.all() else nearest(geometry.cluster_tree, lit, middle, CLUSTERS)[1]] = True
    size = RIM if len(middle) <= GROUPS_RICH_MAX else RIM_LEAN
    _, near = nearest(geometry.tree, heard & close[geometry.cluster], middle, 2 * size)
    (east, north), (x, y) = (
        (xy.take(sensors, axis=0) - middle[:, None]).transpose(2, 0, 1).astype(np.float32, order="C")
        for sensors in (near, targets[np.where(members < 0, members[:, :1], members)])
    )
    distance = np.sqrt((x[:, :, None] - east[:, None]) ** 2 + (y[:, :, None] - north[:, None]) ** 2)
    depth = distance.min(axis=2, initial=geometry.span)
    rim = np.take_along_axis(near, (distance - FAIR * depth[:, :, None]).min(axis=1).argsort()[:, :size], 1)
    clusters = np.column_stack([home[first], others[:, :-1]])
    return Groups(group, seat, members, clusters, rim, depth[group, seat].astype(np.float64))


@dataclass(frozen=True)
class Predictors:
    """For each group, its clusters and then its rim."""

    change: Floats
    """(groups, n). NaN leaves a predictor out."""
    power: Floats
    """(groups, terms): the variance of a change under each spatial term."""
    confined: Floats
    """The part of that which stays within a cluster."""
    doubt: Floats
    """(groups, clusters, clusters): the covariance of the clusters' errors."""
    lively: Floats
    """(groups, rim)"""


@dataclass(frozen=True)
class Downscaled:
    """For each target."""

    change: Floats
    own: Floats
    """The variance that would be left if the clusters were known."""
    mutual: Floats
    """(targets, n): its covariance with the other members of its group."""
    shared: Floats
    """The variance that comes of the clusters' errors."""
    surprise: Floats
    """How far the rim lies from what the clusters predict, in units of its variance."""
    kept: Floats
    """The share of its cluster's variance that the rim leaves."""


def downscale(geometry: Geometry, targets: Ints, groups: Groups, inputs: Predictors) -> Downscaled:
    group, seat, count, power = groups.of_target, groups.seat, groups.clusters.shape[1], inputs.power
    used = ~np.isnan(inputs.change)
    change = np.where(used, inputs.change, 0)
    prior, cross, among = _covariances(geometry, targets, groups, inputs)
    weights = np.linalg.solve(prior, cross)
    left = (among - cross.mT @ weights)[group, seat]
    own = np.maximum(left[np.arange(len(seat)), seat], 0.5 * power[group, 0])
    left[np.arange(len(seat)), seat] = 0

    # The rim is also evidence about the dark clusters.
    toward = np.linalg.solve(prior[:, :count, :count], prior[:, :count, count:])
    doubted = inputs.doubt @ toward
    spread = prior[:, count:, count:] + toward.mT @ (doubted - prior[:, :count, count:])
    news = change[:, count:] - (change[:, None, :count] @ toward)[:, 0]
    gain = np.linalg.solve(spread, np.concatenate([doubted.mT, news[:, :, None]], axis=2))
    change[:, :count] += (doubted @ gain[:, :, -1:])[:, :, 0]
    doubt = inputs.doubt - doubted @ gain[:, :, :-1]
    surprise = ((news * gain[:, :, -1]).sum(axis=1) + SURPRISE_PRIOR) / (
        used[:, count:].sum(axis=1) + SURPRISE_PRIOR
    )
    on_clusters = weights[:, :count]
    return Downscaled(
        (change[:, None] @ weights)[group, 0, seat],
        own,
        left * (groups.members >= 0)[group],
        ((doubt @ on_clusters) * on_clusters).sum(axis=1).clip(0)[group, seat],
        surprise.clip(0.1)[group],
        (doubt[:, 0, 0] / np.maximum(inputs.doubt[:, 0, 0], 1e-300)).clip(0, 1)[group],
    )


def _covariances(
    geometry: Geometry, targets: Ints, groups: Groups, inputs: Predictors
) -> tuple[Floats, Floats, Floats]:
    """For each group: among its predictors, between those and its members, and among its members."""
    count, power, used = groups.clusters.shape[1], inputs.power, ~np.isnan(inputs.change)
    size, seated = used.shape[1], groups.members >= 0
    columns = np.hstack([geometry.sensors + groups.clusters, groups.rim, targets[groups.members]])
    sites, kernel = geometry.sites.take(columns), Local(geometry, power, inputs.confined)
    joint = kernel.among(sites, geometry.home[columns], count)
    variance = power.sum(axis=1, keepdims=True) + kernel.jitter + np.zeros(sites.size.shape)
    blobs = geometry.self_correlation(geometry.clusters.take(groups.clusters))
    variance[:, :count] = np.einsum("lgp,gl->gp", blobs, power) + kernel.jitter
    variance[:, count:size] += power[:, :1] * (inputs.lively - 1).clip(-0.5)
    joint[:, np.arange(len(joint[0])), np.arange(len(joint[0]))] = variance

    dark = inputs.doubt[:, 0, 0] > 0
    joint[:, 0, size:] += (dark * power[:, 0] / sites.size[:, 0])[:, None]  # Each is in that mean.
    # A cluster that is all in one group need not be a blob: it is the mean of those very sensors.
    whole = np.flatnonzero(dark & (seated.sum(axis=1) == sites.size[:, 0]))
    share = seated / sites.size[:, :1]
    row = (share[:, None] @ joint[:, size:])[whole, 0]
    row[:, 0] = (share[whole] * row[:, size:]).sum(axis=1) + 1e-3 * kernel.jitter[whole, 0]
    joint[whole, 0] = joint[whole, :, 0] = row
    prior = joint[:, :size, :size] * (used[:, :, None] & used[:, None] | np.eye(size, dtype=bool))
    return prior, joint[:, :size, size:] * used[:, :, None], joint[:, size:, size:]
