"""Widens the bounds of a small network whose sensors take turns, as when each sends once in many windows.

Few are ever heard together, so the kernel is poorly fitted, and a hold-out has almost nothing to hide.
A network with clusters pools its sensors, and needs none of this.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats

GAP_MIN = 3
WITNESSES = 200
"""The variance is doubled when this many sensors are heard in a window."""


def doubt(gap: Floats, live: Bools) -> float:
    """A factor for variances. `gap` is the windows since each sensor was last heard, before this one."""
    heard = gap[np.isfinite(gap)]
    if not len(heard) or np.median(heard) < GAP_MIN or (live.any() and np.median(gap[live]) < GAP_MIN):
        return 1.0
    return 1 + WITNESSES / max(int(live.sum()), 1)
