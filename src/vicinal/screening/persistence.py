"""The persistence check: finds sensors of one kind that repeat a value for too long."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.screening.neighbours import Neighbours

REPEATS_MIN = 6
CHANCE_MAX = 1e-9
HABIT_AT_FIRST, HABIT_RATE = 0.5, 0.03
LIVELY_HABIT = 0.4
"""A sensor whose habit is under this has been seen to move in most windows."""
STALL_MIN, STALL_SHARE, STALL_ODDS = 5, 0.05, 10
"""A stall takes so many sensors, this share of all, and this many times those whose runs are shorter."""
ALIKE_SHARE = 1 / 3
"""If more of them share one value, it may be a floor or a rounding."""


def improbable(repeats: Ints, habit: Floats, peers: float) -> Bools:
    """Whether neither a sensor's own habit nor its peers' would give such a run.

    `habit` is how often it gave the same mean twice running before, and `peers` the share that do so now.
    """
    return (repeats >= REPEATS_MIN) & (repeat_chance(habit, peers) ** repeats < CHANCE_MAX)


def repeat_chance(habit: Floats, peers: float) -> Floats:
    """At most how likely a sound sensor is to give its last mean again."""
    return np.maximum(habit, min(5 * peers, 1))


def frozen(repeats: Ints, habit: Floats) -> Bools:
    """Whether it was seen to move, and has stopped. Its peers may have stopped too."""
    return (repeats >= REPEATS_MIN) & (habit < HABIT_AT_FIRST / 2)


def stalled(values: Floats, repeats: Ints, habit: Floats, stuck: Bools) -> Bools:
    """The sensors that used to move, if many stopped in one round at unlike values, as when a cloud stalls.

    Calm air gives runs of every length, and a floor or a ceiling gives one value. Those that are already
    `stuck` count too, for as long as they repeat.
    """
    together = (habit < LIVELY_HABIT) & (repeats >= REPEATS_MIN - 1) & (stuck | (repeats <= REPEATS_MIN + 1))
    shorter = np.count_nonzero((habit < HABIT_AT_FIRST) & (repeats > 1) & (repeats < REPEATS_MIN - 1))
    count = np.count_nonzero(together)
    if count < max(
        STALL_MIN, STALL_SHARE * int(np.count_nonzero(values == values)), STALL_ODDS * int(shorter)
    ):
        return np.zeros(len(values), bool)
    commonest = np.unique(values[together], return_counts=True)[1].max()
    return np.asarray(together & (repeats >= REPEATS_MIN) & (commonest <= ALIKE_SHARE * count))


def next_habit(habit: Floats, ended_run: Ints) -> Floats:
    run = np.minimum(ended_run, REPEATS_MIN).astype(np.float32)
    return habit + np.float32(HABIT_RATE) * (run - (run + 1) * habit)


def rounded(values: Floats, sensors: Ints, neighbours: Neighbours) -> Bools:
    """Which sensors give whole or half units, and would repeat if they read what their witnesses do."""
    own, around = values[sensors, None], values[neighbours.of(sensors)]
    unit = np.where(own % 1 == 0, 1.0, np.where(own % 0.5 == 0, 0.5, np.nan))
    return np.asarray((around <= own + unit).any(axis=1) & (around >= own - unit).any(axis=1))


def saturated(values: Floats, sensors: Ints, neighbours: Neighbours) -> Bools:
    """Which sensors are at a ceiling or floor: passed by none, or shared by a witness and passed by none."""
    if not len(sensors):
        return np.zeros(0, bool)
    own, around = values[sensors, None], values[neighbours.of(sensors)]
    shared = (around == own).any(axis=1) & ~((around > own).any(axis=1) & (around < own).any(axis=1))
    return np.asarray(shared | np.isin(values[sensors], (np.nanmin(values), np.nanmax(values))))
