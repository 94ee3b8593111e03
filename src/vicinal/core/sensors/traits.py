"""What a sensor list may state about a sensor's readings: their period, their type and their role.

The three are packed into one number, so that a list has a single further column. Zero states nothing.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.timing import Timing

COLUMNS = ("reading_period_s", "reading_type", "role")
STAMP_SLACK = 1 / 60
"""A mean's stamp may be this share of its period, or a second, from the edge. Many end an hour at :59."""
_TYPE_SHIFT, _ROLE_SHIFT = 24, 26
_PERIOD_MASK, _TYPE_MASK = (1 << _TYPE_SHIFT) - 1, 3


class ReadingType(IntEnum):
    """The numbers are stored, so they never change."""

    SAMPLE = 0
    """The value at the time of its stamp."""
    MEAN_START = 1
    MEAN_END = 2
    """The mean over the period that starts, or ends, at its stamp."""


class SensorRole(IntEnum):
    MEMBER = 0
    """It counts in its district."""
    EVIDENCE = 1
    """It has its own results and informs estimates, but is in no district's mean."""


class Traits(NamedTuple):
    period_s: int = 0
    """Between its readings. Zero if that is not stated, and so is learned."""
    reading_type: ReadingType = ReadingType.SAMPLE
    role: SensorRole = SensorRole.MEMBER

    @classmethod
    def unpacked(cls, packed: int) -> "Traits":
        reading_type = ReadingType(packed >> _TYPE_SHIFT & _TYPE_MASK)
        return cls(packed & _PERIOD_MASK, reading_type, SensorRole(packed >> _ROLE_SHIFT))

    @classmethod
    def of_cells(cls, period_s: int | None, reading_type: str, role: str) -> "Traits":
        return cls(period_s or 0, ReadingType[reading_type.upper()], SensorRole[role.upper()])

    def packed(self) -> int:
        return self.period_s | self.reading_type << _TYPE_SHIFT | self.role << _ROLE_SHIFT

    def cells(self) -> tuple[int | None, str, str]:
        """As users see them, under `COLUMNS`."""
        return self.period_s or None, self.reading_type.name.lower(), self.role.name.lower()


def periods_s(packed: Ints) -> Ints:
    return np.asarray(packed & _PERIOD_MASK, np.int64)


def reading_types(packed: Ints) -> Ints:
    return np.asarray(packed >> _TYPE_SHIFT & _TYPE_MASK)


def mean_periods_s(packed: Ints) -> Ints:
    """The time that each sensor's readings are means over. Zero for samples."""
    return np.asarray(periods_s(packed) * (reading_types(packed) != ReadingType.SAMPLE))


def are_evidence(packed: Ints) -> Bools:
    return np.asarray(packed >> _ROLE_SHIFT == SensorRole.EVIDENCE)


def covering_slots(packed: Ints, timing: Timing) -> Ints:
    """(sensors, readings): for each of a window's periods, the one whose reading stands for it.

    A mean is filed in the last of the site's periods that it covers.
    """
    covered = (mean_periods_s(packed) // timing.period_s).clip(1, timing.readings)[:, None]
    return np.asarray((np.arange(timing.readings) // covered + 1) * covered - 1)


def period_ends_s(packed: Ints, stamps_s: Floats) -> Floats:
    """When the periods of means with these stamps end. NaN for a stamp that is at no period's edge."""
    period_s = periods_s(packed)
    edge_s = np.rint(stamps_s / period_s) * period_s
    near = np.abs(stamps_s - edge_s) <= np.maximum(period_s * STAMP_SLACK, 1)
    return np.where(near, edge_s + period_s * (reading_types(packed) == ReadingType.MEAN_START), np.nan)
