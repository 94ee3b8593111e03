"""What late data leaves of a district's room for an unseen source.

A hole's everyday error shrinks as its sensors are heard. Its room does not, since all of a source may lie on
those that are left.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import strength
from vicinal.estimator.plume.room import SLACK
from vicinal.publisher.district_errors import energy, level_db
from vicinal.publisher.indices import Indices
from vicinal.results.block import DistrictRows, SensorRows

PLACED_MAX = 400
"""So many silent sensors keep all the room, wherever they stand."""


def with_kept_room(
    indices: Indices, districts: DistrictRows, sensors: SensorRows, earlier: DistrictRows, changed: Bools
) -> DistrictRows:
    """Raises the `changed` rows' upper offsets to what one source could add, within the `earlier` ones."""
    layout, silent, offsets = indices.layout, sensors.count == 0, districts.offsets.copy()
    known = (districts.reason == Reason.KNOWN) & (earlier.reason == Reason.KNOWN)
    for total in np.flatnonzero(changed & known & (layout.total_sums(silent) > 0)).tolist():
        spec, rows = layout.kinds[layout.total_channel[total]], indices.total_rows[total]
        if not (peak := SLACK * strength(spec)):
            continue
        left, mean = rows[silent[rows]], districts.mean[total]
        share = _reached(layout.city.xy_m[layout.row_sensor[left]], spec.source_width_m) / len(rows)
        # What the earlier bound had beyond its likely range was its room.
        bound = earlier.offsets[total, 1]
        room, most = np.sqrt((bound**2 - earlier.likely().offsets[total, 1] ** 2).clip(0)), peak * share
        if indices.total_is_leq[total]:
            loudest = np.fmax.reduce(sensors.mean[left], initial=mean)
            most = float(level_db(1 + share * energy(loudest - mean) * (energy(np.array(peak)) - 1)))
            room, bound = (_above(mean, earlier.mean[total], each) for each in (room, bound))
        kept = np.minimum(np.minimum(room, most) + districts.likely().offsets[total, 1], bound)
        offsets[total, 1] = np.maximum(offsets[total, 1], kept)
    return replace(districts, offsets=offsets)


def _above(level: float, earlier: float, offsets: Floats) -> Floats:
    """In decibels: what adds as much energy to a `level` as these offsets did to the `earlier` one."""
    return level_db(1 + energy(np.array(earlier - level)) * (energy(offsets) - 1))


def _reached(xy_m: Floats, width_m: float) -> float:
    """At most how many times its peak a source adds to these sensors together.

    It stands at least half as far from each as its nearest sensor does, and may have a flat top.
    """
    if len(xy_m) > PLACED_MAX:
        return len(xy_m)
    away = cdist(xy_m, xy_m) / (2 * width_m)
    return float(np.where(away <= 1, 1, np.exp(-(away**2) / 2)).sum(axis=1).max())
