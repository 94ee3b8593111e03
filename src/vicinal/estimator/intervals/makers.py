"""The least that a bound can be, given how its own sensor has read beside its neighbours.

Hold-outs and witnesses are live sensors. Devices fail by maker and by carrier, so the silent ones may all be
noisier than those, or all read a share of what they do.
"""

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.spread import KNOT_Z
from vicinal.estimator.columnwise import accumulate, sums_over, zeroed
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.transforms import KNEE, ROOT, RootScale
from vicinal.estimator.history import History
from vicinal.estimator.kriging.neighbourhoods import nearest
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.recalibration import Conversion

MEMORY, STEPS_MIN = 30, 3
"""In steps from one window to the next."""
SLACK = np.array([1.2, 1.5])[:, None, None]
"""On the scatter, for sensors and for districts."""
SD_PER_SIZE = np.sqrt(np.pi / 2)
"""Mean sizes are kept, since one spike would swell a mean square for long."""
AROUND, PEERS_MIN = 12, 2
GAIN_BLOCKS, GAIN_SLACK = 8, 1.2
"""A gain is taken from so many of the newest blocks that hold the sensor."""
GAIN_MAX, NEAR_ZERO = 3.0, KNEE / 4
"""A greater ratio, or one of values under the second, is no gain."""
SIDES = np.array([-1.0, 1.0])[:, None]
WEIGHT, STEP, SWAY, LEVEL, APART, LAST = range(6)


class Makers:
    def __init__(self, members: Members, geometry: Geometry, history: History) -> None:
        self._members, self._geometry, self._history = members, geometry, history
        self.sums = np.zeros((6, geometry.sensors), np.float32)
        """On the model's scale: fading sums of 1, of the size of each sensor's step beside its neighbours'
        steps, of the size of its `APART`, and of its value. Then how far those steps have lately taken it
        from its usual place, and its value in the newest window."""
        self.sums[LAST] = np.nan

    def observe(self, readings: Floats, follows_on: bool) -> None:
        """For each new window. `readings` is NaN where silent, and has the leaps that the history cuts."""
        sums = self.sums
        if follows_on:
            own = self._beside_peers(readings.astype(np.float32) - sums[LAST])
            stepped, own = own == own, zeroed(own)
            sums[:LAST] *= np.where(stepped, np.float32(1 - 1 / MEMORY), np.float32(1))
            sums[APART] += own
            for row, term in enumerate(
                (stepped.astype(np.float32), np.abs(own), np.abs(sums[APART]), readings)
            ):
                np.add(sums[row], term, out=sums[row], where=stepped, casting="same_kind")
        sums[LAST] = readings

    def _beside_peers(self, steps: Floats) -> Floats:
        geometry, heard = self._geometry, steps == steps
        if geometry.clustered:
            total = geometry.by_cluster(zeroed(steps)).take(geometry.cluster) - steps
            count = geometry.by_cluster(heard).take(geometry.cluster) - 1.0
        else:
            total, count = (each[0] for each in sums_over(steps[None], geometry.beside[:, 1:]))
        return np.asarray(steps - total / np.where(count >= PEERS_MIN, count, np.nan), np.float32)

    def forget(self, sensors: Ints) -> None:
        self.sums[:LAST, sensors], self.sums[LAST, sensors] = 0, np.nan

    def convert(self, conversion: Conversion) -> None:
        sensors, slope, intercept, _ = conversion
        self.sums[STEP:LAST, sensors] *= slope
        self.sums[LEVEL, sensors] += intercept * self.sums[WEIGHT, sensors]
        self.sums[LAST, sensors] = np.nan

    def reach(self, window: int, values: Floats, field: PosteriorField) -> Floats:
        """(scopes, 2, KNOTS, targets), in real units: a target's reach, and what its district has for it."""
        _, district = np.unique(self._members.district[field.targets], return_inverse=True)

        def share(joint: Floats, each: Floats) -> Floats:
            return np.asarray(each * (joint / np.bincount(district, each).clip(1e-12))[district])

        scale, own = self._members.scale, self._scatter(field)
        shift = GAIN_SLACK * self._shift(window, values, field)
        # Its noise goes with what it reads.
        middle = scale.forward(scale.backward(field.mean) + shift)
        sd = np.sqrt(own**2 + (field.variance - field.own) * (own > 0))
        sds = np.array([sd, share(np.sqrt(np.bincount(district, own**2)), own)])
        ends = scale.backward(middle + SIDES[:, None] * (SLACK * KNOT_Z[:, None] * sds[:, None])[:, None])
        shifts, net = (SIDES * shift).clip(0), (SIDES * np.bincount(district, shift)).clip(0)
        shifts = np.array([shifts, list(map(share, net, shifts))])
        return np.asarray(np.abs(ends - scale.backward(middle)) + shifts[:, :, None])

    def _scatter(self, field: PosteriorField) -> Floats:
        """The deviation of each target about its neighbours, over as long as it has been silent."""
        weight, *sums = self.sums[:APART, field.targets].astype(np.float64)
        step, sway, level = sums / np.where(weight >= STEPS_MIN, weight, np.inf)
        step, late = step / np.sqrt(2), np.minimum(field.age / MEMORY, 1)
        sd = SD_PER_SIZE * np.sqrt(step**2 + late * (sway**2 - step**2).clip(0))
        if isinstance(scale := self._members.scale, RootScale):
            # Noise that is a share of the reading grows faster than the root scale allows for.
            risen = (scale.backward(field.mean).clip(0) + KNEE) / (scale.backward(level).clip(0) + KNEE)
            sd *= np.maximum(risen, 1) ** ROOT
        return np.asarray(sd)

    def _shift(self, window: int, values: Floats, field: PosteriorField) -> Floats:
        """What each target reads over its estimate, if its offset from the live sensors around is a gain.

        That is nothing until the level moves.
        """
        geometry, scale, live = self._geometry, self._members.scale, np.flatnonzero(values == values)
        if not isinstance(scale, RootScale) or not len(live) or not self._history.rows:
            return np.zeros(len(field.targets))
        clusters, home = np.unique(geometry.cluster[field.targets], return_inverse=True)
        rim, around = np.unique(
            nearest(geometry.tree, live, geometry.clusters.xy[clusters], AROUND)[1], return_inverse=True
        )
        means = self._history.before(window, np.r_[rim, field.targets]).values()
        total, count = sums_over(means, around)
        own, theirs = means[:, len(rim) :], (total / np.where(count > 0, count, np.nan)).take(home, axis=1)
        both = ~np.isnan(own + theirs)
        used = both & (accumulate(both.astype(np.int8)) <= GAIN_BLOCKS)
        own, theirs = (zeroed(each * used).sum(axis=0) / used.sum(axis=0).clip(1) for each in (own, theirs))
        rise = scale.backward(field.mean - own + theirs) - scale.backward(theirs)
        then = scale.backward(own)
        gain = (then.clip(NEAR_ZERO) / scale.backward(theirs).clip(NEAR_ZERO)).clip(1 / GAIN_MAX, GAIN_MAX)
        return np.where(used.any(axis=0), then + gain * rise - scale.backward(field.mean), 0)
