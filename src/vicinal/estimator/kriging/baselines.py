"""Turns a patch's past into a few intervals, and each sensor's past into one baseline.

What is estimated is a sensor's *change*: its value now, less a weighted mean of its own past. That removes
its bias, and leaves the same quantity to be read off its neighbours.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import accumulate, heard_by_row, sums_over, zeroed
from vicinal.estimator.history import Past

ANCHORS = (0.97, 0.8, 0.6, 0.4, 0.15)
"""Quantiles of the targets' ages."""
ANCHORS_APART = 1.25
SHARE_MIN = 0.55
NEARER = 4.0
"""In filling an empty interval, each other one counts this many times as much as the next further off."""
SINCE = (0.1, 0.4)
BEFORE, BEFORE_MIN = (0.1, 0.8), (1, 8)
"""Cuts after and before the moment that the targets fell silent, as shares of their age."""


def last_seen(past: Past, columns: int) -> Ints:
    """For the last `columns`: the newest block that holds each, or the number of blocks if none does."""
    blocks = len(past.fullest)
    from_oldest = np.arange(blocks, 0, -1, dtype=np.uint8)[:, None] * (past.count[:, -columns:] > 0)
    return blocks - np.asarray(from_oldest.max(axis=0), np.int64)


def cut_intervals(edges: Ints, last: Ints) -> Ints:
    """Block numbers that bound the intervals: shortest at the present, and where targets fell silent."""
    blocks = len(edges) - 1
    seen = np.sort(last[last < blocks]) if (last < blocks).any() else np.ones(1, np.int64)
    usual = np.bincount(seen).argmax()
    anchors = [usual]
    for anchor in seen[(np.array(ANCHORS) * (len(seen) - 1)).astype(int)]:
        if not any(1 <= edges[other] / edges[anchor] < ANCHORS_APART for other in anchors):
            anchors.append(anchor)
    age = edges[usual]
    lags = np.r_[age * np.array(SINCE), age + np.maximum(BEFORE_MIN, age * np.array(BEFORE))]
    if len(anchors) > 1:
        lags = np.r_[lags[1::2], edges[max(anchors)] * 1.5 + 2]
    cuts = np.abs(np.log(edges[1:, None] / lags)).argmin(axis=0) + 1
    return np.unique(np.concatenate([[0, 1, blocks], anchors, cuts]).clip(0, blocks))


def _inside(cuts: Ints) -> Floats:
    """(intervals, blocks)"""
    return np.repeat(np.eye(len(cuts) - 1, dtype=np.float32), np.diff(cuts), axis=1)


def interval_shares(past: Past, cuts: Ints) -> Floats:
    """The second part of `interval_means` alone."""
    inside = _inside(cuts)
    return np.asarray((inside @ past.count).T / np.maximum(inside @ past.fullest, 1))


def interval_means(past: Past, cuts: Ints, home: Ints, beside: Ints) -> tuple[Floats, Floats]:
    """(columns, intervals): each column's mean, and the share of the interval that it was there for.

    The clusters come first. `home` is each column's cluster, and `beside` each cluster's neighbours. A column
    that missed some of an interval is taken to have moved with those around it, or a trend would bias it.
    """
    inside = _inside(cuts)
    heard, fullest = inside @ past.count, np.maximum(inside @ past.fullest, 1)[:, None]
    totals = (inside @ past.total).astype(np.float64)
    means = totals / np.maximum(heard, 1)
    gappy = np.flatnonzero((heard < fullest).any(axis=0))
    if len(gappy):
        homes, place = np.unique(home[gappy], return_inverse=True)
        course = _course(past.first(len(beside)), homes, beside)
        moved = course.astype(np.float32).take(place, axis=1, mode="wrap")
        moved *= past.count.take(gappy, axis=1, mode="wrap")
        seen = heard.take(gappy, axis=1)
        apart = (totals.take(gappy, axis=1) - inside @ moved) / np.maximum(seen, 1)
        near = NEARER ** -np.abs(np.arange(len(seen))[:, None] - np.arange(len(seen)))
        usual = near @ apart / np.where(seen.any(axis=0), near @ (seen > 0), np.nan)
        along = ((inside * past.fullest) @ course / fullest).take(place, axis=1)
        means[:, gappy] = np.where(seen > 0, apart, usual) + along
    return means.T, (heard / fullest).T


