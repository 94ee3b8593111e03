"""The least that a bound can be, when the live clusters around a dark one have stepped together.

Its estimate follows them, but it may have stayed. The median of their moves is far steadier than any one of
them, so this finds steps that `edges` cannot tell from the weather. A sensor that stayed has its usual error
too, so a bound reaches back by the step and by that error.

A step that is as small as the weather cannot be found. It is still part of a move that the clusters made, so
their greatest is given too, up to the size at which a step would have been found. Weather that goes the other
way can even hide it. So a step of the whole cell may be as large as the cell has moved beyond its trend, plus
that figure's error. A large cell's weather evens out, and hides little.
"""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import KNOT_Z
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
DOUBT, HIDDEN_MAX = 4, 2
"""The margin for a hidden step, in deviations of the cell's move. It is at most so many unfound ones."""
REVERSAL_MIN = 2.5
"""Times an unfound step: a smaller reversal takes nothing back."""
BEFORE_S = 600
"""The typical move is the greatest in so long before the outage, or in as long as that has lasted."""
SAMPLE = 200
"""So many clusters tell how the cell moves."""


class Stays(NamedTuple):
    """How far below and above its mean each target may have stayed. Each is (2, 1, targets)."""

    step: Floats
    sure: Floats
    """From 0 to 1: how surely that was a step."""
    moved: Floats
    """A move of the clusters around, which may be a step."""
    hidden: Floats
    """The greatest step of the whole cell that nothing has ruled out."""


def reach(
    geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField, window_s: int
) -> Stays | None:
    """On the model's scale."""
    present = history.columns(values)[geometry.sensors :]
    lit = np.flatnonzero(~np.isnan(present))
    dark = np.flatnonzero((field.home < len(field.covariance) - 1) & np.isfinite(field.age))
    # In longer windows, a step cannot be told from the course of the day.
    if len(lit) < LIVE_MIN or not len(dark) or window_s > SUDDEN_S:
        return None
    course = history.before(window, geometry.sensors + lit).with_newest(present[lit])
    begins, blocks = course.edges[:-1], np.arange(len(course.fullest))
    start = np.searchsorted(begins, field.age[dark]).clip(0, blocks[-1])
    cases, case = np.unique(geometry.cluster[field.targets[dark]] * len(blocks) + start, return_inverse=True)
    cluster, start = np.divmod(cases, len(blocks))
    clusters, own = np.unique(cluster, return_inverse=True)
    around = lit.searchsorted(nearest(geometry.cluster_tree, lit, geometry.clusters.xy[clusters], AROUND)[1])

    older = np.maximum(np.searchsorted(begins, begins + SUDDEN_S / window_s), blocks + 2).clip(0, blocks[-1])
    since = blocks[:, None] < start
    before = ~since & (begins[:, None] < begins[start] + np.maximum(begins[start], BEFORE_S / window_s))
    means, recent = course.values(), blocks[: start.max()]
    moves = means - means[older]

    def medians(changes: Floats) -> Floats:
        """(blocks, cases): of the clusters around."""
        return nanmedian(changes.take(around, axis=1))[:, own]

    earlier = before.any(axis=1)
    usual = np.fmax.reduce(medians(np.abs(moves[earlier])) * before[earlier], initial=0).clip(1e-9)
    # Where the history is too short for so long a move, moves grow as a random walk.
    covered = np.sqrt(((begins[-1] - begins[start]) * window_s / SUDDEN_S).clip(0, 1))
    unfound, middle, since = UNFOUND * usual / covered.clip(0.3), medians(moves[recent]), since[recent]
    share = np.fmax(np.interp(covered * np.abs(middle) / usual, UNUSUAL, (0, 1)), 0) * since
    level = medians(means[: start.max() + 1] - means[0])
    step, sure = np.zeros((2, 2, len(cases)))
    if len(some := np.flatnonzero(share.any(axis=1))):
        middle, each = middle[some], moves[some].take(around[own], axis=1)
        scatter = nanmedian(np.abs(each - middle[..., None]))
        share = np.where(SIDES[..., None] * middle < -TOGETHER * scatter, share[some], 0)
        # Once blocks have merged, those at either end may hold some of the step.
        whole = medians(means[(some - 1).clip(0)] - means[(older[some] + 1).clip(0, blocks[-1])])
        size = np.fmax(np.abs(middle), np.sign(middle) * whole)
        step, sure = np.fmax.reduce(share * size, axis=1, initial=0), share.max(axis=1)
        # A sensor that stayed through a step and its reversal is back with the town. But it follows weather,
        # which can pass for a small reversal.
        net = SIDES * np.take_along_axis(level, start[None], axis=0)
        step = np.fmin(step, np.maximum(step - step[::-1], net).clip(0) + REVERSAL_MIN * unfound)
    first = np.minimum(older[recent, None], start)
    back = np.take_along_axis(level, first, axis=0) - level[recent]
    moved = np.minimum(np.fmax.reduce(SIDES[..., None] * back * since, axis=1, initial=0), unfound)
    sample, lags = means[:, :: len(lit) // SAMPLE + 1], (course.edges[:-1] + course.edges[1:]) / 2
    hidden = np.minimum(_hidden(sample, lags, older, first, since), HIDDEN_MAX * unfound)
    found = np.zeros((len(Stays._fields), 2, 1, len(field.targets)))
    found[:, :, 0, dark] = np.nan_to_num([SLACK * step, sure, SLACK * moved, hidden])[:, :, case]
    return Stays(*found)


def _hidden(means: Floats, lags: Floats, older: Ints, first: Ints, since: Bools) -> Floats:
    """(2, cases). A step in a block began no sooner than in its `older`, or for a case its `first`."""
    blocks, span = np.arange(len(lags)), lags[older[0]] - lags[0]
    trend, spread = 0.0, 0.0
    # Smooth weather shows its spread over the whole span. But a short history holds few of those.
    for back in older, (blocks + 1).clip(0, blocks[-1]):
        moves, taken = nanmedian(means - means[back]), lags[back] - lags
        if (usable := (taken > 0) & (taken <= 2 * span) & ~np.isnan(moves)).any():
            moves, taken = moves[usable], taken[usable]
            trend = np.median(moves / taken)
            spread = max(spread, np.median(np.abs(moves - trend * taken) / np.sqrt(taken)) / KNOT_Z[0])
    level = nanmedian(means - means[0]) + trend * lags
    doubt = DOUBT * spread * np.sqrt((lags[first] - lags[: len(first), None]).clip(0, span))
    reach = SIDES[..., None] * (level[first] - level[: len(first), None]) + doubt
    return np.asarray(np.fmax.reduce(reach * since, axis=1, initial=0))
