"""Chooses hold-outs: live sensors to hide, in holes of the size and age of the real ones."""

from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry, joined

SENSORS_MAX = 1100
SMALL_HOLES_MAX = 8
DRILL_SHARE = 0.075
DRILL_AGES = (1, 6, 24)
"""With no real outage to copy, holes of this share of the sensors, or of one cluster, and of these ages."""


@dataclass(frozen=True)
class HoldOut:
    targets: Ints
    age: int


def choose(geometry: Geometry, live: Bools, age: Floats, random: np.random.Generator) -> HoldOut | None:
    """`age` is how long each sensor has been silent: zero if live, infinite if it never reported."""
    alive, silent = np.flatnonzero(live), np.flatnonzero(age > 0)
    if len(alive) < 2:
        return None
    if len(silent) and random.random() < 0.9:
        model = random.choice(silent)
        size, windows = _hole_size(geometry, silent, model), age[model]
        mates = age[geometry.gateway == geometry.gateway[model]]
        served = len(mates) if mates.all() else geometry.sensors
    else:
        size = int(random.choice([DRILL_SHARE * geometry.sensors, np.median(geometry.cluster_size)]))
        windows, served = random.choice(DRILL_AGES), int(np.median(geometry.gateways.size))
    size_max = min(SENSORS_MAX, (len(alive) + 1) // 3)
    # What is lost whole is hidden whole, since a sensor's mates tell the most about it.
    among, small = alive, alive[(geometry.gateways.size <= size_max)[geometry.gateway[alive]]]
    if served <= size_max and len(small) >= min(max(size, served), size_max):
        size, unit, sites, among = max(size, served), geometry.gateway, geometry.gateways, small
    elif size >= np.median(geometry.cluster_size) / 2:
        unit, sites = geometry.cluster, geometry.clusters
    else:
        unit, sites = np.arange(geometry.sensors), geometry.sites
    size = int(np.clip(size, 1, size_max))
    holes = int(np.clip(len(alive) // (40 * size), 1, SMALL_HOLES_MAX))
    place, unit, hidden = sites.xy @ (1, 1j), unit[among], []
    for centre in place[unit[random.choice(len(among), holes)]]:
        apart = place - centre
        distance = (apart.real**2 + apart.imag**2 + 1e-9 * np.arange(len(place))).take(unit)
        hidden.append(among[distance <= np.partition(distance, size - 1)[size - 1]])
    targets = np.unique(np.concatenate(hidden))
    return HoldOut(targets, int(min(windows, 1 << 30))) if len(targets) < len(alive) else None


def _hole_size(geometry: Geometry, silent: Ints, model: int) -> int:
    """How many silent sensors are joined to `model` by a chain of dark clusters."""
    lost = np.bincount(geometry.cluster[silent], minlength=len(geometry.clusters))
    dark = np.flatnonzero(geometry.mostly(silent))
    home = geometry.cluster[model]
    if home not in dark or len(dark) == 1:
        return int(lost[home])
    pairs = KDTree(geometry.clusters.xy[dark]).query_pairs(
        1.6 * geometry.cluster_spacing, output_type="ndarray"
    )
    hole = joined(pairs, len(dark))
    return int(lost[dark[hole == hole[np.searchsorted(dark, home)]]].sum())
