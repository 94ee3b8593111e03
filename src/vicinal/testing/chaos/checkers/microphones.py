"""How much of a district's noise one microphone may be making up. An alert must hold without it."""

import math
from collections.abc import Collection

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing

NEIGHBOURS = 12
APART_DB = 11.6
"""Just under a third of the margin of noise, which is the least that the screen calls odd."""
DOUBTED_S = 60


class Microphones:
    def __init__(self, city: City, timing: Timing) -> None:
        self._city, self._sensors = city, np.flatnonzero(city.kind == Kind.NOISE)
        xy_m = city.xy_m[self._sensors]
        self._near = KDTree(xy_m).query(xy_m, range(2, min(NEIGHBOURS + 1, len(xy_m)) + 1))[1]
        self._doubted_until = np.zeros(len(xy_m), np.int64)
        self._energy, self._doubted = np.ones(len(xy_m)), np.zeros(len(xy_m), bool)
        self._windows = max(math.ceil(DOUBTED_S / timing.window_s), 6)

    def note(self, window: int, truth: Floats) -> None:
        """Give it the windows in turn. `truth` is (sensors, readings)."""
        self._energy = (10 ** (truth[self._sensors].astype(np.float64) / 10)).mean(axis=1)
        self._doubted_until[self._apart(10 * np.log10(self._energy))] = window + self._windows
        self._doubted = self._doubted_until >= window

    def share(self, district: int, unheard: Collection[int] = ()) -> float:
        """The share of the district's energy that is owed to the loudest that has lately stood apart.

        Such a microphone on an `unheard` gateway can neither be that one, nor bear it out.
        """
        city = self._city
        ours = ((city.district == district) & ~city.is_evidence)[self._sensors]
        ours &= ~(self._doubted & np.isin(city.gateway[self._sensors], list(unheard)))
        energy, doubted = self._energy[ours], self._doubted[ours]
        if len(energy) < 2 or not doubted.any():
            return 0.0
        without = (energy.sum() - energy[doubted].max()) / (len(energy) - 1)
        return max(1 - float(without / energy.mean()), 0.0)

    def _apart(self, level: Floats) -> Bools:
        """Those over the city that are also over most of their neighbours."""
        return np.asarray(
            level > np.maximum(np.median(level[self._near], axis=1), np.median(level)) + APART_DB
        )


def room_db(share: float, observed: float) -> float:
    """How far a district falls without that share, which weighs the more, the less of it was observed."""
    return -10 * math.log10(max(1 - share / max(observed, 1e-3), 1e-6))
