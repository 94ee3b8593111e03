"""Each sensor's nearest others of its kind."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints

WITNESSES = 12
SAMPLE = 300


class Neighbours:
    """They are looked up when first wanted, since most sensors never are, and a cold start must be quick."""

    def __init__(self, xy_m: Floats) -> None:
        self.width = min(WITNESSES, len(xy_m) - 1)
        self._xy_m, self._tree = xy_m, KDTree(xy_m, balanced_tree=False)
        self._nearest = np.full((len(xy_m), self.width), -1, np.int32)
        sample = xy_m[:: len(xy_m) // SAMPLE + 1]
        self.distance_m = float(np.median(self._tree.query(sample, self.width + 1)[0]))
        """The usual one, from a sensor to a witness."""

    def of(self, sensors: Ints) -> Ints:
        """(sensors, width), nearest first."""
        if len(new := sensors[self._nearest[sensors, 0] < 0]):
            found = self._tree.query(self._xy_m[new], self.width + 1)[1]
            itself = found == new[:, None]  # Not always the first, if sensors share a pole.
            itself[:, -1] |= ~itself.any(axis=1)
            self._nearest[new] = found[~itself].reshape(len(new), self.width)
        return self._nearest.take(sensors, axis=0)
