"""Doubts an estimate whose sensor had two levels before it fell silent.

A kernel reverts to a sensor's long-run level. But one that leapt away from it, as when it was swapped or
turned to the sun, may well have stayed there. And a street that had grown loud may have gone quiet at once.
"""

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.estimator.columnwise import heard_by_row, zeroed
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.kriging.posterior import PosteriorField

BLOCKS_MIN = 12
LEAP, LIVELY = 2.5, 0.85
"""A step is no weather if it is this many times that quantile of the sensor's steps."""
REACH = 4
"""A leap that falls inside a block is seen as two halves, and only its excess counts."""
QUIET, LOUD, LOUD_MIN_DB = 0.3, 2.0, 6.0
"""A street is loud if it is estimated so many deviations, and decibels, above that quantile of its past."""
DOUBTED = 0.6
"""The deviation of the error, as a share of the distance to the other level."""


def doubt(geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField) -> Floats:
    """A deviation for each target. `values` are the window's."""
    count = len(geometry.clusters)
    columns = np.r_[geometry.sensors + np.arange(count), field.targets]
    past = history.before(window, columns).with_newest(history.columns(values)[columns])
    if len(means := past.values()) < BLOCKS_MIN:
        return np.zeros(len(field.targets))
    # Each past is moved to the present along the cell's course, which does not jump as clusters come and go.
    moves = np.diff(means[:, :count], axis=0)
    course = np.r_[0, (zeroed(moves).sum(axis=1) / heard_by_row(moves).clip(1)).cumsum()]
    levels, weight = means[:, count:] - course[:, None].astype(np.float32), past.count[:, count:]
    distance = _fallen_back(levels, weight, field.mean)
    if geometry.by_street:
        loud = field.mean - (LOUD * np.sqrt(field.variance)).clip(LOUD_MIN_DB) - _quiet(levels, weight)
        distance = np.fmax(distance, loud)
    return DOUBTED * distance


def _fallen_back(levels: Floats, weight: Floats, estimate: Floats) -> Floats:
    """How far each estimate has fallen from a level that its sensor leapt to. Blocks are newest first."""
    usual, heard = (
        (zeroed(levels) * weight).sum(axis=0) / weight.sum(axis=0).clip(1),
        (weight > 0).sum(axis=0),
    )
    order = np.isnan(levels).argsort(axis=0, kind="stable")
    levels, brief = np.take_along_axis(levels, order, 0), np.take_along_axis(weight, order[:1], 0)[0] < 2
    burst = brief & (np.abs(levels[1] - usual) < np.abs(levels[0] - usual))
    last, steps = zeroed(np.where(burst, levels[1], levels[0])), -np.diff(levels, axis=0)
    rank, side = (LIVELY * (heard - 2)).astype(int).clip(0), np.sign(last - usual)
    lively = np.take_along_axis(np.sort(np.abs(steps), axis=0), rank[None], 0)[0]
    leap = zeroed(zeroed(steps * side).max(axis=0) - LEAP * lively).clip(0) * (heard >= BLOCKS_MIN)
    return np.asarray((side * (last - estimate)).clip(0, np.minimum(np.abs(last - usual), REACH * leap)))


def _quiet(levels: Floats, weight: Floats) -> Floats:
    """NaN for a sensor with no past."""
    order = levels.argsort(axis=0)
    below = np.take_along_axis(weight, order, 0).cumsum(axis=0)
    block = np.take_along_axis(order, (below >= QUIET * below[-1]).argmax(axis=0)[None], 0)
    return np.asarray(np.take_along_axis(levels, block, 0)[0])
