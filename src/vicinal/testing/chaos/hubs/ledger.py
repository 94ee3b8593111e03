"""Checks that the final results are those of the devices' readings, each counted once in a fitting window."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import combinations, compress
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats
from vicinal.core.timing import Timing
from vicinal.live.field.devices import Sent
from vicinal.testing.chaos.checkers.verdict import Findings, Promise

EARLY_S, LATE_S = 1.0, 0.25
"""How long before it was sent, and after it was answered, a message with no time may be dated."""
TOLERANCE = 2e-3


class Published(NamedTuple):
    windows: range
    listed: Bools
    """(devices, windows)"""
    means: Floats
    """(devices, windows, kinds): NaN unless it is exact."""
    partial_means: Floats
    """Likewise, NaN unless only part of the window is said to be observed."""


class Reading(NamedTuple):
    first: int
    last: int
    """The windows that it may count in, as places among the published ones."""
    must_count: bool
    values: Sequence[float]


def check(
    sent: Sequence[Sent], published: Published, timing: Timing, names: Sequence[str], found: Findings
) -> None:
    by_device = defaultdict[int, list[Sent]](list)
    for each in sent:
        by_device[each.device].append(each)
        way = f"{'dated' if each.is_dated else 'undated'} {'MQTT' if each.by_mqtt else 'HTTP'}"
        found.evidence[f"confirmed {way} messages"] += each.confirmed_s is not None
    for device, (listed, means) in enumerate(zip(published.listed, published.means, strict=True)):
        own, is_listed = by_device[device], listed.tolist()
        readings = [_reading(each, published.windows, is_listed, timing) for each in own]
        for each, reading in zip(own, readings, strict=True):
            since = min(max(reading.first - 1, 0), len(is_listed) - 1)
            if each.confirmed_s is None and all(is_listed[since : reading.last + 2]):
                found.broke(
                    Promise.TAKEN, f"{names[device]} at {each.time_s:.3f}: {each.refusal or 'no answer'}"
                )
        is_short = _is_short(own, published.windows, timing)
        for window in compress(published.windows, is_short & ~np.isnan(means).all(axis=1)):
            start_s = timing.start_s(window)
            found.broke(Promise.COUNTS_ONCE, f"{names[device]} is exact at {start_s}, but left out a reading")
        if not np.isnan(partial := published.partial_means[device]).all():
            gaps = _has_gap(own, published.windows, timing) | is_short
            means = np.where(gaps[:, None] & np.isnan(means), partial, means)
        if (at := first_misfit(readings, means)) is not None:
            near = [
                each
                for each, reading in zip(own, readings, strict=True)
                if reading.first <= at + 1 and at <= reading.last + 1
            ]
            start_s = timing.start_s(published.windows[at])
            found.broke(
                Promise.COUNTS_ONCE, f"{names[device]} has {means[at].round(2)} at {start_s}, but sent {near}"
            )


def unheard_shares(sent: Sequence[Sent], first: Published, timing: Timing) -> list[float]:
    """By window: of the devices with a dated reading confirmed by its close, those not exact at `first`."""
    on_time = np.zeros_like(first.listed)
    for each in sent:
        window = timing.window_at(each.time_s)
        if (
            each.is_dated
            and window in first.windows
            and (each.confirmed_s or math.inf) < timing.close_s(window)
        ):
            on_time[each.device, window - first.windows.start] = True
    on_time &= first.listed
    shares = (on_time & np.isnan(first.means[..., 0])).sum(axis=0) / np.maximum(on_time.sum(axis=0), 1)
    return list(shares.tolist())


def _has_gap(sent: Sequence[Sent], windows: range, timing: Timing) -> Bools:
    """Where a device itself left out a reading, which a hub rightly shows as part of the window."""
    times_s, gaps = np.sort([each.time_s for each in sent if each.is_dated]), np.zeros(len(windows), bool)
    for at, window in enumerate(windows) if len(times_s) > 1 else ():
        edges_s = timing.start_s(window), timing.close_s(window)
        own_s = times_s[slice(*times_s.searchsorted(edges_s))]
        longest_s = np.diff(own_s, prepend=edges_s[0], append=edges_s[1]).max()
        gaps[at] = len(own_s) > 1 and longest_s > np.median(np.diff(times_s)) + TOLERANCE
    return gaps


def _is_short(sent: Sequence[Sent], windows: range, timing: Timing) -> Bools:
    """Where a device that is faster than the period sent some readings, but fewer than always fit."""
    times_s = np.sort([each.time_s for each in sent if each.is_dated])
    if len(times_s) <= len(windows) or (usual_s := np.median(np.diff(times_s)).round(2)) >= timing.period_s:
        return np.zeros(len(windows), bool)
    counts = np.diff(times_s.searchsorted([timing.start_s(each) for each in (*windows, windows.stop)]))
    return np.asarray((counts > 0) & (counts < timing.window_s // usual_s))


def _reading(sent: Sent, windows: range, is_listed: list[bool], timing: Timing) -> Reading:
    first = last = timing.window_at(sent.time_s) - windows.start
    if not sent.is_dated:
        first = timing.window_at(sent.time_s - EARLY_S) - windows.start
        answered_s = sent.confirmed_s or sent.refused_s
        last = timing.window_at(answered_s + LATE_S) - windows.start if answered_s else len(windows)
    is_seen = first >= 0 and last < len(windows) and all(is_listed[first : last + 1])
    return Reading(first, last, is_seen and sent.confirmed_s is not None, sent.values)


def first_misfit(readings: Sequence[Reading], means: Floats) -> int | None:
    """The first window up to which no choice of windows for the readings gives these means."""
    due = defaultdict[int, list[int]](list)
    for at, each in enumerate(readings):
        due[max(each.first, 0)].append(at)
    ways = {frozenset[int]()}  # Each is the readings that some choice has yet to place.
    for window in sorted({*due, *np.flatnonzero(~np.isnan(means).all(axis=1)).tolist()}):
        if window >= len(means):
            break
        waiting = [left for left in ways if not _has_lost(readings, left, window)]
        mean = means[window].tolist()
        ways = {
            rest
            for left in waiting
            for rest in _after(
                readings, {at for at in (*left, *due[window]) if readings[at].last >= window}, mean
            )
            if not _has_lost(readings, rest, window + 1)
        }
        if not ways:
            return window
    lost = [[readings[at].last for at in left if readings[at].must_count] for left in ways]
    return min(map(min, lost)) if all(lost) else None


def _has_lost(readings: Sequence[Reading], left: frozenset[int], window: int) -> bool:
    return any(readings[at].must_count and readings[at].last < window for at in left)


def _after(readings: Sequence[Reading], ready: set[int], mean: list[float]) -> Iterator[frozenset[int]]:
    """What is left of the `ready` readings after each choice of some that have this mean."""
    if all(each != each for each in mean):
        yield frozenset(ready)
        return
    forced = [at for at in ready if readings[at].must_count and readings[at].first == readings[at].last]
    free = ready.difference(forced)
    for size in range(not forced, len(free) + 1):
        for chosen in combinations(free, size):
            columns = zip(*(readings[at].values for at in (*forced, *chosen)), strict=True)
            if all(
                abs(sum(own) / len(own) - due) < TOLERANCE for own, due in zip(columns, mean, strict=True)
            ):
                yield frozenset(free.difference(chosen))
