"""How far out of sight each silent sensor is, and for how long. `plume.room` says what n is."""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.kriging.neighbourhoods import nearest

FEW = 4
"""Sensors stand far apart if n is under this."""
SMALL_HOLE = 60
"""In sensors."""
WITNESSES = 3
"""Fewer live sensors that show a source pass for faulty."""
DIRECTIONS = np.exp(2j * np.pi * np.arange(128) / 128)


@dataclass(frozen=True)
class Sight:
    """What a window shows of one kind. The first two go by sensor, and the rest by target."""

    age: Floats
    """The windows since it was heard, or turned suspect. Zero if it is heard and needs no room."""
    read: Floats
    """In real units, even if it is suspect for standing apart."""
    awaited: Floats
    """Its age, or the windows since its last mean."""
    silent: Bools
    """Otherwise it is a suspect, and is published as it read."""
    published: Bools
    """Whether its estimate is one of the run's, which an unknown's is not either."""


@dataclass(frozen=True)
class Exposure:
    """What could go unseen at each target."""

    dark_s: Floats
    """Since any sensor of its cluster was heard, or since it was itself, unless sensors stand close."""
    overdue_s: Floats
    """The part of that which is more than its usual pause."""
    xy_m: Floats
    depth_m: Floats
    deepest_m: Floats
    """The greatest depth around it."""
    outside_m: Floats
    """How far it lies beyond the live sensors' hull."""
    fringe_m: Floats
    """The same, but in a small hole from the live clusters' middles.

    A front has passed those before it is believed, and the few silent sensors beside are much of the run.
    """
    touched: Floats
    """n"""
    rim: Floats
    """The most that the live sensors point to around it, as in `plume.margin`."""
    lone: Bools
    """Whether sensors stand far apart there."""
    spaced: Bools
    """Whether they do, or the network is at least not `is_close`, or is small and has a suspect there."""
    sight: Sight
    own_s: Floats
    """For how long it has itself been overdue, whatever its cluster's other sensors do."""
    shown: Floats
    """As in `plume.excess`."""
    run_s: float
    """For how long there have been estimates."""
    geometry: Geometry
    targets: Ints
    live: Ints
    may_hide: bool
    """False if a source is wider than the whole network, and so is seen by every live sensor."""

    @classmethod
    def of(
        cls,
        geometry: Geometry,
        width_m: float,
        sight: Sight,
        window_s: int,
        targets: Ints,
        depth: Floats,
        rim: Floats,
        overdue_s: Floats,
        blind: bool,
        shown: Floats,
        run_s: float,
    ) -> "Exposure":
        """`rim` is `blind` if too few live sensors stand around the hole to point to anything."""
        dark_s, live = sight.age * window_s, sight.age == 0
        live[targets] = False
        heard, rim = np.flatnonzero(live), np.where(shown > 0, np.inf, rim)
        count, home = len(geometry.clusters), geometry.cluster[targets]
        dark, unit_m = geometry.mostly(np.flatnonzero(dark_s)), geometry.cluster_spacing * geometry.spacing_m
        close, beside = is_close(geometry, width_m), np.zeros(len(targets), bool)
        if not (close and geometry.clustered):
            # A sensor may be far from the others of its live cluster. And the few that a source reaches pass
            # for faulty, so they show nothing at the rim.
            xy, silent = geometry.sites.xy[targets], sight.silent
            reach = min(2 * width_m / geometry.spacing_m, geometry.span)
            to_live, to_suspect = (
                nearest(geometry.tree, some, xy, 1)[0].min(axis=1, initial=geometry.span)
                for some in (heard, targets[~silent])
            )
            depth = np.maximum(depth, to_live / geometry.cluster_spacing)
            beside = silent & (to_suspect < reach)
            rim = np.where(beside | (blind and not close), np.inf, rim)
        since_s, (deepest, pointed) = np.full(count, np.inf), np.zeros((2, count))
        np.minimum.at(since_s, geometry.cluster, dark_s)
        np.maximum.at(deepest, home, depth)
        np.maximum.at(pointed, home, rim)
        toward = np.array([DIRECTIONS.real, DIRECTIONS.imag], np.float32) * geometry.spacing_m
        hull = (geometry.clusters.xy[~dark] @ toward).max(axis=0, initial=-1e6)
        # A cluster reaches beyond its middle. But the first lone sensors that a front meets pass for faulty.
        edge_m = unit_m / 2 if geometry.clustered else -unit_m
        outside_m = (geometry.sites.xy[targets] @ toward - (hull + edge_m)).max(axis=1)
        small = np.count_nonzero(dark_s) - np.count_nonzero(dark_s[targets] * ~sight.published) < SMALL_HOLE
        touched = 2 * np.pi * width_m**2 * geometry.cluster_size[home] / unit_m**2
        spaced = (touched < FEW) | (not close) | beside
        dark_s = np.where(spaced, dark_s[targets], since_s[home])
        return cls(
            dark_s,
            np.minimum(dark_s, overdue_s),
            geometry.sites.xy[targets] * geometry.spacing_m,
            depth * unit_m,
            deepest[geometry.beside].max(axis=1)[home] * unit_m,
            outside_m.clip(0),
            (outside_m + small * dark[home] * max(edge_m, 0)).clip(0),
            touched,
            pointed[geometry.beside].max(axis=1)[home],
            touched < FEW,
            spaced,
            sight,
            overdue_s,
            shown,
            run_s,
            geometry,
            targets,
            heard,
            geometry.span * geometry.spacing_m >= width_m,
        )

    def witnessed_m(self, some: Ints) -> Floats:
        """How far these targets are from the last of their nearest live `WITNESSES`."""
        geometry = self.geometry
        away = nearest(geometry.tree, self.live, geometry.sites.xy[self.targets[some]], WITNESSES)[0]
        return np.asarray(np.maximum(away.max(axis=1, initial=0) * geometry.spacing_m, self.depth_m[some]))


def is_close(geometry: Geometry, width_m: float) -> bool:
    """Whether live sensors see nearly all of a source that stands on a lone silent one."""
    return geometry.spacing_m <= width_m / 2
