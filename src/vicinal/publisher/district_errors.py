"""The joint error of a district's silent sensors, and what is left of it when some of them are heard."""

from dataclasses import replace

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import DistrictError, Reason
from vicinal.core.bounds.events import strength, whole_room
from vicinal.estimator.plume.room import SLACK
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import subset_sd, sums
from vicinal.results.block import SensorRows
from vicinal.results.columns import rounded_up

PLACED_MAX = 400
"""So many silent sensors keep all of their hole's room, wherever they stand."""


def energy(level_db: Floats) -> Floats:
    """Levels past any real sound are cut, so that an absurd bound stays finite."""
    return np.asarray(np.exp(np.clip(level_db, -300, 300, dtype=np.float64) * (np.log(10) / 10)))


def level_db(mean_energy: Floats) -> Floats:
    return np.asarray(10 * np.log10(mean_energy))


def unknown_hole(total: int, reason: Reason) -> DistrictError:
    return DistrictError(total, np.zeros(0, np.int32), np.zeros((0, 0), np.float32), 0, reason)


def first_holes(
    indices: Indices, rows: SensorRows, offered: list[DistrictError], otherwise: Reason
) -> list[DistrictError]:
    """A hole for each district row that has silent sensors: the offered one, if it can be published."""
    layout, silent = indices.layout, rows.count == 0
    meanless = layout.total_sums(np.isnan(rows.mean)) > 0
    by_total = {int(hole.total): hole for hole in offered}
    holes = []
    for total in np.flatnonzero(layout.total_sums(silent)).tolist():
        hole = by_total.get(total)
        if hole is None or hole.reason != Reason.KNOWN:
            holes.append(unknown_hole(total, otherwise if hole is None else Reason(hole.reason)))
            continue
        covariance = rounded_up((hole.covariance + hole.covariance.T) / 2)
        sound = (
            not meanless[total]
            and hole.covariance.sum() >= 0
            and np.isfinite(covariance).all()
            and covariance.shape == (len(hole.gateways),) * 2
            and hole.shape < len(rows.curves)
            and rows.curves[hole.shape].any()
            and (not indices.total_is_leq[total] or np.isfinite(hole.leq))
        )
        gateways = np.asarray(hole.gateways, np.int32)
        room = (
            hole.room.astype(np.float32) if hole.room is not None and np.isfinite(hole.room).all() else None
        )
        kept = DistrictError(
            total, gateways, covariance, int(hole.shape), Reason.KNOWN, float(hole.leq), room
        )
        holes.append(kept if sound else unknown_hole(total, Reason.FAILED))
    return holes


def shrink_holes(
    indices: Indices, holes: list[DistrictError], before: SensorRows, after: SensorRows
) -> list[DistrictError]:
    """What is left of the holes, now that some of the rows that were silent have readings."""
    was_silent, silent = before.count == 0, after.count == 0
    had, left = map(indices.layout.total_sums, (was_silent, silent))
    remaining = []
    for hole in holes:
        if left[hole.total] == had[hole.total] or (left[hole.total] and hole.reason != Reason.KNOWN):
            remaining.append(hole)
        elif left[hole.total]:
            rows = indices.total_rows[hole.total]
            was = rows[was_silent[rows]]
            remaining.append(_marginal(indices, hole, before, was, silent[was]))
    return remaining


def _weights(indices: Indices, total: int, sensors: SensorRows, rows: Ints) -> Floats:
    """What each row's error counts for in its hole's: one in a sum, and its share of the energy in Leq."""
    if not indices.total_is_leq[total]:
        return np.ones(len(rows))
    energies = energy(sensors.mean[rows])
    return np.asarray(energies / energies.sum())


def _marginal(
    indices: Indices, hole: DistrictError, sensors: SensorRows, was: Ints, left: Bools
) -> DistrictError:
    """Drops the gateways that were heard, and rescales the share of any that was heard in part.

    The remaining estimates do not move, so their errors are as they were, and the marginal is exact.
    """
    size = len(hole.gateways)
    place = np.zeros(indices.gateways, np.int64)
    place[hole.gateways] = np.arange(size)
    gateway = place[indices.row_gateway[was]]
    weights = _weights(indices, hole.total, sensors, was)
    sds = weights * sensors.sd[was]
    of_all, of_left = sums(gateway, sds, size), sums(gateway, sds * left, size)
    share_sd = np.sqrt(hole.covariance.diagonal().clip(0).astype(np.float64))
    stays = sums(gateway, left, size) > 0
    split = stays & (sums(gateway, ~left, size) > 0) & (share_sd > 0) & (of_left > 0)
    scale = np.ones(size)
    # The estimator may have widened the share past its sensors' sum, and then the rest keeps its part.
    scale[split] = np.maximum(
        subset_sd(share_sd, of_all, of_left)[split] / share_sd[split], of_left[split] / of_all[split]
    )
    leq = hole.leq
    if indices.total_is_leq[hole.total]:
        scale /= weights[left].sum()
        leq += float(level_db(weights[left].sum() / left.mean()))
    covariance = rounded_up((hole.covariance * np.outer(scale, scale))[np.ix_(stays, stays)])
    room = None if hole.room is None else _room_left(indices, hole.room, was, left, weights)
    return replace(hole, gateways=hole.gateways[stays], covariance=covariance, leq=leq, room=room)


def _room_left(indices: Indices, room: Floats, was: Ints, left: Bools, weights: Floats) -> Floats:
    """All of an event may lie on the rows that are left, so the room shrinks only to what they can hold."""
    layout, rows = indices.layout, was[left]
    spec = layout.kinds[layout.row_channel[rows[0]]]
    reached = _reached(layout.city.xy_m[layout.row_sensor[rows]], spec.source_width_m)
    if rows[0] < layout.owned:
        below = whole_room(spec)[0] * len(rows)  # A front steps as far up as down, and may cross them all.
        limits = SLACK * np.array([[below], [max(below, strength(spec) * reached)]])
        return np.asarray(np.minimum(room, limits), np.float32)
    # In decibels, the room is a share of the hole's energy.
    share = weights[left].sum()
    most = min(reached * weights[left].max(), share) * (energy(np.array(SLACK * strength(spec))) - 1)
    return np.asarray(level_db(1 + np.minimum(energy(room) - 1, most) / share), np.float32)


def _reached(xy_m: Floats, width_m: float) -> float:
    """At most how many times its peak a source adds to these sensors together.

    It stands at least half as far from each as its nearest sensor does, and may have a flat top.
    """
    if len(xy_m) > PLACED_MAX:
        return len(xy_m)
    away = cdist(xy_m, xy_m) / (2 * width_m)
    return float(np.where(away <= 1, 1, np.exp(-(away**2) / 2)).sum(axis=1).max())
