"""Sensor rows: what was received, with estimates in the gaps."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import DistrictError, Estimates, Reason
from vicinal.core.quantities.channels import limits_of
from vicinal.publisher import limits
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import GainsAndOffsets, Received
from vicinal.results.block import SensorRows
from vicinal.results.columns import rounded_up
from vicinal.results.fullness import fullness
from vicinal.results.imputed_tails import SENSOR_CURVES

TAILS = SENSOR_CURVES.astype(np.float32)


def silent_rows(indices: Indices, reason: Reason) -> SensorRows:
    """Every row unknown."""
    return SensorRows.unknown(len(indices.layout.row_sensor), reason, limits_of(indices.layout.kinds))


def estimated_rows(indices: Indices, estimates: Estimates, calibration: GainsAndOffsets | None) -> SensorRows:
    """The estimates in their places. One whose numbers are not usable becomes unknown.

    A curve that is not usable becomes all zeros.
    """
    rows, at = silent_rows(indices, Reason.FAILED), estimates.rows
    curves = estimates.curves.astype(np.float32) if len(estimates.curves) else rows.curves.copy()
    likely = curves if estimates.likely_curves is None else rounded_up(estimates.likely_curves)
    unusable = ~(np.isfinite(curves + likely) & (np.minimum(curves, likely) >= 0)).all(axis=(1, 2))
    curves[unusable] = likely[unusable] = 0
    mean, sd = estimates.mean.astype(np.float32), rounded_up(estimates.sd)
    sound = np.isfinite(mean) & np.isfinite(sd) & (estimates.sd >= 0)
    sound &= ~np.append(unusable, True).take(estimates.shape, mode="clip")
    rows.reason[at] = np.where(sound | (estimates.reason != Reason.KNOWN), estimates.reason, Reason.FAILED)
    low, high = limits.of_rows(indices.layout, calibration, at).T
    rows.mean[at] = np.where(np.isfinite(mean), mean.clip(low, high), np.nan)
    rows.sd[at[sound]], rows.shape[at[sound]] = sd[sound], estimates.shape[sound]
    inner = None if estimates.likely_curves is None else np.minimum(likely, curves)
    return replace(rows, curves=curves, likely_curves=inner)


def with_received(
    rows: SensorRows, received: Received, version_step: int, fresh: Bools | None = None
) -> tuple[SensorRows, Bools]:
    """The rows after some are replaced from `received`, and which those were.

    They are those that it has in more periods, and those of the `fresh` sensors, unless it has them silent.
    """
    indices = received.indices
    layout = indices.layout

    def by_row(plain: Floats, leq: Floats) -> Floats:
        return np.concatenate([plain[: layout.owned], leq[indices.leq_sensor]])

    count = received.count[layout.row_sensor]
    full = received.fullness()[layout.row_sensor]
    fuller = full > fullness(rows.count, rows.sd, indices.readings)
    if fresh is not None:
        fuller |= fresh[layout.row_sensor] & (count > 0)
    part = np.flatnonzero(fuller & (full < indices.readings))
    shape = rows.shape * ~fuller
    if len(part):
        if not np.array_equal(rows.curves[-len(TAILS) :], TAILS):
            rows = rows.with_curves(lambda curves: np.concatenate([curves, TAILS]))
        shape[part] = len(rows.curves) - len(TAILS) + indices.tails[layout.row_channel[part]]
    merged = replace(
        rows,
        mean=np.where(fuller, by_row(received.mean, received.leq), rows.mean),
        count=np.where(fuller, count, rows.count),
        reason=rows.reason * ~fuller,
        suspect=np.where(fuller, received.suspect[layout.row_sensor], rows.suspect),
        version=rows.version + fuller * np.uint32(version_step),
        sd=np.where(fuller, by_row(received.sd, received.leq_sd), rows.sd),
        shape=shape,
    )
    return merged, fuller


def without_idle_guesses(indices: Indices, rows: SensorRows, holes: list[DistrictError]) -> SensorRows:
    """Blanks each unknown row whose district is unknown too, since nothing will ever read its numbers."""
    unknown = np.zeros(indices.totals, bool)
    unknown[[hole.total for hole in holes if hole.reason != Reason.KNOWN]] = True
    if not unknown.any():
        return rows
    idle = (rows.reason != Reason.KNOWN) & indices.layout.by_row(unknown)
    return replace(rows, mean=np.where(idle, np.nan, rows.mean), sd=rows.sd * ~idle, shape=rows.shape * ~idle)


def without_spare_curves(
    rows: SensorRows, holes: list[DistrictError]
) -> tuple[SensorRows, list[DistrictError]]:
    """Drops the curves that nothing uses. The first is kept for rows that have no bound."""
    used = np.zeros(len(rows.curves), bool)
    used[rows.shape.compress(rows.shape > 0)] = used[[0, *(hole.shape for hole in holes)]] = True
    if used.all():
        return rows, holes
    number: Ints = (np.cumsum(used) - 1).astype(np.uint16)
    rows = replace(rows, shape=number.take(rows.shape)).with_curves(lambda curves: curves[used])
    return rows, [replace(hole, shape=int(number[hole.shape])) for hole in holes]
