"""The sensors around a hole, and how well their rises match each candidate plume."""

import numpy as np
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import shallow_tree
from vicinal.estimator.plume.candidates import PLACES, Plumes, Trace

CELL_M, BAND_M, CELLS_MIN, CELLS_MAX = 150, 800, 8, 400
SAMPLE = 1200
DEPTH_MAX_M, DEPTH_MORE_M = 870, 30
"""Places are drawn by their depth, since a shallow source is soon seen."""
QUANTILES, QUANTILE_Z = np.array([[0.5, 0.8], [0.674, 1.28]])
"""Of the rises' sizes, and of a normal one's. The second counts where most sensors sit at their floor."""


class Boundary:
    """All that follows from which sensors are `dark`. The nearest others are pooled in square cells."""

    def __init__(self, xy_m: Floats, dark: Bools) -> None:
        self.dark = dark
        inside = np.flatnonzero(dark)
        low, high = xy_m[inside].min(axis=0) - BAND_M, xy_m[inside].max(axis=0) + BAND_M
        others = np.flatnonzero(~dark & ((low < xy_m) & (xy_m < high)).all(axis=1))
        away_m = shallow_tree(xy_m[inside]).query(xy_m[others], distance_upper_bound=BAND_M)[0]
        band, away_m = others[away_m < BAND_M], away_m[away_m < BAND_M]
        self.origins = _origins(xy_m, inside, band)
        """(PLACES,): dark sensors."""

        keys = (xy_m[band] // CELL_M) @ (1e5, 1)
        _, cell, count = np.unique(keys, return_inverse=True, return_counts=True)
        order = np.argsort(np.bincount(cell, away_m) / count)[:CELLS_MAX]
        sampled = np.arange(len(band)) % (len(band) // SAMPLE + 1) == 0
        kept = sampled | np.isin(cell, order, kind="table")
        self.sensors, self.sample = band[kept], np.flatnonzero(sampled[kept])
        """`sample` has the places in `sensors` of some that stand for the whole band around the hole."""
        self.cells_m = np.zeros((0, 2))
        """Their middles, nearest first. None if they are too few to tell anything."""
        if len(order) >= CELLS_MIN:
            cell, shape = cell[kept], (len(count), len(self.sensors))
            self._mean = csr_array((1 / count[cell], (cell, np.arange(len(cell)))), shape)[order]
            self._count, self.cells_m = count[order], self._mean @ xy_m[self.sensors]
            self._outer, self._used = _outer(self.cells_m, self._count)

    def match(
        self, plumes: Plumes, ages_s: Floats, rises: Floats, steps: Floats, sd_min: float
    ) -> tuple[Floats, Floats]:
        """Σ f·r/σ² and Σ f²/σ² by age and place, over the cells, with f a plume's trace and r the rise.

        `rises` is (ages, sensors), and `steps` has the sensors' steps from before the outage.
        Weather raises whole neighbourhoods, so f and r are taken less what the cells further out predict.
        """
        fit, size = np.zeros((2, len(ages_s), PLACES))
        if not len(self.cells_m):
            return fit, size
        # A cell that was lively before the outage, as beside a chimney, says less.
        unit = np.sqrt(1 + 2 / self._count)
        steps = np.abs(self._mean @ steps.T) / unit[:, None]
        steps = (steps / (1.2 * np.median(steps, axis=0) + 1e-6)).clip(0, 30)
        unit *= ((steps.sum(axis=1) + 8) / (steps.shape[1] + 8)).clip(0.7)

        traces = Trace(*(each.T.copy() for each in plumes.at(self.cells_m))).after(ages_s)
        for rung, (grown, rise) in enumerate(zip(traces, (self._mean @ rises.T).T, strict=True)):
            around = self._outer @ rise
            weighed = around / unit**2
            pull = np.float32(np.clip(weighed @ rise / (weighed @ around + 1e-12), 0, 0.95))
            news = rise - pull * around
            sizes = np.sort(np.abs(news / unit)[self._used])
            sd = unit * np.hypot((sizes[(QUANTILES * len(sizes)).astype(int)] / QUANTILE_Z).max(), sd_min)
            grown -= pull * (self._outer @ grown)
            weight = (self._used / sd**2).astype(np.float32)
            fit[rung], size[rung] = (news.astype(np.float32) * weight) @ grown, weight @ (grown * grown)
        return fit, size


def _origins(xy_m: Floats, dark: Ints, band: Ints) -> Ints:
    dark = dark[np.lexsort((xy_m[dark, 1], xy_m[dark, 0] // 300))]
    depth_m = shallow_tree(xy_m[band]).query(xy_m[dark], distance_upper_bound=DEPTH_MAX_M)[0]
    mass = np.cumsum(np.minimum(depth_m, DEPTH_MAX_M) + DEPTH_MORE_M)
    return np.asarray(dark[np.searchsorted(mass, (np.arange(PLACES) + 0.5) / PLACES * mass[-1])])


def _outer(cells_m: Floats, count: Ints) -> tuple[csr_array, Bools]:
    """The matrix that gives each cell a mean of the nearby ones further out, and which cells have any."""
    cells = len(count)
    distance, near = KDTree(cells_m).query(cells_m, min(16, cells))
    weight = (near > np.arange(cells)[:, None]) * np.sqrt(count[near]) / (distance + 100) ** 2
    shares = (weight / (weight.sum(axis=1, keepdims=True) + 1e-30)).astype(np.float32)
    outer = csr_array((shares.ravel(), near.ravel(), near.shape[1] * np.arange(cells + 1)), (cells, cells))
    outer.eliminate_zeros()
    return outer, weight.any(axis=1)
