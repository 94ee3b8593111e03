"""The least that a bound can be, when live clusters around a dark one have parted as they never did before.

Kriging blends both sides of a sharp edge. But a silent sensor lies on one side, nothing says which, and all
of an outage may lie on the same one. So, however few live clusters show a side, bounds at every confidence
reach to what the sensor would read if it had moved with them. A side that other live clusters screen off
from the sensor's hole does not count: a patch that reached from there into the hole would show on its rim.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry, joined
from vicinal.estimator.history import History
from vicinal.estimator.intervals.witnesses import compared_blocks
from vicinal.estimator.kriging.districts import DistrictTotals
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

LIVE_MIN, AROUND = 2, 40
"""Live clusters: a dark one's own side may be seen only across the hole. A small network heeds all."""
RIM = 12
"""So many live clusters are near a dark one, or so many gateways' worth if that is more."""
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
    changes = present[around] - start
    since, before = _range(changes), _range(start - means[earlier[of_case, None], around])
    # Where the history is too short for as long a time before the outage, changes grow as a random walk.
    covered = ((lags[earlier] - lags[then]) / lags[then]).clip(0, 1)[of_case]
    ratio = (since[1] - since[0]) * np.sqrt(covered) / np.maximum(before[1] - before[0], 1e-9)
    share = (2 * ratio / UNHEARD_OF - 1).clip(0, 1)
    for block in np.unique(of_case[share > 0]):
        these, shown = of_case == block, ~np.isnan(present - means[then[block], :count])
        changes[these] = np.where(
            _on_rim(geometry, shown, cluster[these], around[these]), changes[these], np.nan
        )
    sides = means[then[span], count + np.arange(len(dark))] + _range(changes)[:, case]
    found[:, dark] = np.fmax(SLACK * share[case] * SIDES * (sides - field.mean[dark]), 0)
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


def _on_rim(geometry: Geometry, shown: Bools, dark: Ints, around: Ints) -> Bools:
    """Which clusters `around` each `dark` one border its hole. Only those whose change is `shown` screen.

    A rim is the clusters that are near a hole or in plain sight of it. Holes whose rims touch are one.
    """
    xy, count, blind = geometry.clusters.xy, len(shown), np.union1d(np.flatnonzero(~shown), dark)
    each = max(RIM, RIM * count // len(geometry.gateways))
    _, near = nearest(geometry.cluster_tree, np.flatnonzero(shown), xy[blind], each)
    way = (xy[around] - xy[dark, None]) @ (1, 1j)
    length = np.abs(way)[:, :, None]
    # (dark, far, other): how far along the way to the far one the other lies, and how far aside.
    other = way[:, None] * np.exp(-1j * np.angle(way))[:, :, None]
    between = (
        (other.real > 0)
        & (length.swapaxes(1, 2) < length)
        & (np.abs(other.imag) < geometry.cluster_spacing / 2)
    )
    row, seen = np.nonzero(~(between & shown[around][:, None]).any(axis=2))
    pairs = np.c_[np.r_[blind.repeat(near.shape[1]), dark[row]], np.r_[near.ravel(), around[row, seen]]]
    hole = joined(pairs, count)
    return np.asarray(hole[around] == hole[dark, None])


def _range(changes: Floats) -> Floats:
    """(2, rows): the least and greatest of each. NaN where too few were heard."""
    enough = np.count_nonzero(~np.isnan(changes), axis=1) >= LIVE_MIN
    return np.where(enough, [np.fmin.reduce(changes, axis=1), np.fmax.reduce(changes, axis=1)], np.nan)
