"""The gain and offset that each sensor's history is in, so that estimates follow the operator's calibration.

The model works on calibrated values, since those are what agree with the neighbours'. When a calibration
changes, the sensor's past is converted as if it had gone on reading alike. But the change may stand for a new
device, whose calibrated values go on alike instead. So until it is heard again, its bound allows for both,
and then it is learned afresh. The past of a device that is known to have been swapped is dropped at once.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.estimates import Observations
from vicinal.core.timing import FOREVER
from vicinal.estimator.columnwise import nanmean
from vicinal.estimator.history import History
from vicinal.estimator.members import Members

UNCORRECTED = np.array([[1.0], [0.0], [0.0]])
DOUBTED = 0.6
"""The deviation of the error that a change may cause, as a share of the change."""
NEGLIGIBLE = 0.1
"""A change of this share of the sensor's usual step is not doubted."""


class AppliedCalibrations:
    def __init__(self, members: Members, history: History) -> None:
        self._members, self._history = members, history
        self.applied = np.full((3, len(members.sensors)), np.nan)
        """Gains, offsets and the dates of swaps. NaN until a window has shown them."""
        self.since = -FOREVER
        """The window from which they were taken."""
        self.doubt = np.zeros(len(members.sensors))
        """A deviation on the model's scale."""

    def follow(self, window: int, seen: Observations) -> tuple[Ints, Ints]:
        """Takes up the window's calibration, unless it has a later one.

        Returns the sensors that it converted, and those of them that have a new device.
        """
        wanted = self._of(seen)
        if (new := np.isnan(self.applied[0])).any():
            self.applied[:, new], self.since = wanted[:, new], max(window, self.since)
        changed = np.flatnonzero(self.differ(seen) & (window >= self.since))
        swapped = changed[wanted[2, changed] > self.applied[2, changed]]
        if len(changed):
            gain = wanted[0, changed] / self.applied[0, changed]
            offset = wanted[1, changed] - gain * self.applied[1, changed]
            scale, before = self._members.scale, self._history.means(changed)
            after = scale.forward(gain * scale.backward(before) + offset)
            self._history.rewrite(changed, after)
            shift, steps = np.abs(nanmean(after - before)), nanmean(np.abs(np.diff(after, axis=0)))
            self.doubt[changed] += DOUBTED * shift * (shift > NEGLIGIBLE * steps)
            self.applied[:, changed], self.since = wanted[:, changed], window
            self.doubt[swapped] = 0
        return changed, swapped

    def differ(self, seen: Observations) -> Bools:
        """The sensors whose history is in another calibration than this window."""
        return np.asarray((self._of(seen) != self.applied).any(axis=0))

    def superseded(self, window: int, values: Floats) -> Ints:
        """The sensors whose converted past is to be dropped, now that they have been heard.

        Those still silent go too once most have lost theirs, since nothing would tie it to the present.
        """
        doubted = self.doubt > 0
        dropped = doubted & ~np.isnan(values) & (window >= self.since)
        if dropped.any():
            left = self._history.holds(before=self.since) & ~dropped
            dropped |= doubted & (left.mean() < 0.5)
            self.doubt *= ~dropped
        return np.flatnonzero(dropped)

    def _of(self, seen: Observations) -> Floats:
        found = np.repeat(UNCORRECTED, self.applied.shape[1], axis=1)
        for row, given in zip(found, (*(seen.calibration or (None, None)), seen.swapped_s), strict=True):
            if given is not None:
                row[:] = given.take(self._members.sensors)
        return found
