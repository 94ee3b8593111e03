"""The values that a result can take: its kind's range, as each sensor's gain and offset move it.

A block's `results.limits` are widened only if a row that can pass its kind's range has a bound.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import limits_of
from vicinal.core.settings.layout import Layout
from vicinal.publisher.observations import GainsAndOffsets
from vicinal.results.block import Block, View
from vicinal.results.limits import only_for


def of_rows(layout: Layout, calibration: GainsAndOffsets | None, rows: Ints) -> Floats:
    """(rows, 2), for sensor rows."""
    limits = limits_of(layout.kinds)[layout.row_channel[rows]]
    if calibration is None:
        return limits
    gain, offset = (each[layout.row_sensor[rows], None] for each in calibration)
    return np.asarray(gain * limits + offset)


def with_calibrated_limits(
    layout: Layout, block: Block, calibration: GainsAndOffsets | None, level: int
) -> Block:
    """For a window's first block. Its revisions keep them."""
    if calibration is None:
        return block
    sensors, summary = block.view(View.SCREENED), block.summary
    own = of_rows(layout, calibration, np.arange(len(layout.row_sensor)))
    means = np.column_stack([layout.total_sums(end) for end in own.T]) / layout.total_size[:, None]
    bounded = (sensors.count < layout.timing.readings) | (sensors.sd > 0)
    touched = layout.total_sums(bounded) > 0
    of_sensors = _widened(layout, layout.row_channel, own, bounded, level)
    of_districts = _widened(layout, layout.total_channel, means, touched, level)
    summary = replace(
        summary,
        districts=replace(summary.districts, limits=of_districts),
        screened=summary.screened and replace(summary.screened, limits=of_districts),
    )
    return replace(block, summary=summary, sensors=replace(block.sensors, limits=of_sensors))


def _widened(layout: Layout, channel: Ints, reached: Floats, bounded: Bools, level: int) -> Floats:
    own = limits_of(layout.kinds)
    passing = (reached[:, 0] < own[channel, 0]) | (reached[:, 1] > own[channel, 1])
    if not (passing & bounded).any():
        return own
    # Naming them all keeps the table the same from window to window, so that blocks are read together.
    wide, chosen = own.copy(), passing if level >= 3 else bounded
    np.minimum.at(wide[:, 0], channel[chosen], reached[chosen, 0])
    np.maximum.at(wide[:, 1], channel[chosen], reached[chosen, 1])
    return only_for(wide, own, channel, chosen) if level >= 3 else wide
