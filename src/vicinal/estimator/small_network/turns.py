"""Estimates a small network whose sensors take turns, as when each sends once in many windows.

Few are ever heard together, so the kernel's energies cannot be measured. But the readings are few, too, so
each sensor's newest ones are conditioned on exactly, under a kernel that is fitted to them by likelihood.
A network with clusters pools its sensors, and needs none of this.

With K = Σ p·Kₚ and α = K⁻¹y, a step of the fit multiplies each power p by √(αᵀKₚα / tr K⁻¹Kₚ).
"""

import numpy as np
from scipy.linalg import cho_factor, cho_solve, cholesky, solve_triangular
from scipy.spatial.distance import cdist

from vicinal.core.arrays import Floats, Ints
from vicinal.estimator.covariance.geometry import Geometry
from vicinal.estimator.covariance.kernel import RESOLUTION, TIME_TERMS, time_correlation
from vicinal.estimator.history import Past

BLOCKS, SHARE_MAX = 6, 0.4
"""Sensors take turns if most that are in so many of the newest blocks gave under this share of them."""
READINGS, EACH_MIN = 320, 4
RANGES = (0.1, 0.3)
"""As shares of the network's span."""
STEPS, STEPS_AFRESH = 2, 30
LEAST = 1e-4
"""No power falls below this share of the readings' variance, so that it can soon grow when it is needed."""
LEVEL = 100
MOOD = 0.85
"""How much each reading's surprise counts, over that of the next."""


def takes_turns(past: Past) -> bool:
    """`past` has every sensor."""
    blocks = np.flatnonzero(past.fullest)[:BLOCKS]
    count = past.count[blocks].sum(axis=0)
    return bool(count.any() and np.median(count[count > 0]) < SHARE_MAX * np.diff(past.edges)[blocks].sum())


class Turns:
    def __init__(self, geometry: Geometry) -> None:
        squared = cdist(geometry.tree.data, geometry.tree.data, "sqeuclidean") / geometry.span**2
        near = [np.exp(-0.5 * squared / each**2) for each in RANGES]
        self._in_space = np.array([np.eye(len(squared)), *near, np.ones_like(squared)])
        self._powers: Floats | None = None
        """(spatial terms, TIME_TERMS): where the last fit ended."""

    def posterior(self, past: Past, targets: Ints) -> tuple[Floats, Floats]:
        """The targets' mean and covariance. `past` has every sensor, with the present as block 0."""
        heard = past.count > 0
        newest = heard & (heard.cumsum(axis=0) <= max(READINGS // heard.shape[1], EACH_MIN))
        block, sensor = (each[::-1] for each in newest.nonzero())
        values = past.values()[block, sensor].astype(np.float64)
        level, count = values.mean(), len(values)
        values -= level
        powers = self._fitted(values, _Terms(self._in_space, past, block, sensor))
        joint = _Terms(self._in_space, past, np.r_[block, 0 * targets], np.r_[sensor, targets]).sum(powers)
        root = cholesky(joint[:count, :count], lower=True)
        news, reach = (solve_triangular(root, each, lower=True) for each in (values, joint[:count, count:]))
        weight = MOOD ** np.arange(count)[::-1]
        mood = max(weight @ news**2 / weight.sum(), 1)
        return level + news @ reach, mood * (joint[count:, count:] - reach.T @ reach)

    def _fitted(self, values: Floats, terms: "_Terms") -> Floats:
        powers, steps, variance = self._powers, STEPS, values.var() + RESOLUTION**2
        if powers is None:
            powers, steps = np.full((len(self._in_space), TIME_TERMS), variance / TIME_TERMS), STEPS_AFRESH
        for _ in range(steps):
            precision = cho_solve(cho_factor(terms.sum(powers)), np.eye(len(values)))
            pull = precision @ values
            ratio = terms.against(np.outer(pull, pull)) / np.maximum(terms.against(precision), 1e-300)
            powers = np.maximum(powers * ratio.clip(0.01, 100) ** 0.5, LEAST * variance)
        self._powers = powers
        return powers


class _Terms:
    """Each Kₚ, between some sensors' means in some blocks. The oldest block comes first."""

    def __init__(self, in_space: Floats, past: Past, block: Ints, sensor: Ints) -> None:
        self._in_space, self._block = in_space.take(sensor, 1).take(sensor, 2), block
        self._in_time = time_correlation(past.edges[: block[0] + 2])
        # The mean of a few windows of a block strays from that of them all.
        of_blocks, span = self._in_time.diagonal(0, 1, 2), np.diff(past.edges)[block]
        missed = (span / past.count[block, sensor].clip(1) - 1) / (span - 1).clip(1)
        self._astray = (of_blocks[:, :1] - of_blocks[:, block]).clip(0) * missed

    def sum(self, powers: Floats) -> Floats:
        in_time = np.tensordot(powers, self._in_time, 1).take(self._block, 1).take(self._block, 2)
        total = np.einsum("sij,sij->ij", in_time, self._in_space) + LEVEL * powers[:-1].sum()
        return np.asarray(total + np.diag(powers.sum(axis=0) @ self._astray))

    def against(self, matrix: Floats) -> Floats:
        """For each power, the sum of Kₚ times `matrix`, entry by entry."""
        inside = np.eye(len(self._in_time[0]))[self._block]
        by_blocks = inside.T @ (self._in_space * matrix) @ inside
        return np.asarray(
            np.tensordot(by_blocks, self._in_time, ((1, 2), (1, 2))) + self._astray @ matrix.diagonal()
        )
