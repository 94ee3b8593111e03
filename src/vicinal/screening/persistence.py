"""The persistence check: finds sensors of one kind that repeat a value for too long."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.screening.neighbours import Neighbours

REPEATS_MIN = 6
CHANCE_MAX = 1e-9
HABIT_AT_FIRST, HABIT_RATE = 0.5, 0.03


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
