"""Allows for a sudden step that a gateway has missed.

A gateway imputes from its own sensors, so it cannot know of a step in seconds that all of them lost. But the
sensors of other gateways show it, if it is their district's or the whole cell's. A block keeps the steps that
its window showed, for the reports that come late.
"""

from collections.abc import Iterator
from itertools import product

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.publisher.observations import LEQ_OVER_PLAIN, Received, sums
from vicinal.screening.memory import Memory

SUDDEN = 2.0
"""Sensors have stepped if on average they move by this many of their usual steps."""
DOUBTED = 1.6
"""The deviation of the error, over how far a gateway's move differs from the step.

All who missed a step miss it alike, so even a bound at 0.5, which is 0.7 deviations wide, must reach it.
"""


def steps_in(received: Received, memory: Memory, window: int) -> Floats | None:
    """For each district row, the size of its own step or the cell's. None if there was none."""
    indices = received.indices
    own, steps = _moves(received, memory, window), np.zeros(indices.totals, np.float32)
    for group, counted in _comparisons(received):
        step = _step(*(sums(group, each, group.max() + 1) for each in own * counted))
        if step.any():
            np.maximum.at(steps, indices.pair_total, np.abs(step[group]))
    return steps if steps.any() else None


def allow_for_steps(received: Received, memory: Memory, window: int, part: Ints, kept: Floats | None) -> None:
    """Widens the errors of these part-filled sensors, where their gateway heard none of the kind in full.

    `kept` are the `steps_in` a block that they revise.
    """
    indices = received.indices
    pair = indices.sensor_pair
    if len(part := part[~_whole(received)[pair[part]]]):
        missed = _missed(received, memory, window)
        if kept is not None:
            missed = np.maximum(missed, kept[indices.pair_total])
        sd = DOUBTED * np.append(missed, 0)[pair[part]]
        wider = sd > np.maximum(received.sd[part], received.leq_sd[part] / LEQ_OVER_PLAIN)
        received.overrule(part[wider], sd[wider])


def _missed(received: Received, memory: Memory, window: int) -> Floats:
    """For each pair: how much it may have missed of the others' step."""
    own, missed = _moves(received, memory, window), np.zeros(received.indices.pairs)
    for group, counted in _comparisons(received):
        step = _step(*(np.bincount(group, each)[group] - each for each in own * counted))
        missed = np.maximum(missed, np.minimum(np.abs(step - own[1] / own[0].clip(1)), np.abs(step)))
    return missed


def _whole(received: Received) -> Bools:
    """For each pair, and then for none: whether it heard any sensor in full."""
    indices = received.indices
    return (
        np.bincount(indices.sensor_pair[received.count == indices.readings], minlength=indices.pairs + 1) > 0
    )


def _comparisons(received: Received) -> Iterator[tuple[Ints, Bools]]:
    """Pairs are taken together by district row and by kind, all of them or only the whole ones."""
    indices, whole = received.indices, _whole(received)[:-1]
    kind = indices.layout.total_channel[indices.pair_total]
    return product((indices.pair_total, kind), (np.ones_like(whole), whole))


def _moves(received: Received, memory: Memory, window: int) -> Floats:
    """(3, pairs): how many sensors were just heard, and the sums of their moves and usual steps."""
    indices, move = received.indices, received.mean - memory.value
    at = np.flatnonzero((memory.window == window - 1) & ~received.suspect & ~np.isnan(move))
    pair, terms = indices.sensor_pair.take(at), (None, move.take(at), memory.step.take(at))
    return np.array([np.bincount(pair, each, indices.pairs)[: indices.pairs] for each in terms], np.float64)


def _step(heard: Floats, moved: Floats, usual: Floats) -> Floats:
    return np.asarray(moved / heard.clip(1) * (np.abs(moved) > SUDDEN * usual))
