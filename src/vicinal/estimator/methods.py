"""The two ways to a posterior: a fitted kernel, and for a small network, learned pairs."""

from dataclasses import replace
from functools import cached_property

import numpy as np
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import Kernel
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.history import History
from vicinal.estimator.intervals import abstain, holdout
from vicinal.estimator.kriging.baselines import last_seen
from vicinal.estimator.kriging.posterior import Neighbours, PosteriorField, prepare, solve
from vicinal.estimator.recalibration import Conversion
from vicinal.estimator.small_network import novelty
from vicinal.estimator.small_network.kalman import SENSORS_MAX, SPAN_S, WINDOW_MIN_S, KalmanFilter
from vicinal.estimator.small_network.turns import Turns, takes_turns
from vicinal.estimator.stepwise import Stepwise, finished
from vicinal.estimator.variance import rounds, shifts

WINDOWS_MIN = 3
REFIT_S, HOLDOUT_S = 60, 40
"""The time from one refit, or one hold-out, to the next. With no outage it is twice as long."""
CLUSTERS_FULL, PACE_MIN = 600, 1 / 3
"""A smaller cell has less data for each fit and costs less, so those times shrink, down to this share."""
GROWTH = 8
"""A young history is learned from sooner: whenever it has grown by one part in this many."""
LIFE_S, LIFE_MIN = 600, 4
"""A kernel is used for this long, or as long as the history that it saw, but for at least so many windows."""
PAIRS_STEPS_MIN, PAIRS_HEARD_MIN = 150, 24
EPISODE_MIN, EPISODE_MAX = 4, 100
BLACKOUT_CHANCE = 0.15
FORECAST_STRETCHES, FORECAST_S_MAX = 100, 86_400
"""With no sensor live, learned pairs forecast for a time that they have seen this many times over."""
TRACKED = 10
"""A sensor that fell silent before the others may have been so for this many times as long."""


