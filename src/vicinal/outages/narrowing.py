"""How districts' published bounds would change if some of the silent gateways were heard again.

It needs only the committed block, so every node finds the same, for any window, and no publisher waits.
The estimator adds two parts in quadrature, and each is scaled here by what a repair leaves of it.

The *usual* error lies on both sides. The block has its covariance between a district's gateways, which is
conditioned on each repaired one. A gateway in the next district counts too, by its distance from those.

The *room* for an unseen source is what the upper side has beyond the lower. It shrinks as live sensors come
near to the places where a source could hide, and as fewer silent sensors are left for one to reach.

The constants were fitted to real repairs in replays. See `journal/order-of-repair.md`.
"""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints, group_means
from vicinal.core.bounds.estimates import DistrictError

NEIGHBOURS = 9
"""So many silent gateways around each of a district's own may narrow it."""
OWN = 0.7
"""The share of a gateway's variance that says nothing of its neighbours."""
HIDES, FADING = 2.4, 0.3
"""A source hides at this many of its widths from a live sensor. Nearer, it must be weaker, at this rate."""
WIDER = 3.0
"""How far a source reaches, in its widths. The wind draws it out."""
SOURCES_MAX = 128
TINY = 1e-12


@dataclass(frozen=True)
class SilentSensors:
    """The silent sensors of one channel in one cell."""

    xy_m: Floats
    total: Ints
    """Each one's district row."""
    depth_m: Floats
    """Its distance from a live sensor."""
    group: Ints
    """Its gateway's place in `gateways`, which the next two follow."""
    gateways: Ints
    centres: KDTree
    centre_depth_m: Floats
    width_m: float
    """Of a source."""

    @classmethod
    def of(cls, xy_m: Floats, total: Ints, gateway: Ints, silent: Bools, width_m: float) -> "SilentSensors":
        """The arrays have every sensor of the channel."""
        depth_m = KDTree(xy_m[~silent]).query(xy_m[silent])[0].clip(1, np.hypot(*np.ptp(xy_m, axis=0)) + 1)
        gateways, group = np.unique(gateway[silent], return_inverse=True)
        means = group_means(np.column_stack([xy_m[silent], depth_m]), group)
        return cls(
            xy_m[silent], total[silent], depth_m, group, gateways, KDTree(means[:, :2]), means[:, 2], width_m
        )


class Narrowing:
    """Follows one district row's bound through a series of repairs."""

    def __init__(self, dark: SilentSensors, total: int, hole: DistrictError | None, offsets: Floats) -> None:
        """`hole` is None if the estimator gave the row no joint error."""
        mine, centres = dark.total == total, dark.centres
        sensors = np.bincount(dark.group[mine], minlength=centres.n)
        own = np.flatnonzero(sensors)
        near = np.union1d(own, centres.query(centres.data[own], min(NEIGHBOURS, centres.n))[1])
        self.gateways: Ints = dark.gateways[near]
        """Those whose repair may narrow it."""
        self.offsets = offsets
        """Down and up, after the repairs so far."""
        self._usual, self._room = _UsualError(dark, near, sensors[near], hole), _Room(dark, near, mine)
        self._usual_offsets = np.array([offsets[0], offsets.min()])
        self._room_offsets = np.sqrt(offsets**2 - self._usual_offsets**2)
        self.after_each = self._after_each()
        """(gateways, 2): the offsets if that one were repaired next."""

    def _after_each(self) -> Floats:
        usual = np.outer(self._usual.left_by_each(), self._usual_offsets)
        return np.asarray(np.hypot(usual, np.outer(self._room.left_by_each(), self._room_offsets)))

    def repair(self, at: int) -> None:
        """Takes a place in `gateways`."""
        self.offsets = self.after_each[at]
        self._usual.repair(at)
        self._room.repair(at)
        self.after_each = self._after_each()


