"""Sets the errors of the sensors of which a hub has only a few of a window's readings.

A hub remembers nothing, so that twins send the same bytes. With so few readings it can give only its kind's
generous prior, which is far too wide in steady air and too narrow in thick smoke. The nodes know how far
each sensor's readings have scattered.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.publisher.observations import Received, sums
from vicinal.screening.memory import Memory, first_steps

READINGS_MAX = 3
"""With more, the hub's figure goes by their own spread."""
CAUTION = 1.25
PEERS_WEIGHT = 2.0
"""The scatter that its kind shows in this window counts as so many of a sensor's own steps."""
CORRELATION = 0.25
"""Between the errors of a group's sensors, which share the weather of the periods that they lack."""
COMMON_SHARE = 0.5
"""Of a move that they have all made since their last readings: how much of it they may all have missed."""


def set_hub_errors(received: Received, memory: Memory, part: Ints) -> Ints:
    """Takes those of these part-filled sensors that it applies to, and returns the others."""
    indices, count = received.indices, received.count[part]
    chosen = indices.on_hubs[part] & (count < indices.readings) & (count <= READINGS_MAX)
    chosen &= ~np.isin(part, received.joined)
    if not len(at := part[chosen]):
        return part
    layout, count = indices.layout, count[chosen].astype(np.float64)
    missed = 1 - count / indices.readings
    reading_sd = np.sqrt(_scatter(received, memory, at)) * memory.unit(at, received.mean[at])
    reading_sd = np.maximum(CAUTION * reading_sd, first_steps(layout.kinds)[layout.city.kind[at]] / 2)
    sd = reading_sd * np.sqrt(missed / count)
    # More readings than periods may be two values under one stamp, whose difference only the hub knows.
    sd = np.where(received.extra[at] > 0, np.maximum(sd, received.sd[at]), sd)

    pair, pairs = indices.sensor_pair[at], indices.pairs
    common = COMMON_SHARE * sums(pair, missed * np.nan_to_num(received.mean[at] - memory.value[at]), pairs)
    variance = (1 - CORRELATION) * sums(pair, sd**2, pairs) + CORRELATION * sums(pair, sd, pairs) ** 2
    received.replace_errors(at, sd, np.minimum(variance + common**2, sums(pair, sd, pairs) ** 2))
    return part[~chosen]


def _scatter(received: Received, memory: Memory, at: Ints) -> Floats:
    """The variance of one reading of each, in its `Memory.unit`."""
    kind, heard = received.indices.layout.city.kind, np.flatnonzero(received.count > 0)
    heard = heard[received.indices.on_hubs[heard] & ~received.suspect[heard]]
    shown, peers = memory.scatter_shown(heard, received.mean, received.count), np.zeros(len(at))
    for code in np.unique(kind[at]).tolist():
        ours = kind[heard] == code
        if len(steps := shown[ours & (shown == shown)]):
            peers[kind[at] == code] = _robust_variance(steps)
        elif ours.sum() > 1:  # In its first window, a sensor may differ from itself as others do from it.
            means = received.mean[heard[ours]]
            peers[kind[at] == code] = means.var() / memory.unit(heard[ours], means).mean() ** 2
    own, weight = memory.scatter_shown(at, received.mean, received.count), memory.scatter_weight[at]
    total = memory.scatter[at] + np.nan_to_num(own) + PEERS_WEIGHT * peers
    variance = total / (weight + (own == own) + PEERS_WEIGHT)
    # With nothing to go by, the hub's figure stands.
    claimed = (received.sd[at] / memory.unit(at, received.mean[at])) ** 2
    return np.where((weight == 0) & (peers == 0), np.fmax(own, claimed), variance)


def _robust_variance(squares: Floats) -> float:
    """By the mean size of the steps, so that one wild sensor widens the others' bounds little."""
    return float(np.pi / 2 * np.sqrt(squares).mean() ** 2)
