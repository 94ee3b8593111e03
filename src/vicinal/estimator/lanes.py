"""A grid around the silent sensors, turned so that the wind blows along its first axis.

A *lane* is a line of cells along that axis: the way that smoke from one place would take.
"""

import numpy as np
from scipy import ndimage

from vicinal.core.arrays import Bools, Floats, Ints

CELL_M = 100.0
CELLS_MAX = 40_000
"""A larger area gets larger cells."""
BEHIND_M, AHEAD_M, ASIDE_M = 900.0, 2500.0, 900.0
BLOCK = 3
"""Cells to the side of a block, which counts as dark if it holds a target."""
AROUND = np.array([(0, 0), (1, 1), (1, -1), (-1, 1), (-1, -1)])


class Lanes:
    """Maps are (along, across)."""

    def __init__(self, xy_m: Floats, targets: Ints, live: Bools, wind_m_s: complex) -> None:
        self.targets, self.speed_m_s = targets, abs(wind_m_s)
        place = (xy_m @ (1, 1j)) * np.exp(-1j * np.angle(wind_m_s))
        turned = np.column_stack([place.real, place.imag])
        corner = turned[targets].min(axis=0) - (BEHIND_M, ASIDE_M)
        extent = turned[targets].max(axis=0) + np.array([AHEAD_M, ASIDE_M]) - corner
        self.cell_m = max(CELL_M, float(np.sqrt(extent.prod() / CELLS_MAX)))
        self.shape = tuple((extent // self.cell_m).astype(int) + 1)
        self.places = (turned - corner) / self.cell_m
        """(sensors, 2), in cells."""
        self.cells = np.floor(self.places).astype(np.int64)
        self.watchers = np.flatnonzero(live & ((self.cells >= 0) & (self.cells < self.shape)).all(axis=1))
        """The live sensors on the grid."""
        self.distance_m = np.full(self.shape, np.inf)
        self.nearest = np.zeros((2, *self.shape), np.int64)
        """How far off each cell's nearest watched cell is, and where."""
        if len(self.watchers):
            empty = self.sums(self.watchers, np.ones(len(self.watchers))) == 0
            distance, self.nearest = ndimage.distance_transform_edt(empty, return_indices=True)
            self.distance_m = distance * self.cell_m

    def sums(self, sensors: Ints, values: Floats) -> Floats:
        flat = self.cells[sensors] @ (self.shape[1], 1)
        return np.bincount(flat, values, self.shape[0] * self.shape[1]).reshape(self.shape)

    def free_run_m(self, sight_m: float) -> Floats:
        """How far each lane runs on before it passes this near a live sensor. Infinite if it never does."""
        along = np.arange(self.shape[0])[:, None] * self.cell_m
        seen_at = np.where(self.distance_m < sight_m, along, np.inf)
        return np.asarray(np.minimum.accumulate(seen_at[::-1], axis=0)[::-1] - along)

    def around_targets(self) -> tuple[Ints, Ints]:
        """(5, targets) indices into a map: each target's cell, and four that touch it."""
        cells = (self.cells[self.targets] + AROUND[:, None]).clip(0, np.array(self.shape) - 1)
        return cells[..., 0], cells[..., 1]

    def beside_targets(self) -> Bools:
        """A map of the cells that hold a target, or touch one that does."""
        return np.asarray(ndimage.maximum_filter(self.sums(self.targets, np.ones(len(self.targets))) > 0, 3))

    def dark_area_m2(self) -> float:
        blocks = np.unique((self.cells[self.targets] // BLOCK) @ (self.shape[1], 1))
        return len(blocks) * (BLOCK * self.cell_m) ** 2


class Catchment:
    """How much of a plume some sensors would catch, for every place near them that it could start from."""

    def __init__(self, lanes: Lanes, sensors: Ints, width_m: float) -> None:
        width, cells = width_m / lanes.cell_m, lanes.cells[sensors]
        margin = int(2 * width) + 1
        low, high = (
            (cells.min(axis=0) - margin).clip(0),
            (cells.max(axis=0) + margin + 1).clip(0, lanes.shape),
        )
        self.box = np.s_[low[0] : high[0], low[1] : high[1]]
        along, across = (
            np.exp(-0.5 * ((np.arange(first, end) + 0.5 - axis[:, None]) / width).clip(-9, 9) ** 2)
            for first, end, axis in zip(low, high, lanes.places[sensors].T, strict=True)
        )
        self._blob = along.T @ across
        self._trail = self._blob.cumsum(axis=0) / (np.sqrt(2 * np.pi) * width)
        self._cell_m = lanes.cell_m

    def most(self, strength: Floats, length_m: Floats) -> float:
        """The largest sum over the sensors that one plume can add. Both maps cover `box`."""
        along, across = np.nonzero(strength)
        head = np.minimum(along + np.rint(length_m[along, across] / self._cell_m), len(strength) - 1)
        start, end = (along, across), (head.astype(np.int64), across)
        caught = (self._blob[start] + self._blob[end]) / 2 + self._trail[end] - self._trail[start]
        return float((strength[start] * caught).max(initial=0))
