"""The true value of every result, by arithmetic that shares no code with the gateway or the publisher.

The one exception is the formulas of derived kinds, which tests hold to other libraries' values.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.channels import is_leq, limits_of
from vicinal.core.quantities.kinds import CHANNELS, DEFAULT_KINDS, DERIVED_FROM, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import covering_slots, mean_periods_s
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame
from vicinal.results.derived import derived_value


@dataclass(frozen=True)
class Truth:
    """One window. The first three arrays have an entry for each row of the `ResultNumbering`."""

    window: int
    value: Floats
    """The average, or Leq. NaN if any reading that it covers was never taken, as in real recordings."""
    count: Ints
    """How many of its readings exist."""
    magnitude: Floats
    """The mean size of its readings, which sets how far rounding may move an exact result."""
    city_range: Floats
    """(CHANNELS,): the highest true sensor value in the city, less the lowest."""


class ResultNumbering:
    """Numbers a whole city's results: the sensor rows of its layout, and then the district rows."""

    def __init__(self, city: City, timing: Timing, kinds: Kinds = DEFAULT_KINDS) -> None:
        self.city, self.timing = city, timing
        self.layout = layout = Layout(city, len(city), timing, kinds)
        self.sensor_rows = len(layout.row_sensor)
        self.channel = np.concatenate([layout.row_channel, layout.published.channel]).astype(np.int64)
        self.owner = np.concatenate([layout.row_sensor, layout.published.district])
        self.size = np.concatenate([np.ones(self.sensor_rows, np.int64), layout.published.size])
        self.readings = self.size * timing.readings
        self.scope = (np.arange(len(self.channel)) >= self.sensor_rows).astype(np.int64)
        self.is_leq = is_leq(self.channel)
        self.is_derived = np.isin(self.channel, [spec.code for spec in kinds.derived])
        channels = np.unique(self.channel)
        self._column = np.full(CHANNELS, -1)
        self._column[channels] = np.arange(len(channels))
        self._rows = np.full((2, max(len(city), len(city.district_ids)), len(channels) + 1), -1, np.int32)
        firsts: dict[str, int] = {}
        device = np.array([firsts.setdefault(name, place) for place, name in enumerate(city.sensor_ids)])
        named = np.concatenate([device[layout.row_sensor], layout.published.district])
        self._rows[self.scope, named, self._column[self.channel]] = np.arange(len(self.channel))
        self._by_channel = [np.flatnonzero(layout.row_channel == channel) for channel in range(CHANNELS)]
        limits = limits_of(layout.kinds)[city.kind]
        self._low, self._high = limits[:, :1], limits[:, 1:]
        self._means = np.flatnonzero(period_s := mean_periods_s(city.traits))
        self._slots = covering_slots(city.traits[self._means], timing)
        self._longer = np.flatnonzero(period_s > timing.window_s)

    def __len__(self) -> int:
        return len(self.channel)

    def row_of(self, scope: Ints | int, owner: Ints, channel: Ints | int) -> Ints:
        """The rows of these results, or -1. A sensor's `owner` is the first place in the city with its id."""
        return np.asarray(self._rows[scope, owner, self._column[channel]])

    def name(self, row: int) -> str:
        scope, ids = (
            ("district", self.city.district_ids) if self.scope[row] else ("sensor", self.city.sensor_ids)
        )
        return f"{scope} {ids[self.owner[row]]!r} {self.layout.kinds[self.channel[row]].name}"

    def rows_of(self, layout: Layout) -> tuple[Ints, Ints]:
        """The row here of each sensor row, and of each district row, of one cell."""
        sensors = np.array([min(self.city.places(name)) for name in layout.city.sensor_ids])
        districts = np.array([self.city.district_index[name] for name in layout.city.district_ids])
        return (
            self.row_of(0, sensors[layout.row_sensor], layout.row_channel),
            self.row_of(1, districts[layout.published.district], layout.published.channel),
        )

    def totals(self, by_sensor: Ints | Floats | Bools) -> Floats:
        """For each row, the sum of a figure over the sensors that it covers."""
        return self._with_districts(by_sensor[self.layout.row_sensor].astype(np.float64))

    def covered(self, by_reading: Floats) -> Floats:
        """(sensors, readings), with a mean's figure in each period that it covers.

        One that is longer than the window does not say what the window's value was, so it gives NaN.
        """
        if len(self._means):
            by_reading = by_reading.copy()
            by_reading[self._means] = np.take_along_axis(by_reading[self._means], self._slots, axis=1)
            by_reading[self._longer] = np.nan
        return by_reading

    def possible(self, frame: Frame) -> Bools:
        truth = self.covered(frame.truth)
        return (truth >= self._low) & (truth <= self._high)

    def truth(self, frame: Frame) -> Truth:
        possible = self.possible(frame)
        readings = np.where(possible, self.covered(frame.truth), np.nan).astype(np.float64)
        energies = 10 ** (readings[self.layout.row_sensor[len(self.city) :]] / 10)
        value = (
            self._with_districts(np.concatenate([readings.sum(axis=1), energies.sum(axis=1)])) / self.readings
        )
        value[self.is_leq] = 10 * np.log10(value[self.is_leq])
        known = [each[~np.isnan(each)] for each in map(value.take, self._by_channel)]
        city_range = np.array([np.ptp(each) if len(each) else 0.0 for each in known])
        sources = value[self.sensor_rows + self.layout.published.sources]
        value[self.is_derived] = derived_value(self.layout.kinds, self.channel[self.is_derived], *sources)
        city_range[self.channel[self.is_derived]] = city_range[DERIVED_FROM[0]]
        return Truth(
            frame.window,
            value,
            self.totals(possible.sum(axis=1)).astype(np.int64),
            self.totals(np.abs(readings).sum(axis=1)) / self.readings,
            city_range,
        )

    def _with_districts(self, by_row: Floats) -> Floats:
        totals = self.layout.total_sums(by_row)
        return np.concatenate([by_row, totals, totals[self.layout.published.sources].sum(0)])
