"""What each district row's own sensors have said, which is what alerts go by where estimates will not do."""

import numpy as np

from vicinal.alerts.judging.verdicts import LAG_S
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Evidence, Reason
from vicinal.core.quantities.channels import kind_of
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import HOUR_S
from vicinal.publisher.district_errors import energy, level_db
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received
from vicinal.results.block import CADENCE_S_MAX, FLEETS_LEVEL, Block, Cause, DistrictRows, Doubt, Heard, View
from vicinal.results.rollup import SIDES
from vicinal.screening.memory import NEVER, Memory

STANDS_S_MAX = 2400
"""A slow sensor's reading stands in until its next is overdue, if that is within this long.

Older ones lag so far behind a rise that they would call a district under when it is over.
"""
OWN_SHARE_MIN = 0.75
"""With fewer of its sensors heard, a row's estimates may follow a gateway of another district."""


def heard_in(block: Block, received: Received, memory: Memory, trial: bool, level: int) -> Heard:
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
        simulated = np.where(layout.total_sums(read[sensor]), simulated, before.simulated)

    strikes, cause, since = block.standing.spread(len(read))
    sound = ~rows.suspect & (cause[sensor] == 0) & (layout.by_row(simulated) | ~made_up[sensor])
    sound &= layout.row_is_member
    used, held = read[sensor] & sound, awaited[sensor] & sound
    if (old := held & (age[sensor] > CADENCE_S_MAX // window_s)).any():
        # A sensor that has turned suspect since may be the first to have met a hazard.
        turned = np.zeros(indices.totals + 1, np.int64)
        np.maximum.at(turned, layout.row_total, (since * (cause > Cause.MUTED))[sensor])
        held &= ~old | (memory.window[sensor] >= turned[layout.row_total])
    linear = _linear(indices, np.where(read[sensor], rows.mean, memory.value[sensor]))
    sensors, mean = _means(indices, used, linear)
    current, current_mean = _means(indices, used | held, linear) if held.any() else (sensors, mean)
    oddest, odd = _oddest(indices, (used | held) & (strikes[sensor] > 0), linear, current, current_mean)
    doubt, instead = block.standing.doubts(len(read))
    doubt, remote = doubt * ((cause == 0) & (read | awaited)), np.zeros_like(odd)
    doubted = (doubt > 0) & (doubt != Doubt.REMOTE)
    if doubt.any():
        value = np.where(read, received.mean, memory.value)
        current_mean = _means(indices, used | held, _overruled(indices, linear, held, doubt, value))[1]
        believed = _narrowest(block.summary.view(View.SCREENED), _levels(indices, current_mean))
        odd = np.maximum(odd, _doubted(indices, believed, used | held, linear, doubted, value, instead))
        remote = _doubted(indices, believed, used | held, linear, doubt == Doubt.REMOTE, value, instead)
    # Only a doubt about a gateway's leap may call back the room that earlier windows kept as `remote`.
    rewired = (doubt == Doubt.REWIRED)[sensor]
    recalls = layout.total_sums(rewired) > 0
    recalls |= rewired.any() & (current < OWN_SHARE_MIN * layout.total_size)
    remote = np.where(recalls[:, None], remote, np.maximum(remote, odd))
    slow = _slow(
        indices, used, np.where(oddest | doubted[sensor], 0, memory.stands_for(window)[sensor]), linear
    )
    current_mean, mean = _levels(indices, current_mean), _levels(indices, mean)
    if before and before.current is not None and before.current_mean is not None:
        fuller = (before.current > current) & (before.simulated == simulated)
        current = np.where(fuller, before.current, current)
        current_mean = np.where(fuller, before.current_mean, current_mean)
    waits = (current > sensors).any()
    tainted = np.zeros(indices.totals, bool)
    if made_up.any() and not simulated.all():
        tainted = _tainted(indices, made_up, used, block.evidence)
    if before:
        earlier = before.simulated if before.tainted is None else before.simulated | before.tainted
        tainted |= earlier & (sensors < layout.total_size)
    tainted &= ~simulated
    on_time = sound & (~read & (age > 0) & (age <= due))[sensor]
    return Heard(
        sensors,
        mean,
        simulated,
        current if waits else None,
        current_mean if waits else None,
        slow,
        odd.astype(np.float32) if odd.any() else None,
        _missing(received, memory, window, on_time, cause > 0, level),
        gateways if gateways.any() else None,
        tainted if tainted.any() else None,
        remote.astype(np.float32) if remote.any() else None,
    )


def _simulated(indices: Indices, current: Bools, recent: Bools, made_up: Bools) -> Bools:
    """A row goes by its current readings, or else by its recent ones, or else by the cell's."""
    layout = indices.layout
    simulated = np.full(indices.totals, made_up.any() and not (recent & ~made_up).any())
    for counted in (recent, current) if made_up.any() else ():
        heard, real = (
            layout.total_sums(each[layout.row_sensor]) > 0 for each in (counted, counted & ~made_up)
        )
        simulated = np.where(heard, ~real, simulated)
    return simulated


def _tainted(indices: Indices, made_up: Bools, used: Bools, evidence: list[Evidence]) -> Bools:
    """The rows with a made-up reading, or with an estimate that may rest on one."""
    layout, clean = indices.layout, np.zeros(len(made_up), bool)
    gateways = np.bincount(layout.city.gateway, made_up) > 0
    for each in evidence:
        clean[each.targets] = not (made_up[each.sensors].any() or gateways[each.gateways].any())
    return layout.total_sums(~used & (made_up | ~clean)[layout.row_sensor]) > 0


def _means(indices: Indices, chosen: Bools, linear: Floats) -> tuple[Ints, Floats]:
    count = indices.layout.total_sums(chosen)
    mean = indices.layout.total_sums(np.where(chosen, linear, 0)) / np.where(count > 0, count, np.nan)
    return count.astype(np.int32), mean


def _linear(indices: Indices, levels: Floats) -> Floats:
    """Sensor rows' values, with each Leq as energy."""
    linear = levels.astype(np.float64)
    linear[indices.layout.owned :] = energy(linear[indices.layout.owned :])
    return linear


def _levels(indices: Indices, linear: Floats) -> Floats:
    levels = linear.copy()
    levels[indices.total_is_leq] = level_db(linear[indices.total_is_leq])
    return levels.astype(np.float32)


def _oddest(indices: Indices, odd: Bools, linear: Floats, count: Ints, mean: Floats) -> tuple[Bools, Floats]:
    """Each district row's highest and lowest among the `odd` sensor rows, and their `Heard.odd`.

    The estimates of silent sensors follow the others, so each counts as one of the `count` left.
    """
    layout, at = indices.layout, np.flatnonzero(odd)
    oddest, shifts = np.zeros(len(odd), bool), np.zeros((indices.totals, 2))
    total = layout.row_total[at]
    over_others = (linear[at] - mean[total]) * count[total] / np.maximum(count[total] - 1, 1)
    for side, shift in enumerate(np.outer([1, -1], over_others / count[total])):
        np.maximum.at(shifts[:, side], total, shift)
        oddest[at[(shift > 0) & (shift == shifts[total, side])]] = True
    return oddest, shifts


def _overruled(indices: Indices, linear: Floats, held: Bools, doubt: Ints, value: Floats) -> Floats:
    """Where the screen has set the `held` readings aside, those that overruled them stand in for them."""
    layout, overruling = indices.layout, doubt == Doubt.OVERRULING
    newest = np.full(len(value), np.nan)
    for kind in np.unique(layout.city.kind[overruling]).tolist():
        ours = layout.city.kind == kind
        newest[ours] = np.median(value[ours & overruling])
    newest = _linear(indices, newest[layout.row_sensor])
    return np.where(held & np.isfinite(newest), newest, linear)


def _narrowest(rows: DistrictRows, otherwise: Floats) -> Floats:
    """(2, rows): the ends of each row's bound at the least confidence. That room is not given twice."""
    ends = rows.mean + SIDES[:, None] * rows.offsets[:, :, 0].T
    return np.where(rows.reason == Reason.KNOWN, ends, otherwise)


def _doubted(
    indices: Indices,
    believed: Floats,
    current: Bools,
    linear: Floats,
    doubted: Bools,
    value: Floats,
    instead: Floats,
) -> Floats:
    """`Heard.odd` for the `doubted` sensors: how far each row lies from its readings, with theirs replaced.

    So it also covers what they have done to the estimates of silent sensors, in any district.
    """
    layout, shifts = indices.layout, np.zeros((indices.totals, 2))
    sensor, leq = layout.row_sensor, indices.total_is_leq
    other = _linear(indices, instead[sensor])
    believed = np.where(leq, energy(believed.astype(np.float64) * leq), believed)
    for side, sign in enumerate((1, -1)):
        # Those that may be too high are replaced apart from those that may be too low, or they would cancel.
        wrong = doubted & (sign * (value - instead) > 0)
        mean = _means(indices, current, np.where(wrong[sensor], other, linear))[1]
        for kind in np.unique(layout.city.kind[wrong]).tolist():
            rows = kind_of(layout.total_channel) == kind
            usual = np.median(instead[wrong & (layout.city.kind == kind)])
            without = np.where(mean == mean, mean, np.where(leq, energy(usual * leq), usual))
            shifts[rows, side] = np.nan_to_num(sign * (believed[side] - without)[rows]).clip(0)
    return shifts


def _missing(
    received: Received, memory: Memory, window: int, on_time: Bools, unsound: Bools, level: int
) -> Ints | None:
    """`Heard.missing`. A gateway that reports vouches for a sensor that has paused for as long before."""
    indices, unread = received.indices, received.count == 0
    if not (unread.any() or unsound.any()):
        return None
    layout, most = indices.layout, CADENCE_S_MAX // indices.layout.timing.window_s
    pace = np.where((memory.pace > 0) & (memory.pace < -NEVER), memory.pace, most)
    pause = np.where(received.reported[layout.city.gateway], memory.longest.clip(max=most), 0)
    never, patience = unread & (memory.window == NEVER), np.maximum(pace, pause)
    early = unread & _early(layout, memory, window) & (level >= 3)
    overdue = ~never & (unsound | unread & ~early & (window - memory.window >= patience + patience // 2))
    sensor, slow = layout.row_sensor, (memory.pace > 1) & (memory.pace < -NEVER)
    if level >= FLEETS_LEVEL:
        on_their_way = unread & ~unsound & received.reported[layout.city.gateway]
        on_their_way &= _may_be_on_their_way(indices, memory, window)
        overdue, slow = overdue & ~on_their_way, slow | on_their_way
    chosen = overdue[sensor], never[sensor], on_time & slow[sensor]
    counts = [layout.total_sums(each) for each in chosen]
    counts += [layout.total_sums(early[sensor])] if early.any() else []
    return np.column_stack(counts).astype(np.int32) if np.any(counts) else None


def _may_be_on_their_way(indices: Indices, memory: Memory, window: int) -> Bools:
    """The sensors whose next reading is not yet overdue, though a whole window has passed without one.

    Some upload in batches. And a long window's only reading may have been taken just before its close.
    """
    wait = memory.usual_wait()
    in_batches = (wait > np.maximum(memory.pace, 1)) & (window - memory.arrived < 1.5 * wait)
    is_long = indices.layout.timing.window_s > LAG_S
    just_late = is_long & (memory.count == 1) & (memory.window == window - 1)
    return np.asarray(indices.on_hubs & in_batches | just_late)


def _early(layout: Layout, memory: Memory, window: int) -> Bools:
    """The sensors that have yet to show their pace, and are not due by a slow one that they may have.

    That is the listed one. Failing that, one that has been heard once may be as slow as the kind's slow
    sensors, or hourly. One that has never been heard may be if most of its district's are, or of its kind's.
    """
    city, window_s = layout.city, layout.timing.window_s
    never, most = memory.window == NEVER, CADENCE_S_MAX // window_s
    if not (unknown := never | (memory.pace >= -NEVER)).any():
        return np.zeros(len(never), bool)
    presumed, slow = memory.stated.copy(), memory.pace > most
    for code in np.unique(city.kind[slow]).tolist():
        ours = city.kind == code
        paces = memory.pace[ours & slow & ~unknown]
        heard, votes = (np.bincount(city.district, ours & each) for each in (~never, slow))
        alike = np.where(heard > 0, 2 * votes > heard, 2 * votes.sum() > heard.sum())[city.district]
        chosen = ours & (memory.stated == 0) & (alike | ~never)
        presumed[chosen] = max(HOUR_S // window_s, int(np.median(paces)) if len(paces) else 0)
    waited = window - np.where(never, np.minimum(memory.listed, window), memory.window)
    return np.asarray(unknown & (presumed > max(most, 1)) & (waited <= presumed + presumed // 4))


def _slow(indices: Indices, used: Bools, windows: Ints, linear: Floats) -> Floats | None:
    """`Heard.slow`, from how many `windows` each sensor row's reading stands for."""
    layout = indices.layout
    if not len(at := np.flatnonzero((used & (windows != 1))[: layout.owned])):
        return None
    keys, group = np.unique(windows[at] * indices.totals + layout.row_total[at], return_inverse=True)
    count = np.bincount(group)
    columns = [keys % indices.totals, keys // indices.totals, count, np.bincount(group, linear[at]) / count]
    return np.array(columns, np.float32)
