"""Undoes calibrations, for readers who want sensors' values as they were read."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.errors import InputError
from vicinal.core.settings.configuration import HUMIDITY_ASSUMED, CellConfiguration
from vicinal.core.settings.layout import Layout
from vicinal.results.block import SensorRows
from vicinal.results.table import Values


def hygrometer_rows(layout: Layout, rows: Ints) -> Ints:
    return np.asarray(layout.hygrometer[layout.row_sensor[rows]])


def raw_values(
    values: Values, configuration: CellConfiguration, windows: list[int], hygrometers: SensorRows
) -> Values:
    """`values` has the same rows for each of the windows in turn, and `hygrometers` those rows' own."""
    owners = values.owner[: len(values.owner) // len(windows)]
    terms = np.tile([[[1.0]], [[0.0]], [[0.0]]], (1, len(windows), len(owners)))
    for at, window in enumerate(windows):
        if (due := configuration.calibration_terms(window)) is not None:
            terms[:, at] = due[:, owners]
    gain, offset, humidity_gain = terms.reshape(3, -1)
    heard = (hygrometers.count > 0) & (configuration.layout.hygrometer[values.owner] != values.owner)
    if (hygrometers.suspect & ~heard & (humidity_gain != 0) & (values.observed > 0)).any():
        raise InputError("the screened view lacks a suspect humidity that raw values need; ask for view=read")
    offset = offset + humidity_gain * np.where(heard, hygrometers.mean, HUMIDITY_ASSUMED)
    room = np.abs(humidity_gain) * HUMIDITY_ASSUMED * (~heard & (values.observed == 0))
    numbers = zip((values.mean, values.lo, values.hi, *values.likely), (0, -1, 1, -1, 1), strict=False)
    mean, lo, hi, *likely = ((each + side * room - offset) / gain for each, side in numbers)
    values = replace(values, mean=mean, lo=lo, hi=hi)
    return values.with_likely(*likely) if likely else values
