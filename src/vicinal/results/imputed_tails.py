"""The tails of the error that a gateway makes when it imputes missed readings.

Both tables have shape (4, 2, KNOTS): a curve (see `core.bounds.spread`) for a linear kind, a concentration,
the plain average of decibels, and their Leq.
A gateway scales its deviations so that its own hold-outs fall within its `calibration.HALF_WIDTHS`,
so the curves add only some slack and the far tails. A missed puff of smoke or loud event can only raise
an average, so those reach further up than down.
"""

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.quantities.kinds import CHANNELS, Kinds

LINEAR, CONCENTRATION, DECIBELS, ENERGY = range(4)

_BELL = [0.70, 1.32, 1.74, 2.18, 3.2, 5.5]
_HEAVY = [0.70, 1.35, 1.80, 2.30, 4.0, 9.0]

SENSOR_CURVES = np.array([[_BELL, _BELL], [_HEAVY, _HEAVY], [_BELL, _HEAVY], [_BELL, _HEAVY]])
"""In units of a part-filled sensor's own standard deviation."""

_SUM = [0.85, 1.55, 2.00, 2.40, 3.3, 5.0]
_SKEWED_SUM = [0.95, 1.85, 2.45, 3.05, 4.6, 8.0]
_ENERGY_SUM = [[0.9, 1.7, 2.2, 2.7, 4.2, 7.0], [1.0, 2.0, 2.8, 3.9, 7.0, 12.0]]

DISTRICT_CURVES = np.array([[_SUM, _SUM], [_SKEWED_SUM, _SKEWED_SUM], [_SUM, _SUM], _ENERGY_SUM])
"""In units of the standard deviation that a district row's part-filled sensors give it together.

A run holds far fewer district results than sensor results, so these leave more room for chance.
"""


def tails_of(kinds: Kinds) -> Ints:
    """(CHANNELS,): each channel's place in the tables."""
    tails = np.full(CHANNELS, ENERGY, np.uint16)
    for spec in kinds:
        tails[spec.code] = DECIBELS if spec.has_leq else CONCENTRATION if spec.transform == "root" else LINEAR
    return tails
