"""The least that a bound can be, when the live clusters around a dark one have stepped together.

Its estimate follows them, but it may have stayed. The median of their moves is far steadier than any one of
them, so this finds steps that `edges` cannot tell from the weather. A sensor that stayed has its usual error
too, so a bound reaches back by the step and by that error.

A step that is as small as the weather cannot be found. It is still part of a move that the clusters made, so
their greatest is given too, up to the size at which a step would have been found.
"""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.spread import KNOT_Z, KNOTS
from vicinal.estimator.columnwise import nanmedian
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.intervals.edges import AROUND, LIVE_MIN, SIDES, SLACK, SUDDEN_S
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField

UNUSUAL = 1.5, 2.2
"""Times a cluster's typical move in as long a time before the outage: a step counts from one to the other."""
TOGETHER = 1.5
"""It must also be this many times as large as the clusters typically differ in it. A front is not."""
UNFOUND = 3
"""Times the typical move: a greater step is found."""
BEFORE_S = 600
"""The typical move is the greatest in so long before the outage, or in as long as that has lasted."""


def reach(
    geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField, window_s: int
) -> Floats:
    """How far below and above its mean each target may have stayed.

    That is a step, the error on top of it, a move that may be a step, and the error on top of that.
    Each of the four is (2, KNOTS, targets), on the model's scale.
    """
    found, present = np.zeros((4, 2, KNOTS, len(field.targets))), history.columns(values)[geometry.sensors :]
    lit = np.flatnonzero(~np.isnan(present))
    dark = np.flatnonzero((field.home < len(field.covariance) - 1) & np.isfinite(field.age))
    # In longer windows, a step cannot be told from the course of the day.
    if len(lit) < LIVE_MIN or not len(dark) or window_s > SUDDEN_S:
        return found
    course = history.before(window, geometry.sensors + lit).with_newest(present[lit])
    begins, blocks = course.edges[:-1], np.arange(len(course.fullest))
    start = np.searchsorted(begins, field.age[dark]).clip(0, blocks[-1])
    cases, case = np.unique(geometry.cluster[field.targets[dark]] * len(blocks) + start, return_inverse=True)
    cluster, start = np.divmod(cases, len(blocks))
    clusters, own = np.unique(cluster, return_inverse=True)
    around = lit.searchsorted(nearest(geometry.cluster_tree, lit, geometry.clusters.xy[clusters], AROUND)[1])

    older = np.maximum(np.searchsorted(begins, begins + SUDDEN_S / window_s), blocks + 2).clip(0, blocks[-1])
    means = course.values()
    moves = (means - means[older])[:, around]
    middle = nanmedian(moves)
    middle, typical, scatter = (
        each[:, own] for each in (middle, *nanmedian(np.abs([moves, moves - middle[..., None]])))
    )
    since = blocks[:, None] < start
    before = ~since & (begins[:, None] < begins[start] + np.maximum(begins[start], BEFORE_S / window_s))
    # Where the history is too short for so long a move, moves grow as a random walk.
    covered = np.sqrt(((begins[-1] - begins[start]) * window_s / SUDDEN_S).clip(0, 1))
    usual = np.fmax.reduce(typical * before).clip(1e-9)
    share = np.interp(covered * np.abs(middle) / usual, UNUSUAL, (0, 1))
    share = np.where(since & (SIDES[..., None] * middle < -TOGETHER * scatter), np.fmax(share, 0), 0)
    # Once blocks have merged, those at either end may hold some of the step.
    whole = nanmedian((means[(blocks - 1).clip(0)] - means[(older + 1).clip(0, blocks[-1])])[:, around])
    size = np.fmax(np.abs(middle), np.sign(middle) * whole[:, own])
    step, share = np.fmax.reduce(share * size, axis=1, initial=0), share.max(axis=1)
    level = nanmedian((means - means[0])[:, around])[:, own]
    unfound = UNFOUND * usual / covered.clip(0.3)
    # A sensor that stayed through a step and its reversal is back with the town.
    net = SIDES * np.take_along_axis(level, start[None], axis=0)
    step = np.fmin(step, np.maximum(step - step[::-1], net).clip(0) + unfound)
    error = KNOT_Z[:, None] * np.sqrt(field.variance[dark])
    found[0][..., dark], found[1][..., dark] = step[:, None, case], share[:, None, case] * error
    back = np.take_along_axis(level, np.minimum(older[:, None], start), axis=0) - level
    moved = np.fmax.reduce(SIDES[..., None] * back * since, axis=1, initial=0)
    moved = np.nan_to_num(np.minimum(moved, unfound))[:, None, case]
    found[2][..., dark], found[3][..., dark] = moved, (moved > 0) * error
    return SLACK * found
