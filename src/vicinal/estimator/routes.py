"""The two ways from a kind's data to a `Field`: a fitted kernel, and for a small network, learned pairs."""

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints
from vicinal.core.estimates import Reason
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Kernel
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.history import History
from vicinal.estimator.intervals import abstain, holdout
from vicinal.estimator.kriging.posterior import Field, Neighbours, prepare, solve
from vicinal.estimator.small_network.kalman import SENSORS_MAX, Tracker
from vicinal.estimator.small_network.var import MEMORY

WINDOWS_MIN = 3
KERNEL_AGE_MAX = 4
"""In windows. An older kernel is refitted before it is used."""
IDLE_EVERY, BUSY_EVERY = 4, 2
"""Windows from one refit and shadow outage to the next: with nothing silent, and otherwise."""
YOUNG = 24
NEWLY_SILENT_MAX = 0.03
PAIRS_STEPS_MIN = 150
PAIRS_SPAN_S = 7 * 86_400
"""Learned pairs hold only over the conditions that they have met, so they must remember a week."""
EPISODE_MIN, EPISODE_MAX = 4, 100
BLACKOUT_CHANCE = 0.15


class KernelRoute:
    def __init__(self, geometry: Geometry) -> None:
        self.history = History(geometry)
        self.kernel: Kernel | None = None
        self._geometry = geometry
        self._fitter = Fitter(geometry)
        self._rehearsed = -np.inf
        self._untried = False
        """A refit has left its shadow outage to a later call."""

    def estimate(self, window: int, values: Floats, targets: Ints, age: Floats) -> Field | None:
        """None while there is too little to fit."""
        if not self._geometry.clustered and len(self.history.rows) < WINDOWS_MIN:
            return None
        if self.kernel is None or abs(window - self.kernel.window) > KERNEL_AGE_MAX:
            self._refit(window, values)
        if self.kernel is None:
            return None
        return solve(self._geometry, self.history, self.kernel, window, values, targets)

    def rehearse(self, window: int, values: Floats, age: Floats, random: np.random.Generator) -> Field | None:
        """Refits, or estimates a shadow outage in the window after that.

        It does both at once if it is not called in every window, or must refit in each.
        """
        in_step, self._rehearsed = window == self._rehearsed + 1, window
        since = abs(window - self.kernel.window) if self.kernel else KERNEL_AGE_MAX
        busy_every = 1 if len(self.history.rows) < YOUNG else BUSY_EVERY
        every = busy_every if (age > 0).any() else IDLE_EVERY
        if stale := since >= every:
            self._refit(window, values)
        due = since == 1 if in_step and every > 1 else stale or self._untried
        self._untried = stale and not due
        return self.shadow(window, values, age, random) if due else None

    def shadow(self, window: int, values: Floats, age: Floats, random: np.random.Generator) -> Field | None:
        shadow = holdout.choose(self._geometry, ~np.isnan(values), age, random)
        if self.kernel is None or shadow is None:
            return None
        return solve(self._geometry, self.history, self.kernel, window, values, shadow.targets, shadow.age)

    def prepare(self, window: int, values: Floats, age: Floats) -> None:
        """Factors the coming window's systems, unless many sensors fell silent in each of the last two."""
        newly = min(np.count_nonzero(age == windows) for windows in (1, 2))
        if self.kernel and age.any() and newly <= NEWLY_SILENT_MAX * np.count_nonzero(age):
            prepare(self._geometry, self.history, self.kernel, window, values, np.flatnonzero(age))

    def vouch(self, field: Field, values: Floats) -> Ints:
        return abstain.of_kernel(self._geometry, field, values)

    def _refit(self, window: int, values: Floats) -> None:
        self.kernel = (
            self._fitter.fit(self.history, window, self.history.columns(values), self.kernel) or self.kernel
        )


class PairsRoute:
    def __init__(self, geometry: Geometry, window_s: int) -> None:
        self.tracker: Tracker | None = None
        self._geometry, self._window_s = geometry, window_s
        self._steps_min = max(PAIRS_STEPS_MIN, PAIRS_SPAN_S / window_s)
        self._suited = geometry.sensors <= SENSORS_MAX and self._steps_min <= MEMORY

    def observe(self, window: int, values: Floats) -> None:
        if self.tracker:
            try:
                self.tracker.observe(window, values)
            except np.linalg.LinAlgError:
                self.tracker = None
        elif self._suited and not np.isnan(values).all():
            self.tracker = Tracker(window, values, self._window_s)

    def ready(self, window: int) -> bool:
        tracker = self.tracker
        return tracker is not None and tracker.steps >= self._steps_min and window >= tracker.belief.window

    def estimate(self, window: int, values: Floats, targets: Ints, age: Floats) -> Field | None:
        if self.tracker is None:
            return None
        return self._field(values, targets, age, *self.tracker.estimate(window, values, targets))

    def rehearse(self, window: int, values: Floats, age: Floats, random: np.random.Generator) -> Field | None:
        """Carries the running shadow outage on, or begins one."""
        tracker, live = self.tracker, ~np.isnan(values)
        if tracker is None or tracker.belief.window != window:
            return None
        if not len(tracker.hidden):
            shadow = holdout.choose(self._geometry, live, age, random)
            if shadow is None or random.random() < BLACKOUT_CHANCE:
                tracker.hide(np.arange(len(live)), EPISODE_MIN)
            else:
                tracker.hide(shadow.targets, int(np.clip(shadow.age, EPISODE_MIN, EPISODE_MAX)))
        targets, (windows, mean, covariance) = tracker.hidden, tracker.shadow()
        kept = np.flatnonzero(live[targets])
        if not len(kept):
            return None
        return self._field(
            values, targets[kept], np.full(len(kept), windows), mean[kept], covariance[np.ix_(kept, kept)]
        )

    def vouch(self, field: Field, values: Floats) -> Ints:
        if self.tracker is None:
            return np.full(len(field.targets), Reason.LEARNING)
        dynamics = self.tracker.dynamics
        return abstain.of_pairs(field, dynamics.heard[field.targets], dynamics.variance()[field.targets])

    def _field(self, values: Floats, targets: Ints, age: Floats, mean: Floats, covariance: Floats) -> Field:
        geometry, live = self._geometry, ~np.isnan(values)
        live[targets] = False
        xy, heard = geometry.sites.xy, np.flatnonzero(live)
        depth = cdist(xy[targets], xy[heard]).min(axis=1, initial=geometry.span)
        padded = np.zeros((len(targets) + 1,) * 2)
        padded[:-1, :-1] = covariance
        neighbours = [Neighbours(targets, heard, heard[:0])]
        zeros, home = np.zeros(len(targets)), np.arange(len(targets))
        return Field(
            targets,
            mean,
            covariance.diagonal(),
            zeros,
            depth,
            zeros,
            age,
            np.ones(len(targets)),
            home,
            padded,
            neighbours,
        )
