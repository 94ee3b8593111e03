"""Doubts an estimate that has fallen back from a level that its sensor had newly taken.

A kernel reverts to a sensor's long-run level. But one that stepped away from it, as when it was swapped or
turned to the sun, may well have stayed there.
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
DOUBTED = 0.6


def doubt(geometry: Geometry, history: History, window: int, values: Floats, field: PosteriorField) -> Floats:
    """A deviation for each target. `values` are the window's."""
    targets, count = field.targets, len(geometry.clusters)
    columns = np.r_[geometry.sensors + np.arange(count), targets]
    past = history.before(window, columns).with_newest(history.columns(values)[columns])
    means = past.values()
    if len(means) < BLOCKS_MIN:
        return np.zeros(len(targets))
    # Each is taken against the whole cell's course, which does not jump when a cluster comes or goes.
    moves = np.diff(means[:, :count], axis=0)
    course = np.r_[0, (zeroed(moves).sum(axis=1) / heard_by_row(moves).clip(1)).cumsum()]
    apart = means[:, count:] - course[:, None].astype(np.float32)
    weight = past.count[:, count:]
    usual = (zeroed(apart) * weight).sum(axis=0) / weight.sum(axis=0).clip(1)
    apart = np.take_along_axis(apart, np.isnan(apart).argsort(axis=0, kind="stable"), 0)
    last, heard = zeroed(apart[0]), (weight > 0).sum(axis=0)
    shift, steps = last - usual, -np.diff(apart, axis=0)
    lively = np.take_along_axis(
        np.sort(np.abs(steps), axis=0), (LIVELY * (heard[None] - 2)).astype(int).clip(0), 0
    )[0]
    leap = zeroed(steps * np.sign(shift)).max(axis=0)
    new = zeroed(leap - LEAP * lively).clip(0) * (heard >= BLOCKS_MIN)
    fallen = (np.sign(shift) * (last - field.mean)).clip(0)
    return np.asarray(DOUBTED * np.minimum(np.minimum(fallen, np.abs(shift)), REACH * new))