class KernelMethod:
    def __init__(self, geometry: Geometry, window_s: int) -> None:
        self.history = History(geometry)
        self.kernel: Kernel | None = None
        self.estimated: int | None = None
        """The window that was last estimated, until the next has been prepared for."""
        self._geometry, self._window_s = geometry, window_s
        self._refitted = self._held_out = -np.inf

    @cached_property
    def _fitter(self) -> Fitter:
        """The fitter, made on first use, since that is slow and only the leading replica needs it."""
        return Fitter(self._geometry)

    @cached_property
    def _turns(self) -> Turns:
        return Turns(self._geometry)

    def estimate(self, window: int, values: Floats, targets: Ints, age: Floats) -> PosteriorField | None:
        """The posterior, or None while there is too little to fit. It refits only a stale kernel."""
        if not self._geometry.clustered and len(self.history.rows) < WINDOWS_MIN:
            return None
        if self.staleness(window) > 1:
            finished(self.refit(window, values))
        if self.kernel is None or self.staleness(window) > 1:
            return None
        if field := self._in_turns(window, values, targets):
            return field
        self.estimated = window
        return solve(self._geometry, self.history, self.kernel, window, values, targets)

    def doubt(self, window: int, values: Floats, field: PosteriorField) -> Floats:
        """The deviation of a further error in each target, from what the method does not model."""
        given = self._geometry, self.history, window, values
        return np.hypot(shifts.doubt(*given, field), rounds.doubt(*given))

    def _in_turns(self, window: int, values: Floats, targets: Ints) -> PosteriorField | None:
        """The posterior of a small network whose sensors report in turn. None for any other."""
        if self._geometry.clustered:
            return None
        values, sensors = values.copy(), np.arange(len(values))
        values[targets] = np.nan
        past = self.history.before(window, sensors)
        if not takes_turns(past):
            return None
        past = past.with_newest(values)
        age = np.append(past.edges[:-1], np.inf)[last_seen(past, len(sensors))[targets]]
        return _field(self._geometry, values, targets, age, *self._turns.posterior(past, targets))

    def staleness(self, window: int) -> float:
        """The share of its life that the kernel has used."""
        if self.kernel is None:
            return np.inf
        life = max(min(self.kernel.span, LIFE_S / self._window_s), LIFE_MIN)
        return max(abs(window - self.kernel.window) - 1, 0) / life

    def overdue(self, window: int, busy: bool) -> tuple[float, float]:
        """For a refit, then a hold-out: the time since the last, over the time that should lie between."""
        pace = min(max(len(self._geometry.clusters) / CLUSTERS_FULL, PACE_MIN), 1) * (1 if busy else 2)
        young = (self.kernel.span if self.kernel else 0) / GROWTH * max(pace, 1)
        refit, holdout = (
            max(round(min(each * pace / self._window_s, young)), 1) for each in (REFIT_S, HOLDOUT_S)
        )
        if self.kernel is None:
            return abs(window - self._refitted), 0
        since = min(abs(window - self._refitted), abs(window - self.kernel.window))
        return since / refit, abs(window - self._held_out) / holdout

    def refit(self, window: int, values: Floats) -> Stepwise[None]:
        """A kernel that arrives meanwhile is kept."""
        self._refitted, before = window, self.kernel
        fitted = yield from self._fitter.fit(self.history, window, self.history.columns(values), before)
        if fitted and self.kernel is before:
            self.kernel = fitted

    def prepare(self, window: int, targets: Ints) -> Stepwise[None]:
        """Works ahead for a window that should have these targets, until that has been estimated."""
        assert self.kernel is not None
        self.estimated = None
        for _ in prepare(self._geometry, self.history, self.kernel, window, targets):
            yield
            if self.estimated is not None:
                return

    def hold_out(
        self, window: int, values: Floats, age: Floats, random: np.random.Generator
    ) -> PosteriorField | None:
        self._held_out = window
        hidden = holdout.choose(self._geometry, ~np.isnan(values), age, random)
        if self.kernel is None or hidden is None:
            return None
        if field := self._in_turns(window, values, hidden.targets):
            return field
        kernel = replace(self.kernel)  # A copy, so that the real outage keeps its solvers.
        field = solve(self._geometry, self.history, kernel, window, values, hidden.targets, hidden.age)
        return None if field is None or field.failed.any() else field

    def publishable(self, field: PosteriorField, values: Floats) -> Ints:
        ignorance = abstain.spread_of_live(self._geometry, self.history, field, values)
        return abstain.reasons(self._geometry, field, values, ignorance)


