"""Adds up the parts of a sensor's window that no one report holds together.

A gateway's reports of a window only grow. But a sensor may change gateway, or its gateway may change disk,
and the later reports then lack the earlier readings. Parts that share no period share no reading. In a
period that they share, only the fuller part counts, since the other may have a repeat.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.publisher.observations import Received
from vicinal.results.block import Parts
from vicinal.results.exact import energy


def add_up(received: Received, before: Parts | None) -> tuple[Parts | None, list[int]]:
    """Gives `received` the sums of its parts and those of the block `before`.

    Returns the parts to keep, and the sensors that have a period whose readings cannot be added.
    """
    if before and received.reclaimed:
        before = _take(before, np.flatnonzero(~np.isin(before.sensor, received.reclaimed)))
    if not (given := [*filter(None, [before]), *received.parts]):
        return None, []
    parts = _concatenated(given)
    parts = _take(parts, np.lexsort((-parts.received.astype(np.int64), parts.sensor)))
    if not np.diff(parts.sensor).all():
        _, distinct = np.unique(np.column_stack([parts.sensor, parts.periods]), axis=0, return_index=True)
        parts = _take(parts, np.sort(distinct))
    firsts, lost = parts.sensor.searchsorted(parts.sensor), []
    joined, readings = np.zeros(len(firsts), bool), received.indices.readings
    # Nearly always the fullest part has all the periods of the others, which are its earlier reports.
    for first in np.unique(firsts[(parts.periods & ~parts.periods[firsts]).any(axis=1)]).tolist():
        apart, whole = _apart(_take(parts, np.flatnonzero(firsts == first)))
        if len(apart.sensor) > 1:
            _join(received, apart, whole)
            joined[first] = True
        if not whole and received.count[parts.sensor[first]] < readings:
            lost.append(parts.sensor.item(first))
    # No gateway has the whole of a sum, so its parts are kept for any further reading.
    kept = np.flatnonzero((received.count[parts.sensor] < readings) | joined[firsts])
    return (_take(parts, kept) if len(kept) else None), lost


def _concatenated(parts: list[Parts]) -> Parts:
    return Parts(**{name: np.concatenate([vars(each)[name] for each in parts]) for name in vars(parts[0])})


def _take(parts: Parts, chosen: Ints) -> Parts:
    return Parts(**{name: column[chosen] for name, column in vars(parts).items()})


def _apart(parts: Parts) -> tuple[Parts, bool]:
    """What each of one sensor's parts adds to those before it, and whether that is known exactly.

    Two disks that began as one share an earlier report, which can be taken out of the second. Failing that,
    a part's own periods are taken to have the mean of all of it.
    """
    each = [_take(parts, np.array([at])) for at in range(len(parts.sensor))]
    by_periods = {int.from_bytes(part.periods.tobytes()): part for part in each}
    plain = {bits for bits, part in by_periods.items() if part.count == part.received == bits.bit_count()}
    apart, taken, whole = [], 0, True
    for bits, part in by_periods.items():
        shared, taken = bits & taken, bits | taken
        if not shared:
            apart.append(part)
        elif shared != bits and plain.issuperset((shared, bits)):
            apart.append(_without(part, by_periods[shared]))
        elif shared != bits:
            count, whole = np.minimum(part.count, (bits - shared).bit_count()), False
            apart.append(replace(part, count=count, received=count))
    return _concatenated(apart), whole


def _without(part: Parts, inner: Parts) -> Parts:
    """Both have one reading in each of their periods."""
    count, both = part.count - inner.count, _concatenated([part, inner])
    weights = both.count * np.array([1.0, -1.0]) / count
    mean, rest = weights @ both.mean, np.maximum(weights @ energy(both.leq.astype(np.float64)), 1.0)
    return replace(part, count=count, received=count, mean=np.array([mean]), leq=10 * np.log10([rest]))


def _join(received: Received, parts: Parts, whole: bool) -> None:
    """The sum is exact only if it is `whole` with one reading a period, as only a gateway can judge more.

    Otherwise what is missing is taken to be like what was heard. The error is the largest that any part had
    alone, with room for the missing periods to be as far off as the parts are from each other.
    """
    sensor, readings, count = parts.sensor[:1], received.indices.readings, int(parts.count.sum())
    total = int(parts.received.sum())
    exact, held = whole and count == total == readings, int(received.count[sensor[0]])
    if (total, exact) <= (held + int(received.extra[sensor[0]]), held == readings):
        return
    sd: Floats = np.zeros(1)
    if not exact:
        count, apart = min(count, readings - 1), np.fmax(np.ptp(parts.mean), np.ptp(parts.leq))
        sd += parts.sd.max() + apart * (1 - count / readings)
    received.count[sensor], received.extra[sensor] = count, total - count
    received.mean[sensor] = np.average(parts.mean.astype(np.float64), weights=parts.count)
    received.leq[sensor] = 10 * np.log10(
        np.average(energy(parts.leq.astype(np.float64)), weights=parts.count)
    )
    received.suspect[sensor] = parts.suspect.any()
    received.overrule(sensor, sd)
    received.joined.append(sensor.item())
