"""A Kalman filter under a small network's learned `Autoregression`, and a second one that plays hold-outs."""

from dataclasses import dataclass, replace

import numpy as np
from scipy.linalg import block_diag

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.kernel import RESOLUTION
from vicinal.estimator.small_network.var import MEMORY_MIN, RATES, Autoregression, absorbed, clock, neighbours

SENSORS_MAX, WINDOW_MIN_S = 80, 300
SPAN_S = 7 * 86_400
"""Learned pairs hold only over the conditions that they have met, so they must remember a week."""
REFIT_EVERY = 16
GAP_MAX = 400
"""After this many skipped windows, the state starts afresh."""
TAIL = 20
"""Degrees of freedom: a wild window counts for less in learning."""
MOOD_RATE = 0.25
MOOD_POWER = 0.7
ANOMALY_RATE = 0.6
_LAGS = np.outer(1 - RATES, 1 - RATES)
_WALK = block_diag(_LAGS / (1 - _LAGS), 1)
"""For a random walk of unit steps, the covariance of its layers and its next value, given its present one."""


@dataclass(frozen=True)
class Belief:
    """About (the state before `window`, the values in it)."""

    window: int
    mean: Floats
    covariance: Floats
    mood: float = 1.0
    """How large the latest innovations were, in units of their variance."""

    def given(self, values: Floats) -> tuple["Belief", float]:
        """The posterior, and the squared Mahalanobis distance of the values that are not NaN."""
        heard = np.flatnonzero(~np.isnan(values))
        if not len(heard):
            return self, 0.0
        at = len(self.mean) - len(values) + heard
        root = np.linalg.inv(np.linalg.cholesky(self.covariance[at][:, at]))
        reach, news = root @ self.covariance[at], root @ (values[heard] - self.mean[at])
        distance = float(news @ news)
        rate = MOOD_RATE * len(heard) / (len(heard) + 4)
        mood = self.mood + rate * (min(distance / len(heard), 100) - self.mood)
        return Belief(
            self.window, self.mean + news @ reach, self.covariance - reach.T @ reach, mood
        ), distance


