"""Checks the error that a gateway claims for a part-filled sensor against how much that sensor moves.

A gateway knows more than the centre does, so its figure stands unless it is absurd. Then the centre's own
takes its place: a huge one would block its district's alerts, and a tiny one publish false certainty.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.settings.layout import Layout
from vicinal.screening.memory import Memory, first_steps

CAUTION = 1.5
"""With white noise, the error is about one step times the root of readings missed over readings received."""
TOO_WIDE, TOO_NARROW = 20.0, 0.1
LEQ_SD_MAX_DB = 30.0


def absurd_errors(
    layout: Layout, memory: Memory, sensors: Ints, count: Floats, mean: Floats, sd: Floats, leq_sd: Floats
) -> tuple[Bools, Floats]:
    """Which of these part-filled sensors' figures cannot be right, and the centre's own sd for each."""
    city, readings = layout.city, layout.timing.readings
    missed, step, kind = 1 - count / readings, memory.step[sensors], city.kind[sensors]
    own = CAUTION * step * np.sqrt(missed * readings / count)
    # A sensor that smoke has just reached swings far more than it used to.
    move = np.abs(mean - memory.value[sensors])
    swing = np.fmin(3 * move, np.abs(mean)) + 10 * first_steps(layout.kinds)[kind]
    wide = (sd > TOO_WIDE * own) & (sd > swing) | (leq_sd > LEQ_SD_MAX_DB)
    # One sensor may rightly be sure of itself. All of a gateway's, when all of them move, may not.
    group = city.gateway[sensors].astype(np.int64) * (int(kind.max(initial=0)) + 1) + kind
    least = TOO_NARROW * missed * np.fmin(step, np.nan_to_num(move)) / np.sqrt(readings)
    return wide | (np.bincount(group, sd) < np.bincount(group, least))[group], own
