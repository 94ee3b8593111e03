"""The unseen event that bounds leave room for, as `docs/guarantees.md` states it."""

from functools import lru_cache

import numpy as np

from vicinal.core.arrays import Floats
from vicinal.core.quantities.channels import leq_channel
from vicinal.core.quantities.kinds import CHANNELS, DEFAULT_KINDS, DERIVED_FROM, Kinds, KindSpec

STRENGTH, LOUD_DB = 2.0, 20.0
"""A source's peak: times the kind's `source`, or for decibels that have none."""
FRONT = 1.5
"""A front's step, times the kind's `source`."""
DERIVED_SLOPE = 3.0
"""In a heat wave, a derived kind moves up to so many times as far as the temperature."""


def strength(spec: KindSpec) -> float:
    return STRENGTH * spec.source or (LOUD_DB if spec.has_leq else 0.0)


def has_fronts(spec: KindSpec) -> bool:
    return spec.source > 0 and spec.transform == "linear" and not spec.has_leq


def whole_room(spec: KindSpec, kinds: Kinds = DEFAULT_KINDS) -> Floats:
    """(2,): how far the event can lower and raise a result of which nothing at all is known."""
    if spec.derived:
        return DERIVED_SLOPE * whole_room(kinds[DERIVED_FROM[0]])
    return np.array([FRONT * spec.source if has_fronts(spec) else 0.0, strength(spec)])


@lru_cache(maxsize=16)
def whole_rooms(kinds: Kinds) -> Floats:
    """(CHANNELS, 2)"""
    rooms = np.zeros((CHANNELS, 2))
    for spec in kinds:
        rooms[[spec.code, leq_channel(spec.code)]] = whole_room(spec, kinds)
    return rooms
