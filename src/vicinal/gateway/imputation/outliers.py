"""Finds readings that are possible but almost surely wrong, by comparing sensors of one kind.

A sensor is suspect if it leaps wildly between two readings, or sits at one value far from its siblings,
and no sibling shows even a fifth of the same. Anything gradual is left to the central tier, which can
see the neighbouring gateways too. A sentinel is always suspect: once averaged, it cannot be recognised.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.core.quantities.sentinels import sentinels

_WILD = {"temperature": 8.0, "pm25": 150.0, "noise": 45.0}
SIBLINGS_MIN = 2
ECHO_SHARE = 0.2
STUCK_READINGS_MIN = 3


def least_leap(kind: KindSpec) -> float:
    """The least leap, or distance from the siblings, that can be suspect."""
    return _WILD.get(kind.name) or 2 * kind.margin or (kind.high - kind.low) / 2


def inspect(
    series: Floats, before: int, earlier: Bools, kind: KindSpec, period_s: int
) -> tuple[Bools, Floats]:
    """`series` is (sensors, readings), NaN where missing; its first `before` columns are the last window's.

    `earlier` marks those that were suspect when last heard. Returns the suspects, and a level for each
    sensor: while all keep within half the least leap of theirs,
    there is no need to look again. It is NaN for a sensor that needs watching.
    """
    now = series[:, before:]
    level = (np.fmax.reduce(now, axis=1) + np.fmin.reduce(now, axis=1)) / 2
    alive, suspect = np.sort(level[level == level]), np.zeros(len(series), bool)
    coded = sentinels(now.ravel()) // now.shape[1]
    if len(alive) <= SIBLINGS_MIN:
        suspect[coded] = True
        return suspect, np.where(suspect, np.nan, level)
    usual, wild = alive[len(alive) // 2], least_leap(kind) * max(period_s / 10, 1) ** 0.25
    offset, swing = level - usual, np.fmax.reduce(series, axis=1) - np.fmin.reduce(series, axis=1)
    far = np.abs(offset) > wild
    for sensor in np.flatnonzero((far | (swing > wild)) & (level == level)).tolist():
        instants = np.flatnonzero(series[sensor] == series[sensor])
        values, fresh = series[sensor, instants], int(np.count_nonzero(instants >= before))
        needed = fresh if earlier[sensor] else max(fresh, STUCK_READINGS_MIN)
        if far[sensor] and len(values) >= needed and (values[-needed:] == values[-1]).all():
            # One more sensor that is stuck is no witness, but several that saturate together are.
            echoes = (offset / offset[sensor] > ECHO_SHARE) * np.where(swing > 0, 1.0, 0.5)
            suspect[sensor] = echoes.sum() - echoes[sensor] < 1
        elif (leap := _leap(values, instants, before, usual)) > wild:
            suspect[sensor] = np.count_nonzero(swing > ECHO_SHARE * leap) < 2
    suspect[coded] = True
    return suspect, np.where(far | suspect, np.nan, level)


def _leap(values: Floats, instants: Ints, before: int, usual: float) -> float:
    """The largest step to or from a reading of this window that is the odd one of the two."""
    steps, oddness = np.abs(np.diff(values)), np.abs(values - usual)
    odd = np.where(oddness[1:] > oddness[:-1], instants[1:], instants[:-1])
    return float((steps / np.sqrt(np.diff(instants)))[odd >= before].max(initial=0))
