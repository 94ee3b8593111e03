"""The least reach of a bound, for errors that last: of habits, makers, steps, stations and strangers."""

from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Observations
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import KNOT_Z
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.history import History
from vicinal.estimator.intervals import steps, strangers
from vicinal.estimator.intervals.edges import SLACK
from vicinal.estimator.intervals.habits import BY_KNOT, Habits
from vicinal.estimator.intervals.makers import Makers
from vicinal.estimator.intervals.quantiles import DISTRICT, SENSOR
from vicinal.estimator.intervals.stations import Stations
from vicinal.estimator.kriging.districts import DistrictTotals
from vicinal.estimator.kriging.posterior import PosteriorField
from vicinal.estimator.members import Members
from vicinal.estimator.recalibration import Conversion

SIDES = np.array([-1.0, 1.0])[:, None, None]
DISTRICTS_MATTER = 0.015, 0.03
"""Districts for each silent sensor. Fewer cannot spoil a run, so their alerts wait for no mere move."""
STEP_SPARE = 0.15
"""The share of a step's room that is slack. In a large step it does for a district's usual error."""


class LastingErrors:
    def __init__(self, members: Members, geometry: Geometry, history: History) -> None:
        self._members, self._geometry, self._history = members, geometry, history
        self.habits, self.stations = Habits(members, geometry), Stations(members, geometry, history)
        self.makers = Makers(members, geometry, history)

    def observe(self, window: int, seen: Observations, read: Floats) -> None:
        """Call it once the history has the window. `read` has each sensor's reading, suspect or not."""
        self.habits.observe(window, read, seen.suspect.take(self._members.sensors))
        if seen.means:
            self.stations.observe(window, seen.means)

    def forget(self, sensors: Ints) -> None:
        if len(sensors):
            self.habits.forget(sensors)
            self.stations.forget(sensors)

    def convert(self, conversion: Conversion) -> None:
        self.habits.convert(conversion)
        self.stations.convert(conversion)
        self.makers.convert(conversion)

    def allowed_for(
        self, window: int, field: PosteriorField, values: Floats, read: Floats, sound: Bools, published: int
    ) -> PosteriorField:
        """The field with its `least`, which is (scopes, 2, KNOTS or 1, targets) in real units.

        Only `sound` targets have any, since a faulty one's estimate is that of a typical sensor.
        """
        members, scale, unheard = self._members, self._members.scale, np.isinf(field.age)
        estimate, silent_s = scale.backward(field.mean), np.minimum(field.age, 1e9) * members.window_s * sound

        def real(reach: Floats) -> Floats:
            return np.abs(scale.backward(field.mean + SIDES * reach) - estimate)

        likely = real(np.array([self.stations.reach(field.targets)[:, None] * sound] * 2))
        least = np.maximum(
            likely, BY_KNOT * real(self.habits.reach(window, values, field, silent_s)[:, :, None])
        )
        least = np.maximum(least, self.makers.reach(window, values, field) * sound)
        if stays := steps.reach(self._geometry, self._history, window, values, field, members.window_s):
            least = np.maximum(least, real(self._stayed(stays, field, published) * sound))
        if (unheard & sound).any():
            error = np.nan_to_num(real(np.array([KNOT_Z[:, None] * np.sqrt(field.variance)] * 2)))
            room = strangers.reach(members, unheard & sound, estimate, error, read, published)
            usual = self._like_the_heard(window, field.targets, unheard & sound, values, scale.forward(read))
            least = np.maximum(least, np.maximum(room, real(usual)))
        return replace(
            field, least=least if least.any() else None, likely_least=likely if likely.any() else None
        )

    def _like_the_heard(
        self, window: int, targets: Ints, unheard: Bools, values: Floats, read: Floats
    ) -> Floats:
        """A window may hear few of a slow network's sensors, so the others' last readings are asked too."""
        given = self._members, self._geometry, targets, unheard
        found, absent = strangers.like_the_heard(*given, values, read), np.flatnonzero(np.isnan(read))
        if len(read) - len(absent) >= min(strangers.SAMPLE, len(absent)) or not self._history.rows:
            return found
        values, read = values.copy(), read.copy()
        values[absent] = read[absent] = self._history.before(window, absent).last_heard(len(absent))
        return np.maximum(found, strangers.like_the_heard(*given, values, read))

    def _stayed(self, stays: steps.Stays, field: PosteriorField, published: int) -> Floats:
        """(scopes, 2, KNOTS, targets), on the model's scale."""
        members, error = self._members, SLACK * KNOT_Z[:, None] * np.sqrt(field.variance)
        found = np.array([stays.step + stays.sure * error] * 2)
        # Weather that went the other way can hide a typical move's worth of a step that was found.
        found[SENSOR] += stays.sure * stays.moved / steps.UNFOUND
        if members.spec.transform == "root":
            # Smoke rises unevenly, which swells the errors. Summed, they would hold back its alert.
            # So they count only up to `moved`, which the weather before the outage limits.
            calm = stays.sure[0] * np.minimum(error, stays.moved[0])
            found[DISTRICT, 0] = stays.step[0] + (calm - STEP_SPARE * stays.step[0]).clip(0)
        if not strength(members.spec):
            return found
        districts = len(np.unique(members.district[field.targets])) / max(published, 1)
        heeded = np.interp(districts, DISTRICTS_MATTER, (0, 1))
        moved = np.where(stays.moved > 0, stays.moved + error, 0)
        hidden = np.where(stays.hidden > 0, np.hypot(stays.hidden, error), 0)
        found[SENSOR] = np.maximum.reduce([found[SENSOR], moved, hidden])
        found[DISTRICT] = np.maximum(found[DISTRICT], np.maximum(heeded * stays.moved, stays.hidden))
        return found


def least(
    members: Members, field: PosteriorField, reach: Floats, districts: DistrictTotals
) -> tuple[Floats, Floats]:
    """(2, KNOTS or 1, targets) and the same for districts, from one of the field's two."""
    scale, district = members.scale, districts.of_target
    middle = scale.backward(field.mean)
    ends = np.maximum(middle + SIDES * reach[1], np.minimum(middle, members.spec.low))
    totals = np.array([[scale.totals(end, 0, district) for end in side] for side in ends])
    return reach[0], np.abs(totals - scale.totals(middle, 0, district))
