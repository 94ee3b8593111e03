"""The least that a bound can be, when live clusters around a dark one have parted as they never did before.

Kriging blends both sides of a sharp edge. But a silent sensor lies on one side, nothing says which, and all
of an outage may lie on the same one. So, however few live clusters show a side, bounds at every confidence
reach to what the sensor would read if it had moved with them.
"""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.intervals.witnesses import compared_blocks
from vicinal.estimator.kriging.districts import DistrictTotals
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

LIVE_MIN, AROUND = 2, 40
"""Live clusters: a dark one's own side may be seen only across the hole. A small network heeds all."""
UNHEARD_OF = 8
"""The clusters' changes must range this many times as widely as before the outage. At half, it starts."""
SLACK = 1.1
SIDES = np.array([-1.0, 1.0])[:, None]


def reach(geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField) -> Floats:
    """(2, targets), on the model's scale: how far below and above its mean the sides of an edge lie."""
    found, count = np.zeros((2, len(field.targets))), len(geometry.clusters)
    present = history.columns(values)[geometry.sensors :]
    lit, dark = np.flatnonzero(~np.isnan(present)), np.flatnonzero(field.home < len(field.covariance) - 1)
    past = history.before(window, np.r_[geometry.sensors + np.arange(count), field.targets[dark]])
    if len(lit) < LIVE_MIN or not len(dark) or not len(past.fullest):
        return found
    then, earlier, span = compared_blocks(past, field.age[dark])
    cases, case = np.unique(geometry.cluster[field.targets[dark]] * len(then) + span, return_inverse=True)
    cluster, of_case = np.divmod(cases, len(then))
    heeded = AROUND if geometry.clustered else len(lit)
    _, around = nearest(geometry.cluster_tree, lit, geometry.clusters.xy[cluster], heeded)
    means, lags = past.values(), (past.edges[:-1] + past.edges[1:] - 1) / 2
    start = means[then[of_case, None], around]
    since, before = _range(present[around] - start), _range(start - means[earlier[of_case, None], around])
    # Where the history is too short for as long a time before the outage, changes grow as a random walk.
    covered = ((lags[earlier] - lags[then]) / lags[then]).clip(0, 1)[of_case]
    ratio = (since[1] - since[0]) * np.sqrt(covered) / np.maximum(before[1] - before[0], 1e-9)
    share = (2 * ratio / UNHEARD_OF - 1).clip(0, 1)[case]
    sides = means[then[span], count + np.arange(len(dark))] + since[:, case]
    found[:, dark] = np.fmax(SLACK * share * SIDES * (sides - field.mean[dark]), 0)
    return found


def least(
    members: Members, field: PosteriorField, sides: Floats, districts: DistrictTotals
) -> tuple[Floats, Floats]:
    """(2, targets) and (2, districts), in real units, for targets whose `reach` is `sides`."""
    scale, district = members.scale, districts.of_target
    middle, ends = scale.backward(field.mean), scale.backward(field.mean + SIDES * sides)
    ends[0] = np.maximum(ends[0], np.minimum(middle, members.spec.low))
    totals = np.array([scale.totals(end, 0, district) for end in ends])
    return np.abs(ends - middle), np.abs(totals - scale.totals(middle, 0, district))


def _range(changes: Floats) -> Floats:
    """(2, rows): the least and greatest of each. NaN where too few were heard."""
    enough = np.count_nonzero(~np.isnan(changes), axis=1) >= LIVE_MIN
    return np.where(enough, [np.fmin.reduce(changes, axis=1), np.fmax.reduce(changes, axis=1)], np.nan)
