"""Estimates a set of one channel's sensors before calibration: first their clusters, then each sensor."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import zeroed
from vicinal.estimator.covariance.geometry import Geometry, distinct
from vicinal.estimator.covariance.kernel import Kernel, Spans
from vicinal.estimator.history import History, Past
from vicinal.estimator.kriging.baselines import (
    SHARE_MIN,
    change_weights,
    common_course,
    cut_intervals,
    interval_means,
    interval_shares,
    last_seen,
)
from vicinal.estimator.kriging.clusters import ClusterPosterior, estimate_clusters
from vicinal.estimator.kriging.neighbourhoods import cut_patches
from vicinal.estimator.kriging.sensors import Groups, Predictors, downscale, gather
from vicinal.estimator.kriging.solver import solvers_for
from vicinal.estimator.variance import cold_start, local_scale, peers

PRIVATE = 5
"""Neighbours supply most of the fine grain too, so a baseline is chosen mainly for a sensor's own noise."""
PEERS = 200
BRIDGED = 0.8
"""The error of a baseline that was all bridged, in deviations of a sensor's own."""
LACKING = 0.2
"""The share of its sensors that a live cluster may lack."""


@dataclass(frozen=True)
class Neighbours:
    targets: Ints
    sensors: Ints
    clusters: Ints


@dataclass(frozen=True)
class PosteriorField:
    """The first arrays follow `targets`, on the model's scale."""

    targets: Ints
    mean: Floats
    variance: Floats
    own: Floats
    """The part of its variance that is not its cluster's error."""
    depth: Floats
    """Its distance to a live sensor, in cluster spacings."""
    age: Floats
    """Windows since it was last seen. Infinite if never."""
    surprise: Floats
    """The factor that its neighbours' liveliness has put on the variance of its cluster's error."""
    home: Ints
    """Its cluster's row in `covariance`."""
    covariance: Floats
    """Of the dark clusters' errors. The last row, all zeros, stands for the live ones."""
    neighbours: list[Neighbours]
    groups: Groups | None = None
    mutual: Floats | None = None
    """(targets, n): the covariance of its own error with that of each member of its group."""
    falling: Floats | float = 0.0
    """The part of its variance that is there because its baseline may be too high."""
    change: Floats | float = 0.0
    """How far its mean lies above what it last read."""
    common: Floats | float = 0.0
    """The deviation of a part of its error that all targets share, wherever they are."""
    strayed: Floats | None = None
    """What `intervals.witnesses` has found. A hold-out has none."""
    sides: Floats | None = None
    """What `intervals.edges` has found. A hold-out has none."""
    least: Floats | None = None
    likely_least: Floats | None = None
    """What `intervals.lasting` has found, for the bound and for the likely range."""

    @property
    def failed(self) -> Bools:
        """The targets for which the arithmetic gave no usable numbers."""
        shared = self.covariance.diagonal()[self.home]
        return ~(np.isfinite(self.mean + self.variance + shared) & (self.variance > 0))

    def without_failures(self) -> "PosteriorField":
        """A copy in which the `failed` targets have harmless numbers, so that they spoil no other's."""
        if not (failed := self.failed).any():
            return self
        if failed.all():
            raise np.linalg.LinAlgError("no estimate is finite")
        variance = np.where(failed, np.median(self.variance[~failed]), self.variance)
        return replace(
            self,
            mean=np.where(failed, np.median(self.mean[~failed]), self.mean),
            variance=variance,
            own=np.where(failed, variance, self.own),
            surprise=np.where(failed, 1, self.surprise),
            covariance=np.nan_to_num(self.covariance, posinf=0, neginf=0),
            mutual=None if self.mutual is None else np.nan_to_num(self.mutual, posinf=0, neginf=0),
            falling=np.where(failed, 0, self.falling),
            change=np.where(failed, 0, self.change),
            common=np.where(failed, 0, self.common),
        )

    def widened(self, factor: float) -> "PosteriorField":
        """A copy with every variance times `factor`."""
        if factor == 1:
            return self
        return replace(
            self,
            variance=factor * self.variance,
            own=factor * self.own,
            covariance=factor * self.covariance,
            common=factor**0.5 * self.common,
            mutual=None if self.mutual is None else factor * self.mutual,
        )

    def with_own(self, variance: Floats) -> "PosteriorField":
        """A copy with a further error in each target, which is its own."""
        return replace(self, variance=self.variance + variance, own=self.own + variance)

    def doubted(self, sd: Floats) -> "PosteriorField":
        """A copy with a further error in each target, which they may all share."""
        return replace(self, variance=self.variance + sd**2, common=np.hypot(self.common, sd))


