"""What each district row's own sensors have said, which is what alerts go by where estimates will not do."""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.estimates import Evidence
from vicinal.publisher.district_errors import energy, level_db
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received, sums
from vicinal.results.block import CADENCE_S_MAX, Block, Cause, Heard
from vicinal.screening.memory import Memory

STANDS_S_MAX = 2400
"""A slow sensor's reading stands in until its next is overdue, if that is within this long.

Older ones lag so far behind a rise that they would call a district under when it is over.
"""


def heard_in(block: Block, received: Received, memory: Memory, trial: bool) -> Heard:
    """`memory` has the sensors' earlier readings. In a `trial` the whole site is simulated."""
    indices, window, before = received.indices, block.summary.window, block.summary.heard
    layout, rows = indices.layout, block.sensors
    sensor, window_s = layout.row_sensor, layout.timing.window_s
    read, age, due = received.count > 0, window - memory.window, memory.pace + memory.pace // 4
    slow_due = np.where((memory.pace > 1) & (due <= STANDS_S_MAX // window_s), due, 0)
    recent = read | (age > 0) & (age <= np.maximum(slow_due, CADENCE_S_MAX // window_s))
    awaited = ~read & recent & (memory.pace > 1) & (age <= due)
    gateways = received.made_up | trial
    made_up = np.where(read, gateways[layout.city.gateway], memory.made_up & recent)
    simulated = _simulated(indices, read | awaited, recent, made_up) | trial
    if before:  # The memory may have moved on since, and no longer know what the estimates rested on.
        simulated = np.where(
            sums(layout.row_total, read[sensor], indices.totals), simulated, before.simulated
        )

    strikes, cause, since = block.standing.spread(len(read))
    sound = ~rows.suspect & (cause[sensor] == 0) & (simulated[layout.row_total] | ~made_up[sensor])
    used, held = read[sensor] & sound, awaited[sensor] & sound
    if (old := held & (age[sensor] > CADENCE_S_MAX // window_s)).any():
        # A sensor that has turned suspect since may be the first to have met a hazard.
        doubted = np.zeros(indices.totals, np.int64)
        np.maximum.at(doubted, layout.row_total, (since * (cause > Cause.MUTED))[sensor])
        held &= ~old | (memory.window[sensor] >= doubted[layout.row_total])
    linear = np.where(read[sensor], rows.mean, memory.value[sensor]).astype(np.float64)
    linear[layout.owned :] = energy(linear[layout.owned :])
    sensors, mean = _means(indices, used, linear)
    current, current_mean = _means(indices, used | held, linear) if held.any() else (sensors, mean)
    oddest, odd = _oddest(indices, (used | held) & (strikes[sensor] > 0), linear, current, current_mean)
    slow = _slow(indices, used, np.where(oddest, 0, memory.stands_for(window)[sensor]), linear)
    current_mean, mean = _levels(indices, current_mean), _levels(indices, mean)
    if before and before.current is not None and before.current_mean is not None:
        fuller = (before.current > current) & (before.simulated == simulated)
        current = np.where(fuller, before.current, current)
        current_mean = np.where(fuller, before.current_mean, current_mean)
    turned = (cause > Cause.MUTED) & (memory.cause == 0) & (memory.strikes > 0) & (age > 0)
    found_out = sums(layout.row_total, turned[sensor], indices.totals) > 0
    if before and before.found_out is not None:
        found_out |= before.found_out
    waits = (current > sensors).any()
    tainted = np.zeros(indices.totals, bool)
    if made_up.any() and not simulated.all():
        tainted = _tainted(indices, made_up, used, block.evidence)
    if before:
        earlier = before.simulated if before.tainted is None else before.simulated | before.tainted
        tainted |= earlier & (sensors < layout.total_size)
    tainted &= ~simulated
    return Heard(
        sensors,
        mean,
        simulated,
        current if waits else None,
        current_mean if waits else None,
        slow,
        odd,
        found_out if found_out.any() else None,
        gateways if gateways.any() else None,
        tainted if tainted.any() else None,
    )


def _simulated(indices: Indices, current: Bools, recent: Bools, made_up: Bools) -> Bools:
    """A row goes by its current readings, or else by its recent ones, or else by the cell's."""
    layout = indices.layout
    simulated = np.full(indices.totals, made_up.any() and not (recent & ~made_up).any())
    for counted in (recent, current) if made_up.any() else ():
        heard, real = (
            sums(layout.row_total, each[layout.row_sensor], indices.totals) > 0
            for each in (counted, counted & ~made_up)
        )
        simulated = np.where(heard, ~real, simulated)
    return simulated


def _tainted(indices: Indices, made_up: Bools, used: Bools, evidence: list[Evidence]) -> Bools:
    """The rows with a made-up reading, or with an estimate that may rest on one."""
    layout, clean = indices.layout, np.zeros(len(made_up), bool)
    gateways = np.bincount(layout.city.gateway, made_up) > 0
    for each in evidence:
        clean[each.targets] = not (made_up[each.sensors].any() or gateways[each.gateways].any())
    return sums(layout.row_total, ~used & (made_up | ~clean)[layout.row_sensor], indices.totals) > 0


def _means(indices: Indices, chosen: Bools, linear: Floats) -> tuple[Ints, Floats]:
    total = indices.layout.row_total
    count = sums(total, chosen, indices.totals)
    mean = sums(total, np.where(chosen, linear, 0), indices.totals) / np.where(count > 0, count, np.nan)
    return count.astype(np.int32), mean


def _levels(indices: Indices, linear: Floats) -> Floats:
    levels = linear.copy()
    levels[indices.total_is_leq] = level_db(linear[indices.total_is_leq])
    return levels.astype(np.float32)


def _oddest(
    indices: Indices, odd: Bools, linear: Floats, count: Ints, mean: Floats
) -> tuple[Bools, Floats | None]:
    """Of the `odd` sensor rows, each district row's highest and lowest; and `Heard.odd`."""
    layout, at = indices.layout, np.flatnonzero(odd)
    oddest, shifts = np.zeros(len(odd), bool), np.zeros((indices.totals, 2))
    total = layout.row_total[at]
    over_others = (linear[at] - mean[total]) * count[total] / np.maximum(count[total] - 1, 1)
    for side, shift in enumerate(np.outer([1, -1], over_others / layout.total_size[total])):
        np.maximum.at(shifts[:, side], total, shift)
        oddest[at[(shift > 0) & (shift == shifts[total, side])]] = True
    return oddest, shifts.astype(np.float32) if oddest.any() else None


def _slow(indices: Indices, used: Bools, windows: Ints, linear: Floats) -> Floats | None:
    """`Heard.slow`, from how many `windows` each sensor row's reading stands for."""
    layout = indices.layout
    if not len(at := np.flatnonzero((used & (windows != 1))[: layout.owned])):
        return None
    keys, group = np.unique(windows[at] * indices.totals + layout.row_total[at], return_inverse=True)
    count = np.bincount(group)
    columns = [keys % indices.totals, keys // indices.totals, count, np.bincount(group, linear[at]) / count]
    return np.array(columns, np.float32)
