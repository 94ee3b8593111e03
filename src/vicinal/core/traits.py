"""What a sensor list may state about a sensor's readings: their period, their type and their role.

The three are packed into one number, so that a list has a single further column. Zero states nothing.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Ints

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

    def packed(self) -> int:
        return self.period_s | self.reading_type << _TYPE_SHIFT | self.role << _ROLE_SHIFT

    def cells(self) -> tuple[int | None, str, str]:
        """As users see them, under `COLUMNS`."""
        return self.period_s or None, self.reading_type.name.lower(), self.role.name.lower()


COLUMNS = ("reading_period_s", "reading_type", "role")


def periods_s(packed: Ints) -> Ints:
    return np.asarray(packed & _PERIOD_MASK, np.int64)


def reading_types(packed: Ints) -> Ints:
    return np.asarray(packed >> _TYPE_SHIFT & _TYPE_MASK)


def mean_periods_s(packed: Ints) -> Ints:
    """The time that each sensor's readings are means over. Zero for samples."""
    return np.asarray(periods_s(packed) * (reading_types(packed) != ReadingType.SAMPLE))


def are_evidence(packed: Ints) -> Bools:
    return np.asarray(packed >> _ROLE_SHIFT == SensorRole.EVIDENCE)
