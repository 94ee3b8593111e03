"""The sentinel check: finds the numbers that devices send when they have no reading."""

import numpy as np

from vicinal.core.arrays import Floats, Ints

SENTINELS = np.outer((2**15 - 1, -(2**15), 2**16 - 1), (1, 0.1)).ravel()
"""The ends of a 16-bit field, in units and in tenths."""


def sentinels(values: Floats) -> Ints:
    """The places of those that are a sentinel."""
    large = np.flatnonzero(np.abs(values) > np.abs(SENTINELS).min() - 1)
    return np.asarray(large[np.isclose(values[large, None], SENTINELS, rtol=1e-6, atol=0).any(axis=1)])
