"""Each sensor's nearest others of its kind, and each gateway's."""

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Floats, Ints
from vicinal.core.geometry.nearest import nearest_chosen

WITNESSES = 12
SAMPLE = 300
GATEWAY_WITNESSES = 6
ISLAND = 4.0
"""A gateway this many usual spacings away is no witness."""


class Neighbours:
    """Each sensor's nearest others. They are looked up on first use, so that a cold start is quick."""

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
            self._nearest[new] = _others(found, new)
        return self._nearest.take(sensors, axis=0)

    def among(self, sensors: Ints, heard: Ints) -> Ints:
        """The sensors' nearest others among the `heard`, which include them and at least two more."""
        places, count = self._xy_m[sensors], min(WITNESSES + 1, len(heard))
        if found := nearest_chosen(self._tree, heard, places, count):
            return _others(found[1], sensors)
        return _others(heard[KDTree(self._xy_m[heard]).query(places, count)[1]], sensors)


def _others(nearest: Ints, sensors: Ints) -> Ints:
    itself = nearest == sensors[:, None]  # Not always the first, if sensors share a pole.
    itself[:, -1] |= ~itself.any(axis=1)
    return np.asarray(nearest[~itself].reshape(len(sensors), -1))


class GatewayNeighbours:
    """Witnesses for a gateway whose sensors stand so close together that their nearest are each other."""

    def __init__(self, xy_m: Floats, gateway: Ints) -> None:
        order = np.argsort(gateway, kind="stable")
        self._gateways, starts = np.unique(gateway[order], return_index=True)
        self._xy_m, self._members = xy_m, np.split(order, starts[1:])
        self._centres = np.add.reduceat(xy_m[order], starts) / np.diff(starts, append=len(order))[:, None]
        self._tree = KDTree(self._centres)
        self._reach_m = ISLAND * float(np.median(self._tree.query(self._centres, 2)[0][:, 1])) + 1

    def of(self, gateway: int) -> Ints:
        """The two closest sensors of each of the nearest gateways. So any one of those can vouch for it."""
        place = int(np.searchsorted(self._gateways, gateway))
        centre = self._centres[place]
        _, near = self._tree.query(centre, GATEWAY_WITNESSES + 1, distance_upper_bound=self._reach_m)
        found = [np.zeros(0, np.int64)]
        for members in (self._members[other] for other in near if other not in (place, len(self._members))):
            found.append(members[np.argsort(np.hypot(*(self._xy_m[members] - centre).T))[:2]])
        return np.concatenate(found)
