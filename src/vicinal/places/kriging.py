"""Ordinary kriging of some spots from their nearest sensors, under each of a fixed set of variograms.

The weights depend only on positions, and on which sensors have a value. So they are solved once and kept.
"""

from itertools import product

import numpy as np

from vicinal import native
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.places.tree import Tree

NEIGHBOURS = 24
VARIOGRAMS = tuple(product((0.05, 0.3, 1.0, 3.0, 10.0, 40.0), (1.0, 1.6)))
"""Each is a nugget and a power: γ(h) = nugget + h^power, with h in the usual spacing of the sensors."""
AT_ONCE = 256
"""So many systems stay in the cache."""


class Neighbourhoods:
    """Arrays are (NEIGHBOURS, spots), nearest first. No spot's figures depend on the other spots."""

    def __init__(self, tree: Tree, spots: Floats, hidden_within: float = -1.0) -> None:
        """Lengths are in spacings. A spot uses no sensor as near to it as `hidden_within`."""
        self._sensors, self._spots = tree.points, np.ascontiguousarray(spots)
        away, near = tree.nearest(spots, NEIGHBOURS + (hidden_within >= 0))
        self.away: Floats = np.ascontiguousarray(away.T, np.float32)
        self.near: Ints = np.ascontiguousarray(near.T)
        self._allowed = self.away > hidden_within
        self._known: Bools = np.zeros(0, bool)
        self._solved: dict[int, tuple[Ints, Floats]] = {}
        """For each variogram: the pattern that each spot was last solved for, and the solutions."""

    def use(self, known: Bools) -> None:
        """Says which sensors have a value. It must be called first."""
        if not np.array_equal(known, self._known):
            self._known, self._used = known, known.take(self.near) & self._allowed
            self._pattern: Ints = (1 << np.arange(len(self.near))) @ self._used
            self.nearest: Floats = np.where(self._used, self.away, np.inf).min(axis=0)
            """Each spot's distance to a sensor that is used."""

    def values(self, of_sensors: Floats) -> Floats:
        """Those of each spot's neighbours. NaN where one is not used."""
        return np.where(self._used, of_sensors.take(self.near), np.nan)

    def solution(self, variogram: int) -> Floats:
        """(NEIGHBOURS + 1, spots): the weights, and then the kriging variance over γ(1)."""
        if variogram not in self._solved:
            count = len(self._spots)
            self._solved[variogram] = (
                np.zeros(count, np.int64),
                np.zeros((len(self.near) + 1, count), np.float32),
            )
        patterns, solution = self._solved[variogram]
        stale = np.flatnonzero((patterns != self._pattern) & (self._pattern > 0))
        if native.compiled:
            given = self._sensors, self._spots, self.near, self._used, stale, *VARIOGRAMS[variogram]
            native.compiled.kriging_weights(*given, solution)
        else:
            for first in range(0, len(stale), AT_ONCE):
                some = stale[first : first + AT_ONCE]
                solution[:, some] = self._solve(some, *VARIOGRAMS[variogram]).T
        patterns[stale] = self._pattern[stale]
        return solution

    def _solve(self, spots: Ints, nugget: float, power: float) -> Floats:
        used, count = self._used[:, spots].T, len(self.near)
        around = self._sensors[self.near[:, spots].T] - self._spots[spots, None]
        squares, diagonal = (around**2).sum(axis=2), np.arange(count)
        between = (squares[:, None] + squares[:, :, None] - 2 * around @ around.mT).clip(0).astype(np.float32)
        system = np.zeros((len(spots), count + 1, count + 1))
        system[:, :-1, :-1] = (nugget + between ** (power / 2)) * (used[:, None] & used[:, :, None])
        system[:, diagonal, diagonal] = ~used  # With nothing else in its row, a sensor gets no weight.
        system[:, -1, :-1] = system[:, :-1, -1] = used
        toward = np.column_stack([(nugget + squares ** (power / 2)) * used, np.ones(len(spots))])
        solution = np.linalg.solve(system, toward[:, :, None])[:, :, 0]
        solution[:, -1] = (solution * toward).sum(axis=1) / (nugget + 1)
        return np.asarray(solution)
