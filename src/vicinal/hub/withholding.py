"""Picks the readings that belong in uncounted.csv, out of those that a hub could not date.

A hub lets one go only if its log has that very reading: the same sensor's same value, from the same part of
the stream. A twin has then dated it, or this hub did before the broker brought it again.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Ints
from vicinal.hub.filing import Filing
from vicinal.hub.held import Undated, decoded
from vicinal.hub.log import Log
from vicinal.hub.readings import Heard
from vicinal.hub.reporting import Reporter
from vicinal.hub.ticks import MARGIN_TICKS, TICK_MS

ENDS_MS = 30_000
"""A long part of the stream is searched only this far from its ends. Between those, the hub heard nothing."""


class Whereabouts(NamedTuple):
    """Where in the stream some held messages lay."""

    start: int
    end: int
    """The ticks between which any hub would date them, or zeros if that is unknown."""
    guess_ms: int = 0
    """The time that they are held under. If it is zero, that time widens the search."""
    connection: int = 0
    """A connection brings each message once. Zero stands for one that brought only these."""


def never_counted(
    log: Log, reporter: Reporter, filing: Filing, numbers: Mapping[int, Whereabouts | None]
) -> Heard:
    """Takes the ids of held readings. Those with no whereabouts are not looked for. It blocks."""
    lost, sought, lows, highs, connections = [], [], [], [], []
    for number, place in numbers.items():
        if not isinstance(item := decoded(log.one_held(number)), Undated):
            continue
        if not place:
            lost.append(item.heard())
            continue
        sought.append(heard := item.heard())
        low, high = _times_of(heard, Whereabouts(*item.place) if item.place and not place.guess_ms else place)
        lows.append(filing.times_to_file(heard._replace(ms=low)))
        highs.append(np.maximum(filing.times_to_file(heard._replace(ms=high)), lows[-1]))
        connections.append(np.full(len(low), place.connection or -number))
    if sought:
        heard, (low, high) = Heard.joined(sought), map(np.concatenate, (lows, highs))
        filed = reporter.readings_in(_windows_of(low, high, 1000 * filing.lists.timing.window_s), heard.key)
        lost.append(heard.at(~_are_among(heard, low, high, np.concatenate(connections), filed)))
    return Heard.joined(lost).set_apart()  # The file has each line once.


def _times_of(heard: Heard, place: Whereabouts) -> tuple[Ints, Ints]:
    """The first and the last time that each reading may have been given."""
    low, high = (place.start - MARGIN_TICKS) * TICK_MS, (place.end + MARGIN_TICKS) * TICK_MS - 1
    if place.guess_ms:
        return heard.ms - place.guess_ms + low, heard.ms - place.guess_ms + high
    margin_ms = MARGIN_TICKS * TICK_MS
    if place.start <= 0:
        return heard.ms - margin_ms, heard.ms + margin_ms
    return np.minimum(heard.ms - margin_ms, low), np.maximum(heard.ms + margin_ms, high)


def _windows_of(low: Ints, high: Ints, window_ms: int) -> list[int]:
    firsts, lasts = np.r_[low, np.maximum(high - ENDS_MS, low)], np.r_[np.minimum(low + ENDS_MS, high), high]
    ranges = set(zip((firsts // window_ms).tolist(), (lasts // window_ms).tolist(), strict=True))
    return sorted({window for first, last in ranges for window in range(first, last + 1)})


def _are_among(heard: Heard, low: Ints, high: Ints, connections: Ints, filed: Heard) -> Bools:
    """A filed reading stands for only one of a connection's, so a steady sensor's others are still named."""
    with np.errstate(over="ignore"):
        values = np.r_[filed.value, heard.value, heard.value].astype(np.float32) + np.float32(0)
    keys, times = np.r_[filed.key, heard.key, heard.key], np.r_[filed.ms, low, high]
    # In one order of sensor, value and time, the filed readings between a reading's bounds are its matches.
    roles = np.repeat([1, 0, 2], [len(filed.key), len(low), len(high)])
    order = np.lexsort((roles, times, values, keys))
    (filed_before := np.empty(len(order), np.int64))[order] = np.cumsum(roles[order] == 1)
    firsts, ends = filed_before[len(filed.key) :].reshape(2, -1)
    is_found, connection, free = np.zeros(len(low), bool), None, 0
    turns = np.lexsort((firsts, ends, connections))
    for at, own, first, end in zip(
        *(each.tolist() for each in (turns, connections[turns], firsts[turns], ends[turns])), strict=True
    ):
        connection, free = own, max(free, first) if own == connection else first
        if free < end:
            is_found[at], free = True, free + 1
    return is_found
