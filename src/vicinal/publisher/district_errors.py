"""The joint error of a district's silent sensors, and what is left of it when some of them are heard."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.estimates import Hole, Reason
from vicinal.core.kinds import LEQ
from vicinal.publisher.indices import Wiring
from vicinal.publisher.observations import subset_sd, sums
from vicinal.results.block import SensorRows
from vicinal.results.columns import rounded_up


def energy(level_db: Floats) -> Floats:
    """Levels past any real sound are cut, so that an absurd bound stays finite."""
    return np.asarray(np.exp(np.clip(level_db, -300, 300, dtype=np.float64) * (np.log(10) / 10)))


def level_db(mean_energy: Floats) -> Floats:
    return np.asarray(10 * np.log10(mean_energy))


def unknown_hole(total: int, reason: Reason) -> Hole:
    return Hole(total, np.zeros(0, np.int32), np.zeros((0, 0), np.float32), 0, reason)


def first_holes(wiring: Wiring, rows: SensorRows, offered: list[Hole], otherwise: Reason) -> list[Hole]:
    """A hole for each district row that has silent sensors: the offered one, if it can be published."""
    layout, silent = wiring.layout, rows.count == 0
    meanless = sums(layout.row_total, np.isnan(rows.mean), wiring.totals) > 0
    by_total = {int(hole.total): hole for hole in offered}
    holes = []
    for total in np.flatnonzero(np.bincount(layout.row_total[silent])).tolist():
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
            and (layout.total_channel[total] != LEQ or np.isfinite(hole.leq))
        )
        gateways = np.asarray(hole.gateways, np.int32)
        kept = Hole(total, gateways, covariance, int(hole.shape), Reason.KNOWN, float(hole.leq))
        holes.append(kept if sound else unknown_hole(total, Reason.FAILED))
    return holes


def shrink_holes(
    wiring: Wiring, holes: list[Hole], before: SensorRows, still_silent: Bools
) -> tuple[list[Hole], Floats]:
    """The holes that remain, and any new curves for them, which are numbered after `before.curves`."""
    remaining, curves = [], np.zeros((0, *before.curves.shape[1:]), np.float32)
    for hole in holes:
        rows = wiring.total_rows[hole.total]
        was = rows[before.count[rows] == 0]
        left = still_silent[was]
        if not left.any():
            continue
        if left.all():
            remaining.append(hole)
        elif hole.reason == Reason.KNOWN:
            remaining.append(_marginal(wiring, hole, before, was, left))
        elif (before.reason[was[left]] == Reason.KNOWN).all():
            shape = len(before.curves) + len(curves)
            rebuilt, curve = _from_sensors(wiring, hole.total, before, was[left], shape)
            remaining.append(rebuilt)
            curves = np.concatenate([curves, curve[None]], dtype=np.float32)
        else:
            remaining.append(hole)
    return remaining, curves


def _weights(wiring: Wiring, total: int, sensors: SensorRows, rows: Ints) -> Floats:
    """What each row's error counts for in its hole's: one in a sum, and its share of the energy in Leq."""
    if wiring.layout.total_channel[total] != LEQ:
        return np.ones(len(rows))
    energies = energy(sensors.mean[rows])
    return np.asarray(energies / energies.sum())


def _marginal(wiring: Wiring, hole: Hole, sensors: SensorRows, was: Ints, left: Bools) -> Hole:
    """Drops the gateways that were heard, and rescales the share of any that was heard in part.

    The remaining estimates do not move, so their errors are as they were, and the marginal is exact.
    """
    size = len(hole.gateways)
    place = np.zeros(len(wiring.digests), np.int64)
    place[hole.gateways] = np.arange(size)
    gateway = place[wiring.row_gateway[was]]
    weights = _weights(wiring, hole.total, sensors, was)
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
    if wiring.layout.total_channel[hole.total] == LEQ:
        scale /= weights[left].sum()
        leq += float(level_db(weights[left].sum() / left.mean()))
    covariance = rounded_up((hole.covariance * np.outer(scale, scale))[np.ix_(stays, stays)])
    return replace(hole, gateways=hole.gateways[stays], covariance=covariance, leq=leq)


def _from_sensors(
    wiring: Wiring, total: int, sensors: SensorRows, rows: Ints, shape: int
) -> tuple[Hole, Floats]:
    """A hole, and its curve, for rows whose joint error is not known: their bounds simply add."""
    gateways, gateway = np.unique(wiring.row_gateway[rows], return_inverse=True)
    sds = _weights(wiring, total, sensors, rows) * sensors.sd[rows]
    share_sd = np.bincount(gateway, sds)
    curve = np.tensordot(sds / (sds.sum() or 1), sensors.curves[sensors.shape[rows]], 1)
    covariance = rounded_up(np.outer(share_sd, share_sd))
    is_leq = wiring.layout.total_channel[total] == LEQ
    leq = float(level_db(energy(sensors.mean[rows]).mean(keepdims=True))[0]) if is_leq else np.nan
    return Hole(total, gateways.astype(np.int32), covariance, shape, Reason.KNOWN, leq), curve
