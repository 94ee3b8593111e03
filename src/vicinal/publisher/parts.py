"""Adds up the parts of a sensor's window that no one report holds together.

A gateway's reports of a window only grow. But a sensor may change gateway, or its gateway may change disk,
and the later reports then lack the earlier readings. Parts that share no period share no reading.
"""

from dataclasses import fields

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.publisher.observations import Received
from vicinal.results.block import Parts
from vicinal.results.exact import energy


def add_up(received: Received, before: Parts | None) -> tuple[Parts | None, list[int]]:
    """Gives `received` the sums of its parts and those of the block `before`.

    Returns the parts to keep, and the sensors that have a period whose readings cannot be added.
    """
    if not (given := [*filter(None, [before]), *received.parts]):
        return None, []
    parts = Parts(*(np.concatenate([vars(each)[name.name] for each in given]) for name in fields(Parts)))
    order = np.lexsort((-parts.received.astype(np.int64), parts.sensor))
    parts = _take(parts, order[received.count[parts.sensor[order]] < received.indices.readings])
    firsts = parts.sensor.searchsorted(parts.sensor)
    kept, lost = firsts == np.arange(len(firsts)), []
    # Nearly always the fullest part has all the periods of the others, which are its earlier reports.
    for first in np.unique(firsts[(parts.periods & ~parts.periods[firsts]).any(axis=1)]).tolist():
        own = np.flatnonzero(firsts == first)
        apart, whole = _apart([int.from_bytes(parts.periods[at].tobytes()) for at in own])
        kept[own[apart]] = True
        if len(apart) > 1:
            _join(received, _take(parts, own[apart]))
        if not whole:
            lost.append(parts.sensor.item(first))
    kept &= received.count[parts.sensor] < received.indices.readings
    return (_take(parts, np.flatnonzero(kept)) if kept.any() else None), lost


def _take(parts: Parts, chosen: Ints) -> Parts:
    return Parts(**{name: column[chosen] for name, column in vars(parts).items()})


def _apart(periods: list[int]) -> tuple[list[int], bool]:
    """The places of those that overlap none before them, and whether they have every period of the rest."""
    places, taken, every = [], 0, 0
    for place, own in enumerate(periods):
        if not own & taken:
            places.append(place)
            taken |= own
        every |= own
    return places, taken == every


def _join(received: Received, parts: Parts) -> None:
    """The sum is exact only if it has just one reading for each period, as only a gateway can judge more.

    Otherwise what is missing is taken to be like what was heard. The error is the largest that any part had
    alone, with room for the missing periods to be as far off as the parts are from each other.
    """
    sensor, readings, count = parts.sensor[:1], received.indices.readings, int(parts.count.sum())
    total = int(parts.received.sum())
    if total <= int(received.count[sensor[0]]) + int(received.extra[sensor[0]]):
        return
    sd: Floats = np.zeros(1)
    if not count == total == readings:
        count, apart = min(count, readings - 1), np.fmax(np.ptp(parts.mean), np.ptp(parts.leq))
        sd += parts.sd.max() + apart * (1 - count / readings)
    received.count[sensor], received.extra[sensor] = count, total - count
    received.mean[sensor] = np.average(parts.mean.astype(np.float64), weights=parts.count)
    received.leq[sensor] = 10 * np.log10(
        np.average(energy(parts.leq.astype(np.float64)), weights=parts.count)
    )
    received.suspect[sensor] = parts.suspect.any()
    received.overrule(sensor, sd)
