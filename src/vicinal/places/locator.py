"""Finds the cell that has a spot's nearest sensor."""

from collections.abc import Callable

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.places.tree import Tree

CELLS_TRIED = 12


class Locator:
    """It keeps a box around each cell's sensors, and a tree of them only once a spot has needed it."""

    def __init__(self, cells: list[str], sensors_m: Callable[[str], Floats]) -> None:
        self._cells, self._sensors_m = sorted(cells), sensors_m
        boxes = [(each.min(axis=0), each.max(axis=0)) for each in map(sensors_m, self._cells)]
        self._low, self._high = np.stack(boxes, axis=1)
        self._trees: dict[int, Tree] = {}
        self._wanted: set[int] = set()

    def cells_of(self, spots_m: Floats) -> list[str | None]:
        """None for a spot that needs `load_wanted`. Of cells that tie, it gives the first by name."""
        outside = spots_m[:, None] - spots_m[:, None].clip(self._low, self._high)
        least_m = np.sqrt(np.einsum("sca,sca->sc", outside, outside))
        order, found_m = least_m.argsort(axis=1, kind="stable"), np.full(least_m.shape, np.inf)
        np.put_along_axis(least_m, order[:, CELLS_TRIED:], np.inf, axis=1)
        likeliest = order[:, :1] == np.arange(len(self._cells))
        self._measure(spots_m, likeliest, found_m)
        self._measure(spots_m, ~likeliest & (least_m < found_m.min(axis=1, keepdims=True)), found_m)
        nearest = np.where(np.isnan(found_m).any(axis=1), -1, found_m.argmin(axis=1))
        return [None if at < 0 else self._cells[at] for at in nearest.tolist()]

    def load_wanted(self) -> None:
        """It may run in another thread."""
        while self._wanted:
            if (at := self._wanted.pop()) not in self._trees:
                self._trees[at] = Tree(self._sensors_m(self._cells[at]))

    def _measure(self, spots_m: Floats, tried: Bools, found_m: Floats) -> None:
        """Fills in the distances that are `tried`, with NaN where the cell has no tree yet."""
        for at in np.flatnonzero(tried.any(axis=0)).tolist():
            spots = tried[:, at].nonzero()[0]
            if tree := self._trees.get(at):
                found_m[spots, at] = tree.nearest(spots_m[spots], 1)[0][:, 0]
            else:
                found_m[spots, at] = np.nan
                self._wanted.add(at)
