"""Where one channel's sensors stand, and how places co-vary at each range.

A *cluster* is a contiguous group of sensors, usually a gateway's, whose mean is tracked as its own series.
A *site* is a sensor or the mean of a group. The sensors and then the clusters are the history's columns.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.sparse import coo_array, csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.geometry.halving import halve

UNCLUSTERED_MAX = 128
"""In a network this small, each sensor is a cluster of its own."""
STREETS_MIN = 8
CLUSTER_SIZE = 20
CONTIGUOUS = 0.4
"""The share of sensors that must have the same gateway as their nearest, for gateways to be the clusters."""
RANGE_STEP = 2.0
RANGES_MAX = 12
BESIDE = 8
ISLAND_GAP = 4.0
SAME_PLACE = 0.1
"""In cluster spacings."""
STRAY, STRAY_MIN_M = 10, 20_000
SAMPLE = 5000
"""So many sensors tell the spacing and the shape of a larger network."""


@dataclass(frozen=True)
class Sites:
    """Sensors or clusters as Gaussian blobs, so that the covariance of two means has a closed form."""

    xy: Floats
    """(n, 2)"""
    blur: Floats
    """The variance of its sensors' positions along one axis."""
    size: Floats
    """How many sensors it averages."""

    def __len__(self) -> int:
        return len(self.size)

    def take(self, which: Ints) -> "Sites":
        return Sites(self.xy.take(which, axis=0), self.blur[which], self.size[which])

    def apart(self) -> Floats:
        """(n, n): each site's place less each other's, as east + i·north."""
        place = self.xy @ (1, 1j)
        return np.asarray(place[:, None] - place)


def _blobs(xy: Floats, group: Ints) -> Sites:
    size = np.bincount(group).astype(np.float64)
    middle = np.column_stack([np.bincount(group, axis) / size for axis in xy.T])
    scatter = np.bincount(group, ((xy - middle[group]) ** 2).sum(axis=1)) / 2
    return Sites(middle, scatter / np.maximum(size - 1, 1), size)


class Geometry:
    """Lengths are in units of `spacing_m`, the usual distance between neighbouring sensors."""

    def __init__(self, xy_m: Floats, gateway: Ints, by_street: bool = False) -> None:
        """A quantity that goes `by_street` needs its gateways as clusters, however long or few they are."""
        self.sensors, self.by_street = len(xy_m), by_street
        self.spacing_m = _spacing(xy_m)
        xy = (xy_m - xy_m.mean(axis=0)) / self.spacing_m
        self.tree = KDTree(xy)
        self.cluster = _clusters(self.tree, gateway, by_street)
        self.clusters = _blobs(xy, self.cluster)
        self.gateway: Ints = np.unique(gateway, return_inverse=True)[1]
        self.gateways = _blobs(xy, self.gateway)
        self.clustered = len(self.clusters) < self.sensors
        self.sites = Sites(
            np.concatenate([xy, self.clusters.xy]),
            np.concatenate([np.zeros(self.sensors), self.clusters.blur]),
            np.concatenate([np.ones(self.sensors), self.clusters.size]),
        )
        self.home = np.r_[self.cluster, : len(self.clusters)]
        """Each site's cluster."""
        self.cluster_size = np.bincount(self.cluster)
        self.membership = csr_array(
            (np.ones(self.sensors, np.float32), np.array([self.cluster, np.arange(self.sensors)], np.int32))
        )
        """(clusters, sensors)"""
        self.cluster_spacing = _spacing(self.clusters.xy)
        self.cluster_tree = KDTree(self.clusters.xy)
        pairs = self.cluster_tree.query_pairs(ISLAND_GAP * self.cluster_spacing, output_type="ndarray")
        self.island = joined(pairs, len(self.clusters))
        """Clusters on different islands have empty land between them."""
        self.beside = self.cluster_tree.query(
            self.clusters.xy, range(1, min(BESIDE, len(self.clusters)) + 1)
        )[1]
        self.span = max(float(np.hypot(*np.ptp(xy, axis=0))), 2.0)
        steps = min(int(np.ceil(np.log(self.span) / np.log(RANGE_STEP))) + 1, RANGES_MAX)
        self.ranges = np.geomspace(0.7, 0.7 * self.span, steps)
        self.terms = len(self.ranges) + 2
        """A site's own noise, each range, and what the whole cell shares."""
        self.cluster_heights = self.self_correlation(self.clusters)
        self.blur = float(np.median(self.clusters.blur))
        self.peculiar = 1 - self.smooth(np.zeros(1), np.array([2 * self.blur]))[:, 0]
        """The share of each term that sets a sensor apart from its cluster."""

    @cached_property
    def place(self) -> Ints:
        """For each sensor. A cluster is one place, and so are twins on a pole, unless there is no other."""
        pairs = self.cluster_tree.query_pairs(SAME_PLACE * self.cluster_spacing, output_type="ndarray")
        place = joined(pairs, len(self.clusters))[self.cluster]
        return place if place.any() else np.arange(self.sensors)

    def members_of(self, clusters: Ints) -> Ints:
        sizes = self.cluster_size[clusters]
        shift = self.membership.indptr[clusters] - sizes.cumsum() + sizes
        return np.asarray(self.membership.indices[np.arange(sizes.sum()) + np.repeat(shift, sizes)], np.int64)

    def by_cluster(self, values: Floats | Bools) -> Floats:
        """Sums along the last axis, from sensors to clusters."""
        rows, clusters = values.reshape(-1, self.sensors), len(self.clusters)
        sums = np.empty((len(rows), clusters), np.result_type(values, np.float32))
        for row, total in zip(rows, sums, strict=True):
            if row.dtype == bool:  # Nearly all are usually set.
                unset = np.bincount(self.cluster.compress(np.logical_not(row)), None, clusters)
                np.subtract(self.cluster_size, unset, out=total)
            else:
                total[:] = self.membership @ row
        return sums.reshape(*values.shape[:-1], clusters)

    def mostly(self, sensors: Ints) -> Bools:
        """For each cluster, whether these are most of its sensors."""
        return np.asarray(
            2 * np.bincount(self.cluster[sensors], None, len(self.clusters)) > self.cluster_size
        )

    def correlation(self, sites: Sites) -> Floats:
        """(terms, n, n)"""
        result = self.smooth(cdist(sites.xy, sites.xy, "sqeuclidean"), sites.blur[:, None] + sites.blur)
        diagonal = np.arange(len(sites))
        result[:, diagonal, diagonal] = self.self_correlation(sites)
        return result

    def pair_correlation(self, a: Sites, b: Sites) -> Floats:
        """(terms, n): between each site of `a` and another site, at the same place in `b`."""
        return self.smooth(((a.xy - b.xy) ** 2).sum(axis=-1), a.blur + b.blur)

    def self_correlation(self, sites: Sites) -> Floats:
        """(terms, n). What a blob smooths away comes back as 1/size, since it holds only so many sensors."""
        smooth = self.smooth(np.zeros(sites.blur.shape), 2 * sites.blur)
        return smooth + (1 - smooth) / sites.size

    def smooth(self, squared: Floats, blur: Floats) -> Floats:
        """(terms, ...): ℓ²/(ℓ² + blur) · exp(−d²/2(ℓ² + blur)) for each range ℓ, between different sites."""
        result = np.empty((self.terms, *squared.shape))
        result[0], result[-1] = 0, 1
        width = (self.ranges**2).reshape(-1, *[1] * squared.ndim)
        inverse = 1 / (width + blur)
        terms = np.multiply(squared * -0.5, inverse, out=result[1:-1])
        np.exp(terms.clip(-40, 0, out=terms), out=terms)
        inverse *= width
        terms *= inverse
        return result


