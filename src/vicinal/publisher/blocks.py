"""Puts a block together, in all its views.

The screened view comes first: it is what the estimator makes of the window with the suspects silent. The
view as read is then that one, revised with the suspects' readings, just as late data would revise it.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import DistrictError, Evidence, Observations, Reason
from vicinal.publisher.district_errors import shrink_holes
from vicinal.publisher.districts import district_rows, revised_rows, with_silent_faults
from vicinal.publisher.indices import Indices
from vicinal.publisher.observations import Received, subset_sd, sums
from vicinal.publisher.sensors import silent_rows, with_received, without_idle_guesses, without_spare_curves
from vicinal.results.block import (
    Block,
    Cause,
    DistrictRows,
    Overlay,
    SensorRows,
    Standing,
    Summary,
    Suspects,
    View,
)


def first_block(
    window: int,
    received: Received,
    standing: Standing,
    screened: SensorRows,
    holes: list[DistrictError],
    evidence: list[Evidence],
    outside: Observations,
) -> Block:
    """`screened` and `holes` are those of the screened view. What alerts go by is left out."""
    indices = received.indices
    screened, screened_holes = without_spare_curves(without_idle_guesses(indices, screened, holes), holes)
    # Nothing says what a suspect or muted sensor would have read, had it not been silent.
    if len(faulty := standing.sensor[(standing.cause > 0) & (received.count[standing.sensor] == 0)]):
        hidden = np.isin(indices.layout.row_sensor, faulty)
        screened.reason[hidden & np.isin(screened.reason, (Reason.KNOWN, Reason.NEVER_SEEN))] = (
            Reason.UNVOUCHED
        )
    read, holes = screened, screened_holes
    if received.suspect.any():
        read, _ = with_received(screened, received, version_step=0)
        holes = shrink_holes(indices, screened_holes, screened, read)
    districts = district_rows(indices, read, holes, received.pair_variance)
    summary = Summary(
        window,
        with_silent_faults(indices, districts, read, standing),
        received.silent_gateways(),
        b"",
    )
    block = Block(
        summary, read, holes, evidence, received.pair_variance, outside, extra=received.stored_extra()
    )
    return _with_screened(indices, block, districts, screened, screened_holes, standing)


def revised_block(before: Block, received: Received, standing: Standing, fresh: Bools) -> Block:
    """`received` is that of `before`, with the `fresh` sensors from later reports.

    A row gets a new version if it is fresh, or if late witnesses have overturned its `suspect`. The district
    rows are kept if no row changes.
    """
    indices, summary, sensor = received.indices, before.summary, received.indices.layout.row_sensor
    read, renewed = with_received(before.sensors, received, 1, fresh)
    overturned = read.suspect != received.suspect[sensor]
    read = replace(read, suspect=read.suspect ^ overturned, version=read.version + overturned)
    renewed |= overturned
    block = replace(
        before,
        summary=replace(summary, silent_gateways=received.silent_gateways()),
        outside=received.outside(),
        extra=received.stored_extra(),
    )
    if not renewed.any():
        return block
    holes = shrink_holes(indices, before.holes, before.sensors, read)
    totals = district_rows(indices, read, holes, received.pair_variance)
    changed = indices.layout.total_sums(renewed) > 0
    revised = np.flatnonzero(read.version > 1)
    block = replace(
        block,
        summary=replace(
            block.summary,
            districts=revised_rows(
                summary.districts, with_silent_faults(indices, totals, read, standing), changed
            ),
            first=summary.view(View.FIRST),
        ),
        sensors=read,
        holes=holes,
        imputed_variance=received.pair_variance,
        screened_holes=[],
        overlays={View.FIRST: Overlay(revised, before.view(View.FIRST).take(revised))},
    )
    screened, screened_holes = read, holes
    if read.suspect.any():
        earlier = _with_curves_of(read, before.view(View.SCREENED))
        screened, _ = with_received(earlier, received.trusted(), 0, fresh)
        plain = [hole for hole in before.holes if not summary.districts.suspect[hole.total]]
        screened_holes = shrink_holes(indices, plain + before.screened_holes, earlier, screened)
        believed = np.flatnonzero(read.suspect & overturned)
        screened, screened_holes = _left_out(indices, believed, screened, screened_holes)
    block = _with_screened(indices, block, totals, screened, screened_holes, standing)
    if block.summary.screened is None:
        return block
    districts = revised_rows(summary.view(View.SCREENED), block.summary.screened, changed)
    return replace(block, summary=replace(block.summary, screened=districts))


def _with_screened(
    indices: Indices,
    block: Block,
    districts: DistrictRows,
    screened: SensorRows,
    holes: list[DistrictError],
    standing: Standing,
) -> Block:
    """`districts` are the rows as read, before any room is left for faults."""
    read, stand_ins, layout = block.sensors, screened.mean, indices.layout
    strikes, cause, since = standing.spread(len(layout.city))
    sensor = layout.row_sensor
    if len(rows := np.flatnonzero(read.suspect)):
        screened = replace(_with_curves_of(read, screened), suspect=read.suspect, version=read.version)
        holes = [hole for hole in holes if districts.suspect[hole.total]]
        overlays = block.overlays | {View.SCREENED: Overlay(rows, screened.take(rows))}
        block = replace(block, overlays=overlays, screened_holes=holes)
    cause[sensor[rows[(strikes | cause)[sensor[rows]] == 0]]] = Cause.UNRECORDED
    listed = np.flatnonzero(cause[sensor] > 0)
    if districts.suspect.any():
        variance = _without_suspects(indices, block.imputed_variance, read, screened)
        stand_ins = screened.mean.copy()
        districts = revised_rows(
            districts, district_rows(indices, screened, holes, variance, stand_ins), districts.suspect
        )
    last_read = np.full(len(layout.city), np.nan, np.float32)
    last_read[standing.sensor] = standing.last_read
    if standing.instead is not None:
        dropped = (standing.cause == Cause.SENTINEL) & np.isfinite(standing.instead)
        last_read[standing.sensor[dropped]] = standing.instead[dropped]
    suspects = Suspects(
        listed.astype(np.int32),
        cause[sensor[listed]],
        since[sensor[listed]],
        np.where(read.count[listed] > 0, read.mean[listed], np.nan),
        stand_ins[listed],
        last_read[sensor[listed]],
    )
    districts = replace(districts, version=block.summary.districts.version)
    summary = replace(
        block.summary, suspects=suspects, screened=districts if len(listed) or len(rows) else None
    )
    return replace(block, standing=standing, summary=summary)


def _with_curves_of(read: SensorRows, view: SensorRows) -> SensorRows:
    return replace(view, curves=read.curves, likely_curves=read.likely_curves)


def _left_out(
    indices: Indices, rows: Ints, screened: SensorRows, holes: list[DistrictError]
) -> tuple[SensorRows, list[DistrictError]]:
    """These rows were believed at first and have no estimate, so their districts' others bound them."""
    if not len(rows):
        return screened, holes
    blank, totals = silent_rows(indices, Reason.NOT_LIVE).take(rows), indices.layout.row_total[rows]
    return Overlay(rows, blank).over(screened), [hole for hole in holes if hole.total not in totals]


def _without_suspects(
    indices: Indices, pair_variance: Floats, read: SensorRows, screened: SensorRows
) -> Floats:
    """What the part-filled sensors of the screened view add to each pair's sum."""
    owned, pair = indices.layout.owned, indices.sensor_pair[: indices.layout.owned]
    of_all, of_kept = (
        sums(pair, (rows.sd * (rows.count > 0))[:owned], indices.pairs) for rows in (read, screened)
    )
    subset = subset_sd(np.sqrt(pair_variance), np.maximum(of_all, of_kept), of_kept)
    return np.where(of_all == of_kept, pair_variance, np.where(of_kept > of_all, of_kept, subset) ** 2)