@dataclass(frozen=True)
class _Problem:
    """What one window's kriging needs. The columns are the clusters, then the rim, then the targets."""

    targets: Ints
    groups: Groups | None
    rim: Ints
    past: Past
    age: Floats
    level: float
    means: Floats
    """(columns, intervals), less the level, with gaps bridged."""
    share: Floats
    """(columns, intervals): how much of each was really heard."""
    spans: Spans
    weights: Floats
    """(targets, intervals): each one's change."""
    coarse: ClusterPosterior
    passing: Floats
    """For each cluster, the deviation of an event that its baseline may hold."""


def solve(
    geometry: Geometry,
    history: History,
    kernel: Kernel,
    window: int,
    values: Floats,
    targets: Ints,
    hidden_for: int = 0,
) -> PosteriorField | None:
    """`values` are the window's. The targets' last `hidden_for` windows are treated as never received.

    None if no cluster has any data. A target whose patch cannot be solved has a mean of NaN.
    """
    problem = _pose(geometry, history, kernel, window, values, targets, hidden_for)
    if problem is None:
        return None
    groups = problem.groups
    field = (
        _to_sensors(geometry, problem, groups, history.zigzag) if groups else _as_clusters(geometry, problem)
    )
    cluster, coarse = geometry.cluster[targets], problem.coarse
    unsolved = (coarse.place[cluster] < len(coarse.surprise) - 1) & np.isnan(coarse.means[cluster, 0])
    mean = np.where(unsolved, np.nan, field.mean)
    return replace(field, mean=mean, change=zeroed(mean - problem.past.last_heard(len(targets))))


def prepare(
    geometry: Geometry, history: History, kernel: Kernel, window: int, targets: Ints
) -> Iterator[object]:
    """Builds, one at a time, the solvers that `solve` will need if the window is like the one before."""
    count = len(geometry.clusters)
    past = history.before(window, np.r_[geometry.sensors + np.arange(count), targets])
    past = past.with_newest(present := np.where(past.count[0] > 0, 0, np.nan))
    if len(dark := _dark(geometry, targets, present[:count])):
        cuts = cut_intervals(past.edges, last_seen(past, len(targets)))
        held = _held(interval_shares(past.first(count), cuts))
        patches, _ = cut_patches(geometry, dark, held[:, 0])
        yield from solvers_for(geometry, kernel.over(past.edges[cuts]), patches, held)


def _dark(geometry: Geometry, targets: Ints, means: Floats) -> Ints:
    """The targets' clusters that have no mean."""
    touched = distinct(geometry.cluster[targets])
    return touched[np.isnan(means[touched])]


def _held(share: Floats) -> Bools:
    """(columns, intervals): the means that are trusted."""
    return np.asarray((share > 0) & (share >= np.minimum(share.max(axis=1, keepdims=True), SHARE_MIN)))


