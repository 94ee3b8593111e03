"""Fills gaps in a short window with their exact Gaussian conditional, given every reading of the kind.

The precision of all readings is Q = Σ_band inverse(correlation[band]) ⊗ time_precision[band]. With the
missing ones as m and the rest as o, their mean solves Q_mm x_m = -Q_mo x_o and their covariance is
inverse(Q_mm) (Rue and Held, Gaussian Markov Random Fields, theorem 2.5). So the cost follows the number
of missing readings, not the number received.
"""

from dataclasses import dataclass

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.gateway.imputation.model import Model

SLOW_SHARE = 0.25
DRIFT_PER_SIBLING = 0.02
"""The prior deviation of the shared slope, a period. Many sensors can afford a freer one."""
SENSOR_PRIOR = 12.0
"""In judging a sensor's roughness, its kind's weighs as much as this many of its own readings."""
KIND_PRIOR = 25.0
"""In judging the kind's roughness, the learned scale weighs as much as this many readings."""


@dataclass(frozen=True, slots=True)
class Filled:
    """All in units of the model's scale."""

    series: Floats
    """(sensors, times), with no gaps."""
    covariance: Floats
    """(rows, rows): of the errors in the sums of the wanted readings."""


class Conditioner:
    def __init__(self, model: Model) -> None:
        span = len(model.variogram)
        lag = np.abs(np.subtract.outer(np.arange(span), np.arange(span)))
        centring = np.eye(span) - 1 / span
        powers, waves = np.linalg.eigh(-centring @ model.variogram[lag] @ centring)
        # The first wave is the constant. Leaving it out is what frees each sensor's level.
        waves = waves[:, 1:] / np.sqrt(powers[1:])
        split = span - 1 - max(round(span * SLOW_SHARE), 1)
        self._time = np.stack([part @ part.T for part in (waves[:, split:], waves[:, :split])])
        self._correlation = model.correlation
        self._nearness = np.maximum(model.correlation[0], 0) ** 2
        self._ones, self._ramp = np.ones(span), np.arange(span, dtype=np.float64)
        self._apart: bytes | None = None

    def fill(self, series: Floats, missing: Bools, wanted: Bools, rows: Ints, apart: Bools) -> Filled:
        """`series` is zero where `missing`. `rows` are the sensors that have `wanted` readings.

        Sensors that are `apart` lend nothing to the others. Every sensor has a reading that is not missing.
        """
        if apart.tobytes() != self._apart:
            self._set_apart(apart)
        sensor, instant = missing.nonzero()
        bands = self._space.take(sensor, 1).take(sensor, 2) * self._time.take(instant, 1).take(instant, 2)
        drift = self._drift[missing]
        precision = bands[0] + bands[1] - drift * drift[:, None]
        sides = np.empty((len(rows) + 1, len(sensor)))
        sides[:-1] = (rows[:, None] == sensor) & wanted[missing]
        sides[-1] = self._pull(series)[missing]
        solved = np.linalg.solve(precision, sides.T)
        series[missing] = -solved[:, -1]
        spread = self._surprise(series, missing, wanted, rows)
        return Filled(series, sides[:-1].dot(solved[:, :-1]) * spread * spread[:, None])

    def _pull(self, series: Floats) -> Floats:
        """Q times the readings."""
        space, time, drift = self._space, self._time, self._drift
        pull = space[0].dot(series).dot(time[0]) + space[1].dot(series).dot(time[1])
        return np.asarray(pull - drift * np.vdot(drift, series))

    def _surprise(self, series: Floats, missing: Bools, wanted: Bools, rows: Ints) -> Floats:
        """How much rougher than usual each row is now, by its own readings and its neighbours' in its gaps.

        This makes the errors Student-t rather than Gaussian: a loud event widens the bounds as it happens.
        """
        squares, heard = self._pull(series) ** 2 / self._diagonal, 1.0 - missing
        own_squares, own_heard = squares.dot(self._ones), heard.dot(self._ones)
        usual = (own_squares.dot(self._lends) + KIND_PRIOR) / (own_heard.dot(self._lends) + KIND_PRIOR)
        total = own_squares + (self._near.dot(squares) * wanted).dot(self._ones)
        count = own_heard + (self._near.dot(heard) * wanted).dot(self._ones)
        return np.asarray(np.sqrt((total + SENSOR_PRIOR * usual) / (count + SENSOR_PRIOR))[rows])

    def _set_apart(self, apart: Bools) -> None:
        self._apart, self._lends = apart.tobytes(), 1.0 - apart
        linked = self._lends * self._lends[:, None]
        self._near = self._nearness * linked
        np.fill_diagonal(linked, 1)
        self._space = np.linalg.inv(self._correlation * linked)
        self._diagonal = self._space.diagonal(0, 1, 2).T.dot(self._time.diagonal(0, 1, 2))
        # A slope that all share is one more term of the covariance, and so (Sherman-Morrison) takes
        # drift ⊗ drift from Q. Without it a front biases every gap at a window's end the same way.
        slope = DRIFT_PER_SIBLING * (self._lends.sum() - 1) * self._lends
        pulled = self._space.dot(slope).T.dot(self._time.dot(self._ramp))
        self._drift = pulled / np.sqrt(1 + slope.dot(pulled).dot(self._ramp))
