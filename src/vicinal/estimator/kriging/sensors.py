"""From clusters to sensors: each target's change is kriged from the clusters and live sensors around it.

Targets come in *groups* that share their neighbours, so the systems are small, and all are solved at once.
A dark cluster enters as the coarse stage left it, with its uncertainty, which the live sensors then cut.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import zeroed
from vicinal.estimator.covariance.geometry import Geometry, distinct
from vicinal.estimator.covariance.local import Local
from vicinal.estimator.kriging.neighbourhoods import nearest

CLUSTERS = 9
RIM, RIM_LEAN = 24, 14
GROUPS_RICH_MAX = 150
FAIR = 0.7
"""At 0 the rim is the sensors nearest to any target. At 1 it has each target's nearest, however far."""
SINGLES_MAX = 300
AGES_ALIKE = 6
"""Targets share a group only if their ages are within this factor."""
SURPRISE_PRIOR = 6.0
BATCH, BATCH_SLACK = 96, 4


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


def gather(geometry: Geometry, targets: Ints, age: Floats, live: Bools) -> Groups:
    """`age` is how long each target has been silent. `live` has an entry for each column."""
    xy, home = geometry.sites.xy, geometry.cluster[targets]
    key = _cohorts(home, age)
    few = np.bincount(key)[key] <= 2
    key = np.where(few & (few.sum() <= SINGLES_MAX), -1 - targets, key)
    _, first, group, sizes = np.unique(key, return_index=True, return_inverse=True, return_counts=True)
    seat, members = np.empty_like(group), np.full((len(sizes), sizes.max()), -1)
    seat[np.argsort(group, kind="stable")] = np.arange(len(group)) - np.repeat(sizes.cumsum() - sizes, sizes)
    members[group, seat] = np.arange(len(group))
    middle = np.column_stack([np.bincount(group, axis) for axis in xy[targets].T]) / sizes[:, None]
    around = geometry.cluster_tree.query(middle, range(1, min(CLUSTERS, len(geometry.clusters)) + 1))[1]
    others = np.take_along_axis(around, np.argsort(around == home[first, None], axis=1, kind="stable"), 1)

    heard = live[: geometry.sensors]
    lit = geometry.by_cluster(heard) > 0
    close = (
        around if lit[around].all() else nearest(geometry.cluster_tree, lit.nonzero()[0], middle, CLUSTERS)[1]
    )
    close = np.sort(geometry.members_of(distinct(close)))
    size = RIM if len(middle) <= GROUPS_RICH_MAX else RIM_LEAN
    _, near = nearest(geometry.tree, close[heard[close]], middle, 2 * size)
    (east, north), (x, y) = (
        (xy.take(sensors, axis=0) - middle[:, None]).T.astype(np.float32, order="C")
        for sensors in (near, targets[np.where(members < 0, members[:, :1], members)])
    )
    distance = np.sqrt((x - east[:, None]) ** 2 + (y - north[:, None]) ** 2)
    depth = distance.min(axis=0, initial=geometry.span)
    rim = np.take_along_axis(near, (distance - FAIR * depth).min(axis=1).T.argsort()[:, :size], 1)
    clusters = np.column_stack([home[first], others[:, :-1]])
    return Groups(group, seat, members, clusters, rim, depth[seat, group].astype(np.float64))


def _cohorts(home: Ints, age: Floats) -> Ints:
    """A number that the targets of one cluster share if their pasts are about as old.

    A group has one variance, which is that of its usual change. So a sensor that was never heard, among
    others that are only between two readings, would get no room for its own offset.
    """
    heard, youngest = np.isfinite(age), np.full(home.max() + 1, np.inf)
    np.minimum.at(youngest, home, age)
    cohort = np.zeros(len(age), np.int64)
    cohort[heard] = 1 + np.log(age[heard] / youngest[home[heard]]) // np.log(AGES_ALIKE)
    return np.asarray(home * (cohort.max() + 1) + cohort)


class Predictors(NamedTuple):
    """What each group's targets are predicted from: its clusters, and then its rim."""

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
    """The second stage's result for each target."""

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
    count, seats = groups.members.shape
    by_seat, mutual = np.empty((3, count, seats)), np.zeros((count, seats, seats), np.float32)
    by_group = np.empty((2, count))
    for some, size in _batches((groups.members >= 0).sum(axis=1)):
        members = groups.members[some, :size]
        columns = np.hstack([geometry.sensors + groups.clusters[some], groups.rim[some], targets[members]])
        taken = Predictors(*(each[some] for each in inputs))
        joint = _covariances(geometry, columns, members >= 0, taken)
        by_seat[:, some, :size], mutual[some, :size, :size], by_group[:, some] = _condition(joint, taken)
    mutual *= (groups.members >= 0)[:, None]
    place = groups.of_target * seats + groups.seat
    change, own, shared = by_seat.reshape(3, -1).take(place, axis=1)
    surprise, kept = by_group.take(groups.of_target, axis=1)
    return Downscaled(change, own, mutual.reshape(-1, seats).take(place, axis=0), shared, surprise, kept)


