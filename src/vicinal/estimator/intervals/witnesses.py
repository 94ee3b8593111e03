"""The least that a bound can be, given how far the live sensors have moved apart during the outage.

A kernel is stationary, and hold-outs are remembered for hours. So both are slow to learn of a change that
comes once, as when the sun rises on some thermometers and not on others. But the live sensors have been
through the same time as the silent ones, and are their *witnesses*. As in conformal prediction, a silent
sensor may have strayed from its cluster, and a dark cluster from those beside it, as far as a quantile of the
witnesses has. What they strayed in as long a time before the outage is left out, since the kernel knows it.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES, KNOTS, normal_half_width
from vicinal.estimator.columnwise import sums_over
from vicinal.estimator.covariance.geometry import Geometry, distinct
from vicinal.estimator.history import History, Past
from vicinal.estimator.kriging.districts import DistrictTotals
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

WITNESSES_MIN, WITNESSES_MAX = 5, 300
BESIDE, AROUND = 8, 12
"""Live clusters: those that each is compared with, and a dark one's witnesses in all but small networks."""
QUANTILES = (1 + np.array(CONFIDENCES)) / 2
"""An outage holds few independent errors, so witnesses may miss only half as often as a bound may."""
QUANTILE_Z = np.array([normal_half_width(quantile) for quantile in QUANTILES])
FAMILIAR = 3
"""Up to this many times the earlier square may be chance, since both rest on few witnesses."""
SLACK, DISTRICT_SLACK = 1.5, 1.8
NORM = 1.6
"""Dark clusters' errors add by this norm: 2 would take them to be independent, and 1 to be the same."""
SIDES = np.array([-1.0, 1.0])[:, None, None]


