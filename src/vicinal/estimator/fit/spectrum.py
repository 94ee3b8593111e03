"""The energy that the history has in each octave of space and of time, and what each kernel term would give.

A spatial filter is a site less the mean of two others on either side of it, which removes level and slope. A
temporal filter is the difference of two adjacent runs of windows.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import time_correlation
from vicinal.estimator.fit.tiles import centred
from vicinal.estimator.history import Past

TRIPLES = 600
"""For each spatial octave."""
PAIRS = 2
"""Temporal filters for each octave."""
SHARE_MIN = 0.5
BORDER = 0.3
"""The share of sensors that stand nearest to another cluster."""
BORDER_RANKS = range(2, 18)
WHOLE = 200
"""Clusters that stand for the whole cell."""


@dataclass(frozen=True)
class Energies:
    """The last two spatial octaves are each cluster less the mean of all, and the cell's course.

    The last temporal one is the mean of the whole history.
    """

    energy: Floats
    """(spatial octaves, temporal octaves)"""
    samples: Floats
    in_space: Floats
    """(spatial octaves, 2 · spatial terms): each term, and then each as if it were confined to a cluster."""
    in_time: Floats
    """(temporal octaves, TIME_TERMS)"""


class Spectrum:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry
        octaves = _octaves(geometry)
        triples = np.concatenate([np.zeros((0, 3), np.int64), *octaves])
        clusters = geometry.sensors + np.arange(len(geometry.clusters))
        self.columns = np.concatenate([clusters, np.setdiff1d(triples, clusters)])
        """The history's columns that `measure` expects. The clusters come first."""
        place = np.zeros(len(geometry.sites), np.int64)
        place[self.columns] = np.arange(len(self.columns))
        self._triples = place[triples].T
        sizes = [*map(len, octaves), len(clusters), len(clusters)]
        self._member = np.repeat(np.eye(len(sizes), dtype=np.float32), sizes, axis=1)
        self._response = np.hstack(
            [_response(geometry, triples), *_whole_response(geometry)], dtype=np.float32
        )

    def measure(self, past: Past) -> Energies:
        """`past` has been levelled."""
        first, middle, end, octave = _runs(past.edges)
        clusters = len(self._geometry.clusters)
        means = past.means(
            np.r_[first, middle, 0],
            np.r_[middle, end, len(past.edges) - 1],
            np.r_[np.full(2 * len(first), SHARE_MIN), 0],
        )
        filtered = np.vstack([means[: len(first)] - means[len(first) : -1], means[-1:]])
        centre, left, right = (filtered.take(corner, axis=1) for corner in self._triples)
        apart = centred(filtered[:, :clusters])
        apart[(~np.isnan(apart)).sum(axis=1) < 2] = np.nan
        squares = np.hstack([centre - (left + right) / 2, apart, filtered[:, [-1] * clusters]]) ** 2
        squares[-1, -2 * clusters :] = np.nan
        seen = ~np.isnan(squares)
        octave = np.append(octave, octave.max(initial=-1) + 1)
        gather = np.eye(octave[-1] + 1)[:, octave]
        counts = seen.astype(np.float32) @ self._member.T
        samples = (gather @ counts).T
        energy = (gather @ (np.where(seen, squares, 0) @ self._member.T)).T / np.maximum(samples, 1)
        used = self._member * (seen.sum(axis=0) + 1e-6)
        in_space = used @ self._response.T / used.sum(axis=1, keepdims=True)
        used = gather * (counts.sum(axis=1) + 1e-6)
        in_time = used @ _time_response(past.edges, first, middle, end) / used.sum(axis=1, keepdims=True)
        return Energies(energy, samples, in_space.clip(0), in_time.clip(0))


def levelled(past: Past, clusters: int) -> Past:
    """The past with the whole cell's course taken from every column, and added as the last one.

    Under a trend, a column that missed part of a run would otherwise seem to stand apart from the rest.
    """
    blocks = np.flatnonzero(past.count[:, :clusters].any(axis=1))
    count = past.count[blocks, :clusters]
    steps = np.diff(past.total[blocks, :clusters] / np.where(count > 0, count, np.nan), axis=0)
    course = np.zeros((len(past.fullest), 1), np.float32)
    course[blocks[1:], 0] = (np.nansum(steps, axis=1) / (~np.isnan(steps)).sum(axis=1).clip(1)).cumsum()
    whole = past.count[:, :clusters].max(axis=1, keepdims=True)
    total = np.hstack([past.total - past.count * course, whole * course])
    return Past(past.edges, total, np.hstack([past.count, whole]), past.fullest)