def without_strays(xy_m: Floats, gateway: Ints) -> Floats:
    """Puts a sensor at its gateway if it is listed much further off than the city is wide, by a mistake."""
    distance = np.hypot(*(xy_m - np.median(xy_m, axis=0)).T)
    far, xy_m = distance > max(STRAY * np.median(distance), STRAY_MIN_M), xy_m.copy()
    for each in np.unique(gateway[far]):
        own = gateway == each
        if 2 * (own & far).sum() < own.sum():
            xy_m[own & far] = xy_m[own & ~far].mean(axis=0)
    return xy_m


def distinct(*numbers: Ints) -> Ints:
    """The union of some sites' or gateways' numbers, rising. Marking is far quicker than `np.unique`."""
    every = np.concatenate(numbers, axis=None)
    among = np.zeros(every.max(initial=0) + 1, bool)
    among[every] = True
    return among.nonzero()[0]


def shallow_tree(xy: Floats) -> KDTree:
    """The quickest to build, for a tree that is asked only once."""
    return KDTree(xy, 48, balanced_tree=False, compact_nodes=False)


def joined(pairs: Ints, count: int) -> Ints:
    """One label for each set of items that chains of `pairs` join."""
    links = coo_array((np.ones(len(pairs)), tuple(pairs.T)), shape=(count, count))
    return np.asarray(connected_components(links, directed=False)[1])


def _spacing(xy: Floats) -> float:
    place = np.unique(xy @ (1, 1j))
    if len(place) < 2:
        return 1.0
    places = np.column_stack([place.real, place.imag])
    distance = shallow_tree(places).query(places[:: len(places) // SAMPLE + 1], min(4, len(places)))[0]
    return float(np.median(distance[:, 1:].mean(axis=1)))


def _clusters(tree: KDTree, gateway: Ints, by_street: bool) -> Ints:
    """Gateways fail whole, so they make the best clusters, unless they are tiny or mingled.

    A long thin one is a poor blob, which costs more than it gains unless the quantity goes `by_street`.
    """
    xy, count, small = tree.data, tree.n, tree.n <= UNCLUSTERED_MAX
    members = np.split(np.argsort(gateway, kind="stable"), np.flatnonzero(np.diff(np.sort(gateway))) + 1)
    parts = [part for own in members for part in halve(xy, own, 3 * CLUSTER_SIZE)]
    if np.median([len(part) for part in parts]) >= 4 and (
        not small or (by_street and len(parts) >= STREETS_MIN)
    ):
        step = count // SAMPLE + 1
        pairs = gateway[tree.query(xy[::step], 2)[1]]
        regions = halve(xy, np.arange(count), SAMPLE // 8)[::step]
        mapped = [part for region in regions for part in halve(xy, region, CLUSTER_SIZE)]
        contiguous = np.mean(pairs[:, 0] == pairs[:, 1]) >= CONTIGUOUS
        if contiguous and (by_street or _thinness(xy, parts) <= 3 * _thinness(xy, mapped)):
            return _labels(parts)
    return np.arange(count) if small else _labels(halve(xy, np.arange(count), CLUSTER_SIZE))


def _thinness(xy: Floats, parts: list[Ints]) -> float:
    blobs = _blobs(xy[np.concatenate(parts)], np.repeat(np.arange(len(parts)), list(map(len, parts))))
    return float(np.median(blobs.blur / blobs.size))


def _labels(parts: list[Ints]) -> Ints:
    labels = np.empty(sum(map(len, parts)), np.int64)
    labels[np.concatenate(parts)] = np.repeat(np.arange(len(parts)), [len(part) for part in parts])
    return labels
