"""Makes groups' reports from a window's readings, for a whole country in one pass.

A report depends on nothing but the set of readings. So twins that hold the same set send the same bytes, and
a sensor's count of what was received rises with every reading that is added, which lets the fuller one win.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import has_leq, limits_of
from vicinal.core.quantities.kinds import CODES, Kinds
from vicinal.core.quantities.sentinels import sentinels
from vicinal.core.reports.report import PLAIN_FORMAT, SAMPLES_FORMAT
from vicinal.core.sensors.roster import MEANS_FORMAT
from vicinal.core.timing import Timing
from vicinal.gateway.imputation.energy import NEPERS_PER_DB
from vicinal.gateway.imputation.spreads import error_sds, priors_of
from vicinal.gateway.windowing.cadence import HOLE_GAPS, JITTER_SHARE
from vicinal.gateway.windowing.sheet import COPY_MS, periods_of
from vicinal.hub.lists import KIND_MASK, Index
from vicinal.hub.readings import Readings, runs_of
from vicinal.hub.ticks import TICK_MS

REACH_MS = max(COPY_MS, TICK_MS)
"""How far from a reading its copy may be."""
LEQ_SD_PER_SD = 2.0
GROUPS_AT_ONCE, READINGS_AT_ONCE = 128, 1 << 16
"""So that the arrays stay in the processor's cache."""
_encode = msgspec.msgpack.Encoder().encode


class Figures(NamedTuple):
    """What a report says of each of some sensors."""

    counts: Ints
    extra: Ints
    mean: Floats
    leq: Floats
    sd: Floats
    """Zero unless it is part-filled."""
    suspect: Bools
    period_s: Ints


def are_possible(keys: Ints, values: Floats, kinds: Kinds) -> Bools:
    low, high = limits_of(kinds).T
    return np.asarray((values >= low[keys & KIND_MASK]) & (values <= high[keys & KIND_MASK]))


def reports_of(
    index: Index, groups: Ints, window: int, readings: Readings, before: Readings, timing: Timing, site: str
) -> list[bytes]:
    """One for each of the `groups`, which are in order.

    `readings` are distinct and in order, and all of those groups' sensors. So are `before`, but they need
    only be the last `REACH_MS` of the window before.
    """
    rows = index.rows_in(groups)
    (local := np.zeros(len(index.keys), np.int32))[rows] = np.arange(len(rows))
    kinds = "<u2", "<u4", "<f4", "<f4", "<f4", "?", "<u4"
    figures = Figures._make(
        np.full(len(rows), np.nan if at in (2, 3) else 0, each) for at, each in enumerate(kinds)
    )
    rejected = np.zeros(len(rows), np.int32)
    for some in readings.in_parts(READINGS_AT_ONCE):
        if not (possible := are_possible(some.key, some.value, index.kinds)).all():
            np.add.at(rejected, local[index.rows_of(some.key[~possible])[0]], 1)
            some = some.at(possible)
        keys, own = _figures(index, window, some, before, timing)
        at = local[index.rows_of(keys)[0]]
        for column, values in zip(figures, own, strict=True):
            column[at] = values
    rejected = np.minimum(rejected, timing.readings - figures.counts).astype("<u2")
    reports: list[bytes] = []
    ends = np.r_[0, index.sizes[groups].cumsum()]
    for first in range(0, len(groups), GROUPS_AT_ONCE):
        chosen = groups[first : first + GROUPS_AT_ONCE]
        part = slice(ends[first], ends[first + len(chosen)])
        cut = Figures._make(each[part] for each in figures)
        reports += _encoded(index, chosen, window, cut, rejected[part], timing, site)
    return reports


