"""The least that a bound can be, when live clusters around a dark one have moved as they never did before.

Kriging blends both sides of a sharp edge. But a silent sensor lies on one side, nothing says which, and all
of an outage may lie on the same one. So, however few live clusters show a side, bounds at every confidence
reach to what the sensor would read if it had moved with them. The whole rim of its hole counts, however far
away. A side that other live clusters screen off does not: a patch that reached from there into the hole
would show on the rim.

If most clusters around have stepped at once, the edge may be the rim itself, so staying put is a side too.
A front reaches them in turn, and one that has passed them all has crossed the hole as well.
"""

from functools import partial

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.events import has_fronts
from vicinal.estimator.columnwise import nanmedian
from vicinal.estimator.covariance.geometry import Geometry, joined
from vicinal.estimator.history import History, Past
from vicinal.estimator.intervals.witnesses import compared_blocks
from vicinal.estimator.kriging.districts import DistrictTotals
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

LIVE_MIN, AROUND = 2, 40
"""Live clusters: those that show how changes range around a dark one. A small network heeds all."""
RIM = 12
"""So many live clusters are near a dark one, or so many gateways' worth if that is more."""
UNHEARD_OF = 8
"""The clusters' changes must range this many times as widely as before the outage. At half, it starts."""
FAMILIAR = 2
"""So many times as widely is enough, if the rest is as much as the kind's `source`, as at a front."""
SUDDEN_S, SUDDEN = 120, 0.5
"""A change is a step if this share of it came within so long, or within two blocks of the history."""
SLACK = 1.1
SIDES = np.array([-1.0, 1.0])[:, None]


def reach(
    members: Members, geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField
) -> Floats:
    """(2, targets), on the model's scale: how far below and above its mean the sides of an edge lie."""
    found, count = np.zeros((2, len(field.targets))), len(geometry.clusters)
    present = history.columns(values)[geometry.sensors :]
    lit, dark = np.flatnonzero(~np.isnan(present)), np.flatnonzero(field.home < len(field.covariance) - 1)
    past = history.before(window, geometry.sensors + np.arange(count))
    if len(lit) < LIVE_MIN or not len(dark) or not len(past.fullest):
        return found
    then, earlier, span = compared_blocks(past, field.age[dark])
    cases, case = np.unique(geometry.cluster[field.targets[dark]] * len(then) + span, return_inverse=True)
    cluster, of_case = np.divmod(cases, len(then))
    heeded = AROUND if geometry.clustered else len(lit)
    _, around = nearest(geometry.cluster_tree, lit, geometry.clusters.xy[cluster], heeded)
    means, lags = past.values(), (past.edges[:-1] + past.edges[1:] - 1) / 2
    changes, usual = present - means[then], means[then] - means[earlier]
    # Where the history is too short for as long a time before the outage, changes grow as a random walk.
    covered = np.sqrt(((lags[earlier] - lags[then]) / lags[then]).clip(0, 1))[of_case]
    since, before = (_range(each[of_case[:, None], around]) for each in (changes, usual))
    share_of = partial(_share, front=members.spec.source if has_fronts(members.spec) else np.inf)
    share = share_of(covered * since, before)

    stayed = share_of(covered * _with_zero(since), _with_zero(before))
    if len(some := np.flatnonzero(stayed > 0)):
        course = past.with_newest(present)
        stayed[some] *= _is_step(
            course, around[some], past.edges[then[of_case[some]]], SUDDEN_S / members.window_s
        )

    anywhere = share_of(covered * _range(changes)[:, of_case], before)
    for block in np.unique(of_case[(anywhere > 0) | (stayed > 0)]):
        these = np.flatnonzero(of_case == block)
        hole = _holes(geometry, ~np.isnan(changes[block]), cluster[these], around[these])
        holes, own = np.unique(hole[cluster[these]], return_inverse=True)
        on_rim, rim_before = (
            _range(np.where(hole == holes[:, None], each[block], np.nan))[:, own] for each in (changes, usual)
        )
        far = share_of(covered[these] * on_rim, SIDES * np.fmax(SIDES * rim_before, SIDES * before[:, these]))
        since[:, these], share[these] = on_rim, np.maximum(share[these], far)

    if not (share.any() or stayed.any()):
        return found
    past = history.before(window, field.targets[dark])
    level = past.values()[then[span], np.arange(len(dark))]
    above = np.where(np.isnan(level), past.last_heard(len(dark)), level) - field.mean[dark]
    sides = np.fmax(share[case] * SIDES * (above + since[:, case]), stayed[case] * SIDES * above)
    found[:, dark] = np.fmax(SLACK * sides, 0)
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


def _share(since: Floats, before: Floats, front: float) -> Floats:
    """How much of the way to a side bounds reach, for these ranges of changes."""
    now, usual = since[1] - since[0], np.maximum(before[1] - before[0], 1e-9)
    beyond = np.maximum(now / usual / UNHEARD_OF, (now - FAMILIAR * usual) / front)
    return np.asarray(np.fmax(2 * beyond - 1, 0).clip(0, 1))


def _is_step(course: Past, around: Ints, lag: Ints, sudden: float) -> Bools:
    """Whether most of each row of clusters made much of their change since its `lag` at the same time.

    `course` begins with the present, and `sudden` is in windows.
    """
    means, begins = course.values()[:, around], course.edges[:-1]
    blocks, start = np.arange(len(begins)), np.searchsorted(begins, lag)
    older = np.maximum(np.searchsorted(begins, begins + sudden), blocks + 2)
    older = np.minimum(older[:, None], start)
    rows = np.arange(len(around))
    moves = np.abs(nanmedian(means - means[older, rows])) * (blocks[:, None] < start)
    return np.asarray(np.fmax.reduce(moves) >= SUDDEN * np.abs(nanmedian(means[0] - means[start, rows])))


def _holes(geometry: Geometry, shown: Bools, dark: Ints, around: Ints) -> Ints:
    """For each cluster, a label that a hole shares with its rim. Only those whose change is `shown` screen.

    A rim is the clusters that are near a hole, or `around` a `dark` one and in plain sight of it. Holes whose
    rims touch are one.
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
    return joined(pairs, count)


def _range(changes: Floats) -> Floats:
    """(2, rows): the least and greatest of each. NaN where too few were heard."""
    enough = np.count_nonzero(~np.isnan(changes), axis=1) >= LIVE_MIN
    return np.where(enough, [np.fmin.reduce(changes, axis=1), np.fmax.reduce(changes, axis=1)], np.nan)


def _with_zero(ranges: Floats) -> Floats:
    return np.asarray(SIDES * (SIDES * ranges).clip(0))