def _runs(edges: Ints) -> tuple[Ints, Ints, Ints, Ints]:
    """Pairs of adjacent runs of blocks, as (first, middle, end, octave): the newest few of each length."""
    found: dict[tuple[int, int, int], int] = {}
    length, octave = 1, 0
    while length < edges[-1]:
        cuts = np.unique(np.abs(edges[:, None] - length * np.arange(PAIRS + 2)).argmin(axis=0)).tolist()
        before = len(found)
        for run in zip(cuts, cuts[1:], cuts[2:], strict=False):
            found.setdefault(run, octave)
        length, octave = 2 * length, octave + (len(found) > before)
    first, middle, end = np.array(list(found), np.int64).reshape(-1, 3).T
    return first, middle, end, np.array(list(found.values()), np.int64)


def _time_response(edges: Ints, first: Ints, middle: Ints, end: Ints) -> Floats:
    """(filters + 1, TIME_TERMS). The last filter is the mean of the whole history."""
    block, length = np.arange(len(edges) - 1), np.diff(edges)

    def mean(start: Ints, stop: Ints) -> Floats:
        return np.asarray(
            ((block >= start[:, None]) & (block < stop[:, None]))
            * length
            / (edges[stop] - edges[start])[:, None]
        )

    filters = np.vstack([mean(first, middle) - mean(middle, end), length / length.sum()])
    return np.asarray(((filters @ time_correlation(edges)) * filters).sum(axis=2).T)


def _octaves(geometry: Geometry) -> list[Ints]:
    """For each spatial octave, (n, 3) columns: a centre and its two sides."""
    random = np.random.default_rng(0)
    plans = [(geometry.tree, 0, reach) for reach in (0.0, 1.0, 2.0) if geometry.clustered]
    reach = geometry.cluster_spacing
    plans.append((geometry.cluster_tree, geometry.sensors, 0.0))
    while reach < geometry.span / 3:
        plans.append((geometry.cluster_tree, geometry.sensors, reach))
        reach *= 1.8
    octaves = []
    for tree, first_column, reach in plans:
        if tree.n < 2:
            continue
        centre = np.resize(random.permutation(tree.n), min(TRIPLES, 3 * tree.n))
        if reach == 0:
            nearest = tree.query(tree.data[centre], 2)[1]
            left = right = np.where(nearest[:, 1] == centre, nearest[:, 0], nearest[:, 1])
        else:
            angle = random.uniform(0, np.pi, len(centre))
            step = reach * np.column_stack([np.cos(angle), np.sin(angle)])
            left, right = (tree.query(tree.data[centre] + side)[1] for side in (step, -step))
        triples = np.column_stack([centre, left, right])[(left != centre) & (right != centre)]
        if len(triples):
            octaves.append(first_column + np.unique(triples, axis=0))
    return octaves + (_borders(geometry, random) if geometry.clustered else [])


def _borders(geometry: Geometry, random: np.random.Generator) -> list[Ints]:
    """Two octaves that tell what is confined.

    One pairs sensors with their nearest in another cluster, and the other with one as far away in their own.
    """
    centre = random.permutation(geometry.sensors)[: round(TRIPLES / BORDER)]
    distance, near = geometry.tree.query(geometry.sites.xy[centre], BORDER_RANKS)
    foreign = geometry.cluster[near] != geometry.cluster[centre, None]
    gap = np.where(foreign, distance, np.inf).min(axis=1)
    rows = np.flatnonzero((gap <= np.sort(gap)[int(BORDER * len(gap))]) & np.isfinite(gap))
    off = np.abs(distance[rows] - gap[rows, None])
    sides = (near[rows, np.where(which[rows], off, np.inf).argmin(axis=1)] for which in (foreign, ~foreign))
    return [np.column_stack([centre[rows], side, side]) for side in sides if len(rows)]


def _whole_response(geometry: Geometry) -> tuple[Floats, Floats]:
    """(2 · terms, clusters), twice: of a cluster less the mean of all, and of the cell's course.

    The course is one sample however large the cell, so it informs only the term that the whole cell shares.
    """
    clusters = geometry.clusters
    some = geometry.correlation(clusters.take(np.arange(0, len(clusters), len(clusters) // WHOLE + 1)))
    alone = some.diagonal(axis1=1, axis2=2).mean(axis=1)
    apart = np.r_[alone - some.mean(axis=(1, 2)), alone * (1 - 1 / len(clusters))]
    course = np.eye(len(apart))[geometry.terms - 1]
    return np.outer(apart, np.ones(len(clusters))), np.outer(course, np.ones(len(clusters)))


def _response(geometry: Geometry, triples: Ints) -> Floats:
    """(2 · terms, n): the variance of each filter under each spatial term, free and then confined."""
    centre, left, right = (geometry.sites.take(corner) for corner in triples.T)
    own = geometry.self_correlation
    across = np.where(triples[:, 1] == triples[:, 2], own(left), geometry.pair_correlation(left, right))
    shared = np.array([across / 2, *(-geometry.pair_correlation(centre, side) for side in (left, right))])
    home, alone = geometry.home[triples.T], own(centre) + (own(left) + own(right)) / 4
    together = home[[1, 0, 0]] == home[[2, 1, 2]]
    return np.vstack([alone + shared.sum(axis=0), alone + (shared * together[:, None]).sum(axis=0)])
