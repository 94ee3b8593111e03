"""Samples the clusters' past in tiles: small sets of clusters, each over a few intervals of time."""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.fit.likelihood import Tile
from vicinal.estimator.history import Past

LAGS, OLDER = (1, 3, 7, 14, 26), 3
"""Where the newest intervals end, and how many more cover the rest of the history."""
SHARE_MIN = 0.9
SIZE = 28
DENSE, SPARSE = 8, 2
"""At most so many tiles of adjacent clusters, and so many at each thinning, for the longer ranges."""
THINNING = 5


def intervals(clusters: Past) -> tuple[Ints, Floats]:
    """The intervals' edges, and (intervals, clusters): each cluster's mean, less the mean of all."""
    edges = clusters.edges
    lags = np.r_[LAGS, np.geomspace(LAGS[-1], edges[-1], OLDER + 1)[1:]]
    cuts = np.unique(np.r_[0, np.abs(np.log(edges[1:, None] / lags)).argmin(axis=0) + 1])
    return edges[cuts], centred(clusters.means(cuts[:-1], cuts[1:], SHARE_MIN).astype(np.float64))


def centred(rows: Floats) -> Floats:
    seen = (~np.isnan(rows)).sum(axis=1, keepdims=True)
    return np.asarray(rows - np.nansum(rows, axis=1, keepdims=True) / seen.clip(1))


def sample(geometry: Geometry, values: Floats, terms: Ints, random: np.random.Generator) -> list[Tile]:
    """Draws tiles of clusters. The map is cut at a random angle, so that each fit sees different pairs."""
    place, known = geometry.clusters.xy @ (1, 1j), (~np.isnan(values)).sum(axis=0)
    turned, among = place * np.exp(2j * np.pi * random.random()), np.flatnonzero(known > known.max() / 2)
    parts: list[Ints] = []
    while len(among):
        cut = _cut(turned, among, -(-len(among) // SIZE))
        parts += [cut[i] for i in random.permutation(len(cut))[: SPARSE if parts else DENSE]]
        among = random.permutation(among)[: (max(len(among) // THINNING, SIZE) if len(cut) > 1 else 0)]
    return [_tile(geometry, part, values, terms) for part in parts]


def _tile(geometry: Geometry, part: Ints, values: Floats, terms: Ints) -> Tile:
    sites = geometry.clusters.take(part)
    return Tile(values[:, part], geometry.correlation(sites)[terms], sites.apart())


def _cut(place: Floats, members: Ints, parts: int) -> list[Ints]:
    """Into so many compact parts of one size."""
    if parts == 1:
        return [members]
    order = members[np.argsort(max(place[members].real, place[members].imag, key=np.var), kind="stable")]
    middle = len(order) * (parts // 2) // parts
    return _cut(place, order[:middle], parts // 2) + _cut(place, order[middle:], parts - parts // 2)
