"""Finds sensors of one kind that have leapt to what a dead sensor reads, and stay there.

The buddy check would take a minute over them, or never tell them from clean air. An alert can clear in less.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.screening.buddy import DEAD, GROSS, BuddyCheck
from vicinal.screening.doubts import WHOLE_MIN

FALL = 2.0
"""In margins. One is enough for several sensors of a gateway at once."""


def dropped_out(check: BuddyCheck, gateway: Ints, values: Floats, before: Floats, failed: Bools) -> Bools:
    """`before` is the higher of each sensor's last two values, since a leap may straddle two windows.

    The `failed` had dropped out by their last reading. Nobody has if the other sensors read as they do.
    """
    dead, found = check.reads_dead(values), np.zeros(len(values), bool)
    if not len(at := np.flatnonzero(dead)):
        return found
    x, exact = check.compared(values[at]), np.isin(values[at], DEAD)
    fall = np.abs(check.compared(before[at]) - x) / check.margin

    def in_gateway(chosen: Bools) -> Floats:
        return np.asarray(np.bincount(gateway[at], chosen)[gateway[at]])

    fallen = exact & ((fall > FALL) | (in_gateway(exact & (fall > 1)) >= WHOLE_MIN)) | (fall > GROSS)
    found[at] = fallen | failed[at] | exact & (in_gateway(exact & fallen) > 0) & (fall > 0)
    if not found.any():
        return found
    others = values[(values == values) & ~found]
    usual = np.median(others, keepdims=True) if len(others) else np.full(1, np.nan)
    # Clean air may read nearly nothing, so that is a fault only in a network that reads well above it.
    found[at] &= np.where(exact, ~check.reads_dead(usual), check.compared(usual) - x > check.margin)
    return found
