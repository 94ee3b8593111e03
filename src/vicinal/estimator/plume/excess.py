"""Which silent sensors lie in a hole whose rim shows more than the stated event.

The stated strength then limits nothing. The source may be anywhere in that hole, with its skirt on the rim.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.events import strength
from vicinal.estimator.covariance.geometry import Geometry, joined
from vicinal.estimator.history import History
from vicinal.estimator.intervals.habits import Habits
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.members import Members
from vicinal.estimator.outliers import ECHO, WITNESSES
from vicinal.estimator.plume.exposure import Sight

ONSET = 0.75
"""Of the stated strength. From there, a rise counts more and more."""
REACH = 4
"""In widths of a source: a live sensor is on the rim of the silent ones that are so near."""
ALIKE, SKIRT, ON_SKIRT = 0.005, 0.025, 3
"""Two that read alike may be broken alike, unless so many neighbours show such a share of their rise."""


def shown(
    members: Members,
    geometry: Geometry,
    history: History,
    habits: Habits,
    window: int,
    sight: Sight,
    targets: Ints,
) -> Floats:
    """For each target, the greatest such rise on its hole's rim, or zero."""
    read, scale = sight.read, members.scale
    found, stated, heard = np.zeros(len(targets)), strength(members.spec), np.flatnonzero(~np.isnan(read))
    # Sound stays in its street, where bursts over the stated strength are common.
    if not members.spec.source or members.spec.has_leq or not len(heard):
        return found
    above = read - np.quantile(read[heard[:: len(heard) // 500 + 1]], 0.25)
    if not len(hot := np.flatnonzero(above > ONSET * stated)):
        return found
    away, near = nearest(geometry.tree, targets, geometry.sites.xy[hot], WITNESSES)
    began = window - sight.age[near].max(axis=1)
    rise = np.fmin(above[hot], read[hot] - scale.backward(_lowest(history, hot, began)))
    # What a sensor did before the outage too, as in the sun, is no sign of a source in the hole.
    habit = habits.highest(hot, began)
    usual = scale.backward(np.median(scale.forward(read[heard])) + habit)
    rise = np.minimum(rise, read[hot] - usual).clip(0)
    around = nearest(geometry.tree, heard, geometry.sites.xy[hot], 1 + WITNESSES)[1]
    shares = above[around[:, 1:]] / above[hot, None]
    skirted = (shares > SKIRT).sum(axis=1, keepdims=True) >= ON_SKIRT
    echoed = ((shares > ECHO) & (skirted | ~np.isclose(shares, 1, ALIKE))).any(axis=1)
    rise *= echoed * ((rise / stated - ONSET) / (1 - ONSET)).clip(0, 1)

    np.maximum.at(
        found,
        targets.searchsorted(near),
        rise[:, None] * (away * geometry.spacing_m < REACH * members.spec.source_width_m),
    )
    dark = geometry.mostly(np.flatnonzero(sight.age))
    cluster, side = np.nonzero(dark[:, None] & dark[geometry.beside])
    hole = joined(np.c_[cluster, geometry.beside[cluster, side]], len(dark))[geometry.cluster[targets]]
    np.maximum.at(most := np.zeros(len(dark)), hole, found)
    return np.asarray(most[hole])


def _lowest(history: History, sensors: Ints, began: Floats) -> Floats:
    """Of each sensor's past. NaN if it has lost that from before the outage `began`, as a suspect does."""
    means, earlier = history.means(sensors), np.array(history.edges[:-1])[:, None] < began
    lost = earlier.any(axis=0) & ~(earlier & ~np.isnan(means)).any(axis=0)
    return np.where(lost, np.nan, np.fmin.reduce(means, initial=np.nan))
