"""Room for sensors that were never heard, where they are enough of a run to spoil it.

What such a *stranger* has of its own lasts, so its bound holds in every window or in none. Among many
estimates that evens out. Among few, a bound at any confidence must reach as far as a sound sensor may read.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.members import Members

UNLIKE = 3
"""By the rule of three, so many may be unlike any sensor that was heard."""
MISSES = np.array([0.1, 0.08, 0.06, 0.04, 0.02, 0.02])[:, None]
"""(KNOTS, 1): the share of a run that they may spoil."""
SLACK = 1.1
RELATIVE = 0.5
"""A concentration may also be off by this share of its level."""
SIDES = np.array([-1.0, 1.0])[:, None]


def reach(
    members: Members, strangers: Bools, estimate: Floats, error: Floats, read: Floats, published: int
) -> Floats:
    """(scopes, 2, KNOTS, targets), in real units: a target's room, and what its district has for it.

    It comes on top of the estimate's usual `error`, which is (2, KNOTS, targets).
    `read` has each sensor's reading, suspect or not. The window has so many `published` estimates.
    """
    margin, count = members.margin, np.count_nonzero(strangers)
    seen = SIDES * (np.array([[np.fmin.reduce(read)], [np.fmax.reduce(read)]]) - estimate)
    sound = np.maximum(margin / 3, RELATIVE * estimate * (members.spec.transform == "root"))
    room = (SLACK * np.fmax(np.minimum(seen, margin), sound)[:, None] + error) * strangers
    of_sensors = room * (min(count, UNLIKE) > MISSES * published)
    # A gateway's sensors may all be unlike in one way.
    alike = min(UNLIKE / (MISSES[0, 0] * max(count, 1)), 1)
    return np.array([of_sensors, alike * of_sensors])
