"""Which estimates rest on something that was never measured, whichever method made them.

A model that has seen no spread takes it that there is none. So the variance of such an estimate is no guide
either, to the sensor or to its district.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import SPAN_MAX, History
from vicinal.estimator.intervals.abstain import FRESH
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members

LONG_AGO = -float(1 << 40)
"""When a sensor was last heard, if it has a past that the model never had."""
PLACES_MIN, GATEWAYS_MIN = 4, 8
"""So many must have been heard to tell how far another may read from them."""
BY_CHANCE, AROUND_MAX, REMOTE_M = 0.01, 24, 1500
"""A sensor that was never heard is amid an *unheard area* if no heard one is so near, and so many of its
nearest neighbours are like it that chance gives only that share. The area may lie at a height of its own."""
RINGS, RING = 3, 6
"""The area takes in those that are among so many nearest to it, and so on, for so many rings."""
UNKNOWN_SD = 1 / 8
"""Of the kind's `margin`. A bound then reaches past a third of it, where a sensor turns suspect."""


def lacking(
    geometry: Geometry,
    history: History,
    window: int,
    field: PosteriorField,
    values: Floats,
    last_heard: Floats,
    faulty: Bools,
) -> Ints:
    """A reason for each target. Of a `faulty` sensor, what is wanted is what a sound one would read there."""
    targets, reason = field.targets, np.full(len(field.targets), Reason.KNOWN)
    age, own = window - last_heard[targets], ~faulty[targets]
    if _alone_for_too_long(geometry, history, window, values):
        reason[field.age > FRESH] = Reason.NO_NEIGHBOURS
    if len(old := np.flatnonzero(own & np.isfinite(age) & (age >= SPAN_MAX))):
        reason[old[np.isnan(history.means(targets[old])).all(axis=0)]] = Reason.UNVOUCHED
    if (strangers := own & np.isinf(age)).any():
        heard = (last_heard > window - SPAN_MAX) | ~np.isnan(values)
        reason[strangers & ~_sampled(geometry, field, heard, values)] = Reason.NEVER_SEEN
        reason[_in_unheard_areas(geometry, targets[strangers])[targets]] = Reason.NEVER_SEEN
    return reason


def unknown_sd(members: Members, field: PosteriorField) -> Floats:
    """The deviation that each target adds to its district if it lacks grounds, on the model's scale."""
    return UNKNOWN_SD * members.spec.margin / members.scale.slope(field.mean)


def _alone_for_too_long(geometry: Geometry, history: History, window: int, values: Floats) -> bool:
    """Whether at most one place has been heard for longer than several were, which showed how they drift."""
    place = geometry.place
    if len(live := place[~np.isnan(values)]) and np.ptp(live):
        return False
    past = history.before(window, np.arange(geometry.sensors)).with_newest(values)
    least, most = np.where(past.count > 0, place, np.inf), np.where(past.count > 0, place, -np.inf)
    least, most = least.min(axis=1), most.max(axis=1)
    several = np.minimum.accumulate(least) < np.maximum.accumulate(most)
    if not several.any():
        return True
    return bool(past.edges[several.argmax()] > max(np.diff(past.edges)[least < most].sum(), FRESH))


def _sampled(geometry: Geometry, field: PosteriorField, heard: Bools, values: Floats) -> Bools:
    """For each target, whether the sensors that were `heard` show how far one that was not may stand out."""
    live = values[~np.isnan(values)]
    pinned = len(live) >= PLACES_MIN and any((live != end).sum() < 2 for end in (live.min(), live.max()))
    if pinned or len(np.unique(geometry.place[heard])) < min(PLACES_MIN, geometry.place.max() + 1):
        return np.zeros(len(field.targets), bool)
    gateways = np.bincount(geometry.gateway, heard) > 0
    across = np.hypot(*np.ptp(geometry.tree.data[heard], axis=0)) / geometry.cluster_spacing
    vouched = gateways[geometry.gateway[field.targets]] | (gateways.sum() >= GATEWAYS_MIN)
    return np.asarray(vouched & (field.depth <= across) & (heard.sum() >= PLACES_MIN))


def _in_unheard_areas(geometry: Geometry, strangers: Ints) -> Bools:
    """For each sensor. `strangers` are those that were never heard."""
    is_stranger, inside = np.zeros((2, geometry.sensors), bool)
    is_stranger[strangers] = True
    counts = np.arange(2, min(AROUND_MAX + 1, len(strangers)))
    counts = counts[counts * is_stranger.mean() ** counts < BY_CHANCE]
    if not len(counts):
        return inside
    away, _ = nearest(geometry.tree, np.flatnonzero(~is_stranger), xy := geometry.sites.xy[strangers], 1)
    if not (remote := away[:, 0] * geometry.spacing_m > REMOTE_M).any():
        return inside
    near = geometry.tree.query(xy, counts[0] + 1)[1]
    inside[strangers] = remote & is_stranger[near].all(axis=1)
    for _ in range(RINGS):
        inside[near[inside[strangers], : RING + 1]] = True
    return np.asarray(inside & is_stranger)