class _UsualError:
    """The deviation of the sum of one row's silent sensors."""

    def __init__(self, dark: SilentSensors, near: Ints, sensors: Ints, hole: DistrictError | None) -> None:
        self._silent, self._covariance = sensors > 0, _joint_covariance(dark, near, sensors, hole)
        self._first_variance = self._silent @ self._covariance @ self._silent + TINY

    def left_by_each(self) -> Floats:
        silent, with_sum = self._silent, self._covariance @ self._silent
        variance = with_sum @ silent - with_sum**2 / (self._covariance.diagonal().clip(0) + TINY)
        return np.asarray(np.sqrt(variance.clip(0) / self._first_variance) * (silent.sum() > silent))

    def repair(self, at: int) -> None:
        column, self._silent[at] = self._covariance[at].copy(), False
        self._covariance -= np.outer(column, column) / (column[at] + TINY)


def _joint_covariance(dark: SilentSensors, near: Ints, sensors: Ints, hole: DistrictError | None) -> Floats:
    """Between the row's own gateways it is the block's. The others are regressed on those, by distance.

    As between the estimator's patches, errors are correlated for about as far as they are from live sensors.
    """
    xy_m, reach = dark.centres.data[near], np.sqrt(dark.centre_depth_m[near])
    modelled = (1 - OWN) * np.exp(-cdist(xy_m, xy_m) / np.outer(reach, reach)) + OWN * np.eye(len(near))
    own = np.flatnonzero(sensors)
    if hole is None or not np.array_equal(hole.gateways, dark.gateways[near[own]]):
        sd = np.maximum(sensors, 1) * reach
        return np.asarray(modelled * np.outer(sd, sd))
    sd, stored = np.ones(len(near)), hole.covariance / (hole.covariance.diagonal().mean() + TINY)
    sd[own] = np.sqrt(stored.diagonal().clip(0) + TINY)
    # The stored entries are rounded, so they may fall just short of a valid covariance.
    values, vectors = np.linalg.eigh(stored / np.outer(sd[own], sd[own]))
    correlation, among_own = (vectors * values.clip(0.01)) @ vectors.T, modelled[np.ix_(own, own)]
    weights = np.linalg.solve(among_own, modelled[own])
    return np.asarray((modelled + weights.T @ (correlation - among_own) @ weights) * np.outer(sd, sd))


class _Room:
    """The most that a source on any of the silent sensors nearby could add to one row, unseen."""

    def __init__(self, dark: SilentSensors, near: Ints, mine: Bools) -> None:
        nearby = np.flatnonzero(np.isin(dark.group, near))
        nearby = nearby[np.argsort(dark.group[nearby], kind="stable")]
        firsts, own = np.searchsorted(dark.group[nearby], near), nearby[mine[nearby]]
        places = np.union1d(*(each[:: len(each) // SOURCES_MAX + 1] for each in (nearby, own)))
        apart = cdist(dark.xy_m[nearby], dark.xy_m[places], "sqeuclidean") / dark.width_m**2
        footprint = np.exp(-np.minimum(apart / (2 * WIDER**2), 30)) * mine[nearby, None]
        self._adds = np.add.reduceat(footprint, firsts)
        """(gateways, sources): to the sum of the row's silent sensors on that gateway."""
        self._unseen_by = _unseen(np.minimum.reduceat(apart, firsts))
        self._unseen = _unseen((dark.depth_m[places] / dark.width_m) ** 2)
        self._at_first = (self._unseen * self._adds.sum(axis=0)).max()

    def left_by_each(self) -> Floats:
        added = np.minimum(self._unseen, self._unseen_by) * (self._adds.sum(axis=0) - self._adds)
        return np.asarray(added.max(axis=1) / self._at_first)

    def repair(self, at: int) -> None:
        self._unseen, self._adds[at] = np.minimum(self._unseen, self._unseen_by[at]), 0


def _unseen(squared_widths: Floats) -> Floats:
    """The share of its full strength that a source can have, and not show at that distance."""
    return np.asarray(np.exp(FADING * np.minimum(squared_widths - HIDES**2, 0)))
