"""The values that a result can take: its kind's range, as each sensor's gain and offset move it.

A block stores one pair of limits for each channel and scope. They are widened only for the rows that have
a bound, and so a calibrated sensor that is heard in full changes no other sensor's.
"""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.channels import limits_of
from vicinal.core.layout import Layout
from vicinal.publisher.observations import GainsAndOffsets
from vicinal.results.block import Block, View


def of_rows(layout: Layout, calibration: GainsAndOffsets | None, rows: Ints) -> Floats:
    """(rows, 2), for sensor rows."""
    limits = limits_of(layout.kinds)[layout.row_channel[rows]]
    if calibration is None:
        return limits
    gain, offset = (each[layout.row_sensor[rows], None] for each in calibration)
    return np.asarray(gain * limits + offset)


def with_calibrated_limits(layout: Layout, block: Block, calibration: GainsAndOffsets | None) -> Block:
    """For a window's first block. Its revisions keep them."""
    if calibration is None:
        return block
    sensors, summary = block.view(View.SCREENED), block.summary
    own = of_rows(layout, calibration, np.arange(len(layout.row_sensor)))
    means = np.column_stack([layout.total_sums(end) for end in own.T]) / layout.total_size[:, None]
    bounded = (sensors.count < layout.timing.readings) | (sensors.sd > 0)
    touched = layout.total_sums(bounded) > 0
    of_sensors = _widened(layout, layout.row_channel[bounded], own[bounded])
    of_districts = _widened(layout, layout.total_channel[touched], means[touched])
    summary = replace(
        summary,
        districts=replace(summary.districts, limits=of_districts),
        screened=summary.screened and replace(summary.screened, limits=of_districts),
    )
    return replace(block, summary=summary, sensors=replace(block.sensors, limits=of_sensors))


def _widened(layout: Layout, channel: Ints, reached: Floats) -> Floats:
    limits = limits_of(layout.kinds).copy()
    np.minimum.at(limits[:, 0], channel, reached[:, 0])
    np.maximum.at(limits[:, 1], channel, reached[:, 1])
    return limits