def _pose(
    geometry: Geometry,
    history: History,
    kernel: Kernel,
    window: int,
    values: Floats,
    targets: Ints,
    hidden_for: int,
) -> _Problem | None:
    """All up to and including the first stage."""
    values = values.copy()
    values[targets] = np.nan
    present = history.columns(values)
    live, count = ~np.isnan(present), len(geometry.clusters)
    alone = history.before(window, targets).with_newest(present[targets])
    alone.forget(hidden_for, np.arange(len(targets)))
    last = last_seen(alone, len(targets))
    age = np.append(alone.edges[:-1], np.inf)[last]
    groups = gather(geometry, targets, age, live) if geometry.clustered else None
    rim = distinct(groups.rim, _peers(live[: geometry.sensors])) if groups else targets[:0]
    columns = np.concatenate([geometry.sensors + np.arange(count), rim, targets])
    own = np.arange(count + len(rim), len(columns))
    dark = _dark(geometry, targets, present[geometry.sensors :])
    past = history.before(window, columns).with_newest(present[columns])
    if hidden_for:
        past.forget(hidden_for, np.concatenate([dark, own]))

    cuts = cut_intervals(past.edges, last)
    home = np.r_[:count, geometry.cluster[columns[count:]]]
    means, share = interval_means(past, cuts, home, geometry.beside)
    held = _held(share)
    if not held[:count].any():
        return None
    level = float(means[held].mean())
    means -= level
    if groups:
        course = common_course(means[:count], held[:count])
        means, level = means - course, level + course[0]
    passing = cold_start.find(geometry, past, cuts, means[:count], held[:count], dark)
    means -= passing.size[home]
    spans = kernel.over(past.edges[cuts])
    spans.still[-1] += 10 * (means[held] ** 2).max()  # The level is unknown, so only differences count.
    weights = change_weights(held[own], np.tensordot(geometry.peculiar**PRIVATE, spans.still, 1))
    known = np.where(held[:count], means[:count], np.nan)
    coarse = estimate_clusters(geometry, spans, known, dark, geometry.cluster[targets], weights)
    return _Problem(
        targets, groups, rim, past, age, level, means, share, spans, weights, coarse, passing.doubt
    )