def _course(clusters: Past, wanted: Ints, beside: Ints) -> Floats:
    """(blocks, wanted): how each moved, with gaps bridged by its neighbours' steps, or else everyone's."""
    means = clusters.values()
    steps = np.diff(means, axis=0)
    known = heard_by_row(steps)[:, None]
    everyone = zeroed(steps).sum(axis=1, keepdims=True) / np.maximum(known, 1)
    if not known.all():
        everyone = np.where(known > 0, everyone, np.diff(_block_effects(means))[:, None])
    total, present = sums_over(steps, beside[wanted])
    around = (total + 0.1 * everyone) / (present.astype(np.float64) + 0.1)
    course = accumulate(np.vstack([np.zeros(len(wanted)), around]))
    # A cluster keeps the distance from that course that it had when last heard, or else when next heard.
    apart = means.take(wanted, 1) - course
    gappy = np.flatnonzero(np.isnan(apart).any(axis=0))
    heard, blocks = ~np.isnan(apart[:, gappy]), np.arange(len(means))[:, None]
    newest_first = np.where(heard, blocks, len(means) - 1 - heard[::-1].argmax(axis=0))
    apart[:, gappy] = zeroed(apart[np.minimum.accumulate(newest_first[::-1], axis=0)[::-1], gappy])
    return np.asarray(course + apart)


def _block_effects(means: Floats) -> Floats:
    """(blocks,): t in means[b, c] ≈ t[b] + a[c], by alternating least squares. It joins blocks that share no
    cluster, as when sensors report less often than once a window. Empty blocks are interpolated."""
    seen, effect = ~np.isnan(means), np.zeros(len(means))
    blocks, values, own = np.flatnonzero(seen.any(axis=1)), np.nan_to_num(means), np.zeros(means.shape[1])
    for _ in range(3):
        effect = (seen * (values - own)).sum(axis=1) / seen.sum(axis=1).clip(1)
        own = (seen * (values - effect[:, None])).sum(axis=0) / seen.sum(axis=0).clip(1)
    return np.interp(np.arange(len(means)), blocks, effect[blocks]) if len(blocks) else effect


def common_course(means: Floats, held: Bools) -> Floats:
    """(intervals,): how the whole cell moved, so far as that outweighs how its clusters moved apart.

    With it taken out, a swing that is larger than the kernel expects does not pull estimates back.
    """
    whole = means[held.all(axis=1)]
    if len(whole) < 2:
        return np.zeros(means.shape[1])
    whole = whole - whole.mean(axis=1, keepdims=True)
    course = whole.mean(axis=0)
    return np.asarray(course * course.var() / (course.var() + (whole - course).var() + 1e-300))


def change_weights(held: Bools, covariance: Floats) -> Floats:
    """(n, intervals): 1 for the present, less the best prediction of it from the intervals that are `held`.

    `covariance` is that of what is peculiar to a sensor. Whatever it shares, its neighbours supply.
    """
    bits = 1 << np.arange(1, held.shape[1])
    codes, which = np.unique(held[:, 1:] @ bits, return_inverse=True)
    used = (codes[:, None] & bits) > 0
    past = covariance[1:, 1:] + 1e-9 * covariance[0, 0] * np.eye(len(bits))
    systems = np.where(used[:, :, None] & used[:, None, :], past, np.eye(len(bits)))
    weights = np.linalg.solve(systems, (used * covariance[0, 1:])[:, :, None])[:, :, 0]
    return np.column_stack([np.ones(len(codes)), -weights])[which]
