"""How far the truth may lie from a mean, at any confidence.

Offsets have shape (..., 2, KNOTS): the distance from the mean down to the bound's lower end, then up to
its upper end, at each of `CONFIDENCES`. A curve is the same in units of a row's `sd`.
"""

from statistics import NormalDist

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.errors import InputError

CONFIDENCES = (0.5, 0.8, 0.9, 0.95, 0.99, 0.999)
CONFIDENCE_DEFAULT = 0.95
KNOTS = len(CONFIDENCES)


def normal_half_width(confidence: float) -> float:
    return NormalDist().inv_cdf(0.5 + confidence / 2)


KNOT_Z = np.array([normal_half_width(confidence) for confidence in CONFIDENCES])
NORMAL_CURVE = np.stack([KNOT_Z, KNOT_Z])


def check_confidence(confidence: float) -> float:
    if not CONFIDENCES[0] <= confidence <= CONFIDENCES[-1]:
        raise InputError(f"confidence must be from {CONFIDENCES[0]} to {CONFIDENCES[-1]}, not {confidence}")
    return confidence


def offsets_at(offsets: Floats, confidence: float) -> Floats:
    """(..., 2, KNOTS) to (..., 2). Linear in the normal quantile, so exact for a Gaussian."""
    place = float(np.interp(normal_half_width(check_confidence(confidence)), KNOT_Z, np.arange(KNOTS)))
    knot = min(int(place), KNOTS - 2)
    share = place - knot
    below, above = offsets[..., knot].astype(np.float64), offsets[..., knot + 1].astype(np.float64)
    return below * (1 - share) + above * share