def _peers(live: Bools) -> Ints:
    """Sensors from all over the cell, so that liveliness is not judged against the next few streets alone."""
    return np.flatnonzero(live)[:: live.sum() // PEERS + 1]


def _as_clusters(geometry: Geometry, problem: _Problem) -> PosteriorField:
    """The posterior of a small network, where each sensor is a cluster and the first stage does it all."""
    coarse, targets = problem.coarse, problem.targets
    lively = local_scale.measure(geometry, problem.spans.kernel, problem.past, targets)
    home, kept = coarse.place[targets], np.ones(len(coarse.surprise))
    kept[home] = lively.clusters[targets] ** local_scale.ALONE_POWER
    mean, variance = problem.level + coarse.means[targets, 0], coarse.covariance(kept).diagonal()[home]
    mean, trust = peers.shrunk(problem.past.first(len(geometry.clusters)), mean, variance)
    kept[home] *= trust
    covariance = coarse.covariance(kept)
    return PosteriorField(
        targets,
        mean,
        covariance.diagonal()[home],
        np.zeros(len(targets)),
        coarse.depth[targets] / geometry.cluster_spacing,
        problem.age,
        np.ones(len(targets)),
        home,
        covariance,
        [Neighbours(patch.dark, targets[:0], patch.near) for patch in coarse.patches],
    )


def _to_sensors(geometry: Geometry, problem: _Problem, groups: Groups, zigzag: float) -> PosteriorField:
    coarse, targets, weights, count = problem.coarse, problem.targets, problem.weights, len(geometry.clusters)
    cluster, group = geometry.cluster[targets], groups.of_target
    clusters = np.where(np.isnan(coarse.means), problem.means[:count], coarse.means)
    clusters[np.isnan(coarse.means[:, 0])] = np.nan
    lively = local_scale.measure(geometry, problem.spans.kernel, problem.past, np.r_[problem.rim, targets])
    typical = np.column_stack([np.bincount(group, w) for w in weights.T]) / np.bincount(group)[:, None]
    # A live cluster that lacks many members no longer stands for its whole area.
    lacking = np.bincount(cluster, minlength=count) > LACKING * geometry.cluster_size
    evidence = np.where((lacking & (coarse.place == len(coarse.surprise) - 1))[:, None], np.nan, clusters)
    inputs = _inputs(problem, groups, evidence, typical, lively.sensors)
    fine = downscale(geometry, targets, groups, inputs)

    baseline = -(weights[:, 1:] * zeroed(problem.means[-len(targets) :, 1:])).sum(axis=1)
    # Where a target's past is not its group's, its cluster makes up the difference.
    baseline += ((weights - typical[group]) * zeroed(clusters).take(cluster, axis=0)).sum(axis=1)

    home, depth = coarse.place[cluster], groups.depth / geometry.cluster_spacing
    confined = inputs.confined.sum(axis=1) / (
        inputs.power[:, :-1].sum(axis=1) + inputs.confined[:, -1] + 1e-300
    )
    of_noise, of_grain, of_shared = local_scale.factors(
        lively, cluster, fine.surprise, coarse.surprise[home], depth, confined[group]
    )
    noise = np.minimum(((weights @ problem.spans.still[0]) * weights).sum(axis=1), fine.own)
    own = noise * of_noise + (fine.own - noise) * of_grain
    stretch = np.sqrt(own / fine.own).astype(np.float32)
    kept = np.ones(len(coarse.surprise))
    together = np.bincount(home, np.sqrt(fine.kept * of_shared))[home] / np.bincount(home)[home]
    kept[home] = together**2 / coarse.surprise[home]
    covariance = coarse.covariance(kept)

    passing = problem.passing[cluster] * fine.kept
    doubted, first = np.unique(cluster[passing > 0], return_index=True)
    places = np.ix_(coarse.place[doubted], coarse.place[doubted])
    covariance[places] += cold_start.covariance(geometry, doubted, passing[passing > 0][first])

    # Where the rim's past had gaps, they were bridged by a course that is the same for all.
    missed = 1 - problem.share[count + np.searchsorted(problem.rim, groups.rim)]
    bridged = (missed[:, :, 1:].sum(axis=1) * np.abs(typical[:, 1:])).sum(axis=1) / max(missed.shape[1], 1)
    common = BRIDGED * bridged[group] * np.sqrt(own)
    own += passing**2 + bridged[group] * zigzag

    sets = [(coarse.patch[cluster] == number, patch.near) for number, patch in enumerate(coarse.patches)]
    if (alone := home == len(kept) - 1).any():
        around = distinct(groups.clusters[group[alone]])
        sets.append((alone, around[coarse.place[around] == len(kept) - 1]))
    return PosteriorField(
        targets,
        problem.level + baseline + fine.change,
        own + fine.shared * of_shared + passing**2 + common**2,
        own,
        depth,
        problem.age,
        of_shared,
        home,
        covariance,
        [Neighbours(targets[mine], distinct(groups.rim[distinct(group[mine])]), used) for mine, used in sets],
        groups,
        fine.mutual * stretch[:, None] * stretch[groups.members].take(group, axis=0),
        falling=2 * passing**2,
        common=common,
    )


def _inputs(
    problem: _Problem, groups: Groups, clusters: Floats, typical: Floats, lively: Floats
) -> Predictors:
    """Each neighbour's change over the past that is `typical` of the group's targets."""
    coarse, rim = problem.coarse, np.searchsorted(problem.rim, groups.rim)
    means = np.concatenate([clusters[groups.clusters], problem.means[len(clusters) + rim]], axis=1)
    change = (means @ typical[:, :, None])[:, :, 0]
    place = coarse.place[groups.clusters]
    used = ~np.isnan(change[:, : place.shape[1]])
    doubt = coarse.doubt[place[:, :, None], place[:, None]] * (used[:, :, None] & used[:, None])
    power, confined = (
        ((typical @ in_time) * typical).sum(axis=2).T.clip(0)
        for in_time in (problem.spans.still, problem.spans.confined)
    )
    return Predictors(change, power, confined, doubt, lively[rim])
