"""Finds sensors of one kind that have leapt to what a dead sensor reads, and stay there.

The buddy check would take a minute over them, or never tell them from clean air. An alert can clear in less.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.screening.buddy import DEAD, GROSS, QUORUM, BuddyCheck
from vicinal.screening.doubts import WHOLE_MIN

FALL = 2.0
"""In margins. One is enough for several sensors of a gateway at once."""
COMMON = 0.1
"""The share of a network from which a reading of just nothing is ordinary."""


def dropped_out(check: BuddyCheck, gateway: Ints, values: Floats, before: Floats, failed_at: Floats) -> Bools:
    """`before` is the higher of each sensor's last two values, since a leap may straddle two windows.

    `failed_at` is the last sound value of each that had dropped out already, and otherwise NaN. Nobody has if
    the other sensors read as they do.
    """
    dead, found = check.reads_dead(values), np.zeros(len(values), bool)
    if not len(at := np.flatnonzero(dead)):
        return found
    x, exact = check.compared(values[at]), np.isin(values[at], DEAD)
    fall = np.abs(check.compared(before[at]) - x) / check.margin

    def in_gateway(chosen: Bools) -> Floats:
        return np.asarray(np.bincount(gateway[at], chosen)[gateway[at]])

    fallen = exact & ((fall > FALL) | (in_gateway(exact & (fall > 1)) >= WHOLE_MIN)) | (fall > GROSS)
    found[at] = fallen | np.isfinite(failed_at[at]) | exact & (in_gateway(exact & fallen) > 0) & (fall > 0)
    if not found.any():
        return found
    if not len(others := np.flatnonzero((values == values) & ~found)):
        found[at] &= exact
        return found
    usual = np.median(values[others], keepdims=True)
    # Clean air may read nearly nothing, but just nothing only where other sensors do so too.
    is_common = check.reads_dead(usual) & (np.isin(values[others], DEAD).mean() >= COMMON)
    found[at] &= np.where(exact, ~is_common, check.compared(usual) - x > check.margin)
    if (left := found[at]).any() and len(others) >= QUORUM:
        fall = np.fmax(fall, np.abs(check.compared(failed_at[at]) - x) / check.margin)
        found[at[left]] = ~_fell_with_the_air(check, at[left], others, values, before, fall[left])
    return found


def _fell_with_the_air(
    check: BuddyCheck, sensors: Ints, others: Ints, values: Floats, before: Floats, fall: Floats
) -> Bools:
    """Whether any of the nearest `others` has just made half of each one's fall, to about its value."""
    near = check.neighbours.among(sensors, others)
    now = check.compared(values[near])
    theirs = np.abs(check.compared(before[near]) - now) / check.margin
    apart = np.abs(now - check.compared(values[sensors, None])) / check.margin
    return np.asarray(((apart <= 1) & (2 * theirs >= np.fmax(fall, 1)[:, None])).any(axis=1))
