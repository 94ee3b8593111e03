"""A small network's own vector autoregression, learned as it runs.

The *state* is each sensor's value and three ever slower averages of it. The next values are linear in the
state and the time of day, plus noise with a full covariance. So every pair of sensors has its own learned
relation, which takes in their gain, their exposure and the prevailing wind. Where the data say little,
sensors that stand close together are taken to be alike.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import block_diag

from vicinal.core.arrays import Bools, Floats
from vicinal.estimator.covariance.kernel import RESOLUTION

RATES = np.array([1, 0.75, 0.35, 0.1])
HARMONICS = 3
CLOCK = 1 + 2 * HARMONICS
MEMORY_MIN, RECENT_MEMORY = 1000, 400
"""In windows: of the coefficients, and of half of the noise covariance."""
PAIR_RIDGE, OWN_RIDGE, CLOCK_RIDGE = 300, 50, 20
"""How many windows it takes to pull a sensor away from what all sensors share."""
GROWTH_MAX = 10
SMOOTH_NOISE = 0.5
"""The noise gains a part that neighbours share, of this much of what a usual sensor has alone."""


def clock(time_s: float) -> Floats:
    angle = 2 * np.pi * (time_s % 86_400) / 86_400 * np.arange(1, HARMONICS + 1)
    return np.concatenate([[1], np.sin(angle), np.cos(angle)])


def absorbed(joint: Floats) -> Floats:
    """Along the first axis, (state, next values) to the next state."""
    layers = joint.reshape(len(RATES) + 1, -1)
    return np.asarray(layers[:-1] + RATES[:, None] * (layers[-1] - layers[:-1])).reshape(-1, *joint.shape[1:])


@dataclass
class Autoregression:
    on_state: Floats
    """(sensors, state)"""
    on_clock: Floats
    """(sensors, CLOCK)"""
    noise: Floats
    """(sensors, sensors)"""
    moments: Floats
    """Fading sums of the products of (clock, state, next values)."""
    recent: Floats
    """A fading sum of the noise's products."""
    windows: Floats
    """(2,): the weight of `moments` and of `recent`."""
    heard: Floats
    """(sensors,): how many of the remembered windows each was heard in."""

    @classmethod
    def random_walk(cls, sensors: int, variance: float) -> "Autoregression":
        state = sensors * len(RATES)
        return cls(
            np.eye(sensors, state),
            np.zeros((sensors, CLOCK)),
            variance * (np.eye(sensors) + 1) / 2,
            np.zeros((CLOCK + state + sensors,) * 2),
            np.zeros((sensors, sensors)),
            np.zeros(2),
            np.zeros(sensors),
        )

    def note(
        self, hour: Floats, mean: Floats, covariance: Floats, weight: float, heard: Bools, memory: float
    ) -> None:
        """Adds the expected products under the posterior of (state, next values): the E step of online EM."""
        whole = np.concatenate([hour, mean]) * np.sqrt(weight)
        products = np.outer(whole, whole)
        products[CLOCK:, CLOCK:] += covariance
        fading = 1 - 1 / np.array([memory, RECENT_MEMORY])
        self.moments *= fading[0]
        self.moments += products
        self.recent = fading[1] * self.recent + self._unexplained(products)
        self.windows = fading * self.windows + 1
        self.heard = fading[0] * self.heard + heard

    def refit(self, distances: Floats) -> None:
        """The M step. One rule is fitted for all sensors, and each departs from it as its data allow.

        `distances` are between the sensors, in spacings.
        """
        sensors, inputs = len(self.heard), len(self.moments) - len(self.heard)
        usual = self.moments[0] / self.moments[0, 0]
        centred = self.moments - np.outer(usual, self.moments[0])
        among, toward = centred[:inputs, :inputs], centred[inputs:, :inputs]
        trust, unit = self.heard / self.heard.max(), np.median(self.noise.diagonal())

        basis = _shared_basis(distances)
        grams = basis @ among @ basis.mT
        pooled = np.tensordot(trust**2, grams, 1)
        pooled += np.diag(
            1e-6 * pooled.diagonal() + np.r_[np.full(CLOCK, CLOCK_RIDGE), np.full(len(pooled) - CLOCK, unit)]
        )
        walk = np.eye(sensors, inputs, CLOCK)
        shared = (
            walk
            + np.linalg.solve(pooled, np.einsum("ikd,id,i->k", basis, toward - walk @ among, trust**2))
            @ basis
        )

        ridge = np.r_[np.full(CLOCK, CLOCK_RIDGE), np.full(inputs - CLOCK, PAIR_RIDGE * unit)]
        apart = np.linalg.solve(among + np.diag(ridge), (toward - shared @ among).T).T
        own, left = basis[:, CLOCK:], toward - (shared + apart) @ among
        grams = grams[:, CLOCK:, CLOCK:] + OWN_RIDGE * unit * np.eye(own.shape[1])
        apart += (np.linalg.solve(grams, own @ left[:, :, None]).mT @ own)[:, 0]
        rule = shared + trust[:, None] * apart

        self.on_state, self.on_clock = _stable(rule[:, CLOCK:]), rule[:, :CLOCK]
        self.on_clock[:, 0] += usual[inputs:] - np.hstack([self.on_clock, self.on_state]) @ usual[:inputs]
        noise = (self._unexplained(self.moments) / self.windows[0] + self.recent / self.windows[1]) / 2
        noise = (noise + noise.T) / 2 + RESOLUTION**2 * np.eye(sensors)
        alone = 1 / np.linalg.inv(noise).diagonal()
        noise += np.diag(0.1 * alone + 0.1 * sensors / self.windows[0] * noise.diagonal())
        self.noise = noise + SMOOTH_NOISE * np.median(alone) * np.exp(-distances)

    def rewrite(self, mixing: Floats, extra: Floats) -> None:
        """As if (state, next values) had always been `mixing` times them, with `extra` covariance."""
        whole, sensors = block_diag(np.eye(CLOCK), mixing), len(self.heard)
        self.moments = whole @ self.moments @ whole.T
        self.moments[CLOCK:, CLOCK:] += self.windows[0] * extra
        self.recent = mixing[:sensors, :sensors] @ self.recent @ mixing[:sensors, :sensors].T

    def rescale(self, slope: Floats, shift: Floats) -> None:
        """As if each sensor's values had always been `slope` times what they were, plus `shift`."""
        slopes, shifts = np.tile([slope, shift], len(RATES) + 1)
        whole, state = np.diag(np.r_[np.ones(CLOCK), slopes]), slice(-len(slope))
        whole[CLOCK:, 0] = shifts
        self.moments = whole @ self.moments @ whole.T
        self.recent, self.noise = (each * np.outer(slope, slope) for each in (self.recent, self.noise))
        self.on_state = slope[:, None] * self.on_state / slopes[state]
        self.on_clock = slope[:, None] * self.on_clock
        self.on_clock[:, 0] += shift - self.on_state @ shifts[state]

    def long_run(self) -> tuple[Floats, Floats]:
        """The sensors' mean and covariance over the remembered windows."""
        values, weight = slice(-len(self.heard), None), max(self.moments[0, 0], 1)
        mean = self.moments[0, values] / weight
        return mean, self.moments[values, values] / weight - np.outer(mean, mean)

    def _unexplained(self, products: Floats) -> Floats:
        residual = np.hstack([-self.on_clock, -self.on_state, np.eye(len(self.heard))])
        return np.asarray(residual @ products @ residual.T)


