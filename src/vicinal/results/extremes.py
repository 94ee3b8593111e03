"""The lowest and the highest hour of a period, with a bound."""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCES, KNOTS
from vicinal.results.rollup import GAP_SHARE_MAX, SIDES, VERSION_BASE, Rolled, gap_offsets, with_base

EXTREMES = {"min": ("avg", False), "max": ("avg", True), "leq_min": ("leq", False), "leq_max": ("leq", True)}
"""For each such statistic: that of the hours, and whether it is the highest."""
_MISSES = np.rint(1000 * (1 - np.array(CONFIDENCES)))
"""In a thousand, at each knot."""


def extreme_hour(hours: Rolled, channel: Ints, highest: bool) -> Rolled:
    """`hours` has the rows of the first hour, then those of the second. `channel` has an entry for each row.

    It is exact if every hour is. Hours that are unknown are gaps, as windows are in an average.
    """
    shape = len(hours.mean) // max(len(channel), 1), len(channel)
    mean, exact = hours.mean.reshape(shape), hours.exact.reshape(shape)
    known = np.isfinite(mean)
    enough = (~known).sum(0) <= GAP_SHARE_MAX * shape[0]
    level = np.cumsum(np.where(known, mean, 0.0), 0)[-1] / np.maximum(known.sum(0), 1)
    mean = np.where(known, mean, level)
    room = np.broadcast_to(hours.room, (len(hours.mean), 2)).reshape(*shape, 2).max(0)
    gap = gap_offsets(level, (mean[..., None] * SIDES).max(0), channel, room)
    offsets = np.where(known[..., None, None], hours.offsets.reshape(*shape, 2, KNOTS), gap)
    reach = _of_highest(mean, offsets) if highest else _of_highest(-mean, offsets[:, :, ::-1])[:, ::-1]
    return Rolled(
        mean=np.where(enough, mean.max(0) if highest else mean.min(0), np.nan),
        offsets=np.where(enough[:, None, None], reach, np.nan),
        exact=np.asarray(exact.all(0)),
        readings=np.cumsum(hours.readings.reshape(shape), 0)[-1],
        observed=np.cumsum(hours.observed.reshape(shape), 0)[-1] / shape[0],
        suspect=np.asarray(hours.suspect.reshape(shape).any(0)),
        version=with_base(np.maximum(hours.version - VERSION_BASE, 0).reshape(shape).sum(0)),
        limits=None if hours.limits is None else (hours.limits * SIDES).reshape(*shape, 2).max(0) * SIDES,
    )


def _of_highest(mean: Floats, offsets: Floats) -> Floats:
    """The offsets of the highest of (hours, rows).

    Any estimated hour that may be the highest can break the bound, so they share its misses (Bonferroni).
    """
    low, high = mean - offsets[..., 0, -1], mean + offsets[..., 1, -1]
    rivals = np.maximum(((low < high) & (high >= low.max(0))).sum(0), 1)
    knot = np.minimum(np.searchsorted(-_MISSES, -_MISSES / rivals[:, None]), KNOTS - 1)
    ends = mean[..., None, None] + SIDES[:, None] * np.take_along_axis(offsets, knot[None, :, None], -1)
    return np.asarray(np.abs(ends.max(0) - mean.max(0)[:, None, None]))
