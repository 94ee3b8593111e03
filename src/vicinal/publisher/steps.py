"""Allows for a sudden step that a gateway has missed.

A gateway imputes from its own sensors, so it cannot know of a step in seconds that all of them lost. But the
sensors of other gateways show it, if it is their district's or the whole cell's.
"""

from itertools import product

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.publisher.observations import LEQ_OVER_PLAIN, Received, sums
from vicinal.screening.memory import Memory

SUDDEN = 2.0
"""Sensors have stepped if on average they move by this many of their usual steps."""
DOUBTED = 0.8
"""The deviation of the error, as a share of how far a gateway's move differs from the step."""


def allow_for_steps(received: Received, memory: Memory, window: int, part: Ints) -> None:
    """Widens the errors of these part-filled sensors, where their gateway heard none of the kind in full."""
    indices = received.indices
    pair = indices.sensor_pair
    whole = np.bincount(pair[received.count == indices.readings], minlength=indices.pairs + 1) > 0
    if len(part := part[~whole[pair[part]]]):
        sd = DOUBTED * np.append(_missed(received, memory, window, whole[:-1]), 0)[pair[part]]
        wider = sd > np.maximum(received.sd[part], received.leq_sd[part] / LEQ_OVER_PLAIN)
        received.overrule(part[wider], sd[wider])


def _missed(received: Received, memory: Memory, window: int, whole: Bools) -> Floats:
    """For each pair: how much it may have missed of the step of all others, or of the `whole` ones."""
    indices, move = received.indices, received.mean - memory.value
    at = np.flatnonzero((memory.window == window - 1) & ~received.suspect & ~np.isnan(move))
    own = np.array(
        [
            sums(indices.sensor_pair[at], each, indices.pairs)
            for each in (np.ones(len(at)), move[at], memory.step[at])
        ]
    )
    missed, kind = np.zeros(indices.pairs), indices.layout.total_channel[indices.pair_total]
    for group, counted in product((indices.pair_total, kind), (np.ones_like(whole), whole)):
        heard, moved, usual = (np.bincount(group, each)[group] - each for each in own * counted)
        step = moved / heard.clip(1) * (np.abs(moved) > SUDDEN * usual)
        missed = np.maximum(missed, np.minimum(np.abs(step - own[1] / own[0].clip(1)), np.abs(step)))
    return missed