def neighbours(distances: Floats, among: Bools) -> Floats:
    """(sensors, sensors): for each, the weights of a mean of the others `among`, mostly the nearest."""
    weights = (1 - np.eye(len(among))) * among / (distances + 0.25) ** 3
    return np.asarray(weights / weights.sum(axis=1, keepdims=True).clip(1e-300))


def _shared_basis(distances: Floats) -> Floats:
    """(sensors, features, inputs): the clock, and the layers of a sensor, its neighbours and the network."""
    sensors, layers = len(distances), len(RATES)
    means = (
        np.eye(sensors),
        neighbours(distances, np.ones(sensors, bool)),
        np.full_like(distances, 1 / sensors),
    )
    basis = np.zeros((sensors, CLOCK + len(means) * layers, CLOCK + layers * sensors))
    basis[:, :CLOCK, :CLOCK] = np.eye(CLOCK)
    by_layer = np.einsum("mij,kl->imklj", means, np.eye(layers))
    basis[:, CLOCK:, CLOCK:] = by_layer.reshape(sensors, -1, layers * sensors)
    return basis


def _stable(on_state: Floats) -> Floats:
    """Drawn toward plain decay until 128 windows with no data cannot blow an estimate up."""
    sensors, state = on_state.shape
    for _ in range(40):
        step = absorbed(np.vstack([np.eye(state), on_state]))
        with np.errstate(over="ignore", invalid="ignore"):
            if np.abs(np.linalg.matrix_power(step, 128)).sum(axis=1).max() < GROWTH_MAX:
                break
        on_state = 0.85 * on_state + 0.15 * 0.98 * np.eye(sensors, state)
    return on_state