def strayed(
    geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField
) -> Floats:
    """(2, KNOTS, targets), on the model's scale: each from its cluster, and then its cluster, if dark."""
    live, count = np.flatnonzero(~np.isnan(values)), len(geometry.clusters)
    witnesses = live[:: len(live) // WITNESSES_MAX + 1] if geometry.clustered else live[:0]
    columns = np.r_[geometry.sensors + np.arange(count), witnesses]
    past, strays = history.before(window, columns), np.zeros((2, KNOTS, len(field.targets)))
    if len(live) < WITNESSES_MIN or not len(past.fullest):
        return strays
    then, earlier, span = compared_blocks(past, field.age)
    present, means = history.columns(values)[columns], past.values()
    change = np.array([present - means[then], means[then] - means[earlier]])

    strays[0] = _excess(change[:, :, count:] - change[:, :, geometry.cluster[witnesses]])[:, span]
    lit, dark = np.flatnonzero(~np.isnan(present[:count])), field.home < len(field.covariance) - 1
    if dark.any() and len(lit) >= WITNESSES_MIN:
        cluster = geometry.cluster[field.targets[dark]]
        strays[1][:, dark] = _of_clusters(geometry, change[:, :, :count], lit, cluster, span[dark])
    return strays


def compared_blocks(past: Past, age: Floats) -> tuple[Ints, Ints, Ints]:
    """For each span of silence, the block at its start and one twice as old. Then the span of each `age`."""
    # The block in which a target was last heard may reach past that moment, so the one before it is taken.
    then, span = np.unique(np.searchsorted(past.edges[1:-1], age, "right"), return_inverse=True)
    then = np.minimum(then + 1, len(past.fullest) - 1)
    return then, np.searchsorted(past.edges[1:-1], 2 * past.edges[then], "right"), span


def like_suspects(
    members: Members,
    geometry: Geometry,
    window: int,
    values: Floats,
    field: PosteriorField,
    apart: tuple[Ints, Floats, Ints],
    sound: Bools,
) -> Floats:
    """(KNOTS, targets): how far each may have strayed, by the sensors that have turned suspect since.

    Those that stray furthest are screened out, and have no history. Each counts for at most its kind's
    margin, and only for `sound` targets. `apart` is as in `Observations`.
    """
    sensors, read, since = apart
    _, odd, mine = np.intersect1d(members.sensors, sensors, assume_unique=True, return_indices=True)
    live, scale, margin = np.flatnonzero(~np.isnan(values)), members.scale, members.spec.margin
    if not len(odd) or len(live) < WITNESSES_MIN:
        return np.zeros((KNOTS, len(field.targets)))
    around = values[nearest(geometry.tree, live, geometry.sites.xy[odd], BESIDE)[1]].mean(axis=1)
    usual = scale.backward(around)
    sizes = np.abs(scale.forward(read[mine].clip(usual - margin, usual + margin)) - around)
    ages, span = np.unique(np.where(sound, field.age, -1), return_inverse=True)
    # Every other live sensor has strayed by nothing, so a quantile is of a rank from the top.
    ranked = -np.sort(
        -np.column_stack([sizes * (window - since[mine] <= ages[:, None]), np.zeros(len(ages))]), axis=1
    )
    rank = ((1 - QUANTILES) * (len(live) + len(odd))).astype(int)
    return np.asarray(ranked[:, rank.clip(0, len(odd))].T[:, span])


def _of_clusters(geometry: Geometry, change: Floats, lit: Ints, cluster: Ints, span: Ints) -> Floats:
    """(KNOTS, n), for each dark `cluster` over its `span`. `change` is (2, spans, clusters)."""
    tree, xy, spans = geometry.cluster_tree, geometry.clusters.xy, change.shape[1]
    cases, case = np.unique(cluster * spans + span, return_inverse=True)
    _, around = nearest(tree, lit, xy[cases // spans], AROUND if geometry.clustered else len(lit))
    used = distinct(around)
    beside = nearest(tree, lit, xy[used], 1 + BESIDE)[1][:, 1:]
    total, heard = sums_over(change.reshape(2 * spans, -1), beside)
    apart = change[:, :, used] - (total / np.where(heard > 0, heard, np.nan)).reshape(2, spans, -1)
    return np.asarray(_excess(apart[:, cases[:, None] % spans, np.searchsorted(used, around)])[:, case])


def least(
    members: Members, field: PosteriorField, strays: Floats, districts: DistrictTotals
) -> tuple[Floats, Floats]:
    """(2, KNOTS, targets) and (2, KNOTS, districts), in real units, for targets that may have `strayed`."""
    scale, district, homes = members.scale, districts.of_target, len(field.covariance)
    middle, ends = scale.backward(field.mean), scale.backward(field.mean + SIDES * SLACK * np.hypot(*strays))
    parts, part = np.unique(district * homes + field.home, return_inverse=True)
    squares = [
        np.bincount(district, own**2)
        + np.bincount(parts // homes, np.bincount(part, shared) ** NORM) ** (2 / NORM)
        for own, shared in zip(*strays * scale.weights(field.mean, district), strict=True)
    ]
    up = DISTRICT_SLACK * np.sqrt(squares)
    # However wild the witnesses, what a district's live sensors read must still be able to open an alert.
    down = np.minimum(up, np.bincount(district, (middle - members.spec.low).clip(0)))
    return np.abs(ends - middle), np.array([down, up])


def _excess(strays: Floats) -> Floats:
    """(KNOTS, n): of the quantiles since the outage began over those before it, in quadrature.

    `strays` is (2, n, witnesses), and NaN where one was not heard.
    """
    heard = np.count_nonzero(~np.isnan(strays), axis=2, keepdims=True)
    if heard.max() < WITNESSES_MIN:
        return np.zeros((KNOTS, strays.shape[1]))
    sizes = np.take_along_axis(np.sort(np.abs(strays), axis=2), (QUANTILES * heard).astype(int), 2)
    # Few witnesses show no far tail, so it is at least a normal one.
    sd = np.maximum.accumulate(np.where(heard >= WITNESSES_MIN, sizes / QUANTILE_Z, 0), axis=2)
    since, before = (sd * QUANTILE_Z) ** 2
    return np.asarray(np.sqrt(np.maximum.accumulate((since - FAMILIAR * before).clip(0), axis=1)).T)