class PairsMethod:
    def __init__(self, geometry: Geometry, window_s: int) -> None:
        self.tracker: KalmanFilter | None = None
        self._geometry, self._window_s = geometry, window_s
        self._steps_min = max(PAIRS_STEPS_MIN, SPAN_S / window_s)
        self._held_out: int | None = None
        self._suited = geometry.sensors <= SENSORS_MAX and window_s >= WINDOW_MIN_S
        self._ready_at = self._steps_min

    @cached_property
    def distances(self) -> Floats:
        """Between the sensors, in spacings."""
        return np.asarray(cdist(self._geometry.tree.data, self._geometry.tree.data))

    def observe(self, window: int, values: Floats) -> None:
        if self.tracker:
            try:
                self.tracker.observe(window, values)
            except np.linalg.LinAlgError:
                self.tracker = None
        elif self._suited and not np.isnan(values).all():
            self.tracker = KalmanFilter(window, values, self._window_s, self.distances)
            self._ready_at = self._steps_min

    def forget(self, sensors: Ints) -> None:
        """Keeps what it knows of the others, unless that is little.

        The kernel takes over for a week, since only it can estimate a sensor that has no past.
        """
        if self.tracker is None or not (heard := self.tracker.dynamics.heard)[sensors].any():
            return
        if 2 * heard[sensors].sum() >= heard.sum() or self.tracker.steps < PAIRS_HEARD_MIN:
            self.tracker = None
            return
        self._ready_at = self.tracker.steps + self._steps_min
        try:
            self.tracker.forget(sensors)
        except np.linalg.LinAlgError:
            self.tracker = None

    def convert(self, conversion: Conversion) -> None:
        if self.tracker:
            slope, intercept = np.ones(self._geometry.sensors), np.zeros(self._geometry.sensors)
            slope[conversion.sensors], intercept[conversion.sensors] = conversion.slope, conversion.intercept
            self.tracker.rescale(slope, intercept)

    def ready(self, window: int) -> bool:
        tracker = self.tracker
        return tracker is not None and tracker.steps >= self._ready_at and window >= tracker.belief.window

    def estimate(self, window: int, values: Floats, targets: Ints, age: Floats) -> PosteriorField | None:
        if self.tracker is None:
            return None
        return _field(self._geometry, values, targets, age, *self.tracker.estimate(window, values, targets))

    def doubt(self, window: int, values: Floats, field: PosteriorField) -> Floats:
        assert self.tracker is not None
        if np.isnan(values).all():
            return novelty.forecast_doubt(self.tracker, field)
        return novelty.doubt(self.tracker, values, field)

    def horizon(self, window: int) -> float:
        """For how many windows a network that is wholly silent is estimated."""
        seen = self.tracker.steps if self.tracker and self.ready(window) else 0
        return max(min(seen / FORECAST_STRETCHES, FORECAST_S_MAX / self._window_s), abstain.FRESH)

    def overdue(self, window: int) -> bool:
        return self.tracker is not None and self._held_out != window

    def hold_out(
        self, window: int, values: Floats, age: Floats, random: np.random.Generator
    ) -> PosteriorField | None:
        """Carries the running hold-out on, or begins one."""
        self._held_out, tracker, live = window, self.tracker, ~np.isnan(values)
        if tracker is None or tracker.belief.window != window:
            return None
        if not len(tracker.hidden):
            held_out = holdout.choose(self._geometry, live, age, random)
            if held_out is None or random.random() < BLACKOUT_CHANCE:
                tracker.hide(np.arange(len(live)), EPISODE_MIN)
            else:
                tracker.hide(held_out.targets, int(np.clip(held_out.age, EPISODE_MIN, EPISODE_MAX)))
        targets, (windows, mean, covariance) = tracker.hidden, tracker.held_out()
        kept = np.flatnonzero(live[targets])
        if not len(kept):
            return None
        return _field(
            self._geometry,
            values,
            targets[kept],
            np.full(len(kept), windows),
            mean[kept],
            covariance[np.ix_(kept, kept)],
        )

    def publishable(self, field: PosteriorField, values: Floats) -> Ints:
        """Here, knowing nothing is knowing only a sensor's own long-run spread."""
        if self.tracker is None:
            return np.full(len(field.targets), Reason.LEARNING)
        dynamics = self.tracker.dynamics
        reason = abstain.reasons(
            self._geometry, field, values, dynamics.long_run()[1].diagonal()[field.targets]
        )
        if np.isnan(values).all() and field.age.min() <= (
            horizon := self.horizon(self.tracker.belief.window)
        ):
            reason[field.age <= TRACKED * horizon] = Reason.KNOWN
        unlearned = np.where(np.isinf(field.age), Reason.NEVER_SEEN, Reason.LEARNING)
        return np.where(dynamics.heard[field.targets] < PAIRS_HEARD_MIN, unlearned, reason)


def _field(
    geometry: Geometry, values: Floats, targets: Ints, age: Floats, mean: Floats, covariance: Floats
) -> PosteriorField:
    live = ~np.isnan(values)
    live[targets] = False
    xy, heard = geometry.sites.xy, np.flatnonzero(live)
    depth = cdist(xy[targets], xy[heard]).min(axis=1, initial=geometry.span) / geometry.cluster_spacing
    padded = np.zeros((len(targets) + 1,) * 2)
    padded[:-1, :-1] = covariance
    neighbours = [Neighbours(targets, heard, heard[:0])]
    zeros, home = np.zeros(len(targets)), np.arange(len(targets))
    return PosteriorField(
        targets,
        mean,
        covariance.diagonal(),
        zeros,
        depth,
        age,
        np.ones(len(targets)),
        home,
        padded,
        neighbours,
    )
