"""Picks the readings that belong in uncounted.csv, out of those that a hub could not date.

An old disk, or a broker that has gone back to an old save, brings messages again that were dated the first
time. The log then has the same sensor's same value at about their place in the stream.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from vicinal.hub.held import Undated, decoded
from vicinal.hub.log import Log
from vicinal.hub.readings import Heard
from vicinal.hub.reporting import Reporter
from vicinal.hub.ticks import TICK_MS

REACH_MS = 2 * TICK_MS


def never_counted(log: Log, reporter: Reporter, shifts_ms: Mapping[int, int]) -> Heard:
    """Takes the numbers of held readings, each with its `Streams.shifts_ms` or zero. It blocks.

    A filed reading stands for only one of them, so a steady sensor's others are still named.
    """
    items = {number: decoded(log.one_held(number)) for number in shifts_ms}
    held = {number: each for number, each in items.items() if isinstance(each, Undated)}
    parts = [each.heard() for each in held.values()]
    heard, lengths = Heard.joined(parts), np.array([len(each.key) for each in parts], np.intp)
    places_ms = heard.ms + np.array([shifts_ms[number] for number in held], np.int64).repeat(lengths)
    doubted = np.flatnonzero(np.array([bool(each.source) for each in held.values()], bool).repeat(lengths))
    filed = reporter.arrivals_near(heard.key[doubted], places_ms[doubted], REACH_MS)
    times_ms = defaultdict[tuple[int, float], list[int]](list)
    for key, value, ms in zip(filed.key.tolist(), filed.value.tolist(), filed.ms.tolist(), strict=True):
        times_ms[key, value].append(ms)
    is_lost = np.ones(len(heard.key), bool)
    with np.errstate(over="ignore"):
        values = heard.value.astype(np.float32)
    for at in doubted[np.isin(heard.key[doubted], filed.key)].tolist():
        own = times_ms[heard.key.item(at), values.item(at)]
        if near := [ms for ms in own if abs(ms - places_ms[at]) <= REACH_MS]:
            own.remove(near[0])
            is_lost[at] = False
    return heard.at(is_lost)
