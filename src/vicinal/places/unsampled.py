"""Room for the sorts of spot at which none of a small network's sensors stands.

By the rule of three, a sort that none of n sensors shows can still be 3 in n of all spots. What a spot has of
its own lasts, so such a spot would lie outside its bound for good. `journal/places.md` has the trials.
"""

import math

import numpy as np
from scipy.special import stdtrit

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, offsets_at
from vicinal.places.kriging import Neighbourhoods
from vicinal.places.surface import TAIL_FREEDOM, Surface

TOLERATED = 0.02
"""The promise lets so many more miss than were asked for."""
NEAREST, STRETCH = 6, 1.5
"""A bound reaches this much further than the lowest and the highest of so many neighbours."""
HALF_WIDTH = float(stdtrit(TAIL_FREEDOM, (1 + CONFIDENCE_DEFAULT) / 2))
"""In deviations."""


def share(surface: Surface) -> float:
    """The share of spots that may be unlike any sensor, beyond what the promise tolerates. None among 150."""
    return max(3 / surface.hidden - TOLERATED, 0)


def room(surface: Surface) -> float:
    """In margins of the kind."""
    return HALF_WIDTH * math.sqrt(share(surface)) / 3


def stretch(surface: Surface) -> float:
    return STRETCH * min(math.sqrt(share(surface) / (1 - CONFIDENCE_DEFAULT)), 1)


def widened(
    surface: Surface, spots: Neighbourhoods, at: Ints, mean: Floats, sd: Floats, margin: Floats
) -> Floats:
    """(2, at): the spots' `sd` downward and upward. All figures are on the model's scale.

    Such a spot may read a third of the kind's `margin` from its neighbours, as a sound sensor may. And where
    they differ, it may have more of what sets one of them apart.
    """
    half = offsets_at(surface.quantiles, CONFIDENCE_DEFAULT)[:, None]
    known = surface.known[near := spots.near[:, at]]
    apart = (surface.values[near] - mean) * (known & (known.cumsum(axis=0) <= NEAREST))
    own, theirs = (
        np.hypot(sd * half, room(surface) * margin),
        np.array([-apart.min(axis=0), apart.max(axis=0)]),
    )
    return np.asarray(np.maximum(own, stretch(surface) * theirs) / half)