def _figures(
    index: Index, window: int, readings: Readings, before: Readings, timing: Timing
) -> tuple[Ints, Figures]:
    """Those of the sensors that have any reading that counts, with their keys."""
    starts, run = runs_of(readings.key)
    received = np.diff(starts, append=len(run))
    conflicts, copies = _conflicts_and_copies(readings, starts, run, before, timing)
    twice = np.flatnonzero(conflicts)
    differences = np.abs(readings.value[twice].astype(np.float64) - readings.value[twice - 1])
    # How far each sensor's sum is off if the other values under the same stamps are the true ones.
    disputed = np.bincount(run[twice], differences, len(starts))
    if (unsure := copies & _are_ticked(readings)).any():
        # A tick cannot tell a copy from a second reading, so the mean with those is in dispute too.
        means = np.bincount(run, readings.value) / received
        shifts = np.abs(readings.value[unsure] - means[run[unsure]].astype(np.float32))
        disputed = disputed + np.bincount(run[unsure], shifts, len(starts))
    if (left_out := conflicts | copies).any():
        heard, readings = np.bincount(run[~left_out], minlength=len(starts)) > 0, readings.at(~left_out)
        received, disputed, (starts, run) = received[heard], disputed[heard], runs_of(readings.key)
    keys, taken, size = readings.key[starts], np.diff(starts, append=len(run)), timing.readings
    codes, values = keys & KIND_MASK, readings.value.astype(np.float64)
    mean, leq = np.bincount(run, values) / taken, np.full(len(keys), np.nan)
    if (in_db := has_leq(index.kinds)[codes]).any():
        energy = np.bincount(run[in_db[run]], np.exp(values[in_db[run]] * NEPERS_PER_DB), len(keys))
        leq[in_db] = np.log(energy[in_db] / taken[in_db]) / NEPERS_PER_DB
    ms = _without_ranks(readings, starts)
    count = _periods_heard(ms, starts, run, taken, timing)
    covers, period_s = _covers(index, keys, window, ms, run, timing)
    received, count = received + count * (covers - 1), np.minimum(count * covers, size)
    lacking = np.where(count < size, -(-taken * (size - count) // count), 0)
    lacking = np.maximum(lacking, _holes(ms, run, taken, timing))
    if index.shortest_period_s < timing.period_s:
        listed_s = index.sample_periods_s[index.rows_of(keys)[0]]
        listed_ms = np.where(listed_s < timing.period_s, 1000 * listed_s, 0)
        lacking = np.maximum(lacking, _listed_holes(ms, starts, taken, listed_ms, timing))
    lacking[period_s > 0] = 0
    lacking = np.maximum(lacking, disputed > 0)
    sd = np.zeros(len(keys))
    if len(at := np.flatnonzero(lacking)):
        squares = np.bincount(run, (values - mean[run]) ** 2)[at].astype(np.float64)
        # Readings that span only part of the window show only part of its drift.
        spanned_s = (ms[starts[at] + taken[at] - 1] - ms[starts[at]]) / 1000 + timing.period_s
        squares *= np.maximum(timing.window_s / spanned_s, 1)
        sd[at] = _error_sds(index.kinds, codes[at], squares, taken[at], lacking[at], timing)
        sd[at] = np.maximum(sd[at], disputed[at] / taken[at])
        if size > 1:
            count[at] = np.minimum(count[at], size - 1)
    (suspect := np.zeros(len(keys), bool))[run[sentinels(values)]] = True
    low, high = (each[codes] for each in limits_of(index.kinds).T)
    return keys, Figures(count, received - count, mean, leq.clip(low, high), sd, suspect, period_s)


def _conflicts_and_copies(
    readings: Readings, starts: Ints, run: Ints, before: Readings, timing: Timing
) -> tuple[Bools, Bools]:
    """Of values under one stamp, the first counts. So does the first of equal values that are stamped close.

    Those are a relay's restamped copies, unless the sensor is fast.
    """
    ms, equal = readings.ms, np.zeros(len(run), bool)
    gap_ms, equal[1:] = np.diff(ms, prepend=0), readings.value[1:] == readings.value[:-1]
    equal[starts] = False
    copies = equal & _are_close(gap_ms, readings.stamp)
    if len(before.key):
        copies[copies_across(before, readings, timing)[1]] = True
    if copies.any():
        (begins := ~copies)[starts] = True
        original = np.maximum.accumulate(np.where(begins, np.arange(len(run)), 0))
        is_fast = are_fast(np.bincount(run[~copies | (gap_ms > COPY_MS)], minlength=len(starts)), timing)
        copies &= (ms - ms[original] <= REACH_MS) & ~is_fast[run]
    return readings.conflicts(), copies


def _are_ticked(readings: Readings) -> Bools:
    """Which may be dated by ticks: arrivals that lie on one, or that `Heard.set_apart` has moved off it."""
    ms = readings.ms
    return np.asarray((readings.stamp & 1 == 1) & ((ms % TICK_MS == 0) | (np.diff(ms, prepend=0) <= 1)))


def _without_ranks(readings: Readings, starts: Ints) -> Ints:
    """Their times, with those that `Heard.set_apart` has moved back on their ticks."""
    ms = readings.ms
    is_moved = (np.diff(ms, prepend=0) <= 1) & (readings.stamp & 1 == 1)
    is_moved[starts] = False
    if not is_moved.any():
        return ms
    return np.asarray(ms[np.maximum.accumulate(np.where(is_moved, 0, np.arange(len(ms))))])


def _are_close(gap_ms: Ints, later_stamps: Ints) -> Bools:
    return np.asarray((gap_ms <= COPY_MS) | ((gap_ms == TICK_MS) & (later_stamps & 1 == 1)))


def are_fast(counts: Ints, timing: Timing) -> Bools:
    """Whether sensors with so many readings in a window may well read one value twice in an instant."""
    return np.asarray(counts > 2 * timing.readings + 1)


def copies_across(before: Readings, after: Readings, timing: Timing) -> tuple[Ints, Ints]:
    """For two windows' readings in order: the places of sensors' last ones, and of those ones' copies."""
    firsts = runs_of(after.key)[0]
    lasts = before.key.searchsorted(after.key[firsts], "right") - 1
    lasts, firsts = lasts[lasts >= 0], firsts[lasts >= 0]
    last, first = before.at(lasts), after.at(firsts)
    is_close = _are_close(1000 * timing.window_s - last.ms + first.ms, first.stamp)
    is_copy = is_close & (last.key == first.key) & (last.value == first.value)
    return lasts[is_copy], firsts[is_copy]


def _periods_heard(stamps: Ints, starts: Ints, run: Ints, taken: Ints, timing: Timing) -> Ints:
    if timing.readings == 1 or len(starts) == len(run):
        return np.ones(len(starts), np.int64)
    is_new = np.diff(periods_of(stamps, taken, timing), prepend=0) != 0
    is_new[starts] = True
    count, size = np.bincount(run[is_new]), timing.readings
    if len(at := np.flatnonzero((count < np.minimum(taken, size)) & (taken <= size + 1))):
        count[at] = _periods_in_reach(stamps // (1000 * timing.period_s), starts[at], taken[at], size)
    return count


def _periods_in_reach(periods: Ints, starts: Ints, taken: Ints, size: int) -> Ints:
    """How many periods are filled if each reading may move by one. No further reading lowers that."""
    count, last = np.zeros(len(starts), np.int64), np.full(len(starts), -1)
    for turn in range(taken.max()):
        own = periods[starts + np.minimum(turn, taken - 1)]
        free = np.maximum(last + 1, own - 1)
        fills = (turn < taken) & (free <= np.minimum(own + 1, size - 1))
        count[fills], last[fills] = count[fills] + 1, free[fills]
    return count


def _covers(
    index: Index, keys: Ints, window: int, stamps: Ints, run: Ints, timing: Timing
) -> tuple[Ints, Ints]:
    """How many periods each sensor's readings stand for, and `Report.periods_s`.

    A mean is filed in the last period that it covers. One that is anywhere else was taken for a sample.
    """
    if not index.has_means:
        return np.ones(len(keys), np.int64), np.zeros(len(keys), np.int64)
    period_s = index.mean_periods_s[index.rows_of(keys)[0]].astype(np.int64)
    end_ms = 1000 * (timing.start_s(window) + timing.period_s) + stamps
    astray = end_ms % np.maximum(1000 * period_s, 1)[run] != 0
    period_s[run[astray]] = 0
    covers = (period_s // timing.period_s).clip(1, timing.readings)
    return covers, np.where(period_s > timing.window_s, period_s, 0)


def _holes(stamps: Ints, run: Ints, taken: Ints, timing: Timing) -> Ints:
    """How many readings each sensor lacks that keeps a rhythm faster than the period."""
    holes, window_ms = np.zeros(len(taken), np.int64), 1000 * timing.window_s
    if not (fast := taken >= max(timing.readings + 2, 4)).any():
        return holes
    stamps, run, count = stamps[fast[run]], run[fast[run]], taken[fast]
    within = run[1:] == run[:-1]
    gaps = np.sort((run[1:] << 32 | np.diff(stamps))[within]) & 0xFFFF_FFFF
    first, ends = (count - 1).cumsum() - (count - 1), count.cumsum()
    short, usual, longest = (gaps[first + each] for each in ((count - 1) // 10, (count - 2) // 2, count - 2))
    edge = np.maximum(stamps[ends - count], window_ms - stamps[ends - 1])
    broken = (longest > HOLE_GAPS * usual) | (edge > (1 + JITTER_SHARE) * usual)
    broken |= count < window_ms // longest.clip(1)
    has_hole = broken & (usual > 0) & (short >= (1 - 1.5 * JITTER_SHARE) * usual)
    holes[fast] = np.where(has_hole, np.maximum(np.rint(window_ms / usual.clip(1)) - count, 1), 0)
    return holes


def _listed_holes(stamps: Ints, starts: Ints, taken: Ints, listed_ms: Ints, timing: Timing) -> Ints:
    """How many readings each sensor lacks by its listed period. That is zero if it has none.

    If the period does not divide the window, only the gaps and edges tell whether one more was due.
    """
    window_ms, gaps = 1000 * timing.window_s, np.diff(stamps, prepend=0)
    gaps[starts] = 0
    has_gap = np.maximum.reduceat(gaps, starts) > HOLE_GAPS * listed_ms if len(starts) else taken > 0
    has_room = (stamps[starts] >= listed_ms) | (stamps[starts + taken - 1] + listed_ms < window_ms)
    has_room &= taken * listed_ms < window_ms
    lacking = np.maximum(window_ms // listed_ms.clip(1) - taken, has_gap | has_room)
    return np.where(listed_ms > 0, lacking, 0)


def _error_sds(
    kinds: Kinds, codes: Ints, squares: Floats, taken: Ints, lacking: Ints, timing: Timing
) -> Floats:
    (priors := np.zeros(CODES))[[each.code for each in kinds]] = priors_of(kinds, timing.window_s)
    sds = error_sds(priors[codes], squares, taken - 1.0, squares / taken, taken, lacking)
    return np.asarray(np.minimum(sds, np.ptp(limits_of(kinds)[codes], axis=1)))


def _encoded(
    index: Index, groups: Ints, window: int, figures: Figures, rejected: Ints, timing: Timing, site: str
) -> Iterator[bytes]:
    sizes, codes = index.sizes[groups], index.codes[index.rows_in(groups)]
    owner, in_db, inexact = np.arange(len(groups)).repeat(sizes), has_leq(index.kinds)[codes], figures.sd > 0
    place = (np.arange(len(owner)) - (sizes.cumsum() - sizes)[owner]).astype("<u2")

    def each_group(values: Ints | Floats, lengths: Ints) -> list[bytes]:
        data, ends = values.tobytes(), [0, *(values.itemsize * lengths.cumsum()).tolist()]
        return [data[start:end] for start, end in pairwise(ends)]

    def where(values: Ints | Floats, chosen: Bools) -> list[bytes]:
        return each_group(values[chosen], np.bincount(owner[chosen], minlength=len(groups)))

    def unless_zero(values: Ints) -> list[bytes]:
        return where(values, (np.bincount(owner[values > 0], minlength=len(groups)) > 0)[owner])

    leq_sds = np.minimum(LEQ_SD_PER_SD * figures.sd, np.ptp(limits_of(index.kinds), axis=1)[codes])
    arrays = zip(
        each_group(figures.counts, sizes),
        each_group(figures.mean, sizes),
        where(figures.leq, in_db),
        where(place, figures.suspect),
        each_group(*_covariances(figures.sd[inexact], owner[inexact], codes[inexact], len(groups))),
        where(leq_sds.astype("<f4"), inexact & in_db),
        unless_zero(rejected),
        strict=True,
    )
    later = zip(
        where(place, inexact & (figures.counts == timing.readings)),
        unless_zero(figures.extra),
        unless_zero(figures.period_s),
        strict=True,
    )
    for group, own, more in zip(groups.tolist(), arrays, later, strict=True):
        number = MEANS_FORMAT if more[2] else SAMPLES_FORMAT if any(more) else PLAIN_FORMAT
        head = number, index.groups[group].roster.gateway, window, index.digests[group]
        yield _encode((*head, *own, site, False, *(more if any(more) else ())))


def _covariances(sds: Floats, owner: Ints, codes: Ints, groups: int) -> tuple[Floats, Ints]:
    """`Report.covariance` of each group, end to end, and their lengths. Any two errors correlate by half."""
    order = (triangle := owner * CODES + codes).argsort(kind="stable")
    starts, run = runs_of(triangle[order])
    sds, lengths = sds[order].astype(np.float64), np.arange(len(order)) - starts[run] + 1
    ends = lengths.cumsum()
    entries = (
        sds.repeat(lengths)
        * sds[np.arange(lengths.sum()) + (starts[run] - ends + lengths).repeat(lengths)]
        / 2
    )
    entries[ends - 1] = sds**2 + 1e-12
    return entries.astype("<f4"), np.bincount(owner[order], lengths, groups).astype(np.int64)
