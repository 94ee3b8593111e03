"""How far the sensors that send only means over several windows have read from those around them.

Such a station has no window in the history, so its estimate is that of a typical sensor in its place. Its
means are not screened, and so must not move that estimate, which could open an alert. They widen its bound.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.timing import DAY_S
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.members import Members
from vicinal.estimator.recalibration import Conversion

AROUND = 8
SLACK = 1.5
"""A window lies further off than the mean that holds it."""
SIDES = np.array([-1.0, 1.0])[:, None]


class Stations:
    def __init__(self, members: Members, geometry: Geometry, history: History) -> None:
        self._members, self._geometry, self._history = members, geometry, history
        self.newest = np.full(geometry.sensors, -np.inf)
        """The last window of each sensor's newest mean."""
        self.apart = np.zeros((2, 2, geometry.sensors), np.float32)
        """On the model's scale: its furthest below and above, on that day and on its day before."""

    def observe(self, window: int, means: tuple[Ints, Floats, Ints]) -> None:
        """`means` are as in `Observations`. They may come again, and in any order."""
        members, geometry, (sensors, read, lengths) = self._members, self._geometry, means
        _, stations, mine = np.intersect1d(members.sensors, sensors, assume_unique=True, return_indices=True)
        if not len(stations):
            return
        day = window * members.window_s // DAY_S
        older = stations[self.newest[stations] * members.window_s < day * DAY_S]
        self.apart[1][:, older], self.apart[0][:, older] = self.apart[0][:, older], 0
        self.newest[stations] = np.maximum(self.newest[stations], window)
        for length in np.unique(lengths[mine]).tolist():
            others, these = self._over(window + 1 - length, window + 1), lengths[mine] == length
            if len(heard := np.flatnonzero(~np.isnan(others))):
                at = stations[these]
                around = others[nearest(geometry.tree, heard, geometry.sites.xy[at], AROUND)[1]].mean(axis=1)
                offset = members.scale.forward(read[mine[these]].astype(np.float64)) - around
                self.apart[0][:, at] = np.maximum(self.apart[0][:, at], SIDES * offset)

    def forget(self, sensors: Ints) -> None:
        self.newest[sensors], self.apart[..., sensors] = -np.inf, 0

    def convert(self, conversion: Conversion) -> None:
        """Each keeps the room that it had too, in case the change stands for a new device."""
        sensors, slope, _, move = conversion
        apart = self.apart[..., sensors]
        converted = np.where(np.isfinite(self.newest[sensors]), slope * apart + SIDES * move, 0)
        self.apart[..., sensors] = np.maximum(apart, converted)

    def reach(self, targets: Ints) -> Floats:
        """(2, targets), on the model's scale: how far below and above its estimate each may read."""
        return np.asarray(SLACK * self.apart[..., targets].max(axis=0))

    def _over(self, first: int, end: int) -> Floats:
        """Each sensor's mean in the blocks that hold these windows."""
        history, edges = self._history, np.array(self._history.edges)
        rows = np.array(history.rows, np.int64)[(edges[:-1] < end) & (edges[1:] > first)]
        total, count = (
            each[rows, : self._geometry.sensors].sum(axis=0) for each in (history.total, history.count)
        )
        return np.asarray(total / np.where(count > 0, count, np.nan))