def _batches(sizes: Ints) -> Iterator[tuple[Ints, int]]:
    """Groups of about one size, so that little is padded, with the largest size among them."""
    order = np.argsort(-sizes, kind="stable")
    while len(order):
        size = int(sizes[order[0]])
        count = np.count_nonzero(sizes[order[:BATCH]] >= size / 2 - BATCH_SLACK)
        yield order[:count], size
        order = order[count:]


def _condition(joint: Floats, inputs: Predictors) -> tuple[Floats, Floats, Floats]:
    """Conditions each group on its predictors, eliminating the clusters first, and then the rim.

    It returns change, own and shared by seat, then mutual, and then surprise and kept by group.
    """
    count, rim, used = inputs.doubt.shape[1], inputs.lively.shape[1], ~np.isnan(inputs.change)
    change = zeroed(inputs.change)[:, :, None]
    toward = np.linalg.solve(joint[:, :count, :count], joint[:, :count, count:])
    rest = joint[:, count:, count:] - joint[:, :count, count:].mT @ toward
    on_rim = np.linalg.solve(rest[:, :rim, :rim], rest[:, :rim, rim:])
    toward, on_clusters = toward[:, :, :rim], toward[:, :, rim:] - toward[:, :, :rim] @ on_rim
    left = rest[:, rim:, rim:] - rest[:, :rim, rim:].mT @ on_rim
    diagonal = np.einsum("gii->gi", left)
    own, diagonal[:] = np.maximum(diagonal, 0.5 * inputs.power[:, :1]), 0

    # The rim is also evidence about the dark clusters.
    doubted, news = inputs.doubt @ toward, change[:, count:] - toward.mT @ change[:, :count]
    spread = rest[:, :rim, :rim] + toward.mT @ doubted
    gain = np.linalg.solve(spread, np.concatenate([doubted.mT, news], axis=2))
    moved = on_clusters.mT @ (change[:, :count] + doubted @ gain[:, :, -1:]) + on_rim.mT @ change[:, count:]
    doubt = inputs.doubt - doubted @ gain[:, :, :-1]
    shared = np.einsum("gcs,gcs->gs", doubt @ on_clusters, on_clusters).clip(0)
    misfit = (news.mT @ gain[:, :, -1:])[:, 0, 0]
    surprise = (misfit + SURPRISE_PRIOR) / (used[:, count:].sum(axis=1) + SURPRISE_PRIOR)
    kept = doubt[:, 0, 0] / np.maximum(inputs.doubt[:, 0, 0], 1e-300)
    return np.array([moved[:, :, 0], own, shared]), left, np.array([surprise.clip(0.1), kept.clip(0, 1)])


def _covariances(geometry: Geometry, columns: Ints, seated: Bools, inputs: Predictors) -> Floats:
    """Each group's covariance among its `columns`: its clusters, its rim, and its seats."""
    count, size, power = inputs.doubt.shape[1], inputs.change.shape[1], inputs.power
    sites, kernel = geometry.sites.take(columns), Local(geometry, power, inputs.confined)
    joint = kernel.among(sites, geometry.home[columns], count)
    variance = power.sum(axis=1, keepdims=True) + kernel.jitter + np.zeros(sites.size.shape)
    # A blob's variance must make the same approximation as its covariances, or the matrix is no covariance.
    smooth = kernel.smooth_variance(sites.blur[:, :count])
    rough = (power.sum(axis=1, keepdims=True) - smooth).clip(0) / sites.size[:, :count]
    variance[:, :count] = smooth + rough + kernel.jitter
    variance[:, count:size] += power[:, :1] * (inputs.lively - 1).clip(-0.5)
    np.einsum("gii->gi", joint)[:] = variance

    dark = inputs.doubt[:, 0, 0] > 0
    joint[:, 0, size:] += (dark * power[:, 0] / sites.size[:, 0])[:, None]  # Each is in that mean.
    # A cluster that is all in one group need not be a blob: it is the mean of those very sensors.
    whole = np.flatnonzero(dark & (seated.sum(axis=1) == sites.size[:, 0]))
    share = seated / sites.size[:, :1]
    row = (share[:, None] @ joint[:, size:])[whole, 0]
    row[:, 0] = (share[whole] * row[:, size:]).sum(axis=1) + 1e-3 * kernel.jitter[whole, 0]
    joint[whole, 0] = joint[whole, :, 0] = row
    group, unused = np.isnan(inputs.change).nonzero()
    joint[group, unused] = joint[group, :, unused] = 0
    joint[group, unused, unused] = variance[group, unused]
    return joint
