"""The gain and offset that each sensor's history is in, so that estimates follow the operator's calibration.

The model works on calibrated values, since those are what agree with the neighbours'. When a calibration
changes, the sensor's past is converted as if it had gone on reading alike. But the change may stand for a new
device, whose calibrated values go on alike instead. So until it is heard again, its bound allows for both.
Then it keeps its past, unless the reading speaks clearly against that. The past of a device that is known to
have been swapped is dropped at once.
"""

from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Observations
from vicinal.core.timing import FOREVER
from vicinal.estimator.columnwise import median, nanmean, nanmedian, zeroed
from vicinal.estimator.covariance.kernel import RESOLUTION
from vicinal.estimator.history import History
from vicinal.estimator.members import Members

UNCORRECTED = np.array([[1.0], [0.0], [0.0]])
DOUBTED = 0.6
"""The deviation of the error that a change may cause, as a share of the change."""
NEGLIGIBLE = 0.1
"""A change of this share of the sensor's usual step is not doubted."""
CLEAR = 3.0
"""A past is dropped if the log likelihood of a new device exceeds that of the same one by this much."""
STEPS, SETTLED_MAX = 8, 300
"""So many of a sensor's newest blocks give its usual step, and so many other sensors the weather's course."""


class Conversion(NamedTuple):
    """What a change of calibration does to some sensors, on the model's scale and near their usual level."""

    sensors: Ints
    slope: Floats
    intercept: Floats
    move: Floats
    """How much further above the cell's median each would read, if it had stood at that median."""


class AppliedCalibrations:
    def __init__(self, members: Members, history: History) -> None:
        self._members, self._history = members, history
        self.applied = np.full((3, len(members.sensors)), np.nan)
        """Gains, offsets and the dates of swaps. NaN until a window has shown them."""
        self.since = -FOREVER
        """The window from which they were taken."""
        self.doubt = np.zeros(len(members.sensors))
        """A deviation on the model's scale."""

    def follow(self, window: int, seen: Observations) -> tuple[Conversion, Ints] | None:
        """Takes up the window's calibration, unless it has a later one. None if that changes nothing.

        Returns what it converted, and which of those sensors have a new device.
        """
        wanted, scale = self._of(seen), self._members.scale
        if (new := np.isnan(self.applied[0])).any():
            self.applied[:, new], self.since = wanted[:, new], max(window, self.since)
        if not len(changed := np.flatnonzero(self.differ(seen) & (window >= self.since))):
            return None
        swapped = changed[wanted[2, changed] > self.applied[2, changed]]
        gain = wanted[0, changed] / self.applied[0, changed]
        offset = wanted[1, changed] - gain * self.applied[1, changed]

        def converted(values: Floats) -> Floats:
            return scale.forward(gain * scale.backward(values) + offset)

        before, middle = self._history.means(changed), self._middle()
        self._history.rewrite(changed, after := converted(before))
        shift, steps = np.abs(nanmean(after - before)), nanmean(np.abs(np.diff(after, axis=0)))
        self.doubt[changed] += np.where(shift > NEGLIGIBLE * steps, DOUBTED * shift, 0)
        self.applied[:, changed], self.since = wanted[:, changed], window
        self.doubt[swapped] = 0
        level = np.where(np.isnan(before).all(axis=0), middle, nanmean(before))
        slope = gain * scale.slope(level) / scale.slope(converted(level))
        intercept = converted(level) - slope * level
        return Conversion(changed, slope, intercept, slope * middle + intercept - self._middle()), swapped

    def _middle(self) -> float:
        """The median of the sensors' mean levels in the history, or zero if it is empty."""
        held = np.flatnonzero(self._history.holds())
        return float(median(nanmean(self._history.means(held)))) if len(held) else 0.0

    def differ(self, seen: Observations) -> Bools:
        """The sensors whose history is in another calibration than this window."""
        return np.asarray((self._of(seen) != self.applied).any(axis=0))

    def superseded(self, window: int, values: Floats) -> Ints:
        """Ends the doubt of the sensors that have been heard. Returns those whose past is to be dropped.

        Those still silent go too once most have lost theirs, since nothing would tie it to the present.
        """
        doubted, dropped = self.doubt > 0, np.zeros(len(values), bool)
        if window >= self.since and len(heard := np.flatnonzero(doubted & ~np.isnan(values))):
            dropped[heard] = self._look_new(window, values, heard)
            self.doubt[heard] = 0
        if dropped.any():
            left = self._history.holds(before=self.since) & ~dropped
            if 2 * left.sum() < self._history.holds().sum():
                dropped |= self.doubt > 0
                self.doubt[:] = 0
        return np.flatnonzero(dropped)

    def _look_new(self, window: int, values: Floats, sensors: Ints) -> Bools:
        """Whether each has stepped away from its converted past by about as much as that was moved."""
        settled = np.flatnonzero((self.doubt == 0) & ~np.isnan(values))
        settled = settled[:: len(settled) // SETTLED_MAX + 1]
        past, others = (self._history.before(window, each).values() for each in (sensors, settled))
        if not len(past):
            return np.zeros(len(sensors), bool)
        blocks = np.isnan(past).argsort(axis=0, kind="stable")[:STEPS]
        newest = np.take_along_axis(past, blocks, 0)
        course = zeroed(nanmedian(values[settled] - others))[blocks[0]] if len(settled) else 0
        steps = nanmean(np.abs(np.diff(newest, axis=0)))
        variance = np.pi / 2 * np.maximum(steps, median(steps)) ** 2 + RESOLUTION**2
        step, shift = np.abs(values[sensors] - newest[0] - course), self.doubt[sensors] / DOUBTED
        return np.asarray(step**2 - (step - shift) ** 2 > 2 * CLEAR * variance)

    def _of(self, seen: Observations) -> Floats:
        found = np.repeat(UNCORRECTED, self.applied.shape[1], axis=1)
        for row, given in zip(found, (*(seen.calibration or (None, None)), seen.swapped_s), strict=True):
            if given is not None:
                row[:] = given.take(self._members.sensors)
        return found
