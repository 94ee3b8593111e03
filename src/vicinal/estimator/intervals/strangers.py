"""Room for sensors that were never heard.

What such a *stranger* has of its own lasts, so its bound holds in every window or in none. Among many
estimates that evens out, if bounds have room for the offsets that heard sensors have. Among few, a bound at
any confidence must reach as far as a sound sensor may read.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.spread import KNOTS
from vicinal.estimator.columnwise import median
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.intervals.quantiles import TAILS
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.members import Members

UNLIKE = 3
"""By the rule of three, so many may be unlike any sensor that was heard."""
MISSES = np.array([0.1, 0.08, 0.06, 0.04, 0.02, 0.02])[:, None]
"""(KNOTS, 1): the share of a run that they may spoil."""
SLACK = 1.1
RELATIVE = 0.5
"""A concentration may also be off by this share of its level."""
SIDES = np.array([-1.0, 1.0])[:, None]
AROUND, SAMPLE = 7, 600
RANK_ERRORS, TOLERATED, COUNTED_MIN = 1.5, 0.01, 150
"""The heard and the strangers are both samples, so a tail's share is cut by so many of its standard errors,
less what the promise tolerates on each side. Fewer strangers count as the last figure."""


def like_the_heard(
    members: Members, geometry: Geometry, targets: Ints, strangers: Bools, values: Floats, read: Floats
) -> Floats:
    """(scopes, 2, KNOTS, targets), on the model's scale: quantiles of how far heard sensors stand apart.

    The kernel lacks the furthest, which are suspect, and so in `read` but not in `values`. Both are on the
    model's scale too.
    """
    live, heard = np.flatnonzero(~np.isnan(values)), np.flatnonzero(~np.isnan(read))
    if len(live) <= AROUND:
        return np.zeros((2, 2, KNOTS, len(targets)))
    heard = heard[:: len(heard) // SAMPLE + 1]
    near = nearest(geometry.tree, live, geometry.sites.xy[heard], AROUND + 1)[1]
    others = np.take_along_axis(near, np.argsort(near == heard[:, None], kind="stable")[:, :AROUND], 1)
    apart = np.sort(read[heard] - median(values[others].T))
    chance = np.sqrt(TAILS * (1 / len(heard) + 1 / max(int(strangers.sum()), COUNTED_MIN)))
    # The very furthest may be simply broken.
    rank = ((TAILS - (RANK_ERRORS * chance - TOLERATED).clip(0)) * len(heard)).astype(int).clip(1)
    own = np.array([-apart[rank], apart[-1 - rank]]).clip(0)[:, :, None] * strangers
    district = members.district[targets]
    return np.array([own, own / np.sqrt(np.bincount(district, strangers).clip(1))[district]])


def reach(
    members: Members, strangers: Bools, estimate: Floats, error: Floats, read: Floats, published: int
) -> Floats:
    """(scopes, 2, KNOTS, targets), in real units: a target's room, and what its district has for it.

    It comes on top of the estimate's usual `error`, which is (2, KNOTS, targets).
    `read` has each sensor's reading, suspect or not. The window has so many `published` estimates.
    """
    margin, count = members.margin, np.count_nonzero(strangers)
    seen = SIDES * (np.array([[np.fmin.reduce(read)], [np.fmax.reduce(read)]]) - estimate)
    sound = np.maximum(margin / 3, (RELATIVE if members.spec.transform == "root" else 0.0) * estimate)
    room = (SLACK * np.fmax(np.minimum(seen, margin), sound)[:, None] + error) * strangers
    of_sensors = room * (min(count, UNLIKE) > MISSES * published)
    # A gateway's sensors may all be unlike in one way.
    alike = min(UNLIKE / (MISSES[0, 0] * max(count, 1)), 1)
    return np.array([of_sensors, alike * of_sensors])
