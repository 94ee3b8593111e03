"""The last few minutes of a gateway's readings, from which it learns."""

import numpy as np

from vicinal.core.arrays import Floats, Ints

READINGS = 200


class History:
    def __init__(self, sensors: int, readings: int) -> None:
        depth = max(-(-READINGS // readings), 2)
        self._ring = np.full((depth, sensors, readings), np.nan, np.float32)
        self._held = [-1] * depth
        self._suspects: list[tuple[int, ...]] = [()] * depth
        self.newest = -1
        self.added = 0
        """How many windows it has ever been given."""

    def put(self, window: int, readings: Floats, suspects: tuple[int, ...] = ()) -> None:
        """A window that is older than those it holds is ignored."""
        place = window % len(self._held)
        if window > self.newest - len(self._held):
            self.added += self._held[place] != window
            self._ring[place], self._held[place], self._suspects[place] = readings, window, suspects
            self.newest = max(self.newest, window)

    def before(self, window: int, count: int) -> Floats:
        """(sensors, count): the last readings before `window`."""
        depth, sensors, readings = self._ring.shape
        if self._held[(window - 1) % depth] != window - 1 or window == 0:
            return np.full((sensors, count), np.nan, np.float32)
        last = self._ring[(window - 1) % depth]
        if count <= readings:
            return np.asarray(last[:, readings - count :])
        return np.concatenate([self.before(window - 1, count - readings), last], axis=1)

    def recent(self, rows: Ints) -> Floats:
        """(rows, readings of several windows), oldest first. NaN where unheard or suspect."""
        depth, sensors, readings = self._ring.shape
        first = min(window for window in self._held if window > max(self.newest - depth, -1))
        series = np.full((sensors, self.newest + 1 - first, readings), np.nan)
        for window in self._held:
            if window >= first:
                series[:, window - first] = self._ring[window % depth]
                if suspects := self._suspects[window % depth]:
                    series[list(suspects), window - first] = np.nan
        return series.reshape(sensors, -1)[rows]
