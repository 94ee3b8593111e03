"""How strong a source can be, given what the live sensors nearest to it have risen since the silence began.

A source adds A·exp(−r²/2σ²). For each place and σ, the greatest A is the one that best fits those sensors'
rises over the weather further out, plus that figure's error. Only the true source must pass this test, so
trying many places needs no allowance.
"""

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.estimator.columnwise import nanmedian, zeroed
from vicinal.estimator.covariance.geometry import Geometry, distinct
from vicinal.estimator.covariance.transforms import Scale
from vicinal.estimator.history import History
from vicinal.estimator.kriging.neighbourhoods import nearest

NEAR, THINNED, LIVE_MIN = 16, 4, 4
"""So many live sensors test a source. As many again, of one in `THINNED`, show the weather further out."""
DOUBT, SHARED, SD_MIN = 2.5, 0.25, 0.001
"""The test's margin in deviations, the share of the weather's variance that neighbours have in common, and
its least deviation, as a share of the stated strength."""
LONE_WIDTHS = 1.0
"""If the second nearest live sensor is further by so many widths of a source, the nearest would rule a
source out by itself. It may be blocked, so a source that passes without it passes."""
ALL_MAX = 2000
"""Of more live sensors, only those in the clusters around the targets are looked at."""
SAMPLE, QUANTILE, QUANTILE_Z = 64, 0.8, 1.28
"""The deviation is taken from this quantile of the rises' sizes around so many places."""


class Rises:
    """One kind's in one window. `read` is in real units, and NaN for a sensor that is not believed."""

    def __init__(
        self, geometry: Geometry, history: History, scale: Scale, window: int, read: Floats, targets: Ints
    ) -> None:
        self._geometry, self._history, self._scale = geometry, history, scale
        is_live = ~np.isnan(read)
        is_live[targets] = False
        live = _around(geometry, is_live, targets)
        self._window, self._read, self._live = window, read, live
        self._thinned = live[:: np.clip(len(live) // NEAR, 1, THINNED)]

    def _nearest(self, among: Ints, at_m: Floats, count: int) -> tuple[Floats, Ints]:
        away, near = nearest(self._geometry.tree, among, at_m / self._geometry.spacing_m, count)
        return away * self._geometry.spacing_m, near

    def xy_m(self, sensors: Ints) -> Floats:
        return np.asarray(self._geometry.sites.xy.take(sensors, axis=0) * self._geometry.spacing_m)

    def depth_m(self, at_m: Floats) -> Floats:
        """From the nearest live sensor."""
        if not len(self._live):
            return np.full(len(at_m), self._geometry.span * self._geometry.spacing_m)
        return self._nearest(self._live, at_m, 1)[0][:, 0]

    def greatest(self, at_m: Floats, age: Floats, widths_m: Floats, stated: float) -> tuple[Floats, Floats]:
        """(widths, places): the greatest peak that passes. Then how far off the weather was taken."""
        if len(self._live) < LIVE_MIN:
            return np.full((len(widths_m), len(age)), 1e6 * stated), np.full(len(age), np.inf)
        near_m, near = self._nearest(self._live, at_m, NEAR)
        # Places that lie within a source's width of each other have the same weather.
        _, first, cell = np.unique(
            at_m // widths_m[-1] @ (1 << 24, 1), return_index=True, return_inverse=True
        )
        far_m, far = self._nearest(self._thinned, at_m[first], NEAR)
        beyond_m = far_m[cell, far.shape[1] // 2]
        rise, sd = self._over_weather(near, far[cell], age, stated)

        fading = (-0.5 / widths_m**2).astype(np.float32)[:, None, None]
        trace = np.exp((fading * np.square(near_m.T, dtype=np.float32, order="C")).clip(-30))
        trace -= np.exp((fading * np.square(beyond_m, dtype=np.float32)).clip(-30))
        trace = trace.clip(0) * (rise == rise)
        rise, sd = zeroed(rise), np.hypot(sd, SD_MIN * stated)
        peaks = _passing(trace, rise, sd)
        lone = np.flatnonzero(near_m[:, 1] - near_m[:, 0] > LONE_WIDTHS * widths_m[-1])
        peaks[:, lone] = np.maximum(peaks[:, lone], _passing(trace[:, 1:, lone], rise[1:, lone], sd[lone]))
        return peaks, beyond_m

    def _over_weather(self, near: Ints, far: Ints, age: Floats, stated: float) -> tuple[Floats, Floats]:
        """(near, places): their rises in each place's `age`, over the median `far` one. Then deviations."""
        sensors = distinct(near, far)
        column = np.zeros(sensors[-1] + 1, np.int64)
        column[sensors] = np.arange(len(sensors))
        near, far, past = column[near], column[far], self._history.before(self._window, sensors)
        first, span = np.unique(np.searchsorted(past.edges[:-1], age), return_inverse=True)
        end = np.maximum(np.searchsorted(past.edges[1:], 1.5 * past.edges[first] + 3), first + 1)
        # With no past from before the silence, it goes by the sensors' levels.
        then = np.where(
            (first < len(past.fullest))[:, None], self._scale.backward(past.means(first, end, 0)), 0
        )
        risen, row = (self._read[sensors] - then).astype(np.float32), span[:, None] * len(sensors)
        rise = risen.take(row + near) - nanmedian(risen.take(row + far))[:, None]

        some = slice(None, None, len(age) // SAMPLE + 1)
        sizes = np.abs(risen[:, near[some]] - nanmedian(risen[:, far[some]])[..., None]).reshape(
            len(first), -1
        )
        heard = np.count_nonzero(sizes == sizes, axis=1)
        sd = np.sort(sizes)[np.arange(len(first)), (QUANTILE * heard).astype(int)] / QUANTILE_Z
        return rise.T.copy(), np.where(heard >= LIVE_MIN, sd, stated)[span]


def _passing(trace: Floats, rise: Floats, sd: Floats) -> Floats:
    """(widths, places): the peak that fits best, plus its error. `trace` is (widths, near, places)."""
    size, total = np.einsum("wnp,wnp->wp", trace, trace) + 1e-24, trace.sum(axis=1)
    shown = np.einsum("wnp,np->wp", trace, rise).clip(0)
    return np.asarray((shown + DOUBT * sd * np.sqrt((1 - SHARED) * size + SHARED * total**2)) / size)


def _around(geometry: Geometry, is_live: Bools, targets: Ints) -> Ints:
    """The live sensors that may be nearest to a target, since a tree of all takes long to build."""
    live = np.flatnonzero(is_live)
    if len(live) < ALL_MAX or len(live) < 2 * len(targets):
        return live
    near = np.zeros(len(geometry.clusters), bool)
    near[geometry.beside[distinct(geometry.beside[distinct(geometry.cluster[targets])])]] = True
    around = live[near[geometry.cluster[live]]]
    return around if len(around) >= NEAR * THINNED else live
