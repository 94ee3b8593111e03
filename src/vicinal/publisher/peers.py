"""Bounds a district's few unknown sensors by its other ones, so that they do not make it unknown too."""

import numpy as np
from scipy.special import stdtrit

from vicinal.core.arrays import Floats
from vicinal.core.bounds.spread import CONFIDENCES

PEERS_MIN = 3
_UPPER = 0.5 + np.array(CONFIDENCES) / 2
_TAILS = np.array([1 - _UPPER, _UPPER])


def prediction_interval(peers: Floats) -> Floats:
    """(2, KNOTS): the ends of the range in which one more sensor like these would read.

    It is the wider of Student's interval, which serves for a few peers, and their order statistics,
    which serve for a skewed many.
    """
    size = len(peers)
    student = peers.mean() + stdtrit(size - 1, _TAILS) * peers.std(ddof=1) * np.sqrt(1 + 1 / size)
    ranked = np.interp(_TAILS * (size + 1), np.arange(1, size + 1), np.sort(peers))
    return np.array([np.minimum(student[0], ranked[0]), np.maximum(student[1], ranked[1])])