class KalmanFilter:
    """Values are on the model's scale. A window may be revised, so it is learned once the next arrives."""

    def __init__(self, window: int, values: Floats, window_s: int, distances: Floats) -> None:
        """`distances` are between the sensors, in spacings."""
        self.window_s, self._distances = window_s, distances
        self.level = float(np.nanmean(values))
        self.dynamics = Autoregression.random_walk(len(values), float(np.nanvar(values)) / 10 + RESOLUTION**2)
        self.belief = self._afresh(window, values)
        self.pending = values
        self.steps = 0
        self.anomalies = np.zeros(len(values))
        """How far each stood from its usual place among the others, when it was last heard."""
        self.hidden: Ints = np.zeros(0, np.int64)
        self._holdout, self._hidden_in = self.belief, range(0)
        self._next: Belief | None = None

    def observe(self, window: int, values: Floats) -> None:
        if window < self.belief.window:
            return
        if window > self.belief.window:
            self.belief, self._next = self._prior(window, values), None
            self._follow_with_holdout(window)
        elif self._next is not None:
            return  # It has been learned from already.
        self.pending = values

    def estimate(self, window: int, values: Floats, targets: Ints) -> tuple[Floats, Floats]:
        """The targets' mean and covariance. `window` is no older than the belief."""
        prior = self.belief if window == self.belief.window else self._prior(window, values)
        return self._marginal(prior, values, targets)

    def forget(self, sensors: Ints) -> None:
        """Drops what these sensors have read, and keeps the others' relations. Some other must be known.

        In place of its past, each gets that of its neighbours, with an unknown lasting offset.
        """
        dynamics, count, layers = self.dynamics, len(self.pending), len(RATES) + 1
        lost = np.isin(np.arange(count), sensors)
        dynamics.heard[lost], self.anomalies[lost] = 0, 0
        known = dynamics.heard >= dynamics.heard.max() / 2
        mean, covariance = dynamics.long_run()
        spread = mean[known].var() + covariance.diagonal()[known].mean() - covariance[known][:, known].mean()
        step = dynamics.noise.diagonal()[known].mean()
        stand_ins = np.where(lost[:, None], neighbours(self._distances, known), np.eye(count))
        mixing = np.kron(np.eye(layers), stand_ins)
        extra = np.kron(2 * spread + step * _WALK, np.diag(lost))
        dynamics.rewrite(mixing, extra)
        dynamics.refit(self._distances)

        def rewritten(belief: Belief) -> Belief:
            return replace(
                belief, mean=mixing @ belief.mean, covariance=mixing @ belief.covariance @ mixing.T + extra
            )

        self.belief, self._next = rewritten(self.belief), self._next and rewritten(self._next)
        self.pending, self.hidden = np.where(lost, np.nan, self.pending), self.hidden[:0]

    def rescale(self, slope: Floats, intercept: Floats) -> None:
        """As if each sensor had always read `slope` times as much, plus `intercept`."""
        shift = (slope - 1) * self.level + intercept
        self.dynamics.rescale(slope, shift)
        slopes, shifts = np.tile([slope, shift], len(RATES) + 1)

        def rescaled(belief: Belief) -> Belief:
            covariance = belief.covariance * np.outer(slopes, slopes)
            return replace(belief, mean=slopes * belief.mean + shifts, covariance=covariance)

        self.belief, self._next = rescaled(self.belief), self._next and rescaled(self._next)
        self.pending, self.hidden = slope * self.pending + intercept, self.hidden[:0]
        self.anomalies *= slope

    def hide(self, targets: Ints, windows: int) -> None:
        """Begins a hold-out in the newest window."""
        self._holdout, self.hidden = self.belief, targets
        self._hidden_in = range(self.belief.window, self.belief.window + windows)

    def held_out(self) -> tuple[int, Floats, Floats]:
        """The running hold-out's age, with its targets' mean and covariance in the newest window."""
        age = self._holdout.window - self._hidden_in.start + 1
        return age, *self._marginal(self._holdout, self.pending, self.hidden)

    def _marginal(self, prior: Belief, values: Floats, targets: Ints) -> tuple[Floats, Floats]:
        now = slice(-len(values), None)
        prior = replace(prior, mean=prior.mean[now], covariance=prior.covariance[now, now])
        posterior, _ = prior.given(self._without(values, targets))
        covariance = posterior.covariance[np.ix_(targets, targets)] * max(posterior.mood, 0.05) ** MOOD_POWER
        if not (covariance.diagonal() > 0).all():
            raise np.linalg.LinAlgError("a variance is not positive")
        return self.level + posterior.mean[targets], covariance

    def _without(self, values: Floats, targets: Ints) -> Floats:
        values = values - self.level
        values[targets] = np.nan
        return values

    def _prior(self, window: int, values: Floats) -> Belief:
        if window - self.belief.window > GAP_MAX:
            return self._afresh(window, values)
        if self._next is None:
            self._next = self._step(self._learn())
        belief = self._next
        while belief.window < window:
            belief = self._step(belief)
        return belief

    def _learn(self) -> Belief:
        posterior, distance = self.belief.given(self.pending - self.level)
        heard = ~np.isnan(self.pending)
        if heard.any():
            weight = (TAIL + heard.sum()) / (TAIL + distance)
            hour = clock(posterior.window * self.window_s)
            self.dynamics.note(
                hour,
                posterior.mean,
                posterior.covariance,
                weight,
                heard,
                max(MEMORY_MIN, SPAN_S / self.window_s),
            )
            self.steps += 1
            apart = self.pending - self.level - self.dynamics.long_run()[0]
            self.anomalies[heard] += ANOMALY_RATE * (apart - np.nanmedian(apart) - self.anomalies)[heard]
            if self.steps % REFIT_EVERY == 0:
                self.dynamics.refit(self._distances)
        return posterior

    def _step(self, posterior: Belief) -> Belief:
        dynamics, window = self.dynamics, posterior.window + 1
        state, among = absorbed(posterior.mean), absorbed(absorbed(posterior.covariance).T)
        among = (among + among.T) / 2
        across = dynamics.on_state @ among
        values = dynamics.on_state @ state + dynamics.on_clock @ clock(window * self.window_s)
        covariance = np.vstack(
            [np.hstack([among, across.T]), np.hstack([across, across @ dynamics.on_state.T + dynamics.noise])]
        )
        return Belief(window, np.concatenate([state, values]), covariance, posterior.mood)

    def _follow_with_holdout(self, window: int) -> None:
        if len(self.hidden) and self._holdout.window + 1 == window and window in self._hidden_in:
            self._holdout = self._step(self._holdout.given(self._without(self.pending, self.hidden))[0])
        else:
            self.hidden = self.hidden[:0]

    def _afresh(self, window: int, values: Floats) -> Belief:
        """A vague first belief, in which each layer is the sensor's present value."""
        known = values[~np.isnan(values)] - self.level
        middle, spread = (known.mean(), known.var()) if len(known) else (0.0, 0.0)
        vague = 2 * spread * np.eye(len(values)) + (10 if len(known) else GAP_MAX) * self.dynamics.noise
        layers = len(RATES) + 1
        return Belief(
            window, np.full(layers * len(values), middle), np.kron(np.ones((layers, layers)), vague)
        )
