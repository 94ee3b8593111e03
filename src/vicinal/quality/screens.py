"""Finds the hours in which a cheap sensor, or its hygrometer, cannot be believed.

Each screen is given one day after another. Arrays are (hours, sensors).
"""

import math
from collections import deque
from functools import cached_property
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import KindSpec
from vicinal.quality.days import HOURS
from vicinal.quality.neighbours import DAY_HOURS_MIN, Neighbours, median

LEVEL_DAYS = 14
FAILING = math.log(3)
HUMIDITY_OFF, HUMIDITY_OFF_LATELY = 20.0, 12.0
"""How far from its neighbours' a humidity is doubted: in an hour, and on average over a day."""
HUMIDITY_STILL = 0.05
"""A hygrometer that has moved by less than this in its mean hour of the last day is stuck."""


def carried(values: Floats, before: Ints, new: float = np.nan) -> Floats:
    """`values[..., before]`, with `new` where a place is -1."""
    return np.asarray(np.insert(values, values.shape[-1], new, axis=-1)[..., before])


class Trailing:
    """Means over the 24 hours up to each hour."""

    def __init__(self) -> None:
        self._before: Floats | None = None

    def reordered(self, before: Ints) -> "Trailing":
        """For other columns, each of which was this one's column `before`, or is new if that is -1."""
        made = Trailing()
        made._before = None if self._before is None else carried(self._before, before)
        return made

    def of(self, today: Floats) -> Floats:
        both = np.concatenate([np.full_like(today, np.nan) if self._before is None else self._before, today])
        self._before = today
        total, count = (
            np.cumsum(each, axis=0, dtype=float) for each in (np.nan_to_num(both), ~np.isnan(both))
        )
        total, count = (each[HOURS:] - each[:HOURS] for each in (total, count))
        return np.asarray(total / np.where(count >= DAY_HOURS_MIN, count, np.nan))


class Screened(NamedTuple):
    sound: Floats
    """The readings, without the hours that are `failing`."""
    failing: Bools
    level: Floats
    """Each sensor's usual log ratio to its neighbours, on the days before."""
    humidity: Floats
    """Its own, or its neighbours' if that is missing or doubted. NaN if they have none either."""


class Screen:
    """Finds the hours in which each sensor `of` is too far from its neighbours, or from its own level."""

    def __init__(self, kind: KindSpec, sensors_m: Floats, of: Ints | slice) -> None:
        self._margin, self._of = kind.margin or math.inf, of
        self._kind, self._sensors_m = kind, sensors_m
        self._levels = deque([np.full(len(sensors_m[of]), np.nan)], maxlen=LEVEL_DAYS)
        self._lately, self._humidity_moved, self._humidity_off = Trailing(), Trailing(), Trailing()
        self._last_humidity = np.full((1, len(sensors_m)), np.nan)

    @cached_property
    def _neighbours(self) -> Neighbours:
        return Neighbours(self._kind, self._sensors_m, self._of)

    def take_over(self, earlier: "Screen", before: Ints) -> None:
        """Keeps what it knew of each sensor, which was its sensor `before`, or is new if that is -1."""
        count = len(earlier._sensors_m)
        column = np.full(count + 1, -1)
        screened = np.arange(count)[earlier._of]
        column[screened] = np.arange(len(screened))
        own = column[before[self._of]]
        self._levels.clear()
        self._levels.extend(carried(each, own) for each in earlier._levels)
        self._lately, self._humidity_off = (
            each.reordered(own) for each in (earlier._lately, earlier._humidity_off)
        )
        self._humidity_moved = earlier._humidity_moved.reordered(before)
        self._last_humidity = carried(earlier._last_humidity, before)

    def day(self, readings: Floats, humidity: Floats) -> Screened:
        level, readings = np.nan_to_num(median(np.array(self._levels), 0, 2)), readings.clip(0)
        around, readings = self._neighbours.around(readings), readings[:, self._of]
        odd = np.abs(readings - around) > self._margin
        apart = self._neighbours.apart(np.where(odd, np.nan, readings), around)
        self._levels.append(median(apart, 0, DAY_HOURS_MIN))
        failing = odd | (np.abs(level) > FAILING) | (np.abs(self._lately.of(apart) - level) > FAILING)
        return Screened(np.where(failing, np.nan, readings), failing, level, self._believed(humidity))

    def _believed(self, humidity: Floats) -> Floats:
        """Stuck hygrometers are left out first, so that they cannot outvote the sound ones."""
        steps = np.abs(np.diff(humidity, axis=0, prepend=self._last_humidity))
        self._last_humidity = humidity[-1:]
        moving = np.where(self._humidity_moved.of(steps) < HUMIDITY_STILL, np.nan, humidity)
        around, own = self._neighbours.around(moving), moving[:, self._of]
        off = np.abs(own - around)
        doubted = np.isnan(own) | (off > HUMIDITY_OFF) | (self._humidity_off.of(off) > HUMIDITY_OFF_LATELY)
        return np.asarray(np.where(doubted, around, own))
